//! Detects logs that do not advance: the followers' on the leader, and this coordinator's own.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use openraft::{Instant as _, async_runtime::WatchReceiver};
use proofgate_core::timeouts::{COMMIT_TIMEOUT, NODE_DOWN_TIMEOUT, NODE_LOST_TIMEOUT};
use tokio::time::{Instant, sleep};

use super::Replica;

/// For each Raft id, a committed index that its disk has yet to store, and since when.
#[derive(Default)]
pub(crate) struct ReplicationTargets(BTreeMap<u64, (u64, Instant)>);

impl Replica {
    /// Lists the Raft ids that acknowledge this leader's appends, and store each committed entry within [`NODE_LOST_TIMEOUT`].
    pub fn list_replicating_disks(&self, targets: &mut ReplicationTargets) -> BTreeSet<u64> {
        let ack_timeout = NODE_DOWN_TIMEOUT + self.network.timer.get_lease();
        let (committed_index, metrics) = (self.applied.get_index(), self.raft.metrics());
        let (metrics, now) = (metrics.borrow_watched(), Instant::now());
        let mut raft_ids = BTreeSet::new();
        for (&raft_id, matched) in metrics.replication.iter().flatten() {
            let target = targets.0.entry(raft_id).or_insert((committed_index, now));
            if matched.is_some_and(|log_id| log_id.index >= target.0) {
                *target = (committed_index, now);
            }
            let acked_at = (metrics.heartbeat.as_ref()).and_then(|times| *times.get(&raft_id)?);
            let has_acked = raft_id == self.get_raft_id()
                || acked_at.is_some_and(|time| time.into_inner().elapsed() < ack_timeout);
            if has_acked && now - target.1 < NODE_LOST_TIMEOUT {
                raft_ids.insert(raft_id);
            }
        }
        raft_ids
    }

    /// Returns whether the write in progress has lasted far longer than the recent ones.
    pub(super) fn is_log_hung(&self) -> bool {
        self.log.get_write_age() > self.get_commit_timeout()
    }

    /// Raises an alarm while a write to the log does not complete.
    pub async fn watch_log_writes(self: Arc<Self>) -> Infallible {
        loop {
            sleep(COMMIT_TIMEOUT).await;
            if self.is_log_hung() {
                let message = format!(
                    "a write to the log has not completed for {} s; the disk hangs or is full",
                    self.log.get_write_age().as_secs()
                );
                self.node.monitor.raise_alarm("disk_error", message);
            }
        }
    }
}
