//! The operator's settings.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Rejection, training::TrainingSettings};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundSettings {
    #[serde(with = "crate::duration")]
    pub duration: Duration,
    #[serde(with = "crate::duration")]
    pub recovery_window: Duration,
    pub min_participants: u32,
    pub verdict_quorum: u32,
    pub retained_rounds: u32,
    pub retain_proofs: bool,
    pub training: TrainingSettings,
}

impl Default for RoundSettings {
    fn default() -> Self {
        Self {
            duration: Duration::from_secs(600),
            recovery_window: Duration::from_secs(2),
            min_participants: 10,
            verdict_quorum: 2,
            retained_rounds: 12,
            retain_proofs: false,
            training: TrainingSettings::default(),
        }
    }
}

impl RoundSettings {
    pub(super) fn validate(&self) -> Result<(), Rejection> {
        const DURATIONS: std::ops::RangeInclusive<Duration> =
            Duration::from_millis(100)..=Duration::from_secs(7 * 86_400);
        for (name, value) in [
            ("duration", self.duration),
            ("recovery_window", self.recovery_window),
        ] {
            if !DURATIONS.contains(&value) {
                return Err(format!("{name} is {value:?}; expected 100ms to 7 days").into());
            }
        }
        for (name, value, range) in [
            ("min_participants", self.min_participants, 1..=1_000_000),
            ("verdict_quorum", self.verdict_quorum, 1..=3),
            ("retained_rounds", self.retained_rounds, 1..=1_000),
        ] {
            if !range.contains(&value) {
                return Err(format!(
                    "{name} is {value}; expected {} to {}",
                    range.start(),
                    range.end()
                )
                .into());
            }
        }
        Ok(())
    }
}
