//! Merges the statements from any files of a cluster: old, damaged, or those of a site that lies.
//!
//! Unlike an eviction, it trusts no source for anything, and its result never becomes the state of a node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use rayon::prelude::*;

use crate::{
    Announcement, Certificate, CommitteeChain, Consortium, Digest, Endorsed, Signed, Statement,
    state::{ClusterState, Operation, OperatorChain, Order, OrderedState, Transcript},
};

/// What verifies in a set of transcripts.
pub struct Salvage {
    /// What follows from the committees, the chain of certificates from round 1 on, and the chain of orders.
    pub state: ClusterState,
    /// The announcements of those rounds whose orders are in the chain.
    pub announcements: BTreeMap<u64, Arc<Endorsed<Announcement>>>,
    /// The certificates after a gap, oldest first. A majority has signed each.
    pub unlinked: Vec<Certificate>,
    /// What the other statements prove to be missing.
    pub gaps: Vec<Gap>,
}

/// Statements that have existed, and that a [`Salvage`] lacks.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Gap {
    #[error("rounds {first} to {last}: no directory has an intact certificate of round {first}")]
    MissingCertificate { first: u64, last: u64 },
    #[error(
        "rounds {first} to {last}: the directories hold conflicting certificates, each signed by a majority. Leave out the directories of the site that has lied"
    )]
    Fork { first: u64, last: u64 },
    #[error("rounds {first} to {last}: no directory has the orders that round {first} follows")]
    UnorderedRound { first: u64, last: u64 },
    #[error(
        "the orders after the first {0}: no directory has the next one, so the roster and the settings are out of date"
    )]
    MissingOrder(usize),
}

impl Salvage {
    /// Merges the statements of the task of `consortium`. Each list in `transcripts` may have gaps, invalid entries and
    /// those of other tasks, whose orders are sealed in the result.
    pub fn merge_transcripts(consortium: &Consortium, transcripts: &[Transcript]) -> Self {
        let changes = (transcripts
            .iter()
            .flat_map(|it| it.committee_changes.clone()))
        .chain(consortium.committee_changes.iter().cloned());
        let changes = changes.sorted_by_key(|change| change.statement.version);
        let committees = CommitteeChain::new(consortium).with_changes(changes.as_slice());
        let announcements = (transcripts.iter().flat_map(|it| &it.announcements))
            .filter(|signed| committees.verify_announcement(signed).is_ok());
        let mut merged = Transcript {
            committee_changes: committees.get_changes_after(0).to_vec(),
            announcements: announcements.cloned().collect(),
            ..Transcript::default()
        };
        let (chain, has_unlinked_order) =
            link_orders(consortium, &committees, transcripts, &merged);
        merged.orders = chain.list_public_orders();

        let by_round = verify_certificates(&committees, transcripts);
        let opened_round = merged
            .announcements
            .iter()
            .map(|it| it.statement.round)
            .max();
        let last = (by_round.keys().copied().max().unwrap_or(0))
            .max(opened_round.unwrap_or(0).saturating_sub(1))
            .max(chain.find_last_ended_round(consortium.get_task_id()));
        let first_ordered_round = consortium
            .get_charter()
            .map_or(u64::MAX, |it| it.first_round);
        let (mut gaps, mut previous) = (Vec::new(), Digest::default());
        for first in 1..=last {
            let copies = by_round.get(&first).map_or(&[][..], Vec::as_slice);
            let gap = match copies {
                [] => Gap::MissingCertificate { first, last },
                [signed] if signed.statement.previous_certificate == previous => {
                    let replacement = signed.statement.get_replacement();
                    let required_count = replacement
                        .map_or(u64::from(first >= first_ordered_round), |it| {
                            it.order_index + 1
                        });
                    if merged.orders.len() as u64 >= required_count {
                        previous = signed.statement.compute_digest();
                        merged.certificates.push(signed.clone());
                        continue;
                    }
                    Gap::UnorderedRound { first, last }
                }
                _ => Gap::Fork { first, last },
            };
            gaps.push(gap);
            break;
        }

        let state = ClusterState::restore_view(consortium, &[&merged]);
        let (ordered, unordered): (Vec<_>, Vec<_>) = merged.announcements.iter().partition(|it| {
            (it.statement.operator_chain).is_none_or(|head| state.operator_chain.has_head(head))
        });
        // An eviction may have dropped the orders of a round that it aborted.
        let last_ordered_round = ordered.iter().map(|it| it.statement.round).max();
        let lacks_named_order = unordered.iter().any(|it| {
            let certificate = state.get_certificate(it.statement.round);
            Some(it.statement.round) > last_ordered_round
                && certificate.is_none_or(|it| it.statement.get_publication().is_some())
        });
        if has_unlinked_order || lacks_named_order {
            gaps.push(Gap::MissingOrder(merged.orders.len()));
        }
        let announcements = (ordered.into_iter())
            .filter(|signed| state.is_certified_announcement(signed))
            .map(|signed| (signed.statement.round, signed.clone()));
        let unlinked = (by_round.range(state.certificates.len() as u64 + 1..))
            .filter(|_| !gaps.iter().any(|gap| matches!(gap, Gap::Fork { .. })))
            .filter_map(|(_, copies)| Some(copies.iter().exactly_one().ok()?.statement.clone()));
        Self {
            announcements: announcements.collect(),
            unlinked: unlinked.collect(),
            state,
            gaps,
        }
    }
}

/// Returns the different majority-signed certificates of each round that has any.
fn verify_certificates(
    committees: &CommitteeChain,
    transcripts: &[Transcript],
) -> BTreeMap<u64, Vec<Arc<Endorsed<Certificate>>>> {
    let by_round = (transcripts.iter().flat_map(|it| &it.certificates))
        .into_group_map_by(|signed| signed.statement.round);
    let verified = by_round.into_par_iter().filter_map(|(round, copies)| {
        let mut distinct = Vec::<Arc<Endorsed<_>>>::new();
        for copy in copies {
            if distinct.iter().all(|it| it.statement != copy.statement)
                && committees.verify_certificate(copy).is_ok()
            {
                distinct.push(copy.clone());
            }
        }
        (!distinct.is_empty()).then_some((round, distinct))
    });
    verified.collect()
}

/// Returns the best chain, and whether its next order is damaged or sealed, or a valid one follows one that no transcript has. `known` has the committees
/// and the announcements, which choose among forks.
fn link_orders(
    consortium: &Consortium,
    committees: &CommitteeChain,
    transcripts: &[Transcript],
    known: &Transcript,
) -> (OperatorChain, bool) {
    let count_valid = |orders: &[_]| {
        let mut valid_count = 0;
        _ = OrderedState::replay_each(consortium, committees, orders, |_| valid_count += 1);
        valid_count
    };
    let (chains, tails): (Vec<_>, Vec<_>) = (transcripts.iter())
        .map(|it| it.orders.split_at(count_valid(&it.orders)))
        .unzip();
    // An eviction has chosen among the forks before it, however many older directories hold another one.
    let count_evictions = |orders: &&[Arc<Signed<Order>>]| {
        let operations = orders.iter().map(|order| &order.statement.operation);
        operations
            .filter(|it| matches!(it, Operation::Evict(_)))
            .count()
    };
    let latest = chains.into_iter().max_set_by_key(count_evictions);
    let latest = Vec::from_iter(latest.into_iter().map(|orders| Transcript {
        orders: orders.to_vec(),
        ..Transcript::default()
    }));
    let state =
        ClusterState::restore_view(consortium, &Vec::from_iter(latest.iter().chain([known])));
    let (mut chain, loose) = (state.operator_chain, tails.concat());
    // A later order with the same predecessor has replaced one that was refused.
    while let Some(next) = loose.iter().rev().find(|&order| {
        order.statement.previous == chain.get_head() && {
            let extended = [chain.get_orders(), std::slice::from_ref(order)].concat();
            count_valid(&extended) == extended.len()
        }
    }) {
        chain.push(next.clone());
    }
    let held = transcripts.iter().flat_map(|it| &it.orders);
    let held = BTreeSet::from_iter(held.map(|order| order.statement.compute_digest()));
    let has_unlinked = loose.iter().any(|order| {
        let previous = order.statement.previous;
        let is_evidence = match chain.verify(order) {
            Ok(()) if !(order.statement.operation).is_sealed_for(consortium.get_task_id()) => {
                !held.contains(&previous) && !chain.has_head(previous)
            }
            _ => previous == chain.get_head(),
        };
        is_evidence && order.statement.cluster_id == consortium.cluster_id
    });
    (chain, has_unlinked)
}
