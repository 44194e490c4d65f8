//! The latest poll of each bank whose body is missing, from which the wait for that bank follows.

use std::collections::HashMap;

use parking_lot::Mutex;
use proofgate_core::{
    SubmissionId,
    closing::BankPoll,
    state::{AttemptStatus, ClusterState},
};
use tokio::time::Instant;

/// The time of each bank's latest poll at this coordinator, and the latest round trip that it has reported.
#[derive(Default)]
pub(crate) struct BankPolls(Mutex<HashMap<SubmissionId, (Instant, Option<u32>)>>);

impl BankPolls {
    /// Records a request that came with the logged header `id`.
    pub fn record_poll(&self, id: SubmissionId, round_trip_ms: Option<u32>) {
        let mut polls = self.0.lock();
        let round_trip_ms = round_trip_ms.or_else(|| polls.get(&id)?.1);
        polls.insert(id, (Instant::now(), round_trip_ms));
    }

    /// Lists the polls for the bodies that have fewer than `copy_count` holders in `state`, and forgets the others.
    pub(super) fn list_polls(&self, state: &ClusterState, copy_count: usize) -> Vec<BankPoll> {
        let mut polls = self.0.lock();
        polls.retain(|&id, _| {
            let attempt =
                (state.list_tasks()).find_map(|task| task.round.as_ref()?.ledger.find_attempt(id));
            attempt.is_some_and(|it| {
                it.status == AttemptStatus::Pending && it.holders.len() < copy_count
            })
        });
        (polls.iter())
            .map(|(&submission, &(received_at, round_trip_ms))| BankPoll {
                submission,
                round_trip_ms,
                age_ms: received_at.elapsed().as_millis() as u32,
            })
            .collect()
    }
}
