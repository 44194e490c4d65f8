//! Reserves TCP ports for nodes that stop and start again.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};

use anyhow::Context;

/// Below the ephemeral ranges, so that no outgoing connection takes the port of a stopped node, and
/// above the fixed ports of the clusters that version 1 laid out.
const PORTS: std::ops::Range<u16> = 16_000..28_000;
const ATTEMPT_COUNT: usize = 1_000;

/// Keeps other local clusters from choosing a TCP port.
///
/// The lock is a UDP socket with the same number. The kernel releases it when the process ends.
#[derive(Debug)]
pub struct PortReservation {
    port: u16,
    _lock: UdpSocket,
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
        let address = (Ipv4Addr::LOCALHOST, port);
        let lock =
            UdpSocket::bind(address).and_then(|lock| TcpListener::bind(address).map(|_| lock));
        Ok(Self {
            port,
            _lock: lock.with_context(|| format!("port {port} is in use"))?,
        })
    }

    /// Returns the port.
    pub fn get_port(&self) -> u16 {
        self.port
    }
}
