//! Gives up leadership when this coordinator is much slower than the others, or links to them are cut.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

use proofgate_core::{
    Committee, CoordinatorId, Principal,
    responsiveness::Handover,
    timeouts::{HEARTBEAT_INTERVAL, NODE_DOWN_TIMEOUT, NODE_LOST_TIMEOUT},
};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::Leader;
use crate::view::{View, is_up};

/// Longer than the interval at which a write that hangs or keeps failing raises `disk_error`.
const DISK_ERROR_MEMORY_S: u32 = 5;

impl Leader {
    /// It builds the view itself, because a leader with a backlog loses its lease and answers no heartbeat.
    pub(super) async fn hand_over_when_slow(self: Arc<Self>) -> Infallible {
        let (coordinator, replica) = (&self.coordinator, &self.coordinator.replica);
        let (mut handover, origin) = (Handover::default(), Instant::now());
        let (mut connected_at, mut has_resigned) = (origin, false);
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
            } else {
                continue;
            }
            connected_at = Instant::now();
        }
    }

    /// Notes a heartbeat of `node`, if its disk `raft_id` votes. It also counts as a call of each voter that
    /// answers `node`, by its `delays`, and not this leader: that one is up behind a link that is cut both ways.
    pub(super) fn record_caller(
        &self,
        node: Principal,
        raft_id: u64,
        delays: &[(CoordinatorId, u32)],
    ) {
        let voters = self.coordinator.replica.list_voters();
        if voters.get(&raft_id).is_none_or(|&id| node != id.into()) {
            return;
        }
        let is_behind_cut_link = |voter| {
            self.coordinator.leader_connection.get_silence(voter) >= NODE_LOST_TIMEOUT
                && (delays.iter()).any(|&(id, delay_ms)| id == voter && is_up(delay_ms.into()))
        };
        for (voter_raft_id, voter) in voters {
            if voter_raft_id == raft_id || is_behind_cut_link(voter) {
                (self.pool.lock().voter_calls).insert(voter_raft_id, Instant::now());
            }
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
        // Under load, the quorum also lapses while a majority still answers.
        let (calling, storing) = self.list_reachable_voters();
        calling.len() >= majority && storing.len() < majority
    }

    /// Lists the Raft ids of the voters that call this leader, and of those that store its entries.
    fn list_reachable_voters(&self) -> (BTreeSet<u64>, BTreeSet<u64>) {
        let replica = &self.coordinator.replica;
        let (voters, mut pool) = (replica.list_voters(), self.pool.lock());
        let mut storing = replica.list_replicating_disks(&mut pool.replication_targets);
        storing.retain(|raft_id| voters.contains_key(raft_id));
        let calling = voters.into_keys().filter(|raft_id| {
            (pool.voter_calls.get(raft_id)).is_some_and(|time| time.elapsed() < NODE_DOWN_TIMEOUT)
        });
        (calling.collect(), storing)
    }

    /// Lists the Raft ids of the voters that send heartbeats to this leader, and store its entries. A log
    /// shows no failing disk while nothing commits, so the alarm `disk_error` excludes a voter too.
    fn list_connected_voters(&self, view: &View) -> Vec<u64> {
        let (node, replica) = (&self.coordinator.node, &self.coordinator.replica);
        let (voters, own_alarms) = (replica.list_voters(), node.monitor.list_alarms());
        let has_disk_failed = |raft_id: &u64| {
            (view.alarms.iter().chain(&own_alarms)).any(|alarm| {
                voters
                    .get(raft_id)
                    .is_some_and(|&id| alarm.node == id.into())
                    && alarm.kind == "disk_error"
                    && alarm.age_s < DISK_ERROR_MEMORY_S
            })
        };
        // If every majority needs a follower with errors, each leader would resign in turn.
        let (calling, storing) = self.list_reachable_voters();
        let intact = calling.union(&storing).filter(|it| !has_disk_failed(it));
        let has_intact_majority = intact.count() >= Committee::compute_majority(voters.len());
        let is_excluded = |raft_id: &u64| {
            has_disk_failed(raft_id) && (has_intact_majority || *raft_id == replica.get_raft_id())
        };
        (voters.iter())
            .filter(|&(raft_id, &id)| {
                (view.find_live_ingest(id.into())).is_some_and(|it| !it.is_log_stuck)
                    && !is_excluded(raft_id)
            })
            .map(|(&raft_id, _)| raft_id)
            .collect()
    }
}
