//! The outcomes in the state directory, and the completion of saved submissions.
//!
//! The service forgets an outcome after `retained_rounds`, and may in an eviction. A stored receipt or
//! signed refusal is therefore the answer, and only a submission without one is sent again.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use proofgate_core::{Digest, Header, Outcome, Refusal, RoundResult, Statement};
use proofgate_model::Model;
use tokio::time::{sleep, timeout};

use super::Bank;
use crate::{
    Accepted, CertifiedRound, Error, PreparedSubmission, ReceiptFile, Update,
    fingerprint::UpdateFingerprint,
    refusal::{CALL_TIMEOUT, list_refusals},
    revocation::is_denial,
    run_computation,
    storage::Store,
};

const OUTCOME_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Bank {
    /// Returns the stored receipt of `round`, if there is a valid one.
    pub async fn find_receipt(&self, round: u64) -> Option<Accepted> {
        self.load_receipt(round).await.ok()?
    }

    /// Does the same as [`Self::find_receipt`], but fails if the file exists and cannot be read.
    pub(super) async fn load_receipt(&self, round: u64) -> Result<Option<Accepted>, Error> {
        let stored = self.access_store(move |store| store.read_receipt(round));
        let committees = self.0.session.get_committees();
        Ok(stored.await?.and_then(|file| {
            let receipt = &file.accepted.receipt;
            let is_own = receipt.get_round() == round && receipt.acceptance.bank == self.get_id();
            (is_own && file.verify(&committees).is_ok()).then_some(file.accepted)
        }))
    }

    pub(super) async fn save_receipt(&self, accepted: Accepted) -> Result<(), Error> {
        let committees = self.0.session.get_committees();
        let file = ReceiptFile {
            accepted,
            committee_changes: committees.get_changes_after(0).to_vec(),
            task: self.0.session.get_task_name(),
        };
        Ok(self.access_store(|store| store.save_receipt(file)).await?)
    }

    /// Stores the receipt of a submission before the `refused` one that the state directory has lost, as in a
    /// power loss without directory syncs, if the service has one. It waits while such a submission is undecided.
    pub(super) async fn recover_receipt(&self, refused: &Header) -> Result<(), Error> {
        let (session, refused_digest) = (&self.0.session, refused.compute_digest());
        let find_receipt = async {
            loop {
                let outcomes = timeout(CALL_TIMEOUT, session.get_outcomes(refused.round)).await;
                let mut is_pending = false;
                for (digest, outcome) in outcomes.ok()?.ok()? {
                    match outcome {
                        Some(Outcome::Accepted(receipt)) => return Some(*receipt),
                        None => is_pending |= digest != refused_digest,
                        Some(Outcome::Refused(_)) => {}
                    }
                }
                if !is_pending {
                    return None;
                }
                // The answer is not signed, so another coordinator gives the next one.
                session.skip_preferred_coordinator();
                sleep(OUTCOME_POLL_INTERVAL).await;
            }
        };
        if let Ok(Some(receipt)) = timeout(session.0.timeouts.submission, find_receipt).await {
            let clipping = None;
            self.save_receipt(Accepted { receipt, clipping }).await?;
        }
        Ok(())
    }

    /// Returns the stored refusal of a submission that this bank has prepared for `round`.
    pub(super) async fn load_refusal(&self, round: u64) -> Result<Option<Refusal>, Error> {
        let (committees, bank) = (self.0.session.get_committees(), self.get_id());
        self.access_store(move |store| {
            for signed in list_refusals(&store.directory, round)? {
                if let Ok(notice) = signed.verify(&committees)
                    && (notice.round, notice.bank) == (round, bank)
                    && store.read_update_digests(notice.subject)?.is_some()
                {
                    return Ok(Some(notice.refusal.clone()));
                }
            }
            Ok(None)
        })
        .await
    }

    /// Returns `accepted`, or [`Error::AlreadySubmitted`] unless it was made from the update with `fingerprint`.
    pub(super) async fn check_same_update(
        &self,
        accepted: Accepted,
        fingerprint: UpdateFingerprint,
    ) -> Result<Accepted, Error> {
        let submission = accepted.receipt.acceptance.submission;
        let stored = self.access_store(move |store| store.read_update_digests(submission));
        let stored = stored.await?;
        if !fingerprint.is_match(stored, accepted.clipping) {
            return Err(Error::AlreadySubmitted(accepted.into()));
        }
        if stored.is_some_and(|stored| stored.with_metrics != fingerprint.digests.with_metrics) {
            tracing::warn!(
                round = accepted.receipt.get_round(),
                "these weights were already submitted with other metrics, which stay in effect"
            );
        }
        Ok(accepted)
    }

    /// Returns the receipt of an earlier call that has submitted `update` of `model`, for a caller that
    /// repeats it without knowing its round. A submission that has no outcome is completed first.
    ///
    /// The result is `None` if that round was aborted, or if it has ended and `model` is again the latest
    /// one, as after a rollback. The update is then in no later model. Otherwise a stored refusal of the
    /// submission is [`Error::Refused`].
    pub async fn find_update_receipt(
        &self,
        model: Arc<Model>,
        update: Arc<Update>,
    ) -> Result<Option<Accepted>, Error> {
        let compute = move || {
            (
                Digest(model.get_hash()),
                UpdateFingerprint::compute(&update),
            )
        };
        let (model, fingerprint) = run_computation(compute).await;
        let weights = fingerprint.weights_digest;
        let sent_round = self.access_store(move |store| store.read_sent_round(model, weights));
        let Some(round) = sent_round.await? else {
            return Ok(None);
        };
        self.ensure_outcome(round).await?;
        let outcome = match self.load_receipt(round).await? {
            Some(accepted) => Ok(accepted),
            None => match self.load_refusal(round).await? {
                Some(refusal) => Err(refusal),
                None => return Ok(None),
            },
        };
        let session = &self.0.session;
        // The outcome is the answer even for a bank that is revoked or reaches no coordinator.
        let fetch_result = async {
            session.get_round().await?;
            let last_round = session.get_ended_round().min(round);
            session.list_certificates(round, last_round).await
        };
        let certificate = match timeout(CALL_TIMEOUT, Box::pin(fetch_result)).await {
            Ok(Ok(mut certificates)) => certificates.pop(),
            _ => {
                tracing::warn!(round, "no coordinator has said how the round has ended");
                None
            }
        };
        let head = session.0.chain.lock().head.clone();
        if head
            .is_some_and(|it| it.statement.round >= round && it.statement.state.model.hash == model)
        {
            return Ok(None);
        }
        if certificate.is_some_and(|it| it.statement.get_publication().is_none()) {
            return Ok(None);
        }
        match self.check_same_update(outcome?, fingerprint).await {
            Err(Error::AlreadySubmitted(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Turns a denial into the signed refusal of the bank's key, once every saved submission has an outcome.
    pub(super) async fn explain_failure(&self, error: Error) -> Error {
        if !is_denial(&error) {
            return error;
        }
        let Ok(rounds) = self.access_store(Store::list_submissions).await else {
            return error;
        };
        for round in rounds {
            if let Err(error) = self.ensure_outcome(round).await {
                return error;
            }
        }
        self.0.session.explain_denial(error).await
    }

    /// Lists the rounds that have a saved submission. A failure of the disk is left to the next submission.
    pub(super) async fn list_saved_rounds(&self) -> Vec<u64> {
        (self.access_store(Store::list_submissions).await)
            .inspect_err(|error| tracing::warn!(%error, "cannot list the saved submissions"))
            .unwrap_or_default()
    }

    /// Completes and removes the submissions before `first_kept_round`. Returns the rounds of the others.
    /// A submission whose files cannot be read or written stays until a later call.
    pub(super) async fn complete_submissions(
        &self,
        first_kept_round: u64,
    ) -> Result<Vec<u64>, Error> {
        let mut rounds = self.list_saved_rounds().await;
        let kept_rounds =
            rounds.split_off(rounds.partition_point(|&round| round < first_kept_round));
        for round in rounds {
            match Box::pin(self.complete_submission(round)).await {
                Err(Error::File(error)) => {
                    tracing::warn!(round, %error, "the saved submission is completed later");
                }
                result => result?,
            }
        }
        Ok(kept_rounds)
    }

    async fn complete_submission(&self, round: u64) -> Result<(), Error> {
        self.ensure_outcome(round).await?;
        if self.0.session.get_ended_round() < round {
            let joined = self.0.history.lock().joined;
            let deadline = joined
                .filter(|(joined, _)| *joined == round)
                .map(|(_, deadline)| deadline);
            let certificate = self.await_end(round, deadline).await?.certificate;
            // The caller has no `Round` from which to learn the end of an earlier process's submission.
            if let (None, RoundResult::Aborted(reason)) = (deadline, &certificate.statement.result)
            {
                tracing::warn!("round {round} was aborted: {reason}");
            }
        }
        // Without the saved end of the round, a restarted process could join it again.
        self.0.session.save_chain().await?;
        let remove = move |store: &Store| store.remove_submission(round);
        Ok(self.access_store(remove).await?)
    }

    /// Waits for the certificate of `round`, and uploads the bank's body again on request.
    pub(super) async fn await_end(
        &self,
        round: u64,
        deadline: Option<Instant>,
    ) -> Result<CertifiedRound, Error> {
        let mut prepared = match self.find_decided(round) {
            Some(prepared) => Some(prepared),
            None => self.load_submission(round).await.unwrap_or_else(|error| {
                tracing::warn!(round, %error, "the saved body cannot be uploaded again");
                None
            }),
        };
        loop {
            let outgoing = prepared.as_ref().map(|prepared| &prepared.outgoing);
            let end = Box::pin(self.0.session.await_end(round, deadline, outgoing));
            match self.0.models.await_certificate(round, end).await {
                Err(Error::File(error)) if prepared.is_some() => {
                    tracing::warn!(round, %error, "the saved body cannot be uploaded again");
                    prepared = None;
                }
                result => return result,
            }
        }
    }

    fn find_decided(&self, round: u64) -> Option<PreparedSubmission> {
        let decided = self.0.history.lock().decided.clone();
        decided.filter(|prepared| prepared.get_header().round == round)
    }

    /// Sends the saved submission of `round`, if there is one and it has no outcome.
    pub(super) async fn ensure_outcome(&self, round: u64) -> Result<(), Error> {
        if self.find_decided(round).is_some()
            || self.load_receipt(round).await?.is_some()
            || self.load_refusal(round).await?.is_some()
        {
            return Ok(());
        }
        let read = move |store: &Store| store.read_intact_submission(round);
        let Some(saved) = self.access_store(read).await? else {
            return Ok(());
        };
        let prepared = self.to_prepared(saved, true);
        match Box::pin(self.send(&prepared)).await {
            Err(Error::Refused(refusal)) => {
                let submission = prepared.get_header().compute_digest();
                tracing::warn!(round, %submission, %refusal, "the resumed submission was refused");
                Ok(())
            }
            result => result.map(drop),
        }
    }
}
