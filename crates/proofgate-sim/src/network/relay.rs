//! Accepts connections, and copies their bytes under the conditions of a route.

use std::{convert::Infallible, io, net::SocketAddr, time::Duration};

use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Interest},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::limiter::{MAX_CHUNK_BYTES, RateLimiter};

/// The bytes in flight on a route with a delay, as Linux limits them by default.
const WINDOW_BYTES: usize = 4 << 20;
/// A larger buffer would take a whole body at once, and so hide the rate limit from its sender.
const RECEIVE_BUFFER_BYTES: u32 = 128 * 1_024;
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// One direction of a connection.
pub(super) struct Route<'a> {
    pub limiters: &'a [&'a RateLimiter],
    pub delay: Duration,
    /// How long bytes may wait for the limiters before the sender is stopped.
    pub max_queue_delay: Duration,
}

pub(super) fn create_socket() -> io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket()?;
    socket.bind(address)?;
    socket.listen(4_096)
}

/// Runs `handle_connection` for each connection. Dropping the future closes them all.
pub(super) async fn accept_connections<F>(
    listener: TcpListener,
    handle_connection: impl Fn(TcpStream) -> F,
) -> Infallible
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(connections.spawn(handle_connection(stream))),
            Err(error) => {
                tracing::warn!(%error, "a proxy cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

/// Returns the `host:port` of an HTTP CONNECT request. The client sends nothing before the response.
pub(super) async fn read_connect_request(client: &mut TcpStream) -> anyhow::Result<String> {
    let (mut reader, mut request) = (BufReader::new(client), String::new());
    while !request.ends_with("\r\n\r\n") {
        anyhow::ensure!(
            reader.read_line(&mut request).await? > 0,
            "the CONNECT request is truncated"
        );
    }
    Ok(request.split(' ').nth(1).unwrap_or_default().to_owned())
}

/// Runs `connect`, unless `client` closes its connection first. A client repeats its dial every second while a server is
/// silent, and each abandoned one would keep its sockets.
pub(super) async fn connect_unless_closed<T>(
    client: &TcpStream,
    connect: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let wait_until_closed = async {
        // Unread bytes keep the socket ready.
        while !client.ready(Interest::READABLE).await?.is_read_closed() {
            tokio::time::sleep(CLOSE_CHECK_INTERVAL).await;
        }
        anyhow::bail!("the client has abandoned its connection")
    };
    tokio::select! {
        biased;
        result = connect => result,
        result = wait_until_closed => result,
    }
}

pub(super) async fn accept_connect_request(client: &mut TcpStream) -> io::Result<()> {
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await
}

impl Route<'_> {
    /// Copies until the end of `reader`. Each chunk, the end and an error first wait for `admit_bytes`.
    pub async fn forward_bytes<F: Future<Output = anyhow::Result<()>>>(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        admit_bytes: impl Fn(usize) -> F,
    ) -> anyhow::Result<()> {
        reader.as_ref().set_nodelay(true)?;
        let window = &Semaphore::new(if (self.delay + self.max_queue_delay).is_zero() {
            MAX_CHUNK_BYTES
        } else {
            WINDOW_BYTES
        });
        let (sender, mut in_flight) = mpsc::unbounded_channel();
        let send = async move {
            loop {
                reader.readable().await?;
                let chunk_sizes = self
                    .limiters
                    .iter()
                    .map(|limiter| limiter.get_chunk_bytes());
                let mut chunk = Vec::with_capacity(chunk_sizes.min().unwrap_or(MAX_CHUNK_BYTES));
                let result = reader.read_buf(&mut chunk).await;
                admit_bytes(chunk.len()).await?;
                if result? == 0 {
                    return anyhow::Ok(());
                }
                chunk.shrink_to_fit();
                let permit = window.acquire_many(chunk.len() as u32).await?;
                let departures = self
                    .limiters
                    .iter()
                    .map(|limiter| limiter.reserve_bytes(chunk.len()));
                let departure = departures.max().unwrap_or_else(Instant::now);
                _ = sender.send((departure + self.delay, chunk, permit));
                wait_until(departure - self.max_queue_delay).await;
            }
        };
        let deliver = async {
            while let Some((arrival, chunk, _permit)) = in_flight.recv().await {
                wait_until(arrival).await;
                writer.write_all(&chunk).await?;
            }
            Ok(writer.shutdown().await?)
        };
        tokio::try_join!(send, deliver).map(drop)
    }
}

/// Unlike `sleep_until`, it does not wait for the next millisecond if `instant` has passed.
async fn wait_until(instant: Instant) {
    if instant > Instant::now() {
        sleep_until(instant).await;
    }
}
