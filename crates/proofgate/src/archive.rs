//! Keeps every round in a directory or an S3 store, as objects that are written once. `docs/archive.md` lists them.
//!
//! `store` moves bytes, and `contents` names the objects, reads them, and says which ones a round needs. `writer` adds
//! what a cluster has, `follower` repeats that, and `verify` audits it. An export is made from it by a salvage.

mod contents;
mod follower;
mod since;
mod store;
mod tasks;
mod verify;
mod writer;

pub use contents::{Archive, list_ranges};
pub use follower::ArchiveOptions;
pub use tasks::{ArchivedCluster, list_created_tasks, select_tasks};
pub use verify::{VerifyOptions, read_archived_bundle};
