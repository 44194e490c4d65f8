//! The link of one bank: an HTTP CONNECT proxy that all of the bank's connections pass through.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::BankId;
use tokio::{net::TcpStream, sync::watch, task::JoinSet, time::Instant};

use super::{
    limiter::RateLimiter,
    loss::{MIN_RETRANSMISSION_TIMEOUT, SYN_TIMEOUT, retransmit_until_delivered},
    relay,
    relay::Route,
};
use crate::workload::LinkShare;

const FIRST_BANK_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);
/// A connection that the NAT has dropped is closed after this time, which frees its sockets.
const DROPPED_CONNECTION_LIFETIME: Duration = Duration::from_secs(120);

/// Returns the address from which `bank` connects to a cluster on the loopback interface. Past 14,000
/// connections between one pair of addresses, Linux takes milliseconds to find a port.
pub(crate) fn get_bank_address(bank: BankId) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_BANK_ADDRESS.to_bits() + bank.0)
}

pub(super) fn is_bank_address(address: SocketAddr) -> bool {
    address.ip() > FIRST_BANK_ADDRESS
}

/// A running proxy. Dropping it closes its connections.
pub struct AccessLink {
    address: SocketAddr,
    state: Arc<LinkState>,
    _listener: JoinSet<std::convert::Infallible>,
}

#[derive(Default)]
struct LinkState {
    uplink: RateLimiter,
    downlink: RateLimiter,
    round_trip: Duration,
    idle_timeout: Option<Duration>,
    /// The address from which a link on the loopback interface connects.
    local_address: Option<Ipv4Addr>,
    stop: watch::Sender<Option<Stop>>,
    /// Each change closes the open connections.
    resets: watch::Sender<()>,
}

/// A time in which a link delivers nothing in either direction, and closes nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stop {
    /// It starts once the bank has sent this many more bytes.
    pub remaining_bytes: usize,
    /// Without an end, it lasts until [`AccessLink::reset_connections`] or [`AccessLink::cancel_stop`].
    pub end: Option<Instant>,
    /// Whether packets are dropped, so that a connection continues only at its next retransmission.
    /// Otherwise they are queued.
    pub drops_packets: bool,
}

impl Stop {
    fn is_active(&self) -> bool {
        self.remaining_bytes == 0 && self.end.is_none_or(|end| Instant::now() < end)
    }
}

impl AccessLink {
    /// Starts a proxy with the conditions of `link`. With a `local_address`, it connects to the
    /// loopback interface from that address and simulates the round trip. Without one, the real
    /// network has that delay.
    pub fn start(link: LinkShare, local_address: Option<Ipv4Addr>) -> io::Result<Self> {
        let state = Arc::new(LinkState {
            round_trip: link.get_round_trip(),
            idle_timeout: link.idle_timeout_s.map(Duration::from_secs_f64),
            local_address,
            ..LinkState::default()
        });
        state.uplink.set_rate(link.mbit_s);
        state.downlink.set_rate(link.mbit_s);
        let listener =
            relay::bind_listener((local_address.unwrap_or(Ipv4Addr::LOCALHOST), 0).into())?;
        let (address, link, mut task) = (listener.local_addr()?, state.clone(), JoinSet::new());
        task.spawn(relay::accept_connections(listener, move |client| {
            link.clone().run_tunnel(client)
        }));
        Ok(Self {
            address,
            state,
            _listener: task,
        })
    }

    /// Returns the address of the proxy.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Replaces the stop that is due or active.
    pub fn schedule_stop(&self, stop: Stop) {
        self.state.stop.send_replace(Some(stop));
    }

    /// Returns once a stop is active.
    pub async fn wait_for_stop(&self) {
        let mut stop = self.state.stop.subscribe();
        _ = (stop.wait_for(|stop| stop.is_some_and(|stop| stop.is_active()))).await;
    }

    /// Closes every connection, and lets new ones pass.
    pub fn reset_connections(&self) {
        self.state.resets.send_replace(());
        self.cancel_stop();
    }

    /// Undoes [`Self::schedule_stop`].
    pub fn cancel_stop(&self) {
        self.state.stop.send_replace(None);
    }
}

impl LinkState {
    async fn run_tunnel(self: Arc<Self>, client: TcpStream) -> anyhow::Result<()> {
        let mut resets = self.resets.subscribe();
        tokio::select! {
            biased;
            _ = resets.changed() => Ok(()),
            result = self.connect_and_forward(client) => result,
        }
    }

    async fn connect_and_forward(&self, mut client: TcpStream) -> anyhow::Result<()> {
        let address = relay::read_connect_request(&mut client).await?;
        // Linux sizes a receive window by what is read in a round trip. Without a queue, the limit
        // would keep the window of a real connection far below the capacity of the link.
        let (round_trip, max_queue_delay) = match self.local_address {
            Some(_) => (self.round_trip, Duration::ZERO),
            None => (Duration::ZERO, 2 * self.round_trip),
        };
        let connect = async {
            self.wait_for_delivery(SYN_TIMEOUT).await;
            tokio::time::sleep(round_trip).await;
            Ok(match self.local_address {
                Some(local_address) => {
                    let socket = relay::create_socket()?;
                    socket.bind((local_address, 0).into())?;
                    socket.connect(address.parse()?).await?
                }
                None => {
                    let server = TcpStream::connect(address).await?;
                    proofgate_transport::tune_socket(&server)?;
                    server
                }
            })
        };
        let mut server = relay::connect_unless_closed(&client, connect).await?;
        relay::accept_connect_request(&mut client).await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        let delay = round_trip / 2;
        let uplink = Route {
            limiters: &[&self.uplink],
            delay,
            max_queue_delay: Duration::ZERO,
        };
        let downlink = Route {
            limiters: &[&self.downlink],
            delay,
            max_queue_delay,
        };
        let active_at = &Mutex::new(Instant::now());
        tokio::try_join!(
            uplink.forward_bytes(client_reader, server_writer, |byte_count| self
                .admit_bytes(byte_count, active_at)),
            downlink.forward_bytes(server_reader, client_writer, |_| self
                .admit_bytes(0, active_at)),
        )
        .map(drop)
    }

    /// Counts `sent_bytes` toward the stop, and waits until a chunk may pass. `active_at` is when
    /// the previous chunk of its connection passed.
    async fn admit_bytes(
        &self,
        sent_bytes: usize,
        active_at: &Mutex<Instant>,
    ) -> anyhow::Result<()> {
        self.stop.send_if_modified(|stop| {
            stop.as_mut().is_some_and(|stop| {
                stop.remaining_bytes = stop.remaining_bytes.saturating_sub(sent_bytes);
                stop.is_active()
            })
        });
        self.wait_for_delivery(MIN_RETRANSMISSION_TIMEOUT + self.round_trip)
            .await;
        let idle_time = active_at.lock().elapsed();
        if self.idle_timeout.is_some_and(|timeout| idle_time > timeout) {
            tokio::time::sleep(DROPPED_CONNECTION_LIFETIME).await;
            anyhow::bail!("the connection was dropped after {idle_time:?} without traffic");
        }
        *active_at.lock() = Instant::now();
        Ok(())
    }

    /// Waits until a packet passes that is first retransmitted after `timeout`.
    async fn wait_for_delivery(&self, timeout: Duration) {
        let mut stops = self.stop.subscribe();
        let get_active_stop = || self.stop.borrow().filter(Stop::is_active);
        while let Some(stop) = get_active_stop() {
            match stop.end {
                _ if stop.drops_packets => {
                    retransmit_until_delivered(timeout, || get_active_stop().is_some()).await
                }
                Some(end) => _ = tokio::time::timeout_at(end, stops.changed()).await,
                None => _ = stops.changed().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn stopped_link_closes_a_connection_attempt_that_its_bank_has_abandoned() {
        let link = AccessLink::start(LinkShare::default(), None).unwrap();
        link.schedule_stop(Stop::default());
        let mut client = TcpStream::connect(link.get_address()).await.unwrap();
        let request = format!("CONNECT {} HTTP/1.1\r\n\r\n", link.get_address());
        client.write_all(request.as_bytes()).await.unwrap();
        client.shutdown().await.unwrap();
        let read = tokio::time::timeout(Duration::from_secs(30), client.read_u8()).await;
        assert_eq!(
            read.unwrap().unwrap_err().kind(),
            io::ErrorKind::UnexpectedEof
        );
    }
}
