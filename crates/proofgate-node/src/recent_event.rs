//! A flag that clears itself, for conditions that heartbeats report, such as an overload.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time of the latest occurrence of an event.
#[derive(Default)]
pub(crate) struct RecentEvent(Mutex<Option<Instant>>);

impl RecentEvent {
    pub fn record_occurrence(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn get_age(&self) -> Option<Duration> {
        self.0.lock().map(|instant| instant.elapsed())
    }

    pub fn is_within(&self, window: Duration) -> bool {
        self.get_age().is_some_and(|age| age < window)
    }
}
