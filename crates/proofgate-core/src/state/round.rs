//! One round: its phases and the transitions between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ed25519_dalek::Signature;
use proofgate_proof::{Parameters, RoundContext};
use serde::{Deserialize, Serialize};

use super::{
    CheckedFold, ExtensionCause, Fold, Ledger, Roster, RoundClock, RoundCommand, changes::Changes,
    subject::AbortStep,
};
use crate::{
    AbortReason, Announcement, BlobRef, Body, Certificate, Committee, CoordinatorId, Endorsed,
    RoundId, RoundSettings, Signed, signer::SubsetKey,
};

/// ```text
/// Open --deadline--> Closed --all decided, sum durable--> Sealed ---majority signs---> Published
///   \__________________\___ too few participants, lost data, or the operator ___\____> Aborted
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Headers are on time.
    Open,
    /// On-time submissions are being uploaded and decided.
    Closed,
    /// The accepted set is final, and may be unmasked.
    Sealed,
    /// The next model is durable on a majority.
    Published,
    /// Nothing of the round is applied.
    Aborted,
}

/// The replicated state of one round.
#[derive(Clone, Debug, PartialEq)]
pub struct Round {
    /// The announcement. Round time starts once a majority has signed it.
    pub announcement: Arc<Endorsed<Announcement>>,
    /// The coordinators of this round.
    pub committee: Arc<Committee>,
    /// The settings at the time of opening.
    pub settings: RoundSettings,
    /// The number of banks on the roster, if weights make the announcement's differ. It is only displayed.
    pub bank_count: Option<u32>,
    /// The subset keys, by index. They are dropped when the round is archived.
    pub subset_keys: Vec<Signed<SubsetKey>>,
    /// The phase.
    pub phase: Phase,
    /// Round time.
    pub clock: RoundClock,
    /// The banks' submissions.
    pub ledger: Ledger,
    /// The latest durable sum of the first acceptances, before the seal.
    pub fold: Option<Fold>,
    /// The latest such sum that a majority has checked. It is `fold`, unless an earlier release or a liar has logged that.
    pub checked_fold: Option<Arc<Endorsed<CheckedFold>>>,
    /// The sum of the accepted masked updates. It is set by the seal, and only a sealed set may be unmasked.
    pub masked_sum: Option<BlobRef>,
    /// The abort that awaits the signers' votes.
    pub abort_request: Option<AbortRequest>,
    /// The number of abort requests that met an objection or were replaced.
    pub dismissed_abort_count: u32,
    /// The signatures on the steps of an abort at that number.
    pub abort_signatures: BTreeMap<(AbortStep, CoordinatorId), Signature>,
    /// The certificate, from the moment that the round is published or aborted.
    pub certificate: Option<Endorsed<Certificate>>,
}

impl Round {
    pub(super) fn open(
        announcement: Announcement,
        parameters: &Parameters,
        committee: Committee,
        settings: RoundSettings,
        subset_keys: Vec<Signed<SubsetKey>>,
    ) -> Self {
        Self {
            announcement: Arc::new(Endorsed::new(announcement)),
            committee: Arc::new(committee),
            clock: RoundClock::new(&settings, Body::get_length(parameters)),
            settings,
            bank_count: None,
            subset_keys,
            phase: Phase::Open,
            ledger: Ledger::default(),
            fold: None,
            checked_fold: None,
            masked_sum: None,
            abort_request: None,
            dismissed_abort_count: 0,
            abort_signatures: Default::default(),
            certificate: None,
        }
    }

    /// Returns the round number.
    pub fn get_number(&self) -> u64 {
        self.announcement.statement.round
    }

    /// Returns the task and the number.
    pub fn get_id(&self) -> RoundId {
        self.announcement.statement.get_round_id()
    }

    /// Returns the number of banks on the round's roster.
    pub fn get_bank_count(&self) -> u32 {
        (self.bank_count).unwrap_or(self.announcement.statement.bank_count)
    }

    /// Returns the public inputs of the round's proofs.
    #[expect(
        clippy::expect_used,
        reason = "`open_round`, `restore_round` and `verify_evidence` check the parameters"
    )]
    pub fn to_context(&self) -> RoundContext {
        self.announcement
            .statement
            .to_context()
            .expect("a round opens only with valid parameters")
    }

    /// Returns whether a majority has signed `endorsed`.
    pub fn is_endorsed<T>(&self, endorsed: &Endorsed<T>) -> bool {
        endorsed.signatures.len() >= self.committee.get_majority()
    }

    /// Returns whether submissions can still be accepted.
    pub fn is_deciding(&self) -> bool {
        matches!(self.phase, Phase::Open | Phase::Closed)
    }

    /// Returns whether the accepted set is complete and awaits its seal.
    pub fn is_ready_to_seal(&self) -> bool {
        self.phase == Phase::Closed && self.ledger.get_pending_count() == 0
    }

    pub(super) fn apply(&mut self, command: RoundCommand, changes: &mut Changes) {
        match (command, self.phase) {
            (RoundCommand::Tick(tick), Phase::Open) if self.is_endorsed(&self.announcement) => {
                self.clock.tick_before_deadline(tick)
            }
            (RoundCommand::Tick(tick), _) if self.clock.get_remaining_ms() == 0 => {
                self.clock.add_overrun(tick.elapsed_ms)
            }
            (RoundCommand::ExpireBodies(bodies), Phase::Closed) => {
                self.expire_bodies(bodies, changes)
            }
            (RoundCommand::Deadline, Phase::Open) if self.clock.get_remaining_ms() == 0 => {
                self.phase = Phase::Closed
            }
            (RoundCommand::Fold(fold), Phase::Open | Phase::Closed) => self.record_fold(fold),
            (RoundCommand::CheckFold(signed), Phase::Open | Phase::Closed | Phase::Sealed) => {
                self.record_checked_fold(signed)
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
            (RoundCommand::Publish(certificate), _) => self.publish(*certificate),
            _ => {}
        }
    }

    pub(super) fn begin_term(&mut self) {
        if self.phase == Phase::Open {
            self.clock.extend_deadline(ExtensionCause::NewTerm);
        }
    }

    /// Closes an open round with `early_close` once every bank of `roster` that may take part is accepted.
    pub(super) fn close_early(&mut self, roster: &Roster) {
        let (ledger, number) = (&self.ledger, self.get_number());
        let is_complete = self.settings.early_close
            && self.phase == Phase::Open
            && ledger.get_pending_count() == 0
            && ledger.get_accepted_count() >= self.announcement.statement.min_participants
            && (roster.banks.iter()).all(|(&bank, enrollment)| {
                enrollment.first_round > number || ledger.find_accepted(bank).is_some()
            });
        if is_complete {
            self.clock.end_now();
            self.phase = Phase::Closed;
        }
    }

    /// Aborts a closed round that can no longer reach `min_participants`. It runs after every
    /// command, so a round that is too small is never sealed.
    pub(super) fn enforce_min_participants(&mut self, changes: &mut Changes) {
        let (accepted, required) = (
            self.ledger.get_accepted_count(),
            self.announcement.statement.min_participants,
        );
        if self.is_ready_to_seal() && accepted < required {
            self.abort(
                AbortReason::TooFewParticipants { accepted, required },
                changes,
            );
        }
    }
}

/// An abort that awaits the signers' votes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AbortRequest {
    /// The reason, which goes into the certificate.
    pub reason: AbortReason,
    /// The signers that have promised to sign nothing that excludes the abort.
    pub consents: BTreeSet<CoordinatorId>,
}
