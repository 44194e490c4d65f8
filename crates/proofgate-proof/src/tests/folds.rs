//! The folded opening, forced onto a small layout.

use ark_ff::{AdditiveGroup, Field, PrimeField};
use rayon::prelude::*;

use super::support::{Outcome, Round, create_stream_key};
use crate::VerifyError::{EvaluationEquation, GroupEquation, InvalidPoint};
use crate::dishonest::{increment_row_blinder, prove_altered};
use crate::field::Scalar;
use crate::generators::{Generators, decompress_point};
use crate::messages::{Commitment, Proof};
use crate::multilinear::build_equality_table;
use crate::prover::stages::{Prover, Stage};
use crate::prover::witness::PackedWitness;
use crate::transcript::Transcript;
use crate::*;

const DIMENSION: usize = 2000;

fn create_round(fold_count: usize) -> Round {
    let mut parameters = Parameters::new(DIMENSION, 5, 1 << 20, 10, 3).unwrap();
    (parameters.column_count, parameters.fold_count) = (768, fold_count);
    Round::new(parameters)
}

fn prove_folded(round: &Round, bank: u32, alter: impl FnMut(Stage, &mut Prover)) -> ProvenUpdate {
    let update: Vec<_> = (0..DIMENSION)
        .map(|index| (index % 11) as i16 - 5)
        .collect();
    prove_altered(
        &round.context,
        bank,
        &PackedWitness::new(&round.context.parameters, &update),
        create_stream_key(7),
        alter,
    )
}

fn check_altered(fold_count: usize, alter: impl FnMut(Stage, &mut Prover)) -> Outcome {
    let round = create_round(fold_count);
    round.check(0, &prove_folded(&round, 0, alter))
}

/// Recomputes the opening of a proof with one fold, after its fold message was altered.
fn refold_opening(prover: &mut Prover) {
    let challenge = Transcript::replay(
        prover.context,
        prover.bank,
        &prover.commitment,
        &prover.proof,
    )
    .folds[0];
    prover.proof.opening = prover
        .opening
        .chunks(2)
        .map(|pair| (pair[0] + challenge * pair[1]).into_bigint())
        .collect();
}

#[test]
fn folded_proofs_are_accepted_and_bisected() {
    for fold_count in 1..=3 {
        let round = create_round(fold_count);
        let prove_bank = |bank| {
            prove_folded(&round, bank, |stage, prover| {
                if bank == 2 && stage == Stage::CommitRows {
                    increment_row_blinder(prover);
                }
            })
        };
        let errors = round
            .verify_all(&[0, 1, 2, 3].map(prove_bank))
            .into_iter()
            .map(Result::err);
        assert_eq!(
            Vec::from_iter(errors),
            [None, None, Some(GroupEquation), None]
        );
        assert_eq!(check_altered(fold_count, |_, _| {}), Outcome::Accepted);
    }
}

#[test]
fn false_evaluation_claim_is_rejected_wherever_the_error_is_moved() {
    for (target, expected) in [
        (None, EvaluationEquation),
        (Some(Stage::FoldOpening), EvaluationEquation),
        (Some(Stage::Respond), GroupEquation),
    ] {
        let outcome = check_altered(1, |stage, prover| {
            let get_column_point = |prover: &Prover| {
                prover.transcript.challenges.point[prover.context.parameters.get_column_rounds()]
                    .to_vec()
            };
            match stage {
                Stage::Announce => prover.proof.announcement.evaluation_mask += Scalar::ONE,
                Stage::Respond if target == Some(stage) => {
                    let weight = build_equality_table(&get_column_point(prover))[0];
                    prover.opening[0] += weight.inverse().unwrap();
                }
                Stage::FoldOpening if target == Some(stage) => {
                    prover.proof.folds[0]
                        .evaluations
                        .iter_mut()
                        .for_each(|value| *value += Scalar::ONE);
                    refold_opening(prover);
                }
                _ => {}
            }
        });
        assert_eq!(outcome, Outcome::Rejected(expected), "{target:?}");
    }
}

#[test]
fn wrong_cross_term_is_rejected() {
    for parity in 0..2 {
        for expected in [GroupEquation, InvalidPoint] {
            let outcome = check_altered(1, |stage, prover| {
                if stage == Stage::FoldOpening {
                    let term = &mut prover.proof.folds[0].cross_terms[parity];
                    *term = (decompress_point(term).unwrap()
                        + Generators::get(&prover.context.parameters).columns[0])
                        .compress()
                        .0;
                    term[0] |= u8::from(expected == InvalidPoint);
                    refold_opening(prover);
                }
            });
            assert_eq!(outcome, Outcome::Rejected(expected));
        }
    }
}

#[test]
fn response_and_fold_message_change_the_fold_challenge() {
    let round = create_round(2);
    let update = prove_folded(&round, 0, |_, _| {});
    let commitment = Commitment::decode(&round.context.parameters, &update.commitment).unwrap();
    let replay = |alter: &dyn Fn(&mut Proof)| {
        let mut proof = Proof::decode(&round.context.parameters, &update.proof).unwrap();
        alter(&mut proof);
        Transcript::replay(&round.context, 0, &commitment, &proof).folds
    };
    let original = replay(&|_| {});
    assert_ne!(original[0], original[1]);
    assert_ne!(
        replay(&|proof| proof.response.opening_blinders[2] = Scalar::ZERO)[0],
        original[0]
    );
    assert_ne!(
        replay(&|proof| proof.response.auxiliary[0] = Scalar::ZERO)[0],
        original[0]
    );
    for (level, parity) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        assert_ne!(
            replay(&|proof| proof.folds[level].cross_terms[parity][0] ^= 1)[level],
            original[level]
        );
        assert_ne!(
            replay(&|proof| proof.folds[level].evaluations[parity] = Scalar::ZERO)[level],
            original[level]
        );
    }
}

#[test]
fn flipped_bit_in_any_field_of_a_folded_proof_is_rejected() {
    let round = create_round(2);
    let update = prove_folded(&round, 0, |_, _| {});
    (0..update.proof.len())
        .into_par_iter()
        .step_by(31)
        .for_each(|index| {
            let mut altered = update.clone();
            altered.proof[index] ^= 2;
            assert_ne!(round.check(0, &altered), Outcome::Accepted, "byte {index}");
        });
}
