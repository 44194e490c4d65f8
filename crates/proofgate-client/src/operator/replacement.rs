//! Replaces the model of a cluster whose rounds have begun.

use proofgate_core::{
    BlobRef, DEFAULT_TASK_NAME, ModelState,
    state::{ModelChange, Operation, OperationError, Order, Phase, SignedProposal},
};
use proofgate_model::{Model, OptimizerState};
use proofgate_transport::Endpoint;

use super::{Operator, get_model_files};
use crate::{Error, failover::compute_backoff, run_computation};

/// How far an ordered replacement has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplacementProgress {
    /// The certificate of this round names the new model.
    Certified(u64),
    /// This round is in progress. The next one replaces the model.
    AwaitsRound(u64),
}

/// A change of the model, with the index of its order in the operators' chain.
#[derive(Clone, Copy)]
struct OrderedChange {
    change: ModelChange,
    order_index: u64,
}

impl Operator {
    /// Replaces the model by `model`, which may have other tensors, once no round is in progress.
    pub async fn replace_model(
        &self,
        model: &Model,
        optimizer_state: &OptimizerState,
    ) -> Result<ReplacementProgress, Error> {
        let state = ModelState::from_model(model, optimizer_state)?;
        let change = self
            .order_change(state, None, model, optimizer_state)
            .await?;
        self.follow_change(change).await
    }

    /// Returns the hashes of the model after `round`, where 0 is the initial model, and the nodes that serve blobs.
    pub(super) async fn get_certified_state(
        &self,
        round: u64,
    ) -> Result<(ModelState, Vec<Endpoint>), Error> {
        match self.get_ordered_state().await?.initial_model {
            // The announcement of round 1 names it too, but expires.
            Some((state, _)) if round == 0 => Ok((state, self.0.get_round().await?.sources)),
            _ => self.0.get_model_state(Some(round)).await,
        }
    }

    /// Checks that each rollback in `proposal` names what its round has certified.
    pub async fn check_rollbacks(&self, proposal: &SignedProposal) -> Result<(), Error> {
        for (task, operation) in proposal.operations.iter().map(Operation::split_task) {
            let &Operation::ReplaceModel(ModelChange {
                state,
                source_round: Some(round),
                ..
            }) = operation
            else {
                continue;
            };
            let operator =
                (self.select_task(task.map_or(DEFAULT_TASK_NAME, |it| &it.name))).await?;
            if operator.get_certified_state(round).await?.0 != state {
                return Err(Error::OperationRefused(
                    OperationError::UncertifiedRollback(round).to_string(),
                ));
            }
        }
        Ok(())
    }

    /// Returns what `round` has certified, where 0 is the initial model. `files` are the encoded model and optimizer
    /// state, which are needed if the cluster no longer keeps them.
    pub async fn fetch_certified_model(
        &self,
        round: u64,
        files: Option<[bytes::Bytes; 2]>,
    ) -> Result<(ModelState, (Model, OptimizerState)), Error> {
        let (state, sources) = self.get_certified_state(round).await?;
        let files = match files {
            Some(files) => files,
            None => [
                self.0.download(&sources, state.model).await?,
                self.0.download(&sources, state.optimizer_state).await?,
            ],
        };
        let decode = move || {
            if files.each_ref().map(|bytes| BlobRef::compute(bytes)) != state.list_blobs() {
                return Err(Error::OperationRefused(format!(
                    "the files are not the model {} and the optimizer state that round {round} certified",
                    state.model.hash
                )));
            }
            let [model, optimizer_state] = files;
            Ok((
                Model::decode(model)?,
                OptimizerState::decode(optimizer_state)?,
            ))
        };
        Ok((state, run_computation(decode).await?))
    }

    /// Restores the model, the optimizer state and the bounds after `round`, and aborts the round in progress. The
    /// arguments are those of [`Self::fetch_certified_model`].
    pub async fn roll_back(
        &self,
        round: u64,
        files: Option<[bytes::Bytes; 2]>,
    ) -> Result<ReplacementProgress, Error> {
        let (state, (model, optimizer_state)) = self.fetch_certified_model(round, files).await?;
        let change = self
            .order_change(state, Some(round), &model, &optimizer_state)
            .await?;
        self.complete_rollback(change, round).await
    }

    /// Waits for the replacement that the applied `proposal` has ordered, if there is one. For a rollback, it aborts the
    /// round in progress.
    pub async fn follow_proposed_change(
        &self,
        proposal: &SignedProposal,
    ) -> Result<Option<ReplacementProgress>, Error> {
        let last = proposal.operations.last().map(Operation::split_task);
        let Some((task, &Operation::ReplaceModel(change))) = last else {
            return Ok(None);
        };
        let operator = (self.select_task(task.map_or(DEFAULT_TASK_NAME, |it| &it.name))).await?;
        let is_step = |order: &Order| order.is_step_of(&proposal.approvals.proposal);
        let ordered = operator.find_ordered_change(change, is_step).await?;
        Ok(Some(match change.source_round {
            Some(round) => operator.complete_rollback(ordered, round).await?,
            None => operator.follow_change(ordered).await?,
        }))
    }

    async fn complete_rollback(
        &self,
        change: OrderedChange,
        round: u64,
    ) -> Result<ReplacementProgress, Error> {
        loop {
            let progress = self.follow_change(change).await?;
            let ReplacementProgress::AwaitsRound(current) = progress else {
                return Ok(progress);
            };
            let abort = Operation::Abort {
                round: current,
                reason: format!("the model is rolled back to round {round}"),
            };
            match self.operate(abort).await {
                // The round may have ended meanwhile, or a coordinator may have signed its model.
                Ok(()) | Err(Error::OperationRefused(_)) => {}
                Err(error) => return Err(error),
            }
            self.0.await_certificate(current, None, None).await?;
        }
    }

    /// Returns what an order states to replace the model by `state`, which is that of `model`.
    pub async fn create_model_change(
        &self,
        state: ModelState,
        source_round: Option<u64>,
        model: &Model,
    ) -> Result<ModelChange, Error> {
        // No round could open and carry out the order, which would take effect at the next enrollment.
        if self.get_administration().await?.roster.banks.is_empty() {
            return Err(Error::OperationRefused(OperationError::NoBank.to_string()));
        }
        Ok(ModelChange {
            state,
            dimension: model.get_dimension() as u64,
            source_round,
            ended_round: self.0.get_ended_round(),
        })
    }

    async fn order_change(
        &self,
        state: ModelState,
        source_round: Option<u64>,
        model: &Model,
        optimizer_state: &OptimizerState,
    ) -> Result<OrderedChange, Error> {
        let change = self.create_model_change(state, source_round, model).await?;
        let operation = Operation::ReplaceModel(change);
        let find_files = |_| Ok(get_model_files(model, optimizer_state));
        let id = self.send_model(operation, None, find_files).await?;
        self.find_ordered_change(change, |order| order.id == id)
            .await
    }

    async fn find_ordered_change(
        &self,
        change: ModelChange,
        is_match: impl Fn(&Order) -> bool,
    ) -> Result<OrderedChange, Error> {
        let chain = self.get_ordered_state().await?.chain;
        let position = (chain.get_orders().iter()).rposition(|order| is_match(&order.statement));
        let order_index = position.ok_or_else(|| {
            Error::Inconsistent(format!(
                "the operators' chain lacks the confirmed order to {change}"
            ))
        })?;
        Ok(OrderedChange {
            change,
            order_index: order_index as u64,
        })
    }

    /// Waits until `ordered` is certified, or waits for a round that takes updates. The certificate of an
    /// earlier order does not count, even if it names the same model.
    async fn follow_change(&self, ordered: OrderedChange) -> Result<ReplacementProgress, Error> {
        let OrderedChange {
            change,
            order_index,
        } = ordered;
        let follow = async {
            let mut poll_count = 0;
            loop {
                let info = self.0.get_round().await?;
                let last_round = (info.latest_certificate).map_or(0, |last| last.statement.round);
                let certificates = self
                    .0
                    .list_certificates(change.ended_round + 1, last_round)
                    .await?;
                let replacing = (certificates.iter().map(|signed| &signed.statement)).find(|it| {
                    (it.get_replacement()).is_some_and(|found| found.order_index >= order_index)
                });
                let current = info
                    .current
                    .filter(|current| current.phase != Phase::Aborted);
                match (replacing, current) {
                    (Some(certificate), _) if certificate.state == change.state => {
                        return Ok(ReplacementProgress::Certified(certificate.round));
                    }
                    (Some(certificate), _) => {
                        return Err(Error::OperationRefused(format!(
                            "another order has replaced the model in round {}",
                            certificate.round
                        )));
                    }
                    (None, Some(current)) => {
                        let round = current.announcement.statement.round;
                        return Ok(ReplacementProgress::AwaitsRound(round));
                    }
                    (None, None) => {}
                }
                (self.0).record_cause(
                    "the order is logged, and its certificate is not signed yet".into(),
                );
                tokio::time::sleep(compute_backoff(poll_count)).await;
                poll_count += 1;
            }
        };
        let timeout = Some(self.0.0.timeouts.request);
        self.0.run_with_timeout("request", timeout, follow).await
    }
}
