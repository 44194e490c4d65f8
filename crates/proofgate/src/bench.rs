//! `proofgate bench`.

mod size;

use clap::Subcommand;
use proofgate_core::list_segment_bounds;
use proofgate_model::TrainingSettings;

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
        /// Add the report segment of the default settings
        #[arg(long)]
        report: bool,
        /// The prover's threads
        #[arg(long, default_value_t = 1)]
        threads: usize,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print the machines, the memory and the bandwidth that a round needs at four sites, with the default settings
    Size {
        /// The number of banks, of which four fifths send in the last 30 s
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        banks: u32,
        /// The number of trained parameters
        #[arg(long)]
        parameters: usize,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Move the bytes of a workload over plain TCP, with no service
    #[cfg(feature = "simulator")]
    #[command(subcommand)]
    Floor(crate::local::FloorCommand),
}

impl BenchCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let (dimension, coordinate_bound, has_report, threads, json) = match self {
            #[cfg(feature = "simulator")]
            Self::Floor(command) => return command.run(),
            Self::Size {
                banks,
                parameters,
                json,
            } => return print_figures(&size::estimate_round(banks, parameters)?, json),
            Self::Proof {
                dimension,
                coordinate_bound,
                report,
                threads,
                json,
            } => (dimension, coordinate_bound, report, threads, json),
        };
        let plan = TrainingSettings::default().resolve(1)?;
        let segment = list_segment_bounds(&plan).pop().filter(|_| has_report);
        let report = proofgate_proof::bench::run(dimension, coordinate_bound, segment, threads)?;
        print_figures(&report, json)
    }
}

fn print_figures(figures: &impl serde::Serialize, is_json: bool) -> anyhow::Result<()> {
    print_line(if is_json {
        serde_json::to_string_pretty(figures)?
    } else {
        toml::to_string(figures)?.trim_end().to_owned()
    })
}
