//! The operator's RPCs.

use std::sync::Arc;

use proofgate_core::{
    BankSizes, Charter, CoordinatorId, Digest, Signed, Violation,
    state::{Command, Operation, OperationError, Order},
    timeouts::{HEARTBEAT_INTERVAL, NODE_LOST_TIMEOUT},
};
use proofgate_proto::{
    bank::ListOrders,
    operator::{
        Administration, FindOrder, GetAdministration, GetChainHead, GetRoundDetail, GetStatus,
        ListBankOutcomes, ListRevokedCoordinators, Operate, OrderOutcome, SignCharter,
    },
    status::{BankOutcome, ClusterStatus, RoundDetail},
};
use proofgate_transport::{Peer, Router, Status};
use tokio::time::{sleep, timeout};

use super::{
    blobs::BlobStore,
    proposals::{ProposalStore, get_unix_time_s},
    status::StatusReporter,
    task_signers::TaskSigners,
};
use crate::{
    leader_connection::LeaderConnection,
    monitor::ClusterSource,
    node::{Node, run_blocking},
    raft::{AppliedState, Replica},
};

pub(super) struct OperatorApi {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub applied: Arc<AppliedState>,
    pub leader_connection: Arc<LeaderConnection>,
    /// The replica of the default task, which logs all orders.
    pub cluster: Arc<Replica>,
    pub signers: Arc<TaskSigners>,
    pub blobs: Arc<BlobStore>,
    pub proposals: Arc<ProposalStore>,
    pub status: Arc<StatusReporter>,
}

async fn get_round_detail(
    api: Arc<OperatorApi>,
    _: Peer,
    GetRoundDetail(round): GetRoundDetail,
) -> Result<Option<RoundDetail>, Status> {
    api.status.history.refresh_records(Some(round)).await;
    Ok(run_blocking(move || api.status.get_round_detail(round)).await)
}

async fn list_bank_outcomes(
    api: Arc<OperatorApi>,
    _: Peer,
    ListBankOutcomes { bank, round }: ListBankOutcomes,
) -> Result<Vec<BankOutcome>, Status> {
    api.status.history.refresh_records(round).await;
    Ok(run_blocking(move || api.status.list_bank_outcomes(bank, round)).await)
}

async fn list_revoked_coordinators(
    api: Arc<OperatorApi>,
    _: Peer,
    _: ListRevokedCoordinators,
) -> Result<Vec<CoordinatorId>, Status> {
    api.replica.catch_up().await?;
    Ok(api.applied.read().list_revoked_coordinators().collect())
}

async fn get_status(
    api: Arc<OperatorApi>,
    peer: Peer,
    _: GetStatus,
) -> Result<ClusterStatus, Status> {
    let (mut status, may_read) = (api.status.get_status(), create_task_filter(&api, &peer));
    (status.alarms).retain(|alarm| alarm.task.as_deref().is_none_or(&may_read));
    Ok(status)
}

/// Returns a function that tells whether the operator `peer` may read the task with a name.
fn create_task_filter(api: &OperatorApi, peer: &Peer) -> impl Fn(&str) -> bool + use<> {
    let grant = api.applied.read().operator_chain.get_grant(peer.principal);
    move |name| grant.as_ref().is_none_or(|grant| grant.covers_task(name))
}

async fn get_chain_head(
    api: Arc<OperatorApi>,
    _: Peer,
    _: GetChainHead,
) -> Result<Option<Digest>, Status> {
    api.replica.catch_up().await?;
    let chain = &api.applied.read().operator_chain;
    Ok(chain.get_charter().map(|_| chain.get_head()))
}

async fn find_order(
    api: Arc<OperatorApi>,
    _: Peer,
    FindOrder(id, committee_version): FindOrder,
) -> Result<bool, Status> {
    api.replica.catch_up().await?;
    let is_applied = (api.applied.read().operator_chain.get_orders())
        .iter()
        .any(|order| order.statement.id == id);
    api.replica.sync_applied().await?;
    api.signers
        .default
        .confirm_orders(committee_version)
        .await?;
    Ok(is_applied && !crate::failpoint::trigger("find_order"))
}

async fn list_orders(
    api: Arc<OperatorApi>,
    _: Peer,
    ListOrders { skipped_count }: ListOrders,
) -> Result<Vec<Arc<Signed<Order>>>, Status> {
    if crate::failpoint::trigger("list_orders") {
        return Ok(Vec::new());
    }
    api.replica.catch_up().await?;
    let chain = &api.applied.read().operator_chain;
    Ok(chain.list_public_orders_after(skipped_count as usize))
}

/// Until the upgrade, only the caller's certificate shows that it is an operator, as in version 1.
async fn sign_charter(
    api: Arc<OperatorApi>,
    peer: Peer,
    SignCharter(charter): SignCharter,
) -> Result<Signed<Charter>, Status> {
    api.replica.catch_up().await?;
    if api.applied.read().operator_chain.get_charter().is_some() {
        return Err(Status::failed_precondition("the cluster has a charter"));
    }
    // The operator has this number from one coordinator. No round before it is checked for evidence.
    let next_round = api.applied.read().get_next_round_number();
    if charter.first_round > next_round {
        return Err(Status::invalid_argument(format!(
            "first_round of the charter is {}; expected at most {next_round}",
            charter.first_round
        )));
    }
    if charter.find_key(peer.principal) != Some(peer.public_key) {
        let message = format!("the charter lacks the key of {}", peer.principal);
        return Err(Status::invalid_argument(message));
    }
    Ok(api.node.sign(charter))
}

pub(super) async fn operate(
    api: Arc<OperatorApi>,
    _: Peer,
    Operate(order): Operate,
) -> Result<OrderOutcome, Status> {
    if crate::failpoint::trigger("drop_order") {
        return Ok(OrderOutcome::Applied);
    }
    api.replica.catch_up().await?;
    let is_new = api
        .applied
        .read_cluster()
        .find_operation(order.statement.id)
        .is_none();
    let (_, operation) = order.statement.operation.split_task();
    if let Some(refusal) = api.refuse_unauthorized(&order) {
        return Ok(refusal);
    }
    if is_new && let Err(error) = (api.check_availability(operation)).await {
        return Ok(OrderOutcome::Refused(error.to_string()));
    }
    // Release 0.2 drops the settings that it does not know, and signs the rest.
    if let Operation::Configure(settings) = operation
        && is_new
        && settings.training.version.is_none()
        && api.applied.read().settings.training.version.is_some()
    {
        return Ok(OrderOutcome::Refused(
            "the settings have no training.version, as from release 0.2, which would reset the later settings; upgrade proofgate".into(),
        ));
    }
    let floor = api.node.consortium.get_class_floor();
    // The signers would announce no further round.
    if let Operation::SetSizes(Some(BankSizes { class_floor, .. })) = *operation
        && is_new
        && class_floor < floor
    {
        return Ok(OrderOutcome::Refused(format!(
            "class_floor is {class_floor}; consortium.toml of coordinator {} requires at least {floor}",
            api.node.principal.id
        )));
    }
    match (log_order(&api, order.clone()).await?, operation) {
        (OrderOutcome::Applied, &Operation::Abort { round, .. }) => {
            wait_for_abort(&api, round).await
        }
        (
            OrderOutcome::Applied,
            Operation::Revoke(_) | Operation::RotateKey(..) | Operation::SetOperator(..),
        ) => {
            // A node that does not confirm it in this time is cut off, and takes no uploads.
            _ = timeout(NODE_LOST_TIMEOUT, wait_for_exclusions(&api)).await;
            Ok(OrderOutcome::Applied)
        }
        (outcome, _) => Ok(outcome),
    }
}

/// Waits until every node that is up has the exclusions of the applied state.
async fn wait_for_exclusions(api: &OperatorApi) {
    let (connection, version) = (
        &api.leader_connection,
        api.applied.read_cluster().get_exclusions_version(),
    );
    while connection.get_state().view.exclusions_version < version {
        connection.end_quiet_interval();
        sleep(HEARTBEAT_INTERVAL / 2).await;
    }
}

/// Waits for the signers' vote, which the abort of a complete accepted set needs.
async fn wait_for_abort(api: &OperatorApi, number: u64) -> Result<OrderOutcome, Status> {
    let is_aborted = api
        .applied
        .wait_for(|state| state.find_abort_result(number));
    Ok(match is_aborted.await {
        true => OrderOutcome::Applied,
        false => OrderOutcome::Refused(OperationError::AbortDismissed(number).to_string()),
    })
}

pub(super) async fn log_order(
    api: &OperatorApi,
    order: Arc<Signed<Order>>,
) -> Result<OrderOutcome, Status> {
    let (id, operator) = (order.statement.id, order.signer);
    let command = Command::from_order(order.clone());
    let checked = {
        let state = api.applied.read_cluster();
        (state.check_command(&command)).map(|()| state.find_unrecorded_refusal(&order))
    };
    match checked {
        Ok(Some(cause)) => return Ok(OrderOutcome::Refused(cause)),
        Ok(None) => _ = api.cluster.propose([command]).await?,
        Err(Violation::UnknownSigner(_)) => {
            return Ok(OrderOutcome::Refused(format!(
                "the key of {operator} is not pinned; an admin must run `proofgate operator add-operator`"
            )));
        }
        Err(violation) => return Ok(OrderOutcome::Refused(violation.to_string())),
    }
    let state = api.applied.read_cluster();
    let Some(record) = state.find_operation(id) else {
        return Ok(OrderOutcome::Superseded);
    };
    let action: String = record.description.chars().take(200).collect();
    tracing::info!(%operator, action, error = record.error, "operator action");
    Ok((record.error.clone()).map_or(OrderOutcome::Applied, OrderOutcome::Refused))
}

async fn get_administration(
    api: Arc<OperatorApi>,
    peer: Peer,
    _: GetAdministration,
) -> Result<Administration, Status> {
    api.replica.catch_up().await?;
    let may_read = create_task_filter(&api, &peer);
    let mut administration = {
        let cluster = api.applied.read_cluster();
        let state = cluster
            .find_task(api.node.consortium.get_task_id())
            .unwrap_or(&cluster);
        Administration {
            operations: cluster.list_task_records(state),
            ..state.into()
        }
    };
    (administration.operations).retain(|record| record.task.as_deref().is_none_or(&may_read));
    if crate::failpoint::trigger("false_settings") {
        administration.settings.retained_rounds = 1;
    }
    Ok(administration)
}

impl OperatorApi {
    /// Adds the RPCs that concern the whole cluster, except for those that carry an order.
    pub fn add_shared_routes(self: &Arc<Self>, router: Router) -> Router {
        let renewals = super::renewals::RenewalStore::open(&self.node, &self.applied);
        (renewals.add_routes(self.proposals.add_routes(router)))
            .route(self, find_order)
            .route(self, sign_charter)
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, get_chain_head)
            .route(self, list_orders)
            .route(self, super::retained::get_retained)
            .route(self, super::promotions::get_promotion)
            .route(self, get_administration)
            .route(self, list_revoked_coordinators)
            .route(self, get_status)
            .route(self, get_round_detail)
            .route(self, list_bank_outcomes)
    }

    /// Refuses a new order that its signer may not give, before it costs any work. The state machine checks the same,
    /// but has no clock and no proposals.
    pub fn refuse_unauthorized(&self, order: &Signed<Order>) -> Option<OrderOutcome> {
        let (operator, statement) = (order.signer, &order.statement);
        let conflict = self.proposals.find_conflict(operator, &statement.operation);
        let state = self.applied.read_cluster();
        if state.find_operation(statement.id).is_some() {
            return None;
        }
        let cause = match (&statement.approvals, conflict) {
            (None, Some(conflict)) => conflict,
            // `log_order` answers these.
            _ if statement.previous != state.operator_chain.get_head()
                || state.operator_chain.get_key(operator).is_none() =>
            {
                return None;
            }
            (approvals, _) => (state.get_authority().check_order(order))
                .and((approvals.iter()).try_for_each(|it| it.check_expiry(get_unix_time_s())))
                .and_then(|()| state.check_new_order(&statement.operation, approvals.as_ref()))
                .err()?
                .to_string(),
        };
        Some(OrderOutcome::Refused(cause))
    }
}
