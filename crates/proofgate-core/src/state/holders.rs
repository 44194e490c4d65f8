//! Which nodes store each body. A node speaks only of its own copy, and signs what it says.

use super::{
    Attempt, AttemptStatus, Ledger, Phase, Round,
    body_reports::{BodyReport, BodyReports, Holder},
    changes::Changes,
    cluster_state::ClusterState,
    ledger::find_attempt_mut,
};
use crate::{MIN_VERDICT_SITES, NodeRegistry, Principal, Refusal, Signed, Statement, SubmissionId};

impl ClusterState {
    /// Returns whether applying `signed` would change this state.
    pub(super) fn has_new_report(&self, signed: &Signed<BodyReports>) -> bool {
        let (node, incarnation) = (signed.signer, signed.statement.incarnation);
        let Some(round) = (self.round.as_ref()).filter(|round| {
            round.takes_reports(&signed.statement) && !self.roster.is_revoked(node)
        }) else {
            return false;
        };
        signed.statement.reports.iter().any(|(id, report)| {
            round.ledger.find_attempt(*id).is_some_and(|attempt| {
                let mut holders = attempt.holders.iter().chain(&attempt.early_holders);
                match report {
                    BodyReport::Stored => {
                        attempt.get_refusal().is_none()
                            && holders.all(|holder| *holder != Holder { node, incarnation })
                    }
                    BodyReport::Mismatch(refusal) => {
                        attempt.takes_mismatch(node, refusal, &self.registry)
                    }
                    BodyReport::Lost => holders.any(|holder| holder.node == node),
                }
            })
        })
    }

    /// Applies `signed`, whose signature has been checked, if it is about the current round.
    pub(super) fn apply_body_reports(
        &mut self,
        signed: &Signed<BodyReports>,
        changes: &mut Changes,
    ) {
        let (node, batch) = (signed.signer, &signed.statement);
        let revoked = &self.roster.exclusions.revoked_principals;
        let Some(round) = (self.round.as_mut())
            .filter(|round| round.takes_reports(batch) && !revoked.contains(&node))
        else {
            return;
        };
        let (ledger, registry) = (&mut round.ledger, &self.registry);
        let (incarnation, copy_count) = (batch.incarnation, round.committee.get_subset_size());
        let mut is_evidence = false;
        for &(id, ref report) in &batch.reports {
            match report {
                BodyReport::Stored => {
                    if let Some(attempt) = find_attempt_mut(&mut ledger.banks, id) {
                        (attempt.early_holders).retain(|holder| !revoked.contains(&holder.node));
                    }
                    ledger.add_holder(id, Holder { node, incarnation }, copy_count, registry)
                }
                BodyReport::Mismatch(refusal) => {
                    is_evidence |= ledger.record_mismatch(id, node, refusal, registry, changes)
                }
                BodyReport::Lost => ledger.remove_holder(id, node, changes),
            }
        }
        if is_evidence {
            ledger.mismatch_reports.push(signed.clone());
        }
    }
}

impl Ledger {
    fn add_holder(
        &mut self,
        id: SubmissionId,
        holder: Holder,
        copy_count: usize,
        registry: &NodeRegistry,
    ) {
        let Some(attempt) = find_attempt_mut(&mut self.banks, id)
            .filter(|attempt| !matches!(attempt.status, AttemptStatus::Refused(_)))
        else {
            return;
        };
        let holders = match attempt.holders.is_empty() {
            true => &mut attempt.early_holders,
            false => &mut attempt.holders,
        };
        match holders.iter_mut().find(|known| known.node == holder.node) {
            Some(known) => *known = holder,
            None => holders.push(holder),
        }
        let nodes = attempt.early_holders.iter().map(|holder| holder.node);
        if nodes.len() >= copy_count && registry.count_sites(nodes) >= 2 {
            attempt.holders = std::mem::take(&mut attempt.early_holders);
            self.stored.push(id);
        }
    }

    pub(super) fn remove_holder(
        &mut self,
        id: SubmissionId,
        node: Principal,
        changes: &mut Changes,
    ) {
        if let Some(attempt) = find_attempt_mut(&mut self.banks, id) {
            attempt.holders.retain(|holder| holder.node != node);
            attempt.early_holders.retain(|holder| holder.node != node);
            changes.banks.push(id.bank);
        }
    }

    /// Returns whether the report counts.
    fn record_mismatch(
        &mut self,
        id: SubmissionId,
        node: Principal,
        refusal: &Refusal,
        registry: &NodeRegistry,
        changes: &mut Changes,
    ) -> bool {
        let Some(attempt) = find_attempt_mut(&mut self.banks, id)
            .filter(|attempt| attempt.takes_mismatch(node, refusal, registry))
        else {
            return false;
        };
        match attempt.mismatch_reporter {
            None => attempt.mismatch_reporter = Some(node),
            Some(_) => self.refuse(id, refusal.clone(), changes),
        }
        true
    }
}

impl Round {
    /// Lists the bodies that `node` has reported as stored, each with whether it is folded or refused.
    pub fn list_held_bodies(&self, node: Principal) -> impl Iterator<Item = (SubmissionId, bool)> {
        let attempts = (self.ledger.banks.values()).flat_map(|record| &record.attempts);
        attempts
            .filter(move |it| {
                (it.holders.iter().chain(&it.early_holders)).any(|it| it.node == node)
            })
            .map(|it| (it.id, it.get_refusal().is_some() || self.is_folded(it)))
    }

    fn takes_reports(&self, reports: &BodyReports) -> bool {
        matches!(self.phase, Phase::Open | Phase::Closed | Phase::Sealed)
            && self.announcement.statement.compute_digest() == reports.announcement
    }
}

impl Attempt {
    /// Returns whether the report of `node` is the first on the body, or the one that refuses it.
    fn takes_mismatch(&self, node: Principal, refusal: &Refusal, registry: &NodeRegistry) -> bool {
        let is_about_bytes = matches!(
            refusal,
            Refusal::UpdateMismatch { .. } | Refusal::Malformed { .. } | Refusal::TooLarge { .. }
        );
        let is_confirmed = |first| registry.count_sites([first, node]) >= MIN_VERDICT_SITES;
        is_about_bytes
            && self.holders.is_empty()
            && self.status == AttemptStatus::Pending
            && self.mismatch_reporter.is_none_or(is_confirmed)
    }
}
