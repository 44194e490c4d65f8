//! The commitments to the update and to the rows of the leaf matrix.

use std::iter::successors;
use std::sync::LazyLock;

use zeroize::Zeroizing;

use super::bit_sums::{ColumnTables, derive_half_generators};
use super::subset_sums::SubsetSums;
use super::witness::Witness;
use crate::arithmetic::field::{Scalar, encode_scalar};
use crate::layout::segment::SegmentParameters;
use crate::primitives::generators::BLINDING_LABEL;
use crate::protocol::messages::PointBytes;

/// The subset sums of `2^bit * H`, with one table per byte of a blinder.
static BLINDING_TABLES: LazyLock<SubsetSums> = LazyLock::new(|| {
    let half = derive_half_generators(BLINDING_LABEL, 1)[0];
    let multiples = successors(Some(half), |point| Some(point.double()));
    SubsetSums::new(&Vec::from_iter(multiples.skip(1).take(256)), 8)
});

pub fn prepare_tables(parameters: &SegmentParameters) {
    ColumnTables::get(parameters);
    LazyLock::force(&BLINDING_TABLES);
}

/// Returns the commitments `C_r`, and the commitments `A_r` to rows of the leaf matrix.
pub fn commit_rows(
    witness: &Witness,
    [row_blinders, proof_blinders]: [&[Scalar]; 2],
) -> [Vec<PointBytes>; 2] {
    let parameters = witness.parameters;
    let row_count = parameters.get_row_count();
    let tables = ColumnTables::get(parameters);
    let mut sums = witness.rows.expand_values(&tables.sum_leaf_rows(witness));
    let (low_sums, proof_sums) = sums.split_at_mut(row_count);
    let offset = tables.half_sum * (2 * u64::from(parameters.get_coordinate_bound()));
    for (row, sum) in low_sums.iter_mut().enumerate() {
        sum.0 -= offset;
        if parameters.digits.count == 2 {
            sum.0 += proof_sums[row].0 * u64::from(parameters.digits.base);
        }
    }
    let blinders = row_blinders
        .iter()
        .chain(&proof_blinders[..proof_sums.len()]);
    let blinders = Zeroizing::new(Vec::from_iter(blinders.map(encode_scalar)));
    let blinding_terms =
        BLINDING_TABLES.sum_subsets(&blinders, |bytes, bits| bytes[bits.start / 8].into());
    let mut rows = witness
        .executor
        .map(sums.iter().zip(blinding_terms.iter()), |(sum, term)| {
            (sum.0 + term.0).encode()
        });
    let proof_rows = rows.split_off(row_count);
    [rows, proof_rows]
}
