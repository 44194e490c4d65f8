//! Unmasks and audits the aggregate, takes the server step and stores the result.

use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Digest, Endorsed, ModelState, Publication, RoundResult,
    signer::{Audit, ReleaseKey, Seal, Unmasked},
};
use proofgate_model::{
    CompactStep, Evaluation, Model, OptimizerState, StepResult, TrainingSettings, take_server_step,
};
use proofgate_proof::{Aggregate, MaskSum, MaskedSum};
use proofgate_transport::Status;

use super::{Failure, Finalizer, releases::Ciphertext};
use crate::{
    coordinator::delivery::store_aggregate, failpoint, node::run_blocking, sums::find_sum,
};

type Weights = (Model, OptimizerState);

fn apply_and_evaluate(
    announcement: &Announcement,
    settings: &TrainingSettings,
    (model, optimizer_state): Weights,
    aggregate: &Aggregate,
    participant_count: u32,
) -> anyhow::Result<(StepResult, Evaluation)> {
    let plan = &announcement.plan;
    let values = aggregate.get_values();
    let total_weight = aggregate.get_total_weight().unwrap_or(participant_count);
    let next = take_server_step(&model, &optimizer_state, plan, values, total_weight)
        .context("cannot apply the aggregate")?;
    let evaluation = announcement.evaluate_sum(settings, &model, values, participant_count)?;
    Ok((next, evaluation))
}

impl Finalizer<'_> {
    /// Returns the audited and stored result. What needs no mask sum overlaps the wait for `seal`.
    pub(super) async fn compute_result(
        &self,
        seal: impl Future<Output = Endorsed<Seal>>,
    ) -> Result<(Audit, Certificate), Failure> {
        let (coordinator, participant_count) = (self.coordinator, self.participant_count);
        let store_step = async {
            let ((masked_sum, unmasked), base) =
                tokio::try_join!(self.unmask_aggregate(seal), self.load_base())?;
            let (audited, summed, announcement) = (
                unmasked.clone(),
                unmasked.clone(),
                self.announcement.clone(),
            );
            let settings = self.settings.clone();
            let take_step = move || {
                let aggregate = summed.get_aggregate();
                apply_and_evaluate(
                    &announcement.statement,
                    &settings,
                    base?,
                    aggregate,
                    participant_count,
                )
            };
            let (audit, step, aggregate) = tokio::join!(
                run_blocking(move || audited.audit()),
                run_blocking(take_step),
                run_blocking(move || unmasked.get_aggregate().encode())
            );
            let audit = audit.map_err(|error| Failure::Audit(masked_sum, error.into()))?;
            tracing::debug!(round = self.number, "the audit passed");
            let (next, evaluation) = step.map_err(|error| Failure::Audit(masked_sum, error))?;
            let blobs = tokio::try_join!(
                self.store_derivation_inputs(aggregate.into(), next.compact_step),
                coordinator.store_blob(next.model.as_bytes().clone()),
                coordinator.store_blob(next.optimizer_state.as_bytes().clone())
            )?;
            Ok((audit, evaluation, blobs))
        };
        let ((participants, accepted_root), (audit, evaluation, blobs)) =
            tokio::try_join!(self.store_participants(), store_step)?;
        let ((aggregate, compact_step), model, optimizer_state) = blobs;
        let state = ModelState {
            model,
            optimizer_state,
            profile: evaluation.profile,
        };
        let result = RoundResult::Published(Publication {
            participant_count,
            accepted_root,
            participants,
            aggregate,
            report: evaluation.report.map(Box::new),
            compact_step,
        });
        Ok((
            audit,
            self.announcement.statement.to_certificate(state, result),
        ))
    }

    /// Stores both blobs, and supplies the other nodes with the one that banks download.
    async fn store_derivation_inputs(
        &self,
        aggregate: Bytes,
        compact_step: Option<CompactStep>,
    ) -> Result<(BlobRef, Option<BlobRef>), Status> {
        let supply_blob = |bytes| store_aggregate(self.coordinator, self.number, bytes);
        let Some(step) = compact_step else {
            return Ok((supply_blob(aggregate).await?, None));
        };
        let (step, aggregate) = tokio::try_join!(
            supply_blob(step.as_bytes().clone()),
            self.coordinator.store_blob(aggregate)
        )?;
        Ok((aggregate, Some(step)))
    }

    /// Returns the stored participants, and the Merkle root of their acceptances.
    async fn store_participants(&self) -> Result<(BlobRef, Digest), Failure> {
        let sums = self
            .coordinator
            .mask_sums
            .wait_for_complete(self.number)
            .await;
        let encode = move || {
            let participants = sums.to_participants();
            (participants.encode(), participants.compute_root())
        };
        let (bytes, accepted_root) = run_blocking(encode).await;
        Ok((
            self.coordinator.store_blob(bytes.into()).await?,
            accepted_root,
        ))
    }

    /// Fetches the round's base. The inner error is that of its decoding.
    async fn load_base(&self) -> Result<anyhow::Result<Weights>, Failure> {
        let base = self.announcement.statement.base;
        let (model, optimizer_state) = tokio::try_join!(
            self.coordinator.get_blob(base.model),
            self.coordinator.get_blob(base.optimizer_state)
        )?;
        let decode = move || {
            Ok((
                Model::decode(model)?,
                OptimizerState::decode(optimizer_state)?,
            ))
        };
        Ok(run_blocking(decode).await)
    }

    /// Returns the masked sum and the aggregate.
    async fn unmask_aggregate(
        &self,
        seal: impl Future<Output = Endorsed<Seal>>,
    ) -> Result<(BlobRef, Arc<Unmasked>), Failure> {
        let (coordinator, number, parameters) = (self.coordinator, self.number, self.parameters);
        let load_masked_sum = async {
            let blob = self.wait_for_masked_sum(None).await;
            let bytes = match coordinator.get_blob(blob).await {
                // A majority stored the sum, so if a leader's majority lacks it, it must be recounted.
                Err(status) if coordinator.replica.has_quorum() => {
                    let error = anyhow::anyhow!("the masked sum is lost: {}", status.message());
                    return Err(Failure::Audit(blob, error));
                }
                result => result?,
            };
            let bytes = find_sum(&parameters, &bytes, 0).unwrap_or(bytes);
            let decoded = run_blocking(move || MaskedSum::decode(&parameters, &bytes)).await;
            Ok((blob, decoded))
        };
        let load_masks = async {
            let seal = seal.await;
            tracing::debug!(round = number, "a majority has signed the seal");
            let sums = coordinator
                .mask_sums
                .open_sums(coordinator.node.principal, &seal)
                .await?;
            let subsets = sums.list_foreign_subsets();
            let releases = (self.releases)
                .fetch_releases((&self.committee, &parameters), &seal, &subsets)
                .await?;
            Ok::<_, Failure>((sums, releases))
        };
        let ((blob, masked_sum), (sums, releases)) = tokio::try_join!(load_masked_sum, load_masks)?;
        tracing::debug!(round = number, "unmasking");
        self.releases.clear_cache();
        let read_releases = move |shard: usize| {
            let decode = |(ciphertext, key): &(Ciphertext, ReleaseKey)| {
                let encoded = key.apply_keystream(shard, ciphertext[shard].to_vec());
                MaskSum::decode(&parameters, shard, &encoded)
            };
            releases.iter().map(decode).collect()
        };
        let unmasked = run_blocking(move || sums.unmask(masked_sum?, read_releases)).await;
        failpoint::trigger("unmasked");
        let unmasked = unmasked.map_err(|error| Failure::Audit(blob, error.into()))?;
        Ok((blob, Arc::new(unmasked)))
    }
}
