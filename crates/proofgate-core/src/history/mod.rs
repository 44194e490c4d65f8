//! What a coordinator records about each round for operators, beyond the retention of the log.
//!
//! A record decides nothing, and is not replicated through the log. Its [`LedgerSummary`] follows from
//! the log. Times and refusals at admission are in no log entry, so each coordinator adds its own
//! [`Observation`], and copies those of the others.

mod bank_set;
mod ledger_summary;
mod observation;

use std::collections::{BTreeMap, BTreeSet};

pub use bank_set::BankSet;
pub use ledger_summary::{BankGroup, LedgerSummary};
pub use observation::{AdmissionRefusal, Observation, RoundTimes};
use serde::{Deserialize, Serialize};

use crate::{BankId, CoordinatorId, Principal};

/// The counts of a round at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalSample {
    /// The round time, which runs on after the deadline.
    pub elapsed_ms: u64,
    /// The accepted submissions.
    pub accepted_count: u32,
    /// The on-time submissions without a decision.
    pub pending_count: u32,
    /// The logged refusals.
    pub refused_count: u32,
}

/// One coordinator's record of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoundRecord {
    /// The outcome of every bank, once the round has ended.
    pub ledger: Option<LedgerSummary>,
    /// What each coordinator has observed.
    pub observations: BTreeMap<CoordinatorId, Observation>,
    /// How the counts grew, as this coordinator saw it.
    pub arrivals: Vec<ArrivalSample>,
}

impl RoundRecord {
    const MAX_SAMPLE_COUNT: usize = 256;

    /// Appends `sample` if a count has changed by `min_change` or more since the previous one.
    pub fn record_sample(&mut self, sample: ArrivalSample, min_change: u32) {
        let compute_change = |last: &ArrivalSample| {
            (last.accepted_count.abs_diff(sample.accepted_count))
                .max(last.pending_count.abs_diff(sample.pending_count))
                .max(last.refused_count.abs_diff(sample.refused_count))
        };
        let last = self.arrivals.last();
        if last.is_some_and(|last| compute_change(last) < min_change) {
            return;
        }
        let elapsed_ms = last
            .map_or(0, |last| last.elapsed_ms)
            .max(sample.elapsed_ms);
        if self.arrivals.len() == Self::MAX_SAMPLE_COUNT {
            self.arrivals = self.arrivals.iter().copied().step_by(2).collect();
        }
        self.arrivals.push(ArrivalSample {
            elapsed_ms,
            ..sample
        });
    }

    /// Returns the median of each time over the coordinators, so that one with a wrong clock, or one
    /// that applied an entry late, changes nothing. Of two middle values, the lower one counts.
    pub fn compute_times(&self) -> RoundTimes {
        let compute_median = |get_value: fn(&RoundTimes) -> Option<u64>| {
            let observations = self.observations.values();
            let mut values =
                Vec::from_iter(observations.filter_map(|observed| get_value(&observed.times)));
            values.sort_unstable();
            values.get(values.len().saturating_sub(1) / 2).copied()
        };
        RoundTimes {
            opened_unix_ms: compute_median(|times| times.opened_unix_ms),
            closed_unix_ms: compute_median(|times| times.closed_unix_ms),
            ended_unix_ms: compute_median(|times| times.ended_unix_ms),
            closing_ms: compute_median(|times| times.closing_ms),
        }
    }

    /// Adds the refusals at admission to the `logged` ones. A bank counts once for each reason.
    pub fn count_refusals(&self, logged: &BTreeMap<String, u32>) -> BTreeMap<String, u32> {
        let observations = self.observations.values();
        let refusals = BTreeSet::from_iter(observations.flat_map(|observed| &observed.refusals));
        let mut counts = logged.clone();
        for (_, refusal) in refusals {
            *counts.entry(refusal.get_reason().into()).or_default() += 1;
        }
        counts
    }

    /// Groups the banks by outcome. A refusal at admission is the outcome of a bank only if `ledger`
    /// has no header of it.
    pub fn group_banks(&self, ledger: &LedgerSummary) -> Vec<BankGroup> {
        let mut refusals = BTreeMap::<BankId, _>::new();
        for (&coordinator, observed) in &self.observations {
            for (&bank, &refusal) in &observed.refusals {
                let group = ledger.groups.iter().find(|one| one.banks.contains(bank));
                if group.is_none_or(BankGroup::is_absent) {
                    refusals.entry(bank).or_insert((refusal, coordinator));
                }
            }
        }
        let mut groups = ledger.groups.clone();
        for group in groups.iter_mut().filter(|group| group.is_absent()) {
            group.banks = (group.banks.list_banks())
                .filter(|bank| !refusals.contains_key(bank))
                .collect();
        }
        groups.retain(|group| group.banks.count_banks() > 0);
        groups.extend(BankGroup::from_outcomes(refusals.into_iter().map(
            |(bank, (refusal, coordinator))| {
                let detail = format!("{refusal}, according to {}", Principal::from(coordinator));
                (bank, refusal.get_reason(), detail.into())
            },
        )));
        groups
    }
}
