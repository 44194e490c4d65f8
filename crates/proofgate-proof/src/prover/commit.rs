//! The commitments to the update and to the rows of the leaf matrix.

use std::iter::successors;
use std::sync::LazyLock;

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

use super::bit_sums::{BitVector, ColumnTables, SecretPoint, derive_half_generators};
use super::witness::Witness;
use crate::field::{Scalar, encode_scalar};
use crate::generators::BLINDING_LABEL;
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

pub fn prepare_tables(parameters: &Parameters) {
    ColumnTables::get(parameters);
    LazyLock::force(&BLINDING_TABLES);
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
    let tables = ColumnTables::get(parameters);
    let sums = sum_leaf_rows(witness, tables);
    let (low_sums, proof_sums) = sums.split_at(parameters.get_row_count());
    let offset = tables.half_sum * (2 * u64::from(parameters.get_coordinate_bound()));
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
fn sum_leaf_rows(witness: &Witness, tables: &ColumnTables) -> Zeroizing<Vec<SecretPoint>> {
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
    let groups = tables.sum_bit_vectors(witness, &vectors);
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

/// Returns `point + blinder * H`, compressed.
fn blind_point(mut point: Point, blinder: &Scalar) -> PointBytes {
    let digits = Zeroizing::new(encode_scalar(blinder));
    for (table, &digit) in BLINDING_TABLES.iter().zip(digits.iter()) {
        point += &table[usize::from(digit)];
    }
    point.encode()
}
