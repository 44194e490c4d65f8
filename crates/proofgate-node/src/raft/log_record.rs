//! The records of the log file.

use std::fmt::Debug;

use proofgate_core::{CoordinatorId, Digest};

use super::{LogId, Vote, WriteClaim, types::Entry, write_counter::DiskPosition};

#[derive(Clone, Debug)]
pub(super) struct Metadata {
    pub cluster_id: Digest,
    pub position: DiskPosition,
    pub vote: Option<Vote>,
    /// A hint that is stored with the next commit. In the file, it is an entry that has also been applied.
    pub committed: Option<LogId>,
    pub last_purged: Option<LogId>,
}

pub(super) enum Change {
    Append(Vec<Entry>),
    SaveVote(Vote),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to this one. It holds those that remain, which start a new file.
    Purge(LogId, Vec<Entry>),
}

/// One commit: its changes, and the metadata after them.
pub(super) struct Record {
    pub metadata: Metadata,
    pub changes: Vec<Change>,
    /// The highest claim of each peer's current disk, so that a restart forgets none that an entry depends on.
    pub peer_claims: Vec<(CoordinatorId, WriteClaim)>,
}

proofgate_core::include_conversions!("storage");
