//! Error types. Tensor names are printed quoted and escaped, because they are user input.

use crate::Dtype;

/// An invalid model, update, aggregate or optimizer state.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each error message documents its variant")]
pub enum ModelError {
    #[error("invalid safetensors file: {0}")]
    InvalidSafetensors(String),
    #[error("not a canonical proofgate model: {0}")]
    NotCanonical(String),
    #[error("the model has {0} bytes; the limit of a model is {max} bytes", max = crate::MAX_MODEL_BYTES)]
    TooLarge(u64),
    #[error("invalid optimizer state: {0}")]
    InvalidOptimizerState(String),
    #[error("invalid compact step: {0}")]
    InvalidCompactStep(String),
    #[error("pattern {pattern:?} matches no tensor")]
    UnmatchedPattern { pattern: String },
    #[error(
        "the role {0:?} is unknown, expected shared, frozen, local, statistic, variance, variance:MEAN, input, scaling:FACTOR or tied:SOURCE"
    )]
    UnknownRole(String),
    #[error("tensor {name:?} is declared \"input\", but is no running statistic")]
    InputWithoutStatistic { name: String },
    #[error(
        "no suitable role is declared for {names:?}. {reason}: pass roles={{PATTERN: ROLE}} to write_initial_model, or --role PATTERN=ROLE on the command line"
    )]
    UndeclaredRole {
        names: Vec<String>,
        reason: &'static str,
    },
    #[error("tensor name {name:?} is reserved by the safetensors format")]
    ReservedName { name: String },
    #[error("tensor {name:?} occurs more than once")]
    DuplicateTensor { name: String },
    #[error("tensor {name:?} is missing")]
    MissingTensor { name: String },
    #[error("tensor {name:?} is not in the model")]
    UnknownTensor { name: String },
    #[error("tensor {name:?} has shape {actual:?}, expected {expected:?}")]
    ShapeMismatch {
        name: String,
        expected: Vec<usize>,
        actual: Vec<usize>,
    },
    #[error(
        "tensor {name:?} has {byte_count} bytes, which does not match dtype {dtype} and shape {shape:?}"
    )]
    DataLengthMismatch {
        name: String,
        dtype: Dtype,
        shape: Vec<usize>,
        byte_count: usize,
    },
    #[error("trained tensor {name:?} has dtype {dtype}, expected F64, F32, F16 or BF16")]
    UnsupportedDtype { name: String, dtype: Dtype },
    #[error(
        "tensor {name:?} has the value {value:?} at flat index {index}, expected a finite value in the F32 range"
    )]
    NonFiniteTensor {
        name: String,
        index: usize,
        value: f64,
    },
    #[error(
        "tensor {name:?} has the value {value:?} at flat index {index}, expected a variance or standard deviation of at least 0"
    )]
    NegativeSpread {
        name: String,
        index: usize,
        value: f64,
    },
    #[error("tensor {name:?} differs from {source_name:?}, to which the model ties it")]
    UntiedTensor { name: String, source_name: String },
    #[error(
        "tensor {name:?}, which is shared with the other banks, has the values of {private_name:?}, which is local or skipped; untie them in the module or give them different initial values, or keep both at the bank"
    )]
    PrivateCopy { name: String, private_name: String },
    #[error("tensor {name:?} is marked more than once, with different roles")]
    ConflictingRole { name: String },
    #[error("update has the value {value} at index {index}, expected a finite value")]
    NonFiniteUpdate { index: usize, value: f32 },
    #[error("{subject} has {actual} coordinates, but the plan has dimension {expected}")]
    DimensionMismatch {
        subject: &'static str,
        expected: usize,
        actual: usize,
    },
    #[error(
        "statistic {index} has the mean {mean} and the variance {variance}, expected finite values and a variance of at least 0"
    )]
    InvalidStatistic {
        index: usize,
        mean: f32,
        variance: f32,
    },
    #[error("metric {name:?} is not declared in training.metrics, which has {declared:?}")]
    UndeclaredMetric { name: String, declared: Vec<String> },
    #[error("metric {name:?} is {value}, expected a finite value")]
    NonFiniteMetric { name: String, value: f64 },
    #[error("participant_count is 0, expected at least 1")]
    NoParticipants,
    #[error(
        "sum has the value {value} at index {index}, which exceeds participant_count * coordinate_bound = {limit}"
    )]
    SumOutOfRange {
        index: usize,
        value: i32,
        limit: u64,
    },
    #[error(transparent)]
    Settings(#[from] SettingsError),
}

/// Invalid training settings, or an invalid training plan.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each error message documents its variant")]
pub enum SettingsError {
    #[error("{parameter} is {value:?}, expected {expected}")]
    OutOfRange {
        parameter: &'static str,
        value: f64,
        expected: &'static str,
    },
    #[error("the model has {0} trained coordinates, expected 1 to {max}; excluded tensors do not count", max = crate::MAX_DIMENSION)]
    InvalidDimension(usize),
    #[error("metrics has {0} entries, expected at most {max}", max = crate::MAX_METRIC_COUNT)]
    TooManyMetrics(usize),
    #[error("{setting} names {name:?}, which is not in metrics")]
    UndeclaredAlarm { setting: &'static str, name: String },
    #[error(
        "the metric name {0:?} is invalid, expected 1 to 64 ASCII letters, digits and characters of _-./@"
    )]
    InvalidMetricName(String),
    #[error(
        "metric {name:?} has the range [{minimum:?}, {maximum:?}], expected [minimum, maximum] with minimum < maximum, within -1e30 to 1e30"
    )]
    InvalidMetricRange {
        name: String,
        minimum: f64,
        maximum: f64,
    },
    #[error("{0} is set, but it applies only while l2_bound is not set")]
    UnusedWithFixedBound(&'static str),
    #[error("report is false, expected true while {0}")]
    ReportRequired(&'static str),
    #[error(
        "scale is {scale:?}, expected at most {max_scale:?} for an L2 bound of up to {l2_bound:?}; rounding would shrink dense updates that are inside the bound"
    )]
    CoarseScale {
        scale: f64,
        l2_bound: f64,
        max_scale: f64,
    },
    #[error("bits and scale are both set, expected at most one of them")]
    BitsAndScale,
    #[error("{parameter} is set, but it applies only to optimizer = \"{optimizer}\"")]
    UnusedParameter {
        parameter: &'static str,
        optimizer: &'static str,
    },
}
