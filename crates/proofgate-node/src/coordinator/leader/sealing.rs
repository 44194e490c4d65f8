//! Collects the partial sums of a closed round, makes their total durable and seals the round.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    Principal, SubmissionId,
    state::{ClusterState, Phase, Round, RoundCommand},
};
use proofgate_proof::MaskedSum;
use proofgate_transport::{Endpoint, Status};
use tokio::time::{Instant, sleep};

use super::{Leader, RETRY_DELAY};
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    rpc::SumBodies,
    view::View,
};

/// A holder gets this long, plus the time to read all of its bodies again at `MIN_SUM_RATE` bytes per
/// second, plus the time that earlier attempts took. One that goes silent is given up on sooner.
const MIN_SUM_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_SUM_RATE: f64 = 50e6;
const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The members of each node's partial sum. Together they partition the accepted set.
type Assignment = BTreeMap<Principal, (Endpoint, Vec<SubmissionId>)>;

impl Leader {
    pub(super) async fn seal_rounds(self: Arc<Self>) -> Infallible {
        let coordinator = &self.coordinator;
        let mut audit_failures = coordinator.audit_failures.subscribe();
        // The latest round that this leader worked on, its recounts, and the failed audits until the last one ended.
        let (mut latest_round, mut recount, mut handled_failure_count) = (0, 0, 0);
        loop {
            let find_unsealed = |state: &ClusterState| {
                let round = state.round.as_ref()?;
                let (number, failures) = (round.get_number(), *coordinator.audit_failures.borrow());
                let needs_recount = round.phase == Phase::Sealed
                    && (failures.round, failures.masked_sum) == (number, round.masked_sum)
                    && (number != latest_round || failures.count > handled_failure_count);
                (round.is_ready_to_seal() || needs_recount).then_some((number, needs_recount))
            };
            let (number, needs_recount) = tokio::select! {
                unsealed = coordinator.applied.wait_for(find_unsealed) => unsealed,
                _ = audit_failures.changed() => continue,
            };
            if number != latest_round {
                recount = 0;
            }
            recount += usize::from(needs_recount);
            let (mut failed_nodes, start) = (BTreeSet::new(), Instant::now());
            while coordinator
                .applied
                .inspect_round(number, |round| round.certificate.is_none())
                == Some(true)
            {
                match self
                    .seal_round(number, recount, start.elapsed(), &mut failed_nodes)
                    .await
                {
                    Ok(()) => break,
                    Err(status) => tracing::warn!(
                        round = number,
                        cause = status.message(),
                        "cannot seal the round yet"
                    ),
                }
                sleep(RETRY_DELAY).await;
            }
            (latest_round, handled_failure_count) =
                (number, coordinator.count_audit_failures(number));
        }
    }

    async fn seal_round(
        &self,
        number: u64,
        recount: usize,
        elapsed: Duration,
        failed_nodes: &mut BTreeSet<Principal>,
    ) -> Result<(), Status> {
        failpoint::wait_while_armed("seal").await;
        let (coordinator, view) = (&self.coordinator, self.build_view());
        let planned = coordinator.applied.inspect_round(number, |round| {
            (
                round.to_context().parameters,
                assign_bodies(round, &view, recount, failed_nodes),
            )
        });
        let (parameters, assignment) = planned.ok_or_else(|| to_retry("the round has ended"))?;
        let assignment = assignment.inspect_err(|_| failed_nodes.clear())?;
        let participant_count = assignment
            .values()
            .map(|(_, submissions)| submissions.len() as u32)
            .sum();
        let requests = assignment.into_values().map(async |(holder, submissions)| {
            let byte_count = submissions.len() * parameters.get_masked_update_len();
            let timeout = MIN_SUM_TIMEOUT
                + Duration::from_secs_f64(byte_count as f64 / MIN_SUM_RATE)
                + elapsed;
            let request = SumBodies {
                round: number,
                submissions,
                is_recount: recount > 0,
            };
            (
                holder.principal,
                self.fetch_partial_sum(&holder, request, timeout).await,
            )
        });
        tracing::debug!(round = number, "collecting the partial sums");
        let mut responses: FuturesUnordered<_> = requests.collect();
        let mut total = MaskedSum::new(&parameters);
        while let Some((node, response)) = responses.next().await {
            let add_response = move || {
                total.merge(&MaskedSum::decode(&parameters, &response?).map_err(to_retry)?);
                Ok::<_, Status>(total)
            };
            total = run_blocking(add_response)
                .await
                .inspect_err(|_| _ = failed_nodes.insert(node))?;
        }
        tracing::debug!(round = number, "replicating the sum");
        let total = run_blocking(move || total.encode());
        let masked_sum = coordinator.replicate_blob(total.await.into()).await?;
        failpoint::trigger("sum_replicated");
        self.commit_persistently(
            number,
            RoundCommand::Seal {
                participant_count,
                masked_sum,
            },
        )
        .await;
        Ok(())
    }

    async fn fetch_partial_sum(
        &self,
        holder: &Endpoint,
        request: SumBodies,
        timeout: Duration,
    ) -> Result<Bytes, Status> {
        let goes_down = async {
            while self
                .build_view()
                .find_live_ingest(holder.principal)
                .is_some()
            {
                sleep(LIVENESS_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            response = self.coordinator.node.client.call(holder, request, timeout) => {
                response?.map_err(|missing| to_retry(format!("{holder} lacks {} bodies", missing.len())))
            }
            () = goes_down => Err(to_retry(format!("{holder} is down"))),
        }
    }
}

/// Assigns each accepted body to its first holder that is up and has not failed. Each recount avoids
/// another ingest role, so a node whose sums are always wrong is left out of one of them.
fn assign_bodies(
    round: &Round,
    view: &View,
    recount: usize,
    failed_nodes: &BTreeSet<Principal>,
) -> Result<Assignment, Status> {
    let suspect = recount
        .checked_sub(1)
        .and_then(|index| index.checked_rem(view.ingest.len()));
    let suspect = suspect.map(|index| view.ingest[index].endpoint.principal);
    let mut assignment = Assignment::new();
    for attempt in round.ledger.list_accepted(0) {
        let holder = view
            .list_live_holders(&attempt.holders)
            .filter(|holder| !failed_nodes.contains(&holder.endpoint.principal))
            .min_by_key(|holder| Some(holder.endpoint.principal) == suspect);
        let endpoint = &holder
            .ok_or_else(|| {
                to_retry(format!(
                    "no holder of the body of bank {} is up",
                    attempt.id.bank
                ))
            })?
            .endpoint;
        let (_, submissions) = assignment
            .entry(endpoint.principal)
            .or_insert_with(|| (endpoint.clone(), Vec::new()));
        submissions.push(attempt.id);
    }
    Ok(assignment)
}
