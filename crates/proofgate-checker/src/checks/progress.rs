//! The promises that the service goes on while a majority works, and that no program fails by itself.

use crate::{
    Check, EventKind, FailureKind, Report,
    attempt::Attempt,
    history::{History, Round},
};

/// The body window grows by this much for each coordinate: at most 4 bytes, at 500,000 bytes/s.
const TRANSFER_PER_COORDINATE_S: f64 = 8e-6;

pub(super) fn check_progress_with_majority(history: &History, report: &mut Report) {
    let announced: Vec<_> = (history.rounds.values())
        .filter(|round| !round.announcements.is_empty())
        .collect();
    for (index, round) in announced.iter().enumerate() {
        let dimension = round.get_parameters().map_or(0, |it| it.dimension);
        let limit_s = history.run.tolerances.stall_s + dimension as f64 * TRANSFER_PER_COORDINATE_S;
        let mut check_interval = |start_s: f64, end_s: f64, awaited: &str| {
            let stall_s = history.availability.measure_longest_uptime(start_s, end_s);
            if stall_s > limit_s {
                let message = format!(
                    "a majority worked for {stall_s:.1} s without {awaited}; the limit is {limit_s:.1} s"
                );
                report.add_violation(Check::ProgressWithMajority, round.number, message);
            }
        };
        let certified_s = round.get_certified_time();
        let next_opening_s =
            (announced.get(index + 1)).map_or(history.end_s, |next| next.announcements[0].0);
        for pair in list_progress_times(round, certified_s.unwrap_or(next_opening_s)).windows(2) {
            check_interval(
                pair[0],
                pair[1],
                "an answer or a certificate after the deadline",
            );
        }
        if let Some(certified_s) = certified_s
            && index as u64 + 1 < history.run.round_count
        {
            check_interval(certified_s, next_opening_s, "opening the next round");
        }
    }
}

/// Lists the extended deadline, the first answers that follow it, and `end_s`, in order.
fn list_progress_times(round: &Round, end_s: f64) -> Vec<f64> {
    let start_s = round.deadline_s + round.extension_s;
    let mut times: Vec<_> = (round.iter_attempts())
        .filter_map(Attempt::get_answer_time)
        .chain([start_s, end_s])
        .filter(|time_s| (start_s..=end_s).contains(time_s))
        .collect();
    times.sort_by(f64::total_cmp);
    times
}

pub(super) fn check_failures(history: &History, report: &mut Report) {
    let mut round = 0;
    for event in &history.events {
        match &event.kind {
            EventKind::Announcement(announcement) => round = round.max(announcement.round),
            EventKind::Failure(failure) => {
                let check = match failure.kind {
                    FailureKind::NodeExit | FailureKind::ClientError => Check::NoProgramFailure,
                    _ if history.availability.has_outage(event.time_s, event.time_s) => continue,
                    FailureKind::Timeout => Check::ProgressWithMajority,
                };
                report.add_violation(check, round, failure.message.clone());
            }
            _ => {}
        }
    }
}
