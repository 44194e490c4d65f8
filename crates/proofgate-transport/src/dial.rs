//! The opening of a TCP connection: name resolution, failover between addresses, and the proxy.

use std::{
    collections::VecDeque,
    error::Error,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures::future::select_all;
use http::{Uri, uri::Authority};
use hyper_util::client::legacy::connect::{HttpConnector, proxy::Tunnel};
use parking_lot::Mutex;
use proofgate_core::timeouts::{Backoff, DIAL_INTERVAL};
use tokio::{
    net::{TcpStream, lookup_host},
    time::timeout,
};
use tonic::Status;
use tower::ServiceExt;

use crate::{
    Proxy, call_hedged, proxy::ProxyRule, server_wait::ServerWait, socket::HandshakeKeepalive,
};

pub(crate) type BoxError = Box<dyn Error + Send + Sync>;

const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after which the next address of a host name is tried too, as in RFC 8305.
const ADDRESS_DELAY: Duration = Duration::from_millis(250);

/// A handshake that an outage has interrupted gets a successor after this time, unless its server
/// has received it or says to wait. A successor that stalls too is replaced, after twice as long each time.
const HANDSHAKE_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the time until the next dial. The kernel retransmits a SYN with exponential backoff, so a new
/// dial finds a healed network sooner. The jitter spreads the clients that one outage has cut off.
pub(crate) fn compute_dial_interval(round_trip: Duration) -> Duration {
    DIAL_INTERVAL.mul_f64(rand::random_range(0.75..1.0)) + round_trip
}

/// How a client's TCP connections leave its machine.
#[derive(Clone)]
pub(crate) struct DialOptions {
    pub proxy_rule: Arc<ProxyRule>,
    pub source_address: Option<IpAddr>,
    /// Whether the connections carry only bodies.
    pub is_bulk: bool,
    /// The round-trip time of the latest connection.
    pub round_trip: Arc<Mutex<Duration>>,
    /// Each attempt of a pool has its own.
    pub server_wait: Arc<ServerWait>,
}

/// The way to one server.
pub(crate) struct Route<'a> {
    target: Uri,
    pub proxy: Option<&'a Proxy>,
    server_wait: &'a ServerWait,
    source_address: Option<IpAddr>,
    round_trip: Duration,
    /// The addresses of the proxy if there is one, or else of the target.
    pub addresses: Vec<SocketAddr>,
}

impl DialOptions {
    pub fn new(proxy_rule: ProxyRule) -> Self {
        Self {
            proxy_rule: Arc::new(proxy_rule),
            source_address: None,
            is_bulk: false,
            round_trip: Arc::default(),
            server_wait: Arc::default(),
        }
    }

    pub async fn resolve_route(&self, address: &str) -> Result<Route<'_>, BoxError> {
        let target = parse_target(address)?;
        let proxy = (self.proxy_rule.select_proxy(&target))
            .map_err(|error| format!("HTTPS_PROXY is invalid: {error}"))?;
        let first_hop = proxy.map_or(address, |proxy| proxy.get_address().as_str());
        let addresses = (lookup_host(first_hop).await)
            .map_err(|error| format!("cannot resolve {first_hop}: {error}"))?;
        Ok(Route {
            target,
            proxy,
            server_wait: &self.server_wait,
            source_address: self.source_address,
            round_trip: *self.round_trip.lock(),
            addresses: addresses.collect(),
        })
    }
}

impl Route<'_> {
    /// Returns the first connection that completes `handshake`. An address counts as silent until
    /// then, because the kernel of a hung server, or a load balancer, still accepts connections.
    pub async fn connect<T, F: Future<Output = Result<T, BoxError>>>(
        &self,
        handshake: impl Fn(TcpStream) -> F,
    ) -> Result<T, Status> {
        let attempt = async |address| {
            let socket = self.dial_repeatedly(address).await?;
            // A proxy acknowledges in the server's stead.
            let keepalive = HandshakeKeepalive::start(&socket).ok();
            let probe = keepalive.as_ref().filter(|_| self.proxy.is_none());
            let successor = async {
                let backoff =
                    Backoff::new(HANDSHAKE_STALL_TIMEOUT + 2 * self.round_trip, Duration::MAX);
                let wait_for_stall =
                    |count| self.server_wait.sleep_beyond(backoff.compute_delay(count));
                wait_for_stall(0).await;
                while probe.is_some_and(HandshakeKeepalive::is_acknowledged) {
                    wait_for_stall(0).await;
                }
                let mut stall_count = 0;
                loop {
                    let socket = self.dial_repeatedly(address).await?;
                    let _keepalive = HandshakeKeepalive::start(&socket);
                    tokio::select! {
                        biased;
                        result = handshake(socket) => return Ok::<_, Status>(result),
                        () = wait_for_stall(stall_count) => stall_count += 1,
                    }
                }
            };
            let result = tokio::select! {
                biased;
                result = handshake(socket) => result,
                result = Box::pin(successor) => result?,
            };
            result.map_err(|error| Status::unavailable(find_root_cause(&*error).to_string()))
        };
        let attempts: Vec<_> = self.addresses.iter().copied().map(&attempt).collect();
        Ok(call_hedged(attempts, 1, ADDRESS_DELAY).await?.remove(0))
    }

    /// Returns the result of the first attempt that completes, even if that is a failure. The first
    /// one waits for any distance, and each later one for two intervals, so three sockets are open at most.
    async fn dial_repeatedly(&self, address: SocketAddr) -> Result<TcpStream, Status> {
        let mut dials = VecDeque::new();
        let dial = async {
            loop {
                if dials.len() == 3 {
                    dials.remove(1);
                }
                dials.push_back(Box::pin(self.dial_address(address)));
                let interval = compute_dial_interval(self.round_trip);
                if let Ok((result, ..)) = timeout(interval, select_all(&mut dials)).await {
                    return result;
                }
            }
        };
        let result = (timeout(DIAL_TIMEOUT, dial).await)
            .unwrap_or_else(|_| Err(format!("no response within {DIAL_TIMEOUT:?}").into()));
        result.map_err(|error| {
            let cause = find_root_cause(&*error);
            Status::unavailable(match self.proxy {
                Some(proxy) => format!("proxy {proxy}: {cause}"),
                None => cause.to_string(),
            })
        })
    }

    async fn dial_address(&self, address: SocketAddr) -> Result<TcpStream, BoxError> {
        let first_hop: Uri = format!("http://{address}").parse()?;
        let mut connector = HttpConnector::new();
        connector.set_local_address(self.source_address);
        let Some(proxy) = self.proxy else {
            return Ok(connector.oneshot(first_hop).await?.into_inner());
        };
        let mut tunnel = Tunnel::new(first_hop, connector);
        if let Some(authorization) = proxy.encode_authorization() {
            tunnel = tunnel.with_auth(authorization);
        }
        Ok(tunnel.oneshot(self.target.clone()).await?.into_inner())
    }
}

pub(crate) fn parse_target(address: &str) -> Result<Uri, BoxError> {
    match address.parse::<Authority>() {
        Ok(authority) if authority.port().is_some() => Ok(format!("http://{authority}").parse()?),
        _ => Err(format!("the address {address:?} is not of the form host:port").into()),
    }
}

pub(crate) fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, find_root_cause)
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpSocket},
    };

    use super::*;

    fn create_options() -> DialOptions {
        DialOptions::new(ProxyRule::Configured(None))
    }

    #[tokio::test]
    async fn stalled_successor_of_a_stalled_handshake_is_replaced() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (options, address) = (create_options(), listener.local_addr().unwrap().to_string());
        let route = options.resolve_route(&address).await.unwrap();
        let handshake_count = Mutex::new(0);
        let connect = route.connect(async |_| {
            *handshake_count.lock() += 1;
            if *handshake_count.lock() < 3 {
                std::future::pending::<()>().await;
            }
            Ok(())
        });
        timeout(3 * DIAL_TIMEOUT, connect).await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn socket_is_probed_within_the_recovery_window_only_during_its_handshake() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (options, address) = (create_options(), listener.local_addr().unwrap().to_string());
        let route = options.resolve_route(&address).await.unwrap();
        let is_probed = |stream: &TcpStream| {
            let socket = socket2::SockRef::from(stream);
            let times = [socket.tcp_keepalive_time(), socket.tcp_keepalive_interval()];
            socket.keepalive().unwrap() && times.map(|it| it.unwrap().as_secs()) == [1, 1]
        };
        let connect = route.connect(async |stream| Ok((is_probed(&stream), stream)));
        let (was_probed, stream) = connect.await.unwrap();
        assert!(was_probed && !is_probed(&stream));
    }

    #[tokio::test]
    async fn silent_and_closed_addresses_fail_over_to_the_next() {
        let bind_socket = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            (socket.local_addr().unwrap(), socket)
        };
        // With a full accept queue, the kernel drops every SYN.
        let (dropping_address, socket) = bind_socket();
        let _dropping_listener = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(dropping_address).await.unwrap();
        let (hung_address, socket) = bind_socket();
        let _hung_listener = socket.listen(8).unwrap();
        let (closed_address, _socket) = bind_socket();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();

        let options = create_options();
        let address = listener.local_addr().unwrap().to_string();
        let mut route = options.resolve_route(&address).await.unwrap();
        let faulty_addresses = [dropping_address, hung_address, closed_address];
        route.addresses.splice(..0, faulty_addresses);
        tokio::spawn(async move { listener.accept().await?.0.write_u8(7).await });
        let connect = route.connect(async |mut stream| Ok(stream.read_u8().await?));
        assert_eq!(timeout(DIAL_TIMEOUT, connect).await.unwrap().unwrap(), 7);
    }
}
