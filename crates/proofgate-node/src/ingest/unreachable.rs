//! Raises an alarm for a node that the cluster reaches and that banks do not.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use proofgate_core::{BankId, Principal};
use proofgate_proto::upload::Upload;

use crate::{
    monitor::Monitor,
    view::{View, is_up},
};

/// Fewer banks may have faults of their own.
const MIN_BANK_COUNT: usize = 3;

/// The banks that have sent their bodies to this node because another did not answer, in the latest round.
#[derive(Default)]
pub(super) struct UnreachableNodes(Mutex<(u64, BTreeMap<Principal, BTreeSet<BankId>>)>);

impl UnreachableNodes {
    /// Records the nodes that a bank's completed `upload` names.
    pub fn record_upload(&self, upload: &Upload, view: &View, monitor: &Monitor) {
        let header = &upload.header.statement;
        let (round, banks_by_node) = &mut *self.0.lock();
        if std::mem::replace(round, header.round) != header.round {
            banks_by_node.clear();
        }
        let mut is_alarm_due = false;
        for &node in &upload.unreachable_nodes {
            if view.find_ingest(node).is_some_and(|it| is_up(it.silent_ms)) {
                let banks = banks_by_node.entry(node).or_default();
                is_alarm_due |= banks.insert(header.bank) && banks.len() == MIN_BANK_COUNT;
            }
        }
        if is_alarm_due {
            let nodes = banks_by_node.iter();
            let nodes = nodes.filter(|(_, banks)| banks.len() >= MIN_BANK_COUNT);
            let names: Vec<_> = nodes.map(|(node, _)| node.to_string()).collect();
            let message = format!(
                "round {round}: at least {MIN_BANK_COUNT} banks uploaded here because they got no answer from {}, although the leader does; check the firewall and the advertised address there",
                names.join(", ")
            );
            monitor.raise_alarm("unreachable_from_banks", message);
        }
    }
}
