//! Eight elements of the field of order `p = 2^255 - 19`, one per 64-bit lane.

use std::arch::x86_64::*;

use bytemuck::cast;

pub const LANE_COUNT: usize = 8;
pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// One element in radix `2^51`, least significant limb first.
pub type Limbs = [u64; LIMB_COUNT];

pub const ZERO: Limbs = [0; LIMB_COUNT];
pub const ONE: Limbs = [1, 0, 0, 0, 0];
const MODULUS: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// Every operation takes and returns limbs below `2^51 + 2^15`. The multiplier reads 52 bits.
#[derive(Clone, Copy)]
pub struct Elements(pub [__m512i; LIMB_COUNT]);

impl Elements {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast(limbs: Limbs) -> Self {
        let mut vectors = [_mm512_setzero_si512(); LIMB_COUNT];
        for (vector, limb) in vectors.iter_mut().zip(limbs) {
            *vector = broadcast_word(limb);
        }
        Self(vectors)
    }

    /// Copies the element of `lane` to all lanes.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let words: &[[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast_ref(&self.0);
        Self::broadcast(std::array::from_fn(|limb| words[limb][lane]))
    }

    /// Reads little-endian integers without their top bit. They need not be below `p`.
    pub fn decode(encodings: &[[u8; 32]; LANE_COUNT]) -> Self {
        let read_limb = |limb: usize| {
            let bit = limb * LIMB_BITS as usize;
            let start = (bit / 8).min(24);
            cast(encodings.map(|bytes| {
                let word = bytes[start..].first_chunk().expect("8 bytes remain");
                u64::from_le_bytes(*word) >> (bit - 8 * start) & LIMB_MASK
            }))
        };
        Self(std::array::from_fn(read_limb))
    }

    /// Returns the little-endian integers below `p`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn encode(&self) -> [[u8; 32]; LANE_COUNT] {
        let limbs: [[u64; LANE_COUNT]; LIMB_COUNT] = cast(self.reduce_fully());
        std::array::from_fn(|lane| {
            cast(std::array::from_fn::<u64, 4, _>(|word| {
                limbs[word][lane] >> (13 * word) | limbs[word + 1][lane] << (51 - 13 * word)
            }))
        })
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, term) in limbs.iter_mut().zip(other.0) {
            *limb = _mm512_add_epi64(*limb, term);
        }
        propagate_carries(limbs)
    }

    /// Adds `2p`, whose limbs exceed those of `other`, so that no limb is negative.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for index in 0..LIMB_COUNT {
            let sum = _mm512_add_epi64(limbs[index], broadcast_word(2 * MODULUS[index]));
            limbs[index] = _mm512_sub_epi64(sum, other.0[index]);
        }
        propagate_carries(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn negate(&self) -> Self {
        Self::broadcast(ZERO).subtract(self)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                limbs[i + j + 1] = _mm512_madd52hi_epu64(limbs[i + j + 1], self.0[i], other.0[j]);
            }
        }
        // A high half has the weight 2^52, which is twice the radix.
        double_limbs(&mut limbs);
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                limbs[i + j] = _mm512_madd52lo_epu64(limbs[i + j], self.0[i], other.0[j]);
            }
        }
        reduce_product(limbs)
    }

    /// Adds the terms of weight 4, then those of weight 2, and then those of weight 1.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square(&self) -> Self {
        let (mut limbs, input) = ([_mm512_setzero_si512(); 2 * LIMB_COUNT], self.0);
        for i in 0..LIMB_COUNT {
            for j in 0..i {
                limbs[i + j + 1] = _mm512_madd52hi_epu64(limbs[i + j + 1], input[i], input[j]);
            }
        }
        double_limbs(&mut limbs);
        for i in 0..LIMB_COUNT {
            limbs[2 * i + 1] = _mm512_madd52hi_epu64(limbs[2 * i + 1], input[i], input[i]);
            for j in 0..i {
                limbs[i + j] = _mm512_madd52lo_epu64(limbs[i + j], input[i], input[j]);
            }
        }
        double_limbs(&mut limbs);
        for i in 0..LIMB_COUNT {
            limbs[2 * i] = _mm512_madd52lo_epu64(limbs[2 * i], input[i], input[i]);
        }
        reduce_product(limbs)
    }

    /// Returns `self^(2^squaring_count) * factor`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn square_and_multiply(&self, squaring_count: u32, factor: &Self) -> Self {
        let mut power = *self;
        for _ in 0..squaring_count {
            power = power.square();
        }
        power.multiply(factor)
    }

    /// Returns the power `(p - 5) / 8 = 2^252 - 3`. `ones_n` is the power `2^n - 1`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_root_power(&self) -> Self {
        let ones_2 = self.square_and_multiply(1, self);
        let ones_4 = ones_2.square_and_multiply(2, &ones_2);
        let ones_5 = ones_4.square_and_multiply(1, self);
        let ones_10 = ones_5.square_and_multiply(5, &ones_5);
        let ones_20 = ones_10.square_and_multiply(10, &ones_10);
        let ones_40 = ones_20.square_and_multiply(20, &ones_20);
        let ones_50 = ones_40.square_and_multiply(10, &ones_10);
        let ones_100 = ones_50.square_and_multiply(50, &ones_50);
        let ones_200 = ones_100.square_and_multiply(100, &ones_100);
        let ones_250 = ones_200.square_and_multiply(50, &ones_50);
        ones_250.square_and_multiply(2, self)
    }

    /// Takes the lanes of `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn replace_lanes(&self, mask: __mmask8, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, replacement) in limbs.iter_mut().zip(other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, replacement);
        }
        Self(limbs)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_zero_lanes(&self) -> __mmask8 {
        let mut mask = __mmask8::MAX;
        for limb in self.reduce_fully() {
            mask &= _mm512_testn_epi64_mask(limb, limb);
        }
        mask
    }

    /// RFC 9496 calls an element negative if its representative below `p` is odd.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_negative_lanes(&self) -> __mmask8 {
        _mm512_test_epi64_mask(self.reduce_fully()[0], broadcast_word(1))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_absolute_value(&self) -> Self {
        self.replace_lanes(self.find_negative_lanes(), &self.negate())
    }

    /// Returns the limbs of the representative below `p`. The value is below `2p`, and it is at
    /// least `p` exactly if adding 19 carries into bit 255.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn reduce_fully(&self) -> [__m512i; LIMB_COUNT] {
        let mut limbs = self.0;
        let mut carry = broadcast_word(19);
        for limb in limbs {
            carry = _mm512_srli_epi64::<LIMB_BITS>(_mm512_add_epi64(limb, carry));
        }
        carry = _mm512_mul_epu32(carry, broadcast_word(19));
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
            *limb = _mm512_and_si512(sum, broadcast_word(LIMB_MASK));
        }
        limbs
    }
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn broadcast_word(word: u64) -> __m512i {
    _mm512_set1_epi64(word.cast_signed())
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn double_limbs(limbs: &mut [__m512i]) {
    for limb in limbs {
        *limb = _mm512_add_epi64(*limb, *limb);
    }
}

/// Reduces ten limbs below `15 * 2^52`, with `2^255 = 19`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn reduce_product(product: [__m512i; 2 * LIMB_COUNT]) -> Elements {
    let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
    for (index, limb) in limbs.iter_mut().enumerate() {
        let high = _mm512_mullo_epi64(product[index + LIMB_COUNT], broadcast_word(19));
        *limb = _mm512_add_epi64(product[index], high);
    }
    propagate_carries(limbs)
}

/// Takes limbs below `2^61`, whose carries are below `2^10`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn propagate_carries(limbs: [__m512i; LIMB_COUNT]) -> Elements {
    let mut output = limbs;
    for (index, limb) in output.iter_mut().enumerate() {
        let low = _mm512_and_si512(*limb, broadcast_word(LIMB_MASK));
        let carry = _mm512_srli_epi64::<LIMB_BITS>(limbs[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
        *limb = match index {
            0 => _mm512_madd52lo_epu64(low, carry, broadcast_word(19)),
            _ => _mm512_add_epi64(low, carry),
        };
    }
    Elements(output)
}

#[cfg(test)]
mod tests {
    use crrl::field::GF25519;
    use rand::seq::IndexedRandom;

    use super::*;
    use crate::primitives::ifma::Ifma;

    const MAX_LIMB: u64 = (1 << 51) + (1 << 15) - 1;

    fn convert_lanes(elements: &Elements) -> [GF25519; LANE_COUNT] {
        let words: [[u64; LANE_COUNT]; LIMB_COUNT] = cast(elements.0);
        assert!(words.as_flattened().iter().all(|&limb| limb <= MAX_LIMB));
        std::array::from_fn(|lane| {
            words.iter().rfold(GF25519::ZERO, |high, limbs| {
                high * GF25519::from_u64(1 << LIMB_BITS) + GF25519::from_u64(limbs[lane])
            })
        })
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn check_operations(left: &Elements, right: &Elements) {
        type Operation = fn(GF25519, GF25519) -> GF25519;
        let results: [(Elements, Operation); _] = [
            (*left, |left, _| left),
            (left.add(right), |left, right| left + right),
            (left.subtract(right), |left, right| left - right),
            (left.multiply(right), |left, right| left * right),
            (left.square(), |left, _| left * left),
        ];
        let (left, right) = (convert_lanes(left), convert_lanes(right));
        for (result, operation) in results {
            let expected = std::array::from_fn(|lane| operation(left[lane], right[lane]).encode());
            assert_eq!(convert_lanes(&result).map(GF25519::encode), expected);
            assert_eq!(result.encode(), expected);
        }
    }

    #[test]
    fn operations_are_exact_at_the_limits_of_the_limbs() {
        if Ifma::detect().is_none() {
            return eprintln!("skipped: the CPU has no AVX-512 IFMA");
        }
        let limits = [0, 1, LIMB_MASK - 19, LIMB_MASK - 18, LIMB_MASK, MAX_LIMB];
        let mut rng = rand::rng();
        for _ in 0..20_000 {
            let words =
                [(); 2 * LIMB_COUNT * LANE_COUNT].map(|()| *limits.choose(&mut rng).unwrap());
            let [left, right] = cast::<_, [[__m512i; LIMB_COUNT]; 2]>(words).map(Elements);
            // SAFETY: the CPU has the target feature.
            unsafe { check_operations(&left, &right) };
        }
    }
}
