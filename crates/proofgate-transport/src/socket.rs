//! Socket options and process limits.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use proofgate_core::timeouts::STALL_TIMEOUT;
use socket2::{SockRef, Socket, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::{
    keepalive::{MonitoredStream, Traffic},
    pacing::Sample,
};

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
    tune_socket(&socket)?;
    Ok(MonitoredStream::new(socket, traffic))
}

/// Sets the options that suit a connected socket to distant and slow links.
pub fn tune_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let options = socket2::SockRef::from(socket);
    options.set_keepalive(true)?;
    // Unsent bulk data stays in HTTP/2, where small calls and pings can overtake it.
    #[cfg(target_os = "linux")]
    options.set_tcp_notsent_lowat(256 * 1024)?;
    // Loss-based algorithms collapse at 1% loss, fill deep queues and restart after an idle period.
    // Where the administrator does not permit BBR, the call fails and the default remains.
    #[cfg(target_os = "linux")]
    let _ = options.set_tcp_congestion(b"bbr");
    #[cfg(target_os = "linux")]
    open_receive_window(socket);
    Ok(())
}

/// Probes the peer of a socket until it is dropped. A client whose ClientHello was acknowledged sends nothing else, so
/// without a probe it would get no reset from a host that has restarted.
pub(crate) struct HandshakeKeepalive {
    socket: Socket,
    /// The idle time and the interval of the system.
    defaults: (Duration, Duration),
}

impl HandshakeKeepalive {
    pub fn start(socket: &TcpStream) -> io::Result<Self> {
        let socket = SockRef::from(socket).try_clone()?;
        let defaults = (
            socket.tcp_keepalive_time()?,
            socket.tcp_keepalive_interval()?,
        );
        let keepalive = Self { socket, defaults };
        keepalive.set_times((STALL_TIMEOUT, STALL_TIMEOUT))?;
        Ok(keepalive)
    }

    /// Returns whether the socket has sent bytes and the peer's kernel has acknowledged all, if that can be known.
    pub fn is_acknowledged(&self) -> bool {
        #[cfg(target_os = "linux")]
        {
            // The SYN counts as one byte.
            let info = read_tcp_info(&self.socket);
            info.tcpi_bytes_acked > 1 && info.tcpi_unacked == 0
        }
        #[cfg(not(target_os = "linux"))]
        false
    }

    fn set_times(&self, (time, interval): (Duration, Duration)) -> io::Result<()> {
        (self.socket)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(time).with_interval(interval))
    }
}

impl Drop for HandshakeKeepalive {
    fn drop(&mut self) {
        _ = self.set_times(self.defaults);
    }
}

/// Returns whether this process may select BBR, without which packet loss limits the rate of a distant sender.
pub fn is_bbr_available() -> bool {
    #[cfg(target_os = "linux")]
    return socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)
        .is_ok_and(|socket| socket.set_tcp_congestion(b"bbr").is_ok());
    #[cfg(not(target_os = "linux"))]
    false
}

/// Raises the limit of the receive buffer at once, which allocates nothing.
///
/// Linux starts at 128 KiB and follows the sender. With jumbo frames that is two segments, and the window
/// then holds a distant sender back until BBR takes it for the link's capacity: a transfer of 8 MB at 80 ms
/// takes up to four times as long. `SO_RCVBUF` would turn auto-tuning off and is capped at 208 KiB by default,
/// whereas a low-water mark grows the buffer to fit, and the buffer stays when the mark is reset.
#[cfg(target_os = "linux")]
fn open_receive_window(socket: &TcpStream) {
    set_low_water_mark(socket, 4 << 20);
    set_low_water_mark(socket, 1);
}

/// Makes `socket` ready only once it has `byte_count` bytes. A read returns fewer all the same.
#[allow(unsafe_code)]
pub(crate) fn set_low_water_mark(socket: &TcpStream, byte_count: libc::c_int) {
    use std::os::fd::AsRawFd;

    let (value, length) = (
        (&raw const byte_count).cast(),
        size_of_val(&byte_count) as libc::socklen_t,
    );
    // SAFETY: the call only reads `length` bytes of `byte_count`. It cannot fail on an open TCP socket.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            value,
            length,
        )
    };
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn read_tcp_info(socket: &impl std::os::fd::AsRawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, for which zero is valid, and the call writes at most
    // `length` bytes of it. If the call fails, the counters remain zero.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut length,
        );
        info
    }
}

/// Returns how many bytes the peer of `socket` has acknowledged, and how many were sent again.
#[cfg(target_os = "linux")]
pub(crate) fn read_sent_totals(socket: &TcpStream) -> Sample {
    let info = read_tcp_info(socket);
    Sample {
        acknowledged_bytes: info.tcpi_bytes_acked,
        retransmitted_bytes: info.tcpi_bytes_retrans,
    }
}

/// Only servers ask, and they run on Linux.
#[cfg(not(target_os = "linux"))]
pub(crate) fn read_sent_totals(_: &TcpStream) -> Sample {
    Sample::default()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn receive_buffer_grows_and_one_byte_is_still_readable() {
        let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (mut socket, _) = listener.accept().await.unwrap();
        let get_size =
            |socket: &TcpStream| socket2::SockRef::from(socket).recv_buffer_size().unwrap();
        let initial_size = get_size(&socket);
        open_receive_window(&socket);
        assert!(get_size(&socket) > initial_size);
        let (byte, _) = tokio::join!(socket.read_u8(), sender.write_u8(7));
        assert_eq!(byte.unwrap(), 7);
    }
}
