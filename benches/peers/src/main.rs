//! Times proofgate's proof and published proof systems alternately, on one thread.

mod bulletproofs;
mod groth16;
mod halo2;
mod measurement;
mod plonky3;
mod prio3;
mod proofgate;
mod system;
#[cfg(test)]
mod tests;

use std::num::NonZeroUsize;

use anyhow::{Context, Result};
use clap::{Parser, builder::PossibleValuesParser, value_parser};

use crate::measurement::{Measurement, Report};
use crate::system::{Statement, System};

const MAX_DIMENSION: u32 = 1 << 26;

type Constructor = fn(Statement) -> Result<Box<dyn System>>;

/// Name, largest dimension that is measured by default, and constructor of each system.
const SYSTEMS: &[(&str, u32, Constructor)] = &[
    ("proofgate", MAX_DIMENSION, proofgate::create_system),
    ("plonky3-blowup2", 1 << 22, plonky3::create_fastest_prover),
    ("plonky3-blowup4", 1 << 21, plonky3::create_fastest_verifier),
    ("halo2", 1 << 17, halo2::create_system),
    ("groth16", 1 << 13, groth16::create_system),
    ("bulletproofs-plus", 1 << 13, bulletproofs::create_system),
    ("prio3", 1 << 18, prio3::create_system),
];

/// Times proofgate's proof and published proof systems alternately, on one thread.
#[derive(Parser)]
struct Arguments {
    /// Number of 16-bit coordinates in the vector
    #[arg(long, default_value_t = 4096, value_parser = value_parser!(u32).range(1..=i64::from(MAX_DIMENSION)))]
    dimension: u32,
    /// Number of alternating runs; the report is their median
    #[arg(long, default_value = "3")]
    runs: NonZeroUsize,
    /// Number of proofs in a verification batch
    #[arg(long, default_value = "32")]
    batch_size: NonZeroUsize,
    /// Measure exactly these systems, even if they take minutes
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(SYSTEMS.iter().map(|system| system.0)))]
    systems: Vec<String>,
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()?;
    let statement = Statement::new(arguments.dimension as usize);

    let mut measurements = Vec::new();
    for &(name, max_dimension, create_system) in SYSTEMS {
        if arguments.systems.is_empty() && arguments.dimension > max_dimension {
            eprintln!(
                "{name}: skipped, takes minutes above dimension {max_dimension}; select it with --systems"
            );
        } else if arguments.systems.is_empty() || arguments.systems.iter().any(|s| s == name) {
            let system = create_system(statement).context(name)?;
            let batch_size = arguments.batch_size.get();
            measurements.push(Measurement::new(name, system, statement, batch_size).context(name)?);
        }
    }
    for _ in 0..arguments.runs.get() {
        measurements
            .iter_mut()
            .try_for_each(Measurement::record_run)?;
    }

    let reports: Vec<_> = measurements.iter().map(Measurement::build_report).collect();
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&reports)?);
    } else {
        print_table(&reports);
    }
    Ok(())
}

fn print_table(reports: &[Report]) {
    println!("system                prove ms   verify ms  batched ms proof bytes");
    for report in reports {
        println!(
            "{:<18}{:>12.3}{:>12.3}{:>12.3}{:>12}",
            report.system,
            report.prove_s * 1e3,
            report.verify_s * 1e3,
            report.verify_batched_s * 1e3,
            report.proof_bytes
        );
    }
}
