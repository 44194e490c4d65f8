//! The statistics segment in versions 1 and 2 of the rules, and under a fixed `statistics_bound`: the
//! change of each running mean and variance, as two unit-free codes.
//!
//! A mean changes in standard deviations, and a variance in multiples of itself. A code is linear
//! up to 64, so that the mean of the codes gives the arithmetic mean of the statistics. It is
//! logarithmic beyond, so that one round can cross 21 orders of magnitude.
//! `journal/statistics-encoding.md` compares the alternatives.
//!
//! The adaptive bound of version 2 clips the few banks that have a rare feature, so the others
//! would take its variance to 0. There, a bank whose input was constant sends its variance's change
//! as a third code, the decay, which the service omits while the other banks raise the variance.

use crate::log_scale::{compute_logarithm, compute_power};
use crate::tensor::saturate_to_f32;
use crate::{ModelError, Moments, SegmentPlan, TrainingPlan};

/// The largest absolute value of a code.
pub(crate) const CODE_BOUND: f64 = 128.0;

const LINEAR_BOUND: f64 = 64.0;

/// The unit for a variance that has decayed to nothing. It is far below any layer's epsilon.
const MIN_VARIANCE_UNIT: f64 = 1.0 / (1u32 << 30) as f64;

/// A variance keeps at least this fraction in any round, so that rounding cannot make it negative.
pub(crate) const MIN_VARIANCE_RATIO: f64 = 1.0 / 256.0;

/// The positions and the units of the codes in a plan's statistics segment.
pub(crate) struct CodeLayout {
    /// The codes per channel: the shift of the mean, the growth of the variance and, if 3, its decay.
    pub code_count: usize,
    /// The code of a decay to 0. Every channel can have it within the segment's L2 bound.
    decay_unit: f64,
    min_variance_ratio: f64,
}

impl CodeLayout {
    /// Refuses a `segment` of `plan` that does not fit the `channel_count` channels of `subject`.
    pub fn new(
        plan: &TrainingPlan,
        segment: &SegmentPlan,
        subject: &'static str,
        channel_count: usize,
    ) -> Result<Self, ModelError> {
        let has_decay = plan.get_required_version() > 1 && segment.dimension != 2 * channel_count;
        let code_count = if has_decay { 3 } else { 2 };
        segment.check_length(subject, code_count * channel_count)?;
        Ok(Self {
            code_count,
            decay_unit: segment.get_coordinate_bound() / 2.0,
            min_variance_ratio: plan.min_variance_ratio.unwrap_or(MIN_VARIANCE_RATIO),
        })
    }

    /// Writes the `code_count` codes of one channel.
    pub fn encode_channel(&self, codes: &mut [f32], change: [Moments; 2], is_constant: bool) {
        let [shift, growth] = encode_change(change[0], change[1]);
        match codes {
            [first, _, decay] if is_constant => {
                (*first, *decay) = (shift, growth * self.decay_unit as f32);
            }
            _ => codes[..2].copy_from_slice(&[shift, growth]),
        }
    }

    /// Returns `base` after the change with the mean codes `sums * unit`. Zero codes leave it unchanged.
    pub fn apply_change(&self, base: Moments, sums: &[i32], unit: f64) -> Moments {
        let get_code = |index| sums.get(index).map_or(0.0, |&sum| f64::from(sum) * unit);
        let [shift, growth] = [0, 1].map(get_code).map(expand);
        let decay = (get_code(2) / self.decay_unit).min(0.0);
        // `1 + decay` is at least the share of the banks whose input varied.
        let change = if growth > 0.0 {
            growth / (1.0 + decay).max(1.0 / LINEAR_BOUND)
        } else {
            growth + decay
        };
        let (variance_unit, variance) = (get_variance_unit(base), f64::from(base.variance));
        Moments {
            mean: saturate_to_f32(
                f64::from(base.mean) + shift * compute_mean_unit(variance_unit, growth),
            ),
            variance: saturate_to_f32(
                (variance + change * variance_unit).max(variance * self.min_variance_ratio),
            ),
        }
    }
}

/// Returns the codes of the mean and of the variance.
fn encode_change(base: Moments, trained: Moments) -> [f32; 2] {
    let variance_unit = get_variance_unit(base);
    let growth = (f64::from(trained.variance) - f64::from(base.variance)) / variance_unit;
    let shift =
        (f64::from(trained.mean) - f64::from(base.mean)) / compute_mean_unit(variance_unit, growth);
    [shift, growth].map(|change| compress(change) as f32)
}

fn get_variance_unit(base: Moments) -> f64 {
    f64::from(base.variance).max(MIN_VARIANCE_UNIT)
}

/// The standard deviation of the model. Once the variance grows logarithmically, it is an eighth
/// of the new one, so that the mean of a raw feature arrives in the same round as its variance.
fn compute_mean_unit(variance_unit: f64, growth: f64) -> f64 {
    (variance_unit * (growth / LINEAR_BOUND).max(1.0)).sqrt()
}

fn compress(change: f64) -> f64 {
    if change.abs() <= LINEAR_BOUND {
        return change;
    }
    (LINEAR_BOUND + compute_logarithm(change.abs() / LINEAR_BOUND)).copysign(change)
}

fn expand(code: f64) -> f64 {
    if code.abs() <= LINEAR_BOUND {
        return code;
    }
    (LINEAR_BOUND * compute_power(code.abs().min(CODE_BOUND) - LINEAR_BOUND)).copysign(code)
}
