//! The inner products of the rows of the leaf matrix with the generators, which take half of the
//! prover's time.
//!
//! They consist of point additions only, and their number does not depend on the update. They use
//! `crrl`, whose ristretto255 addition is 1.7 times as fast as the one that `curve25519-dalek` exposes.

use std::{
    iter::{once, successors},
    mem,
};

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

use super::{
    outliers::OutlierSplit,
    prefetch::{PREFETCH_DISTANCE, prefetch},
    secret_point::{SecretPoint, SecretPoints},
    subset_sums::SubsetSums,
    witness::Witness,
};
use crate::{
    layout::segment::SegmentParameters,
    primitives::generators::{COLUMN_LABEL, Cache, map_generator_bytes},
};

/// Up to this width, a row has too few columns to amortize buckets, and its subset sums are stored.
const MAX_TABULATED_COLUMN_COUNT: usize = 512;

/// The number of columns per table of subset sums.
const TABLE_COLUMN_COUNT: usize = 10;

/// The number of stored multiples of each generator of a wide row.
const MAX_WINDOW_LEN: usize = 4;

/// A larger group has more than 512 KiB of buckets, which do not stay in the second-level cache.
const MAX_GROUP_LEN: usize = 13;

/// Consecutive bits of every value of one row of the leaf matrix, from bit `shift` up.
#[derive(Clone, Copy)]
struct Window {
    row: usize,
    shift: usize,
    /// If set, the values are the low parts of the digits.
    split: Option<OutlierSplit>,
}

/// The column generators, in the forms that the sums need.
pub struct ColumnTables {
    /// The sum of the generators, divided by two.
    pub half_sum: Point,
    method: Method,
}

enum Method {
    Tables(SubsetSums),
    /// Entry `bit` holds the generators times `2^(bit - 1)`.
    Buckets(Vec<Vec<Point>>),
}

impl ColumnTables {
    pub fn get(parameters: &SegmentParameters) -> &'static Self {
        static CACHE: Cache<usize, ColumnTables> = Cache::new();
        CACHE.get_or_build(parameters.column_count, || {
            let halves = derive_half_generators(COLUMN_LABEL, parameters.column_count);
            let half_sum = halves.iter().fold(Point::NEUTRAL, |sum, point| sum + point);
            let double =
                |points: &Vec<Point>| Vec::from_iter(points.iter().map(|point| point.double()));
            let method = if halves.len() <= MAX_TABULATED_COLUMN_COUNT {
                Method::Tables(SubsetSums::new(&double(&halves), TABLE_COLUMN_COUNT))
            } else {
                let multiples = successors(Some(halves), |points| Some(double(points)));
                Method::Buckets(multiples.take(MAX_WINDOW_LEN).collect())
            };
            Self { half_sum, method }
        })
    }

    /// Returns `<row, G>` for every stored row.
    pub fn sum_leaf_rows(&self, witness: &Witness) -> SecretPoints {
        let parameters = witness.parameters;
        let (window_len, windows, groups, high_sums) = match &self.method {
            Method::Tables(tables) => {
                let windows = list_windows(witness, 1, None);
                let sums = tables.sum_subsets(&windows, |window, columns| {
                    let values = witness.get_leaf_row(window.row)[columns].iter();
                    values.rfold(0, |subset, value| 2 * subset + (value >> window.shift & 1))
                });
                (1, windows, vec![sums], None)
            }
            Method::Buckets(multiples) => {
                let split = OutlierSplit::select(parameters)
                    .filter(|_| witness.rows.get_len() == parameters.get_leaf_row_count());
                let (window_len, group_len) = select_bucket_layout(witness, split);
                let windows = list_windows(witness, window_len, split);
                // The high parts are the longest task, so they start first.
                let tasks = once(None).chain(windows.chunks(group_len).map(Some));
                let mut results = witness.executor.map(tasks, |group| match group {
                    Some(group) => {
                        Some(self.sum_in_buckets(witness, group, &multiples[..window_len]))
                    }
                    None => split.map(|it| {
                        it.sum_high_parts(witness, &multiples[1], self.half_sum.double())
                    }),
                });
                let high_sums = results.remove(0);
                (
                    window_len,
                    windows,
                    results.into_iter().flatten().collect(),
                    high_sums,
                )
            }
        };
        let mut sums = Zeroizing::new(vec![SecretPoint::default(); witness.rows.get_len()]);
        let terms = groups.iter().flat_map(|group| group.iter()).rev();
        for (window, term) in windows.iter().rev().zip(terms) {
            sums[window.row].0 = sums[window.row].0.xdouble(window_len as u32) + term.0;
        }
        for (sum, high_sum) in sums
            .iter_mut()
            .zip(high_sums.iter().flat_map(|it| it.iter()))
        {
            sum.0 += &high_sum.0;
        }
        sums
    }

    /// Returns `<window, G>` for a group of windows, with one addition per entry of `multiples`.
    ///
    /// Each multiple goes into the bucket that the group's bits for it select. If the last of those
    /// bits is set, the multiple is negated and the bits are complemented, which halves the number of
    /// buckets.
    fn sum_in_buckets(
        &self,
        witness: &Witness,
        windows: &[Window],
        multiples: &[Vec<Point>],
    ) -> SecretPoints {
        let last_bit = windows.len() - 1;
        let get_negation_mask = |bits: u32| (bits >> last_bit).wrapping_neg();
        let get_index = |bits: u32| (bits ^ get_negation_mask(bits)) as usize % (1 << last_bit);
        let mut buckets = Buckets::new(1 << last_bit);
        for (bit, points) in multiples.iter().enumerate() {
            let columns = gather_bits(witness, windows, bit);
            for (column, (&bits, &point)) in columns.iter().zip(points).enumerate() {
                let ahead = (column + PREFETCH_DISTANCE).min(columns.len() - 1);
                prefetch(&buckets.sums[get_index(columns[ahead])..][..1]);
                prefetch(&points[ahead..=ahead]);
                let mut term = point;
                term.set_condneg(get_negation_mask(bits));
                buckets.add_point(get_index(bits), &term);
            }
        }
        let mut sums = Zeroizing::new(vec![SecretPoint::default(); windows.len()]);
        for index in (1..buckets.sums.len()).rev() {
            let (top_bit, bucket) = (index.ilog2() as usize, buckets.sums[index].0);
            sums[top_bit].0 += &bucket;
            if buckets.is_occupied[index] {
                buckets.add_point(index - (1 << top_bit), &bucket);
            }
        }
        // Bucket 0 now holds the sum of all multiples, minus twice the negated ones.
        let total = self.half_sum.xdouble(multiples.len() as u32) - self.half_sum;
        let last_sum = total - buckets.sums[0].0;
        for sum in sums.iter_mut() {
            sum.0 = sum.0.double() + last_sum;
        }
        sums
    }
}

/// Sums whose first term is copied instead of added. Merging `n` points into one bucket takes
/// `n - 1` additions, whichever buckets they pass through.
struct Buckets {
    sums: SecretPoints,
    is_occupied: Zeroizing<Vec<bool>>,
}

impl Buckets {
    fn new(len: usize) -> Self {
        Self {
            sums: vec![SecretPoint::default(); len].into(),
            is_occupied: vec![false; len].into(),
        }
    }

    fn add_point(&mut self, index: usize, point: &Point) {
        if mem::replace(&mut self.is_occupied[index], true) {
            self.sums[index].0 += point;
        } else {
            self.sums[index].0 = *point;
        }
    }
}

pub fn derive_half_generators(label: &str, count: usize) -> Vec<Point> {
    map_generator_bytes(label, count, |bytes| Point::one_way_map(bytes))
}

/// Covers the largest possible value of each row with windows of `window_len` bits.
fn list_windows(witness: &Witness, window_len: usize, split: Option<OutlierSplit>) -> Vec<Window> {
    let (parameters, row_count) = (witness.parameters, witness.rows.update_rows.len());
    let largest_multiplicity = (parameters.get_row_count() * parameters.column_count) as u32;
    let list_row_windows = |row: usize| {
        let table_len = parameters.digits.get_table_lens().get(row / row_count);
        let maximum = table_len.map_or(largest_multiplicity, |len| len - 1);
        let split = split.filter(|_| row < row_count);
        let bit_count = split.map_or((u32::BITS - maximum.leading_zeros()) as usize, |it| {
            it.low_bit_count
        });
        (0..bit_count)
            .step_by(window_len)
            .map(move |shift| Window { row, shift, split })
    };
    (0..witness.rows.get_len())
        .flat_map(list_row_windows)
        .collect()
}

/// Returns the bits per window and the windows per group that take the fewest additions.
fn select_bucket_layout(witness: &Witness, split: Option<OutlierSplit>) -> (usize, usize) {
    let layouts = (1..=MAX_WINDOW_LEN).flat_map(|window_len| {
        let window_count = list_windows(witness, window_len, split).len();
        (1..=MAX_GROUP_LEN).map(move |group_len| {
            let group_cost = window_len * witness.parameters.column_count + (1 << (group_len - 1));
            (
                window_count.div_ceil(group_len) * group_cost,
                (window_len, group_len),
            )
        })
    });
    layouts.min().expect("the ranges are not empty").1
}

/// Returns, per column, bit `bit` of each of `windows`.
fn gather_bits(witness: &Witness, windows: &[Window], bit: usize) -> Zeroizing<Box<[u32]>> {
    let mut columns = Zeroizing::new(vec![0; witness.parameters.column_count].into_boxed_slice());
    for window in windows.iter().rev() {
        for (bits, &digit) in columns.iter_mut().zip(witness.get_leaf_row(window.row)) {
            let value = window.split.map_or(digit, |split| split.get_low(digit));
            *bits = *bits << 1 | value >> (window.shift + bit) & 1;
        }
    }
    columns
}
