//! The options of the commands that act as a bank or an operator.

use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use clap::Args;
use proofgate_client::{ClientConfig, Session};
use proofgate_core::{DEFAULT_TASK_NAME, Role};
use proofgate_transport::pki::CERTIFICATE_FILE;

use crate::identity::read_subject;

/// The request timeout without a configuration file. It is short because a person is waiting.
const INTERACTIVE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args, Clone)]
#[command(next_help_heading = "Connection")]
pub struct ClientOptions {
    /// A bank's or an operator's configuration file. The commands of a bank default to bank.toml, if it exists. Without a file, consortium.toml, identity/ and state/ are in the current directory
    #[arg(long, global = true, env = "PROOFGATE_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The longest time without an answer from any node [default: the file's timeouts.request, or 30s]
    #[arg(long, global = true, value_name = "DURATION", value_parser = proofgate_core::duration::parse_duration)]
    timeout: Option<Duration>,
    /// The task that the command concerns; `operator task list` and a bank's `status` list them [default: default]
    #[arg(long, global = true, value_name = "NAME")]
    pub task: Option<String>,
}

impl ClientOptions {
    /// Returns the options for a command that banks run, whose default file is `bank.toml`.
    pub fn apply_bank_default(&self) -> Self {
        Self {
            config: ClientConfig::find_bank_file(self.config.as_deref()).map(Into::into),
            ..self.clone()
        }
    }

    /// Returns the options for a command that banks and operators run. `bank.toml` is the default file
    /// unless the default identity is an operator's.
    pub fn apply_shared_default(self) -> Self {
        let path = (ClientConfig::default().identity_directory).join(CERTIFICATE_FILE);
        match read_subject(&path, None) {
            Ok(subject) if subject.principal.role == Role::Operator => self,
            _ => self.apply_bank_default(),
        }
    }

    pub fn load_config(&self) -> anyhow::Result<ClientConfig> {
        let mut config = ClientConfig::default();
        config.timeouts.request = INTERACTIVE_TIMEOUT;
        if let Some(path) = &self.config {
            config = ClientConfig::load(path)?;
        }
        config.timeouts.request = self.timeout.unwrap_or(config.timeouts.request);
        Ok(config)
    }

    pub fn get_task_name(&self) -> &str {
        self.task.as_deref().unwrap_or(DEFAULT_TASK_NAME)
    }

    /// Fails if `--task` is given, which would seem to limit a command to that task.
    pub fn refuse_task(&self) -> anyhow::Result<()> {
        ensure!(
            self.task.is_none(),
            "--task {:?} does not apply: this command concerns the whole cluster, or names its task itself",
            self.get_task_name()
        );
        Ok(())
    }

    /// Opens a session of the task that `--task` names.
    pub async fn open_task_session(&self) -> anyhow::Result<Session> {
        let session = Session::open(&self.load_config()?)?;
        Ok(session.select_task(self.get_task_name()).await?)
    }
}
