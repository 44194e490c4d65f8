//! The inner products of a tile of residues with two vectors of factors.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::arithmetic::modulus::{CHUNK_LEN, Modulus, TILE_HEIGHT, TileProducts};

/// The product of two such residues fits the 52 bits of one fused multiplication and addition.
const MAX_FUSED_BIT_LEN: u32 = 26;
/// A 64-bit lane holds the sum of its `CHUNK_LEN / 8` products of such residues.
const MAX_BIT_LEN: u32 = (u64::BITS - (CHUNK_LEN / 8).ilog2()) / 2;

/// Returns `None` if `modulus` is too large. Both `factors` have the same length, which is a multiple of 16.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn multiply_tile(
    modulus: Modulus,
    chunks: &[[u32; CHUNK_LEN]],
    factors: [&[u32]; 2],
) -> Option<TileProducts> {
    let bit_len = modulus.get_bit_len();
    (bit_len <= MAX_BIT_LEN).then(|| match bit_len <= MAX_FUSED_BIT_LEN {
        true => select_row_count::<true>(chunks, factors),
        false => select_row_count::<false>(chunks, factors),
    })
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn select_row_count<const IS_FUSED: bool>(
    chunks: &[[u32; CHUNK_LEN]],
    factors: [&[u32]; 2],
) -> TileProducts {
    match chunks.len() {
        1 => multiply_rows::<IS_FUSED, 1>(chunks, factors),
        2 => multiply_rows::<IS_FUSED, 2>(chunks, factors),
        3 => multiply_rows::<IS_FUSED, 3>(chunks, factors),
        _ => multiply_rows::<IS_FUSED, TILE_HEIGHT>(chunks, factors),
    }
}

/// With a constant `ROW_COUNT`, the sums stay in registers.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply_rows<const IS_FUSED: bool, const ROW_COUNT: usize>(
    chunks: &[[u32; CHUNK_LEN]],
    factors: [&[u32]; 2],
) -> TileProducts {
    let chunks: &[_; ROW_COUNT] = chunks.try_into().expect("a tile has 1 to 4 rows");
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
    let mut sums = [[_mm512_setzero_si512(); ROW_COUNT]; 2];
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
    for (products, sums) in products.iter_mut().zip(&sums) {
        for (product, &sum) in products.iter_mut().zip(sums) {
            *product = match IS_FUSED {
                true => _mm512_reduce_add_epi64(sum).cast_unsigned().into(),
                false => cast::<_, [u64; 8]>(sum).into_iter().map(u128::from).sum(),
            };
        }
    }
    products
}
