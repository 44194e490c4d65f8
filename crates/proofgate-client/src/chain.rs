//! What a client has verified of the cluster's history, and the checks that extend it.

use std::sync::Arc;

use proofgate_core::{
    Announcement, Certificate, Charter, Committee, CommitteeChain, Digest, Endorsed, Header,
    ModelState, Outcome, Statement,
};
use proofgate_proto::bank::RoundInfo;

use crate::answer_error::AnswerError;

/// The verified committees and the newest verified certificate. Neither ever goes backwards.
pub(crate) struct Chain {
    pub committees: Arc<CommitteeChain>,
    /// The charter in `consortium.toml`; `None` in a file of version 1.
    pub charter: Option<Charter>,
    pub head: Option<Arc<Endorsed<Certificate>>>,
}

impl Chain {
    /// Returns the number of the newest round that is known to have ended, or 0.
    pub fn get_ended_round(&self) -> u64 {
        self.head.as_ref().map_or(0, |head| head.statement.round)
    }

    pub fn extend_committees(
        &mut self,
        changes: &[Endorsed<Committee>],
    ) -> Result<(), AnswerError> {
        changes.iter().try_for_each(|change| {
            change
                .statement
                .validate()
                .map_err(AnswerError::InvalidCommittee)?;
            let extended = Arc::make_mut(&mut self.committees).extend(change.clone());
            extended.map_err(AnswerError::UnsignedCommittee)
        })
    }

    /// Checks the signatures of `certificate`, and that it does not contradict an adjacent head.
    pub fn check_certificate(
        &self,
        certificate: &Arc<Endorsed<Certificate>>,
    ) -> Result<(), AnswerError> {
        if self.head.as_ref() == Some(certificate) {
            return Ok(());
        }
        let received = &certificate.statement;
        let verified = self.committees.verify_certificate(certificate);
        verified.map_err(|error| AnswerError::UnsignedCertificate(received.round, error))?;
        let Some(head) = self.head.as_ref().map(|head| &head.statement) else {
            return Ok(());
        };
        match received.round.abs_diff(head.round) {
            0 if received != head => Err(AnswerError::SecondCertificate(received.round)),
            1 if received.round == head.round + 1 => check_link(head, received),
            1 => check_link(received, head),
            _ => Ok(()),
        }
    }

    /// Verifies everything in `info` that is signed, and that it is not older than the head.
    pub fn check_round_info(&mut self, info: &RoundInfo) -> Result<(), AnswerError> {
        self.extend_committees(&info.committee_changes)?;
        info.latest_certificate
            .iter()
            .try_for_each(|certificate| self.check_certificate(certificate))?;
        let latest = info
            .latest_certificate
            .as_ref()
            .map(|certificate| &certificate.statement);
        let ended_round = latest.map_or(0, |latest| latest.round);
        if ended_round < self.get_ended_round() {
            return Err(AnswerError::Stale {
                received: ended_round,
                ended: self.get_ended_round(),
            });
        }
        let Some(current) = &info.current else {
            return Ok(());
        };
        self.committees
            .verify_announcement(&current.announcement)
            .map_err(AnswerError::UnsignedAnnouncement)?;
        let announcement = &current.announcement.statement;
        if !announcement.follows(latest) {
            return Err(AnswerError::UnlinkedAnnouncement {
                round: announcement.round,
                previous: ended_round,
            });
        }
        Ok(())
    }

    /// Checks that `announcement` hides an update among as many as `consortium.toml` requires.
    pub fn check_floor(&self, announcement: &Announcement) -> Result<(), crate::Error> {
        let Announcement {
            round,
            min_participants,
            ..
        } = *announcement;
        let floor = self
            .charter
            .as_ref()
            .map_or(1, |charter| charter.get_floor(round));
        if min_participants < floor {
            return Err(crate::Error::Inconsistent(format!(
                "round {round} has min_participants {min_participants}, below the participant_floor of {floor} in consortium.toml; nothing was sent"
            )));
        }
        Ok(())
    }

    /// Checks that a receipt in `outcome` is valid and names exactly `header`.
    pub fn check_outcome(&self, header: &Header, outcome: &Outcome) -> Result<(), AnswerError> {
        let Outcome::Accepted(receipt) = outcome else {
            return Ok(());
        };
        receipt
            .verify(&self.committees)
            .map_err(AnswerError::UnsignedReceipt)?;
        let acceptance = &receipt.acceptance;
        let received = (
            receipt.get_round(),
            acceptance.bank,
            acceptance.submission,
            acceptance.commitment,
        );
        let expected = (
            header.round,
            header.bank,
            header.compute_digest(),
            header.commitment,
        );
        if received != expected {
            return Err(AnswerError::WrongReceipt([expected, received].into()));
        }
        Ok(())
    }
}

/// Checks that `next` directly follows `previous`, and keeps its model if it is an abort.
pub(crate) fn check_link(previous: &Certificate, next: &Certificate) -> Result<(), AnswerError> {
    if !is_successor(next.round, next.previous_certificate, Some(previous)) {
        return Err(AnswerError::UnlinkedCertificate {
            round: next.round,
            previous: previous.round,
        });
    }
    check_abort(next, previous.state)
}

/// Checks that `certificate` names `base`, the model from which its round started, if it is an abort
/// without a replacement.
pub(crate) fn check_abort(certificate: &Certificate, base: ModelState) -> Result<(), AnswerError> {
    let keeps_model =
        certificate.get_publication().is_none() && certificate.get_replacement().is_none();
    if keeps_model && certificate.state != base {
        return Err(AnswerError::AbortChangesModel(certificate.round));
    }
    Ok(())
}

/// Returns whether a statement of `round` that names `previous_digest` directly follows `previous`.
pub(crate) fn is_successor(
    round: u64,
    previous_digest: Digest,
    previous: Option<&Certificate>,
) -> bool {
    (round, previous_digest)
        == previous.map_or((1, Default::default()), |previous| {
            (previous.round + 1, previous.compute_digest())
        })
}
