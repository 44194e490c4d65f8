//! The inner products of a tile of residues with two vectors of factors.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::arithmetic::modulus::{CHUNK_LEN, TILE_HEIGHT, TileProducts};

/// The product of two such residues fits the 52 bits of one fused multiplication and addition.
pub const MAX_FUSED_BIT_LEN: u32 = 26;
/// A 64-bit lane holds the sum of its `CHUNK_LEN / 8` products of such residues.
pub const MAX_BIT_LEN: u32 = (u64::BITS - (CHUNK_LEN / 8).ilog2()) / 2;

/// Both `factors` have the same length, which is a multiple of 16. The sums stay in registers.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn multiply_tile<const IS_FUSED: bool>(
    chunks: &[[u32; CHUNK_LEN]; TILE_HEIGHT],
    factors: [&[u32]; 2],
) -> TileProducts {
    // Returns the residues of even and of odd index, one per lane.
    let split = |residues: &[u32; 16]| {
        let vector: __m512i = cast(*residues);
        let even = match IS_FUSED {
            true => _mm512_and_si512(vector, _mm512_set1_epi64(u32::MAX.into())),
            false => vector,
        };
        [even, _mm512_srli_epi64::<32>(vector)]
    };
    let add_product = |sum, left, right| match IS_FUSED {
        true => _mm512_madd52lo_epu64(sum, left, right),
        false => _mm512_add_epi64(sum, _mm512_mul_epu32(left, right)),
    };
    let [first, second] = factors.map(|factors| factors.as_chunks().0);
    let mut sums = [[_mm512_setzero_si512(); TILE_HEIGHT]; 2];
    for index in 0..first.len().min(second.len()).min(CHUNK_LEN / 16) {
        let factors = [split(&first[index]), split(&second[index])];
        for (row, chunk) in chunks.iter().enumerate() {
            let residues = split(&chunk.as_chunks().0[index]);
            for (sums, factors) in sums.iter_mut().zip(factors) {
                sums[row] = add_product(sums[row], residues[0], factors[0]);
                sums[row] = add_product(sums[row], residues[1], factors[1]);
            }
        }
    }
    let mut products = TileProducts::default();
    for (product, &sum) in (products.as_flattened_mut().iter_mut()).zip(sums.as_flattened()) {
        *product = match IS_FUSED {
            true => _mm512_reduce_add_epi64(sum).cast_unsigned().into(),
            false => cast::<_, [u64; 8]>(sum).into_iter().map(u128::from).sum(),
        };
    }
    products
}
