//! Formats one round with its banks, and the outcomes of one bank.

use std::time::{Duration, SystemTime};

use proofgate_core::{BankId, state::Phase, text::escape_text};
use proofgate_proto::status::{BankOutcome, RoundDelay, RoundDetail, RoundStatus};

use crate::report::format_report;

pub fn format_round_detail(RoundDetail { status, groups, .. }: &RoundDetail) -> String {
    let mut lines = vec![format!("round {}: {}", status.round, format_round(status))];
    for (name, unix_ms) in [
        ("opened", status.times.opened_unix_ms),
        ("closed", status.times.closed_unix_ms),
        ("ended", status.times.ended_unix_ms),
    ] {
        lines.extend(unix_ms.map(|unix_ms| format!("{name:<7} {}", format_time(unix_ms))));
    }
    lines.extend(
        status
            .delays
            .iter()
            .map(|delay| format!("waited  {}", format_delay(delay))),
    );
    lines.extend(status.model_hash.map(|hash| format!("model   {hash}")));
    let report = status.report.as_ref();
    lines.extend(
        report.map(|report| format!("report  {}", format_report(report, status.accepted_count))),
    );
    lines.push(format!("banks   {} on the roster", status.bank_count));
    lines.extend(groups.iter().map(|group| {
        format!(
            "  {:>5}  {}\n         banks {}",
            group.banks.count_banks(),
            format_outcome(&group.outcome, &group.detail),
            group.banks
        )
    }));
    lines.join("\n")
}

pub fn format_delay(RoundDelay { cause, duration_ms }: &RoundDelay) -> String {
    format!("{duration_ms} ms for {}", escape_text(cause))
}

pub fn format_bank_outcomes(bank: BankId, outcomes: &[BankOutcome]) -> String {
    let lines = outcomes.iter().map(|outcome| {
        let opened = (outcome.opened_unix_ms).map(|unix_ms| format!(" ({})", format_time(unix_ms)));
        format!(
            "bank {bank} in round {}{}: {}",
            outcome.round,
            opened.unwrap_or_default(),
            format_outcome(&outcome.outcome, &outcome.detail)
        )
    });
    Vec::from_iter(lines).join("\n")
}

/// Escapes control characters, since a detail can quote a node's text.
fn format_outcome(outcome: &str, detail: &str) -> String {
    escape_text(&format!("{outcome}: {detail}"))
}

/// Formats a coordinator's time, which may lie beyond the year 9999, the last of RFC 3339.
pub fn format_time(unix_ms: u64) -> String {
    const MAX_UNIX_MS: u64 = 253_402_300_799_000;
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_UNIX_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

pub(crate) fn format_phase(phase: Phase, remaining_ms: u64) -> String {
    match phase {
        Phase::Open => format!(
            "open for {}",
            humantime::format_duration(Duration::from_secs(remaining_ms.div_ceil(1_000)))
        ),
        _ => format!("{phase:?}").to_lowercase(),
    }
}

pub fn format_round(round: &RoundStatus) -> String {
    if let Some(replacement) = round.get_replacement() {
        return replacement.to_string();
    }
    let mut parts = vec![
        format_phase(round.phase, round.remaining_ms),
        match round.phase {
            Phase::Aborted if round.accepted_count > 0 => {
                format!("{} accepted and void", round.accepted_count)
            }
            _ => format!("{} accepted", round.accepted_count),
        },
    ];
    parts.extend((round.pending_count > 0).then(|| format!("{} pending", round.pending_count)));
    parts.extend(
        round
            .refusals
            .iter()
            .map(|(reason, count)| format!("{count} {reason}")),
    );
    parts
        .extend((round.extension_ms > 0).then(|| format!("extended by {} ms", round.extension_ms)));
    parts.extend((round.times.closing_ms).map(|closing_ms| format!("closed in {closing_ms} ms")));
    parts.extend(
        round
            .abort_reason
            .as_ref()
            .map(|reason| format!("because {reason}")),
    );
    parts.join(", ")
}
