//! The stages of a submission, which `benches/service/measure.py --stages` reads from the logs.

use proofgate_core::{BankId, RoundId};

/// Logs, at the level `trace`, that the submissions of `banks` have completed `stage`.
pub(crate) fn trace_stage(stage: &str, round: RoundId, banks: impl IntoIterator<Item = BankId>) {
    if tracing::enabled!(tracing::Level::TRACE) {
        let banks: Vec<_> = banks.into_iter().map(|bank| bank.0).collect();
        tracing::trace!(stage, round = round.number, task = %round.task, ?banks);
    }
}
