//! The phases of one round.

use std::{collections::BTreeMap, sync::Arc};

use proofgate_proof::Parameters;
use serde::{Deserialize, Serialize};

use super::{
    clock::RoundClock,
    command::{Attestation, RecoveryCause, RoundCommand, SubsetKey},
    committee::Committee,
    ledger::Ledger,
    refusal::Refusal,
    settings::RoundSettings,
    statements::{AbortReason, Announcement, Certificate, ModelState, RoundResult},
};
use crate::{BlobRef, CoordinatorId, Endorsed, Statement};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Open,
    Closed,
    Sealed,
    Published,
    Aborted,
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub announcement: Arc<Endorsed<Announcement>>,
    pub committee: Arc<Committee>,
    pub settings: RoundSettings,
    pub subset_keys: Vec<SubsetKey>,
    pub phase: Phase,
    pub clock: RoundClock,
    pub ledger: Ledger,
    pub masked_sum: Option<BlobRef>,
    pub attestations: BTreeMap<CoordinatorId, Attestation>,
    pub certificate: Option<Endorsed<Certificate>>,
}

impl Round {
    pub(super) fn open(
        announcement: Announcement,
        parameters: &Parameters,
        committee: Committee,
        settings: RoundSettings,
        subset_keys: Vec<SubsetKey>,
    ) -> Self {
        Self {
            announcement: Arc::new(Endorsed::new(announcement)),
            committee: Arc::new(committee),
            clock: RoundClock::new(
                &settings,
                parameters.get_commitment_len()
                    + parameters.get_proof_len()
                    + parameters.get_masked_update_len(),
            ),
            settings,
            subset_keys,
            phase: Phase::Open,
            ledger: Ledger::default(),
            masked_sum: None,
            attestations: BTreeMap::new(),
            certificate: None,
        }
    }
    pub(super) fn get_number(&self) -> u64 {
        self.announcement.statement.round
    }
    pub(super) fn is_endorsed<T>(&self, endorsed: &Endorsed<T>) -> bool {
        endorsed.signatures.len() >= self.committee.get_majority()
    }
    pub(super) fn is_ready_to_seal(&self) -> bool {
        self.phase == Phase::Closed && self.ledger.get_pending_count() == 0
    }
    pub(super) fn is_certified(&self) -> bool {
        self.certificate
            .as_ref()
            .is_some_and(|certificate| self.is_endorsed(certificate))
            && self.is_endorsed(&self.announcement)
            && self.ledger.unsigned_batches.is_empty()
    }

    pub(super) fn apply(&mut self, command: RoundCommand) {
        match (command, self.phase) {
            (RoundCommand::Tick(tick), Phase::Open) if self.is_endorsed(&self.announcement) => {
                self.clock.tick_before_deadline(tick)
            }
            (RoundCommand::Tick(tick), Phase::Closed) => {
                let has_window_ended = self.clock.tick_after_deadline(tick);
                if has_window_ended {
                    self.end_body_window();
                }
            }
            (RoundCommand::Deadline, Phase::Open) if self.clock.get_remaining_ms() == 0 => {
                self.phase = Phase::Closed
            }
            (
                RoundCommand::Body {
                    node,
                    submission,
                    report,
                },
                Phase::Open | Phase::Closed | Phase::Sealed,
            ) => {
                let is_last_copy_lost = self.ledger.record_body(node, submission, report);
                if is_last_copy_lost {
                    self.clock.restart_body_window();
                }
            }
            (RoundCommand::Decide(decisions), Phase::Open | Phase::Closed) => {
                self.ledger.decide(
                    &self.announcement.statement,
                    self.settings.verdict_quorum,
                    decisions,
                );
            }
            // The accepted set only grows, so an equal count means an equal set.
            (
                RoundCommand::Seal {
                    participant_count,
                    masked_sum,
                },
                Phase::Closed | Phase::Sealed,
            ) if self.ledger.get_pending_count() == 0
                && participant_count == self.ledger.get_accepted_count() =>
            {
                self.phase = Phase::Sealed;
                self.masked_sum = Some(masked_sum);
            }
            (
                RoundCommand::Attest {
                    coordinator,
                    attestation,
                },
                Phase::Sealed,
            ) => self.attest(coordinator, *attestation),
            _ => {}
        }
    }

    pub(super) fn begin_term(&mut self) {
        match self.phase {
            Phase::Open => self.clock.recover(RecoveryCause::NewTerm),
            _ => self.clock.restart_body_window(),
        }
    }
    pub(super) fn enforce_min_participants(&mut self) {
        let (accepted, required) = (
            self.ledger.get_accepted_count(),
            self.settings.min_participants,
        );
        if self.is_ready_to_seal() && accepted < required {
            self.abort(AbortReason::TooFewParticipants { accepted, required });
        }
    }

    pub(super) fn abort(&mut self, reason: AbortReason) {
        let round = self.get_number();
        self.ledger
            .refuse_pending(|_| true, &Refusal::RoundAborted { round });
        self.phase = Phase::Aborted;
        self.certify(
            self.announcement.statement.base,
            RoundResult::Aborted(reason),
        );
    }

    fn end_body_window(&mut self) {
        let refusal = Refusal::BodyMissing {
            window_ms: self.clock.get_body_window_ms(),
        };
        self.ledger
            .refuse_pending(|attempt| attempt.holders.is_empty(), &refusal);
        let lost_count = self
            .ledger
            .list_accepted(0)
            .filter(|attempt| attempt.holders.is_empty())
            .count() as u32;
        if lost_count > 0 {
            self.abort(AbortReason::DataLost { lost_count });
        }
    }

    fn attest(&mut self, coordinator: CoordinatorId, attestation: Attestation) {
        if self.committee.find_member(coordinator).is_none() {
            return;
        }
        self.attestations.insert(coordinator, attestation);
        let equal = self
            .attestations
            .values()
            .filter(|&other| *other == attestation);
        if equal.count() >= self.committee.get_majority() {
            self.phase = Phase::Published;
            self.certify(
                attestation.state,
                RoundResult::Published(attestation.publication),
            );
        }
    }

    fn certify(&mut self, state: ModelState, result: RoundResult) {
        let announcement = &self.announcement.statement;
        self.certificate = Some(Endorsed::new(Certificate {
            cluster_id: announcement.cluster_id,
            round: announcement.round,
            previous_certificate: announcement.previous_certificate,
            announcement: announcement.compute_digest(),
            state,
            result,
        }));
    }
}
