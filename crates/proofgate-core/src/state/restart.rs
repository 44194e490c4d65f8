//! The state from which Raft restarts after an eviction. It is a function of signed statements alone:
//! the operator computes it, and each coordinator computes it again before it founds a new group on it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ClusterState, Operation, OperationError, OperatorChain, Order, Round, StateError};
use crate::{Consortium, CoordinatorId, Digest, Signed, Statement};

/// What an operator signs to restart Raft.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartOrder {
    /// The epoch of the state. No two restarts have the same.
    pub epoch: u32,
    /// The hash of the encoded state, which covers the cluster.
    pub state: Digest,
    /// The coordinators that found the new Raft group.
    pub voters: BTreeSet<CoordinatorId>,
}

impl Statement for RestartOrder {
    const DOMAIN: &'static str = "proofgate/restart/v1";
}

/// A [`RestartOrder`] with its state.
#[derive(Clone, Debug)]
pub struct Restart {
    /// The order.
    pub order: Signed<RestartOrder>,
    /// The encoded [`ClusterState`].
    pub state: Bytes,
}

impl Restart {
    /// Returns the state if the admin that ordered its eviction signed it, it holds nothing but what its signed statements
    /// imply, and it keeps everything that `own` has certified.
    pub fn verify(
        &self,
        consortium: &Consortium,
        own: &ClusterState,
    ) -> Result<ClusterState, StateError> {
        let order = &self.order.statement;
        if order.state != Digest::compute(&self.state) {
            return Err(StateError::Unsupported("restart order"));
        }
        let transcript = ClusterState::decode(self.state.clone())?.to_cluster_transcript(true);
        let mut state = ClusterState::restore(consortium, &[&transcript]);
        state.retire_leavers(&order.voters);
        state.operator_chain.verify(&self.order)?;
        state.check_keeps_certified(own)?;
        let is_voter = |&id: &CoordinatorId| {
            state.committees.has_member(id) && !state.roster.is_revoked(id.into())
        };
        let is_valid = order.epoch == state.get_epoch()
            && (state.operator_chain.find_last_eviction())
                .is_some_and(|(_, last)| last.signer == self.order.signer)
            && !own.roster.is_revoked(self.order.signer)
            && !state.roster.is_revoked(self.order.signer)
            && order.voters.len() >= 2
            && order.voters.iter().all(is_voter);
        match (is_valid, state.encode() == self.state) {
            (true, true) => Ok(state),
            (false, _) => Err(StateError::Unsupported("restart order")),
            (_, false) => Err(StateError::Unsupported("state")),
        }
    }
}

impl OperatorChain {
    /// Returns whether `head` is the head of this chain, or has been.
    pub fn has_head(&self, head: Digest) -> bool {
        head == self.get_head()
            || (self.get_orders().iter()).any(|order| order.statement.previous == head)
    }

    /// Returns the latest order to evict, with its coordinator.
    pub(crate) fn find_last_eviction(&self) -> Option<(CoordinatorId, &Signed<Order>)> {
        let mut orders = self.get_orders().iter().rev();
        orders.find_map(|order| match order.statement.operation {
            Operation::Evict(evicted) => Some((evicted, &**order)),
            _ => None,
        })
    }

    /// Lists the coordinator of each order to evict. An eviction has one order per attempt that froze a signer.
    pub fn list_evicted(&self) -> impl Iterator<Item = CoordinatorId> {
        self.index.evicted.iter().copied()
    }
}

impl ClusterState {
    /// Returns the number of orders to evict, which identifies the Raft group.
    pub fn get_epoch(&self) -> u32 {
        self.operator_chain.list_evicted().count() as u32
    }

    /// Returns whether `round` opened before the latest eviction. Its ledger then holds only receipts.
    pub fn is_restored(&self, round: &Round) -> bool {
        self.predates_eviction(&round.announcement.statement)
    }

    /// Returns whether `announcement` names neither the latest eviction, if there is one, nor a later order.
    pub(crate) fn predates_eviction(&self, announcement: &crate::Announcement) -> bool {
        let Some(named_head) = announcement.operator_chain else {
            return self.get_epoch() > 0;
        };
        let mut head = self.operator_chain.get_head();
        for order in self.operator_chain.get_orders().iter().rev() {
            if head == named_head {
                break;
            }
            if matches!(order.statement.operation, Operation::Evict(_)) {
                return true;
            }
            head = order.statement.previous;
        }
        false
    }

    /// Lists the members of the latest committee that are not revoked. The seat of an evicted member
    /// counts toward the size of a majority until it is replaced.
    pub fn list_active_members(&self) -> impl Iterator<Item = &crate::Member> {
        let members = self.committees.get_latest().members.iter();
        members.filter(|member| !self.roster.is_revoked(member.id.into()))
    }

    /// Lists the coordinators that are revoked, evicted or replaced.
    pub fn list_revoked_coordinators(&self) -> impl Iterator<Item = CoordinatorId> {
        let revoked = self.roster.exclusions.revoked_principals.iter();
        let coordinators = revoked.filter(|principal| principal.role == crate::Role::Coordinator);
        coordinators.map(|principal| CoordinatorId(principal.id))
    }

    /// Returns the order, due before an eviction, that pins the key of each member whose own order is lost. Its last copy can be at
    /// the member that it has replaced, which is not asked. After an upgrade from version 1, it also pins the
    /// site of each replacement, which the order to evict would otherwise change.
    pub fn find_missing_registration(&self, consortium: &Consortium) -> Option<Operation> {
        let (committees, registry) = (&self.committees, &self.registry);
        let latest = committees.get_latest();
        let previous = (latest.version.checked_sub(1))
            .and_then(|version| committees.list_committees().nth(version as usize));
        let members = latest.members.iter().enumerate();
        let unregistered =
            members.filter(|(_, member)| registry.get_key(member.id.into()).is_none());
        let mut nodes = Vec::from_iter(unregistered.map(|(index, member)| {
            let replaced = previous
                .and_then(|it| it.members.get(index))
                .map(|old| old.id);
            (
                member.id.into(),
                registry.derive_registration(member, replaced),
            )
        }));
        if consortium.get_founding_charter().is_none() {
            nodes.extend(registry.list_nodes().filter(|(node, entry)| {
                node.role == crate::Role::Coordinator && entry.site.0 != node.id
            }));
        }
        (!nodes.is_empty()).then_some(Operation::Register(nodes))
    }

    /// Checks that a majority remains without `evicted`.
    pub fn check_eviction(&self, evicted: CoordinatorId) -> Result<(), OperationError> {
        if !self.has_majority_without(evicted.into()) {
            return Err(OperationError::NoMajorityLeft(evicted.into()));
        }
        Ok(())
    }
}
