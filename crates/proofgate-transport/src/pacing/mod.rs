//! Paces the streams from one server to all banks.
//!
//! Hundreds of streams start at the same moment, and their initial windows alone overflow a shallow
//! queue. TCP then loses a third of its packets: some streams stall in retransmission timeouts, and so
//! do the calls between nodes. No single connection can prevent that, so the streams share one rate
//! limit, which follows their retransmissions and is kept for the next round.

mod rate_limit;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use self::rate_limit::RateLimit;
pub(crate) use self::rate_limit::Sample;

/// A stream sends this many bytes at a time.
pub(crate) const PACING_QUANTUM_BYTES: usize = 64 * 1_024;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Unused time is saved for this long, which compensates for late timers.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// A pause of this length ends a period of load. Retransmissions from before it are ignored.
const IDLE_DURATION: Duration = Duration::from_secs(1);

/// The rate limit of one server.
pub(crate) struct Pacer(Mutex<State>);

struct State {
    limit: RateLimit,
    /// The end of the time that earlier bytes have reserved.
    reserved_until: Instant,
    sample: Sample,
    sample_start: Instant,
}

impl Pacer {
    pub fn new() -> Arc<Self> {
        let now = Instant::now();
        Arc::new(Self(Mutex::new(State {
            limit: RateLimit::default(),
            reserved_until: now,
            sample: Sample::default(),
            sample_start: now,
        })))
    }

    /// Accounts for `byte_count` sent bytes, and waits until their stream may continue.
    pub async fn pace_bytes(&self, byte_count: usize) {
        let now = Instant::now();
        let resume_at = {
            let state = &mut *self.0.lock();
            state.reserved_until = state.reserved_until.max(now - BURST_DURATION)
                + Duration::from_secs_f64(byte_count as f64 / state.limit.get_rate());
            state.reserved_until
        };
        if resume_at > now {
            sleep_until(resume_at).await;
        }
    }

    fn record_traffic(&self, traffic: Sample, now: Instant) {
        let state = &mut *self.0.lock();
        let elapsed = now.saturating_duration_since(state.sample_start);
        if elapsed >= SAMPLE_INTERVAL {
            let sample = std::mem::take(&mut state.sample);
            state.sample_start = now;
            if elapsed < IDLE_DURATION {
                state.limit.record_sample(sample, elapsed);
            } else {
                state.limit.end_load();
            }
        }
        state.sample.acknowledged_bytes += traffic.acknowledged_bytes;
        state.sample.retransmitted_bytes += traffic.retransmitted_bytes;
    }
}

/// Reports the traffic of one connection to a [`Pacer`].
pub(crate) struct TrafficReporter {
    pacer: Arc<Pacer>,
    unreported_bytes: usize,
    /// The time of the previous report, and the connection's totals until then.
    previous: Option<(Instant, Sample)>,
}

impl TrafficReporter {
    pub fn new(pacer: Arc<Pacer>) -> Self {
        Self {
            pacer,
            unreported_bytes: 0,
            previous: None,
        }
    }

    /// Reports after each quantum. `read_totals` returns all traffic of the connection so far.
    pub fn record_write(&mut self, byte_count: usize, read_totals: impl FnOnce() -> Sample) {
        self.unreported_bytes += byte_count;
        if self.unreported_bytes < PACING_QUANTUM_BYTES {
            return;
        }
        let written_bytes = std::mem::take(&mut self.unreported_bytes) as u64;
        let (now, totals) = (Instant::now(), read_totals());
        let previous = self.previous.replace((now, totals));
        let recent = previous.filter(|&(time, _)| now - time < IDLE_DURATION);
        let (_, before) = recent.unwrap_or((now, totals));
        let traffic = Sample {
            acknowledged_bytes: (totals.acknowledged_bytes)
                .saturating_sub(before.acknowledged_bytes),
            // A bank that provokes retransmissions counts for no more than its share of the traffic.
            retransmitted_bytes: (totals.retransmitted_bytes)
                .saturating_sub(before.retransmitted_bytes)
                .min(written_bytes),
        };
        self.pacer.record_traffic(traffic, now);
    }
}
