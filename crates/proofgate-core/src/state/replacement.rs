//! Replaces the model after round 1: a rollback, or another model.
//!
//! The order waits for the round in progress. The next round then opens, even in a paused cluster, and ends
//! at once with a certificate that names the ordered model. It takes no update, and is signed like an abort.
//! Whether an order is due follows from the operators' chain and the certificates alone.

use std::sync::Arc;

use proofgate_model::{OptimizerState, TrainingSettings, WARM_UP_ROUND_COUNT, WorsenedMetric};

use super::{Operation, Order, Phase, PriorTraining, Round, cluster_state::ClusterState};
use crate::{AbortReason, Certificate, Endorsed, ModelState, Replacement, RoundResult, Signed};

/// Returns the replacement that the round after `certificates` carries out if it opens under `orders`, with
/// its model. Only the latest order counts, and it counts once.
pub fn find_due_replacement(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
) -> Option<(Replacement, ModelState)> {
    let ended_round = certificates.last().map_or(0, |last| last.statement.round);
    find_replacement_after(orders, certificates, ended_round)
}

/// Does the same as [`find_due_replacement`] for the round after `ended_round`. `certificates` may be an excerpt
/// that ends before that.
pub fn find_replacement_after(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    ended_round: u64,
) -> Option<(Replacement, ModelState)> {
    let mut indexed = orders.iter().enumerate();
    let latest =
        indexed.rfind(|(_, it)| matches!(it.statement.operation, Operation::ReplaceModel(_)));
    evaluate_replacement(latest?, ended_round, |round| {
        (certificates.iter().rev()).take_while(move |it| it.statement.round > round)
    })
}

/// Returns the replacement of the order at `order_index` if it is due after `ended_round`. `list_later` lists the
/// certificates after a round, in any order.
fn evaluate_replacement<'a, I: Iterator<Item = &'a Arc<Endorsed<Certificate>>>>(
    (order_index, order): (usize, &Arc<Signed<Order>>),
    ended_round: u64,
    list_later: impl FnOnce(u64) -> I,
) -> Option<(Replacement, ModelState)> {
    let Operation::ReplaceModel(change) = order.statement.operation else {
        return None;
    };
    if ended_round < change.ended_round {
        return None;
    }
    let (order_index, operator) = (order_index as u64, order.signer);
    let mut certified =
        list_later(change.ended_round).filter_map(|signed| signed.statement.get_replacement());
    let replacement = Replacement {
        operator,
        order_index,
        source_round: change.source_round,
        dimension: change.dimension,
    };
    (certified.all(|earlier| earlier.order_index < order_index))
        .then_some((replacement, change.state))
}

/// Returns the number of `round` among the rounds of its model, from 1. A loaded model starts again, and a
/// rollback continues the count of the round that it restores. So does a restore. `certificates` cover the earlier rounds.
///
/// From version 3 of the rules in `settings` on, earlier rounds count only if they were published. From version 4
/// on, a model that was loaded with an optimizer state has had its warm-up, which would discard that state.
pub fn derive_model_round(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
    settings: &TrainingSettings,
) -> u64 {
    let prior_count = match find_prior_training(orders, certificates, round) {
        Some(prior) => prior.round_count,
        None if settings.get_version() > 3 && has_loaded_state(orders, certificates, round) => {
            WARM_UP_ROUND_COUNT
        }
        None => 0,
    };
    count_own_rounds(certificates, round, settings).saturating_add(prior_count)
}

/// Returns whether the model from which `round` starts was loaded with an optimizer state that is not empty.
fn has_loaded_state(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
) -> bool {
    let replaced = (list_ancestors(certificates, round)
        .filter_map(Certificate::get_replaced_model))
    .find_map(|(it, state)| it.source_round.is_none().then_some(state));
    let find_initial = || {
        (orders.iter().rev()).find_map(|order| match order.statement.operation {
            Operation::LoadModel { state, .. } => Some(state),
            _ => None,
        })
    };
    let empty_length = OptimizerState::default().as_bytes().len() as u64;
    (replaced.or_else(find_initial)).is_some_and(|it| it.optimizer_state.length > empty_length)
}

/// Returns the training in another cluster of the model from which `round` starts.
pub(super) fn find_prior_training(
    orders: &[Arc<Signed<Order>>],
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
) -> Option<PriorTraining> {
    let prior = (orders.iter().rev()).find_map(|order| match order.statement.operation {
        Operation::ContinueTraining(prior) => Some(Some(prior)),
        Operation::LoadModel { .. } => Some(None),
        _ => None,
    })??;
    let mut replacements =
        list_ancestors(certificates, round).filter_map(Certificate::get_replacement);
    replacements
        .all(|it| it.source_round.is_some())
        .then_some(prior)
}

/// Does the same as [`derive_model_round`], for the rounds of this cluster alone.
fn count_own_rounds(
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
    settings: &TrainingSettings,
) -> u64 {
    if settings.get_version() > 2 {
        return 1 + list_model_publications(certificates, round).count() as u64;
    }
    let (mut model_round, mut last_round) = (1, round.saturating_sub(1));
    for certificate in certificates.iter().rev().map(|signed| &signed.statement) {
        if let Some(replacement) = certificate.get_replacement()
            && certificate.round <= last_round
        {
            model_round += last_round - certificate.round;
            last_round =
                (replacement.source_round.unwrap_or(0)).min(certificate.round.saturating_sub(1));
        }
    }
    model_round + last_round
}

/// Lists the published rounds that trained the model from which `round` starts, latest first. A
/// rollback continues at its source round.
pub(super) fn list_model_publications(
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
) -> impl Iterator<Item = &Certificate> {
    list_ancestors(certificates, round).filter(|it| it.get_publication().is_some())
}

/// Does the same as [`list_model_publications`], with the rounds that were aborted or replaced the model.
fn list_ancestors(
    certificates: &[Arc<Endorsed<Certificate>>],
    round: u64,
) -> impl Iterator<Item = &Certificate> {
    let mut last_round = round.saturating_sub(1);
    (certificates.iter().rev().map(|signed| &signed.statement)).filter(move |certificate| {
        let is_ancestor = certificate.round <= last_round;
        if let Some(replacement) = certificate.get_replacement().filter(|_| is_ancestor) {
            last_round = replacement.source_round.unwrap_or(0);
        }
        is_ancestor
    })
}

impl Certificate {
    /// Returns the same as [`find_due_replacement`] did for this round, if the certificate is valid.
    pub fn get_replaced_model(&self) -> Option<(Replacement, ModelState)> {
        Some((self.get_replacement()?, self.state))
    }

    /// Returns the model after this round with its dimension. `base_dimension` is that before the round.
    pub fn to_model(&self, base_dimension: u64) -> (ModelState, u64) {
        let replaced = self
            .get_replacement()
            .map(|replacement| replacement.dimension);
        (self.state, replaced.unwrap_or(base_dimension))
    }
}

impl ClusterState {
    /// Compares the latest metrics with those of the last 1,000 rounds that trained the current model.
    pub fn list_worsened_metrics(&self) -> impl Iterator<Item = WorsenedMetric<'_>> {
        self.settings.training.list_worsened_metrics(|| {
            let publications = list_model_publications(&self.certificates, u64::MAX);
            (publications.take(1_000)).filter_map(|it| Some((it.round, it.get_report()?)))
        })
    }

    /// Returns [`derive_model_round`] of the next round.
    pub(super) fn derive_next_model_round(&self) -> u64 {
        derive_model_round(
            self.operator_chain.get_orders(),
            &self.certificates,
            self.get_next_round_number(),
            &self.settings.training,
        )
    }

    /// Returns the replacement that is ordered and not yet certified, with its model.
    pub fn find_pending_replacement(&self) -> Option<(Replacement, ModelState)> {
        let index = self.operator_chain.index.last_replacement?;
        let order = self.operator_chain.get_orders().get(index)?;
        // Oldest first, the search ends at the certificate of the replacement, however many follow it.
        evaluate_replacement((index, order), self.certificates.len() as u64, |round| {
            self.certificates.iter().skip(round as usize)
        })
    }

    /// Lists the replacements in the certificates and in the round in progress, oldest first.
    pub(super) fn list_replacements(&self) -> impl DoubleEndedIterator<Item = Replacement> {
        let current = self.round.iter().flat_map(|round| &round.certificate);
        let certificates = self.certificates.iter().map(Arc::as_ref).chain(current);
        certificates.filter_map(|signed| signed.statement.get_replacement())
    }
}

impl Round {
    /// Ends this round, which has just opened, with `replacement`.
    pub(super) fn replace_model(&mut self, replacement: Replacement, state: ModelState) {
        let result = RoundResult::Aborted(AbortReason::ModelReplaced(replacement));
        let certificate = self.announcement.statement.to_certificate(state, result);
        (self.phase, self.certificate) = (Phase::Aborted, Some(Endorsed::new(certificate)));
    }
}
