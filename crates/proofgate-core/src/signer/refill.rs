//! A coordinator that has lost both its log and its order record learns the orders from the leader, which may omit
//! some that it had confirmed. It is no witness in an eviction until enough other members have shown that it has them.

use std::collections::BTreeMap;

use super::{Denial, RecordSummary, signer_state::Signer};
use crate::{
    Consortium, CoordinatorId, Digest, Statement,
    state::{ClusterState, OperatorChain},
};

impl RecordSummary {
    /// Returns whether the order record may lack an order that this coordinator has confirmed. An eviction in which it
    /// has taken part since has settled which orders remain.
    pub fn is_refilled(&self) -> bool {
        self.order_record.as_ref().is_some_and(|record| {
            record.get_refill_epoch().is_some_and(|epoch| {
                self.frozen_epoch <= epoch || record.get_epoch() < self.frozen_epoch
            })
        })
    }

    /// Returns the head of the recorded orders, if they include each one that this coordinator has confirmed.
    pub fn find_witnessed_head(&self, consortium: &Consortium) -> Option<Digest> {
        let record = self.order_record.as_ref().filter(|_| !self.is_refilled())?;
        Some(match record.get_orders().last() {
            Some(order) => order.statement.compute_digest(),
            None => OperatorChain::new(consortium).get_head(),
        })
    }
}

impl Signer {
    /// Checks that `state` has every confirmed order. `heads` are the other members' [witnessed
    /// heads](RecordSummary::find_witnessed_head), read since the loss.
    pub fn check_refill(
        &mut self,
        state: &ClusterState,
        heads: &BTreeMap<CoordinatorId, Digest>,
    ) -> Result<(), Denial> {
        // The committee of `state` is then no older than that of the signer's record.
        self.follow_certificates(state)?;
        let members = Vec::from_iter(state.list_active_members().map(|member| member.id));
        let others = members.iter().filter(|&&id| id != self.keys.id);
        let witnesses = (others.clone().filter_map(|id| heads.get(id)))
            .filter(|&&head| state.operator_chain.has_head(head));
        // Every majority then has two of them, one of which is honest.
        let majority = state.committees.get_latest().get_majority();
        let required_count = (members.len() + 2)
            .saturating_sub(majority)
            .min(others.count());
        (witnesses.count() >= required_count)
            .then_some(())
            .ok_or(Denial::NotReady)
    }
}
