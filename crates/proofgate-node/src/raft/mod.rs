//! The replicated log: openraft with its storage and transport.

mod applied;
mod clock_watch;
mod config;
mod conversions;
mod disk;
mod election;
mod entry_queue;
mod forwarder;
mod leadership;
mod log_store;
mod log_v2;
mod membership;
mod message_check;
mod network;
mod record_file;
mod replica;
mod resignation;
mod restart;
mod routes;
mod signatures;
mod snapshot;
mod state_machine;
#[cfg(test)]
mod tests;
mod write_claims;
mod write_counter;

use std::fmt;

pub(crate) use applied::AppliedState;
pub(crate) use disk::{format_disk, replay_stored_log};
use openraft::type_config::alias;
use proofgate_core::{CoordinatorId, Member, encoding::count_bytes, state::Command, v1};
use proofgate_transport::Endpoint;
pub(crate) use replica::Replica;
pub(crate) use restart::{load_restart, store_restart};
use serde::{Deserialize, Serialize};
pub use write_claims::WriteClaim;
pub(crate) use write_counter::verify_checksum;

/// The commands of one log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommandBatch {
    /// Commands of this release.
    Current(Vec<Command>),
    /// Commands from version 2 of the log. They precede all others.
    V1(Vec<v1::Command>),
}

impl CommandBatch {
    fn count_commands(&self) -> usize {
        match self {
            Self::Current(commands) => commands.len(),
            Self::V1(commands) => commands.len(),
        }
    }
}

/// Returns the bytes that `entry` counts for in replication. A short command still takes time to check.
fn estimate_entry_bytes(entry: &Entry) -> usize {
    const MIN_COMMAND_BYTES: usize = 8 << 10;
    match &entry.payload {
        openraft::EntryPayload::Normal(batch) => {
            count_bytes(batch).max(batch.count_commands() * MIN_COMMAND_BYTES)
        }
        _ => 0,
    }
}

impl fmt::Display for CommandBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.count_commands())
    }
}

/// The coordinator that owns a disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskOwner {
    id: u32,
    address: String,
}

impl DiskOwner {
    /// Describes `member`.
    pub fn new(member: &Member) -> Self {
        Self {
            id: member.id.0,
            address: member.address.clone(),
        }
    }

    fn get_id(&self) -> CoordinatorId {
        CoordinatorId(self.id)
    }

    fn to_endpoint(&self) -> Endpoint {
        Endpoint {
            principal: self.get_id().into(),
            address: self.address.clone(),
        }
    }
}

openraft::declare_raft_types!(
    /// A Raft id names one disk.
    pub RaftTypes: D = CommandBatch, R = (), Node = DiskOwner
);

/// The term and the index of a log entry.
pub type LogId = alias::LogIdOf<RaftTypes>;
/// A term, and the disk that leads or stands in it.
pub type Vote = alias::VoteOf<RaftTypes>;
/// The last entry and the membership that a snapshot includes.
pub type SnapshotMeta = alias::SnapshotMetaOf<RaftTypes>;
type Entry = alias::EntryOf<RaftTypes>;
type Snapshot = alias::SnapshotOf<RaftTypes, bytes::Bytes>;
type Raft = openraft::Raft<RaftTypes, state_machine::StateMachine>;

/// Why stored data cannot be used.
#[derive(Debug, thiserror::Error)]
enum OpenError {
    /// The data is missing, corrupt or old. The node sets it aside and rejoins.
    #[error("{0}")]
    Unusable(String),
    /// The data may be intact. The node stops and leaves it alone.
    #[error(transparent)]
    Failed(#[from] anyhow::Error),
}

impl From<std::io::Error> for OpenError {
    fn from(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match error.kind() {
            NotFound | InvalidData | UnexpectedEof => Self::Unusable(error.to_string()),
            _ => Self::Failed(error.into()),
        }
    }
}

impl From<proofgate_core::encoding::DecodeError> for OpenError {
    /// Stored bytes are decoded after their checksum has passed, so this is a format of another release.
    fn from(error: proofgate_core::encoding::DecodeError) -> Self {
        Self::Failed(error.into())
    }
}
