//! The rows of the leaf matrix that a witness stores. Equal rows may share one, and with it most of the prover's work.

use ark_ff::AdditiveGroup;
use zeroize::{Zeroize, Zeroizing};

use crate::arithmetic::field::Scalar;
use crate::layout::segment::SegmentParameters;

/// The stored rows have the order of the leaf matrix: those of each digit, and then the multiplicities.
pub struct RowMap {
    /// The rows of the update whose digits are stored, in ascending order.
    pub update_rows: Vec<usize>,
    /// For each row of the leaf matrix, the index of its stored row.
    pub indices: Vec<usize>,
}

impl RowMap {
    /// `find_source` returns the first row of the update that equals a given one, or that row itself.
    pub fn new(parameters: &SegmentParameters, find_source: impl Fn(usize) -> usize) -> Self {
        let (mut update_rows, mut first_indices) = (Vec::new(), Vec::new());
        for row in 0..parameters.get_row_count() {
            let index = first_indices.get(find_source(row)).copied();
            first_indices.push(index.unwrap_or(update_rows.len()));
            update_rows.extend(index.is_none().then_some(row));
        }
        let (digit_count, stored_count) = (parameters.digits.count, update_rows.len());
        let indices = (0..digit_count)
            .flat_map(|digit| (first_indices.iter()).map(move |index| digit * stored_count + index))
            .chain(digit_count * stored_count..)
            .take(parameters.get_leaf_row_count())
            .collect();
        Self {
            update_rows,
            indices,
        }
    }

    /// Returns the number of stored rows.
    pub fn get_len(&self) -> usize {
        self.indices.last().map_or(0, |index| index + 1)
    }

    /// Repeats the `values` of the stored rows, equally many for each, for the rows of the leaf matrix.
    pub fn expand_values<T: Copy + Zeroize>(&self, values: &[T]) -> Zeroizing<Vec<T>> {
        let part_count = values.len() / self.get_len();
        // The full capacity is reserved so that growth leaves no copy of a secret in freed memory.
        let mut expanded = Zeroizing::new(Vec::with_capacity(self.indices.len() * part_count));
        for index in &self.indices {
            expanded.extend(&values[index * part_count..][..part_count]);
        }
        expanded
    }

    /// Sums the `weights` of the rows of the leaf matrix, `part_count` for each, by stored row.
    pub fn merge_weights(&self, weights: &[Scalar], part_count: usize) -> Vec<Scalar> {
        let mut merged = vec![Scalar::ZERO; self.get_len() * part_count];
        for (index, weights) in self.indices.iter().zip(weights.chunks(part_count)) {
            for (sum, weight) in merged[index * part_count..].iter_mut().zip(weights) {
                *sum += weight;
            }
        }
        merged
    }
}
