//! The operator's settings for rounds.

use std::{ops::RangeInclusive, time::Duration};

use proofgate_model::{PlanInputs, SettingsError, TrainingPlan, TrainingSettings};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ModelState, ids::MAX_BANK_COUNT};

/// The minimum of the setting `silence_timeout`.
pub const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// The fewest sites whose verdicts must agree, whatever `verdict_quorum` is.
pub const MIN_VERDICT_SITES: usize = 2;
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(3_600);

/// The setting `name` is outside its range.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RangeError {
    #[error(
        "min_participants is {found}; participant_floor in consortium.toml requires at least {floor}"
    )]
    BelowFloor { found: u32, floor: u32 },
    #[error(
        "verdict_quorum is {0}; expected at most {1}, the committee's majority, so that verdicts need no site that may be down"
    )]
    VerdictQuorum(u32, usize),
    #[error("{name} is {value:?}; expected 100ms to 7 days")]
    Duration { name: &'static str, value: Duration },
    #[error(
        "silence_timeout is {0:?}; expected {MIN_SILENCE_TIMEOUT:?} to {MAX_SILENCE_TIMEOUT:?}"
    )]
    SilenceTimeout(Duration),
    #[error("{name} is {value}; expected {} to {}", range.start(), range.end())]
    Number {
        name: &'static str,
        value: u32,
        range: RangeInclusive<u32>,
    },
}

/// Settings that apply from the next round on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct RoundSettings {
    /// The time from a round's opening to its scheduled deadline.
    #[serde(with = "crate::duration")]
    pub duration: Duration,
    /// The least time that remains before the deadline after a leader change or an overload.
    #[serde(with = "crate::duration")]
    pub recovery_window: Duration,
    /// The slowest upload, in bytes per second, for which the body window is long enough: after the
    /// deadline, a body gets 4 s plus its length at this rate.
    pub min_upload_rate: u32,
    /// How long a silent bank is awaited after the deadline, beside four of its round trips, and at most for
    /// the body window. The minimum is 1 s. Without it, a bank may be silent for 15 s.
    #[serde(with = "crate::duration::optional")]
    pub silence_timeout: Option<Duration>,
    /// The time after the deadline by which an upload that outlasts the body window must be able to finish. Two body windows
    /// are always allowed. The default is a quarter of `duration`, or those two windows if `silence_timeout` is set.
    #[serde(with = "crate::duration::optional")]
    pub upload_limit: Option<Duration>,
    /// Whether a round closes as soon as every bank of its roster is accepted. It saves the rest of `duration`, and is
    /// off by default because banks plan by the deadline. Turn it on if all banks submit at once; see journal/tasks.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub early_close: bool,
    /// With fewer accepted updates, a round is aborted and nothing is unmasked. The default is half
    /// of the roster, and at least the consortium's floor.
    pub min_participants: Option<u32>,
    /// The number of sites that must agree on a verdict. A value of 1 counts as 2.
    pub verdict_quorum: u32,
    /// The number of published rounds whose models and audit data are kept, and of ended rounds whose
    /// outcomes are kept.
    pub retained_rounds: u32,
    /// Whether ingest nodes keep the proofs of retained rounds for audits. Masked updates are never kept.
    pub retain_proofs: bool,
    /// Bounds, quantization and the server step.
    pub training: TrainingSettings,
}

/// The canonical encoding of [`RoundSettings`], which operators sign.
#[derive(Serialize, Deserialize)]
struct CanonicalSettings {
    duration: Duration,
    recovery_window: Duration,
    min_upload_rate: u32,
    min_participants: Option<u32>,
    verdict_quorum: u32,
    retained_rounds: u32,
    options: CanonicalOptions,
    training: TrainingSettings,
}

/// The first two variants have the bytes of `retain_proofs` in release 0.2, so its orders keep their digests.
#[derive(Serialize, Deserialize)]
enum CanonicalOptions {
    DeleteProofs,
    RetainProofs,
    WithSilenceTimeout(bool, Duration),
    WithUploadLimit(bool, Option<Duration>, Duration),
    WithEarlyClose(bool, Option<Duration>, Option<Duration>),
}

impl Serialize for RoundSettings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let settings = CanonicalSettings {
            duration: self.duration,
            recovery_window: self.recovery_window,
            min_upload_rate: self.min_upload_rate,
            min_participants: self.min_participants,
            verdict_quorum: self.verdict_quorum,
            retained_rounds: self.retained_rounds,
            options: match (self.retain_proofs, self.silence_timeout, self.upload_limit) {
                (retains, timeout, limit) if self.early_close => {
                    CanonicalOptions::WithEarlyClose(retains, timeout, limit)
                }
                (false, None, None) => CanonicalOptions::DeleteProofs,
                (true, None, None) => CanonicalOptions::RetainProofs,
                (retains, Some(timeout), None) => {
                    CanonicalOptions::WithSilenceTimeout(retains, timeout)
                }
                (retains, timeout, Some(limit)) => {
                    CanonicalOptions::WithUploadLimit(retains, timeout, limit)
                }
            },
            training: self.training.clone(),
        };
        settings.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RoundSettings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let settings = CanonicalSettings::deserialize(deserializer)?;
        let early_close = matches!(settings.options, CanonicalOptions::WithEarlyClose(..));
        let (retain_proofs, silence_timeout, upload_limit) = match settings.options {
            CanonicalOptions::DeleteProofs => (false, None, None),
            CanonicalOptions::RetainProofs => (true, None, None),
            CanonicalOptions::WithSilenceTimeout(retains, timeout) => {
                (retains, Some(timeout), None)
            }
            CanonicalOptions::WithUploadLimit(retains, timeout, limit) => {
                (retains, timeout, Some(limit))
            }
            CanonicalOptions::WithEarlyClose(retains, timeout, limit) => (retains, timeout, limit),
        };
        Ok(Self {
            duration: settings.duration,
            recovery_window: settings.recovery_window,
            min_upload_rate: settings.min_upload_rate,
            silence_timeout,
            upload_limit,
            early_close,
            min_participants: settings.min_participants,
            verdict_quorum: settings.verdict_quorum,
            retained_rounds: settings.retained_rounds,
            retain_proofs,
            training: settings.training,
        })
    }
}

impl Default for RoundSettings {
    fn default() -> Self {
        Self {
            duration: Duration::from_secs(600),
            recovery_window: Duration::from_secs(2),
            min_upload_rate: 500_000,
            silence_timeout: None,
            upload_limit: None,
            early_close: false,
            min_participants: None,
            verdict_quorum: 2,
            retained_rounds: 12,
            retain_proofs: false,
            training: TrainingSettings::default(),
        }
    }
}

impl RoundSettings {
    /// Returns the settings before the first order. They are those of release 0.2, so that its logs
    /// and chains replay unchanged.
    pub fn create_initial() -> Self {
        Self {
            training: TrainingSettings::UNVERSIONED,
            ..Self::default()
        }
    }

    /// Returns the plan of `round`, which trains a model of `dimension` coordinates from `base`.
    pub fn resolve_plan(
        &self,
        model_round: u64,
        bank_count: u32,
        step_gain: f64,
        (base, dimension): (ModelState, u64),
    ) -> Result<TrainingPlan, SettingsError> {
        self.training.resolve_round(&PlanInputs {
            round: model_round,
            bank_count,
            dimension: dimension as usize,
            model_length: base.model.length,
            profile: base.profile,
            step_gain,
        })
    }

    /// Returns the `min_participants` of a round with `bank_count` banks, which is at least `floor`.
    pub fn resolve_min_participants(&self, bank_count: u32, floor: u32) -> u32 {
        let half = bank_count.div_ceil(2);
        self.min_participants.unwrap_or(half).max(floor)
    }

    /// Returns the value of `silence_timeout`, or its minimum.
    pub fn get_silence_timeout(&self) -> Duration {
        self.silence_timeout.unwrap_or(MIN_SILENCE_TIMEOUT)
    }

    /// Returns the number of sites that must agree on a verdict.
    pub fn get_verdict_site_count(&self) -> usize {
        MIN_VERDICT_SITES.max(self.verdict_quorum as usize)
    }

    /// Checks that `min_participants` is at least `floor`.
    pub fn check_participant_floor(&self, floor: u32) -> Result<(), RangeError> {
        let found = self.min_participants.filter(|&found| found < floor);
        found.map_or(Ok(()), |found| Err(RangeError::BelowFloor { found, floor }))
    }

    /// Checks that `majority` sites suffice for a verdict.
    pub fn check_verdict_quorum(&self, majority: usize) -> Result<(), RangeError> {
        match self.get_verdict_site_count() <= majority {
            true => Ok(()),
            false => Err(RangeError::VerdictQuorum(self.verdict_quorum, majority)),
        }
    }

    /// Checks the ranges of all settings but `training`, which depends on the model.
    pub fn validate(&self) -> Result<(), RangeError> {
        check_duration("duration", self.duration)?;
        check_duration("recovery_window", self.recovery_window)?;
        (self.upload_limit).map_or(Ok(()), |limit| check_duration("upload_limit", limit))?;
        let silence_timeout = self.get_silence_timeout();
        if !(MIN_SILENCE_TIMEOUT..=MAX_SILENCE_TIMEOUT).contains(&silence_timeout) {
            return Err(RangeError::SilenceTimeout(silence_timeout));
        }
        for (name, value, range) in [
            (
                "min_upload_rate",
                self.min_upload_rate,
                10_000..=1_000_000_000,
            ),
            (
                "min_participants",
                self.min_participants.unwrap_or(1),
                1..=MAX_BANK_COUNT,
            ),
            ("verdict_quorum", self.verdict_quorum, 1..=3),
            ("retained_rounds", self.retained_rounds, 1..=1_000),
        ] {
            check_number(name, value, range)?;
        }
        Ok(())
    }
}

pub(crate) fn check_duration(name: &'static str, value: Duration) -> Result<(), RangeError> {
    let range = Duration::from_millis(100)..=Duration::from_secs(7 * 86_400);
    (range.contains(&value).then_some(())).ok_or(RangeError::Duration { name, value })
}

pub(crate) fn check_number(
    name: &'static str,
    value: u32,
    range: RangeInclusive<u32>,
) -> Result<(), RangeError> {
    (range.contains(&value).then_some(())).ok_or(RangeError::Number { name, value, range })
}
