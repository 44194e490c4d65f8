//! The sum of the accepted masked updates that are assigned to this node.
//!
//! It grows as updates are accepted, so that little is left to add after the deadline. It is soft
//! state with an exact member list: the leader names the members, and the difference is corrected.

use std::{collections::HashSet, convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use proofgate_core::SubmissionId;
use proofgate_dataplane::body::RoundBodies;
use proofgate_proof::MaskedSum;
use proofgate_transport::{Peer, Status};
use tokio::time::sleep;

use super::Ingest;
use crate::{
    failpoint,
    node::run_blocking,
    rpc::{ListAccepted, SumBodies},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct PartialSum {
    round: u64,
    members: HashSet<SubmissionId>,
    sum: MaskedSum,
}

impl PartialSum {
    fn new(bodies: &RoundBodies) -> Self {
        Self {
            round: bodies.context.round,
            members: HashSet::new(),
            sum: MaskedSum::new(&bodies.context.parameters),
        }
    }

    /// Adds the updates that are not members yet, and returns those that cannot be read.
    fn add_members(&mut self, bodies: &RoundBodies, ids: &[SubmissionId]) -> Vec<SubmissionId> {
        let mut missing = Vec::new();
        for &id in ids {
            if self.members.contains(&id) {
                continue;
            }
            if read_masked_update(bodies, id).is_some_and(|update| self.sum.add(&update).is_ok()) {
                self.members.insert(id);
            } else {
                missing.push(id);
            }
        }
        missing
    }

    /// Removes the members that are not in `ids`, or starts over if that is cheaper or necessary.
    fn retain_members(&mut self, bodies: &RoundBodies, ids: &[SubmissionId]) {
        let expected: HashSet<_> = ids.iter().collect();
        let surplus: Vec<_> = self
            .members
            .extract_if(|id| !expected.contains(id))
            .collect();
        let is_cheaper = surplus.len() <= self.members.len();
        let subtract = |id| {
            read_masked_update(bodies, id).is_some_and(|update| self.sum.subtract(&update).is_ok())
        };
        let is_corrected = is_cheaper && surplus.into_iter().all(subtract);
        if !is_corrected {
            *self = Self::new(bodies);
        }
    }
}

fn read_masked_update(bodies: &RoundBodies, id: SubmissionId) -> Option<Bytes> {
    bodies.read_masked_update(id, 0..bodies.context.parameters.get_masked_update_len())
}

impl Ingest {
    pub(super) async fn sum_accepted(self: Arc<Self>) -> Infallible {
        let (mut round, mut cursor) = (0, 0);
        loop {
            sleep(POLL_INTERVAL).await;
            let Some(context) = self.link.get_state().context.clone() else {
                continue;
            };
            if context.round != round {
                (round, cursor) = (context.round, 0);
            }
            let Ok(bodies) = self.open_round(round).await else {
                continue;
            };
            let Ok((next_cursor, ids)) = self
                .link
                .call_leader(ListAccepted { round, cursor }, POLL_TIMEOUT)
                .await
            else {
                continue;
            };
            cursor = next_cursor;
            if !ids.is_empty() {
                let missing = self
                    .update_sum(bodies, move |sum, bodies| sum.add_members(bodies, &ids))
                    .await;
                self.report_lost(round, &missing).await;
            }
        }
    }

    /// Runs `update` on the sum of the round of `bodies`. It completes even if the caller goes away.
    async fn update_sum<T: Send + 'static>(
        self: &Arc<Self>,
        bodies: Arc<RoundBodies>,
        update: impl FnOnce(&mut PartialSum, &RoundBodies) -> T + Send + 'static,
    ) -> T {
        let mut slot = self.partial_sum.clone().lock_owned().await;
        run_blocking(move || {
            slot.take_if(|sum| sum.round != bodies.context.round);
            update(
                slot.get_or_insert_with(|| PartialSum::new(&bodies)),
                &bodies,
            )
        })
        .await
    }
}

pub(super) async fn handle_sum(
    ingest: Arc<Ingest>,
    _: Peer,
    request: SumBodies,
) -> Result<Result<Bytes, Vec<SubmissionId>>, Status> {
    failpoint::wait_while_armed("sum_requested").await;
    let round = request.round;
    let bodies = ingest.open_round(round).await?;
    let update = move |sum: &mut PartialSum, bodies: &RoundBodies| {
        if request.is_recount {
            *sum = PartialSum::new(bodies);
        }
        sum.retain_members(bodies, &request.submissions);
        let missing = sum.add_members(bodies, &request.submissions);

        if missing.is_empty() {
            Ok(failpoint::flip_bit("wrong_sum", sum.sum.encode()).into())
        } else {
            Err(missing)
        }
    };
    let result = ingest.update_sum(bodies, update).await;
    if let Err(missing) = &result {
        ingest.report_lost(round, missing).await;
    }
    Ok(result)
}
