//! A child process that runs banks, and talks to its parent in lines of text.

use std::{
    fs::File,
    io::Write,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::Context;
use rustix::process::{Pid, getpriority_process, setpriority_pgrp};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::ChildStdout,
};

use crate::{CORE_COUNT, child::ChildGroup};

/// The child has loaded its banks.
pub const READY: &str = "ready";
/// The child's banks have all their answers and the last model.
pub const FINISHED: &str = "finished";
/// The child has written its history.
pub const CLOSED: &str = "closed";
/// Asks the child to stop its banks, ask for their outcomes again and exit.
pub const RECHECK: &str = "recheck";
/// Asks the child to stop its banks and exit.
pub const STOP: &str = "stop";

/// All bank processes together get at most the scheduler weight of this many threads per core.
const MAX_WEIGHT_PER_CORE: f64 = 4.0;
/// Linux divides a thread's weight by this for each step of niceness.
const WEIGHT_RATIO: f64 = 1.25;

/// Returns the number of proofs that each of `process_count` processes makes at once.
pub(crate) fn count_proving_threads(process_count: u32) -> usize {
    CORE_COUNT.div_ceil(process_count as usize)
}

/// Real banks have their own machines. At equal priority, 300 processes on 2 cores leave a
/// coordinator too little CPU time to stay the leader.
fn compute_niceness(process_count: u32) -> i32 {
    let excess = f64::from(process_count) / (MAX_WEIGHT_PER_CORE * *CORE_COUNT as f64);
    excess.log(WEIGHT_RATIO).max(0.0) as i32
}

pub(crate) struct BankProcess {
    child: ChildGroup,
    lines: Lines<BufReader<ChildStdout>>,
    log_path: PathBuf,
}

impl BankProcess {
    /// Starts `command` as one of `process_count` bank processes, with its stderr in `log_path`.
    pub fn spawn(
        mut command: Command,
        process_count: u32,
        log_path: PathBuf,
    ) -> anyhow::Result<Self> {
        command.env(
            "RAYON_NUM_THREADS",
            count_proving_threads(process_count).to_string(),
        );
        // Huge pages triple the memory of a small process, and there are hundreds of these.
        command.env("MIMALLOC_ALLOW_THP", "0");
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::create(&log_path)?);
        let mut child = ChildGroup::spawn(command).context("cannot start a bank process")?;
        let niceness = getpriority_process(None)? + compute_niceness(process_count);
        // A child that has exited shows at the next read.
        _ = setpriority_pgrp(Some(Pid::from_child(&child.0)), niceness);
        let stdout = ChildStdout::from_std(child.0.stdout.take().expect("stdout is piped"))?;
        Ok(Self {
            child,
            lines: BufReader::new(stdout).lines(),
            log_path,
        })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.0.id()
    }

    /// Returns the next line. If the child has exited, the error quotes the end of its log.
    pub async fn read_line(&mut self) -> anyhow::Result<String> {
        self.lines.next_line().await?.with_context(|| {
            let log = std::fs::read_to_string(&self.log_path).unwrap_or_default();
            let tail: Vec<_> = log
                .lines()
                .skip(log.lines().count().saturating_sub(3))
                .collect();
            format!(
                "a bank process has exited; {} ends with {tail:?}",
                self.log_path.display()
            )
        })
    }

    /// Skips lines until `expected`.
    pub async fn wait_for_line(&mut self, expected: &str) -> anyhow::Result<()> {
        while self.read_line().await? != expected {}
        Ok(())
    }

    /// Sends `line`. A child that has exited shows at the next read.
    pub fn write_line(&mut self, line: &str) {
        _ = writeln!(
            self.child.0.stdin.as_mut().expect("stdin is piped"),
            "{line}"
        );
    }
}
