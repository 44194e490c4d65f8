//! What a majority of coordinators signs when a round opens and when it ends.

use proofgate_model::TrainingPlan;
use proofgate_proof::{ParameterError, Parameters, RoundContext};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{CommitteeChain, Digest, Endorsed, Principal, PublicKey, SignatureError, Statement};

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
        Self {
            hash: Digest(Sha256::digest(bytes).into()),
            length: bytes.len() as u64,
        }
    }
}

/// A model and the optimizer state that goes with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelState {
    /// The model in its canonical encoding.
    pub model: BlobRef,
    /// The optimizer state in its canonical encoding.
    pub optimizer_state: BlobRef,
}

impl ModelState {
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
    /// The number of banks that may take part.
    pub bank_count: u32,
    /// With fewer accepted updates, the round is aborted and nothing is unmasked.
    pub min_participants: u32,
    /// The public key of each coordinator subset.
    pub subset_keys: Vec<PublicKey>,
}

impl Statement for Announcement {
    const DOMAIN: &'static str = "proofgate/announcement/v1";
}

impl Announcement {
    /// Returns the public inputs of this round's proofs.
    pub fn to_context(&self) -> Result<RoundContext, ParameterError> {
        Ok(RoundContext {
            cluster_id: self.cluster_id.0,
            round: self.round,
            model_hash: self.base.model.hash.0,
            parameters: derive_parameters(&self.plan, self.bank_count, self.subset_keys.len())?,
            subset_keys: self.subset_keys.iter().map(|key| key.0).collect(),
        })
    }
}

pub(crate) fn derive_parameters(
    plan: &TrainingPlan,
    bank_count: u32,
    subset_count: usize,
) -> Result<Parameters, ParameterError> {
    Parameters::new(
        plan.dimension,
        plan.coordinate_bound,
        plan.squared_norm_bound,
        bank_count,
        subset_count,
    )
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
    /// The model after the round. An aborted round leaves it unchanged.
    pub state: ModelState,
    /// Whether the round was published or aborted.
    pub result: RoundResult,
}

impl Statement for Certificate {
    const DOMAIN: &'static str = "proofgate/certificate/v1";
}

impl Certificate {
    /// Returns what went into the model, unless the round was aborted.
    pub fn get_publication(&self) -> Option<&Publication> {
        match &self.result {
            RoundResult::Published(publication) => Some(publication),
            RoundResult::Aborted(_) => None,
        }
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// The number of accepted updates.
    pub participant_count: u32,
    /// The Merkle root of the acceptances, in bank order.
    pub accepted_root: Digest,
    /// The encoded [`Participants`](crate::Participants).
    pub participants: BlobRef,
    /// The encoded sum of the accepted updates, with its blinders.
    pub aggregate: BlobRef,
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
    #[error("{operator} aborted the round: {reason:?}")]
    Operator { operator: Principal, reason: String },
}

impl CommitteeChain {
    /// Checks that a majority of the round's committee signed `announcement`.
    pub fn verify_announcement(
        &self,
        announcement: &Endorsed<Announcement>,
    ) -> Result<(), SignatureError> {
        self.verify(
            announcement,
            announcement.statement.cluster_id,
            announcement.statement.round,
        )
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
