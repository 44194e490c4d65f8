//! Detects that banks reach no coordinator, although the coordinators reach each other.

use std::{collections::BTreeSet, time::Duration};

use super::{ClusterHealth, deadline::list_coordinators, shared_outage::MIN_BANK_COUNT};
use crate::{
    BankId,
    state::{Phase, Round},
    timeouts::MAX_BACKLOG_PAUSE,
};

/// A coordinator that reaches a bank hears from it within this time.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the number of banks that `round` awaits and whose connections are dead, if they are several and no bank
/// is in contact with any coordinator. `has_missing_body` tells whether a bank's body is awaited.
pub(super) fn count_isolated_banks(
    round: &Round,
    health: &ClusterHealth,
    has_missing_body: impl Fn(BankId) -> bool,
) -> Option<usize> {
    let contacts: Vec<_> = (health.list_live_nodes())
        .filter(|node| list_coordinators(round).any(|member| member == node.node))
        .filter_map(|node| node.bank_contact.as_ref())
        .map(|it| (Duration::from_millis(it.silence_ms), &it.unresponsive_banks))
        .collect();
    let silence = (contacts.iter().map(|it| it.0).min())
        .filter(|it| (CONTACT_TIMEOUT..MAX_BACKLOG_PAUSE).contains(it))?;
    let is_awaited = |&bank: &BankId| {
        let lacks_header = round.ledger.get_attempts(bank).is_empty();
        (round.phase == Phase::Open && lacks_header) || has_missing_body(bank)
    };
    // The banks of a coordinator that lost contact earlier have moved to another, and may have exited since.
    let latest = (contacts.iter()).filter(|it| it.0 <= silence + CONTACT_TIMEOUT);
    let banks: BTreeSet<_> = latest
        .flat_map(|it| it.1)
        .copied()
        .filter(is_awaited)
        .collect();
    (banks.len() >= MIN_BANK_COUNT).then_some(banks.len())
}
