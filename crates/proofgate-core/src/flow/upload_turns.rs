//! Decides when the upload of a body gives way to another process of the same bank, which waits for its turn.
//!
//! A change of the sender repeats the bytes in flight. So an upload keeps the body while it is fast enough, and the time
//! that it may be too slow doubles with each change, in case all processes share one slow link.
//!
//! A waiting call sends nothing, so it may have been stopped by whatever has stopped the sender. The node therefore has
//! the waiting processes call again, and the turn ends only if the sender is still slow after one of them has.

use std::time::{Duration, Instant};

use super::STATUS_INTERVAL;
use crate::{
    RoundSettings,
    timeouts::{Backoff, STALL_TIMEOUT},
};

const SLOW_TURN_DURATIONS: Backoff = Backoff::new(STALL_TIMEOUT, STALL_TIMEOUT.saturating_mul(32));
/// The last part of a slow turn, in which another process is known to be running.
const FINAL_SAMPLE_DURATION: Duration = STATUS_INTERVAL;

/// What the node does with the calls for one body.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TurnStep {
    /// The sender keeps its turn.
    Continue,
    /// Aborts the waiting calls, which their processes repeat.
    AbortWaiters,
    /// Aborts the sender's call.
    End,
}

/// The turns of the senders of one body at one node.
#[derive(Default)]
pub struct UploadTurns {
    /// The number of turns that have ended because their sender was slow.
    slow_turn_count: u32,
    /// The latest time at which the sender was fast enough, and the node's bytes at that time.
    on_pace: Option<(Instant, u64)>,
    /// Whether the waiting calls have been aborted since that time.
    has_aborted_waiters: bool,
    /// The time and the bytes when a call first waited after that.
    final_sample_start: Option<(Instant, u64)>,
}

impl UploadTurns {
    /// Starts the turn of the next sender.
    pub fn start_turn(&mut self) {
        *self = Self {
            slow_turn_count: self.slow_turn_count,
            ..Self::default()
        };
    }

    /// Records that the node has `received_bytes`. The turn ends only if `has_waiter`.
    pub fn record_progress(
        &mut self,
        received_bytes: u64,
        is_awaiting_sender: bool,
        has_waiter: bool,
        now: Instant,
    ) -> TurnStep {
        let sample = (now, received_bytes);
        let on_pace = *self.on_pace.get_or_insert(sample);
        let min_rate = f64::from(RoundSettings::default().min_upload_rate) / 2.0;
        let is_fast_since = |(time, start_bytes): (Instant, u64)| {
            let earned_time = received_bytes.saturating_sub(start_bytes) as f64 / min_rate;
            now - time <= Duration::from_secs_f64(earned_time)
        };
        self.final_sample_start.take_if(|_| !has_waiter);
        let final_sample =
            (self.final_sample_start).filter(|it| now - it.0 >= FINAL_SAMPLE_DURATION);
        // A sender that has recovered from a pause is as fast as its successor would be.
        if !is_awaiting_sender || is_fast_since(on_pace) || final_sample.is_some_and(is_fast_since)
        {
            self.start_turn();
            self.on_pace = Some(sample);
            return TurnStep::Continue;
        }
        if final_sample.is_some() {
            self.slow_turn_count += 1;
            return TurnStep::End;
        }
        let max_duration = SLOW_TURN_DURATIONS.compute_delay(self.slow_turn_count);
        if now - on_pace.0 + FINAL_SAMPLE_DURATION < max_duration {
            return TurnStep::Continue;
        }
        if !std::mem::replace(&mut self.has_aborted_waiters, true) {
            return TurnStep::AbortWaiters;
        }
        if has_waiter {
            self.final_sample_start.get_or_insert(sample);
        }
        TurnStep::Continue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the milliseconds after which a turn ends, if within a minute. `get_bytes` returns the node's bytes at a
    /// time. Another process calls, and repeats an aborted call, whenever `is_waiter_running`.
    fn run_turn(
        turns: &mut UploadTurns,
        get_bytes: impl Fn(u64) -> u64,
        is_waiter_running: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let (start, mut has_waiter) = (Instant::now(), false);
        turns.start_turn();
        let mut times_ms = (0..60_000).step_by(STATUS_INTERVAL.as_millis() as usize);
        times_ms.find(|&time_ms| {
            let now = start + Duration::from_millis(time_ms);
            loop {
                has_waiter |= is_waiter_running(time_ms);
                match turns.record_progress(get_bytes(time_ms), true, has_waiter, now) {
                    TurnStep::AbortWaiters => has_waiter = false,
                    step => return step == TurnStep::End,
                }
            }
        })
    }

    #[test]
    fn fast_sender_keeps_its_turn_and_a_slow_one_gives_way_when_a_waiter_arrives() {
        let turns = &mut UploadTurns::default();
        assert_eq!(run_turn(turns, |time_ms| 250 * time_ms, |_| true), None);
        let end_ms = run_turn(turns, |time_ms| 150 * time_ms, |time_ms| time_ms >= 5_000);
        assert_eq!(end_ms, Some(5_250));
    }

    #[test]
    fn sender_that_has_recovered_from_a_pause_keeps_its_turn() {
        let get_bytes = |time_ms: u64| 500 * time_ms.saturating_sub(800);
        assert_eq!(
            run_turn(&mut UploadTurns::default(), get_bytes, |_| true),
            None
        );
    }

    #[test]
    fn pause_ends_the_turn_only_if_a_waiter_runs_meanwhile() {
        for pause in [1_000..2_100, 1_000..3_000, 1_000..30_000] {
            let get_bytes =
                |time_ms: u64| 500 * (time_ms.min(pause.start) + time_ms.saturating_sub(pause.end));
            let turns = &mut UploadTurns::default();
            assert_eq!(run_turn(turns, get_bytes, |it| !pause.contains(&it)), None);
            assert_eq!(run_turn(turns, get_bytes, |_| true), Some(2_000));
        }
    }

    #[test]
    fn waiters_that_arrive_together_do_not_shorten_the_final_sample() {
        let (start, mut turns) = (Instant::now(), UploadTurns::default());
        for time_ms in [0, 2_000, 2_001, 2_002, 2_003] {
            let now = start + Duration::from_millis(time_ms);
            assert_ne!(turns.record_progress(0, true, true, now), TurnStep::End);
        }
    }

    #[test]
    fn turns_on_a_shared_slow_link_double() {
        let mut turns = UploadTurns::default();
        let durations_ms = [(); 4].map(|()| run_turn(&mut turns, |time_ms| 10 * time_ms, |_| true));
        assert_eq!(durations_ms, [1_000, 2_000, 4_000, 8_000].map(Some));
    }
}
