//! The opening of a client connection: TLS and HTTP/2.

use std::sync::Arc;

use http::uri::Authority;
use tokio::{io::AsyncBufReadExt, sync::Semaphore, task::AbortHandle, time::timeout};
use tokio_rustls::TlsConnector;

use crate::{
    Endpoint, Identity,
    dial::{BoxError, DialOptions},
    keepalive::Activity,
    pki::format_dns_name,
    profile::get_profile,
    socket::configure_socket,
    wire::{MAX_HEADER_BYTES, Message},
};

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
    let dns_name = format_dns_name(endpoint.principal);
    let authority = dns_name.parse()?;
    let connector = TlsConnector::from(identity.refresh_credentials().client_config);
    let (connector, dns_name) = (&connector, &dns_name);
    let handshake = |socket| async move {
        let connect = async {
            let server_name = dns_name.clone().try_into()?;
            let mut stream = connector
                .connect(server_name, configure_socket(socket)?)
                .await?;
            // In TLS 1.3 a client learns from the first record whether its certificate was accepted.
            if stream.fill_buf().await?.is_empty() {
                return Err("the server closed the connection".into());
            }
            Ok::<_, BoxError>(stream)
        };
        timeout(profile.handshake_timeout, connect)
            .await
            .map_err(|_| format!("no TLS handshake within {:?}", profile.handshake_timeout))?
    };
    let route = options.resolve_route(&endpoint.address).await?;
    let stream = (route.connect(handshake).await).map_err(|status| status.message().to_owned())?;
    let activity = stream.get_ref().0.activity.clone();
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
