//! Lists of public points, in the form of the fastest backend that the CPU supports.

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::Identity;

use crate::arithmetic::field::Scalar;
use crate::error::VerifyError;
use crate::primitives::backend::Backend;
use crate::primitives::generators::{
    BLINDING_LABEL, COLUMN_LABEL, Cache, decompress_point, map_generator_bytes, sum_multiples,
};
#[cfg(target_arch = "x86_64")]
use crate::primitives::ifma::{self, Ifma};

/// The points of a multiscalar multiplication.
pub enum Bases {
    Portable(Vec<RistrettoPoint>),
    #[cfg(target_arch = "x86_64")]
    Ifma(Ifma, Vec<ifma::AffinePoints>),
}

impl Bases {
    pub fn decompress(backend: Backend, encodings: &[[u8; 32]]) -> Result<Self, VerifyError> {
        match backend {
            Backend::Portable => (encodings.iter().map(decompress_point))
                .collect::<Result<_, _>>()
                .map(Self::Portable),
            #[cfg(target_arch = "x86_64")]
            Backend::Ifma(ifma) => (ifma.decompress_affine(encodings))
                .map(|points| Self::Ifma(ifma, points))
                .ok_or(VerifyError::InvalidPoint),
        }
    }

    /// Returns the generators `G` of `column_count` columns, followed by `H`.
    pub fn get_generators(column_count: usize) -> &'static Self {
        static CACHE: Cache<usize, Bases> = Cache::new();
        CACHE.get_or_build(column_count, || {
            let halves =
                [(COLUMN_LABEL, column_count), (BLINDING_LABEL, 1)].map(|(label, count)| {
                    map_generator_bytes(label, count, RistrettoPoint::from_uniform_bytes)
                });
            let generators = RistrettoPoint::double_and_compress_batch(halves.iter().flatten());
            let encodings = Vec::from_iter(generators.iter().map(|point| point.0));
            Self::decompress(Backend::detect(), &encodings).expect("the encodings are valid")
        })
    }

    /// Returns the sum of `scalar * point` over all lists, in variable time.
    pub fn sum_multiples<'a>(
        terms: impl IntoIterator<Item = (&'a [Scalar], &'a Self)>,
    ) -> RistrettoPoint {
        let mut portable_terms = Vec::new();
        #[cfg(target_arch = "x86_64")]
        let mut ifma_terms = None;
        for (scalars, bases) in terms {
            match bases {
                Self::Portable(points) => portable_terms.extend(scalars.iter().zip(points)),
                #[cfg(target_arch = "x86_64")]
                Self::Ifma(ifma, points) => {
                    let (_, terms) = ifma_terms.get_or_insert((ifma, Vec::new()));
                    terms.push((scalars, &points[..]));
                }
            }
        }
        let sum = match portable_terms.is_empty() {
            true => RistrettoPoint::identity(),
            false => sum_multiples(portable_terms.into_iter()),
        };
        #[cfg(target_arch = "x86_64")]
        if let Some((ifma, terms)) = ifma_terms {
            let encoding = ifma.sum_multiples(&terms);
            return sum + decompress_point(&encoding).expect("all backends implement RFC 9496");
        }
        sum
    }
}

/// A vector of points that is added element by element.
#[derive(Clone)]
pub enum PointVector {
    /// Adding a commitment is mostly decompression, which is faster in `crrl` than in `curve25519-dalek`.
    Portable(Vec<crrl::ristretto255::Point>),
    #[cfg(target_arch = "x86_64")]
    Ifma {
        ifma: Ifma,
        points: Vec<ifma::Points>,
        len: usize,
    },
}

impl PointVector {
    pub fn decompress(backend: Backend, encodings: &[[u8; 32]]) -> Result<Self, VerifyError> {
        let vector = match backend {
            Backend::Portable => (encodings.iter())
                .map(|bytes| crrl::ristretto255::Point::decode(bytes))
                .collect::<Option<_>>()
                .map(Self::Portable),
            #[cfg(target_arch = "x86_64")]
            Backend::Ifma(ifma) => ifma.decompress(encodings).map(|points| Self::Ifma {
                ifma,
                points,
                len: encodings.len(),
            }),
        };
        vector.ok_or(VerifyError::InvalidPoint)
    }

    pub fn compress(&self) -> Vec<[u8; 32]> {
        match self {
            Self::Portable(points) => points.iter().map(|point| point.encode()).collect(),
            #[cfg(target_arch = "x86_64")]
            Self::Ifma { ifma, points, len } => ifma.compress(points)[..*len].to_vec(),
        }
    }

    /// Adds `factor` times `other`. Panics if that has another backend.
    pub fn add_multiple(&mut self, other: &Self, factor: i64) {
        match (self, other) {
            (Self::Portable(sums), Self::Portable(terms)) => {
                for (sum, &term) in sums.iter_mut().zip(terms) {
                    let product = match factor.unsigned_abs() {
                        1 => term,
                        magnitude => term * magnitude,
                    };
                    *sum += if factor < 0 { -product } else { product };
                }
            }
            #[cfg(target_arch = "x86_64")]
            (Self::Ifma { ifma, points, .. }, Self::Ifma { points: terms, .. }) => {
                ifma.add_multiple(points, terms, factor);
            }
            #[cfg(target_arch = "x86_64")]
            _ => panic!("added vectors must have the same backend"),
        }
    }
}
