//! Obtains a certified model: inline, derived from the aggregate or the compact step, or downloaded.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Digest, Endorsed, ModelState, Publication, RoundResult,
    Statement,
};
use proofgate_dataplane::blob::OpeningStream;
use proofgate_model::{CompactStep, Model, OptimizerState, RULES_VERSION, take_server_step};
use proofgate_proof::Aggregate;
use proofgate_proto::{bank::MAX_INLINE_MODEL_BYTES, blob::SubscribeToResult};
use proofgate_transport::Endpoint;

use crate::{
    CertifiedRound, Error, ModelDelivery, Session, download::has_frozen_tensors, run_computation,
    session::CONNECT_TIMEOUT,
};

/// The verified values that the banks of this process hold, by hash.
struct Interner<T>(Mutex<BTreeMap<Digest, Weak<T>>>);

static MODELS: Interner<Model> = Interner(Mutex::new(BTreeMap::new()));
static OPTIMIZER_STATES: Interner<OptimizerState> = Interner(Mutex::new(BTreeMap::new()));
/// The banks of a process take each server step once.
static DERIVATIONS: Interner<Derivation> = Interner(Mutex::new(BTreeMap::new()));

/// The verified result of the server step that a certificate names.
type Derivation = OnceLock<Result<(Model, OptimizerState), String>>;

impl<T> Interner<T> {
    /// Returns the shared copy of `value`, which the caller has verified against `blob`.
    fn intern(&self, blob: BlobRef, value: T) -> CachedValue<T> {
        let mut values = self.0.lock();
        values.retain(|_, value| value.strong_count() > 0);
        let value = values
            .get(&blob.hash)
            .and_then(Weak::upgrade)
            .unwrap_or_else(|| Arc::new(value));
        values.insert(blob.hash, Arc::downgrade(&value));
        CachedValue(Some((blob, value)))
    }
}

/// At most one verified value.
struct CachedValue<T>(Option<(BlobRef, Arc<T>)>);

impl<T> CachedValue<T> {
    fn find(&self, blob: BlobRef) -> Option<Arc<T>> {
        self.0
            .as_ref()
            .filter(|(held, _)| *held == blob)
            .map(|(_, value)| value.clone())
    }
}

/// The newest model and optimizer state of one bank.
pub(crate) struct ModelHolder {
    session: Session,
    pub delivery: ModelDelivery,
    model: Mutex<CachedValue<Model>>,
    optimizer_state: Mutex<CachedValue<OptimizerState>>,
    /// Keeps the latest derivation for the other banks of the process.
    derivation: Mutex<CachedValue<Derivation>>,
    /// The latest round that the bank joined, unless its model comes with the certificate.
    joined: Mutex<Option<Arc<JoinedRound>>>,
    /// The stream that has followed the latest certificate, and its blob.
    result_stream: Mutex<Option<(BlobRef, OpeningStream)>>,
}

struct JoinedRound {
    announcement: Arc<Endorsed<Announcement>>,
    sources: Vec<Endpoint>,
}

impl ModelHolder {
    pub fn new(session: Session, delivery: ModelDelivery) -> Arc<Self> {
        Arc::new(Self {
            session,
            delivery,
            model: Mutex::new(CachedValue(None)),
            optimizer_state: Mutex::new(CachedValue(None)),
            derivation: Mutex::new(CachedValue(None)),
            joined: Mutex::default(),
            result_stream: Mutex::default(),
        })
    }

    /// Returns the model of `state`. `certificate` is the one that names `state`, if any does, and
    /// `inline_model` has been checked against it.
    pub async fn obtain_model(
        &self,
        state: ModelState,
        certificate: Option<&Certificate>,
        inline_model: Option<Bytes>,
        sources: &[Endpoint],
    ) -> Result<Arc<Model>, Error> {
        let mut stream = self.result_stream.lock().take();
        if let Some(model) = self.model.lock().find(state.model) {
            return Ok(model);
        }
        let model = if let Some(bytes) = inline_model {
            Model::decode(bytes)?
        } else if let Some(model) =
            Box::pin(self.derive_model(certificate, sources, &mut stream)).await?
        {
            model
        } else if stream.as_ref().is_none_or(|(blob, _)| *blob != state.model)
            && let Some(model) = self.catch_up(certificate, sources).await
        {
            model
        } else {
            Box::pin(self.session.download_model(
                sources,
                state.model,
                select_stream(stream, state.model),
            ))
            .await?
        };
        let mut held = self.model.lock();
        *held = MODELS.intern(state.model, model);
        Ok(held.find(state.model).expect("the model was just stored"))
    }

    /// Derives the model of `certificate` from the held one, after rounds that the bank did not join.
    async fn catch_up(
        &self,
        certificate: Option<&Certificate>,
        sources: &[Endpoint],
    ) -> Option<Model> {
        let Certificate { round, state, .. } = *certificate.filter(|certificate| {
            self.delivery == ModelDelivery::Derive && certificate.get_compact_step().is_some()
        })?;
        let (_, base) = self.model.lock().0.clone()?;
        let read_state = |blob| std::future::ready(self.find_optimizer_state(blob));
        let steps = (self.session).apply_missed_steps(base, read_state, round, state, sources);
        let (model, next_state) = steps.await?;
        *self.optimizer_state.lock() = OPTIMIZER_STATES.intern(state.optimizer_state, next_state);
        Some(model)
    }

    /// Connects to the node that will serve the result, so that no handshake follows the deadline.
    pub fn connect_to_source(&self) {
        if let Some(source) = self
            .joined
            .lock()
            .as_ref()
            .and_then(|joined| joined.sources.first().cloned())
        {
            let client = self.session.get_client().clone();
            tokio::spawn(async move { client.connect(&source, CONNECT_TIMEOUT).await });
        }
    }

    /// Returns the result of `coordinators`, or the same certificate from the node that serves the
    /// result of `round`. The next [`Self::obtain_model`] continues with that node's stream.
    pub async fn await_certificate(
        &self,
        round: u64,
        coordinators: impl Future<Output = Result<CertifiedRound, Error>>,
    ) -> Result<CertifiedRound, Error> {
        let joined = self.joined.lock().clone().filter(|joined| {
            joined.announcement.statement.round == round && self.session.get_ended_round() < round
        });
        let Some(joined) = joined else {
            return coordinators.await;
        };
        let can_derive = self.find_base(&joined.announcement.statement).is_some();
        // A subscription would stream the frozen tensors too.
        let model = self
            .model
            .lock()
            .find(joined.announcement.statement.base.model);
        if !can_derive && model.is_some_and(|model| has_frozen_tensors(&model)) {
            return coordinators.await;
        }
        let request = SubscribeToResult {
            round,
            announcement: joined.announcement.statement.compute_digest(),
            can_derive,
        };
        let (certified, stream) = Box::pin(self.session.await_result(
            request,
            &joined.sources,
            coordinators,
        ))
        .await?;
        *self.result_stream.lock() = request
            .select_blob(&certified.certificate.statement)
            .zip(stream);
        Ok(certified)
    }

    /// Returns the inputs of the server step of `announcement`, if the bank derives models and holds them.
    fn find_base(&self, announcement: &Announcement) -> Option<(Arc<Model>, Arc<OptimizerState>)> {
        let model = self.model.lock().find(announcement.base.model);
        let model = model.filter(|_| self.is_derived(announcement))?;
        let state = self.find_optimizer_state(announcement.base.optimizer_state)?;
        Some((model, state))
    }

    /// Returns whether the bank derives the model after the round of `announcement`, if it holds the base.
    fn is_derived(&self, announcement: &Announcement) -> bool {
        self.delivery == ModelDelivery::Derive && !announcement.plan.has_block_step()
    }

    /// Prepares to receive the result of a round, and downloads the optimizer state in the background.
    pub fn begin_round(
        self: &Arc<Self>,
        announcement: &Arc<Endorsed<Announcement>>,
        sources: &[Endpoint],
    ) {
        let ModelState {
            model,
            optimizer_state: blob,
            ..
        } = announcement.statement.base;
        if model.length <= MAX_INLINE_MODEL_BYTES as u64 {
            return;
        }
        let joined = JoinedRound {
            announcement: announcement.clone(),
            sources: sources.to_vec(),
        };
        let previous = self.joined.lock().replace(Arc::new(joined));
        let is_repeated = previous.is_some_and(|previous| previous.announcement == *announcement);
        if is_repeated
            || !self.is_derived(&announcement.statement)
            || self.find_optimizer_state(blob).is_some()
        {
            return;
        }
        let (holder, sources) = (self.clone(), sources.to_vec());
        tokio::spawn(async move {
            match holder
                .session
                .download_optimizer_state(&sources, blob)
                .await
            {
                Ok(state) => *holder.optimizer_state.lock() = OPTIMIZER_STATES.intern(blob, state),
                Err(error) => {
                    tracing::warn!(%error, "cannot fetch the optimizer state; the next model will be downloaded")
                }
            }
        });
    }

    fn find_optimizer_state(&self, blob: BlobRef) -> Option<Arc<OptimizerState>> {
        (find_empty_state(blob).map(Arc::new)).or_else(|| self.optimizer_state.lock().find(blob))
    }

    /// Repeats the server step of a round, if the bank holds its base and the aggregate or the
    /// compact step is smaller than the model.
    async fn derive_model(
        &self,
        certificate: Option<&Certificate>,
        sources: &[Endpoint],
        stream: &mut Option<(BlobRef, OpeningStream)>,
    ) -> Result<Option<Model>, Error> {
        let announcement = self
            .joined
            .lock()
            .as_ref()
            .map(|joined| joined.announcement.clone());
        let Some((certificate, announcement)) = certificate.zip(announcement) else {
            return Ok(None);
        };
        let (RoundResult::Published(publication), expected) =
            (certificate.result.clone(), certificate.state)
        else {
            return Ok(None);
        };
        let input = publication.get_derivation_input();
        if certificate.announcement != announcement.statement.compute_digest()
            || input.length >= expected.model.length
            || stream
                .as_ref()
                .is_some_and(|(streamed, _)| *streamed == expected.model)
        {
            return Ok(None);
        }
        let Some((model, state)) = self.find_base(&announcement.statement) else {
            return Ok(None);
        };
        let opening = select_stream(stream.take(), input);
        let bytes = Box::pin(self.session.continue_download(sources, input, opening)).await?;
        let derive = move || {
            if publication.compact_step.is_some() {
                return apply_compact_steps(
                    (&model, &state),
                    [CompactStep::from_bytes(bytes)],
                    expected,
                );
            }
            let announcement = &announcement.statement;
            let parameters = announcement.to_context()?.parameters;
            let aggregate = Aggregate::decode(&parameters, &bytes)?;
            derive_state(
                // The exact step is the same in every version.
                (announcement, RULES_VERSION),
                &model,
                &state,
                &aggregate,
                &publication,
                expected,
            )
        };
        let key = BlobRef::compute(&certificate.compute_digest().0);
        let held = DERIVATIONS.intern(key, Derivation::new());
        let derivation = held.find(key).expect("the derivation was just stored");
        *self.derivation.lock() = held;
        let derive_once = move || {
            let derived = derivation.get_or_init(|| derive().map_err(|error| error.to_string()));
            derived.clone()
        };
        let (model, state) = match run_computation(derive_once).await {
            Ok(derived) => derived,
            Err(cause) => {
                tracing::warn!(
                    round = certificate.round,
                    %cause,
                    "cannot derive the model; it is downloaded instead"
                );
                return Ok(None);
            }
        };
        *self.optimizer_state.lock() = OPTIMIZER_STATES.intern(expected.optimizer_state, state);
        Ok(Some(model))
    }
}

/// Returns the empty optimizer state if `blob` names it.
pub(crate) fn find_empty_state(blob: BlobRef) -> Option<OptimizerState> {
    Some(OptimizerState::default()).filter(|empty| BlobRef::compute(empty.as_bytes()) == blob)
}

fn select_stream(stream: Option<(BlobRef, OpeningStream)>, blob: BlobRef) -> Option<OpeningStream> {
    stream.and_then(|(streamed, opening)| (streamed == blob).then_some(opening))
}

/// Why repeating a server step does not give the certified result.
#[derive(Debug, thiserror::Error)]
pub(crate) enum DerivationError {
    #[error(transparent)]
    Parameters(#[from] proofgate_proof::ParameterError),
    #[error(transparent)]
    Aggregate(#[from] proofgate_proof::SumError),
    #[error(transparent)]
    Step(#[from] proofgate_model::ModelError),
    #[error(
        "the server step gives the {name} {}, but the certificate names {}",
        format_hash(.derived),
        format_hash(.certified)
    )]
    Mismatch {
        name: &'static str,
        derived: Option<Digest>,
        certified: Option<Digest>,
    },
}

fn format_hash(hash: &Option<Digest>) -> String {
    hash.map_or("none".into(), |hash| hash.to_string())
}

/// Applies `steps` to a model and its optimizer state in order, and checks that they result in `expected`.
pub(crate) fn apply_compact_steps(
    (model, state): (&Model, &OptimizerState),
    steps: impl IntoIterator<Item = CompactStep>,
    expected: ModelState,
) -> Result<(Model, OptimizerState), DerivationError> {
    let (model, state) = (steps.into_iter())
        .try_fold((model.clone(), state.clone()), |(model, state), step| {
            step.apply_to(&model, &state)
        })?;
    check_model_state(&model, &state, expected)?;
    Ok((model, state))
}

/// Takes the server step of `announcement`, and checks that it results in `expected` and in the
/// compact step of `publication`.
pub(crate) fn derive_state(
    (announcement, rules_version): (&Announcement, u32),
    model: &Model,
    state: &OptimizerState,
    aggregate: &Aggregate,
    publication: &Publication,
    expected: ModelState,
) -> Result<(Model, OptimizerState), DerivationError> {
    // The signers replace the block code, unless release 0.4 may have begun the round.
    let plan = match publication.compact_step {
        Some(_) => announcement.plan.clone(),
        None => announcement.plan.without_block_step(),
    };
    let next = take_server_step(
        model,
        state,
        &plan,
        aggregate.get_values(),
        announcement
            .derive_sum_weights(aggregate.get_total_weight(), publication.participant_count),
    )?
    .equalize_tensors(rules_version, model, state, aggregate.get_values())?;
    check_model_state(&next.model, &next.optimizer_state, expected)?;
    let step_hash = next
        .compact_step
        .map(|step| BlobRef::compute(step.as_bytes()).hash);
    check_derived("compact step", step_hash, publication.compact_step)?;
    Ok((next.model, next.optimizer_state))
}

fn check_model_state(
    model: &Model,
    state: &OptimizerState,
    expected: ModelState,
) -> Result<(), DerivationError> {
    let [model_hash, state_hash] = [model.get_hash(), state.get_hash()].map(Digest);
    check_derived("model", Some(model_hash), Some(expected.model))?;
    check_derived(
        "optimizer state",
        Some(state_hash),
        Some(expected.optimizer_state),
    )
}

fn check_derived(
    name: &'static str,
    derived: Option<Digest>,
    certified: Option<BlobRef>,
) -> Result<(), DerivationError> {
    let certified = certified.map(|blob| blob.hash);
    if derived != certified {
        return Err(DerivationError::Mismatch {
            name,
            derived,
            certified,
        });
    }
    Ok(())
}
