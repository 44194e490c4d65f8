//! Delayed reductions and digit decompositions against plain arithmetic.

use ark_ff::{AdditiveGroup, Field, PrimeField};

use super::support::create_stream_key;
use crate::arithmetic::combine::combine_rows;
use crate::arithmetic::field::*;
use crate::arithmetic::modulus::Modulus;
use crate::arithmetic::multilinear::{build_equality_table, sum_equality_prefix};
use crate::arithmetic::parallel::Executor;
use crate::arithmetic::unreduced::*;
use crate::layout::digits::Digits;
use crate::layout::parameters::Parameters;
use crate::primitives::generators::decompress_point;
use crate::primitives::stream::{ResidueStream, StreamKey};
use crate::protocol::link::{LinkTest, LinkTests};
use crate::prover::packed::*;

/// Random scalars, and those whose Montgomery forms are 0, 1 and the largest one.
fn list_test_scalars() -> Vec<Scalar> {
    let mut values = create_stream_key(6).open_stream().read_scalars(20).to_vec();
    values.extend([0, 1, -1].map(|value| Scalar::new_unchecked(Scalar::from(value).into_bigint())));
    values
}

#[test]
fn wide_reduction_matches_the_curve_library() {
    let mut stream = create_stream_key(4).open_stream();
    for bytes in (0..100)
        .map(|_| stream.read_bytes())
        .chain([[0; 64], [255; 64]])
    {
        let expected = curve25519_dalek::Scalar::from_bytes_mod_order_wide(&bytes);
        assert_eq!(encode_scalar(&reduce_bytes(&bytes)), expected.to_bytes());
    }
}

#[test]
fn delayed_reductions_match_field_arithmetic() {
    let largest = Scalar::new_unchecked((-Scalar::ONE).into_bigint());
    for values in [
        create_stream_key(5)
            .open_stream()
            .read_scalars(5000)
            .to_vec(),
        vec![largest; 5000],
    ] {
        let sum: Scalar = values.iter().sum();
        assert_eq!(
            compute_inner_product(&values, &values),
            values.iter().map(Field::square).sum()
        );
        assert_eq!(
            compute_word_product(&values, &[u32::MAX; 5000]),
            sum * Scalar::from(u32::MAX)
        );
        assert_eq!(
            compute_integer_product(&values, &vec![largest.0; 5000]),
            -sum
        );
        let row = [i32::MIN, -1, 0, i32::MAX].repeat(64);
        let expected: Vec<_> = row.iter().map(|&value| sum * Scalar::from(value)).collect();
        assert_eq!(
            *combine_rows(&values, &row.repeat(5000), 256, Executor::new(1)),
            expected
        );
    }
}

#[test]
fn narrow_reduction_is_exact_at_the_limb_boundaries() {
    let limb_values = [0, 1, 1 << 60, (1 << 60) - 1, u64::MAX];
    for pattern in 0..5usize.pow(5) {
        let limbs: [u64; 5] =
            std::array::from_fn(|index| limb_values[pattern / 5usize.pow(index as u32) % 5]);
        let expected = Scalar::from_le_bytes_mod_order(limbs.map(u64::to_le_bytes).as_flattened());
        assert_eq!(NarrowSum(limbs).reduce().0, expected.into_bigint());
    }
}

fn capture_output(compute: impl FnOnce(&mut Packed)) -> Packed {
    let mut output = Packed::default();
    compute(&mut output);
    output
}

#[test]
fn packed_arithmetic_matches_field_arithmetic() {
    // The packed form has another factor of 32, and these values have extreme limbs in it.
    let extremes = [1, 29, 58, 232, 252].map(|bit| Scalar::from(2).pow([bit]) - Scalar::ONE);
    let extremes =
        extremes.map(|value| Scalar::new_unchecked(value.into_bigint()) / Scalar::from(32));
    let values = [&list_test_scalars()[..], &extremes].concat();
    let unpack =
        |packed: &Packed| Vec::from_iter((0..LANE_COUNT).map(|lane| packed.get_lane(lane)));
    for lanes in values.windows(LANE_COUNT) {
        let packed = Packed::new(lanes);
        assert_eq!(packed.sum_lanes(), lanes.iter().sum());
        for &value in &values {
            let assert_lanes = |actual: Packed, compute_lane: &dyn Fn(Scalar) -> Scalar| {
                assert_eq!(
                    unpack(&actual),
                    Vec::from_iter(lanes.iter().copied().map(compute_lane))
                );
            };
            let other = Packed::broadcast(&value);
            let difference = capture_output(|output| subtract(output, &packed, &other));
            let product = capture_output(|output| multiply(output, &difference, &other));
            assert_lanes(product, &|lane| (lane - value) * value);
            let square_sum = capture_output(|output| {
                multiply_crosswise(output, &[difference; 2], &[difference; 2])
            });
            assert_lanes(square_sum, &|lane| (lane - value).square().double());
            let words = [[(1 << 29) - 1; LANE_COUNT], [-(1 << 29); LANE_COUNT]];
            let image =
                capture_output(|output| LinearMap::new([value; 2]).apply(output, &words, &packed));
            assert_lanes(image, &|lane| lane - value);
            // A block is bound at most 15 times, and each time its magnitude grows.
            let multiplier = Multiplier::new(value);
            let grown = (0..16).fold(packed, |term, _| {
                capture_output(|output| multiplier.multiply_add(output, &difference, &term))
            });
            let square = capture_output(|output| multiply(output, &grown, &grown));
            assert_lanes(square, &|lane| {
                (lane + (lane - value) * value * Scalar::from(16)).square()
            });
        }
        let mut sum = PackedSum::default();
        (0..1 << 14).for_each(|_| sum.add_product(&packed, &packed));
        let expected = lanes
            .iter()
            .map(|lane| lane.square() * Scalar::from(1 << 14));
        assert_eq!(unpack(&sum.reduce()), Vec::from_iter(expected));
    }
}

#[test]
fn equality_prefix_sums_match_the_table() {
    let point = create_stream_key(7).open_stream().read_scalars(6);
    let mut expected = [Scalar::ZERO; 2];
    assert_eq!(sum_equality_prefix(&point, 0), expected);
    for (index, weight) in build_equality_table(&point).into_iter().enumerate() {
        expected = [
            expected[0] + weight,
            expected[1] + weight * Scalar::from(index as u64),
        ];
        assert_eq!(sum_equality_prefix(&point, index + 1), expected);
    }
}

#[test]
fn digits_represent_exactly_the_coordinate_range() {
    for bound in 1..=32767 {
        for (dimension, count) in [(1, 2), (1 << 16, 1)] {
            let digits = Digits::new(dimension, bound);
            assert_eq!(digits.count, count);
            let lens = [digits.get_table_lens(), &[1]].concat();
            let largest = 2 * u32::from(bound);
            assert_eq!(lens[0] - 1 + digits.base * (lens[1] - 1), largest);
            let step = if bound <= 300 || bound == 32767 {
                1
            } else {
                1009
            };
            for shifted in (0..=largest).rev().step_by(step) {
                let [low, high] = digits.decompose(shifted);
                assert!(low < lens[0] && high < lens[1]);
                assert_eq!(low + digits.base * high, shifted);
            }
        }
    }
}

#[test]
fn every_modulus_is_a_minimal_prime_with_a_sound_link() {
    let mut largest_sum = 1;
    for bit_len in 16..=31 {
        let modulus = Modulus::select(largest_sum).unwrap();
        assert_eq!(modulus.get_bit_len(), bit_len);
        assert!((2..=modulus.value.isqrt()).all(|divisor| !modulus.value.is_multiple_of(divisor)));
        assert!(
            (f64::from(modulus.value) / 2.0).log2() * modulus.get_link_test_count() as f64 > 128.0
        );
        assert_eq!(Modulus::select((modulus.value / 2).into()), Some(modulus));
        largest_sum = u64::from(modulus.value / 2 + 1);
    }
    assert!(Modulus::select(largest_sum).is_none());
}

#[test]
fn branch_free_addition_matches_the_curve_library() {
    let values = list_test_scalars();
    let convert =
        |value: Scalar| curve25519_dalek::Scalar::from_bytes_mod_order(encode_scalar(&value));
    for (&left, &right) in values
        .iter()
        .flat_map(|left| values.iter().map(move |right| (left, right)))
    {
        assert!((left + right).0 < Scalar::MODULUS && (left - right).0 < Scalar::MODULUS);
        assert_eq!(convert(left + right), convert(left) + convert(right));
        assert_eq!(convert(left - right), convert(left) - convert(right));
    }
}

#[test]
fn projection_of_any_range_is_exact_at_the_largest_values() {
    for bit_len in 16..=31 {
        let parameters = Parameters::new(5_000_001, 1, 1, 1 << (bit_len - 2), 3).unwrap();
        let segment = &parameters.get_segments()[0];
        assert_eq!(segment.modulus.get_bit_len(), bit_len);
        assert!(segment.get_row_count() > 256);
        let (mut link_tests, largest) =
            (LinkTests::new(segment, &[4; 32]), segment.modulus.value - 1);
        for test in &mut link_tests.tests {
            test.rows.fill(largest);
            test.columns.fill(largest);
        }
        for indices in [0..0, 256..257, 768..95_232, 512..5_000_001] {
            let expected = segment
                .modulus
                .reduce(indices.len() as u128 * u128::from(largest).pow(3));
            let projection = link_tests.project_range::<()>(indices, |_, tile| {
                tile.fill(largest);
                Ok(())
            });
            assert_eq!(projection, Ok(vec![expected; link_tests.tests.len()]));
        }
    }
}

#[test]
fn both_curve_libraries_accept_the_same_points() {
    let mut stream = create_stream_key(8).open_stream();
    // Every low byte of small values, and of values around the field modulus and the top bit.
    let edges = [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)]
        .into_iter()
        .flat_map(|(middle, high)| {
            (0..=255).map(move |low| {
                let mut bytes = [middle; 32];
                (bytes[0], bytes[31]) = (low, high);
                bytes
            })
        });
    for bytes in edges.chain((0..5000).map(|_| stream.read_bytes())) {
        assert_eq!(
            crrl::ristretto255::Point::decode(&bytes).map(|point| point.encode()),
            decompress_point(&bytes)
                .ok()
                .map(|point| point.compress().0)
        );
    }
}

#[test]
fn residues_are_the_words_of_the_counter_mode_stream() {
    let create_key = || StreamKey::derive(&[7; 32], "test", &[]);
    let modulus = Modulus {
        value: (1 << 31) - 1,
    };
    let bytes: [u8; 4 * 3000] = create_key().open_stream().read_bytes();
    let words = bytes.as_chunks().0.iter();
    let expected = Vec::from_iter(words.map(|word| u32::from_le_bytes(*word) & modulus.value));
    for indices in [0..3000, 0..1, 256..259, 1024..2051] {
        let mut residues = vec![0; indices.len()];
        create_key()
            .open_residue_stream(modulus)
            .fill(indices.start, &mut residues);
        assert_eq!(residues, expected[indices]);
    }
}

/// With 16 bits, one word in 4,369 is rejected and replaced.
#[test]
fn projections_and_sums_of_streams_equal_those_of_their_residues() {
    for (dimension, bit_len) in [1, 255, 1024, 5_001, 70_003]
        .into_iter()
        .flat_map(|it| (16..=31).map(move |bit_len| (it, bit_len)))
    {
        let parameters = Parameters::new(dimension, 1, 1, 1 << (bit_len - 2), 3).unwrap();
        let segment = &parameters.get_segments()[0];
        let modulus = segment.modulus;
        assert_eq!(modulus.get_bit_len(), bit_len);
        let streams = [(1, 1), (2, -5), (3, 1)]
            .map(|(seed, factor)| (create_stream_key(seed).open_residue_stream(modulus), factor));
        let link_tests = LinkTests::new(segment, &[4; 32]);
        let (mut residues, mut expected_sums) =
            (vec![0; dimension], vec![modulus.value - 1; dimension]);
        let mut sums = expected_sums.clone();
        for (stream, factor) in &streams {
            stream.fill(0, &mut residues);
            modulus.add_multiple(&mut expected_sums, &residues, *factor);
            let project = |test: &LinkTest| {
                let factors = (test.rows.iter()).flat_map(|&row| {
                    test.columns
                        .iter()
                        .map(move |&column| u128::from(row) * u128::from(column))
                });
                modulus.reduce(
                    factors
                        .zip(&residues)
                        .map(|(factor, &residue)| factor * u128::from(residue))
                        .sum(),
                )
            };
            assert_eq!(
                link_tests.project_stream(stream),
                Vec::from_iter(link_tests.tests.iter().map(project))
            );
        }
        ResidueStream::add_multiples(&streams, 0, &mut sums);
        assert_eq!(sums, expected_sums);
    }
}
