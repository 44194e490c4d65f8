//! The banks' sizes in the operators' chain. The replicated state holds no copy of them: the head that
//! an announcement names determines its weight classes, so no log or snapshot can alter those.

use super::{ClusterState, Operation, OperationError, OperatorChain, Roster};
use crate::{Announcement, BankSizes, MAX_BANK_COUNT, WeightClasses};

impl OperatorChain {
    /// Returns the sizes that apply to the next round.
    pub fn get_sizes(&self) -> Option<&BankSizes> {
        self.find_sizes(self.orders.len())
    }

    /// Returns the weight classes of the round of `announcement`, or `None` if its head is not in this chain.
    pub fn derive_classes(&self, announcement: &Announcement) -> Option<WeightClasses> {
        let order_count = match announcement.operator_chain {
            None => 0,
            Some(head) if head == self.head => self.orders.len(),
            Some(head) => {
                (self.orders.iter()).rposition(|order| order.statement.previous == head)?
            }
        };
        Some(WeightClasses::from_sizes(self.find_sizes(order_count)))
    }

    fn find_sizes(&self, order_count: usize) -> Option<&BankSizes> {
        let mut orders = self.orders[..order_count].iter().rev();
        orders.find_map(|order| match &order.statement.operation {
            Operation::SetSizes(sizes) => Some(sizes.as_ref()),
            _ => None,
        })?
    }
}

impl Roster {
    /// Returns the `bank_count` of an announcement with this roster and `sizes`.
    pub fn compute_max_total_weight(&self, sizes: Option<&BankSizes>) -> u32 {
        WeightClasses::from_sizes(sizes).compute_max_total_weight(self.banks.keys().copied())
    }
}

impl ClusterState {
    /// Returns the weight classes of the round in progress, or else of the next one.
    pub fn derive_current_classes(&self) -> WeightClasses {
        let chain = &self.operator_chain;
        (self.round.as_ref())
            .and_then(|round| chain.derive_classes(&round.announcement.statement))
            .unwrap_or_else(|| WeightClasses::from_sizes(chain.get_sizes()))
    }

    /// Checks that `sizes` has a positive size for exactly the enrolled banks.
    pub(super) fn check_sizes(&self, sizes: &BankSizes) -> Result<(), OperationError> {
        let BankSizes { sizes, class_floor } = sizes;
        if !(1..=MAX_BANK_COUNT).contains(class_floor) {
            return Err(crate::ConsortiumError::InvalidClassFloor(*class_floor).into());
        }
        for (&bank, &size) in sizes {
            if !self.roster.banks.contains_key(&bank) {
                return Err(OperationError::NotEnrolled(bank));
            }
            if size == 0 {
                return Err(OperationError::ZeroSize(bank));
            }
        }
        let mut missing = (self.roster.banks.keys()).filter(|bank| !sizes.contains_key(bank));
        missing.next().map_or(Ok(()), |&first| {
            let count = 1 + missing.count();
            Err(OperationError::MissingSizes { first, count })
        })
    }
}
