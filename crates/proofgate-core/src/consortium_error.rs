//! Why a consortium file, a charter or a committee is invalid.

use crate::SignatureError;

/// A consortium or committee that cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsortiumError {
    /// The format version is unknown.
    #[error("format_version is {0}; this release reads versions 1 and 2")]
    UnsupportedVersion(u32),
    /// The number of coordinators is not supported.
    #[error("a committee has 3 to 7 coordinators; found {0}")]
    InvalidSize(usize),
    /// Two coordinators share a value that must be unique.
    #[error("two coordinators have the same {0}")]
    Duplicate(&'static str),
    /// A committee change is not signed by the committee before it.
    #[error("invalid committee_changes: {0}")]
    InvalidChange(SignatureError),
    /// The floor is out of range.
    #[error("participant_floor is {0}; expected 1 to {max}", max = crate::MAX_BANK_COUNT)]
    InvalidFloor(u32),
    /// The floor of a weight class is out of range.
    #[error("class_floor is {0}; expected 1 to {max}", max = crate::MAX_BANK_COUNT)]
    InvalidClassFloor(u32),
    /// There is no operator, or two share an id or a key.
    #[error("expected one or more operators, each with its own id and key")]
    InvalidOperators,
    /// The keys of the file do not fit its format version.
    #[error(
        "version 2 has either participant_floor and operators, or upgrade; version 1 has none of them"
    )]
    InvalidCharter,
    /// The upgrade is not signed by a committee.
    #[error("invalid upgrade: {0}")]
    InvalidUpgrade(SignatureError),
}
