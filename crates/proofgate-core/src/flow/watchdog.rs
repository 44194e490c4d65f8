//! Judges the call of an upload from its node's statuses: it is healthy while they show progress or a wait.
//!
//! A status shows only that the node is alive and that its packets reach the bank. So bytes count as progress only
//! at a rate that has a chance to complete the body within its window.

use std::time::{Duration, Instant};

use crate::timeouts::{AdaptiveTimeout, Backoff, STALL_TIMEOUT, compute_window_at_rate};

/// A path is slow after this long below the needed rate, so neither slow start nor one lost packet decides it.
/// The time doubles from the third path on, since the bank's own link is then the likely cause.
const SAMPLE_DURATIONS: Backoff = Backoff::new(STALL_TIMEOUT.saturating_mul(3), Duration::MAX);
/// A sample also lasts for this fraction of the remaining time, since a short one predicts little on a congested link.
const SAMPLE_DURATION_DIVISOR: u32 = 5;
/// A bank's share of a shared link varies, so a path is slow only if this multiple of its rate is too low.
const RATE_HEADROOM: f64 = 2.0;

/// The part of a body that a node has.
#[derive(Clone, Copy, Debug)]
pub struct HeldBytes {
    /// The bytes that have arrived.
    pub received: u64,
    /// The bytes that it has forwarded to its partners.
    pub written: u64,
    /// Whether it waits for bytes that the bank has sent.
    pub is_awaiting_bank: bool,
}

/// What the round has announced about its wait for bodies.
#[derive(Clone, Copy, Debug)]
pub struct UploadTerms {
    /// The deadline for headers.
    pub deadline: Instant,
    /// The bytes per second for which the body window is long enough.
    pub min_upload_rate: u32,
    /// The time after the deadline by which an upload that outlasts the window must be able to finish.
    pub upload_limit: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum CallHealth {
    /// The node has granted no credit yet.
    Waiting,
    Progressing,
    /// The body would miss its window on this path, and perhaps the upload limit too.
    Slow {
        misses_limit: bool,
    },
    /// Statuses arrive, and no byte reaches the node.
    Blocked,
    /// No status arrives.
    Stalled,
}

/// Watches the call to one node, over all its connections.
pub(super) struct Watchdog {
    body_length: u64,
    /// Late statuses lengthen it, so a busy node is not taken for a dead one.
    timeout: AdaptiveTimeout,
    stalls_at: Instant,
    /// The latest status on the current connection, and the bytes that it confirmed.
    latest: Option<(Instant, Option<u64>)>,
    /// The body window does not run while the node keeps the call waiting.
    waited_until: Option<Instant>,
    /// The bytes that have arrived since the rate was last sufficient, and the time for which the node awaited them.
    sample: (u64, Duration),
    min_sample_duration: Duration,
    health: CallHealth,
}

impl Watchdog {
    /// The upload has left `slow_path_count` paths so far.
    pub fn new(
        body_length: u64,
        min_timeout: Duration,
        slow_path_count: u32,
        now: Instant,
    ) -> Self {
        Self {
            body_length,
            timeout: AdaptiveTimeout::new(min_timeout),
            stalls_at: now + min_timeout,
            latest: None,
            waited_until: None,
            sample: Default::default(),
            min_sample_duration: SAMPLE_DURATIONS.compute_delay(slow_path_count.saturating_sub(1)),
            health: CallHealth::Waiting,
        }
    }

    pub fn get_health(&self, now: Instant) -> CallHealth {
        match now < self.stalls_at {
            true => self.health,
            false => CallHealth::Stalled,
        }
    }

    pub fn get_stall_time(&self) -> Instant {
        self.stalls_at
    }

    fn get_timeout(&self, now: Instant) -> Duration {
        self.timeout.get_timeout(now)
    }

    /// A node that was answering gets one attempt to reconnect.
    pub fn record_disconnection(&mut self, now: Instant) {
        if self.latest.take().is_none() {
            self.stalls_at = self.stalls_at.min(now);
        }
    }

    /// Records that the call waits in its node's queue, and gets no status for `duration`.
    pub fn record_wait(&mut self, duration: Duration, now: Instant) {
        self.record_status(None, None, now);
        self.stalls_at += duration;
        self.latest = Some((now + duration, None));
    }

    pub fn record_status(
        &mut self,
        held_bytes: Option<HeldBytes>,
        terms: Option<UploadTerms>,
        now: Instant,
    ) {
        let previous = self.latest.replace((now, held_bytes.map(|it| it.received)));
        let elapsed = previous.map_or(Duration::ZERO, |it| now.saturating_duration_since(it.0));
        // An outage stops the statuses too, and is no evidence of a slow path.
        let is_continuous = now < self.stalls_at;
        if !is_continuous {
            (self.sample, self.health) = (Default::default(), CallHealth::Waiting);
        }
        self.timeout.record_delay(elapsed, now);
        self.stalls_at = now + self.get_timeout(now);
        let Some(held_bytes) = held_bytes else {
            (self.waited_until, self.health) = (Some(now), CallHealth::Waiting);
            return;
        };
        if self.health == CallHealth::Waiting {
            self.health = CallHealth::Progressing;
        }
        if let (Some((_, Some(previous_bytes))), Some(terms), true) =
            (previous, terms, is_continuous)
        {
            self.sample.0 += held_bytes.received.saturating_sub(previous_bytes);
            // The time in which the node or the bank is the slow side says nothing about the path.
            self.sample.1 += elapsed * u32::from(held_bytes.is_awaiting_bank);
            self.check_rate(
                self.body_length.saturating_sub(held_bytes.received),
                terms,
                now,
            );
        }
    }

    fn check_rate(&mut self, remaining_bytes: u64, terms: UploadTerms, now: Instant) {
        let start = (terms.deadline).max(self.waited_until.unwrap_or(terms.deadline));
        let get_remaining_time = |limit| (start + limit).saturating_duration_since(now);
        let (byte_count, duration) = self.sample;
        let rate = byte_count as f64 * RATE_HEADROOM / duration.as_secs_f64();
        let misses = |time: Duration| rate * time.as_secs_f64() < remaining_bytes as f64;
        let window = compute_window_at_rate(terms.min_upload_rate, self.body_length as usize);
        let remaining_time = get_remaining_time(window);
        if duration.is_zero() && byte_count == 0 {
            return;
        } else if rate >= f64::from(terms.min_upload_rate) || !misses(remaining_time) {
            self.health = CallHealth::Progressing;
        } else if duration
            < self
                .min_sample_duration
                .max(remaining_time / SAMPLE_DURATION_DIVISOR)
        {
            return;
        } else if byte_count == 0 {
            self.health = CallHealth::Blocked;
        } else {
            let misses_limit = misses(get_remaining_time(terms.upload_limit));
            self.health = CallHealth::Slow { misses_limit };
        }
        self.sample = Default::default();
    }
}
