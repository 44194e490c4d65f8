//! The entries of the replicated log.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::{
    operation::Operation,
    refusal::Refusal,
    statements::{Commitment, Header, ModelState, Publication},
};
use crate::{BankSigned, BlobRef, CoordinatorId, Digest, Principal, PublicKey, SubmissionId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Operate {
        id: Digest,
        operator: Principal,
        unix_time_s: u64,
        operation: Box<Operation>,
    },
    OfferSubsetKey(SubsetKey),
    Endorse {
        coordinator: CoordinatorId,
        signatures: Vec<(Subject, Signature)>,
    },
    Commit(Arc<BankSigned<Commitment>>),
    Submit {
        header: Arc<BankSigned<Header>>,
        commitment: Option<Arc<BankSigned<Commitment>>>,
    },
    Round(u64, RoundCommand),
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoundCommand {
    Tick(Tick),
    Deadline,
    Body {
        node: Principal,
        submission: SubmissionId,
        report: BodyReport,
    },
    Decide(Vec<Decision>),
    Seal {
        participant_count: u32,
        masked_sum: BlobRef,
    },
    Attest {
        coordinator: CoordinatorId,
        attestation: Box<Attestation>,
    },
}
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tick {
    pub elapsed_ms: u64,
    pub recovery_cause: Option<RecoveryCause>,
    pub uploads: UploadCondition,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryCause {
    NewTerm,
    TickGap,
    Overload,
    UnreachableCoordinator,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadCondition {
    Normal,
    Backlog,
    Unavailable,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub node: Principal,
    pub incarnation: u64,
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BodyReport {
    Stored(Vec<Holder>),
    Mismatch(Box<Refusal>),
    Lost,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Announcement(u64),
    Batch(u64, u32),
    Certificate(u64),
    Committee(u32),
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubsetKey {
    pub committee_version: u32,
    pub round: u64,
    pub subset: u32,
    pub public_key: PublicKey,
    pub wrapped_keys: Vec<(CoordinatorId, Bytes)>,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub state: ModelState,
    pub publication: Publication,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    pub submission: SubmissionId,
    pub verifiers: BTreeSet<Principal>,
    pub refusal: Option<Box<Refusal>>,
}
