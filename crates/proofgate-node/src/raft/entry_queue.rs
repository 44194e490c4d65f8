//! The leader's group commit of submissions and of the signatures on their receipts.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{
    Body, SubmissionId,
    decision::SubmissionBatch,
    encoding::count_bytes,
    state::{Command, Phase, ProposedHeaders},
    timeouts::{BATCH_INTERVAL, compute_entry_interval},
};
use proofgate_transport::Status;
use tokio::sync::watch;

use super::{AppliedState, forwarder::Forwarder};
use crate::{
    batcher::{Batcher, PIPELINE_DEPTH},
    failpoint,
    overload::CoordinatorOverload,
};

const MAX_ENTRY_PROPOSALS: usize = 64;
/// Only an entry with a single command is longer.
pub(super) const MAX_ENTRY_BYTES: usize = 2 << 20;

/// Gets the log index of a proposal, and closes without one if that fails.
type ProposalHandle = watch::Receiver<Option<u64>>;

pub(super) struct EntryQueue {
    applied: Arc<AppliedState>,
    entries: Batcher<Vec<Command>, u64>,
    headers: Mutex<ProposedHeaders<ProposalHandle>>,
}

/// The headers of one proposal. They are removed on drop.
struct AddedHeaders<'a>(&'a EntryQueue, Vec<SubmissionId>);

impl Drop for AddedHeaders<'_> {
    fn drop(&mut self) {
        self.0.headers.lock().remove_headers(&self.1);
    }
}

impl EntryQueue {
    /// Logs `commands` if this coordinator leads, and returns an index up to which the log holds them all.
    /// A header that another proposal has is not logged again.
    pub async fn submit(&self, mut commands: Vec<Command>) -> Result<u64, Status> {
        if !(commands.iter()).any(|it| matches!(it, Command::Submit { .. })) {
            return self.entries.submit(commands).await;
        }
        let mut log_index = 0;
        while !commands.is_empty() {
            let (sender, handle) = watch::channel(None);
            let proposal = {
                let state = self.applied.read();
                (self.headers.lock()).filter_proposal(&state, commands, &handle)
            };
            let added = AddedHeaders(self, proposal.added);
            log_index = log_index.max(self.applied.get_index());
            if !proposal.commands.is_empty() {
                log_index = log_index.max(self.entries.submit(proposal.commands).await?);
                sender.send_replace(Some(log_index));
            }
            drop(added);
            commands = Vec::new();
            for (copy, mut original) in proposal.copies {
                match original.wait_for(Option::is_some).await {
                    Ok(index) => log_index = log_index.max(index.unwrap_or(0)),
                    Err(_) => commands.push(copy),
                }
            }
        }
        Ok(log_index)
    }
}

/// Starts the queue. Every decision passes through it, and it defers the acceptances among them until their fold.
pub(super) fn start_entry_queue(
    forwarder: Arc<Forwarder>,
    overload: Arc<CoordinatorOverload>,
) -> EntryQueue {
    let (deferring, applied) = (forwarder.applied.clone(), forwarder.applied.clone());
    let own_applied = applied.clone();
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
    EntryQueue {
        applied: own_applied,
        entries: Batcher::start((MAX_ENTRY_PROPOSALS, PIPELINE_DEPTH), get_interval, commit),
        headers: Mutex::default(),
    }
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
