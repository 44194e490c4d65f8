//! Structured logs on stderr.

use std::io::{IsTerminal, stderr};

use clap::{Args, ValueEnum};
use tracing_subscriber::{filter::Targets, prelude::*};

#[derive(Args)]
#[command(next_help_heading = "Logging")]
pub struct LoggingOptions {
    /// The levels to log, as a list of LEVEL or TARGET=LEVEL
    #[arg(
        long,
        global = true,
        env = "PROOFGATE_LOG",
        default_value = "warn,proofgate=info,openraft=off"
    )]
    log_filter: Targets,
    /// The format of log records
    #[arg(
        long,
        global = true,
        env = "PROOFGATE_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LoggingOptions {
    /// Installs the global subscriber.
    pub fn install_subscriber(self) {
        let layer = tracing_subscriber::fmt::layer()
            .with_writer(stderr)
            .log_internal_errors(false);
        let layer = match self.log_format {
            LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
            LogFormat::Json => layer.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry()
            .with(self.log_filter)
            .with(layer)
            .init();
    }
}
