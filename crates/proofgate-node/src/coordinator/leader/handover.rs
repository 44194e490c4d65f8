//! Gives up leadership when this coordinator is much slower than the others, or links to them are cut.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    Committee, Principal,
    responsiveness::Handover,
    timeouts::{HEARTBEAT_INTERVAL, NODE_DOWN_TIMEOUT, NODE_LOST_TIMEOUT, RESIGNATION_DURATION},
};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::Leader;
use crate::view::View;

/// Longer than the interval at which a write that hangs or keeps failing raises `disk_error`.
const DISK_ERROR_MEMORY_S: u32 = 5;

impl Leader {
    /// It builds the view itself, because a leader with a backlog loses its lease and answers no heartbeat.
    pub(super) async fn hand_over_when_slow(self: Arc<Self>) -> Infallible {
        let (coordinator, replica) = (&self.coordinator, &self.coordinator.replica);
        let (mut handover, origin) = (Handover::default(), Instant::now());
        let (mut connected_at, mut has_resigned) = (origin, false);
        replica.prepare_resignation();
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let view = self.build_view();
            if !self.has_cut_links(&view) {
                connected_at = Instant::now();
            }
            let is_slow = view.is_slow_minority(coordinator.node.principal);
            if handover.step(is_slow, origin.elapsed()) {
                tracing::warn!("resigning: this coordinator is much slower than the others");
                replica.resign().await;
            } else if connected_at.elapsed() >= NODE_LOST_TIMEOUT {
                tracing::warn!(
                    "resigning: no majority both sends heartbeats to this coordinator and stores its entries"
                );
                // The earlier resignation has elected nobody, so the successor needs this coordinator's
                // vote. It gets that only with the whole log, which only a transfer gives it.
                let successor = (self.list_connected_voters(&view).into_iter())
                    .filter(|&raft_id| has_resigned && raft_id != replica.get_raft_id())
                    .choose(&mut rand::rng());
                match successor {
                    Some(raft_id) => replica.transfer_leadership(raft_id).await,
                    None => replica.resign().await,
                }
                has_resigned = true;
                sleep(RESIGNATION_DURATION).await;
            } else {
                continue;
            }
            connected_at = Instant::now();
        }
    }

    /// Notes a heartbeat of `node`, if its disk `raft_id` votes.
    pub(super) fn record_caller(&self, node: Principal, raft_id: u64) {
        let voters = self.coordinator.replica.list_voters();
        if voters.get(&raft_id).is_some_and(|&id| node == id.into()) {
            self.pool.lock().voter_calls.insert(raft_id, Instant::now());
        }
    }

    /// Returns whether a majority is up, but none has both directions to this leader, as a fold needs.
    /// Counts Raft's voters, since after an eviction no other leader would reach more members.
    fn has_cut_links(&self, view: &View) -> bool {
        let voters = self.coordinator.replica.list_voters();
        let majority = Committee::compute_majority(voters.len());
        if self.coordinator.replica.has_quorum() {
            return self.list_connected_voters(view).len() < majority;
        }
        let pool = self.pool.lock();
        let call_times = (voters.keys()).filter_map(|raft_id| pool.voter_calls.get(raft_id));
        let recent_times = call_times.filter(|time| time.elapsed() < NODE_DOWN_TIMEOUT);
        recent_times.count() >= majority
    }

    /// Lists the Raft ids of the voters that send heartbeats to this leader, and store its entries. This
    /// leader is not among them while its disk fails, which its log does not show if nothing commits.
    fn list_connected_voters(&self, view: &View) -> Vec<u64> {
        let (node, replica) = (&self.coordinator.node, &self.coordinator.replica);
        let has_disk_failed = (node.monitor.list_alarms().iter())
            .any(|alarm| alarm.kind == "disk_error" && alarm.age_s < DISK_ERROR_MEMORY_S);
        (replica.list_voters().into_iter())
            .filter(|&(raft_id, _)| !has_disk_failed || raft_id != replica.get_raft_id())
            .filter(|&(_, id)| {
                (view.find_live_ingest(id.into())).is_some_and(|it| !it.is_log_stuck)
            })
            .map(|(raft_id, _)| raft_id)
            .collect()
    }
}
