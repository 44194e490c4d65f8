//! Clipping and unbiased stochastic rounding to integers that satisfy both bounds of a plan.
//!
//! Rounding increases the norm, so the update is first multiplied by a factor that leaves headroom.
//! The factor is computed from the update and not from the random bits, which keeps the rounding
//! unbiased. `journal/quantization.md` compares the alternatives.

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::{ModelError, SegmentPlan, TrainingPlan};

/// Headroom, in standard deviations of the rounded squared norm.
const HEADROOM_DEVIATIONS: f64 = 5.0;

/// Extra relative reduction of the factor in the first iteration. It doubles in each iteration.
const INITIAL_MARGIN: f64 = 1.0 / 65536.0;

/// Adding and subtracting this rounds a small non-negative `f64` to an integer, without the
/// library call that `f64::round` needs on baseline x86-64.
const INTEGER_OFFSET: f64 = (1u64 << 52) as f64;

/// Adding this to a value in the `i16` range leaves it in the low 48 bits of the mantissa, as a
/// two's complement fixed-point number with 32 fractional bits.
const FIXED_POINT_OFFSET: f64 = (3u32 << 19) as f64;

/// Coordinates per request to the random generator.
const BLOCK_LENGTH: usize = 1024;

/// Independent accumulators per sum, which lets the compiler vectorize it.
const LANE_COUNT: usize = 4;

/// An integer update that satisfies both bounds of its plan.
#[derive(Clone, Debug, PartialEq)]
pub struct QuantizedUpdate {
    /// The update, in steps of the plan's scale.
    pub values: Vec<i16>,
    /// How the update was changed before rounding.
    pub clipping: ClipReport,
}

/// How an update was changed to satisfy the bounds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClipReport {
    /// L2 norm before clipping, in model units.
    pub original_l2_norm: f64,
    /// Factor from 0 to 1 that was applied to every coordinate, including the rounding headroom.
    pub l2_scale_factor: f64,
    /// Number of coordinates that exceeded the coordinate bound after the factor was applied.
    pub clipped_coordinate_count: usize,
    /// Whether a bound changed the running statistics. The other fields describe the weights.
    #[serde(default)]
    pub are_statistics_clipped: bool,
}

impl ClipReport {
    /// Returns true if a bound changed the weights or the running statistics.
    pub fn is_clipped(&self) -> bool {
        self.are_weights_clipped() || self.are_statistics_clipped
    }

    /// Returns true if either bound changed the weights.
    pub fn are_weights_clipped(&self) -> bool {
        self.l2_scale_factor < 1.0 || self.clipped_coordinate_count > 0
    }
}

/// Scales the weights in `update` to the L2 bound, clamps each coordinate, and rounds stochastically.
///
/// The result always satisfies both integer bounds. Multiples of a power-of-two scale that already
/// satisfy them are converted exactly.
pub fn quantize(
    plan: &TrainingPlan,
    update: &[f32],
    rng: &mut impl Rng,
) -> Result<QuantizedUpdate, ModelError> {
    plan.validate()?;
    quantize_segment(&plan.get_weights(), update, &mut |bytes| {
        rng.fill_bytes(bytes)
    })
}

/// Not generic, so that the loops are compiled once, with this crate's optimization level.
pub(crate) fn quantize_segment(
    plan: &SegmentPlan,
    update: &[f32],
    fill_random: &mut dyn FnMut(&mut [u8]),
) -> Result<QuantizedUpdate, ModelError> {
    plan.check_length("update", update.len())?;
    let original_l2_norm = compute_l2_norm(update)?;
    let coordinate_bound = f64::from(plan.coordinate_bound);
    let squared_norm_bound = plan.squared_norm_bound as f64;
    let l2_bound = plan.get_l2_bound();

    let mut factor = if original_l2_norm > l2_bound {
        l2_bound / original_l2_norm
    } else {
        1.0
    };
    let mut margin = INITIAL_MARGIN;
    // After 17 iterations the margin is 1 and the factor is 0, which satisfies every plan.
    loop {
        let multiplier = factor / plan.scale;
        // Rounding moves each coordinate by less than 1. If even that fits, no prediction is needed.
        let mut squared_norm =
            (original_l2_norm * multiplier + (update.len() as f64).sqrt()).powi(2);
        if squared_norm > squared_norm_bound {
            squared_norm = predict_squared_norm(update, multiplier, coordinate_bound);
        }
        if squared_norm <= squared_norm_bound {
            let (values, clipped_coordinate_count) =
                round_update(update, multiplier, coordinate_bound, fill_random);
            let exact_squared_norm: u64 = values
                .iter()
                .map(|&value| i32::from(value).pow(2) as u64)
                .sum();
            if exact_squared_norm <= plan.squared_norm_bound {
                let clipping = ClipReport {
                    original_l2_norm,
                    l2_scale_factor: factor,
                    clipped_coordinate_count,
                    are_statistics_clipped: false,
                };
                return Ok(QuantizedUpdate { values, clipping });
            }
            squared_norm = exact_squared_norm as f64;
        }
        // No square root: for coordinates below one step, the squared norm is linear in the factor.
        factor *= squared_norm_bound / squared_norm * (1.0 - margin);
        margin *= 2.0;
    }
}

/// Fails if a coordinate is not finite. The sum of squared finite `f32` values cannot overflow `f64`.
fn compute_l2_norm(update: &[f32]) -> Result<f64, ModelError> {
    let [squared_norm] = sum_terms(update, |value| [value * value]);
    if !squared_norm.is_finite()
        && let Some(index) = update.iter().position(|value| !value.is_finite())
    {
        return Err(ModelError::NonFiniteUpdate {
            index,
            value: update[index],
        });
    }
    Ok(squared_norm.sqrt())
}

/// Returns a value that the squared norm of [`round_update`] rarely exceeds: the smaller of its
/// maximum, and its mean plus [`HEADROOM_DEVIATIONS`] standard deviations.
fn predict_squared_norm(update: &[f32], multiplier: f64, coordinate_bound: f64) -> f64 {
    let [mean, variance, maximum] = sum_terms(update, |value| {
        let magnitude = (value * multiplier).abs();
        let magnitude = if magnitude < coordinate_bound {
            magnitude
        } else {
            coordinate_bound
        };
        let nearest = (magnitude + INTEGER_OFFSET) - INTEGER_OFFSET;
        let ceiling = nearest + if nearest < magnitude { 1.0 } else { 0.0 };
        let floor_probability = ceiling - magnitude;
        let square_difference = 2.0 * ceiling - 1.0;
        let mean_decrease = floor_probability * square_difference;
        let maximum = ceiling * ceiling;
        [
            maximum - mean_decrease,
            mean_decrease * (square_difference - mean_decrease),
            maximum,
        ]
    });
    maximum.min(mean + HEADROOM_DEVIATIONS * variance.sqrt())
}

/// Returns `floor(clamp(value * multiplier) + uniform[0, 1))` for each value, and the number of
/// clamped values.
fn round_update(
    update: &[f32],
    multiplier: f64,
    coordinate_bound: f64,
    fill_random: &mut dyn FnMut(&mut [u8]),
) -> (Vec<i16>, usize) {
    let mut values = vec![0; update.len()];
    let mut clipped_count = 0;
    let mut random_block = [[0u8; 2]; BLOCK_LENGTH + 1];
    for (inputs, outputs) in update
        .chunks(BLOCK_LENGTH)
        .zip(values.chunks_mut(BLOCK_LENGTH))
    {
        fill_random(random_block[..=inputs.len()].as_flattened_mut());
        // A block shares the low 16 random bits. Each offset is still uniform over 32 bits.
        let low_bits = u64::from(u16::from_le_bytes(random_block[inputs.len()]));
        for ((&input, output), &random) in inputs.iter().zip(outputs).zip(&random_block) {
            let scaled = f64::from(input) * multiplier;
            let clamped = scaled.clamp(-coordinate_bound, coordinate_bound);
            clipped_count += usize::from(clamped != scaled);
            let fixed_point = (clamped + FIXED_POINT_OFFSET).to_bits();
            let offset = u64::from(u16::from_le_bytes(random)) << 16 | low_bits;
            *output = ((fixed_point + offset) >> 32) as i16;
        }
    }
    (values, clipped_count)
}

/// Sums each of the `COUNT` terms over all coordinates. The terms of 0 must be 0.
#[inline(always)]
fn sum_terms<const COUNT: usize>(
    update: &[f32],
    compute_terms: impl Fn(f64) -> [f64; COUNT],
) -> [f64; COUNT] {
    let (groups, remainder) = update.as_chunks::<LANE_COUNT>();
    let mut padded_remainder = [0.0; LANE_COUNT];
    padded_remainder[..remainder.len()].copy_from_slice(remainder);
    let mut sums = [[0.0; LANE_COUNT]; COUNT];
    for part in [groups, &[padded_remainder]] {
        for group in part {
            for (lane, &value) in group.iter().enumerate() {
                for (sum, term) in sums.iter_mut().zip(compute_terms(value.into())) {
                    sum[lane] += term;
                }
            }
        }
    }
    sums.map(|lanes| lanes.iter().sum())
}
