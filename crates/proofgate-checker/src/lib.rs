//! Checks a recorded history against the promises of proofgate.
//!
//! A recorder writes [`Event`]s, and [`check`] turns them into a [`Report`]. Banks draw their updates from
//! [`UpdateDescriptor::generate`], so that the history names an update in a few bytes. A [`Scanner`] searches disks
//! and logs for plain updates. This crate shares no code with the service; `docs/history-checker.md` is its manual.

mod attempt;
mod availability;
mod checks;
mod event;
mod file;
mod history;
mod metrics;
mod model;
mod report;
mod scan;
mod timeliness;
mod update;
mod weights;

pub use checks::check;
pub use event::*;
pub use file::{HistoryError, read_history, write_history};
pub use metrics::get_percentile;
pub use model::{InitialModel, Model, ModelFileVersion, ServerStep, hash_aggregate};
pub use report::{Check, Latency, Report, RoundOutcome, RoundReport, Violation};
pub use scan::{ScanTarget, Scanner};
pub use update::{Bounds, Cheat, Update, UpdateDescriptor, UpdateError, UpdateKind, derive_seed};
pub use weights::Sizes;
