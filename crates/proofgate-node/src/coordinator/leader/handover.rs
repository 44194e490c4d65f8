//! Gives up leadership when this coordinator's link or host is much slower than the others'.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{responsiveness::Handover, timeouts::HEARTBEAT_INTERVAL};
use tokio::time::{Instant, sleep};

use super::Leader;

impl Leader {
    /// It builds the view itself, because a leader with a backlog loses its lease and answers no heartbeat.
    pub(super) async fn hand_over_when_slow(self: Arc<Self>) -> Infallible {
        let coordinator = &self.coordinator;
        let (mut handover, origin) = (Handover::default(), Instant::now());
        coordinator.replica.prepare_resignation();
        loop {
            coordinator.leader_connection.sleep_while_quiet().await;
            sleep(HEARTBEAT_INTERVAL).await;
            let is_due = (self.build_view()).is_slow_minority(coordinator.node.principal);
            if handover.step(is_due, origin.elapsed()) {
                tracing::warn!("resigning: this coordinator is much slower than the others");
                coordinator.replica.resign().await;
            }
        }
    }
}
