//! Keeps a newcomer that has failed since its report from taking a seat at the end of the round.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    state::{ClusterState, Command},
    timeouts::{HEARTBEAT_INTERVAL, NODE_DOWN_TIMEOUT},
};
use proofgate_proto::get_endpoint;
use tokio::time::sleep;

use super::LocalCoordinator;
use crate::rpc::GetCommitteeChanges;

pub(super) async fn watch_newcomer(coordinator: Arc<LocalCoordinator>) -> Infallible {
    loop {
        let find_ready = |state: &ClusterState| state.find_ready_newcomer().cloned();
        let newcomer = coordinator.applied.wait_for(find_ready).await;
        let (client, endpoint) = (&coordinator.node.client, get_endpoint(&newcomer));
        let probe = client.call(&endpoint, GetCommitteeChanges(u32::MAX), NODE_DOWN_TIMEOUT);
        if let Err(status) = probe.await {
            let cause = status.message();
            tracing::warn!(newcomer = %newcomer.id, cause, "postponing the change of the committee");
            let command = Command::WithdrawReadiness(newcomer.id);
            _ = coordinator.replica.commit_as_leader(vec![command]).await;
        }
        sleep(HEARTBEAT_INTERVAL).await;
    }
}
