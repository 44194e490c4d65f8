//! `proofgate demo`.

use std::{path::PathBuf, time::Duration};

use clap::{Args, value_parser};
use proofgate_client::{Bank, BankConfig};
use proofgate_sim::{bank_process::READY, demo};

use super::process::{find_binary, run_interruptibly};
use crate::{output::print_line, runtime::run_single_threaded};

#[derive(Args)]
pub struct DemoOptions {
    /// The number of bank processes
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=3_000))]
    banks: u32,
    /// The number of rounds
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    rounds: u32,
    /// The time from a round's opening to its deadline
    #[arg(long, default_value = "6s", value_parser = proofgate_core::duration::parse_duration)]
    round_duration: Duration,
}

impl DemoOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let options = demo::DemoOptions {
            bank_count: self.banks,
            round_count: self.rounds,
            round_duration: self.round_duration,
        };
        run_single_threaded(run_interruptibly(demo::run_demo(
            &find_binary()?,
            options,
            print_line,
        )))
    }
}

#[derive(Args)]
pub struct DemoBankOptions {
    #[arg(long)]
    config: PathBuf,
}

impl DemoBankOptions {
    pub fn run(self) -> anyhow::Result<()> {
        run_single_threaded(async {
            let bank = demo::DemoBank::open(Bank::open(&BankConfig::load(&self.config)?)?).await?;
            print_line(READY)?;
            loop {
                print_line(serde_json::to_string(&bank.run_round().await?)?)?;
            }
        })
    }
}
