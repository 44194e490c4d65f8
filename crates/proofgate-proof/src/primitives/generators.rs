//! The Pedersen generators, and multiscalar multiplication.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::thread;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;

use zeroize::Zeroizing;

use crate::arithmetic::field::{Scalar, encode_scalar};
use crate::error::VerifyError;

pub const COLUMN_LABEL: &str = "column";
pub const BLINDING_LABEL: &str = "blinding";

/// About 20 ms of work.
const MIN_THREAD_POINT_COUNT: usize = 2048;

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
    map_generator_bytes(label, count, |bytes| {
        let half = RistrettoPoint::from_uniform_bytes(bytes);
        half + half
    })
}

/// Applies `map`, a ristretto255 one-way map, to the inputs of the first `count` generators named `label`.
///
/// It starts its own threads. A worker of the rayon pool could steal a task that waits for this result.
pub fn map_generator_bytes<T: Send>(label: &str, count: usize, map: fn(&[u8; 64]) -> T) -> Vec<T> {
    let mut inputs = vec![[0; 64]; count];
    blake3::Hasher::new_derive_key("proofgate v1 generators")
        .update(label.as_bytes())
        .finalize_xof()
        .fill(inputs.as_flattened_mut());
    let thread_count = thread::available_parallelism().map_or(1, usize::from);
    let mut runs = inputs.chunks(count.div_ceil(thread_count).max(MIN_THREAD_POINT_COUNT));
    let map_run = move |run: &[[u8; 64]]| Vec::from_iter(run.iter().map(map));
    thread::scope(|scope| {
        let own_run = runs.next().unwrap_or_default();
        let threads = Vec::from_iter(runs.map(|run| scope.spawn(move || map_run(run))));
        let mut points = map_run(own_run);
        for thread in threads {
            points.extend(thread.join().expect("the map does not panic"));
        }
        points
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
