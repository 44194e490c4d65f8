//! The batch: the unit in which stored bodies and their evidence enter the log.

use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{BUDGET_BYTES_PER_BANK, DecisionContext, Disagreement, Evidence};
use crate::{Signed, SubmissionId, encoding::count_bytes, state::BodyReports};

/// The limit on the canonical encoding of a [`SubmissionBatch`].
pub const MAX_BATCH_BYTES: usize = 256 << 10;

/// What ingest roles report on their copies, and the evidence on those bodies. It names no outcome:
/// each replica derives that.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SubmissionBatch {
    /// The round.
    pub round: u64,
    /// The holders' reports. A stored body that stays pending is leased to verifiers by the leader.
    pub reports: Vec<Arc<Signed<BodyReports>>>,
    /// The submissions that `evidence` accepts or refuses. Each is decided only once its body has its copies.
    pub submissions: Vec<SubmissionId>,
    /// The evidence.
    pub evidence: Arc<Evidence>,
}

/// What a bank's node has gathered on one body that it has stored.
#[derive(Clone, Debug)]
pub struct StoredBody {
    /// The submission.
    pub submission: SubmissionId,
    /// The reports of the other holders.
    pub reports: Vec<Arc<Signed<BodyReports>>>,
    /// The verdicts and the claim checks that have arrived in time.
    pub evidence: Evidence,
}

impl SubmissionBatch {
    /// Builds the batches of `bodies`, whose statements are verified: one, unless that would be too long.
    /// Evidence that exceeds a body's share of this node's budget is left out, since another node may have padded it.
    /// `sign_report` returns this node's own report on the given bodies. Verdicts that disagree are added
    /// to `disagreements`.
    pub fn assemble(
        context: &DecisionContext,
        bodies: &[StoredBody],
        sign_report: &impl Fn(&[SubmissionId]) -> Arc<Signed<BodyReports>>,
        disagreements: &mut Vec<Disagreement>,
    ) -> Vec<Self> {
        let mut submissions: Vec<_> = bodies.iter().map(|body| body.submission).collect();
        let (mut reports, mut evidence) = (vec![sign_report(&submissions)], Evidence::default());
        for body in bodies {
            extend_statements(&mut reports, &body.reports);
            evidence.merge(&body.evidence);
        }
        match context.verify_evidence(&evidence, |_| false) {
            Ok(verified) => {
                disagreements.extend(
                    submissions
                        .iter()
                        .filter_map(|&id| verified.find_disagreement(id)),
                );
                submissions.retain(|&id| verified.decide(id, context.site_count).is_some());
            }
            Err(_) => submissions.clear(),
        }
        let batch = Self {
            round: context.round.number,
            reports,
            evidence: match submissions.is_empty() {
                true => Arc::default(),
                false => Arc::new(evidence),
            },
            submissions,
        };
        if count_bytes(&batch) <= MAX_BATCH_BYTES.min(BUDGET_BYTES_PER_BANK * bodies.len().max(1)) {
            return vec![batch];
        }
        if bodies.len() == 1 {
            return vec![Self::from_reports(batch.round, batch.reports)];
        }
        (bodies.chunks(bodies.len().div_ceil(2)))
            .flat_map(|half| Self::assemble(context, half, sign_report, disagreements))
            .collect()
    }

    /// Returns the batch that only logs `reports`.
    pub fn from_reports(round: u64, reports: Vec<Arc<Signed<BodyReports>>>) -> Self {
        Self {
            round,
            reports,
            ..Self::default()
        }
    }

    /// Adds the submissions and the evidence of `batch`, which is of the same round.
    pub(crate) fn merge(&mut self, batch: Self) {
        extend_statements(&mut self.reports, &batch.reports);
        self.submissions.extend(batch.submissions);
        Arc::make_mut(&mut self.evidence).merge(&batch.evidence);
    }
}

impl Evidence {
    /// Adds the statements of `other` that this lacks.
    pub fn merge(&mut self, other: &Self) {
        extend_statements(&mut self.verdicts, &other.verdicts);
        extend_statements(&mut self.claim_checks, &other.claim_checks);
    }
}

/// One statement covers many submissions, and arrives with each. Verified statements are equal if
/// their signers and signatures are.
fn extend_statements<T>(known: &mut Vec<Arc<Signed<T>>>, statements: &[Arc<Signed<T>>]) {
    let get_key = |signed: &Arc<Signed<T>>| (signed.signer, signed.signature);
    for statement in statements {
        if !known.iter().map(get_key).contains(&get_key(statement)) {
            known.push(statement.clone());
        }
    }
}
