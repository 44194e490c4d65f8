//! The `proofgate` command line.

mod answer;
mod archive;
mod attachments;
mod audit;
mod authority;
mod bench;
mod checkpoint;
mod client_options;
mod consortium;
mod doctor;
mod export;
mod files;
mod help;
mod history;
mod identity;
#[cfg(feature = "simulator")]
mod local;
mod logging;
mod model;
mod node;
mod operator;
mod output;
mod query_report;
mod records_file;
mod report;
mod runtime;
mod salvage;
mod setup;
mod sizes_file;
mod status;
mod submit;

use std::{io::Write, process::ExitCode};

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::runtime::run_single_threaded;

/// Distinct from 1, any other error, and from 2, invalid arguments.
const REFUSAL_EXIT_STATUS: u8 = 3;

const VERSION: &str = concat!(
    env!("CARGO_PKG_VERSION"),
    " (commit ",
    env!("PROOFGATE_COMMIT"),
    ")"
);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Federated training in which only updates with a valid zero-knowledge proof reach the model.
#[derive(Parser)]
#[command(version = VERSION, max_term_width = 110)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::LoggingOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Show the round and, to an operator, the nodes, the alarms and what became of each bank
    Status(status::StatusOptions),
    /// Check a bank's files, its route to every node and its link. A problem that would cost a round has exit status 1
    Doctor(doctor::DoctorOptions),
    /// Download a certified or a promoted model
    #[command(subcommand)]
    Model(model::ModelCommand),
    /// Print the settings, and save the files, that the admins have attached to a round
    Attachments(attachments::ReadOptions),
    /// Prove and submit a bank's trained weights. A refusal has exit status 3
    Submit(submit::SubmitOptions),
    /// Wait for a query, and answer it from a bank's CSV file. --task defaults to queries
    Answer(answer::AnswerOptions),
    /// Verify a receipt
    #[command(subcommand)]
    Receipt(audit::ReceiptCommand),
    /// Verify a signed refusal
    #[command(subcommand)]
    Refusal(audit::RefusalCommand),
    /// Check that a round's model follows from its proven updates
    #[command(subcommand)]
    Audit(audit::AuditCommand),
    /// Keep every round in a directory or an S3 store, with an auditor's key
    Archive(archive::ArchiveOptions),
    /// Change the model, the settings, the membership and the rounds
    Operator(operator::OperatorOptions),
    /// Found a cluster, with two commands per machine
    #[command(subcommand)]
    Setup(setup::SetupCommand),
    /// Run the consortium's certificate authority
    #[command(subcommand)]
    Ca(authority::AuthorityCommand),
    /// Manage this machine's key and certificate
    Identity(identity::IdentityOptions),
    /// Assemble or update a cluster's root of trust
    #[command(subcommand)]
    Consortium(consortium::ConsortiumCommand),
    #[command(flatten)]
    Node(node::NodeCommand),
    #[cfg(feature = "simulator")]
    #[command(flatten)]
    Local(local::LocalCommand),
    /// Measure speed on this machine
    #[command(subcommand)]
    Bench(bench::BenchCommand),
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.logging.install_subscriber();
    proofgate_transport::raise_open_file_limit();
    match arguments.command {
        Command::Status(options) => run_single_threaded(options.run()),
        Command::Doctor(options) => run_single_threaded(options.run()),
        Command::Model(command) => run_single_threaded(command.run()),
        Command::Attachments(options) => run_single_threaded(options.run()),
        Command::Submit(options) => run_single_threaded(options.run()),
        Command::Answer(options) => run_single_threaded(options.run()),
        Command::Receipt(command) => command.run(),
        Command::Refusal(command) => command.run(),
        Command::Audit(command) => run_single_threaded(command.run()),
        Command::Archive(options) => run_single_threaded(options.run()),
        Command::Operator(options) => run_single_threaded(options.run()),
        Command::Setup(command) => command.run(),
        Command::Ca(command) => command.run(),
        Command::Identity(options) => options.run(),
        Command::Consortium(command) => run_single_threaded(command.run()),
        Command::Node(command) => command.run(),
        #[cfg(feature = "simulator")]
        Command::Local(command) => command.run(),
        Command::Bench(command) => command.run(),
    }
}

/// Returns whether the subcommand `name` is for trials and tests.
fn is_tool(name: &str) -> bool {
    #[cfg(feature = "simulator")]
    if local::LocalCommand::has_subcommand(name) {
        return true;
    }
    name == "bench"
}

fn main() -> ExitCode {
    let command = help::separate_tools(Arguments::command(), is_tool);
    let matches = command.get_matches();
    let arguments = Arguments::from_arg_matches(&matches);
    let arguments = arguments.unwrap_or_else(|error| error.exit());
    let is_node = matches!(arguments.command, Command::Node(_));
    let status = match files::refuse_urls(&matches).and_then(|()| run_command(arguments)) {
        Ok(()) => 0,
        Err(error) => {
            // If stderr is closed too, the exit status is the only report.
            _ = writeln!(std::io::stderr(), "error: {}", output::format_error(&error));
            match error.downcast_ref() {
                Some(proofgate_client::Error::Refused(_)) => REFUSAL_EXIT_STATUS,
                _ => 1,
            }
        }
    };
    if is_node {
        runtime::exit_immediately(status);
    }
    ExitCode::from(status)
}
