//! Finds out from a published model which of the unanswered submissions it contains.

use rayon::prelude::*;

use super::aggregate::{add_values, assign_weights};
use crate::{Model, RoundParameters, Run, attempt::Attempt, history::Round};

/// The search regenerates at most this many coordinates.
const MAX_SEARCH_COORDINATES: usize = 1 << 30;

/// Tries every outcome of the undecided submissions on `model`, and marks those of the one that gives the certified
/// hash. If there are too many, it changes nothing.
pub(super) fn infer_acceptances(
    run: &Run,
    round: &mut Round,
    parameters: &RoundParameters,
    model: &Model,
) {
    let undecided = round.list_undecided();
    let coordinate_count = round.banks.len() * parameters.dimension;
    let outcome_count = (undecided.iter()).fold(1_usize, |count, attempts| {
        count.saturating_mul(attempts.len() + 1)
    });
    if outcome_count.saturating_mul(coordinate_count) > MAX_SEARCH_COORDINATES {
        return;
    }
    let select_attempts = |mut outcome_index: usize| {
        let mut selected = Vec::new();
        for attempts in &undecided {
            selected.extend(attempts.get(outcome_index % (attempts.len() + 1)).copied());
            outcome_index /= attempts.len() + 1;
        }
        selected
    };
    let is_certified = |selected: &Vec<&Attempt>| {
        let receipted = round.iter_attempts().filter(|it| it.has_receipt());
        let accepted: Vec<_> = receipted.chain(selected.iter().copied()).collect();
        round.get_certificate().is_some_and(|certificate| {
            list_model_hashes(run, parameters, model, &accepted)
                .is_some_and(|it| it.contains(&certificate.model_hash))
        })
    };
    let selected = (0..outcome_count)
        .into_par_iter()
        .map(select_attempts)
        .find_first(is_certified);
    let submissions: Vec<_> = selected
        .into_iter()
        .flatten()
        .map(|it| it.submission)
        .collect();
    for attempt in round.banks.values_mut().flatten() {
        attempt.is_inferred = submissions.contains(&attempt.submission);
    }
    round.is_search_complete = true;
}

/// Lists the hashes of the models that may follow from `accepted`. Returns `None` if it is empty or an update is not recorded.
fn list_model_hashes(
    run: &Run,
    parameters: &RoundParameters,
    model: &Model,
    accepted: &[&Attempt],
) -> Option<Vec<String>> {
    let weights = assign_weights(run, parameters, accepted);
    let (mut sum, mut total_weight) = (Vec::new(), 0);
    for attempt in accepted {
        let weight = weights[&attempt.submission.bank];
        add_values(
            &mut sum,
            &attempt.submission.update.as_ref()?.get_values().ok()?,
            weight,
        );
        total_weight += weight as usize;
    }
    (total_weight > 0).then(|| {
        let successors = model.list_successors(parameters, &sum, (total_weight, accepted.len()));
        successors.map(|next| next.compute_hash()).collect()
    })
}
