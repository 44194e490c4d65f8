//! Round time and its extensions.

use serde::{Deserialize, Serialize};

use super::{
    command::{RecoveryCause, Tick, UploadCondition},
    settings::RoundSettings,
};

const MAX_TICK_MS: u64 = 600;
const MIN_UPLOAD_RATE: u64 = 500_000;
const BASE_BODY_WINDOW_MS: u64 = 4_000;
const MAX_BACKLOG_MS: u64 = 600_000;
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundClock {
    pub duration_ms: u64,
    pub recovery_window_ms: u64,
    pub elapsed_ms: u64,
    pub extension_ms: u64,
    pub body_window_ms: u64,
    pub body_elapsed_ms: u64,
    pub backlog_ms: u64,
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
    pub(super) fn get_remaining_ms(&self) -> u64 {
        self.duration_ms + self.extension_ms - self.elapsed_ms
    }
    pub(super) fn get_body_window_ms(&self) -> u64 {
        self.body_window_ms
    }
    pub(super) fn tick_before_deadline(&mut self, tick: Tick) {
        self.elapsed_ms += tick
            .elapsed_ms
            .min(MAX_TICK_MS)
            .min(self.get_remaining_ms());
        if tick.elapsed_ms > MAX_TICK_MS {
            self.recover(RecoveryCause::TickGap);
        }
        if let Some(recovery_cause) = tick.recovery_cause {
            self.recover(recovery_cause);
        }
    }
    pub(super) fn recover(&mut self, recovery_cause: RecoveryCause) {
        let window_ms = match recovery_cause {
            // A coordinator may stay down for long. A bank that sent before the scheduled deadline needs
            // only the time to try another one, and earlier extensions count toward that time.
            RecoveryCause::UnreachableCoordinator => {
                (self.recovery_window_ms / 2).saturating_sub(self.extension_ms)
            }
            RecoveryCause::NewTerm | RecoveryCause::TickGap | RecoveryCause::Overload => {
                self.recovery_window_ms
            }
        };
        let shortfall_ms = window_ms.saturating_sub(self.get_remaining_ms());
        self.extension_ms =
            (self.extension_ms + shortfall_ms).min(self.duration_ms.max(self.recovery_window_ms));
    }
    pub(super) fn tick_after_deadline(&mut self, tick: Tick) -> bool {
        let elapsed_ms = tick.elapsed_ms.min(MAX_TICK_MS);
        let is_gap = tick.elapsed_ms > MAX_TICK_MS;
        let is_backlog = tick.uploads == UploadCondition::Backlog || tick.recovery_cause.is_some();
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
    pub(super) fn restart_body_window(&mut self) {
        self.body_elapsed_ms = 0;
    }
}
