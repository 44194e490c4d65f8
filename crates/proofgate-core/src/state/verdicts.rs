//! Applies decisions. Every replica derives each outcome from the signed evidence, and keeps that
//! evidence until the round ends, for its signer and for the replicas that install its snapshot.

use super::{Changes, ClusterState, Round, evidence::verify_bank};
use crate::{
    Principal, Refusal, Statement, Violation,
    decision::{Decisions, Evidence, Judge},
};

impl ClusterState {
    /// Checks that the evidence decides every submission that `decisions` lists for round `number`.
    pub(super) fn check_decisions(
        &self,
        number: u64,
        decisions: &Decisions,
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
        let judge = self.create_judge(round, &decisions.evidence, |_| false)?;
        let site_count = round.settings.get_verdict_site_count();
        let mut submissions = decisions.submissions.iter().copied();
        let unsupported = submissions.find(|&id| judge.decide(id, site_count).is_none());
        unsupported.map_or(Ok(()), |id| Err(Violation::UnsupportedDecision(id)))
    }

    /// A submission whose evidence depends on a node that has since been revoked stays pending.
    pub(super) fn apply_decisions(
        &mut self,
        number: u64,
        decisions: Decisions,
        changes: &mut Changes,
    ) {
        let is_deciding = |round: &&Round| round.get_number() == number && round.is_deciding();
        let Some(round) = self.round.as_ref().filter(is_deciding) else {
            return;
        };
        let judge = self.create_judge(round, &decisions.evidence, |node| {
            self.roster.is_revoked(node)
        });
        let (judge, site_count) = (
            judge.expect("apply checks each command"),
            round.settings.get_verdict_site_count(),
        );
        let decided = (decisions.submissions.iter())
            .filter_map(|&id| Some((id, judge.decide(id, site_count)?)));
        let unverifiable =
            (decisions.unverifiable.iter()).map(|&id| (id, Err(Refusal::Unverifiable)));
        let outcomes = decided.chain(unverifiable).collect();
        let round = self.round.as_mut().expect("the round is deciding");
        (round.ledger).decide(&round.announcement.statement, outcomes, decisions, changes);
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
        let judge = self.create_judge(round, &evidence, |_| false)?;
        batch.leaves.iter().try_for_each(|leaf| {
            let id = crate::SubmissionId {
                bank: leaf.bank,
                digest: leaf.submission,
            };
            let attempt = round.ledger.find_attempt(id);
            verify_bank(
                &attempt.ok_or(Violation::UnsupportedDecision(id))?.header,
                id.bank,
            )?;
            judge.check_acceptance(id)
        })
    }

    /// Returns whether `round` opened before the upgrade from version 1, which logged no evidence.
    fn predates_evidence(&self, round: &Round) -> bool {
        let charter = self.operator_chain.get_charter();
        charter.is_none_or(|charter| round.get_number() < charter.first_round)
    }

    fn create_judge<'a>(
        &self,
        round: &Round,
        evidence: &'a Evidence,
        is_revoked: impl Fn(Principal) -> bool,
    ) -> Result<Judge<'a>, Violation> {
        let announcement = round.announcement.statement.compute_digest();
        evidence.verify(&self.registry, &round.committee, announcement, is_revoked)
    }
}
