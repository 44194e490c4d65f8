//! Inner products, and other sums of products of scalars, that are reduced only once.

use std::array;

use ark_ff::{BigInt, MontConfig, PrimeField};

use crate::arithmetic::field::{Integer, RADIX, Scalar, ScalarConfig};

/// The modulus is `2^252` plus its two low limbs.
const MODULUS: [u64; 4] = Scalar::MODULUS.0;
const TOP_LIMB_BITS: u32 = 60;

const SQUARED_RADIX: Scalar = Scalar::new(ScalarConfig::R2);

/// Adds `limbs * word` to the low limbs of `sum`, and returns the carry.
#[inline(always)]
fn add_word_product<const N: usize>(sum: &mut [u64], limbs: &[u64; N], word: u64) -> u64 {
    let mut carry = 0;
    for (limb, value) in sum.iter_mut().zip(limbs) {
        (*limb, carry) = value.carrying_mul_add(word, *limb, carry);
    }
    carry
}

/// Reduces any 320-bit integer: `high * 2^252` is congruent to `-high * (modulus - 2^252)`.
#[inline(always)]
fn reduce_limbs(limbs: [u64; 5]) -> Scalar {
    let high = (u128::from(limbs[4]) << 64 | u128::from(limbs[3])) >> TOP_LIMB_BITS;
    let low = [
        limbs[0],
        limbs[1],
        limbs[2],
        limbs[3] % (1 << TOP_LIMB_BITS),
    ];
    let excess = [MODULUS[0], MODULUS[1]];
    let mut product = [0; 4];
    product[2] = add_word_product(&mut product, &excess, high as u64);
    product[3] = add_word_product(&mut product[1..], &excess, (high >> 64) as u64);
    Scalar::new_unchecked(BigInt(low)) - Scalar::new_unchecked(BigInt(product))
}

/// An unreduced sum of products of a scalar and a word. The words sum to less than `2^67`.
#[derive(Clone, Copy, Default)]
pub struct NarrowSum(pub [u64; 5]);

impl NarrowSum {
    #[inline(always)]
    pub fn add_multiple(&mut self, scalar: &Scalar, word: u64) {
        let carry = add_word_product(&mut self.0, &scalar.0.0, word);
        self.0[4] += carry;
    }

    #[inline(always)]
    pub fn reduce(&self) -> Scalar {
        reduce_limbs(self.0)
    }
}

/// An unreduced sum of up to 2^63 products.
#[derive(Clone, Copy, Default)]
pub struct WideSum(pub [u64; 9]);

impl WideSum {
    #[inline(always)]
    pub fn add_product<const N: usize>(&mut self, left: &Integer, right: &BigInt<N>) {
        let mut product = [0; 9];
        for (offset, word) in right.0.into_iter().enumerate() {
            product[offset + 4] = add_word_product(&mut product[offset..], &left.0, word);
        }
        let mut carry = false;
        for (limb, term) in self.0.iter_mut().zip(product) {
            (*limb, carry) = limb.carrying_add(term, carry);
        }
    }

    /// The Montgomery reduction. The result is below the sum divided by the radix, plus the modulus.
    #[inline(always)]
    fn divide_by_radix(&self) -> [u64; 5] {
        let mut limbs = self.0;
        let mut carry = false;
        for offset in 0..4 {
            let multiple = limbs[offset].wrapping_mul(ScalarConfig::INV);
            let high = add_word_product(&mut limbs[offset..], &MODULUS, multiple);
            (limbs[offset + 4], carry) = limbs[offset + 4].carrying_add(high, carry);
        }
        limbs[8] += u64::from(carry);
        array::from_fn(|index| limbs[index + 4])
    }

    /// Reduces a sum of products of two Montgomery forms.
    #[inline(always)]
    pub fn reduce_montgomery_product(&self) -> Scalar {
        reduce_limbs(self.divide_by_radix())
    }

    /// Reduces a sum in Montgomery form.
    pub fn reduce(&self) -> Scalar {
        self.reduce_montgomery_product() * RADIX
    }

    /// Reduces a sum that is not in Montgomery form.
    pub fn reduce_integer(&self) -> Scalar {
        self.reduce_montgomery_product() * SQUARED_RADIX
    }
}

/// Reduces a 512-bit little-endian integer, which gives a uniform scalar for uniform `bytes`.
pub fn reduce_bytes(bytes: &[u8; 64]) -> Scalar {
    let (words, _) = bytes.as_chunks();
    let limbs =
        array::from_fn(|index| words.get(index).map_or(0, |word| u64::from_le_bytes(*word)));
    WideSum(limbs).reduce_integer()
}

pub fn compute_inner_product(left: &[Scalar], right: &[Scalar]) -> Scalar {
    let mut sum = WideSum::default();
    for (left, right) in left.iter().zip(right) {
        sum.add_product(&left.0, &right.0);
    }
    sum.reduce_montgomery_product()
}

/// The inner product of scalars with integers below the field order.
pub fn compute_integer_product(scalars: &[Scalar], integers: &[Integer]) -> Scalar {
    let mut sum = WideSum::default();
    for (scalar, integer) in scalars.iter().zip(integers) {
        sum.add_product(&scalar.0, integer);
    }
    sum.reduce()
}

/// The inner product of scalars with 32-bit integers.
pub fn compute_word_product(scalars: &[Scalar], words: &[u32]) -> Scalar {
    let mut sum = NarrowSum::default();
    for (scalar, &word) in scalars.iter().zip(words) {
        sum.add_multiple(scalar, word.into());
    }
    sum.reduce()
}
