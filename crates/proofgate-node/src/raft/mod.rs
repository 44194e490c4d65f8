//! The replicated log: openraft with its storage and transport.

mod applied;
mod certificate_files;
mod clock_watch;
mod config;
mod conversions;
mod disk;
mod election;
mod entry_queue;
mod forwarder;
mod leadership;
mod log_limit;
mod log_record;
mod log_store;
mod log_v2;
mod membership;
mod message_check;
mod network;
mod open_error;
mod progress;
mod record_file;
mod replica;
mod restart;
mod rollback_check;
mod routes;
mod salvage;
mod signatures;
mod snapshot;
#[cfg(test)]
mod snapshot_tests;
mod state_machine;
#[cfg(test)]
mod tests;
mod timers;
mod types;
mod write_claims;
mod write_counter;

pub(crate) use applied::AppliedState;
pub use disk::has_had_log;
pub(crate) use disk::{format_disk, replay_stored_log, restore_logged_receipts};
pub(crate) use progress::ReplicationTargets;
pub(crate) use replica::Replica;
pub(crate) use restart::{check_cluster, decode_restart, load_restart, store_restart};
pub(crate) use salvage::{IntactEntries, LogExtent, salvage_log};
pub use types::{CommandBatch, DiskOwner, LogId, SnapshotMeta, Vote};
pub use write_claims::WriteClaim;
pub(crate) use write_counter::verify_checksum;

pub use self::types::RaftTypes;
