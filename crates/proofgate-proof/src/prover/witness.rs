//! The update and its bit planes, and the operations on them that are linear in the dimension.

use std::ops::Range;

use multiversion::multiversion;
use zeroize::Zeroizing;

use super::sumcheck::Rounds;
use super::{gram, planes, sumcheck};
use crate::field::{Scalar, SecretScalars};
use crate::link::LinkTests;
use crate::messages::PointBytes;
use crate::parallel::Executor;
use crate::parameters::Parameters;

/// What the prover needs of an update. The tests implement it literally, over any field elements.
pub trait Witness: Sync {
    /// Returns the coordinates in `range` modulo `q`.
    fn reduce_coordinates(&self, range: Range<usize>) -> Vec<u32>;

    fn compute_squared_norm(&self) -> u64;

    /// Returns the row commitments and the plane commitments, given the blinders of each.
    fn commit(&self, blinders: [&[Scalar]; 2]) -> [Vec<PointBytes>; 2];

    /// Returns the inner product of each row with `factors`.
    fn multiply_rows(&self, factors: &[u32]) -> SecretScalars;

    /// Runs the plane and row rounds, and returns the folded bit planes and the folded update.
    fn prove_planes_and_rows(
        &self,
        rounds: &mut Rounds,
        link_tests: &LinkTests,
        link_row_sums: &[SecretScalars],
    ) -> [SecretScalars; 2];
}

/// An update within the coordinate bound, with the bits of each coordinate in one word.
pub struct PackedWitness<'a> {
    pub parameters: &'a Parameters,
    pub update: &'a [i16],
    /// Bit `k` of word `i` is `b[k][i]`. The last row is padded with the bits of zero.
    pub words: Zeroizing<Vec<u16>>,
    pub executor: Executor,
}

impl<'a> PackedWitness<'a> {
    pub fn new(parameters: &'a Parameters, update: &'a [i16]) -> Self {
        let top_plane = parameters.get_plane_count() - 1;
        let top_bit = 1 << top_plane;
        let top_offset = top_bit - parameters.get_plane_weight(top_plane);
        let decompose = |value: i16| {
            let shifted = parameters.get_coordinate_bound().wrapping_add_signed(value);
            shifted.wrapping_add(if shifted >= top_bit { top_offset } else { 0 })
        };
        let mut words = vec![decompose(0); parameters.get_row_count() * parameters.column_count];
        for (word, &value) in words.iter_mut().zip(update) {
            *word = decompose(value);
        }
        Self {
            parameters,
            update,
            words: words.into(),
            executor: Executor::new(parameters),
        }
    }

    pub fn get_word_row(&self, row: usize) -> &[u16] {
        &self.words[row * self.parameters.column_count..][..self.parameters.column_count]
    }

    pub fn get_update_row(&self, row: usize) -> &[i16] {
        &self.update[self.parameters.get_row_range(row)]
    }
}

impl Witness for PackedWitness<'_> {
    fn reduce_coordinates(&self, range: Range<usize>) -> Vec<u32> {
        let modulus = self.parameters.modulus;
        self.update[range]
            .iter()
            .map(|&value| modulus.encode_signed(value.into()))
            .collect()
    }

    fn compute_squared_norm(&self) -> u64 {
        gram::multiply_coordinates(self.update, self.update).cast_unsigned()
    }

    fn commit(&self, blinders: [&[Scalar]; 2]) -> [Vec<PointBytes>; 2] {
        planes::commit(self, blinders)
    }

    fn multiply_rows(&self, factors: &[u32]) -> SecretScalars {
        let rows = self.update.chunks(self.parameters.column_count);
        Zeroizing::new(
            rows.map(|row| Scalar::from(multiply_row(row, factors)))
                .collect(),
        )
    }

    fn prove_planes_and_rows(
        &self,
        rounds: &mut Rounds,
        link_tests: &LinkTests,
        link_row_sums: &[SecretScalars],
    ) -> [SecretScalars; 2] {
        let row_errors = sumcheck::prove_planes(self, rounds);
        sumcheck::prove_rows(self, rounds, row_errors, link_tests, link_row_sums)
    }
}

/// The sum has at most 15 + 31 + 17 bits.
#[multiversion(targets = "simd")]
fn multiply_row(row: &[i16], factors: &[u32]) -> i64 {
    let products = row
        .iter()
        .zip(factors)
        .map(|(&value, factor)| i64::from(value).wrapping_mul(factor.cast_signed().into()));
    products.fold(0, i64::wrapping_add)
}
