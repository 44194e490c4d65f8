//! How a node spares the coordinators while many banks saturate their CPUs.
//!
//! A batch has a fixed cost, and a hedge or a retry repeats work. With spare capacity, small batches and early hedges
//! shorten a receipt's latency. Without any, they only lower the throughput.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

/// The work that an overload multiplies is per bank, so with fewer banks, late threads have another cause.
const MIN_BANK_COUNT: usize = 250;
const OVERLOAD_BATCH_INTERVAL: Duration = Duration::from_millis(100);
const OVERLOAD_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// Returns whether the coordinators are overloaded, if those of `late_site_count` sites have late threads. One site
/// alone cannot claim that.
pub(crate) fn detect_overload(late_site_count: usize, bank_count: usize) -> bool {
    late_site_count > 1 && bank_count >= MIN_BANK_COUNT
}

/// Returns the time that an overload adds to a hedge's delay.
pub(crate) fn compute_hedge_delay(is_overloaded: bool) -> Duration {
    OVERLOAD_HEDGE_DELAY * u32::from(is_overloaded)
}

/// What the latest view says. It does not expire, since an overloaded leader answers heartbeats late.
#[derive(Default)]
pub(crate) struct CoordinatorOverload(AtomicBool);

impl CoordinatorOverload {
    pub fn set_present(&self, is_present: bool) {
        self.0.store(is_present, Relaxed);
    }

    pub fn is_present(&self) -> bool {
        self.0.load(Relaxed)
    }

    /// Returns the interval between batches that are otherwise `interval` apart.
    pub fn extend_interval(&self, interval: Duration) -> Duration {
        interval.max(OVERLOAD_BATCH_INTERVAL * u32::from(self.is_present()))
    }

    /// Returns the time that an overload adds to a hedge's delay.
    pub fn get_hedge_delay(&self) -> Duration {
        compute_hedge_delay(self.is_present())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_needs_two_sites_and_many_banks() {
        let overload = CoordinatorOverload::default();
        for (site_count, bank_count, expected_ms) in [(2, 250, 100), (1, 9_000, 4), (4, 249, 4)] {
            overload.set_present(detect_overload(site_count, bank_count));
            let interval = overload.extend_interval(Duration::from_millis(4));
            assert_eq!(interval.as_millis(), expected_ms);
            assert_eq!(overload.get_hedge_delay().is_zero(), expected_ms == 4);
        }
    }
}
