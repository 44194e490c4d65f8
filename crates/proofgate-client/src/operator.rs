//! An operator: changes settings and membership, and reads the status.

mod approvals;
mod eviction;
mod orders;
mod queries;
mod query_task;
mod renewals;
mod replacement;
mod retained;
mod status;

use proofgate_core::{
    Charter, CoordinatorId, Digest, Endorsed, ModelState, NamedTask, OperatorKey, Principal,
    Registration, Role, RoundSettings, Signed, Statement,
    state::{Operation, OrderedState, Promotion, Upgrade},
};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::operator::{Administration, GetAdministration, GetChainHead, SignCharter};

pub use self::{
    approvals::Proposals,
    eviction::EvictionOptions,
    orders::{ModelFiles, get_model_files},
    queries::{QueryTaskOptions, create_query_model},
    query_task::QueryTask,
    renewals::IdentityStatus,
    replacement::ReplacementProgress,
    retained::RetainedData,
};
use crate::{Error, OperatorConfig, Session, answer_error::AnswerError, failover::Schedule};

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

    /// Returns an operator whose reads and orders concern the task `name`, unless they concern the whole cluster.
    /// See [`Session::select_task`].
    pub async fn select_task(&self, name: &str) -> Result<Self, Error> {
        self.0.select_task(name).await.map(Self)
    }

    /// Returns the operator of the default task, and of the whole cluster.
    pub fn to_cluster(&self) -> Self {
        Self(self.0.get_cluster().clone())
    }

    /// Returns a task with `name` and a new id. [`Operation::CreateTask`] within [`Operation::to_task`] creates it.
    pub async fn derive_new_task(&self, name: &str) -> Result<NamedTask, Error> {
        NamedTask::check_name(name).map_err(|error| Error::OperationRefused(error.to_string()))?;
        let cluster = self.0.get_cluster();
        cluster.follow_committee().await?;
        Ok(NamedTask::new(
            name,
            &cluster.get_committees(),
            rand::random(),
        ))
    }

    /// Creates the task `name`, paused and without a model or banks, and returns its operator.
    pub async fn create_task(&self, name: &str) -> Result<Self, Error> {
        let task = self.derive_new_task(name).await?;
        (self.operate(Operation::CreateTask.to_task(Some(&task)))).await?;
        self.0.get_cluster().to_task(task).map(Self)
    }

    /// Returns the session, which reads rounds, certificates, models and audit bundles.
    pub fn get_session(&self) -> &Session {
        &self.0
    }

    /// Signs `statement` with this operator's key, which may be in a token.
    pub fn sign_statement<T: Statement>(&self, statement: T) -> Result<Signed<T>, Error> {
        let identity = self.0.get_identity();
        Signed::try_sign(statement, identity.get_principal(), &identity.get_signer())
            .map_err(|error| Error::OperationRefused(error.to_string()))
    }

    /// Signs `operation` and applies it exactly once, however often it is retried.
    ///
    /// [`Operation::Resume`] first calls [`Self::complete_upgrade`]. The revocation of a coordinator that is
    /// in no committee is sent as [`Operation::RevokeNonMember`].
    pub async fn operate(&self, operation: Operation) -> Result<(), Error> {
        if matches!(operation, Operation::Resume { .. }) {
            self.complete_upgrade().await?;
        }
        self.send_order(self.resolve_revocation(operation).await?)
            .await
    }

    /// Returns `operation`, or [`Operation::RevokeNonMember`] if it revokes a coordinator that is in no committee.
    pub async fn resolve_revocation(&self, operation: Operation) -> Result<Operation, Error> {
        if let Operation::Revoke(principal) = operation
            && principal.role == Role::Coordinator
        {
            let (cluster, id) = (self.0.get_cluster(), CoordinatorId(principal.id));
            cluster.follow_committee().await?;
            if !cluster.get_committees().has_member(id) {
                return Ok(Operation::RevokeNonMember(id));
            }
        }
        Ok(operation)
    }

    /// Restates the exclusions of version 1, and orders the latest training rules if the settings have no
    /// version, or select the block code, which can withhold a small weight. Returns the settings before and after such an order.
    pub async fn complete_upgrade(&self) -> Result<Option<[RoundSettings; 2]>, Error> {
        self.restate_version_1().await?;
        let mut training = self.get_administration().await?.settings.training;
        if !training.replace_outdated_rules() {
            return Ok(None);
        }
        let change = self.change_settings(|mut settings| {
            settings.training.replace_outdated_rules();
            Ok(settings)
        });
        change.await.map(Some)
    }

    /// Orders the settings that `change` makes of the current ones, and returns them before and after.
    /// See [`Self::operate_on_head`].
    pub async fn change_settings(
        &self,
        change: impl Fn(RoundSettings) -> Result<RoundSettings, Error>,
    ) -> Result<[RoundSettings; 2], Error> {
        let derived = parking_lot::Mutex::new(Vec::new());
        let create_operation = || async {
            let [old, new] = self.preview_settings(&change).await?;
            derived.lock().push([old, new.clone()]);
            Ok(Operation::Configure(new))
        };
        let applied = self.operate_on_head(create_operation).await?;
        let mut derived = derived.into_inner().into_iter();
        let is_applied =
            |[_, new]: &[RoundSettings; 2]| applied == Operation::Configure(new.clone());
        Ok(derived
            .rfind(is_applied)
            .expect("the applied order was derived"))
    }

    /// Returns the settings that are in force, and those that `change` makes of them.
    pub async fn preview_settings(
        &self,
        change: impl Fn(RoundSettings) -> Result<RoundSettings, Error>,
    ) -> Result<[RoundSettings; 2], Error> {
        let administration = self.get_administration().await?;
        if !administration.lacks_ordered_settings {
            return Ok([
                administration.settings.clone(),
                change(administration.settings)?,
            ]);
        }
        // The default optimizer of later rules differs. Version 1 keeps the one that is in force.
        let (old, mut base) = (
            RoundSettings::create_initial(),
            RoundSettings::create_initial(),
        );
        base.training.optimizer = RoundSettings::default().training.optimizer;
        let new = change(base)?;
        match new.training.version {
            None | Some(1) => Ok([old.clone(), change(old)?]),
            Some(_) => Ok([old, new]),
        }
    }

    /// Runs those of the cluster's checks of `settings` that need no model.
    pub fn check_settings(&self, settings: &RoundSettings) -> Result<(), Error> {
        let majority = self.0.get_committees().get_latest().get_majority();
        let charter = self.0.0.consortium.get_charter();
        let check_values = || -> Result<(), proofgate_core::state::OperationError> {
            settings.check_participant_floor(charter.map_or(0, |it| it.participant_floor))?;
            settings.validate()?;
            settings.training.resolve(1)?;
            Ok(settings.check_verdict_quorum(majority)?)
        };
        check_values().map_err(|error| Error::OperationRefused(error.to_string()))
    }

    /// Sets the initial model and optimizer state. From round 1 on, use [`Self::replace_model`].
    pub async fn load_model(
        &self,
        model: &Model,
        optimizer_state: &OptimizerState,
    ) -> Result<(), Error> {
        let operation = Operation::from_model(model, optimizer_state)?;
        let find_files = |_| Ok(get_model_files(model, optimizer_state));
        (self.send_model(operation, None, find_files).await).map(drop)
    }

    /// Returns the promotion of the model after `round` to `tag`. Round 0 is the initial model.
    pub async fn create_promotion(&self, round: u64, tag: &str) -> Result<Promotion, Error> {
        Promotion::check_tag(tag).map_err(|error| Error::OperationRefused(error.to_string()))?;
        // The order that loads the model names it without the bounds that a restore adds.
        let state = match self.get_ordered_state().await?.chain.find_initial_model() {
            Some(state) if round == 0 => state,
            _ => self.0.get_model_state(Some(round)).await?.0,
        };
        Ok(Promotion {
            tag: tag.to_owned(),
            source_cluster: self.0.get_committees().get_latest().cluster_id,
            round,
            state,
        })
    }

    /// Does the same as [`Self::operate`] for any operation. If that names a model which the cluster lacks, it is
    /// taken from `find_files`.
    pub async fn operate_with_files(
        &self,
        operation: Operation,
        find_files: impl Fn(ModelState) -> Result<ModelFiles, Error>,
    ) -> Result<(), Error> {
        match operation.find_model() {
            Some(_) => (self.send_model(operation, None, find_files).await).map(drop),
            None => self.operate(operation).await,
        }
    }

    /// Returns the result of the operators' chain on which a majority agrees.
    pub async fn get_ordered_state(&self) -> Result<OrderedState, Error> {
        self.0.get_ordered_state().await
    }

    /// Orders what version 1 has set up and the upgrade does not restate: revoked keys, drained nodes and
    /// a round limit. An eviction keeps only what is signed. Returns whether anything was missing.
    pub async fn restate_version_1(&self) -> Result<bool, Error> {
        if self.0.0.consortium.get_founding_charter().is_some() {
            return Ok(false);
        }
        let mut restated_count = 0;
        loop {
            let create_operation = || async {
                let (ordered, administration) = (
                    self.get_ordered_state().await?,
                    self.get_administration().await?,
                );
                let missing = find_unsigned_operation(&ordered, &administration);
                missing.ok_or_else(|| Error::NotFound("nothing is unsigned".into()))
            };
            match self.operate_on_head(create_operation).await {
                Ok(_) => restated_count += 1,
                Err(Error::NotFound(_)) => return Ok(restated_count > 0),
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the head of the operators' chain; `None` if the cluster awaits [`Self::upgrade_cluster`].
    pub async fn get_chain_head(&self) -> Result<Option<Digest>, Error> {
        self.0.follow_committee().await?;
        (self.0.call_majority(GetChainHead, Schedule::IMMEDIATE)).await
    }

    /// Pins this operator's key, `participant_floor` and `nodes` in a cluster of version 1, and calls
    /// [`Self::restate_version_1`].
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
                Ok(()) => return self.restate_version_1().await.map(drop),
                Err(error) => return Err(error),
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
        self.send_order(Operation::Upgrade(Box::new(upgrade))).await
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

    /// Returns the settings, the roster and the record of operator actions. A majority must agree on
    /// them, because orders that change settings, and the upgrade, restate them.
    pub async fn get_administration(&self) -> Result<Administration, Error> {
        self.0.follow_committee().await?;
        (self.0.call_majority(GetAdministration, Schedule::BULK)).await
    }
}

fn get_unix_time_s() -> u64 {
    (std::time::SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default())
    .as_secs()
}

/// Returns an order that states something of `administration` which does not follow from `ordered`.
fn find_unsigned_operation(
    ordered: &OrderedState,
    administration: &Administration,
) -> Option<Operation> {
    ordered.chain.get_charter()?;
    let (found, signed) = (
        &administration.roster.exclusions,
        &ordered.roster.exclusions,
    );
    let keys = &found.revoked_keys - &signed.revoked_keys;
    if !keys.is_empty() {
        return Some(Operation::RestateRevokedKeys(keys));
    }
    match (ordered.round_limit, administration.round_limit) {
        (None, Some(0)) => Some(Operation::Pause),
        (None, round_limit @ Some(_)) => Some(Operation::Resume { round_limit }),
        _ => (found.drained_nodes.difference(&signed.drained_nodes).next())
            .map(|&node| Operation::Drain(node)),
    }
}
