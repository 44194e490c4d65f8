//! Reserves TCP ports for nodes that stop and start again.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::Context;
use tokio::net::TcpSocket;

/// Below the default range of ephemeral ports, and above the fixed ports of the clusters that earlier releases laid out.
const PORTS: std::ops::Range<u16> = 28_000..32_768;
const ATTEMPT_COUNT: usize = 1_000;

/// Returns the directory that has a symbolic link for each port, to the cluster that has chosen it last.
fn get_claim_directory() -> PathBuf {
    std::env::temp_dir().join("proofgate-ports")
}

fn get_claim_path(port: u16) -> PathBuf {
    get_claim_directory().join(format!("{port}.claim"))
}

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
    /// Reserves an unused port. It takes that of a stopped cluster only if nearly all are.
    pub fn reserve_any() -> anyhow::Result<Self> {
        let try_reserve = |attempt_index| {
            let reservation = Self::reserve(rand::random_range(PORTS)).ok()?;
            (attempt_index >= ATTEMPT_COUNT / 2 || !get_claim_path(reservation.port).exists())
                .then_some(reservation)
        };
        (0..ATTEMPT_COUNT)
            .find_map(try_reserve)
            .with_context(|| format!("found no unused loopback port in {PORTS:?}"))
    }

    /// Keeps other local clusters from choosing the port after this process has ended, while `cluster_path` exists.
    pub(super) fn claim_port(&self, cluster_path: &Path) -> io::Result<()> {
        fs::create_dir_all(get_claim_directory())?;
        _ = fs::remove_file(get_claim_path(self.port));
        symlink(cluster_path, get_claim_path(self.port))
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

    use proofgate_core::RoundSettings;

    use super::*;
    use crate::{ClusterSpecification, cluster::ClusterDirectory, workload::Topology};

    /// Without claims, 300 ports of the range have a duplicate with a probability of over 99.9%.
    #[test]
    fn clusters_that_are_not_running_share_no_port() {
        let parent = tempfile::tempdir().unwrap();
        let topology = Topology {
            ingest_nodes: 22,
            ..Topology::default()
        };
        let specification =
            ClusterSpecification::new(topology, 3, 16, RoundSettings::default()).unwrap();
        let mut ports = std::collections::HashSet::new();
        for index in 0..6 {
            let path = parent.path().join(index.to_string());
            for reservation in ClusterDirectory::create(&path, &specification).unwrap().1 {
                assert!(ports.insert(reservation.get_port()), "{reservation:?}");
            }
        }
        assert!(ports.len() >= 300);
    }

    #[test]
    fn only_a_listener_can_bind_a_reserved_port() {
        let reservation = PortReservation::reserve_any().unwrap();
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, reservation.get_port()));
        assert!(PortReservation::reserve(address.port()).is_err());
        assert!(TcpSocket::new_v4().unwrap().bind(address).is_err());
        TcpListener::bind(address).unwrap();
    }
}
