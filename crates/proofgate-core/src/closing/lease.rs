//! The lease of one missing body. The round waits for the body while its lease has time left.
//!
//! ```text
//! silence  restarts with every byte or poll, and ends the lease at the silence limit
//! age      counts from the deadline, and ends the lease at the body window
//! grace    restarts with bytes at a rate that finishes by the upload limit, and keeps the lease past the window
//! ```

use std::time::Duration;

use super::{BankPoll, NodeHealth, UploadProgress, shared_outage::LastByte};
use crate::{
    Body, Principal,
    state::Round,
    timeouts::{
        BASE_BODY_WINDOW, DEFAULT_SILENCE_LIMIT, MIN_SILENCE_TIMEOUT, NODE_LOST_TIMEOUT,
        STALL_TIMEOUT, Timeouts, compute_lost_body_timeout, compute_silence_wait,
        compute_upload_limit,
    },
};

/// An upload that moves may send its body again. Further bytes do not count as progress.
const MAX_COUNTED_BODIES: u64 = 3;

/// The limits of every lease of a round.
pub(super) struct LeaseTerms {
    pub body_length: u64,
    window: Duration,
    upload_limit: Duration,
    lost_body_timeout: Duration,
    silence_timeout: Option<Duration>,
    silence_wait: Duration,
    timeouts: Timeouts,
}

/// The state of the service during one tick, which decides what a lease is charged.
#[derive(Clone, Copy, Default)]
pub(super) struct Charge {
    /// The length of the tick.
    pub elapsed: Duration,
    /// Whether a bank that is up would have been heard.
    pub counts_as_silence: bool,
    /// Whether the deadline has passed, and bodies could arrive at their own rate.
    pub counts_as_age: bool,
}

#[derive(Default)]
pub(super) struct Lease {
    silence: Duration,
    age: Duration,
    grace: Duration,
    /// Whether the service had the body and lost it. Its holders may return, so the bank's silence does not count.
    pub is_lost: bool,
    /// Whether its upload is one of several that fell silent together. Its silence does not count either.
    pub is_in_shared_outage: bool,
    pub last_byte: Option<LastByte>,
    /// The longest round trip that its bank has reported.
    round_trip: Option<Duration>,
    /// The open uploads, by node.
    uploads: Vec<(Principal, UploadProgress)>,
    counted_bytes: u64,
    /// The bytes and the duration of the current sample of the rate.
    sample: (u64, Duration),
    /// The bytes per second of the latest sample.
    rate: Option<u64>,
}

fn to_duration(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

impl LeaseTerms {
    pub fn new(round: &Round, timeouts: Timeouts) -> Self {
        let window = Duration::from_millis(round.clock.get_body_window_ms());
        Self {
            body_length: Body::get_length(&round.to_context().parameters) as u64,
            window,
            upload_limit: compute_upload_limit(&round.settings, window),
            lost_body_timeout: compute_lost_body_timeout(&round.settings, window),
            silence_timeout: round.settings.silence_timeout,
            silence_wait: compute_silence_wait(&round.settings, window),
            timeouts,
        }
    }
}

impl Lease {
    /// Returns the silence that ends the lease, and the part of it that must follow the deadline.
    fn get_silence_limits(&self, terms: &LeaseTerms) -> (Duration, Duration) {
        let timeout = terms.silence_timeout.unwrap_or(MIN_SILENCE_TIMEOUT);
        let round_trip = self.round_trip.unwrap_or(Duration::MAX);
        let reconnection = (terms.timeouts).compute_reconnect_timeout(timeout, round_trip);
        match terms.silence_timeout {
            Some(_) => (STALL_TIMEOUT + reconnection, reconnection),
            None => (DEFAULT_SILENCE_LIMIT + reconnection, terms.silence_wait),
        }
    }

    /// Returns the time for which the body is still awaited, if nothing more is heard of it.
    pub fn get_remaining_time(&self, terms: &LeaseTerms) -> Duration {
        let until = |limit: Duration| limit.saturating_sub(self.age);
        let time = until(terms.window).max(until(terms.upload_limit).min(self.grace));
        if self.is_lost {
            time.max(until(terms.lost_body_timeout))
        } else if self.is_in_shared_outage {
            time
        } else {
            time.min(
                self.get_silence_limits(terms)
                    .0
                    .saturating_sub(self.silence),
            )
        }
    }

    /// Charges one tick.
    pub fn advance(&mut self, charge: Charge) {
        let age = charge.elapsed * u32::from(charge.counts_as_age);
        self.silence += charge.elapsed * u32::from(charge.counts_as_silence);
        (self.age, self.grace) = (self.age + age, self.grace.saturating_sub(age));
        if let Some(last_byte) = &mut self.last_byte {
            last_byte.age += charge.elapsed;
        }
    }

    /// Leaves a silent bank its time after the deadline, which has not yet passed.
    pub fn limit_silence(&mut self, terms: &LeaseTerms) {
        let (limit, after_deadline) = self.get_silence_limits(terms);
        self.silence = self.silence.min(limit - after_deadline);
    }

    /// Restarts the silence after an outage, and the window too if `restarts_window`.
    pub fn renew(&mut self, restarts_window: bool) {
        self.silence = Duration::ZERO;
        self.age *= u32::from(!restarts_window);
    }

    /// Restarts the window after the failure of a node, and excuses the time in which that went undetected.
    pub fn excuse_failure(&mut self) {
        self.silence = self.silence.saturating_sub(NODE_LOST_TIMEOUT);
        self.age = Duration::ZERO;
    }

    pub fn record_poll(&mut self, node: &NodeHealth, poll: &BankPoll) {
        self.round_trip = self.round_trip.max(poll.round_trip_ms.map(to_duration));
        self.silence = self.silence.min(to_duration(poll.age_ms) + node.silence);
    }

    /// Records an upload that has closed at `node`, which an earlier leader may have been the only one to see.
    pub fn record_closed_upload(&mut self, node: &NodeHealth, idle_ms: u32) {
        let age = to_duration(idle_ms) + node.silence;
        if (self.last_byte).is_none_or(|known| age + STALL_TIMEOUT < known.age) {
            self.last_byte = Some(LastByte::new(node, age));
        }
    }

    /// Records the `uploads` that are open after a tick of length `elapsed`.
    pub fn record_uploads(
        &mut self,
        uploads: &[(&NodeHealth, UploadProgress)],
        elapsed: Duration,
        terms: &LeaseTerms,
    ) {
        let mut added_bytes = 0;
        for &(node, upload) in uploads {
            let age = to_duration(upload.idle_ms) + node.silence;
            self.silence = self.silence.min(age);
            let previous = self.uploads.iter().find(|it| it.0 == node.node);
            let previous_bytes = previous.map(|it| it.1.received_bytes);
            if upload.is_blocked || previous_bytes != Some(upload.received_bytes) {
                self.last_byte = Some(LastByte::new(node, age));
            }
            let byte_count = previous_bytes.map(|it| upload.received_bytes.saturating_sub(it));
            added_bytes = added_bytes.max(byte_count.unwrap_or(0));
        }
        self.uploads = Vec::from_iter(uploads.iter().map(|&(node, upload)| (node.node, upload)));
        added_bytes = added_bytes.min(terms.body_length * MAX_COUNTED_BODIES - self.counted_bytes);
        self.counted_bytes += added_bytes;
        self.sample = (self.sample.0 + added_bytes, self.sample.1 + elapsed);
        let rate = self.sample.0 as f64 / self.sample.1.max(STALL_TIMEOUT).as_secs_f64();
        if self.sample.1 >= STALL_TIMEOUT {
            (self.rate, self.sample) = (Some(rate as u64), Default::default());
        }
        let received_bytes = self.find_furthest().map_or(0, |it| it.1.received_bytes);
        let reachable_bytes = rate * terms.upload_limit.saturating_sub(self.age).as_secs_f64();
        if added_bytes > 0 && received_bytes as f64 + reachable_bytes >= terms.body_length as f64 {
            self.grace = BASE_BODY_WINDOW;
        }
    }

    /// Returns the open upload that has most of the body, and its node.
    pub fn find_furthest(&self) -> Option<(Principal, UploadProgress)> {
        (self.uploads.iter().copied()).max_by_key(|(_, upload)| upload.received_bytes)
    }

    /// Returns the bytes per second of the latest sample.
    pub fn get_rate(&self) -> Option<u64> {
        self.rate
    }
}
