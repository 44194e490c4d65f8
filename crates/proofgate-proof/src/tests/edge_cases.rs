//! Extreme parameters, extreme values in a proof, and cheats on rows and generators.

use ark_ff::{Field, PrimeField};
use curve25519_dalek::RistrettoPoint;
use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR};
use rayon::prelude::*;

use super::support::{
    Outcome, Round, compute_squared_norm, create_layout, create_stream_key, prove_single, run_after,
};
use crate::VerifyError::*;
use crate::arithmetic::field::{Scalar, convert_integer, encode_scalar};
use crate::arithmetic::multilinear::build_equality_table;
use crate::arithmetic::unreduced::compute_integer_product;
use crate::layout::segment::AuxiliaryLayout;
use crate::primitives::encapsulation::{EXPORT_CONTEXT, decapsulate_secret, encapsulate_secret};
use crate::primitives::generators::{Generators, decompress_point};
use crate::protocol::messages::{Commitment, PointBytes, Proof};
use crate::protocol::opening::{OpeningWeights, list_opening_challenges};
use crate::protocol::transcript::Transcript;
use crate::prover::stages::{Prover, Stage};
use crate::prover::witness::Witness;
use crate::*;

const DIMENSION: usize = 700;

/// Returns a round with three rows, two digits and two rows of multiplicities.
fn create_round() -> Round {
    Round::new(Parameters::new(DIMENSION, 30_000, 1000, 100, 3).unwrap())
}

fn check_altered(alter: impl FnMut(Stage, &mut Prover)) -> Outcome {
    let round = create_round();
    let witness = Witness::new(&round.context.parameters, &[1; DIMENSION]);
    let update = prove_single(&round.context, 0, &witness, create_stream_key(0), alter);
    round.check(0, &update)
}

fn add_point(bytes: &mut PointBytes, term: RistrettoPoint) {
    *bytes = (decompress_point(bytes).unwrap() + term).compress().0;
}

/// Proves, verifies, unmasks and audits `update`, with its squared norm as the bound.
fn run_round(update: &[i16], bound: u16, max_participants: u32, subset_count: usize) {
    let norm = compute_squared_norm(update);
    let parameters =
        Parameters::new(update.len(), bound, norm, max_participants, subset_count).unwrap();
    let round = Round::new(parameters);
    let proven = prove(&round.context, 0, update).unwrap();
    assert_eq!(round.check(0, &proven), Outcome::Accepted, "{parameters:?}");
    let (masked_sum, mask_sums, commitments) = round.sum_updates(&[proven]);
    let aggregate = unmask(&parameters, &masked_sum, &mask_sums).unwrap();
    let expected = update.iter().copied().map(i32::from);
    assert!(aggregate.get_values().iter().copied().eq(expected));
    assert_eq!(audit(&parameters, &commitments, &aggregate), Ok(()));
}

#[test]
fn large_update_at_every_bound_is_accepted() {
    run_round(&vec![32767; 1 << 23], 32767, 32769, 3);
}

/// It has the most rows, the deepest tree, the largest multiplicity and the largest modulus.
#[test]
#[ignore = "takes 6 GB and a minute of CPU time"]
fn largest_update_is_accepted() {
    run_round(&vec![32767; 1 << 26], 32767, 32769, 3);
}

/// Version 1 has the widest rows.
#[test]
fn integer_sums_are_exact_in_the_largest_layout() {
    let largest = create_layout(LayoutVersion::One, 1 << 26, 32767, 32769);
    let (modulus, column_count) = (largest.modulus, largest.column_count);
    let factors = vec![modulus.value - 1; column_count];
    for value in [-32767, 32767] {
        let expected = i128::from(value) * i128::from(factors[0]) * column_count as i128;
        let product = prover::witness::multiply_row(&vec![value; column_count], &factors);
        assert_eq!(i128::from(product), expected);
    }
    let mut link_tests = protocol::link::LinkTests::new(&largest, &[0; 32]);
    link_tests.tests = vec![protocol::link::LinkTest {
        rows: vec![modulus.value - 1; largest.get_row_count()],
        columns: factors,
    }];
    let projection = link_tests.project_range::<()>(0..1 << 26, |_, chunk| {
        chunk.fill(modulus.value - 1);
        Ok(())
    });
    assert_eq!(projection, Ok(vec![modulus.value - (1 << 26)]));
}

#[test]
fn smallest_updates_are_accepted_with_every_modulus() {
    (15..=30).into_par_iter().for_each(|bit| {
        for value in [-1, 0, 1] {
            run_round(&[value], 1, (1 << bit) - 30, 35);
        }
    });
    run_round(&[-32767], 32767, 32769, 128);
    run_round(&[0], 32767, 1, 1);
}

#[test]
fn every_coordinate_value_is_accepted_with_one_digit_and_with_two() {
    let bounds = Vec::from_iter((1..=40).chain([127, 128, 511, 512, 8191, 8192, 32767]));
    bounds.into_par_iter().for_each(|bound: i16| {
        let values = Vec::from_iter(-bound..=bound);
        for update in [&values[..], &values[1..], &values[..values.len() - 1]] {
            run_round(update, bound as u16, 3, 3);
        }
    });
}

#[test]
fn private_blinder_in_any_row_fails_the_mask_claim() {
    let parameters = &create_round().context.parameters;
    for row in 0..parameters.get_row_count() + parameters.get_proof_row_count() {
        let outcome = check_altered(|stage, prover| match stage {
            Stage::CommitAuxiliary => {
                let mut rows =
                    (prover.commitment.rows.iter_mut()).chain(&mut prover.proof.header.rows);
                add_point(
                    rows.nth(row).unwrap(),
                    Generators::get(parameters.column_count).blinding,
                );
            }
            Stage::Respond => {
                let challenges = list_opening_challenges(parameters, &prover.transcript.challenges);
                let weights = OpeningWeights::new(parameters, &challenges);
                prover.proof.response.opening_blinders[0] +=
                    [weights.rows, weights.proof_rows].concat()[row];
            }
            _ => {}
        });
        assert_eq!(outcome, Outcome::ClaimMismatch(vec![0]), "row {row}");
    }
}

#[test]
fn every_row_commitment_changes_theta() {
    let context = create_round().context;
    let update = prove(&context, 0, &[1; DIMENSION]).unwrap();
    let commitment = Commitment::decode(&context.parameters, &update.commitment).unwrap();
    let proof = Proof::decode(&context.parameters, &update.proof).unwrap();
    let original = Transcript::replay(&context, &context.parameters, 0, &commitment, &proof);
    for row in 0..commitment.rows.len() + proof.header.rows.len() {
        let (mut commitment, mut proof) = (commitment.clone(), proof.clone());
        let mut rows = commitment.rows.iter_mut().chain(&mut proof.header.rows);
        rows.nth(row).unwrap()[0] ^= 1;
        let altered = Transcript::replay(&context, &context.parameters, 0, &commitment, &proof);
        assert_ne!(altered.thetas[0], original.thetas[0], "row {row}");
    }
}

/// Two messages with one pad would reveal their difference, and the proof would still be accepted.
#[test]
fn every_auxiliary_entry_has_exactly_one_purpose() {
    let layout = AuxiliaryLayout::new(&create_round().context.parameters);
    let parts = [
        layout.slack_bits,
        layout.link_pads,
        layout.round_pads,
        layout.children_pads,
        layout.evaluation_pads,
    ];
    let indices = parts.into_iter().flatten().chain([layout.relation_pad]);
    assert_eq!(Vec::from_iter(indices), Vec::from_iter(0..layout.len));
}

/// `P` and `C*` share their generators, so these errors would cancel in the sum of both equations.
#[test]
fn value_moved_between_the_group_equations_is_rejected() {
    let parameters = &create_round().context.parameters;
    for column in [0, AuxiliaryLayout::new(parameters).len] {
        let generator = Generators::get(parameters.column_count).columns[column];
        let alter = run_after(Stage::Announce, |prover| {
            add_point(&mut prover.proof.announcement.auxiliary_mask, generator);
            add_point(&mut prover.proof.announcement.opening_mask, -generator);
        });
        assert_eq!(check_altered(alter), Outcome::Rejected(GroupEquation));
    }
}

#[test]
fn proof_of_one_repeated_word_is_rejected() {
    let round = create_round();
    let largest_montgomery_form = Scalar::new_unchecked((-Scalar::ONE).into_bigint());
    let scalars = [0.into(), 1.into(), -Scalar::ONE, largest_montgomery_form];
    for word in scalars.iter().map(encode_scalar).chain([[255; 32]]) {
        let mut update = prove(&round.context, 0, &[1; DIMENSION]).unwrap();
        let proof = Proof::decode(&round.context.parameters, &update.proof).unwrap();
        let mut prefix = vec![0];
        proof.header.write(&mut prefix);
        proof.link.write(&mut prefix);
        update.proof[prefix.len()..].as_chunks_mut().0.fill(word);
        assert!(matches!(round.check(0, &update), Outcome::Rejected(_)));
        // The same words after identity points and a zero link message.
        update.proof[1..prefix.len()].fill(0);
        assert!(verify_bounds(&round.context, 0, &update.commitment, &update.proof).is_err());
    }
}

/// The openings satisfy the evaluation equation, so their values reach the unreduced batch sums.
#[test]
fn largest_openings_in_a_batch_do_not_affect_a_valid_proof() {
    let round = create_round();
    let parameters = &round.context.parameters;
    let witness = Witness::new(parameters, &[1; DIMENSION]);
    let prove_bank = |bank| {
        let alter = run_after(Stage::Respond, |prover| {
            if bank == 7 {
                return;
            }
            let point = &prover.transcript.challenges.point[parameters.get_column_rounds()];
            let (weights, opening) = (build_equality_table(point), &mut prover.proof.opening);
            let expected = compute_integer_product(&weights, opening);
            opening.fill((-Scalar::ONE).into_bigint());
            let error = (expected - compute_integer_product(&weights, opening)) / weights[0];
            opening[0] = (convert_integer(opening[0]) + error).into_bigint();
        });
        prove_single(&round.context, bank, &witness, create_stream_key(0), alter)
    };
    let updates: Vec<_> = (0..16).map(prove_bank).collect();
    for (bank, result) in round.verify_all(&updates).into_iter().enumerate() {
        assert_eq!(result.err(), (bank != 7).then_some(GroupEquation));
    }
}

#[test]
fn points_of_order_eight_are_rejected_by_both_sides_of_hpke() {
    for point in [
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
        "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
    ] {
        for top_bit in [0, 0x80] {
            let mut point: [u8; 32] = hex::decode(point).unwrap().try_into().unwrap();
            point[31] |= top_bit;
            let mut randomness = create_stream_key(0).open_stream();
            assert!(encapsulate_secret(&point, b"info", &mut randomness).is_none());
            assert!(decapsulate_secret(&SecretKey::generate(), &point, b"info").is_none());
        }
    }
}

/// `aws-lc-rs` accepts a public key in DER as well. These 32 bytes are the DER of an RSA key.
#[test]
fn encapsulation_that_is_valid_der_is_read_as_a_point() {
    let bytes = hex::decode("301e300d06092a864886f70d0101010500030d00300a020500c0000001020103");
    let encapsulation: [u8; 32] = bytes.unwrap().try_into().unwrap();
    for secret in [[0; 32], [255; 32]] {
        let receiver = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, Kem>(
            &OpModeR::Base,
            &Deserializable::from_bytes(&secret).unwrap(),
            &Deserializable::from_bytes(&encapsulation).unwrap(),
            b"info",
        );
        let mut expected = [0; 32];
        let receiver = receiver.unwrap();
        receiver.export(EXPORT_CONTEXT, &mut expected).unwrap();
        let actual = decapsulate_secret(&SecretKey::from_bytes(&secret), &encapsulation, b"info");
        assert_eq!(actual.as_deref(), Some(&expected));
    }
}
