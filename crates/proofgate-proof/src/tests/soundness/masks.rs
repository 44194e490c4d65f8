//! Provers that send another masked update than the committed one, or use other masks.

use ark_ff::Field;

use super::{BANK, DIMENSION, check_altered, create_round, get_layout, prove_changed};
use crate::{
    MaskClaim, RoundContext,
    VerifyError::*,
    arithmetic::field::{Scalar, encode_scalar},
    dishonest::*,
    protocol::{
        claim::SegmentClaim,
        link::{LinkTests, RESPONSE_BITS},
        opening::{OpeningWeights, list_opening_challenges},
        seed::MaskSeed,
    },
    prover::{stages::Stage, witness::Witness},
    tests::support::{Outcome, create_stream_key, prove_single, run_after, update_tag},
};

#[test]
fn private_row_blinder_fails_the_mask_claim() {
    for subset in 0..3 {
        let outcome = check_altered(&[], |stage, prover| match stage {
            Stage::CommitRows => increment_row_blinder(prover),
            Stage::Respond => {
                let parameters = &prover.context.parameters;
                let challenges = list_opening_challenges(parameters, &prover.transcript.challenges);
                let weights = OpeningWeights::new(parameters, &challenges);
                prover.proof.response.opening_blinders[subset] += weights.rows[0];
            }
            _ => {}
        });
        assert_eq!(outcome, Outcome::ClaimMismatch(vec![subset]));
    }
}

#[test]
fn wrong_mask_projection_fails_the_mask_claim() {
    let modulus = create_round().context.parameters.modulus;
    for test in 0..modulus.get_link_test_count() {
        let subset = test % 3;
        let outcome = check_altered(&[], |stage, prover| match stage {
            Stage::SampleAuxiliary => prover.auxiliary[get_layout().link_pads][test] -= Scalar::ONE,
            Stage::ProveLink => modulus.add_vector(
                &mut prover.proof.link.mask_projections[subset][test..],
                &[1],
            ),
            _ => {}
        });
        assert_eq!(outcome, Outcome::ClaimMismatch(vec![subset]));
        let outcome = check_altered(&[], |stage, prover| match stage {
            Stage::MaskUpdate => add_to_masked_update(prover, &[(DIMENSION - 1, 1)]),
            Stage::ProveLink => add_to_mask_projections(prover, subset, &[(DIMENSION - 1, 1)]),
            _ => {}
        });
        assert_eq!(outcome, Outcome::ClaimMismatch(vec![subset]));
    }
}

#[test]
fn masked_update_of_another_update_fails_the_link() {
    for index in get_layout().link_pads {
        let alter = run_after(Stage::SampleAuxiliary, |prover| {
            prover.auxiliary[index] += Scalar::ONE
        });
        assert_eq!(check_altered(&[], alter), Outcome::Rejected(LinkEquation));
    }
    for index in [0, DIMENSION - 1] {
        let alter = run_after(Stage::MaskUpdate, |prover| {
            add_to_masked_update(prover, &[(index, 1)])
        });
        assert_eq!(check_altered(&[], alter), Outcome::Rejected(LinkEquation));
    }
}

#[test]
fn nonzero_tail_fails_the_link() {
    let round = create_round();
    let witness = Witness::new(&round.context.parameters, &[1; DIMENSION + 1]);
    let update = prove_single(
        &round.context,
        BANK,
        &witness,
        create_stream_key(0),
        |_, _| {},
    );
    assert_eq!(round.check(BANK, &update), Outcome::Rejected(LinkEquation));
}

#[test]
fn masked_update_changed_within_the_kernel_of_the_link_is_rejected() {
    let alter = run_after(Stage::TagClaims, |prover| {
        let modulus = i128::from(prover.context.parameters.modulus.value);
        let test_count = prover.context.parameters.modulus.get_link_test_count();
        let create_unit_vector = |unit| {
            (0..=test_count)
                .map(|index| (index, i32::from(index == unit)))
                .collect()
        };
        let mut basis: Vec<Vec<(usize, i32)>> = (0..=test_count).map(create_unit_vector).collect();
        for test in 0..test_count {
            let pivot = basis.pop().unwrap();
            for vector in &mut basis {
                let [pivot_image, image] =
                    [&pivot, &*vector].map(|vector| project_errors(prover, vector)[test] % modulus);
                for ((_, value), &(_, pivot_value)) in vector.iter_mut().zip(&pivot) {
                    *value = ((pivot_image * i128::from(*value) - image * i128::from(pivot_value))
                        % modulus) as i32;
                }
            }
        }
        assert!(
            project_errors(prover, &basis[0])
                .iter()
                .all(|image| image % modulus == 0)
        );
        add_to_masked_update(prover, &basis[0]);
    });
    assert_eq!(check_altered(&[], alter), Outcome::Rejected(Digest));
}

#[test]
fn link_pad_beyond_the_integer_range_is_rejected() {
    let modulus = create_round().context.parameters.modulus;
    let excess = Scalar::from(modulus.value)
        * Scalar::from(2).pow([u64::from(RESPONSE_BITS + 1 - modulus.get_bit_len())]);
    for index in get_layout().link_pads {
        let alter = run_after(Stage::SampleAuxiliary, |prover| {
            prover.auxiliary[index] += excess
        });
        assert_eq!(check_altered(&[], alter), Outcome::Rejected(LinkRange));
        // Half of the excess gives a response of exactly `RESPONSE_BITS` bits.
        let alter = run_after(Stage::SampleAuxiliary, |prover| {
            prover.auxiliary[index] += excess / Scalar::from(2)
        });
        assert_eq!(check_altered(&[], alter), Outcome::Accepted);
    }
}

#[test]
fn altered_claim_with_correct_values_fails_on_its_tag() {
    let round = create_round();
    let parameters = &round.context.parameters;
    let claim = round
        .verify(BANK, &prove_changed(BANK, 0, &[], |_, _| {}))
        .unwrap()
        .remove(0);
    let seed = MaskSeed::decapsulate(
        &round.context,
        BANK,
        0,
        &claim.encapsulation,
        &round.keys[0],
    )
    .unwrap();
    let part = &claim.segments[0];
    let mask_projections = LinkTests::new(parameters, &[1; 32]).project_mask(&seed, &part.nonce);
    let point = vec![Scalar::ONE; part.challenges.len()];
    let blinder =
        OpeningWeights::new(parameters, &point).compute_blinder(parameters, &seed, &part.nonce);
    for altered_part in [
        SegmentClaim {
            link_seed: [1; 32],
            mask_projections,
            ..part.clone()
        },
        SegmentClaim {
            challenges: point.iter().map(encode_scalar).collect(),
            opening_blinder: encode_scalar(&blinder),
            ..part.clone()
        },
    ] {
        let mut altered = MaskClaim {
            segments: vec![altered_part],
            ..claim.clone()
        };
        assert!(!altered.check(&round.context, &round.keys[0]));
        update_tag(&mut altered, &round.context, &seed);
        assert!(altered.check(&round.context, &round.keys[0]));
    }
}

#[test]
fn seed_of_another_bank_round_cluster_or_subset_fails_the_mask_claim() {
    let mut context = create_round().context;
    context.subset_keys[1] = context.subset_keys[0];
    for (context, bank, subset) in [
        (context.clone(), BANK + 1, 0),
        (context.clone(), BANK, 1),
        (
            RoundContext {
                round: 6,
                ..context.clone()
            },
            BANK,
            0,
        ),
        (
            RoundContext {
                cluster_id: [0; 32],
                ..context.clone()
            },
            BANK,
            0,
        ),
    ] {
        let alter = run_after(Stage::MaskUpdate, |prover| {
            let mut randomness = create_stream_key(1).open_stream();
            (prover.commitment.encapsulations[0], prover.seeds[0]) =
                MaskSeed::encapsulate(&context, bank, subset, &mut randomness).unwrap();
            prover.run_stage(Stage::MaskUpdate);
        });
        assert_eq!(check_altered(&[], alter), Outcome::ClaimMismatch(vec![0]));
    }
    let low_order = run_after(Stage::MaskUpdate, |prover| {
        prover.commitment.encapsulations[2] = [0; 32]
    });
    assert_eq!(
        check_altered(&[], low_order),
        Outcome::ClaimMismatch(vec![2])
    );
}
