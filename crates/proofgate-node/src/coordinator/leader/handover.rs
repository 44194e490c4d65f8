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
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let view = self.build_view();
            if !self.is_unreachable(&view) {
                reachable_at = Instant::now();
            }
            let is_slow = view.is_slow_minority(coordinator.node.principal);
            if handover.step(is_slow, origin.elapsed()) {
                tracing::warn!("resigning: this coordinator is much slower than the others");
            } else if reachable_at.elapsed() >= NODE_LOST_TIMEOUT {
                tracing::warn!(
                    "resigning: a majority answers this coordinator, but cannot call it"
                );
            } else {
                continue;
            }
            coordinator.replica.resign().await;
            reachable_at = Instant::now();
        }
    }

    /// Returns whether a majority of the voters answers this leader, and no majority sends it heartbeats.
    ///
    /// Relays make reachability transitive. So a leader outside a connected majority either reaches none of its
    /// members, which then elect another, or all of them, and then it has a quorum.
    fn is_unreachable(&self, view: &View) -> bool {
        let voters = self.coordinator.replica.list_voters();
        let callers = (voters.values()).filter(|&&id| view.find_live_ingest(id.into()).is_some());
        self.coordinator.replica.has_quorum()
            && callers.count() < Committee::compute_majority(voters.len())
    }
}
