//! The promises about answers, inclusion and aborts.

use std::collections::BTreeSet;

use crate::{
    AbortReason, Check, Report, RoundOutcome,
    attempt::Attempt,
    history::{History, Round},
};

pub(super) fn check_every_submission_answered(
    history: &History,
    round: &Round,
    report: &mut Report,
) {
    // Only a final outage excuses a missing answer, and only if the bank had no time to get it before.
    let has_time_for = |attempt: &Attempt| {
        round.get_certified_time().is_some_and(|certified_s| {
            let start_s = certified_s.max(attempt.sent_s);
            history
                .availability
                .measure_longest_uptime(start_s, history.end_s)
                > history.run.tolerances.recovery_s
        })
    };
    let mut add_violation =
        |message| report.add_violation(Check::EverySubmissionAnswered, round.number, message);
    for attempt in round.iter_attempts().filter(|attempt| {
        attempt.is_unanswered() && (!history.is_stalled() || has_time_for(attempt))
    }) {
        add_violation(format!("{attempt} has no answer"));
    }
    if !history.is_stalled()
        && round.certificates.is_empty()
        && round.iter_attempts().any(|attempt| attempt.is_on_time)
    {
        add_violation(
            "the round has submissions and no certificate, although a majority is up".into(),
        );
    }
}

pub(super) fn check_honest_banks_included(history: &History, round: &Round, report: &mut Report) {
    // `check_aborts_justified` covers aborted rounds, and `check_every_submission_answered` covers stalled ones.
    if round.get_outcome() != RoundOutcome::Published {
        return;
    }
    let aggregated: BTreeSet<_> = round
        .find_aggregated()
        .iter()
        .map(|attempt| attempt.submission.bank)
        .collect();
    for (_, attempts) in round
        .banks
        .iter()
        .filter(|(bank, _)| !aggregated.contains(bank))
    {
        if let Some(attempt) = find_entitled_attempt(history, round, attempts) {
            let reason = attempt.refusals.first().map(|refusal| refusal.1);
            let margin_s = round.deadline_s - attempt.sent_s;
            let conditions = describe_conditions(attempt, round.deadline_s);
            let message = format!(
                "{attempt} was sent {margin_s:.3} s before the deadline{conditions} and is not in the aggregate; refusal: {reason:?}"
            );
            report.add_violation(Check::HonestBanksIncluded, round.number, message);
        }
    }
}

/// Describes the advice that the bank followed, its outages and its delay, with times relative to `deadline_s`.
fn describe_conditions(attempt: &Attempt, deadline_s: f64) -> String {
    let advice = attempt.submission.advice.map(|advice| {
        let training_end_s = advice.training_deadline_s - deadline_s;
        format!(" (advised to train until {training_end_s:+.3} s)")
    });
    let outages = attempt.outages.iter().map(|(end_s, outage)| {
        let (start_s, end_s) = (outage.start_s - deadline_s, end_s - deadline_s);
        format!(" ({:?} from {start_s:+.3} s to {end_s:+.3} s)", outage.kind)
    });
    let delay_s = attempt.get_service_delay_s(deadline_s);
    let delay = (delay_s > 0.0).then(|| format!(" (delayed {delay_s:.3} s by the service)"));
    advice.into_iter().chain(outages).chain(delay).collect()
}

pub(super) fn check_aborts_justified(history: &History, round: &Round, report: &mut Report) {
    let (Some(parameters), Some(&(certified_s, certificate))) =
        (round.get_parameters(), round.certificates.first())
    else {
        return;
    };
    let minimum = parameters.min_participants;
    let message = match certificate.abort_reason {
        None => {
            let known_count = round
                .is_accepted_set_known()
                .then(|| round.find_accepted().len());
            (round.get_participant_count().or(known_count))
                .filter(|count| *count < minimum)
                .map(|count| format!("the round was published with {count} participants; min_participants is {minimum}"))
        }
        Some(AbortReason::TooFewParticipants) => {
            let is_participant = |attempts: &&Vec<Attempt>| {
                attempts.iter().any(Attempt::has_receipt)
                    || find_entitled_attempt(history, round, attempts).is_some()
            };
            let count = round.banks.values().filter(is_participant).count();
            (count >= minimum.max(1)).then(|| {
                format!("the round was aborted with {count} receipted or honest on-time banks; min_participants is {minimum}")
            })
        }
        Some(AbortReason::DataLost) => {
            let is_bank_absent = |attempt: &Attempt| {
                attempt.is_acceptable()
                    && (!attempt.submission.behavior.can_resend()
                        || attempt.is_link_too_slow()
                        || attempt
                            .outages
                            .iter()
                            .any(|(end_s, _)| *end_s > round.deadline_s)
                        || history.is_bank_isolated(round, attempt))
            };
            if !(history.availability).can_lose_data(round.announcements[0].0, certified_s) {
                Some("the round was aborted for lost data, but too few nodes were lost".into())
            } else if !round.iter_attempts().any(is_bank_absent) {
                Some(
                    "the round was aborted for lost data, but every bank could upload again".into(),
                )
            } else {
                None
            }
        }
        Some(AbortReason::Operator) => (round.abort_order_s)
            .is_none_or(|order_s| order_s > certified_s + history.run.tolerances.clock_skew_s)
            .then(|| {
                "the round was aborted in the name of an operator, but none had ordered it".into()
            }),
    };
    if let Some(message) = message {
        report.add_violation(Check::AbortsJustified, round.number, message);
    }
}

/// Finds the submission that entitles a bank to be in the aggregate. Only its first can, since that commitment wins.
fn find_entitled_attempt<'a, 'b>(
    history: &History,
    round: &Round,
    attempts: &'b [Attempt<'a>],
) -> Option<&'b Attempt<'a>> {
    attempts.first().filter(|attempt| {
        attempt.is_entitled() && attempt.is_on_time && !history.is_bank_isolated(round, attempt)
    })
}
