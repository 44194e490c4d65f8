//! A bank: one durable submission per round, and the verified model before and after it.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use proofgate_core::{
    AbortReason, Announcement, BankId, Certificate, Digest, Endorsed, Outcome, Refusal, Role,
    RoundResult, Statement, Submission, state::Phase,
};
use proofgate_model::{ClipReport, Model};
use proofgate_proof::{prepare_prover, prove};
use proofgate_proto::{
    bank::{CurrentRound, RoundInfo},
    upload::EAGER_BYTES,
};

use crate::{
    Accepted, BankConfig, CertifiedRound, EndedRound, Error, ModelDelivery, PreparedSubmission,
    Round, SendOptions, Session, Update,
    deadline::prepare_connections,
    delivery::ModelHolder,
    fingerprint::UpdateFingerprint,
    read_receipt, run_blocking, run_computation,
    storage::{SavedSubmission, Store},
    submission::{BodySource, Outgoing},
    upload_record::UploadRecord,
};

/// A larger body stays on disk until a node asks for it.
const MAX_RESIDENT_BODY_BYTES: usize = 256 * 1_024;

/// A member bank. Clones share their state. Every call may be cancelled and repeated.
#[derive(Clone)]
pub struct Bank(Arc<BankState>);

struct BankState {
    session: Session,
    store: Store,
    models: Arc<ModelHolder>,
    history: Mutex<History>,
}

/// What this process has done. After a restart, the store and the cluster supply the same facts.
#[derive(Default)]
struct History {
    /// The latest round that was returned to the caller, and its deadline.
    joined: Option<(u64, Instant)>,
    /// The latest submission that has an outcome.
    decided: Option<PreparedSubmission>,
}

impl Bank {
    /// Loads the files that `config` names, and checks that the state directory is usable. It opens no connection.
    pub fn open(config: &BankConfig) -> Result<Self, Error> {
        Self::from_session(Session::open(config)?, config.model_delivery)
    }

    /// Creates a bank that makes its calls through `session`.
    pub fn from_session(session: Session, delivery: ModelDelivery) -> Result<Self, Error> {
        let session = session.require_role(Role::Bank)?;
        session.check_state_directory()?;
        let store = Store {
            directory: session.get_directory().to_owned(),
        };
        let models = ModelHolder::new(session.clone(), delivery);
        Ok(Self(Arc::new(BankState {
            session,
            store,
            models,
            history: Mutex::default(),
        })))
    }

    /// Returns the bank's id.
    pub fn get_id(&self) -> BankId {
        BankId(self.0.session.get_identity().get_principal().id)
    }

    /// Returns the session, for reads, audits and observation.
    pub fn get_session(&self) -> &Session {
        &self.0.session
    }

    /// Returns the file that holds the receipt of `round`, if the bank has one.
    pub fn get_receipt_path(&self, round: u64) -> PathBuf {
        self.0.store.get_receipt_path(round)
    }

    /// Waits for an open round that was not returned before and has no submission of this bank.
    pub async fn await_next_round(&self) -> Result<Round, Error> {
        let saved_round = self.access_store(Store::list_submissions).await?.pop();
        let joined_round = self.0.history.lock().joined.map(|(round, _)| round);
        self.await_round(saved_round.max(joined_round).unwrap_or(0) + 1)
            .await
    }

    /// Waits for a round numbered at least `min_round` that is open to this bank, or that is in
    /// progress and has its submission, and obtains its model.
    ///
    /// The submissions of earlier rounds are completed first, including those of a process that
    /// crashed: they are sent, uploaded again on request, and removed once their round has ended.
    pub async fn await_round(&self, min_round: u64) -> Result<Round, Error> {
        let (current, deadline, info) = self.find_round(min_round).await?;
        let announcement = &current.announcement;
        let (base, models) = (announcement.statement.base, &self.0.models);
        let certificate = (info.latest_certificate.as_ref()).map(|latest| &latest.statement);
        let model = models
            .obtain_model(base, certificate, None, &info.sources)
            .await?;
        models.begin_round(announcement, &info.sources);
        Ok(self.join_round(current, model, deadline))
    }

    /// Waits for the round in progress or the next one, for a caller that has trained `model`, and
    /// downloads nothing. An update of another model would pass every proof and still damage the
    /// model, so a round that trains another one is [`Error::StaleModel`].
    pub async fn await_round_for_model(&self, model: Arc<Model>) -> Result<Round, Error> {
        if let Err(error) = self.0.session.get_round().await {
            return Err(self.explain_failure(error).await);
        }
        let min_round = self.0.session.get_ended_round() + 1;
        let (current, deadline, _) = self.find_round(min_round).await?;
        let Announcement { round, base, .. } = current.announcement.statement;
        let (expected, actual) = (base.model.hash, Digest(model.get_hash()));
        if expected != actual {
            return Err(Error::StaleModel {
                round,
                expected,
                actual,
            });
        }
        Ok(self.join_round(current, model, deadline))
    }

    fn join_round(&self, current: CurrentRound, model: Arc<Model>, deadline: Instant) -> Round {
        let (announcement, min_upload_rate) = (current.announcement, current.min_upload_rate);
        self.0.session.check_congestion_control(min_upload_rate);
        // The prover's tables are built while the caller trains. Later calls find them cached.
        if let Ok(context) = announcement.statement.to_context() {
            tokio::spawn(run_computation(move || prepare_prover(&context.parameters)));
        }
        let number = announcement.statement.round;
        self.0.history.lock().joined = Some((number, deadline));
        let bank = Arc::downgrade(&self.0);
        let get_session = move || Some(bank.upgrade()?.session.clone());
        tokio::spawn(prepare_connections(get_session, number, deadline.into()));
        Round {
            announcement,
            model,
            deadline,
            min_upload_rate,
            silence_timeout: Duration::from_millis(current.silence_timeout_ms),
        }
    }

    /// A denial is a refusal only if the bank has no submission that may be in a model.
    async fn explain_failure(&self, error: Error) -> Error {
        match self.access_store(Store::list_submissions).await {
            Ok(rounds) if rounds.is_empty() => self.0.session.explain_denial(error).await,
            _ => error,
        }
    }

    /// Returns the round that [`Self::await_round`] selects, and its deadline.
    async fn find_round(
        &self,
        mut min_round: u64,
    ) -> Result<(CurrentRound, Instant, RoundInfo), Error> {
        loop {
            self.complete_submissions(min_round).await?;
            let mut info = match self.0.session.await_round(min_round).await {
                Ok(info) => info,
                Err(error) => return Err(Box::pin(self.explain_failure(error)).await),
            };
            let Some(current) = info.current.take() else {
                continue;
            };
            let announcement = &current.announcement;
            let round = announcement.statement.round;
            let deadline = Instant::now() + Duration::from_millis(current.remaining_ms);
            let has_submission = self.complete_submissions(round).await?.contains(&round);
            if has_submission || (current.phase == Phase::Open && current.is_on_roster) {
                return Ok((current, deadline, info));
            }
            // A bank that was enrolled during a round is on the roster of the next. The answer is not
            // signed, so another coordinator gives that one.
            if !current.is_on_roster {
                self.0.session.skip_preferred_coordinator();
            }
            min_round = round + 1;
        }
    }

    /// Returns when training for `round` should stop, which may be in the past. It leaves the time that
    /// this bank needs to prove and upload an update, and a margin for one outage.
    pub fn get_training_deadline(&self, round: &Round) -> Instant {
        self.0.session.compute_training_deadline(round)
    }

    /// Prepares and sends `update`. A round has one submission per bank, so a repeated call returns
    /// the first outcome. If that is a receipt for another update, it is [`Error::AlreadySubmitted`].
    pub async fn submit(
        &self,
        round: &Round,
        update: impl Into<Update>,
    ) -> Result<Accepted, Error> {
        let Some(accepted) = self.find_receipt(round.get_number()).await else {
            return self.send(&self.prepare(round, update).await?).await;
        };
        let update = update.into();
        let fingerprint = run_computation(move || UpdateFingerprint::compute(&update)).await;
        let submission = accepted.receipt.acceptance.submission;
        match self
            .holds_update(submission, accepted.clipping, fingerprint)
            .await?
        {
            true => Ok(accepted),
            false => Err(Error::AlreadySubmitted(accepted.into())),
        }
    }

    /// Clips, quantizes and proves `update`, and saves the submission durably. Nothing is sent.
    /// If the round has a submission, that is returned instead, and [`Self::send`] reports whether
    /// it holds another update.
    pub async fn prepare(
        &self,
        round: &Round,
        update: impl Into<Update>,
    ) -> Result<PreparedSubmission, Error> {
        self.0.session.connect_for_upload();
        self.0.models.connect_to_source();
        let (number, update) = (round.get_number(), update.into());
        let (fingerprint, update) =
            run_computation(move || (UpdateFingerprint::compute(&update), update)).await;
        let mut prepared = match self.load_submission(number).await? {
            Some(prepared) => prepared,
            None => self.create_submission(round, update, fingerprint).await?,
        };
        if prepared.is_resumed {
            let submission = prepared.get_header().compute_digest();
            prepared.holds_other_update = !self
                .holds_update(submission, prepared.clipping, fingerprint)
                .await?;
        }
        Ok(prepared)
    }

    async fn create_submission(
        &self,
        round: &Round,
        update: Update,
        fingerprint: UpdateFingerprint,
    ) -> Result<PreparedSubmission, Error> {
        let (number, session) = (round.get_number(), &self.0.session);
        // Without a receipt, even a submission for an ended round is sent: only the service refuses.
        if session.get_ended_round() >= number
            && let Some(accepted) = self.find_receipt(number).await
        {
            return Err(Error::AlreadySubmitted(accepted.into()));
        }
        (session.0.chain.lock()).check_floor(&round.announcement.statement)?;
        let model = round.announcement.statement.base.model.hash;
        let weights = fingerprint.weights_digest;
        let earlier_round = self
            .access_store(move |store| store.read_sent_round(model, weights))
            .await?;
        if let Some(earlier_round) = earlier_round.filter(|&earlier| earlier < number) {
            Box::pin(self.check_resend(earlier_round, number)).await?;
        }
        let (bank, announcement, start) =
            (self.clone(), round.announcement.clone(), Instant::now());
        let proven =
            run_computation(move || bank.prove_update(&announcement.statement, update)).await?;
        let header = proven.submission.header.clone();
        let submission = header.statement.compute_digest();
        let save = move |store: &Store| {
            store.save_sent_round(model, weights, number)?;
            store.save_update_digest(submission, fingerprint.digest)?;
            store.save_submission(proven)
        };
        let saved = self.access_store(save).await?;
        let is_resumed = saved.submission.header != header;
        Ok(PreparedSubmission {
            preparation_time: Some(start.elapsed()),
            ..self.to_prepared(saved, is_resumed)
        })
    }

    /// Checks that the update of `round` may be sent again in `next_round`, which trains the same model. If the
    /// sum of `round` is known, the same updates without one bank's would reveal that bank's.
    async fn check_resend(&self, round: u64, next_round: u64) -> Result<(), Error> {
        let session = &self.0.session;
        let certificates = session.list_certificates(round, round).await?;
        let is_unsafe = match certificates[0].statement.result {
            // Only an operator's abort can follow the seal, and no signature shows that it did not.
            RoundResult::Aborted(AbortReason::Operator { .. }) => true,
            RoundResult::Aborted(_) => false,
            // Without a replacement the steps have added up to zero, as in a test with empty updates.
            RoundResult::Published(_) => (session.list_certificates(round, next_round - 1).await?)
                .iter()
                .any(|later| later.statement.get_replacement().is_some()),
        };
        match is_unsafe {
            true => Err(Error::RepeatedUpdate { round }),
            false => Ok(()),
        }
    }

    /// Returns whether `submission` was made from the update with `fingerprint`.
    async fn holds_update(
        &self,
        submission: Digest,
        clipping: Option<ClipReport>,
        fingerprint: UpdateFingerprint,
    ) -> Result<bool, Error> {
        let stored = self.access_store(move |store| store.read_update_digest(submission));
        Ok(fingerprint.is_match(stored.await?, clipping))
    }

    /// Sends `prepared` until it has an outcome, and stores the verified receipt.
    /// A refusal is [`Error::Refused`].
    pub async fn send(&self, prepared: &PreparedSubmission) -> Result<Accepted, Error> {
        self.send_with_options(prepared, SendOptions::default())
            .await
    }

    /// Does the same as [`Self::send`], with the deviations in `options`.
    pub async fn send_with_options(
        &self,
        prepared: &PreparedSubmission,
        options: SendOptions,
    ) -> Result<Accepted, Error> {
        let session = &self.0.session;
        let sent = session.send_outgoing(&prepared.outgoing, options).await;
        let is_repeated = (self.0.history.lock().decided.as_ref())
            .is_some_and(|decided| decided.get_header() == prepared.get_header());
        if !is_repeated {
            if matches!(sent, Ok(Outcome::Accepted(_))) {
                (prepared.outgoing.record.lock()).record_receipt(prepared.body_length);
            }
            session.record_timing(prepared);
        }
        let outcome = match sent {
            Ok(outcome) => outcome,
            Err(error) => {
                Box::pin(session.recover_outcome(&prepared.outgoing.header, error)).await?
            }
        };
        if !is_repeated && matches!(outcome, Outcome::Refused(Refusal::BodyMissing { .. })) {
            tracing::warn!(
                "round {} closed without this bank's body of {} bytes: {}",
                prepared.get_header().round,
                prepared.body_length,
                prepared.outgoing.record.lock()
            );
        }
        let result = match outcome {
            Outcome::Accepted(receipt) => {
                let accepted = Accepted {
                    receipt: *receipt,
                    clipping: prepared.clipping,
                };
                let accepted = self
                    .access_store(|store| store.save_receipt(&accepted).map(|()| accepted))
                    .await?;
                match prepared.holds_other_update {
                    true => Err(Error::AlreadySubmitted(accepted.into())),
                    false => Ok(accepted),
                }
            }
            Outcome::Refused(refusal) => Err(refusal.into()),
        };
        self.0.history.lock().decided = Some(prepared.clone());
        result
    }

    /// Waits until `round` is published or aborted, and obtains the model after it. Meanwhile it
    /// sends a submission that has no outcome yet, and uploads its body again on request.
    pub async fn await_round_end(&self, round: &Round) -> Result<EndedRound, Error> {
        let CertifiedRound {
            certificate,
            model,
            sources,
        } = self.await_certificate(round).await?;
        let statement = &certificate.statement;
        let model = self
            .0
            .models
            .obtain_model(statement.state, Some(statement), model, &sources)
            .await?;
        Ok(EndedRound { certificate, model })
    }

    /// Does the same as [`Self::await_round_end`] without obtaining the model, so it also works for
    /// a round that is older than `retained_rounds`.
    pub async fn await_round_result(
        &self,
        round: &Round,
    ) -> Result<Arc<Endorsed<Certificate>>, Error> {
        Ok(self.await_certificate(round).await?.certificate)
    }

    async fn await_certificate(&self, round: &Round) -> Result<CertifiedRound, Error> {
        let prepared = self.ensure_outcome(round.get_number()).await?;
        let outgoing = prepared.as_ref().map(|prepared| &prepared.outgoing);
        let (number, deadline) = (round.get_number(), Some(round.deadline));
        let end = Box::pin(self.0.session.await_end(number, deadline, outgoing));
        let certified = self.0.models.await_certificate(number, end).await?;
        let base = round.announcement.statement.base;
        crate::chain::check_abort(&certified.certificate.statement, base)
            .map_err(|error| Error::Inconsistent(error.to_string()))?;
        Ok(certified)
    }

    /// Returns the stored receipt of `round`, if there is a valid one.
    pub async fn find_receipt(&self, round: u64) -> Option<Accepted> {
        let path = self.get_receipt_path(round);
        let accepted = run_blocking(move || read_receipt(&path)).await.ok()?;
        let receipt = &accepted.receipt;
        let is_own = receipt.get_round() == round && receipt.acceptance.bank == self.get_id();
        (is_own && receipt.verify(&self.0.session.get_committees()).is_ok()).then_some(accepted)
    }

    /// Completes and removes the submissions before `first_kept_round`. Returns the rounds of the others.
    async fn complete_submissions(&self, first_kept_round: u64) -> Result<Vec<u64>, Error> {
        let mut rounds = self.access_store(Store::list_submissions).await?;
        let kept_rounds =
            rounds.split_off(rounds.partition_point(|&round| round < first_kept_round));
        for round in rounds {
            let prepared = Box::pin(self.ensure_outcome(round)).await?;
            if self.0.session.get_ended_round() < round {
                let joined = self.0.history.lock().joined;
                let deadline = joined
                    .filter(|(joined, _)| *joined == round)
                    .map(|(_, deadline)| deadline);
                let outgoing = prepared.as_ref().map(|prepared| &prepared.outgoing);
                let end = Box::pin(self.0.session.await_end(round, deadline, outgoing));
                self.0.models.await_certificate(round, end).await?;
            }
            self.0.session.save_chain().await?;
            self.access_store(move |store| store.remove_submission(round))
                .await?;
        }
        Ok(kept_rounds)
    }

    /// Returns the submission of `round`, if there is one, after sending it unless it has an outcome.
    async fn ensure_outcome(&self, round: u64) -> Result<Option<PreparedSubmission>, Error> {
        let decided = self.0.history.lock().decided.clone();
        if let Some(prepared) = decided.filter(|prepared| prepared.get_header().round == round) {
            return Ok(Some(prepared));
        }
        // A corrupt file costs at most its own round.
        let loaded = self
            .load_submission(round)
            .await
            .inspect_err(|error| tracing::warn!(%error, "the saved submission is skipped"));
        let Ok(Some(prepared)) = loaded else {
            return Ok(None);
        };
        match self.send(&prepared).await {
            Ok(_) => {}
            Err(Error::Refused(refusal)) => {
                tracing::warn!(round, %refusal, "the resumed submission was refused")
            }
            Err(error) => return Err(error),
        }
        Ok(Some(prepared))
    }

    async fn load_submission(&self, round: u64) -> Result<Option<PreparedSubmission>, Error> {
        let saved = self
            .access_store(move |store| store.read_submission(round))
            .await?;
        Ok(saved.map(|saved| self.to_prepared(saved, true)))
    }

    fn to_prepared(&self, saved: SavedSubmission, is_resumed: bool) -> PreparedSubmission {
        let mut outgoing = Outgoing::from(&saved.submission);
        outgoing.sign_after_rotation(self.0.session.get_identity());
        let body_length = saved.submission.body.len();
        if body_length > EAGER_BYTES {
            let submission = outgoing.header.statement.compute_digest();
            let mut record = UploadRecord::new(&self.0.store.directory, submission);
            if is_resumed {
                record.load_holders();
            }
            outgoing.record = Arc::new(record.into());
        }
        if body_length > MAX_RESIDENT_BODY_BYTES {
            outgoing.body = BodySource::File(
                self.0
                    .store
                    .get_submission_path(outgoing.header.statement.round),
            );
        }
        PreparedSubmission {
            outgoing,
            clipping: saved.clipping,
            is_resumed,
            holds_other_update: false,
            body_length,
            preparation_time: None,
        }
    }

    fn prove_update(
        &self,
        announcement: &Announcement,
        update: Update,
    ) -> Result<SavedSubmission, Error> {
        let context = announcement
            .to_context()
            .map_err(|error| Error::Inconsistent(error.to_string()))?;
        let (values, clipping) = update.encode(announcement)?;
        let bank = self.get_id();
        let proven = prove(&context, bank.0, &values)
            .map_err(|error| Error::Unprovable(error.to_string()))?;
        let submission = Submission::sign(
            &context,
            bank,
            &proven,
            self.0.session.get_identity().get_signing_key(),
        );
        Ok(SavedSubmission {
            submission,
            clipping,
        })
    }

    async fn access_store<T: Send + 'static>(
        &self,
        access: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let bank = self.clone();
        run_blocking(move || access(&bank.0.store)).await
    }
}
