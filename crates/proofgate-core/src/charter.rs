//! What no operator action can change: the first operators and the floor on participants.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    CommitteeChain, ConsortiumError, Digest, Endorsed, Principal, PublicKey, Role, SignatureError,
    Statement,
};

/// The key with which an operator signs its orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorKey {
    /// The operator's id.
    pub id: u32,
    /// The Ed25519 key of its certificate and its signatures.
    pub key: PublicKey,
}

impl OperatorKey {
    /// Returns the subject of the operator's certificate.
    pub fn get_principal(&self) -> Principal {
        Principal::new(Role::Operator, self.id)
    }
}

/// The root of the operators' chain. `consortium.toml` holds it; a cluster that was founded in
/// version 1 gets it from a majority of its coordinators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The cluster.
    pub cluster_id: Digest,
    /// The first round to which `participant_floor` applies.
    pub first_round: u64,
    /// Neither coordinators nor banks take part in a round whose `min_participants` is lower.
    pub participant_floor: u32,
    /// The first operators.
    pub operators: Vec<OperatorKey>,
}

impl Statement for Charter {
    const DOMAIN: &'static str = "proofgate/charter/v1";
}

impl Charter {
    /// Checks the range of the floor, and that there are operators with unique ids and keys.
    pub fn validate(&self) -> Result<(), ConsortiumError> {
        let operators = || self.operators.iter();
        if !(1..=crate::MAX_BANK_COUNT).contains(&self.participant_floor) {
            return Err(ConsortiumError::InvalidFloor(self.participant_floor));
        }
        let is_unique = operators().map(|operator| operator.id).all_unique()
            && operators().map(|operator| operator.key).all_unique();
        if self.operators.is_empty() || !is_unique {
            return Err(ConsortiumError::InvalidOperators);
        }
        Ok(())
    }

    /// Returns the least `min_participants` that `round` may have.
    pub fn get_floor(&self, round: u64) -> u32 {
        if round < self.first_round {
            1
        } else {
            self.participant_floor
        }
    }

    /// Returns the key of `operator`, if it is one of the first operators.
    pub fn find_key(&self, operator: Principal) -> Option<PublicKey> {
        let mut operators = self.operators.iter();
        operators.find_map(|entry| (entry.get_principal() == operator).then_some(entry.key))
    }
}

impl CommitteeChain {
    /// Checks that a majority of one of this cluster's committees signed `charter`.
    pub fn verify_charter(&self, charter: &Endorsed<Charter>) -> Result<(), SignatureError> {
        let verify = |round| self.verify(charter, charter.statement.cluster_id, round);
        let changes = self.get_changes_after(0).iter();
        changes.fold(verify(0), |result, change| {
            result.or_else(|_| verify(change.statement.first_round))
        })
    }
}
