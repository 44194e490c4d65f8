//! Rounds with several segments: honest ones, ranges of blocks, and cheats across segments.

use std::collections::HashSet;
use std::ops::Range;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::support::{Outcome, Round, create_input, create_stream_key, generate_update};
use crate::VerifyError::*;
use crate::dishonest::*;
use crate::protocol::messages::{Commitment, split_proof};
use crate::prover::stages::{Prover, Stage};
use crate::prover::witness::Witness;
use crate::*;

const fn create_bounds(
    dimension: usize,
    coordinate_bound: u16,
    squared_norm_bound: u64,
) -> SegmentBounds {
    SegmentBounds {
        dimension,
        coordinate_bound,
        squared_norm_bound,
    }
}

/// Three moduli, two column counts, and a padded block at the end of every segment.
const MIXED: [SegmentBounds; 3] = [
    create_bounds(700, 100, 1 << 40),
    create_bounds(20_000, 32767, 1 << 50),
    create_bounds(70, 4095, 1 << 40),
];

/// Segments that differ only in their index, so that no length check notices an exchange.
const EQUAL: [SegmentBounds; 3] = [create_bounds(300, 100, 20_000); 3];

const PAIRS: [(usize, usize); 3] = [(0, 1), (0, 2), (1, 2)];

fn create_round(bounds: &[SegmentBounds]) -> Round {
    Round::new(Parameters::from_segments(bounds, 100, 3).unwrap())
}

fn generate_values(bounds: &[SegmentBounds], seed: u64) -> Vec<i16> {
    let mut rng = StdRng::seed_from_u64(seed);
    (bounds.iter())
        .flat_map(|bounds| {
            generate_update(&mut rng, bounds.dimension, bounds.coordinate_bound as i16)
        })
        .collect()
}

fn prove_mixed(bank_count: u32) -> (Round, Vec<ProvenUpdate>) {
    let round = create_round(&MIXED);
    let prove_bank =
        |bank: u32| prove(&round.context, bank, &generate_values(&MIXED, bank.into())).unwrap();
    let updates = (0..bank_count).map(prove_bank).collect();
    (round, updates)
}

fn prove_equal(values: &[i16], alter: impl FnMut(Stage, &mut Prover)) -> ProvenUpdate {
    let context = create_round(&EQUAL).context;
    let witnesses = Witness::create_all(&context.parameters, values, Witness::new);
    prove_altered(&context, 0, &witnesses, create_stream_key(0), alter)
}

/// Exchanges two of three parts of equal length.
fn swap_parts<T: Clone>(values: &mut [T], (first, second): (usize, usize)) {
    let len = values.len() / 3;
    (0..len).for_each(|offset| values.swap(first * len + offset, second * len + offset));
}

#[test]
fn segments_are_accepted_summed_and_audited() {
    let (round, updates) = prove_mixed(3);
    let parameters = &round.context.parameters;
    for (bank, update) in (0..).zip(&updates) {
        assert_eq!(round.check(bank, update), Outcome::Accepted);
        assert_eq!(
            verify_bounds(&round.context, bank, &update.commitment, &update.proof),
            Ok(())
        );
    }
    let (masked_sum, mask_sums, commitments) = round.sum_updates(&updates);
    let masked_sum = MaskedSum::decode(parameters, &masked_sum.encode()).unwrap();
    let mask_sums = Vec::from_iter(
        mask_sums
            .iter()
            .map(|sum| MaskSum::decode(parameters, 0, &sum.encode()).unwrap()),
    );
    let aggregate = unmask(parameters, &masked_sum, &mask_sums).unwrap();
    let values = [0, 1, 2].map(|seed| generate_values(&MIXED, seed));
    let expected = (0..values[0].len()).map(|index| {
        values
            .iter()
            .map(|values| i32::from(values[index]))
            .sum::<i32>()
    });
    assert_eq!(aggregate.get_values(), Vec::from_iter(expected));
    assert_eq!(
        Aggregate::decode(parameters, &aggregate.encode()).as_ref(),
        Ok(&aggregate)
    );
    assert_eq!(audit(parameters, &commitments, &aggregate), Ok(()));

    // All segments share their generators, so a pair of errors would cancel under shared weights.
    let segments = parameters.get_segments();
    let singles = (0..3).map(|index| vec![(index, 1)]);
    for errors in singles.chain(PAIRS.map(|(first, second)| vec![(first, 1), (second, -1)])) {
        let mut altered = masked_sum.clone();
        for (index, error) in errors {
            let (modulus, start) = (segments[index].modulus, segments[index].start.coordinate);
            modulus.add_vector(
                &mut altered.residues[start..],
                &[modulus.encode_signed(error)],
            );
        }
        let aggregate = unmask(parameters, &altered, &mask_sums).unwrap();
        assert_eq!(
            audit(parameters, &commitments, &aggregate),
            Err(AuditError::Mismatch)
        );
    }
}

#[test]
fn segment_count_is_checked() {
    for count in [0, 5] {
        let error = Parameters::from_segments(&vec![EQUAL[0]; count], 1, 1).unwrap_err();
        assert!(error.to_string().starts_with("segment_count"));
    }
}

#[test]
fn segment_over_either_bound_refuses_the_submission() {
    let round = create_round(&EQUAL);
    for start in [0, 300, 600] {
        let coordinate_error = ProveError::CoordinateBound {
            index: start,
            bound: 100,
        };
        for (prefix, error) in [
            (&[100, -100][..], None),
            (&[101], Some(coordinate_error)),
            (
                &[100, -100, 1],
                Some(ProveError::NormBound { bound: 20_000 }),
            ),
        ] {
            // The other segments are zero, so the total squared norm is below the total bound.
            let mut values = [0; 900];
            values[start..][..prefix.len()].copy_from_slice(prefix);
            let expected = error
                .as_ref()
                .map_or(Outcome::Accepted, |_| Outcome::Rejected(BoundsEquation));
            let update = prove_unchecked(&round.context, 0, &values.map(i32::from));
            assert_eq!(round.check(0, &update), expected);
            assert_eq!(
                verify_bounds(&round.context, 0, &update.commitment, &update.proof).is_ok(),
                error.is_none()
            );
            assert_eq!(prove(&round.context, 0, &values).err(), error);
        }
    }
}

#[test]
fn wrong_mask_or_blinder_in_any_segment_refuses_the_submission() {
    let round = create_round(&EQUAL);
    let valid = prove(&round.context, 1, &[1; 900]).unwrap();
    for index in 0..3 {
        let prove_variant = |alter: fn(Stage, &mut Prover)| {
            prove_equal(&[1; 900], |stage, prover| {
                if prover.witness.parameters.index == index {
                    alter(stage, prover);
                }
            })
        };
        let wrong_mask = prove_variant(|stage, prover| match stage {
            Stage::MaskUpdate => add_to_masked_update(prover, &[(299, 1)]),
            Stage::ProveLink => add_to_mask_projections(prover, 1, &[(299, 1)]),
            _ => {}
        });
        assert_eq!(round.check(0, &wrong_mask), Outcome::ClaimMismatch(vec![1]));
        let wrong_update = prove_variant(|stage, prover| {
            if stage == Stage::MaskUpdate {
                add_to_masked_update(prover, &[(299, 1)]);
            }
        });
        assert_eq!(
            round.check(0, &wrong_update),
            Outcome::Rejected(LinkEquation)
        );
        let wrong_blinder = prove_variant(|stage, prover| {
            if stage == Stage::CommitRows {
                increment_row_blinder(prover);
            }
        });
        let results = round.verify_all(&[wrong_blinder, valid.clone()]);
        assert_eq!(
            Vec::from_iter(results.into_iter().map(Result::err)),
            [Some(GroupEquation), None]
        );
    }
}

#[test]
fn reordered_segments_are_rejected() {
    let round = create_round(&EQUAL);
    let context = &round.context;
    let update = prove_equal(&[1; 900], |_, _| {});
    for pair in PAIRS {
        let mut altered = update.clone();
        swap_parts(&mut altered.proof, pair);
        assert_eq!(round.check(0, &altered), Outcome::Rejected(LinkEquation));
        assert_eq!(
            verify_bounds(context, 0, &altered.commitment, &altered.proof),
            Err(BoundsEquation)
        );

        let mut commitment = Commitment::decode(&context.parameters, &update.commitment).unwrap();
        swap_parts(&mut commitment.rows, pair);
        swap_parts(&mut altered.masked_update, pair);
        commitment.masked_update_digest = blake3::hash(&altered.masked_update).into();
        altered.commitment = commitment.encode();
        assert_eq!(round.check(0, &altered), Outcome::Rejected(LinkEquation));

        let mut claim = round.verify(0, &update).unwrap().remove(0);
        claim.segments.swap(pair.0, pair.1);
        assert!(!claim.check(context, &round.keys[0]));
    }
}

/// Both submissions have the same seeds, and the same values in every segment but one.
#[test]
fn proof_of_a_segment_binds_the_commitments_of_the_others() {
    let context = create_round(&EQUAL).context;
    let update = prove_equal(&[1; 900], |_, _| {});
    for changed_index in 0..3 {
        // A new blinder changes one row commitment, and neither the masked update nor its digest.
        let other = prove_equal(&[1; 900], |stage, prover| {
            if stage == Stage::CommitRows && prover.witness.parameters.index == changed_index {
                increment_row_blinder(prover);
            }
        });
        assert_eq!(other.masked_update, update.masked_update);
        for (segment, proof) in split_proof(&context.parameters, &other.proof).unwrap() {
            let mut spliced = update.proof.clone();
            spliced[segment.start.proof_byte..segment.end.proof_byte].copy_from_slice(proof);
            assert_eq!(
                verify_bounds(&context, 0, &update.commitment, &spliced),
                Err(BoundsEquation)
            );
        }
    }
}

#[test]
fn dropped_segment_is_rejected() {
    let (round, shorter_round) = (create_round(&EQUAL), create_round(&EQUAL[..2]));
    let update = prove_equal(&[1; 900], |_, _| {});
    let shorter = prove(&shorter_round.context, 0, &[1; 600]).unwrap();
    for altered in [
        ProvenUpdate {
            commitment: shorter.commitment.clone(),
            ..update.clone()
        },
        ProvenUpdate {
            proof: shorter.proof.clone(),
            ..update.clone()
        },
        ProvenUpdate {
            masked_update: shorter.masked_update.clone(),
            ..update.clone()
        },
        shorter,
    ] {
        assert!(matches!(round.verify(0, &altered), Err(Length { .. })));
    }
    for count in [0, 2, 4] {
        let mut projection = round.project(0, &update).unwrap();
        projection
            .segments
            .resize(count, projection.segments[0].clone());
        let result = verify_batch(&round.context, &[create_input(0, &update, &projection)]);
        assert_eq!(result[0].as_ref().err(), Some(&ProjectionMismatch));
        let mut claim = round.verify(0, &update).unwrap().remove(0);
        claim.segments.resize(count, claim.segments[0].clone());
        assert!(!claim.check(&round.context, &round.keys[0]));
    }
}

#[test]
fn context_digest_binds_the_index_the_count_and_the_bounds_of_every_segment() {
    let mut rounds = vec![EQUAL[..1].to_vec(), EQUAL[..2].to_vec(), EQUAL.to_vec()];
    for index in 0..3 {
        for bounds in [
            create_bounds(301, 100, 20_000),
            create_bounds(300, 101, 20_000),
            create_bounds(300, 100, 20_001),
        ] {
            rounds.push(EQUAL.to_vec());
            rounds.last_mut().unwrap()[index] = bounds;
        }
    }
    let mut digests = HashSet::new();
    for context in rounds.iter().map(|bounds| create_round(bounds).context) {
        for segment in context.parameters.get_segments() {
            assert!(digests.insert(context.compute_digest(segment)));
        }
    }
}

/// A mask, blinder or pad that two segments shared would reveal the difference of their values.
#[test]
fn equal_segments_repeat_no_bytes() {
    let context = create_round(&[create_bounds(512, 3, 0); 3]).context;
    let update = prove(&context, 0, &[0; 3 * 512]).unwrap();
    let bytes = [update.commitment, update.proof, update.masked_update].concat();
    let mut seen = HashSet::new();
    assert!(bytes.windows(16).all(|window| seen.insert(window)));
}

/// A coordinator projects in the process that holds its keys, so that must parse no point and no scalar.
#[test]
fn projector_interprets_only_the_version_bytes_of_a_proof() {
    let (round, updates) = prove_mixed(1);
    let update = &updates[0];
    let segments = round.context.parameters.get_segments();
    for filler in [0, 0x80, 0xff] {
        let mut commitment = vec![filler; update.commitment.len()];
        let mut proof = vec![filler; update.proof.len()];
        commitment[0] = update.commitment[0];
        for start in segments.iter().map(|segment| segment.start.proof_byte) {
            proof[start] = update.proof[start];
        }
        let mut projector = Projector::new(&round.context, 0, &commitment, &proof).unwrap();
        projector.update(&update.masked_update);
        projector.finish().unwrap();
    }
}

#[test]
fn projector_gives_one_result_for_any_chunk_length() {
    let (round, updates) = prove_mixed(1);
    let update = &updates[0];
    let project_chunks = |bytes: &[u8], chunk_len| {
        let mut projector =
            Projector::new(&round.context, 0, &update.commitment, &update.proof).unwrap();
        bytes
            .chunks(chunk_len)
            .for_each(|chunk| projector.update(chunk));
        projector.finish()
    };
    let expected = update.masked_update.len();
    for chunk_len in [1, 511, 512, 513, 5000, expected] {
        assert_eq!(
            project_chunks(&update.masked_update, chunk_len),
            round.project(0, update)
        );
        for actual in [0, expected - 1, expected + 1] {
            let mut bytes = update.masked_update.clone();
            bytes.resize(actual, 0);
            assert_eq!(
                project_chunks(&bytes, chunk_len),
                Err(Length {
                    name: "masked update",
                    expected,
                    actual
                })
            );
        }
        for segment in round.context.parameters.get_segments() {
            let (mut unreduced, mut padded) =
                (update.masked_update.clone(), update.masked_update.clone());
            unreduced[segment.start.masked_update_byte..][..32].fill(255);
            assert_eq!(
                project_chunks(&unreduced, chunk_len),
                Err(NonCanonicalResidue)
            );
            padded[segment.end.masked_update_byte - 1] = 1;
            assert_eq!(project_chunks(&padded, chunk_len), Err(NonZeroPadding));
        }
    }
}

#[test]
fn sums_of_ranges_merge_into_the_whole_sum() {
    let (round, updates) = prove_mixed(2);
    let parameters = &round.context.parameters;
    let (whole, ..) = round.sum_updates(&updates);
    let block_count = parameters.get_block_count();
    let (one, weight, encoded_whole) =
        (Multiplier::ONE, Multiplier::from_weight(5), whole.encode());
    let mut expected = whole.clone();
    expected.merge(&whole);
    expected
        .add_multiple(&updates[0].masked_update, weight)
        .unwrap();
    for (range_len, piece_len) in [(1, 1), (2, 700), (3, 4_097), (7, 33), (block_count, 5_000)] {
        let mut encoded = Vec::new();
        for start in (0..block_count).step_by(range_len) {
            let blocks: Range<_> = start..block_count.min(start + range_len);
            let add_terms = |terms| sum_terms(parameters, blocks.clone(), terms);
            let to_term = |index: usize, multiplier| {
                let bytes =
                    &updates[index].masked_update[parameters.get_packed_range(blocks.clone())];
                PackedTerm::from_update(bytes.chunks(piece_len), multiplier)
            };
            let range = add_terms(vec![to_term(0, one), to_term(1, one)]).unwrap();
            let terms = vec![
                PackedTerm::from_range(&range),
                PackedTerm::from_sum(parameters, &encoded_whole, blocks.clone(), one),
                to_term(0, weight),
            ];
            let sum = sum_terms(parameters, blocks.clone(), terms).unwrap();
            append_range(&mut encoded, &sum);
        }
        assert_eq!(encoded, expected.encode());
    }
    let (length, mut defective) = (encoded_whole.len(), vec![encoded_whole.clone(); 5]);
    defective[0][0] += 1;
    defective[1][1..33].fill(255);
    defective[2][length - 1] = 1;
    defective[3].push(0);
    defective[4].pop();
    for encoded in &defective {
        let whole_term = PackedTerm::from_sum(parameters, encoded, 0..block_count, one);
        for term in [PackedTerm::from_range(encoded), whole_term] {
            let terms = vec![PackedTerm::from_range(&encoded_whole), term];
            assert_eq!(sum_terms(parameters, 0..block_count, terms), Err(1));
        }
    }
    // An error in the last segment reverts the segments before it.
    let (mut sum, mut malformed) = (whole.clone(), updates[0].masked_update.clone());
    *malformed.last_mut().unwrap() = 1;
    assert_eq!(sum.add(&malformed), Err(NonZeroPadding.into()));
    assert_eq!(sum.encode(), whole.encode());
}

#[test]
fn released_shards_unmask_as_whole_sums_do() {
    // The second shard starts in the first segment and ends in the second.
    let bounds =
        [(270_000, 100), (260_000, 32767)].map(|(dimension, coordinate_bound)| SegmentBounds {
            dimension,
            coordinate_bound,
            squared_norm_bound: 1 << 40,
        });
    let round = Round::new(Parameters::from_segments(&bounds, 100, 3).unwrap());
    let parameters = &round.context.parameters;
    assert_eq!(parameters.get_shard_count(), 3);
    let update = Vec::from_iter((0..530_000).map(|index| (index % 199 - 99) as i16));
    let proven = prove(&round.context, 0, &update).unwrap();
    let (masked_sum, mask_sums, commitments) = round.sum_updates(&[proven]);
    let release = |shard| {
        let mut total = MaskSum::new_shard(parameters, shard);
        mask_sums[1..].iter().for_each(|sum| total.merge(sum));
        Ok(vec![MaskSum::decode(parameters, shard, &total.encode())?])
    };
    let aggregate =
        unmask_shards(parameters, masked_sum.clone(), &[&mask_sums[0]], release).unwrap();
    assert!(
        aggregate
            .get_values()
            .iter()
            .copied()
            .eq(update.into_iter().map(i32::from))
    );
    assert_eq!(audit(parameters, &commitments, &aggregate), Ok(()));
    assert_eq!(
        unmask_shards(parameters, masked_sum, &[&mask_sums[0]], |_| release(0)),
        Err(SumError::ParameterMismatch)
    );
}
