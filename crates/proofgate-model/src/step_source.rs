//! The optimizer's step of each weight, block by block.
//!
//! The operation order is part of the protocol (`docs/models.md`). Only correctly rounded IEEE 754
//! operations are allowed here: `+`, `-`, `*`, `/`, `sqrt` and conversions. Rust does not fuse them.

use std::mem::take;
use std::ops::Range;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::layout::{Entry, UpdateRule};
use crate::tensor::saturate_to_f32;
use crate::{
    Model, ModelError, Moments, Optimizer, OptimizerState, with_default_float_environment,
};

/// The number of steps that are computed at once. In the block code, they share one unit.
pub(crate) const BLOCK_LENGTH: usize = 64;

/// The number of coordinates that one thread encodes, decodes or applies at a time.
pub(crate) const RANGE_LENGTH: usize = 65_536;

/// Returns the coordinates of range `index` of a flat vector of length `dimension`.
pub(crate) fn get_range(index: usize, dimension: usize) -> Range<usize> {
    index * RANGE_LENGTH..dimension.min((index + 1) * RANGE_LENGTH)
}

/// Lists the trained tensors of `model`, each with its coordinates in the flat vector.
pub(crate) fn list_trained_tensors(model: &Model) -> impl Iterator<Item = (&Entry, Range<usize>)> {
    let entries = model.layout.entries.iter();
    (entries.filter(|entry| entry.update_rule == UpdateRule::Trained)).scan(0, |end, entry| {
        let start = *end;
        *end += entry.range.len() / size_of::<f32>();
        Some((entry, start..*end))
    })
}

/// What turns a round's sums into steps.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StepRule {
    pub optimizer: Optimizer,
    /// Model units per integer step.
    pub scale: f64,
    /// The sum of the participants' weights.
    pub total_weight: u32,
}

impl StepRule {
    pub fn create_source<'a>(
        self,
        moments: [&'a mut [[u8; 4]]; 2],
        remainders: &'a [[u8; 4]],
    ) -> StepSource<'a> {
        StepSource {
            optimizer: self.optimizer,
            unit: self.scale / f64::from(self.total_weight),
            moments,
            remainders,
        }
    }

    /// Returns `model` and `state` after the step, with `statistics` and their `anchors`. `read_range` returns a by-product and the
    /// sums of the [range](get_range) with an index. Ranges are applied in parallel, and their by-products are returned too.
    pub fn apply_sums<T: Send, S: AsRef<[i32]>>(
        self,
        model: &Model,
        state: &OptimizerState,
        [statistics, anchors]: [&[Moments]; 2],
        read_range: impl Fn(usize) -> Result<(T, S), ModelError> + Sync,
    ) -> Result<((Model, OptimizerState), Vec<T>), ModelError> {
        let apply_range =
            |(index, (weights, mut source)): (usize, (&mut [[u8; 4]], StepSource))| {
                let (by_product, sums) = read_range(index)?;
                let blocks =
                    (weights.chunks_mut(BLOCK_LENGTH)).zip(sums.as_ref().chunks(BLOCK_LENGTH));
                with_default_float_environment(|| {
                    for (weights, sums) in blocks {
                        for (weight, step) in weights.iter_mut().zip(source.compute_block(sums)) {
                            update_value(weight, |previous| previous + step);
                        }
                    }
                });
                Ok(by_product)
            };
        let (dimension, mut result) = (model.get_dimension(), Ok(Vec::new()));
        let next =
            state.modify_vectors(self.optimizer, dimension, false, anchors, |moments, _| {
                let mut source = self.create_source(moments, state.get_remainders());
                model.modify_values(|weights, stored_statistics| {
                    let tasks = (weights.chunks_mut(RANGE_LENGTH))
                        .map(|weights| (weights, source.split_off(RANGE_LENGTH)));
                    // A small model never starts a thread pool.
                    result = match tasks.len() {
                        1 => tasks.enumerate().map(apply_range).collect(),
                        _ => (Vec::from_iter(tasks).into_par_iter().enumerate())
                            .map(apply_range)
                            .collect(),
                    };
                    stored_statistics.copy_from_slice(statistics);
                })
            })?;
        result.map(|by_products| (next, by_products))
    }
}

/// The state from which the steps of consecutive weights follow. Each vector is empty, or has one value per weight.
pub(crate) struct StepSource<'a> {
    optimizer: Optimizer,
    /// Converts a sum to the mean update.
    unit: f64,
    /// The optimizer's vectors, which are updated as the steps are computed.
    moments: [&'a mut [[u8; 4]]; 2],
    /// What a previous step in the block code has left unapplied.
    remainders: &'a [[u8; 4]],
}

impl StepSource<'_> {
    /// Removes and returns the first `length` coordinates, or all if there are fewer.
    fn split_off(&mut self, length: usize) -> Self {
        Self {
            optimizer: self.optimizer,
            unit: self.unit,
            moments: (self.moments.each_mut()).map(|values| {
                values
                    .split_off_mut(..length)
                    .unwrap_or_else(|| take(values))
            }),
            remainders: (self.remainders.split_off(..length))
                .unwrap_or_else(|| take(&mut self.remainders)),
        }
    }

    /// Removes the first block and returns its steps for `sums`, padded with zeros.
    #[inline]
    pub fn compute_block(&mut self, sums: &[i32]) -> [f64; BLOCK_LENGTH] {
        let block = self.split_off(BLOCK_LENGTH);
        let [first_moments, second_moments] = block.moments;
        let mut steps = [0.0; BLOCK_LENGTH];
        let means = sums.iter().map(|&sum| f64::from(sum) * block.unit);
        let coordinates = steps.iter_mut().zip(means);
        match block.optimizer {
            Optimizer::FedAvg { learning_rate } => {
                coordinates.for_each(|(step, mean)| *step = learning_rate * mean);
            }
            Optimizer::FedAvgM {
                learning_rate,
                momentum,
            } => {
                for ((step, mean), velocity) in coordinates.zip(first_moments) {
                    let velocity = update_value(velocity, |previous| momentum * previous + mean);
                    *step = learning_rate * velocity;
                }
            }
            Optimizer::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            } => {
                let moments = first_moments.iter_mut().zip(second_moments);
                for ((step, mean), (first, second)) in coordinates.zip(moments) {
                    let first =
                        update_value(first, |previous| beta1 * previous + (1.0 - beta1) * mean);
                    let second = update_value(second, |previous| {
                        beta2 * previous + (1.0 - beta2) * (mean * mean)
                    });
                    *step = (learning_rate * first) / (second.sqrt() + epsilon);
                }
            }
        }
        for (step, &remainder) in steps.iter_mut().zip(block.remainders) {
            *step += f64::from(f32::from_le_bytes(remainder));
        }
        steps
    }
}

/// Replaces a little-endian `f32` with `compute(previous)`, and returns the value as stored.
#[inline]
fn update_value(stored: &mut [u8; 4], compute: impl FnOnce(f64) -> f64) -> f64 {
    let value = saturate_to_f32(compute(f32::from_le_bytes(*stored).into()));
    *stored = value.to_le_bytes();
    value.into()
}
