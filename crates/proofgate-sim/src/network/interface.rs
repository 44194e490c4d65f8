//! The network interface of one node, and the relay through which banks reach it.

use std::{
    fs::File,
    io,
    net::SocketAddr,
    path::Path,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
    time::Duration,
};

use rustix::mm::{MapFlags, ProtFlags, mmap};
use tokio::net::TcpStream;

use super::{
    access_link::is_bank_address,
    limiter::RateLimiter,
    loss::{MIN_RETRANSMISSION_TIMEOUT, SYN_TIMEOUT, retransmit_until_delivered},
    relay::{self, Route},
};

/// The conditions of a node's traffic. The simulator and the node's relay process share them in memory.
#[repr(C)]
pub(super) struct Interface {
    pub inbound: RateLimiter,
    pub outbound: RateLimiter,
    /// Nonzero while the packets of banks are dropped.
    drops_bank_packets: AtomicU8,
}

impl Interface {
    /// Maps the interface in the file at `path` for the life of this process. An empty file is one without conditions.
    #[allow(unsafe_code)]
    pub fn map_file(path: &Path) -> io::Result<&'static Self> {
        let (file, length) = (
            File::options().read(true).write(true).open(path)?,
            size_of::<Self>(),
        );
        file.set_len(length as u64)?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, aligned to a page, as long as `Self` and never removed. `Self`
        // consists of atomic integers, for which every bit pattern and concurrent access are valid.
        unsafe {
            let address = mmap(
                std::ptr::null_mut(),
                length,
                protection,
                MapFlags::SHARED,
                file,
                0,
            )?;
            Ok(&*address.cast())
        }
    }

    pub fn set_isolated_from_banks(&self, is_isolated: bool) {
        self.drops_bank_packets.store(is_isolated.into(), Relaxed);
    }

    /// Forwards the connection of a bank or an operator to the node at `listen_address`.
    pub async fn relay_client(
        &self,
        mut client: TcpStream,
        listen_address: SocketAddr,
    ) -> anyhow::Result<()> {
        let is_bank = is_bank_address(client.peer_addr()?);
        let is_dropped = || is_bank && self.drops_bank_packets.load(Relaxed) != 0;
        let connect = async {
            retransmit_until_delivered(SYN_TIMEOUT, is_dropped).await;
            Ok(relay::create_socket()?.connect(listen_address).await?)
        };
        let mut server = relay::connect_unless_closed(&client, connect).await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        let limiters = [[&self.inbound], [&self.outbound]];
        let [inbound, outbound] = limiters.each_ref().map(|limiters| Route {
            limiters,
            delay: Duration::ZERO,
            max_queue_delay: Duration::ZERO,
        });
        let admit_bytes = |_| async {
            retransmit_until_delivered(MIN_RETRANSMISSION_TIMEOUT, is_dropped).await;
            Ok(())
        };
        tokio::try_join!(
            inbound.forward_bytes(client_reader, server_writer, admit_bytes),
            outbound.forward_bytes(server_reader, client_writer, admit_bytes),
        )
        .map(drop)
    }
}
