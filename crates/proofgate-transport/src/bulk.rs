//! Connections on which nodes send bodies to each other.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};

use crate::{Client, Identity, Proxy, runtimes::count_bank_threads};

/// One TCP connection moves its send buffer, 4 MB by default, per round trip.
const CONNECTIONS_PER_PEER: usize = 4;

/// Clients whose connections delay no other call. Each is driven by the thread that uses it, and is served by the
/// peer's threads for banks. So a body stays in one core's cache at each end, and never delays Raft.
pub struct BulkClients {
    identity: Identity,
    proxy: Option<Proxy>,
    clients_per_runtime: usize,
    shared_client: Client,
    clients: Mutex<HashMap<(Id, usize), Client>>,
}

impl BulkClients {
    /// Creates the clients of a node whose server runs on the current runtime.
    pub fn new(identity: &Identity, proxy: Option<&Proxy>) -> Self {
        Self {
            identity: identity.clone(),
            proxy: proxy.cloned(),
            clients_per_runtime: CONNECTIONS_PER_PEER.div_ceil(count_bank_threads()),
            shared_client: Client::new(identity, proxy).for_bulk_data(),
            clients: Mutex::default(),
        }
    }

    /// Returns the client that all threads use on saturated links. Its one connection to each peer is always busy, so its
    /// congestion control knows its share. Many that take turns overflow the link's queue, and then leave it idle.
    pub fn get_shared_client(&self) -> &Client {
        &self.shared_client
    }

    /// Returns a client of the current runtime.
    pub fn choose_client(&self) -> Client {
        let key = (
            Handle::current().id(),
            rand::random_range(0..self.clients_per_runtime),
        );
        let create_client = || Client::new(&self.identity, self.proxy.as_ref()).for_bulk_data();
        self.clients
            .lock()
            .entry(key)
            .or_insert_with(create_client)
            .clone()
    }
}
