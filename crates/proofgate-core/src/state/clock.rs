//! Round time: the sum of committed ticks, and the extensions that keep honest banks on time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    RoundSettings,
    timeouts::{Timeouts, compute_body_window},
};

/// The previous round's overrun shortens a round by this fraction of its duration at most.
const MAX_SHORTENING_DIVISOR: u64 = 10;

/// A measurement of the leader's monotonic clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tick {
    /// The time since the previous tick.
    pub elapsed_ms: u64,
    /// The measured round trip between coordinators, from which the cap on `elapsed_ms` follows.
    pub round_trip_ms: u32,
    /// What may have kept banks' headers out of the log since the previous tick.
    pub extension_cause: Option<ExtensionCause>,
}

/// A condition of the service that may keep an on-time header out of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ExtensionCause {
    /// A leader was elected.
    NewTerm,
    /// The leader did not tick for longer than the cap on one tick.
    TickGap,
    /// A majority of the coordinators is slow to log headers, or down. Or too few headers have reached them.
    Overload,
    /// A minority is slow to log headers at the deadline.
    SlowCoordinator,
    /// A minority that is not known to be down did not answer at the deadline.
    UnreachableCoordinator,
    /// Many banks are still downloading the model.
    SlowDelivery,
}

/// The time of one round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundClock {
    pub(crate) duration_ms: u64,
    pub(crate) recovery_window_ms: u64,
    pub(crate) elapsed_ms: u64,
    pub(crate) extension_ms: u64,
    pub(crate) body_window_ms: u64,
    /// The time by which the round is behind its schedule: extensions, outages and closing.
    pub(crate) overrun_ms: u64,
}

impl RoundClock {
    pub(super) fn new(settings: &RoundSettings, body_length: usize) -> Self {
        Self {
            duration_ms: settings.duration.as_millis() as u64,
            recovery_window_ms: settings.recovery_window.as_millis() as u64,
            elapsed_ms: 0,
            extension_ms: 0,
            body_window_ms: compute_body_window(settings, body_length).as_millis() as u64,
            overrun_ms: 0,
        }
    }

    /// Returns the round time until the deadline, extensions included.
    pub fn get_remaining_ms(&self) -> u64 {
        self.duration_ms + self.extension_ms - self.elapsed_ms
    }

    /// Returns the round time so far, which starts at the time that the cadence has taken from the round.
    pub fn get_elapsed(&self) -> Duration {
        Duration::from_millis(self.elapsed_ms)
    }

    /// Returns the most time that the cadence can take from the round.
    pub fn get_max_shortening(&self) -> Duration {
        Duration::from_millis(self.duration_ms / MAX_SHORTENING_DIVISOR)
    }

    /// Returns whether ticks and extensions can have led to this clock.
    pub(super) fn is_consistent(&self) -> bool {
        let end_ms = self.duration_ms.checked_add(self.extension_ms);
        self.extension_ms <= self.get_extension_limit_ms() && Some(self.elapsed_ms) <= end_ms
    }

    fn get_extension_limit_ms(&self) -> u64 {
        self.duration_ms.max(self.recovery_window_ms)
    }

    /// Returns the sum of the extensions.
    pub fn get_extension_ms(&self) -> u64 {
        self.extension_ms
    }

    /// Returns the body window.
    pub fn get_body_window_ms(&self) -> u64 {
        self.body_window_ms
    }

    /// Returns the time that must remain before the deadline after `cause`.
    pub(crate) fn compute_window_ms(&self, cause: ExtensionCause) -> u64 {
        use ExtensionCause::*;
        let (window_ms, half_ms) = (self.recovery_window_ms, self.recovery_window_ms / 2);
        match cause {
            NewTerm | TickGap | Overload => window_ms,
            // A bank that sent before the scheduled deadline needs only the time to try another
            // coordinator, and earlier extensions count toward that time.
            SlowCoordinator => window_ms.saturating_sub(self.extension_ms).min(half_ms),
            UnreachableCoordinator => half_ms.saturating_sub(self.extension_ms),
            // These banks have yet to train.
            SlowDelivery => window_ms.max(self.duration_ms / 2),
        }
    }

    /// Counts the overrun of the `previous` round as elapsed, so that deadlines keep their cadence.
    pub(super) fn keep_cadence(&mut self, previous: &Self) {
        self.elapsed_ms = previous
            .overrun_ms
            .min(self.duration_ms / MAX_SHORTENING_DIVISOR);
    }

    /// Makes the next round last its whole duration, since a pause ends the cadence.
    pub(super) fn clear_overrun(&mut self) {
        self.overrun_ms = 0;
    }

    /// Moves the deadline to the present round time.
    pub(super) fn end_now(&mut self) {
        (self.duration_ms, self.extension_ms, self.overrun_ms) = (self.elapsed_ms, 0, 0);
    }

    /// Advances the time of an open round.
    pub(super) fn tick_before_deadline(&mut self, tick: Tick) {
        let max_tick = Timeouts::from_round_trip_ms(tick.round_trip_ms).max_tick;
        let counted_ms = tick
            .elapsed_ms
            .min(max_tick.as_millis() as u64)
            .min(self.get_remaining_ms());
        self.elapsed_ms += counted_ms;
        self.add_overrun(tick.elapsed_ms - counted_ms);
        if Duration::from_millis(tick.elapsed_ms) > max_tick {
            self.extend_deadline(ExtensionCause::TickGap);
        }
        if let Some(cause) = tick.extension_cause {
            self.extend_deadline(cause);
        }
    }

    /// Extends the deadline so that banks have time to retry after `cause`.
    pub(super) fn extend_deadline(&mut self, cause: ExtensionCause) {
        let shortfall_ms = self
            .compute_window_ms(cause)
            .saturating_sub(self.get_remaining_ms());
        let added_ms = shortfall_ms.min(self.get_extension_limit_ms() - self.extension_ms);
        self.extension_ms += added_ms;
        self.add_overrun(added_ms);
    }

    /// Records time that the schedule does not provide for.
    pub(super) fn add_overrun(&mut self, overrun_ms: u64) {
        self.overrun_ms = self.overrun_ms.saturating_add(overrun_ms);
    }
}
