//! Converts a round.

use ed25519_dalek::Signature;

use super::Upgrade;
use crate::{
    CoordinatorId, Digest, Signed, signer, state,
    v1::{
        command::SubsetKey,
        round::{Phase, Round},
    },
};

impl Upgrade for Round {
    type Current = state::Round;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            fold: None,
            checked_fold: None,
            bank_count: None,
            masked_sum: self.masked_sum,
            announcement: self.announcement.upgrade(),
            committee: self.committee.upgrade(),
            settings: self.settings.upgrade(),
            subset_keys: self.subset_keys.upgrade(),
            phase: self.phase.upgrade(),
            clock: self.clock.upgrade(),
            ledger: self.ledger.upgrade(),
            // Each signer audits the sealed sum again.
            abort_request: None,
            dismissed_abort_count: 0,
            abort_signatures: Default::default(),
            certificate: self.certificate.upgrade(),
        }
    }
}

impl Upgrade for Phase {
    type Current = state::Phase;

    fn upgrade(self) -> Self::Current {
        use state::Phase as Current;
        match self {
            Self::Open => Current::Open,
            Self::Closed => Current::Closed,
            Self::Sealed => Current::Sealed,
            Self::Published => Current::Published,
            Self::Aborted => Current::Aborted,
        }
    }
}

/// Version 1 did not sign offers, so this signature is invalid. A signer accepts such keys only under
/// an announcement that a majority has already signed.
impl Upgrade for SubsetKey {
    type Current = Signed<signer::SubsetKey>;

    fn upgrade(self) -> Self::Current {
        let offerer = self.wrapped_keys.first().map_or(0, |(member, _)| member.0);
        Signed {
            signer: CoordinatorId(offerer).into(),
            signature: Signature::from_bytes(&[0; Signature::BYTE_SIZE]),
            statement: signer::SubsetKey {
                cluster_id: Digest::default(),
                committee_version: self.committee_version,
                round: self.round,
                subset: self.subset,
                public_key: self.public_key,
                wrapped_keys: self.wrapped_keys,
            },
        }
    }
}
