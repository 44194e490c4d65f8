//! The process of one node.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use anyhow::Context;
use rustix::process::Signal;

use super::{
    NodeDirectory,
    sync_delay::SyncDelay,
    usage::{self, Usage, UsageMeter},
};
use crate::child::ChildGroup;

const RESTART_DELAY: Duration = Duration::from_millis(200);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

enum State {
    Stopped,
    Running(ChildGroup),
    /// The process exited by itself at this time, and is due for a restart.
    Exited(Instant),
}

pub(super) struct NodeProcess {
    pub directory: NodeDirectory,
    pub environment: BTreeMap<String, String>,
    /// If set, it starts the process.
    pub sync_delay: Option<SyncDelay>,
    binary: PathBuf,
    state: State,
    is_paused: bool,
    meter: UsageMeter,
}

impl NodeProcess {
    pub fn new(binary: &Path, directory: NodeDirectory) -> Self {
        let (environment, meter) = Default::default();
        Self {
            directory,
            environment,
            sync_delay: None,
            binary: binary.to_owned(),
            state: State::Stopped,
            is_paused: false,
            meter,
        }
    }

    pub fn get_pid(&self) -> Option<u32> {
        match &self.state {
            State::Running(child) => Some(child.0.id()),
            State::Stopped | State::Exited(_) => None,
        }
    }

    /// Starts the process unless it runs.
    pub fn start_process(&mut self) -> anyhow::Result<()> {
        if self.get_pid().is_some() {
            return Ok(());
        }
        let log_path = self.directory.get_log_path();
        let log = File::options().create(true).append(true).open(&log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let mut command = Command::new(&self.binary);
        command
            .arg(self.directory.node.role.as_str())
            .arg("--config")
            .arg(self.directory.get_config_path());
        command
            .envs(&self.environment)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let child = match &self.sync_delay {
            Some(sync_delay) => sync_delay.spawner.spawn(command),
            None => ChildGroup::spawn(command),
        };
        let child = child.with_context(|| format!("cannot start {}", self.binary.display()))?;
        self.meter.forget_processes();
        (self.state, self.is_paused) = (State::Running(child), false);
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_process(&mut self) {
        self.sample_usage();
        self.state = State::Stopped;
    }

    pub fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
        self.send_signal(if is_paused {
            Signal::STOP
        } else {
            Signal::CONT
        });
    }

    pub fn send_signal(&mut self, signal: Signal) {
        if let State::Running(child) = &mut self.state {
            child.send_signal(signal);
        }
    }

    /// Restarts a process that has exited by itself. Returns its status when the exit is first seen.
    pub fn supervise_process(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        match &mut self.state {
            State::Running(child) => Ok(child
                .0
                .try_wait()?
                .inspect(|_| self.state = State::Exited(Instant::now()))),
            State::Exited(time) if time.elapsed() >= RESTART_DELAY => {
                self.start_process().map(|()| None)
            }
            State::Exited(_) | State::Stopped => Ok(None),
        }
    }

    /// Copies the data directory while the process is stopped.
    pub fn save_data(&mut self) -> anyhow::Result<()> {
        self.send_signal(Signal::STOP);
        let start = Instant::now();
        while self.get_pid().is_some_and(|pid| !usage::is_stopped(pid))
            && start.elapsed() < STOP_TIMEOUT
        {
            std::thread::sleep(Duration::from_micros(200));
        }
        let result =
            replace_directory(&self.directory.get_data_path(), &self.get_saved_data_path());
        self.set_paused(self.is_paused);
        result
    }

    /// Kills the process, and replaces its data with the copy of [`Self::save_data`].
    pub fn restore_data(&mut self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.get_saved_data_path().exists(),
            "no copy of the data of {} was saved",
            self.directory.node
        );
        self.kill_process();
        replace_directory(&self.get_saved_data_path(), &self.directory.get_data_path())
    }

    /// Kills the process, and empties its data directory.
    pub fn wipe_data(&mut self) -> anyhow::Result<()> {
        self.kill_process();
        create_empty_directory(&self.directory.get_data_path())
    }

    fn get_saved_data_path(&self) -> PathBuf {
        self.directory.path.join("saved-data")
    }

    pub fn sample_usage(&mut self) {
        if let Some(pid) = self.get_pid() {
            self.meter.sample_processes(pid);
        }
    }

    pub fn take_usage(&mut self) -> Usage {
        self.sample_usage();
        self.meter.take_usage()
    }
}

fn create_empty_directory(path: &Path) -> anyhow::Result<()> {
    let removal = if path.exists() {
        fs::remove_dir_all(path)
    } else {
        Ok(())
    };
    removal
        .and_then(|()| fs::create_dir(path))
        .with_context(|| format!("cannot empty {}", path.display()))
}

fn replace_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    create_empty_directory(destination)?;
    for entry in walkdir::WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let copy = destination.join(entry.path().strip_prefix(source)?);
        let result = if entry.file_type().is_dir() {
            fs::create_dir(&copy)
        } else {
            fs::copy(entry.path(), &copy).map(drop)
        };
        result.with_context(|| {
            format!(
                "cannot copy {} to {}",
                entry.path().display(),
                copy.display()
            )
        })?;
    }
    Ok(())
}
