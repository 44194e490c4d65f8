//! The network between the nodes of a local cluster. Each node connects through its own HTTP
//! CONNECT proxy.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;
use proofgate_core::Principal;
use tokio::{net::TcpStream, sync::watch, task::JoinSet};

use super::{
    interface::Interface,
    process::Proxies,
    relay::{self, Route},
};
use crate::{child::ChildGroup, workload::Topology};

/// One end of a connection between nodes.
#[derive(Clone, Copy)]
struct Host {
    node: Principal,
    interface: &'static Interface,
}

struct NetworkState {
    topology: Topology,
    interfaces: Mutex<BTreeMap<Principal, &'static Interface>>,
    /// The node behind each advertised address, and the address on which it listens.
    servers: Mutex<BTreeMap<SocketAddr, (Host, SocketAddr)>>,
    partitions: watch::Sender<Partitions>,
}

#[derive(Default)]
struct Partitions {
    isolated_nodes: BTreeSet<Principal>,
    /// Each is a caller and a callee. The connections that the callee opens are not affected.
    blocked_links: BTreeSet<[Principal; 2]>,
}

/// The proxies of one cluster. A partition delivers nothing and resets nothing until it is healed.
pub(crate) struct ServiceNetwork {
    state: Arc<NetworkState>,
    listeners: Mutex<JoinSet<Infallible>>,
    relays: Mutex<Vec<ChildGroup>>,
}

impl ServiceNetwork {
    /// Creates a network with the sites and the round-trip time of `topology`.
    pub fn new(topology: Topology) -> Self {
        let state = NetworkState {
            topology,
            interfaces: Mutex::default(),
            servers: Mutex::default(),
            partitions: watch::Sender::default(),
        };
        Self {
            state: Arc::new(state),
            listeners: Mutex::default(),
            relays: Mutex::default(),
        }
    }

    /// Starts the proxy of `node`, and returns its address. If the node does not listen on its
    /// `advertised_address`, a process of `binary` relays from there, so that faults apply to the traffic of banks too.
    pub fn start_proxy(
        &self,
        binary: &Path,
        node: Principal,
        advertised_address: Option<SocketAddr>,
        listen_address: Option<SocketAddr>,
    ) -> anyhow::Result<SocketAddr> {
        let file = tempfile::NamedTempFile::new()?;
        let host = Host {
            node,
            interface: Interface::map_file(file.path())?,
        };
        self.state.interfaces.lock().insert(node, host.interface);
        if let Some((advertised_address, listen_address)) = advertised_address.zip(listen_address) {
            (self.state.servers.lock()).insert(advertised_address, (host, listen_address));
            if advertised_address != listen_address {
                let relay = Proxies::Node {
                    advertised_address,
                    listen_address,
                    interface_path: file.path().to_owned(),
                };
                self.relays.lock().push(relay.spawn(binary)?.0);
            }
        }
        let listener = relay::bind_listener((Ipv4Addr::LOCALHOST, 0).into())?;
        let (address, state) = (listener.local_addr()?, self.state.clone());
        let run_tunnel = move |client| state.clone().run_tunnel(client, host);
        self.listeners
            .lock()
            .spawn(relay::accept_connections(listener, run_tunnel));
        Ok(address)
    }

    pub fn set_isolated(&self, node: Principal, is_isolated: bool) {
        self.state
            .partitions
            .send_if_modified(|it| match is_isolated {
                true => it.isolated_nodes.insert(node),
                false => it.isolated_nodes.remove(&node),
            });
    }

    pub fn set_link_blocked(&self, link: [Principal; 2], is_blocked: bool) {
        self.state
            .partitions
            .send_if_modified(|it| match is_blocked {
                true => it.blocked_links.insert(link),
                false => it.blocked_links.remove(&link),
            });
    }

    pub fn set_isolated_from_banks(&self, node: Principal, is_isolated: bool) {
        self.state.interfaces.lock()[&node].set_isolated_from_banks(is_isolated);
    }

    pub fn set_rate(&self, node: Principal, mbit_s: Option<f64>) {
        let interface = &self.state.interfaces.lock()[&node];
        interface.inbound.set_rate(mbit_s);
        interface.outbound.set_rate(mbit_s);
    }
}

impl NetworkState {
    /// Serves one CONNECT request. It connects to nodes of the cluster only.
    async fn run_tunnel(
        self: Arc<Self>,
        mut client: TcpStream,
        source: Host,
    ) -> anyhow::Result<()> {
        let address: SocketAddr = relay::read_connect_request(&mut client).await?.parse()?;
        let destination = self.servers.lock().get(&address).copied();
        let (destination, listen_address) =
            destination.with_context(|| format!("{address} is not the address of a node"))?;
        let nodes = [source.node, destination.node];
        let admit_bytes = |_| self.wait_until_connected(nodes);
        relay::connect_unless_closed(&client, admit_bytes(0)).await?;
        let round_trip = self.topology.get_round_trip(nodes);
        if !round_trip.is_zero() {
            tokio::time::sleep(round_trip).await;
        }
        let mut server = relay::create_socket()?.connect(listen_address).await?;
        relay::accept_connect_request(&mut client).await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        let limiters = [
            &source.interface.outbound,
            &destination.interface.inbound,
            &destination.interface.outbound,
            &source.interface.inbound,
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
        let is_connected = |partitions: &Partitions| {
            let is_isolated = nodes
                .iter()
                .any(|it| partitions.isolated_nodes.contains(it));
            nodes[0] == nodes[1] || !(is_isolated || partitions.blocked_links.contains(&nodes))
        };
        self.partitions.subscribe().wait_for(is_connected).await?;
        Ok(())
    }
}
