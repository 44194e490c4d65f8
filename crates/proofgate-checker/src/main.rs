//! Checks histories and scans disks on a machine that has only this binary.

use std::fs::File;
use std::io::{BufReader, Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use proofgate_checker::{Event, EventKind, Scanner, check, read_history, write_history};

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Print the report for the union of the histories. Exit 1 if a promise was broken or the run was invalid.
    Check {
        /// History files, such as one per machine.
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
    /// Search files for a history's plain updates and print a scan event. Exit 1 if one is found.
    Scan {
        /// The history whose submissions name the updates.
        history: PathBuf,
        /// Data directories and logs of the service.
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
}

fn main() -> Result<ExitCode> {
    let is_success = match Command::parse() {
        Command::Check { histories } => {
            let histories = histories
                .iter()
                .map(|path| load_history(path))
                .collect::<Result<Vec<_>>>()?;
            let report = check(&histories.into_iter().flatten().collect::<Vec<_>>());
            writeln!(stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
            report.is_success()
        }
        Command::Scan { history, paths } => {
            for path in &paths {
                ensure!(path.exists(), "{path:?} does not exist");
            }
            let events = load_history(&history)?;
            let scan = Scanner::from_events(&events)?.scan_paths(&paths)?;
            let is_clean = scan.leaks.is_empty();
            let time_s = UNIX_EPOCH.elapsed()?.as_secs_f64();
            write_history(
                stdout(),
                &[Event {
                    time_s,
                    kind: EventKind::Scan(scan),
                }],
            )?;
            is_clean
        }
    };
    Ok(if is_success {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn load_history(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    read_history(BufReader::new(file)).with_context(|| format!("cannot read {path:?}"))
}
