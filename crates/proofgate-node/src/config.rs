//! A node's configuration file.

use std::{
    net::{IpAddr, SocketAddr},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use proofgate_proto::{FileError, read_toml};
use proofgate_transport::{BankLimits, Proxy};
use serde::{Deserialize, Serialize};

/// The configuration of a coordinator, an ingest node or a verifier.
/// Relative paths start at the directory of the configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// The cluster's `consortium.toml`.
    pub consortium: PathBuf,
    /// The node's keys and certificates, and a coordinator's write counter. It must not be restored
    /// from a backup together with `data_directory`.
    pub identity_directory: PathBuf,
    /// The log, the models and the bodies. Verifiers store nothing.
    pub data_directory: PathBuf,
    /// The socket on which a coordinator or an ingest node accepts connections.
    pub listen_address: Option<SocketAddr>,
    /// The `host:port` at which others reach an ingest node; `listen_address` by default.
    /// A coordinator's address is part of the committee, and it raises an alarm while this differs.
    pub advertised_address: Option<String>,
    /// The socket of the read-only page, the metrics and the health checks; none by default.
    pub monitor_address: Option<SocketAddr>,
    /// The DNS names by which clients may call `monitor_address`, besides `localhost`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub monitor_hosts: Vec<String>,
    /// Who may read the outcomes of single banks at `monitor_address`.
    #[serde(skip_serializing_if = "MonitorAudience::is_default")]
    pub monitor_bank_outcomes: MonitorAudience,
    /// An HTTP CONNECT proxy for all outgoing connections.
    pub proxy: Option<Proxy>,
    /// The number of proof batches that a verifier checks at once; the number of cores by default.
    pub verifier_threads: Option<NonZeroUsize>,
    /// The working memory, in MiB, of the uploads that an ingest role is receiving.
    pub upload_memory_mib: u32,
    /// The memory, in MiB, beyond which an ingest role spills bodies; up to half of the machine's by default.
    pub body_memory_mib: Option<u32>,
    /// The time without a leader's message after which a coordinator may start an election.
    #[serde(with = "proofgate_core::duration")]
    pub election_timeout: Duration,
    /// The limits on each bank.
    pub bank_limits: BankLimits,
}

/// The clients of `monitor_address` that may read something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MonitorAudience {
    /// No client.
    None,
    /// The clients on the node's own machine, which include tunnels and local proxies.
    #[default]
    Loopback,
    /// Every client.
    All,
}

impl MonitorAudience {
    pub(crate) fn includes(self, client: IpAddr) -> bool {
        self == Self::All || (self == Self::Loopback && client.to_canonical().is_loopback())
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            consortium: "consortium.toml".into(),
            identity_directory: "identity".into(),
            data_directory: "data".into(),
            listen_address: None,
            advertised_address: None,
            monitor_address: None,
            monitor_hosts: Vec::new(),
            monitor_bank_outcomes: MonitorAudience::default(),
            proxy: None,
            verifier_threads: None,
            upload_memory_mib: 512,
            body_memory_mib: None,
            election_timeout: Duration::from_millis(900),
            bank_limits: BankLimits::default(),
        }
    }
}

impl NodeConfig {
    /// Reads and checks the file at `path`, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        config.validate(path)?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        for relative in [
            &mut config.consortium,
            &mut config.identity_directory,
            &mut config.data_directory,
        ] {
            *relative = base_directory.join(&relative);
        }
        Ok(config)
    }

    fn validate(&self, path: &Path) -> Result<(), FileError> {
        let refuse = |cause: String| Err(FileError::new(path, cause));
        let (timeout, memory_mib) = (self.election_timeout, self.upload_memory_mib);
        if !(Duration::from_millis(100)..=Duration::from_secs(60)).contains(&timeout) {
            return refuse(format!(
                "election_timeout is {timeout:?}; expected 100ms to 60s"
            ));
        }
        if !(64..=65_536).contains(&memory_mib) {
            return refuse(format!(
                "upload_memory_mib is {memory_mib}; expected 64 to 65536"
            ));
        }
        if let Some(limit_mib) = self.body_memory_mib.filter(|&it| it < memory_mib) {
            return refuse(format!(
                "body_memory_mib is {limit_mib}; expected at least upload_memory_mib, which is {memory_mib}"
            ));
        }
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let is_name =
            |host: &&String| host.bytes().all(is_name_byte) && !host.trim_matches('.').is_empty();
        if let Some(host) = self.monitor_hosts.iter().find(|host| !is_name(host)) {
            return refuse(format!(
                "monitor_hosts has {host:?}; expected a DNS name without a scheme, a port or a wildcard"
            ));
        }
        let limits = &self.bank_limits;
        for (name, limit) in [
            ("max_connections", limits.max_connections),
            ("max_concurrent_requests", limits.max_concurrent_requests),
            ("requests_per_second", limits.requests_per_second),
        ] {
            if limit == 0 {
                return refuse(format!(
                    "bank_limits.{name} is 0, which locks out every bank"
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn get_listen_address(&self) -> anyhow::Result<SocketAddr> {
        self.listen_address
            .context("listen_address is required for coordinators and ingest nodes")
    }

    pub(crate) fn get_advertised_address(&self) -> anyhow::Result<String> {
        let listen_address = self.get_listen_address()?;
        let default = (!listen_address.ip().is_unspecified()).then(|| listen_address.to_string());
        self.advertised_address
            .clone()
            .or(default)
            .with_context(|| {
                format!("advertised_address is required when listen_address is {listen_address}")
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_only_local_clients_read_the_outcomes_of_banks() {
        let audience = NodeConfig::default().monitor_bank_outcomes;
        for (client, expected) in [
            ("127.0.0.1", true),
            ("::1", true),
            ("::ffff:127.0.0.1", true),
            ("192.0.2.1", false),
            ("::ffff:192.0.2.1", false),
        ] {
            assert_eq!(
                audience.includes(client.parse().unwrap()),
                expected,
                "{client}"
            );
        }
    }
}
