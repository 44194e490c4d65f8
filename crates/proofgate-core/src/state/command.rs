//! The entries of the replicated log.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::{Fold, Order, Tick};
use crate::{
    BankSigned, BlobRef, Commitment, CoordinatorId, Header, ModelState, Principal, PublicKey,
    Publication, Refusal, Signed, SubmissionId, decision::Decision,
};

/// One input of the state machine. A command may be lost, delayed or committed twice: one that no
/// longer applies changes nothing. Every replica checks the signatures that it carries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// An operator's action.
    Operate(Arc<Signed<Order>>),
    /// A subset's key for the next round. The first one wins.
    OfferSubsetKey(SubsetKey),
    /// A coordinator's signatures on statements that it has applied.
    Endorse {
        /// The signer.
        coordinator: CoordinatorId,
        /// The statements and their signatures.
        signatures: Vec<(Subject, Signature)>,
    },
    /// A commitment without a header.
    Commit(Arc<BankSigned<Commitment>>),
    /// A header, with its commitment unless the bank has already committed.
    Submit {
        /// The header.
        header: Arc<BankSigned<Header>>,
        /// The commitment.
        commitment: Option<Arc<BankSigned<Commitment>>>,
    },
    /// An input of the current round; it is ignored in any other.
    Round(u64, RoundCommand),
}

/// An input of one round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RoundCommand {
    /// Advances round time.
    Tick(Tick),
    /// Closes the round if its time has run out. Headers after this entry are late.
    Deadline,
    /// Ends the wait for these bodies of a closed round, each with the holders that the leader saw.
    ExpireBodies(Vec<(SubmissionId, Vec<Holder>)>),
    /// An ingest node's report on a body.
    Body {
        /// The reporting node.
        node: Principal,
        /// The submission.
        submission: SubmissionId,
        /// What the node found.
        report: BodyReport,
    },
    /// Decisions on pending submissions. The acceptances among them form one signed batch.
    Decide(Vec<Decision>),
    /// Records a durable sum of the first acceptances, unless a later one is recorded.
    Fold(Fold),
    /// Fixes the accepted set, and names the sum of its masked updates, which is durable on a
    /// majority. In a sealed round it replaces a sum that failed the audit; the set never changes.
    Seal {
        /// The size of the set that was summed.
        participant_count: u32,
        /// The encoded sum.
        masked_sum: BlobRef,
    },
    /// A coordinator has audited the aggregate and stored the next model. A majority publishes it.
    Attest {
        /// The coordinator.
        coordinator: CoordinatorId,
        /// What it computed.
        attestation: Box<Attestation>,
    },
}

/// An ingest node that stores a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The node.
    pub node: Principal,
    /// Changes whenever the node starts, after which its copy must be confirmed again.
    pub incarnation: u64,
}

/// What an ingest node found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BodyReport {
    /// The body is durable on these nodes.
    Stored(Vec<Holder>),
    /// The bank's upload does not match its header. The reports of two nodes refuse the submission.
    Mismatch(Box<Refusal>),
    /// The reporting node's copy is missing or corrupt.
    Lost,
}

/// A statement that awaits signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// The announcement of a round.
    Announcement(u64),
    /// A round's batch of acceptances, by its index.
    Batch(u64, u32),
    /// The certificate of a round.
    Certificate(u64),
    /// A committee, by its version.
    Committee(u32),
}

/// The key that one subset of coordinators shares for one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubsetKey {
    /// The committee whose subset it is.
    pub committee_version: u32,
    /// The only round that uses the key.
    pub round: u64,
    /// The subset's index.
    pub subset: u32,
    /// The public key.
    pub public_key: PublicKey,
    /// The secret key, encrypted to each member of the subset.
    pub wrapped_keys: Vec<(CoordinatorId, Bytes)>,
}

/// The result that a coordinator computed from a sealed round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The next model.
    pub state: ModelState,
    /// What went into it.
    pub publication: Publication,
}
