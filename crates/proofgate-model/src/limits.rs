//! The limits on a model and on its report.

/// The largest number of declared metrics.
pub const MAX_METRIC_COUNT: usize = 32;

/// The largest number of trained coordinates.
pub const MAX_DIMENSION: usize = 1 << 26;

/// The length limit of a model file: 4 GiB of frozen tensors, and the trained ones.
pub const MAX_MODEL_BYTES: usize = (4_096 + 512) << 20;
