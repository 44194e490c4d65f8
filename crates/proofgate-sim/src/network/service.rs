//! The network between the nodes of a local cluster. Each node connects through its own HTTP
//! CONNECT proxy.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;
use proofgate_core::Principal;
use tokio::{net::TcpStream, sync::watch, task::JoinSet};

use super::{
    access_link::is_bank_address,
    limiter::RateLimiter,
    loss::{MIN_RETRANSMISSION_TIMEOUT, SYN_TIMEOUT, retransmit_until_delivered},
    relay::{self, Route},
};
use crate::workload::Topology;

/// The network interface of one node.
struct Interface {
    node: Principal,
    listen_address: Option<SocketAddr>,
    inbound: RateLimiter,
    outbound: RateLimiter,
    drops_bank_packets: AtomicBool,
}

struct NetworkState {
    topology: Topology,
    interfaces: Mutex<BTreeMap<Principal, Arc<Interface>>>,
    /// The node behind each advertised address.
    servers: Mutex<BTreeMap<SocketAddr, Arc<Interface>>>,
    isolated_nodes: watch::Sender<BTreeSet<Principal>>,
}

/// The proxies of one cluster. A partition delivers nothing and resets nothing until it is healed.
pub(crate) struct ServiceNetwork {
    state: Arc<NetworkState>,
    listeners: Mutex<JoinSet<Infallible>>,
}

impl ServiceNetwork {
    /// Creates a network with the sites and the round-trip time of `topology`.
    pub fn new(topology: Topology) -> Self {
        let state = NetworkState {
            topology,
            interfaces: Mutex::default(),
            servers: Mutex::default(),
            isolated_nodes: watch::Sender::default(),
        };
        Self {
            state: Arc::new(state),
            listeners: Mutex::default(),
        }
    }

    /// Starts the proxy of `node`, and returns its address. If the node does not listen on its
    /// `advertised_address`, a relay does, so that faults apply to the traffic of banks too.
    pub fn start_proxy(
        &self,
        node: Principal,
        advertised_address: Option<SocketAddr>,
        listen_address: Option<SocketAddr>,
    ) -> io::Result<SocketAddr> {
        let interface = Arc::new(Interface {
            node,
            listen_address,
            inbound: RateLimiter::default(),
            outbound: RateLimiter::default(),
            drops_bank_packets: AtomicBool::new(false),
        });
        self.state.interfaces.lock().insert(node, interface.clone());
        let server = advertised_address.map(|address| (address, interface.clone()));
        self.state.servers.lock().extend(server);
        if let Some(address) = advertised_address.filter(|_| advertised_address != listen_address) {
            let interface = interface.clone();
            let relay_client = move |client| interface.clone().relay_external_client(client);
            self.listeners.lock().spawn(relay::accept_connections(
                relay::bind_listener(address)?,
                relay_client,
            ));
        }
        let listener = relay::bind_listener((Ipv4Addr::LOCALHOST, 0).into())?;
        let (address, state) = (listener.local_addr()?, self.state.clone());
        let run_tunnel = move |client| state.clone().run_tunnel(client, interface.clone());
        self.listeners
            .lock()
            .spawn(relay::accept_connections(listener, run_tunnel));
        Ok(address)
    }

    pub fn set_isolated(&self, node: Principal, is_isolated: bool) {
        self.state.isolated_nodes.send_if_modified(|nodes| {
            if is_isolated {
                nodes.insert(node)
            } else {
                nodes.remove(&node)
            }
        });
    }

    pub fn set_isolated_from_banks(&self, node: Principal, is_isolated: bool) {
        (self.state.interfaces.lock()[&node].drops_bank_packets).store(is_isolated, Relaxed);
    }

    pub fn set_rate(&self, node: Principal, mbit_s: Option<f64>) {
        let interface = &self.state.interfaces.lock()[&node];
        interface.inbound.set_rate(mbit_s);
        interface.outbound.set_rate(mbit_s);
    }
}

impl Interface {
    async fn open_connection(&self) -> anyhow::Result<TcpStream> {
        let address = self.listen_address.context("the node has no port")?;
        Ok(relay::create_socket()?.connect(address).await?)
    }

    async fn relay_external_client(self: Arc<Self>, mut client: TcpStream) -> anyhow::Result<()> {
        let is_bank = is_bank_address(client.peer_addr()?);
        let is_dropped = || is_bank && self.drops_bank_packets.load(Relaxed);
        retransmit_until_delivered(SYN_TIMEOUT, is_dropped).await;
        let mut server = self.open_connection().await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        let inbound = Route {
            limiters: &[&self.inbound],
            delay: Duration::ZERO,
            max_queue_delay: Duration::ZERO,
        };
        let outbound = Route {
            limiters: &[&self.outbound],
            delay: Duration::ZERO,
            max_queue_delay: Duration::ZERO,
        };
        let admit_bytes = |_| async {
            retransmit_until_delivered(MIN_RETRANSMISSION_TIMEOUT, is_dropped).await;
            Ok(())
        };
        tokio::try_join!(
            inbound.forward_bytes(client_reader, server_writer, admit_bytes),
            outbound.forward_bytes(server_reader, client_writer, admit_bytes),
        )
        .map(drop)
    }
}

impl NetworkState {
    /// Serves one CONNECT request. It connects to nodes of the cluster only.
    async fn run_tunnel(
        self: Arc<Self>,
        mut client: TcpStream,
        source: Arc<Interface>,
    ) -> anyhow::Result<()> {
        let address: SocketAddr = relay::read_connect_request(&mut client).await?.parse()?;
        let destination = self.servers.lock().get(&address).cloned();
        let destination =
            destination.with_context(|| format!("{address} is not the address of a node"))?;
        let nodes = [source.node, destination.node];
        let admit_bytes = |_| self.wait_until_connected(nodes);
        admit_bytes(0).await?;
        let round_trip = self.topology.get_round_trip(nodes);
        if !round_trip.is_zero() {
            tokio::time::sleep(round_trip).await;
        }
        let mut server = destination.open_connection().await?;
        relay::accept_connect_request(&mut client).await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        let limiters = [
            &source.outbound,
            &destination.inbound,
            &destination.outbound,
            &source.inbound,
        ];
        // A node's connection to itself does not pass through its interface.
        let (request_limiters, response_limiters) = if nodes[0] == nodes[1] {
            Default::default()
        } else {
            limiters.split_at(2)
        };
        let requests = Route {
            limiters: request_limiters,
            delay: round_trip / 2,
            max_queue_delay: Duration::ZERO,
        };
        let responses = Route {
            limiters: response_limiters,
            delay: round_trip / 2,
            max_queue_delay: Duration::ZERO,
        };
        tokio::try_join!(
            requests.forward_bytes(client_reader, server_writer, admit_bytes),
            responses.forward_bytes(server_reader, client_writer, admit_bytes),
        )
        .map(drop)
    }

    async fn wait_until_connected(&self, nodes: [Principal; 2]) -> anyhow::Result<()> {
        let is_connected = |isolated_nodes: &BTreeSet<Principal>| {
            nodes[0] == nodes[1] || !nodes.iter().any(|node| isolated_nodes.contains(node))
        };
        self.isolated_nodes
            .subscribe()
            .wait_for(is_connected)
            .await?;
        Ok(())
    }
}
