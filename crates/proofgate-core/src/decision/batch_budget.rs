//! Limits the bytes that one ingest node adds to the log in a round.
//!
//! A node can always make a batch change something, by reporting its copy as lost and as stored in turn, and can
//! pad each one. Every coordinator holds the log in memory until the round ends.

use std::collections::BTreeMap;

use crate::{Principal, state::ClusterState};

/// The part of the budget that does not depend on the number of banks.
pub const BASE_BUDGET_BYTES: usize = 8 << 20;
/// The part for each bank on the roster, since one node may take all bodies.
pub const BUDGET_BYTES_PER_BANK: usize = 32 << 10;

/// What each ingest node has had this coordinator log in the current round.
#[derive(Default)]
pub struct BatchBudget {
    round: u64,
    spent_bytes: BTreeMap<Principal, usize>,
}

impl BatchBudget {
    /// Returns the budget of one node in the round of `state` as an error if `sender` has spent it.
    pub fn check_sender(&mut self, state: &ClusterState, sender: Principal) -> Result<(), usize> {
        let Some(round) = &state.round else {
            return Ok(());
        };
        if std::mem::replace(&mut self.round, round.get_number()) != round.get_number() {
            self.spent_bytes.clear();
        }
        let limit = BASE_BUDGET_BYTES + BUDGET_BYTES_PER_BANK * round.get_bank_count() as usize;
        match self.spent_bytes.get(&sender) {
            Some(&spent_bytes) if spent_bytes >= limit => Err(limit),
            _ => Ok(()),
        }
    }

    /// Charges `sender` for batches of `byte_count` bytes that are logged.
    pub fn record_batches(&mut self, sender: Principal, byte_count: usize) {
        *self.spent_bytes.entry(sender).or_default() += byte_count;
    }
}
