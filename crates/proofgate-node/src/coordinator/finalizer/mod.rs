//! Drives the [`Finalizer`] of each round: it runs the tasks that the machine lists, and reports their results.

mod participants;
mod result;
mod tasks;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
};

use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, OptionFuture, abortable},
    stream::FuturesUnordered,
};
pub(super) use participants::ParticipantWriter;
use proofgate_core::{
    BlobRef, CoordinatorId,
    finalization::{Finalizer, FinalizerAction, FinalizerInputs, SummedSet, Task, TaskEvent},
    state::{ClusterState, Round},
};
pub(super) use tasks::Components;
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};

use self::tasks::{Outputs, TaskRunner};

/// The failed audits of the latest round that had one on this coordinator.
#[derive(Clone, Copy, Default)]
pub(super) struct AuditFailures {
    pub round: u64,
    pub count: usize,
    /// The sum that failed last.
    pub masked_sum: Option<BlobRef>,
}

pub(super) struct FinalizerDriver {
    pub components: Components,
    /// The leader recounts the masked sum after each of its own failed audits.
    pub audit_failures: watch::Sender<AuditFailures>,
}

fn find_ending_round(state: &ClusterState) -> Option<&Round> {
    (state.round.as_ref()).filter(|round| Finalizer::is_needed(round))
}

fn find_round(state: &ClusterState, number: u64) -> Option<&Round> {
    find_ending_round(state).filter(|round| round.get_number() == number)
}

impl FinalizerDriver {
    pub async fn finalize_rounds(self) -> Infallible {
        loop {
            let create_runner = |state: &ClusterState| {
                find_ending_round(state)
                    .map(|round| TaskRunner::new(&self.components, state, round))
            };
            let applied = &self.components.replica.applied;
            let runner = applied.wait_for_ledger(create_runner).await;
            // Once the log has the certificate, a coordinator without the result downloads its blobs.
            self.finalize_round(&runner).await;
        }
    }

    /// Steps a finalizer until the round of `runner` no longer needs it.
    async fn finalize_round(&self, runner: &TaskRunner<'_>) {
        let Components {
            node,
            replica,
            leader_connection,
            mask_sums,
            distributor,
            ..
        } = &self.components;
        let (number, origin) = (runner.get_number(), Instant::now());
        let mut finalizer = Finalizer::new(CoordinatorId(node.principal.id));
        let mut sums = mask_sums.subscribe();
        let (progress_sender, mut progress) = mpsc::unbounded_channel();
        let (mut running, mut outputs) = (FuturesUnordered::new(), Outputs::default());
        let (mut handles, mut event) = (BTreeMap::<Task, AbortHandle>::new(), None);
        loop {
            let summed = (sums.borrow_and_update().as_ref()).map(|closed| SummedSet {
                seal: closed.sums.to_seal(),
                foreign_subsets: closed.sums.list_foreign_subsets(),
            });
            let view = &leader_connection.get_state().view;
            let down_members: BTreeSet<_> = (runner.committee.members.iter())
                .map(|member| member.id)
                .filter(|&id| view.find_live_ingest(id.into()).is_none())
                .collect();
            let inputs = FinalizerInputs {
                sums: summed.as_ref().filter(|summed| summed.seal.round == number),
                down_members: &down_members,
                timeouts: view.get_timeouts(),
            };
            let step = |round: &Round| {
                let actions = finalizer.step(round, inputs, event.take(), origin.elapsed());
                (actions, Finalizer::get_trigger(round))
            };
            let Some((actions, trigger)) = find_round(&replica.applied.read(), number).map(step)
            else {
                return;
            };
            for action in actions {
                match action {
                    FinalizerAction::Start(task) => {
                        let (own_task, sender) = (task.clone(), progress_sender.clone());
                        let report_bytes = move |count| _ = sender.send((own_task.clone(), count));
                        let work = runner.start_task(&task, &finalizer, &mut outputs, report_bytes);
                        let (own_task, started_at) = (task.clone(), Instant::now());
                        let (work, handle) = abortable(work.map(move |result| {
                            let (elapsed, is_ok) = (started_at.elapsed(), result.is_ok());
                            tracing::trace!(?elapsed, is_ok, task = ?own_task, "a task has ended");
                            (own_task, result)
                        }));
                        running.push(work);
                        handles.insert(task, handle);
                    }
                    FinalizerAction::Discard(task) => {
                        handles.remove(&task).inspect(AbortHandle::abort);
                        outputs.discard(&task);
                    }
                    FinalizerAction::ShareSeal(seal) => {
                        tracing::debug!(round = number, "a majority has signed the seal");
                        mask_sums.share_seal(seal);
                    }
                    FinalizerAction::ShareCertificate(certificate) => {
                        tracing::debug!(round = number, "a majority has signed the certificate");
                        distributor.share_unlogged(certificate.into());
                    }
                    FinalizerAction::RejectSums {
                        masked_sum,
                        failure_count,
                    } => {
                        self.audit_failures.send_replace(AuditFailures {
                            round: number,
                            count: failure_count,
                            masked_sum: Some(masked_sum),
                        });
                        mask_sums.recount();
                    }
                    FinalizerAction::RaiseAlarm(alarm) => {
                        (node.monitor)
                            .raise_alarm(alarm.get_kind(), format!("round {number}: {alarm}"));
                    }
                }
            }
            let find_change = |state: &ClusterState| {
                let current = find_round(state, number).map(Finalizer::get_trigger);
                (current.as_ref() != Some(&trigger)).then_some(())
            };
            let wake = finalizer
                .get_wake_time()
                .map(|time| sleep_until(origin + time));
            event = tokio::select! {
                biased;
                () = replica.applied.wait_for_ledger(find_change) => None,
                Some((task, count)) = progress.recv() => Some((task, TaskEvent::Received(count))),
                Some(ended) = running.next() => ended.ok().map(|(task, result)| {
                    let event = outputs.record_result(number, &task, result);
                    (task, event)
                }),
                _ = sums.changed() => None,
                Some(()) = OptionFuture::from(wake) => None,
            };
        }
    }
}
