//! `proofgate simulate`, `check` and `scan`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::Args;
use proofgate_checker::EventKind;
use proofgate_sim::{
    load::Recorder,
    simulation::{SimulationOptions, SimulationReport, build_scanner, simulate},
    workload::Workload,
};

use super::process::{find_binary, run_interruptibly};
use crate::{output::print_line, runtime::run_multi_threaded};

#[derive(Args)]
pub struct SimulateOptions {
    /// The workload file
    #[arg(required_unless_present = "random")]
    workload: Option<PathBuf>,
    /// Draw a small workload with faults from this seed, print it and run it
    #[arg(long, value_name = "SEED", conflicts_with = "workload")]
    random: Option<u32>,
    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the history here, as JSON lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Run the cluster in this new directory, and keep its data and logs
    #[arg(long, value_name = "DIRECTORY")]
    keep: Option<PathBuf>,
    /// Have banks download each model instead of deriving it from the aggregate
    #[arg(long)]
    download_model: bool,
}

impl SimulateOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let workload = match &self.workload {
            Some(path) => Workload::load(path)?,
            None => {
                let workload = Workload::generate_random(self.random.unwrap_or_default());
                print_line(toml::to_string(&workload)?)?;
                workload
            }
        };
        // An unwritable path fails now, and no report of an earlier run survives a failure.
        self.report
            .iter()
            .chain(&self.history)
            .try_for_each(|path| write_file(path, ""))?;
        let options = SimulationOptions {
            binary: find_binary()?,
            history_path: self.history,
            keep_directory: self.keep,
            is_download_forced: self.download_model,
        };
        let report = run_multi_threaded(run_interruptibly(simulate(&workload, &options)))?;
        publish_report(&report, self.report.as_deref())
    }
}

fn write_file(path: &Path, contents: &str) -> anyhow::Result<()> {
    fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

fn publish_report(report: &SimulationReport, path: Option<&Path>) -> anyhow::Result<()> {
    if let Some(path) = path {
        write_file(path, &(serde_json::to_string_pretty(report)? + "\n"))?;
    }
    print_line(report)?;
    ensure!(report.is_success(), "the run is invalid or broke a promise");
    Ok(())
}

#[derive(Args)]
pub struct CheckOptions {
    /// The histories of `run-rounds`, of every `load` and of every `scan`
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl CheckOptions {
    pub fn run(self) -> anyhow::Result<()> {
        publish_report(
            &SimulationReport::check_histories(&self.histories)?,
            self.report.as_deref(),
        )
    }
}

#[derive(Args)]
pub struct ScanOptions {
    /// The workload file
    workload: PathBuf,
    /// The files and directories to search
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// The cluster's number for the workload's first round
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    first_round: u32,
    /// Write the result here, for `proofgate check`
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
}

impl ScanOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let workload = Workload::load(&self.workload)?;
        for path in &self.paths {
            fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
        }
        let recorder = Recorder::create(&self.history)?;
        let scan = build_scanner(&workload, self.first_round.into(), 1..=workload.rounds)?
            .scan_paths(&self.paths)?;
        let (byte_count, update_count, leak_count) = (
            scan.byte_count,
            scan.searched_update_count,
            scan.leaks.len(),
        );
        recorder.record_event(EventKind::Scan(scan));
        recorder.flush_events()?;
        print_line(format!(
            "searched {byte_count} bytes for {update_count} updates, with {leak_count} matches"
        ))
    }
}
