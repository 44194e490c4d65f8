//! One function per promise.

mod aggregate;
mod answers;
mod chain;
mod inference;
mod liveness;
mod majority;
mod progress;
mod validity;

use crate::history::History;
use crate::metrics::measure_round;
use crate::{Check, Event, EventKind, Leak, Report};

/// Checks `events`, in any order, against every promise, and measures each round.
///
/// Regenerates every update on the rayon thread pool, so an asynchronous caller should use a blocking thread.
pub fn check(events: &[Event]) -> Report {
    let mut report = Report {
        valid: true,
        ..Report::default()
    };
    match History::new(events) {
        Ok(history) => check_history(history, &mut report),
        Err(error) => report.invalidate(error.to_string()),
    }
    report
}

fn check_history(mut history: History, report: &mut Report) {
    // This comes first because it marks the out-of-bounds updates for the other checks.
    aggregate::recompute_models(&mut history, report);
    for round in history.rounds.values() {
        answers::check_only_proven_updates(&history, round, report);
        answers::check_receipts_survive(&history, round, report);
        answers::check_right_refusal_reason(&history, round, report);
        answers::check_one_acceptance_per_bank(round, report);
        chain::check_one_hash_per_round(round, report);
        chain::check_aborts_apply_nothing(round, report);
        majority::check_majority_required(&history, round, report);
        liveness::check_every_submission_answered(&history, round, report);
        liveness::check_honest_banks_included(&history, round, report);
        liveness::check_aborts_justified(&history, round, report);
        if !round.banks.is_empty() || !round.certificates.is_empty() {
            report
                .rounds
                .push(measure_round(round, history.run.bank_count as usize));
        }
    }
    chain::check_strict_order(&history, report);
    progress::check_progress_with_majority(&history, report);
    progress::check_failures(&history, report);
    check_no_plain_update_stored(&history, report);
    validity::check_validity(&history, report);
}

fn check_no_plain_update_stored(history: &History, report: &mut Report) {
    for event in &history.events {
        let EventKind::Scan(scan) = &event.kind else {
            continue;
        };
        for Leak {
            round,
            bank,
            path,
            offset,
            encoding,
        } in &scan.leaks
        {
            // The aggregate of a round with a single participant is that participant's update.
            let aggregated = history
                .rounds
                .get(round)
                .map(|round| round.find_aggregated())
                .unwrap_or_default();
            if !matches!(aggregated[..], [attempt] if attempt.submission.bank == *bank) {
                let message = format!(
                    "{path:?} holds the update of bank {bank} as {encoding} at offset {offset}"
                );
                report.add_violation(Check::NoPlainUpdateStored, *round, message);
            }
        }
    }
}
