//! The events of a history, grouped by round and by submission.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    attempt::{Attempt, Timed},
    availability::Availability,
    timeliness::Timeline,
    *,
};

pub(crate) struct History<'a> {
    pub run: &'a Run,
    /// All events, sorted by time. So is every list below.
    pub events: Vec<&'a Event>,
    pub rounds: BTreeMap<u64, Round<'a>>,
    pub availability: Availability,
    pub end_s: f64,
}

#[derive(Default)]
pub(crate) struct Round<'a> {
    pub number: u64,
    pub announcements: Vec<Timed<'a, Announcement>>,
    pub certificates: Vec<Timed<'a, Certificate>>,
    pub model_reads: Vec<Timed<'a, ModelRead>>,
    pub banks: BTreeMap<u32, Vec<Attempt<'a>>>,
    /// The earliest recorded scheduled deadline.
    pub deadline_s: f64,
    pub extension_s: f64,
    /// When an operator first ordered its abort.
    pub abort_order_s: Option<f64>,
    /// Whether every possible outcome of the unanswered submissions was compared with the published model.
    pub is_search_complete: bool,
    pub resources: Vec<&'a Resources>,
    pub traffic: Vec<&'a Traffic>,
    pub body_bytes: Vec<Timed<'a, BodyBytes>>,
    /// When missing bodies last expired.
    pub expiry_s: Option<f64>,
}

/// Why events are no history of a single run.
#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("the history has no run event")]
    NoRun,
    #[error("the history has version {0}, expected {HISTORY_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the history has run events that differ")]
    DifferentRuns,
    #[error("round {round}: {attempt} is recorded with two updates")]
    TwoUpdates { round: u64, attempt: String },
    #[error("round {round}: the answer to bank {bank} names the unrecorded submission {id:?}")]
    UnknownSubmission { round: u64, bank: u32, id: String },
}

impl<'a> History<'a> {
    /// Groups `events`. Fails if they are no history of a single run in a supported version.
    pub fn new(events: &'a [Event]) -> Result<Self, HistoryError> {
        let mut events: Vec<&Event> = events.iter().collect();
        events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        let run = find_run(&events)?;
        let mut rounds = BTreeMap::new();
        let mut answers = Vec::new();
        let mut outages = BTreeMap::<_, Vec<_>>::new();
        for &Event { time_s, ref kind } in events.iter().copied() {
            match kind {
                EventKind::Announcement(event) => get_round(&mut rounds, event.round)
                    .announcements
                    .push((time_s, event)),
                EventKind::Certificate(event) => get_round(&mut rounds, event.round)
                    .certificates
                    .push((time_s, event)),
                EventKind::ModelRead(event) => get_round(&mut rounds, event.round)
                    .model_reads
                    .push((time_s, event)),
                EventKind::Resources(event) => {
                    get_round(&mut rounds, event.round).resources.push(event)
                }
                EventKind::Traffic(event) => {
                    get_round(&mut rounds, event.round).traffic.push(event)
                }
                EventKind::BodyBytes(event) => get_round(&mut rounds, event.round)
                    .body_bytes
                    .push((time_s, event)),
                EventKind::BodyExpiry(event) => {
                    get_round(&mut rounds, event.round).expiry_s = Some(time_s)
                }
                EventKind::Submission(event) => {
                    get_round(&mut rounds, event.round).add_submission(time_s, event)?
                }
                EventKind::Answer(event) => answers.push((time_s, event)),
                EventKind::BankOutage(event) => {
                    outages.entry(event.bank).or_default().push((time_s, event))
                }
                EventKind::AbortOrder(event) => {
                    (get_round(&mut rounds, event.round).abort_order_s).get_or_insert(time_s);
                }
                EventKind::Extension(event) => {
                    let round = get_round(&mut rounds, event.round);
                    round.extension_s = round.extension_s.max(event.extension_s);
                }
                _ => {}
            }
        }
        for (time_s, answer) in answers {
            get_round(&mut rounds, answer.round).add_answer(time_s, answer)?;
        }
        let availability = Availability::new(run, &events);
        for round in rounds.values_mut() {
            let deadlines = round
                .announcements
                .iter()
                .map(|(_, announcement)| announcement.deadline_s);
            round.deadline_s = deadlines.reduce(f64::min).unwrap_or(f64::NAN);
            let timeline = Timeline {
                opening_s: (round.announcements.first()).map_or(f64::NAN, |(time_s, _)| *time_s),
                deadline_s: round.deadline_s,
                tolerances: &run.tolerances,
            };
            for attempt in round.banks.values_mut().flatten() {
                let answer_s = attempt.get_answer_time().unwrap_or(f64::INFINITY);
                attempt.outages = (outages.get(&attempt.submission.bank).into_iter().flatten())
                    .filter(|(end_s, outage)| {
                        timeline.opening_s < *end_s && outage.start_s < answer_s
                    })
                    .copied()
                    .collect();
                attempt.is_on_time = timeline.is_on_time(attempt);
            }
        }
        // Scans and resource measurements may be recorded long after the banks have stopped waiting.
        let is_measurement =
            |event: &Event| matches!(event.kind, EventKind::Scan(_) | EventKind::Resources(_));
        let end_s = events
            .iter()
            .rfind(|event| !is_measurement(event))
            .map_or(0.0, |event| event.time_s);
        Ok(Self {
            run,
            events,
            rounds,
            availability,
            end_s,
        })
    }

    /// Whether the bank could reach no working coordinator at some time from the opening of `round` to its first answer.
    pub fn is_bank_isolated(&self, round: &Round, attempt: &Attempt) -> bool {
        let opening_s = round.announcements.first().map(|(time_s, _)| *time_s);
        self.availability.has_bank_isolation(
            opening_s.unwrap_or(attempt.sent_s),
            attempt.get_answer_time().unwrap_or(self.end_s),
        )
    }

    /// Whether the history ends in an outage, or before the recovery from one.
    pub fn is_stalled(&self) -> bool {
        self.availability.has_outage(self.end_s, self.end_s)
    }
}

fn find_run<'a>(events: &[&'a Event]) -> Result<&'a Run, HistoryError> {
    let mut runs = events.iter().filter_map(|event| match &event.kind {
        EventKind::Run(run) => Some(&**run),
        _ => None,
    });
    let run = runs.next().ok_or(HistoryError::NoRun)?;
    if run.version != HISTORY_VERSION {
        Err(HistoryError::UnsupportedVersion(run.version))
    } else if runs.any(|other| other != run) {
        Err(HistoryError::DifferentRuns)
    } else {
        Ok(run)
    }
}

fn get_round<'a, 'b>(rounds: &'b mut BTreeMap<u64, Round<'a>>, number: u64) -> &'b mut Round<'a> {
    rounds.entry(number).or_insert_with(|| Round {
        number,
        ..Round::default()
    })
}

impl<'a> Round<'a> {
    fn add_submission(
        &mut self,
        sent_s: f64,
        submission: &'a Submission,
    ) -> Result<(), HistoryError> {
        let attempts = self.banks.entry(submission.bank).or_default();
        match attempts
            .iter()
            .find(|attempt| attempt.submission.id == submission.id)
        {
            None => attempts.push(Attempt {
                submission,
                sent_s,
                receipts: Vec::new(),
                refusals: Vec::new(),
                outages: Vec::new(),
                is_on_time: false,
                is_out_of_bounds: false,
                is_inferred: false,
            }),
            Some(first) if first.submission.update == submission.update => {}
            Some(first) => {
                return Err(HistoryError::TwoUpdates {
                    round: self.number,
                    attempt: first.to_string(),
                });
            }
        }
        Ok(())
    }

    fn add_answer(&mut self, time_s: f64, answer: &'a Answer) -> Result<(), HistoryError> {
        let Answer {
            round,
            bank,
            id,
            outcome,
        } = answer;
        let attempt = (self.banks.get_mut(bank).into_iter().flatten())
            .find(|attempt| attempt.submission.id == *id)
            .ok_or_else(|| HistoryError::UnknownSubmission {
                round: *round,
                bank: *bank,
                id: id.clone(),
            })?;
        match outcome {
            Outcome::Accepted { signers } => attempt.receipts.push((time_s, signers)),
            Outcome::Refused { reason } => attempt.refusals.push((time_s, reason)),
        }
        Ok(())
    }

    pub fn iter_attempts(&self) -> impl Iterator<Item = &Attempt<'a>> {
        self.banks.values().flatten()
    }

    pub fn get_parameters(&self) -> Option<&'a RoundParameters> {
        self.announcements
            .first()
            .map(|(_, announcement)| &announcement.parameters)
    }

    pub fn get_certificate(&self) -> Option<&'a Certificate> {
        self.certificates
            .first()
            .map(|(_, certificate)| *certificate)
    }

    /// The earliest time at which a recorder knew the round's result.
    pub fn get_certified_time(&self) -> Option<f64> {
        let certified_s = self.certificates.first()?.0;
        Some(
            self.model_reads
                .first()
                .map_or(certified_s, |(read_s, _)| read_s.min(certified_s)),
        )
    }

    pub fn get_outcome(&self) -> RoundOutcome {
        match self
            .get_certificate()
            .map(|certificate| certificate.abort_reason)
        {
            None => RoundOutcome::Stalled,
            Some(None) => RoundOutcome::Published,
            Some(Some(_)) => RoundOutcome::Aborted,
        }
    }

    /// The banks in the aggregate, if a certificate event lists them.
    pub fn get_participants(&self) -> Option<&'a [u32]> {
        self.certificates
            .iter()
            .find_map(|(_, certificate)| certificate.participants.as_deref())
    }

    /// The size of the aggregate, if a certificate event states it.
    pub fn get_participant_count(&self) -> Option<usize> {
        let stated_count = self
            .certificates
            .iter()
            .find_map(|(_, certificate)| certificate.participant_count);
        stated_count.or(self.get_participants().map(<[u32]>::len))
    }

    /// The submissions that the service accepted: the receipted and inferred ones, and for a listed participant without a receipt,
    /// its first submission that was not refused.
    pub fn find_accepted(&self) -> Vec<&Attempt<'a>> {
        let mut accepted: Vec<_> = self
            .iter_attempts()
            .filter(|attempt| attempt.is_known_accepted())
            .collect();
        let participants: BTreeSet<_> = self.get_participants().into_iter().flatten().collect();
        for attempts in participants
            .into_iter()
            .filter_map(|bank| self.banks.get(bank))
        {
            if !attempts.iter().any(Attempt::is_known_accepted) {
                accepted.extend(attempts.iter().find(|attempt| attempt.refusals.is_empty()));
            }
        }
        accepted
    }

    /// The accepted submissions of a published round, without those of banks that the participant list omits.
    pub fn find_aggregated(&self) -> Vec<&Attempt<'a>> {
        let participants: Option<BTreeSet<_>> =
            self.get_participants().map(|banks| banks.iter().collect());
        let is_published = self.get_outcome() == RoundOutcome::Published;
        let mut aggregated = self.find_accepted();
        aggregated.retain(|attempt| {
            is_published
                && participants
                    .as_ref()
                    .is_none_or(|banks| banks.contains(&attempt.submission.bank))
        });
        aggregated
    }

    /// Lists, for each bank that has some, the submissions that may have been accepted although they have no answer.
    pub fn list_undecided(&self) -> Vec<Vec<&Attempt<'a>>> {
        let is_undecided = |attempt: &&Attempt| attempt.is_unanswered() && attempt.is_acceptable();
        (self.banks.values())
            .filter(|attempts| !attempts.iter().any(Attempt::has_receipt))
            .map(|attempts| Vec::from_iter(attempts.iter().filter(is_undecided)))
            .filter(|attempts| !attempts.is_empty())
            .collect()
    }

    /// Whether the history determines the accepted set, although answers may be missing.
    pub fn is_accepted_set_known(&self) -> bool {
        let largest_count = self.list_undecided().iter().map(Vec::len).max();
        self.is_search_complete
            || largest_count.unwrap_or(0) <= usize::from(self.get_participants().is_some())
            || self.get_participant_count()
                == Some(
                    self.iter_attempts()
                        .filter(|attempt| attempt.has_receipt())
                        .count(),
                )
    }
}

impl Attempt<'_> {
    pub fn has_receipt(&self) -> bool {
        !self.receipts.is_empty()
    }

    fn is_known_accepted(&self) -> bool {
        self.has_receipt() || self.is_inferred
    }

    pub fn get_answer_time(&self) -> Option<f64> {
        let first_times = [
            self.receipts.first().map(|receipt| receipt.0),
            self.refusals.first().map(|refusal| refusal.0),
        ];
        first_times.into_iter().flatten().reduce(f64::min)
    }

    pub fn is_unanswered(&self) -> bool {
        self.submission.behavior != Behavior::CommitOnly && self.get_answer_time().is_none()
    }

    pub fn get_link_transit_s(&self) -> f64 {
        self.submission
            .link
            .map_or(0.0, |link| link.header_transit_s)
    }

    pub fn is_link_too_slow(&self) -> bool {
        self.submission.link.is_some_and(|link| link.is_too_slow)
    }

    pub fn is_honest(&self) -> bool {
        self.submission.behavior.is_honest() && !self.is_out_of_bounds
    }

    pub fn is_entitled(&self) -> bool {
        self.submission.behavior.is_entitled() && !self.is_out_of_bounds
    }

    /// How much earlier the bank would have sent, had it learned of the round and got its model at once.
    pub fn get_service_delay_s(&self, deadline_s: f64) -> f64 {
        // The bank's own outage may have caused the wait.
        (self.submission.service_delay)
            .filter(|_| self.outages.is_empty())
            .map_or(0.0, |it| {
                it.wait_s + (it.known_deadline_s - deadline_s).max(0.0)
            })
    }

    pub fn is_acceptable(&self) -> bool {
        self.submission.behavior.is_acceptable() && !self.is_out_of_bounds
    }
}

impl std::fmt::Display for Attempt<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Submission {
            bank, id, behavior, ..
        } = self.submission;
        write!(formatter, "submission {id:?} of bank {bank} ({behavior:?})")
    }
}
