//! What the operators' chain implies for one round. Audits and the check of snapshots share it.

use std::sync::Arc;

use super::{
    Operation, OperatorChain, Order, OrderedState, derive_model_round, find_due_replacement,
    sizes::derive_step_gain,
};
use crate::{
    AbortReason, Announcement, BankId, Certificate, CommitteeChain, Consortium, Endorsed,
    ModelState, PublicKey, Replacement, Signed, Violation, WeightClasses,
};

/// The operators' chain, split at the head that a round's announcement names.
pub struct RoundOrders {
    /// The result of the orders up to that head.
    pub ordered_state: OrderedState,
    /// The weight classes that follow from those orders.
    pub classes: WeightClasses,
    later: Vec<Arc<Signed<Order>>>,
}

/// Why an announcement does not follow from an operators' chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrdersError {
    /// An order is forged or out of sequence.
    #[error("the operators' chain is invalid: {0}")]
    InvalidChain(#[from] Violation),
    /// The announcement names no head, or one that is not in the chain.
    #[error("the announcement does not name an order of the operators' chain")]
    UnknownHead,
    /// A field is not what the orders give.
    #[error("the {0} of the announcement does not follow from the operators' chain")]
    UnorderedField(&'static str),
}

impl RoundOrders {
    /// Verifies `orders`, and that `announcement` follows from them. Returns `None` for a round that
    /// opened before its cluster's upgrade from version 1. `certificates` cover the earlier rounds.
    pub fn verify(
        consortium: &Consortium,
        committees: &CommitteeChain,
        orders: &[Arc<Signed<Order>>],
        certificates: &[Arc<Endorsed<Certificate>>],
        announcement: &Announcement,
    ) -> Result<Option<Self>, OrdersError> {
        let chain = OrderedState::replay(consortium, committees, orders)?.chain;
        Self::from_verified(consortium, committees, &chain, certificates, announcement)
    }

    /// Does the same as [`Self::verify`] for a `chain` that is verified, and in the view of this task.
    pub(super) fn from_verified(
        consortium: &Consortium,
        committees: &CommitteeChain,
        chain: &OperatorChain,
        certificates: &[Arc<Endorsed<Certificate>>],
        announcement: &Announcement,
    ) -> Result<Option<Self>, OrdersError> {
        let orders = chain.get_orders();
        let charter = (consortium.get_charter()).or_else(|| chain.get_charter().cloned());
        let Some(head) = announcement.operator_chain else {
            let is_earlier = charter.is_none_or(|charter| announcement.round < charter.first_round);
            return is_earlier.then_some(None).ok_or(OrdersError::UnknownHead);
        };
        let position = (chain.list_orders_with_digests()).position(|(_, digest)| digest == head);
        let (earlier, later) = orders.split_at(position.ok_or(OrdersError::UnknownHead)? + 1);
        let ordered_state =
            OrderedState::replay_verified(consortium, committees, (chain, earlier.len()), |_| {});

        let (settings, base, bank_count) = (
            &ordered_state.settings,
            announcement.base,
            ordered_state.roster.banks.len() as u32,
        );
        let floor = charter.map_or(1, |charter| charter.get_floor(announcement.round));
        let model = (base, announcement.plan.dimension as u64);
        let model_round = derive_model_round(
            earlier,
            certificates,
            announcement.round,
            &settings.training,
        );
        let is_loaded = ordered_state
            .initial_model
            .is_none_or(|(initial, _)| initial == base);
        let classes =
            (ordered_state.chain.derive_classes(announcement)).ok_or(OrdersError::UnknownHead)?;
        let gain = derive_step_gain(
            earlier,
            certificates,
            announcement.round,
            &settings.training,
            announcement.min_participants,
            &classes,
        );
        let plan = settings.resolve_plan(model_round, bank_count, gain, model);
        let max_total_weight =
            classes.compute_max_total_weight(ordered_state.roster.banks.keys().copied());
        let checks = [
            ("bank_count", announcement.bank_count == max_total_weight),
            (
                "min_participants",
                announcement.min_participants
                    == settings.resolve_min_participants(bank_count, floor),
            ),
            (
                "duration_ms",
                u128::from(announcement.duration_ms) == settings.duration.as_millis(),
            ),
            ("plan", plan.is_ok_and(|plan| plan == announcement.plan)),
            ("base", announcement.round > 1 || is_loaded),
        ];
        match checks.into_iter().find(|(_, holds)| !holds) {
            Some((field, _)) => Err(OrdersError::UnorderedField(field)),
            None => Ok(Some(Self {
                ordered_state,
                classes,
                later: later.to_vec(),
            })),
        }
    }

    /// Returns the number of orders that the announcement covers.
    pub fn count_orders(&self) -> usize {
        self.ordered_state.chain.get_orders().len()
    }

    /// Returns the replacement with which the round must end, if it follows `certificates`.
    pub fn find_replacement(
        &self,
        certificates: &[Arc<Endorsed<Certificate>>],
    ) -> Option<(Replacement, ModelState)> {
        find_due_replacement(self.ordered_state.chain.get_orders(), certificates)
    }

    /// Returns whether an operator enrolled `bank` before the round, and has given it `key`.
    pub fn is_enrolled(&self, bank: BankId, key: PublicKey) -> bool {
        let rotation = Operation::RotateKey(bank, key);
        let is_rotated = || (self.later.iter()).any(|order| order.statement.operation == rotation);
        (self.ordered_state.roster.banks.get(&bank))
            .is_some_and(|enrolled| enrolled.key == key || is_rotated())
    }

    /// Returns whether `reason` for the abort of `round` names no operator, or has an order.
    pub fn is_abort_ordered(&self, round: u64, reason: &AbortReason) -> bool {
        let AbortReason::Operator { operator, reason } = reason.clone() else {
            return true;
        };
        let abort = Operation::Abort { round, reason };
        self.later.iter().any(|order| {
            let operation = &order.statement.operation;
            order.signer == operator
                && (*operation == abort || matches!(operation, Operation::Evict(_)))
        })
    }
}
