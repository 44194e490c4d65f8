//! The banks of a floor measurement, and its result.

use std::{net::SocketAddr, sync::Arc};

use proofgate_checker::get_percentile;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{CHUNK_BYTES, FloorPlan, Purpose};
use crate::{
    load::{BankLinks, BankSelection},
    workload::schedule::{BankRole, BankSchedule},
};

/// What one bank measured, in seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BankTimes {
    /// From the scheduled send time until every holder had the body.
    pub upload_s: Option<f64>,
    /// From the deadline until the first byte of the download.
    pub first_byte_s: f64,
    /// From the deadline until the last byte of the download.
    pub last_byte_s: f64,
}

/// The counterparts of a simulation's figures.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the report of a simulation has the same names")]
pub struct FloorReport {
    pub bank_count: usize,
    pub upload_p50_s: Option<f64>,
    pub upload_p99_s: Option<f64>,
    pub deadline_to_publish_s: Option<f64>,
    pub turnaround_s: Option<f64>,
}

impl FloorReport {
    /// Summarizes the times of all banks.
    pub fn compute(times: &[BankTimes]) -> Self {
        let compute_percentile = |select: fn(&BankTimes) -> Option<f64>, percent| {
            let mut values: Vec<_> = times.iter().filter_map(select).collect();
            values.sort_by(f64::total_cmp);
            get_percentile(&values, values.len(), percent)
        };
        Self {
            bank_count: times.len(),
            upload_p50_s: compute_percentile(|times| times.upload_s, 50),
            upload_p99_s: compute_percentile(|times| times.upload_s, 99),
            deadline_to_publish_s: times
                .iter()
                .map(|times| times.first_byte_s)
                .reduce(f64::min),
            turnaround_s: compute_percentile(|times| Some(times.last_byte_s), 99),
        }
    }
}

/// Runs the selected banks through one round.
pub async fn run_banks(
    plan: FloorPlan,
    selection: BankSelection,
) -> anyhow::Result<Vec<BankTimes>> {
    let (banks, body) = (
        plan.list_banks(),
        Arc::new(vec![0x5a; plan.get_body_length()?]),
    );
    let roles: Vec<_> = banks.iter().map(|(role, _)| *role).collect();
    let (plan, mut tasks) = (Arc::new(plan), JoinSet::new());
    let own_roles = selection.select_roles(&roles)?;
    let links = BankLinks::start(&plan.workload, selection, &own_roles)?;
    for role in own_roles {
        let proxy = links.get_address(role.bank);
        let (plan, body, bank_schedule) = (
            plan.clone(),
            body.clone(),
            banks[role.bank.0 as usize - 1].1,
        );
        tasks.spawn(async move { run_bank(&plan, role, bank_schedule, proxy, &body).await });
    }
    tasks.join_all().await.into_iter().collect()
}

async fn run_bank(
    plan: &FloorPlan,
    role: BankRole,
    bank_schedule: Option<BankSchedule>,
    proxy: Option<SocketAddr>,
    body: &[u8],
) -> anyhow::Result<BankTimes> {
    sleep_until(plan.to_instant(0.0)).await;
    let download_server = &plan.servers[role.bank.0 as usize % plan.servers.len()];
    let download = open_connection(download_server, proxy, Purpose::Download).await?;
    let mut upload_s = None;
    if let Some(bank_schedule) = bank_schedule {
        let upload_server = &plan.servers[plan.get_upload_server(role.bank)];
        let mut upload = open_connection(upload_server, proxy, Purpose::Upload).await?;
        let scheduled = plan.to_instant(bank_schedule.send_s);
        sleep_until(scheduled).await;
        upload.write_all(body).await?;
        upload.read_u8().await?;
        upload_s = Some(scheduled.elapsed().as_secs_f64());
    }
    let deadline = plan.to_instant(plan.workload.round.duration_s);
    download.peek(&mut [0]).await?;
    let first_byte_s = (Instant::now() - deadline).as_secs_f64();
    let mut reader = BufReader::with_capacity(CHUNK_BYTES, download);
    let (byte_count, expected) = (
        tokio::io::copy_buf(&mut reader, &mut tokio::io::sink()).await?,
        plan.get_download_bytes(),
    );
    anyhow::ensure!(
        byte_count == expected as u64,
        "bank {} received {byte_count} bytes; expected {expected}",
        role.bank
    );
    Ok(BankTimes {
        upload_s,
        first_byte_s,
        last_byte_s: deadline.elapsed().as_secs_f64(),
    })
}

async fn open_connection(
    server: &str,
    proxy: Option<SocketAddr>,
    purpose: Purpose,
) -> anyhow::Result<TcpStream> {
    let mut stream = match proxy {
        None => TcpStream::connect(server).await?,
        Some(proxy) => {
            let mut stream = BufReader::new(TcpStream::connect(proxy).await?);
            stream
                .write_all(format!("CONNECT {server} HTTP/1.1\r\n\r\n").as_bytes())
                .await?;
            let mut response = String::new();
            while !response.ends_with("\r\n\r\n") {
                anyhow::ensure!(
                    stream.read_line(&mut response).await? > 0,
                    "cannot connect to {server}"
                );
            }
            stream.into_inner()
        }
    };
    proofgate_transport::tune_socket(&stream)?;
    stream.write_u8(purpose as u8).await?;
    Ok(stream)
}
