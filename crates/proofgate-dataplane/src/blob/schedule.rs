//! Which source of a download is the primary, and when another one is probed. No I/O and no clock.

use std::{collections::VecDeque, time::Duration};

use proofgate_core::{Principal, timeouts::Backoff};
use proofgate_transport::{Code, Endpoint};
use tokio::time::Instant;

use super::pace::{Pace, REPLACEMENT_FACTOR};

/// A source that has failed is retried after this time, this often.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_FAILURE_COUNT: u32 = 3;
/// A source that has declined a probe is asked again after this time.
const DECLINED_PROBE_DELAY: Duration = Duration::from_millis(250);
/// On a full link, a probe may need this long for its handshake or for a chunk.
const PROBE_STEP_DURATION: Duration = Duration::from_millis(1_500);
/// After a probe that was no better, the next waits this many times the duration of that one.
const PROBE_PAUSE_FACTOR: u32 = 2;

/// A source that is not in use.
pub(super) struct Candidate<'s> {
    pub source: &'s Endpoint,
    failure_count: u32,
    available_at: Instant,
}

/// The measurements of one probe.
pub(super) struct Probe {
    pub started_at: Instant,
    /// The rate of the primary when the probe began.
    pub initial_rate: f64,
    pub pace: Pace,
}

/// The roles of the sources.
pub(super) struct Schedule<'s> {
    candidates: VecDeque<Candidate<'s>>,
    primary: Option<(Principal, Pace)>,
    is_probe_due: bool,
    /// The probes since the latest one that completed. Each doubles the wait for the next.
    unanswered_probe_count: u32,
    /// When a probe last started or advanced.
    last_probe_at: Instant,
    /// Until then, only silence causes a probe.
    pause_end: Instant,
}

impl<'s> Schedule<'s> {
    pub fn new(sources: impl Iterator<Item = &'s Endpoint>, now: Instant) -> Self {
        let to_candidate = |source| Candidate {
            source,
            failure_count: 0,
            available_at: now,
        };
        Self {
            candidates: sources.map(to_candidate).collect(),
            primary: None,
            is_probe_due: false,
            unanswered_probe_count: 0,
            last_probe_at: now,
            pause_end: now,
        }
    }

    /// Returns the rate of the primary, or zero.
    pub fn estimate_rate(&self, now: Instant) -> f64 {
        self.primary
            .map_or(0.0, |(_, pace)| pace.estimate_rate(now))
    }

    /// Returns the rate at which another source would replace the primary.
    pub fn compute_min_rate(&self, now: Instant) -> f64 {
        let primary = self.primary.filter(|(_, pace)| !pace.is_silent(now));
        primary.map_or(0.0, |(_, pace)| {
            REPLACEMENT_FACTOR * pace.estimate_rate(now)
        })
    }

    /// Makes the source of a finished probe the primary if it is better, and returns whether it is.
    pub fn finish_probe(&mut self, source: Principal, probe: Probe, now: Instant) -> bool {
        let is_better = (self.primary)
            .is_none_or(|(_, primary)| probe.pace.is_faster(&primary, probe.initial_rate, now));
        self.unanswered_probe_count = 0;
        if is_better {
            self.primary = Some((source, probe.pace.restart(now)));
        } else {
            self.pause_end = now + (now - probe.started_at) * PROBE_PAUSE_FACTOR;
        }
        is_better
    }

    /// Puts a source at the end of the queue, unless it has failed too often. One that has declined
    /// a probe is asked again first, which needs no handshake.
    pub fn return_candidate(
        &mut self,
        mut candidate: Candidate<'s>,
        error: Option<Code>,
        now: Instant,
    ) {
        self.primary
            .take_if(|(primary, _)| *primary == candidate.source.principal);
        if error == Some(Code::Aborted)
            && self.primary.is_some_and(|(_, pace)| !pace.is_silent(now))
        {
            (self.unanswered_probe_count, self.pause_end) = (0, now + DECLINED_PROBE_DELAY);
            return self.candidates.push_front(candidate);
        }
        if error.is_some() {
            candidate.failure_count += 1;
            candidate.available_at = now + RETRY_DELAY;
            self.is_probe_due = true;
        }
        if candidate.failure_count < MAX_FAILURE_COUNT {
            self.candidates.push_back(candidate);
        }
    }

    /// Returns the pace of `source` if it is the primary.
    pub fn get_pace(&mut self, source: Principal) -> Option<&mut Pace> {
        let (primary, pace) = self.primary.as_mut()?;
        (*primary == source).then_some(pace)
    }

    pub fn record_probe_progress(&mut self, now: Instant) {
        (self.last_probe_at, self.pause_end) = (now, now + PROBE_STEP_DURATION);
    }

    /// Returns whether another attempt should start.
    pub fn request_probe(&mut self, remaining_bytes: usize, now: Instant) -> bool {
        self.is_probe_due = self.primary.is_none_or(|(_, pace)| {
            let wait = Backoff::new(pace.wait, pace.wait * 32)
                .compute_delay(self.unanswered_probe_count.saturating_sub(1));
            now >= self.last_probe_at + wait
                && (pace.is_silent(now)
                    || (now >= self.pause_end && pace.is_slow(remaining_bytes, now)))
        });
        self.is_probe_due
    }

    /// Returns the next source, as the primary if there is none, or else for a probe that is due.
    pub fn take_candidate(
        &mut self,
        is_adversary: impl Fn(Principal) -> bool,
        start_pace: impl Fn(&Endpoint) -> Pace,
        now: Instant,
    ) -> Option<Candidate<'s>> {
        if !std::mem::take(&mut self.is_probe_due) && self.primary.is_some() {
            return None;
        }
        self.candidates
            .retain(|candidate| !is_adversary(candidate.source.principal));
        let index = self
            .candidates
            .iter()
            .position(|candidate| candidate.available_at <= now)?;
        let candidate = self.candidates.remove(index)?;
        match self.primary {
            None => self.primary = Some((candidate.source.principal, start_pace(candidate.source))),
            Some(_) => {
                self.unanswered_probe_count += 1;
                self.record_probe_progress(now);
            }
        }
        Some(candidate)
    }
}
