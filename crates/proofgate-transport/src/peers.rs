//! What all connections of one process share about its peers.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use proofgate_core::{Principal, Role};

use crate::keepalive::Traffic;

/// A node, or all clients of one role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerGroup {
    /// One node.
    Node(Principal),
    /// All banks, or all operators.
    Clients(Role),
}

/// The traffic with each peer.
#[derive(Default)]
pub struct Peers {
    traffic: Mutex<BTreeMap<PeerGroup, Arc<Traffic>>>,
}

impl Peers {
    /// Lists the bytes of TCP payload that were sent to each group, and received from it, after the handshakes.
    pub fn list_traffic(&self) -> Vec<(PeerGroup, (u64, u64))> {
        let traffic = self.traffic.lock();
        Vec::from_iter(
            traffic
                .iter()
                .map(|(&group, it)| (group, it.get_byte_counts())),
        )
    }

    pub(crate) fn get_traffic(&self, peer: Principal) -> Arc<Traffic> {
        let group = match peer.role {
            Role::Bank | Role::Operator => PeerGroup::Clients(peer.role),
            _ => PeerGroup::Node(peer),
        };
        self.traffic.lock().entry(group).or_default().clone()
    }
}
