//! The link of one bank: an HTTP CONNECT proxy that drops packets and closes nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    path::Path,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_client::{Bank, ClientConfig};
use proofgate_core::BankId;
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{Cluster, wait_until};

/// Each connection sends at 4 Mbit/s, the default of `min_upload_rate`.
const UPSTREAM_TIME_PER_BYTE: Duration = Duration::from_micros(2);
/// A handshake and a request fit into this, and no part of a body.
const MAX_SMALL_WRITE_BYTES: usize = 8_000;
/// Twice the interval between the statuses of an upload.
const MAX_ANSWER_INTERVAL: Duration = Duration::from_millis(500);

/// What the link drops. A connection that has lost a packet never resumes, as after a long backoff of TCP.
#[derive(Default)]
pub struct LinkState {
    /// An outage begins once the bank has sent this many bytes in all.
    pub outage_offset: Option<usize>,
    /// Whether that outage spares what open connections receive.
    pub is_upstream_only: bool,
    /// Whether new bytes are sent at a quarter of the usual rate.
    pub is_slow: bool,
    /// Whether new bytes are sent at a twentieth of the usual rate.
    pub is_very_slow: bool,
    /// The delay of what new connections receive.
    pub round_trip: Duration,
    /// The time in which each connection receives a byte.
    pub downstream_time_per_byte: Duration,
    pub blocked_addresses: BTreeSet<String>,
    /// The path to this address drops large packets, and passes those of the other direction.
    pub black_hole_address: Option<String>,
    /// The path to each of these addresses carries a tenth of the usual rate.
    pub congested_addresses: BTreeSet<String>,
    /// The bytes that were sent on those paths.
    pub congested_bytes: usize,
    pub sent_bytes: usize,
    /// The bytes that were sent to each address.
    pub bytes_by_address: BTreeMap<String, usize>,
    /// Those that were sent while their connection had received nothing for [`MAX_ANSWER_INTERVAL`].
    pub unanswered_bytes: usize,
    /// Each connection pauses for this time whenever it has sent this many further bytes, as after a lost packet.
    pub periodic_pause: Option<(Duration, usize)>,
    /// Each connection is reset once it has sent this many bytes.
    pub max_connection_bytes: Option<usize>,
    /// The connections with a smaller index have been dropped.
    first_live_index: usize,
    connection_count: usize,
}

impl LinkState {
    fn is_down(&self) -> bool {
        (self.outage_offset).is_some_and(|offset| self.sent_bytes >= offset)
    }

    /// Drops the open connections, as a NAT does.
    pub fn drop_connections(&mut self) {
        self.first_live_index = self.connection_count;
    }
}

pub struct BankLink {
    pub state: Arc<Mutex<LinkState>>,
    pub address: SocketAddr,
    _listener: JoinSet<()>,
}

impl BankLink {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, state) = (listener.local_addr().unwrap(), Arc::<Mutex<_>>::default());
        let (mut task, shared) = (JoinSet::new(), state.clone());
        task.spawn(async move {
            let mut tunnels = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                tunnels.spawn(run_tunnel(client, shared.clone()));
            }
        });
        Self {
            state,
            address,
            _listener: task,
        }
    }

    /// Opens bank `id` behind this link.
    pub fn open_bank(&self, cluster: &Cluster, id: u32) -> Bank {
        let path = (cluster.nodes.get_directory()).get_bank_config_path(BankId(id));
        Bank::open(&self.load_config(&path)).unwrap()
    }

    /// Loads the configuration at `path`, with this link as its proxy.
    pub fn load_config(&self, path: &Path) -> ClientConfig {
        let mut config = ClientConfig::load(path).unwrap();
        config.proxy = Some(self.address.into());
        config
    }

    /// Begins an outage once the bank has sent `byte_count` further bytes.
    pub fn schedule_outage(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.outage_offset = Some(state.sent_bytes + byte_count);
    }

    pub async fn wait_for_outage(&self) {
        wait_until("the outage", async || self.state.lock().is_down()).await;
    }

    pub fn end_outage(&self) {
        self.state.lock().outage_offset = None;
    }
}

async fn run_tunnel(client: TcpStream, state: Arc<Mutex<LinkState>>) -> std::io::Result<()> {
    let (mut client, mut request) = (BufReader::new(client), String::new());
    while !request.ends_with("\r\n\r\n") && client.read_line(&mut request).await? > 0 {}
    let address = request.split(' ').nth(1).unwrap_or_default();
    let index = {
        let mut state = state.lock();
        state.connection_count += 1;
        let is_dropped = state.is_down() || state.blocked_addresses.contains(address);
        (!is_dropped).then_some(state.connection_count - 1)
    };
    let Some(index) = index else {
        return client.read_to_end(&mut Vec::new()).await.map(drop);
    };
    let mut server = TcpStream::connect(address).await?;
    server.set_nodelay(true)?;
    client.get_ref().set_nodelay(true)?;
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let is_dropped = |state: &LinkState| {
        index < state.first_live_index || state.blocked_addresses.contains(address)
    };
    let answered_at = Mutex::new(Instant::now());
    let passes_upstream = |byte_count| {
        let mut state = state.lock();
        let is_too_large = byte_count > MAX_SMALL_WRITE_BYTES
            && state.black_hole_address.as_deref() == Some(address);
        let passes = !is_dropped(&state) && !state.is_down() && !is_too_large;
        let is_congested = state.congested_addresses.contains(address);
        state.congested_bytes += byte_count * usize::from(is_congested);
        state.sent_bytes += byte_count * usize::from(passes);
        *state.bytes_by_address.entry(address.into()).or_default() += byte_count;
        let is_unanswered = answered_at.lock().elapsed() > MAX_ANSWER_INTERVAL;
        state.unanswered_bytes += byte_count * usize::from(passes && is_unanswered);
        passes
    };
    let passes_downstream = |_| {
        *answered_at.lock() = Instant::now();
        let state = state.lock();
        !is_dropped(&state) && (!state.is_down() || state.is_upstream_only)
    };
    let ((client_reader, client_writer), (server_reader, server_writer)) =
        (tokio::io::split(client), server.split());
    let get_time_per_byte = || match &*state.lock() {
        state if state.congested_addresses.contains(address) => UPSTREAM_TIME_PER_BYTE * 10,
        state if state.is_very_slow => UPSTREAM_TIME_PER_BYTE * 20,
        state => UPSTREAM_TIME_PER_BYTE * if state.is_slow { 4 } else { 1 },
    };
    let get_send_time = |offset: usize, length: usize| {
        let pause = (state.lock().periodic_pause)
            .filter(|(_, period)| (offset + length) / period > offset / period);
        get_time_per_byte() * length as u32 + pause.map_or(Duration::ZERO, |it| it.0)
    };
    let round_trip = state.lock().round_trip;
    let is_reset =
        |offset| (state.lock().max_connection_bytes).is_some_and(|limit| offset >= limit);
    tokio::try_join!(
        forward_bytes(
            client_reader,
            server_writer,
            (passes_upstream, is_reset),
            get_send_time,
            Duration::ZERO
        ),
        forward_bytes(
            server_reader,
            client_writer,
            (passes_downstream, |_| false),
            |_, length| state.lock().downstream_time_per_byte * length as u32,
            round_trip
        )
    )
    .map(drop)
}

async fn forward_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    (passes, is_reset): (impl Fn(usize) -> bool, impl Fn(usize) -> bool),
    get_send_time: impl Fn(usize, usize) -> Duration,
    delay: Duration,
) -> std::io::Result<()> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read = async move {
        let (mut buffer, mut offset) = (vec![0; 16 * 1_024], 0);
        loop {
            match reader.read(&mut buffer).await? {
                length if !passes(length) => return std::future::pending().await,
                0 => return Ok(()),
                _ if is_reset(offset) => return Err(std::io::ErrorKind::ConnectionReset.into()),
                length => {
                    _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
                    sleep(get_send_time(offset, length)).await;
                    offset += length;
                }
            }
        }
    };
    let write = async {
        while let Some((arrives_at, chunk)) = receiver.recv().await {
            sleep_until(arrives_at).await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}
