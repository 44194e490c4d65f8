//! The RPCs of a fold.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use proofgate_core::{
    BankId, BlobRef, RoundId, SubmissionId,
    closing::{ClassSum, WeightCorrection},
};
use proofgate_transport::Endpoint;

/// The bodies that one fold adds.
#[derive(Debug)]
pub struct FoldJob {
    /// The round.
    pub round: RoundId,
    /// Differs between attempts, so that none gets the cached ranges of another.
    pub nonce: u64,
    /// The holders, each with the bodies that it adds.
    pub shares: Vec<(Endpoint, Vec<SubmissionId>)>,
    /// The weights of those bodies, except for those of 1.
    pub weights: BTreeMap<BankId, u32>,
    /// The time that a holder gets for one range of its share.
    pub timeout: Duration,
}

impl FoldJob {
    /// Returns the job that adds only the bodies of `share`.
    pub(super) fn select_share(&self, share: &(Endpoint, Vec<SubmissionId>)) -> Self {
        let find_weight = |id: &SubmissionId| Some((id.bank, *self.weights.get(&id.bank)?));
        Self {
            weights: share.1.iter().filter_map(find_weight).collect(),
            shares: vec![share.clone()],
            ..*self
        }
    }
}

/// Asks a coordinator to make `base` plus the bodies of `job` durable. The response names the sum.
#[derive(Clone, Debug)]
pub struct StoreFold {
    /// The bodies.
    pub job: Arc<FoldJob>,
    /// The previous fold's sum.
    pub base: Option<BlobRef>,
    /// The number of acceptances in the result.
    pub participant_count: u32,
    /// The class sums of `base` whose weight changes.
    pub corrections: Vec<WeightCorrection>,
    /// The class sums that follow the weighted sum in the result.
    pub class_sums: Vec<ClassSum>,
    /// Whether each holder is the reducer of its own share, in every range.
    pub is_direct: bool,
}

/// Asks a reducer for some blocks of the sum of all bodies of `job`.
#[derive(Clone, Debug)]
pub struct ReduceRange {
    /// The bodies.
    pub job: Arc<FoldJob>,
    /// The blocks.
    pub blocks: Range<usize>,
}

/// Asks a holder for some blocks of the sum of these masked updates.
#[derive(Clone, Debug)]
pub struct SumRange {
    /// The round.
    pub round: RoundId,
    /// The submissions.
    pub submissions: Vec<SubmissionId>,
    /// Their weights, except for those of 1.
    pub weights: BTreeMap<BankId, u32>,
    /// The blocks.
    pub blocks: Range<usize>,
}
