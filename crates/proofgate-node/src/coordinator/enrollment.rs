//! What the roster says about a caller.

use std::sync::{Arc, Weak};

use proofgate_core::{
    BankId,
    state::{ClusterState, Operation, Roster},
};
use proofgate_transport::Peer;

/// Returns whether `peer`, a bank, has the enrolled key of its id.
pub(super) fn is_enrolled(state: &ClusterState, peer: &Peer) -> bool {
    let bank = BankId(peer.principal.id);
    state.roster.find_bank(bank, peer.public_key).is_some()
}

/// Returns whether `peer`, a bank, has a revoked key of its own id. No order names the owner of a key that
/// version 1 revoked.
pub(super) fn has_former_key(state: &ClusterState, peer: &Peer) -> bool {
    let (bank, key) = (BankId(peer.principal.id), peer.public_key);
    let is_foreign = |&(owner, issued): &(BankId, _)| issued == key && owner != bank;
    let mut orders = state.operator_chain.get_orders().iter();
    state.roster.exclusions.revoked_keys.contains(&key)
        && !orders.any(|order| match order.statement.get_signed_operation() {
            Operation::Enroll(banks) => banks.iter().any(is_foreign),
            Operation::Upgrade(upgrade) => upgrade.banks.iter().any(is_foreign),
            &Operation::RotateKey(owner, issued) => is_foreign(&(owner, issued)),
            _ => false,
        })
}

/// The sorted ids of the latest roster. Counting them for each bank would take quadratic time per round.
#[derive(Default)]
pub(super) struct RosterIndex {
    /// While this reference exists, a changed roster has another address.
    roster: Weak<Roster>,
    banks: Vec<BankId>,
}

impl RosterIndex {
    /// Returns the number of enrolled banks whose id is lower than `bank`.
    pub fn find_rank(&mut self, roster: &Arc<Roster>, bank: BankId) -> usize {
        if self.roster.as_ptr() != Arc::as_ptr(roster) {
            self.roster = Arc::downgrade(roster);
            self.banks = roster.banks.keys().copied().collect();
        }
        self.banks.partition_point(|&other| other < bank)
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::{PublicKey, state::Enrollment};

    use super::*;

    #[test]
    fn rank_follows_each_change_of_the_roster() {
        let (mut index, mut roster) = (RosterIndex::default(), Arc::new(Roster::default()));
        let enrollment = Enrollment {
            key: PublicKey([0; 32]),
            first_round: 0,
        };
        for (id, expected_rank) in [(50, 0), (7, 1), (90, 1), (8, 2)] {
            (Arc::make_mut(&mut roster).banks).insert(BankId(id), enrollment);
            assert_eq!(index.find_rank(&roster, BankId(50)), expected_rank);
        }
    }
}
