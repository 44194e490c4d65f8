//! The signed statements.

use bytes::Bytes;
use proofgate_proof::{LayoutVersion, ParameterError, Parameters, SegmentBounds};
use serde::{Deserialize, Serialize};

use super::training::TrainingPlan;
use crate::{BankId, BlobRef, Digest, Principal, PublicKey, Statement, SubmissionId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelState {
    pub model: BlobRef,
    pub optimizer_state: BlobRef,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    pub cluster_id: Digest,
    pub round: u64,
    pub previous_certificate: Digest,
    pub base: ModelState,
    pub plan: TrainingPlan,
    pub duration_ms: u64,
    pub bank_count: u32,
    pub min_participants: u32,
    pub subset_keys: Vec<PublicKey>,
}

impl Statement for Announcement {
    const DOMAIN: &'static str = "proofgate/announcement/v1";
}

impl Announcement {
    pub(super) fn to_parameters(&self) -> Result<Parameters, ParameterError> {
        derive_parameters(&self.plan, self.bank_count, self.subset_keys.len())
    }
}

pub(super) fn derive_parameters(
    plan: &TrainingPlan,
    bank_count: u32,
    subset_count: usize,
) -> Result<Parameters, ParameterError> {
    let bounds = SegmentBounds {
        dimension: plan.dimension,
        coordinate_bound: plan.coordinate_bound,
        squared_norm_bound: plan.squared_norm_bound,
    };
    Parameters::from_version(LayoutVersion::One, &[bounds], bank_count, subset_count)
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub cluster_id: Digest,
    pub round: u64,
    pub previous_certificate: Digest,
    pub announcement: Digest,
    pub state: ModelState,
    pub result: RoundResult,
}

impl Statement for Certificate {
    const DOMAIN: &'static str = "proofgate/certificate/v1";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoundResult {
    Published(Publication),
    Aborted(AbortReason),
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub participant_count: u32,
    pub accepted_root: Digest,
    pub participants: BlobRef,
    pub aggregate: BlobRef,
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortReason {
    TooFewParticipants { accepted: u32, required: u32 },
    DataLost { lost_count: u32 },
    Operator { operator: Principal, reason: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    pub cluster_id: Digest,
    pub round: u64,
    pub model_hash: Digest,
    pub bank: BankId,
    pub limits: (u64, u16, u64),
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub cluster_id: Digest,
    pub round: u64,
    pub model_hash: Digest,
    pub bank: BankId,
    pub commitment: Digest,
    pub proof: Digest,
    pub masked_update: Digest,
}

impl Statement for Header {
    const DOMAIN: &'static str = "proofgate/header/v1";
}

impl Header {
    pub(super) fn compute_id(&self) -> SubmissionId {
        SubmissionId {
            bank: self.bank,
            digest: self.compute_digest(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptanceBatch {
    pub cluster_id: Digest,
    pub round: u64,
    pub index: u32,
    pub leaf_count: u32,
    pub root: Digest,
}

impl Statement for AcceptanceBatch {
    const DOMAIN: &'static str = "proofgate/acceptances/v1";
}
