//! The rate limit of one direction of a link, which its connections share.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

pub(super) const MAX_CHUNK_BYTES: usize = 128 * 1_024;
const MIN_CHUNK_BYTES: u64 = 1_500;
/// Connections are interleaved in chunks of 5 ms.
const CHUNKS_PER_SECOND: u64 = 200;
/// An idle link saves this much of its capacity, which compensates for late timers.
const BURST_NS: u64 = 4_000_000;
const NS_PER_SECOND: u64 = 1_000_000_000;

/// Unlimited by default. It consists of atomic integers, so that processes can share it.
#[derive(Default)]
#[repr(C)]
pub(super) struct RateLimiter {
    /// 0 if there is no limit.
    bytes_per_second: AtomicU64,
    /// When the reserved bytes will have entered the link, on the system's monotonic clock.
    idle_at_ns: AtomicU64,
}

impl RateLimiter {
    pub fn set_rate(&self, mbit_s: Option<f64>) {
        let bytes_per_second = mbit_s.map_or(0, |mbit_s| (mbit_s * 1e6 / 8.0) as u64);
        self.bytes_per_second.store(bytes_per_second, Relaxed);
        self.idle_at_ns.store(read_clock_ns(), Relaxed);
    }

    pub fn get_chunk_bytes(&self) -> usize {
        match self.bytes_per_second.load(Relaxed) {
            0 => MAX_CHUNK_BYTES,
            rate => {
                (rate / CHUNKS_PER_SECOND).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES as u64) as usize
            }
        }
    }

    /// Returns the time at which the last of `byte_count` more bytes has entered the link.
    pub fn reserve_bytes(&self, byte_count: usize) -> Instant {
        let rate = self.bytes_per_second.load(Relaxed);
        let Some(duration_ns) = (byte_count as u64 * NS_PER_SECOND).checked_div(rate) else {
            return Instant::now();
        };
        let now_ns = read_clock_ns();
        self.idle_at_ns.fetch_max(now_ns - BURST_NS, Relaxed);
        let end_ns = self.idle_at_ns.fetch_add(duration_ns, Relaxed) + duration_ns;
        Instant::now() + Duration::from_nanos(end_ns.saturating_sub(now_ns))
    }
}

fn read_clock_ns() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * NS_PER_SECOND + time.tv_nsec as u64
}
