//! Brings an earlier model up to date with the compact steps of the rounds since.

use std::sync::Arc;

use futures::future::try_join_all;
use proofgate_core::{BlobRef, Certificate, Digest};
use proofgate_model::Model;
use proofgate_transport::Endpoint;

use crate::{Error, Session, delivery::apply_compact_steps, run_computation};

/// At 4 bits, more steps than this are larger than the trained tensors.
const MAX_STEP_COUNT: u64 = 7;

impl Session {
    /// Returns the same model as [`Self::get_model`]. If only a few compact steps separate it from
    /// `base`, they are downloaded instead.
    pub async fn update_model(&self, base: Model, round: Option<u64>) -> Result<Model, Error> {
        let (state, sources) = self.get_model_state(round).await?;
        let (base, base_hash) =
            run_computation(move || (base.clone(), Digest(base.get_hash()))).await;
        if base_hash == state.model.hash {
            return Ok(base);
        }
        let round = round.unwrap_or_else(|| self.get_ended_round());
        match (self.apply_missed_steps(base.into(), round, state.model, &sources)).await {
            Some(model) => Ok(model),
            None => self.download_model(&sources, state.model, None).await,
        }
    }

    /// Returns `expected`, the model after `round`, if retained compact steps lead to it from `base`
    /// and are smaller than its trained tensors.
    pub(crate) async fn apply_missed_steps(
        &self,
        base: Arc<Model>,
        round: u64,
        expected: BlobRef,
        sources: &[Endpoint],
    ) -> Option<Model> {
        let derive = async {
            let steps = self.list_missed_steps(&base, round).await?;
            let total_length: u64 = steps.iter().map(|step| step.length).sum();
            if !(1..(base.get_dimension() * size_of::<f32>()) as u64).contains(&total_length) {
                return Ok(None);
            }
            let downloads = steps.into_iter().map(|step| self.download(sources, step));
            let steps = try_join_all(downloads).await?;
            Ok::<_, Error>(Some(
                run_computation(move || apply_compact_steps(&base, steps, expected)).await,
            ))
        };
        let cause = match Box::pin(derive).await {
            Ok(None) => return None,
            Ok(Some(Ok(model))) => return Some(model),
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

    /// Lists the steps from `base` to the model after `round`; none if one of them is not compact.
    async fn list_missed_steps(&self, base: &Model, round: u64) -> Result<Vec<BlobRef>, Error> {
        let first_round = round.saturating_sub(MAX_STEP_COUNT);
        let certificates = self.list_certificates(first_round, round).await?;
        let (base_hash, mut steps) = (Digest(base.get_hash()), Vec::new());
        for certificate in certificates.iter().rev() {
            let certificate: &Certificate = &certificate.statement;
            if certificate.state.model.hash == base_hash {
                return Ok(steps);
            }
            match certificate.get_publication().map(|it| it.compact_step) {
                Some(Some(step)) => steps.insert(0, step),
                Some(None) => return Ok(Vec::new()),
                None if certificate.get_replacement().is_some() => return Ok(Vec::new()),
                None => {}
            }
        }
        // No certificate names the initial model.
        let is_initial = first_round == 0
            && !steps.is_empty()
            && self.get_announcement(1).await?.statement.base.model.hash == base_hash;
        Ok(if is_initial { steps } else { Vec::new() })
    }
}
