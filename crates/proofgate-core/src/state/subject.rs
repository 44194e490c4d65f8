//! The logged statements that coordinators sign.

use serde::{Deserialize, Serialize};

/// A statement in the log that awaits signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// The announcement of a round.
    Announcement(u64),
    /// A round's batch of acceptances, by its index.
    Batch(u64, u32),
    /// A vote on the request to abort a round.
    AbortVote(u64, Vote),
    /// The certificate of an aborted round.
    Abort(u64),
    /// A committee, by its version.
    Committee(u32),
}

/// A signer's answer to an [`AbortRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The number of requests that the round dismissed before this one.
    pub request_index: u32,
    /// False if the signer has already signed something that excludes the abort.
    pub is_consent: bool,
}
