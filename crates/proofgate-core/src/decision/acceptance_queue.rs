//! The submissions whose evidence accepts them, from their verification until their fold.
//!
//! An acceptance cannot be undone, so it enters the log only together with a durable sum that holds its
//! update. Until then the submission is pending, and the loss of its body concerns no other bank. This is
//! the leader's soft state: a new leader leases the pending submissions to verifiers again.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use serde::Serialize;

use super::{Decisions, Evidence};
use crate::{
    Principal, Signed, SubmissionId,
    encoding::count_bytes,
    state::{Attempt, AttemptStatus, ClusterState, Command, Round, RoundCommand},
};

/// A fold takes no further submission once its evidence, which shares one log entry, has this length.
const MAX_FOLD_EVIDENCE_BYTES: usize = 1 << 20;

/// The verified submissions of one round, each with the first evidence that accepted it.
#[derive(Debug, Default)]
pub struct AcceptanceQueue {
    round: u64,
    evidence: BTreeMap<SubmissionId, Arc<Evidence>>,
}

impl AcceptanceQueue {
    /// Moves the acceptances of `command` into the queue, and leaves its reports and refusals. The header of
    /// a submission may still be on its way into `state`.
    pub fn defer_acceptances(&mut self, state: &ClusterState, command: &mut Command) {
        let (number, submissions, evidence) = match command {
            Command::Batch(batch) => (batch.round, &mut batch.submissions, &mut batch.evidence),
            Command::Round(number, RoundCommand::Decide(decisions)) => {
                (*number, &mut decisions.submissions, &mut decisions.evidence)
            }
            _ => return,
        };
        let Some(round) = (state.round.as_ref()).filter(|round| round.get_number() == number)
        else {
            return;
        };
        let context = round.to_decision_context(&state.registry);
        let Ok(verified) = context.verify_evidence(evidence, |node| state.roster.is_revoked(node))
        else {
            return;
        };
        if std::mem::replace(&mut self.round, number) != number {
            self.evidence.clear();
        }
        submissions.retain(|&id| {
            let outcome = verified.decide(id, context.site_count);
            let attempt = round.ledger.find_attempt(id);
            if outcome == Some(Ok(())) && attempt.is_none_or(is_pending) {
                self.evidence.entry(id).or_insert_with(|| evidence.clone());
            }
            outcome.is_some_and(|outcome| outcome.is_err())
        });
        if submissions.is_empty() {
            *evidence = Arc::default();
        }
    }

    /// Returns whether `submission` needs no further verdict.
    pub fn contains(&self, submission: SubmissionId) -> bool {
        self.evidence.contains_key(&submission)
    }

    /// Removes `submissions`, whose [`RoundCommand::Accept`] is in the log. If that had no effect, for example
    /// because a verifier has been revoked, they need new evidence.
    pub fn remove_submissions(&mut self, submissions: &[SubmissionId]) {
        for id in submissions {
            self.evidence.remove(id);
        }
    }

    /// Lists the queued submissions that are pending in `round`.
    pub fn list_pending<'a>(&'a self, round: &'a Round) -> impl Iterator<Item = &'a Attempt> {
        (self.evidence.keys())
            .filter_map(|&id| round.ledger.find_attempt(id))
            .filter(|attempt| is_pending(attempt))
    }

    /// Returns the decisions that accept as many of the queued `candidates` as one entry takes, one per bank.
    pub fn create_decisions(&self, candidates: impl Iterator<Item = SubmissionId>) -> Decisions {
        let (mut submissions, mut merged) = (Vec::new(), Evidence::default());
        let (mut banks, mut known, mut byte_count) = (BTreeSet::new(), HashSet::new(), 0);
        for id in candidates.filter(|id| banks.insert(id.bank)) {
            let evidence = &self.evidence[&id];
            byte_count += extend_unique(&mut merged.verdicts, &evidence.verdicts, &mut known);
            byte_count +=
                extend_unique(&mut merged.claim_checks, &evidence.claim_checks, &mut known);
            submissions.push(id);
            if byte_count >= MAX_FOLD_EVIDENCE_BYTES {
                break;
            }
        }
        Decisions {
            submissions,
            unverifiable: Vec::new(),
            evidence: Arc::new(merged),
        }
    }
}

fn is_pending(attempt: &Attempt) -> bool {
    attempt.status == AttemptStatus::Pending
}

/// Appends the verified `statements` whose signer and signature are not `known`. Returns their length in bytes.
fn extend_unique<T: Serialize>(
    merged: &mut Vec<Arc<Signed<T>>>,
    statements: &[Arc<Signed<T>>],
    known: &mut HashSet<(Principal, [u8; 64])>,
) -> usize {
    let start = merged.len();
    let is_new = |it: &&Arc<Signed<T>>| known.insert((it.signer, it.signature.to_bytes()));
    merged.extend(statements.iter().filter(is_new).cloned());
    merged[start..].iter().map(count_bytes).sum()
}
