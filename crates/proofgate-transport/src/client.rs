//! The connection pool and the calls of a client.

use std::{
    collections::{BTreeSet, HashMap},
    net::IpAddr,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, TryFutureExt,
    future::{BoxFuture, OptionFuture, Shared},
};
use h2::{SendStream, client::ResponseFuture};
use http::{HeaderMap, Request, Response, Uri, header};
use parking_lot::{Mutex, RwLock};
use proofgate_core::{Digest, Principal, TaskId, timeouts::STALL_TIMEOUT};
use tokio::{runtime::Handle, sync::oneshot, task::AbortHandle, time::Instant};
use tonic::{Code, Status};

use crate::{
    ConnectionDiagnosis, ConnectionFailure, Download, Endpoint, Identity, Proxy, Relays, Rpc,
    connector::{Connection, open_connection},
    diagnosis::diagnose_connection,
    dial::{BoxError, DialOptions, find_root_cause},
    keepalive::{BUSY_BYTES_PER_SECOND, Traffic},
    profile::{Profile, get_profile},
    proxy::ProxyRule,
    server_wait::ServerWait,
    upload::send_chunks,
    wire::{self, Message, MessageLimit, MessageReader},
};

/// Limits a bulk call, since a server can keep the link busy without answering.
const MAX_BULK_TIMEOUT_COUNT: u32 = 32;

/// A connection or the attempt to open it. The error is the root cause of the failure.
pub(crate) type SharedConnection =
    Shared<BoxFuture<'static, Result<Arc<Connection>, ConnectError>>>;

/// Why there is no connection. Every caller that waits for it gets a copy.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum ConnectError {
    #[error("no response within {0:?}")]
    Timeout(Duration),
    #[error("{}", find_root_cause(&**.0))]
    Failed(Arc<dyn std::error::Error + Send + Sync>),
}

/// The source of a status that the connection caused, not the server.
#[derive(Debug, thiserror::Error)]
#[error("the connection failed")]
struct ConnectionMarker;

/// Returns whether a call failed because its connection broke or could not be opened, and not by an answer.
pub fn is_connection_failure(status: &Status) -> bool {
    std::error::Error::source(status).is_some_and(|source| source.is::<ConnectionMarker>())
}

fn mark_connection_failure(mut status: Status) -> Status {
    if status.code() == Code::Unavailable {
        status.set_source(Arc::new(ConnectionMarker));
    }
    status
}

/// The peers that a [`Client`] does not call. Clones share the set.
#[derive(Clone, Default)]
pub struct Blocklist(Arc<RwLock<BTreeSet<Principal>>>);

impl Blocklist {
    /// Adds `peer` for good, and returns whether it is new.
    pub fn insert(&self, peer: Principal) -> bool {
        self.0.write().insert(peer)
    }

    /// Returns whether `peer` has been added.
    pub fn contains(&self, peer: Principal) -> bool {
        self.0.read().contains(&peer)
    }
}

/// A client with one connection for each endpoint, opened on demand. Clones share connections.
///
/// A call is never retried. After `Unavailable` or `DeadlineExceeded` it may have taken effect.
#[derive(Clone)]
pub struct Client {
    identity: Identity,
    dial_options: DialOptions,
    connections: Arc<Mutex<HashMap<Endpoint, SharedConnection>>>,
    traffic: Arc<Traffic>,
    /// The timeout of a ping after a late answer to one, and its expiry.
    pub(crate) ping_timeout: Arc<Mutex<Option<(Duration, Instant)>>>,
    /// The further task that requests name.
    task: Option<TaskId>,
    /// The cluster that requests name.
    cluster_id: Option<http::HeaderValue>,
    blocklist: Blocklist,
    relays: Option<Relays>,
    /// The runtime of a node's connections, so that one opened for a bank's request is not tied to the banks' runtime.
    node_runtime: Option<Handle>,
}

impl Client {
    /// Creates a client. Without `proxy`, a bank or an operator follows `HTTPS_PROXY` and `NO_PROXY`.
    /// A node does not, so that a machine-wide setting cannot redirect the traffic of the service.
    pub fn new(identity: &Identity, proxy: Option<&Proxy>) -> Self {
        let is_node = identity.get_principal().role.is_node();
        let proxy_rule = match proxy {
            None if !is_node => ProxyRule::read_environment(),
            _ => ProxyRule::Configured(proxy.cloned()),
        };
        Self {
            node_runtime: Handle::try_current().ok().filter(|_| is_node),
            identity: identity.clone(),
            dial_options: DialOptions::new(proxy_rule),
            connections: Arc::default(),
            traffic: Arc::default(),
            ping_timeout: Arc::default(),
            task: None,
            cluster_id: None,
            blocklist: Blocklist::default(),
            relays: None,
        }
    }

    /// Opens connections from `source_address`, or from the address that the kernel selects.
    pub fn with_source_address(mut self, source_address: Option<IpAddr>) -> Self {
        self.dial_options.source_address = source_address;
        self
    }

    /// Names `cluster_id` in every request, so that a node of another cluster refuses it.
    pub fn with_cluster(mut self, cluster_id: Digest) -> Self {
        self.cluster_id = Some(wire::encode_cluster_id(cluster_id));
        self
    }

    pub(crate) fn for_bulk_data(mut self) -> Self {
        self.dial_options.is_bulk = true;
        self
    }

    /// Makes each call to a peer in `blocklist` fail as if the peer were down.
    pub fn with_blocklist(mut self, blocklist: Blocklist) -> Self {
        self.blocklist = blocklist;
        self
    }

    /// Returns a client with the same connections, whose requests name `task`. `None` is the default task.
    pub fn to_task(&self, task: Option<TaskId>) -> Self {
        Self {
            task,
            ..self.clone()
        }
    }

    /// Reaches nodes through `relays` while the direct links to them are cut.
    pub fn with_relays(mut self, relays: &Relays) -> Self {
        self.relays = Some(relays.clone());
        self
    }

    /// Calls a procedure. `timeout` includes the time to connect.
    pub async fn call<R: Rpc>(
        &self,
        endpoint: &Endpoint,
        request: R,
        timeout: Duration,
    ) -> Result<R::Response, Status> {
        let exchange = |connection: Arc<Connection>| async move {
            let start = Instant::now();
            let (response, _) = send_request(&connection, (endpoint, self), request, true)?;
            let response = read_response::<R>(endpoint, response.await, |_| {}).await?;
            let mut min_round_trip = connection.min_round_trip.lock();
            *min_round_trip = start.elapsed().min(*min_round_trip);
            Ok(response)
        };
        let check_delay = self.get_profile().call_check_delay;
        (self.run_call(endpoint, R::PATH, timeout, check_delay, exchange)).await
    }

    /// Calls a procedure with a large response. `timeout` starts again while responses keep this client's link
    /// busy, since calls that share a thin link would otherwise all time out, however often they are repeated.
    pub async fn call_bulk<R: Rpc>(
        &self,
        endpoint: &Endpoint,
        request: R,
        timeout: Duration,
    ) -> Result<R::Response, Status> {
        let call = self.call(endpoint, request, timeout * MAX_BULK_TIMEOUT_COUNT);
        tokio::select! {
            biased;
            result = call => result,
            () = self.wait_while_receiving(timeout) => {
                let message = format!("{endpoint} did not respond to {} within {timeout:?}", R::PATH);
                Err(Status::deadline_exceeded(message))
            }
        }
    }

    /// Returns after the first `interval` in which responses have not kept this client's link busy.
    pub async fn wait_while_receiving(&self, interval: Duration) {
        (self.wait_while_busy(interval, |(_, received)| received)).await
    }

    /// Does the same as [`Self::wait_while_receiving`] for requests and responses together.
    pub async fn wait_while_transferring(&self, interval: Duration) {
        (self.wait_while_busy(interval, |(sent, received)| sent + received)).await
    }

    async fn wait_while_busy(&self, interval: Duration, select_bytes: fn((u64, u64)) -> u64) {
        loop {
            let initial_bytes = select_bytes(self.get_byte_counts());
            tokio::time::sleep(interval).await;
            let byte_count = select_bytes(self.get_byte_counts()) - initial_bytes;
            if (byte_count as f64) < BUSY_BYTES_PER_SECOND * interval.as_secs_f64() {
                return;
            }
        }
    }

    /// Sends `request` and then `chunks`. An early response ends the upload.
    pub async fn upload<R: Rpc>(
        &self,
        endpoint: &Endpoint,
        request: R,
        chunks: impl Stream<Item = Bytes> + Send + 'static,
        timeout: Duration,
    ) -> Result<R::Response, Status> {
        self.exchange(endpoint, request, chunks, timeout, |_| {})
            .await
    }

    /// Does the same as [`Self::upload`], and passes every response to `observe` when it arrives: the
    /// interim ones, and then the result.
    pub async fn exchange<R: Rpc>(
        &self,
        endpoint: &Endpoint,
        request: R,
        chunks: impl Stream<Item = Bytes> + Send,
        timeout: Duration,
        observe: impl FnMut(&R::Response) + Send,
    ) -> Result<R::Response, Status> {
        let profile = self.get_profile();
        let exchange = |connection: Arc<Connection>| async move {
            let (response, stream) = send_request(&connection, (endpoint, self), request, false)?;
            let permit = connection.prefetch_permits.try_acquire();
            let prefetch_bytes = permit.as_ref().map_or(0, |_| profile.prefetch_bytes);
            let (start_sender, start_receiver) = oneshot::channel();
            let receive = async {
                let response = response.await;
                drop(permit);
                let _ = start_sender.send(());
                read_response::<R>(endpoint, response, observe).await
            };
            tokio::select! {
                biased;
                response = receive => response,
                Err(status) = send_chunks(stream, R::PATH, chunks, prefetch_bytes, start_receiver) => Err(status),
            }
        };
        self.run_call(endpoint, R::PATH, timeout, None, exchange)
            .await
    }

    /// Calls a procedure whose response is followed by chunks. `timeout` ends with the response.
    pub async fn download<R: Rpc>(
        &self,
        endpoint: &Endpoint,
        request: R,
        timeout: Duration,
    ) -> Result<(R::Response, Download), Status> {
        let exchange = |connection: Arc<Connection>| async move {
            let (response, _) = send_request(&connection, (endpoint, self), request, true)?;
            let reader = open_response(endpoint, response.await)?;
            Download::start::<R>(connection, endpoint, reader).await
        };
        self.run_call(endpoint, R::PATH, timeout, None, exchange)
            .await
    }

    /// Returns the TCP payload bytes that all connections so far have sent and received.
    pub fn get_byte_counts(&self) -> (u64, u64) {
        self.traffic.get_byte_counts()
    }

    /// Returns the round-trip time to `endpoint` that its TLS handshake showed. Without a connection
    /// to it, the result is the shortest to any server, or that of the latest connection, or zero.
    pub fn get_round_trip(&self, endpoint: &Endpoint) -> Duration {
        let get_time = |shared: &SharedConnection| Some(shared.peek()?.as_ref().ok()?.round_trip);
        let connections = self.connections.lock();
        (connections.get(endpoint).and_then(get_time))
            .or_else(|| connections.values().filter_map(get_time).min())
            .unwrap_or_else(|| *self.dial_options.round_trip.lock())
    }

    /// Returns the time by which a hedge should be delayed, since a server has just queued a handshake of this client. A late
    /// answer may be an outage of the client's own link, but a queue is an overload, to which each hedge adds.
    pub fn get_overload_backoff(&self) -> Duration {
        self.dial_options.server_wait.get_backoff()
    }

    /// Sleeps for [`Self::get_overload_backoff`] if a call to `endpoint` needs a handshake.
    pub async fn back_off_unless_connected(&self, endpoint: &Endpoint) {
        let backoff = self.get_overload_backoff();
        if !backoff.is_zero() && !self.is_connected(endpoint) {
            tokio::time::sleep(backoff).await;
        }
    }

    /// Returns whether a connection to `endpoint` is open, and has answered its keepalives.
    pub fn is_connected(&self, endpoint: &Endpoint) -> bool {
        (self.find_connection(endpoint)).is_some_and(|it| it.activity.is_usable())
    }

    /// Returns the shortest round trip that the connection to `endpoint` has shown, if there is one.
    pub fn find_min_round_trip(&self, endpoint: &Endpoint) -> Option<Duration> {
        Some(*self.find_connection(endpoint)?.min_round_trip.lock())
    }

    pub(crate) fn find_connection(&self, endpoint: &Endpoint) -> Option<Arc<Connection>> {
        self.connections.lock().get(endpoint)?.peek()?.clone().ok()
    }

    /// Opens the connection to `endpoint` before the first call needs it.
    pub async fn connect(&self, endpoint: &Endpoint, timeout: Duration) -> Result<(), Status> {
        self.wait_for_connection(endpoint, timeout).await.map(drop)
    }

    /// Opens a trial connection to `endpoint`, and names the step that fails. Each step gets `timeout`.
    pub async fn diagnose_connection(
        &self,
        endpoint: &Endpoint,
        timeout: Duration,
    ) -> Result<ConnectionDiagnosis, ConnectionFailure> {
        diagnose_connection(&self.identity, &self.dial_options, endpoint, timeout).await
    }

    /// Closes every open connection. Their calls fail, and later calls reconnect.
    pub fn disconnect(&self) {
        for (_, connection) in self.connections.lock().drain() {
            if let Some(Ok(connection)) = connection.peek() {
                connection.task.abort();
            }
        }
    }

    fn get_profile(&self) -> &'static Profile {
        get_profile(self.identity.get_principal().role)
    }

    async fn run_call<T, Fut: Future<Output = Result<T, Status>>>(
        &self,
        endpoint: &Endpoint,
        path: &str,
        timeout: Duration,
        check_delay: Option<Duration>,
        exchange: impl FnOnce(Arc<Connection>) -> Fut,
    ) -> Result<T, Status> {
        let start = Instant::now();
        let connection = self.wait_for_connection(endpoint, timeout).await?;
        let activity = connection.activity.clone();
        let call = check_delay.is_none().then(|| activity.start_call());
        let exchange = async {
            let mut exchange = pin!(exchange(connection));
            if let Some(delay) = check_delay {
                match tokio::time::timeout(delay, &mut exchange).await {
                    Ok(result) => return result,
                    Err(_) => activity.request_check(),
                }
            }
            exchange.await
        };
        let remainder = timeout.saturating_sub(start.elapsed());
        let result = tokio::time::timeout(remainder, exchange).await;
        result.unwrap_or_else(|_| {
            if let Some(call) = call.filter(|_| self.get_profile().retires_on_timeout) {
                call.suspect_if_silent();
            }
            let message = format!("{endpoint} did not respond to {path} within {timeout:?}");
            Err(Status::deadline_exceeded(message))
        })
    }

    pub(crate) async fn wait_for_connection(
        &self,
        endpoint: &Endpoint,
        timeout: Duration,
    ) -> Result<Arc<Connection>, Status> {
        if self.blocklist.contains(endpoint.principal) {
            let status = Status::unavailable(format!("{} is revoked", endpoint.principal));
            return Err(mark_connection_failure(status));
        }
        tokio::time::timeout(timeout, self.get_or_open_connection(endpoint))
            .await
            .unwrap_or_else(|_| Err(ConnectError::Timeout(timeout)))
            .map_err(|cause| Status::unavailable(format!("cannot connect to {endpoint}: {cause}")))
            .map_err(mark_connection_failure)
    }

    pub(crate) fn get_or_open_connection(&self, endpoint: &Endpoint) -> SharedConnection {
        let mut connections = self.connections.lock();
        let is_detour = |connection: &Connection| {
            connection.is_relayed
                && self
                    .relays
                    .as_ref()
                    .is_some_and(|it| it.is_direct(endpoint))
        };
        let mut previous = None;
        if let Some(shared) = connections.get(endpoint) {
            match shared.peek() {
                None => return shared.clone(),
                Some(Ok(connection)) if is_detour(connection) => {}
                Some(Ok(connection)) if connection.activity.is_usable() => return shared.clone(),
                Some(result) => previous = result.clone().ok(),
            }
        }
        let (identity, target) = (self.identity.clone(), endpoint.clone());
        let server_wait = Arc::new(self.dial_options.server_wait.create_attempt());
        let options = DialOptions {
            server_wait: server_wait.clone(),
            ..self.dial_options.clone()
        };
        let (traffic, relays) = (self.traffic.clone(), self.relays.clone());
        let attempt = async move {
            let result = match relays {
                Some(relays) => Box::pin(relays.open_connection(&options, &target, &traffic)).await,
                None => open_connection(&identity, &options, (&[], &target), &traffic).await,
            };
            (result.map(Arc::new)).map_err(|error: BoxError| ConnectError::Failed(error.into()))
        };
        let attempt = async move {
            let recovery = OptionFuture::from(previous.map(|connection| async move {
                connection.activity.wait_for_recovery().await;
                connection
            }));
            tokio::select! {
                biased;
                result = attempt => result,
                Some(connection) = recovery => Ok(connection),
            }
        };
        let runtime = self.node_runtime.clone().unwrap_or_else(Handle::current);
        let task = runtime.spawn(attempt);
        let abort_handle = task.abort_handle();
        let shared = task
            .unwrap_or_else(|error| Err(ConnectError::Failed(Arc::new(error))))
            .boxed()
            .shared();
        runtime.spawn(supervise_attempt(shared.clone(), server_wait, abort_handle));
        connections.insert(endpoint.clone(), shared.clone());
        shared
    }
}

/// Polls `attempt`, since `peek` sees a result only after that. It completes even if every caller times out first, unless its
/// server is busy: the handshake of a hedge that has become needless would only delay the others.
async fn supervise_attempt(
    mut attempt: SharedConnection,
    server_wait: Arc<ServerWait>,
    task: AbortHandle,
) {
    /// The pool and this function.
    const OWNER_COUNT: usize = 2;
    // One sample may fall between a call and its retry, which are up to that far apart.
    let mut was_unused = false;
    while tokio::time::timeout(STALL_TIMEOUT, &mut attempt)
        .await
        .is_err()
    {
        let is_unused = attempt.strong_count() <= Some(OWNER_COUNT);
        if std::mem::replace(&mut was_unused, is_unused) && is_unused && server_wait.is_waiting() {
            task.abort();
        }
    }
}

fn send_request<R: Rpc>(
    connection: &Connection,
    (endpoint, client): (&Endpoint, &Client),
    request: R,
    is_end_of_stream: bool,
) -> Result<(ResponseFuture, SendStream<Message>), Status> {
    let message = wire::encode_request(&request)?;
    let uri = Uri::builder()
        .scheme("https")
        .authority(connection.authority.clone())
        .path_and_query(R::PATH);
    let headers = uri.build().and_then(|uri| {
        let mut builder = Request::post(uri);
        if let Some(task) = client.task {
            builder = builder.header(wire::TASK_HEADER, task.to_string());
        }
        if let Some(cluster_id) = &client.cluster_id {
            builder = builder.header(wire::CLUSTER_HEADER, cluster_id);
        }
        builder
            .header(header::CONTENT_TYPE, wire::CONTENT_TYPE)
            .header(wire::PROTOCOL_VERSION_HEADER, wire::PROTOCOL_VERSION)
            .header(header::TE, "trailers")
            .body(())
    });
    let headers = headers.expect("Rpc::PATH is a valid path");
    let (response, mut stream) =
        (connection.sender.clone().send_request(headers, false)).map_err(|error| {
            connection.activity.retire();
            name_endpoint(endpoint, wire::convert_stream_error(error))
        })?;
    // If the server has already refused the call, the response holds the reason.
    let _ = stream.send_data(message, is_end_of_stream);
    Ok((response, stream))
}

fn open_response(
    endpoint: &Endpoint,
    response: Result<Response<h2::RecvStream>, h2::Error>,
) -> Result<MessageReader, Status> {
    let response =
        response.map_err(|error| name_endpoint(endpoint, wire::convert_stream_error(error)))?;
    check_status(response.headers())?;
    Ok(MessageReader::new(response.into_body()))
}

async fn read_response<R: Rpc>(
    endpoint: &Endpoint,
    response: Result<Response<h2::RecvStream>, h2::Error>,
    mut observe: impl FnMut(&R::Response),
) -> Result<R::Response, Status> {
    let name_endpoint = |status| name_endpoint(endpoint, status);
    let mut reader = open_response(endpoint, response)?;
    let limit = MessageLimit::for_response::<R>();
    let mut latest = None;
    while let Some(payload) = reader.read_payload(limit).await.map_err(name_endpoint)? {
        observe(latest.insert(wire::decode_response::<R>(Some(payload)).map_err(name_endpoint)?));
    }
    let trailers = reader.read_trailers().await.map_err(name_endpoint)?;
    check_status(&trailers.unwrap_or_default())?;
    latest.map_or_else(
        || wire::decode_response::<R>(None).map_err(name_endpoint),
        Ok,
    )
}

pub(crate) fn check_status(headers: &HeaderMap) -> Result<(), Status> {
    match Status::from_header_map(headers) {
        Some(status) if status.code() != Code::Ok => Err(status),
        _ => Ok(()),
    }
}

/// Converts an error that the client has detected itself.
pub(crate) fn name_endpoint(endpoint: &Endpoint, status: Status) -> Status {
    let message = format!("{endpoint}: {}", status.message());
    mark_connection_failure(Status::new(status.code(), message))
}
