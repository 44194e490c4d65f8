//! The configuration file of a bank or an operator.

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use proofgate_proto::{FileError, read_toml};
use proofgate_query::QueryPolicy;
use proofgate_transport::Proxy;
use serde::{Deserialize, Serialize};

/// The contents of `bank.toml`.
pub type BankConfig = ClientConfig;
/// The contents of `operator.toml`.
pub type OperatorConfig = ClientConfig;

/// The configuration of a bank or an operator. Relative paths start at the directory of the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {
    /// The cluster's `consortium.toml`.
    pub consortium: PathBuf,
    /// The directory of `identity.key`, `identity.crt` and `ca.crt`.
    pub identity_directory: PathBuf,
    /// Submissions, receipts and verified committee changes. Each cluster and identity has its own
    /// subdirectory.
    pub state_directory: PathBuf,
    /// An HTTP CONNECT proxy. By default, `HTTPS_PROXY` and `NO_PROXY` apply.
    pub proxy: Option<Proxy>,
    /// The local IP address of outgoing connections. By default the kernel selects it.
    pub source_address: Option<IpAddr>,
    /// How a bank obtains a model that is too large to come with its certificate.
    pub model_delivery: ModelDelivery,
    /// When to stop retrying.
    pub timeouts: Timeouts,
    /// The queries that a bank answers, and its budget.
    #[serde(skip_serializing_if = "QueryPolicy::is_default")]
    pub queries: QueryPolicy,
    /// The file that [`Self::load`] has read, and its `queries`. A bank reads that table again for each answer, unless
    /// the program has replaced `queries`.
    #[serde(skip)]
    pub loaded_policy: Option<(PathBuf, QueryPolicy)>,
}

/// Where a bank finds the policy that is in force.
#[derive(Clone)]
pub(crate) enum PolicySource {
    Fixed(QueryPolicy),
    File(PathBuf),
}

impl PolicySource {
    pub fn from_config(config: &BankConfig) -> Self {
        match &config.loaded_policy {
            Some((path, policy)) if *policy == config.queries => Self::File(path.clone()),
            _ => Self::Fixed(config.queries.clone()),
        }
    }

    pub fn read_policy(&self) -> Result<QueryPolicy, FileError> {
        match self {
            Self::Fixed(policy) => Ok(policy.clone()),
            Self::File(path) => Ok(BankConfig::load(path)?.queries),
        }
    }
}

/// How a bank obtains the next model. Both ways check its hash against the certificate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ModelDelivery {
    /// Downloads the aggregate and repeats the server step, if the bank holds the previous model.
    #[default]
    Derive,
    /// Always downloads the model. This saves the server step and the memory of the optimizer state
    /// but transfers more, so it suits only a bank whose link is faster than its CPU.
    /// `journal/model-delivery.md` compares both.
    Download,
}

/// The overall timeouts, each of which includes retries and failover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timeouts {
    /// The longest time without a valid answer from any node.
    #[serde(with = "proofgate_core::duration")]
    pub request: Duration,
    /// The longest time from sending a submission to its outcome.
    #[serde(with = "proofgate_core::duration")]
    pub submission: Duration,
    /// The longest wait for a round to open or to end; unlimited by default.
    #[serde(with = "proofgate_core::duration::optional")]
    pub round: Option<Duration>,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            request: Duration::from_secs(120),
            submission: Duration::from_secs(3_600),
            round: None,
        }
    }
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            consortium: "consortium.toml".into(),
            identity_directory: "identity".into(),
            state_directory: "state".into(),
            proxy: None,
            source_address: None,
            model_delivery: ModelDelivery::default(),
            timeouts: Timeouts::default(),
            queries: QueryPolicy::default(),
            loaded_policy: None,
        }
    }
}

impl ClientConfig {
    /// Returns `path`, or else `bank.toml` if the current directory has that file.
    pub fn find_bank_file(path: Option<&Path>) -> Option<&Path> {
        path.or(Some(Path::new("bank.toml")).filter(|it| it.exists()))
    }

    /// Reads and checks the file at `path`, and makes its paths absolute.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        config.validate(path)?;
        let file = std::path::absolute(path).map_err(|error| FileError::new(path, error))?;
        let base_directory = file.parent().unwrap_or(&file);
        for relative in [
            &mut config.consortium,
            &mut config.identity_directory,
            &mut config.state_directory,
        ] {
            *relative = base_directory.join(&relative);
        }
        config.loaded_policy = Some((file, config.queries.clone()));
        Ok(config)
    }

    fn validate(&self, path: &Path) -> Result<(), FileError> {
        let Timeouts {
            request,
            submission,
            round,
        } = self.timeouts;
        for (name, timeout) in [
            ("request", Some(request)),
            ("submission", Some(submission)),
            ("round", round),
        ] {
            if timeout == Some(Duration::ZERO) {
                return Err(FileError::new(
                    path,
                    format!("timeouts.{name} is 0; expected a positive duration"),
                ));
            }
        }
        (self.queries.validate()).map_err(|error| FileError::new(path, error))
    }
}
