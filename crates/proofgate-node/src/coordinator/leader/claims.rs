//! Has key holders check the mask claims of agreed verdicts, and logs the decisions.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    CoordinatorId, Signed, Statement,
    decision::{Agreement, ClaimChecks, ClaimRequest, ClaimTally, Decisions},
    state::{Round, RoundCommand},
};
use proofgate_transport::{Endpoint, Status};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};

use super::{Leader, RETRY_DELAY};
use crate::{
    coordinator::claim_checks::check_claims, failpoint, rpc::CheckMaskClaims, stage::trace_stage,
};

const CONCURRENT_BATCHES: usize = 8;
/// A batch has this many agreements or coordinates at most. It becomes one log entry and one signed Merkle root.
const MAX_BATCH: usize = 128;
const MAX_BATCH_COORDINATES: usize = 16 << 20;
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// Further holders are asked after this long, two round trips and twice the time of the leader's own
/// check, which is the largest and shows the load.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// The delay until the leader's own check has ended.
const INITIAL_HEDGE_DELAY: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) async fn decide_agreements(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<(u64, Agreement)>,
    ) -> Infallible {
        let mut batches = JoinSet::new();
        loop {
            while batches.try_join_next().is_some() {}
            if batches.len() >= CONCURRENT_BATCHES {
                batches.join_next().await;
            }
            let dimension = self
                .coordinator
                .applied
                .read()
                .model
                .map_or(1, |(_, dimension)| dimension as usize);
            let mut agreements = Vec::new();
            receiver
                .recv_many(
                    &mut agreements,
                    (MAX_BATCH_COORDINATES / dimension).clamp(1, MAX_BATCH),
                )
                .await;
            // Only the latest round can still be deciding.
            let number = agreements.last().map_or(0, |(number, _)| *number);
            let agreements = agreements
                .into_iter()
                .filter(|(round, _)| *round == number)
                .map(|(_, agreement)| agreement);
            batches.spawn(self.clone().decide_batch(number, agreements.collect()));
        }
    }

    /// Asks key holders in waves, and logs each decision as soon as a wave has settled it.
    async fn decide_batch(self: Arc<Self>, number: u64, agreements: Vec<Agreement>) {
        let (applied, monitor) = (&self.coordinator.applied, &self.coordinator.node.monitor);
        let registry = applied.read().registry.clone();
        let describe = |round: &Round| {
            (
                round.committee.clone(),
                round.announcement.statement.compute_digest(),
            )
        };
        let Some((committee, announcement)) = applied.inspect_round(number, describe) else {
            return;
        };
        let mut holders = self.order_callees(&committee.members.iter().collect::<Vec<_>>());
        holders.retain(|holder| !applied.read().roster.is_revoked(holder.principal));
        let order: Vec<_> = holders
            .iter()
            .map(|holder| CoordinatorId(holder.principal.id))
            .collect();
        let mut tally = ClaimTally::new(registry, committee, announcement, agreements);
        let (mut running, mut hedge_delay) = (FuturesUnordered::new(), INITIAL_HEDGE_DELAY);
        let round_trip = (self
            .coordinator
            .leader_connection
            .get_state()
            .view
            .get_timeouts())
        .round_trip;
        while !tally.is_empty() && applied.inspect_round(number, Round::is_deciding) == Some(true) {
            for (id, request) in tally.plan_requests(&order) {
                let holder = holders.iter().find(|holder| holder.principal == id.into());
                let answer = holder.map(|holder| self.ask_holder(holder, number, request));
                running.extend(answer.map(|answer| async move { (id, answer.await) }));
            }
            let (is_exhausted, start) = (running.is_empty(), Instant::now());
            while !tally.is_settled()
                && let Ok(Some((holder, answer))) =
                    timeout_at(start + hedge_delay, running.next()).await
            {
                if holder == self.coordinator.id {
                    hedge_delay = MIN_HEDGE_DELAY + 2 * (round_trip + start.elapsed());
                }
                if let Ok(Err(violation)) = answer.map(|signed| tally.record(holder, signed)) {
                    monitor.report_violation(proofgate_core::Principal::from(holder), &violation);
                }
            }
            if let Some((subset, [matching, refusing])) = tally.find_dispute() {
                let message = format!(
                    "in round {number}, {matching} finds a claim of subset {subset} to hold, and {refusing} does not"
                );
                monitor.raise_alarm("claim_disagreement", message);
            }
            match tally.take_decisions(is_exhausted) {
                Some(decisions) => self.log_decisions(number, decisions).await,
                None if is_exhausted => sleep(RETRY_DELAY).await,
                None => {}
            }
        }
    }

    async fn log_decisions(&self, number: u64, decisions: Decisions) {
        let coordinator = &self.coordinator;
        let submissions = [&decisions.submissions[..], &decisions.unverifiable].concat();
        let banks = || submissions.iter().map(|id| id.bank);
        trace_stage("checked", number, banks());
        failpoint::trigger("claims_checked");
        self.commit_persistently(number, RoundCommand::Decide(decisions))
            .await;
        trace_stage("decided", number, banks());
        failpoint::trigger("decisions_logged");
        coordinator.applied.inspect_round(number, |round| {
            self.verification.requeue_pending(round, &submissions);
            let mut attempts = submissions
                .iter()
                .filter_map(|&id| round.ledger.find_attempt(id));
            if let Some(attempt) = attempts.find(|attempt| {
                attempt.get_refusal() == Some(&proofgate_core::Refusal::Unverifiable)
            }) {
                let message = format!(
                    "no two sites could agree on the proof of bank {} in round {number}",
                    attempt.id.bank
                );
                coordinator
                    .node
                    .monitor
                    .raise_alarm("unverifiable_proof", message);
            }
        });
    }

    async fn ask_holder(
        &self,
        holder: &Endpoint,
        round: u64,
        request: ClaimRequest,
    ) -> Result<Signed<ClaimChecks>, Status> {
        let (coordinator, request) = (&self.coordinator, CheckMaskClaims { round, request });
        if holder.principal == coordinator.node.principal {
            return check_claims(coordinator, request).await;
        }
        coordinator
            .node
            .client
            .call(holder, request, CHECK_TIMEOUT)
            .await
    }
}
