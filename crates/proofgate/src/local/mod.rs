//! The commands that run a cluster on one machine, and simulate banks.

mod cluster;
mod demo;
mod floor;
mod load;
mod process;
mod simulate;

use clap::Subcommand;

pub use self::floor::FloorCommand;
use crate::runtime::run_multi_threaded;

#[derive(Subcommand)]
pub enum LocalCommand {
    /// Train a fraud classifier on a local consortium with cheaters in it
    Demo(demo::DemoOptions),
    #[command(hide = true)]
    DemoBank(demo::DemoBankOptions),
    /// Create the keys and files of a test cluster, all in one directory
    Init(cluster::InitOptions),
    /// Run a test cluster on this machine
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run a workload on a local cluster, and check every promise
    Simulate(simulate::SimulateOptions),
    /// Run some of a workload's banks against a cluster that is up
    Load(load::LoadOptions),
    #[command(hide = true)]
    RunProxies,
    /// Open a workload's rounds on a cluster that is up, and record their results
    RunRounds(load::RunRoundsOptions),
    /// Search files for a workload's plain updates
    Scan(simulate::ScanOptions),
    /// Check recorded histories against every promise
    Check(simulate::CheckOptions),
}

impl LocalCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(options) => options.run(),
            Self::DemoBank(options) => options.run(),
            Self::Init(options) => options.run(),
            Self::Cluster(command) => command.run(),
            Self::Simulate(options) => options.run(),
            Self::Load(options) => options.run(),
            Self::RunProxies => match run_multi_threaded(proofgate_sim::network::run_proxies())? {},
            Self::RunRounds(options) => options.run(),
            Self::Scan(options) => options.run(),
            Self::Check(options) => options.run(),
        }
    }
}
