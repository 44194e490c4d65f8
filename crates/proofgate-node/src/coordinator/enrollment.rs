//! What the roster says about a caller.

use std::sync::{Arc, Weak};

use proofgate_core::{BankId, Role, state::Roster};
use proofgate_transport::{Peer, Status};

use crate::raft::Replica;

/// Denies a bank that has a certificate but is not enrolled.
pub(super) async fn check_enrolled(replica: &Replica, peer: &Peer) -> Result<(), Status> {
    let is_member = || {
        peer.principal.role != Role::Bank
            || replica
                .applied
                .read()
                .roster
                .find_bank(BankId(peer.principal.id), peer.public_key)
                .is_some()
    };
    if !is_member() {
        replica.catch_up().await?;
    }
    is_member().then_some(()).ok_or_else(|| {
        Status::permission_denied(format!(
            "{} with key {} is not enrolled",
            peer.principal, peer.public_key
        ))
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
