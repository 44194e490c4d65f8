//! Gives up leadership when this coordinator's link or host is much slower than the others'.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{Committee, responsiveness::Handover, timeouts::HEARTBEAT_INTERVAL};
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
            let view = self.build_view();
            let is_slow = |node| view.find_live_ingest(node).map(|it| it.is_slow);
            let members = view.coordinators.iter();
            let healthy = members.filter(|it| is_slow(it.principal) == Some(false));
            let is_replaceable =
                healthy.count() >= Committee::compute_majority(view.coordinators.len());
            let is_due = is_replaceable && is_slow(coordinator.node.principal) == Some(true);
            if handover.step(is_due, origin.elapsed()) {
                tracing::warn!("resigning: this coordinator is much slower than the others");
                coordinator.replica.resign().await;
            }
        }
    }
}
