//! Answers an operator's questions from the applied state and the records.

use std::borrow::Cow;

use proofgate_core::{
    BankId, RoundResult,
    history::{BankGroup, LedgerSummary, RoundRecord},
    state::{ClusterState, Phase},
};
use proofgate_proto::status::{BankOutcome, RoundDelay, RoundDetail, RoundStatus};

use super::History;

/// The number of rounds in the history of one bank.
const BANK_ROUND_COUNT: usize = 48;

impl History {
    /// Describes round `number`, if it is retained or recorded.
    pub fn describe_round(&self, state: &ClusterState, number: u64) -> Option<RoundStatus> {
        let (store, empty_record) = (self.store.lock(), RoundRecord::default());
        let record = store.get(number).unwrap_or(&empty_record);
        let retained = state.get_round(number).ok();
        let certificate = match retained {
            Some(round) => round.certificate.as_ref(),
            None => Some(&**state.get_certificate(number)?),
        }
        .map(|certificate| &certificate.statement);
        let abort_reason = certificate.and_then(|certificate| match &certificate.result {
            RoundResult::Aborted(reason) => Some(reason.clone()),
            RoundResult::Published(_) => None,
        });
        let ledger = match &record.ledger {
            Some(ledger) => ledger,
            None => &LedgerSummary::from_counts(retained?),
        };
        let ended_phase = match abort_reason {
            Some(_) => Phase::Aborted,
            None => Phase::Published,
        };
        Some(RoundStatus {
            round: number,
            phase: retained.map_or(ended_phase, |round| round.phase),
            duration_ms: ledger.duration_ms,
            remaining_ms: (retained.filter(|round| round.is_deciding()))
                .map_or(0, |round| self.replica.applied.get_remaining_ms(round)),
            extension_ms: ledger.extension_ms,
            pending_count: retained.map_or(0, |round| round.ledger.get_pending_count()),
            accepted_count: ledger.accepted_count,
            folded_count: retained.map_or(0, |round| round.get_folded_count()),
            refusals: record.count_refusals(&ledger.refusals),
            model_hash: certificate.map(|certificate| certificate.state.model.hash),
            abort_reason,
            report: certificate.and_then(|certificate| certificate.get_report().cloned()),
            bank_count: ledger.bank_count,
            times: record.compute_times(),
            delays: Vec::from_iter(record.select_delays(self.get_id()).iter().map(|delay| {
                RoundDelay {
                    cause: delay.wait.to_string(),
                    duration_ms: delay.duration_ms,
                }
            })),
        })
    }

    /// Describes the known rounds, newest first, without their histograms and with their longest delay.
    pub fn list_rounds(&self) -> Vec<RoundStatus> {
        let applied = &self.replica.applied;
        let latest_round = applied.read().get_next_round_number() - 1;
        let first_round = self.store.lock().get_first_round(latest_round);
        // Locking once per round keeps a long list from delaying log entries.
        let describe = |number| {
            let mut status = self.describe_round(&applied.read(), number)?;
            (status.report.iter_mut()).for_each(|report| report.norm_histogram.clear());
            status.delays.truncate(1);
            Some(status)
        };
        Vec::from_iter((first_round..=latest_round).rev().filter_map(describe))
    }

    /// Describes round `number` with the outcome of every bank.
    pub fn get_round_detail(&self, number: u64) -> Option<RoundDetail> {
        let state = self.replica.applied.read();
        let status = self.describe_round(&state, number)?;
        let record = self.store.lock().get(number).cloned().unwrap_or_default();
        let ledger = match &record.ledger {
            Some(ledger) => Cow::Borrowed(ledger),
            None => {
                let round = state.get_round(number).ok()?;
                Cow::Owned(LedgerSummary::from_round(round, &state.roster))
            }
        };
        drop(state);
        Some(RoundDetail {
            status,
            groups: record.group_banks(&ledger),
            arrivals: record.arrivals.clone(),
        })
    }

    /// Lists the outcomes of `bank` in `round` or, without one, in the latest rounds, newest first.
    pub fn list_bank_outcomes(&self, bank: BankId, round: Option<u64>) -> Vec<BankOutcome> {
        let latest_round = self.replica.applied.read().get_next_round_number() - 1;
        let rounds = round.map_or(1..=latest_round, |round| round..=round);
        let rounds = rounds.rev().take(BANK_ROUND_COUNT);
        Vec::from_iter(rounds.filter_map(|number| {
            let RoundDetail { status, groups, .. } = self.get_round_detail(number)?;
            let (outcome, detail) = BankGroup::find_outcome(&groups, bank);
            Some(BankOutcome {
                round: number,
                opened_unix_ms: status.times.opened_unix_ms,
                outcome: outcome.into(),
                detail: detail.into(),
            })
        }))
    }
}
