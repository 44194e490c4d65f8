//! The enrolled banks and the exclusions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BankId, Principal, PublicKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub banks: BTreeMap<BankId, Enrollment>,
    pub exclusions: Exclusions,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment {
    pub key: PublicKey,
    pub first_round: u64,
}
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusions {
    pub revoked_keys: BTreeSet<PublicKey>,
    pub revoked_principals: BTreeSet<Principal>,
    pub drained_nodes: BTreeSet<Principal>,
}

impl Roster {
    pub(super) fn is_revoked(&self, principal: Principal) -> bool {
        self.exclusions.revoked_principals.contains(&principal)
    }
    pub(super) fn find_bank(&self, bank: BankId, key: PublicKey) -> Option<&Enrollment> {
        self.banks
            .get(&bank)
            .filter(|enrollment| enrollment.key == key)
    }
}
