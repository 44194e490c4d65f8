//! How a round ends: with a certificate that the signers have signed outside the log, or with an abort.
//!
//! Once the accepted set is complete, signers seal it and sign its model without a log entry in
//! between. The log cannot then know whether an abort comes too late, so it asks them: a majority of
//! consents aborts the round, and one objection dismisses the request. The signers then sign that decision
//! as an [`AbortStep`], so that any majority can end the round, whichever way its members voted.

use std::collections::BTreeSet;

use ed25519_dalek::Signature;

use super::{
    Phase, Round,
    changes::Changes,
    round::AbortRequest,
    subject::{AbortStep, Vote},
};
use crate::{
    AbortReason, Announcement, Certificate, Committee, CoordinatorId, Digest, Endorsed, Member,
    ModelState, Refusal, RoundResult, Statement, encoding,
};

impl Announcement {
    /// Returns whether this opens the round after `previous`, from the model that it certifies.
    pub fn follows(&self, previous: Option<&Certificate>) -> bool {
        let found = (self.round, self.previous_certificate);
        previous.map_or(found == (1, Digest::default()), |previous| {
            found == (previous.round.saturating_add(1), previous.compute_digest())
                && self.base == previous.state
        })
    }

    /// Returns the certificate that ends this round with `state` and `result`.
    pub fn to_certificate(&self, state: ModelState, result: RoundResult) -> Certificate {
        Certificate {
            cluster_id: self.cluster_id,
            round: self.round,
            previous_certificate: self.previous_certificate,
            announcement: self.compute_digest(),
            state,
            result,
        }
    }
}

impl Certificate {
    /// Returns whether this ends the round of `announcement`.
    pub fn is_end_of(&self, announcement: &Announcement) -> bool {
        *self == announcement.to_certificate(self.state, self.result.clone())
    }
}

impl Round {
    /// Returns whether the accepted set is final, large enough and not aborted, so that signers may seal it.
    pub fn is_complete(&self) -> bool {
        let is_decided =
            self.is_ready_to_seal() || matches!(self.phase, Phase::Sealed | Phase::Published);
        is_decided
            && self.ledger.get_accepted_count() >= self.announcement.statement.min_participants
    }

    /// Returns whether a majority has signed the announcement, every receipt and the certificate.
    pub(super) fn is_certified(&self) -> bool {
        self.certificate
            .as_ref()
            .is_some_and(|certificate| self.is_endorsed(certificate))
            && self.is_endorsed(&self.announcement)
            && self.ledger.list_unsigned_batches().next().is_none()
    }

    /// Returns whether `certificate` names the announcement and, unless it is an abort, the acceptances.
    pub(super) fn is_ended_by(&self, certificate: &Certificate) -> bool {
        certificate.is_end_of(&self.announcement.statement) && self.matches_result(certificate)
    }

    /// Returns the digest that a signer signs to cast `vote`.
    pub fn compute_vote_digest(&self, vote: Vote) -> Digest {
        let announcement = self.announcement.statement.compute_digest();
        let statement = ("proofgate/abort-vote/v1", announcement, vote);
        Digest::compute(&encoding::encode(&statement))
    }

    /// Returns the digest of `step`. That of a consent covers the reason, and so needs a request or an abort.
    pub fn find_abort_digest(&self, step: AbortStep) -> Option<Digest> {
        let result = self.certificate.as_ref().map(|it| &it.statement.result);
        let reason = match (step, &self.abort_request, result) {
            (AbortStep::Dismiss | AbortStep::Uphold, ..) => None,
            (AbortStep::Consent, _, Some(RoundResult::Aborted(reason))) => Some(reason),
            (AbortStep::Consent, request, _) => Some(&request.as_ref()?.reason),
        };
        let announcement = self.announcement.statement.compute_digest();
        let statement = (announcement, self.dismissed_abort_count, step, reason);
        Some(Digest::compute(&encoding::encode(&(
            "proofgate/abort-step/v1",
            statement,
        ))))
    }

    /// Lists the signers of `step`, without verifying their signatures.
    pub(super) fn list_abort_signers(&self, step: AbortStep) -> BTreeSet<CoordinatorId> {
        let signers = self.abort_signatures.keys();
        signers.filter(|it| it.0 == step).map(|it| it.1).collect()
    }

    /// Returns whether a majority of `committee` has signed `step`.
    pub(crate) fn verify_abort_step(&self, step: AbortStep, committee: &Committee) -> bool {
        let has_signed = |member: &&Member| {
            let signature = self.abort_signatures.get(&(step, member.id));
            (self.find_abort_digest(step).zip(signature)).is_some_and(|(digest, signature)| {
                (committee.verify_signature::<Certificate>(member.id, digest, signature)).is_ok()
            })
        };
        committee.members.iter().filter(has_signed).count() >= committee.get_majority()
    }

    /// Keeps a valid signature on `step`, and counts it if it is a consent.
    pub(super) fn record_abort_step(
        &mut self,
        (step, signer): (AbortStep, CoordinatorId),
        signature: Signature,
        changes: &mut Changes,
    ) {
        self.abort_signatures.insert((step, signer), signature);
        if step == AbortStep::Consent {
            self.record_vote(signer, true, changes);
        }
    }

    fn dismiss_request(&mut self) {
        self.dismissed_abort_count = self.dismissed_abort_count.wrapping_add(1);
        self.abort_signatures.clear();
    }

    /// Aborts the round, or requests the signers' consent if they may have sealed it. Only the
    /// operator's request replaces another.
    pub(super) fn abort(&mut self, reason: AbortReason, changes: &mut Changes) {
        let is_by_operator = |reason: &_| matches!(reason, AbortReason::Operator { .. });
        if !self.is_complete() {
            return self.complete_abort(reason, changes);
        }
        if let Some(request) = &self.abort_request {
            if is_by_operator(&request.reason) || !is_by_operator(&reason) {
                return;
            }
            self.dismiss_request();
        }
        let consents = BTreeSet::new();
        self.abort_request = Some(AbortRequest { reason, consents });
    }

    /// Counts a vote on the current request, whose signature is valid.
    pub(super) fn record_vote(
        &mut self,
        voter: CoordinatorId,
        is_consent: bool,
        changes: &mut Changes,
    ) {
        let Some(mut request) = self.abort_request.take() else {
            return;
        };
        if !is_consent {
            return self.dismiss_request();
        }
        request.consents.insert(voter);
        if request.consents.len() >= self.committee.get_majority() {
            self.complete_abort(request.reason, changes);
        } else {
            self.abort_request = Some(request);
        }
    }

    /// Publishes the round if `certificate`, which a majority has signed, is its publication.
    pub(super) fn publish(&mut self, certificate: Endorsed<Certificate>) {
        let statement = &certificate.statement;
        let is_signed = |known: &Endorsed<_>| self.is_endorsed(known);
        if self.is_complete()
            && !self.certificate.as_ref().is_some_and(is_signed)
            && statement.get_publication().is_some()
            && self.is_ended_by(statement)
        {
            self.phase = Phase::Published;
            self.abort_request = None;
            self.certificate = Some(certificate);
        }
    }

    fn complete_abort(&mut self, reason: AbortReason, changes: &mut Changes) {
        let refusal = Refusal::RoundAborted {
            round: self.get_number(),
        };
        self.ledger.refuse_pending(|_| true, &refusal, changes);
        self.phase = Phase::Aborted;
        let announcement = &self.announcement.statement;
        let certificate =
            announcement.to_certificate(announcement.base, RoundResult::Aborted(reason));
        self.certificate = Some(Endorsed::new(certificate));
    }
}
