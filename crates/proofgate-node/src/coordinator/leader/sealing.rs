//! Drives the [`FoldScheduler`] of each round: it runs the folds, and commits them, their acceptances and the seal.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use futures::{
    FutureExt, Stream, StreamExt,
    future::{OptionFuture, ready},
    stream::{self, AbortHandle, SelectAll, abortable},
};
use proofgate_core::{
    Body, Member, Principal,
    folding::{
        FoldAction, FoldEvent, FoldInputs, FoldOutcome, FoldPlan, FoldReply, FoldScheduler,
        FoldTally,
    },
    state::{ClusterState, Command, Round, RoundCommand},
    timeouts::{CALL_TIMEOUT, RETRY_DELAY},
};
use proofgate_proto::get_endpoint;
use proofgate_transport::Code;
use tokio::time::{Instant, sleep, sleep_until};

use super::Leader;
use crate::{
    coordinator::folds::MAX_JOB_COUNT,
    failpoint,
    rpc::ReadBody,
    sums::{ComputeFold, retry_once},
};

impl Leader {
    pub(super) async fn seal_rounds(self: Arc<Self>) -> Infallible {
        loop {
            let find_number = |state: &ClusterState| state.round.as_ref().map(Round::get_number);
            let number = self.coordinator.applied.wait_for(find_number).await;
            self.seal_round(number).await;
            self.failed_sources.lock().clear();
        }
    }

    /// Steps the scheduler until round `number` has ended.
    async fn seal_round(&self, number: u64) {
        let (applied, origin) = (&self.coordinator.applied, Instant::now());
        let mut audit_failures = self.coordinator.audit_failures.clone();
        let acceptances = &self.coordinator.applied.acceptances;
        let mut scheduler = FoldScheduler::default();
        let (mut events, mut event, mut handles) = (SelectAll::new(), None, BTreeMap::new());
        // The coordinators may still be at work on the fold of an earlier leader.
        let mut inherited = self.coordinator.folds.list_requests(number);
        let (mut nonces, mut cancelled_nonces) = (BTreeMap::new(), Vec::new());
        loop {
            let (health, failures) = (self.build_health(), *audit_failures.borrow_and_update());
            let registry = applied.read().registry.clone();
            let step = |round: &Round| {
                let is_current =
                    (failures.round, failures.masked_sum) == (number, round.masked_sum);
                let queue = acceptances.lock();
                if failpoint::is_enabled()
                    && queue.list_pending(round).count()
                        == round.ledger.get_pending_count() as usize
                {
                    failpoint::trigger("all_verified");
                }
                let inputs = FoldInputs {
                    health: &health,
                    registry: &registry,
                    queue: &queue,
                    audit_failure_count: is_current.then_some(failures.count),
                };
                let (now, mut actions) = (origin.elapsed(), Vec::new());
                for request in std::mem::take(&mut inherited) {
                    if let Some((id, plan)) =
                        scheduler.resume_fold(round, inputs, &request.plan, now)
                    {
                        nonces.insert(id, request.nonce);
                        actions.push(FoldAction::Start(id, plan));
                    } else if request.plan.count_participants() > round.count_checked() {
                        cancelled_nonces.push(request.nonce);
                    }
                }
                actions.extend(scheduler.step(round, inputs, event.take(), now));
                let body_length = Body::get_length(&round.to_context().parameters);
                for (holder, submission) in scheduler.take_probes(round, inputs, now) {
                    let request = ReadBody {
                        round: round.get_id(),
                        submission,
                        offset: body_length as u64 - 1,
                    };
                    let failure = self
                        .probe_holder(holder, request)
                        .into_stream()
                        .filter_map(ready);
                    events.push(failure.map(|it| (0, it)).boxed());
                }
                (actions, FoldScheduler::get_trigger(round, &queue))
            };
            let Some((actions, trigger)) = applied.inspect_round(number, step) else {
                return;
            };
            (self.failed_sources.lock()).clone_from(scheduler.get_unreadable_holders());
            let ended = handles.extract_if(.., |&id, _| !scheduler.is_running(id));
            for (id, (handle, nonce)) in ended {
                AbortHandle::abort(&handle);
                cancelled_nonces.extend((!scheduler.is_stored(id)).then_some(nonce));
            }
            cancelled_nonces.drain(..cancelled_nonces.len().saturating_sub(MAX_JOB_COUNT));
            for action in actions {
                events.push(match action {
                    FoldAction::Start(id, plan) => {
                        let nonce = nonces.remove(&id).unwrap_or_else(rand::random);
                        let nonces = (nonce, cancelled_nonces.clone());
                        let (outcomes, handle) = abortable(self.run_fold(number, nonces, plan));
                        handles.insert(id, (handle, nonce));
                        outcomes.map(move |it| (id, FoldEvent::Replied(it))).boxed()
                    }
                    FoldAction::Commit(id, commands) => {
                        let commit = self.commit_sum(number, commands);
                        commit.map(move |it| (id, it)).into_stream().boxed()
                    }
                });
            }
            let find_change = |state: &ClusterState| {
                let round = state.round.as_ref();
                let round = round.filter(|round| round.get_number() == number);
                let current = round.map(|it| FoldScheduler::get_trigger(it, &acceptances.lock()));
                (current.as_ref() != Some(&trigger)).then_some(())
            };
            let wake = (scheduler.get_wake_time()).map(|time| sleep_until(origin + time));
            tokio::select! {
                biased;
                Some(next) = events.next() => event = Some(next),
                () = applied.wait_for_ledger(find_change) => {}
                Some(()) = OptionFuture::from(wake) => {}
                _ = audit_failures.changed() => {}
                () = applied.acceptance_deferred.notified() => {}
            }
        }
    }

    /// Returns an event if `holder` does not answer `request`. One that lacks the body logs that loss itself.
    async fn probe_holder(&self, holder: Principal, request: ReadBody) -> Option<FoldEvent> {
        let (client, endpoint) = (
            &self.coordinator.node.sum_client,
            self.build_view().find_endpoint(holder)?,
        );
        let read = retry_once(|| client.call_bulk(&endpoint, request.clone(), CALL_TIMEOUT));
        let status = read.await.err().filter(|it| it.code() != Code::NotFound)?;
        tracing::warn!(%holder, cause = status.message(), "cannot read a body from its holder");
        Some(FoldEvent::ProbeFailed(holder))
    }

    async fn commit_sum(&self, number: u64, commands: Vec<RoundCommand>) -> FoldEvent {
        let mut submissions = Vec::new();
        for command in &commands {
            if let RoundCommand::Seal { .. } = command {
                failpoint::wait_while_armed("seal").await;
                failpoint::trigger("sum_replicated");
            } else if let RoundCommand::Accept { decisions, .. } = command {
                failpoint::wait_while_armed("accept").await;
                submissions.extend(&decisions.submissions);
            }
        }
        let commands = commands.into_iter().map(|it| Command::Round(number, it));
        let replica = &self.coordinator.replica;
        if replica.commit_as_leader(commands.collect()).await.is_err() {
            sleep(RETRY_DELAY).await;
            return FoldEvent::CommitFailed;
        }
        let requeue = |round: &Round| self.requeue_unverified(round, &submissions);
        self.coordinator.applied.inspect_round(number, requeue);
        FoldEvent::Committed
    }

    /// Asks every member for the fold of `plan`, and returns the outcomes of their replies.
    fn run_fold(
        &self,
        round: u64,
        (nonce, cancelled_nonces): (u64, Vec<u64>),
        plan: Arc<FoldPlan>,
    ) -> impl Stream<Item = FoldOutcome> + Send {
        let (applied, view, start) = (&self.coordinator.applied, self.build_view(), Instant::now());
        let nodes = plan.collect_nodes();
        let (body_count, node_count) = (plan.adders.len(), nodes.len());
        let request = ComputeFold {
            round: applied.get_round_id(round),
            nonce,
            min_log_index: applied.get_index(),
            plan,
            nodes: (nodes.into_iter())
                .filter_map(|node| Some(view.find_ingest(node)?.endpoint.clone()))
                .collect(),
            cancelled_nonces,
        };
        let committee = Arc::new(applied.read().committees.get_latest().clone());
        let replies = committee.members.iter().map(|member| {
            let (id, replies) = (member.id, self.poll_member(member, request.clone()));
            replies.map(move |reply| (id, reply)).boxed()
        });
        let replies = stream::select_all(replies);
        let mut tally = FoldTally::new(committee, view.registry);
        let outcomes = replies.filter_map(move |(id, reply)| ready(tally.record_reply(id, reply)));
        let outcomes = failpoint::wait_while_armed("fold").map(|()| outcomes);
        outcomes.flatten_stream().inspect(move |outcome| {
            let elapsed_ms = start.elapsed().as_millis();
            match outcome {
                FoldOutcome::Stored(_) => {
                    tracing::debug!(round, body_count, node_count, elapsed_ms, "folded")
                }
                _ => tracing::warn!(
                    round,
                    body_count,
                    elapsed_ms,
                    ?outcome,
                    "a fold is not stored"
                ),
            }
        })
    }

    /// Repeats `request` until `member` has stored the fold or failed. A call without a reply gives `None`.
    fn poll_member(
        &self,
        member: &Member,
        request: ComputeFold,
    ) -> impl Stream<Item = Option<FoldReply>> + Send + use<'_> {
        let (coordinator, endpoint) = (&self.coordinator, get_endpoint(member));
        let timeout = request.plan.hedge_delay + coordinator.replica.get_commit_timeout();
        stream::unfold(Some(false), move |has_failed| {
            let (endpoint, request) = (endpoint.clone(), request.clone());
            async move {
                if has_failed? {
                    sleep(RETRY_DELAY).await;
                }
                let reply = coordinator
                    .node
                    .client
                    .call(&endpoint, request, timeout)
                    .await
                    .ok();
                let is_open = matches!(reply, None | Some(FoldReply::Running { .. }));
                let has_failed = is_open.then_some(reply.is_none());
                Some((reply, has_failed))
            }
        })
    }
}
