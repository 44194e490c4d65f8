//! Model files, quantization and the server step. No I/O and no clock.
//!
//! A bank calls [`Model::compute_update`] and [`quantize`]. The integer updates of a round are
//! summed, and [`apply_aggregate`] derives the next model from the sum, with the same bytes on
//! every machine. `docs/model-files.md` specifies the file, and `docs/models.md` the arithmetic.

mod annotations;
mod error;
mod float_environment;
mod foreign_format;
mod hashed_bytes;
mod import;
mod layout;
mod model;
mod model_update;
mod normalization;
mod optimizer_state;
mod plan;
mod quantization;
mod server_step;
mod settings;
mod tensor;

pub use error::{ModelError, SettingsError};
pub use float_environment::with_default_float_environment;
pub use import::ImportOptions;
pub use model::{Model, TensorRole};
pub use model_update::ModelUpdate;
pub use normalization::{Moments, Normalization, Spread};
pub use optimizer_state::OptimizerState;
pub use plan::{MAX_COORDINATE_BOUND, MAX_DIMENSION, Optimizer, TrainingPlan};
pub use quantization::{ClipReport, QuantizedUpdate, quantize};
pub use safetensors::Dtype;
pub use server_step::apply_aggregate;
pub use settings::{OptimizerKind, TrainingSettings};
pub use tensor::{TensorView, read_safetensors};
