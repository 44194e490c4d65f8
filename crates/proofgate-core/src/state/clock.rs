//! Round time: the sum of committed ticks, and the extensions that keep honest banks on time.

use serde::{Deserialize, Serialize};

use super::{Disturbance, Tick, UploadCondition};
use crate::RoundSettings;

/// The most that one tick advances round time. A longer tick is a [`Disturbance::TickGap`].
pub const MAX_TICK_MS: u64 = 600;
/// The slowest upload, in bytes per second, for which the body window is long enough.
pub const MIN_UPLOAD_RATE: u64 = 500_000;
const BASE_BODY_WINDOW_MS: u64 = 4_000;
/// The most round time for which a backlog of uploads or slow ticks may delay the body window.
const MAX_BACKLOG_MS: u64 = 600_000;

/// The time of one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundClock {
    pub(crate) duration_ms: u64,
    pub(crate) recovery_window_ms: u64,
    pub(crate) elapsed_ms: u64,
    pub(crate) extension_ms: u64,
    pub(crate) body_window_ms: u64,
    pub(crate) body_elapsed_ms: u64,
    pub(crate) backlog_ms: u64,
}

impl RoundClock {
    pub(super) fn new(settings: &RoundSettings, body_length: usize) -> Self {
        Self {
            duration_ms: settings.duration.as_millis() as u64,
            recovery_window_ms: settings.recovery_window.as_millis() as u64,
            elapsed_ms: 0,
            extension_ms: 0,
            body_window_ms: BASE_BODY_WINDOW_MS + body_length as u64 * 1_000 / MIN_UPLOAD_RATE,
            body_elapsed_ms: 0,
            backlog_ms: 0,
        }
    }

    /// Returns the round time until the deadline, extensions included.
    pub fn get_remaining_ms(&self) -> u64 {
        self.duration_ms + self.extension_ms - self.elapsed_ms
    }

    /// Returns the sum of the extensions.
    pub fn get_extension_ms(&self) -> u64 {
        self.extension_ms
    }

    /// Returns the time that bodies get after the deadline.
    pub fn get_body_window_ms(&self) -> u64 {
        self.body_window_ms
    }

    /// Advances the time of an open round.
    pub(super) fn tick_before_deadline(&mut self, tick: Tick) {
        self.elapsed_ms += tick
            .elapsed_ms
            .min(MAX_TICK_MS)
            .min(self.get_remaining_ms());
        if tick.elapsed_ms > MAX_TICK_MS {
            self.recover(Disturbance::TickGap);
        }
        if let Some(disturbance) = tick.disturbance {
            self.recover(disturbance);
        }
    }

    /// Extends the deadline so that banks have time to retry after `disturbance`.
    pub(super) fn recover(&mut self, disturbance: Disturbance) {
        let window_ms = match disturbance {
            // A coordinator may stay down for long. A bank that sent before the scheduled deadline needs
            // only the time to try another one, and earlier extensions count toward that time.
            Disturbance::UnreachableCoordinator => {
                (self.recovery_window_ms / 2).saturating_sub(self.extension_ms)
            }
            Disturbance::NewTerm | Disturbance::TickGap | Disturbance::Overload => {
                self.recovery_window_ms
            }
        };
        let shortfall_ms = window_ms.saturating_sub(self.get_remaining_ms());
        self.extension_ms =
            (self.extension_ms + shortfall_ms).min(self.duration_ms.max(self.recovery_window_ms));
    }

    /// Advances the body window of a closed round, and returns whether it has run out.
    pub(super) fn tick_after_deadline(&mut self, tick: Tick) -> bool {
        let elapsed_ms = tick.elapsed_ms.min(MAX_TICK_MS);
        let is_gap = tick.elapsed_ms > MAX_TICK_MS;
        let is_backlog = tick.uploads == UploadCondition::Backlog || tick.disturbance.is_some();
        if tick.uploads == UploadCondition::Unavailable {
            self.restart_body_window();
        } else if (is_gap || is_backlog) && self.backlog_ms < MAX_BACKLOG_MS {
            self.backlog_ms += elapsed_ms;
            if is_gap {
                self.restart_body_window();
            }
        } else {
            self.body_elapsed_ms += elapsed_ms;
        }
        self.body_elapsed_ms >= self.body_window_ms
    }

    /// Gives banks a whole body window again, after the service has failed them.
    pub(super) fn restart_body_window(&mut self) {
        self.body_elapsed_ms = 0;
    }
}
