//! The measurements of a round.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Behavior, Latency, RoundReport, attempt::Attempt, history::Round};

pub(crate) fn measure_round(round: &Round, bank_count: usize) -> RoundReport {
    let aggregated = round.find_aggregated();
    let mut refusals = BTreeMap::new();
    for (_, reason) in round
        .iter_attempts()
        .filter_map(|attempt| attempt.refusals.first())
    {
        *refusals.entry(reason.to_string()).or_default() += 1;
    }
    let latencies = sort_times(round.iter_attempts().filter_map(measure_latency));
    let get_latency = |percent| get_percentile(&latencies, latencies.len(), percent);

    let silent_banks: BTreeSet<_> = round
        .iter_attempts()
        .filter(|attempt| {
            attempt.submission.behavior == Behavior::AbandonUpload
                || (attempt.outages.iter()).any(|(end_s, _)| *end_s > round.deadline_s)
        })
        .map(|attempt| attempt.submission.bank)
        .collect();
    // The reads are sorted by time, so in reverse order each bank's first read is inserted last.
    let first_reads: BTreeMap<_, _> = round
        .model_reads
        .iter()
        .rev()
        .filter(|(_, read)| !silent_banks.contains(&read.bank))
        .map(|(time_s, read)| (read.bank, *time_s))
        .collect();
    let turnarounds = sort_times(first_reads.values().map(|time_s| time_s - round.deadline_s));
    let reader_count = bank_count.saturating_sub(silent_banks.len());
    let turnaround_s = get_percentile(&turnarounds, reader_count, 99);

    let receipt_times = sort_times(
        round
            .iter_attempts()
            .filter_map(|attempt| Some(attempt.receipts.first()?.0)),
    );
    let receipts_per_second = (receipt_times.iter().enumerate()).map(|(index, start_s)| {
        receipt_times[index..].partition_point(|time_s| *time_s < start_s + 1.0)
    });

    let is_honest_on_time =
        |attempt: &Attempt| attempt.is_honest() && (attempt.is_on_time || attempt.has_receipt());
    RoundReport {
        round: round.number,
        outcome: round.get_outcome(),
        model_hash: round
            .get_certificate()
            .map(|certificate| certificate.model_hash.clone()),
        honest_on_time: round
            .banks
            .values()
            .filter(|attempts| attempts.iter().any(is_honest_on_time))
            .count(),
        honest_too_slow: round
            .iter_attempts()
            .filter(|attempt| {
                attempt.is_honest() && attempt.is_link_too_slow() && !attempt.has_receipt()
            })
            .count(),
        advised_submissions: round
            .iter_attempts()
            .filter(|attempt| attempt.submission.advice.is_some())
            .count(),
        bank_outages: round
            .iter_attempts()
            .map(|attempt| attempt.outages.len())
            .sum(),
        honest_in_aggregate: aggregated
            .iter()
            .filter(|attempt| attempt.is_honest())
            .count(),
        cheaters_in_aggregate: aggregated
            .iter()
            .filter(|attempt| !attempt.is_acceptable())
            .count(),
        refusals,
        unanswered: round
            .iter_attempts()
            .filter(|attempt| attempt.is_unanswered())
            .count(),
        receipt_latency_s: Latency {
            p50: get_latency(50),
            p99: get_latency(99),
            max: get_latency(100),
        },
        extension_s: round.extension_s,
        deadline_to_publish_s: (round.get_certified_time())
            .map(|time_s| time_s - round.deadline_s)
            .filter(|delay_s| delay_s.is_finite()),
        turnaround_s,
        close_to_model_s: turnaround_s.map(|time_s| time_s - measure_body_wait(round)),
        accepted_per_s_peak: receipts_per_second.max().unwrap_or(0) as f64,
        service_cpu_s: round
            .resources
            .iter()
            .fold(0.0, |sum, resources| sum + resources.service_cpu_s),
        service_peak_rss_bytes: round
            .resources
            .iter()
            .map(|resources| resources.service_peak_rss_bytes)
            .max()
            .unwrap_or(0),
        bank_bytes_sent: round.traffic.iter().map(|traffic| traffic.sent_bytes).sum(),
        bank_bytes_received: round
            .traffic
            .iter()
            .map(|traffic| traffic.received_bytes)
            .sum(),
    }
}

/// Returns the time from the scheduled deadline to the last awaited byte, or to the expiry of the missing bodies.
fn measure_body_wait(round: &Round) -> f64 {
    // A body that is sent again after its answer, or that is refused as late or missing, holds up nothing.
    let is_awaited = |time_s: f64, attempt: &Attempt| {
        attempt
            .get_answer_time()
            .is_some_and(|answer_s| time_s < answer_s)
            && (attempt.refusals.iter())
                .all(|(_, reason)| !["late", "body_missing"].contains(reason))
    };
    let byte_times = round.body_bytes.iter().filter_map(|&(time_s, bytes)| {
        let mut attempts = round.banks.get(&bytes.bank)?.iter();
        attempts
            .any(|attempt| is_awaited(time_s, attempt))
            .then_some(time_s)
    });
    let certified_s = round.get_certified_time().unwrap_or(f64::INFINITY);
    let times = byte_times
        .chain(round.expiry_s)
        .filter(|time_s| *time_s < certified_s);
    times.fold(round.deadline_s, f64::max) - round.deadline_s
}

/// Returns `None` for behaviors that have no scheduled send time or do not wait for an answer.
fn measure_latency(attempt: &Attempt) -> Option<f64> {
    let answer_s = match attempt.submission.behavior {
        Behavior::Late
        | Behavior::CommitOnly
        | Behavior::AbandonUpload
        | Behavior::TrickleUpload => return None,
        _ if attempt.is_link_too_slow() && !attempt.has_receipt() => return None,
        _ if !attempt.outages.is_empty() && !attempt.is_on_time => return None,
        _ if attempt.is_honest() => attempt.receipts.first().map(|receipt| receipt.0),
        _ => attempt.get_answer_time(),
    };
    Some(answer_s.unwrap_or(f64::INFINITY) - attempt.submission.scheduled_s)
}

fn sort_times(times: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut times: Vec<f64> = times.collect();
    times.sort_by(f64::total_cmp);
    times
}

/// The nearest-rank percentile of `sample_count` samples, of which those missing from `sorted_times` are infinite.
pub fn get_percentile(sorted_times: &[f64], sample_count: usize, percent: usize) -> Option<f64> {
    let index = (sample_count * percent).div_ceil(100).checked_sub(1)?;
    sorted_times
        .get(index)
        .copied()
        .filter(|time_s| time_s.is_finite())
}
