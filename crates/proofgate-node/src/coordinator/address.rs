//! Follows the coordinators' addresses in the committee.

use std::{convert::Infallible, sync::Arc};

use tokio::time::timeout;

use crate::{monitor::ALARM_REPEAT_INTERVAL, node::Node, raft::AppliedState};

/// Redirects this node's connections after a move, and raises an alarm while `advertised_address` is not in force.
pub(super) async fn follow_addresses(node: Arc<Node>, applied: Arc<AppliedState>) -> Infallible {
    loop {
        let committees = applied.read().committees.clone();
        node.identity.get_peers().follow_committees(&committees);
        let latest = committees.get_latest();
        let addresses = (latest
            .find_member(node.get_coordinator_id())
            .map(|member| &member.address))
        .zip(node.config.advertised_address.as_ref());
        let message = addresses.filter(|(signed, own)| signed != own).map(|(signed, own)| {
            format!("advertised_address is {own:?}, but the committee has {signed:?}; run `operator move-coordinator`, or correct the configuration")
        });
        node.monitor.set_alarm("address_mismatch", message);
        let change = applied.wait_for(|state| {
            (state.committees.get_latest().version != latest.version).then_some(())
        });
        _ = timeout(ALARM_REPEAT_INTERVAL, change).await;
    }
}
