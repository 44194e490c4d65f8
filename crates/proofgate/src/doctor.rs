//! Checks a bank's host, and names each problem with its remedy.

use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use clap::Args;
use proofgate_client::doctor::{DEFAULT_STEP_TIMEOUT, diagnose_bank};

use crate::output::print_line;

#[derive(Args)]
pub struct DoctorOptions {
    /// The bank's configuration file [default: bank.toml, if it exists]
    #[arg(long, env = "PROOFGATE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The longest wait for each step of a connection, and for each call [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = proofgate_core::duration::parse_duration)]
    timeout: Option<Duration>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl DoctorOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let timeout = self.timeout.unwrap_or(DEFAULT_STEP_TIMEOUT);
        let diagnosis = diagnose_bank(self.config.as_deref(), timeout).await;
        print_line(diagnosis.format_output(self.json))?;
        ensure!(diagnosis.is_ready(), "this bank is not ready for a round");
        Ok(())
    }
}
