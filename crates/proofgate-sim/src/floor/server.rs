//! One server of a floor measurement.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::{sleep, sleep_until},
};

use super::{CHUNK_BYTES, FloorPlan, Purpose};

const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct Server {
    plan: FloorPlan,
    index: usize,
    body_length: usize,
    download: Vec<u8>,
    /// Idle connections to each of the other holders.
    copy_connections: Mutex<Vec<Vec<TcpStream>>>,
    received_count: watch::Sender<usize>,
    completed_server_count: watch::Sender<usize>,
}

/// Serves one round as `plan.servers[index]`, until the future is dropped.
pub async fn run_server(
    plan: FloorPlan,
    index: usize,
    listener: TcpListener,
) -> anyhow::Result<Infallible> {
    let server = Arc::new(Server {
        index,
        body_length: plan.get_body_length()?,
        download: vec![0x5a; plan.get_download_bytes()],
        copy_connections: Mutex::default(),
        received_count: watch::Sender::default(),
        completed_server_count: watch::Sender::default(),
        plan,
    });
    let mut tasks = JoinSet::new();
    tasks.spawn(server.clone().announce_completion());
    loop {
        tokio::select! {
            accepted = listener.accept() => drop(tasks.spawn(server.clone().serve_connection(accepted?.0))),
            Some(result) = tasks.join_next() => result??,
        }
    }
}

impl Server {
    async fn open_connection(&self, index: usize, purpose: Purpose) -> anyhow::Result<TcpStream> {
        // The other server may not have started yet.
        let mut stream = loop {
            match TcpStream::connect(&self.plan.servers[index]).await {
                Ok(stream) => break stream,
                Err(_) => sleep(CONNECT_RETRY_DELAY).await,
            }
        };
        proofgate_transport::tune_socket(&stream)?;
        stream.write_u8(purpose as u8).await?;
        Ok(stream)
    }

    async fn announce_completion(self: Arc<Self>) -> anyhow::Result<()> {
        let peers = (0..self.plan.servers.len())
            .map(|index| self.open_connection(index, Purpose::Completion));
        let mut peers = try_join_all(peers).await?;
        let banks = self.plan.list_banks();
        let senders = banks.iter().filter(|(role, bank_schedule)| {
            bank_schedule.is_some() && self.plan.get_upload_server(role.bank) == self.index
        });
        let expected_count = senders.count();
        self.received_count
            .subscribe()
            .wait_for(|&count| count == expected_count)
            .await?;
        sleep_until(self.plan.to_instant(self.plan.workload.round.duration_s)).await;
        try_join_all(peers.iter_mut().map(|peer| peer.write_u8(0))).await?;
        Ok(())
    }

    async fn serve_connection(self: Arc<Self>, mut stream: TcpStream) -> anyhow::Result<()> {
        proofgate_transport::tune_socket(&stream)?;
        match stream.read_u8().await? {
            purpose if purpose == Purpose::Upload as u8 => self.receive_upload(&mut stream).await?,
            purpose if purpose == Purpose::Copy as u8 => {
                while stream.peek(&mut [0]).await? > 0 {
                    self.receive_body(&mut stream, &mut []).await?;
                }
            }
            purpose if purpose == Purpose::Completion as u8 => {
                stream.read_u8().await?;
                self.completed_server_count.send_modify(|count| *count += 1);
            }
            _ => {
                let server_count = self.plan.servers.len();
                self.completed_server_count
                    .subscribe()
                    .wait_for(|&count| count == server_count)
                    .await?;
                stream.write_all(&self.download).await?;
            }
        }
        Ok(())
    }

    async fn receive_upload(&self, stream: &mut TcpStream) -> anyhow::Result<()> {
        stream.peek(&mut [0]).await?;
        let idle = self.copy_connections.lock().pop();
        let mut holders = match idle {
            Some(holders) => holders,
            None => {
                let indices = (1..self.plan.count_copies())
                    .map(|offset| (self.index + offset) % self.plan.count_holders());
                try_join_all(indices.map(|index| self.open_connection(index, Purpose::Copy)))
                    .await?
            }
        };
        self.receive_body(stream, &mut holders).await?;
        self.copy_connections.lock().push(holders);
        self.received_count.send_modify(|count| *count += 1);
        Ok(())
    }

    /// Forwards one body to `holders`, and acknowledges it once they have.
    async fn receive_body(
        &self,
        stream: &mut TcpStream,
        holders: &mut [TcpStream],
    ) -> anyhow::Result<()> {
        let (mut buffer, mut remaining) = (vec![0; CHUNK_BYTES], self.body_length);
        while remaining > 0 {
            let length = stream
                .read(&mut buffer[..remaining.min(CHUNK_BYTES)])
                .await?;
            anyhow::ensure!(length > 0, "a body ended {remaining} bytes early");
            try_join_all(
                holders
                    .iter_mut()
                    .map(|holder| holder.write_all(&buffer[..length])),
            )
            .await?;
            remaining -= length;
        }
        try_join_all(holders.iter_mut().map(|holder| holder.read_u8())).await?;
        Ok(stream.write_u8(0).await?)
    }
}
