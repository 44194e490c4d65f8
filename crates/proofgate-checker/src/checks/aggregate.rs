//! Regenerates the updates, tests their bounds, and recomputes every aggregate and model.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use super::inference::infer_acceptances;
use crate::{
    Check, Model, Report, RoundOutcome, RoundParameters, Run,
    attempt::Attempt,
    hash_aggregate,
    history::{History, Round},
};

pub(super) fn recompute_models(history: &mut History, report: &mut Report) {
    let mut model: Option<Model> = None;
    let mut is_first_round = true;
    for round in history.rounds.values_mut() {
        let Some(parameters) = round.get_parameters() else {
            continue;
        };
        if std::mem::take(&mut is_first_round) {
            match Model::new(
                &history.run.initial_model,
                history.run.model_file_version,
                parameters.dimension,
            ) {
                Ok(initial_model) => model = Some(initial_model),
                Err(error) => return report.invalidate(format!("initial_model: {error}")),
            }
        }
        if let Some(model) = &model
            && round.get_outcome() == RoundOutcome::Published
            && !round.is_accepted_set_known()
        {
            infer_acceptances(history.run, round, parameters, model);
        }
        let weights = assign_weights(history.run, parameters, &round.find_accepted());
        let sum = sum_updates(round, parameters, &weights, report);
        // After a mismatch the model is unknown. Later rounds still have their aggregates checked.
        if let Some(hash) = model
            .as_ref()
            .map(Model::compute_hash)
            .filter(|hash| *hash != parameters.model_hash)
        {
            let message = format!(
                "the announced model hash is {}, expected {hash}",
                parameters.model_hash
            );
            report.add_violation(Check::ExactlyOnce, round.number, message);
            model = None;
        }
        match round.get_outcome() {
            RoundOutcome::Published => {
                check_exactly_once(round, parameters, &sum, &weights, &mut model, report)
            }
            RoundOutcome::Aborted => {}
            RoundOutcome::Stalled => model = None,
        }
    }
}

/// Returns the weight of the bank of each of `accepted`.
pub(super) fn assign_weights(
    run: &Run,
    parameters: &RoundParameters,
    accepted: &[&Attempt],
) -> BTreeMap<u32, u32> {
    let banks = BTreeSet::from_iter(accepted.iter().map(|attempt| attempt.submission.bank));
    match &run.sizes {
        Some(sizes) => sizes.assign_weights(&banks, parameters.min_participants),
        None => banks.into_iter().map(|bank| (bank, 1)).collect(),
    }
}

/// Marks the round's out-of-bounds updates, and returns the weighted sum of the accepted ones.
fn sum_updates(
    round: &mut Round,
    parameters: &RoundParameters,
    weights: &BTreeMap<u32, u32>,
    report: &mut Report,
) -> Vec<i64> {
    let accepted: BTreeSet<_> = round
        .find_accepted()
        .iter()
        .map(|attempt| (attempt.submission.bank, &attempt.submission.id))
        .collect();
    let mut attempts: Vec<&mut Attempt> = round.banks.values_mut().flatten().collect();
    let chunk_length = attempts.len().div_ceil(rayon::current_num_threads()).max(1);
    let sum_chunk = |chunk: &mut [&mut Attempt]| {
        let (mut sum, mut errors) = (Vec::new(), Vec::new());
        for attempt in chunk {
            let submission = attempt.submission;
            match submission.update.as_ref().map(|update| update.get_values()) {
                Some(Ok(values)) => {
                    attempt.is_out_of_bounds = values.len() != parameters.dimension
                        || !parameters.bounds.contains(&values);
                    if accepted.contains(&(submission.bank, &submission.id)) {
                        add_values(&mut sum, &values, weights[&submission.bank]);
                    }
                }
                Some(Err(error)) => errors.push(format!("{attempt}: {error}")),
                None if submission.behavior.is_acceptable() => {
                    errors.push(format!("{attempt} has no update"))
                }
                None => {}
            }
        }
        (sum, errors)
    };
    let partial_sums: Vec<_> = attempts
        .par_chunks_mut(chunk_length)
        .map(sum_chunk)
        .collect();
    let mut sum = Vec::new();
    for (partial_sum, errors) in partial_sums {
        add_values(&mut sum, &partial_sum, 1);
        for error in errors {
            report.invalidate(format!("round {}: {error}", round.number));
        }
    }
    sum
}

pub(super) fn add_values<T: Copy + Into<i64>>(sum: &mut Vec<i64>, values: &[T], weight: u32) {
    sum.resize(sum.len().max(values.len()), 0);
    for (total, value) in sum.iter_mut().zip(values) {
        *total += i64::from(weight) * (*value).into();
    }
}

fn check_exactly_once(
    round: &Round,
    parameters: &RoundParameters,
    sum: &[i64],
    weights: &BTreeMap<u32, u32>,
    model: &mut Option<Model>,
    report: &mut Report,
) {
    let accepted = round.find_accepted();
    let count = accepted.len();
    let mut mismatches = Vec::new();
    let accepted_banks: BTreeSet<_> = accepted
        .iter()
        .map(|attempt| attempt.submission.bank)
        .collect();
    let mut listed_banks = BTreeSet::new();
    for bank in round.get_participants().into_iter().flatten() {
        if !listed_banks.insert(bank) {
            report.add_violation(
                Check::ExactlyOnce,
                round.number,
                format!("the participants list bank {bank} twice"),
            );
        } else if !accepted_banks.contains(bank) {
            let message =
                format!("the participants list bank {bank}, which was refused or sent nothing");
            report.add_violation(Check::OnlyProvenUpdates, round.number, message);
        }
    }
    if let Some(stated_count) = round
        .get_participant_count()
        .filter(|stated_count| *stated_count != count)
    {
        mismatches.push(format!(
            "the aggregate has {stated_count} participants, expected {count}"
        ));
    }
    if let Some(published) = round
        .certificates
        .iter()
        .find_map(|(_, certificate)| certificate.aggregate_hash.as_ref())
    {
        let expected = hash_aggregate(sum);
        if *published != expected {
            mismatches.push(format!(
                "the aggregate hash is {published}, expected {expected} from {count} updates"
            ));
        }
    }
    if let Some(certificate) = round.get_certificate()
        && let Some(base) = model.take()
    {
        let get_weight = |attempt: &&Attempt| weights[&attempt.submission.bank] as usize;
        let total_weight = accepted.iter().map(get_weight).sum();
        let (published, mut hashes) = (&certificate.model_hash, Vec::new());
        *model =
            (base.list_successors(parameters, sum, (total_weight, accepted.len()))).find(|next| {
                hashes.push(next.compute_hash());
                hashes.contains(published)
            });
        if model.is_none() {
            mismatches.push(format!(
                "the model hash is {published}, expected {} from {count} updates",
                hashes.join(" or ")
            ));
        }
    }
    if round.is_accepted_set_known()
        && accepted
            .iter()
            .all(|attempt| attempt.submission.update.is_some())
    {
        for message in mismatches {
            report.add_violation(Check::ExactlyOnce, round.number, message);
        }
    } else if !mismatches.is_empty() {
        let number = round.number;
        report.invalidate(format!(
            "round {number}: the model cannot be recomputed, because answers or updates are missing"
        ));
    }
}
