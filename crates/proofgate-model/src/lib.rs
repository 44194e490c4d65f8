//! Model files, quantization and the server step. No I/O and no clock.
//!
//! A bank calls [`Model::compute_update`] and [`encode_update`]. The integer updates of a round are
//! summed. From the sum, [`take_server_step`] derives the next model and [`evaluate_aggregate`] the
//! report, with the same bytes on every machine.
//! `docs/model-files.md` specifies the file, and `docs/models.md` the arithmetic.

mod anchors;
mod annotations;
mod block_step;
mod canonical;
mod compact_step;
mod constant_inputs;
mod declaration;
mod error;
mod float_environment;
mod foreign_format;
mod hashed_bytes;
mod hidden_layers;
mod histogram;
mod import;
mod layout;
mod levels;
mod limits;
mod log_scale;
mod metric;
mod metric_alarms;
mod model;
mod model_update;
mod normalization;
mod optimizer_state;
mod plan;
mod private_copies;
mod profile;
mod quantization;
mod report;
mod resolution;
mod segments;
mod server_step;
mod settings;
mod sides;
mod sparse_part;
mod statistics;
mod step_bits;
mod step_source;
mod tensor;

pub use compact_step::CompactStep;
pub use declaration::{Declaration, TensorKind};
pub use error::{ModelError, SettingsError};
pub use float_environment::with_default_float_environment;
pub use histogram::NormBin;
pub use import::ImportOptions;
pub use levels::{Fall, LevelPlan};
pub use limits::{MAX_DIMENSION, MAX_METRIC_COUNT, MAX_MODEL_BYTES};
pub use metric::{Metric, MetricMean};
pub use metric_alarms::WorsenedMetric;
pub use model::{Model, TensorRole};
pub use model_update::{InputEvidence, ModelUpdate};
pub use normalization::{Moments, Normalization, Spread};
pub use optimizer_state::OptimizerState;
pub use plan::{MAX_COORDINATE_BOUND, Optimizer, ReportPlan, STEP_BITS, SegmentPlan, TrainingPlan};
pub use profile::{GainRule, NormSummary, RiseLimit, UpdateProfile, WARM_UP_ROUND_COUNT};
pub use quantization::{ClipReport, QuantizedUpdate, quantize};
pub use report::{Evaluation, RoundReport, evaluate_aggregate};
pub use safetensors::Dtype;
pub use segments::{EncodedUpdate, encode_integer_update, encode_update};
pub use server_step::{StepResult, SumWeights, take_server_step};
pub use settings::{
    DEFAULT_STEP_BITS, MAX_INLINE_MODEL_BYTES, OptimizerKind, PlanInputs, RULES_VERSION,
    TrainingSettings,
};
pub use step_bits::StepBits;
pub use tensor::{TensorView, read_safetensors};
