//! Why a consortium file, a charter or a committee is invalid.

use crate::{Principal, SignatureError, SiteId};

/// A consortium or committee that cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsortiumError {
    /// The format version is unknown.
    #[error("format_version is {0}; this release reads versions 1 to 3")]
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
        "version 3 has participant_floor, operators and approval_threshold; version 2 has either participant_floor and operators, or upgrade; version 1 has none of them"
    )]
    InvalidCharter,
    /// `admin_sites` names a key that is not a founding operator.
    #[error("{0} has a site, but is not a founding operator")]
    UnknownAdmin(Principal),
    /// An operator's site has no coordinator.
    #[error(
        "the site of {0} is {1}, which has no coordinator; a site has the id of its founding coordinator"
    )]
    UnknownSite(Principal, SiteId),
    /// The approval threshold is 0.
    #[error("the approval threshold is 0; expected at least 1")]
    ZeroApprovalThreshold,
    /// One site could block every approval.
    #[error(
        "an approval threshold of {threshold} needs admins at more than {threshold} sites, so that the others can evict a site or replace a lost key; {site_count} sites have one"
    )]
    TooFewAdminSites {
        /// The approval threshold.
        threshold: u32,
        /// The number of sites with an admin.
        site_count: usize,
    },
    /// The upgrade is not signed by a committee.
    #[error("invalid upgrade: {0}")]
    InvalidUpgrade(SignatureError),
}
