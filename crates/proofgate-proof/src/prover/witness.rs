//! The update and the leaf matrix: its digits and their multiplicities.

use multiversion::multiversion;
use zeroize::Zeroizing;

use super::row_map::RowMap;
use crate::arithmetic::combine::combine_rows;
use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::parallel::Executor;
use crate::layout::parameters::Parameters;
use crate::layout::segment::SegmentParameters;
use crate::protocol::lookup::compute_leaf_row_weights;
use crate::protocol::transcript::Query;

/// One segment of an update, within its coordinate bound.
pub struct Witness<'a> {
    pub parameters: &'a SegmentParameters,
    pub update: &'a [i16],
    pub rows: RowMap,
    /// The stored rows of each digit of `x + B`, and then the multiplicity of each table entry.
    pub leaves: Zeroizing<Box<[u32]>>,
    pub executor: Executor,
}

impl<'a> Witness<'a> {
    /// Splits `update` into its segments.
    pub fn create_all(
        parameters: &'a Parameters,
        update: &'a [i16],
        create: fn(&'a SegmentParameters, &'a [i16]) -> Self,
    ) -> Vec<Self> {
        let segments = parameters.get_segments().iter();
        segments
            .map(|segment| create(segment, &update[segment.get_coordinates()]))
            .collect()
    }

    /// Stores every row, so that the prover's time does not show which are equal.
    pub fn new(parameters: &'a SegmentParameters, update: &'a [i16]) -> Self {
        Self::from_rows(parameters, update, RowMap::new(parameters, |row| row))
    }

    pub fn from_rows(parameters: &'a SegmentParameters, update: &'a [i16], rows: RowMap) -> Self {
        let SegmentParameters {
            column_count,
            digits,
            ..
        } = *parameters;
        let bound = parameters.get_coordinate_bound();
        let digit_len = rows.update_rows.len() * column_count;
        let mut leaves = vec![0; rows.get_len() * column_count].into_boxed_slice();
        let (digit_leaves, multiplicities) = leaves.split_at_mut(digits.count * digit_len);
        for (digit, values) in digit_leaves.chunks_mut(digit_len).enumerate() {
            let counts = &mut multiplicities[digits.get_table_start(digit)..];
            for (stored_row, values) in values.chunks_mut(column_count).enumerate() {
                let copy_count = rows.indices.iter().filter(|it| **it == stored_row).count() as u32;
                let start = rows.update_rows[stored_row] * column_count;
                for (index, value) in (start..).zip(values) {
                    let shifted =
                        bound.wrapping_add_signed(update.get(index).map_or(0, |&value| value));
                    *value = digits.decompose(shifted.into())[digit];
                    counts[*value as usize] += copy_count;
                }
            }
        }
        Self {
            parameters,
            update,
            rows,
            leaves: leaves.into(),
            executor: Executor::new(parameters.get_dimension()),
        }
    }

    /// Returns the stored row with the index `row`.
    pub fn get_leaf_row(&self, row: usize) -> &[u32] {
        &self.leaves[row * self.parameters.column_count..][..self.parameters.column_count]
    }

    pub fn get_update_row(&self, row: usize) -> &[i16] {
        &self.update[self.parameters.get_row_range(row)]
    }

    /// Returns the inner product of each row of the update with `factors`.
    pub fn multiply_rows(&self, factors: &[u32]) -> SecretScalars {
        let rows = Vec::from_iter(self.update.chunks(self.parameters.column_count));
        let multiply = |&row: &usize| Scalar::from(multiply_row(rows[row], factors));
        let products = Zeroizing::new(Vec::from_iter(self.rows.update_rows.iter().map(multiply)));
        let indices = &self.rows.indices[..self.parameters.get_row_count()];
        Zeroizing::new(indices.iter().map(|&index| products[index]).collect())
    }

    /// Returns `f`: the committed rows of the leaf matrix, combined for the `query` to the leaves.
    pub fn combine_leaf_rows(&self, query: &Query) -> SecretScalars {
        let parameters = self.parameters;
        let weights =
            compute_leaf_row_weights(parameters, query.split_point(parameters).1, query.lambda);
        let mut sums = combine_rows(
            &self.rows.merge_weights(&weights, 1),
            &self.leaves,
            parameters.column_count,
            self.executor,
        );
        let offset = weights[..parameters.get_row_count()].iter().sum::<Scalar>()
            * Scalar::from(parameters.get_coordinate_bound());
        sums.iter_mut().for_each(|sum| *sum -= offset);
        sums
    }
}

/// The sum has at most 15 + 31 + 17 bits, since a row has at most 2^17 columns.
#[multiversion(targets = "simd")]
pub fn multiply_row(row: &[i16], factors: &[u32]) -> i64 {
    let products = row
        .iter()
        .zip(factors)
        .map(|(&value, factor)| i64::from(value).wrapping_mul(factor.cast_signed().into()));
    products.fold(0, i64::wrapping_add)
}
