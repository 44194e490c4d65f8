//! The result of the checks, as JSON and as text.

use std::{collections::BTreeMap, fmt};

use proofgate_core::Principal;
use proofgate_proto::link_probe::RoundRequirements;
use serde::Serialize;

/// What [`diagnose_bank`](super::diagnose_bank) has found. `Display` formats it for a terminal.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Diagnosis {
    /// The subject of the certificate, if it could be loaded.
    pub bank: Option<Principal>,
    /// Every node that was tried.
    pub nodes: Vec<NodeResult>,
    /// The measured link, if a node served the transfers.
    pub link: Option<LinkRates>,
    /// What a round of the default task needs, if a coordinator has told.
    pub requirements: Option<RoundRequirements>,
    /// The same for each further task of the bank that is not finished, by name.
    pub task_requirements: BTreeMap<String, RoundRequirements>,
    /// The problems, in the order of the checks.
    pub problems: Vec<Problem>,
}

/// The result of trying one node.
#[derive(Clone, Debug, Serialize)]
pub struct NodeResult {
    /// The node.
    pub node: Principal,
    /// Its address.
    pub address: String,
    /// The proxy through which it was reached, without credentials.
    pub proxy: Option<String>,
    /// The shortest round trip of a call, if it has answered.
    pub round_trip_ms: Option<f64>,
    /// The code of its problem, if it has not.
    pub problem: Option<&'static str>,
}

/// The rates between this host and one node, in bytes per second.
#[derive(Clone, Debug, Serialize)]
pub struct LinkRates {
    /// The node.
    pub node: Principal,
    /// The rate to the node.
    pub upload_rate: u64,
    /// The rate from the node.
    pub download_rate: u64,
}

/// Whether a problem would cost a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The bank can take part, but with less margin.
    Warning,
    /// The bank would miss a round.
    Error,
}

/// One problem, with its remedy.
#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    /// Whether it would cost a round.
    pub severity: Severity,
    /// Its stable name, which `docs/troubleshooting.md` lists.
    pub code: &'static str,
    /// The nodes that it concerns, if any.
    pub nodes: Vec<Principal>,
    /// What was observed.
    pub cause: String,
    /// What to do.
    pub remedy: &'static str,
}

impl Problem {
    pub(super) fn new(
        severity: Severity,
        code: &'static str,
        cause: impl ToString,
        remedy: &'static str,
    ) -> Self {
        Self {
            severity,
            code,
            nodes: Vec::new(),
            cause: cause.to_string(),
            remedy,
        }
    }
}

impl Diagnosis {
    /// Returns whether no problem would cost a round.
    pub fn is_ready(&self) -> bool {
        (self.problems.iter()).all(|problem| problem.severity == Severity::Warning)
    }

    /// Returns one line of JSON if `is_json`, or else the text.
    pub fn format_output(&self, is_json: bool) -> String {
        if !is_json {
            return self.to_string();
        }
        let mut value = serde_json::json!(self);
        value["is_ready"] = self.is_ready().into();
        value.to_string()
    }

    /// Lists what a round of each task needs, after the words that name such a round.
    pub(super) fn list_requirements(&self) -> impl Iterator<Item = (String, &RoundRequirements)> {
        let further = (self.task_requirements.iter())
            .map(|(name, round)| (format!("a round of the task {name}"), round));
        (self.requirements.iter())
            .map(|round| ("a round".to_owned(), round))
            .chain(further)
    }

    /// Adds `problem`, or only its nodes to an equal one.
    pub(super) fn add_problem(&mut self, problem: Problem) {
        let is_equal = |other: &&mut Problem| {
            (other.severity, other.code, &other.cause)
                == (problem.severity, problem.code, &problem.cause)
        };
        match self.problems.iter_mut().find(is_equal) {
            Some(other) => other.nodes.extend(problem.nodes),
            None => self.problems.push(problem),
        }
    }
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines = Vec::from_iter(self.bank.map(|bank| format!("identity: {bank}")));
        for NodeResult {
            node,
            address,
            proxy,
            round_trip_ms,
            problem,
        } in &self.nodes
        {
            let route = proxy
                .as_ref()
                .map_or(String::new(), |it| format!(" through proxy {it}"));
            let result = match round_trip_ms {
                Some(round_trip_ms) => format!("ok, round trip {round_trip_ms:.1} ms"),
                None => problem.unwrap_or_default().to_owned(),
            };
            lines.push(format!("{node} at {address}{route}: {result}"));
        }
        if let Some(LinkRates {
            node,
            upload_rate,
            download_rate,
        }) = self.link
        {
            let [upload, download] = [upload_rate, download_rate].map(format_rate);
            lines.push(format!(
                "link to {node}: upload {upload}, download {download}"
            ));
        }
        for (subject, round) in self.list_requirements() {
            lines.push(format!(
                "{subject}: {} s, {:.2} MB up and {:.2} MB down; the minimum upload rate is {}",
                round.duration_ms as f64 / 1e3,
                round.upload_bytes as f64 / 1e6,
                round.download_bytes as f64 / 1e6,
                format_rate(round.min_upload_rate.into())
            ));
        }
        for Problem {
            severity,
            code,
            nodes,
            cause,
            remedy,
        } in &self.problems
        {
            let severity = format!("{severity:?}").to_lowercase();
            lines.extend([String::new(), format!("{severity} [{code}]: {cause}")]);
            if !nodes.is_empty() {
                let names = Vec::from_iter(nodes.iter().map(Principal::to_string));
                lines.push(format!("  nodes: {}", names.join(", ")));
            }
            lines.push(format!("  remedy: {remedy}"));
        }
        // Addresses and causes come from other machines, and must not control the terminal.
        for line in lines {
            writeln!(formatter, "{}", line.replace(char::is_control, "\u{fffd}"))?;
        }
        formatter.write_str(match self.is_ready() {
            true => "\nready: no problem would cost a round",
            false => "\nnot ready: each error above would cost a round",
        })
    }
}

pub(super) fn format_rate(bytes_per_second: u64) -> String {
    format!("{:.2} Mbit/s", bytes_per_second as f64 * 8e-6)
}
