//! Finds the channels of a layer whose input was constant at a bank, for version 2 of the rules.
//!
//! Such a channel keeps the least fraction of its variance that the layer's momentum allows. No
//! tensor states that fraction, so it is inferred. `journal/training-rules.md` has the alternatives.

use crate::tensor::round_to_dtype;
use crate::{Dtype, Moments};

/// The defaults of PyTorch and Keras, then other common weights of a batch in a running average.
const MOMENTA: [f64; 9] = [0.1, 0.01, 0.001, 0.003, 0.03, 0.05, 0.2, 0.3, 0.5];

/// The error of a running average in `f32`, as a fraction of its initial value.
const DECAY_TOLERANCE: f64 = 3e-7;

/// A tenth of the least default epsilon of a layer. An average in `f16` stops falling below it.
const NEGLIGIBLE_VARIANCE: f32 = 1e-6;

/// Returns one flag per pair of the model's and the bank's statistics. The bank stored them as `dtype`.
///
/// A variance that is below the precision of the running average counts as constant too.
pub(crate) fn find_constant_inputs(channels: &[[Moments; 2]], dtype: Dtype) -> Vec<bool> {
    let min_ratio = channels.iter().map(compute_ratio).fold(1.0, f64::min);
    let is_minimal = |ratio: f64| (ratio - min_ratio).abs() <= DECAY_TOLERANCE;
    let minimal =
        Vec::from_iter((channels.iter()).filter(|channel| is_minimal(compute_ratio(channel))));
    // With any momentum, two different variances share the fraction, or a mean falls by it too.
    let is_min_ratio_confirmed = minimal.len() < channels.len()
        && minimal.iter().any(|[base, trained]| {
            base.variance != minimal[0][0].variance
                || is_minimal(f64::from(trained.mean) / f64::from(base.mean))
        });
    let is_constant = |channel: &[Moments; 2]| {
        let ratio = compute_ratio(channel);
        let is_decay = |&momentum| matches_decay(channel, momentum, dtype);
        ratio < 1.0
            && (ratio <= DECAY_TOLERANCE
                || channel[1].variance <= NEGLIGIBLE_VARIANCE
                || is_min_ratio_confirmed && is_minimal(ratio)
                // Rounding at each step spreads the ratios of constant inputs by a few percent.
                || ratio <= 1.1 * min_ratio && MOMENTA.iter().any(is_decay))
    };
    channels.iter().map(is_constant).collect()
}

fn compute_ratio([base, trained]: &[Moments; 2]) -> f64 {
    f64::from(trained.variance) / f64::from(base.variance)
}

/// Returns whether a whole number of batches with a variance of 0 gives the bank's variance.
fn matches_decay(channel: &[Moments; 2], momentum: f64, dtype: Dtype) -> bool {
    let round_value = |value: f64| f64::from(round_to_dtype(value as f32, dtype));
    let [base, trained] = channel.map(|moments| f64::from(moments.variance));
    let matches_retention = |retention: f64| {
        let step_count = (compute_ratio(channel).ln() / retention.ln()).round();
        let tolerance = (step_count + 4.0) * f64::from(f32::EPSILON) / 2.0;
        // At such a precision, most values would match some number of batches.
        if tolerance > momentum / 16.0 || round_value(1.0 + momentum / 16.0) == 1.0 {
            return false;
        }
        let start = round_value(base);
        [
            (0..step_count as u32).fold(start, |value, _| round_value(value * retention)),
            // The layer had `f32` statistics, which were converted for loading or after training.
            round_value(start * retention.powf(step_count)),
            round_value(base * retention.powf(step_count)),
        ]
        .iter()
        .any(|expected| (trained - expected).abs() <= tolerance * expected)
    };
    // On a CPU, PyTorch rounds the retention to the dtype too.
    matches_retention(1.0 - momentum) || matches_retention(round_value(1.0 - momentum))
}
