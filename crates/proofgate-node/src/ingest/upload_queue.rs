//! Drives the node's [`Admission`]: it keeps uploads waiting for their grant, and measures the node's queues.

use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

use futures::{FutureExt, future::select_ok};
use parking_lot::Mutex;
use proofgate_core::{
    flow::{ADMISSION_INTERVAL, Admission, NodeLoad},
    timeouts::{STALL_ALARM_TIMEOUT, STALL_TIMEOUT},
};
use proofgate_proto::upload::{Upload, UploadStatus};
use proofgate_transport::InterimSender;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep_until, timeout},
};

use super::{Ingest, heartbeat_limit::MAX_ENTRY_COUNT};
use crate::{leader_connection::LeaderConnection, rpc::GetCommitteeChanges};

#[derive(Default)]
pub(super) struct UploadQueue {
    state: Mutex<State>,
    /// Signals a new transfer.
    opened: Notify,
}

#[derive(Default)]
struct State {
    admission: Admission,
    responders: HashMap<u64, oneshot::Sender<()>>,
}

impl UploadQueue {
    /// Waits until the upload with `key` may start, and tells its bank so. The grant lasts until [`Self::remove_upload`].
    pub async fn wait_for_grant(
        &self,
        (key, resumes, body_length): (u64, bool, usize),
        statuses: &InterimSender<Upload>,
        leader_connection: &LeaderConnection,
    ) {
        let ((responder, mut grant), start) = (oneshot::channel(), Instant::now());
        self.update_state(|state| {
            state.responders.insert(key, responder);
            state
                .admission
                .add_upload(key, resumes, body_length, start.into());
        });
        let mut interval = Duration::ZERO;
        while grant.try_recv().is_err() && timeout(interval, &mut grant).await.is_err() {
            let view = &leader_connection.get_state().view;
            let admission = &self.state.lock().admission;
            interval = admission.compute_status_interval(start.elapsed());
            statuses.send_response(&UploadStatus::Queued {
                next_status_ms: interval.as_millis() as u32,
                needs_polls: admission.count_waiting() > MAX_ENTRY_COUNT / 2,
                referral: (admission.find_referral(key)).and_then(|it| view.find_endpoint(it)),
            });
        }
    }

    pub fn mark_received(&self, key: u64) {
        self.state.lock().admission.mark_received(key);
    }

    pub fn remove_upload(&self, key: u64) {
        self.update_state(|state| {
            state.responders.remove(&key);
            state.admission.remove_upload(key);
        });
    }

    /// Starts the measurements, which last while any transfer is open. Copies alone can saturate a node.
    pub fn start_measuring(&self) {
        self.opened.notify_one();
    }

    /// Returns whether uploads wait for a saturated resource.
    pub fn has_backlog(&self) -> bool {
        self.state.lock().admission.get_backlog().is_some()
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let state = &mut *self.state.lock();
        update(state);
        for key in state.admission.grant_uploads(Instant::now().into()) {
            if let Some(responder) = state.responders.remove(&key) {
                _ = responder.send(());
            }
        }
    }
}

impl Ingest {
    pub(super) async fn control_admission(self: Arc<Self>) -> Infallible {
        let queue = &self.upload_queue;
        loop {
            queue.opened.notified().await;
            let mut reported_at = Instant::now();
            while self.transfers.count_open() > 0 {
                let start = Instant::now();
                let load = self.measure_load().await;
                // Without a leader nothing completes and nothing queues, so the limit would grow to admit every bank at once.
                let received = self.leader_connection.get_state();
                let mut idle_nodes = received.view.placement.list_successors(self.node.principal);
                idle_nodes
                    .retain(|&it| received.view.find_ingest(it).is_some_and(|it| !it.is_busy));
                queue.update_state(|state| {
                    if received.is_fresh() {
                        state.admission.adjust_limit(load);
                        (state.admission).refer_uploads(&idle_nodes, Instant::now().into());
                    }
                });
                let backlog = queue.state.lock().admission.get_backlog();
                tracing::debug!(?load, ?backlog, "measured the load");
                match backlog {
                    Some(_) if reported_at.elapsed() < STALL_ALARM_TIMEOUT => {}
                    Some((bottleneck, waiting_count)) => {
                        let message = format!(
                            "{waiting_count} uploads wait for a saturated resource, the {bottleneck} of this node, at {} MB/s of bodies",
                            self.store.get_write_rate() / 1_000_000
                        );
                        self.node.monitor.raise_alarm("ingest_saturated", message);
                        reported_at = start;
                    }
                    None => reported_at = start,
                }
                sleep_until(start + ADMISSION_INTERVAL).await;
            }
        }
    }

    /// The first answer from another site has waited in no queue but this node's and its site's.
    async fn measure_load(&self) -> NodeLoad {
        let (view, start) = (&self.leader_connection.get_state().view, Instant::now());
        let remote = (view.coordinators.iter())
            .filter(|it| (view.registry).count_sites([self.node.principal, it.principal]) == 2);
        let request = GetCommitteeChanges(u32::MAX);
        let call = |it| (self.node.client.call(it, request.clone(), STALL_TIMEOUT)).boxed();
        let calls = Vec::from_iter(remote.map(call));
        if !calls.is_empty() {
            _ = select_ok(calls).await;
        }
        let commit_time = self.batches.commit_time.lock().get_delay();
        NodeLoad {
            round_trip: start.elapsed(),
            write_time: self.store.take_write_time(),
            verifier_delay: self.proofs.get_delay(),
            commit_time: commit_time.max(self.claim_client.get_latency()),
        }
    }
}
