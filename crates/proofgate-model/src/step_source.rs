//! The optimizer's step of each weight, block by block.
//!
//! The operation order is part of the protocol (`docs/models.md`). Only correctly rounded IEEE 754
//! operations are allowed here: `+`, `-`, `*`, `/`, `sqrt` and conversions. Rust does not fuse them.

use std::mem::take;

use crate::Optimizer;
use crate::tensor::saturate_to_f32;

/// The number of coordinates that share one scale in a compact step.
pub(crate) const BLOCK_LENGTH: usize = 64;

/// The inputs of the steps of consecutive weights. Each vector is empty or as long as `sums`.
pub(crate) struct StepSource<'a> {
    pub optimizer: Optimizer,
    /// Converts a sum to the mean update.
    pub unit: f64,
    pub sums: &'a [i32],
    /// The optimizer's vectors, which are updated as the steps are computed.
    pub moments: [&'a mut [[u8; 4]]; 2],
    /// What the previous compact step has left unapplied.
    pub remainders: &'a [[u8; 4]],
}

impl StepSource<'_> {
    /// Removes and returns the first `length` coordinates, or all if there are fewer.
    pub fn split_off(&mut self, length: usize) -> Self {
        fn split_front<'a, T>(values: &mut &'a [T], length: usize) -> &'a [T] {
            values.split_off(..length).unwrap_or_else(|| take(values))
        }
        Self {
            optimizer: self.optimizer,
            unit: self.unit,
            sums: split_front(&mut self.sums, length),
            moments: (self.moments.each_mut()).map(|values| {
                values
                    .split_off_mut(..length)
                    .unwrap_or_else(|| take(values))
            }),
            remainders: split_front(&mut self.remainders, length),
        }
    }

    /// Removes the first block and returns its steps, padded with zeros.
    #[inline]
    pub fn compute_block(&mut self) -> [f64; BLOCK_LENGTH] {
        let block = self.split_off(BLOCK_LENGTH);
        let [first_moments, second_moments] = block.moments;
        let mut steps = [0.0; BLOCK_LENGTH];
        let means = block.sums.iter().map(|&sum| f64::from(sum) * block.unit);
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
pub(crate) fn update_value(stored: &mut [u8; 4], compute: impl FnOnce(f64) -> f64) -> f64 {
    let value = saturate_to_f32(compute(f32::from_le_bytes(*stored).into()));
    *stored = value.to_le_bytes();
    value.into()
}
