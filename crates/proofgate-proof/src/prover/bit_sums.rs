//! Sums of the generators that bit vectors select, which take half of the prover's time.
//!
//! They consist of point additions only, and their number does not depend on the update. They use
//! `crrl`, whose ristretto255 addition is 1.7 times as fast as the one that `curve25519-dalek` exposes.

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

use super::witness::Witness;
use crate::generators::{COLUMN_LABEL, Cache, derive_generator_bytes};
use crate::parameters::Parameters;

/// Up to this width, a row has too few columns to amortize buckets, and its subset sums are stored.
const MAX_TABULATED_COLUMN_COUNT: usize = 512;

/// The number of columns per table of subset sums.
const TABLE_COLUMN_COUNT: usize = 8;

/// A sum of generators that depends on the update. Erased on drop in a `Zeroizing`.
#[derive(Clone, Copy)]
pub struct SecretPoint(pub Point);

impl Default for SecretPoint {
    fn default() -> Self {
        Self(Point::NEUTRAL)
    }
}

impl zeroize::DefaultIsZeroes for SecretPoint {}

/// One bit of every value of one row of the leaf matrix.
#[derive(Clone, Copy)]
pub struct BitVector {
    pub row: usize,
    pub bit: u32,
}

/// The column generators, in the forms that the sums need.
pub struct ColumnTables {
    /// The generators divided by two.
    halves: Vec<Point>,
    pub half_sum: Point,
    /// The subset sums of each run of generators. Empty for wide rows.
    subset_sums: Vec<Vec<Point>>,
}

impl ColumnTables {
    pub fn get(parameters: &Parameters) -> &'static Self {
        static CACHE: Cache<usize, ColumnTables> = Cache::new();
        CACHE.get_or_build(parameters.column_count, || {
            let halves = derive_half_generators(COLUMN_LABEL, parameters.column_count);
            let is_narrow = halves.len() <= MAX_TABULATED_COLUMN_COUNT;
            let runs = halves.chunks(TABLE_COLUMN_COUNT).filter(|_| is_narrow);
            Self {
                half_sum: halves.iter().fold(Point::NEUTRAL, |sum, point| sum + point),
                subset_sums: runs.map(list_subset_sums).collect(),
                halves,
            }
        })
    }

    /// Returns `<b, G>` for each of the bit vectors `b`, in groups.
    pub fn sum_bit_vectors(
        &self,
        witness: &Witness,
        vectors: &[BitVector],
    ) -> Vec<Zeroizing<Vec<SecretPoint>>> {
        if !self.subset_sums.is_empty() {
            let sums = vectors
                .iter()
                .map(|&vector| self.sum_from_tables(witness, vector));
            return vec![Zeroizing::new(sums.collect())];
        }
        let count_additions = |group_len: &usize| {
            vectors.len().div_ceil(*group_len) * (self.halves.len() + (1 << group_len))
        };
        let group_len = (1..16)
            .min_by_key(count_additions)
            .expect("the range is not empty");
        witness.executor.map(vectors.chunks(group_len), |group| {
            self.sum_in_buckets(witness, group)
        })
    }

    fn sum_from_tables(&self, witness: &Witness, BitVector { row, bit }: BitVector) -> SecretPoint {
        let runs = witness.get_leaf_row(row).chunks(TABLE_COLUMN_COUNT);
        let terms = runs.zip(&self.subset_sums).map(|(values, table)| {
            table[values
                .iter()
                .rfold(0, |subset, value| 2 * subset + (value >> bit & 1))
                as usize]
        });
        // Loading all terms before the first addition overlaps their cache misses.
        let terms = Zeroizing::new(Vec::from_iter(terms.map(SecretPoint)));
        let mut sum = terms[0];
        terms[1..].iter().for_each(|term| sum.0 += &term.0);
        sum
    }

    /// Sums a group of bit vectors with one addition per column.
    ///
    /// Each generator goes into the bucket that the group's bits in its column select. If the last of
    /// those bits is set, the generator is negated and the bits are complemented, which halves the
    /// number of buckets.
    fn sum_in_buckets(
        &self,
        witness: &Witness,
        vectors: &[BitVector],
    ) -> Zeroizing<Vec<SecretPoint>> {
        let last_bit = vectors.len() - 1;
        let mut buckets = Zeroizing::new(vec![SecretPoint::default(); 1 << last_bit]);
        for (&bits, &generator) in gather_bits(witness, vectors).iter().zip(&self.halves) {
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
        // The buckets total `self.half_sum` minus twice the negated half generators.
        let last_sum = self.half_sum - buckets[0].0;
        for sum in sums.iter_mut() {
            sum.0 = sum.0.double() + last_sum;
        }
        sums
    }
}

pub fn derive_half_generators(label: &str, count: usize) -> Vec<Point> {
    derive_generator_bytes(label)
        .take(count)
        .map(|bytes| Point::one_way_map(&bytes))
        .collect()
}

fn list_subset_sums(halves: &[Point]) -> Vec<Point> {
    let mut sums = vec![Point::NEUTRAL];
    for generator in halves.iter().map(|half| half.double()) {
        for index in 0..sums.len() {
            sums.push(sums[index] + generator);
        }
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
