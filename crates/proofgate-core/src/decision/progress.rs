//! Decides when a request to a verifier or a key holder is overdue, so that another node repeats its work.
//!
//! Work is repeated only if its worker has stopped finishing work, or is far slower than the others. While all
//! workers have queues, a repetition would only lengthen them.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::timeouts::NODE_DOWN_TIMEOUT;

/// A request that has taken this many times the usual latency of all workers is overdue.
pub(super) const LATE_FACTOR: u32 = 4;
/// The number of completions that are kept.
const COMPLETION_COUNT: usize = 64;

/// The latest requests that one worker has completed for one node.
#[derive(Clone, Debug, Default)]
pub struct WorkerProgress {
    /// The oldest is first.
    completions: VecDeque<Completion>,
}

#[derive(Clone, Copy, Debug)]
struct Completion {
    requested_at: Instant,
    completed_at: Instant,
    /// The time for which the worker had a request, and completed none.
    gap: Duration,
}

impl WorkerProgress {
    /// Records that the worker has answered a request of `requested_at` at `now`, in time or not.
    /// The requests of one answer count once, with the time of the earliest.
    pub fn record_completion(&mut self, requested_at: Instant, now: Instant) {
        let previous = self.completions.back().map(|it| it.completed_at);
        if self.completions.len() == COMPLETION_COUNT {
            self.completions.pop_front();
        }
        self.completions.push_back(Completion {
            requested_at,
            completed_at: now,
            gap: now - previous.map_or(requested_at, |it| it.max(requested_at)),
        });
    }

    /// Returns the latency of the latest completion, or zero.
    pub fn get_latency(&self) -> Duration {
        (self.completions.back()).map_or(Duration::ZERO, |it| it.completed_at - it.requested_at)
    }

    /// Returns when the worker last got closer to a request of `requested_at`. A later request does not count, or the
    /// worker could withhold one answer for as long as it has others to give.
    pub fn get_progress_time(&self, requested_at: Instant) -> Instant {
        let earlier = (self.completions.iter()).rfind(|it| it.requested_at <= requested_at);
        earlier.map_or(requested_at, |it| it.completed_at.max(requested_at))
    }

    /// Returns when a request of `requested_at` is overdue, unless the worker completes an earlier one first.
    /// It gets at least `min_timeout`. `usual_latency` is the median of all workers, which one cannot raise.
    pub fn compute_deadline(
        &self,
        requested_at: Instant,
        min_timeout: Duration,
        usual_latency: Duration,
    ) -> Instant {
        let longest_gap = self.completions.iter().map(|it| it.gap).max();
        let stall_timeout = NODE_DOWN_TIMEOUT.max(longest_gap.unwrap_or_default() * 2);
        (self.get_progress_time(requested_at) + stall_timeout)
            .min(requested_at + usual_latency * LATE_FACTOR)
            .max(requested_at + min_timeout)
    }
}

/// Returns whether a key holder whose machine has `idle_millicores` is asked last, which gives it the fewest claims.
/// `max_idle_millicores` is the most of any holder. `random` is uniform in `0..1`, so that not all nodes move at once.
pub fn is_short_of_cpu(idle_millicores: u32, max_idle_millicores: u32, random: f64) -> bool {
    let difference = f64::from(max_idle_millicores.saturating_sub(idle_millicores));
    idle_millicores < 1_000 && difference > 250.0 + 750.0 * random
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeouts::UsualDelay;

    const MIN_TIMEOUT: Duration = Duration::from_millis(500);
    const STEP: Duration = Duration::from_millis(10);
    const REQUEST_COUNT: usize = 200;

    /// Each of four workers gets a request every 50 ms. `get_duration_ms` returns the time that a worker needs for a
    /// request, or `None` if it skips that. Returns the index and the age of each worker's overdue requests.
    fn list_repeated(
        get_duration_ms: impl Fn(usize, usize) -> Option<u64>,
    ) -> [Vec<(usize, Duration)>; 4] {
        let origin = Instant::now();
        let get_request_time = |index| origin + STEP * 5 * index as u32;
        let completion_times = [0, 1, 2, 3].map(|worker| {
            let mut idle_at = origin;
            let complete = |index| {
                let duration = Duration::from_millis(get_duration_ms(worker, index)?);
                idle_at = idle_at.max(get_request_time(index)) + duration;
                Some(idle_at)
            };
            Vec::from_iter((0..REQUEST_COUNT).map(complete))
        });
        let mut workers = [(); 4].map(|()| WorkerProgress::default());
        let mut pending = [(); 4].map(|()| Vec::from_iter(0..REQUEST_COUNT));
        let (mut usual, mut repeated) = (UsualDelay::default(), [(); 4].map(|()| Vec::new()));
        let mut now = origin;
        while pending.iter().any(|it| !it.is_empty()) {
            now += STEP;
            for (worker, progress) in workers.iter_mut().enumerate() {
                let times = &completion_times[worker];
                if let Some(index) = times.iter().position(|&it| it == Some(now)) {
                    progress.record_completion(get_request_time(index), now);
                    usual.record_delay(progress.get_latency());
                    pending[worker].retain(|&it| it != index);
                }
                let usual_latency = usual.get_delay();
                let is_overdue = |&mut index: &mut usize| {
                    let start = get_request_time(index);
                    now >= progress.compute_deadline(start, MIN_TIMEOUT, usual_latency)
                };
                let overdue = pending[worker].extract_if(.., is_overdue);
                repeated[worker].extend(overdue.map(|it| (it, now - get_request_time(it))));
            }
        }
        repeated
    }

    #[test]
    fn no_request_is_repeated_while_all_workers_have_queues() {
        for duration_ms in [10, 60, 150] {
            let repeated = list_repeated(|worker, _| Some(duration_ms + 10 * worker as u64));
            assert_eq!(repeated.map(|it| it.len()), [0; 4], "{duration_ms} ms");
        }
    }

    #[test]
    fn slow_worker_beside_idle_ones_delays_no_request_longer_than_a_dead_one() {
        for duration_ms in [None, Some(400), Some(1_000)] {
            let [repeated, others @ ..] =
                list_repeated(|worker, _| if worker == 0 { duration_ms } else { Some(10) });
            assert!(repeated.len() >= REQUEST_COUNT - 1 && others.iter().all(Vec::is_empty));
            assert!(repeated.iter().all(|it| it.1 == MIN_TIMEOUT));
        }
    }

    #[test]
    fn request_that_a_busy_worker_withholds_is_overdue_once_later_ones_overtake_it() {
        let [repeated, ..] =
            list_repeated(|worker, index| ((worker, index) != (0, 50)).then_some(150));
        // It was made at 2.5 s, and the request before it was completed at 7.5 s.
        assert_eq!(repeated, [(50, Duration::from_secs(5) + NODE_DOWN_TIMEOUT)]);
    }

    #[test]
    fn requests_of_a_worker_that_stops_in_an_overload_are_overdue_after_the_down_timeout() {
        let [repeated, ..] =
            list_repeated(|worker, index| (worker > 0 || index < 100).then_some(150));
        assert_eq!(repeated.len(), 100);
        let stopped_at = Duration::from_secs(15);
        for (index, age) in repeated {
            assert_eq!(
                STEP * 5 * index as u32 + age,
                stopped_at + NODE_DOWN_TIMEOUT
            );
        }
    }

    #[test]
    fn only_a_holder_with_much_less_than_a_core_of_idle_cpu_is_asked_last() {
        for (idle, max_idle, expected) in [
            (0, 200, 0),
            (100, 725, 50),
            (900, 3_000, 100),
            (1_000, 9_000, 0),
        ] {
            let is_last = |it: &u32| is_short_of_cpu(idle, max_idle, f64::from(*it) / 100.0);
            assert_eq!((0..100).filter(is_last).count(), expected);
        }
    }
}
