//! Unmasks and audits the aggregate, takes the server step and stores the result.

use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Digest, Endorsed, ModelState, Publication, RoundResult,
    signer::{Audit, ReleaseKey, SealedSums},
};
use proofgate_model::{
    Evaluation, Model, OptimizerState, RoundReport, StepResult, TrainingPlan, TrainingSettings,
    take_server_step,
};
use proofgate_proof::{Aggregate, MaskSum, MaskedSum, Parameters};
use proofgate_transport::Status;

use crate::{
    coordinator::{blobs::BlobStore, distributor::ResultDistributor},
    failpoint,
    node::run_blocking,
};

/// Why a task has failed.
pub(super) enum Failure {
    /// A blob, a peer or the disk is unavailable, or the signer is not ready.
    Unavailable(Status),
    /// The masked sum or the mask sums are wrong, or no model follows from them.
    Audit(anyhow::Error),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self::Unavailable(status)
    }
}

pub(super) struct ResultInputs {
    pub announcement: Arc<Endorsed<Announcement>>,
    pub settings: TrainingSettings,
    pub step_plan: TrainingPlan,
    pub model_round: u64,
    pub parameters: Parameters,
    pub participant_count: u32,
    pub masked_sum: MaskedSum,
    /// The encrypted shards of each release, with its key.
    pub releases: Vec<(Vec<Bytes>, ReleaseKey)>,
    /// The round's model and optimizer state, or the error of their decoding.
    pub base: anyhow::Result<(Model, OptimizerState)>,
}

/// A result whose blobs are durable on this coordinator.
pub(super) struct AuditedResult {
    pub audit: Audit,
    state: ModelState,
    participant_count: u32,
    aggregate: BlobRef,
    report: Option<Box<RoundReport>>,
    compact_step: Option<BlobRef>,
}

impl AuditedResult {
    /// `participants` is the stored list, and `accepted_root` the Merkle root of its acceptances.
    pub fn to_certificate(
        &self,
        announcement: &Announcement,
        participants: BlobRef,
        accepted_root: Digest,
    ) -> Certificate {
        let publication = Publication {
            participant_count: self.participant_count,
            accepted_root,
            participants,
            aggregate: self.aggregate,
            report: self.report.clone(),
            compact_step: self.compact_step,
        };
        announcement.to_certificate(self.state, RoundResult::Published(publication))
    }
}

fn apply_and_evaluate(
    announcement: &Announcement,
    (settings, plan): (&TrainingSettings, &TrainingPlan),
    model_round: u64,
    (model, optimizer_state): (Model, OptimizerState),
    aggregate: &Aggregate,
    participant_count: u32,
) -> anyhow::Result<(StepResult, Evaluation)> {
    let values = aggregate.get_values();
    let weights = announcement.derive_sum_weights(aggregate.get_total_weight(), participant_count);
    let next = take_server_step(&model, &optimizer_state, plan, values, weights)
        .and_then(|next| {
            next.equalize_tensors(settings.get_version(), &model, &optimizer_state, values)
        })
        .context("cannot apply the aggregate")?;
    let evaluation =
        announcement.evaluate_sum(settings, model_round, &model, aggregate, participant_count)?;
    Ok((next, evaluation))
}

pub(super) async fn compute_result(
    sums: SealedSums,
    inputs: ResultInputs,
    blobs: &Arc<BlobStore>,
    distributor: &Arc<ResultDistributor>,
) -> Result<AuditedResult, Failure> {
    let ResultInputs {
        announcement,
        settings,
        step_plan,
        model_round,
        parameters,
        participant_count,
        masked_sum,
        releases,
        base,
    } = inputs;
    let round = announcement.statement.round;
    tracing::debug!(round, "unmasking");
    let read_releases = move |shard: usize| {
        let decode = |(ciphertext, key): &(Vec<Bytes>, ReleaseKey)| {
            let encoded = key.apply_keystream(shard, ciphertext[shard].to_vec());
            MaskSum::decode(&parameters, shard, &encoded)
        };
        releases.iter().map(decode).collect()
    };
    let unmasked = run_blocking(move || sums.unmask(masked_sum, read_releases)).await;
    failpoint::trigger("unmasked");
    let unmasked = Arc::new(unmasked.map_err(|error| Failure::Audit(error.into()))?);
    let (audited, summed, endorsed) = (unmasked.clone(), unmasked.clone(), announcement.clone());
    let take_step = move || {
        let aggregate = summed.get_aggregate();
        apply_and_evaluate(
            &endorsed.statement,
            (&settings, &step_plan),
            model_round,
            base?,
            aggregate,
            participant_count,
        )
    };
    let (audit, step, aggregate) = tokio::join!(
        run_blocking(move || audited.audit()),
        run_blocking(take_step),
        run_blocking(move || Bytes::from(unmasked.get_aggregate().encode()))
    );
    let audit = audit.map_err(|error| Failure::Audit(error.into()))?;
    tracing::debug!(round, "the audit passed");
    let (next, evaluation) = step.map_err(Failure::Audit)?;
    // The other nodes fetch the blob that banks download while it is stored and certified.
    let store_derivation_inputs = async {
        let Some(step) = &next.compact_step else {
            return Ok((distributor.store_aggregate(round, aggregate).await?, None));
        };
        let (step, aggregate) = tokio::try_join!(
            distributor.store_aggregate(round, step.as_bytes().clone()),
            blobs.store_blob(aggregate)
        )?;
        Ok((aggregate, Some(step)))
    };
    let store_model = blobs.store_model(&announcement.statement, &next);
    let ((aggregate, compact_step), [model, optimizer_state]) =
        tokio::try_join!(store_derivation_inputs, store_model)?;
    let state = ModelState {
        model,
        optimizer_state,
        profile: evaluation.profile,
    };
    Ok(AuditedResult {
        audit,
        state,
        participant_count,
        aggregate,
        report: evaluation.report.map(Box::new),
        compact_step,
    })
}
