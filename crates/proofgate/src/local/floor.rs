//! `proofgate bench floor`.

use std::{
    fs,
    net::Ipv4Addr,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use clap::{Args, Subcommand};
use proofgate_sim::{
    floor::{BankTimes, FloorPlan, FloorReport, run_banks, run_server},
    workload::Workload,
};
use tokio::task::JoinSet;

use super::{load::SelectionOptions, process::run_interruptibly};
use crate::{output::print_line, runtime::run_multi_threaded};

#[derive(Subcommand)]
pub enum FloorCommand {
    /// Run the servers and the banks on this machine
    Local {
        /// The workload file. Its faults and the delay between its sites are ignored
        workload: PathBuf,
    },
    /// Run one server until it is interrupted
    Serve {
        #[command(flatten)]
        plan: PlanOptions,
        /// This server's index in --servers, from 0
        #[arg(long)]
        index: usize,
    },
    /// Run some of the banks, and print their times as JSON
    Load {
        #[command(flatten)]
        plan: PlanOptions,
        #[command(flatten)]
        selection: SelectionOptions,
    },
    /// Summarize the output of every `load`
    Report {
        /// The files
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
}

#[derive(Args)]
pub struct PlanOptions {
    /// The workload file
    workload: PathBuf,
    /// The host:port of every server, those of the ingest nodes first
    #[arg(long, required = true, value_delimiter = ',')]
    servers: Vec<String>,
    /// When the round opens, in seconds since 1970
    #[arg(long, value_name = "SECONDS")]
    opening: u32,
    /// The bytes that each bank receives [default: the compact step's size, or an estimate of the aggregate's]
    #[arg(long, value_name = "COUNT")]
    download_bytes: Option<usize>,
}

impl PlanOptions {
    fn load_plan(self) -> anyhow::Result<FloorPlan> {
        Ok(FloorPlan {
            workload: Workload::load(&self.workload)?,
            servers: self.servers,
            opening: SystemTime::UNIX_EPOCH + Duration::from_secs(self.opening.into()),
            download_bytes: self.download_bytes,
        })
    }
}

impl FloorCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Local { workload } => print_report(&run_multi_threaded(run_interruptibly(
                run_locally(Workload::load(&workload)?),
            ))?),
            Self::Serve { plan, index } => run_multi_threaded(run_interruptibly(async {
                let plan = plan.load_plan()?;
                let port = plan
                    .servers
                    .get(index)
                    .and_then(|address| address.rsplit_once(':')?.1.parse::<u16>().ok());
                let port =
                    port.with_context(|| format!("--servers has no host:port at index {index}"))?;
                let listener = proofgate_transport::bind((Ipv4Addr::UNSPECIFIED, port).into())?;
                match run_server(plan, index, listener).await? {}
            })),
            Self::Load { plan, selection } => {
                let banks = run_banks(plan.load_plan()?, selection.to_selection(false));
                print_line(serde_json::to_string(&run_multi_threaded(
                    run_interruptibly(banks),
                )?)?)
            }
            Self::Report { paths } => {
                let mut times = Vec::new();
                for path in paths {
                    let read_times =
                        || anyhow::Ok(serde_json::from_slice::<Vec<BankTimes>>(&fs::read(&path)?)?);
                    times.extend(
                        read_times().with_context(|| format!("cannot read {}", path.display()))?,
                    );
                }
                print_report(&times)
            }
        }
    }
}

async fn run_locally(workload: Workload) -> anyhow::Result<Vec<BankTimes>> {
    let server_count = workload.cluster.ingest_nodes + workload.cluster.coordinators;
    let listeners =
        (0..server_count).map(|_| proofgate_transport::bind((Ipv4Addr::LOCALHOST, 0).into()));
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    let addresses = listeners
        .iter()
        .map(|listener| anyhow::Ok(listener.local_addr()?.to_string()));
    let plan = FloorPlan {
        workload,
        servers: addresses.collect::<Result<_, _>>()?,
        opening: SystemTime::now(),
        download_bytes: None,
    };
    let servers = listeners.into_iter().enumerate();
    let mut servers: JoinSet<_> = servers
        .map(|(index, listener)| run_server(plan.clone(), index, listener))
        .collect();
    tokio::select! {
        times = run_banks(plan, SelectionOptions::ALL.to_selection(true)) => times,
        Some(result) = servers.join_next() => match result?? {},
    }
}

fn print_report(times: &[BankTimes]) -> anyhow::Result<()> {
    print_line(serde_json::to_string_pretty(&FloorReport::compute(times))?)
}
