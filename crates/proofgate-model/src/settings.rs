//! The operator's training settings, and their resolution to integer bounds.
//!
//! The defaults are compared with alternatives in `journal/quantization.md`.

use serde::{Deserialize, Serialize};

use crate::plan::{check_coordinate_steps, check_dimension, check_positive, check_range};
use crate::{MAX_COORDINATE_BOUND, Optimizer, SettingsError, TrainingPlan};

/// `floor(sqrt(2^63))`: the proof requires a squared norm bound below `2^63`.
const MAX_L2_STEPS: f64 = 3_037_000_499.0;

/// A power of two, so that every `i16` times the scale is exact in `f32`.
const INTEGER_BOUNDS_SCALE: f64 = 1.0 / 32768.0;

/// What the operator writes. Bounds apply to one bank's update, in the model's own units.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrainingSettings {
    /// Bound on the L2 norm. Default: `max(1, sqrt(dimension) / 256)`.
    pub l2_bound: Option<f64>,
    /// Bound on each coordinate. Default: up to 32 times `l2_bound / sqrt(dimension)`.
    pub coordinate_bound: Option<f64>,
    /// Bits per signed integer coordinate, 2 to 16. Default: 16. Conflicts with `scale`.
    pub bits: Option<u8>,
    /// Model units per integer step. Default: derived from `coordinate_bound` and `bits`.
    pub scale: Option<f64>,
    /// The server step.
    pub optimizer: OptimizerKind,
    /// Server learning rate. Default: 1, or 0.01 for FedAdam.
    pub learning_rate: Option<f64>,
    /// FedAvgM only. Default: 0.9.
    pub momentum: Option<f64>,
    /// FedAdam only. Default: 0.9.
    pub beta1: Option<f64>,
    /// FedAdam only. Default: 0.99.
    pub beta2: Option<f64>,
    /// FedAdam only. Default: 0.001.
    pub epsilon: Option<f64>,
}

/// Selects a variant of [`Optimizer`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OptimizerKind {
    /// See [`Optimizer::FedAvg`].
    #[default]
    FedAvg,
    /// See [`Optimizer::FedAvgM`].
    FedAvgM,
    /// See [`Optimizer::FedAdam`].
    FedAdam,
}

impl TrainingSettings {
    /// Returns FedAvg settings that resolve to exactly `coordinate_bound` and `l2_bound^2`, at any
    /// dimension, with scale `2^-15`.
    pub fn from_integer_bounds(coordinate_bound: u16, l2_bound: u64) -> Self {
        Self {
            l2_bound: Some(l2_bound as f64 * INTEGER_BOUNDS_SCALE),
            coordinate_bound: Some(f64::from(coordinate_bound) * INTEGER_BOUNDS_SCALE),
            scale: Some(INTEGER_BOUNDS_SCALE),
            ..Self::default()
        }
    }

    /// Applies the defaults and converts the bounds to integers, with the same result on every machine.
    pub fn resolve(&self, dimension: usize) -> Result<TrainingPlan, SettingsError> {
        check_dimension(dimension)?;
        for (parameter, value) in [
            ("l2_bound", self.l2_bound),
            ("coordinate_bound", self.coordinate_bound),
            ("scale", self.scale),
        ] {
            value.map_or(Ok(()), |value| check_positive(parameter, value))?;
        }
        let sqrt_dimension = (dimension as f64).sqrt();
        let l2_bound = self.l2_bound.unwrap_or((sqrt_dimension / 256.0).max(1.0));
        let (coordinate_bound, scale) = self.resolve_grid(l2_bound, sqrt_dimension)?;

        let l2_steps = count_steps(l2_bound, scale);
        check_range(
            "l2_bound / scale",
            l2_steps,
            1.0..=MAX_L2_STEPS,
            "1 to 3037000499 integer steps",
        )?;
        // The square of an integer above 2^26 can be inexact in f64.
        let squared_norm_bound = if l2_steps.fract() == 0.0 {
            (l2_steps as u64).pow(2)
        } else {
            (l2_steps * l2_steps) as u64
        };

        let optimizer = self.resolve_optimizer()?;
        let plan = TrainingPlan {
            dimension,
            coordinate_bound,
            squared_norm_bound,
            scale,
            optimizer,
        };
        plan.validate()?;
        Ok(plan)
    }

    /// Returns the integer coordinate bound and the scale.
    fn resolve_grid(
        &self,
        l2_bound: f64,
        sqrt_dimension: f64,
    ) -> Result<(u16, f64), SettingsError> {
        let max_steps = match (self.bits, self.scale) {
            (Some(_), Some(_)) => return Err(SettingsError::BitsAndScale),
            (Some(bits), None) => {
                check_range("bits", bits.into(), 2.0..=16.0, "2 to 16")?;
                (1 << (bits - 1)) - 1
            }
            (None, _) => MAX_COORDINATE_BOUND,
        };
        // A coordinate can reach `peak_ratio` times the RMS coordinate of an update at the L2 bound.
        // Below 8 bits the ratio decreases, so that the RMS coordinate remains about 4 steps.
        let peak_ratio = (f64::from(max_steps + 1) / 4.0).clamp(1.0, 32.0);
        let default_bound = l2_bound * (peak_ratio / sqrt_dimension).min(1.0);
        let Some(scale) = self.scale else {
            return Ok((
                max_steps,
                self.coordinate_bound.unwrap_or(default_bound) / f64::from(max_steps),
            ));
        };
        let step_count = match self.coordinate_bound {
            Some(bound) => count_steps(bound, scale).floor(),
            None => count_steps(default_bound, scale)
                .floor()
                .clamp(1.0, max_steps.into()),
        };
        check_coordinate_steps(step_count)?;
        Ok((step_count as u16, scale))
    }

    fn resolve_optimizer(&self) -> Result<Optimizer, SettingsError> {
        use OptimizerKind::{FedAdam, FedAvg, FedAvgM};
        for (parameter, value, kind, optimizer) in [
            ("momentum", self.momentum, FedAvgM, "fedavgm"),
            ("beta1", self.beta1, FedAdam, "fedadam"),
            ("beta2", self.beta2, FedAdam, "fedadam"),
            ("epsilon", self.epsilon, FedAdam, "fedadam"),
        ] {
            if value.is_some() && kind != self.optimizer {
                return Err(SettingsError::UnusedParameter {
                    parameter,
                    optimizer,
                });
            }
        }
        Ok(match self.optimizer {
            FedAvg => Optimizer::FedAvg {
                learning_rate: self.learning_rate.unwrap_or(1.0),
            },
            FedAvgM => Optimizer::FedAvgM {
                learning_rate: self.learning_rate.unwrap_or(1.0),
                momentum: self.momentum.unwrap_or(0.9),
            },
            FedAdam => Optimizer::FedAdam {
                learning_rate: self.learning_rate.unwrap_or(0.01),
                beta1: self.beta1.unwrap_or(0.9),
                beta2: self.beta2.unwrap_or(0.99),
                epsilon: self.epsilon.unwrap_or(0.001),
            },
        })
    }
}

/// Returns `bound / scale`. A quotient within rounding error of an integer is that integer, so
/// that `0.3 / 0.1` is 3 steps.
fn count_steps(bound: f64, scale: f64) -> f64 {
    let quotient = bound / scale;
    let nearest = quotient.round();
    if (quotient - nearest).abs() <= quotient * 1e-14 {
        nearest
    } else {
        quotient
    }
}
