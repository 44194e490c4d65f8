//! Drives the [`FoldScheduler`] of each round: it runs the folds, and commits them, their acceptances and the seal.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use futures::{
    FutureExt, StreamExt,
    future::{Fuse, FusedFuture, OptionFuture},
    stream::FuturesUnordered,
};
use proofgate_core::{
    BlobRef,
    closing::{FoldAction, FoldError, FoldInputs, FoldPlan, FoldScheduler},
    state::{ClusterState, Command, Round, RoundCommand},
    timeouts::RETRY_DELAY,
};
use proofgate_proto::get_endpoint;
use tokio::time::{Instant, sleep, sleep_until};

use super::Leader;
use crate::{
    failpoint,
    sums::{FoldJob, StoreFold, select_error},
};

impl Leader {
    pub(super) async fn seal_rounds(self: Arc<Self>) -> Infallible {
        loop {
            let find_number = |state: &ClusterState| state.round.as_ref().map(Round::get_number);
            let number = self.coordinator.applied.wait_for(find_number).await;
            self.seal_round(number).await;
            self.pool.lock().unreadable_holders.clear();
        }
    }

    /// Steps the scheduler until round `number` has ended.
    async fn seal_round(&self, number: u64) {
        let (applied, origin) = (&self.coordinator.applied, Instant::now());
        let mut audit_failures = self.coordinator.audit_failures.clone();
        let acceptances = &self.coordinator.replica.acceptances;
        let mut scheduler = FoldScheduler::default();
        let classes = applied.read().derive_current_classes();
        let (mut running, mut result) = (Box::pin(Fuse::terminated()), None);
        let mut commit = Box::pin(Fuse::terminated());
        loop {
            let is_committing = !commit.is_terminated();
            let (health, failures) = (self.build_health(), *audit_failures.borrow_and_update());
            let registry = applied.read().registry.clone();
            let step = |round: &Round| {
                let is_current =
                    (failures.round, failures.masked_sum) == (number, round.masked_sum);
                let queue = acceptances.lock();
                if queue.list_pending(round).count() == round.ledger.get_pending_count() as usize {
                    failpoint::trigger("all_verified");
                }
                let inputs = FoldInputs {
                    health: &health,
                    registry: &registry,
                    queue: &queue,
                    classes: &classes,
                    audit_failure_count: is_current.then_some(failures.count),
                    is_committing,
                };
                let action = scheduler.step(round, inputs, result.take(), origin.elapsed());
                (action, FoldScheduler::get_trigger(round, &queue))
            };
            let Some((action, trigger)) = applied.inspect_round(number, step) else {
                return;
            };
            self.pool.lock().unreadable_holders = scheduler.list_unreadable_holders().collect();
            let find_change = |state: &ClusterState| {
                let round = state.round.as_ref();
                let round = round.filter(|round| round.get_number() == number);
                let current = round.map(|it| FoldScheduler::get_trigger(it, &acceptances.lock()));
                (current.as_ref() != Some(&trigger)).then_some(())
            };
            match action {
                FoldAction::Start(plan) => running.set(self.run_fold(number, plan).fuse()),
                FoldAction::Commit(command) => commit.set(self.commit_sum(number, command).fuse()),
                FoldAction::Wait(time) => tokio::select! {
                    ended = &mut running => result = Some(ended),
                    () = &mut commit => {}
                    () = applied.wait_for_ledger(find_change) => {}
                    Some(()) = OptionFuture::from(time.map(|time| sleep_until(origin + time))) => {}
                    _ = audit_failures.changed() => {}
                },
            }
        }
    }

    async fn commit_sum(&self, number: u64, command: RoundCommand) {
        if matches!(command, RoundCommand::Seal { .. }) {
            failpoint::wait_while_armed("seal").await;
            failpoint::trigger("sum_replicated");
        }
        let submissions = match &command {
            RoundCommand::Accept { decisions, .. } => {
                failpoint::wait_while_armed("accept").await;
                decisions.submissions.clone()
            }
            _ => Vec::new(),
        };
        let commands = vec![Command::Round(number, command)];
        let replica = &self.coordinator.replica;
        if replica.commit_as_leader(commands).await.is_err() {
            return sleep(RETRY_DELAY).await;
        }
        replica.acceptances.lock().remove_submissions(&submissions);
        let requeue = |round: &Round| self.requeue_unverified(round, &submissions);
        self.coordinator.applied.inspect_round(number, requeue);
    }

    async fn run_fold(&self, round: u64, plan: FoldPlan) -> Result<BlobRef, FoldError> {
        failpoint::wait_while_armed("fold").await;
        let body_count: usize = plan.shares.values().map(Vec::len).sum();
        let (holder_count, start) = (plan.shares.len(), Instant::now());
        let result = self.store_on_majority(round, plan).await;
        let elapsed_ms = start.elapsed().as_millis();
        match result {
            Ok(_) => tracing::debug!(round, body_count, holder_count, elapsed_ms, "folded"),
            Err(error) => tracing::warn!(round, body_count, elapsed_ms, ?error, "a fold failed"),
        }
        result
    }

    /// Returns the sum that a majority of the coordinators has computed from `plan` and stored.
    async fn store_on_majority(&self, round: u64, plan: FoldPlan) -> Result<BlobRef, FoldError> {
        let view = self.build_view();
        let shares = plan.shares.into_iter().map(|(node, submissions)| {
            let holder = view.find_ingest(node).ok_or(FoldError::Holder(node))?;
            Ok((holder.endpoint.clone(), submissions))
        });
        let request = StoreFold {
            base: plan.base,
            participant_count: plan.participant_count,
            is_direct: plan.is_direct,
            corrections: plan.weights.corrections,
            class_sums: plan.weights.class_sums,
            job: Arc::new(FoldJob {
                round: self.coordinator.applied.get_round_id(round),
                nonce: rand::random(),
                shares: shares.collect::<Result<_, _>>()?,
                weights: plan.weights.weights,
                timeout: plan.range_timeout,
            }),
        };
        let committee = self
            .coordinator
            .applied
            .read()
            .committees
            .get_latest()
            .clone();
        let members: Vec<_> = committee.members.iter().map(get_endpoint).collect();
        let client = &self.coordinator.node.client;
        let mut calls: FuturesUnordered<_> = (members.iter())
            .filter(|member| !view.is_abandoned(member.principal))
            .map(|member| client.call(member, request.clone(), plan.timeout))
            .collect();
        let (mut counts, mut errors) = (BTreeMap::new(), Vec::new());
        while let Some(response) = calls.next().await {
            match response {
                Ok(Ok(blob)) => *counts.entry(blob).or_insert(0) += 1,
                Ok(Err(error)) => errors.push(error),
                Err(status) => tracing::debug!(cause = status.message(), "no fold was stored"),
            }
            let best = counts.iter().max_by_key(|(_, count)| **count);
            match best {
                Some((&blob, &count)) if count >= committee.get_majority() => return Ok(blob),
                _ if best.map_or(0, |(_, count)| *count) + calls.len()
                    < committee.get_majority() =>
                {
                    break;
                }
                _ => {}
            }
        }
        Err(select_error(errors).unwrap_or(FoldError::NoMajority))
    }
}
