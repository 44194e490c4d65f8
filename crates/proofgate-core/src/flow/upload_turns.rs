//! Decides when the upload of a body gives way to another process of the same bank, which waits for its turn.
//!
//! A change of the sender repeats the bytes in flight. So an upload keeps the body while it is fast enough, and the time
//! that it may be too slow doubles with each change, in case all processes share one slow link.

use std::time::{Duration, Instant};

use crate::{
    RoundSettings,
    timeouts::{Backoff, STALL_TIMEOUT},
};

const SLOW_TURN_DURATIONS: Backoff = Backoff::new(STALL_TIMEOUT, STALL_TIMEOUT.saturating_mul(32));

/// The turns of the senders of one body at one node.
#[derive(Default)]
pub struct UploadTurns {
    /// The number of turns that have ended because their sender was slow.
    slow_turn_count: u32,
    /// The latest time at which the sender was fast enough, and the node's bytes at that time.
    on_pace: Option<(Instant, u64)>,
    /// The time and the bytes of the previous sample.
    previous: Option<(Instant, u64)>,
}

impl UploadTurns {
    /// Starts the turn of the next sender.
    pub fn start_turn(&mut self) {
        (self.on_pace, self.previous) = (None, None);
    }

    /// Records that the node has `received_bytes`. Returns whether the turn ends, which it does only if `has_waiter`.
    pub fn record_progress(
        &mut self,
        received_bytes: u64,
        is_awaiting_sender: bool,
        has_waiter: bool,
        now: Instant,
    ) -> bool {
        let sample = (now, received_bytes);
        let on_pace = *self.on_pace.get_or_insert(sample);
        let previous = self.previous.replace(sample).unwrap_or(sample);
        let min_rate = f64::from(RoundSettings::default().min_upload_rate) / 2.0;
        let is_fast_since = |(time, start_bytes): (Instant, u64)| {
            let earned_time = received_bytes.saturating_sub(start_bytes) as f64 / min_rate;
            now - time <= Duration::from_secs_f64(earned_time)
        };
        if !is_awaiting_sender || is_fast_since(on_pace) {
            self.on_pace = Some(sample);
            return false;
        }
        // A sender that has recovered from a pause is as fast as its successor would be.
        let ends = has_waiter
            && now - on_pace.0 >= SLOW_TURN_DURATIONS.compute_delay(self.slow_turn_count)
            && !is_fast_since(previous);
        self.slow_turn_count += u32::from(ends);
        ends
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow::STATUS_INTERVAL;

    /// Returns the milliseconds after which a turn at `rate` bytes per second ends, if within a minute.
    fn run_turn(turns: &mut UploadTurns, rate: u64, waiter_arrival_ms: u64) -> Option<u64> {
        let start = Instant::now();
        turns.start_turn();
        let mut times_ms = (0..60_000).step_by(STATUS_INTERVAL.as_millis() as usize);
        times_ms.find(|&time_ms| {
            let now = start + Duration::from_millis(time_ms);
            let has_waiter = time_ms >= waiter_arrival_ms;
            turns.record_progress(rate * time_ms / 1_000, true, has_waiter, now)
        })
    }

    #[test]
    fn fast_sender_keeps_its_turn_and_a_slow_one_gives_way_when_a_waiter_arrives() {
        assert_eq!(run_turn(&mut UploadTurns::default(), 250_000, 0), None);
        let end_ms = run_turn(&mut UploadTurns::default(), 150_000, 5_000);
        assert_eq!(end_ms, Some(5_000));
    }

    #[test]
    fn sender_that_has_recovered_from_a_pause_keeps_its_turn() {
        let (start, mut turns) = (Instant::now(), UploadTurns::default());
        for time_ms in (0..5_000_u64).step_by(STATUS_INTERVAL.as_millis() as usize) {
            let received_bytes = 500 * time_ms.saturating_sub(800);
            let now = start + Duration::from_millis(time_ms);
            assert!(!turns.record_progress(received_bytes, true, true, now));
        }
    }

    #[test]
    fn turns_on_a_shared_slow_link_double() {
        let mut turns = UploadTurns::default();
        let durations_ms = [(); 4].map(|()| run_turn(&mut turns, 10_000, 0));
        assert_eq!(durations_ms, [1_000, 2_000, 4_000, 8_000].map(Some));
    }
}
