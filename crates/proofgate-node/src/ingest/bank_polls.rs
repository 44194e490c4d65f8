//! The round trips that banks report with their headers, from which the wait for a silent bank follows.

use std::collections::HashMap;

use parking_lot::Mutex;
use proofgate_core::{
    SubmissionId,
    state::{AttemptStatus, ClusterState},
};

/// The milliseconds that each bank has reported to this coordinator, while its body is missing.
#[derive(Default)]
pub(crate) struct BankRoundTrips(Mutex<HashMap<SubmissionId, u32>>);

impl BankRoundTrips {
    /// Records the report that came with the logged header `id`.
    pub fn record_report(&self, id: SubmissionId, round_trip_ms: Option<u32>) {
        self.0.lock().extend(round_trip_ms.map(|ms| (id, ms)));
    }

    /// Lists the reports of the bodies that `state` lacks, and forgets the others.
    pub(super) fn list_reports(&self, state: &ClusterState) -> Vec<(SubmissionId, u32)> {
        let mut reports = self.0.lock();
        reports.retain(|&id, _| {
            let attempt = (state.round.as_ref()).and_then(|round| round.ledger.find_attempt(id));
            attempt.is_some_and(|it| it.status == AttemptStatus::Pending && it.holders.is_empty())
        });
        reports.iter().map(|(&id, &ms)| (id, ms)).collect()
    }
}
