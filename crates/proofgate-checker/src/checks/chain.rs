//! The promises about the sequence of models.

use std::collections::BTreeSet;

use crate::history::{History, Round};
use crate::{Check, EventKind, Report};

pub(super) fn check_one_hash_per_round(round: &Round, report: &mut Report) {
    let mut add_violation =
        |message| report.add_violation(Check::OneHashPerRound, round.number, message);
    if let Some(first) = round.get_parameters()
        && let Some((_, other)) = round
            .announcements
            .iter()
            .find(|(_, other)| other.parameters != *first)
    {
        add_violation(format!(
            "the round was announced with {first:?} and with {:?}",
            other.parameters
        ));
    }
    let certificates = round
        .certificates
        .iter()
        .map(|(_, certificate)| *certificate);
    let contents: BTreeSet<_> = (certificates.clone())
        .map(|certificate| {
            (
                &certificate.hash,
                &certificate.previous_hash,
                certificate.abort_reason.is_some(),
            )
        })
        .collect();
    if contents.len() > 1 {
        add_violation(format!(
            "the round has different certificates (hash, previous_hash, aborted): {contents:?}"
        ));
    }
    let aggregate_hashes: BTreeSet<_> = certificates
        .clone()
        .flat_map(|certificate| &certificate.aggregate_hash)
        .collect();
    if aggregate_hashes.len() > 1 {
        add_violation(format!(
            "the round has different aggregate hashes: {aggregate_hashes:?}"
        ));
    }
    let model_hashes: BTreeSet<_> = (certificates.map(|certificate| &certificate.model_hash))
        .chain(round.model_reads.iter().map(|(_, read)| &read.model_hash))
        .collect();
    if model_hashes.len() > 1 {
        add_violation(format!(
            "the round has different model hashes: {model_hashes:?}"
        ));
    }
}

pub(super) fn check_aborts_apply_nothing(round: &Round, report: &mut Report) {
    if let (Some(parameters), Some(certificate)) = (round.get_parameters(), round.get_certificate())
        && certificate.abort_reason.is_some()
        && certificate.model_hash != parameters.model_hash
    {
        let message = format!(
            "the abort changed the model hash from {} to {}",
            parameters.model_hash, certificate.model_hash
        );
        report.add_violation(Check::AbortsApplyNothing, round.number, message);
    }
}

pub(super) fn check_strict_order(history: &History, report: &mut Report) {
    let started: Vec<&Round> = history
        .rounds
        .values()
        .filter(|round| !round.announcements.is_empty() || !round.certificates.is_empty())
        .collect();
    for pair in started.windows(2) {
        check_succession(history, pair[0], pair[1], report);
    }
    let skew_s = history.run.tolerances.clock_skew_s;
    let mut known_rounds: Vec<(f64, u64)> = Vec::new();
    for event in &history.events {
        let round = match &event.kind {
            EventKind::Certificate(certificate) => certificate.round,
            EventKind::ModelRead(read) => read.round,
            EventKind::LatestRead(read) => {
                let known_count =
                    known_rounds.partition_point(|(time_s, _)| time_s + skew_s < read.started_s);
                if let Some((_, known)) = known_rounds[..known_count]
                    .last()
                    .filter(|(_, known)| *known > read.round)
                {
                    let message = format!(
                        "a read returned round {} as the latest after round {known} was seen",
                        read.round
                    );
                    report.add_violation(Check::StrictOrder, *known, message);
                }
                read.round
            }
            _ => continue,
        };
        if known_rounds.last().is_none_or(|(_, known)| *known < round) {
            known_rounds.push((event.time_s, round));
        }
    }
}

fn check_succession(history: &History, previous: &Round, round: &Round, report: &mut Report) {
    // The final outage can begin after a recorder has read an announcement and before it has read the previous certificate.
    if history.is_stalled()
        && previous.certificates.is_empty()
        && round.certificates.is_empty()
        && previous.number + 1 == round.number
    {
        return;
    }
    let mut add_violation =
        |message| report.add_violation(Check::StrictOrder, round.number, message);
    let Some(previous_certificate) = previous
        .get_certificate()
        .filter(|_| previous.number + 1 == round.number)
    else {
        return add_violation(format!(
            "the round started, but round {} has no certificate",
            round.number - 1
        ));
    };
    let expected = &previous_certificate.model_hash;
    if let Some(parameters) = round
        .get_parameters()
        .filter(|parameters| parameters.model_hash != *expected)
    {
        add_violation(format!(
            "the round starts from model {}, expected {expected}",
            parameters.model_hash
        ));
    }
    let expected = &previous_certificate.hash;
    if let Some(certificate) = round
        .get_certificate()
        .filter(|certificate| certificate.previous_hash != *expected)
    {
        add_violation(format!(
            "previous_hash is {}, expected {expected}",
            certificate.previous_hash
        ));
    }
    // A recorder may see two certificates in either order, but no round ends before the previous one has
    // received its accepted submissions.
    let last_sent_s = previous
        .find_accepted()
        .iter()
        .map(|attempt| attempt.sent_s)
        .reduce(f64::max);
    if let (Some(certified_s), Some(last_sent_s)) = (round.get_certified_time(), last_sent_s)
        && certified_s + history.run.tolerances.clock_skew_s < last_sent_s
    {
        add_violation(format!(
            "the round was certified while round {} still accepted submissions",
            previous.number
        ));
    }
}
