//! Pippenger's bucket method, with one window of the scalars per lane.
//!
//! Each lane has its own buckets, so the eight additions of a step never conflict. Windows of 8 bits
//! fill four passes exactly, and their buckets stay in the second-level cache.

use std::arch::x86_64::*;

use ark_ff::{BigInt, BigInteger, PrimeField};
use bytemuck::cast;

use super::curve::{AffinePoints, Points};
use super::field::{Elements, LANE_COUNT, LIMB_COUNT};
use crate::arithmetic::field::Scalar;

const WINDOW_BITS: usize = 8;
const PASS_COUNT: usize = 4;
/// A digit is in `-128..128`. Bucket 0 takes the zero digits, and is never read.
const BUCKET_COUNT: usize = 129;
const DIGIT_OFFSETS: u64 = 0x8080_8080_8080_8080;

/// The 20 limbs of one point, zero-padded to whole vectors.
type Bucket = [__m512i; 3];
type Buckets = [[Bucket; LANE_COUNT]; BUCKET_COUNT];

/// Returns the sum of `scalar * point` in every lane. A list may have more points than scalars.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn sum_multiples(terms: &[(&[Scalar], &[AffinePoints])]) -> Points {
    let recode_all = |(scalars, _): &(&[Scalar], _)| Vec::from_iter(scalars.iter().map(recode));
    let digits = Vec::from_iter(terms.iter().map(recode_all));
    let mut buckets = vec![[[_mm512_setzero_si512(); 3]; LANE_COUNT]; BUCKET_COUNT];
    let buckets: &mut Buckets = (&mut buckets[..]).try_into().expect("the length is equal");
    let mut sum = Points::create_identity();
    for pass in (0..PASS_COUNT).rev() {
        store_points(buckets, [0; LANE_COUNT], &Points::create_identity());
        let identities = buckets[0];
        buckets.fill(identities);
        for (digits, (_, points)) in digits.iter().zip(terms) {
            for (index, digits) in digits.iter().enumerate() {
                let point = points[index / LANE_COUNT].broadcast_lane(index % LANE_COUNT);
                let indices = digits[pass].map(i8::unsigned_abs);
                let signs = _mm_movemask_epi8(_mm_cvtsi64_si128(cast(digits[pass])));
                let bucket_sums = load_points(buckets, indices).add_affine(&point, signs as u8);
                store_points(buckets, indices, &bucket_sums);
            }
        }
        let window_sums = sum_buckets(buckets);
        for lane in (0..LANE_COUNT).rev() {
            sum = (sum.multiply(1 << WINDOW_BITS)).add(&window_sums.broadcast_lane(lane));
        }
    }
    sum
}

/// Returns the signed digits of `scalar` in radix 256: the bytes of `scalar + 0x8080..80`, each minus 128.
/// The sum does not overflow, since a scalar is below `2^253`.
fn recode(scalar: &Scalar) -> [[i8; LANE_COUNT]; PASS_COUNT] {
    let mut integer = scalar.into_bigint();
    integer.add_with_carry(&BigInt([DIGIT_OFFSETS; 4]));
    cast(integer.0.map(|word| word ^ DIGIT_OFFSETS))
}

/// Returns the sum of `index * bucket`, per lane.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn sum_buckets(buckets: &Buckets) -> Points {
    let [mut suffix_sum, mut sum] = [Points::create_identity(); 2];
    for index in (1..BUCKET_COUNT).rev() {
        suffix_sum = suffix_sum.add(&load_points(buckets, [index as u8; LANE_COUNT]));
        sum = sum.add(&suffix_sum);
    }
    sum
}

/// Reads one bucket per lane. Transposing costs far less than gather instructions.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn load_points(buckets: &Buckets, indices: [u8; LANE_COUNT]) -> Points {
    let mut limbs = [[_mm512_setzero_si512(); LANE_COUNT]; 3];
    for (part, limbs) in limbs.iter_mut().enumerate() {
        for (lane, row) in limbs.iter_mut().enumerate() {
            *row = buckets[usize::from(indices[lane])][lane][part];
        }
        *limbs = transpose(*limbs);
    }
    let coordinates = limbs.as_flattened().as_chunks::<LIMB_COUNT>().0;
    let [x, y, z, t] = std::array::from_fn(|index| Elements(coordinates[index]));
    Points { x, y, z, t }
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn store_points(buckets: &mut Buckets, indices: [u8; LANE_COUNT], points: &Points) {
    let mut limbs = [[_mm512_setzero_si512(); LANE_COUNT]; 3];
    let coordinates = [points.x.0, points.y.0, points.z.0, points.t.0];
    limbs.as_flattened_mut()[..4 * LIMB_COUNT].copy_from_slice(coordinates.as_flattened());
    for (part, limbs) in limbs.into_iter().enumerate() {
        for (lane, row) in transpose(limbs).into_iter().enumerate() {
            buckets[usize::from(indices[lane])][lane][part] = row;
        }
    }
}

/// Each of three perfect shuffles rotates the six bits of a word's row and column by one.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let low_indices = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
    let high_indices = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
    for _ in 0..3 {
        let input = rows;
        for row in 0..LANE_COUNT / 2 {
            let (first, second) = (input[row], input[row + LANE_COUNT / 2]);
            rows[2 * row] = _mm512_permutex2var_epi64(first, low_indices, second);
            rows[2 * row + 1] = _mm512_permutex2var_epi64(first, high_indices, second);
        }
    }
    rows
}
