//! Applies decisions. Every replica derives each outcome from the signed evidence, and keeps that
//! evidence until the round ends, for its signer and for the replicas that install its snapshot.

use std::sync::Arc;

use itertools::Itertools;

use super::{AttemptStatus, Changes, ClusterState, Fold, Round, evidence::verify_bank};
use crate::{
    NodeRegistry, Refusal, Statement, SubmissionId, Violation,
    decision::{DecisionContext, Decisions, Evidence, SubmissionBatch},
};

impl ClusterState {
    /// Checks that `evidence` decides each of `submissions` in round `number`.
    pub(super) fn check_decisions(
        &self,
        number: u64,
        submissions: &[SubmissionId],
        evidence: &Evidence,
    ) -> Result<(), Violation> {
        let Some(round) = self
            .round
            .as_ref()
            .filter(|round| round.get_number() == number)
        else {
            let has_ended = number < self.get_next_round_number();
            return has_ended
                .then_some(())
                .ok_or(Violation::UnopenedRound(number));
        };
        let context = round.to_decision_context(&self.registry);
        let verified = context.verify_evidence(evidence, |_| false)?;
        let is_unsupported = |&id: &_| verified.decide(id, context.site_count).is_none();
        // Each decision reads every finding on its submission, so repetitions would make the cost quadratic.
        let unsupported = submissions.iter().copied().unique().find(is_unsupported);
        unsupported.map_or(Ok(()), |id| Err(Violation::UnsupportedDecision(id)))
    }

    /// An ingest node proposes batches, and must not be able to abort the round with an acceptance whose
    /// body has no copies. Such a submission stays pending.
    pub(super) fn apply_batch(&mut self, mut batch: SubmissionBatch, changes: &mut Changes) {
        for reports in &batch.reports {
            self.apply_body_reports(reports, changes);
        }
        batch.submissions.retain(|&id| {
            let attempt = (self.round.as_ref()).and_then(|round| round.ledger.find_attempt(id));
            attempt.is_some_and(|attempt| !attempt.holders.is_empty())
        });
        let decisions = Decisions {
            submissions: batch.submissions,
            unverifiable: Vec::new(),
            evidence: batch.evidence,
        };
        self.apply_decisions(batch.round, decisions, changes);
    }

    /// A submission whose evidence depends on a node that has since been revoked stays pending.
    pub(super) fn apply_decisions(
        &mut self,
        number: u64,
        decisions: Decisions,
        changes: &mut Changes,
    ) {
        let is_deciding = |round: &&mut Round| round.get_number() == number && round.is_deciding();
        let Some(round) = self.round.as_mut().filter(is_deciding) else {
            return;
        };
        let context = round.to_decision_context(&self.registry);
        let is_revoked = |node| self.roster.is_revoked(node);
        let Ok(verified) = context.verify_evidence(&decisions.evidence, is_revoked) else {
            return;
        };
        let decided = (decisions.submissions.iter().unique())
            .filter_map(|&id| Some((id, verified.decide(id, context.site_count)?)));
        let unverifiable =
            (decisions.unverifiable.iter()).map(|&id| (id, Err(Refusal::Unverifiable)));
        let outcomes = decided.chain(unverifiable).collect();
        (round.ledger).decide(&round.announcement.statement, outcomes, decisions, changes);
    }

    /// Applies [`RoundCommand::Accept`](super::RoundCommand::Accept). `fold` is the sum of exactly the accepted
    /// set, so nothing changes if a submission was refused, or its evidence revoked, while `fold` was computed.
    pub(super) fn accept_folded(
        &mut self,
        number: u64,
        decisions: Decisions,
        fold: Fold,
        changes: &mut Changes,
    ) {
        let is_deciding = |round: &&mut Round| round.get_number() == number && round.is_deciding();
        let Some(round) = self.round.as_mut().filter(is_deciding) else {
            return;
        };
        let (ledger, context) = (&round.ledger, round.to_decision_context(&self.registry));
        let is_revoked = |node| self.roster.is_revoked(node);
        let Ok(verified) = context.verify_evidence(&decisions.evidence, is_revoked) else {
            return;
        };
        let is_acceptable = |&id: &SubmissionId| {
            (ledger.find_attempt(id)).is_some_and(|it| it.status == AttemptStatus::Pending)
                && verified.decide(id, context.site_count) == Some(Ok(()))
        };
        let submissions = &decisions.submissions;
        // The accepted set only grows, so an equal count means that the fold began with the same set.
        let is_applicable = ledger.get_accepted_count() as usize + submissions.len()
            == fold.participant_count as usize
            && decisions.unverifiable.is_empty()
            && submissions.iter().map(|id| id.bank).all_unique()
            && submissions.iter().all(is_acceptable);
        if !is_applicable {
            return;
        }
        let outcomes = submissions.iter().map(|&id| (id, Ok(()))).collect();
        (round.ledger).decide(&round.announcement.statement, outcomes, decisions, changes);
        round.record_fold(fold);
    }

    /// Checks, from signed data alone, that two sites accepted each submission in a batch of the
    /// current round, and that its bank signed it.
    pub fn check_batch_evidence(&self, round: &Round, batch_index: u32) -> Result<(), Violation> {
        let Some(batch) = round.ledger.batches.get(batch_index as usize) else {
            return Ok(());
        };
        let decisions =
            (batch.decisions_index).and_then(|index| round.ledger.decisions.get(index as usize));
        if decisions.is_none() && self.predates_evidence(round) {
            return Ok(());
        }
        let evidence = decisions
            .map(|decisions| decisions.evidence.clone())
            .unwrap_or_default();
        let verified =
            (round.to_decision_context(&self.registry)).verify_evidence(&evidence, |_| false)?;
        batch.leaves.iter().try_for_each(|leaf| {
            let id = SubmissionId {
                bank: leaf.bank,
                digest: leaf.submission,
            };
            let attempt = round.ledger.find_attempt(id);
            verify_bank(
                &attempt.ok_or(Violation::UnsupportedDecision(id))?.header,
                id.bank,
            )?;
            verified.check_acceptance(id)
        })
    }

    /// Returns whether `round` opened before the upgrade from version 1, which logged no evidence.
    fn predates_evidence(&self, round: &Round) -> bool {
        let charter = self.operator_chain.get_charter();
        charter.is_none_or(|charter| round.get_number() < charter.first_round)
    }
}

impl Round {
    /// Returns what the evidence of this round is checked against.
    pub fn to_decision_context(&self, registry: &Arc<NodeRegistry>) -> DecisionContext {
        DecisionContext {
            round: self.get_id(),
            announcement: self.announcement.statement.compute_digest(),
            committee: self.committee.clone(),
            registry: registry.clone(),
            site_count: self.settings.get_verdict_site_count(),
        }
    }
}
