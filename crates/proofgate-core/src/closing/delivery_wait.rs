//! Measures how long the delivery of the model keeps the banks of an open round waiting.
//!
//! A node cannot see whether its link or a bank's limits one stream. So the delivery counts as saturated while a large
//! share of the roster downloads at once, which a few slow banks cannot cause.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{ClusterHealth, NodeHealth, shared_outage::MIN_BANK_COUNT};
use crate::{BankId, state::Round};

/// The delivery is saturated while this fraction of the roster downloads.
const ROSTER_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct DeliveryWait {
    /// The time for which each bank has been downloading during a saturation.
    waits: BTreeMap<BankId, Duration>,
}

fn lacks_header(round: &Round, bank: BankId) -> bool {
    round.ledger.get_attempts(bank).is_empty()
}

impl DeliveryWait {
    /// Records the heartbeats of a tick of length `elapsed`, and returns whether the delivery is saturated.
    pub fn observe_downloads(
        &mut self,
        round: &Round,
        health: &ClusterHealth,
        elapsed: Duration,
    ) -> bool {
        let list_banks = |nodes: &[&NodeHealth]| {
            let banks = nodes.iter().flat_map(|it| &it.downloading_banks).copied();
            BTreeSet::from_iter(banks.filter(|&bank| lacks_header(round, bank)))
        };
        let mut nodes = Vec::from_iter(health.list_live_nodes());
        let banks = list_banks(&nodes);
        // One node alone must not be able to extend the deadline.
        nodes.sort_by_cached_key(|node| list_banks(&[node]).len());
        nodes.pop();
        let is_saturated = banks.len() >= MIN_BANK_COUNT
            && list_banks(&nodes).len() * ROSTER_DIVISOR >= round.get_bank_count() as usize;
        for &bank in banks.iter().filter(|_| is_saturated) {
            *self.waits.entry(bank).or_default() += elapsed;
        }
        is_saturated
    }

    /// Returns whether a bank without a header has waited for longer than the deadline was extended. A wait within the
    /// cadence's own variation does not count, or every absent bank would delay every round.
    pub fn has_delayed_bank(&self, round: &Round) -> bool {
        let extension = Duration::from_millis(round.clock.get_extension_ms());
        let excused = extension.max(round.clock.get_max_shortening());
        (self.waits.iter()).any(|(&bank, &wait)| wait > excused && lacks_header(round, bank))
    }
}
