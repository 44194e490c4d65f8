//! Delayed reductions and bit decompositions against plain arithmetic.

use ark_ff::{Field, PrimeField};

use super::support::create_stream_key;
use crate::Parameters;
use crate::field::*;
use crate::modulus::{CHUNK_LEN, Modulus, multiply_residues};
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
            compute_word_product(&values, &[u32::MAX; 5000]),
            sum * Scalar::from(u32::MAX)
        );
        assert_eq!(
            compute_integer_product(&values, &vec![largest.0; 5000]),
            -sum
        );
        let row = [i32::MIN, -1, 0, i32::MAX];
        assert_eq!(
            *combine_rows(&values, std::iter::repeat_n(&row[..], 5000), 4),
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
            let planes = (0..parameters.get_plane_count()).filter(|plane| word >> plane & 1 == 1);
            planes
                .map(|plane| i32::from(parameters.get_plane_weight(plane)))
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
        assert_eq!(modulus.get_bit_len(), bit_len);
        assert!((2..=modulus.value.isqrt()).all(|divisor| !modulus.value.is_multiple_of(divisor)));
        assert!(
            (f64::from(modulus.value) / 2.0).log2() * modulus.get_link_test_count() as f64 > 149.0
        );
        assert_eq!(Modulus::select((modulus.value / 2).into()), Ok(modulus));
        largest_sum = u64::from(modulus.value / 2 + 1);
    }
    assert!(Modulus::select(largest_sum).is_err());
}

#[test]
fn branch_free_addition_matches_the_curve_library() {
    let mut values = create_stream_key(6).open_stream().read_scalars(20).to_vec();
    values.extend([0, 1, -1].map(|value| Scalar::new_unchecked(Scalar::from(value).into_bigint())));
    let convert =
        |value: Scalar| curve25519_dalek::Scalar::from_bytes_mod_order(encode_scalar(&value));
    for (&left, &right) in values
        .iter()
        .flat_map(|left| values.iter().map(move |right| (left, right)))
    {
        assert!((left + right).0 < Scalar::MODULUS && (left - right).0 < Scalar::MODULUS);
        assert_eq!(convert(left + right), convert(left) + convert(right));
        assert_eq!(convert(left - right), convert(left) - convert(right));
    }
}

#[test]
fn residue_inner_product_is_exact_at_the_largest_values() {
    let largest = (1 << 31) - 2;
    for len in [0, 1, 2, 33, CHUNK_LEN] {
        assert_eq!(
            multiply_residues(&vec![largest; len], &[largest; CHUNK_LEN]),
            len as u128 * u128::from(largest).pow(2)
        );
    }
}
