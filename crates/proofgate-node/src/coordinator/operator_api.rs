//! The operator's RPCs.

use std::{sync::Arc, time::SystemTime};

use proofgate_core::{
    Digest, ModelState, Principal,
    state::{Command, Operation},
};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::{
    operator::{Administration, GetAdministration, GetStatus, LoadModel, Operate},
    status::ClusterStatus,
};
use proofgate_transport::{Peer, Router, Status};

use super::Coordinator;
use crate::node::{run_blocking, to_retry};

pub(super) fn add_routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    router
        .route(coordinator, operate)
        .route(coordinator, load_model)
        .route(coordinator, get_administration)
        .route(coordinator, get_status)
}

async fn get_status(
    coordinator: Arc<Coordinator>,
    _: Peer,
    _: GetStatus,
) -> Result<ClusterStatus, Status> {
    Ok(coordinator.get_status())
}

async fn operate(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    Operate { id, operation }: Operate,
) -> Result<Result<(), String>, Status> {
    coordinator.replica.catch_up().await?;
    let is_new = coordinator.applied.read().find_operation(id).is_none();
    if is_new && let Err(error) = coordinator.check_availability(&operation) {
        return Ok(Err(error));
    }
    coordinator
        .log_operation(id, peer.principal, operation)
        .await
}

async fn load_model(
    coordinator: Arc<Coordinator>,
    peer: Peer,
    request: LoadModel,
) -> Result<Result<(), String>, Status> {
    let (model, optimizer_state) = (request.model.clone(), request.optimizer_state.clone());
    let decode = move || {
        let dimension = Model::decode(model)?.get_dimension();
        OptimizerState::decode(optimizer_state)?
            .check_dimension(dimension)
            .map(|()| dimension as u64)
    };
    let dimension = match run_blocking(decode).await {
        Ok(dimension) => dimension,
        Err(error) => return Ok(Err(error.to_string())),
    };
    let (model, optimizer_state) = tokio::try_join!(
        coordinator.replicate_blob(request.model),
        coordinator.replicate_blob(request.optimizer_state)
    )?;
    let operation = Operation::LoadModel {
        state: ModelState {
            model,
            optimizer_state,
        },
        dimension,
    };
    coordinator
        .log_operation(request.id, peer.principal, operation)
        .await
}

async fn get_administration(
    coordinator: Arc<Coordinator>,
    _: Peer,
    _: GetAdministration,
) -> Result<Administration, Status> {
    coordinator.replica.catch_up().await?;
    let state = coordinator.applied.read();
    Ok(Administration {
        settings: state.settings.clone(),
        roster: state.roster.clone(),
        operations: state.operations.clone(),
    })
}

impl Coordinator {
    async fn log_operation(
        &self,
        id: Digest,
        operator: Principal,
        operation: Operation,
    ) -> Result<Result<(), String>, Status> {
        let unix_time_s = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs();
        self.replica
            .propose([Command::Operate {
                id,
                operator,
                unix_time_s,
                operation: Box::new(operation),
            }])
            .await?;
        let state = self.applied.read();
        let record = state
            .find_operation(id)
            .ok_or_else(|| to_retry("the action is not in the log"))?;
        let action: String = record.description.chars().take(200).collect();
        tracing::info!(%operator, action, error = record.error, "operator action");
        Ok(record.error.clone().map_or(Ok(()), Err))
    }

    /// Refuses an action that would stop the cluster, given the nodes that are up now.
    fn check_availability(&self, operation: &Operation) -> Result<(), String> {
        let link_state = self.link.get_state();
        let view = &link_state.view;
        let is_up_without = |node: Principal, leaver: Principal| {
            node != leaver && view.find_live_ingest(node).is_some()
        };
        let count_voters_without = |leaver| {
            self.replica
                .list_voters()
                .into_values()
                .filter(|&voter| is_up_without(voter.into(), leaver))
                .count()
        };
        let majority = proofgate_core::Committee::compute_majority(view.coordinators.len());
        let (remaining_count, required_count, kind) = match *operation {
            Operation::LoadModel { .. } => {
                return Err(
                    "a model is loaded with the LoadModel RPC, which stores its bytes".into(),
                );
            }
            Operation::ReplaceCoordinator { old, .. } => (
                count_voters_without(old.into()),
                majority,
                "voting coordinators",
            ),
            Operation::Revoke(node)
                if view
                    .coordinators
                    .iter()
                    .any(|member| member.principal == node) =>
            {
                (count_voters_without(node), majority, "voting coordinators")
            }
            Operation::Drain(node) if view.find_ingest(node).is_some() => (
                view.ingest
                    .iter()
                    .filter(|other| {
                        !other.is_drained && is_up_without(other.endpoint.principal, node)
                    })
                    .count(),
                view.get_copy_count(),
                "ingest roles",
            ),
            _ => return Ok(()),
        };
        if remaining_count < required_count {
            return Err(format!(
                "cannot {operation}: {remaining_count} {kind} would be up, and {required_count} are needed"
            ));
        }
        Ok(())
    }
}
