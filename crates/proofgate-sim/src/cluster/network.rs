//! Network partitions without privileges: each node connects through its own HTTP CONNECT proxy.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{Ipv4Addr, SocketAddr},
};

use proofgate_core::Principal;
use tokio::{
    io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::watch,
    task::JoinSet,
};

const BUFFER_BYTES: usize = 128 * 1_024;

#[derive(Default)]
struct Links {
    servers: BTreeMap<SocketAddr, Principal>,
    isolated_nodes: BTreeSet<Principal>,
}

impl Links {
    fn is_connected(&self, nodes: [Principal; 2]) -> bool {
        nodes[0] == nodes[1] || !nodes.iter().any(|node| self.isolated_nodes.contains(node))
    }
}

/// The proxies of one cluster. A cut link delivers nothing and resets nothing until it is healed.
#[derive(Default)]
pub(super) struct Network {
    links: watch::Sender<Links>,
    proxies: parking_lot::Mutex<JoinSet<()>>,
}

impl Network {
    /// Starts the proxy of `node`, which itself listens on `listen_address`, and returns its address.
    pub fn start_proxy(
        &self,
        node: Principal,
        listen_address: Option<SocketAddr>,
    ) -> io::Result<SocketAddr> {
        self.links.send_modify(|links| {
            links
                .servers
                .extend(listen_address.map(|address| (address, node)))
        });
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let (address, listener) = (
            listener.local_addr()?,
            tokio::net::TcpListener::from_std(listener)?,
        );
        let links = self.links.subscribe();
        self.proxies.lock().spawn(async move {
            let mut tunnels = JoinSet::new();
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    tunnels.spawn(run_tunnel(stream, node, links.clone()));
                }
                while tunnels.try_join_next().is_some() {}
            }
        });
        Ok(address)
    }

    pub fn set_isolated(&self, node: Principal, is_isolated: bool) {
        self.links.send_if_modified(|links| {
            if is_isolated {
                links.isolated_nodes.insert(node)
            } else {
                links.isolated_nodes.remove(&node)
            }
        });
    }
}

/// Serves one CONNECT request. It connects to nodes of the cluster only.
async fn run_tunnel(
    mut client: TcpStream,
    source: Principal,
    mut links: watch::Receiver<Links>,
) -> anyhow::Result<()> {
    client.set_nodelay(true)?;
    let (client_reader, mut client_writer) = client.split();
    let mut client_reader = BufReader::with_capacity(BUFFER_BYTES, client_reader);
    let mut request = String::new();
    while !request.ends_with("\r\n\r\n") {
        anyhow::ensure!(
            client_reader.read_line(&mut request).await? > 0,
            "the CONNECT request is truncated"
        );
    }
    let address: SocketAddr = request.split(' ').nth(1).unwrap_or_default().parse()?;
    let Some(destination) = links.borrow().servers.get(&address).copied() else {
        anyhow::bail!("{address} is not the address of a node");
    };
    let nodes = [source, destination];
    links.wait_for(|links| links.is_connected(nodes)).await?;
    let mut server = TcpStream::connect(address).await?;
    server.set_nodelay(true)?;
    client_writer.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let (server_reader, server_writer) = server.split();
    let server_reader = BufReader::with_capacity(BUFFER_BYTES, server_reader);
    tokio::try_join!(
        forward_bytes(client_reader, server_writer, nodes, links.clone()),
        forward_bytes(server_reader, client_writer, nodes, links),
    )?;
    Ok(())
}

/// Copies one direction. Data, its end and errors all wait while the link is cut.
async fn forward_bytes(
    mut reader: impl AsyncBufRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    nodes: [Principal; 2],
    mut links: watch::Receiver<Links>,
) -> anyhow::Result<()> {
    loop {
        let received = reader.fill_buf().await;
        links.wait_for(|links| links.is_connected(nodes)).await?;
        match received? {
            [] => return Ok(writer.shutdown().await?),
            bytes => {
                let length = bytes.len();
                writer.write_all(bytes).await?;
                reader.consume(length);
            }
        }
    }
}
