//! Every backend of the group against `curve25519-dalek`.

use ark_ff::{AdditiveGroup, Field, PrimeField};
use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;

use crate::arithmetic::field::Scalar;
use crate::primitives::backend::Backend;
use crate::primitives::generators::{Generators, decompress_point, sum_multiples};
use crate::primitives::points::{Bases, PointVector};
use crate::primitives::stream::{Stream, StreamKey};

fn list_backends() -> [Backend; 2] {
    [Backend::Portable, Backend::detect()]
}

fn open_stream() -> Stream {
    StreamKey::derive(&[8; 32], "points", &[]).open_stream()
}

/// Random points, among which are the identity, a repeated point and its negation.
fn generate_points(stream: &mut Stream, count: usize) -> Vec<RistrettoPoint> {
    let generate = |index| match index % 7 {
        2 => RistrettoPoint::default(),
        3 | 4 => RISTRETTO_BASEPOINT_POINT,
        5 => -RISTRETTO_BASEPOINT_POINT,
        _ => RistrettoPoint::from_uniform_bytes(&stream.read_bytes()),
    };
    (0..count).map(generate).collect()
}

fn compress_all(points: &[RistrettoPoint]) -> Vec<[u8; 32]> {
    points.iter().map(|point| point.compress().0).collect()
}

#[test]
fn all_backends_accept_the_same_encodings_in_every_lane() {
    let mut stream = open_stream();
    let valid = compress_all(&generate_points(&mut stream, 11));
    // Every low byte of small values, and of values around the field modulus and the top bit.
    let edges = [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)]
        .into_iter()
        .flat_map(|(middle, high)| {
            (0..=255).map(move |low| {
                let mut bytes = [middle; 32];
                (bytes[0], bytes[31]) = (low, high);
                bytes
            })
        });
    let valid_with_top_bit = valid.iter().copied().map(|mut bytes| {
        bytes[31] |= 0x80;
        bytes
    });
    let candidates =
        (edges.chain(valid_with_top_bit)).chain((0..5000).map(|_| stream.read_bytes()));
    for (index, bytes) in candidates.enumerate() {
        let mut encodings = valid.clone();
        encodings[index / 2 % valid.len()] = bytes;
        let expected = decompress_point(&bytes).map(|_| encodings.clone());
        for backend in list_backends() {
            let vector = PointVector::decompress(backend, &encodings);
            assert_eq!(vector.map(|vector| vector.compress()), expected);
            let bases = Bases::decompress(backend, &encodings);
            assert_eq!(bases.is_ok(), expected.is_ok());
        }
    }
}

#[test]
fn all_backends_add_the_same_multiples() {
    let mut stream = open_stream();
    for backend in list_backends() {
        let mut expected = generate_points(&mut stream, 21);
        let mut sums = PointVector::decompress(backend, &compress_all(&expected)).unwrap();
        for factor in [1, -1, -1, 0, 2, 37, -1000, i64::MAX, i64::MIN] {
            let points = generate_points(&mut stream, expected.len());
            let terms = PointVector::decompress(backend, &compress_all(&points)).unwrap();
            sums.add_multiple(&terms, factor);
            for (sum, point) in expected.iter_mut().zip(&points) {
                *sum += sum_multiples([(Scalar::from(factor), point)].into_iter());
            }
            assert_eq!(sums.compress(), compress_all(&expected), "factor {factor}");
        }
    }
}

#[test]
fn all_backends_compute_the_same_multiscalar_products() {
    let mut stream = open_stream();
    // Repeated bytes give the extreme digits, and the longest carries between them.
    let repeated =
        [0x7f, 0x80, 0x81, 0xff].map(|byte| Scalar::from_le_bytes_mod_order(&[byte; 31]));
    let edges = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE];
    for count in [0, 1, 7, 8, 9, 64, 3000] {
        let points = generate_points(&mut stream, count);
        let constant_lists = (repeated.iter().chain(&edges)).map(|&scalar| vec![scalar; count]);
        for scalars in constant_lists.chain([stream.read_scalars(count).to_vec()]) {
            let expected = sum_multiples(scalars.iter().zip(&points));
            for backend in list_backends() {
                let parts = [0..count / 3, count / 3..count];
                let bases = parts
                    .clone()
                    .map(|part| Bases::decompress(backend, &compress_all(&points[part])).unwrap());
                let terms = parts.map(|part| &scalars[part]).into_iter().zip(&bases);
                assert_eq!(Bases::sum_multiples(terms), expected, "{count} points");
            }
        }
    }
}

#[test]
fn verifier_and_prover_have_the_same_generators() {
    let (scalars, generators) = (open_stream().read_scalars(257), Generators::get(256));
    let points = generators.columns.iter().chain([&generators.blinding]);
    assert_eq!(
        Bases::sum_multiples([(&scalars[..], Bases::get_generators(256))]),
        sum_multiples(scalars.iter().zip(points))
    );
}
