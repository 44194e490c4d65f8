//! Reserves TCP ports for nodes that stop and start again.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
};

use anyhow::Context;
use tokio::net::TcpSocket;

/// Below the default range of ephemeral ports, and above the fixed ports of the clusters that earlier releases laid out.
const PORTS: std::ops::Range<u16> = 28_000..32_768;
const ATTEMPT_COUNT: usize = 1_000;

/// Keeps a TCP port free for a node. The kernel releases it when the process ends.
#[derive(Debug)]
pub struct PortReservation {
    port: u16,
    /// Keeps other local clusters from choosing the port.
    _lock: UdpSocket,
    /// Keeps outgoing connections from taking the port, on a host whose ephemeral range includes it. The node
    /// can still bind it, since this socket has `SO_REUSEADDR` and does not listen.
    _socket: TcpSocket,
}

impl PortReservation {
    /// Reserves an unused port.
    pub fn reserve_any() -> anyhow::Result<Self> {
        (0..ATTEMPT_COUNT)
            .find_map(|_| Self::reserve(rand::random_range(PORTS)).ok())
            .with_context(|| format!("found no unused loopback port in {PORTS:?}"))
    }

    /// Reserves `port`.
    pub fn reserve(port: u16) -> anyhow::Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let bind_sockets = || {
            let (lock, socket) = (UdpSocket::bind(address)?, TcpSocket::new_v4()?);
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            io::Result::Ok(Self {
                port,
                _lock: lock,
                _socket: socket,
            })
        };
        bind_sockets().with_context(|| format!("port {port} is in use"))
    }

    /// Returns the port.
    pub fn get_port(&self) -> u16 {
        self.port
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_listener_can_bind_a_reserved_port() {
        let reservation = PortReservation::reserve_any().unwrap();
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, reservation.get_port()));
        assert!(PortReservation::reserve(address.port()).is_err());
        assert!(TcpSocket::new_v4().unwrap().bind(address).is_err());
        TcpListener::bind(address).unwrap();
    }
}
