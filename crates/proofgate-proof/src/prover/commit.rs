//! Commitments to the rows of the leaf matrix, which take half of the prover's time.
//!
//! They consist of point additions only. This module alone uses `crrl`, whose ristretto255
//! addition is 1.7 times as fast as the one that `curve25519-dalek` exposes.

use std::iter::successors;
use std::sync::LazyLock;

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

use super::witness::Witness;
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

/// One bit of every value of one row of the leaf matrix.
#[derive(Clone, Copy)]
struct BitVector {
    row: usize,
    bit: u32,
}

/// Returns the commitments `C_r`, and the commitments `A_r` to rows of the leaf matrix.
pub fn commit_rows(
    witness: &Witness,
    [row_blinders, proof_blinders]: [&[Scalar]; 2],
) -> [Vec<PointBytes>; 2] {
    let Witness {
        parameters,
        executor,
        ..
    } = *witness;
    let generators = HalfGenerators::get(parameters);
    let sums = sum_leaf_rows(witness, generators);
    let (low_sums, proof_sums) = sums.split_at(parameters.get_row_count());
    let offset = generators.sum * (2 * u64::from(parameters.get_coordinate_bound()));
    let rows = executor.map(
        low_sums.iter().zip(row_blinders).enumerate(),
        |(row, (low, blinder))| {
            let mut sum = low.0 - offset;
            if parameters.digits.count == 2 {
                sum += proof_sums[row].0 * u64::from(parameters.digits.base);
            }
            blind_point(sum, blinder)
        },
    );
    let proof_rows = executor.map(proof_sums.iter().zip(proof_blinders), |(sum, blinder)| {
        blind_point(sum.0, blinder)
    });
    [rows, proof_rows]
}

/// Returns `<row, G>` for every row of the leaf matrix.
fn sum_leaf_rows(witness: &Witness, generators: &HalfGenerators) -> Zeroizing<Vec<SecretPoint>> {
    let parameters = witness.parameters;
    let list_vectors = |row: usize| {
        let table_len = parameters
            .digits
            .get_table_lens()
            .get(row / parameters.get_row_count());
        let largest_multiplicity = (parameters.get_row_count() * parameters.column_count) as u32;
        let maximum = table_len.map_or(largest_multiplicity, |len| len - 1);
        (0..u32::BITS - maximum.leading_zeros()).map(move |bit| BitVector { row, bit })
    };
    let vectors: Vec<_> = (0..parameters.get_leaf_row_count())
        .flat_map(list_vectors)
        .collect();
    let count_additions = |group_len: &usize| {
        vectors.len().div_ceil(*group_len) * (parameters.column_count + (1 << group_len))
    };
    let group_len = (1..16)
        .min_by_key(count_additions)
        .expect("the range is not empty");
    let groups = witness.executor.map(vectors.chunks(group_len), |group| {
        sum_bit_vectors(witness, generators, group)
    });
    let mut sums = Zeroizing::new(vec![
        SecretPoint::default();
        parameters.get_leaf_row_count()
    ]);
    let terms = groups.iter().flat_map(|group| group.iter()).rev();
    for (vector, term) in vectors.iter().rev().zip(terms) {
        sums[vector.row].0 = sums[vector.row].0.double() + term.0;
    }
    sums
}

/// Returns `<b, G>` for a group of bit vectors `b`, with one addition per column.
///
/// Each generator goes into the bucket that the group's bits in its column select. If the last of
/// those bits is set, the generator is negated and the bits are complemented, which halves the
/// number of buckets. The number of additions does not depend on the update.
fn sum_bit_vectors(
    witness: &Witness,
    generators: &HalfGenerators,
    vectors: &[BitVector],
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
fn gather_bits(witness: &Witness, vectors: &[BitVector]) -> Zeroizing<Vec<u16>> {
    let mut columns = Zeroizing::new(vec![0; witness.parameters.column_count]);
    let mut offset = 0;
    for run in vectors.chunk_by(|left, right| left.row == right.row) {
        let BitVector { row, bit } = run[0];
        for (bits, value) in columns.iter_mut().zip(witness.get_leaf_row(row)) {
            *bits |= ((value >> bit & ((1 << run.len()) - 1)) << offset) as u16;
        }
        offset += run.len();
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
