//! The Pedersen generators, and multiscalar multiplication.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock, PoisonError};

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;

use zeroize::Zeroizing;

use crate::arithmetic::field::{Scalar, encode_scalar};
use crate::error::VerifyError;

pub const COLUMN_LABEL: &str = "column";
pub const BLINDING_LABEL: &str = "blinding";

/// Independent hash-to-group outputs, so that no discrete logarithm between them is known. Each is
/// doubled, which gives the prover its half without a division.
pub struct Generators {
    /// `G`, one per column.
    pub columns: Vec<RistrettoPoint>,
    /// `H`.
    pub blinding: RistrettoPoint,
}

impl Generators {
    pub fn get(column_count: usize) -> &'static Self {
        static CACHE: Cache<usize, Generators> = Cache::new();
        CACHE.get_or_build(column_count, || Self {
            columns: derive_points(COLUMN_LABEL, column_count),
            blinding: derive_points(BLINDING_LABEL, 1)[0],
        })
    }
}

fn derive_points(label: &str, count: usize) -> Vec<RistrettoPoint> {
    derive_generator_bytes(label)
        .take(count)
        .map(|bytes| RistrettoPoint::from_uniform_bytes(&bytes))
        .map(|half| half + half)
        .collect()
}

/// The inputs to the ristretto255 one-way map for the generators named `label`.
pub fn derive_generator_bytes(label: &str) -> impl Iterator<Item = [u8; 64]> + use<> {
    let mut reader = blake3::Hasher::new_derive_key("proofgate v1 generators")
        .update(label.as_bytes())
        .finalize_xof();
    std::iter::repeat_with(move || {
        let mut bytes = [0; 64];
        reader.fill(&mut bytes);
        bytes
    })
}

/// Values that are built once per key and kept for the life of the process.
pub struct Cache<K, V: 'static>(Mutex<BTreeMap<K, &'static OnceLock<V>>>);

impl<K: Ord, V> Cache<K, V> {
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    pub fn get_or_build(&self, key: K, build: impl FnOnce() -> V) -> &'static V {
        let mut cells = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let cell = *cells
            .entry(key)
            .or_insert_with(|| Box::leak(Box::default()));
        drop(cells);
        cell.get_or_init(build)
    }
}

pub fn decompress_point(bytes: &[u8; 32]) -> Result<RistrettoPoint, VerifyError> {
    CompressedRistretto(*bytes)
        .decompress()
        .ok_or(VerifyError::InvalidPoint)
}

/// Returns the sum of `scalar * point` over `terms`, in variable time.
pub fn sum_multiples<'a>(
    terms: impl Iterator<Item = (impl Borrow<Scalar>, &'a RistrettoPoint)>,
) -> RistrettoPoint {
    let convert_scalar =
        |scalar: &Scalar| curve25519_dalek::Scalar::from_bytes_mod_order(encode_scalar(scalar));
    let (scalars, points): (Vec<_>, Vec<&RistrettoPoint>) = terms
        .map(|(scalar, point)| (convert_scalar(scalar.borrow()), point))
        .unzip();
    RistrettoPoint::vartime_multiscalar_mul(Zeroizing::new(scalars).iter(), points)
}
