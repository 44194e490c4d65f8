//! Passes leadership on when this coordinator's link or host is much slower than the others'.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{Principal, responsiveness::Handover};
use tokio::time::Instant;

use super::Leader;

impl Leader {
    pub(super) async fn hand_over_when_slow(self: Arc<Self>) -> Infallible {
        let coordinator = &self.coordinator;
        let (mut handover, origin) = (Handover::default(), Instant::now());
        let mut states = coordinator.leader_connection.subscribe();
        loop {
            _ = states.changed().await;
            let state = states.borrow_and_update().clone();
            let is_slow =
                |node: Principal| state.view.find_ingest(node).is_some_and(|it| it.is_slow);
            if handover.step(is_slow(coordinator.node.principal), origin.elapsed()) {
                tracing::warn!(
                    "handing over: the other sites get late answers from this coordinator"
                );
                coordinator
                    .replica
                    .hand_over(|id| !is_slow(id.into()))
                    .await;
            }
        }
    }
}
