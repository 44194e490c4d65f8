//! A base-2 logarithm that is linear between powers of two, and its inverse.
//!
//! Both are read from the bits of an `f64`, so they give the same result on every platform, which
//! the functions of a math library do not.

/// The increase of the bits of a positive `f64` when it doubles.
const BITS_PER_DOUBLING: f64 = (1u64 << 52) as f64;

const BITS_OF_ONE: i64 = 1f64.to_bits().cast_signed();

/// Returns `k + f` for `value = 2^k * (1 + f)` with `0 <= f < 1`. `value` is positive and normal.
pub(crate) fn compute_logarithm(value: f64) -> f64 {
    (value.to_bits().cast_signed() - BITS_OF_ONE) as f64 / BITS_PER_DOUBLING
}

/// The inverse of [`compute_logarithm`], for an `exponent` from -1000 to 1000.
pub(crate) fn compute_power(exponent: f64) -> f64 {
    f64::from_bits((BITS_OF_ONE + (exponent * BITS_PER_DOUBLING) as i64).cast_unsigned())
}
