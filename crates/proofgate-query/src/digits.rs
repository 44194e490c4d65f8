//! Splits a wide integer into the 16-bit coordinates of a round.
//!
//! The sums of ordinary digits would reveal the carries, which depend on each bank's own value and not only on the total.
//! So each digit but the last is a wide discrete Gaussian over its residue class. The sums of the digits then depend on
//! the total alone; see `journal/queries.md`.

use dashu::{base::RemEuclid, integer::IBig};
use rand::{Rng, RngExt};

const BASE_BITS: usize = 10;
const BASE: i32 = 1 << BASE_BITS;
/// Three times the spacing of a residue class, and less than a tenth of the range of a coordinate.
const DEVIATION: f64 = 3.0 * BASE as f64;
/// The lower digits add less than 33 to the last one.
const MAX_LAST_DIGIT: f64 = 32_700.0;

/// Returns the number of digits of a value whose magnitude is at most the finite `bound`.
pub(crate) fn count_digits(bound: f64) -> usize {
    let (mut digit_count, mut capacity) = (1, MAX_LAST_DIGIT);
    while capacity < bound {
        (digit_count, capacity) = (digit_count + 1, capacity * f64::from(BASE));
    }
    digit_count
}

/// Appends `digit_count` digits of `value`, lowest first. Returns `None` if it does not fit.
pub(crate) fn split_value(
    mut value: IBig,
    digit_count: usize,
    digits: &mut Vec<i16>,
    rng: &mut impl Rng,
) -> Option<()> {
    for _ in 1..digit_count {
        let residue = i32::try_from((&value).rem_euclid(IBig::from(BASE))).ok()?;
        let digit = loop {
            let candidate = residue + BASE * rng.random_range(-32..32);
            let density = (-0.5 * (f64::from(candidate) / DEVIATION).powi(2)).exp();
            if candidate != i32::from(i16::MIN) && rng.random_bool(density) {
                break candidate;
            }
        };
        digits.push(digit as i16);
        value = (value - digit) >> BASE_BITS;
    }
    digits.push(i16::try_from(value).ok().filter(|&it| it != i16::MIN)?);
    Some(())
}

/// Returns the total of the values whose digits have the `sums`.
pub(crate) fn join_digits(sums: &[i32]) -> IBig {
    (sums.iter().rev()).fold(IBig::ZERO, |total, &sum| (total << BASE_BITS) + sum)
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    fn sum_digits(values: &[i128], digit_count: usize, rng: &mut StdRng) -> Vec<i32> {
        let mut digits = Vec::new();
        for &value in values {
            split_value(value.into(), digit_count, &mut digits, rng).unwrap();
        }
        let sum = |index| {
            digits
                .chunks(digit_count)
                .map(move |it| i32::from(it[index]))
        };
        Vec::from_iter((0..digit_count).map(|index| sum(index).sum()))
    }

    #[test]
    fn every_value_within_its_bound_is_summed_exactly() {
        let rng = &mut StdRng::seed_from_u64(1);
        for digit_count in 1..=11 {
            let bound = 32_700_i128 << (10 * (digit_count - 1));
            assert_eq!(count_digits(bound as f64), digit_count);
            for _ in 0..200 {
                let values = [bound, -bound, bound, rng.random_range(-bound..=bound)];
                let total = join_digits(&sum_digits(&values, digit_count, rng));
                assert_eq!(total, values.iter().sum::<i128>().into());
            }
        }
        assert_eq!(split_value((-32_768).into(), 1, &mut Vec::new(), rng), None);
    }

    /// With ordinary digits, the last sums of these three would be 1, 0 and 0.
    #[test]
    fn sums_of_digits_depend_only_on_the_total() {
        const TRIAL_COUNT: usize = 40_000;
        let rng = &mut StdRng::seed_from_u64(2);
        for values in [[1_024, 0], [512, 512], [1_000_001, -998_977]] {
            let trials = (0..TRIAL_COUNT).map(|_| f64::from(sum_digits(&values, 2, rng)[1]) - 1.0);
            let (sum, squares) = trials.fold((0.0, 0.0), |(a, b), it| (a + it, b + it * it));
            let [mean, variance] = [sum, squares].map(|it| it / TRIAL_COUNT as f64);
            assert!(mean.abs() < 0.1, "{values:?}: mean {mean}");
            assert!((variance - 18.0).abs() < 0.6, "{values:?}: {variance}");
        }
    }
}
