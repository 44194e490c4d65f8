//! AES-256-CTR whose words are truncated, checked and added in registers.
//!
//! The `aes` crate passes every block through memory, and broadcasts its round keys in every call.

use std::arch::x86_64::*;

use bytemuck::cast;
use zeroize::Zeroizing;

use crate::arithmetic::modulus::Modulus;

const ROUND_COUNT: usize = 14;
/// The vectors in flight, which hide the latency of a round.
const VECTOR_COUNT: usize = 8;
/// The number of residues that are processed together.
pub const GROUP_LEN: usize = 16 * VECTOR_COUNT;

pub struct RoundKeys(Zeroizing<[[u32; 4]; ROUND_COUNT + 1]>);

impl RoundKeys {
    /// The key expansion of FIPS 197, on little-endian words.
    #[target_feature(enable = "aes")]
    pub fn expand(key: &[u8; 32]) -> Self {
        // With four equal columns and a zero key, the last round is only `SubBytes`.
        let substitute = |word: u32| {
            let state = _mm_aesenclast_si128(cast([word; 4]), _mm_setzero_si128());
            _mm_cvtsi128_si32(state).cast_unsigned()
        };
        let mut keys = Self(Zeroizing::default());
        let words = keys.0.as_flattened_mut();
        bytemuck::cast_slice_mut(&mut words[..8]).copy_from_slice(key);
        for index in 8..words.len() {
            let previous = words[index - 1];
            words[index] = words[index - 8]
                ^ match index % 8 {
                    0 => substitute(previous).rotate_right(8) ^ 1 << (index / 8 - 1),
                    4 => substitute(previous),
                    _ => previous,
                };
        }
        keys
    }

    /// Writes the residues from block `first_counter` on to `output`, or adds them modulo `modulus`.
    /// It stops before an incomplete group, or one with a word that is not below `modulus`, and
    /// returns the number of residues so far.
    #[target_feature(enable = "avx512f,vaes")]
    pub fn apply_stream<const IS_ADDED: bool>(
        &self,
        modulus: Modulus,
        first_counter: u64,
        output: &mut [u32],
    ) -> usize {
        let get_key = |round: usize| _mm512_broadcast_i32x4(cast(self.0[round]));
        let bit_mask: __m512i = cast([(1u32 << modulus.get_bit_len()) - 1; 16]);
        let modulus: __m512i = cast([modulus.value; 16]);
        let mut counters: __m512i = cast([0, 1, 2, 3].map(|block| [first_counter + block, 0]));
        let groups = output.as_chunks_mut::<GROUP_LEN>().0;
        for (group_index, group) in groups.iter_mut().enumerate() {
            let mut states = [_mm512_setzero_si512(); VECTOR_COUNT];
            for state in &mut states {
                *state = _mm512_xor_si512(counters, get_key(0));
                counters = _mm512_add_epi64(counters, cast([[4u64, 0]; 4]));
            }
            for round in 1..ROUND_COUNT {
                for state in &mut states {
                    *state = _mm512_aesenc_epi128(*state, get_key(round));
                }
            }
            let mut maximum = _mm512_setzero_si512();
            for state in &mut states {
                let words = _mm512_aesenclast_epi128(*state, get_key(ROUND_COUNT));
                *state = _mm512_and_si512(words, bit_mask);
                maximum = _mm512_max_epu32(maximum, *state);
            }
            if _mm512_cmpge_epu32_mask(maximum, modulus) != 0 {
                return group_index * GROUP_LEN;
            }
            for (output, mut residues) in group.as_chunks_mut::<16>().0.iter_mut().zip(states) {
                if IS_ADDED {
                    let sums = _mm512_add_epi32(residues, cast(*output));
                    residues = _mm512_min_epu32(sums, _mm512_sub_epi32(sums, modulus));
                }
                *output = cast(residues);
            }
        }
        groups.len() * GROUP_LEN
    }
}
