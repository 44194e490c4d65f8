//! The accept loop, and the access checks of each request.

use std::{
    net::SocketAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use proofgate_core::{Role, timeouts::STALL_TIMEOUT};
use tokio::{
    io::Interest,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    task::{JoinSet, yield_now},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tonic::Status;

use crate::{
    BankLimits, Identity, Peer, RequestPermit, Router,
    capacity::{ConnectionTable, HandshakeCounts, HandshakeEntry},
    dial::BoxError,
    keepalive::{Activity, MonitoredStream},
    limits::{BankTable, BankUsage},
    pacing::{Pacer, TrafficReporter},
    pki::{Expiry, parse_certificate},
    profile::get_profile,
    responder::{Caller, Responder},
    router::Route,
    runtimes::{RuntimeGuard, Runtimes},
    socket::configure_socket,
    wire::{BULK_PROTOCOL, MAX_HEADER_BYTES, Message, MessageReader, RELAY_PROTOCOL},
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout that applies while `ConnectionTable::max_handshakes` are pending.
const SATURATED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a handshake that `HandshakeEntry::try_extend` refuses.
const FLOOD_HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(250);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A full table of handshakes is saturated if at most this fraction succeeds per `ACCEPT_RETRY_INTERVAL`. Free
/// slots are no sign of progress, since a client can close its own sockets.
const MIN_SUCCESS_DIVISOR: usize = 100;
/// The least time between two refusals on a bank's connection, which bounds the cost of a resend loop.
const MIN_REFUSAL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_NODE_STREAMS: u32 = 65_536;

/// Decides whether a peer may call the procedure at a path. It runs for every request, and again for its responses.
pub type Authorizer = Arc<dyn Fn(&Peer, &'static str) -> Result<(), Status> + Send + Sync>;

struct Server {
    identity: Identity,
    router: Router,
    banks: BankTable,
    connections: ConnectionTable,
    authorizer: Authorizer,
    handshakes_saturated: Notify,
    handshake_counts: HandshakeCounts,
    /// The turns for the answer to a client's first message, which is most of a handshake's work.
    handshake_turns: Semaphore,
    runtimes: Runtimes,
    bank_connection_count: AtomicUsize,
    bulk_connection_count: AtomicUsize,
    pacer: Arc<Pacer>,
}

struct Session {
    connection: h2::server::Connection<TlsStream<MonitoredStream>, Message>,
    peer: Peer,
    certificate_expiry: SystemTime,
    /// Completes when the authority of the peer's certificate is no longer trusted.
    distrusted: Option<BoxFuture<'static, ()>>,
    bank: Option<Arc<BankUsage>>,
    activity: Arc<Activity>,
    pacer: Option<Arc<Pacer>>,
}

/// What a peer has opened with its handshake.
enum Accepted {
    Session(Box<Session>),
    Tunnel(Peer, Box<TlsStream<MonitoredStream>>),
}

/// Serves `router` on `listener`. The future never completes, and dropping it closes every connection.
///
/// The call needs a Tokio runtime, and starts the threads for handshakes and for banks.
pub fn serve(
    listener: TcpListener,
    identity: Identity,
    router: Router,
    limits: BankLimits,
    authorizer: Authorizer,
) -> impl Future<Output = ()> {
    let (runtimes, guard) = Runtimes::start();
    let server = Arc::new(Server {
        identity,
        router,
        banks: BankTable::new(limits),
        connections: ConnectionTable::new(),
        authorizer,
        handshakes_saturated: Notify::new(),
        handshake_counts: HandshakeCounts::default(),
        handshake_turns: Semaphore::new(runtimes.handshakes.metrics().num_workers()),
        runtimes,
        bank_connection_count: AtomicUsize::default(),
        bulk_connection_count: AtomicUsize::default(),
        pacer: Pacer::new(),
    });
    accept_connections(listener, server, guard)
}

async fn accept_connections(listener: TcpListener, server: Arc<Server>, _guard: RuntimeGuard) {
    let (router, runtimes) = (&server.router, &server.runtimes);
    for runtime in &runtimes.banks {
        (router.bank_tasks.iter()).for_each(|create_task| drop(runtime.spawn(create_task())));
    }
    (router.handshake_tasks.lock().drain(..))
        .for_each(|task| drop(runtimes.handshakes.spawn(task)));
    let max_handshakes = server.connections.max_handshakes;
    let handshakes = Arc::new(Semaphore::new(max_handshakes));
    let mut checked_at = Instant::now();
    loop {
        if handshakes.available_permits() == 0 && checked_at.elapsed() >= ACCEPT_RETRY_INTERVAL {
            checked_at = Instant::now();
            let success_count = server.handshake_counts.take_success_count();
            if success_count <= max_handshakes / MIN_SUCCESS_DIVISOR {
                server.handshakes_saturated.notify_waiters();
            }
        }
        let permit = timeout(ACCEPT_RETRY_INTERVAL, handshakes.clone().acquire_owned()).await;
        let Ok(Ok(permit)) = permit else { continue };
        match listener.accept().await {
            Ok((socket, address)) => {
                runtimes
                    .handshakes
                    .spawn(server.clone().serve_socket(socket, address, permit));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                server.handshakes_saturated.notify_waiters();
                sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}

impl Server {
    async fn serve_socket(
        self: Arc<Self>,
        socket: TcpStream,
        address: SocketAddr,
        handshake_permit: OwnedSemaphorePermit,
    ) {
        // Boxed, so that an established connection does not retain the state of its handshake.
        let (accepted, runtime) = match Box::pin(self.run_handshake(socket, address)).await {
            Ok(accepted) => accepted,
            Err(error) => return tracing::debug!(%address, %error, "connection refused"),
        };
        self.handshake_counts.record_success(address.ip());
        let peer = match &accepted {
            Accepted::Session(session) => session.peer,
            Accepted::Tunnel(peer, _) => *peer,
        };
        let serve = async move {
            // Until this task runs, the socket is not in the connection table.
            drop(handshake_permit);
            let reason = match accepted {
                Accepted::Session(mut session) => self.serve_session(&mut session).await,
                Accepted::Tunnel(_, stream) => Box::pin(self.serve_tunnel(peer, *stream)).await,
            };
            tracing::debug!(peer = %peer.principal, %reason, "connection closed");
        };
        // The set cancels the session when the runtime of handshakes ends.
        let mut task = JoinSet::new();
        task.spawn_on(serve, &runtime);
        task.join_next().await;
    }

    /// Only the time in which the server waits for the client can end a handshake. A burst waits for its turns instead, and the
    /// handshakes that have had one finish first. Otherwise all would advance together, and expire together.
    async fn run_handshake(
        &self,
        socket: TcpStream,
        address: SocketAddr,
    ) -> Result<(Accepted, Handle), BoxError> {
        let mut entry = self.handshake_counts.add_handshake(address.ip());
        let mut stream = configure_socket(socket, Arc::default())?;
        stream.move_to_runtime(&self.runtimes.handshakes)?;
        let (socket, mut start) = (stream.get_socket(), Instant::now());
        self.run_until_expiry(socket.readable(), start, &mut entry)
            .await??;
        let queued_at = Instant::now();
        let turn = self.handshake_turns.acquire().await?;
        // This returns after the tasks whose clients have answered.
        yield_now().await;
        start += queued_at.elapsed();
        if socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err("the client has closed the connection".into());
        }
        let is_remote = !address.ip().to_canonical().is_loopback();
        let mut session = pin!(self.open_session(stream, is_remote));
        if let Some(result) = session.as_mut().now_or_never() {
            return result;
        }
        drop(turn);
        self.run_until_expiry(session, start, &mut entry).await?
    }

    /// Runs `step` of a handshake that has waited for its client since `start`.
    async fn run_until_expiry<T>(
        &self,
        step: impl Future<Output = T>,
        start: Instant,
        entry: &mut HandshakeEntry<'_>,
    ) -> Result<T, BoxError> {
        let expired = async {
            sleep_until(start + FLOOD_HANDSHAKE_TIMEOUT).await;
            let saturated = || {
                timeout_at(
                    start + HANDSHAKE_TIMEOUT,
                    self.handshakes_saturated.notified(),
                )
            };
            while saturated().await.is_ok()
                && start.elapsed() < SATURATED_HANDSHAKE_TIMEOUT
                && entry.try_extend(self.connections.max_handshakes)
            {}
        };
        tokio::select! {
            biased;
            result = step => Ok(result),
            () = expired => Err("the handshake timed out".into()),
        }
    }

    fn choose_runtime(&self, peer: Peer, protocol: Option<&[u8]>) -> Handle {
        let banks = &self.runtimes.banks;
        match peer.principal.role {
            Role::Bank => {
                banks[self.bank_connection_count.fetch_add(1, Relaxed) % banks.len()].clone()
            }
            Role::Coordinator | Role::Ingest if protocol == Some(BULK_PROTOCOL) => {
                banks[self.bulk_connection_count.fetch_add(1, Relaxed) % banks.len()].clone()
            }
            _ => self.runtimes.nodes.clone(),
        }
    }

    async fn open_session(
        &self,
        stream: MonitoredStream,
        is_remote: bool,
    ) -> Result<(Accepted, Handle), BoxError> {
        let activity = stream.activity.clone();
        let credentials = self.identity.refresh_credentials();
        let acceptor = TlsAcceptor::from(credentials.server_config.clone());
        let mut stream = acceptor.accept(stream).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let peer = parse_certificate(chain.first().ok_or("no certificate")?)?;
        let expiry = Expiry::from_chain(chain, &credentials.authorities)?;
        let (identity, chain) = (self.identity.clone(), chain.to_vec());
        (identity.get_expiring_peers()).record_chain(peer.principal, chain.clone(), expiry);
        let distrusted = async move { identity.wait_until_distrusted(credentials, chain).await };
        let runtime = self.choose_runtime(peer, stream.get_ref().1.alpn_protocol());
        stream.get_mut().0.move_to_runtime(&runtime)?;
        let peer_traffic = self.identity.get_peers().get_traffic(peer.principal);
        stream.get_mut().0.peer_traffic = Some(peer_traffic);
        if stream.get_ref().1.alpn_protocol() == Some(RELAY_PROTOCOL.as_bytes()) {
            return Ok((Accepted::Tunnel(peer, Box::new(stream)), runtime));
        }
        let bank = (peer.principal.role == Role::Bank).then(|| self.banks.get_usage(peer));
        stream.get_mut().0.read_ahead.coalesces = bank.is_some();
        let pacer = (bank.is_some() && is_remote).then(|| self.pacer.clone());
        stream.get_mut().0.traffic_reporter = pacer.clone().map(TrafficReporter::new);

        let profile = get_profile(peer.principal.role);
        let mut builder = h2::server::Builder::new();
        builder
            .initial_window_size(profile.stream_window)
            .initial_connection_window_size(profile.connection_window)
            .max_frame_size(profile.max_frame_bytes)
            .max_header_list_size(MAX_HEADER_BYTES);
        match &bank {
            Some(bank) => builder
                .max_concurrent_streams(bank.get_stream_limit())
                .max_pending_accept_reset_streams(4 * bank.get_stream_limit() as usize),
            // Nodes cancel calls in bulk, which h2's default limits treat as an attack.
            None => builder
                .max_concurrent_streams(MAX_NODE_STREAMS)
                .max_pending_accept_reset_streams(MAX_NODE_STREAMS as usize)
                .max_local_error_reset_streams(None),
        };
        let session = Session {
            connection: builder.handshake(stream).await?,
            peer,
            certificate_expiry: expiry.get_earliest(),
            distrusted: Some(distrusted.boxed()),
            bank,
            activity,
            pacer,
        };
        Ok((Accepted::Session(Box::new(session)), runtime))
    }

    /// Relays the connection of a node, and returns the reason to close it.
    async fn serve_tunnel(&self, peer: Peer, stream: TlsStream<MonitoredStream>) -> BoxError {
        let is_node = !matches!(peer.principal.role, Role::Bank | Role::Operator);
        let Some(relays) = self.router.relays.as_ref().filter(|_| is_node) else {
            return "only coordinators relay, and only for nodes".into();
        };
        let wait_for_denial = async {
            loop {
                if let Err(status) = (self.authorizer)(&peer, RELAY_PROTOCOL) {
                    return status;
                }
                sleep(STALL_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            status = wait_for_denial => status.into(),
            result = relays.serve_tunnel(peer.principal, stream) => {
                result.err().unwrap_or_else(|| "closed by the peer".into())
            }
        }
    }

    /// Serves requests, and returns the reason to close the connection.
    async fn serve_session(&self, session: &mut Session) -> BoxError {
        let displaced = OptionFuture::from(session.bank.as_ref().map(|bank| bank.add_connection()));
        let add_entry = |_| self.connections.add_connection(session.activity.clone());
        let mut entry = session.bank.as_ref().map(add_entry);
        let evicted = OptionFuture::from(entry.as_mut().map(|entry| &mut entry.evicted));
        let validity = session.certificate_expiry.duration_since(SystemTime::now());
        let ping_pong = session.connection.ping_pong().expect("taken once");
        let distrusted = session.distrusted.take().expect("taken once");
        let keepalive = &get_profile(session.peer.principal.role).server_keepalive;
        let activity = session.activity.clone();
        tokio::select! {
            biased;
            Some(_) = displaced => "the bank exceeds max_connections".into(),
            Some(_) = evicted => "the connections of banks reach the open file limit".into(),
            () = sleep(validity.unwrap_or_default()) => "the certificate expired".into(),
            () = distrusted => "the authority of the certificate is no longer trusted".into(),
            () = activity.wait_until_dead(ping_pong, keepalive) => "keepalive timeout".into(),
            reason = self.accept_requests(session) => reason,
        }
    }

    async fn accept_requests(&self, session: &mut Session) -> BoxError {
        let mut next_refusal_at = Instant::now();
        loop {
            let (request, mut responder) = match session.connection.accept().await {
                Some(Ok((request, headers))) => (
                    request,
                    Responder::new(headers, session.pacer.clone(), session.bank.is_some()),
                ),
                Some(Err(error)) => return error.into(),
                None => return "closed by the peer".into(),
            };
            match self.admit_request(session, &request) {
                Ok((route, permit)) => {
                    let reader = MessageReader::new(request.into_body());
                    let caller = Caller {
                        peer: session.peer,
                        path: route.path,
                        authorizer: self.authorizer.clone(),
                        bank: session.bank.clone(),
                    };
                    let call = (route.handler)(caller, reader, responder);
                    let active_call = session.activity.start_call();
                    tokio::spawn(permit.attach_to(async move {
                        call.await;
                        drop(active_call);
                    }));
                }
                Err(status) => {
                    responder.send_error(status);
                    drop(request);
                    // The pause stops the whole connection, so a single refusal must cost an upload nothing.
                    if session.bank.is_some() && Instant::now() < next_refusal_at {
                        sleep_until(next_refusal_at).await;
                    }
                    next_refusal_at = Instant::now() + MIN_REFUSAL_INTERVAL;
                }
            }
        }
    }

    fn admit_request(
        &self,
        session: &Session,
        request: &http::Request<h2::RecvStream>,
    ) -> Result<(Arc<Route>, RequestPermit), Status> {
        let (role, path) = (session.peer.principal.role, request.uri().path());
        if matches!(role, Role::Bank | Role::Operator) {
            crate::wire::check_protocol_version(request.headers())?;
        }
        let task = crate::wire::parse_task(request.headers())?;
        let Some(route) = self.router.find_route(path, task)? else {
            let server = self.identity.get_principal();
            return Err(match self.router.suspension {
                Some(cause) => Status::unavailable(format!("{server} is suspended: {cause}")),
                None => Status::unimplemented(format!(
                    "{server} has no RPC {path}; the caller may run another release"
                )),
            });
        };
        if !route.roles.contains(&role) {
            let message = format!("the role {} may not call {path}", role.as_str());
            return Err(Status::permission_denied(message));
        }
        (self.authorizer)(&session.peer, route.path)?;
        let permit = session.bank.as_ref().map(|bank| bank.admit_request());
        Ok((route, permit.transpose()?.unwrap_or_default()))
    }
}
