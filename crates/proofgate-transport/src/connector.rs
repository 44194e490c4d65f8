//! The opening of a client connection: TCP, the optional proxy, TLS and HTTP/2.

use std::{error::Error, net::IpAddr, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use http::{Uri, uri::Authority};
use hyper_util::client::legacy::connect::{HttpConnector, proxy::Tunnel};
use tokio::{
    io::AsyncBufReadExt,
    net::TcpStream,
    sync::Semaphore,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tokio_rustls::TlsConnector;
use tower::ServiceExt;

use crate::{
    Endpoint, Identity,
    keepalive::Activity,
    pki::format_dns_name,
    profile::get_profile,
    socket::configure_socket,
    wire::{MAX_HEADER_BYTES, Message},
};

pub(crate) type BoxError = Box<dyn Error + Send + Sync>;

/// The kernel retransmits a SYN with exponential backoff. A new attempt at this interval finds a
/// healed network sooner.
const DIAL_INTERVAL: Duration = Duration::from_secs(1);
const DIAL_COUNT: u32 = 10;

/// How a client's TCP connections leave its machine.
#[derive(Clone)]
pub(crate) struct DialOptions {
    /// The `host:port` of an HTTP CONNECT proxy.
    pub proxy: Option<Arc<str>>,
    pub source_address: Option<IpAddr>,
}

/// An open connection. It closes when it is dropped and its calls have ended.
pub(crate) struct Connection {
    pub sender: h2::client::SendRequest<Message>,
    pub authority: Authority,
    pub activity: Arc<Activity>,
    /// One permit for each unread upload that may send data.
    pub prefetch_permits: Semaphore,
    pub task: AbortHandle,
}

pub(crate) async fn open_connection(
    identity: &Identity,
    options: &DialOptions,
    endpoint: &Endpoint,
) -> Result<Connection, BoxError> {
    let profile = get_profile(identity.get_principal().role);
    let stream = configure_socket(dial_repeatedly(options, &endpoint.address).await?)?;
    let activity = stream.activity.clone();
    let dns_name = format_dns_name(endpoint.principal);
    let authority = dns_name.parse()?;
    let connector = TlsConnector::from(identity.refresh_credentials().client_config);
    let handshake = async {
        let mut stream = connector.connect(dns_name.try_into()?, stream).await?;
        // In TLS 1.3 a client learns from the first record whether its certificate was accepted.
        if stream.fill_buf().await?.is_empty() {
            return Err("the server closed the connection".into());
        }
        Ok::<_, BoxError>(stream)
    };
    let stream = timeout(profile.handshake_timeout, handshake)
        .await
        .map_err(|_| format!("no TLS handshake within {:?}", profile.handshake_timeout))??;
    let (sender, mut connection) = h2::client::Builder::new()
        .initial_window_size(profile.stream_window)
        .initial_connection_window_size(profile.connection_window)
        .max_frame_size(profile.max_frame_bytes)
        .max_header_list_size(MAX_HEADER_BYTES)
        // Late responses to cancelled calls count as errors, and must not close the connection.
        .max_local_error_reset_streams(None)
        .enable_push(false)
        .handshake(stream)
        .await?;
    let ping_pong = connection.ping_pong().expect("taken once");
    let (connection, task_activity) = (Box::pin(connection), activity.clone());
    let task = tokio::spawn(async move {
        tokio::select! {
            _ = connection => {}
            () = task_activity.wait_until_dead(ping_pong, &profile.client_keepalive) => {}
        }
        task_activity.retire();
    });
    Ok(Connection {
        sender,
        authority,
        activity,
        prefetch_permits: Semaphore::new(profile.prefetch_upload_count),
        task: task.abort_handle(),
    })
}

/// Returns the result of the first attempt that completes.
async fn dial_repeatedly(options: &DialOptions, address: &str) -> Result<TcpStream, BoxError> {
    let mut attempts = FuturesUnordered::new();
    for _ in 0..DIAL_COUNT {
        attempts.push(dial_address(options, address));
        tokio::select! {
            biased;
            Some(result) = attempts.next() => return result,
            () = sleep(DIAL_INTERVAL) => {}
        }
    }
    Err(format!("no response within {:?}", DIAL_INTERVAL * DIAL_COUNT).into())
}

async fn dial_address(options: &DialOptions, address: &str) -> Result<TcpStream, BoxError> {
    let (mut connector, target) = (HttpConnector::new(), parse_address(address)?);
    connector.set_local_address(options.source_address);
    let stream = match &options.proxy {
        None => connector.oneshot(target).await?,
        Some(proxy) => (Tunnel::new(parse_address(proxy)?, connector).oneshot(target))
            .await
            .map_err(|error| format!("proxy {proxy}: {}", find_root_cause(&error)))?,
    };
    Ok(stream.into_inner())
}

fn parse_address(address: &str) -> Result<Uri, BoxError> {
    match address.parse::<Authority>() {
        Ok(authority) if authority.port().is_some() => Ok(format!("http://{authority}").parse()?),
        _ => Err(format!("the address {address:?} is not of the form host:port").into()),
    }
}

pub(crate) fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, find_root_cause)
}
