//! Decides whether the service has a body. The requests for uploads and the wait for bodies both follow it.
//!
//! A holder that is late still counts: a further upload would share the links that make it late.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    Principal,
    state::{Attempt, Round},
    timeouts::NODE_LOST_TIMEOUT,
};

/// Returns whether each holder of `attempt` is lost, or is among the `unreadable_holders`, from which direct reads
/// have failed. A node that has reported the loss of its copy is no holder.
pub(super) fn is_body_missing(
    attempt: &Attempt,
    get_silence: impl Fn(Principal) -> Duration,
    unreadable_holders: &BTreeSet<Principal>,
) -> bool {
    (attempt.holders.iter()).all(|holder| {
        get_silence(holder.node) >= NODE_LOST_TIMEOUT || unreadable_holders.contains(&holder.node)
    })
}

impl Round {
    /// Returns whether the bank of `attempt` should upload its body: it is needed, and each holder is lost or unreadable.
    pub fn needs_upload(
        &self,
        attempt: &Attempt,
        get_silence: impl Fn(Principal) -> Duration,
        unreadable_holders: &BTreeSet<Principal>,
    ) -> bool {
        self.is_deciding()
            && !self.is_folded(attempt)
            && is_body_missing(attempt, get_silence, unreadable_holders)
    }
}
