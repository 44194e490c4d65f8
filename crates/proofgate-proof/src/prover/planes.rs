//! Commitments to the bit planes, which take most of the prover's time.
//!
//! They consist of point additions only. This module alone uses `crrl`, whose ristretto255
//! addition is 1.7 times as fast as the one that `curve25519-dalek` exposes.

use std::iter::successors;
use std::ops::Range;
use std::sync::LazyLock;

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

use super::witness::PackedWitness;
use crate::field::{Scalar, encode_scalar};
use crate::generators::{BLINDING_LABEL, COLUMN_LABEL, Cache, derive_generator_bytes};
use crate::messages::PointBytes;
use crate::parameters::Parameters;

/// Entry `value` of table `index` is `value * 256^index * H`.
static BLINDING_TABLES: LazyLock<Vec<Vec<Point>>> = LazyLock::new(|| {
    let blinding = derive_half_generators(BLINDING_LABEL, 1)[0].double();
    let list_multiples = |base: Point| {
        successors(Some(Point::NEUTRAL), |multiple| Some(multiple + base))
            .take(256)
            .collect()
    };
    (0..32)
        .map(|index| list_multiples(blinding.xdouble(8 * index)))
        .collect()
});

/// A sum of generators that depends on the update. Erased on drop in a `Zeroizing`.
#[derive(Clone, Copy)]
struct SecretPoint(Point);

impl Default for SecretPoint {
    fn default() -> Self {
        Self(Point::NEUTRAL)
    }
}

impl zeroize::DefaultIsZeroes for SecretPoint {}

/// The column generators divided by two, and their sum.
struct HalfGenerators {
    columns: Vec<Point>,
    sum: Point,
}

impl HalfGenerators {
    fn get(parameters: &Parameters) -> &'static Self {
        static CACHE: Cache<usize, HalfGenerators> = Cache::new();
        CACHE.get_or_build(parameters.column_count, || {
            let columns = derive_half_generators(COLUMN_LABEL, parameters.column_count);
            Self {
                sum: columns
                    .iter()
                    .fold(Point::NEUTRAL, |sum, point| sum + point),
                columns,
            }
        })
    }
}

fn derive_half_generators(label: &str, count: usize) -> Vec<Point> {
    derive_generator_bytes(label)
        .take(count)
        .map(|bytes| Point::one_way_map(&bytes))
        .collect()
}

pub fn prepare_tables(parameters: &Parameters) {
    HalfGenerators::get(parameters);
    LazyLock::force(&BLINDING_TABLES);
}

/// Returns the row commitments and the commitments to the planes from 1 on.
pub fn commit(
    witness: &PackedWitness,
    [row_blinders, plane_blinders]: [&[Scalar]; 2],
) -> [Vec<PointBytes>; 2] {
    let PackedWitness {
        parameters,
        executor,
        ..
    } = *witness;
    let generators = HalfGenerators::get(parameters);
    let plane_count = parameters.get_plane_count();
    // Bit vector `row * plane_count + plane` is one plane of one row.
    let vector_count = parameters.get_row_count() * plane_count;
    let count_additions = |group_len: &usize| {
        vector_count.div_ceil(*group_len) * (parameters.column_count + (1 << group_len))
    };
    let group_len = (1..16)
        .min_by_key(count_additions)
        .expect("the range is not empty");
    let groups = executor.map((0..vector_count).step_by(group_len), |start| {
        sum_bit_vectors(
            witness,
            generators,
            start..vector_count.min(start + group_len),
        )
    });
    let sums: Vec<_> = groups
        .iter()
        .flat_map(|group| group.iter().map(|sum| &sum.0))
        .collect();

    let offset = generators.sum * (2 * u64::from(parameters.get_coordinate_bound()));
    let rows = executor.map(
        sums.chunks(plane_count).zip(row_blinders),
        |(planes, blinder)| {
            let (&top, lower) = planes.split_last().expect("there are at least two planes");
            let lower_sum = lower
                .iter()
                .rfold(Point::NEUTRAL, |sum, &plane| sum.double() + plane);
            blind_point(
                lower_sum + top * u64::from(parameters.get_plane_weight(lower.len())) - offset,
                blinder,
            )
        },
    );
    let planes = sums.chunks(plane_count).flat_map(|planes| &planes[1..]);
    [
        rows,
        executor.map(planes.zip(plane_blinders), |(&&sum, blinder)| {
            blind_point(sum, blinder)
        }),
    ]
}

/// Returns `<b, G>` for a group of bit vectors `b`, with one addition per column.
///
/// Each generator goes into the bucket that the group's bits in its column select. If the last of
/// those bits is set, the generator is negated and the bits are complemented, which halves the
/// number of buckets. The number of additions does not depend on the update.
fn sum_bit_vectors(
    witness: &PackedWitness,
    generators: &HalfGenerators,
    vectors: Range<usize>,
) -> Zeroizing<Vec<SecretPoint>> {
    let last_bit = vectors.len() - 1;
    let mut buckets = Zeroizing::new(vec![SecretPoint::default(); 1 << last_bit]);
    for (&bits, &generator) in gather_bits(witness, vectors)
        .iter()
        .zip(&generators.columns)
    {
        let negation_mask = u32::from(bits >> last_bit).wrapping_neg();
        let mut term = generator;
        term.set_condneg(negation_mask);
        buckets[(u32::from(bits) ^ negation_mask) as usize & ((1 << last_bit) - 1)].0 += &term;
    }
    let mut sums = Zeroizing::new(vec![SecretPoint::default(); last_bit + 1]);
    for bit in (0..last_bit).rev() {
        let (without_bit, with_bit) = buckets[..2 << bit].split_at_mut(1 << bit);
        for (merged, bucket) in without_bit.iter_mut().zip(with_bit) {
            merged.0 += &bucket.0;
            sums[bit].0 += &bucket.0;
        }
    }
    // The buckets total `generators.sum` minus twice the negated half generators.
    let last_sum = generators.sum - buckets[0].0;
    for sum in sums.iter_mut() {
        sum.0 = sum.0.double() + last_sum;
    }
    sums
}

/// Returns, per column, the bits of at most 15 bit vectors.
fn gather_bits(witness: &PackedWitness, vectors: Range<usize>) -> Zeroizing<Vec<u16>> {
    let plane_count = witness.parameters.get_plane_count();
    let mut columns = Zeroizing::new(vec![0; witness.parameters.column_count]);
    let mut start = vectors.start;
    while start < vectors.end {
        let (row, plane) = (start / plane_count, start % plane_count);
        let bit_count = (plane_count - plane).min(vectors.end - start);
        for (bits, word) in columns.iter_mut().zip(witness.get_word_row(row)) {
            *bits |= (word >> plane & ((1 << bit_count) - 1)) << (start - vectors.start);
        }
        start += bit_count;
    }
    columns
}

/// Returns `point + blinder * H`, compressed.
fn blind_point(mut point: Point, blinder: &Scalar) -> PointBytes {
    let digits = Zeroizing::new(encode_scalar(blinder));
    for (table, &digit) in BLINDING_TABLES.iter().zip(digits.iter()) {
        point += &table[usize::from(digit)];
    }
    point.encode()
}
