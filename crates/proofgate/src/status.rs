//! Shows the state of the cluster: all of it to an operator, and the round to a bank.

use std::fmt::Write;

use anyhow::{Context, ensure};
use clap::Args;
use proofgate_client::{Ledger, Operator};
use proofgate_core::{BankId, DEFAULT_TASK_NAME, Principal, Role, text::quote_text};
use proofgate_proto::{
    advice::list_advice,
    bank::{RoundInfo, TaskSummary},
    health::Health,
    status::ClusterStatus,
};
use serde_json::json;

use crate::{
    client_options::ClientOptions,
    history::{
        format_bank_outcomes, format_delay, format_phase, format_round, format_round_detail,
    },
    operator::tasks::describe_task,
    output::{print_json, print_line},
    query_report::print_ledger,
    report::{format_bounds, format_certified_report, format_report},
};

const MAX_PRINTED_ROUND_COUNT: usize = 6;

#[derive(Args)]
pub struct StatusOptions {
    /// Show this round, with the outcome of every bank. Only for operators
    #[arg(long)]
    round: Option<u64>,
    /// Show whether this bank was in the round, or in the latest rounds, and if not, why. Only for operators
    #[arg(long, value_name = "ID", value_parser = parse_bank)]
    bank: Option<BankId>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

/// Accepts `38` and `bank-38`.
fn parse_bank(text: &str) -> Result<BankId, std::num::ParseIntError> {
    text.strip_prefix("bank-")
        .unwrap_or(text)
        .parse()
        .map(BankId)
}

impl StatusOptions {
    pub async fn run(mut self) -> anyhow::Result<()> {
        self.client = self.client.apply_shared_default();
        let session = self.client.open_task_session().await?;
        let is_bank = session.get_identity().get_principal().role == Role::Bank;
        if is_bank && self.round.is_none() && self.bank.is_none() {
            let info = session.get_round().await?;
            let mut tasks = session.list_tasks().await?;
            self.print_round_info(&info, &tasks)?;
            if !self.json {
                print_ledger(&Ledger::new(&session), &self.client.load_config()?.queries)?;
            }
            tasks.retain(|task| !self.json && task.name != DEFAULT_TASK_NAME);
            return (tasks.iter())
                .try_for_each(|task| print_line(format_args!("task {}", describe_task(task))));
        }
        let operator = Operator::from_session(session)?;
        let describe_missing = || match self.round {
            Some(round) => format!(
                "there is no record of round {round}: it has not opened, or is older than the coordinators' history"
            ),
            None => "no round has opened".into(),
        };
        match (self.bank, self.round) {
            (Some(bank), round) => {
                let outcomes = operator.list_bank_outcomes(bank, round).await?;
                ensure!(!outcomes.is_empty(), describe_missing());
                self.print_answer(&outcomes, &format_bank_outcomes(bank, &outcomes))
            }
            (None, Some(round)) => {
                let detail = operator.get_round_detail(round).await?;
                let detail = detail.with_context(describe_missing)?;
                self.print_answer(&detail, &format_round_detail(&detail))
            }
            (None, None) => {
                let status = operator.get_status().await?;
                self.print_answer(&status, &format_cluster(&status)?)
            }
        }
    }

    fn print_answer(&self, answer: &impl serde::Serialize, text: &str) -> anyhow::Result<()> {
        match self.json {
            true => print_json(answer),
            false => print_line(text.trim_end()),
        }
    }

    fn print_round_info(&self, info: &RoundInfo, tasks: &[TaskSummary]) -> anyhow::Result<()> {
        let latest = info
            .latest_certificate
            .as_ref()
            .map(|certificate| &certificate.statement);
        if self.json {
            let current = info.current.as_ref().map(|current| {
                json!({
                    "announcement": current.announcement.statement,
                    "phase": current.phase,
                    "remaining_ms": current.remaining_ms,
                    "is_on_roster": current.is_on_roster,
                })
            });
            return print_json(
                &json!({"current": current, "latest_certificate": latest, "tasks": tasks}),
            );
        }
        let report = latest
            .and_then(format_certified_report)
            .map_or(String::new(), |line| format!("\n{line}"));
        let Some(current) = &info.current else {
            return print_line(format_args!(
                "no round is in progress; {} have ended{report}",
                latest.map_or(0, |latest| latest.round)
            ));
        };
        let announcement = &current.announcement.statement;
        print_line(format_args!(
            "round {}: {}\nmodel {}\nthis bank is {} the round's roster\nbounds: {}{report}",
            announcement.round,
            format_phase(current.phase, current.remaining_ms),
            announcement.base.model.hash,
            if current.is_on_roster { "on" } else { "not on" },
            format_bounds((&announcement.plan).into()),
        ))
    }
}

fn format_cluster(status: &ClusterStatus) -> Result<String, std::fmt::Error> {
    let mut text = String::new();
    writeln!(
        text,
        "cluster {:.16}, as coordinator-{} sees it in term {}",
        status.cluster_id, status.coordinator, status.term
    )?;
    if !status.is_ready {
        writeln!(
            text,
            "NOT READY: it has no contact with a majority, so this view may be stale"
        )?;
    }
    let health = Health::from_cluster(status);
    writeln!(
        text,
        "health  {}",
        format!("{:?}", health.level).to_lowercase()
    )?;
    for problem in &health.problems {
        writeln!(text, "        {problem}")?;
    }
    writeln!(
        text,
        "model   {}",
        status
            .model_hash
            .map_or("not loaded".into(), |hash| hash.to_string())
    )?;
    if let Some(hash) = status.ordered_model_hash {
        writeln!(
            text,
            "        {hash} replaces it when the current round has ended"
        )?;
    }
    writeln!(text, "banks   {}", status.bank_count)?;
    if let Some(weights) = &status.weights {
        writeln!(text, "weights {weights}")?;
    }
    if let Some(bounds) = status.bounds {
        writeln!(text, "bounds  {}", format_bounds(bounds))?;
    }
    for advice in list_advice(status) {
        writeln!(text, "advice  {advice}")?;
    }
    if let Some(newcomer) = status.newcomer {
        let condition = match newcomer.has_caught_up {
            true => "when the current round has ended",
            false => "once it runs and has caught up",
        };
        writeln!(
            text,
            "joining coordinator-{}, {condition}",
            newcomer.coordinator
        )?;
    }
    writeln!(
        text,
        "rounds  {}",
        match (status.leader_silence_ms, status.is_paused) {
            (Some(_), _) => "stalled",
            (None, true) if status.is_finished => "finished",
            (None, true) => "paused",
            (None, false) => "running",
        }
    )?;
    for round in status.rounds.iter().take(MAX_PRINTED_ROUND_COUNT) {
        writeln!(text, "  {:>5}  {}", round.round, format_round(round))?;
        if let Some(delay) = round.delays.first() {
            writeln!(text, "         waited {}", format_delay(delay))?;
        }
        if let Some(report) = &round.report {
            writeln!(
                text,
                "         {}",
                format_report(report, round.accepted_count)
            )?;
        }
    }
    for wait in &status.waits {
        writeln!(text, "waits   for {wait}")?;
    }
    writeln!(text, "nodes")?;
    for node in &status.nodes {
        let is_node = |&id| Principal::from(id) == node.node;
        let flags = [
            (node.is_up, "up"),
            (!node.is_up && !node.is_unknown, "DOWN"),
            (node.is_unknown, "unknown"),
            (status.voters.iter().any(is_node), "voter"),
            (status.leader.iter().any(is_node), "leader"),
            (node.is_drained, "drained"),
        ];
        let flags: Vec<_> = flags
            .into_iter()
            .filter_map(|(is_set, name)| is_set.then_some(name))
            .collect();
        let address = node
            .address
            .as_deref()
            .unwrap_or_default()
            .escape_debug()
            .to_string();
        writeln!(
            text,
            "  {:<16} {address:<28} {}",
            node.node,
            flags.join(", ")
        )?;
    }
    for alarm in &status.alarms {
        let task = (alarm.task.as_ref()).map_or(String::new(), |name| {
            format!(", task {}", name.escape_debug())
        });
        writeln!(
            text,
            "ALARM {} on {}{task}: {}, {} s ago",
            alarm.kind.escape_debug(),
            alarm.node,
            quote_text(&alarm.message),
            alarm.age_s
        )?;
    }
    Ok(text)
}
