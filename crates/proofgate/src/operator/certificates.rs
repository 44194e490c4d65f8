//! The commands that list the members' X.509 certificates, and publish renewed ones.

use std::{
    path::PathBuf,
    time::{Duration, SystemTime},
};

use clap::Args;
use humantime::format_rfc3339_seconds;
use proofgate_client::{IdentityStatus, Operator};
use proofgate_core::duration::parse_duration;
use proofgate_transport::pki::CertificateChain;

use crate::{
    files::write_file,
    identity::read_chains,
    output::{print_json, print_line},
};

#[derive(Args)]
pub struct ListOptions {
    /// Only those that expire within this time, such as 60d, and those that are unknown
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    expiring: Option<Duration>,
    /// Write the listed certificates to this file for `ca renew`, except those that have expired or have a renewal
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl ListOptions {
    pub async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        let now = SystemTime::now();
        let is_due = |chain: &CertificateChain| {
            let remaining = chain.expiry.duration_since(now).unwrap_or_default();
            self.expiring.is_none_or(|limit| remaining <= limit)
        };
        let mut statuses = Vec::from_iter(operator.list_identities().await?);
        statuses.retain(|(_, status)| status.installed.as_ref().is_none_or(is_due));
        statuses.sort_by_key(|(_, status)| status.installed.as_ref().map(|it| it.expiry));
        let format_expiry = |chain: &Option<CertificateChain>| {
            (chain.as_ref()).map(|it| format_rfc3339_seconds(it.expiry).to_string())
        };
        if let Some(path) = &self.output {
            let unrenewed = (statuses.iter().map(|(_, status)| status)).filter(|it| {
                it.renewal
                    .as_ref()
                    .is_none_or(|renewal| self.expiring.is_some() && is_due(renewal))
            });
            let chains =
                unrenewed.filter_map(|it| it.installed.as_ref().filter(|it| it.expiry > now));
            write_file(path, String::from_iter(chains.map(|it| it.pem.as_str())))?;
        }
        if self.json {
            return print_json(&Vec::from_iter(statuses.iter().map(
                |(principal, status)| {
                    serde_json::json!({
                        "principal": principal,
                        "expiry": format_expiry(&status.installed),
                        "renewal_expiry": format_expiry(&status.renewal),
                    })
                },
            )));
        }
        if statuses.is_empty() {
            return print_line("no certificate is due");
        }
        for (principal, IdentityStatus { installed, renewal }) in &statuses {
            let state = match (format_expiry(installed), installed) {
                (Some(time), Some(chain)) if chain.expiry > now => format!("expires at {time}"),
                (Some(time), _) => format!("expired at {time}"),
                _ => "has not connected since the coordinators started".into(),
            };
            let suffix =
                format_expiry(renewal).map(|time| format!("; a renewal until {time} is published"));
            print_line(format_args!(
                "{principal} {state}{}",
                suffix.unwrap_or_default()
            ))?;
        }
        Ok(())
    }
}

pub async fn publish_certificates(operator: &Operator, paths: &[PathBuf]) -> anyhow::Result<()> {
    let chains = read_chains(paths)?;
    if chains.is_empty() {
        return print_line("no certificate to publish");
    }
    (operator.publish_renewals(chains.iter().map(|it| it.pem.as_str()).collect())).await?;
    print_line(format_args!(
        "done: publish {} certificates; each owner installs its own in the last third of its present one's lifetime",
        chains.len()
    ))
}
