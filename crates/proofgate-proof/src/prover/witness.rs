//! The update and the leaf matrix: its digits and their multiplicities.

use multiversion::multiversion;
use zeroize::Zeroizing;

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
    /// The rows of each digit of `x + B`, and then the multiplicity of each table entry.
    pub leaves: Zeroizing<Box<[u32]>>,
    pub executor: Executor,
}

impl<'a> Witness<'a> {
    /// Splits `update` into its segments.
    pub fn create_all(parameters: &'a Parameters, update: &'a [i16]) -> Vec<Self> {
        let segments = parameters.get_segments().iter();
        segments
            .map(|segment| Self::new(segment, &update[segment.get_coordinates()]))
            .collect()
    }

    pub fn new(parameters: &'a SegmentParameters, update: &'a [i16]) -> Self {
        let SegmentParameters {
            column_count,
            digits,
            ..
        } = *parameters;
        let bound = parameters.get_coordinate_bound();
        let digit_len = parameters.get_row_count() * column_count;
        let mut leaves = vec![0; parameters.get_leaf_row_count() * column_count].into_boxed_slice();
        let (digit_leaves, multiplicities) = leaves.split_at_mut(digits.count * digit_len);
        for (digit, values) in digit_leaves.chunks_mut(digit_len).enumerate() {
            let counts = &mut multiplicities[digits.get_table_start(digit)..];
            for (index, value) in values.iter_mut().enumerate() {
                let shifted =
                    bound.wrapping_add_signed(update.get(index).map_or(0, |&value| value));
                *value = digits.decompose(shifted.into())[digit];
                counts[*value as usize] += 1;
            }
        }
        Self {
            parameters,
            update,
            leaves: leaves.into(),
            executor: Executor::new(parameters.get_dimension()),
        }
    }

    pub fn get_leaf_row(&self, row: usize) -> &[u32] {
        &self.leaves[row * self.parameters.column_count..][..self.parameters.column_count]
    }

    pub fn get_update_row(&self, row: usize) -> &[i16] {
        &self.update[self.parameters.get_row_range(row)]
    }

    /// Returns the inner product of each row of the update with `factors`.
    pub fn multiply_rows(&self, factors: &[u32]) -> SecretScalars {
        let rows = self.update.chunks(self.parameters.column_count);
        Zeroizing::new(
            rows.map(|row| Scalar::from(multiply_row(row, factors)))
                .collect(),
        )
    }

    /// Returns `f`: the committed rows of the leaf matrix, combined for the `query` to the leaves.
    pub fn combine_leaf_rows(&self, query: &Query) -> SecretScalars {
        let parameters = self.parameters;
        let weights =
            compute_leaf_row_weights(parameters, query.split_point(parameters).1, query.lambda);
        let mut sums = combine_rows(
            &weights,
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
