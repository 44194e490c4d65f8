//! Formats the bounds in force and the certified report of a round.

use std::{collections::BTreeMap, sync::Arc};

use proofgate_core::{Certificate, Digest, Endorsed};
use proofgate_model::RoundReport;
use proofgate_proto::status::{Bounds, ClusterStatus};

pub fn format_bounds(
    Bounds {
        l2_bound,
        coordinate_bound,
    }: Bounds,
) -> String {
    format!(
        "L2 norm {}, each coordinate {}",
        round_digits(l2_bound),
        round_digits(coordinate_bound)
    )
}

/// Returns the share of clipped banks, the median norm and the metrics, in one line.
pub fn format_report(report: &RoundReport, participant_count: u32) -> String {
    let norms = format_norms(report, participant_count);
    match format_metrics(report) {
        Some(metrics) => format!("{norms}; the model before the round: {metrics}"),
        None => norms,
    }
}

pub fn format_norms(report: &RoundReport, participant_count: u32) -> String {
    format!(
        "{} of {participant_count} clipped ({:.0}%) at L2 norm {}, median {}",
        report.clipped_count,
        100.0 * f64::from(report.clipped_count) / f64::from(participant_count),
        round_digits(report.l2_bound),
        round_digits(report.median_l2_norm),
    )
}

fn format_metrics(report: &RoundReport) -> Option<String> {
    let parts = Vec::from_iter(report.metrics.iter().map(|metric| {
        let mean = metric
            .mean
            .map_or("unknown".into(), |mean| round_digits(mean).to_string());
        format!(
            "{} {mean} ({} reported)",
            metric.name.escape_debug(),
            metric.reporter_count
        )
    }));
    (!parts.is_empty()).then(|| parts.join("; "))
}

/// Returns the metrics of each model, by its hash: those of the latest round that started from it.
/// `certificates` are consecutive.
pub fn format_evaluations(certificates: &[Arc<Endorsed<Certificate>>]) -> BTreeMap<Digest, String> {
    let evaluations = certificates.array_windows().filter_map(|[previous, next]| {
        let (round, metrics) = (
            next.statement.round,
            format_metrics(next.statement.get_report()?)?,
        );
        Some((
            previous.statement.state.model.hash,
            format!("evaluated in round {round}: {metrics}"),
        ))
    });
    evaluations.collect()
}

/// Returns the line of the report in `certificate`, if it has one.
pub fn format_certified_report(certificate: &Certificate) -> Option<String> {
    let line = format_report(
        certificate.get_report()?,
        certificate.get_publication()?.participant_count,
    );
    Some(format!("round {}: {line}", certificate.round))
}

/// Returns TOML comments with the bounds in force and the latest report.
pub fn format_comments(status: &ClusterStatus) -> String {
    let bounds = status
        .bounds
        .map(|bounds| format!("# Bounds in force: {}\n", format_bounds(bounds)));
    let report = status.rounds.iter().find_map(|round| {
        let line = format_report(round.report.as_ref()?, round.accepted_count);
        Some(format!("# Round {}: {line}\n", round.round))
    });
    bounds.into_iter().chain(report).collect()
}

/// Keeps 4 significant digits.
fn round_digits(value: f64) -> f64 {
    format!("{value:.3e}").parse().unwrap_or(value)
}
