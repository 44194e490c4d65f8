//! What a majority of coordinators signs when a round opens and when it ends.

use std::fmt;

use proofgate_model::{
    Evaluation, Model, ModelError, OptimizerState, RoundReport, TrainingPlan, TrainingSettings,
    UpdateProfile, evaluate_aggregate,
};
use proofgate_proof::{
    Aggregate, LayoutVersion, ParameterError, Parameters, RoundContext, SegmentBounds,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{
    CommitteeChain, Digest, Endorsed, Principal, PublicKey, SignatureError, Statement, encoding,
    text::quote_text, v1,
};

/// Names immutable bytes, such as a model, by their SHA-256 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobRef {
    /// The SHA-256 hash. For a model, it is the model hash.
    pub hash: Digest,
    /// The length in bytes.
    pub length: u64,
}

impl BlobRef {
    /// Returns the reference to `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self::compute_parts([bytes])
    }

    /// Returns the reference to the concatenation of `parts`.
    pub fn compute_parts(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let (mut hasher, mut length) = (Sha256::new(), 0);
        for part in parts {
            hasher.update(&part);
            length += part.as_ref().len() as u64;
        }
        let hash = Digest(hasher.finalize().into());
        Self { hash, length }
    }
}

/// A model, and what else one round passes on to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelState {
    /// The model in its canonical encoding.
    pub model: BlobRef,
    /// The optimizer state in its canonical encoding.
    pub optimizer_state: BlobRef,
    /// With the settings and the dimension, it determines the next plan.
    #[serde(default)]
    pub profile: UpdateProfile,
}

impl ModelState {
    /// Returns the state of `model` before any round has measured norms.
    pub fn from_model(model: &Model, optimizer_state: &OptimizerState) -> Result<Self, ModelError> {
        optimizer_state.check_dimension(model.get_dimension())?;
        Ok(Self {
            model: BlobRef::compute(model.as_bytes()),
            optimizer_state: BlobRef::compute(optimizer_state.as_bytes()),
            profile: UpdateProfile::new(model),
        })
    }

    /// Lists both blobs.
    pub fn list_blobs(&self) -> [BlobRef; 2] {
        [self.model, self.optimizer_state]
    }
}

/// Everything that a bank needs to take part in a round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    /// The cluster.
    pub cluster_id: Digest,
    /// The round number, from 1.
    pub round: u64,
    /// The digest of the previous round's certificate; zero in round 1.
    pub previous_certificate: Digest,
    /// The model to train from.
    pub base: ModelState,
    /// The bounds, the quantization scale and the server step.
    pub plan: TrainingPlan,
    /// The time from opening to the scheduled deadline.
    pub duration_ms: u64,
    /// The number of banks that may take part, from which the masking modulus follows. In a round with
    /// sizes, a bank counts as often as its weight: see
    /// [`WeightClasses::compute_max_total_weight`](crate::WeightClasses::compute_max_total_weight).
    pub bank_count: u32,
    /// With fewer accepted updates, the round is aborted and nothing is unmasked.
    pub min_participants: u32,
    /// The public key of each coordinator subset.
    pub subset_keys: Vec<PublicKey>,
    /// The head of the operators' chain, from which the roster and the settings follow; `None` before
    /// a cluster's upgrade from version 1.
    pub operator_chain: Option<Digest>,
}

impl Statement for Announcement {
    const DOMAIN: &'static str = "proofgate/announcement/v2";

    /// An announcement that version 1 can express has its version-1 digest.
    fn compute_digest(&self) -> Digest {
        let Self {
            cluster_id,
            round,
            previous_certificate,
            base,
            plan,
            duration_ms,
            bank_count,
            min_participants,
            subset_keys,
            operator_chain,
        } = self;
        let TrainingPlan {
            dimension,
            coordinate_bound,
            squared_norm_bound,
            scale,
            optimizer,
            statistics,
            report,
            step_bits,
            min_variance_ratio,
            levels,
            version,
        } = plan;
        if base.profile != UpdateProfile::EMPTY
            || statistics.is_some()
            || report.is_some()
            || step_bits.is_some()
            || min_variance_ratio.is_some()
            || levels.is_some()
            || version.is_some()
            || operator_chain.is_some()
        {
            return hash_fields(Self::DOMAIN, self);
        }
        let plan = (
            dimension,
            coordinate_bound,
            squared_norm_bound,
            scale,
            optimizer,
        );
        let fields = (
            cluster_id,
            round,
            previous_certificate,
            base.list_blobs(),
            plan,
            duration_ms,
            bank_count,
            min_participants,
            subset_keys,
        );
        hash_fields(v1::Announcement::DOMAIN, &fields)
    }
}

impl Announcement {
    /// Returns the report and the next profile for `aggregate`. `settings` and `model` are the round's, and
    /// `model_round` is the result of [`derive_model_round`](crate::state::derive_model_round).
    pub fn evaluate_sum(
        &self,
        settings: &TrainingSettings,
        model_round: u64,
        model: &Model,
        aggregate: &Aggregate,
        participant_count: u32,
    ) -> Result<Evaluation, ModelError> {
        let has_weights = aggregate.get_total_weight().is_some();
        let rise_limit =
            settings.resolve_rise_limit(model_round, self.min_participants, has_weights);
        let (profile, statistic_count) = (&self.base.profile, model.get_statistic_count());
        evaluate_aggregate(
            &self.plan,
            profile,
            statistic_count,
            aggregate.get_values(),
            participant_count,
            rise_limit,
        )
    }

    /// Returns the public inputs of this round's proofs.
    pub fn to_context(&self) -> Result<RoundContext, ParameterError> {
        let version = match self.operator_chain {
            None => LayoutVersion::One,
            Some(_) => LayoutVersion::Two,
        };
        Ok(RoundContext {
            cluster_id: self.cluster_id.0,
            round: self.round,
            model_hash: self.base.model.hash.0,
            parameters: derive_layout(
                version,
                &self.plan,
                self.bank_count,
                self.subset_keys.len(),
            )?,
            subset_keys: self.subset_keys.iter().map(|key| key.0).collect(),
        })
    }
}

/// Returns the sizes and bounds of the proofs of a new round with `plan`.
pub fn derive_parameters(
    plan: &TrainingPlan,
    bank_count: u32,
    subset_count: usize,
) -> Result<Parameters, ParameterError> {
    derive_layout(LayoutVersion::Two, plan, bank_count, subset_count)
}

fn derive_layout(
    version: LayoutVersion,
    plan: &TrainingPlan,
    bank_count: u32,
    subset_count: usize,
) -> Result<Parameters, ParameterError> {
    let bounds = list_segment_bounds(plan);
    let parameters = Parameters::from_version(version, &bounds, bank_count, subset_count)?;
    // Heavy banks would otherwise control the median norm, and with it the bound.
    Ok(match plan.report {
        Some(_) => parameters.with_unweighted_last_segment(),
        None => parameters,
    })
}

/// Lists what a bank proves about each segment of `plan`.
pub fn list_segment_bounds(plan: &TrainingPlan) -> Vec<SegmentBounds> {
    Vec::from_iter(plan.list_segments().map(|segment| SegmentBounds {
        dimension: segment.dimension,
        coordinate_bound: segment.coordinate_bound,
        squared_norm_bound: segment.squared_norm_bound,
    }))
}

/// How a round ended. Certificates form a hash chain in round order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The cluster.
    pub cluster_id: Digest,
    /// The round.
    pub round: u64,
    /// The digest of the previous round's certificate; zero in round 1.
    pub previous_certificate: Digest,
    /// The digest of the round's announcement.
    pub announcement: Digest,
    /// The model after the round. An aborted round leaves it unchanged, unless it has a [`Replacement`].
    pub state: ModelState,
    /// Whether the round was published or aborted.
    pub result: RoundResult,
}

impl Statement for Certificate {
    const DOMAIN: &'static str = "proofgate/certificate/v2";

    /// A certificate that version 1 can express has its version-1 digest.
    fn compute_digest(&self) -> Digest {
        let Self {
            cluster_id,
            round,
            previous_certificate,
            announcement,
            state,
            result,
        } = self;
        if state.profile != UpdateProfile::EMPTY
            || self.get_report().is_some()
            || self.get_compact_step().is_some()
        {
            return hash_fields(Self::DOMAIN, self);
        }
        let fields = (
            cluster_id,
            round,
            previous_certificate,
            announcement,
            state.list_blobs(),
        );
        match result {
            RoundResult::Published(Publication {
                participant_count,
                accepted_root,
                participants,
                aggregate,
                report: _,
                compact_step: _,
            }) => {
                const VARIANT_INDEX: u32 = 0;
                let result = (
                    VARIANT_INDEX,
                    participant_count,
                    accepted_root,
                    participants,
                    aggregate,
                );
                hash_fields(v1::Certificate::DOMAIN, &(fields, result))
            }
            RoundResult::Aborted(_) => hash_fields(v1::Certificate::DOMAIN, &(fields, result)),
        }
    }
}

/// A tuple, an array and a struct of the same fields have the same encoding.
fn hash_fields(domain: &str, fields: &impl Serialize) -> Digest {
    Digest::compute(&encoding::encode(&(domain, fields)))
}

impl Certificate {
    /// Returns what went into the model, unless the round was aborted.
    pub fn get_publication(&self) -> Option<&Publication> {
        match &self.result {
            RoundResult::Published(publication) => Some(publication),
            RoundResult::Aborted(_) => None,
        }
    }

    /// Returns whether this shows that the round was never sealed, so that nobody knows its sum. Only an operator's
    /// abort can follow the seal.
    pub fn denies_seal(&self) -> bool {
        matches!(&self.result, RoundResult::Aborted(reason) if !matches!(reason, AbortReason::Operator { .. }))
    }

    /// Returns the order that replaced the model, if the round carried one out.
    pub fn get_replacement(&self) -> Option<Replacement> {
        match &self.result {
            RoundResult::Published(_) => None,
            RoundResult::Aborted(reason) => reason.get_replacement(),
        }
    }

    /// Returns the norms and the metrics, if the round was published and had a report segment.
    pub fn get_report(&self) -> Option<&RoundReport> {
        self.get_publication()?.report.as_deref()
    }

    /// Returns the compact step, if the round was published and its plan had `step_bits`.
    pub fn get_compact_step(&self) -> Option<BlobRef> {
        self.get_publication()?.compact_step
    }
}

/// The two ends of a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundResult {
    /// Every receipted update was applied once.
    Published(Publication),
    /// Nothing was applied, and the round's receipts are void.
    Aborted(AbortReason),
}

/// What went into a published model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The number of accepted updates.
    pub participant_count: u32,
    /// The Merkle root of the acceptances, in bank order.
    pub accepted_root: Digest,
    /// The encoded [`Participants`](crate::Participants).
    pub participants: BlobRef,
    /// The encoded sum of the accepted updates, with its blinders.
    pub aggregate: BlobRef,
    /// The norms and the metrics in that sum, if the plan has a report segment.
    #[serde(default)]
    pub report: Option<Box<RoundReport>>,
    /// The encoded [`CompactStep`](proofgate_model::CompactStep), if the plan has `step_bits`.
    #[serde(default)]
    pub compact_step: Option<BlobRef>,
}

impl Publication {
    /// Returns the blob from which banks derive the model: the compact step, or else the aggregate.
    pub fn get_derivation_input(&self) -> BlobRef {
        self.compact_step.unwrap_or(self.aggregate)
    }
}

/// Why a round was aborted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AbortReason {
    #[error("{accepted} updates were accepted; min_participants is {required}")]
    TooFewParticipants { accepted: u32, required: u32 },
    #[error(
        "every copy of {lost_count} accepted updates was lost, and their banks did not upload them again"
    )]
    DataLost { lost_count: u32 },
    #[error("{operator} aborted the round: {}", quote_text(reason))]
    Operator { operator: Principal, reason: String },
    #[error("{0}")]
    ModelReplaced(Replacement),
}

impl AbortReason {
    /// Returns the order that replaced the model, if that is the reason.
    pub fn get_replacement(&self) -> Option<Replacement> {
        match *self {
            Self::ModelReplaced(replacement) => Some(replacement),
            _ => None,
        }
    }
}

/// Names the order for which a round took no update, and ended with the ordered model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The operator who signed the order.
    pub operator: Principal,
    /// The index of the order in the operators' chain.
    pub order_index: u64,
    /// For a rollback, the round whose model is restored.
    pub source_round: Option<u64>,
    /// The number of trained coordinates of the new model.
    pub dimension: u64,
}

impl fmt::Display for Replacement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (operator, dimension) = (self.operator, self.dimension);
        match self.source_round {
            Some(round) => write!(
                formatter,
                "{operator} rolled the model back to round {round}"
            ),
            None => write!(
                formatter,
                "{operator} loaded a model with {dimension} trained parameters"
            ),
        }
    }
}

impl CommitteeChain {
    /// Checks that a majority of the round's committee signed `announcement`.
    pub fn verify_announcement(
        &self,
        announcement: &Endorsed<Announcement>,
    ) -> Result<(), SignatureError> {
        let statement = &announcement.statement;
        self.verify(announcement, statement.cluster_id, statement.round)?;
        // After a committee has grown, a majority of the earlier one may be an adversary and one other member.
        let expected = self.get_for_round(statement.round).count_subsets();
        match statement.subset_keys.len() {
            found if found == expected => Ok(()),
            found => Err(SignatureError::WrongCommitteeSize { expected, found }),
        }
    }

    /// Checks that a majority of the round's committee signed `certificate`.
    pub fn verify_certificate(
        &self,
        certificate: &Endorsed<Certificate>,
    ) -> Result<(), SignatureError> {
        self.verify(
            certificate,
            certificate.statement.cluster_id,
            certificate.statement.round,
        )
    }
}
