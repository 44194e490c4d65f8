//! The order that upgrades a cluster of version 1.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Roster;
use crate::{BankId, Charter, Endorsed, Principal, PublicKey, Registration, RoundSettings};

/// The first order of a cluster that was founded in version 1. It restates what unsigned operations
/// have set up, so that the operators' chain accounts for all of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The operators' keys and the floor, signed by a majority of coordinators.
    pub charter: Endorsed<Charter>,
    /// The nodes, with their keys and sites.
    pub nodes: Vec<(Principal, Registration)>,
    /// The enrolled banks, in order.
    pub banks: Vec<(BankId, PublicKey)>,
    /// The revoked nodes and operators.
    pub revoked_principals: BTreeSet<Principal>,
    /// The settings.
    pub settings: RoundSettings,
}

impl Upgrade {
    /// Creates the upgrade of a cluster that has `roster` and `settings`.
    pub fn new(
        charter: Endorsed<Charter>,
        nodes: Vec<(Principal, Registration)>,
        roster: &Roster,
        settings: RoundSettings,
    ) -> Self {
        Self {
            charter,
            nodes,
            banks: roster.list_keys().collect(),
            revoked_principals: roster.exclusions.revoked_principals.clone(),
            settings,
        }
    }
}
