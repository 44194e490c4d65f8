//! What one coordinator knows of a round, and no log entry holds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::IntoStaticStr;

use super::Delay;
use crate::{BankId, Refusal};

/// When a round changed its phase. A time is `None` if no coordinator observed that change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTimes {
    /// When it was announced, in milliseconds since 1970.
    pub opened_unix_ms: Option<u64>,
    /// When its deadline passed.
    pub closed_unix_ms: Option<u64>,
    /// When it was certified.
    pub ended_unix_ms: Option<u64>,
    /// The time from the deadline to the certificate, by a monotonic clock.
    pub closing_ms: Option<u64>,
}

/// Why a coordinator kept a header out of the log. No variant accuses a bank of cheating, because one
/// coordinator's report is enough to record it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AdmissionRefusal {
    #[error("the header arrived after the deadline")]
    Late,
    #[error("the header arrived when the round was no longer retained")]
    Expired,
    #[error("the header came without a commitment")]
    NoCommitment,
    #[error("the header had an invalid signature, key or cluster id")]
    Malformed,
    #[error("the bank's key was not on the round's roster")]
    UnknownBank,
    #[error("the bank's key was revoked")]
    RevokedBank,
    #[error("the bank sent too many different headers")]
    TooManyAttempts,
    #[error("the header arrived after the round was aborted")]
    RoundAborted,
}

impl AdmissionRefusal {
    /// Converts the refusal of a header that is not in the log. `wrong_round` belongs to no round.
    pub fn from_refusal(refusal: &Refusal) -> Option<Self> {
        Some(match refusal {
            Refusal::Late { .. } => Self::Late,
            Refusal::Expired { .. } => Self::Expired,
            Refusal::NoCommitment { .. } => Self::NoCommitment,
            Refusal::Malformed { .. } => Self::Malformed,
            Refusal::UnknownBank { .. } => Self::UnknownBank,
            Refusal::RevokedBank { .. } => Self::RevokedBank,
            Refusal::TooManyAttempts { .. } => Self::TooManyAttempts,
            Refusal::RoundAborted { .. } => Self::RoundAborted,
            _ => return None,
        })
    }

    /// Returns the same name as [`Refusal::get_reason`].
    pub fn get_reason(self) -> &'static str {
        self.into()
    }
}

/// What one coordinator has observed of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Observation {
    /// Grows with every change.
    pub version: u64,
    /// The times, by this coordinator's clocks.
    pub times: RoundTimes,
    /// This coordinator's first final refusal to each bank whose header it kept out of the log.
    pub refusals: BTreeMap<BankId, AdmissionRefusal>,
    /// What the round waited for after its deadline, longest first.
    pub delays: Vec<Delay>,
}

impl Observation {
    /// Adds another copy of the same coordinator's observation. Where they conflict, the higher version
    /// counts. Nothing is removed, since a coordinator that has lost its disk starts an empty observation.
    pub fn merge(&mut self, mut other: Self) {
        if other.version > self.version {
            std::mem::swap(self, &mut other);
        }
        let (times, older) = (&mut self.times, other.times);
        times.opened_unix_ms = times.opened_unix_ms.or(older.opened_unix_ms);
        times.closed_unix_ms = times.closed_unix_ms.or(older.closed_unix_ms);
        times.ended_unix_ms = times.ended_unix_ms.or(older.ended_unix_ms);
        times.closing_ms = times.closing_ms.or(older.closing_ms);
        for (bank, refusal) in other.refusals {
            self.refusals.entry(bank).or_insert(refusal);
        }
        if self.delays.is_empty() {
            self.delays = other.delays;
        }
    }
}
