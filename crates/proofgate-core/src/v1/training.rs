//! The training settings, and the plan that they resolve to.

use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};

use super::Rejection;

const MAX_L2_STEPS: f64 = 3_037_000_499.0;
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrainingSettings {
    pub l2_bound: Option<f64>,
    pub coordinate_bound: Option<f64>,
    pub bits: Option<u8>,
    pub scale: Option<f64>,
    pub optimizer: OptimizerKind,
    pub learning_rate: Option<f64>,
    pub momentum: Option<f64>,
    pub beta1: Option<f64>,
    pub beta2: Option<f64>,
    pub epsilon: Option<f64>,
}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OptimizerKind {
    #[default]
    FedAvg,
    FedAvgM,
    FedAdam,
}

impl TrainingSettings {
    pub(super) fn resolve(&self, dimension: usize) -> Result<TrainingPlan, Rejection> {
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
    fn resolve_grid(&self, l2_bound: f64, sqrt_dimension: f64) -> Result<(u16, f64), Rejection> {
        let max_steps = match (self.bits, self.scale) {
            (Some(_), Some(_)) => {
                return Err("bits and scale are both set, expected at most one of them".into());
            }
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

    fn resolve_optimizer(&self) -> Result<Optimizer, Rejection> {
        use OptimizerKind::{FedAdam, FedAvg, FedAvgM};
        for (parameter, value, kind, optimizer) in [
            ("momentum", self.momentum, FedAvgM, "fedavgm"),
            ("beta1", self.beta1, FedAdam, "fedadam"),
            ("beta2", self.beta2, FedAdam, "fedadam"),
            ("epsilon", self.epsilon, FedAdam, "fedadam"),
        ] {
            if value.is_some() && kind != self.optimizer {
                return Err(format!(
                    "{parameter} is set, but it applies only to optimizer = {optimizer:?}"
                )
                .into());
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
fn count_steps(bound: f64, scale: f64) -> f64 {
    let quotient = bound / scale;
    let nearest = quotient.round();
    if (quotient - nearest).abs() <= quotient * 1e-14 {
        nearest
    } else {
        quotient
    }
}

const MAX_DIMENSION: usize = 1 << 23;
const MAX_COORDINATE_BOUND: u16 = i16::MAX as u16;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrainingPlan {
    pub dimension: usize,
    pub coordinate_bound: u16,
    pub squared_norm_bound: u64,
    pub scale: f64,
    pub optimizer: Optimizer,
}
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Optimizer {
    FedAvg {
        learning_rate: f64,
    },
    FedAvgM {
        learning_rate: f64,
        momentum: f64,
    },
    FedAdam {
        learning_rate: f64,
        beta1: f64,
        beta2: f64,
        epsilon: f64,
    },
}

impl TrainingPlan {
    pub(super) fn validate(&self) -> Result<(), Rejection> {
        check_dimension(self.dimension)?;
        check_coordinate_steps(self.coordinate_bound.into())?;
        check_positive("scale", self.scale)?;
        match self.optimizer {
            Optimizer::FedAvg { learning_rate } => check_positive("learning_rate", learning_rate),
            Optimizer::FedAvgM {
                learning_rate,
                momentum,
            } => {
                check_positive("learning_rate", learning_rate)?;
                check_decay("momentum", momentum)
            }
            Optimizer::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            } => {
                check_positive("learning_rate", learning_rate)?;
                check_decay("beta1", beta1)?;
                check_decay("beta2", beta2)?;
                check_positive("epsilon", epsilon)
            }
        }
    }
}

fn check_dimension(dimension: usize) -> Result<(), Rejection> {
    if !(1..=MAX_DIMENSION).contains(&dimension) {
        return Err(format!(
            "the model has {dimension} trained coordinates, expected 1 to {MAX_DIMENSION}"
        )
        .into());
    }
    Ok(())
}

fn check_coordinate_steps(step_count: f64) -> Result<(), Rejection> {
    let range = 1.0..=f64::from(MAX_COORDINATE_BOUND);
    check_range(
        "coordinate_bound / scale",
        step_count,
        range,
        "1 to 32767 integer steps",
    )
}

fn check_positive(parameter: &'static str, value: f64) -> Result<(), Rejection> {
    check_range(
        parameter,
        value,
        1e-30..=1e30,
        "a positive number from 1e-30 to 1e30",
    )
}

fn check_decay(parameter: &'static str, value: f64) -> Result<(), Rejection> {
    check_range(parameter, value, 0.0..1.0, "at least 0 and less than 1")
}
fn check_range(
    parameter: &'static str,
    value: f64,
    range: impl RangeBounds<f64>,
    expected: &'static str,
) -> Result<(), Rejection> {
    if !range.contains(&value) {
        return Err(format!("{parameter} is {value:?}, expected {expected}").into());
    }
    Ok(())
}
