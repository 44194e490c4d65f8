//! Whether the run tested what its workload lists. An invalid run is the recorder's fault, not the service's.

use std::collections::BTreeSet;

use crate::{
    Behavior, Check, EventKind, Report,
    attempt::Attempt,
    history::{History, Round},
};

pub(super) fn check_validity(history: &History, report: &mut Report) {
    let run = history.run;
    let mut fault_indexes = BTreeSet::new();
    let mut has_scan = false;
    for event in &history.events {
        match &event.kind {
            EventKind::Fault(fault) if !fault.nodes.is_empty() => {
                fault_indexes.insert(fault.index);
            }
            EventKind::Scan(scan) => has_scan |= scan.byte_count > 0,
            _ => {}
        }
    }
    if let Some(index) = (0..run.planned_fault_count).find(|index| !fault_indexes.contains(index)) {
        report.invalidate(format!("the fault with index {index} did not happen"));
    }
    if !has_scan {
        report.invalidate("no disk or log was scanned for plain updates".into());
    }
    let attempts = history.rounds.values().flat_map(Round::iter_attempts);
    let behaviors: BTreeSet<_> = attempts
        .map(|attempt| attempt.submission.behavior)
        .collect();
    for behavior in run
        .planned_behaviors
        .iter()
        .filter(|behavior| !behaviors.contains(behavior))
    {
        report.invalidate(format!("the behavior {behavior:?} did not happen"));
    }
    let certified_count = history
        .rounds
        .values()
        .filter(|round| !round.certificates.is_empty())
        .count();
    let has_service_failed = [Check::ProgressWithMajority, Check::NoProgramFailure]
        .iter()
        .any(|check| report.violation_counts.contains_key(check));
    if (certified_count as u64) < run.round_count && !history.is_stalled() && !has_service_failed {
        report.invalidate(format!(
            "{certified_count} rounds were certified, expected {}",
            run.round_count
        ));
    }
    for round in history.rounds.values() {
        if round.announcements.is_empty()
            && (!round.certificates.is_empty() || !round.find_accepted().is_empty())
        {
            report.invalidate(format!(
                "round {}: the announcement is not recorded",
                round.number
            ));
        }
        if round.certificates.is_empty() && !round.model_reads.is_empty() {
            report.invalidate(format!(
                "round {}: the model was read, but the certificate is not recorded",
                round.number
            ));
        }
        check_labels(round, report);
        check_schedule(history, round, report);
    }
}

/// Checks that each submission is what its behavior claims.
fn check_labels(round: &Round, report: &mut Report) {
    for attempt in round.iter_attempts() {
        let defect = match attempt.submission.behavior {
            Behavior::OverNorm | Behavior::OverCoordinate if !attempt.is_out_of_bounds => {
                "has no update beyond the bounds"
            }
            Behavior::Equivocate if round.banks[&attempt.submission.bank].len() < 2 => {
                "is the bank's only submission"
            }
            behavior if behavior.is_acceptable() && attempt.is_out_of_bounds => {
                "has an update beyond the bounds"
            }
            _ => continue,
        };
        report.invalidate(format!("round {}: {attempt} {defect}", round.number));
    }
}

fn check_schedule(history: &History, round: &Round, report: &mut Report) {
    let tolerances = &history.run.tolerances;
    let attempts: Vec<&Attempt> = (round.iter_attempts())
        .filter(|attempt| {
            attempt.submission.behavior != Behavior::Late && attempt.outages.is_empty()
        })
        // Without a recorded share of the service, an outage may have kept the bank from reading the announcement.
        .filter(|attempt| {
            attempt.submission.service_delay.is_some()
                || !(history.availability)
                    .has_outage(attempt.submission.scheduled_s, attempt.sent_s)
        })
        .collect();
    let limit_s = tolerances.schedule_delay_s;
    let delayed_count = attempts
        .iter()
        .filter(|attempt| {
            let wait_s = attempt.submission.service_delay.map_or(0.0, |it| it.wait_s);
            attempt.sent_s - wait_s - attempt.submission.scheduled_s > limit_s
        })
        .count();
    if delayed_count * 100 > attempts.len() {
        let (number, count) = (round.number, attempts.len());
        report.invalidate(format!("round {number}: {delayed_count} of {count} submissions started over {limit_s} s behind schedule"));
    }
    let cutoff_s = round.deadline_s - tolerances.transit_s - tolerances.clock_skew_s;
    for attempt in attempts
        .iter()
        .filter(|attempt| attempt.is_honest() && !attempt.is_on_time && !attempt.has_receipt())
    {
        let known_deadline_s =
            (attempt.submission.service_delay).map_or(round.deadline_s, |it| it.known_deadline_s);
        let scheduled_s =
            attempt.submission.scheduled_s - (known_deadline_s - round.deadline_s).max(0.0);
        if scheduled_s + attempt.get_link_transit_s() <= cutoff_s && !attempt.is_link_too_slow() {
            let delay_s = attempt.sent_s - attempt.submission.scheduled_s;
            report.invalidate(format!("round {}: {attempt} started {delay_s:.3} s behind schedule and missed the deadline", round.number));
        }
    }
}
