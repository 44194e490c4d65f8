//! ristretto255 on eight points at once, with AVX-512 IFMA. It runs in variable time, and so is only
//! for public points and scalars. The curve libraries vectorize within one point, which leaves the
//! square root of a decompression scalar. `journal/vector-arithmetic.md` has the measurements.

#![allow(
    unsafe_code,
    reason = "calling a function with a target feature is unsafe; nothing else here is"
)]

mod curve;
mod field;
mod multiscalar;

use crate::arithmetic::field::Scalar;
pub use curve::{AffinePoints, Points};
use field::LANE_COUNT;

/// Evidence that the CPU has AVX-512 IFMA.
#[derive(Clone, Copy, Debug)]
pub struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let is_available =
            is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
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

    /// Returns the encoding of the sum of `scalar * point` over all lists.
    pub fn sum_multiples(self, terms: &[(&[Scalar], &[AffinePoints])]) -> [u8; 32] {
        // SAFETY: `self` proves the target feature.
        unsafe { multiscalar::sum_multiples(terms).compress()[0] }
    }
}
