//! A reference service that writes correct histories, and the means to doctor them.
//!
//! Round `r` opens at `100 r`, has its deadline at `100 r + 40` and is certified at `100 r + 41`.
//! Bank `b` sends at `100 r + 10 + b` and has its answer 0.25 s later.

use proofgate_checker::*;

pub const BOUNDS: Bounds = Bounds {
    coordinate_bound: 1000,
    squared_l2_bound: 9_000_000,
};
pub const DIMENSION: usize = 200;
pub const SCALE: f64 = 0.001;
pub const SERVER_STEP: ServerStep = ServerStep::FedAvgM {
    learning_rate: 0.5,
    momentum: 0.9,
};
pub const HONEST: [Behavior; 4] = [Behavior::Honest; 4];
pub const ALL_BEHAVIORS: [Behavior; 14] = {
    use Behavior::*;
    [
        Honest,
        Honest,
        SlowUpload,
        Disconnect,
        Equivocate,
        OverNorm,
        OverCoordinate,
        StaleModel,
        Replay,
        StolenProof,
        SwappedUpdate,
        CorruptProof,
        Late,
        CommitOnly,
    ]
};

#[derive(Clone)]
pub struct Fixture {
    pub events: Vec<Event>,
    model: Model,
    round: u64,
}

/// Runs `$body` on every `$variant` event that satisfies `$condition`, and requires a match.
macro_rules! edit {
    ($fixture:expr, $variant:ident($event:ident) if $condition:expr => $body:expr) => {{
        let mut match_count = 0;
        for event in &mut $fixture.events {
            if let proofgate_checker::EventKind::$variant($event) = &mut event.kind
                && $condition
            {
                $body;
                match_count += 1;
            }
        }
        assert!(
            match_count > 0,
            "no event matches {}",
            stringify!($condition)
        );
    }};
}
pub(crate) use edit;

pub fn describe_update(round: u64, bank: u32, variant: u32, cheat: Option<Cheat>) -> Update {
    let seed = derive_seed(7, round, bank, variant);
    Update::Generated(UpdateDescriptor {
        seed,
        kind: UpdateKind::Mixed,
        dimension: DIMENSION,
        bounds: BOUNDS,
        cheat,
    })
}

pub fn create_receipt() -> Outcome {
    Outcome::Accepted {
        signers: vec![0, 2],
    }
}

pub fn create_refusal(reason: &str) -> Outcome {
    Outcome::Refused {
        reason: reason.into(),
    }
}

fn get_outcome(behavior: Behavior) -> Option<Outcome> {
    use Behavior::*;
    Some(match behavior {
        Honest | SlowUpload | Disconnect | Flood | Equivocate | TrickleUpload
        | InterruptedUpload | ExitAfterReceipt => create_receipt(),
        AbandonUpload => create_refusal("body_missing"),
        OverNorm | OverCoordinate | StolenProof | WrongBlinder => create_refusal("invalid_proof"),
        StaleModel => create_refusal("model_mismatch"),
        Replay => create_refusal("replayed"),
        SwappedUpdate => create_refusal("update_mismatch"),
        CorruptProof => create_refusal("malformed"),
        WrongMask => create_refusal("mask_mismatch"),
        Late => create_refusal("late"),
        OtherInvalid => create_refusal("unknown_bank"),
        CommitOnly => return None,
    })
}

impl Fixture {
    /// Three coordinators, `min_participants` 3, and one round per element of `rounds`.
    pub fn new(rounds: &[&[Behavior]]) -> Self {
        let run = Run {
            version: HISTORY_VERSION,
            coordinator_count: 3,
            bank_count: rounds[0].len() as u32,
            round_count: rounds.len() as u64,
            initial_model: InitialModel::Zeros,
            planned_behaviors: rounds[0].to_vec(),
            planned_fault_count: 0,
            model_file_version: ModelFileVersion::V1,
            has_unlisted_outages: false,
            sizes: None,
            retained_rounds: 2,
            tolerances: Tolerances {
                // The next round opens 59 s after a certificate.
                stall_s: 60.0,
                ..Tolerances::default()
            },
        };
        let mut fixture = Self {
            events: Vec::new(),
            model: Model::new(&run.initial_model, run.model_file_version, DIMENSION).unwrap(),
            round: 0,
        };
        fixture.record(0.0, EventKind::Run(Box::new(run)));
        fixture.record(
            0.0,
            EventKind::Scan(Scan {
                byte_count: 1,
                ..Scan::default()
            }),
        );
        for behaviors in rounds {
            fixture.run_round(behaviors, |_| {});
        }
        fixture.record(1000.0, EventKind::End);
        fixture
    }

    pub fn record(&mut self, time_s: f64, kind: EventKind) {
        self.events.push(Event { time_s, kind });
    }

    pub fn record_answer(
        &mut self,
        time_s: f64,
        round: u64,
        bank: u32,
        id: &str,
        outcome: Outcome,
    ) {
        self.record(
            time_s,
            EventKind::Answer(Answer {
                round,
                bank,
                id: id.into(),
                outcome,
            }),
        );
    }

    pub fn record_fault(
        &mut self,
        action: FaultAction,
        coordinators: &[u32],
        start_s: f64,
        end_s: Option<f64>,
    ) {
        let index = self.events.len() as u32;
        let nodes = coordinators
            .iter()
            .copied()
            .map(Node::Coordinator)
            .collect();
        self.record(
            start_s,
            EventKind::Fault(Fault {
                index,
                action,
                nodes,
            }),
        );
        if let Some(end_s) = end_s {
            self.record(end_s, EventKind::Recovery(Recovery { index }));
        }
    }

    pub fn record_abort_order(&mut self, time_s: f64, round: u64) {
        self.record(time_s, EventKind::AbortOrder(AbortOrder { round }));
    }

    /// Appends a round. `doctor` can change the updates that the service adds up.
    pub fn run_round(&mut self, behaviors: &[Behavior], doctor: impl FnOnce(&mut Vec<Update>)) {
        self.round += 1;
        let (round, opened_s) = (self.round, self.round as f64 * 100.0);
        let parameters = RoundParameters {
            model_hash: self.model.compute_hash(),
            dimension: DIMENSION,
            bounds: BOUNDS,
            scale: SCALE,
            server_step: SERVER_STEP,
            step_bits: None,
            has_step_budget: false,
            min_participants: 3,
        };
        let announcement = Announcement {
            round,
            deadline_s: opened_s + 40.0,
            parameters,
            signers: vec![0, 1],
        };
        self.record(opened_s, EventKind::Announcement(Box::new(announcement)));
        let mut updates: Vec<_> = (0..)
            .zip(behaviors)
            .filter_map(|(bank, behavior)| self.run_bank(bank, *behavior))
            .collect();
        doctor(&mut updates);
        let is_published = updates.len() >= 3;
        if is_published {
            self.model.apply_aggregate(
                &sum_updates(&updates),
                updates.len(),
                SCALE,
                &SERVER_STEP,
                None,
            );
        }
        let model_hash = self.model.compute_hash();
        let certificate = Certificate {
            round,
            hash: format!("{round:x}"),
            previous_hash: format!("{:x}", round - 1),
            model_hash: model_hash.clone(),
            abort_reason: (!is_published).then_some(AbortReason::TooFewParticipants),
            participant_count: None,
            participants: None,
            aggregate_hash: None,
            signers: vec![1, 2],
        };
        self.record(
            opened_s + 41.0,
            EventKind::Certificate(Box::new(certificate)),
        );
        for bank in 0..behaviors.len() as u32 {
            let read = ModelRead {
                round,
                bank,
                model_hash: model_hash.clone(),
            };
            self.record(
                opened_s + 42.0 + f64::from(bank),
                EventKind::ModelRead(read),
            );
        }
    }

    /// Records a bank's submissions and answers, and returns its accepted update.
    fn run_bank(&mut self, bank: u32, behavior: Behavior) -> Option<Update> {
        let round = self.round;
        let scheduled_s = round as f64 * 100.0
            + if behavior == Behavior::Late {
                45.0
            } else {
                10.0 + f64::from(bank)
            };
        let cheat = match behavior {
            Behavior::OverNorm => Some(Cheat::OverNorm),
            Behavior::OverCoordinate => Some(Cheat::OverCoordinate),
            _ => None,
        };
        let update = Some(describe_update(round, bank, 0, cheat));
        let submission = Submission {
            round,
            bank,
            id: "a".into(),
            scheduled_s,
            behavior,
            update: update.clone(),
            link: None,
            advice: None,
            service_delay: None,
        };
        if behavior == Behavior::Equivocate {
            let update = Some(describe_update(round, bank, 1, None));
            self.record(
                scheduled_s,
                EventKind::Submission(Submission {
                    id: "b".into(),
                    update,
                    ..submission.clone()
                }),
            );
            self.record_answer(
                scheduled_s + 0.25,
                round,
                bank,
                "b",
                create_refusal("commitment_conflict"),
            );
        }
        self.record(scheduled_s, EventKind::Submission(submission));
        self.record_answer(scheduled_s + 0.25, round, bank, "a", get_outcome(behavior)?);
        update.filter(|_| behavior.is_acceptable())
    }

    pub fn remove_events(&mut self, is_removed: impl Fn(f64, &EventKind) -> bool) {
        let event_count = self.events.len();
        self.events
            .retain(|event| !is_removed(event.time_s, &event.kind));
        assert!(self.events.len() < event_count, "no event was removed");
    }

    /// Removes all that the service said from `start_s` on, and the later rounds.
    pub fn stall_from(&mut self, start_s: f64) {
        let next_round_s = (start_s / 100.0).ceil() * 100.0;
        self.remove_events(|time_s, kind| match kind {
            EventKind::End | EventKind::Fault(_) | EventKind::Recovery(_) => false,
            EventKind::Submission(_) => time_s >= next_round_s,
            _ => time_s >= start_s,
        });
    }

    /// Sets the time of every event recorded at `old_s`.
    pub fn move_events(&mut self, old_s: f64, new_s: f64) {
        let events: Vec<_> = self
            .events
            .iter_mut()
            .filter(|event| event.time_s == old_s)
            .collect();
        assert!(!events.is_empty(), "no event has time_s {old_s}");
        events.into_iter().for_each(|event| event.time_s = new_s);
    }

    #[track_caller]
    pub fn assert_violations(&self, expected: &[Check]) {
        let report = check(&self.events);
        assert_eq!(
            report.violation_counts.keys().copied().collect::<Vec<_>>(),
            expected,
            "{report:#?}"
        );
        assert!(!report.is_success());
    }

    #[track_caller]
    pub fn assert_success(&self) -> Report {
        let report = check(&self.events);
        assert!(report.is_success(), "{report:#?}");
        report
    }

    #[track_caller]
    pub fn assert_invalid(&self, expected_text: &str) {
        let report = check(&self.events);
        assert!(
            report
                .invalid_reasons
                .iter()
                .any(|reason| reason.contains(expected_text)),
            "{report:#?}"
        );
        assert!(!report.valid && report.violations.is_empty(), "{report:#?}");
    }
}

pub fn sum_updates(updates: &[Update]) -> Vec<i64> {
    let vectors: Vec<_> = updates
        .iter()
        .map(|update| update.get_values().unwrap())
        .collect();
    (0..DIMENSION)
        .map(|index| vectors.iter().map(|values| i64::from(values[index])).sum())
        .collect()
}

/// Two rounds of four honest banks. In the second, the service refuses bank 3 for `reason` and leaves it out.
pub fn create_history_with_refusal(reason: &str) -> Fixture {
    let mut fixture = Fixture::new(&[&HONEST]);
    fixture.run_round(&HONEST, |updates| updates.truncate(3));
    edit!(fixture, Answer(answer) if (answer.round, answer.bank) == (2, 3) => answer.outcome = create_refusal(reason));
    fixture.move_events(213.25, 240.5);
    fixture
}
