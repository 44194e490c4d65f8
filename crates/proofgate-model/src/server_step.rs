//! Derives the next model from the integer sum of a round.
//!
//! The operation order is part of the protocol (`docs/models.md`). Only correctly rounded IEEE 754
//! operations are allowed here: `+`, `-`, `*`, `/`, `sqrt` and conversions. Rust does not fuse them.

use crate::statistics::apply_change;
use crate::tensor::saturate_to_f32;
use crate::{Model, ModelError, Moments, Optimizer, OptimizerState, TrainingPlan};

/// Applies the mean of `participant_count` equally weighted updates, whose integer sum is `sum`.
/// The weights take the step of the optimizer, and the statistics the plain mean.
///
/// The result has the same bytes on every machine, and is always finite. `state` is ignored if a
/// different kind of optimizer produced it.
pub fn apply_aggregate(
    model: &Model,
    state: &OptimizerState,
    plan: &TrainingPlan,
    sum: &[i32],
    participant_count: u32,
) -> Result<(Model, OptimizerState), ModelError> {
    let [sum, statistics_sum, _] = plan.split_sum(sum, participant_count)?;
    plan.get_weights()
        .check_length("model", model.get_dimension())?;
    let mut statistics = model.get_statistics();
    if let Some(segment) = &plan.statistics {
        segment.check_length("the model's statistics", 2 * statistics.len())?;
        let unit = segment.scale / f64::from(participant_count);
        for (moments, sums) in statistics.iter_mut().zip(statistics_sum.as_chunks().0) {
            *moments = apply_change(*moments, sums.map(|sum| f64::from(sum) * unit));
        }
    }

    let unit = plan.scale / f64::from(participant_count);
    let means = sum.iter().map(|&value| f64::from(value) * unit);
    match plan.optimizer {
        Optimizer::FedAvg { learning_rate } => Ok((
            add_steps(model, &statistics, means.map(|mean| learning_rate * mean)),
            OptimizerState::default(),
        )),
        Optimizer::FedAvgM {
            learning_rate,
            momentum,
        } => state.modify_vectors(1, plan.dimension, |velocities| {
            let steps = means.zip(velocities).map(|(mean, velocity)| {
                learning_rate * update_value(velocity, |previous| momentum * previous + mean)
            });
            add_steps(model, &statistics, steps)
        }),
        Optimizer::FedAdam {
            learning_rate,
            beta1,
            beta2,
            epsilon,
        } => state.modify_vectors(2, plan.dimension, |moments| {
            let (first_moments, second_moments) = moments.split_at_mut(plan.dimension);
            let steps =
                means
                    .zip(first_moments)
                    .zip(second_moments)
                    .map(|((mean, first), second)| {
                        let first =
                            update_value(first, |previous| beta1 * previous + (1.0 - beta1) * mean);
                        let second = update_value(second, |previous| {
                            beta2 * previous + (1.0 - beta2) * (mean * mean)
                        });
                        (learning_rate * first) / (second.sqrt() + epsilon)
                    });
            add_steps(model, &statistics, steps)
        }),
    }
}

fn add_steps(model: &Model, statistics: &[Moments], steps: impl Iterator<Item = f64>) -> Model {
    model.modify_values(|weights, stored_statistics| {
        for (weight, step) in weights.iter_mut().zip(steps) {
            update_value(weight, |previous| previous + step);
        }
        stored_statistics.copy_from_slice(statistics);
    })
}

/// Replaces a little-endian `f32` with `compute(previous)`, and returns the value as stored.
#[inline]
fn update_value(stored: &mut [u8; 4], compute: impl FnOnce(f64) -> f64) -> f64 {
    let value = saturate_to_f32(compute(f32::from_le_bytes(*stored).into()));
    *stored = value.to_le_bytes();
    value.into()
}
