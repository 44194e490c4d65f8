//! Splits each coordinate into a few low bits and a high part, which is 0 for all but the *outliers*.
//!
//! The norm bound limits the number of outliers. Each costs one point addition, and dummies pad them
//! to that limit, so that the number of additions does not depend on the update.

use std::hint::black_box;

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

use super::secret_point::{SecretPoint, SecretPoints};
use super::witness::Witness;
use crate::layout::segment::SegmentParameters;

/// One addition covers about this many bits of the low parts.
const BITS_PER_ADDITION: u64 = 12;

/// `x + 2^(low_bit_count - 1) = low + high * 2^low_bit_count`, for a segment with one digit `x + B`.
#[derive(Clone, Copy)]
pub struct OutlierSplit {
    pub low_bit_count: usize,
    /// The digit minus this is the left side of the equation.
    offset: u32,
    max_high: usize,
    max_outlier_count: u64,
}

impl OutlierSplit {
    /// Returns the split with the fewest additions, or `None` if whole digits take no more.
    pub fn select(parameters: &SegmentParameters) -> Option<Self> {
        let bound = u32::from(parameters.get_coordinate_bound());
        let (dimension, digit_bit_count) = (parameters.get_dimension() as u64, bound.ilog2() + 2);
        let splits = (1..digit_bit_count).map(|bit_count| {
            let least_outlier = 1 << (bit_count - 1);
            Self {
                low_bit_count: bit_count as usize,
                offset: bound - least_outlier,
                max_high: ((bound + least_outlier) >> bit_count) as usize,
                max_outlier_count: parameters.get_squared_norm_bound()
                    / u64::from(least_outlier).pow(2),
            }
        });
        let count_low_additions = |bit_count: u64| bit_count * dimension / BITS_PER_ADDITION;
        let count_additions = |split: &Self| {
            let bucket_count = (parameters.get_row_count() * split.max_high) as u64;
            count_low_additions(split.low_bit_count as u64)
                + split.max_outlier_count
                + 2 * bucket_count
        };
        splits.min_by_key(count_additions).filter(|split| {
            parameters.digits.count == 1
                && count_additions(split) < count_low_additions(digit_bit_count.into())
        })
    }

    /// Returns the low part of `digit`.
    pub fn get_low(self, digit: u32) -> u32 {
        digit.wrapping_sub(self.offset) & ((1 << self.low_bit_count) - 1)
    }

    /// Returns `<digits - low parts, G>` for each row of digits. `generator_sum` is the sum of `generators`.
    pub fn sum_high_parts(
        self,
        witness: &Witness,
        generators: &[Point],
        generator_sum: Point,
    ) -> SecretPoints {
        let mut buckets = Zeroizing::new(vec![SecretPoint::default(); self.max_high + 1]);
        let add_outlier = |buckets: &mut [SecretPoint], high: i32, mut generator: Point| {
            generator.set_condneg((high >> 31).cast_unsigned());
            // Only a dishonest witness has a digit outside the table.
            buckets[(high.unsigned_abs() as usize).min(self.max_high)].0 += &generator;
        };
        let (offset_term, mut outlier_count) = (generator_sum * u64::from(self.offset), 0);
        let sum_row = |row| {
            buckets.fill(SecretPoint::default());
            for (digit, generator) in witness.get_leaf_row(row).iter().zip(generators) {
                let high = digit.wrapping_sub(self.offset).cast_signed() >> self.low_bit_count;
                if high != 0 {
                    add_outlier(&mut buckets, high, *generator);
                    outlier_count += 1;
                }
            }
            let (mut partial_sum, mut sum) = (Point::NEUTRAL, Point::NEUTRAL);
            for bucket in buckets[1..].iter().rev() {
                partial_sum += &bucket.0;
                sum += &partial_sum;
            }
            SecretPoint(sum.xdouble(self.low_bit_count as u32) + offset_term)
        };
        let sums = Zeroizing::new(
            (0..witness.parameters.get_row_count())
                .map(sum_row)
                .collect(),
        );
        for (_, generator) in (outlier_count..self.max_outlier_count).zip(generators.iter().cycle())
        {
            add_outlier(&mut buckets, black_box(0), *generator);
        }
        black_box(&buckets);
        sums
    }
}
