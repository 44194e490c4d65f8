//! The arithmetic for AVX-512 IFMA: masks, products of residues, and ristretto255 on eight points at once.
//!
//! The group runs in variable time, and so is only for public points and scalars. The curve libraries
//! vectorize within one point, which leaves the square root of a decompression scalar.
//! `journal/vector-arithmetic.md` has the measurements.

#![allow(
    unsafe_code,
    reason = "calling a function with a target feature is unsafe; nothing else here is"
)]

mod curve;
mod field;
mod masks;
mod multiscalar;
mod residues;

use crate::arithmetic::field::Scalar;
use crate::arithmetic::modulus::{CHUNK_LEN, Modulus, TileProducts};
pub use curve::{AffinePoints, Points};
use field::LANE_COUNT;
pub use masks::{GROUP_LEN, RoundKeys};

/// Evidence that the CPU has AVX-512 DQ and IFMA, and AES on vectors.
#[derive(Clone, Copy, Debug)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let is_available = is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("aes")
            && is_x86_feature_detected!("vaes");
        is_available.then_some(Self(()))
    }

    /// Returns `None` if any of `encodings` is invalid.
    pub fn decompress(self, encodings: &[[u8; 32]]) -> Option<Vec<Points>> {
        // SAFETY: `self` proves the target feature.
        let decompress = |encodings| unsafe { Points::decompress(encodings) };
        encodings.chunks(LANE_COUNT).map(decompress).collect()
    }

    /// Does the same as [`Self::decompress`], for [`Self::sum_multiples`].
    pub fn decompress_affine(self, encodings: &[[u8; 32]]) -> Option<Vec<AffinePoints>> {
        // SAFETY: `self` proves the target feature.
        let decompress = |chunk| unsafe { Some(Points::decompress(chunk)?.prepare_addend()) };
        encodings.chunks(LANE_COUNT).map(decompress).collect()
    }

    /// Returns the encodings of all lanes, which include the padding.
    pub fn compress(self, points: &[Points]) -> Vec<[u8; 32]> {
        // SAFETY: `self` proves the target feature.
        let compress = |points| unsafe { Points::compress(points) };
        points.iter().flat_map(compress).collect()
    }

    /// Adds `factor` times `terms` to `sums`, element by element.
    pub fn add_multiple(self, sums: &mut [Points], terms: &[Points], factor: i64) {
        for (sum, term) in sums.iter_mut().zip(terms) {
            // SAFETY: `self` proves the target feature.
            *sum = unsafe { sum.add(&term.multiply(factor)) };
        }
    }

    pub fn expand_key(self, key: &[u8; 32]) -> RoundKeys {
        // SAFETY: `self` proves the target feature.
        unsafe { RoundKeys::expand(key) }
    }

    /// See [`RoundKeys::apply_stream`].
    pub fn apply_stream<const IS_ADDED: bool>(
        self,
        keys: &RoundKeys,
        modulus: Modulus,
        first_counter: u64,
        output: &mut [u32],
    ) -> usize {
        // SAFETY: `self` proves the target feature.
        unsafe { keys.apply_stream::<IS_ADDED>(modulus, first_counter, output) }
    }

    /// Returns `None` if `modulus` is too large for this backend.
    pub fn multiply_tile(
        self,
        modulus: Modulus,
        chunks: &[[u32; CHUNK_LEN]],
        factors: [&[u32]; 2],
    ) -> Option<TileProducts> {
        // SAFETY: `self` proves the target feature.
        unsafe { residues::multiply_tile(modulus, chunks, factors) }
    }

    /// Returns the encoding of the sum of `scalar * point` over all lists.
    pub fn sum_multiples(self, terms: &[(&[Scalar], &[AffinePoints])]) -> [u8; 32] {
        // SAFETY: `self` proves the target feature.
        unsafe { multiscalar::sum_multiples(terms).compress()[0] }
    }
}
