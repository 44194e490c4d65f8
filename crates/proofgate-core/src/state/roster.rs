//! The enrolled banks, and the keys and nodes that are excluded.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BankId, Principal, PublicKey};

/// Who may take part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The enrolled banks.
    pub banks: BTreeMap<BankId, Enrollment>,
    /// The excluded keys and nodes.
    pub exclusions: Exclusions,
}

/// One enrolled bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment {
    /// The key of its certificate and its signatures.
    pub key: PublicKey,
    /// The first round that opened after its enrollment; 0 in a state that follows from the orders alone.
    pub first_round: u64,
}

/// Revocations are permanent, so a node whose copy is stale never denies a valid member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusions {
    /// The keys of revoked banks, and keys that were rotated out.
    pub revoked_keys: BTreeSet<PublicKey>,
    /// Revoked nodes and operators, and replaced coordinators.
    pub revoked_principals: BTreeSet<Principal>,
    /// Nodes that get no new work.
    pub drained_nodes: BTreeSet<Principal>,
}

impl Exclusions {
    /// Lists the drained nodes that verify nothing. A drained coordinator takes no bodies, but its fallback verifier
    /// still runs, since a round may have no other.
    pub fn list_drained_verifiers(&self) -> impl Iterator<Item = Principal> {
        let drained = self.drained_nodes.iter().copied();
        drained.filter(|node| node.role != crate::Role::Coordinator)
    }

    /// Returns whether the holder of a certificate is locked out.
    pub fn is_revoked(&self, principal: Principal, key: PublicKey) -> bool {
        // A bank can have the public key of an operator or a node enrolled as its own.
        (principal.role == crate::Role::Bank && self.revoked_keys.contains(&key))
            || self.revoked_principals.contains(&principal)
    }
}

impl Roster {
    /// Returns whether `principal`, a node or an operator, is revoked.
    pub fn is_revoked(&self, principal: Principal) -> bool {
        self.exclusions.revoked_principals.contains(&principal)
    }

    /// Lists the banks with their keys, in order.
    pub fn list_keys(&self) -> impl Iterator<Item = (BankId, PublicKey)> {
        self.banks.iter().map(|(&bank, entry)| (bank, entry.key))
    }

    /// Returns the enrollment of `bank` if its key is `key`.
    pub fn find_bank(&self, bank: BankId, key: PublicKey) -> Option<&Enrollment> {
        self.banks
            .get(&bank)
            .filter(|enrollment| enrollment.key == key)
    }
}
