//! Connections to a coordinator or an ingest node through coordinators, while the direct link to it is cut.
//!
//! A node authenticates to a relay with TLS, and names a coordinator. The relay dials that one's address in the
//! committee, and from then on copies bytes. The node runs its next TLS handshake over them, with the callee or with
//! a further relay. So a relay can only delay or drop a connection, as any router can.
//!
//! No admin has signed the address of an ingest node, so the caller names it, and the relay copies no byte until that
//! node has authenticated on the same socket. The node then connects the socket to its own listener.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use proofgate_core::{
    Principal, Role,
    timeouts::{DIAL_INTERVAL, QUIET_POLL_INTERVAL, STALL_TIMEOUT},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::TcpStream,
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, rustls::ClientConfig, server::TlsStream};
use tonic::Status;

use crate::{
    Endpoint, Identity, Proxy, call_hedged,
    connector::{Connection, open_connection},
    dial::{BoxError, DialOptions},
    keepalive::{MonitoredStream, Traffic},
    pki::format_dns_name,
    profile::get_profile,
    proxy::ProxyRule,
    socket::tune_socket,
    wire::{INGEST_RELAY_PROTOCOL, NODE_PROTOCOL, RELAY_PROTOCOL},
};

/// The most tunnels of one node through one relay, for each role of callees. A path can visit a relay repeatedly, which multiplies its traffic.
const MAX_TUNNELS_PER_NODE: usize = 64;

type Observer = dyn Fn(&Endpoint, &[Endpoint]) + Send + Sync;

/// Returns the role of the callee, if the ALPN name `protocol` requests a tunnel.
pub(crate) fn find_callee_role(protocol: Option<&[u8]>) -> Option<Role> {
    let mut roles = [Role::Coordinator, Role::Ingest].into_iter();
    roles.find(|&role| protocol == Some(get_protocol(role).as_bytes()))
}

fn get_protocol(callee_role: Role) -> &'static str {
    match callee_role {
        Role::Ingest => INGEST_RELAY_PROTOCOL,
        _ => RELAY_PROTOCOL,
    }
}

/// Returns whether such a connection may have relays. A majority of the coordinators must reach each adder of a fold,
/// whereas the other callers of an ingest node can choose another one.
pub(crate) fn is_relayed(caller_role: Role, callee_role: Role) -> bool {
    match callee_role {
        Role::Coordinator => caller_role.is_node(),
        Role::Ingest => caller_role == Role::Coordinator,
        _ => false,
    }
}

/// The paths from one node to its callees. Clones share them.
#[derive(Clone)]
pub struct Relays(Arc<RelayTable>);

struct RelayTable {
    identity: Identity,
    options: DialOptions,
    coordinators: RwLock<Vec<Endpoint>>,
    /// The relays to each callee that the latest search has reached, in order. A direct path has none.
    paths: watch::Sender<HashMap<Endpoint, Vec<Endpoint>>>,
    searches: Mutex<HashSet<Endpoint>>,
    observer: Box<Observer>,
    tunnel_permits: Mutex<HashMap<(Principal, Role), Arc<Semaphore>>>,
}

impl Relays {
    /// Creates a table without coordinators. `observer` is called repeatedly with a callee and its relays, while
    /// only those reach it.
    pub fn new(
        identity: &Identity,
        proxy: Option<&Proxy>,
        observer: impl Fn(&Endpoint, &[Endpoint]) + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(RelayTable {
            identity: identity.clone(),
            options: DialOptions::new(ProxyRule::Configured(proxy.cloned())),
            coordinators: RwLock::default(),
            paths: watch::Sender::default(),
            searches: Mutex::default(),
            observer: Box::new(observer),
            tunnel_permits: Mutex::default(),
        }))
    }

    /// Sets the only nodes that serve as relays, and the only coordinators that a relay connects to.
    pub fn set_coordinators(&self, coordinators: Vec<Endpoint>) {
        *self.0.coordinators.write() = coordinators;
    }

    /// Returns whether the latest search has reached `callee` without a relay.
    pub(crate) fn is_direct(&self, callee: &Endpoint) -> bool {
        (self.0.paths.borrow().get(callee)).is_some_and(Vec::is_empty)
    }

    fn get_path(&self, callee: &Endpoint) -> Vec<Endpoint> {
        (self.0.paths.borrow().get(callee).cloned()).unwrap_or_default()
    }

    /// Opens a connection on the known path. A stall or a failure starts a search for another in the background, so
    /// a call to a dead node still fails at once.
    pub(crate) async fn open_connection(
        &self,
        options: &DialOptions,
        callee: &Endpoint,
        traffic: &Arc<Traffic>,
    ) -> Result<Connection, BoxError> {
        let mut changes = self.0.paths.subscribe();
        loop {
            let path = self.get_path(callee);
            let wait_for_other_path = async {
                while self.get_path(callee) == path {
                    if timeout(STALL_TIMEOUT, changes.changed()).await.is_err() {
                        self.start_search(callee);
                    }
                }
            };
            tokio::select! {
                result = open_connection(&self.0.identity, options, (&path, callee), traffic) => {
                    return result.inspect_err(|_| self.start_search(callee));
                }
                () = wait_for_other_path => {}
            }
        }
    }

    fn is_other_coordinator(&self, endpoint: &Endpoint) -> bool {
        let endpoint = Endpoint {
            principal: endpoint.principal,
            address: self.0.identity.get_peers().find_address(endpoint),
        };
        endpoint.principal != self.0.identity.get_principal()
            && self.0.coordinators.read().contains(&endpoint)
    }

    fn can_relay_to(&self, callee: &Endpoint) -> bool {
        match callee.principal.role {
            Role::Coordinator => self.is_other_coordinator(callee),
            role => is_relayed(self.0.identity.get_principal().role, role),
        }
    }

    fn start_search(&self, callee: &Endpoint) {
        if self.can_relay_to(callee) && self.0.searches.lock().insert(callee.clone()) {
            tokio::spawn(self.clone().search_until_direct(callee.clone()));
        }
    }

    /// Searches again for as long as the path has relays.
    async fn search_until_direct(self, callee: Endpoint) {
        loop {
            let (previous, found) = (self.get_path(&callee), self.find_path(&callee).await);
            // One relayed path may only have won a race with the start of the callee.
            if let Some(path) = found
                .as_ref()
                .filter(|it| !it.is_empty() && !previous.is_empty())
            {
                (self.0.observer)(&callee, path);
            }
            self.0.paths.send_if_modified(|paths| match found.clone() {
                Some(path) => paths.insert(callee.clone(), path) != found,
                None => paths.remove(&callee).is_some(),
            });
            if !self.is_direct(&callee) {
                sleep(QUIET_POLL_INTERVAL).await;
            }
            if self.get_path(&callee).is_empty() || !self.can_relay_to(&callee) {
                self.0.searches.lock().remove(&callee);
                return;
            }
        }
    }

    /// Returns the first path on which `callee` completes a handshake. The direct one gets a head start, then the
    /// known one. The others extend the path to each coordinator, so repeated searches find paths of any length.
    async fn find_path(&self, callee: &Endpoint) -> Option<Vec<Endpoint>> {
        let mut candidates = vec![Vec::new(), self.get_path(callee)];
        let coordinators = self.0.coordinators.read().clone();
        let relays = coordinators
            .into_iter()
            .filter(|it| self.is_other_coordinator(it));
        let mut paths =
            Vec::from_iter(relays.map(|relay| [self.get_path(&relay), vec![relay]].concat()));
        paths.retain(|path| !path.contains(callee) && !candidates.contains(path));
        paths.sort_by_key(Vec::len);
        candidates.dedup();
        candidates.append(&mut paths);
        let limit = self.get_handshake_timeout() + DIAL_INTERVAL * candidates.len() as u32;
        let (table, traffic) = (&*self.0, &Arc::default());
        let probe = |path: Vec<Endpoint>| async move {
            let result =
                open_connection(&table.identity, &table.options, (&path, callee), traffic).await;
            (result.map(|_| path)).map_err(|error| Status::unavailable(error.to_string()))
        };
        let probes = Vec::from_iter(candidates.into_iter().map(probe));
        timeout(limit, call_hedged(probes, 1, DIAL_INTERVAL))
            .await
            .ok()?
            .ok()?
            .pop()
    }

    fn get_handshake_timeout(&self) -> Duration {
        get_profile(self.0.identity.get_principal().role).handshake_timeout
    }

    /// Connects the `stream` of `caller` to the node of `callee_role` that it names, until either end closes.
    pub(crate) async fn serve_tunnel(
        &self,
        caller: Principal,
        callee_role: Role,
        mut stream: TlsStream<MonitoredStream>,
    ) -> Result<(), BoxError> {
        let create_permits = || Arc::new(Semaphore::new(MAX_TUNNELS_PER_NODE));
        let permits = (self.0.tunnel_permits.lock().entry((caller, callee_role)))
            .or_insert_with(create_permits)
            .clone();
        let _permit = (permits.try_acquire())
            .map_err(|_| format!("the node has {MAX_TUNNELS_PER_NODE} tunnels"))?;
        let connect = async {
            let named = Principal::new(callee_role, stream.read_u32().await?);
            let mut address = Vec::new();
            if callee_role == Role::Ingest {
                address.resize(stream.read_u16().await?.into(), 0);
                stream.read_exact(&mut address).await?;
            }
            let own = self.0.identity.get_principal();
            let socket = match (own.role, callee_role) {
                (Role::Coordinator, Role::Coordinator) => self.dial_coordinator(named).await?,
                (Role::Coordinator, _) => {
                    self.dial_ingest_node(named, String::from_utf8(address)?)
                        .await?
                }
                _ if named == own => {
                    TcpStream::connect(stream.get_ref().0.get_socket().local_addr()?).await?
                }
                _ => return Err(format!("{own} is no relay to {named}").into()),
            };
            tune_socket(&socket)?;
            stream.write_u8(0).await?;
            stream.flush().await?;
            Ok::<_, BoxError>(socket)
        };
        let mut socket = timeout(self.get_handshake_timeout(), connect).await??;
        // Each end sends its next byte only after that record, so TLS has buffered nothing.
        copy_bidirectional(&mut stream.into_inner().0, &mut socket).await?;
        Ok(())
    }

    async fn dial_coordinator(&self, named: Principal) -> Result<TcpStream, BoxError> {
        let callee = (self.0.coordinators.read().iter())
            .find(|it| it.principal == named)
            .cloned();
        let callee = callee.ok_or_else(|| format!("{named} is not in the committee"))?;
        let route = self.0.options.resolve_route(&callee.address).await?;
        Ok(route.connect(async |socket| Ok(socket)).await?)
    }

    /// Returns a socket that leads to the listener of `principal`, which has authenticated at `address`.
    async fn dial_ingest_node(
        &self,
        principal: Principal,
        address: String,
    ) -> Result<TcpStream, BoxError> {
        let route = self.0.options.resolve_route(&address).await?;
        let callee = &Endpoint { principal, address };
        let config = &*self.0.identity.refresh_credentials().client_config.clone();
        let authenticate = |socket| async move {
            tune_socket(&socket)?;
            open_tunnel(config, socket, [callee; 2]).await
        };
        Ok(route.connect(authenticate).await?)
    }
}

/// Turns `socket`, which leads to `relay`, into one that leads to `next`.
pub(crate) async fn open_tunnel(
    config: &ClientConfig,
    socket: TcpStream,
    [relay, next]: [&Endpoint; 2],
) -> Result<TcpStream, BoxError> {
    let mut config = config.clone();
    config.alpn_protocols = vec![
        get_protocol(next.principal.role).into(),
        NODE_PROTOCOL.into(),
    ];
    let name = format_dns_name(relay.principal).try_into()?;
    let mut stream = TlsConnector::from(Arc::new(config))
        .connect(name, socket)
        .await?;
    stream.write_u32(next.principal.id).await?;
    if next.principal.role == Role::Ingest {
        stream.write_u16(next.address.len().try_into()?).await?;
        stream.write_all(next.address.as_bytes()).await?;
    }
    stream.flush().await?;
    match stream.read_u8().await {
        Ok(_) => Ok(stream.into_inner().0),
        Err(_) => Err(format!(
            "the relay {} does not reach {}",
            relay.principal, next.principal
        )
        .into()),
    }
}
