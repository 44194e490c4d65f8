//! The invariants of each log entry. Each failure message starts with the invariant's name.

use std::collections::{BTreeMap, BTreeSet};

use proofgate_core::{state::*, *};

use crate::{
    banks::*,
    support::{cluster::find_answer, *},
    world::*,
};

const MAX_TICK_MS: u64 = 1_000;
const BANK_SILENCE_MS: u64 = 3_000;

/// What the checks remember, apart from the state under test.
pub struct Oracle {
    /// The chain of a bank, which verifies every change.
    pub committees: CommitteeChain,
    latest_certificate: Digest,
    model: ModelState,
    /// The simulated time before which the current round must not close.
    scheduled_deadline_ms: u64,
    recovery_end_ms: u64,
    /// For each header, the later of its entry and the latest election.
    silence_start_ms: BTreeMap<SubmissionId, u64>,
}

impl Oracle {
    pub fn new(consortium: &Consortium) -> Self {
        Self {
            committees: CommitteeChain::new(consortium),
            latest_certificate: Digest::default(),
            model: create_model_state(0, &0),
            scheduled_deadline_ms: 0,
            recovery_end_ms: 0,
            silence_start_ms: BTreeMap::new(),
        }
    }
}

fn list_attempts(round: &Round) -> impl Iterator<Item = &Attempt> {
    (0..BANK_COUNT).flat_map(|bank| round.ledger.get_attempts(BankId(bank)))
}

impl World {
    /// Checks the effect of one log entry.
    pub fn check_transition(&mut self, previous: &ClusterState, entry: &Entry, changes: &Changes) {
        for change in self
            .head
            .committees
            .get_changes_after(self.oracle.committees.get_latest().version)
            .to_vec()
        {
            assert!(
                previous.round.is_none(),
                "committee_chain: the committee changed during a round"
            );
            self.oracle
                .committees
                .extend(change)
                .expect("committee_chain");
            self.count_event("committee changed");
        }
        let ids: BTreeSet<_> = self
            .head
            .operations
            .iter()
            .map(|record| record.id)
            .collect();
        assert_eq!(ids.len(), self.head.operations.len(), "operation_once");
        assert!(
            self.head.certificates.starts_with(&previous.certificates),
            "strict_order: a certificate changed"
        );
        self.count_entry_events(previous, entry);
        let Some(before) = &previous.round else {
            return;
        };
        let after = self
            .head
            .get_round(before.get_number())
            .expect("strict_order: a round vanished")
            .clone();
        if matches!(entry, Entry::Command(Command::Round(number, _)) if *number != before.get_number())
        {
            assert!(
                self.head == *previous,
                "round_isolation: a command of another round changed the state"
            );
            self.count_event("command of an earlier round");
        }
        self.check_phase(before, &after);
        self.check_clock(before, &after, entry);
        self.check_attempts(before, &after, changes);
        if self.head.certificates.len() > previous.certificates.len() {
            self.check_certificate(&after);
        }
    }

    fn check_phase(&mut self, before: &Round, after: &Round) {
        use Phase::*;
        let transition = (before.phase, after.phase);
        let is_allowed = matches!(
            transition,
            (Open, Closed)
                | (Closed, Sealed)
                | (Sealed, Published)
                | (Open | Closed | Sealed, Aborted)
        );
        assert!(
            is_allowed || before.phase == after.phase,
            "phase_order: {transition:?}"
        );
        assert_eq!(
            before.announcement.statement, after.announcement.statement,
            "one_announcement"
        );
        if let Some(certificate) = &before.certificate {
            assert_eq!(
                Some(&certificate.statement),
                after
                    .certificate
                    .as_ref()
                    .map(|certificate| &certificate.statement),
                "one_certificate"
            );
        }
        if let Some(masked_sum) = before.masked_sum {
            assert_eq!(
                (Some(masked_sum), before.ledger.get_accepted_count()),
                (after.masked_sum, after.ledger.get_accepted_count()),
                "one_seal"
            );
        }
        if after.masked_sum.is_some() {
            assert!(
                after.ledger.get_accepted_count() >= after.announcement.statement.min_participants,
                "min_participants"
            );
        }
        if transition == (Sealed, Aborted) {
            self.count_event("aborted after the seal");
        }
    }

    fn check_clock(&mut self, before: &Round, after: &Round, entry: &Entry) {
        let (now_ms, oracle) = (self.now_ms, &mut self.oracle);
        let duration_ms = after.settings.duration.as_millis() as u64;
        if !before.is_endorsed(&before.announcement) {
            let shortened_ms = before.clock.get_remaining_ms() - before.clock.get_extension_ms();
            assert!(
                shortened_ms * 10 >= duration_ms * 9,
                "cadence: {shortened_ms} ms"
            );
            oracle.scheduled_deadline_ms = now_ms + shortened_ms;
        }
        let needs_recovery = match entry {
            Entry::NewTerm => true,
            Entry::Command(Command::Round(_, RoundCommand::Tick(tick))) => {
                tick.elapsed_ms > MAX_TICK_MS
                    || tick.extension_cause == Some(ExtensionCause::Overload)
            }
            Entry::Command(_) => false,
        };
        if needs_recovery {
            oracle.recovery_end_ms = now_ms + after.settings.recovery_window.as_millis() as u64;
        }
        let extension_ms = after.clock.get_extension_ms();
        assert!(
            extension_ms <= duration_ms,
            "bounded_extension: {extension_ms} ms"
        );
        if before.phase == Phase::Open
            && after.phase != Phase::Open
            && matches!(entry, Entry::Command(Command::Round(..)))
        {
            assert!(
                now_ms >= oracle.scheduled_deadline_ms,
                "full_duration: closed at {now_ms} ms"
            );
            assert!(
                now_ms >= oracle.recovery_end_ms || extension_ms == duration_ms,
                "recovery_window: closed at {now_ms} ms"
            );
        }
        for attempt in list_attempts(after) {
            let start_ms = oracle.silence_start_ms.entry(attempt.id).or_insert(now_ms);
            if matches!(entry, Entry::NewTerm) {
                *start_ms = now_ms;
            }
            let is_missing = matches!(&attempt.status, AttemptStatus::Refused(refusal) if refusal.get_reason() == "body_missing");
            let has_changed = before.ledger.find_attempt(attempt.id) != Some(attempt);
            assert!(
                !(is_missing && has_changed) || now_ms >= *start_ms + BANK_SILENCE_MS,
                "full_silence: ended at {now_ms} ms"
            );
        }
        if extension_ms > before.clock.get_extension_ms() {
            self.count_event(if extension_ms == duration_ms {
                "extension limit reached"
            } else {
                "deadline extended"
            });
        }
    }

    fn check_attempts(&self, before: &Round, after: &Round, changes: &Changes) {
        for earlier in list_attempts(before) {
            let status = after
                .ledger
                .find_attempt(earlier.id)
                .map(|attempt| &attempt.status);
            assert!(status.is_some(), "never_dropped: bank {}", earlier.id.bank);
            assert!(
                earlier.status == AttemptStatus::Pending || status == Some(&earlier.status),
                "final_outcome: {:?} became {status:?}",
                earlier.status
            );
        }
        let (mut pending_count, mut accepted_banks) = (0, BTreeSet::new());
        for attempt in list_attempts(after) {
            let (bank, earlier) = (attempt.id.bank, before.ledger.find_attempt(attempt.id));
            assert!(
                earlier.is_some() || before.phase == Phase::Open,
                "on_time: bank {bank} entered a {:?} round",
                before.phase
            );
            assert!(
                after.ledger.get_attempts(bank).len() <= 3,
                "bounded_attempts: bank {bank}"
            );
            if earlier.is_none_or(|earlier| before.ledger.get_outcome(earlier).is_none())
                && after.ledger.get_outcome(attempt).is_some()
            {
                assert!(
                    changes.banks.contains(&bank),
                    "waiters_notified: bank {bank}"
                );
            }
            pending_count += u32::from(attempt.status == AttemptStatus::Pending);
            if let AttemptStatus::Accepted { .. } = attempt.status {
                let request = self.find_request(attempt.id);
                assert!(
                    accepted_banks.insert(bank),
                    "exactly_once: bank {bank} has two acceptances"
                );
                assert!(
                    request.proof.is_valid,
                    "only_proven: {:?}",
                    request.behavior
                );
                let header = &request.submission.header.statement;
                assert_eq!(
                    after.ledger.get_commitment_digest(bank),
                    Some(header.commitment),
                    "bound_to_commitment"
                );
                let was_accepted = before.ledger.find_accepted(bank).is_some();
                assert!(
                    was_accepted || self.head.roster.banks.contains_key(&bank),
                    "revocation: bank {bank} was accepted"
                );
            }
        }
        assert_eq!(
            (pending_count, accepted_banks.len() as u32),
            (
                after.ledger.get_pending_count(),
                after.ledger.get_accepted_count()
            ),
            "exactly_once: counts"
        );
        assert!(
            after.is_deciding() || pending_count == 0,
            "all_answered: a {:?} round has pending submissions",
            after.phase
        );
    }

    /// Recomputes the round's model from the plain updates of the banks that can get a receipt.
    fn check_certificate(&mut self, round: &Round) {
        let number = round.get_number();
        let endorsed = self
            .head
            .get_certificate(number)
            .expect("strict_order")
            .clone();
        self.oracle
            .committees
            .verify_certificate(&endorsed)
            .expect("majority_signs");
        self.oracle
            .committees
            .verify_announcement(&round.announcement)
            .expect("majority_signs");
        let (certificate, announcement) = (&endorsed.statement, &round.announcement.statement);
        assert_eq!(
            (
                certificate.round,
                certificate.previous_certificate,
                announcement.base
            ),
            (number, self.oracle.latest_certificate, self.oracle.model),
            "strict_order"
        );
        let (mut aggregate, mut acceptances) = (vec![0; DIMENSION], Vec::new());
        for request in self
            .requests
            .iter()
            .filter(|request| request.proof.context.round == number)
        {
            match find_answer(&self.head, &request.submission).expect("all_answered") {
                Outcome::Accepted(receipt) => {
                    aggregate
                        .iter_mut()
                        .zip(&request.proof.values)
                        .for_each(|(sum, value)| *sum += value);
                    acceptances.push(receipt.acceptance);
                }
                Outcome::Refused(_) => assert!(
                    !matches!(request.answer, Some(Outcome::Accepted(_))),
                    "receipts_survive"
                ),
            }
        }
        let event = match &certificate.result {
            RoundResult::Published(publication) => {
                assert_eq!(
                    publication.accepted_root,
                    AcceptanceTree::build(acceptances).get_root(),
                    "exactly_once: accepted_root"
                );
                self.oracle.model = create_model_state(number, &(self.oracle.model, aggregate));
                "published"
            }
            RoundResult::Aborted(AbortReason::Operator { .. } | AbortReason::ModelReplaced(_)) => {
                "aborted by the operator"
            }
            RoundResult::Aborted(AbortReason::DataLost { .. }) => {
                let is_disconnected = |attempt: &Attempt| {
                    self.find_request(attempt.id).behavior == Behavior::Disconnects
                };
                assert!(
                    round.ledger.list_accepted(0).any(is_disconnected),
                    "justified_abort: every bank would upload again"
                );
                assert_eq!(
                    number, self.unfolded_round,
                    "justified_abort: every acceptance is folded"
                );
                "aborted with lost data"
            }
            RoundResult::Aborted(AbortReason::TooFewParticipants { .. }) => {
                assert!(
                    acceptances.len() < round.announcement.statement.min_participants as usize,
                    "justified_abort"
                );
                "aborted with too few participants"
            }
        };
        assert_eq!(
            (certificate.state, self.head.model.unwrap().0),
            (self.oracle.model, self.oracle.model),
            "exact_model: {event}"
        );
        self.oracle.latest_certificate = certificate.compute_digest();
        self.count_event(event);
    }

    fn count_entry_events(&mut self, previous: &ClusterState, entry: &Entry) {
        let round = previous.round.as_ref();
        let phase = round.map(|round| round.phase);
        let event = match entry {
            Entry::NewTerm => {
                return phase
                    .into_iter()
                    .for_each(|phase| self.count_event(format!("new term while {phase:?}")));
            }
            Entry::Command(Command::Operate(order) | Command::OperateV3(order)) => {
                let Order { id, operation, .. } = &order.statement;
                match self.head.find_operation(*id) {
                    None => "operation superseded",
                    Some(_) if previous.find_operation(*id).is_some() => "operation repeated",
                    Some(record) if record.error.is_some() => "operation refused",
                    Some(_) if matches!(operation, Operation::RotateKey(..)) => "key rotated",
                    Some(_) => return,
                }
            }
            Entry::Command(Command::Round(number, command))
                if round.is_some_and(|round| round.get_number() == *number) =>
            {
                match command {
                    RoundCommand::Tick(tick) if tick.elapsed_ms > MAX_TICK_MS => "tick gap",
                    RoundCommand::Deadline if self.head == *previous => "deadline ignored",
                    RoundCommand::Decide(_) if self.head == *previous => "decision repeated",
                    RoundCommand::Accept { .. } if self.head == *previous => "acceptance ignored",
                    RoundCommand::Accept { .. } => "accepted with a fold",
                    RoundCommand::Seal { .. } if phase == Some(Phase::Sealed) => "seal repeated",
                    _ => return,
                }
            }
            Entry::Command(_) => return,
        };
        self.count_event(event);
    }
}
