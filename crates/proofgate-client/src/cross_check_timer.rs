//! When a session asks a second coordinator for the latest round.

use std::time::{Duration, Instant};

/// When to ask next, and whom.
pub(crate) struct CrossCheck {
    started_at: Instant,
    /// The share of the interval after which it is due. It is random, so that banks ask at different times.
    interval_share: f64,
    /// The coordinator that has shown a later round, which the next call prefers.
    pub(crate) leading_index: Option<usize>,
    /// Whether [`Self::expedite_once`] has been called.
    is_expedited: bool,
}

impl CrossCheck {
    pub fn new() -> Self {
        Self {
            started_at: Instant::now(),
            interval_share: rand::random_range(0.5..1.0),
            leading_index: None,
            is_expedited: false,
        }
    }

    /// Makes a check due now, unless an earlier call has.
    pub(crate) fn expedite_once(&mut self) {
        if !std::mem::replace(&mut self.is_expedited, true) {
            self.interval_share = 0.0;
        }
    }

    /// Returns whether a check is due, and then starts the next `interval`.
    pub(crate) fn take_if_due(&mut self, interval: Duration) -> bool {
        let is_due = self.started_at.elapsed() >= interval.mul_f64(self.interval_share);
        if is_due {
            *self = Self {
                is_expedited: self.is_expedited,
                ..Self::new()
            };
        }
        is_due
    }
}
