//! What a coordinator records about each round for operators, beyond the retention of the log.
//!
//! A record decides nothing, and is not replicated through the log. Its [`LedgerSummary`] follows from
//! the log. Times and refusals at admission are in no log entry, so each coordinator adds its own
//! [`Observation`], and copies those of the others.

mod bank_set;
mod delays;
mod ledger_summary;
mod observation;

use std::collections::{BTreeMap, BTreeSet};

pub use bank_set::BankSet;
pub use delays::{Delay, DelayCounter};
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

    /// Returns what held the round up, according to the coordinator whose time to close is the median. One
    /// that was paused takes its own silence for the leader's, and one that has restarted has no such time.
    /// Until the round has ended, the delays are those of `own`, or else the longest that another has observed.
    pub fn select_delays(&self, own: CoordinatorId) -> &[Delay] {
        let closing_ms = self.compute_times().closing_ms;
        let observations = (self.observations.iter())
            .filter(|(_, observed)| observed.times.closing_ms == closing_ms);
        let ranked = observations.filter_map(|(&id, observed)| {
            Some((
                (id == own, observed.delays.first()?.duration_ms),
                &observed.delays,
            ))
        });
        ranked
            .max_by_key(|&(rank, _)| rank)
            .map_or(&[], |(_, delays)| delays)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::closing::RoundWait;

    fn create_record(observations: impl IntoIterator<Item = Observation>) -> RoundRecord {
        RoundRecord {
            observations: (1..).map(CoordinatorId).zip(observations).collect(),
            ..RoundRecord::default()
        }
    }

    #[test]
    fn a_reported_refusal_counts_once_and_overrides_no_logged_outcome() {
        let outcomes = [(1, "included"), (2, "absent"), (3, "absent")];
        let ledger = LedgerSummary {
            groups: BankGroup::from_outcomes(
                (outcomes.into_iter()).map(|(id, outcome)| (BankId(id), outcome, "".into())),
            ),
            ..LedgerSummary::default()
        };
        let record = create_record([vec![2], vec![1, 2]].map(|ids| Observation {
            refusals: BTreeMap::from_iter(
                ids.iter().map(|&id| (BankId(id), AdmissionRefusal::Late)),
            ),
            ..Observation::default()
        }));
        let groups = record.group_banks(&ledger);
        assert_eq!(
            [1, 2, 3, 4].map(|id| BankGroup::find_outcome(&groups, BankId(id)).0),
            ["included", "late", "absent", "not_enrolled"]
        );
        assert_eq!(
            record.count_refusals(&ledger.refusals),
            [("late".into(), 2)].into()
        );
    }

    #[test]
    fn one_wrong_clock_moves_no_time_outside_those_of_the_others() {
        for (wrong_ms, expected) in [(Some(0), 100), (Some(u64::MAX), 101), (None, 101)] {
            let times = [wrong_ms, Some(100), Some(101), Some(102)];
            let record = create_record(times.map(|ended_unix_ms| Observation {
                times: RoundTimes {
                    ended_unix_ms,
                    ..RoundTimes::default()
                },
                ..Observation::default()
            }));
            assert_eq!(record.compute_times().ended_unix_ms, Some(expected));
        }
    }

    #[test]
    fn the_delays_are_neither_a_paused_nor_a_restarted_coordinator_s() {
        let observe = |closing_ms, wait: Option<RoundWait>| Observation {
            times: RoundTimes {
                closing_ms,
                ..RoundTimes::default()
            },
            delays: Vec::from_iter(wait.map(|wait| Delay {
                wait,
                duration_ms: 6_000,
            })),
            ..Observation::default()
        };
        let paused = observe(Some(6_050), Some(RoundWait::Leader));
        let running = [90, 91, 92].map(|closing_ms| observe(Some(closing_ms), None));
        let record = create_record([paused].into_iter().chain(running));
        (1..=4).for_each(|id| assert_eq!(record.select_delays(CoordinatorId(id)), []));

        let restarted = observe(None, Some(RoundWait::SilentBank { bank: BankId(1) }));
        let survivor = observe(Some(9_000), Some(RoundWait::Leader));
        let record = create_record([restarted.clone(), restarted, survivor.clone()]);
        (1..=3).for_each(|id| assert_eq!(record.select_delays(CoordinatorId(id)), survivor.delays));
    }

    #[test]
    fn summaries_agree_across_a_revocation_and_merged_details_but_not_on_another_outcome() {
        let summarize = |outcomes: &[(u32, &'static str, &'static str)]| LedgerSummary {
            groups: BankGroup::from_outcomes(
                (outcomes.iter())
                    .map(|&(id, outcome, detail)| (BankId(id), outcome, detail.into())),
            ),
            ..LedgerSummary::default()
        };
        let refused = [
            (1, "invalid_proof", "first"),
            (2, "invalid_proof", "second"),
        ];
        let before = summarize(&[refused[0], refused[1], (3, "absent", ""), (4, "absent", "")]);
        let after = summarize(&[refused[0], refused[1], (4, "absent", "")]);
        assert_eq!(before.find_agreement(&after).as_ref(), Some(&after));
        assert_eq!(after.find_agreement(&before).as_ref(), Some(&after));

        let mut merged = after.clone();
        merged.merge_details();
        assert_eq!(merged.groups[1].banks, BankSet(vec![(1, 2)]));
        assert_eq!(before.find_agreement(&merged), Some(merged));
        let other = summarize(&[refused[0], (2, "included", ""), (4, "absent", "")]);
        assert_eq!(after.find_agreement(&other), None);
    }

    #[test]
    fn the_samples_of_a_round_are_bounded_and_keep_both_ends() {
        let mut record = RoundRecord::default();
        for accepted_count in 0..=10_000 {
            let sample = ArrivalSample {
                accepted_count,
                ..ArrivalSample::default()
            };
            record.record_sample(sample, 10);
        }
        let counts = Vec::from_iter(record.arrivals.iter().map(|sample| sample.accepted_count));
        assert!(counts.len() <= RoundRecord::MAX_SAMPLE_COUNT);
        assert_eq!((counts[0], counts[counts.len() - 1]), (0, 10_000));
    }
}
