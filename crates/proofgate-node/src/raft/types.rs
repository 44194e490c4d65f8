//! The types with which openraft is instantiated.

use std::fmt;

use openraft::{Membership, type_config::alias};
use proofgate_core::{CoordinatorId, Member, TaskId, encoding::count_bytes, state::Command, v1};
use proofgate_transport::Endpoint;
use serde::{Deserialize, Serialize};

/// Founding voters use their coordinator ids as Raft ids. Every later disk has a random id with this bit set.
pub(super) const REJOINED_BIT: u64 = 1 << 63;

/// The Raft id of the [voter that never answers](proofgate_core::state::voters::needs_reserved_vote). No disk has it.
pub(super) const RESERVED_RAFT_ID: u64 = 1 << 62;

/// The commands of one log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CommandBatch {
    /// Commands of this release.
    Current(Vec<Command>),
    /// Commands from version 2 of the log. They precede all others.
    V1(Vec<v1::Command>),
    /// Commands of a task other than the default one.
    Task(TaskId, Vec<Command>),
}

impl CommandBatch {
    /// Creates the entry of `task`, where `None` is the default task.
    pub(super) fn new(task: Option<TaskId>, commands: Vec<Command>) -> Self {
        match task {
            Some(task) => Self::Task(task, commands),
            None => Self::Current(commands),
        }
    }

    /// Returns the commands of this release for `task`, where `None` is the default task.
    pub(super) fn get_commands(&self, task: Option<TaskId>) -> &[Command] {
        match self {
            Self::Current(commands) if task.is_none() => commands,
            Self::Task(own, commands) if task == Some(*own) => commands,
            _ => &[],
        }
    }

    pub(super) fn count_commands(&self) -> usize {
        match self {
            Self::Current(commands) | Self::Task(_, commands) => commands.len(),
            Self::V1(commands) => commands.len(),
        }
    }
}

/// Returns the bytes that `entry` counts for in replication. A short command still takes time to check.
pub(super) fn estimate_entry_bytes(entry: &Entry) -> usize {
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
    pub(super) id: u32,
    pub(super) address: String,
}

impl DiskOwner {
    /// Describes `member`.
    pub fn new(member: &Member) -> Self {
        Self {
            id: member.id.0,
            address: member.address.clone(),
        }
    }

    pub(super) fn get_id(&self) -> CoordinatorId {
        CoordinatorId(self.id)
    }

    pub(super) fn to_endpoint(&self) -> Endpoint {
        Endpoint {
            principal: self.get_id().into(),
            address: self.address.clone(),
        }
    }
}

/// Lists the voters and the learners of `membership` that are disks.
pub(super) fn list_disks(
    membership: &Membership<u64, DiskOwner>,
) -> impl Iterator<Item = (u64, &DiskOwner)> {
    let disks = membership.nodes().map(|(&raft_id, owner)| (raft_id, owner));
    disks.filter(|&(raft_id, _)| raft_id != RESERVED_RAFT_ID)
}

/// Lists the owners of the disks that vote in any configuration of `membership`.
pub(super) fn list_voter_owners(
    membership: &Membership<u64, DiskOwner>,
) -> impl Iterator<Item = &DiskOwner> {
    let voters = list_disks(membership)
        .filter(|&(raft_id, _)| membership.voter_ids().any(|it| it == raft_id));
    voters.map(|(_, owner)| owner)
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

pub(super) type Entry = alias::EntryOf<RaftTypes>;

pub(super) type Snapshot =
    alias::SnapshotOf<RaftTypes, std::sync::Arc<super::snapshot::StoredState>>;
