//! The commands that run a node.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use proofgate_node::NodeConfig;

use crate::{
    output::print_line,
    runtime::{MAX_NODE_WORKERS, MAX_VERIFIER_WORKERS, run_node, run_single_threaded},
};

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Run a coordinator until SIGTERM or SIGINT
    Coordinator {
        #[command(flatten)]
        options: NodeOptions,
        /// Create the data directory of a founding coordinator, and exit. Use it once, for a new cluster only
        #[arg(long)]
        format: bool,
        /// Make a stopped coordinator serve only `operator evict` from its next start on, and exit. Use it if a hacked peer makes it crash
        #[arg(long, conflicts_with = "format")]
        suspend: bool,
    },
    /// Run an ingest node until SIGTERM or SIGINT
    Ingest(NodeOptions),
    /// Run a verifier until SIGTERM or SIGINT
    Verifier {
        #[command(flatten)]
        options: NodeOptions,
        /// Run as the child process of a coordinator. It reads no file, not even the configuration
        #[arg(long, hide = true)]
        fallback: bool,
    },
}

#[derive(Args)]
pub struct NodeOptions {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl NodeCommand {
    pub fn run(self) -> anyhow::Result<()> {
        // A verifier catches panics of proof verification, and has no state to corrupt.
        if !matches!(self, Self::Verifier { .. }) {
            install_abort_on_panic();
        }
        match self {
            Self::Coordinator {
                options,
                format: true,
                ..
            } => {
                let config = NodeConfig::load(&options.config)?;
                proofgate_node::format_coordinator(&config)?;
                print_line(format_args!(
                    "formatted {}",
                    config.data_directory.display()
                ))
            }
            Self::Coordinator {
                options,
                suspend: true,
                ..
            } => {
                run_single_threaded(proofgate_node::suspend_coordinator(&options.config))?;
                print_line("suspended; start the coordinator, and run `proofgate operator evict`")
            }
            Self::Coordinator { options, .. } => run_node(
                MAX_NODE_WORKERS,
                proofgate_node::run_coordinator(&options.config),
            ),
            Self::Ingest(options) => run_node(
                MAX_NODE_WORKERS,
                proofgate_node::run_ingest(&options.config),
            ),
            Self::Verifier {
                options,
                fallback: false,
            } => run_node(
                MAX_VERIFIER_WORKERS,
                proofgate_node::run_verifier(&options.config),
            ),
            Self::Verifier { fallback: true, .. } => {
                run_single_threaded(proofgate_node::run_fallback_verifier())
            }
        }
    }
}

/// Makes a panic in any task end the process. A node without one of its tasks would appear
/// healthy and stall rounds, whereas the cluster tolerates a crash.
fn install_abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = std::backtrace::Backtrace::capture();
        tracing::error!(%panic, %backtrace, "the process aborts");
        std::process::abort();
    }));
}
