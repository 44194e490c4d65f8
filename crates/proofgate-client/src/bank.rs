//! A bank: one durable submission per round, and the verified model before and after it.

mod outcomes;
mod queries;
mod resend;
mod stopped_trainings;
mod trees;

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use proofgate_core::{
    Announcement, BankId, Certificate, Digest, Endorsed, Outcome, Refusal, Role, Statement,
    Submission, state::Phase, timeouts::STALL_TIMEOUT,
};
use proofgate_model::Model;
use proofgate_proof::{ProveError, ProvenUpdate, RoundContext, prepare_prover, prove};
use proofgate_proto::bank::{CurrentRound, RoundInfo};
use proofgate_query::QueryPolicy;

pub use self::queries::QueryRound;
use crate::{
    Accepted, Attachments, BankConfig, CertifiedRound, EndedRound, Error, ModelDelivery,
    PreparedSubmission, Round, SendOptions, Session, Update,
    config::PolicySource,
    deadline::prepare_connections,
    delivery::ModelHolder,
    fingerprint::UpdateFingerprint,
    run_blocking, run_computation,
    storage::{SavedSubmission, Store},
    submission::{BodySource, Outgoing},
    timing::measure_running_time,
};

/// A larger body stays on disk until a node asks for it.
const MAX_RESIDENT_BODY_BYTES: usize = 256 * 1_024;

type Prover = fn(&RoundContext, u32, &[i16]) -> Result<ProvenUpdate, ProveError>;

/// A member bank. Clones share their state. Every call may be cancelled and repeated.
#[derive(Clone)]
pub struct Bank(Arc<BankState>);

struct BankState {
    session: Session,
    store: Store,
    models: Arc<ModelHolder>,
    history: Mutex<History>,
    policy: PolicySource,
    prover: OnceLock<Prover>,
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
        let policy = PolicySource::from_config(config);
        Self::from_parts(Session::open(config)?, config.model_delivery, policy)
    }

    /// Creates a bank that makes its calls through `session`, and answers no query.
    pub fn from_session(session: Session, delivery: ModelDelivery) -> Result<Self, Error> {
        Self::from_parts(
            session,
            delivery,
            PolicySource::Fixed(QueryPolicy::default()),
        )
    }

    fn from_parts(
        session: Session,
        delivery: ModelDelivery,
        policy: PolicySource,
    ) -> Result<Self, Error> {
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
            policy,
            prover: OnceLock::new(),
        })))
    }

    /// Returns this bank as a member of the task `name`. See [`Session::select_task`]. Keep the result: it remembers
    /// the rounds that it has joined, and their model.
    pub async fn select_task(&self, name: &str) -> Result<Self, Error> {
        let session = self.0.session.select_task(name).await?;
        Self::from_parts(session, self.0.models.delivery, self.0.policy.clone())
    }

    /// Proves with `prover` from now on. For simulations; only the first call has an effect.
    #[doc(hidden)]
    pub fn replace_prover(&self, prover: Prover) {
        _ = self.0.prover.set(prover);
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
        let saved_round = self.list_saved_rounds().await.pop();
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
        let mut selected = self.find_round(min_round).await?;
        loop {
            let (current, deadline, info) = selected;
            let announcement = &current.announcement;
            let (base, models) = (announcement.statement.base, &self.0.models);
            let certificate = (info.latest_certificate.as_ref()).map(|latest| &latest.statement);
            let started_at = Instant::now();
            match (models.obtain_model(base, certificate, None, &info.sources)).await {
                Ok(model) => {
                    models.begin_round(announcement, &info.sources);
                    // A slow delivery extends the deadline.
                    let mut deadline = deadline;
                    if started_at.elapsed() >= STALL_TIMEOUT {
                        let refresh = self.refresh_deadline(announcement.statement.round);
                        deadline = Box::pin(refresh).await.unwrap_or(deadline);
                    }
                    return Ok(self.join_round(current, model, deadline));
                }
                // The model may have expired during its download.
                Err(error @ Error::NotFound(_)) => {
                    selected = Box::pin(self.find_round(min_round)).await?;
                    if selected.0.announcement.statement.base == base {
                        return Err(error);
                    }
                }
                Err(error) => return Err(Box::pin(self.explain_failure(error)).await),
            }
        }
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

    /// Returns the deadline of `round` if that is open, and a coordinator answers without a long delay.
    async fn refresh_deadline(&self, round: u64) -> Option<Instant> {
        let info = tokio::time::timeout(2 * STALL_TIMEOUT, self.0.session.get_round());
        let current = info.await.ok()?.ok()?.current?;
        (current.announcement.statement.round == round && current.phase == Phase::Open)
            .then(|| Instant::now() + Duration::from_millis(current.remaining_ms))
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
            upload_limit: Duration::from_millis(current.upload_limit_ms),
        }
    }

    /// Returns the round that [`Self::await_round`] selects, and its deadline.
    async fn find_round(
        &self,
        mut min_round: u64,
    ) -> Result<(CurrentRound, Instant, RoundInfo), Error> {
        loop {
            let wait = async {
                self.complete_submissions(min_round).await?;
                self.0.session.await_round(min_round).await
            };
            let mut info = match Box::pin(wait).await {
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

    /// Returns the settings and the files that the admins have attached to the task, as of `round`.
    pub async fn fetch_attachments(&self, round: &Round) -> Result<Arc<Attachments>, Error> {
        (self
            .0
            .session
            .fetch_attachments(&round.announcement.statement))
        .await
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
        let Some(accepted) = self.load_receipt(round.get_number()).await? else {
            return self.send(&self.prepare(round, update).await?).await;
        };
        let update = update.into();
        let fingerprint = run_computation(move || UpdateFingerprint::compute(&update)).await;
        self.check_same_update(accepted, fingerprint).await
    }

    /// Clips, quantizes and proves `update`, and saves the submission durably. Nothing is sent.
    /// If the round has a submission, that is returned instead, and [`Self::send`] reports whether
    /// it holds another update.
    pub async fn prepare(
        &self,
        round: &Round,
        update: impl Into<Update>,
    ) -> Result<PreparedSubmission, Error> {
        self.prepare_update(round, update.into(), true).await
    }

    /// `checks_resend` is false for the answer to a query, which the ledger guards instead.
    async fn prepare_update(
        &self,
        round: &Round,
        update: Update,
        checks_resend: bool,
    ) -> Result<PreparedSubmission, Error> {
        self.0.session.connect_for_upload();
        self.0.models.connect_to_source();
        let number = round.get_number();
        let (fingerprint, update) =
            run_computation(move || (UpdateFingerprint::compute(&update), update)).await;
        let prepared = match self.load_submission(number).await? {
            Some(prepared) => prepared,
            None => {
                self.create_submission(round, update, fingerprint, checks_resend)
                    .await?
            }
        };
        Ok(PreparedSubmission {
            fingerprint: Some(fingerprint),
            ..prepared
        })
    }

    async fn create_submission(
        &self,
        round: &Round,
        update: Update,
        fingerprint: UpdateFingerprint,
        checks_resend: bool,
    ) -> Result<PreparedSubmission, Error> {
        let (number, session) = (round.get_number(), &self.0.session);
        (session.0.chain.lock()).check_floor(&round.announcement.statement)?;
        // A submission for an ended round enters no sum. It is sent all the same: only the service refuses.
        // A zero adds nothing to a sum, and a bank that only evaluates has no other update to send.
        let checks_resend =
            checks_resend && session.get_ended_round() < number && !fingerprint.is_zero;
        if checks_resend {
            Box::pin(self.check_resend(&round.announcement.statement, fingerprint)).await?;
        }
        let model = round.announcement.statement.base.model.hash;
        let weights = fingerprint.weights_digest;
        let (bank, announcement) = (self.clone(), round.announcement.clone());
        let prove = run_computation(move || bank.prove_update(&announcement.statement, update));
        let (proven, proving_time) = measure_running_time(prove).await;
        let proven = proven?;
        let header = proven.submission.header.clone();
        let sent_update = checks_resend.then_some((model, weights));
        let save =
            move |store: &Store| store.save_submission(proven, fingerprint.digests, sent_update);
        let (saved, saving_time) = measure_running_time(self.access_store(save)).await;
        let saved = saved?;
        let is_resumed = saved.submission.header != header;
        Ok(PreparedSubmission {
            preparation_time: Some(proving_time + saving_time),
            ..self.to_prepared(saved, is_resumed)
        })
    }

    /// Returns the outcome that the state directory has for the round of `prepared`. Without one, sends
    /// `prepared` until it has an outcome, and stores that. A refusal is [`Error::Refused`].
    pub async fn send(&self, prepared: &PreparedSubmission) -> Result<Accepted, Error> {
        // Another process removes its submission only after it has stored the outcome, so this one never
        // sends a second commitment.
        let round = prepared.get_header().round;
        if let Some(accepted) = self.load_receipt(round).await? {
            return self.check_given_update(prepared, accepted).await;
        }
        if let Some(refusal) = self.load_refusal(round).await? {
            return Err(refusal.into());
        }
        let result = (self.send_with_options(prepared, SendOptions::default())).await;
        if let Err(Error::Refused(_)) = result {
            Box::pin(self.recover_receipt(prepared.get_header())).await?;
        }
        if result.is_err()
            && let Some(accepted) = self.find_receipt(round).await
        {
            return self.check_given_update(prepared, accepted).await;
        }
        result
    }

    /// Returns `accepted`, unless it is for another update than the caller gave for `prepared`.
    async fn check_given_update(
        &self,
        prepared: &PreparedSubmission,
        accepted: Accepted,
    ) -> Result<Accepted, Error> {
        let is_own_proof = !prepared.is_resumed
            && accepted.receipt.acceptance.submission == prepared.get_header().compute_digest();
        match prepared.fingerprint.filter(|_| !is_own_proof) {
            Some(fingerprint) => self.check_same_update(accepted, fingerprint).await,
            None => Ok(accepted),
        }
    }

    /// Sends `prepared` with the deviations in `options`, and returns the service's answer even if the
    /// state directory has an outcome. For tests and simulations.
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
                self.save_receipt(accepted.clone()).await?;
                self.check_given_update(prepared, accepted).await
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

    /// Does the same as [`Self::await_round_result`] for the round of `accepted`.
    pub async fn await_receipt_result(
        &self,
        accepted: &Accepted,
    ) -> Result<Arc<Endorsed<Certificate>>, Error> {
        let round = accepted.receipt.get_round();
        match self.await_end(round, None).await {
            Ok(certified) => Ok(certified.certificate),
            Err(error) => Err(Box::pin(self.explain_failure(error)).await),
        }
    }

    async fn await_certificate(&self, round: &Round) -> Result<CertifiedRound, Error> {
        let number = round.get_number();
        match self.ensure_outcome(number).await {
            Err(Error::File(error)) => {
                tracing::warn!(round = number, %error, "the saved submission is completed later");
            }
            result => result?,
        }
        let certified = match self.await_end(number, Some(round.deadline)).await {
            Ok(certified) => certified,
            Err(error) => return Err(Box::pin(self.explain_failure(error)).await),
        };
        let base = round.announcement.statement.base;
        crate::chain::check_abort(&certified.certificate.statement, base)
            .map_err(|error| Error::Inconsistent(error.to_string()))?;
        Ok(certified)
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
        outgoing.record.lock().is_resumed = is_resumed;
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
            fingerprint: None,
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
        let prove = self.0.prover.get().copied().unwrap_or(prove);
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
