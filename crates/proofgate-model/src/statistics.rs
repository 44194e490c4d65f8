//! The statistics segment: the change of each running mean and variance, as two unit-free codes.
//!
//! A mean changes in standard deviations, and a variance in multiples of itself. A code is linear
//! up to 64, so that the mean of the codes gives the arithmetic mean of the statistics. It is
//! logarithmic beyond, so that one round can cross 21 orders of magnitude.
//! `journal/statistics-encoding.md` compares the alternatives.

use crate::Moments;
use crate::log_scale::{compute_logarithm, compute_power};
use crate::tensor::saturate_to_f32;

/// The largest absolute value of a code.
pub(crate) const CODE_BOUND: f64 = 128.0;

const LINEAR_BOUND: f64 = 64.0;

/// The unit for a variance that has decayed to nothing. It is far below any layer's epsilon.
const MIN_VARIANCE_UNIT: f64 = 1.0 / (1u32 << 30) as f64;

/// A variance keeps at least this fraction in any round, so that rounding cannot make it negative.
pub(crate) const MIN_VARIANCE_RATIO: f64 = 1.0 / 256.0;

/// The error of a running average in `f32`, as a fraction of its initial value.
const DECAY_TOLERANCE: f64 = 3e-7;

/// Keeps the model's variance in those `channels` of one layer whose input was constant at this bank.
///
/// The few banks that have a rare feature are clipped, so the others would take its variance to 0.
/// A constant input leaves the least fraction of the variance that the layer's momentum allows. The
/// fraction is recognized if two different variances share it, or if a mean fell by it too.
pub(crate) fn skip_constant_channels(channels: &mut [[Moments; 2]]) {
    let compute_ratio =
        |[base, trained]: &[Moments; 2]| f64::from(trained.variance) / f64::from(base.variance);
    let min_ratio = channels.iter().map(compute_ratio).fold(1.0, f64::min);
    let is_minimal = |ratio: f64| (ratio - min_ratio).abs() <= DECAY_TOLERANCE;
    let channel_count = channels.len();
    let constant = Vec::from_iter(
        channels
            .iter_mut()
            .filter(|channel| is_minimal(compute_ratio(channel))),
    );
    let is_recognized = constant.iter().any(|[base, trained]| {
        base.variance != constant[0][0].variance
            || is_minimal(f64::from(trained.mean) / f64::from(base.mean))
    });
    if is_recognized && constant.len() < channel_count {
        constant
            .into_iter()
            .for_each(|[base, trained]| trained.variance = base.variance);
    }
}

/// Returns the codes of the mean and of the variance.
pub(crate) fn encode_change(base: Moments, trained: Moments) -> [f32; 2] {
    let variance_unit = get_variance_unit(base);
    let growth = (f64::from(trained.variance) - f64::from(base.variance)) / variance_unit;
    let shift =
        (f64::from(trained.mean) - f64::from(base.mean)) / compute_mean_unit(variance_unit, growth);
    [shift, growth].map(|change| compress(change) as f32)
}

/// Returns `base` after the change with these codes. Zero codes leave it unchanged.
pub(crate) fn apply_change(base: Moments, codes: [f64; 2], min_variance_ratio: f64) -> Moments {
    let [shift, growth] = codes.map(expand);
    let (variance_unit, variance) = (get_variance_unit(base), f64::from(base.variance));
    Moments {
        mean: saturate_to_f32(
            f64::from(base.mean) + shift * compute_mean_unit(variance_unit, growth),
        ),
        variance: saturate_to_f32(
            (variance + growth * variance_unit).max(variance * min_variance_ratio),
        ),
    }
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
