//! Lets the calls of a bank for one body take turns, as [`UploadTurns`] decides.

use std::{
    collections::HashMap,
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use proofgate_core::{
    SubmissionId,
    flow::{MAX_STATUS_INTERVAL, TurnStep, UploadTurns},
    timeouts::STALL_TIMEOUT,
};
use proofgate_dataplane::body::Transfer;
use proofgate_proto::upload::{STATUS_INTERVAL, Upload};
use proofgate_transport::Status;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout},
};

#[derive(Default)]
pub(super) struct TurnTable(Mutex<HashMap<SubmissionId, Weak<BodyTurns>>>);

#[derive(Default)]
struct BodyTurns {
    /// Its queue is in order of arrival.
    turns: tokio::sync::Mutex<UploadTurns>,
    /// The sender id and the transfer of the call whose turn it is.
    sender: Mutex<(u64, Weak<Transfer>)>,
    /// The sender id of each waiting call. Removing an entry aborts its call.
    waiters: Mutex<Vec<(u64, oneshot::Sender<Infallible>)>>,
    new_waiter: Notify,
}

/// Removes the entry of a body with its last call.
struct TableEntry<'a>(&'a TurnTable, SubmissionId, Option<Arc<BodyTurns>>);

impl Drop for TableEntry<'_> {
    fn drop(&mut self) {
        let mut table = self.0.0.lock();
        if self.2.take().and_then(Arc::into_inner).is_some() {
            table.remove(&self.1);
        }
    }
}

impl TurnTable {
    /// Returns whether bytes of the body `id` are arriving from a process other than that of `query`.
    pub fn has_other_sender(&self, id: SubmissionId, query: &Upload) -> bool {
        let table = self.0.lock();
        let body = table.get(&id).and_then(Weak::upgrade);
        let (sender_id, transfer) = body.map(|it| it.sender.lock().clone()).unwrap_or_default();
        let is_sending = |transfer: Arc<Transfer>| {
            let idle_time = Duration::from_millis(transfer.get_idle_ms().into());
            transfer.count_received_bytes() > 0 && idle_time < STALL_TIMEOUT
        };
        sender_id != query.sender_id && transfer.upgrade().is_some_and(is_sending)
    }

    /// Runs `receive` once the earlier calls for the body `id` have ended, and cancels it if a later one takes over.
    pub async fn run_in_turn<T>(
        &self,
        (id, upload, transfer): (SubmissionId, &Upload, &Arc<Transfer>),
        receive: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let entry = {
            let mut table = self.0.lock();
            let body = table.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            table.insert(id, Arc::downgrade(&body));
            TableEntry(self, id, Some(body))
        };
        let body = entry.2.as_deref().expect("it is set until the drop");
        let mut turns = match body.turns.lock().now_or_never() {
            Some(turns) => turns,
            None => body.wait_for_turn(upload, transfer).await?,
        };
        turns.start_turn();
        *body.sender.lock() = (upload.sender_id, Arc::downgrade(transfer));
        let keep_turn = async move {
            // A whole body is stored whatever its sender does, and later calls wait for that result.
            while transfer.count_received_bytes() < upload.length {
                let (waiters, is_idle) = (body.list_waiters(), transfer.get_idle_ms() > 0);
                let step = turns.record_progress(
                    transfer.count_received_bytes(),
                    is_idle,
                    !waiters.is_empty(),
                    Instant::now().into(),
                );
                // A sender calls again only after it has given up its connection. Until the node
                // reads, the earlier call keeps the body's position in the queue.
                if step == TurnStep::End || (is_idle && waiters.contains(&upload.sender_id)) {
                    return Err(Status::aborted("a newer upload of this body took over"));
                }
                if step == TurnStep::AbortWaiters {
                    body.waiters.lock().clear();
                }
                // A body that waits for its admission has no progress to watch.
                let is_watched = !waiters.is_empty() || transfer.count_received_bytes() > 0;
                let interval = if is_watched {
                    STATUS_INTERVAL
                } else {
                    MAX_STATUS_INTERVAL
                };
                _ = timeout(interval, body.new_waiter.notified()).await;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = receive => result,
            Err(status) = keep_turn => Err(status),
        }
    }
}

impl BodyTurns {
    async fn wait_for_turn(
        &self,
        upload: &Upload,
        transfer: &Transfer,
    ) -> Result<tokio::sync::MutexGuard<'_, UploadTurns>, Status> {
        let (waiter, aborted) = oneshot::channel();
        self.waiters.lock().push((upload.sender_id, waiter));
        self.new_waiter.notify_one();
        transfer.send_status();
        tokio::select! {
            biased;
            turns = self.turns.lock() => Ok(turns),
            _ = aborted => Err(Status::aborted("the sender of this body is slow; call again to take over")),
        }
    }

    fn list_waiters(&self) -> Vec<u64> {
        let mut waiters = self.waiters.lock();
        waiters.retain(|(_, waiter)| !waiter.is_closed());
        Vec::from_iter(waiters.iter().map(|&(sender_id, _)| sender_id))
    }
}
