//! An operator: changes settings and membership, and reads the status.

mod eviction;
mod replacement;
mod status;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use proofgate_core::{
    Charter, CoordinatorId, Digest, Endorsed, OperatorKey, Principal, Registration, Role,
    RoundSettings, Signed,
    state::{Operation, Order, Upgrade},
};
use proofgate_model::{Model, OptimizerState, RULES_VERSION};
use proofgate_proto::operator::{
    Administration, FindOrder, GetAdministration, GetChainHead, LoadModel, Operate, OrderOutcome,
    SignCharter,
};
use proofgate_transport::{Status, call_hedged};

pub use self::replacement::ReplacementProgress;
use crate::{
    Error, OperatorConfig, Session, answer_error::AnswerError, failover::Schedule,
    observation::Request,
};

/// A model is sent to a second coordinator only if the first is slower than this.
const MIN_LOAD_BYTES_PER_SECOND: f64 = 2e6;
const AWAITS_UPGRADE: &str = "the cluster was founded by an earlier release, and has pinned no operator's key; run `proofgate operator upgrade` first";

/// An operator. Clones share their state.
#[derive(Clone)]
pub struct Operator(Session);

impl Operator {
    /// Loads the files that `config` names. It opens no connection.
    pub fn open(config: &OperatorConfig) -> Result<Self, Error> {
        Self::from_session(Session::open(config)?)
    }

    /// Creates an operator that makes its calls through `session`.
    pub fn from_session(session: Session) -> Result<Self, Error> {
        session.require_role(Role::Operator).map(Self)
    }

    /// Returns the session, which reads rounds, certificates, models and audit bundles.
    pub fn get_session(&self) -> &Session {
        &self.0
    }

    /// Signs `operation` and applies it exactly once, however often it is retried.
    ///
    /// [`Operation::Resume`] first orders the latest training rules, unless the settings have a version.
    pub async fn operate(&self, operation: Operation) -> Result<(), Error> {
        if matches!(operation, Operation::Resume { .. })
            && (self.get_administration().await?.settings.training.version).is_none()
        {
            self.change_settings(|mut settings| {
                settings.training.version.get_or_insert(RULES_VERSION);
                Ok(settings)
            })
            .await?;
        }
        self.send_order(operation, Schedule::BULK, Operate).await
    }

    /// Orders the settings that `change` makes of the current ones. See [`Self::operate_on_head`].
    pub async fn change_settings(
        &self,
        change: impl Fn(RoundSettings) -> Result<RoundSettings, Error>,
    ) -> Result<(), Error> {
        self.operate_on_head(|| async {
            change(self.get_administration().await?.settings).map(Operation::Configure)
        })
        .await
    }

    /// Applies an operation that depends on the cluster's state. `create_operation` runs again whenever
    /// another order comes first, so that the operation does not undo that order.
    pub async fn operate_on_head<F: Future<Output = Result<Operation, Error>>>(
        &self,
        create_operation: impl Fn() -> F,
    ) -> Result<(), Error> {
        self.send_derived_order(create_operation, Schedule::BULK, Operate)
            .await
    }

    /// Sets the initial model and optimizer state. From round 1 on, use [`Self::replace_model`].
    pub async fn load_model(
        &self,
        model: &Model,
        optimizer_state: &OptimizerState,
    ) -> Result<(), Error> {
        let operation = Operation::from_model(model, optimizer_state)?;
        self.send_model(operation, model, optimizer_state).await
    }

    /// Signs `operation`, and sends it with the blobs that it names.
    async fn send_model(
        &self,
        operation: Operation,
        model: &Model,
        optimizer_state: &OptimizerState,
    ) -> Result<(), Error> {
        let length = model.as_bytes().len() + optimizer_state.as_bytes().len();
        let schedule = Schedule {
            wait: Duration::from_secs_f64(length as f64 / MIN_LOAD_BYTES_PER_SECOND),
            ..Schedule::BULK
        };
        let blobs = [model.as_bytes().clone(), optimizer_state.as_bytes().clone()];
        let schedule = Schedule {
            attachments: &blobs,
            ..schedule
        };
        self.send_order(operation, schedule, LoadModel).await
    }

    /// Returns the head of the operators' chain; `None` if the cluster awaits [`Self::upgrade_cluster`].
    pub async fn get_chain_head(&self) -> Result<Option<Digest>, Error> {
        self.0.follow_committee().await?;
        (self.0.call_majority(GetChainHead, Schedule::IMMEDIATE)).await
    }

    /// Pins this operator's key, `participant_floor` and `nodes` in a cluster of version 1.
    pub async fn upgrade_cluster(
        &self,
        participant_floor: u32,
        nodes: Vec<(Principal, Registration)>,
    ) -> Result<(), Error> {
        if self.get_chain_head().await?.is_some() {
            let cause = proofgate_core::state::OperationError::AlreadyUpgraded;
            return Err(Error::OperationRefused(cause.to_string()));
        }
        loop {
            let first_round = self.get_next_round().await?;
            match self
                .send_upgrade(first_round, participant_floor, nodes.clone())
                .await
            {
                Err(Error::OperationRefused(_)) if self.get_next_round().await? > first_round => {}
                result => return result,
            }
        }
    }

    async fn get_next_round(&self) -> Result<u64, Error> {
        let rounds = self.get_status().await?.rounds;
        Ok(rounds.first().map_or(0, |newest| newest.round) + 1)
    }

    async fn send_upgrade(
        &self,
        first_round: u64,
        participant_floor: u32,
        nodes: Vec<(Principal, Registration)>,
    ) -> Result<(), Error> {
        let (administration, identity) = (self.get_administration().await?, self.0.get_identity());
        let charter = Charter {
            cluster_id: self.0.get_committees().get_latest().cluster_id,
            first_round,
            participant_floor,
            operators: vec![OperatorKey {
                id: identity.get_principal().id,
                key: identity.get_public_key(),
            }],
        };
        let validated = charter.validate();
        validated.map_err(|error| Error::OperationRefused(error.to_string()))?;
        let charter = self.collect_endorsement(charter).await?;
        let upgrade = Upgrade::new(
            charter,
            nodes,
            &administration.roster,
            administration.settings,
        );
        self.operate(Operation::Upgrade(Box::new(upgrade))).await
    }

    async fn collect_endorsement(&self, charter: Charter) -> Result<Endorsed<Charter>, Error> {
        let (committees, mut endorsed) = (self.0.get_committees(), Endorsed::new(charter));
        let committee = committees.get_latest();
        while endorsed.verify(committee).is_err() {
            let is_missing = |id: &CoordinatorId| !endorsed.signatures.contains_key(id);
            let missing = || {
                committee
                    .members
                    .iter()
                    .filter(|member| is_missing(&member.id))
            };
            let check = |signed: &Signed<Charter>| {
                let member = missing().find(|member| signed.signer == member.id.into());
                let is_valid =
                    member.is_some_and(|member| signed.verify(member.signing_key).is_ok());
                (is_valid && signed.statement == endorsed.statement)
                    .then_some(())
                    .ok_or(AnswerError::NoNewSignature)
            };
            let schedule = Schedule {
                first_coordinator: missing().next().map(|member| member.id),
                ..Schedule::IMMEDIATE
            };
            let request = SignCharter(endorsed.statement.clone());
            let signed = self.0.call_coordinators(request, schedule, check).await?;
            (endorsed.signatures).insert(CoordinatorId(signed.signer.id), signed.signature);
        }
        Ok(endorsed)
    }

    /// Signs `operation` for the head of the chain, and again whenever another order comes first.
    async fn send_order<R: Request<Response = OrderOutcome>>(
        &self,
        operation: Operation,
        schedule: Schedule<'_>,
        create_request: impl Fn(Arc<Signed<Order>>) -> R,
    ) -> Result<(), Error> {
        let create_operation = || std::future::ready(Ok(operation.clone()));
        self.send_derived_order(create_operation, schedule, create_request)
            .await
    }

    /// Does the same as [`Self::send_order`], and calls `create_operation` after each read of the head.
    /// No answer of one coordinator ends it, since an evicted one could then keep its seat from being filled.
    async fn send_derived_order<
        R: Request<Response = OrderOutcome>,
        F: Future<Output = Result<Operation, Error>>,
    >(
        &self,
        create_operation: impl Fn() -> F,
        schedule: Schedule<'_>,
        create_request: impl Fn(Arc<Signed<Order>>) -> R,
    ) -> Result<(), Error> {
        let (id, identity) = (Digest(rand::random()), self.0.get_identity());
        let send = async {
            let (mut refusing_coordinator, mut is_repeated) = (None, false);
            loop {
                let head = self.get_chain_head().await?;
                let operation = create_operation().await?;
                if head.is_none() && !matches!(operation, Operation::Upgrade(_)) {
                    return Err(Error::OperationRefused(AWAITS_UPGRADE.into()));
                }
                let order = Order {
                    cluster_id: self.0.get_committees().get_latest().cluster_id,
                    id,
                    previous: head.unwrap_or_default(),
                    unix_time_s: SystemTime::UNIX_EPOCH
                        .elapsed()
                        .unwrap_or_default()
                        .as_secs(),
                    operation,
                };
                let order =
                    Signed::sign(order, identity.get_principal(), identity.get_signing_key());
                let request = create_request(Arc::new(order));
                match self
                    .0
                    .call_coordinators(request, schedule, |_| Ok(()))
                    .await?
                {
                    OrderOutcome::Applied => {
                        // Each repetition signs another order with this id, and a lying leader can give each
                        // coordinator a different one. Those with the same head hold the same order.
                        let head = match is_repeated {
                            true => self.get_chain_head().await?,
                            false => None,
                        };
                        if self.confirm_order(id, head).await {
                            return Ok(());
                        }
                    }
                    OrderOutcome::Refused(cause) => {
                        let sender = self.0.list_coordinators(None)[0].1.principal;
                        if *refusing_coordinator.get_or_insert(sender) != sender {
                            return Err(Error::OperationRefused(cause));
                        }
                        self.0
                            .record_cause(format!("only {sender} has refused it: {cause}"))
                    }
                    OrderOutcome::Superseded => {
                        self.0.record_cause("another order came first".into())
                    }
                }
                is_repeated = true;
                self.0.skip_preferred_coordinator();
            }
        };
        let timeout = self.0.0.timeouts.request.saturating_add(schedule.wait);
        self.0
            .run_with_timeout("request", Some(timeout), send)
            .await
    }

    /// Returns whether a majority has applied the order with `id`, and has `expected_head` if that is given.
    /// Every other majority then has a member that signs no later round without it.
    async fn confirm_order(&self, id: Digest, expected_head: Option<Digest>) -> bool {
        let coordinators = self.0.list_coordinators(None);
        let Schedule {
            attempt_timeout,
            hedge_delay,
            ..
        } = Schedule::IMMEDIATE;
        let confirm = async |endpoint| {
            let client = self.0.get_client();
            let is_applied = (client.call(endpoint, FindOrder(id), attempt_timeout)).await?
                && (expected_head.is_none()
                    || client.call(endpoint, GetChainHead, attempt_timeout).await?
                        == expected_head);
            is_applied
                .then_some(())
                .ok_or_else(|| Status::not_found(format!("{endpoint} has not applied it")))
        };
        let attempts: Vec<_> = coordinators
            .iter()
            .map(|(_, endpoint)| confirm(endpoint))
            .collect();
        let confirmed = call_hedged(attempts, coordinators.len() / 2 + 1, hedge_delay).await;
        let record = |status: &Status| {
            self.0.record_cause(format!(
                "no majority confirms the order: {}",
                status.message()
            ))
        };
        confirmed.inspect_err(record).is_ok()
    }

    /// Returns the settings, the roster and the record of operator actions. A majority must agree on
    /// them, because orders that change settings, and the upgrade, restate them.
    pub async fn get_administration(&self) -> Result<Administration, Error> {
        self.0.follow_committee().await?;
        (self.0.call_majority(GetAdministration, Schedule::BULK)).await
    }
}
