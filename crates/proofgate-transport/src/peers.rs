//! What all connections of one process share about its peers.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use parking_lot::Mutex;
use proofgate_core::{CommitteeChain, CoordinatorId, Principal, Role};

use crate::{Endpoint, keepalive::Traffic};

/// A node, or all clients of one role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerGroup {
    /// One node.
    Node(Principal),
    /// All banks, or all operators.
    Clients(Role),
}

/// When a bank has last reached a server.
#[derive(Clone, Copy, Debug, Default)]
pub struct BankContact {
    /// The end of its latest handshake.
    pub connected_at: Option<Instant>,
    /// The start of its latest call.
    pub called_at: Option<Instant>,
}

/// The close of a connection that a bank needed, for lack of files.
#[derive(Clone, Copy, Debug)]
pub struct FileShortage {
    /// When it was closed.
    pub occurred_at: Instant,
    /// The limit on open files.
    pub file_limit: usize,
}

/// The traffic with each peer, and the coordinators that have moved.
#[derive(Default)]
pub struct Peers {
    traffic: Mutex<BTreeMap<PeerGroup, Arc<Traffic>>>,
    contacts: Mutex<BTreeMap<Principal, BankContact>>,
    committees: Mutex<Option<CommitteeChain>>,
    pub(crate) file_shortage: Mutex<Option<FileShortage>>,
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

    /// Returns when `bank` has last reached this process.
    pub fn get_contact(&self, bank: Principal) -> BankContact {
        self.contacts.lock().get(&bank).copied().unwrap_or_default()
    }

    /// Returns the latest shortage of files of this process's server.
    pub fn find_file_shortage(&self) -> Option<FileShortage> {
        *self.file_shortage.lock()
    }

    /// Returns the number of open connections to and from other nodes. Each holds the traffic of its peer.
    pub(crate) fn count_node_connections(&self) -> usize {
        let traffic = self.traffic.lock();
        let nodes = (traffic.iter()).filter(|(group, _)| matches!(group, PeerGroup::Node(_)));
        nodes.map(|(_, it)| Arc::strong_count(it) - 1).sum()
    }

    pub(crate) fn update_contact(&self, peer: Principal, update: impl FnOnce(&mut BankContact)) {
        if peer.role == Role::Bank {
            update(self.contacts.lock().entry(peer).or_default());
        }
    }

    /// Records verified `committees`, unless later ones are known. Raft's membership and a node's
    /// `consortium.toml` keep the address with which a coordinator joined, so each dial looks it up here.
    pub fn follow_committees(&self, committees: &CommitteeChain) {
        let mut known = self.committees.lock();
        if known
            .as_ref()
            .is_none_or(|it| it.get_latest().version < committees.get_latest().version)
        {
            *known = Some(committees.clone());
        }
    }

    /// Returns the address of `endpoint`, or the latest one of its coordinator if it is an earlier one.
    pub(crate) fn find_address(&self, endpoint: &Endpoint) -> String {
        let (known, principal) = (self.committees.lock(), endpoint.principal);
        let committees = known.iter().filter(|_| principal.role == Role::Coordinator);
        let addresses = (committees.flat_map(CommitteeChain::list_committees))
            .filter_map(|it| Some(&it.find_member(CoordinatorId(principal.id))?.address));
        let latest = addresses.skip_while(|&it| *it != endpoint.address).last();
        latest.unwrap_or(&endpoint.address).clone()
    }

    pub(crate) fn get_traffic(&self, peer: Principal) -> Arc<Traffic> {
        let group = match peer.role {
            Role::Bank | Role::Operator => PeerGroup::Clients(peer.role),
            _ => PeerGroup::Node(peer),
        };
        self.traffic.lock().entry(group).or_default().clone()
    }
}
