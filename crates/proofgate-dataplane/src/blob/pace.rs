//! Decides from the progress of a stream when to probe another source, and whether that one is better.
//! No I/O and no clock.
//!
//! A receiver cannot see whether its own link or the source limits a stream. So it asks a second
//! source for other chunks, which wastes nothing, and moves only if that source is much faster than
//! the first was when it had the link to itself.

use std::time::Duration;

use tokio::time::Instant;

use super::BLOB_CHUNK_BYTES;

/// A stream is judged after this time, or after `WAIT_ROUND_TRIPS`: a handshake takes three.
const MIN_WAIT: Duration = Duration::from_millis(300);
const WAIT_ROUND_TRIPS: u32 = 4;
/// A lost packet stops a stream for a retransmission timeout, and moving then would discard all that
/// has arrived behind it. So a stream that has begun may be silent for this many waits.
const RETRANSMISSION_WAIT_COUNT: u32 = 2;
/// A stream is silent once it has missed this many chunks at its average rate.
const SILENT_CHUNK_COUNT: f64 = 4.0;
/// A stream is slow if it will take this long in all, and `MIN_REMAINING_SECONDS` from now.
const SLOW_SECONDS: f64 = 2.0;
const MIN_REMAINING_SECONDS: f64 = 0.6;
/// A probe must be this many times as fast, because it gains from the burst with which a stream starts.
pub(super) const REPLACEMENT_FACTOR: f64 = 2.0;

/// The progress of one stream.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// When the stream was requested, or later when its response arrived.
    started_at: Instant,
    updated_at: Instant,
    byte_count: usize,
    /// The time that a healthy stream may need for any step.
    pub wait: Duration,
}

impl Pace {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        Self {
            started_at: now,
            updated_at: now,
            byte_count: 0,
            wait: MIN_WAIT.max(round_trip * WAIT_ROUND_TRIPS),
        }
    }

    /// Returns the pace of a new stream from the same source.
    pub fn restart(self, now: Instant) -> Self {
        Self {
            wait: self.wait,
            ..Self::new(now, Duration::ZERO)
        }
    }

    pub fn record_bytes(&mut self, byte_count: usize, now: Instant) {
        self.byte_count += byte_count;
        self.updated_at = now;
    }

    /// Returns the average rate in bytes per second, or less if the stream has fallen silent.
    pub fn estimate_rate(&self, now: Instant) -> f64 {
        let silence = (now - self.updated_at).as_secs_f64();
        let average = self.byte_count as f64 / (now - self.started_at).as_secs_f64().max(1e-6);
        average.min(SILENT_CHUNK_COUNT * BLOB_CHUNK_BYTES as f64 / silence)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        let silence = now - self.updated_at;
        let missed_bytes = self.estimate_rate(self.updated_at) * silence.as_secs_f64();
        // Less than a chunk shows no rate.
        if self.byte_count < BLOB_CHUNK_BYTES {
            return silence >= self.wait;
        }
        silence >= self.wait * RETRANSMISSION_WAIT_COUNT
            && missed_bytes >= SILENT_CHUNK_COUNT * BLOB_CHUNK_BYTES as f64
    }

    pub fn is_slow(&self, remaining_bytes: usize, now: Instant) -> bool {
        let (elapsed, remaining_seconds) = (
            now - self.started_at,
            remaining_bytes as f64 / self.estimate_rate(now),
        );
        // Until then, TCP may be in slow start.
        elapsed >= 2 * self.wait
            && remaining_seconds >= MIN_REMAINING_SECONDS.max(SLOW_SECONDS - elapsed.as_secs_f64())
    }

    /// Returns whether this finished probe is better than `primary`, whose rate was `initial_rate`
    /// when the probe began.
    pub fn is_faster(&self, primary: &Self, initial_rate: f64, now: Instant) -> bool {
        primary.is_silent(now)
            || self.estimate_rate(now)
                > REPLACEMENT_FACTOR * initial_rate.max(primary.estimate_rate(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: usize = 1_000_000;

    /// Returns the pace of a stream that has delivered whole chunks at `rate` from `start` for `seconds`.
    fn receive(start: Instant, rate: f64, seconds: f64) -> Pace {
        let mut pace = Pace::new(start, Duration::from_millis(20));
        let interval = Duration::from_secs_f64(BLOB_CHUNK_BYTES as f64 / rate);
        for index in 1..=(seconds / interval.as_secs_f64()) as u32 {
            pace.record_bytes(BLOB_CHUNK_BYTES, start + interval * index);
        }
        pace
    }

    #[test]
    fn silence_is_relative_to_the_rate_and_to_the_round_trip() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs_f64(seconds);
        assert!(!receive(start, 5e6, 1.0).is_silent(at(1.5)));
        assert!(receive(start, 5e6, 1.0).is_silent(at(1.7)));
        assert!(!receive(start, 125e3, 2.0).is_silent(at(3.0)));
        assert!(receive(start, 125e3, 2.0).is_silent(at(4.0)));
        let distant = Pace::new(start, Duration::from_millis(250));
        assert!(!distant.is_silent(at(0.9)) && distant.is_silent(at(1.0)));
    }

    #[test]
    fn only_a_stream_that_is_far_from_its_end_is_slow() {
        let start = Instant::now();
        let (pace, now) = (receive(start, 2.5e6, 1.0), start + Duration::from_secs(1));
        assert!(!pace.is_slow(2 * MEGABYTE, now) && pace.is_slow(3 * MEGABYTE, now));
    }

    #[test]
    fn a_probe_on_a_full_link_does_not_win() {
        let start = Instant::now();
        let (probe_start, now) = (
            start + Duration::from_secs(4),
            start + Duration::from_secs(8),
        );
        let primary = receive(start, 125e3, 8.0);
        for (probe_rate, expected) in [(125e3, false), (1e6, true)] {
            let probe = receive(probe_start, probe_rate, 4.0);
            assert_eq!(probe.is_faster(&primary, 125e3, now), expected);
        }
    }
}
