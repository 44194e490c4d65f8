//! What the signer keeps in memory about the round whose announcement it has signed.

use std::sync::Arc;

use super::{RoundKeys, Seal, chain::Chain};
use crate::Announcement;

/// What the signer has verified of the record's round.
pub(super) struct OpenRound {
    pub(super) announcement: Announcement,
    pub keys: Arc<RoundKeys>,
    pub(super) chain: Chain,
}

impl OpenRound {
    pub(super) fn to_seal(&self) -> Seal {
        Seal {
            round: self.announcement.round,
            announcement: self.keys.announcement,
            head: self.chain.get_head(),
        }
    }
}
