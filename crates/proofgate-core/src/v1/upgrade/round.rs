//! Converts a round.

use super::Upgrade;
use crate::{
    state,
    v1::{
        command::{Attestation, SubsetKey},
        round::{Phase, Round},
    },
};

impl Upgrade for Round {
    type Current = state::Round;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            fold: None,
            masked_sum: self.masked_sum,
            announcement: self.announcement.upgrade(),
            committee: self.committee.upgrade(),
            settings: self.settings.upgrade(),
            subset_keys: self.subset_keys.upgrade(),
            phase: self.phase.upgrade(),
            clock: self.clock.upgrade(),
            ledger: self.ledger.upgrade(),
            attestations: self.attestations.upgrade(),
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

impl Upgrade for SubsetKey {
    type Current = state::SubsetKey;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            committee_version: self.committee_version,
            round: self.round,
            subset: self.subset,
            public_key: self.public_key,
            wrapped_keys: self.wrapped_keys,
        }
    }
}

impl Upgrade for Attestation {
    type Current = state::Attestation;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            state: self.state.upgrade(),
            publication: self.publication.upgrade(),
        }
    }
}
