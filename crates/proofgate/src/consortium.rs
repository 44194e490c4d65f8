//! Assembles `consortium.toml`, the public root of trust of a cluster.

use std::path::PathBuf;

use clap::Subcommand;
use proofgate_core::{Consortium, Digest};
use proofgate_proto::read_toml;

use crate::output::print_line;

#[derive(Subcommand)]
pub enum ConsortiumCommand {
    /// Print the consortium.toml of a new cluster, with a random cluster id
    Create {
        /// The outputs of `identity describe-coordinator` of 3, 5 or 7 coordinators
        #[arg(required = true)]
        descriptions: Vec<PathBuf>,
    },
}

impl ConsortiumCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Create { descriptions } = self;
        let consortium = Consortium {
            format_version: Consortium::FORMAT_VERSION,
            cluster_id: Digest(rand::random()),
            coordinators: descriptions
                .iter()
                .map(|path| read_toml(path))
                .collect::<Result<_, _>>()?,
        };
        consortium.validate()?;
        print_line(toml::to_string(&consortium)?.trim_end())
    }
}
