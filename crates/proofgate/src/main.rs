//! The `proofgate` command line.

mod authority;
mod consortium;
mod files;
mod identity;
mod local;
mod logging;
mod node;
mod output;
mod runtime;

use std::{io::Write, process::ExitCode};

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Federated training in which only updates with a valid zero-knowledge proof reach the model.
#[derive(Parser)]
#[command(version, max_term_width = 110)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::LoggingOptions,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Local(local::LocalCommand),
    /// Run the consortium's certificate authority
    #[command(subcommand)]
    Ca(authority::AuthorityCommand),
    /// Manage this machine's key and certificate
    Identity(identity::IdentityOptions),
    /// Assemble a new cluster's root of trust
    #[command(subcommand)]
    Consortium(consortium::ConsortiumCommand),
    #[command(flatten)]
    Node(node::NodeCommand),
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.logging.install_subscriber();
    proofgate_transport::raise_open_file_limit();
    match arguments.command {
        Command::Ca(command) => command.run(),
        Command::Identity(options) => options.run(),
        Command::Consortium(command) => command.run(),
        Command::Node(command) => command.run(),
        Command::Local(command) => command.run(),
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // If stderr is closed too, the exit status is the only report.
            _ = writeln!(std::io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
