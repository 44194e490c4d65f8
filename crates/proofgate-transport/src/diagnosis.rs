//! Opens a connection one step at a time, to name the step that fails.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use futures::future::select_ok;
use tokio::{
    io::AsyncBufReadExt,
    net::{TcpSocket, TcpStream},
};
use tokio_rustls::TlsConnector;

use crate::{
    ConnectionFailure, Endpoint, Identity, Proxy,
    dial::{DialOptions, parse_target},
    pki::format_dns_name,
    socket::tune_socket,
};

const CHECK_PROXY: &str = "check `proxy` in the configuration, or HTTPS_PROXY and NO_PROXY";

/// What a trial connection has shown.
#[derive(Clone, Debug)]
pub struct ConnectionDiagnosis {
    /// The proxy through which it was opened.
    pub proxy: Option<Proxy>,
    /// The congestion control of the socket, where the platform has a choice.
    pub congestion_control: Option<String>,
}

/// Opens and closes a connection to `endpoint`. Each step gets `timeout`.
pub(crate) async fn diagnose_connection(
    identity: &Identity,
    options: &DialOptions,
    endpoint: &Endpoint,
    timeout: Duration,
) -> Result<ConnectionDiagnosis, ConnectionFailure> {
    let target = parse_target(&endpoint.address).map_err(|error| {
        let remedy = "have the operator correct the node's address";
        ConnectionFailure::new("name_resolution", error, remedy)
    })?;
    let proxy = options.proxy_rule.select_proxy(&target).map_err(|error| {
        ConnectionFailure::new(
            "proxy",
            format!("HTTPS_PROXY is invalid: {error}"),
            CHECK_PROXY,
        )
    })?;
    let route = run_step(timeout, async {
        (options.resolve_route(&endpoint.address).await).map_err(io::Error::other)
    });
    let route = route.await.map_err(|error| match proxy {
        Some(proxy) => ConnectionFailure::new("proxy", format!("proxy {proxy}: {error}"), CHECK_PROXY),
        None => ConnectionFailure::new(
            "name_resolution",
            format!("the node's host name does not resolve: {error}"),
            "check this host's DNS servers; if only a proxy resolves external names, set `proxy` or HTTPS_PROXY",
        ),
    })?;
    let socket = run_step(
        timeout,
        connect_any(&route.addresses, options.source_address),
    );
    let mut socket = (socket.await).map_err(|error| describe_dial_failure(&error, proxy))?;
    if let Some(proxy) = proxy {
        let tunnel = run_step(timeout, async {
            let socket = route.connect(async |socket| Ok(socket)).await;
            socket.map_err(|status| io::Error::other(status.message()))
        });
        socket = tunnel.await.map_err(|error| {
            ConnectionFailure::new(
                "proxy",
                format!("proxy {proxy} opens no tunnel to the node ({error})"),
                "give the proxy's credentials as user:password@host:port, and have it permit CONNECT to the nodes' ports",
            )
        })?;
    }
    let handshake = async {
        tune_socket(&socket)?;
        let congestion_control = read_congestion_control(&socket);
        let name = (format_dns_name(endpoint.principal).try_into()).map_err(io::Error::other)?;
        let connector = TlsConnector::from(identity.refresh_credentials().client_config);
        match connector.connect(name, socket).await?.fill_buf().await? {
            [] => Err(ErrorKind::UnexpectedEof.into()),
            _ => Ok(congestion_control),
        }
    };
    let congestion_control = run_step(timeout, handshake).await;
    Ok(ConnectionDiagnosis {
        proxy: proxy.cloned(),
        congestion_control: congestion_control.map_err(ConnectionFailure::from_handshake)?,
    })
}

async fn run_step<T>(
    timeout: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let describe = |_| {
        io::Error::new(
            ErrorKind::TimedOut,
            format!("no response within {timeout:?}"),
        )
    };
    tokio::time::timeout(timeout, step)
        .await
        .map_err(describe)?
}

async fn connect_any(addresses: &[SocketAddr], source: Option<IpAddr>) -> io::Result<TcpStream> {
    let connect = async |address: SocketAddr| {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        if let Some(source) = source.filter(|source| source.is_ipv4() == address.is_ipv4()) {
            socket.bind((source, 0).into())?;
        }
        socket.connect(address).await
    };
    if addresses.is_empty() {
        return Err(ErrorKind::HostUnreachable.into());
    }
    let attempts: Vec<_> = addresses.iter().map(|&it| Box::pin(connect(it))).collect();
    Ok(select_ok(attempts).await?.0)
}

fn describe_dial_failure(error: &io::Error, proxy: Option<&Proxy>) -> ConnectionFailure {
    let (code, summary, remedy) = match (error.kind(), proxy) {
        (ErrorKind::AddrNotAvailable, _) => (
            "source_address",
            "the local address is not available".to_owned(),
            "set source_address to an address of this host, or remove it",
        ),
        (_, Some(proxy)) => (
            "proxy",
            format!("proxy {proxy} is unreachable"),
            CHECK_PROXY,
        ),
        (ErrorKind::ConnectionRefused, None) => (
            "port_refused",
            "the port refuses connections".to_owned(),
            "ask the operator whether the node is up; if it is, have your firewall permit outgoing TCP to this address",
        ),
        (_, None) => (
            "port_filtered",
            "the port is filtered, or its host is down".to_owned(),
            "have your firewall permit outgoing TCP to this address, or set `proxy`; the node's site may have to admit your address too",
        ),
    };
    ConnectionFailure::new(code, format!("{summary} ({error})"), remedy)
}

#[cfg(target_os = "linux")]
fn read_congestion_control(socket: &TcpStream) -> Option<String> {
    let name = socket2::SockRef::from(socket).tcp_congestion().ok()?;
    Some(
        String::from_utf8_lossy(&name)
            .trim_end_matches('\0')
            .to_owned(),
    )
}

#[cfg(not(target_os = "linux"))]
fn read_congestion_control(_: &TcpStream) -> Option<String> {
    None
}
