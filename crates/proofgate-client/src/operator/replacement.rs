//! Replaces the model of a cluster whose rounds have begun.

use proofgate_core::{
    BlobRef, ModelState,
    state::{ModelChange, Operation, OperationError, Phase},
};
use proofgate_model::{Model, OptimizerState};

use super::Operator;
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

    /// Restores the model, the optimizer state and the bounds after `round`, where 0 is the initial
    /// model. It aborts the round in progress. `files` are the encoded model and optimizer state, which
    /// are needed if the cluster no longer keeps them.
    pub async fn roll_back(
        &self,
        round: u64,
        files: Option<[bytes::Bytes; 2]>,
    ) -> Result<ReplacementProgress, Error> {
        let (state, sources) = match self.get_ordered_state().await?.initial_model {
            // The announcement of round 1 names it too, but expires.
            Some((state, _)) if round == 0 => (state, self.0.get_round().await?.sources),
            _ => self.0.get_model_state(Some(round)).await?,
        };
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
        let (model, optimizer_state) = run_computation(decode).await?;
        let change = self
            .order_change(state, Some(round), &model, &optimizer_state)
            .await?;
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

    async fn order_change(
        &self,
        state: ModelState,
        source_round: Option<u64>,
        model: &Model,
        optimizer_state: &OptimizerState,
    ) -> Result<OrderedChange, Error> {
        // No round could open and carry out the order, which would take effect at the next enrollment.
        if self.get_administration().await?.roster.banks.is_empty() {
            return Err(Error::OperationRefused(OperationError::NoBank.to_string()));
        }
        let change = ModelChange {
            state,
            dimension: model.get_dimension() as u64,
            source_round,
            ended_round: self.0.get_ended_round(),
        };
        let operation = Operation::ReplaceModel(change);
        let id = self.send_model(operation, model, optimizer_state).await?;
        let chain = self.get_ordered_state().await?.chain;
        let position = (chain.get_orders().iter()).position(|order| order.statement.id == id);
        let order_index = position.ok_or_else(|| {
            Error::Inconsistent(format!(
                "the operators' chain lacks the confirmed order {id}"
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
