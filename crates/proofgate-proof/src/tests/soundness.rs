//! Dishonest provers. Each follows the protocol but for one deviation, so one check rejects it.

mod masks;

use ark_ff::{AdditiveGroup, Field};

use super::support::{Outcome, Round, create_input, create_stream_key, prove_single, run_after};
use crate::{
    VerifyError::*,
    arithmetic::field::Scalar,
    dishonest::*,
    layout::segment::AuxiliaryLayout,
    primitives::generators::{Generators, decompress_point, sum_multiples},
    protocol::relation::Relation,
    prover::{
        stages::{Prover, Stage},
        witness::Witness,
    },
    *,
};

const DIMENSION: usize = 700;
const BOUND: i32 = 100;
const BANK: u32 = 0;
/// The squared norm of `create_update(&[])` is 700.
const NORM_BOUND: u64 = 20_699;
const OVER_NORM: [(usize, i32); 3] = [(1, 100), (2, 100), (3, 2)];

fn create_round() -> Round {
    let round = Round::new(Parameters::new(DIMENSION, BOUND as u16, NORM_BOUND, 100, 3).unwrap());
    assert!(round.context.parameters.get_row_count() > 1);
    round
}

/// Returns the all-ones update with `changes`.
fn create_update(changes: &[(usize, i32)]) -> Vec<i32> {
    let mut update = vec![1; DIMENSION];
    changes
        .iter()
        .for_each(|&(index, value)| update[index] = value);
    update
}

fn prove_changed(
    bank: u32,
    seed: u8,
    changes: &[(usize, i32)],
    alter: impl FnMut(Stage, &mut Prover),
) -> ProvenUpdate {
    let context = create_round().context;
    let update: Vec<_> = create_update(changes)
        .iter()
        .map(|&value| value as i16)
        .collect();
    let witness = Witness::new(&context.parameters, &update);
    prove_single(&context, bank, &witness, create_stream_key(seed), alter)
}

fn check_altered(changes: &[(usize, i32)], alter: impl FnMut(Stage, &mut Prover)) -> Outcome {
    create_round().check(BANK, &prove_changed(BANK, 0, changes, alter))
}

fn get_layout() -> AuxiliaryLayout {
    AuxiliaryLayout::new(&create_round().context.parameters)
}

fn evaluate_relation(prover: &Prover) -> Scalar {
    let (parameters, challenges) = (&prover.context.parameters, &prover.transcript.challenges);

    Relation::new(
        parameters,
        &prover.proof,
        challenges,
        &prover.expand_link_tests(),
    )
    .evaluate(&prover.auxiliary, Scalar::ONE)
}

#[test]
fn updates_at_both_bounds_are_accepted() {
    let changes = [(0, BOUND), (DIMENSION - 1, -BOUND), (5, 2), (6, 0), (7, 0)];
    assert_eq!(
        create_update(&changes)
            .iter()
            .map(|value| value * value)
            .sum::<i32>(),
        NORM_BOUND as i32
    );
    assert_eq!(check_altered(&changes, |_, _| {}), Outcome::Accepted);
}

#[test]
fn squared_norm_one_over_the_bound_is_rejected() {
    let changes = [&OVER_NORM[..], &[(4, 0)]].concat();
    assert_eq!(
        create_update(&changes)
            .iter()
            .map(|value| value * value)
            .sum::<i32>(),
        NORM_BOUND as i32 + 1
    );
    assert_eq!(
        check_altered(&changes, |_, _| {}),
        Outcome::Rejected(BoundsEquation)
    );
    for lowest_slack_digit in [Scalar::ZERO, -Scalar::ONE] {
        let outcome = check_altered(
            &changes,
            run_after(Stage::SampleAuxiliary, |prover| {
                prover.auxiliary[get_layout().slack_bits].fill(Scalar::ZERO);
                prover.auxiliary[0] = lowest_slack_digit;
            }),
        );
        assert_eq!(outcome, Outcome::Rejected(BoundsEquation));
    }
}

/// The entries sum to a slack of -1, and their errors `s (s - 1)` cancel under equal weights.
#[test]
fn slack_entries_whose_errors_cancel_are_rejected() {
    // With `s_0 = remainder - 2 s_1`, the sum of the errors is a quadratic in `s_1`.
    let solve_entries = |third: u64| {
        let third = Scalar::from(third);
        let remainder = -Scalar::ONE - Scalar::from(4) * third;
        let linear = Scalar::ONE - Scalar::from(4) * remainder;
        let constant = remainder.square() - remainder + third.square() - third;
        let root = (linear.square() - Scalar::from(20) * constant).sqrt()?;
        let second = (root - linear) / Scalar::from(10);
        Some([remainder - second.double(), second, third])
    };
    let entries = (0..).find_map(solve_entries).unwrap();
    let errors = entries.iter().map(|entry| entry.square() - entry);
    assert_eq!(errors.sum::<Scalar>(), Scalar::ZERO);
    let alter = run_after(Stage::SampleAuxiliary, |prover| {
        prover.auxiliary[get_layout().slack_bits].fill(Scalar::ZERO);
        prover.auxiliary[..3].copy_from_slice(&entries);
    });
    let changes = [&OVER_NORM[..], &[(4, 0)]].concat();
    assert_eq!(
        check_altered(&changes, alter),
        Outcome::Rejected(BoundsEquation)
    );
}

/// The relation is linear in each `z_m`, so one that the transcript omitted could cancel any error.
#[test]
fn link_response_solved_after_the_challenges_is_rejected() {
    let context = create_round().context;
    for test in 0..context.parameters.modulus.get_link_test_count() {
        let alter = run_after(Stage::TagClaims, |prover| {
            let error = evaluate_relation(prover);
            prover.proof.link.update_projections[test] += Scalar::ONE;
            let slope = evaluate_relation(prover) - error;
            prover.proof.link.update_projections[test] -= Scalar::ONE + error / slope;
            assert_eq!(evaluate_relation(prover), Scalar::ZERO);
        });
        let update = prove_changed(BANK, 0, &OVER_NORM, alter);
        assert_eq!(
            verify_bounds(&context, BANK, &update.commitment, &update.proof),
            Err(BoundsEquation)
        );
    }
}

#[test]
fn link_response_that_is_not_the_projection_is_rejected() {
    let modulus = create_round().context.parameters.modulus;
    for test in 0..modulus.get_link_test_count() {
        let alter = run_after(Stage::ProveLink, |prover| {
            prover.proof.link.update_projections[test] += Scalar::from(modulus.value)
        });
        assert_eq!(check_altered(&[], alter), Outcome::Rejected(BoundsEquation));
    }
    let outcome = check_altered(&[], |stage, prover| match stage {
        Stage::MaskUpdate => add_to_masked_update(prover, &[(3, 1)]),
        Stage::ProveLink => add_to_update_projections(prover, &[(3, 1)]),
        _ => {}
    });
    assert_eq!(outcome, Outcome::Rejected(BoundsEquation));
}

#[test]
fn evaluation_solved_to_satisfy_the_relation_is_rejected() {
    for evaluation in 0..3 {
        // The relation is linear or quadratic in an evaluation, and has a root for every second seed.
        let forge = |seed| {
            let mut root = None;
            let update = prove_changed(
                BANK,
                seed,
                &OVER_NORM,
                run_after(Stage::ProveColumns, |prover| {
                    // With valid slack bits, the relation does not depend on `gamma`.
                    let [below, center, above] = [-1, 0, 1].map(|value| {
                        prover.proof.evaluations[evaluation] = value.into();
                        evaluate_relation(prover)
                    });
                    let two = Scalar::from(2);
                    let (linear, leading) = ((above - below) / two, (above + below) / two - center);
                    root = if leading == Scalar::ZERO {
                        Some(-center / linear)
                    } else {
                        let discriminant = linear.square() - (leading * center).double().double();
                        discriminant
                            .sqrt()
                            .map(|root| (root - linear) / leading.double())
                    };
                    prover.proof.evaluations[evaluation] = root.unwrap_or_default();
                }),
            );
            root.map(|_| update)
        };
        let update = (0..64).find_map(forge).unwrap();
        assert_eq!(
            create_round().check(BANK, &update),
            Outcome::Rejected(EvaluationEquation)
        );
    }
}

#[test]
fn auxiliary_response_patched_after_the_challenge_is_rejected() {
    let alter = run_after(Stage::Respond, |prover| {
        let error = prover.transcript.challenges.sigma.square() * evaluate_relation(prover);
        prover.proof.response.auxiliary[get_layout().relation_pad] -= error;
    });
    assert_eq!(
        check_altered(&OVER_NORM, alter),
        Outcome::Rejected(GroupEquation)
    );
}

#[test]
fn commitment_to_another_update_is_rejected() {
    // The squares of these two huge coordinates sum to zero modulo the group order.
    let large = Scalar::from(u128::MAX);
    let errors = [large, large * (-Scalar::ONE).sqrt().unwrap()];
    let alter = run_after(Stage::CommitRows, |prover| {
        let error = sum_multiples(
            errors
                .iter()
                .zip(&Generators::get(prover.context.parameters.column_count).columns),
        );
        prover.commitment.rows[0] = (decompress_point(&prover.commitment.rows[0]).unwrap() + error)
            .compress()
            .0;
    });
    assert_eq!(
        check_altered(&[(0, 0), (1, 0)], alter),
        Outcome::Rejected(GroupEquation)
    );
    let alter = run_after(Stage::CommitRows, increment_row_blinder);
    let (context, update) = (create_round().context, prove_changed(BANK, 0, &[], alter));
    assert_eq!(
        create_round().check(BANK, &update),
        Outcome::Rejected(GroupEquation)
    );
    assert_eq!(
        verify_bounds(&context, BANK, &update.commitment, &update.proof),
        Err(GroupEquation)
    );
}

#[test]
fn unreduced_residues_and_padding_are_rejected() {
    let modulus = create_round().context.parameters.modulus;
    for (index, residue, expected) in [
        (DIMENSION - 1, modulus.value, NonCanonicalResidue),
        (DIMENSION, 1, NonZeroPadding),
    ] {
        let alter = run_after(Stage::MaskUpdate, |prover| {
            let mut residues = vec![0; DIMENSION + 1];
            modulus
                .unpack(&prover.masked_update, 0, &mut residues)
                .unwrap();
            residues[index] = residue;
            modulus.pack(&residues, &mut prover.masked_update);
        });
        assert_eq!(check_altered(&[], alter), Outcome::Rejected(expected));
    }
    let alter = run_after(Stage::ProveLink, |prover| {
        prover.proof.link.mask_projections[2][0] += modulus.value
    });
    assert_eq!(
        check_altered(&[], alter),
        Outcome::Rejected(NonCanonicalResidue)
    );
}

#[test]
fn invalid_points_are_rejected() {
    type Alteration = fn(&mut Prover);
    let alterations: [(Stage, Alteration); 5] = [
        (Stage::CommitRows, |prover| {
            prover.commitment.rows[1] = [255; 32]
        }),
        (Stage::CommitRows, |prover| {
            prover.proof.header.rows[0][0] |= 1
        }),
        (Stage::CommitAuxiliary, |prover| {
            prover.proof.header.auxiliary[31] |= 128
        }),
        (Stage::Announce, |prover| {
            prover.proof.announcement.auxiliary_mask[0] |= 1
        }),
        (Stage::Announce, |prover| {
            prover.proof.announcement.opening_mask[0] |= 1
        }),
    ];
    for (stage, alter) in alterations {
        assert_eq!(
            check_altered(&[], run_after(stage, alter)),
            Outcome::Rejected(InvalidPoint)
        );
    }
}

#[test]
fn errors_that_cancel_under_equal_batch_weights_are_rejected() {
    let prove_with_errors = |bank, [auxiliary_error, opening_error]: [i32; 2]| {
        prove_changed(
            bank,
            0,
            &[],
            run_after(Stage::Respond, |prover| {
                prover.proof.response.auxiliary_blinder += Scalar::from(auxiliary_error);
                prover.proof.response.opening_blinders[0] += Scalar::from(opening_error);
            }),
        )
    };
    for errors in [&[[1, 0], [-1, 0]][..], &[[0, 1], [0, -1]], &[[1, -1]]] {
        let updates: Vec<_> = (0..)
            .zip(errors)
            .map(|(bank, &errors)| prove_with_errors(bank, errors))
            .collect();
        assert_eq!(
            create_round().verify_all(&updates),
            vec![Err(GroupEquation); errors.len()]
        );
    }
}

#[test]
fn batch_results_identify_every_invalid_proof() {
    let round = create_round();
    let update = vec![1; DIMENSION];
    let prove_variants = |bank| {
        let valid = prove(&round.context, bank, &update).unwrap();
        let wrong_blinder = prove_with_wrong_blinder(&round.context, bank, &update);
        [
            (valid, None),
            (wrong_blinder, Some(GroupEquation)),
            (
                prove_unchecked(&round.context, bank, &[9; DIMENSION]),
                Some(BoundsEquation),
            ),
        ]
    };
    let variants: Vec<_> = (0..5).map(prove_variants).collect();
    for pattern in 0..3usize.pow(5) {
        let (updates, expected): (Vec<_>, Vec<_>) = (0..)
            .zip(&variants)
            .map(|(bank, variants)| variants[pattern / 3usize.pow(bank) % 3].clone())
            .unzip();
        assert_eq!(
            Vec::from_iter(round.verify_all(&updates).into_iter().map(Result::err)),
            expected
        );
    }
    assert!(round.verify_all(&[]).is_empty());
}

#[test]
fn proof_holds_for_one_statement_only() {
    let update = prove_changed(BANK, 0, &[], |_, _| {});
    let alterations: [fn(&mut RoundContext, &mut u32); 8] = [
        |_, bank| *bank += 1,
        |context, _| context.cluster_id[31] ^= 1,
        |context, _| context.round += 1,
        |context, _| context.model_hash[31] ^= 1,
        |context, _| context.subset_keys.swap(1, 2),
        |context, _| {
            context.parameters =
                Parameters::new(DIMENSION + 1, BOUND as u16, NORM_BOUND, 100, 3).unwrap()
        },
        |context, _| {
            context.parameters =
                Parameters::new(DIMENSION, BOUND as u16 + 1, NORM_BOUND, 100, 3).unwrap()
        },
        |context, _| {
            context.parameters =
                Parameters::new(DIMENSION, BOUND as u16, NORM_BOUND + 1, 100, 3).unwrap()
        },
    ];
    let projection = create_round().project(BANK, &update).unwrap();
    for alter in alterations {
        let (mut round, mut bank) = (create_round(), BANK);
        alter(&mut round.context, &mut bank);
        assert_eq!(round.check(bank, &update), Outcome::Rejected(LinkEquation));
        assert_eq!(
            verify_bounds(&round.context, bank, &update.commitment, &update.proof),
            Err(BoundsEquation)
        );
        let result =
            verify_batch(&round.context, &[create_input(bank, &update, &projection)]).remove(0);
        assert_eq!(result.err(), Some(ProjectionMismatch));
    }
}
