//! The operator's settings for rounds.

use std::time::Duration;

use proofgate_model::TrainingSettings;
use serde::{Deserialize, Serialize};

/// Settings that apply from the next round on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RoundSettings {
    /// The time from a round's opening to its scheduled deadline.
    #[serde(with = "crate::duration")]
    pub duration: Duration,
    /// The least time that remains before the deadline after a leader change or an overload.
    #[serde(with = "crate::duration")]
    pub recovery_window: Duration,
    /// With fewer accepted updates, a round is aborted and nothing is unmasked.
    pub min_participants: u32,
    /// The number of distinct verifiers that must agree on a verdict.
    pub verdict_quorum: u32,
    /// The number of ended rounds whose outcomes, models and audit data are kept.
    pub retained_rounds: u32,
    /// Whether ingest nodes keep the proofs of retained rounds for audits. Masked updates are never kept.
    pub retain_proofs: bool,
    /// Bounds, quantization and the server step.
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
    /// Checks the ranges of all settings but `training`, which depends on the model.
    pub fn validate(&self) -> Result<(), String> {
        const DURATIONS: std::ops::RangeInclusive<Duration> =
            Duration::from_millis(100)..=Duration::from_secs(7 * 86_400);
        for (name, value) in [
            ("duration", self.duration),
            ("recovery_window", self.recovery_window),
        ] {
            if !DURATIONS.contains(&value) {
                return Err(format!("{name} is {value:?}; expected 100ms to 7 days"));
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
                ));
            }
        }
        Ok(())
    }
}
