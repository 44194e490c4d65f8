//! The state from which Raft restarts after an eviction.
//!
//! The evicted coordinator may have shown each of the others another log. The operator therefore
//! merges their states into one, ends the round as the signers have settled it, and signs the result.
//! The remaining coordinators check it like a snapshot, and found a new Raft group on it.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Changes, ClusterState, Command, Operation, OperationError, Order, Phase, StateError};
use crate::{
    Certificate, Committee, Consortium, CoordinatorId, Digest, Endorsed, Refusal, Signed,
    Statement, signer::Settlement,
};

/// What an operator signs to restart Raft.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartOrder {
    /// The number of evictions, this one included.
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
    /// Returns the state if an operator signed it, and it keeps everything that `own` has certified.
    pub fn verify(
        &self,
        consortium: &Consortium,
        own: &ClusterState,
    ) -> Result<ClusterState, StateError> {
        let order = &self.order.statement;
        let state = ClusterState::decode(self.state.clone())?;
        state.verify_evidence(consortium)?;
        state.operator_chain.verify(&self.order)?;
        state.check_keeps_certified(own)?;
        let is_revoked =
            |principal| own.roster.is_revoked(principal) || state.roster.is_revoked(principal);
        let is_voter =
            |&id: &CoordinatorId| state.committees.has_member(id) && !is_revoked(id.into());
        let is_valid = order.state == Digest::compute(&self.state)
            && order.epoch == state.get_epoch()
            && !is_revoked(self.order.signer)
            && order.voters.len() >= 2
            && order.voters.iter().all(is_voter);
        is_valid
            .then_some(state)
            .ok_or(StateError::Unsupported("restart order"))
    }
}

impl ClusterState {
    /// Returns the number of evictions. Each one starts a new Raft group.
    pub fn get_epoch(&self) -> u32 {
        let orders = self.operator_chain.get_orders().iter();
        orders
            .filter(|order| matches!(order.statement.operation, Operation::Evict(_)))
            .count() as u32
    }

    /// Merges the `states` of the remaining coordinators, which are not empty, into one in
    /// which no round is in progress.
    pub fn merge_settled(
        states: &[Self],
        settlement: Settlement<Endorsed<Certificate>, Endorsed<Committee>>,
    ) -> Result<Self, StateError> {
        let count_settled = |state: &Self| match (&settlement, &state.round) {
            (Settlement::Certificate(certificate), Some(round))
                if round.is_ended_by(&certificate.statement) =>
            {
                Some(round.ledger.get_accepted_count())
            }
            _ => None,
        };
        let get_progress = |state: &&Self| {
            let version = state.committees.get_latest().version;
            let order_count = state.operator_chain.get_orders().len();
            (
                state.get_epoch(),
                state.certificates.len(),
                version,
                count_settled(state),
                order_count,
            )
        };
        let base = states.iter().max_by_key(get_progress);
        let mut merged = base.expect("states is not empty").clone();
        merged.next_subset_keys.clear();
        match settlement {
            Settlement::Nothing => {}
            Settlement::Certificate(certificate) => merged.end_round(certificate),
            Settlement::Successor(successor) => merged.committees.extend(successor)?,
        }
        // No signer has signed the announcement of a round that the settlement leaves open.
        merged.round = None;
        (
            merged.next_members,
            merged.awaited_newcomer,
            merged.next_committee,
        ) = (None, None, None);
        // An order that is known already, or that names another head, is ignored.
        for order in states
            .iter()
            .flat_map(|state| state.operator_chain.get_orders())
        {
            merged.apply(Command::Operate(order.clone()), &mut Changes::default());
        }
        Ok(merged)
    }

    /// Applies an [`Operation::Evict`], which no log may hold.
    pub fn apply_eviction(&mut self, order: Arc<Signed<Order>>) {
        self.apply_order(order, &mut Changes::default());
        self.change_committee();
    }

    /// Checks that `evicted` can be evicted.
    pub fn check_eviction(&self, evicted: CoordinatorId) -> Result<(), OperationError> {
        if !self.committees.has_member(evicted) {
            return Err(OperationError::NotAMember(evicted));
        }
        if !self.has_majority_without(evicted.into()) {
            return Err(OperationError::NoMajorityLeft(evicted.into()));
        }
        Ok(())
    }

    /// Revokes the site of `evicted`, and proposes the committee without it if that is large enough.
    pub(super) fn evict_site(&mut self, evicted: CoordinatorId) -> Result<(), OperationError> {
        (
            self.next_members,
            self.awaited_newcomer,
            self.next_committee,
        ) = (None, None, None);
        self.check_eviction(evicted)?;
        let exclusions = &mut Arc::make_mut(&mut self.roster).exclusions;
        exclusions
            .revoked_principals
            .extend(self.registry.list_site(evicted));
        let mut members = self.committees.get_latest().members.clone();
        let removed = members
            .extract_if(.., |member| member.id == evicted)
            .count();
        if removed > 0 && Committee::SIZES.contains(&members.len()) {
            self.next_members = Some(members);
        }
        Ok(())
    }

    /// Appends `certificate` unless it is known, and archives its round if that is the current one.
    fn end_round(&mut self, certificate: Endorsed<Certificate>) {
        let (statement, number) = (&certificate.statement, certificate.statement.round);
        if self.get_certificate(number).is_some() {
            return;
        }
        let round = self.round.take();
        let Some(mut round) = round.filter(|round| round.is_ended_by(statement)) else {
            self.model = self
                .model
                .map(|(_, dimension)| statement.to_model(dimension));
            return self.certificates.push(Arc::new(certificate));
        };
        let refusal = Refusal::RoundAborted { round: number };
        (round.ledger).refuse_pending(|_| true, &refusal, &mut Changes::default());
        round.phase = match statement.get_publication() {
            Some(_) => Phase::Published,
            None => Phase::Aborted,
        };
        (round.certificate, round.abort_request) = (Some(certificate), None);
        self.archive_round(round);
    }
}
