//! The disk space that a coordinator's log and results need.

use std::{fs, path::Path};

use proofgate_core::state::ClusterState;

use crate::failpoint;

/// The ticks of a round, and the zeros with which the log grows.
const BASE_RESERVE_BYTES: u64 = 512 << 10;
/// The log entries of one submission, and their share of a snapshot.
const RESERVE_BYTES_PER_BANK: u64 = 12 << 10;
/// Two folds with their class sums, and the model, the optimizer state and the aggregate of the result.
const RESERVE_BYTES_PER_COORDINATE: u64 = 64;

/// Returns the space that a coordinator needs for one round, without bodies.
pub(crate) fn estimate_round_bytes(state: &ClusterState) -> u64 {
    let dimension = state.model.map_or(0, |(_, dimension)| dimension);
    BASE_RESERVE_BYTES
        + state.roster.banks.len() as u64 * RESERVE_BYTES_PER_BANK
        + dimension * RESERVE_BYTES_PER_COORDINATE
}

/// A new snapshot and the copy of the log are written before the old ones are deleted, and need as many bytes.
pub(crate) fn count_log_bytes(data_directory: &Path) -> u64 {
    let entries = fs::read_dir(data_directory.join("raft"))
        .into_iter()
        .flatten()
        .flatten();
    entries
        .filter_map(|it| Some(it.metadata().ok()?.len()))
        .sum()
}

/// Returns whether `byte_count` bytes are free besides the space for the log. An unknown free space counts as enough.
pub(crate) fn has_free_bytes(data_directory: &Path, byte_count: u64) -> bool {
    let needed_bytes = byte_count + count_log_bytes(data_directory);
    let disk = rustix::fs::statvfs(data_directory);
    !(disk.is_ok_and(|it| it.f_bavail * it.f_frsize < needed_bytes)
        || failpoint::trigger("disk_space"))
}
