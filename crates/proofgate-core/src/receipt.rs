//! Receipts: one majority signature per batch of acceptances, and an RFC 6962 Merkle path per bank.

use ct_merkle::{InclusionProof, RootHash, mem_backed_tree::MemoryBackedTree};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::{
    BankId, Certificate, CommitteeChain, Digest, Endorsed, SignatureError, Statement, encoding,
};

/// One accepted submission: a Merkle leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The bank.
    pub bank: BankId,
    /// The digest of the submission's header.
    pub submission: Digest,
    /// The digest of the commitment.
    pub commitment: Digest,
}

/// The acceptances of one log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptanceBatch {
    /// The cluster.
    pub cluster_id: Digest,
    /// The round.
    pub round: u64,
    /// The index of the batch in the round.
    pub index: u32,
    /// The number of acceptances.
    pub leaf_count: u32,
    /// Their Merkle root.
    pub root: Digest,
}

impl AcceptanceBatch {
    /// The index of [`Certificate::to_acceptance_batch`].
    pub const WHOLE_ROUND: u32 = u32::MAX;
}

impl Certificate {
    /// Returns one batch with every acceptance of a published round. An eviction has it signed if the
    /// leader has withheld the signatures on the round's own batches.
    pub fn to_acceptance_batch(&self) -> Option<AcceptanceBatch> {
        self.get_publication().map(|publication| AcceptanceBatch {
            cluster_id: self.cluster_id,
            round: self.round,
            index: AcceptanceBatch::WHOLE_ROUND,
            leaf_count: publication.participant_count,
            root: publication.accepted_root,
        })
    }
}

impl Statement for AcceptanceBatch {
    const DOMAIN: &'static str = "proofgate/acceptances/v1";
}

/// Shows, offline, that a proof verified and that a majority of coordinators stored the acceptance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// What was accepted.
    pub acceptance: Acceptance,
    /// The signed batch that holds the acceptance.
    pub batch: Endorsed<AcceptanceBatch>,
    /// The index of the acceptance in the batch.
    pub leaf_index: u32,
    /// The Merkle path from the acceptance to the batch's root.
    pub path: Vec<Digest>,
}

impl Receipt {
    /// Returns the round of the acceptance.
    pub fn get_round(&self) -> u64 {
        self.batch.statement.round
    }

    /// Checks the signatures and the Merkle path. The caller compares `acceptance` with what it sent.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<(), SignatureError> {
        let batch = &self.batch.statement;
        committees.verify(&self.batch, batch.cluster_id, batch.round)?;
        let path =
            InclusionProof::<Sha256>::from_digests(self.path.iter().map(|node| (&node.0).into()));
        RootHash::<Sha256>::new(batch.root.0.into(), batch.leaf_count.into())
            .verify_inclusion(
                &encoding::encode(&self.acceptance),
                self.leaf_index.into(),
                &path,
            )
            .map_err(|_| SignatureError::InvalidPath)
    }
}

/// A Merkle tree of acceptances.
#[derive(Clone, Debug)]
pub struct AcceptanceTree(MemoryBackedTree<Sha256, Vec<u8>>);

impl AcceptanceTree {
    /// Builds the tree of `acceptances`, in the given order.
    pub fn build(acceptances: impl IntoIterator<Item = Acceptance>) -> Self {
        let mut tree = MemoryBackedTree::new();
        for acceptance in acceptances {
            tree.push(encoding::encode(&acceptance));
        }
        Self(tree)
    }

    /// Returns the root.
    pub fn get_root(&self) -> Digest {
        Digest((*self.0.root().as_bytes()).into())
    }

    /// Returns the path of the leaf at `leaf_index`, which must exist.
    pub(crate) fn get_path(&self, leaf_index: u32) -> Vec<Digest> {
        let proof = self.0.prove_inclusion(leaf_index as usize);
        proof
            .as_bytes()
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(Digest)
            .collect()
    }
}
