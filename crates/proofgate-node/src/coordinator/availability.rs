//! Refuses an order that would stop the cluster, given the nodes that work now.

use std::time::Duration;

use futures::future::join_all;
use proofgate_core::{
    MIN_VERDICT_SITES, Principal,
    state::Operation,
    timeouts::{HEARTBEAT_INTERVAL, NODE_LOST_TIMEOUT},
};
use tokio::time::{Instant, sleep};

use super::operator_api::OperatorApi;
use crate::{rpc::RewriteOrderRecord, view::View};

/// Why an action would stop the cluster.
#[derive(Debug, thiserror::Error)]
pub(super) enum AvailabilityError {
    #[error("a model is loaded with the LoadModel RPC, which stores its bytes")]
    ModelWithoutBytes,
    #[error(transparent)]
    Range(#[from] proofgate_core::RangeError),
    #[error(
        "cannot {action}: {remaining_count} {kind} would be up, and {required_count} are needed"
    )]
    TooFewNodes {
        action: String,
        kind: &'static str,
        remaining_count: usize,
        required_count: usize,
    },
}

impl OperatorApi {
    pub async fn check_availability(&self, operation: &Operation) -> Result<(), AvailabilityError> {
        use Operation::{Drain, MoveCoordinator, ReplaceCoordinator, Revoke};
        let (connection, start) = (&self.leader_connection, Instant::now());
        if !matches!(
            operation,
            Drain(_) | MoveCoordinator(..) | ReplaceCoordinator { .. } | Revoke(_)
        ) {
            return check_against_view(operation, &connection.get_state().view, (&[], 0));
        }
        loop {
            // A refused order goes to a second coordinator, which must not accept it on an older view.
            let now = Some(Instant::now());
            (connection.wait_for_state(|state| state.received_at >= now)).await;
            let received = connection.get_state();
            let recorders = self.list_recorders(operation, &received.view).await;
            let result = check_against_view(
                operation,
                &received.view,
                (&recorders, self.replica.get_quorum_size()),
            );
            // A new leader has not yet heard from every node that is up.
            let leader_uptime = Duration::from_millis(received.view.leader_uptime_ms);
            if result.is_ok() || leader_uptime.max(start.elapsed()) >= NODE_LOST_TIMEOUT {
                return result;
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Lists the coordinators that have just written their order records, if `operation` removes or moves one. A coordinator that
    /// cannot record an order signs nothing after it, and its heartbeats say so only once a write has failed.
    async fn list_recorders(&self, operation: &Operation, view: &View) -> Vec<Principal> {
        let leaver = match *operation {
            Operation::ReplaceCoordinator { old, .. } | Operation::MoveCoordinator(old, _) => {
                old.into()
            }
            Operation::Revoke(node) if view.coordinators.iter().any(|it| it.principal == node) => {
                node
            }
            _ => return Vec::new(),
        };
        let (client, timeout) = (&self.node.client, self.replica.get_commit_timeout());
        let members = view.coordinators.iter();
        let remaining = members.filter(|it| {
            it.principal != leaver && view.get_capabilities(it.principal).voting.is_usable()
        });
        let writes = remaining.map(async |member| {
            let result = client.call(member, RewriteOrderRecord, timeout).await;
            result.ok().map(|()| member.principal)
        });
        join_all(writes).await.into_iter().flatten().collect()
    }
}

fn check_against_view(
    operation: &Operation,
    view: &View,
    (recorders, quorum_size): (&[Principal], usize),
) -> Result<(), AvailabilityError> {
    let count_voters_without = |leaver| {
        recorders
            .iter()
            .copied()
            .filter(|&node| node != leaver && view.get_capabilities(node).voting.is_usable())
            .count()
    };
    let majority = proofgate_core::Committee::compute_majority(view.coordinators.len());
    let (remaining_count, required_count, kind) = match *operation {
        Operation::LoadModel { .. } | Operation::ReplaceModel(_) => {
            return Err(AvailabilityError::ModelWithoutBytes);
        }
        Operation::Configure(ref settings) => {
            return Ok(settings.check_verdict_quorum(majority)?);
        }
        // No round opens until a majority has answered at the new addresses, and no order can correct one before that.
        Operation::ReplaceCoordinator { old, .. } | Operation::MoveCoordinator(old, _) => (
            count_voters_without(old.into()),
            majority.max(quorum_size),
            "voting coordinators",
        ),
        Operation::Revoke(node)
            if view
                .coordinators
                .iter()
                .any(|member| member.principal == node) =>
        {
            (
                count_voters_without(node),
                majority.max(quorum_size),
                "voting coordinators",
            )
        }
        Operation::Drain(node) if view.find_ingest(node).is_some() => {
            let others = view.list_available_ingest();
            let others = others
                .map(|it| it.endpoint.principal)
                .filter(|&it| it != node);
            match (others.clone().count(), view.get_copy_count()) {
                (count, copy_count) if count < copy_count => (count, copy_count, "ingest roles"),
                _ => (
                    view.registry.count_sites(others),
                    MIN_VERDICT_SITES,
                    "sites with an ingest role",
                ),
            }
        }
        _ => return Ok(()),
    };
    if remaining_count < required_count {
        return Err(AvailabilityError::TooFewNodes {
            action: operation.to_string(),
            kind,
            remaining_count,
            required_count,
        });
    }
    Ok(())
}
