//! The sessions of a server, and the access checks of each request.

use std::{
    net::SocketAddr,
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
    net::TcpListener,
    runtime::Handle,
    sync::{Notify, Semaphore},
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_rustls::server::TlsStream;
use tonic::Status;

use crate::{
    BankLimits, Identity, Peer, RequestPermit, Router,
    capacity::ConnectionTable,
    dial::BoxError,
    handshake::{ClientHello, HandshakeScheduler, OpenedConnection},
    keepalive::{Activity, MonitoredStream},
    limits::{BankTable, BankUsage},
    pacing::{Pacer, TrafficReporter},
    pki::{Expiry, parse_certificate},
    profile::get_profile,
    relay::{find_callee_role, is_relayed},
    responder::{Caller, Responder},
    router::Route,
    runtimes::Runtimes,
    socket::tune_socket,
    watchdog::poll_when_woken,
    wire::{BULK_PROTOCOL, MAX_HEADER_BYTES, Message, MessageReader, RELAY_PROTOCOL},
};

/// The least time between two refusals on a bank's connection, which bounds the cost of a resend loop.
const MIN_REFUSAL_INTERVAL: Duration = Duration::from_millis(5);
/// An evicted connection gets this long to send the statuses of its long polls.
const EVICTION_FLUSH_TIMEOUT: Duration = Duration::from_millis(50);
/// More than one, so that a thread does not idle while a turn passes to the next handshake.
const TURNS_PER_THREAD: usize = 4;
const MAX_NODE_STREAMS: u32 = 65_536;

/// Decides whether a peer may call the procedure at a path. It runs for every request, and again for its responses.
pub type Authorizer = Arc<dyn Fn(&Peer, &'static str) -> Result<(), Status> + Send + Sync>;

struct Server {
    identity: Identity,
    router: Router,
    banks: BankTable,
    connections: Arc<ConnectionTable>,
    authorizer: Authorizer,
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
    let (runtimes, guard) = Runtimes::start(identity.get_principal().role);
    let server = Arc::new(Server {
        identity,
        router,
        banks: BankTable::new(limits),
        connections: ConnectionTable::new().into(),
        authorizer,
        runtimes,
        bank_connection_count: AtomicUsize::default(),
        bulk_connection_count: AtomicUsize::default(),
        pacer: Pacer::new(),
    });
    let (router, runtimes) = (&server.router, &server.runtimes);
    for runtime in &runtimes.banks {
        (router.bank_tasks.iter()).for_each(|create_task| drop(runtime.spawn(create_task())));
    }
    let turns = Arc::new(Semaphore::new(
        TURNS_PER_THREAD * runtimes.handshakes.metrics().num_workers(),
    ));
    for create_task in &router.handshake_tasks {
        runtimes.handshakes.spawn(create_task(turns.clone()));
    }
    let listener = {
        let _context = runtimes.acceptor.enter();
        Arc::new(
            (listener.into_std().and_then(TcpListener::from_std))
                .expect("cannot register the listener"),
        )
    };
    let acceptor = runtimes.acceptor.clone();
    let (nodes, banks) = (runtimes.nodes.clone(), runtimes.banks.clone());
    let scheduler = Arc::new(HandshakeScheduler {
        list_prior_runtimes: Box::new(move || {
            [&nodes, &banks[rand::random_range(..banks.len())]].map(Handle::clone)
        }),
        connections: server.connections.clone(),
        turns,
        queue_runtime: runtimes.handshakes.clone(),
        counts: Arc::default(),
        saturated: Notify::new(),
        open_connection: Box::new(move |hello, address| {
            server.clone().open_connection(hello, address).boxed()
        }),
    });
    async move {
        let _guard = guard;
        _ = (acceptor.spawn(scheduler.accept_sockets(Arc::downgrade(&listener)))).await;
    }
}

impl Server {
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

    async fn open_connection(
        self: Arc<Self>,
        hello: ClientHello,
        address: SocketAddr,
    ) -> Result<OpenedConnection, BoxError> {
        tune_socket(hello.io.get_socket())?;
        let activity = hello.io.activity.clone();
        let (credentials, started_at) = (self.identity.refresh_credentials(), Instant::now());
        let mut stream = hello.into_stream(credentials.server_config.clone()).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let peer = parse_certificate(chain.first().ok_or("no certificate")?)?;
        let expiry = Expiry::from_chain(chain, &credentials.authorities)?;
        let (identity, chain) = (self.identity.clone(), chain.to_vec());
        (identity.get_expiring_peers()).record_chain(
            peer.principal,
            (chain.clone(), expiry),
            started_at.into(),
        );
        let distrusted = async move { identity.wait_until_distrusted(credentials, chain).await };
        let runtime = self.choose_runtime(peer, stream.get_ref().1.alpn_protocol());
        stream.get_mut().0.move_to_runtime(&runtime)?;
        (self.identity.get_peers()).update_contact(peer.principal, |it| {
            it.connected_at = Some(Instant::now().into())
        });
        let peer_traffic = self.identity.get_peers().get_traffic(peer.principal);
        stream.get_mut().0.peer_traffic = Some(peer_traffic);
        if let Some(role) = find_callee_role(stream.get_ref().1.alpn_protocol()) {
            let serve = async move { self.serve_tunnel(peer, role, stream).await }.boxed();
            return Ok(OpenedConnection {
                peer,
                runtime,
                serve,
            });
        }
        let bank = (peer.principal.role == Role::Bank).then(|| self.banks.get_usage(peer));
        stream.get_mut().0.read_ahead.coalesces = bank.is_some();
        let is_remote = !address.ip().to_canonical().is_loopback();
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
        let mut session = Session {
            connection: builder.handshake(stream).await?,
            peer,
            certificate_expiry: expiry.get_earliest(),
            distrusted: Some(distrusted.boxed()),
            bank,
            activity,
            pacer,
        };
        let serve = async move { self.serve_session(&mut session).await }.boxed();
        Ok(OpenedConnection {
            peer,
            runtime,
            serve,
        })
    }

    /// Relays the connection of `peer` to a node of `callee_role`, and returns the reason to close it.
    async fn serve_tunnel(
        &self,
        peer: Peer,
        callee_role: Role,
        stream: TlsStream<MonitoredStream>,
    ) -> BoxError {
        let Some(relays) = self
            .router
            .relays
            .as_ref()
            .filter(|_| is_relayed(peer.principal.role, callee_role))
        else {
            return format!(
                "this node relays no connection of {} to the role {}",
                peer.principal,
                callee_role.as_str()
            )
            .into();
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
            result = relays.serve_tunnel(peer.principal, callee_role, stream) => {
                result.err().unwrap_or_else(|| "closed by the peer".into())
            }
        }
    }

    /// Serves requests, and returns the reason to close the connection.
    async fn serve_session(&self, session: &mut Session) -> BoxError {
        let displaced = OptionFuture::from(session.bank.as_ref().map(|bank| bank.add_connection()));
        let peers = self.identity.get_peers();
        self.connections
            .reserve_files(peers.count_node_connections());
        let add_entry = |_| self.connections.add_connection(session.activity.clone());
        let mut entry = session.bank.as_ref().map(add_entry);
        if let Some(shortage) = self.connections.evict_excess() {
            *peers.file_shortage.lock() = Some(shortage);
        }
        let evicted = OptionFuture::from(entry.as_mut().map(|entry| &mut entry.evicted));
        let validity = session.certificate_expiry.duration_since(SystemTime::now());
        let ping_pong = session.connection.ping_pong().expect("taken once");
        let distrusted = session.distrusted.take().expect("taken once");
        let keepalive = &get_profile(session.peer.principal.role).server_keepalive;
        let activity = session.activity.clone();
        let failure = poll_when_woken(async {
            tokio::select! {
                biased;
                () = sleep(validity.unwrap_or_default()) => "the certificate expired",
                () = distrusted => "the authority of the certificate is no longer trusted",
                () = activity.wait_until_dead(ping_pong, keepalive) => "keepalive timeout",
            }
        });
        tokio::select! {
            biased;
            Some(_) = displaced => "the bank exceeds max_connections".into(),
            Some(_) = evicted => {
                if !activity.is_idle() && !activity.has_urgent_call() {
                    activity.evicted.notify_waiters();
                    _ = timeout(EVICTION_FLUSH_TIMEOUT, self.accept_requests(session)).await;
                }
                "the connections of banks reach the open file limit".into()
            }
            reason = failure => reason.into(),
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
                    let is_urgent = !self.router.long_polls.contains(&route.path);
                    let caller = Caller {
                        connection: session.activity.clone(),
                        is_long_poll: !is_urgent,
                        peer: session.peer,
                        path: route.path,
                        authorizer: self.authorizer.clone(),
                        bank: session.bank.clone(),
                    };
                    let call = (route.handler)(caller, reader, responder);
                    let active_call = session.activity.accept_call(is_urgent);
                    tokio::spawn(permit.attach_to(async move {
                        call.await;
                        drop(active_call);
                    }));
                }
                Err(status) => {
                    // curl discards the status or hangs if the response precedes the request's data.
                    let mut body = request.into_body();
                    if session.bank.is_some() && body.data().now_or_never().is_none() {
                        tokio::spawn(async move {
                            drop(body.data().await);
                            responder.send_error(status);
                        });
                    } else {
                        responder.send_error(status);
                        drop(body);
                    }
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
        (self.identity.get_peers()).update_contact(session.peer.principal, |it| {
            it.called_at = Some(Instant::now().into())
        });
        if !role.is_node() {
            crate::wire::check_protocol_version(request.headers())?;
            crate::wire::check_cluster(request.headers(), self.router.cluster_id.as_ref())?;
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
        if let Some((bank, task)) = session.bank.as_ref().zip(task)
            && self.router.has_task(task)
        {
            bank.add_task(task);
        }
        let permit = session.bank.as_ref().map(|bank| bank.admit_request());
        Ok((route, permit.transpose()?.unwrap_or_default()))
    }
}
