//! `proofgate bench`.

use clap::Subcommand;

use super::floor::FloorCommand;
use crate::output::print_line;

#[derive(Subcommand)]
pub enum BenchCommand {
    /// Measure proving and verification, as medians over fresh random updates
    Proof {
        /// The number of coordinates
        #[arg(long, default_value_t = 4_096)]
        dimension: usize,
        /// The bound on each coordinate, from 1 to 32767
        #[arg(long, default_value_t = 32_767)]
        coordinate_bound: u16,
        /// The prover's threads
        #[arg(long, default_value_t = 1)]
        threads: usize,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Move the bytes of a workload over plain TCP, with no service
    #[command(subcommand)]
    Floor(FloorCommand),
}

impl BenchCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let (dimension, coordinate_bound, threads, json) = match self {
            Self::Floor(command) => return command.run(),
            Self::Proof {
                dimension,
                coordinate_bound,
                threads,
                json,
            } => (dimension, coordinate_bound, threads, json),
        };
        let report = proofgate_proof::bench::run(dimension, coordinate_bound, threads)?;
        print_line(if json {
            serde_json::to_string_pretty(&report)?
        } else {
            toml::to_string(&report)?.trim_end().to_owned()
        })
    }
}
