//! Products of a residue matrix with factors for its rows and its columns, exact in floating point.
//!
//! A fused multiply-add takes half as long as a 64-bit multiplication and an addition. Every value is an integer
//! below `2^53`, so no operation rounds, and none takes a time that depends on its operands.

use std::array;

use multiversion::{multiversion, target::target_cfg_f};
use zeroize::Zeroize;

use crate::arithmetic::modulus::{BLOCK_LEN, CHUNK_LEN};

/// The rows of `BLOCK_LEN` columns in a tile.
pub const TILE_ROW_COUNT: usize = CHUNK_LEN / BLOCK_LEN;
/// The factors of one row that share its loads. Those of a tile fill 16 registers.
pub const GROUP_LEN: usize = 4;
/// A sum of products must stay below this power of two.
pub const SUM_BITS: u32 = 52;
/// Added to this, such a sum is the mantissa.
const BIAS: f64 = (1u64 << SUM_BITS) as f64;

/// For each factor of a group, the sums of `BLOCK_LEN` columns. Erased on drop.
#[repr(align(64))]
pub struct ColumnSums([[f64; BLOCK_LEN]; GROUP_LEN]);

impl ColumnSums {
    pub fn new() -> Self {
        Self([[BIAS; BLOCK_LEN]; GROUP_LEN])
    }

    /// Adds each row of `tile`, times each of its `factors`.
    pub fn add_tile(
        &mut self,
        tile: &[u32; CHUNK_LEN],
        factors: &[[f64; GROUP_LEN]; TILE_ROW_COUNT],
    ) {
        add_products(&mut self.0, tile, *factors);
    }

    /// Returns the inner product of the sums with `index` and of `factors`, and resets those sums.
    pub fn take_product(&mut self, index: usize, factors: &[u32; BLOCK_LEN]) -> u128 {
        drain_sums(&mut self.0[index], factors)
    }
}

impl Drop for ColumnSums {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

#[multiversion(targets = "simd")]
fn add_products(
    sums: &mut [[f64; BLOCK_LEN]; GROUP_LEN],
    tile: &[u32; CHUNK_LEN],
    factors: [[f64; GROUP_LEN]; TILE_ROW_COUNT],
) {
    // Without the instruction, `mul_add` is a call.
    let is_fused = target_cfg_f!(any(target_feature = "fma", target_arch = "aarch64"));
    for column in 0..BLOCK_LEN {
        let values: [f64; TILE_ROW_COUNT] =
            array::from_fn(|row| tile[row * BLOCK_LEN + column].cast_signed().into());
        for index in 0..GROUP_LEN {
            let mut sum = sums[index][column];
            for row in 0..TILE_ROW_COUNT {
                sum = match is_fused {
                    true => values[row].mul_add(factors[row][index], sum),
                    false => values[row] * factors[row][index] + sum,
                };
            }
            sums[index][column] = sum;
        }
    }
}

/// Half of a mantissa times a residue has 57 bits, so 128 such products fit 64 bits.
#[multiversion(targets = "simd")]
fn drain_sums(sums: &mut [f64; BLOCK_LEN], factors: &[u32; BLOCK_LEN]) -> u128 {
    const HALF_BITS: u32 = SUM_BITS / 2;
    const HALF_MASK: u64 = (1 << HALF_BITS) - 1;
    let mut total = 0;
    for (sums, factors) in sums.chunks_exact_mut(128).zip(factors.chunks_exact(128)) {
        let (mut low, mut high) = (0u64, 0u64);
        for (sum, &factor) in sums.iter_mut().zip(factors) {
            let (bits, factor) = (std::mem::replace(sum, BIAS).to_bits(), u64::from(factor));
            low = low.wrapping_add((bits & HALF_MASK).wrapping_mul(factor));
            high = high.wrapping_add((bits >> HALF_BITS & HALF_MASK).wrapping_mul(factor));
        }
        total += (u128::from(high) << HALF_BITS) + u128::from(low);
    }
    total
}
