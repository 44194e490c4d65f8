//! A child process that runs banks, and talks to its parent in lines of text.

use std::{
    fs::File,
    io::Write,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::Context;
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::ChildStdout,
};

use crate::child::ChildGroup;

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

pub(crate) struct BankProcess {
    child: ChildGroup,
    lines: Lines<BufReader<ChildStdout>>,
    log_path: PathBuf,
}

impl BankProcess {
    /// Starts `command` with `thread_count` proving threads, and with its stderr in `log_path`.
    pub fn spawn(
        mut command: Command,
        thread_count: usize,
        log_path: PathBuf,
    ) -> anyhow::Result<Self> {
        command.env("RAYON_NUM_THREADS", thread_count.to_string());
        // Huge pages triple the memory of a small process, and there are hundreds of these.
        command.env("MIMALLOC_ALLOW_THP", "0");
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::create(&log_path)?);
        let mut child = ChildGroup::spawn(command).context("cannot start a bank process")?;
        let stdout = ChildStdout::from_std(child.0.stdout.take().expect("stdout is piped"))?;
        Ok(Self {
            child,
            lines: BufReader::new(stdout).lines(),
            log_path,
        })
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
