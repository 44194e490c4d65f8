//! Gives up leadership when this coordinator is much slower than the others, or they cannot call it.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    Committee,
    responsiveness::Handover,
    timeouts::{HEARTBEAT_INTERVAL, NODE_LOST_TIMEOUT},
};
use tokio::time::{Instant, sleep};

use super::Leader;
use crate::view::View;

impl Leader {
    /// It builds the view itself, because a leader with a backlog loses its lease and answers no heartbeat.
    pub(super) async fn hand_over_when_slow(self: Arc<Self>) -> Infallible {
        let coordinator = &self.coordinator;
        let (mut handover, origin) = (Handover::default(), Instant::now());
        let mut reachable_at = origin;
        coordinator.replica.prepare_resignation();
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let view = self.build_view();
            // A leader without a quorum refuses heartbeats, so their absence shows nothing.
            if !coordinator.replica.has_quorum() || self.is_called_by_majority(&view) {
                reachable_at = Instant::now();
            }
            let is_slow = view.is_slow_minority(coordinator.node.principal);
            let cause = if handover.step(is_slow, origin.elapsed()) {
                "this coordinator is much slower than the others"
            } else if reachable_at.elapsed() >= NODE_LOST_TIMEOUT {
                "no majority both sends heartbeats to this coordinator and stores its entries"
            } else {
                continue;
            };
            tracing::warn!("resigning: {cause}");
            coordinator.replica.resign().await;
            reachable_at = Instant::now();
        }
    }

    /// Counts Raft's voters, since after an eviction no other leader would reach more members.
    /// A voter counts only if it also stores this leader's entries, since a fold needs both directions.
    fn is_called_by_majority(&self, view: &View) -> bool {
        let voters = self.coordinator.replica.list_voters();
        let live = (voters.values()).filter_map(|&id| view.find_live_ingest(id.into()));
        live.filter(|voter| !voter.is_log_stuck).count()
            >= Committee::compute_majority(voters.len())
    }
}
