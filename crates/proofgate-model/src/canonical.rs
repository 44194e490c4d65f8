//! The binary encodings of settings and plans, which signatures cover.
//!
//! Release 0.2 encodes `step_bits` as an `Option<u8>`. [`StepField`] encodes like that type, and has
//! a further variant that also holds the later fields. Text formats have plain fields.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    LevelPlan, Optimizer, OptimizerKind, ReportPlan, SegmentPlan, StepBits, TrainingPlan,
    TrainingSettings,
};

#[derive(Serialize, Deserialize)]
enum StepField<T> {
    Unset,
    Bits(u8),
    Extended(T),
    /// Also `alarm_on_fall` and `alarm_on_rise`, if either has an entry.
    WithAlarms(T, [BTreeMap<String, f64>; 2]),
}

/// The [`StepField`] of a plan, with one more variant for each later version of the rules.
#[derive(Serialize, Deserialize)]
enum PlanStepField {
    Unset,
    Bits(u8),
    Extended(Option<u8>, f64),
    Levels(Option<u8>, Option<f64>, LevelPlan),
    Versioned {
        version: u32,
        step_bits: Option<u8>,
        min_variance_ratio: Option<f64>,
        levels: Option<LevelPlan>,
    },
}

/// The fields of the settings that precede `step_bits`, in order.
type LeadingSettings = (
    [Option<f64>; 5],
    Option<u8>,
    Option<f64>,
    OptimizerKind,
    [Option<f64>; 5],
);

type EncodedSettings = (
    LeadingSettings,
    StepField<(Option<StepBits>, Option<u32>)>,
    Option<f64>,
    Option<bool>,
    BTreeMap<String, [f64; 2]>,
);

type EncodedPlan = (
    SegmentPlan,
    Optimizer,
    Option<SegmentPlan>,
    Option<ReportPlan>,
    PlanStepField,
);

impl From<TrainingSettings> for EncodedSettings {
    fn from(settings: TrainingSettings) -> Self {
        let TrainingSettings {
            l2_bound,
            l2_multiple,
            min_l2_bound,
            max_l2_bound,
            coordinate_bound,
            bits,
            scale,
            optimizer,
            learning_rate,
            momentum,
            beta1,
            beta2,
            epsilon,
            step_bits,
            statistics_bound,
            report,
            metrics,
            alarm_on_fall,
            alarm_on_rise,
            version,
        } = settings;
        let bounds = [
            l2_bound,
            l2_multiple,
            min_l2_bound,
            max_l2_bound,
            coordinate_bound,
        ];
        let parameters = [learning_rate, momentum, beta1, beta2, epsilon];
        let step_field = match (step_bits, version) {
            fields if !(alarm_on_fall.is_empty() && alarm_on_rise.is_empty()) => {
                StepField::WithAlarms(fields, [alarm_on_fall, alarm_on_rise])
            }
            (None, None) => StepField::Unset,
            (Some(StepBits::Compact(bits)), None) => StepField::Bits(bits),
            fields => StepField::Extended(fields),
        };
        let leading = (bounds, bits, scale, optimizer, parameters);
        (leading, step_field, statistics_bound, report, metrics)
    }
}

impl From<EncodedSettings> for TrainingSettings {
    fn from((leading, step_field, statistics_bound, report, metrics): EncodedSettings) -> Self {
        let (bounds, bits, scale, optimizer, parameters) = leading;
        let [
            l2_bound,
            l2_multiple,
            min_l2_bound,
            max_l2_bound,
            coordinate_bound,
        ] = bounds;
        let [learning_rate, momentum, beta1, beta2, epsilon] = parameters;
        let ((step_bits, version), [alarm_on_fall, alarm_on_rise]) = match step_field {
            StepField::Unset => Default::default(),
            StepField::Bits(bits) => ((Some(StepBits::Compact(bits)), None), Default::default()),
            StepField::Extended(fields) => (fields, Default::default()),
            StepField::WithAlarms(fields, alarms) => (fields, alarms),
        };
        Self {
            l2_bound,
            l2_multiple,
            min_l2_bound,
            max_l2_bound,
            coordinate_bound,
            bits,
            scale,
            optimizer,
            learning_rate,
            momentum,
            beta1,
            beta2,
            epsilon,
            step_bits,
            statistics_bound,
            report,
            metrics,
            alarm_on_fall,
            alarm_on_rise,
            version,
        }
    }
}

impl From<TrainingPlan> for EncodedPlan {
    fn from(plan: TrainingPlan) -> Self {
        let weights = plan.get_weights();
        let TrainingPlan {
            dimension: _,
            coordinate_bound: _,
            squared_norm_bound: _,
            scale: _,
            optimizer,
            statistics,
            report,
            step_bits,
            min_variance_ratio,
            levels,
            version,
        } = plan;
        let step_field = match (version, step_bits, min_variance_ratio, levels) {
            (None, None, None, None) => PlanStepField::Unset,
            (None, Some(bits), None, None) => PlanStepField::Bits(bits),
            (None, bits, Some(ratio), None) => PlanStepField::Extended(bits, ratio),
            (None, bits, ratio, Some(levels)) => PlanStepField::Levels(bits, ratio, levels),
            (Some(version), ..) => PlanStepField::Versioned {
                version,
                step_bits,
                min_variance_ratio,
                levels,
            },
        };
        (weights, optimizer, statistics, report, step_field)
    }
}

impl From<EncodedPlan> for TrainingPlan {
    fn from((weights, optimizer, statistics, report, step_field): EncodedPlan) -> Self {
        let plan = Self {
            dimension: weights.dimension,
            coordinate_bound: weights.coordinate_bound,
            squared_norm_bound: weights.squared_norm_bound,
            scale: weights.scale,
            optimizer,
            statistics,
            report,
            step_bits: None,
            min_variance_ratio: None,
            levels: None,
            version: None,
        };
        match step_field {
            PlanStepField::Unset => plan,
            PlanStepField::Bits(bits) => Self {
                step_bits: Some(bits),
                ..plan
            },
            PlanStepField::Extended(step_bits, ratio) => Self {
                step_bits,
                min_variance_ratio: Some(ratio),
                ..plan
            },
            PlanStepField::Levels(step_bits, min_variance_ratio, levels) => Self {
                step_bits,
                min_variance_ratio,
                levels: Some(levels),
                ..plan
            },
            PlanStepField::Versioned {
                version,
                step_bits,
                min_variance_ratio,
                levels,
            } => Self {
                step_bits,
                min_variance_ratio,
                levels,
                version: Some(version),
                ..plan
            },
        }
    }
}

/// Uses the functions that `#[serde(remote = "Self")]` derives for text, and `$encoded` for binary.
macro_rules! implement_serde {
    ($value:ty, $encoded:ty) => {
        impl Serialize for $value {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return Self::serialize(self, serializer);
                }
                <$encoded>::from(self.clone()).serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $value {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return Self::deserialize(deserializer);
                }
                <$encoded>::deserialize(deserializer).map(Self::from)
            }
        }
    };
}

implement_serde!(TrainingSettings, EncodedSettings);
implement_serde!(TrainingPlan, EncodedPlan);
