//! Honest rounds from proof to audit, over seeded random parameters and updates.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::support::{Outcome, Round, compute_squared_norm, generate_update};
use crate::*;

fn run_round(parameters: Parameters, updates: &[Vec<i16>]) {
    let round = Round::new(parameters);
    let proven: Vec<_> = (0..)
        .zip(updates)
        .map(|(bank, update)| prove(&round.context, bank, update).unwrap())
        .collect();
    for ((bank, update), result) in (0..).zip(&proven).zip(round.verify_all(&proven)) {
        assert_eq!(update.commitment.len(), parameters.get_commitment_len());
        assert_eq!(update.proof.len(), parameters.get_proof_len());
        assert_eq!(
            update.masked_update.len(),
            parameters.get_masked_update_len()
        );
        assert_eq!(
            read_masked_update_digest(&parameters, &update.commitment),
            Ok(blake3::hash(&update.masked_update).into())
        );
        assert_eq!(
            verify_bounds(&round.context, bank, &update.commitment, &update.proof),
            Ok(())
        );
        for (subset, claim) in result.unwrap().iter().enumerate() {
            let claim: MaskClaim =
                postcard::from_bytes(&postcard::to_stdvec(claim).unwrap()).unwrap();
            assert_eq!((claim.bank, claim.get_subset()), (bank, subset));
            assert!(
                claim.check(&round.context, &round.keys[subset]),
                "{parameters:?}"
            );
        }
    }
    let (masked_sum, mask_sums, commitments) = round.sum_updates(&proven);
    let masked_sum = MaskedSum::decode(&parameters, &masked_sum.encode()).unwrap();
    let release_shards = |shard| {
        let release = |sum| {
            let mut released = MaskSum::new_shard(&parameters, shard);
            released.merge(sum);
            MaskSum::decode(&parameters, shard, &released.encode())
        };
        mask_sums.iter().map(release).collect()
    };
    let aggregate = unmask_shards(&parameters, masked_sum, &[], release_shards).unwrap();
    let expected: Vec<i32> = (0..parameters.get_dimension())
        .map(|index| updates.iter().map(|update| i32::from(update[index])).sum())
        .collect();
    assert_eq!(aggregate.get_values(), expected);
    assert_eq!(
        Aggregate::decode(&parameters, &aggregate.encode()).as_ref(),
        Ok(&aggregate)
    );
    assert_eq!(audit(&parameters, &commitments, &aggregate), Ok(()));
}

#[test]
fn extreme_updates_are_accepted_and_summed() {
    [1, 2, 255, 256, 257, 1000, 4096, 5000]
        .into_par_iter()
        .for_each(|dimension| {
            for bound in [1i16, 2, 5, 127, 128, 1000, 16384, 32767] {
                let updates = [bound, -bound, 0, bound].map(|value| vec![value; dimension]);
                let parameters = Parameters::new(
                    dimension,
                    bound as u16,
                    compute_squared_norm(&updates[0]),
                    4,
                    3,
                );
                run_round(parameters.unwrap(), &updates);
            }
        });
}

#[test]
fn random_rounds_are_accepted_and_summed() {
    (0..48).into_par_iter().for_each(|seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let dimension = 2f64.powf(rng.random_range(0.0..15.0)) as usize;
        let bound = 2f64.powf(rng.random_range(0.0..15.0)) as i16;
        let max_participants = 2f64.powf(rng.random_range(2.0..15.0)) as u32;
        let updates = [(); 3].map(|()| generate_update(&mut rng, dimension, bound));
        let largest_norm = updates
            .iter()
            .map(|update| compute_squared_norm(update))
            .max()
            .unwrap();
        let norm_bound = [largest_norm, largest_norm + 1, i64::MAX as u64][rng.random_range(0..3)];
        let subset_count = [1, 3, 10, 35][rng.random_range(0..4)];
        run_round(
            Parameters::new(
                dimension,
                bound as u16,
                norm_bound,
                max_participants,
                subset_count,
            )
            .unwrap(),
            &updates,
        );
    });
}

#[test]
fn parallel_prover_is_accepted() {
    let mut rng = StdRng::seed_from_u64(1);
    for (dimension, bound) in [(600_001, 32767), (70_000, 3)] {
        let update = generate_update(&mut rng, dimension, bound);
        run_round(
            Parameters::new(
                dimension,
                bound as u16,
                compute_squared_norm(&update),
                3000,
                3,
            )
            .unwrap(),
            &[update],
        );
    }
}

/// The norm bound lets the prover commit to the few large coordinates separately from the low bits of all.
#[test]
fn updates_with_any_number_of_outliers_are_accepted() {
    const DIMENSION: usize = 70_001;
    for (bound, norm) in [(699_i16, 1_414_u64), (32_767, 50_000)] {
        let parameters = Parameters::new(DIMENSION, bound as u16, norm.pow(2), 3000, 3).unwrap();
        let split = prover::outliers::OutlierSplit::select(&parameters.get_segments()[0]).unwrap();
        let least = 1 << (split.low_bit_count - 1);
        // Each update spends the whole norm on copies of these values, from the last coordinate down.
        let fill_update = |values: &[i16]| {
            let count = (norm.pow(2) / compute_squared_norm(values).max(1)) as usize * values.len();
            let mut update = vec![0; DIMENSION];
            let slots = update.iter_mut().rev().step_by((DIMENSION / count).max(1));
            (slots.take(count).zip(values.iter().cycle())).for_each(|(slot, &value)| *slot = value);
            update
        };
        let patterns = [
            &[0][..],
            &[bound, -bound],
            &[least],
            &[-least - 1, -least, least - 1, 3 * least],
        ];
        run_round(parameters, &patterns.map(fill_update));
    }
}

#[test]
fn zero_norm_bound_admits_the_zero_update() {
    run_round(Parameters::new(300, 7, 0, 2, 3).unwrap(), &[vec![0; 300]]);
}

#[test]
fn dishonest_provers_fail_their_documented_checks() {
    let round = Round::new(Parameters::new(1000, 100, 20_000, 10, 3).unwrap());
    let context = &round.context;
    let check_prefix = |prefix: &[i32]| {
        let mut update = vec![0; 1000];
        update[..prefix.len()].copy_from_slice(prefix);
        round.check(1, &dishonest::prove_unchecked(context, 1, &update))
    };
    assert_eq!(check_prefix(&[100, -100]), Outcome::Accepted);
    for prefix in [
        &[100, -100, 1][..],
        &[101],
        &[0, -101],
        &[i32::MAX, i32::MIN],
    ] {
        assert_eq!(
            check_prefix(prefix),
            Outcome::Rejected(VerifyError::BoundsEquation)
        );
    }
    let wrong_blinder = dishonest::prove_with_wrong_blinder(context, 1, &[1; 1000]);
    assert_eq!(
        round.check(1, &wrong_blinder),
        Outcome::Rejected(VerifyError::GroupEquation)
    );
    let wrong_mask = dishonest::prove_with_wrong_mask(context, 1, &[1; 1000]);
    assert_eq!(round.check(1, &wrong_mask), Outcome::ClaimMismatch(vec![0]));
}

#[test]
fn benchmark_reports_the_sizes_of_its_parameters() {
    let report = bench::run(300, 127, None, 1).unwrap();
    assert_eq!(
        report.proof_bytes,
        Parameters::new(300, 127, 300 * 127 * 127, 3000, 3)
            .unwrap()
            .get_proof_len()
    );
    let segment = Parameters::new(9, 100, 90_000, 3000, 3).unwrap();
    let with_report = bench::run(300, 127, Some(segment.get_first_bounds()), 1).unwrap();
    assert_eq!(
        with_report.proof_bytes,
        report.proof_bytes + segment.get_proof_len()
    );
    assert!(bench::run(0, 127, None, 1).is_err());
    assert!(bench::run(300, 127, None, 0).is_err());
}
