//! Linear combinations of the rows of an integer matrix.

use std::array;

use ark_ff::AdditiveGroup;
use multiversion::multiversion;
use zeroize::Zeroizing;

use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::modulus::BLOCK_LEN;
use crate::arithmetic::parallel::Executor;
use crate::arithmetic::unreduced::NarrowSum;

/// A weight is split into limbs of 16 bits, so that 2^15 products of a limb and a value fit a `u64`.
const LIMB_COUNT: usize = 16;
const MAX_ROW_COUNT: usize = 1 << 15;

/// The number of columns whose sums stay in the first-level cache.
const TILE_LEN: usize = BLOCK_LEN / 2;

type LimbSums = [[u64; TILE_LEN]; LIMB_COUNT];

/// Returns `sum_r weights[r] * row r` for a row-major `matrix` whose `width` is a multiple of 256.
/// A short last row is zero-padded. Every value is in the range of `i32`.
pub fn combine_rows<T: Copy + Into<i64> + Sync>(
    weights: &[Scalar],
    matrix: &[T],
    width: usize,
    executor: Executor,
) -> SecretScalars {
    let weights = &weights[..matrix.len().div_ceil(width)];
    assert!(weights.len() <= MAX_ROW_COUNT);
    // Values are shifted by 2^31, which makes them unsigned.
    let offset = weights.iter().sum::<Scalar>() * Scalar::from(i32::MIN);
    let mut output = Zeroizing::new(vec![Scalar::ZERO; width]);
    executor.map(output.chunks_mut(TILE_LEN).enumerate(), |(tile, output)| {
        let mut sums = Zeroizing::new([[0; TILE_LEN]; LIMB_COUNT]);
        let mut values = Zeroizing::new([0; TILE_LEN]);
        for (row, weight) in matrix.chunks(width).zip(weights) {
            let row = row.get(tile * TILE_LEN..).unwrap_or_default();
            values.fill(1 << 31);
            for (shifted, &value) in values.iter_mut().zip(row) {
                *shifted ^= value.into() as u32;
            }
            add_limb_products(&mut sums, weight, &values);
        }
        for (column, output) in output.iter_mut().enumerate() {
            let mut carry = 0;
            let limbs = array::from_fn(|limb| {
                let parts = sums.iter().skip(4 * limb).take(4).zip([0, 16, 32, 48]);
                carry = (carry >> 64)
                    + parts
                        .map(|(sums, shift)| u128::from(sums[column]) << shift)
                        .sum::<u128>();
                carry as u64
            });
            *output = NarrowSum(limbs).reduce() + offset;
        }
    });
    output
}

#[multiversion(targets = "simd")]
fn add_limb_products(sums: &mut LimbSums, weight: &Scalar, values: &[u32; TILE_LEN]) {
    for (index, sums) in sums.iter_mut().enumerate() {
        let limb = weight.0.0[index / 4] >> (16 * (index % 4)) & 0xffff;
        for (sum, &value) in sums.iter_mut().zip(values) {
            *sum = sum.wrapping_add(limb.wrapping_mul(value.into()));
        }
    }
}
