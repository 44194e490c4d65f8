//! Bounds the memory and the disk space of the log, however many commands a hostile coordinator sends.

use std::{convert::Infallible, ops::RangeInclusive, sync::Arc, time::Duration};

use openraft::{EntryPayload, raft::AppendEntriesRequest};
use proofgate_core::{
    encoding::count_bytes,
    state::{ClusterState, Command},
};
use tokio::time::sleep;

use super::{RaftTypes, Replica, message_check::MessageError, types::Entry};

/// A longer log is replaced by a snapshot, during a round too. A large roster raises the limit within this range.
const COMPACTION_BYTES: RangeInclusive<usize> = 128 << 20..=384 << 20;
/// Three times what the entries of one submission take beside its commitment, with 28 ingest nodes and a site lost.
const SUBMISSION_BYTES: usize = 24 << 10;
/// A longer log takes no entry until it is compacted. An honest leader's uncommitted entries are far shorter.
const MAX_LOG_BYTES: usize = 512 << 20;
const COMPACTION_INTERVAL: Duration = Duration::from_millis(200);

/// Returns about the memory that `entries` take.
pub(super) fn measure_entries(entries: &[Entry]) -> usize {
    let measure_payload = |entry: &Entry| match &entry.payload {
        EntryPayload::Blank => 0,
        EntryPayload::Normal(batch) => {
            count_bytes(batch) + batch.count_commands() * size_of::<Command>()
        }
        EntryPayload::Membership(membership) => {
            let nodes = membership.nodes();
            nodes
                .map(|node| count_bytes(&node) + size_of::<Entry>())
                .sum()
        }
    };
    size_of_val(entries) + entries.iter().map(measure_payload).sum::<usize>()
}

/// Returns a length that the rounds in progress do not reach. A snapshot would write all of their commitments at once,
/// and the log's syncs would wait for that.
fn compute_compaction_bytes(state: &ClusterState) -> usize {
    let rounds = state.list_tasks().filter_map(|task| task.round.as_ref());
    let byte_counts = rounds.map(|round| {
        let commitment_bytes = round.to_context().parameters.get_commitment_len();
        round.get_bank_count() as usize * (commitment_bytes + SUBMISSION_BYTES)
    });
    (byte_counts.sum::<usize>()).clamp(*COMPACTION_BYTES.start(), *COMPACTION_BYTES.end())
}

impl Replica {
    /// Purges the applied entries whenever the log has grown beyond [`COMPACTION_BYTES`].
    pub async fn compact_long_log(self: Arc<Self>) -> Infallible {
        let mut purged_index = 0;
        loop {
            self.log
                .wait_for_byte_count(*COMPACTION_BYTES.start())
                .await;
            let limit = compute_compaction_bytes(&self.applied.read_cluster());
            let index = self.applied.get_index();
            if index > purged_index && self.log.get_byte_count() > limit {
                tracing::info!(
                    limit,
                    "compacting the log, which exceeds its limit in bytes"
                );
                self.purge_applied_entries().await;
                purged_index = index;
            }
            sleep(COMPACTION_INTERVAL).await;
        }
    }

    /// Refuses entries while the log is full. A heartbeat still commits those that it holds.
    pub(super) fn check_log_space(
        &self,
        request: &AppendEntriesRequest<RaftTypes>,
    ) -> Result<(), MessageError> {
        match request.entries.is_empty() || self.log.get_byte_count() <= MAX_LOG_BYTES {
            true => Ok(()),
            false => Err(MessageError::LogFull(MAX_LOG_BYTES)),
        }
    }
}
