//! The hash chain of a round's batches of acceptances, and the seal that ends it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Denial, Rule, rule::Rules};
use crate::{
    Acceptance, AcceptanceBatch, AcceptanceTree, Announcement, BankId, Digest, Participant,
    Statement, SubmissionId, encoding,
    state::{ClusterState, Round},
};

/// Names a sequence of batches, and so a set of accepted updates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    /// The number of batches.
    pub batch_count: u32,
    /// The number of acceptances in them.
    pub participant_count: u32,
    /// The hash of the previous head and the last batch; zero without a batch.
    pub digest: Digest,
}

impl Head {
    /// Returns the head after `batch`.
    pub fn extend(self, batch: &AcceptanceBatch) -> Self {
        let link = ("proofgate/head/v1", self.digest, batch.compute_digest());
        Self {
            batch_count: self.batch_count + 1,
            participant_count: self.participant_count + batch.leaf_count,
            digest: Digest::compute(&encoding::encode(&link)),
        }
    }
}

/// Fixes the only set of a round that may be unmasked. It names no masked sum, so a wrong sum can be
/// replaced without a second seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seal {
    /// The round.
    pub round: u64,
    /// The digest of its announcement, which covers the cluster.
    pub announcement: Digest,
    /// The accepted updates.
    pub head: Head,
}

impl Statement for Seal {
    const DOMAIN: &'static str = "proofgate/seal/v1";
}

/// The batches that the signer has verified. It is soft state: the record holds only the head.
#[derive(Default)]
pub(super) struct Chain {
    /// The digest of each batch.
    batches: Vec<Digest>,
    head: Head,
    banks: BTreeSet<BankId>,
    /// In order of acceptance.
    participants: Vec<Participant>,
}

impl Chain {
    pub fn get_head(&self) -> Head {
        self.head
    }

    pub fn get_batch_digest(&self, index: u32) -> Option<Digest> {
        self.batches.get(index as usize).copied()
    }

    pub fn list_participants(&self, first_index: usize) -> &[Participant] {
        self.participants.get(first_index..).unwrap_or_default()
    }

    /// Verifies and appends the batches of `round` that the chain lacks. The chain must pass through
    /// `recorded`, and end there if `is_sealed`.
    pub fn extend(
        &mut self,
        announcement: &Announcement,
        (state, round): (&ClusterState, &Round),
        (recorded, is_sealed): (Head, bool),
        rules: Rules,
    ) -> Result<(), Denial> {
        while let Some((batch, leaves)) = round.ledger.get_batch(self.head.batch_count) {
            let batch = &batch.statement;
            let is_after_seal = is_sealed && self.head.batch_count >= recorded.batch_count;
            rules.check(Rule::NoBatchAfterSeal, !is_after_seal)?;
            let participants = leaves.iter().map(|leaf| find_participant(round, leaf));
            let participants: Vec<_> = participants
                .collect::<Option<_>>()
                .ok_or(Rule::BatchContent)?;
            let expected = AcceptanceBatch {
                cluster_id: announcement.cluster_id,
                round: announcement.round,
                index: self.head.batch_count,
                leaf_count: leaves.len() as u32,
                root: AcceptanceTree::build(participants.iter().map(Participant::to_acceptance))
                    .get_root(),
            };
            rules.check(Rule::BatchContent, *batch == expected)?;
            let evidence = state.check_batch_evidence(round, self.head.batch_count);
            rules.check(Rule::AcceptanceEvidence, evidence.is_ok())?;
            let banks = participants.iter().map(|entry| entry.header.statement.bank);
            let banks: BTreeSet<_> = banks.collect();
            let is_unique = banks.len() == leaves.len() && banks.is_disjoint(&self.banks);
            rules.check(Rule::OneAcceptancePerBank, is_unique)?;
            let head = self.head.extend(batch);
            let is_fork = head.batch_count == recorded.batch_count && head != recorded;
            rules
                .check(Rule::ExtendsHead, !is_fork)
                // The fork may have begun at any batch since the restart.
                .inspect_err(|_| *self = Self::default())?;
            self.head = head;
            self.batches.push(batch.compute_digest());
            self.banks.extend(banks);
            self.participants.extend(participants);
        }
        // A coordinator that replays its log has fewer batches than it has signed.
        let is_complete = self.head.batch_count >= recorded.batch_count;
        rules
            .check(Rule::ExtendsHead, is_complete)
            .map_err(|_| Denial::NotReady)
    }
}

fn find_participant(round: &Round, leaf: &Acceptance) -> Option<Participant> {
    let id = SubmissionId {
        bank: leaf.bank,
        digest: leaf.submission,
    };
    Some(Participant {
        header: round.ledger.find_attempt(id)?.header.clone(),
        commitment: round.ledger.get_commitment(leaf.bank)?.clone(),
    })
}
