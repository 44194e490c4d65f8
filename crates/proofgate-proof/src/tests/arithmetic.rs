//! Delayed reductions and bit decompositions against plain arithmetic.

use ark_ff::{Field, PrimeField};

use super::support::create_stream_key;
use crate::Parameters;
use crate::field::*;
use crate::modulus::Modulus;
use crate::prover::witness::PackedWitness;

#[test]
fn wide_reduction_matches_the_curve_library() {
    let mut stream = create_stream_key(4).open_stream();
    for bytes in (0..100)
        .map(|_| stream.read_bytes())
        .chain([[0; 64], [255; 64]])
    {
        let expected = curve25519_dalek::Scalar::from_bytes_mod_order_wide(&bytes);
        assert_eq!(encode_scalar(&reduce_bytes(&bytes)), expected.to_bytes());
    }
}

#[test]
fn delayed_reductions_match_field_arithmetic() {
    let largest = Scalar::new_unchecked((-Scalar::ONE).into_bigint());
    for values in [
        create_stream_key(5)
            .open_stream()
            .read_scalars(5000)
            .to_vec(),
        vec![largest; 5000],
    ] {
        let sum: Scalar = values.iter().sum();
        assert_eq!(
            compute_inner_product(&values, &values),
            values.iter().map(Field::square).sum()
        );
        assert_eq!(
            compute_weighted_sum(&values, std::iter::repeat([u64::MAX])),
            sum * Scalar::from(u64::MAX)
        );
        assert_eq!(
            compute_weighted_sum(&values, std::iter::repeat(largest.0.0)),
            -sum
        );
        let row = [i32::MIN, -1, 0, i32::MAX];
        assert_eq!(
            *combine_rows(&values, std::iter::repeat(&row[..]), 4),
            row.map(|value| sum * Scalar::from(value))
        );
    }
}

#[test]
fn bit_planes_represent_exactly_the_coordinate_range() {
    for bound in (1..=300).chain([16383, 16384, 16385, 32767]) {
        let update: Vec<i16> = (-bound..=bound).collect();
        let parameters = Parameters::new(update.len(), bound as u16, 0, 1, 1).unwrap();
        let recompose = |word: u16| -> i32 {
            let planes = (0..parameters.plane_count()).filter(|plane| word >> plane & 1 == 1);
            planes
                .map(|plane| i32::from(parameters.plane_weight(plane)))
                .sum::<i32>()
                - i32::from(bound)
        };
        assert_eq!(recompose(u16::MAX), bound.into());
        for (&value, &word) in update
            .iter()
            .zip(PackedWitness::new(&parameters, &update).words.iter())
        {
            assert_eq!(recompose(word), value.into());
        }
    }
}

#[test]
fn every_modulus_is_a_minimal_prime_with_a_sound_link() {
    let mut largest_sum = 1;
    for bit_len in 16..=31 {
        let modulus = Modulus::select(largest_sum).unwrap();
        assert_eq!(modulus.bit_len(), bit_len);
        assert!((2..=modulus.value.isqrt()).all(|divisor| !modulus.value.is_multiple_of(divisor)));
        assert!((f64::from(modulus.value) / 2.0).log2() * modulus.link_test_count() as f64 > 149.0);
        assert_eq!(Modulus::select((modulus.value / 2).into()), Ok(modulus));
        largest_sum = u64::from(modulus.value / 2 + 1);
    }
    assert!(Modulus::select(largest_sum).is_err());
}
