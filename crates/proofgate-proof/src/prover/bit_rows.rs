//! The matrix of bit planes with the plane variables bound, during the row rounds.

use ark_ff::{AdditiveGroup, Field};
use zeroize::Zeroizing;

use super::witness::PackedWitness;
use crate::field::{Scalar, SecretScalars, WideSum};
use crate::multilinear::bind_row_variable;

/// The matrix is read from the packed bits until the first row variable is bound, which halves the
/// memory and saves the multiplications of that binding.
pub struct BitRows<'a> {
    witness: &'a PackedWitness<'a>,
    /// Maps a word of the witness to its entry in the matrix.
    table: WordTable,
    /// Empty until the first row variable is bound.
    rows: Vec<SecretScalars>,
}

impl<'a> BitRows<'a> {
    pub fn new(witness: &'a PackedWitness<'a>, plane_weights: &[Scalar]) -> Self {
        Self {
            witness,
            table: WordTable::new(plane_weights, Scalar::ONE),
            rows: Vec::new(),
        }
    }

    /// Returns, per pair of rows, the sum of the squared differences with one weight per column.
    pub fn sum_squared_differences(&self, weights: &[Scalar]) -> SecretScalars {
        let executor = self.witness.executor;
        Zeroizing::new(if self.rows.is_empty() {
            executor.map(self.list_word_pairs(), |(lower, upper)| {
                let upper = upper.iter().chain(std::iter::repeat(&0));
                sum_squares(
                    lower
                        .iter()
                        .zip(upper)
                        .map(|(&lower, &upper)| self.table.get(upper) - self.table.get(lower)),
                    weights,
                )
            })
        } else {
            executor.map(self.rows.chunks(2), |pair| match pair {
                [lower, upper] => sum_squares(
                    lower
                        .iter()
                        .zip(upper.iter())
                        .map(|(lower, upper)| *upper - lower),
                    weights,
                ),
                _ => sum_squares(pair[0].iter().copied(), weights),
            })
        })
    }

    pub fn bind_variable(&mut self, challenge: Scalar) {
        if !self.rows.is_empty() {
            return bind_row_variable(&mut self.rows, challenge, self.witness.executor);
        }
        let plane_weights: Vec<_> = (0..16).map(|plane| self.table.get(1 << plane)).collect();
        let tables =
            [Scalar::ONE - challenge, challenge].map(|scale| WordTable::new(&plane_weights, scale));
        self.rows = self
            .witness
            .executor
            .map(self.list_word_pairs(), |(lower, upper)| {
                let get_entry = |(column, &word)| {
                    tables[0].get(word) + tables[1].get(upper.get(column).map_or(0, |&word| word))
                };
                Zeroizing::new(lower.iter().enumerate().map(get_entry).collect())
            });
    }

    /// Returns the one row that remains when all row variables are bound.
    pub fn into_last_row(mut self) -> SecretScalars {
        let read_only_row = || {
            Zeroizing::new(
                self.witness
                    .words
                    .iter()
                    .map(|&word| self.table.get(word))
                    .collect(),
            )
        };
        self.rows.pop().unwrap_or_else(read_only_row)
    }

    /// Lists the pairs of rows. With an odd row count, the last upper row is empty.
    fn list_word_pairs(&self) -> impl Iterator<Item = (&'a [u16], &'a [u16])> + use<'a> {
        let column_count = self.witness.parameters.column_count;
        self.witness
            .words
            .chunks(2 * column_count)
            .map(move |pair| pair.split_at(column_count))
    }
}

fn sum_squares(values: impl Iterator<Item = Scalar>, weights: &[Scalar]) -> Scalar {
    let mut sum = WideSum::default();
    for (value, weight) in values.zip(weights) {
        sum.add_product(&value.square().0, &weight.0);
    }
    sum.reduce_montgomery_product()
}

/// The weighted sum of the bits of each byte of a word.
struct WordTable([[Scalar; 256]; 2]);

impl WordTable {
    fn new(bit_weights: &[Scalar], scale: Scalar) -> Self {
        let mut tables = [[Scalar::ZERO; 256]; 2];
        for (bit, weight) in bit_weights.iter().enumerate() {
            let (table, bit_value, term) = (&mut tables[bit / 8], 1 << (bit % 8), scale * weight);
            for lower_bits in 0..bit_value {
                table[bit_value + lower_bits] = table[lower_bits] + term;
            }
        }
        Self(tables)
    }

    #[inline(always)]
    fn get(&self, word: u16) -> Scalar {
        self.0[0][usize::from(word & 255)] + self.0[1][usize::from(word >> 8)]
    }
}
