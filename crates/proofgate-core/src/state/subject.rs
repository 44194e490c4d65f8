//! The logged statements that coordinators sign.

use serde::{Deserialize, Serialize};

/// A statement in the log that awaits signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// The announcement of a round.
    Announcement(u64),
    /// A round's batch of acceptances, by its index.
    Batch(u64, u32),
    /// An objection to the request to abort a round. Logs of release 0.4 also hold their consents in this form.
    AbortVote(u64, Vote),
    /// The certificate of an aborted round.
    Abort(u64),
    /// A committee, by its version.
    Committee(u32),
    /// A step of the decision on a round's abort, after this number of dismissed requests.
    AbortStep(u64, u32, AbortStep),
}

/// What signers sign so that those who voted with the minority can follow the decision on an abort. No signer
/// both dismisses and upholds a request, so at most one of the two has a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AbortStep {
    /// The signer consents to the current request, and signs no seal and no model until that is dismissed.
    Consent,
    /// The earlier requests are dismissed. A majority frees the signers that have consented to them.
    Dismiss,
    /// The current request will never be dismissed. With a majority of consents, a majority shows that whatever
    /// they exclude cannot be completed, which frees the signers that have signed it.
    Uphold,
}

/// A signer's answer to an [`AbortRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The number of requests that the round dismissed before this one.
    pub request_index: u32,
    /// False if the signer has already signed something that excludes the abort.
    pub is_consent: bool,
}
