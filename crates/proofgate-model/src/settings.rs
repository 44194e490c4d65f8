//! The operator's training settings, and their resolution to integer bounds.
//!
//! The defaults are compared with alternatives in `journal/quantization.md`,
//! `journal/adaptive-bound.md` and `journal/training-rules.md`.

mod statistics;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::plan::{check_coordinate_steps, check_dimension, check_positive, check_range};
use crate::profile::{AdaptiveBound, INITIAL_BOUND_FRACTION, WARM_UP_ROUND_COUNT, clamp_bound};
use crate::resolution::{Resolution, compute_max_auxiliary_steps};
use crate::{
    GainRule, MAX_COORDINATE_BOUND, Metric, Optimizer, ReportPlan, RiseLimit, SettingsError,
    StepBits, TrainingPlan, UpdateProfile,
};

/// The latest version of the training rules. Releases 0.2, 0.3 and 0.4 have versions 1, 2 and 3.
pub const RULES_VERSION: u32 = 4;

/// The largest model that comes with its certificate, and so gains nothing from a compact step.
pub const MAX_INLINE_MODEL_BYTES: usize = 64 * 1_024;

/// `floor(sqrt(2^63))`: the proof requires a squared norm bound below `2^63`.
const MAX_L2_STEPS: f64 = 3_037_000_499.0;

/// A power of two, so that every `i16` times the scale is exact in `f32`.
const INTEGER_BOUNDS_SCALE: f64 = 1.0 / 32768.0;

const DEFAULT_MIN_L2_BOUND: f64 = 1e-4;
const DEFAULT_MAX_L2_BOUND: f64 = 1e4;
const DEFAULT_L2_MULTIPLE: f64 = 1.5;

/// The default size budget of the compact step. Versions 1 and 3 of the rules default to the exact step.
pub const DEFAULT_STEP_BITS: u8 = 4;

/// Metrics keep a resolution of 1/8190 of their range when the weights have few bits, up to 17,480 banks.
const MIN_REPORT_BOUND: u16 = 4095;

/// What the operator writes. Bounds apply to one bank's update, in the model's own units.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct TrainingSettings {
    /// A fixed bound on the L2 norm. By default, the bound follows the median norm.
    pub l2_bound: Option<f64>,
    /// The multiple of the median norm that the bound follows, 1 to 1000. Default: 1.5, times
    /// the step gain in a round with weights.
    pub l2_multiple: Option<f64>,
    /// The floor of that bound. Default: 0.0001.
    pub min_l2_bound: Option<f64>,
    /// The ceiling of that bound. Default: 10,000.
    pub max_l2_bound: Option<f64>,
    /// Bound on each coordinate. Default: the L2 bound, or less for a large roster and in
    /// the first round of an adaptive bound.
    pub coordinate_bound: Option<f64>,
    /// Bits per signed integer coordinate, 2 to 16. Default: 16, or fewer for over 256 banks. It is
    /// raised as far as sparse and dense updates need. Conflicts with `scale`.
    pub bits: Option<u8>,
    /// Model units per integer step. Default: derived from `coordinate_bound` and `bits`.
    pub scale: Option<f64>,
    /// The server step. Default: FedAvgM.
    pub optimizer: OptimizerKind,
    /// Server learning rate. Default: 1, or the step gain in a round with weights; 0.01 for FedAdam.
    pub learning_rate: Option<f64>,
    /// FedAvgM only. Default: 0.5 from round 4 on, and 0 before.
    pub momentum: Option<f64>,
    /// FedAdam only. Default: 0.9.
    pub beta1: Option<f64>,
    /// FedAdam only. Default: 0.99.
    pub beta2: Option<f64>,
    /// FedAdam only. Default: 0.001.
    pub epsilon: Option<f64>,
    /// The size budget of the compact step, 2 to 8 bits per coordinate, or the exact step. Default: 4
    /// bits, unless the model comes with its certificate.
    pub step_bits: Option<StepBits>,
    /// A fixed bound on the L2 norm of the codes of the running statistics. By default, the bounds
    /// follow the median of the banks' largest codes.
    pub statistics_bound: Option<f64>,
    /// Whether submissions carry a report. Default: true. `false` saves its proof, needs a fixed
    /// `l2_bound` and no `metrics`, and hides the share of clipped banks. A model with running
    /// statistics keeps the report unless `statistics_bound` is fixed too.
    pub report: Option<bool>,
    /// The minimum and the maximum of each metric that banks may report, by name.
    pub metrics: BTreeMap<String, [f64; 2]>,
    /// For some of `metrics`, the fall below the model's best mean from which an alarm is raised.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub alarm_on_fall: BTreeMap<String, f64>,
    /// The same for the rise of a metric that should be small.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub alarm_on_rise: BTreeMap<String, f64>,
    /// The version of the rules that turn settings into plans. Default: [`RULES_VERSION`]. It is
    /// `None` in the settings of release 0.2, which means version 1 until the operator's next order.
    pub version: Option<u32>,
}

impl Default for TrainingSettings {
    fn default() -> Self {
        Self {
            optimizer: OptimizerKind::FedAvgM,
            version: Some(RULES_VERSION),
            ..Self::UNVERSIONED
        }
    }
}

/// What a round's plan depends on besides the settings. All of it is signed.
#[derive(Clone, Copy, Debug)]
pub struct PlanInputs {
    /// The number of the round among those of its model, from 1. Version 3 omits aborted rounds.
    pub round: u64,
    /// The number of enrolled banks.
    pub bank_count: u32,
    /// The number of trained coordinates.
    pub dimension: usize,
    /// The length of the model file in bytes.
    pub model_length: u64,
    /// The norms in the latest published round.
    pub profile: UpdateProfile,
    /// In a round with weights, the [gain](GainRule::compute_gain) of those norms. Otherwise 1.
    pub step_gain: f64,
}

impl PlanInputs {
    /// Returns the inputs of round 1, for one bank and a model of trained coordinates alone.
    pub fn new(dimension: usize) -> Self {
        Self {
            round: 1,
            bank_count: 1,
            dimension,
            model_length: dimension.saturating_mul(size_of::<f32>()) as u64,
            profile: UpdateProfile::EMPTY,
            step_gain: 1.0,
        }
    }
}

/// Selects a variant of [`Optimizer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OptimizerKind {
    /// See [`Optimizer::FedAvg`].
    FedAvg,
    /// See [`Optimizer::FedAvgM`].
    FedAvgM,
    /// See [`Optimizer::FedAdam`].
    FedAdam,
}

impl TrainingSettings {
    /// The defaults of release 0.2. Every replicated state starts with them.
    pub const UNVERSIONED: Self = Self {
        l2_bound: None,
        l2_multiple: None,
        min_l2_bound: None,
        max_l2_bound: None,
        coordinate_bound: None,
        bits: None,
        scale: None,
        optimizer: OptimizerKind::FedAvg,
        learning_rate: None,
        momentum: None,
        beta1: None,
        beta2: None,
        epsilon: None,
        step_bits: None,
        statistics_bound: None,
        report: None,
        metrics: BTreeMap::new(),
        alarm_on_fall: BTreeMap::new(),
        alarm_on_rise: BTreeMap::new(),
        version: None,
    };

    /// Returns FedAvg settings that resolve to exactly `coordinate_bound` and `l2_bound^2`, at any
    /// dimension, with scale `2^-15`, the exact step and no report.
    pub fn from_integer_bounds(coordinate_bound: u16, l2_bound: u64) -> Self {
        Self {
            l2_bound: Some(l2_bound as f64 * INTEGER_BOUNDS_SCALE),
            coordinate_bound: Some(f64::from(coordinate_bound) * INTEGER_BOUNDS_SCALE),
            scale: Some(INTEGER_BOUNDS_SCALE),
            optimizer: OptimizerKind::FedAvg,
            step_bits: Some(StepBits::Exact),
            report: Some(false),
            ..Self::default()
        }
    }

    /// Returns the plan for [`PlanInputs::new`].
    pub fn resolve(&self, dimension: usize) -> Result<TrainingPlan, SettingsError> {
        self.resolve_round(&PlanInputs::new(dimension))
    }

    /// Applies the defaults and converts the bounds to integers, with the same result on every machine.
    ///
    /// The norms in the profile change only scales and norm bounds, and never cause an error. Settings
    /// with which one round can open therefore let every later round open.
    pub fn resolve_round(&self, inputs: &PlanInputs) -> Result<TrainingPlan, SettingsError> {
        let (dimension, profile) = (inputs.dimension, &inputs.profile);
        let versions = 1.0..=f64::from(RULES_VERSION);
        check_range("version", self.get_version().into(), versions, "1 to 4")?;
        check_dimension(dimension)?;
        self.check_metric_alarms()?;
        for (parameter, value) in [
            ("l2_bound", self.l2_bound),
            ("coordinate_bound", self.coordinate_bound),
            ("scale", self.scale),
        ] {
            value.map_or(Ok(()), |value| check_positive(parameter, value))?;
        }
        let initial = ((dimension as f64).sqrt() / 128.0).max(8.0);
        let l2_bound = self.resolve_l2_bound(initial, inputs)?;
        let grid_bound = if self.has_limited_coordinates() {
            l2_bound
        } else {
            self.resolve_l2_bound(initial * INITIAL_BOUND_FRACTION, inputs)?
        };
        let (coordinate_bound, scale) = self.resolve_grid(grid_bound, inputs)?;
        let squared_norm_bound = compute_squared_norm_bound(l2_bound, scale)?;
        self.check_scale(dimension)?;
        let max_steps = match self.get_version() {
            ..=3 => MAX_COORDINATE_BOUND,
            _ => compute_max_auxiliary_steps(inputs.bank_count),
        };
        let report_bound = coordinate_bound.max(MIN_REPORT_BOUND.min(max_steps));
        let plan = TrainingPlan {
            dimension,
            coordinate_bound,
            squared_norm_bound,
            scale,
            optimizer: self.resolve_optimizer(inputs)?,
            statistics: self.resolve_statistics(max_steps, profile)?,
            report: self.resolve_report(report_bound, profile)?,
            step_bits: self.resolve_step_bits(inputs.model_length),
            min_variance_ratio: self.resolve_min_variance_ratio(inputs),
            levels: self.resolve_levels(profile),
            version: self.version.filter(|&version| version > 3),
        };
        plan.validate()?;
        Ok(plan)
    }

    /// Returns the limit on the reports of a model's `round`, whose announcement has `min_participants`.
    pub fn resolve_rise_limit(
        &self,
        round: u64,
        min_participants: u32,
        has_weights: bool,
    ) -> Option<RiseLimit> {
        (self.get_version() > 1).then(|| RiseLimit {
            report_count: min_participants - min_participants / 3,
            is_after_warm_up: round >= WARM_UP_ROUND_COUNT,
            l2_multiple: self.get_l2_multiple(),
            gain_rule: (has_weights && self.has_default_step())
                .then(|| self.resolve_gain_rule(min_participants)),
        })
    }

    /// Returns the rule for the step gain of a round whose announcement has `min_participants`.
    pub fn resolve_gain_rule(&self, min_participants: u32) -> GainRule {
        GainRule::new(self.get_version(), min_participants)
    }

    /// Returns whether the operator has left the length of a step to the defaults. Only then does it
    /// follow the step gain, which would otherwise multiply a value that was tuned without it.
    fn has_default_step(&self) -> bool {
        let values = [
            self.l2_bound,
            self.l2_multiple,
            self.learning_rate,
            self.momentum,
        ];
        self.get_version() > 1
            && self.optimizer == OptimizerKind::FedAvgM
            && values.iter().all(Option::is_none)
    }

    /// Returns the version of the rules that these settings select.
    pub fn get_version(&self) -> u32 {
        self.version.unwrap_or(1)
    }

    /// Selects the latest rules if these settings have no version, or select the block code, which can
    /// withhold a small weight. Returns whether it has done so.
    pub fn replace_outdated_rules(&mut self) -> bool {
        let is_outdated = matches!(
            (self.version, self.step_bits),
            (None, _) | (Some(2), None) | (Some(..=3), Some(StepBits::Compact(_)))
        );
        if is_outdated {
            self.version = Some(RULES_VERSION);
        }
        is_outdated
    }

    fn get_l2_multiple(&self) -> f64 {
        self.l2_multiple.unwrap_or(DEFAULT_L2_MULTIPLE)
    }

    fn resolve_step_bits(&self, model_length: u64) -> Option<u8> {
        let is_compact =
            matches!(self.get_version(), 2 | 4..) && model_length > MAX_INLINE_MODEL_BYTES as u64;
        (self.step_bits).map_or(is_compact.then_some(DEFAULT_STEP_BITS), StepBits::to_bits)
    }

    /// Returns whether `coordinate_bound` only limits a scale that otherwise follows the L2 bound.
    fn has_limited_coordinates(&self) -> bool {
        self.get_version() > 2 && self.coordinate_bound.is_some() && self.scale.is_none()
    }

    /// Returns the fewest steps of `scale` in the L2 bound. Rounding a dense update takes its squared
    /// norm to about its L1 norm, so with fewer than `sqrt(dimension)` it shrinks far inside the bound.
    fn get_min_l2_steps(&self, dimension: usize) -> f64 {
        // The callers of `from_integer_bounds` submit integers, which need no rounding.
        let has_integers = self.scale == Some(INTEGER_BOUNDS_SCALE) && self.report == Some(false);
        if self.get_version() > 2 && self.scale.is_some() && !has_integers {
            return dimension.isqrt() as f64;
        }
        1.0
    }

    /// Refuses a `scale` that is too coarse for the largest L2 bound that the settings allow.
    fn check_scale(&self, dimension: usize) -> Result<(), SettingsError> {
        let l2_bound = self.l2_bound.unwrap_or(self.get_max_l2_bound());
        let min_steps = self.get_min_l2_steps(dimension);
        match self.scale {
            Some(scale) if count_steps(l2_bound, scale) < min_steps => {
                Err(SettingsError::CoarseScale {
                    scale,
                    l2_bound,
                    max_scale: l2_bound / min_steps,
                })
            }
            _ => Ok(()),
        }
    }

    fn get_min_l2_bound(&self) -> f64 {
        self.min_l2_bound.unwrap_or(DEFAULT_MIN_L2_BOUND)
    }

    fn get_max_l2_bound(&self) -> f64 {
        (self.max_l2_bound).unwrap_or(DEFAULT_MAX_L2_BOUND.max(self.min_l2_bound.unwrap_or(0.0)))
    }

    /// An adaptive bound starts at `initial`.
    fn resolve_l2_bound(&self, initial: f64, inputs: &PlanInputs) -> Result<f64, SettingsError> {
        for (parameter, value, range, expected) in [
            ("l2_multiple", self.l2_multiple, 1.0..=1e3, "1 to 1000"),
            ("min_l2_bound", self.min_l2_bound, 1e-9..=1e9, "1e-9 to 1e9"),
            (
                "max_l2_bound",
                self.max_l2_bound,
                self.min_l2_bound.unwrap_or(1e-9)..=1e9,
                "1e-9 to 1e9, and at least min_l2_bound",
            ),
        ] {
            if value.is_some() && self.l2_bound.is_some() {
                return Err(SettingsError::UnusedWithFixedBound(parameter));
            }
            value.map_or(Ok(()), |value| {
                check_range(parameter, value, range, expected)
            })?;
        }
        if let Some(bound) = self.l2_bound {
            return Ok(bound);
        }
        let rule = AdaptiveBound {
            initial,
            median_multiple: self.get_l2_multiple(),
            decay: 0.8,
        };
        let mut bound = rule.compute_next(inputs.profile.weights);
        if self.scale.is_some() || self.coordinate_bound.is_some() {
            // The scale need not follow the bound, which must remain a valid number of steps.
            let (_, scale) = self.resolve_grid(bound, inputs)?;
            let min_steps = self.get_min_l2_steps(inputs.dimension);
            bound = clamp_bound(bound, scale * min_steps..=scale * MAX_L2_STEPS);
        }
        let range = self.get_min_l2_bound()..=self.get_max_l2_bound();
        Ok(clamp_bound(bound, range))
    }

    fn resolve_report(
        &self,
        coordinate_bound: u16,
        profile: &UpdateProfile,
    ) -> Result<Option<ReportPlan>, SettingsError> {
        if self.report == Some(false) {
            if self.l2_bound.is_none() {
                return Err(SettingsError::ReportRequired("l2_bound is not set"));
            }
            if !self.metrics.is_empty() {
                return Err(SettingsError::ReportRequired("metrics is not empty"));
            }
            if profile.statistic_count == 0 || self.statistics_bound.is_some() {
                return Ok(None);
            }
        }
        let metrics = (self.metrics.iter()).map(|(name, &[minimum, maximum])| Metric {
            name: name.clone(),
            minimum,
            maximum,
        });
        Ok(Some(ReportPlan {
            coordinate_bound,
            metrics: metrics.collect(),
        }))
    }

    /// Returns the integer coordinate bound and the scale.
    fn resolve_grid(
        &self,
        l2_bound: f64,
        inputs: &PlanInputs,
    ) -> Result<(u16, f64), SettingsError> {
        let max_steps = match (self.bits, self.scale) {
            (Some(_), Some(_)) => return Err(SettingsError::BitsAndScale),
            (Some(bits), None) => {
                check_range("bits", bits.into(), 2.0..=16.0, "2 to 16")?;
                (1 << (bits - 1)) - 1
            }
            (None, _) => MAX_COORDINATE_BOUND,
        };
        if let Some(limit) = self.coordinate_bound
            && self.has_limited_coordinates()
        {
            // The number of steps must not change with an adaptive bound, so it suits the least one.
            let least_bound = self.get_min_l2_bound().min(self.get_max_l2_bound());
            let fraction = (limit / self.l2_bound.unwrap_or(least_bound)).min(1.0);
            let min_steps = (fraction * inputs.dimension.isqrt() as f64).ceil() as u16;
            let steps = max_steps.max(min_steps);
            // No coordinate exceeds the L2 bound, so a larger limit would only waste the steps.
            return Ok((steps, limit.min(l2_bound) / f64::from(steps)));
        }
        if self.get_version() > 1 && self.scale.is_none() && self.coordinate_bound.is_none() {
            let (bank_count, dimension) = (inputs.bank_count, inputs.dimension);
            let resolution = match self.bits {
                Some(_) => Resolution::for_request(max_steps, bank_count, dimension),
                None => Resolution::for_roster(bank_count, dimension),
            };
            return Ok((resolution.coordinate_steps, l2_bound / resolution.l2_steps));
        }
        // With 16 bits this is the L2 bound. With fewer, which only version 1 of the rules brings
        // here, the RMS coordinate of a dense update at the L2 bound is at least 4 steps.
        let sqrt_dimension = (inputs.dimension as f64).sqrt();
        let peak_ratio = (f64::from(max_steps + 1) / 4.0).max(1.0);
        let default_bound = l2_bound * (peak_ratio / sqrt_dimension).min(1.0);
        let Some(scale) = self.scale else {
            return Ok((
                max_steps,
                self.coordinate_bound.unwrap_or(default_bound) / f64::from(max_steps),
            ));
        };
        let step_count = match self.coordinate_bound {
            Some(bound) => count_steps(bound, scale).floor(),
            // The bound on the sum of all banks must not change with an adaptive L2 bound.
            None if self.l2_bound.is_none() => max_steps.into(),
            None => count_steps(default_bound, scale)
                .floor()
                .clamp(1.0, max_steps.into()),
        };
        check_coordinate_steps(step_count)?;
        Ok((step_count as u16, scale))
    }

    fn resolve_optimizer(&self, inputs: &PlanInputs) -> Result<Optimizer, SettingsError> {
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
        let default_momentum = match self.get_version() {
            1 => 0.9,
            // The first steps can be many times the later ones, and repeating half of one overshoots.
            _ if inputs.round <= WARM_UP_ROUND_COUNT => 0.0,
            _ => 0.5,
        };
        let default_rate = if self.has_default_step() {
            inputs.step_gain
        } else {
            1.0
        };
        Ok(match self.optimizer {
            FedAvg => Optimizer::FedAvg {
                learning_rate: self.learning_rate.unwrap_or(1.0),
            },
            FedAvgM => Optimizer::FedAvgM {
                learning_rate: self.learning_rate.unwrap_or(default_rate),
                momentum: self.momentum.unwrap_or(default_momentum),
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

fn compute_squared_norm_bound(l2_bound: f64, scale: f64) -> Result<u64, SettingsError> {
    let step_count = count_steps(l2_bound, scale);
    check_range(
        "l2_bound / scale",
        step_count,
        1.0..=MAX_L2_STEPS,
        "1 to 3037000499 integer steps",
    )?;
    // The square of an integer above 2^26 can be inexact in f64.
    Ok(if step_count.fract() == 0.0 {
        (step_count as u64).pow(2)
    } else {
        (step_count * step_count) as u64
    })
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
