//! The resolved training parameters of a round, and their valid ranges.

use std::ops::{RangeBounds, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::anchors::ANCHORED_CODE_COUNT;
use crate::sparse_part::create_sparse_segment;
use crate::{LevelPlan, Metric, ModelError, SettingsError, limits::MAX_DIMENSION};

/// The largest integer coordinate bound.
pub const MAX_COORDINATE_BOUND: u16 = i16::MAX as u16;

/// The valid numbers of bits per coordinate of a compact step.
pub const STEP_BITS: RangeInclusive<u8> = 2..=8;

/// The training parameters in a round's signed announcement. The first four describe the weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct TrainingPlan {
    /// Number of trained coordinates.
    pub dimension: usize,
    /// Inclusive bound on the absolute value of each integer coordinate.
    pub coordinate_bound: u16,
    /// Inclusive bound on the sum of the squared integer coordinates.
    pub squared_norm_bound: u64,
    /// Model units per integer step.
    pub scale: f64,
    /// The server step.
    pub optimizer: Optimizer,
    /// The codes of the running statistics.
    #[serde(default)]
    pub statistics: Option<SegmentPlan>,
    /// The norms and the metrics.
    #[serde(default)]
    pub report: Option<ReportPlan>,
    /// The size budget of the compact step, in bits per coordinate; `None` for the exact step.
    #[serde(default)]
    pub step_bits: Option<u8>,
    /// The least fraction of a running variance that remains after the round. From version 2 of the
    /// rules on, a plan with `statistics` has it or `levels`, and its report counts each bank's largest code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_variance_ratio: Option<f64>,
    /// Set if `statistics` has the levels of version 3 of the rules.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub levels: Option<LevelPlan>,
    /// The version of the rules, from version 4 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
}

/// The size, the proven bounds and the scale of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SegmentPlan {
    /// Number of coordinates.
    pub dimension: usize,
    /// Inclusive bound on the absolute value of each integer coordinate.
    pub coordinate_bound: u16,
    /// Inclusive bound on the sum of the squared integer coordinates.
    pub squared_norm_bound: u64,
    /// The segment's units per integer step.
    pub scale: f64,
}

/// The rule that derives the next model from the mean update.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Optimizer {
    /// Adds the mean update.
    FedAvg {
        /// Multiplier of the mean update.
        learning_rate: f64,
    },
    /// Heavy-ball momentum on the mean update.
    FedAvgM {
        /// Multiplier of the velocity.
        learning_rate: f64,
        /// Decay of the velocity per round.
        momentum: f64,
    },
    /// Adam on the mean update, without bias correction.
    FedAdam {
        /// Multiplier of the normalized first moment.
        learning_rate: f64,
        /// Decay of the first moment per round.
        beta1: f64,
        /// Decay of the second moment per round.
        beta2: f64,
        /// Added to the square root of the second moment.
        epsilon: f64,
    },
}

impl TrainingPlan {
    /// Returns the L2 bound on the weights, in model units.
    pub fn get_l2_bound(&self) -> f64 {
        self.get_weights().get_l2_bound()
    }

    /// Returns the bound on each coordinate of the weights, in model units.
    pub fn get_coordinate_bound(&self) -> f64 {
        self.get_weights().get_coordinate_bound()
    }

    /// Returns the oldest version of the training rules that a bank must implement to take part.
    pub fn get_required_version(&self) -> u32 {
        match (self.version, self.levels, self.min_variance_ratio) {
            (Some(version), ..) => version,
            (None, Some(_), _) => 3,
            (None, None, Some(_)) => 2,
            (None, None, None) => 1,
        }
    }

    /// Returns whether the step is in the block code, which is what `step_bits` selects before version 4 of the rules.
    pub fn has_block_step(&self) -> bool {
        self.step_bits.is_some() && self.version.is_none()
    }

    /// Returns this plan with the exact step in place of the block code.
    pub fn without_block_step(&self) -> Self {
        Self {
            step_bits: self.step_bits.filter(|_| !self.has_block_step()),
            ..self.clone()
        }
    }

    /// Returns the metrics that banks may report.
    pub fn list_metrics(&self) -> &[Metric] {
        self.report.as_ref().map_or(&[], |report| &report.metrics)
    }

    /// Lists the segments of an update, in order: weights, statistics, their sparse part, report.
    pub fn list_segments(&self) -> impl Iterator<Item = SegmentPlan> + use<> {
        self.list_optional_segments().into_iter().flatten()
    }

    /// Checks the ranges within which quantization and the server step cannot overflow.
    pub fn validate(&self) -> Result<(), SettingsError> {
        self.report.as_ref().map_or(Ok(()), ReportPlan::validate)?;
        for segment in self.list_segments() {
            check_dimension(segment.dimension)?;
            check_coordinate_steps(segment.coordinate_bound.into())?;
            check_positive("scale", segment.scale)?;
        }
        if let Some(bits) = self.step_bits {
            let range = f64::from(*STEP_BITS.start())..=f64::from(*STEP_BITS.end());
            check_range("step_bits", bits.into(), range, "2 to 8")?;
        }
        if let Some(ratio) = self.min_variance_ratio {
            check_range("min_variance_ratio", ratio, 0.0..=1.0, "0 to 1")?;
        }
        self.optimizer.validate()
    }

    pub(crate) fn get_weights(&self) -> SegmentPlan {
        SegmentPlan {
            dimension: self.dimension,
            coordinate_bound: self.coordinate_bound,
            squared_norm_bound: self.squared_norm_bound,
            scale: self.scale,
        }
    }

    /// Splits `sum` into the [segments](Self::list_segments), of which the last three can be
    /// empty. Refuses an invalid plan, and a sum that `participant_count` updates with weights of
    /// `total_weight` in all cannot produce.
    pub(crate) fn split_sum<'a>(
        &self,
        sum: &'a [i32],
        total_weight: u32,
        participant_count: u32,
    ) -> Result<[&'a [i32]; 4], ModelError> {
        self.validate()?;
        let expected = self.list_segments().map(|segment| segment.dimension).sum();
        if sum.len() != expected {
            return Err(ModelError::DimensionMismatch {
                subject: "sum",
                expected,
                actual: sum.len(),
            });
        }
        if participant_count == 0 {
            return Err(ModelError::NoParticipants);
        }
        let (mut parts, mut start) = ([&sum[..0]; 4], 0);
        let term_counts = [total_weight, total_weight, total_weight, participant_count];
        let segments = self.list_optional_segments().into_iter().zip(term_counts);
        for (part, (segment, term_count)) in parts.iter_mut().zip(segments) {
            let Some(segment) = segment else { continue };
            *part = &sum[start..start + segment.dimension];
            let limit = u64::from(term_count) * u64::from(segment.coordinate_bound);
            // A search that can stop early is not vectorized, and takes as long as the step.
            let limit_u32 = u32::try_from(limit).unwrap_or(u32::MAX);
            let is_outside = |value: &i32| value.unsigned_abs() > limit_u32;
            if part
                .iter()
                .fold(false, |found, value| found | is_outside(value))
                && let Some(offset) = part.iter().position(is_outside)
            {
                return Err(ModelError::SumOutOfRange {
                    index: start + offset,
                    value: part[offset],
                    limit,
                });
            }
            start += segment.dimension;
        }
        Ok(parts)
    }

    /// Returns the segment that accompanies the levels from version 4 of the rules on.
    pub(crate) fn get_sparse_segment(&self) -> Option<SegmentPlan> {
        let levels = self.version.and(self.levels).and(self.statistics)?;
        Some(create_sparse_segment(
            levels,
            levels.dimension / ANCHORED_CODE_COUNT,
        ))
    }

    fn list_optional_segments(&self) -> [Option<SegmentPlan>; 4] {
        [
            Some(self.get_weights()),
            self.statistics,
            self.get_sparse_segment(),
            self.report.as_ref().map(ReportPlan::to_segment),
        ]
    }
}

impl Optimizer {
    pub(crate) fn validate(self) -> Result<(), SettingsError> {
        match self {
            Self::FedAvg { learning_rate } => check_positive("learning_rate", learning_rate),
            Self::FedAvgM {
                learning_rate,
                momentum,
            } => {
                check_positive("learning_rate", learning_rate)?;
                check_decay("momentum", momentum)
            }
            Self::FedAdam {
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

impl SegmentPlan {
    /// Returns the L2 bound, in the segment's units.
    pub fn get_l2_bound(&self) -> f64 {
        (self.squared_norm_bound as f64).sqrt() * self.scale
    }

    /// Returns the bound on each coordinate, in the segment's units.
    pub fn get_coordinate_bound(&self) -> f64 {
        f64::from(self.coordinate_bound) * self.scale
    }

    /// Checks that `subject`, which has `actual` coordinates, has the dimension of the segment.
    pub(crate) fn check_length(
        &self,
        subject: &'static str,
        actual: usize,
    ) -> Result<(), ModelError> {
        if actual != self.dimension {
            return Err(ModelError::DimensionMismatch {
                subject,
                expected: self.dimension,
                actual,
            });
        }
        Ok(())
    }
}

pub(crate) fn check_dimension(dimension: usize) -> Result<(), SettingsError> {
    if !(1..=MAX_DIMENSION).contains(&dimension) {
        return Err(SettingsError::InvalidDimension(dimension));
    }
    Ok(())
}

pub(crate) fn check_coordinate_steps(step_count: f64) -> Result<(), SettingsError> {
    let range = 1.0..=f64::from(MAX_COORDINATE_BOUND);
    check_range(
        "coordinate_bound / scale",
        step_count,
        range,
        "1 to 32767 integer steps",
    )
}

pub(crate) fn check_positive(parameter: &'static str, value: f64) -> Result<(), SettingsError> {
    check_range(
        parameter,
        value,
        1e-30..=1e30,
        "a positive number from 1e-30 to 1e30",
    )
}

fn check_decay(parameter: &'static str, value: f64) -> Result<(), SettingsError> {
    check_range(parameter, value, 0.0..1.0, "at least 0 and less than 1")
}

/// NaN is outside every range.
pub(crate) fn check_range(
    parameter: &'static str,
    value: f64,
    range: impl RangeBounds<f64>,
    expected: &'static str,
) -> Result<(), SettingsError> {
    if !range.contains(&value) {
        return Err(SettingsError::OutOfRange {
            parameter,
            value,
            expected,
        });
    }
    Ok(())
}

/// The report segment of a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReportPlan {
    /// The integer that stands for a set flag, and for the maximum of a metric.
    pub coordinate_bound: u16,
    /// The declared metrics, sorted by name.
    pub metrics: Vec<Metric>,
}
