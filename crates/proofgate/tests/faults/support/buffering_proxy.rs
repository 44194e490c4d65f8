//! A proxy on a bank's LAN, whose buffers take bytes faster than its uplink sends them.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, duplex},
    net::{TcpListener, TcpStream},
    task::JoinSet,
};

/// The default limit of a socket's send buffer on Linux.
const BUFFER_BYTES: usize = 4 << 20;

pub struct BufferingProxy {
    pub address: SocketAddr,
    /// The bytes that it has taken from the bank.
    pub received_bytes: Arc<AtomicUsize>,
    _listener: JoinSet<()>,
}

impl BufferingProxy {
    /// Forwards each connection to the proxy at `uplink`.
    pub async fn start(uplink: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, received_bytes) = (
            listener.local_addr().unwrap(),
            Arc::<AtomicUsize>::default(),
        );
        let (mut task, counter) = (JoinSet::new(), received_bytes.clone());
        task.spawn(async move {
            let mut tunnels = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                tunnels.spawn(run_tunnel(client, uplink, counter.clone()));
            }
        });
        Self {
            address,
            received_bytes,
            _listener: task,
        }
    }
}

async fn run_tunnel(
    mut client: TcpStream,
    uplink: SocketAddr,
    received_bytes: Arc<AtomicUsize>,
) -> std::io::Result<()> {
    let mut server = TcpStream::connect(uplink).await?;
    let (mut client_reader, mut client_writer) = client.split();
    let (mut server_reader, mut server_writer) = server.split();
    let (mut buffer_writer, mut buffer_reader) = duplex(BUFFER_BYTES);
    let fill_buffer = async move {
        let mut chunk = vec![0; 16 * 1_024];
        while let length @ 1.. = client_reader.read(&mut chunk).await? {
            buffer_writer.write_all(&chunk[..length]).await?;
            received_bytes.fetch_add(length, Relaxed);
        }
        Ok(())
    };
    tokio::try_join!(
        fill_buffer,
        copy(&mut buffer_reader, &mut server_writer),
        copy(&mut server_reader, &mut client_writer)
    )
    .map(drop)
}
