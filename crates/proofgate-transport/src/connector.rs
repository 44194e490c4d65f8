//! The opening of a client connection: TLS and HTTP/2.

use std::{sync::Arc, time::Duration};

use http::uri::Authority;
use parking_lot::Mutex;
use proofgate_core::timeouts::MAX_CLIENT_ROUND_TRIP;
use tokio::{io::AsyncBufReadExt, sync::Semaphore, task::AbortHandle, time::Instant};
use tokio_rustls::TlsConnector;

use crate::{
    CHUNK_BYTES, ConnectionFailure, Endpoint, Identity,
    dial::{BoxError, DialOptions},
    keepalive::{Activity, Traffic},
    pki::format_dns_name,
    profile::{MAX_RESPONSE_FRAME_BYTES, RESPONSE_WINDOW, get_profile},
    relay::open_tunnel,
    server_wait::WAIT_PROTOCOL,
    socket::{configure_socket, tune_socket},
    watchdog::poll_when_woken,
    wire::{BULK_PROTOCOL, MAX_HEADER_BYTES, Message},
};

/// The client's first and second flights each get an answer.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 2;

/// An open connection. It closes when it is dropped and its calls have ended.
pub(crate) struct Connection {
    pub sender: h2::client::SendRequest<Message>,
    pub authority: Authority,
    pub activity: Arc<Activity>,
    /// One permit for each unread upload that may send data.
    pub prefetch_permits: Semaphore,
    pub round_trip: Duration,
    /// The least of `round_trip` and the durations of the calls, which a busy moment does not inflate.
    pub min_round_trip: Mutex<Duration>,
    pub task: AbortHandle,
    pub is_relayed: bool,
    pub is_proxied: bool,
}

/// Connects to `endpoint`, through each of `relays` in turn.
pub(crate) async fn open_connection(
    identity: &Identity,
    options: &DialOptions,
    (relays, endpoint): (&[Endpoint], &Endpoint),
    traffic: &Arc<Traffic>,
) -> Result<Connection, BoxError> {
    let profile = get_profile(identity.get_principal().role);
    let dns_name = format_dns_name(endpoint.principal);
    let authority = dns_name.parse()?;
    let credentials = identity.refresh_credentials();
    let mut connector_config = credentials.client_config.clone();
    let protocols = &mut Arc::make_mut(&mut connector_config).alpn_protocols;
    protocols.push(WAIT_PROTOCOL.into());
    protocols.extend(options.is_bulk.then(|| BULK_PROTOCOL.into()));
    let connector = TlsConnector::from(connector_config);
    let (connector, dns_name) = (&connector, &dns_name);
    let (hops, config) = (
        &Vec::from_iter(relays.iter().chain([endpoint])),
        &*credentials.client_config,
    );
    let handshake_timeout = profile.handshake_timeout * hops.len() as u32;
    let handshake = |mut socket| async move {
        let connect = async {
            for index in 0..relays.len() {
                tune_socket(&socket)?;
                socket =
                    Box::pin(open_tunnel(config, socket, [hops[index], hops[index + 1]])).await?;
            }
            let start = Instant::now();
            let server_name = dns_name.clone().try_into()?;
            let mut socket = configure_socket(socket, traffic.clone())?;
            socket.server_wait = Some(options.server_wait.clone());
            let mut stream = connector
                .connect(server_name, socket)
                .await
                .map_err(ConnectionFailure::from_handshake)?;
            let peer_traffic = identity.get_peers().get_traffic(endpoint.principal);
            stream.get_mut().0.peer_traffic = Some(peer_traffic);
            if options.is_bulk {
                // The default of 64 KiB splits each frame between two system calls.
                stream.get_mut().1.set_buffer_limit(Some(CHUNK_BYTES));
            }
            // In TLS 1.3 a client learns from the first record whether its certificate was accepted.
            if stream
                .fill_buf()
                .await
                .map_err(ConnectionFailure::from_handshake)?
                .is_empty()
            {
                return Err("the server closed the connection".into());
            }
            Ok::<_, BoxError>((stream, start.elapsed() / HANDSHAKE_ROUND_TRIP_COUNT))
        };
        tokio::select! {
            biased;
            result = connect => result,
            () = options.server_wait.sleep_beyond(handshake_timeout) => {
                Err(format!("no TLS handshake within {handshake_timeout:?}").into())
            }
        }
    };
    let route = options
        .resolve_route(&identity.get_peers().find_address(hops[0]))
        .await?;
    let (stream, round_trip) =
        (route.connect(handshake).await).map_err(|status| status.message().to_owned())?;
    // The server would list the replaced certificate as the one that is installed.
    if identity.has_replaced(&credentials) {
        drop(stream);
        return Box::pin(open_connection(
            identity,
            options,
            (relays, endpoint),
            traffic,
        ))
        .await;
    }
    let round_trip = round_trip.min(MAX_CLIENT_ROUND_TRIP);
    *options.round_trip.lock() = round_trip;
    let activity = stream.get_ref().0.activity.clone();
    let chain = stream.get_ref().1.peer_certificates();
    let (identity, chain) = (identity.clone(), chain.ok_or("no certificate")?.to_vec());
    // A bank or an operator believes only what coordinators have signed.
    let is_node = identity.get_principal().role.is_node();
    let (sender, mut connection) = h2::client::Builder::new()
        .initial_window_size(RESPONSE_WINDOW)
        .initial_connection_window_size(profile.connection_window.max(2 * RESPONSE_WINDOW))
        .max_frame_size(MAX_RESPONSE_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        // Late responses to cancelled calls count as errors, and must not close the connection.
        .max_local_error_reset_streams(None)
        .enable_push(false)
        .handshake(stream)
        .await?;
    let ping_pong = connection.ping_pong().expect("taken once");
    let (connection, task_activity) = (Box::pin(connection), activity.clone());
    let keepalive = profile.client_keepalive.adapt_to_round_trip(round_trip);
    let task = tokio::spawn(async move {
        let failure = poll_when_woken(async {
            tokio::select! {
                () = identity.wait_until_distrusted(credentials, chain), if is_node => {}
                () = task_activity.wait_until_dead(ping_pong, &keepalive) => {}
            }
        });
        tokio::select! {
            _ = connection => {}
            () = failure => {}
        }
        task_activity.retire();
    });
    Ok(Connection {
        sender,
        authority,
        activity,
        prefetch_permits: Semaphore::new(profile.prefetch_upload_count),
        round_trip,
        min_round_trip: Mutex::new(round_trip),
        task: task.abort_handle(),
        is_proxied: route.proxy.is_some(),
        is_relayed: !relays.is_empty(),
    })
}
