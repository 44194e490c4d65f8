//! Collects coordinators' signatures through the log. A coordinator signs only what it has applied,
//! so a majority of signatures shows that a majority has stored the statement.

use std::{collections::BTreeSet, sync::Arc};

use ed25519_dalek::Signature;

use super::{
    AbortStep, Command, Ledger, Phase, changes::Changes, cluster_state::ClusterState,
    subject::Subject,
};
use crate::{Acceptance, AcceptanceBatch, CoordinatorId, Digest, Endorsed, Statement, Violation};

impl Ledger {
    /// Returns the batch at `index`, with its acceptances.
    pub fn get_batch(&self, index: u32) -> Option<(&Endorsed<AcceptanceBatch>, &[Acceptance])> {
        let batch = self.batches.get(index as usize)?;
        Some((&batch.endorsed, &batch.leaves))
    }
}

impl ClusterState {
    /// Lists the statements that lack a majority, each with the coordinators that have signed it.
    pub fn list_incomplete(&self) -> Vec<(Subject, BTreeSet<CoordinatorId>)> {
        fn list_signers<T>(endorsed: &Endorsed<T>) -> BTreeSet<CoordinatorId> {
            endorsed.signatures.keys().copied().collect()
        }
        let mut subjects = Vec::new();
        if let Some(next) = &self.next_committee {
            subjects.push((
                Subject::Committee(next.statement.version),
                list_signers(next),
            ));
        }
        if let Some(round) = &self.round {
            let number = round.get_number();
            subjects.push((
                Subject::Announcement(number),
                list_signers(&round.announcement),
            ));
            for batch in round.ledger.list_unsigned_batches() {
                subjects.push((
                    Subject::Batch(number, batch.statement.index),
                    list_signers(batch),
                ));
            }
            let to_subject = |step| Subject::AbortStep(number, round.dismissed_abort_count, step);
            if let Some(request) = &round.abort_request {
                subjects.push((to_subject(AbortStep::Consent), request.consents.clone()));
            }
            let decision = match round.phase {
                Phase::Aborted => (!round.list_abort_signers(AbortStep::Consent).is_empty())
                    .then_some(AbortStep::Uphold),
                Phase::Published => None,
                _ => (round.dismissed_abort_count > 0).then_some(AbortStep::Dismiss),
            };
            subjects
                .extend(decision.map(|step| (to_subject(step), round.list_abort_signers(step))));
            if let (Phase::Aborted, Some(certificate)) = (round.phase, &round.certificate) {
                subjects.push((Subject::Abort(number), list_signers(certificate)));
            }
        }
        let majority = self.committees.get_latest().get_majority();
        subjects.retain(|(_, signers)| signers.len() < majority);
        subjects
    }

    /// Lists the statements that lack a majority and the signature of `coordinator`, if it is a member.
    pub fn list_unsigned(&self, coordinator: CoordinatorId) -> Vec<Subject> {
        let is_member = self
            .committees
            .get_latest()
            .find_member(coordinator)
            .is_some();
        let incomplete = self.list_incomplete().into_iter();
        incomplete
            .filter(|(_, signers)| is_member && !signers.contains(&coordinator))
            .map(|(subject, _)| subject)
            .collect()
    }

    /// Returns the digest that signatures on `subject` cover, unless the log is past or before it.
    pub fn find_digest(&self, subject: Subject) -> Option<Digest> {
        let find_round = |number| {
            self.round
                .as_ref()
                .filter(|round| round.get_number() == number)
        };
        Some(match subject {
            Subject::Announcement(number) => {
                find_round(number)?.announcement.statement.compute_digest()
            }
            Subject::Batch(number, index) => {
                let (batch, _) = find_round(number)?.ledger.get_batch(index)?;
                batch.statement.compute_digest()
            }
            Subject::AbortVote(number, vote) => find_round(number)
                .filter(|round| round.dismissed_abort_count == vote.request_index)?
                .compute_vote_digest(vote),
            Subject::AbortStep(number, dismissed_count, step) => find_round(number)
                .filter(|round| round.dismissed_abort_count == dismissed_count)?
                .find_abort_digest(step)?,
            Subject::Abort(number) => {
                let round = find_round(number).filter(|round| round.phase == Phase::Aborted)?;
                round.certificate.as_ref()?.statement.compute_digest()
            }
            Subject::Committee(version) => {
                let next = &self.next_committee.as_ref()?.statement;
                (next.version == version).then(|| next.compute_digest())?
            }
        })
    }

    /// Returns whether `signature` counts for `subject`. It is a violation only if it is invalid.
    pub fn check_signature(
        &self,
        coordinator: CoordinatorId,
        (subject, signature): &(Subject, Signature),
    ) -> Result<bool, Violation> {
        let committee = self.committees.get_latest();
        let Some(digest) = committee
            .find_member(coordinator)
            .and(self.find_digest(*subject))
        else {
            return Ok(false);
        };
        let violation = Violation::InvalidSignature {
            signer: coordinator.into(),
            domain: "a statement in the log",
        };
        let verified =
            committee.verify_signature::<AcceptanceBatch>(coordinator, digest, signature);
        verified.map_or(Err(violation), |()| Ok(true))
    }

    /// Adds the signatures on batches of the current round from `commands`, which need not be committed. Nothing
    /// else in them takes effect. It stops at an invalid signature, since a lying leader can log millions.
    pub fn add_batch_signatures<'a>(&mut self, commands: impl IntoIterator<Item = &'a Command>) {
        for command in commands {
            let &Command::Endorse {
                coordinator,
                ref signatures,
            } = command
            else {
                continue;
            };
            for signed in signatures
                .iter()
                .filter(|it| matches!(it.0, Subject::Batch(..)))
            {
                if self.check_signature(coordinator, signed).is_err() {
                    return;
                }
                self.endorse(coordinator, *signed, &mut Changes::default());
            }
        }
    }

    pub(super) fn endorse(
        &mut self,
        coordinator: CoordinatorId,
        (subject, signature): (Subject, Signature),
        changes: &mut Changes,
    ) {
        if self.check_signature(coordinator, &(subject, signature)) != Ok(true) {
            return;
        }
        let endorsement = Endorsement {
            coordinator,
            signature,
            majority: self.committees.get_latest().get_majority(),
        };
        match (subject, &mut self.round, &mut self.next_committee) {
            (Subject::Committee(_), _, Some(next)) => _ = endorsement.add_to(next),
            (Subject::Announcement(_), Some(round), _) => {
                endorsement.add_to(Arc::make_mut(&mut round.announcement));
            }
            (Subject::Batch(_, index), Some(round), _) => {
                round
                    .ledger
                    .endorse_batch(index, |batch| endorsement.add_to(batch), changes);
            }
            (Subject::AbortVote(_, vote), Some(round), _) => {
                round.record_vote(coordinator, vote.is_consent, changes);
            }
            (Subject::AbortStep(.., step), Some(round), _) => {
                round.record_abort_step((step, coordinator), signature, changes);
            }
            (Subject::Abort(_), Some(round), _) => {
                if let Some(certificate) = &mut round.certificate {
                    endorsement.add_to(certificate);
                }
            }
            _ => {}
        }
    }
}

struct Endorsement {
    coordinator: CoordinatorId,
    signature: Signature,
    majority: usize,
}

impl Endorsement {
    /// Adds the signature unless a majority has signed, so that a complete statement never
    /// changes. Returns whether a majority has signed.
    fn add_to<T>(&self, endorsed: &mut Endorsed<T>) -> bool {
        if endorsed.signatures.len() < self.majority {
            endorsed.signatures.insert(self.coordinator, self.signature);
        }
        endorsed.signatures.len() >= self.majority
    }
}
