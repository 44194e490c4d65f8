//! An HTTP CONNECT proxy that can discard traffic without closing connections.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::watch,
};

#[derive(Default)]
pub struct Proxy {
    pub address: String,
    /// A connection that exists while this is set stays open and silent forever.
    pub is_partitioned: watch::Sender<bool>,
    pub tunnel_count: AtomicUsize,
}

impl Proxy {
    pub async fn start() -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = Arc::new(Self {
            address,
            ..Self::default()
        });
        let acceptor = proxy.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(acceptor.clone().serve_tunnel(BufReader::new(socket)));
            }
        });
        proxy
    }

    async fn serve_tunnel(
        self: Arc<Self>,
        mut client: BufReader<TcpStream>,
    ) -> std::io::Result<()> {
        let mut request = String::new();
        while client.read_line(&mut request).await? > 2 {}
        let mut server = TcpStream::connect(request.split(' ').nth(1).unwrap()).await?;
        let forward = async {
            self.tunnel_count.fetch_add(1, Relaxed);
            client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
            copy_bidirectional(&mut client, &mut server).await
        };
        let mut is_partitioned = self.is_partitioned.subscribe();
        tokio::select! {
            biased;
            _ = is_partitioned.wait_for(|value| *value) => {}
            result = forward => return result.map(drop),
        }
        std::future::pending().await
    }
}
