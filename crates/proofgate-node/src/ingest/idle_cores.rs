//! Measures the CPU time that is left on this node's cores, whoever uses or steals the remainder.

use std::time::{Duration, Instant};

/// The kernel counts in ticks of 10 ms, so a shorter sample would be mostly rounding.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(250);
/// The time constant of the average. A copy lasts about as long, so a shorter one would only oscillate.
const AVERAGE_DURATION: Duration = Duration::from_secs(1);
const TICKS_PER_SECOND: f64 = 100.0;

#[derive(Default)]
pub(super) struct IdleMeter {
    /// The time and the idle ticks of the latest sample.
    latest: Option<(Instant, u64)>,
    idle_cores: f64,
}

impl IdleMeter {
    /// Returns the recent average of the idle cores, in thousandths. It is zero without `/proc/stat`.
    pub fn measure_millicores(&mut self) -> u32 {
        let now = Instant::now();
        if (self.latest).is_none_or(|(time, _)| now - time >= MIN_SAMPLE_DURATION)
            && let Some(tick_count) = read_idle_ticks()
        {
            self.record_sample(now, tick_count);
        }
        (self.idle_cores * 1e3).round() as u32
    }

    fn record_sample(&mut self, now: Instant, tick_count: u64) {
        if let Some((time, earlier_count)) = self.latest.replace((now, tick_count)) {
            let idle_s = tick_count.saturating_sub(earlier_count) as f64 / TICKS_PER_SECOND;
            let weight = (now - time).div_duration_f64(AVERAGE_DURATION).min(1.0);
            self.idle_cores += (idle_s / (now - time).as_secs_f64() - self.idle_cores) * weight;
        }
    }
}

#[cfg(target_os = "linux")]
fn read_idle_ticks() -> Option<u64> {
    use rustix::thread::{CpuSet, sched_getaffinity};

    let (cores, text) = (
        sched_getaffinity(None),
        std::fs::read_to_string("/proc/stat"),
    );
    let cores = cores.ok()?;
    let is_usable = |core| core < CpuSet::MAX_CPU && cores.is_set(core);
    Some(sum_idle_ticks(&text.ok()?, is_usable))
}

#[cfg(not(target_os = "linux"))]
fn read_idle_ticks() -> Option<u64> {
    None
}

/// Adds the columns `idle` and `iowait` of `/proc/stat` over the usable cores.
#[cfg(target_os = "linux")]
fn sum_idle_ticks(text: &str, is_usable: impl Fn(usize) -> bool) -> u64 {
    let rows = (text.lines()).filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
    rows.filter(|(core, _)| core.parse().is_ok_and(&is_usable))
        .flat_map(|(_, columns)| columns.split(' ').skip(3).take(2))
        .flat_map(str::parse::<u64>)
        .sum()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_and_waiting_time_of_usable_cores_counts() {
        let text = "cpu  9 9 9 333 33 9 9 9\ncpu0 1 2 3 100 10 4 5 6\ncpu1 1 2 3 200 20 4 5 6\ncpu2 1 2 3 33 3 4 5 6\nintr 7";
        assert_eq!(sum_idle_ticks(text, |core| core != 1), 146);
        assert!(read_idle_ticks().is_some());
    }

    #[test]
    fn average_follows_a_change_within_seconds() {
        let (mut meter, start) = (IdleMeter::default(), Instant::now());
        let averages =
            [(0, 0), (2_000, 600), (2_500, 650), (3_500, 750)].map(|(ms, tick_count)| {
                meter.record_sample(start + Duration::from_millis(ms), tick_count);
                meter.idle_cores
            });
        assert_eq!(averages, [0.0, 3.0, 2.0, 1.0]);
    }
}
