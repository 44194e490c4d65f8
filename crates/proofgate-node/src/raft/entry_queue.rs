//! The leader's group commit of submissions and of the signatures on their receipts.

use std::sync::Arc;

use proofgate_core::{
    decision::SubmissionBatch,
    state::{Command, Phase},
    timeouts::{BATCH_INTERVAL, ENTRY_INTERVAL},
};

use super::{AppliedState, Raft, forwarder::commit_as_leader};
use crate::batcher::{Batcher, PIPELINE_DEPTH};

const MAX_ENTRY_PROPOSALS: usize = 64;

/// Gives the log index of a proposal, if this coordinator leads.
pub(super) type EntryQueue = Batcher<Vec<Command>, u64>;

pub(super) fn start_entry_queue(raft: Raft, applied: Arc<AppliedState>) -> EntryQueue {
    // After the deadline, every bank waits for the last entries.
    let get_interval = move || match applied.read().round.as_ref().map(|round| round.phase) {
        Some(Phase::Open) => ENTRY_INTERVAL,
        _ => BATCH_INTERVAL / 2,
    };
    let commit = move |proposals: Vec<Vec<_>>| {
        let commands = SubmissionBatch::merge_commands(proposals.into_iter().flatten());
        commit_as_leader(raft.clone(), commands)
    };
    Batcher::start((MAX_ENTRY_PROPOSALS, PIPELINE_DEPTH), get_interval, commit)
}
