//! The link of one bank: an HTTP CONNECT proxy that all of the bank's connections pass through.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use tokio::{net::TcpStream, sync::watch, task::JoinSet};

use super::{
    limiter::RateLimiter,
    relay::{self, Route},
};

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
    /// The address from which a link on the loopback interface connects.
    local_address: Option<Ipv4Addr>,
    outage: watch::Sender<Outage>,
    /// Each change closes the open connections.
    resets: watch::Sender<()>,
}

/// Stops the link in both directions once the bank has sent a number of bytes.
#[derive(Default)]
struct Outage {
    remaining_bytes: Option<usize>,
}

impl Outage {
    fn has_started(&self) -> bool {
        self.remaining_bytes == Some(0)
    }
}

impl AccessLink {
    /// Starts a link of `mbit_s` each way, or without a limit. With a `local_address`, it connects
    /// to the loopback interface from that address and simulates `round_trip`. Without one, the real
    /// network has that delay.
    pub fn start(
        mbit_s: Option<f64>,
        round_trip: Duration,
        local_address: Option<Ipv4Addr>,
    ) -> io::Result<Self> {
        let state = Arc::new(LinkState {
            round_trip,
            local_address,
            ..LinkState::default()
        });
        state.uplink.set_rate(mbit_s);
        state.downlink.set_rate(mbit_s);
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

    /// Returns once the bank has sent `byte_count` more bytes. From then on, the link delivers
    /// nothing and closes nothing until [`Self::reset_connections`].
    pub fn stop_after(&self, byte_count: usize) -> impl Future<Output = ()> + use<> {
        self.state.outage.send_replace(Outage {
            remaining_bytes: Some(byte_count),
        });
        let mut outage = self.state.outage.subscribe();
        async move { _ = outage.wait_for(Outage::has_started).await }
    }

    /// Closes every connection, and lets new ones pass.
    pub fn reset_connections(&self) {
        self.state.resets.send_replace(());
        self.cancel_stop();
    }

    /// Undoes [`Self::stop_after`].
    pub fn cancel_stop(&self) {
        self.state.outage.send_replace(Outage::default());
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
        self.admit_bytes(0).await?;
        // Linux sizes a receive window by what is read in a round trip. Without a queue, the limit
        // would keep the window of a real connection far below the capacity of the link.
        let (round_trip, max_queue_delay) = match self.local_address {
            Some(_) => (self.round_trip, Duration::ZERO),
            None => (Duration::ZERO, 2 * self.round_trip),
        };
        tokio::time::sleep(round_trip).await;
        let mut server = match self.local_address {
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
        };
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
        tokio::try_join!(
            uplink.forward_bytes(client_reader, server_writer, |byte_count| self
                .admit_bytes(byte_count)),
            downlink.forward_bytes(server_reader, client_writer, |_| self.admit_bytes(0)),
        )
        .map(drop)
    }

    /// Counts `sent_bytes` toward the outage, and waits while it lasts.
    async fn admit_bytes(&self, sent_bytes: usize) -> anyhow::Result<()> {
        self.outage.send_if_modified(|outage| {
            outage.remaining_bytes = outage
                .remaining_bytes
                .map(|count| count.saturating_sub(sent_bytes));
            outage.has_started()
        });
        self.outage
            .subscribe()
            .wait_for(|outage| !outage.has_started())
            .await?;
        Ok(())
    }
}
