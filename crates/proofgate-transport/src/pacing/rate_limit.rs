//! Finds the rate that a server's link carries without heavy loss. No I/O and no clock.
//!
//! The limit stays a little above the rate at which banks acknowledge data, and so grows until the link
//! is full. Heavy loss then sets it just below the best rate that the link has delivered.

use std::time::Duration;

/// 2 Gbit/s, in bytes per second.
const INITIAL_RATE: f64 = 250e6;
/// 200 Mbit/s.
const MIN_RATE: f64 = 25e6;
/// The time constant of the average rate.
const SMOOTHING_DURATION: Duration = Duration::from_millis(250);
/// The limit as a multiple of the average rate, until the first overload and after it.
const STARTUP_GAIN: f64 = 1.4;
const STEADY_GAIN: f64 = 1.08;
/// The limit as a multiple of the peak rate, from an overload until `DRAIN_DURATION` later.
const REDUCED_GAIN: f64 = 0.94;
const DRAIN_DURATION: Duration = Duration::from_millis(400);
/// Well above the 1% that a distant bank's path may lose.
const HEAVY_LOSS_SHARE: f64 = 0.07;
/// Fewer retransmitted bytes in a sample may be a few jumbo frames.
const MIN_RETRANSMITTED_BYTES: u64 = 256 * 1_024;
/// Loss at a smaller share of the limit, or of the peak rate, is that of some banks' links.
const MIN_UTILIZATION: f64 = 0.3;
/// Loss is harmless while this share of the limit is delivered.
const FULL_UTILIZATION: f64 = 0.97;

/// The traffic of some connections during some time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub acknowledged_bytes: u64,
    pub retransmitted_bytes: u64,
}

/// All rates are in bytes per second.
pub(super) struct RateLimit {
    rate: f64,
    has_overloaded: bool,
    load: Load,
}

/// The measurements of one period of load.
#[derive(Default)]
struct Load {
    average_rate: f64,
    peak_rate: f64,
    /// The time for which queues still drain after a reduction.
    drain_duration: Duration,
}

impl Default for RateLimit {
    fn default() -> Self {
        Self {
            rate: INITIAL_RATE,
            has_overloaded: false,
            load: Load::default(),
        }
    }
}

impl RateLimit {
    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Adjusts the limit to `sample`, which took `duration`.
    pub fn record_sample(&mut self, sample: Sample, duration: Duration) {
        let (load, acknowledged_bytes) = (&mut self.load, sample.acknowledged_bytes as f64);
        let weight = duration.div_duration_f64(SMOOTHING_DURATION).min(1.0);
        let latest_rate = acknowledged_bytes / duration.as_secs_f64();
        load.average_rate += weight * (latest_rate - load.average_rate);
        load.peak_rate = load.peak_rate.max(load.average_rate);
        load.drain_duration = load.drain_duration.saturating_sub(duration);
        if !load.drain_duration.is_zero() {
            return;
        }
        let has_heavy_loss = sample.retransmitted_bytes >= MIN_RETRANSMITTED_BYTES
            && sample.retransmitted_bytes as f64 > HEAVY_LOSS_SHARE * acknowledged_bytes;
        let is_overloaded = has_heavy_loss
            && load.peak_rate >= MIN_UTILIZATION * self.rate
            && load.average_rate >= MIN_UTILIZATION * load.peak_rate
            && load.average_rate < FULL_UTILIZATION * self.rate
            // While the average still rises, it says nothing about the link.
            && load.average_rate >= FULL_UTILIZATION * latest_rate;
        if is_overloaded {
            let rate = REDUCED_GAIN * load.peak_rate;
            self.rate = rate.clamp(self.rate / 2.0, self.rate).max(MIN_RATE);
            (self.has_overloaded, load.drain_duration) = (true, DRAIN_DURATION);
        } else if self.has_overloaded {
            self.rate = self.rate.max(STEADY_GAIN * load.average_rate);
        } else {
            // The average would take a whole delivery to catch up. A sample above the limit is a backlog of acknowledgements.
            let lossless_rate = latest_rate.min(self.rate) * f64::from(!has_heavy_loss);
            self.rate = (self.rate).max(STARTUP_GAIN * load.average_rate.max(lossless_rate));
        }
    }

    /// Ends a period of load.
    pub fn end_load(&mut self) {
        self.load = Load::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(50);

    /// Offers as much as `limit` permits to a link of `capacity`, which also loses `path_loss_share`
    /// at any rate. Returns the shares of the capacity that were delivered and dropped.
    fn run_load(limit: &mut RateLimit, capacity: f64, path_loss_share: f64) -> (f64, f64) {
        const SAMPLE_COUNT: u32 = 60;
        let (mut delivered_sum, mut dropped_sum) = (0.0, 0.0);
        for _ in 0..SAMPLE_COUNT {
            let delivered = limit.get_rate().min(capacity);
            let dropped = limit.get_rate() - delivered;
            let to_bytes = |rate: f64| (rate * INTERVAL.as_secs_f64()) as u64;
            let sample = Sample {
                acknowledged_bytes: to_bytes(delivered),
                retransmitted_bytes: to_bytes(dropped + path_loss_share * delivered),
            };
            limit.record_sample(sample, INTERVAL);
            (delivered_sum, dropped_sum) = (delivered_sum + delivered, dropped_sum + dropped);
        }
        limit.end_load();
        let total = capacity * f64::from(SAMPLE_COUNT);
        (delivered_sum / total, dropped_sum / total)
    }

    #[test]
    fn the_second_load_fills_any_link_with_little_loss() {
        for capacity in [125e6, 300e6, 1_250e6, 3_000e6] {
            for path_loss_share in [0.0, 0.01] {
                let mut limit = RateLimit::default();
                run_load(&mut limit, capacity, path_loss_share);
                let (delivered, dropped) = run_load(&mut limit, capacity, path_loss_share);
                assert!(
                    delivered > 0.9 && dropped < 0.05,
                    "capacity {capacity}: delivered {delivered}, dropped {dropped}"
                );
            }
        }
    }

    #[test]
    fn the_first_load_fills_a_fast_link() {
        let (delivered, _) = run_load(&mut RateLimit::default(), 1_250e6, 0.0);
        assert!(delivered > 0.9, "{delivered}");
    }

    #[test]
    fn heavy_loss_on_the_paths_does_not_starve_the_streams() {
        let mut limit = RateLimit::default();
        for _ in 0..20 {
            run_load(&mut limit, 300e6, 0.15);
        }
        let (delivered, _) = run_load(&mut limit, 300e6, 0.15);
        assert!(delivered > 0.7, "{delivered}");
    }

    #[test]
    fn the_loss_of_a_few_slow_banks_leaves_the_limit_alone() {
        let mut limit = RateLimit::default();
        let sample = Sample {
            acknowledged_bytes: 1_000_000,
            retransmitted_bytes: 500_000,
        };
        (0..100).for_each(|_| limit.record_sample(sample, INTERVAL));
        assert_eq!(limit.get_rate(), INITIAL_RATE);
    }
}
