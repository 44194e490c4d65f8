//! The longest duration that an operation has taken in each round in progress. A timeout that follows it lets a
//! slow disk or link pass its next attempt.

use std::time::Duration;

use parking_lot::Mutex;
use proofgate_core::{LatestRounds, RoundId};

#[derive(Default)]
pub(crate) struct LongestDuration(Mutex<LatestRounds<Duration>>);

impl LongestDuration {
    pub fn record_duration(&self, round: RoundId, duration: Duration) {
        if let Some(longest) = self.0.lock().get_or_create(round, Duration::default) {
            *longest = duration.max(*longest);
        }
    }

    /// Returns the longest duration of `round`, or zero.
    pub fn get_longest(&self, round: RoundId) -> Duration {
        self.0.lock().get(round).copied().unwrap_or_default()
    }
}
