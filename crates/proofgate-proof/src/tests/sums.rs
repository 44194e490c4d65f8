//! Sums, unmasking and the audit, with lost, duplicated and altered terms.

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::support::{Round, generate_update};
use crate::arithmetic::modulus::{BLOCK_LEN, pack_block};
use crate::*;

const DIMENSION: usize = 9000;

fn create_updates() -> (Round, Vec<ProvenUpdate>) {
    let round = Round::new(Parameters::new(DIMENSION, 1000, 1 << 40, 10, 3).unwrap());
    let mut rng = StdRng::seed_from_u64(3);
    let updates = (0..3)
        .map(|bank| {
            prove(
                &round.context,
                bank,
                &generate_update(&mut rng, DIMENSION, 1000),
            )
            .unwrap()
        })
        .collect();
    (round, updates)
}

#[test]
fn audit_fails_when_one_term_is_dropped_doubled_or_replaced() {
    let (round, updates) = create_updates();
    let parameters = &round.context.parameters;
    let replacement = prove(&round.context, 2, &[0; DIMENSION]).unwrap();
    let run_audit = |masked_sum: &MaskedSum, mask_sums: &[MaskSum], commitments: &CommitmentSum| {
        audit(
            parameters,
            commitments,
            &unmask(parameters, masked_sum, mask_sums).unwrap(),
        )
    };
    let (masked_sum, mask_sums, commitments) = round.sum_updates(&updates);
    assert_eq!(run_audit(&masked_sum, &mask_sums, &commitments), Ok(()));
    let mut doubled = round.sum_updates(&updates);
    round.add_update(&mut doubled, 2, &updates[2]);
    for wrong in [
        round.sum_updates(&updates[..2]),
        doubled,
        round.sum_updates(&[&updates[..2], &[replacement]].concat()),
    ] {
        assert_eq!(run_audit(&wrong.0, &wrong.1, &wrong.2), Ok(()));
        assert_eq!(
            run_audit(&wrong.0, &mask_sums, &commitments),
            Err(AuditError::Mismatch)
        );
        assert_eq!(
            run_audit(&masked_sum, &mask_sums, &wrong.2),
            Err(AuditError::Mismatch)
        );
        assert_eq!(
            run_audit(
                &masked_sum,
                &[&mask_sums[..2], &wrong.1[2..]].concat(),
                &commitments
            ),
            Err(AuditError::Mismatch)
        );
    }
    // A pair of errors would cancel if the weights of two rows had a fixed small ratio.
    let pairs = (-4..=4).flat_map(|first| {
        (1..=4).map(move |second| vec![(0, first), (parameters.column_count, second)])
    });
    for errors in pairs.chain([vec![(0, 1)], vec![(DIMENSION - 1, 1)]]) {
        let mut altered = masked_sum.clone();
        for (index, error) in errors {
            parameters.modulus.add_vector(
                &mut altered.residues[index..],
                &[parameters.modulus.encode_signed(error)],
            );
        }
        assert_eq!(
            run_audit(&altered, &mask_sums, &commitments),
            Err(AuditError::Mismatch)
        );
    }
}

/// Whoever could predict the weights could choose errors in the rows that cancel.
#[test]
fn audit_draws_fresh_weights_for_every_row() {
    let (round, updates) = create_updates();
    let parameters = &round.context.parameters;
    let (masked_sum, mask_sums, commitments) = round.sum_updates(&updates);
    for row in 0..parameters.get_row_count() {
        let mut altered = masked_sum.clone();
        parameters
            .modulus
            .add_vector(&mut altered.residues[row * parameters.column_count..], &[1]);
        let altered = unmask(parameters, &altered, &mask_sums).unwrap();
        let [first, second] =
            [(); 2].map(|()| aggregation::aggregate::compute_residual(&commitments, &altered));
        assert_ne!(first, second, "row {row}");
    }
}

#[test]
fn partial_sums_merge() {
    let (round, updates) = create_updates();
    let parameters = &round.context.parameters;
    let (mut masked_sum, mut mask_sums, mut commitments) = round.sum_updates(&updates[..2]);
    let mut last = round.sum_updates(&[]);
    round.add_update(&mut last, 2, &updates[2]);
    masked_sum.merge(&last.0);
    commitments.merge(&last.2);
    mask_sums
        .iter_mut()
        .zip(&last.1)
        .for_each(|(sum, term)| sum.merge(term));
    assert_eq!(
        audit(
            parameters,
            &commitments,
            &unmask(parameters, &masked_sum, &mask_sums).unwrap()
        ),
        Ok(())
    );
    assert_eq!(masked_sum.encode(), round.sum_updates(&updates).0.encode());
}

#[test]
fn masks_added_together_equal_those_added_one_by_one() {
    let (round, updates) = create_updates();
    let (context, key) = (&round.context, &round.keys[1]);
    let banks = (0..40).map(|index| (index % 3, &updates[index as usize % 3].commitment[..]));
    let [mut together, mut one_by_one] = [(); 2].map(|()| MaskSum::new(&context.parameters));
    let to_term = |(bank, commitment)| (bank, commitment, Multiplier::ONE);
    together
        .add_all(context, 1, key, banks.clone().map(to_term))
        .unwrap();
    for (bank, commitment) in banks {
        one_by_one.add(context, bank, 1, commitment, key).unwrap();
    }
    assert_eq!(together.encode(), one_by_one.encode());
    let with_malformed = [(0, &updates[0].commitment[..]), (1, &[][..])].map(to_term);
    assert!(together.add_all(context, 1, key, with_malformed).is_err());
    assert_eq!(together.encode(), one_by_one.encode());
}

#[test]
fn rejected_terms_leave_the_sums_unchanged() {
    let (round, updates) = create_updates();
    let parameters = &round.context.parameters;
    let (mut masked_sum, mut mask_sums, mut commitments) = round.sum_updates(&updates);
    let mut residues = vec![1; DIMENSION];
    residues[DIMENSION - 1] = parameters.modulus.value;
    let mut unreduced = vec![0; parameters.get_masked_update_len()];
    parameters.modulus.pack(&residues, &mut unreduced);
    assert_eq!(
        masked_sum.add(&unreduced),
        Err(VerifyError::NonCanonicalResidue.into())
    );
    assert!(masked_sum.add(&updates[0].masked_update[1..]).is_err());

    let mut commitment = updates[0].commitment.clone();
    commitment[33] |= 1;
    assert_eq!(
        commitments.add(&commitment),
        Err(VerifyError::InvalidPoint.into())
    );
    commitment[33..].fill(0);
    let mut add_mask =
        |subset, key| mask_sums[0].add(&round.context, 0, subset, &commitment, &round.keys[key]);
    assert_eq!(add_mask(0, 0), Err(SumError::Decapsulation { subset: 0 }));
    assert_eq!(add_mask(0, 1), Err(SumError::SubsetKey { subset: 0 }));
    assert_eq!(add_mask(3, 0), Err(SumError::SubsetKey { subset: 3 }));

    let aggregate = unmask(parameters, &masked_sum, &mask_sums).unwrap();
    assert_eq!(audit(parameters, &commitments, &aggregate), Ok(()));
    assert_eq!(
        unmask(parameters, &masked_sum, &mask_sums[1..]),
        Err(SumError::SubsetCount {
            expected: 3,
            actual: 2
        })
    );
    let other = Parameters::new(10, 1000, 1 << 40, 10, 3).unwrap();
    assert_eq!(
        unmask(&other, &masked_sum, &mask_sums),
        Err(SumError::ParameterMismatch)
    );
    assert_eq!(
        audit(&other, &commitments, &aggregate),
        Err(AuditError::ParameterMismatch)
    );
    let other_aggregate = unmask(
        &other,
        &MaskedSum::new(&other),
        &vec![MaskSum::new(&other); 3],
    )
    .unwrap();
    for (commitments, aggregate) in [
        (&CommitmentSum::new(&other), &aggregate),
        (&commitments, &other_aggregate),
    ] {
        assert_eq!(
            audit(parameters, commitments, aggregate),
            Err(AuditError::ParameterMismatch)
        );
    }
    for len in [0, 1, 40] {
        assert!(MaskedSum::decode(parameters, &masked_sum.encode()[..len]).is_err());
        assert!(MaskSum::decode(parameters, 0, &mask_sums[0].encode()[..len]).is_err());
        assert!(Aggregate::decode(parameters, &aggregate.encode()[..len]).is_err());
    }
}

#[test]
fn largest_sums_do_not_wrap() {
    for (bound, max_participants) in [
        (1, 1),
        (1, 32_760),
        (1, 32_761),
        (127, 3000),
        (32767, 3000),
        (32767, 32769),
    ] {
        let parameters =
            Parameters::new(2, bound as u16, 1 << 40, max_participants as u32, 3).unwrap();
        let round = Round::new(parameters);
        let term = round.sum_updates(&[prove(&round.context, 0, &[bound, -bound]).unwrap()]);
        let mut sums = round.sum_updates(&[]);
        for _ in 0..max_participants {
            sums.0.merge(&term.0);
            sums.1
                .iter_mut()
                .zip(&term.1)
                .for_each(|(sum, term)| sum.merge(term));
        }
        let aggregate = unmask(&parameters, &sums.0, &sums.1).unwrap();
        let expected = max_participants * i32::from(bound);
        assert_eq!(
            Aggregate::decode(&parameters, &aggregate.encode())
                .unwrap()
                .get_values(),
            [expected, -expected]
        );
    }
}

#[test]
fn aggregate_has_one_encoding() {
    let parameters = Parameters::new(2, 100, 1 << 40, 10, 3).unwrap();
    let decode = |width: u8, codes: &[u32]| {
        let mut block = vec![0; BLOCK_LEN / 8 * usize::from(width)];
        pack_block(codes, width.min(32), &mut block);
        Aggregate::decode(&parameters, &[&[1, width][..], &[0; 32], &block].concat())
    };
    assert_eq!(decode(3, &[5, 2]).unwrap().get_values(), [-3, 1]);
    assert_eq!(decode(0, &[]).unwrap().get_values(), [0, 0]);
    assert_eq!(
        decode(3, &[5, 2, 1]),
        Err(VerifyError::NonZeroPadding.into())
    );
    for (width, code) in [
        (4, 5),
        (33, 5),
        (255, 5),
        (
            parameters.modulus.get_bit_len() as u8,
            parameters.modulus.value,
        ),
    ] {
        assert_eq!(
            decode(width, &[code]),
            Err(SumError::NonCanonicalBlock { block: 0 })
        );
    }
}

#[test]
fn multiples_and_corrections_unmask_to_the_weighted_sum() {
    let bounds = [300, 5].map(|dimension| SegmentBounds {
        dimension,
        coordinate_bound: 32_767,
        squared_norm_bound: 1 << 50,
    });
    // The modulus is the largest one.
    let parameters = Parameters::from_segments(&bounds, 32_769, 3).unwrap();
    let parameters = parameters.with_unweighted_last_segment();
    let (round, mut rng) = (Round::new(parameters), StdRng::seed_from_u64(4));
    let values = [(); 2].map(|()| generate_update(&mut rng, 305, 32_767));
    let updates = [0, 1].map(|bank| prove(&round.context, bank, &values[bank as usize]).unwrap());
    let (mut masked_sum, mut mask_sums, mut commitments) = round.sum_updates(&[]);
    for (bank, multiplier) in [
        (0, Multiplier::from_weight(64)),
        (1, Multiplier::ONE),
        (0, Multiplier::from_weight_change(64, 2)),
        (1, Multiplier::from_weight_change(1, 32_000)),
    ] {
        let update = &updates[bank as usize];
        masked_sum
            .add_multiple(&update.masked_update, multiplier)
            .unwrap();
        commitments
            .add_multiple(&update.commitment, multiplier)
            .unwrap();
        for (subset, (sum, key)) in mask_sums.iter_mut().zip(&round.keys).enumerate() {
            let term = (bank, &update.commitment[..], multiplier);
            sum.add_all(&round.context, subset, key, [term]).unwrap();
        }
    }
    let aggregate = unmask(&parameters, &masked_sum, &mask_sums).unwrap();
    let expected = (0..305).map(|index| {
        let weights = if index < 300 { [2, 32_000] } else { [1, 1] };
        weights[0] * i32::from(values[0][index]) + weights[1] * i32::from(values[1][index])
    });
    assert_eq!(aggregate.get_values(), Vec::from_iter(expected));
    assert_eq!(audit(&parameters, &commitments, &aggregate), Ok(()));
    let unweighted = round.sum_updates(&updates).2;
    assert_eq!(
        audit(&parameters, &unweighted, &aggregate),
        Err(AuditError::Mismatch)
    );
    let aggregate = aggregate.with_total_weight(Some(32_002));
    assert_eq!(
        Aggregate::decode(&parameters, &aggregate.encode()),
        Ok(aggregate)
    );
}
