//! The report of a simulation: the checker's, and what only the simulator knows.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    fs::File,
    io::BufReader,
    path::PathBuf,
};

use anyhow::Context;
use proofgate_checker::{Event, EventKind, Report, RoundOutcome, read_history};
use proofgate_core::{Principal, Role};
use serde::Serialize;

use crate::cluster::Usage;

/// The checker's report, with figures per node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SimulationReport {
    /// The verdict and the measurements of each round.
    #[serde(flatten)]
    pub checks: Report,
    /// Whether the banks asked for their outcomes again at the end. Only a simulation knows it.
    pub is_rechecked: Option<bool>,
    /// The fault, recovery and scan events of the history.
    pub events: Vec<Event>,
    /// The nodes that exited by themselves, each with its exit status.
    pub node_exits: Vec<String>,
    /// By round, what each node used.
    pub node_usage: BTreeMap<u64, BTreeMap<Principal, Usage>>,
    /// By round, the CPU time per update.
    pub cpu_per_update: BTreeMap<u64, CpuPerUpdate>,
    /// The report of each task but the first, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tasks: BTreeMap<String, SimulationReport>,
}

/// The CPU time of a round, divided by the number of its submissions.
#[derive(Clone, Debug, Serialize)]
pub struct CpuPerUpdate {
    /// All nodes.
    pub service_ms: f64,
    /// The coordinators, with their fallback verifiers.
    pub coordinator_ms: f64,
    /// The ingest nodes.
    pub ingest_ms: f64,
    /// The verifiers.
    pub verifier_ms: f64,
    /// The simulated banks and their links.
    pub bank_ms: f64,
    /// The time for which the nodes waited for a core.
    pub service_wait_ms: f64,
    /// The context switches of the nodes.
    pub service_switch_count: f64,
    /// Whether the nodes waited longer than they ran. The round's latencies then measure the machine.
    pub is_saturated: bool,
}

impl SimulationReport {
    /// Returns whether the run of every task is valid, and has kept every promise.
    pub fn is_success(&self) -> bool {
        self.checks.is_success() && self.tasks.values().all(Self::is_success)
    }

    pub(super) fn add_usage(
        &mut self,
        round: u64,
        node_usage: BTreeMap<Principal, Usage>,
        bank_cpu_s: f64,
    ) {
        let figures = self.checks.rounds.iter().find(|it| it.round == round);
        let update_count = figures.map_or(0, |it| {
            it.honest_in_aggregate + it.unanswered + it.refusals.values().sum::<usize>()
        }) as f64;
        let divide_total = |get_value: &dyn Fn(Role, &Usage) -> f64| {
            let values = node_usage.iter().map(|(node, it)| get_value(node.role, it));
            values.sum::<f64>() / update_count
        };
        let get_role_ms = |role| divide_total(&|own, it| f64::from(own == role) * it.cpu_s * 1e3);
        let service_ms = divide_total(&|_, usage| usage.cpu_s * 1e3);
        let service_wait_ms = divide_total(&|_, usage| usage.cpu_wait_s * 1e3);
        let cpu = CpuPerUpdate {
            service_ms,
            coordinator_ms: get_role_ms(Role::Coordinator),
            ingest_ms: get_role_ms(Role::Ingest),
            verifier_ms: get_role_ms(Role::Verifier),
            bank_ms: bank_cpu_s * 1e3 / update_count,
            service_wait_ms,
            service_switch_count: divide_total(&|_, usage| usage.context_switch_count as f64),
            is_saturated: service_wait_ms > service_ms,
        };
        (self.cpu_per_update).extend((update_count > 0.0).then_some((round, cpu)));
        self.node_usage.insert(round, node_usage);
    }

    /// Checks the history that consists of the files at `paths`. It is invalid if it lacks some of the banks.
    pub fn check_histories(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let events = read_histories(paths)?;
        let mut report = Self::check_events(&events);
        let last_round = report
            .checks
            .rounds
            .last()
            .filter(|round| round.outcome != RoundOutcome::Stalled)
            .map(|round| round.round);
        let (mut bank_count, mut banks) = (0, BTreeSet::new());
        for event in &events {
            match &event.kind {
                EventKind::Run(run) => bank_count = run.bank_count as usize,
                EventKind::ModelRead(read)
                    if last_round.is_none_or(|round| round == read.round) =>
                {
                    banks.extend([read.bank])
                }
                EventKind::Submission(submission) if last_round.is_none() => {
                    banks.extend([submission.bank])
                }
                _ => {}
            }
        }
        if banks.len() < bank_count {
            report.checks.invalidate(format!(
                "the histories follow {} of {bank_count} banks to the end of the run",
                banks.len()
            ));
        }
        Ok(report)
    }

    pub(super) fn check_events(events: &[Event]) -> Self {
        let is_listed = |event: &&Event| {
            matches!(
                event.kind,
                EventKind::Fault(_) | EventKind::Recovery(_) | EventKind::Scan(_)
            )
        };
        Self {
            checks: proofgate_checker::check(events),
            events: events.iter().filter(is_listed).cloned().collect(),
            ..Self::default()
        }
    }
}

pub(super) fn read_histories(paths: &[PathBuf]) -> anyhow::Result<Vec<Event>> {
    let mut events = Vec::new();
    for path in paths {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        events.extend(
            read_history(BufReader::new(file)).with_context(|| path.display().to_string())?,
        );
    }
    Ok(events)
}

impl fmt::Display for CpuPerUpdate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "CPU per update {:.1} ms (coordinators {:.1}, ingest {:.1}, verifiers {:.1}) in {:.0} context switches; banks {:.1} ms",
            self.service_ms,
            self.coordinator_ms,
            self.ingest_ms,
            self.verifier_ms,
            self.service_switch_count,
            self.bank_ms
        )?;
        if self.is_saturated {
            write!(
                formatter,
                "; too few cores for valid latencies: the nodes waited {:.1} ms per update for one",
                self.service_wait_ms
            )?;
        }
        Ok(())
    }
}

/// A summary, with two lines per round and one per problem.
impl fmt::Display for SimulationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_time =
            |time_s: Option<f64>| time_s.map_or("none".into(), |time_s| format!("{time_s:.3} s"));
        for round in &self.checks.rounds {
            writeln!(
                formatter,
                "round {}: {:?}; {} of {} honest banks and {} cheaters aggregated; refusals {:?}; {} unanswered; receipt p99 {}, max {}; published after {}; turnaround {}, of which {} after the last body",
                round.round,
                round.outcome,
                round.honest_in_aggregate,
                round.honest_on_time,
                round.cheaters_in_aggregate,
                round.refusals,
                round.unanswered,
                format_time(round.receipt_latency_s.p99),
                format_time(round.receipt_latency_s.max),
                format_time(round.deadline_to_publish_s),
                format_time(round.turnaround_s),
                format_time(round.close_to_model_s),
            )?;
            if let Some(cpu) = self.cpu_per_update.get(&round.round) {
                writeln!(formatter, "round {}: {cpu}", round.round)?;
            }
        }
        self.checks
            .invalid_reasons
            .iter()
            .try_for_each(|reason| writeln!(formatter, "invalid: {reason}"))?;
        for violation in &self.checks.violations {
            writeln!(
                formatter,
                "violation of {:?} in round {}: {}",
                violation.check, violation.round, violation.message
            )?;
        }
        let violation_count: usize = self.checks.violation_counts.values().sum();
        write!(
            formatter,
            "the run is {}, with {violation_count} violations",
            if self.checks.valid {
                "valid"
            } else {
                "invalid"
            }
        )?;
        (self.tasks.iter()).try_for_each(|(name, task)| write!(formatter, "\ntask {name}:\n{task}"))
    }
}
