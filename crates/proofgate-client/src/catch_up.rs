//! Brings an earlier model up to date with the compact steps of the rounds since.

use std::sync::Arc;

use futures::future::try_join_all;
use proofgate_core::{BlobRef, Certificate, Digest, ModelState};
use proofgate_model::{CompactStep, Model, OptimizerState};
use proofgate_transport::Endpoint;

use crate::{
    Error, Session,
    delivery::{apply_compact_steps, find_empty_state},
    run_blocking, run_computation,
    storage::replace_file,
};

/// With the default budget, more steps than this are larger than the trained tensors.
const MAX_STEP_COUNT: u64 = 7;

/// The optimizer state after the latest steps that [`Session::update_model`] has applied. It is used only if its hash matches.
const OPTIMIZER_STATE_FILE: &str = "optimizer-state.bin";

impl Session {
    /// Returns the same model as [`Self::get_model`]. If only a few compact steps separate it from
    /// `base`, they are downloaded instead. The state directory keeps the optimizer state for the next call.
    pub async fn update_model(&self, base: Model, round: Option<u64>) -> Result<Model, Error> {
        let (expected, sources) = self.get_model_state(round).await?;
        let (base, base_hash) =
            run_computation(move || (base.clone(), Digest(base.get_hash()))).await;
        if base_hash == expected.model.hash {
            return Ok(base);
        }
        let round = round.unwrap_or_else(|| self.get_ended_round());
        let path = self.get_directory().join(OPTIMIZER_STATE_FILE);
        let stored_path = path.clone();
        let read_state = |blob: BlobRef| {
            run_blocking(move || {
                let state = OptimizerState::decode(std::fs::read(stored_path).ok()?.into()).ok()?;
                (Digest(state.get_hash()) == blob.hash).then(|| state.into())
            })
        };
        let steps = self.apply_missed_steps(base.into(), read_state, round, expected, &sources);
        let Some((model, state)) = steps.await else {
            return self.download_model(&sources, expected.model, None).await;
        };
        if let Err(error) = run_blocking(move || replace_file(&path, state.as_bytes())).await {
            tracing::warn!(%error, "cannot keep the optimizer state, so it will be downloaded again");
        }
        Ok(model)
    }

    /// Returns `expected`, the state after `round`, if retained compact steps lead to it from `base` and are
    /// smaller than its trained tensors. The optimizer state of `base` is downloaded unless `read_state` has it.
    pub(crate) async fn apply_missed_steps<F: Future<Output = Option<Arc<OptimizerState>>>>(
        &self,
        base: Arc<Model>,
        read_state: impl FnOnce(BlobRef) -> F,
        round: u64,
        expected: ModelState,
        sources: &[Endpoint],
    ) -> Option<(Model, OptimizerState)> {
        let derive = async {
            let Some((state_blob, steps)) = self.list_missed_steps(&base, round).await? else {
                return Ok(None);
            };
            let total_length: u64 = steps.iter().map(|step| step.length).sum();
            if !(1..(base.get_dimension() * size_of::<f32>()) as u64).contains(&total_length) {
                return Ok(None);
            }
            let downloads = steps.into_iter().map(|step| self.download(sources, step));
            let steps = try_join_all(downloads).await?;
            let steps = Vec::from_iter(steps.into_iter().map(CompactStep::from_bytes));
            if !steps.iter().all(CompactStep::is_applicable) {
                return Ok(None);
            }
            let state = match read_state(state_blob).await {
                Some(state) => state,
                None => (self.download_optimizer_state(sources, state_blob).await?).into(),
            };
            let apply_steps = move || apply_compact_steps((&base, &state), steps, expected);
            Ok::<_, Error>(Some(run_computation(apply_steps).await))
        };
        let cause = match Box::pin(derive).await {
            Ok(None) => return None,
            Ok(Some(Ok(derived))) => return Some(derived),
            Ok(Some(Err(error))) => error.to_string(),
            Err(error) => error.to_string(),
        };
        tracing::warn!(
            round,
            cause,
            "cannot apply the missed compact steps; the model is downloaded instead"
        );
        None
    }

    pub(crate) async fn download_optimizer_state(
        &self,
        sources: &[Endpoint],
        blob: BlobRef,
    ) -> Result<OptimizerState, Error> {
        if let Some(state) = find_empty_state(blob) {
            return Ok(state);
        }
        let bytes = self.download(sources, blob).await?;
        Ok(run_computation(move || OptimizerState::decode(bytes)).await?)
    }

    /// Returns the optimizer state of `base`, and the steps from there to the model after `round`, if all are compact.
    async fn list_missed_steps(
        &self,
        base: &Model,
        round: u64,
    ) -> Result<Option<(BlobRef, Vec<BlobRef>)>, Error> {
        let first_round = round.saturating_sub(MAX_STEP_COUNT);
        let certificates = self.list_certificates(first_round, round).await?;
        let (base_hash, mut steps) = (Digest(base.get_hash()), Vec::new());
        for certificate in certificates.iter().rev() {
            let certificate: &Certificate = &certificate.statement;
            if certificate.state.model.hash == base_hash {
                return Ok(Some((certificate.state.optimizer_state, steps)));
            }
            match certificate.get_publication().map(|it| it.compact_step) {
                Some(Some(step)) => steps.insert(0, step),
                Some(None) => return Ok(None),
                None if certificate.get_replacement().is_some() => return Ok(None),
                None => {}
            }
        }
        // No certificate names the initial model.
        if first_round > 0 || steps.is_empty() {
            return Ok(None);
        }
        let initial = self.get_announcement(1).await?.statement.base;
        Ok((initial.model.hash == base_hash).then_some((initial.optimizer_state, steps)))
    }
}
