//! The signed reports in which ingest roles say which bodies they store.

use serde::{Deserialize, Serialize};

use crate::{Digest, Principal, Refusal, Statement, SubmissionId};

/// An ingest role that stores a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The node.
    pub node: Principal,
    /// Changes whenever the node starts.
    pub incarnation: u64,
}

/// What an ingest role found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BodyReport {
    /// The body matches its header and is on the node. It counts as stored once it has as many such
    /// reports as a subset has members, from two sites at least.
    Stored,
    /// The bank itself sent bytes that do not match its header. The reports of two sites refuse the submission.
    Mismatch(Box<Refusal>),
    /// The node's copy is missing or corrupt.
    Lost,
}

/// A batch of one ingest role's reports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BodyReports {
    /// The digest of the announcement against which the node checked the bodies.
    pub announcement: Digest,
    /// The node's incarnation.
    pub incarnation: u64,
    /// The reports.
    pub reports: Vec<(SubmissionId, BodyReport)>,
}

impl Statement for BodyReports {
    const DOMAIN: &'static str = "proofgate/body-reports/v1";
}
