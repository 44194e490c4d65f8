//! Socket options and process limits.

use std::{io, net::SocketAddr, sync::Arc};

use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::keepalive::{MonitoredStream, Traffic};

/// The kernel reduces this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;

/// Listens on `address`, even if connections of a previous process are still in `TIME_WAIT`.
pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Raises the soft limit on open files to the hard limit. Each connection is one file.
pub fn raise_open_file_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Sets the options of a connected socket and starts to record its traffic.
pub(crate) fn configure_socket(
    socket: TcpStream,
    traffic: Arc<Traffic>,
) -> io::Result<MonitoredStream> {
    socket.set_nodelay(true)?;
    let options = socket2::SockRef::from(&socket);
    options.set_keepalive(true)?;
    // Unsent bulk data stays in HTTP/2, where small calls and pings can overtake it.
    #[cfg(target_os = "linux")]
    options.set_tcp_notsent_lowat(256 * 1024)?;
    // Loss-based algorithms collapse at 1% loss, fill deep queues and restart after an idle period.
    // Where the administrator does not permit BBR, the call fails and the default remains.
    #[cfg(target_os = "linux")]
    let _ = options.set_tcp_congestion(b"bbr");
    Ok(MonitoredStream::new(socket, traffic))
}
