//! The scalar field of ristretto255, and its encodings.

#![allow(
    unexpected_cfgs,
    reason = "the `MontConfig` derive tests for a feature named `asm`"
)]

use ark_ff::{BigInt, Fp256, MontBackend, MontConfig, PrimeField};
use zeroize::Zeroizing;

/// The parameters of the field of order `2^252 + 27742317777372353535851937790883648493`.
#[derive(MontConfig)]
#[modulus = "7237005577332262213973186563042994240857116359379907606001950938285454250989"]
#[generator = "2"]
pub struct ScalarConfig;

/// A field element in Montgomery form, which multiplies five times faster than the curve
/// library's scalar type.
pub type Scalar = Fp256<MontBackend<ScalarConfig, 4>>;

/// The little-endian limbs of an integer below the field order, not in Montgomery form.
pub type Integer = BigInt<4>;

/// Scalars that are erased on drop.
pub type SecretScalars = Zeroizing<Vec<Scalar>>;

/// The radix `2^256` of the Montgomery form.
pub const RADIX: Scalar = Scalar::new(ScalarConfig::R);

pub fn encode_integer(integer: &Integer) -> [u8; 32] {
    bytemuck::cast(integer.0.map(u64::to_le_bytes))
}

pub fn encode_scalar(scalar: &Scalar) -> [u8; 32] {
    encode_integer(&scalar.into_bigint())
}

/// Returns `None` unless `bytes` is a little-endian integer below the field order.
pub fn decode_integer(bytes: &[u8; 32]) -> Option<Integer> {
    let integer = BigInt(bytemuck::cast::<_, [[u8; 8]; 4]>(*bytes).map(u64::from_le_bytes));
    (integer < Scalar::MODULUS).then_some(integer)
}

/// Like `Scalar::new`, whose multiplication is slower because it is `const`.
pub fn convert_integer(integer: Integer) -> Scalar {
    Scalar::new_unchecked(integer) * RADIX
}

pub fn decode_scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    decode_integer(bytes).map(convert_integer)
}
