//! The signer's keys and state. The other modules of `signer` add its steps.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use proofgate_proof::SecretKey;

use super::{OrderRecord, SuccessorVote, open_round::OpenRound, record::Record, rule::Rules};
use crate::{Certificate, CommitteeChain, Consortium, CoordinatorId, Endorsed, Signed};

/// The secrets of one coordinator.
pub struct SignerKeys {
    /// The coordinator.
    pub id: CoordinatorId,
    /// Signs statements.
    pub signing_key: SigningKey,
    /// Decrypts subset keys.
    pub wrapping_key: SecretKey,
}

/// Decides what one coordinator signs and releases.
pub struct Signer {
    pub(super) keys: SignerKeys,
    pub(super) rules: Rules,
    pub(super) record: Record,
    pub(super) order_record: Option<Arc<OrderRecord>>,
    /// The record of the latest output, and the number of changes until then.
    pub(super) issued: (Record, u64),
    /// From this coordinator's own `consortium.toml`, which no log can change.
    pub(super) consortium: Consortium,
    /// Verified by the signer itself, like `predecessor` and `round`.
    pub(super) committees: CommitteeChain,
    /// The certificate of the round before that of the record.
    pub(super) predecessor: Option<Arc<Endorsed<Certificate>>>,
    pub(super) round: Option<OpenRound>,
    /// The last round that may be sealed, while an eviction is about to freeze the signer.
    pub(super) seal_limit: Option<u64>,
    /// Those that the leader has sent with its latest request.
    pub(super) successor_votes: Vec<Signed<SuccessorVote>>,
}

impl Signer {
    /// Returns the round of the record, and whether the signer may have sealed it. It seals no earlier round.
    /// The settlement of an eviction replaces the record, and with it the seal.
    pub fn get_seal_state(&self) -> (u64, bool) {
        let signed_state = &self.record.signed_state;
        (
            signed_state.round,
            signed_state.is_sealed || signed_state.is_settled,
        )
    }
}
