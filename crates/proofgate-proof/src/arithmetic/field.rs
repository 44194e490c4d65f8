//! The scalar field of ristretto255, and its encodings.

#![allow(
    unexpected_cfgs,
    reason = "the `MontConfig` derive tests for a feature named `asm`"
)]

use ark_ff::{BigInt, BigInteger, Fp256, MontBackend, MontConfig, PrimeField};
use zeroize::Zeroizing;

/// The parameters of the field of order `2^252 + 27742317777372353535851937790883648493`.
#[derive(MontConfig)]
#[modulus = "7237005577332262213973186563042994240857116359379907606001950938285454250989"]
#[generator = "2"]
struct DerivedConfig;

/// The derived arithmetic, but with addition and subtraction that do not branch. Their reduction is
/// needed half of the time, so a branch would be mispredicted.
pub struct ScalarConfig;

impl MontConfig<4> for ScalarConfig {
    const MODULUS: Integer = DerivedConfig::MODULUS;
    const GENERATOR: Scalar = Scalar::new_unchecked(DerivedConfig::GENERATOR.0);
    const TWO_ADIC_ROOT_OF_UNITY: Scalar =
        Scalar::new_unchecked(DerivedConfig::TWO_ADIC_ROOT_OF_UNITY.0);

    #[inline(always)]
    fn add_assign(sum: &mut Scalar, term: &Scalar) {
        sum.0.add_with_carry(&term.0);
        Self::sub_assign(sum, &Scalar::new_unchecked(Self::MODULUS));
    }

    #[inline(always)]
    fn sub_assign(difference: &mut Scalar, term: &Scalar) {
        difference.0.sub_with_borrow(&term.0);
        let negative_mask = (difference.0.0[3].cast_signed() >> 63).cast_unsigned();
        difference
            .0
            .add_with_carry(&BigInt(Self::MODULUS.0.map(|limb| limb & negative_mask)));
    }

    #[inline(always)]
    fn mul_assign(product: &mut Scalar, factor: &Scalar) {
        let mut derived = Fp256::new_unchecked(product.0);
        DerivedConfig::mul_assign(&mut derived, &Fp256::new_unchecked(factor.0));
        product.0 = derived.0;
    }
}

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
