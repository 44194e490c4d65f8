//! The rate limit of one direction of a link, which its connections share.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(super) const MAX_CHUNK_BYTES: usize = 128 * 1_024;
const MIN_CHUNK_BYTES: usize = 1_500;
/// Connections take turns in chunks of this duration.
const CHUNK_DURATION_S: f64 = 0.005;
/// An idle link saves this much of its capacity, which compensates for late timers.
const BURST_DURATION: Duration = Duration::from_millis(4);

/// Unlimited by default.
#[derive(Default)]
pub(super) struct RateLimiter(Mutex<Option<Limit>>);

struct Limit {
    bytes_per_second: f64,
    idle_at: Instant,
}

impl RateLimiter {
    pub fn set_rate(&self, mbit_s: Option<f64>) {
        *self.0.lock() = mbit_s.map(|mbit_s| Limit {
            bytes_per_second: mbit_s * 1e6 / 8.0,
            idle_at: Instant::now(),
        });
    }

    pub fn get_chunk_bytes(&self) -> usize {
        self.0.lock().as_ref().map_or(MAX_CHUNK_BYTES, |limit| {
            ((limit.bytes_per_second * CHUNK_DURATION_S) as usize)
                .clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES)
        })
    }

    /// Returns the time at which the last of `byte_count` more bytes has entered the link.
    pub fn reserve_bytes(&self, byte_count: usize) -> Instant {
        let now = Instant::now();
        self.0.lock().as_mut().map_or(now, |limit| {
            limit.idle_at = limit.idle_at.max(now - BURST_DURATION)
                + Duration::from_secs_f64(byte_count as f64 / limit.bytes_per_second);
            limit.idle_at.max(now)
        })
    }
}
