//! Exports what a consortium keeps beyond the cluster's retention, and needs to start a new cluster.
//!
//! `layout` names the files of an export, and does all writing. `writer` and `rounds` fill it from a `source`: `cluster` reads a
//! running cluster, and `crate::salvage` data directories and archives.

mod cluster;
mod layout;
mod models;
mod outdated;
mod read;
mod rounds;
mod source;
mod trees;
mod verify;
mod writer;

pub use cluster::{MAX_PASS_COUNT, export_cluster};
pub use layout::ExportDirectory;
pub use models::ExportedModels;
pub use outdated::list_outdated_tasks;
pub use read::{RestorePoint, read_exported_model, read_restore_point};
pub use source::{ClusterSource, Source};
pub use trees::rebuild_trees;
pub use verify::{
    Scope, audit_with_earlier_floor, verify_export, verify_exporter, verify_stored_bundle,
};
pub use writer::{ExportWriter, report_omissions};
