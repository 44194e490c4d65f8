//! Where the values of an answer are in a round's vector, and how much noise each gets.

use dashu::{integer::IBig, rational::RBig};
use opendp::traits::samplers::sample_discrete_gaussian;

use crate::{
    QueryError,
    digits::{count_digits, join_digits, split_value},
    error::ensure,
};

/// From this deviation on, a sum of discrete Gaussians is as private as one, to within 1e-60.
const MIN_SHARE_DEVIATION: f64 = 4.0;
/// Values are multiplied until their noise has this deviation, so that [`MIN_SHARE_DEVIATION`] adds none for 16,384 shares.
const MIN_SCALED_DEVIATION: f64 = 512.0;
/// Covers the rounding of a deviation, and the 1e-60 above.
const DEVIATION_MARGIN: f64 = 1.0 + 1e-9;
/// The digits have room for noise of this many deviations, which is exceeded with a probability below 1e-31.
const MAX_NOISE_DEVIATIONS: f64 = 12.0;

/// Consecutive values with the same bounds. All groups of a query get equal parts of its cost.
#[derive(Clone, Copy)]
pub(crate) struct Group {
    pub length: usize,
    /// The bound on the magnitude of each value of one bank.
    pub max_value: f64,
    /// The bound on the L2 norm of the change that adding or removing one record makes.
    pub sensitivity: f64,
}

impl Group {
    /// Creates `length` counts, to at most one of which each record belongs.
    pub fn from_counts(length: usize, max_records: u64) -> Self {
        Self {
            length,
            max_value: max_records as f64,
            sensitivity: 1.0,
        }
    }
}

/// The totals of a group, each multiplied by `scale`.
pub(crate) struct GroupSum {
    pub scaled_values: Vec<IBig>,
    pub scale: u64,
    /// The standard deviation of the noise in each total, without `scale`.
    pub deviation: f64,
}

impl GroupSum {
    pub fn to_floats(&self) -> Vec<f64> {
        let convert = |value: &IBig| value.to_f64().value() / self.scale as f64;
        self.scaled_values.iter().map(convert).collect()
    }
}

struct PlacedGroup {
    group: Group,
    scale: u64,
    /// The least deviation of the honest banks' noise together, with `scale`; 0 in an exact query.
    deviation: f64,
    digit_count: usize,
}

impl PlacedGroup {
    /// Returns the deviation of one bank's noise. Half of `min_participants` such shares add up to `self.deviation`.
    fn compute_share_deviation(&self, min_participants: u32) -> f64 {
        let honest_count = f64::from(min_participants.div_ceil(2).max(1));
        let share = (self.deviation / honest_count.sqrt()).max(MIN_SHARE_DEVIATION);
        if self.deviation > 0.0 { share } else { 0.0 }
    }
}

/// It follows from the query by exactly rounded operations, so it is the same on every machine.
pub(crate) struct Layout(Vec<PlacedGroup>);

impl Layout {
    pub fn new(groups: Vec<Group>, rho: Option<f64>) -> Self {
        let multiplier = rho.map(|rho| (groups.len() as f64 / (2.0 * rho)).sqrt());
        let place = |group: Group| {
            let deviation = multiplier.map(|it| it * group.sensitivity * DEVIATION_MARGIN);
            let scale = deviation.map_or(1.0, |it| (MIN_SCALED_DEVIATION / it).ceil());
            let deviation = deviation.unwrap_or(0.0) * scale;
            PlacedGroup {
                group,
                scale: scale as u64,
                deviation,
                digit_count: count_digits(
                    group.max_value * scale + MAX_NOISE_DEVIATIONS * deviation,
                ),
            }
        };
        Self(groups.into_iter().map(place).collect())
    }

    pub fn count_coordinates(&self) -> usize {
        (self.0.iter().map(|it| it.group.length * it.digit_count)).sum()
    }

    pub fn check_dimension(&self, dimension: usize) -> Result<(), QueryError> {
        let required = self.count_coordinates();
        ensure!(
            required <= dimension,
            "the query needs {required} coordinates, but its task has {dimension}; ask for less at once, or name a new task with a larger --dimension"
        );
        Ok(())
    }

    /// Adds one bank's noise to the `values` of all groups, and returns their digits, followed by zeros.
    ///
    /// With noise, a value beyond its bound is clamped. A refusal would tell the admins, who choose the bound, whether it is.
    pub fn encode(
        &self,
        values: Vec<IBig>,
        min_participants: u32,
        dimension: usize,
    ) -> Result<Vec<i16>, QueryError> {
        self.check_dimension(dimension)?;
        let expected: usize = self.0.iter().map(|it| it.group.length).sum();
        ensure!(
            values.len() == expected,
            "the answer has {} values; expected {expected}",
            values.len()
        );
        let (mut digits, rng) = (Vec::with_capacity(dimension), &mut rand::rng());
        let (mut values, mut clamped_count) = (values.into_iter().enumerate(), 0);
        for placed in &self.0 {
            let deviation = RBig::try_from(placed.compute_share_deviation(min_participants));
            let bound = RBig::try_from(placed.group.max_value).map(|it| it.floor());
            let (deviation, bound) = deviation.ok().zip(bound.ok()).expect("both are finite");
            for (index, value) in values.by_ref().take(placed.group.length) {
                let clamped = value.clone().clamp(-&bound, bound.clone());
                clamped_count += usize::from(clamped != value);
                ensure!(
                    clamped == value || placed.deviation > 0.0,
                    "value {index} of the answer is {value}; the query allows a magnitude of {bound}"
                );
                let noise = sample_discrete_gaussian(deviation.clone())
                    .map_err(|error| QueryError(format!("cannot sample noise: {error}")))?;
                let noisy = clamped * placed.scale + noise;
                let split = split_value(noisy, placed.digit_count, &mut digits, rng);
                ensure!(split.is_some(), "value {index} overflows with its noise");
            }
        }
        if clamped_count > 0 {
            tracing::warn!(
                clamped_count,
                "values of the answer exceed the query's max_value or max_records, and were clamped, so its result is too small"
            );
        }
        digits.resize(dimension, 0);
        Ok(digits)
    }

    /// Returns the totals of each group in the `sum` of `participant_count` results of [`Self::encode`].
    pub fn decode(
        &self,
        mut sum: &[i32],
        min_participants: u32,
        participant_count: u32,
    ) -> Result<Vec<GroupSum>, QueryError> {
        self.check_dimension(sum.len())?;
        let decode_group = |placed: &PlacedGroup| {
            let own;
            (own, sum) = sum.split_at(placed.group.length * placed.digit_count);
            let share = placed.compute_share_deviation(min_participants);
            GroupSum {
                scaled_values: own.chunks(placed.digit_count).map(join_digits).collect(),
                scale: placed.scale,
                deviation: share * f64::from(participant_count).sqrt() / placed.scale as f64,
            }
        };
        Ok(self.0.iter().map(decode_group).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The measured deviation has a relative standard error of 0.7%.
    #[test]
    fn half_of_min_participants_add_the_whole_noise() {
        const LENGTH: usize = 10_000;
        let group = Group {
            sensitivity: 3.0,
            ..Group::from_counts(LENGTH, 100)
        };
        // Each of the two groups costs 0.02, which needs a deviation of 3 / sqrt(2 * 0.02).
        let layout = Layout::new(vec![group, Group::from_counts(1, 100)], Some(0.04));
        let mut sum = vec![0; layout.count_coordinates()];
        for _ in 0..3 {
            let digits = layout.encode(vec![7.into(); LENGTH + 1], 5, sum.len());
            (sum.iter_mut().zip(digits.unwrap())).for_each(|(sum, it)| *sum += i32::from(it));
        }
        let decoded = &layout.decode(&sum, 5, 3).unwrap()[0];
        let squares = decoded
            .to_floats()
            .into_iter()
            .map(|it| (it - 21.0).powi(2));
        let measured = (squares.sum::<f64>() / LENGTH as f64).sqrt();
        assert!((measured / 15.0 - 1.0).abs() < 0.05, "{measured}");
        assert!((decoded.deviation - 15.0).abs() < 1e-6);
    }
}
