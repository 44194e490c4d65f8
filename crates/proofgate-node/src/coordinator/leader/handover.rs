//! Acts on the failure detector's result: it resigns when [`Handover`] says so, and raises the alarms of [`DegradedNodes`].

use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

use proofgate_core::{
    detector::{DegradedNodes, Handover},
    timeouts::HEARTBEAT_INTERVAL,
};
use tokio::time::{Instant, sleep};

use super::Leader;

impl Leader {
    /// It builds the view itself, because a leader with a backlog loses its lease and answers no heartbeat.
    pub(super) async fn hand_over_when_slow(self: Arc<Self>) -> Infallible {
        let (node, replica) = (&self.coordinator.node, &self.coordinator.replica);
        let predecessor = self.pool.lock().predecessor;
        let mut handover = Handover::new(replica.get_resignation_age(), predecessor);
        let mut degraded = DegradedNodes::default();
        let (origin, mut ejected) = (Instant::now(), BTreeSet::new());
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let (view, now) = (self.build_cluster_view(), origin.elapsed());
            for &member in view.placement.ejected.symmetric_difference(&ejected) {
                let storing = view.get_capabilities(member).storing;
                tracing::info!(node = %member, ?storing, "the health of a node has changed");
            }
            ejected.clone_from(&view.placement.ejected);
            let nodes = view
                .ingest
                .iter()
                .map(|it| (it.endpoint.principal, it.capabilities));
            if let Some(message) = degraded.step(nodes, now) {
                node.monitor.raise_alarm("node_degraded", message);
            }
            let voters = replica.list_voters().into_values();
            let voters = Vec::from_iter(voters.map(|id| view.get_capabilities(id.into())));
            let own = view.get_capabilities(node.principal);
            handover.record_certified_count(view.tasks.values().map(|it| it.certified_count).sum());
            handover.record_quorum_size(replica.get_quorum_size());
            let successors = (view.ingest.iter()).filter(|it| {
                it.capabilities.voting.is_healthy() && it.endpoint.principal != node.principal
            });
            handover.record_cpus(
                self.coordinator.headers.probes.was_overloaded(),
                successors.map(|it| it.idle_millicores).max().unwrap_or(0),
            );
            if let Some(cause) = handover.step((own, &voters), replica.has_quorum(), now) {
                tracing::warn!("resigning: {cause}");
                replica.resign().await;
                handover.restart(origin.elapsed());
            }
        }
    }
}
