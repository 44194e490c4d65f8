//! The Gram matrix of the rows of the update, which turns a sum of squares over many columns into a small quadratic form.

use ark_ff::AdditiveGroup;
use multiversion::multiversion;
use zeroize::Zeroizing;

use super::witness::Witness;
use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::multilinear::{bind_variable, get_pair};

/// The rows that share one pass over the other rows. They stay in the second-level cache.
const BAND_ROW_COUNT: usize = 4;

/// The inner products of all pairs of rows.
pub struct Gram(Vec<SecretScalars>);

impl Gram {
    pub fn new(witness: &Witness) -> Self {
        let update_rows = &witness.rows.update_rows;
        let rows = 0..update_rows.len();
        let multiply_band = |start: usize| {
            let band = start..rows.end.min(start + BAND_ROW_COUNT);
            let create_row = |row| Zeroizing::new(Vec::with_capacity(row + 1));
            let mut products = Vec::from_iter(band.clone().map(create_row));
            for other in 0..band.end {
                for (row, products) in band.clone().zip(&mut products) {
                    if other <= row {
                        let [left, right] =
                            [row, other].map(|row| witness.get_update_row(update_rows[row]));
                        products.push(Scalar::from(multiply_coordinates(left, right)));
                    }
                }
            }
            products
        };
        let bands = (witness.executor).map(rows.clone().step_by(BAND_ROW_COUNT), multiply_band);
        let triangle = Vec::from_iter(bands.into_iter().flatten());
        let indices = &witness.rows.indices[..witness.parameters.get_row_count()];
        let complete_row = |&row: &usize| {
            let entries =
                (indices.iter()).map(|&column| triangle[row.max(column)][row.min(column)]);
            Zeroizing::new(entries.collect())
        };
        Self(indices.iter().map(complete_row).collect())
    }

    /// Returns the constant and leading coefficients of the squared norm in the lowest row variable.
    pub fn sum_pairs(&self) -> [Scalar; 2] {
        let mut sums = [Scalar::ZERO; 2];
        for (pair, rows) in self.0.chunks(2).enumerate() {
            let [lower, cross] = get_pair(&rows[0], pair);
            let upper = rows.get(1).map_or(Scalar::ZERO, |row| row[2 * pair + 1]);
            sums = [sums[0] + lower, sums[1] + lower + upper - cross.double()];
        }
        sums
    }

    /// Replaces each pair of rows with the point at `challenge` on their line.
    pub fn bind_variable(&mut self, challenge: Scalar) {
        for row in &mut self.0 {
            bind_variable(row, challenge);
        }
        // The matrix is symmetric, so its bound columns are the rows of the result.
        let bind_column = |column: usize| {
            let mut values: SecretScalars =
                Zeroizing::new(self.0.iter().map(|row| row[column]).collect());
            bind_variable(&mut values, challenge);
            values
        };
        self.0 = (0..self.0[0].len()).map(bind_column).collect();
    }
}

/// Returns the exact inner product. The shorter vector is zero-padded.
#[multiversion(targets = "simd")]
pub fn multiply_coordinates(left: &[i16], right: &[i16]) -> i64 {
    // An iterator's `fold` is not always inlined here, and then lacks the vector instructions.
    let mut sum = 0_i64;
    for index in 0..left.len().min(right.len()) {
        let product = i32::from(left[index]).wrapping_mul(right[index].into());
        sum = sum.wrapping_add(product.into());
    }
    sum
}
