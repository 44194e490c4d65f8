//! Assembles and updates `consortium.toml`, the public root of trust of a cluster.

use std::path::PathBuf;

use clap::Subcommand;
use proofgate_client::Session;
use proofgate_core::{Consortium, Digest};
use proofgate_proto::{get_endpoint, load_consortium, read_toml};

use crate::{client_options::ClientOptions, files::write_file, output::print_line};

#[derive(Subcommand)]
pub enum ConsortiumCommand {
    /// Print the consortium.toml of a new cluster, with a random cluster id
    Create {
        /// The outputs of `identity describe-coordinator` of 3 to 7 coordinators
        #[arg(required = true)]
        descriptions: Vec<PathBuf>,
    },
    /// Add the cluster's signed changes of coordinators to this machine's consortium.toml
    Update(ClientOptions),
}

impl ConsortiumCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create { descriptions } => create_consortium(&descriptions),
            Self::Update(client) => update_consortium(&client).await,
        }
    }
}

fn create_consortium(descriptions: &[PathBuf]) -> anyhow::Result<()> {
    let consortium = Consortium {
        format_version: Consortium::FORMAT_VERSION,
        cluster_id: Digest(rand::random()),
        coordinators: descriptions
            .iter()
            .map(|path| read_toml(path))
            .collect::<Result<_, _>>()?,
        committee_changes: Vec::new(),
    };
    consortium.validate()?;
    print_line(toml::to_string(&consortium)?.trim_end())
}

async fn update_consortium(client: &ClientOptions) -> anyhow::Result<()> {
    let config = client.load_config()?;
    let (mut consortium, session) = (
        load_consortium(&config.consortium)?,
        Session::open(&config)?,
    );
    session.get_round().await?;
    let committees = session.get_committees();
    consortium.committee_changes = committees.get_changes_after(0).to_vec();
    write_file(&config.consortium, toml::to_string(&consortium)?)?;
    print_line(format_args!(
        "updated {}; the coordinators are:",
        config.consortium.display()
    ))?;
    committees
        .get_latest()
        .members
        .iter()
        .map(get_endpoint)
        .try_for_each(print_line)
}
