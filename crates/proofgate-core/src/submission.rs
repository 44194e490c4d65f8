//! What a bank sends: a commitment, a header and a body.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use proofgate_proof::{Parameters, ProvenUpdate, RoundContext};
use serde::{Deserialize, Serialize};

use crate::{
    Acceptance, AcceptanceTree, BankId, BankSigned, BlobRef, Digest, Refusal, Statement, encoding,
    encoding::DecodeError, ids::SubmissionId,
};

/// A bank's binding commitment to its update for one round. The first one in the log wins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitment {
    /// The cluster.
    pub cluster_id: Digest,
    /// The round.
    pub round: u64,
    /// The model that the update was computed against.
    pub model_hash: Digest,
    /// The bank.
    pub bank: BankId,
    /// The dimension, the coordinate bound and the squared norm bound of the weights.
    pub limits: (u64, u16, u64),
    /// The row commitments, the seed encapsulations and the digest of the masked update.
    pub bytes: Bytes,
}

impl Statement for Commitment {
    const DOMAIN: &'static str = "proofgate/commitment/v1";
}

impl BankSigned<Commitment> {
    /// Returns whether this has the cluster, the round, the bank and the key of `header`.
    pub fn is_sent_with(&self, header: &BankSigned<Header>) -> bool {
        let (own, other) = (&self.statement, &header.statement);
        (own.cluster_id, own.round, own.bank, self.key)
            == (other.cluster_id, other.round, other.bank, header.key)
    }
}

pub(crate) fn get_limits(parameters: &Parameters) -> (u64, u16, u64) {
    let bounds = parameters.get_first_bounds();
    (
        bounds.dimension as u64,
        bounds.coordinate_bound,
        bounds.squared_norm_bound,
    )
}

/// Names every byte of a submission. Its position in the log decides whether the bank is on time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The cluster.
    pub cluster_id: Digest,
    /// The round.
    pub round: u64,
    /// The model that the update was computed against.
    pub model_hash: Digest,
    /// The bank.
    pub bank: BankId,
    /// The digest of [`Commitment::bytes`].
    pub commitment: Digest,
    /// The digest of the proof.
    pub proof: Digest,
    /// The digest of the masked update.
    pub masked_update: Digest,
}

impl Statement for Header {
    const DOMAIN: &'static str = "proofgate/header/v1";
}

impl Header {
    /// Returns the id of the submission.
    pub fn compute_id(&self) -> SubmissionId {
        SubmissionId {
            bank: self.bank,
            digest: self.compute_digest(),
        }
    }

    /// Splits `bytes` into a commitment and a proof, and checks them against their digests.
    pub fn open_proof<'a>(
        &self,
        parameters: &Parameters,
        bytes: &'a [u8],
    ) -> Result<(&'a [u8], &'a [u8]), Refusal> {
        Refusal::check_length(
            "commitment and proof",
            Body::get_proof_end(parameters),
            bytes.len() as u64,
        )?;
        let (commitment, proof) = bytes.split_at(parameters.get_commitment_len());
        Refusal::check_digest("commitment", self.commitment, Digest::compute(commitment))?;
        Refusal::check_digest("proof", self.proof, Digest::compute(proof))?;
        Ok((commitment, proof))
    }

    /// Splits `bytes` into the parts of a body, and checks them against their digests.
    pub fn open_body<'a>(
        &self,
        parameters: &Parameters,
        bytes: &'a [u8],
    ) -> Result<Body<'a>, Refusal> {
        Refusal::check_length("body", Body::get_length(parameters), bytes.len() as u64)?;
        let (head, masked_update) = bytes.split_at(Body::get_proof_end(parameters));
        let (commitment, proof) = self.open_proof(parameters, head)?;
        Refusal::check_digest(
            "masked update",
            self.masked_update,
            Digest::compute(masked_update),
        )?;
        Ok(Body {
            commitment,
            proof,
            masked_update,
        })
    }
}

/// The bulk data of a submission, checked against its header. It is sent and stored as the
/// concatenation of its parts, whose lengths the round fixes.
pub struct Body<'a> {
    /// The commitment.
    pub commitment: &'a [u8],
    /// The proof.
    pub proof: &'a [u8],
    /// The masked update.
    pub masked_update: &'a [u8],
}

impl Body<'_> {
    /// Returns the length of a body.
    pub fn get_length(parameters: &Parameters) -> usize {
        Self::get_proof_end(parameters) + parameters.get_masked_update_len()
    }

    /// Returns the length of the commitment and the proof together.
    pub fn get_proof_end(parameters: &Parameters) -> usize {
        parameters.get_commitment_len() + parameters.get_proof_len()
    }
}

/// Everything that a bank sends for one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// The signed commitment.
    pub commitment: Arc<BankSigned<Commitment>>,
    /// The signed header.
    pub header: Arc<BankSigned<Header>>,
    /// The encoded [`Body`].
    pub body: Bytes,
}

impl Submission {
    /// Labels `update` with `context` and `bank`, and signs it.
    pub fn sign(
        context: &RoundContext,
        bank: BankId,
        update: &ProvenUpdate,
        signing_key: &SigningKey,
    ) -> Self {
        let (cluster_id, round, model_hash) = (
            Digest(context.cluster_id),
            context.round,
            Digest(context.model_hash),
        );
        let commitment = Commitment {
            cluster_id,
            round,
            model_hash,
            bank,
            limits: get_limits(&context.parameters),
            bytes: Bytes::copy_from_slice(&update.commitment),
        };
        let header = Header {
            cluster_id,
            round,
            model_hash,
            bank,
            commitment: Digest::compute(&update.commitment),
            proof: Digest::compute(&update.proof),
            masked_update: Digest::compute(&update.masked_update),
        };
        Self {
            commitment: Arc::new(BankSigned::sign(commitment, signing_key)),
            header: Arc::new(BankSigned::sign(header, signing_key)),
            body: [&update.commitment[..], &update.proof, &update.masked_update]
                .concat()
                .into(),
        }
    }
}

/// The public record of one accepted submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participant {
    /// The signed commitment.
    pub commitment: Arc<BankSigned<Commitment>>,
    /// The signed header.
    pub header: Arc<BankSigned<Header>>,
}

impl Participant {
    /// Returns the participant's Merkle leaf.
    pub fn to_acceptance(&self) -> Acceptance {
        let header = &self.header.statement;
        Acceptance {
            bank: header.bank,
            submission: header.compute_digest(),
            commitment: header.commitment,
        }
    }
}

/// The participants of a published round, in bank order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participants(pub Vec<Participant>);

impl Participants {
    const FORMAT_VERSION: u8 = 1;

    /// Returns the bytes that a certificate names.
    pub fn encode(&self) -> Vec<u8> {
        encoding::encode_versioned(Self::FORMAT_VERSION, self)
    }

    /// Returns the start of [`Self::encode`]. The canonical encoding of each participant follows it.
    pub fn encode_prefix(&self) -> Vec<u8> {
        encoding::encode_versioned(Self::FORMAT_VERSION, &self.0.len())
    }

    /// Returns the reference to [`Self::encode`], without holding that in memory.
    pub fn compute_blob(&self) -> BlobRef {
        let records = self.0.iter().map(encoding::encode);
        BlobRef::compute_parts([self.encode_prefix()].into_iter().chain(records))
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        encoding::decode_versioned(Self::FORMAT_VERSION, bytes)
    }

    /// Returns the Merkle root of the acceptances.
    pub fn compute_root(&self) -> Digest {
        AcceptanceTree::build(self.0.iter().map(Participant::to_acceptance)).get_root()
    }
}
