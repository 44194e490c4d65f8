//! The RPCs of a fold.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use proofgate_core::{BankId, Digest, Principal, RoundId, SubmissionId, folding::FoldPlan};
use proofgate_proof::Multiplier;
use proofgate_transport::Endpoint;

/// Asks a coordinator to make the fold of `plan` durable. A repeated request waits for the same work.
#[derive(Clone, Debug)]
pub struct ComputeFold {
    /// The round.
    pub round: RoundId,
    /// Differs between plans, so that none gets the cached ranges of another.
    pub nonce: u64,
    /// The index up to which the plan depends on the log.
    pub min_log_index: u64,
    /// The plan.
    pub plan: Arc<FoldPlan>,
    /// Its adders and sources.
    pub nodes: Vec<Endpoint>,
    /// The nonces of the latest plans that the leader has given up.
    pub cancelled_nonces: Vec<u64>,
}

/// The bodies that some nodes of one site add.
#[derive(Debug)]
pub struct FoldJob {
    /// The round.
    pub round: RoundId,
    /// The nonce of the plan.
    pub nonce: u64,
    /// The nodes, each with the bodies that it adds.
    pub shares: Vec<(Endpoint, Vec<SubmissionId>)>,
    /// The weights of those bodies, except for those of 1.
    pub weights: BTreeMap<BankId, u32>,
    /// The bodies that their node reads from another.
    pub sources: BTreeMap<BankId, BodySource>,
}

/// Where a node that does not hold a body reads it.
#[derive(Clone, Debug)]
pub struct BodySource {
    /// The holder.
    pub holder: Endpoint,
    /// The digest of the masked update, from the commitment in the coordinator's log.
    pub digest: Digest,
}

impl FoldJob {
    /// Returns the job that adds only `shares`, which are parts of this job's.
    pub(super) fn select_shares(&self, shares: Vec<(Endpoint, Vec<SubmissionId>)>) -> Self {
        let banks = || shares.iter().flat_map(|(_, ids)| ids).map(|id| id.bank);
        Self {
            weights: (banks().filter_map(|bank| Some((bank, *self.weights.get(&bank)?)))).collect(),
            sources: banks()
                .filter_map(|bank| Some((bank, self.sources.get(&bank)?.clone())))
                .collect(),
            shares,
            ..*self
        }
    }

    pub(crate) fn get_multiplier(&self, bank: BankId) -> Multiplier {
        Multiplier::from_weight(self.weights.get(&bank).copied().unwrap_or(1))
    }

    /// Returns whether an adder of this job reads a body from `node`.
    pub(super) fn has_source(&self, node: Principal) -> bool {
        (self.sources.values()).any(|source| source.holder.principal == node)
    }

    /// Returns the node to blame if `reporter` says that `accused` has failed. It can accuse only those that it calls.
    pub(super) fn assign_blame(&self, reporter: Principal, accused: Principal) -> Principal {
        let is_adder = (self.shares.iter()).any(|(node, _)| node.principal == accused);
        match is_adder || self.has_source(accused) {
            true => accused,
            false => reporter,
        }
    }
}

/// Asks a reducer for some blocks of the sum of all bodies of `job`.
#[derive(Clone, Debug)]
pub struct ReduceRange {
    /// The bodies.
    pub job: Arc<FoldJob>,
    /// The blocks.
    pub blocks: Range<usize>,
    /// Whether the response is only the BLAKE3 hash of their encoding.
    pub is_hashed: bool,
}

/// Asks a node for some blocks of the sum of its share.
#[derive(Clone, Debug)]
pub struct SumRange {
    /// That share.
    pub job: Arc<FoldJob>,
    /// The blocks.
    pub blocks: Range<usize>,
}
