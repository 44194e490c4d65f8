//! Which published models are kept as checkpoints, and for how long.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Announcement, RangeError};

/// Until an operator sets a policy, the checkpoints take at most this much of a coordinator's disk.
pub(super) const DEFAULT_CHECKPOINT_BYTES: u64 = 32 << 30;

/// Which models are kept for a rollback, beyond `retained_rounds`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointPolicy {
    /// The number of checkpoints.
    pub count: u32,
    /// The round time between two checkpoints. Time during a pause does not count.
    #[serde(with = "crate::duration")]
    pub interval: Duration,
}

impl Default for CheckpointPolicy {
    fn default() -> Self {
        Self {
            count: 35,
            interval: Duration::from_secs(86_400),
        }
    }
}

impl CheckpointPolicy {
    pub(super) fn validate(&self) -> Result<(), RangeError> {
        crate::settings::check_duration("interval", self.interval)?;
        crate::settings::check_number("the number of checkpoints", self.count, 0..=1_000)
    }

    /// Returns whether the round of `announcement` is in a later interval than `earlier_round`. The
    /// intervals count from round 0, so replicas agree whichever rounds they have applied themselves.
    pub(super) fn is_checkpoint(&self, announcement: &Announcement, earlier_round: u64) -> bool {
        let compute_index = |round: u64| {
            u128::from(round) * u128::from(announcement.duration_ms)
                / self.interval.as_millis().max(1)
        };
        compute_index(announcement.round) > compute_index(earlier_round)
    }
}

impl fmt::Display for CheckpointPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let interval = humantime::format_duration(self.interval);
        write!(
            formatter,
            "{} checkpoints, one per {interval} of rounds",
            self.count
        )
    }
}
