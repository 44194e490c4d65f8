//! The submissions whose evidence accepts them, from their verification until their fold.
//!
//! An acceptance cannot be undone, so it enters the log only together with a durable sum that holds its
//! update. Until then the submission is pending, and the loss of its body concerns no other bank. Every
//! coordinator derives the queue from the log's entries, so a new leader has it too. It is in no snapshot: after
//! installing one, a leader leases the submissions that it lacks to verifiers again.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use itertools::Itertools;
use serde::Serialize;

use super::{Decisions, Evidence};
use crate::{
    Principal, Signed, SubmissionId,
    encoding::count_bytes,
    state::{Attempt, AttemptStatus, BodyReport, ClusterState, Command, Round, RoundCommand},
};

/// A fold takes no further submission once its evidence, which shares one log entry, has this length.
const MAX_FOLD_EVIDENCE_BYTES: usize = 1 << 20;

/// The verified submissions of one round, each with the first evidence that accepted it.
#[derive(Clone, Debug, Default)]
pub struct AcceptanceQueue {
    round: u64,
    evidence: BTreeMap<SubmissionId, Arc<Evidence>>,
    /// The holders whose reports this leader is committing. Their fold need not wait for that.
    unlogged_holders: BTreeMap<SubmissionId, Vec<Principal>>,
}

impl AcceptanceQueue {
    /// Takes the acceptances out of `command`, which the leader is about to log, and leaves its reports and
    /// refusals. Queues them, and returns the command that has the other coordinators do so.
    pub fn defer_acceptances(
        &mut self,
        state: &ClusterState,
        command: &mut Command,
    ) -> Option<Command> {
        let (number, submissions, evidence, reports) = match command {
            Command::Batch(it) => (
                it.round,
                &mut it.submissions,
                &mut it.evidence,
                &it.reports[..],
            ),
            Command::Round(number, RoundCommand::Decide(it)) => {
                (*number, &mut it.submissions, &mut it.evidence, &[][..])
            }
            _ => return None,
        };
        let (accepted, refused) = self.add_submissions(state, number, submissions, evidence)?;
        for signed in reports {
            for (id, report) in &signed.statement.reports {
                if *report == BodyReport::Stored && accepted.contains(id) {
                    self.unlogged_holders
                        .entry(*id)
                        .or_default()
                        .push(signed.signer);
                }
            }
        }
        let verified = Decisions {
            submissions: accepted,
            unverifiable: Vec::new(),
            evidence: evidence.clone(),
        };
        *submissions = refused;
        if submissions.is_empty() {
            *evidence = Arc::default();
        }
        (!verified.submissions.is_empty())
            .then_some(Command::Round(number, RoundCommand::Verify(verified)))
    }

    /// Follows `command`, which is about to be applied to `state`.
    pub fn follow_command(&mut self, state: &ClusterState, command: &Command) {
        match command {
            Command::Round(number, RoundCommand::Verify(it)) => {
                self.add_submissions(state, *number, &it.submissions, &it.evidence);
                (it.submissions.iter()).for_each(|id| _ = self.unlogged_holders.remove(id));
            }
            // If it comes in its turn and has no effect, a verifier has been revoked, and new evidence is needed.
            Command::Round(number, RoundCommand::Accept { decisions, fold })
                if state.round.as_ref().is_some_and(|round| {
                    let count = round.ledger.accepted.len() + decisions.submissions.len();
                    (round.get_number(), count) == (*number, fold.participant_count as usize)
                }) =>
            {
                (decisions.submissions.iter()).for_each(|id| _ = self.evidence.remove(id));
            }
            _ => {}
        }
    }

    /// Notes that an entry with deferred acceptances may never commit.
    pub fn forget_unlogged_holders(&mut self) {
        self.unlogged_holders.clear();
    }

    /// Queues those of `submissions` that `evidence` accepts. Returns them, and those that it refuses. The header of
    /// a submission may still be on its way into `state`.
    fn add_submissions(
        &mut self,
        state: &ClusterState,
        number: u64,
        submissions: &[SubmissionId],
        evidence: &Arc<Evidence>,
    ) -> Option<(Vec<SubmissionId>, Vec<SubmissionId>)> {
        let round = (state.round.as_ref()).filter(|round| round.get_number() == number)?;
        let context = round.to_decision_context(&state.registry);
        let verified = context.verify_evidence(evidence, |node| state.roster.is_revoked(node));
        let verified = verified.ok()?;
        if self.round != number {
            *self = Self::default();
            self.round = number;
        }
        let (mut accepted, mut refused) = (Vec::new(), Vec::new());
        for &id in submissions.iter().unique() {
            match verified.decide(id, context.site_count) {
                Some(Ok(())) if round.ledger.find_attempt(id).is_none_or(is_pending) => {
                    self.evidence.entry(id).or_insert_with(|| evidence.clone());
                    accepted.push(id);
                }
                Some(Err(_)) => refused.push(id),
                _ => {}
            }
        }
        Some((accepted, refused))
    }

    /// Lists the nodes that store the body of `attempt`, also if the log does not say so yet.
    pub fn list_holders<'a>(&'a self, attempt: &'a Attempt) -> impl Iterator<Item = Principal> {
        let unlogged = self.unlogged_holders.get(&attempt.id).into_iter().flatten();
        (attempt.holders.iter().map(|holder| holder.node)).chain(unlogged.copied())
    }

    /// Returns whether `submission` needs no further verdict.
    pub fn contains(&self, submission: SubmissionId) -> bool {
        self.evidence.contains_key(&submission)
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
