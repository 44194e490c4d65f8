//! `proofgate init` and `proofgate cluster up`.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use proofgate_core::{BankId, Role, RoundSettings, state::Operation};
use proofgate_proto::read_toml;
use proofgate_sim::{
    ClusterDirectory, ClusterSpecification, LocalCluster,
    workload::{Topology, Workload},
};

use super::process::{find_binary, run_until_signal};
use crate::{output::print_line, runtime::run_single_threaded};

const SECRETS_NOTICE: &str = "This directory holds the secrets of every party. Use it for tests only: whoever reads it can unmask updates.";

#[derive(Args)]
pub struct InitOptions {
    /// The cluster's directory
    directory: PathBuf,
    #[command(flatten)]
    contents: ContentOptions,
}

#[derive(Args, Default, PartialEq)]
struct ContentOptions {
    /// Take the nodes, banks, dimension and settings from a workload file
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// The number of coordinators: 3 to 7 [default: 4, or that of the workload]
    #[arg(long, value_name = "COUNT")]
    coordinators: Option<u32>,
    /// The number of verifiers [default: 4]
    #[arg(long, value_name = "COUNT")]
    verifiers: Option<u32>,
    /// The number of dedicated ingest nodes [default: 0]
    #[arg(long, value_name = "COUNT")]
    ingest_nodes: Option<u32>,
    /// The number of banks [default: 10]
    #[arg(long, value_name = "COUNT")]
    banks: Option<u32>,
    /// The initial model, as a safetensors file
    #[arg(long, value_name = "FILE", conflicts_with = "dimension")]
    model: Option<PathBuf>,
    #[command(flatten)]
    roles: crate::files::RoleOptions,
    /// The length of an initial model of zeros [default: 4096]
    #[arg(long)]
    dimension: Option<usize>,
    /// The round settings, as a TOML file [default: rounds of 30 s with at least 3 participants]
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
    /// The address of each coordinator, for a directory that is copied to several machines
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    coordinator_addresses: Vec<String>,
    /// The address of each ingest node
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    ingest_addresses: Vec<String>,
}

impl ContentOptions {
    fn into_specification(self) -> anyhow::Result<ClusterSpecification> {
        let mut specification = match &self.workload {
            Some(path) => ClusterSpecification::from_workload(&Workload::load(path)?)?,
            None => {
                let (bank_count, duration) =
                    (self.banks.unwrap_or(10), std::time::Duration::from_secs(30));
                let settings = RoundSettings {
                    duration,
                    min_participants: Some(bank_count.clamp(1, 3)),
                    ..RoundSettings::default()
                };
                ClusterSpecification::new(
                    Topology::create_recommended(),
                    bank_count,
                    4_096,
                    settings,
                )?
            }
        };
        let count_addresses =
            |addresses: &[String]| Some(addresses.len() as u32).filter(|&count| count > 0);
        let topology = &mut specification.topology;
        topology.coordinators = self
            .coordinators
            .or(count_addresses(&self.coordinator_addresses))
            .unwrap_or(topology.coordinators);
        topology.ingest_nodes = self
            .ingest_nodes
            .or(count_addresses(&self.ingest_addresses))
            .unwrap_or(topology.ingest_nodes);
        topology.verifiers = self.verifiers.unwrap_or(topology.verifiers);
        specification.bank_count = self.banks.unwrap_or(specification.bank_count);
        if let Some(path) = &self.settings {
            specification.settings = read_toml(path)?;
        }
        if let Some(dimension) = self.dimension {
            specification = ClusterSpecification::new(
                specification.topology,
                specification.bank_count,
                dimension,
                specification.settings,
            )?;
        }
        if let Some(path) = &self.model {
            specification.model = crate::files::import_model(path, &self.roles)?;
        }
        Ok(ClusterSpecification {
            coordinator_addresses: self.coordinator_addresses,
            ingest_addresses: self.ingest_addresses,
            ..specification
        })
    }
}

impl InitOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let (directory, _) =
            ClusterDirectory::create(&self.directory, &self.contents.into_specification()?)?;
        print_line(format!(
            "Created {}. Start it with `proofgate cluster up`.",
            directory.get_path().display()
        ))?;
        print_credentials(&directory)
    }
}

fn print_credentials(directory: &ClusterDirectory) -> anyhow::Result<()> {
    print_line(format!(
        "{SECRETS_NOTICE}\n  operator:  {}\n  banks:     {} and so on, {} in all\n  nodes:     {}",
        directory.get_operator_config_path().display(),
        directory.get_bank_config_path(BankId(1)).display(),
        directory.list_banks()?.len(),
        directory.get_path().join("nodes").display(),
    ))
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Start every node and open rounds, until Ctrl-C. A new directory is initialized first
    Up {
        #[command(flatten)]
        init: InitOptions,
        /// Leave a cluster that has had no round yet paused
        #[arg(long)]
        paused: bool,
    },
}

impl ClusterCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Up {
            init: InitOptions {
                directory,
                contents,
            },
            paused,
        } = self;
        let run_cluster = async {
            let cluster = if ClusterDirectory::exists(&directory) {
                if contents != ContentOptions::default() {
                    tracing::warn!(directory = %directory.display(), "the cluster exists, so the options for a new one are ignored");
                }
                LocalCluster::open(find_binary()?, &directory)?
            } else {
                LocalCluster::create(find_binary()?, &directory, &contents.into_specification()?)?
            };
            let operator = cluster.start().await?;
            // Once rounds have run, a pause is the operator's decision.
            if !paused && operator.get_status().await?.rounds.is_empty() {
                operator
                    .operate(Operation::Resume { round_limit: None })
                    .await?;
            }
            print_credentials(cluster.get_directory())?;
            for node in cluster.list_nodes(Role::Coordinator) {
                if let Some(address) = cluster
                    .get_directory()
                    .get_node(node)
                    .load_config()?
                    .monitor_address
                {
                    print_line(format!("  monitor:   http://{address}/ ({node})"))?;
                }
            }
            print_line("The cluster is up. Press Ctrl-C to stop it.")?;
            std::future::pending::<anyhow::Result<()>>().await
        };
        run_single_threaded(run_until_signal(run_cluster)).map(drop)
    }
}
