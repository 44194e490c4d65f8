//! The promises about receipts and refusals.

use std::collections::BTreeSet;

use crate::{
    AbortReason, Behavior, Check, Report, RoundOutcome,
    attempt::Attempt,
    history::{History, Round},
};

/// The number of different headers that a bank may send in a round.
const MAX_HEADER_COUNT: usize = 3;
/// A silent bank is awaited for the whole body window, which is at least this long.
const MIN_SILENCE_WAIT_S: f64 = 4.0;

pub(super) fn check_only_proven_updates(history: &History, round: &Round, report: &mut Report) {
    let certified_s = round.get_certified_time().unwrap_or(f64::INFINITY);
    for attempt in round.find_accepted() {
        let defect = if attempt.is_out_of_bounds {
            "its update exceeds the round's dimension or bounds"
        } else if !attempt.is_acceptable() {
            "its behavior must be refused"
        } else if attempt.sent_s > certified_s + history.run.tolerances.clock_skew_s {
            "it was sent after the round was certified"
        } else {
            continue;
        };
        report.add_violation(
            Check::OnlyProvenUpdates,
            round.number,
            format!("{attempt} was accepted, but {defect}"),
        );
    }
}

pub(super) fn check_receipts_survive(history: &History, round: &Round, report: &mut Report) {
    let is_published = round.get_outcome() == RoundOutcome::Published;
    let aggregated: BTreeSet<_> = round
        .find_aggregated()
        .iter()
        .map(|attempt| attempt.submission.bank)
        .collect();
    let mut receipt_count = 0;
    let mut add_violation =
        |message| report.add_violation(Check::ReceiptsSurvive, round.number, message);
    for attempt in round.iter_attempts() {
        let Some(&(receipt_s, _)) = attempt.receipts.first() else {
            continue;
        };
        receipt_count += 1;
        if is_published && !aggregated.contains(&attempt.submission.bank) {
            add_violation(format!(
                "{attempt} has a receipt, but is not among the participants"
            ));
        }
        for &(refusal_s, reason) in &attempt.refusals {
            if refusal_s >= receipt_s
                && !is_compatible_with_receipt(history, round, refusal_s, reason)
            {
                add_violation(format!(
                    "{attempt} has a receipt, but was then refused as {reason:?}"
                ));
            }
        }
    }
    let abort_reason = round.get_certificate().and_then(|it| it.abort_reason);
    if abort_reason == Some(AbortReason::DataLost) && receipt_count > 0 {
        add_violation(format!(
            "the round was aborted for lost data, which voids {receipt_count} receipts"
        ));
    }
    if let Some(count) = round
        .get_participant_count()
        .filter(|count| is_published && *count < receipt_count)
    {
        add_violation(format!(
            "the aggregate has {count} participants, but there are {receipt_count} receipts"
        ));
    }
}

pub(super) fn check_right_refusal_reason(history: &History, round: &Round, report: &mut Report) {
    for attempt in round.iter_attempts() {
        for &(refusal_s, reason) in &attempt.refusals {
            let is_receipted_later = attempt
                .receipts
                .first()
                .is_some_and(|receipt| receipt.0 > refusal_s);
            let defect = if is_receipted_later
                && !is_compatible_with_receipt(history, round, refusal_s, reason)
            {
                "then got a receipt"
            } else if !is_reason_true(history, round, attempt, refusal_s, reason) {
                "that reason does not apply"
            } else if reason == "body_missing"
                && is_silence_wait_cut_short(history, round, attempt, refusal_s)
            {
                "a silent bank must be awaited for longer after the deadline"
            } else {
                continue;
            };
            let message = format!("{attempt} was refused as {reason:?}, but {defect}");
            report.add_violation(Check::RightRefusalReason, round.number, message);
        }
    }
}

pub(super) fn check_one_acceptance_per_bank(round: &Round, report: &mut Report) {
    for (bank, attempts) in &round.banks {
        let count = attempts
            .iter()
            .filter(|attempt| attempt.has_receipt())
            .count();
        if count > 1 {
            let message = format!("bank {bank} has receipts for {count} different submissions");
            report.add_violation(Check::OneAcceptancePerBank, round.number, message);
        }
    }
}

fn is_silence_wait_cut_short(
    history: &History,
    round: &Round,
    attempt: &Attempt,
    refusal_s: f64,
) -> bool {
    attempt.submission.behavior == Behavior::AbandonUpload
        && refusal_s < round.deadline_s + MIN_SILENCE_WAIT_S - history.availability.uncertainty_s
}

/// Whether `reason` is a true statement about the whole round, which says nothing about an earlier receipt.
fn is_compatible_with_receipt(
    history: &History,
    round: &Round,
    refusal_s: f64,
    reason: &str,
) -> bool {
    match reason {
        // The history may end before the certificate is seen.
        "round_aborted" => round.get_outcome() != RoundOutcome::Published,
        "expired" => {
            // A recorder may see a certificate late, but the round that it ends has opened long before.
            let later = history
                .rounds
                .get(&(round.number + history.run.retained_rounds));
            later
                .and_then(|it| it.announcements.first())
                .is_some_and(|it| it.0 <= refusal_s)
        }
        _ => false,
    }
}

fn is_reason_true(
    history: &History,
    round: &Round,
    attempt: &Attempt,
    refusal_s: f64,
    reason: &str,
) -> bool {
    use Behavior::*;
    let behavior = attempt.submission.behavior;
    let attempts = &round.banks[&attempt.submission.bank];
    let mut others = attempts
        .iter()
        .filter(|other| other.submission.id != attempt.submission.id);
    let is_after_deadline = refusal_s >= round.deadline_s - history.availability.uncertainty_s;
    let can_miss_deadline =
        is_after_deadline && (!attempt.is_on_time || history.is_bank_isolated(round, attempt));
    match reason {
        _ if behavior == OtherInvalid => true,
        "late" => can_miss_deadline,
        "body_missing" => {
            can_miss_deadline
                || behavior == CommitOnly
                || (is_after_deadline && behavior == AbandonUpload)
        }
        "model_mismatch" => behavior == StaleModel,
        "replayed" => behavior == Replay,
        "update_mismatch" => behavior == SwappedUpdate,
        "mask_mismatch" => behavior == WrongMask,
        // Blaming the bank takes two holders of the subset key, and a fault may leave one.
        "unverifiable" => {
            behavior == WrongMask
                && history
                    .availability
                    .has_coordinator_fault(attempt.sent_s, refusal_s)
        }
        "malformed" => behavior == CorruptProof,
        "invalid_proof" => {
            attempt.is_out_of_bounds
                || matches!(
                    behavior,
                    OverNorm
                        | OverCoordinate
                        | StaleModel
                        | Replay
                        | StolenProof
                        | CorruptProof
                        | WrongBlinder
                )
        }
        "commitment_conflict" => behavior == SwappedUpdate || others.next().is_some(),
        "already_accepted" => others.any(|other| other.has_receipt() || other.is_unanswered()),
        "too_many_attempts" => attempts.len() > MAX_HEADER_COUNT,
        _ => is_compatible_with_receipt(history, round, refusal_s, reason),
    }
}
