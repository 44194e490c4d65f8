//! The leader's group commit of submissions and of the signatures on their receipts.

use std::{sync::Arc, time::Duration};

use proofgate_core::{
    Body,
    decision::SubmissionBatch,
    encoding::count_bytes,
    state::{Command, Phase},
    timeouts::{BATCH_INTERVAL, compute_entry_interval},
};

use super::forwarder::Forwarder;
use crate::{
    batcher::{Batcher, PIPELINE_DEPTH},
    failpoint,
    overload::CoordinatorOverload,
};

const MAX_ENTRY_PROPOSALS: usize = 64;
/// Only an entry with a single command is longer.
pub(super) const MAX_ENTRY_BYTES: usize = 2 << 20;

/// Gives the log index of a proposal, if this coordinator leads.
pub(super) type EntryQueue = Batcher<Vec<Command>, u64>;

/// Starts the queue. Every decision passes through it, and it defers the acceptances among them until their fold.
pub(super) fn start_entry_queue(
    forwarder: Arc<Forwarder>,
    overload: Arc<CoordinatorOverload>,
) -> EntryQueue {
    let (deferring, applied) = (forwarder.applied.clone(), forwarder.applied.clone());
    let defer_acceptances = move |mut command| {
        let mut verify = None;
        if matches!(command, Command::Batch(_) | Command::Round(..))
            && !failpoint::trigger("defer_acceptances")
        {
            let state = deferring.read();
            verify = (deferring.acceptances.lock()).defer_acceptances(&state, &mut command);
            deferring.acceptance_deferred.notify_one();
        }
        verify.into_iter().chain([command])
    };
    // After the deadline, every bank waits for the last entries.
    let get_interval = move || match &applied.read().round {
        Some(round) if round.phase == Phase::Open => compute_entry_interval(
            Body::get_length(&round.to_context().parameters),
            Duration::from_millis(round.clock.get_remaining_ms()),
        ),
        _ => BATCH_INTERVAL / 2,
    };
    let get_interval = move || overload.extend_interval(get_interval());
    let commit = move |proposals: Vec<Vec<_>>| {
        let commands = proposals.into_iter().flatten().flat_map(&defer_acceptances);
        let commands = SubmissionBatch::merge_commands(commands);
        let forwarder = forwarder.clone();
        async move {
            let mut log_index = 0;
            for entry in split_commands(commands) {
                let acceptances = &forwarder.applied.acceptances;
                let committed = forwarder.commit_as_leader(entry).await;
                log_index =
                    committed.inspect_err(|_| acceptances.lock().forget_unlogged_holders())?;
            }
            Ok(log_index)
        }
    };
    Batcher::start((MAX_ENTRY_PROPOSALS, PIPELINE_DEPTH), get_interval, commit)
}

/// Returns the commands of each entry, in order.
pub(super) fn split_commands(commands: Vec<Command>) -> Vec<Vec<Command>> {
    let (mut entries, mut entry, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for command in commands {
        let length = count_bytes(&command);
        if byte_count + length > MAX_ENTRY_BYTES && !entry.is_empty() {
            entries.push(std::mem::take(&mut entry));
            byte_count = 0;
        }
        entry.push(command);
        byte_count += length;
    }
    entries.push(entry);
    entries
}
