//! Converts round time.

use super::Upgrade;
use crate::{state, v1::clock::RoundClock};

impl Upgrade for RoundClock {
    type Current = state::RoundClock;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            duration_ms: self.duration_ms,
            recovery_window_ms: self.recovery_window_ms,
            elapsed_ms: self.elapsed_ms,
            extension_ms: self.extension_ms,
            body_window_ms: self.body_window_ms,
            overrun_ms: 0,
        }
    }
}
