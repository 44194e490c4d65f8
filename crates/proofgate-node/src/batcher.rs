//! Group commit: requests that arrive while a batch must wait share that batch.

use std::{sync::Arc, time::Duration};

use proofgate_core::pacing::BatchPacer;
use proofgate_transport::Status;
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::{Instant, sleep_until},
};

const QUEUE_CAPACITY: usize = 16_384;
/// Enough batches to fill the longest round trip between sites.
pub(crate) const PIPELINE_DEPTH: usize = 128;

/// The item, and the receiver of its index in its batch and of the batch's result.
type Request<T, R> = (T, oneshot::Sender<(usize, Result<R, Status>)>);

/// A bounded queue whose items are processed in batches. A batch has one result.
pub(crate) struct Batcher<T, R>(mpsc::Sender<Request<T, R>>);

impl<T: Send + 'static, R: Clone + Send + 'static> Batcher<T, R> {
    /// Runs `process` on up to `concurrency` batches of up to `max_batch` items at once. Under load, batches
    /// that are not full start `get_interval` apart.
    pub fn start<F>(
        (max_batch, concurrency): (usize, usize),
        get_interval: impl Fn() -> Duration + Send + 'static,
        process: impl Fn(Vec<T>) -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<R, Status>> + Send + 'static,
    {
        let (sender, mut receiver) = mpsc::channel::<Request<T, R>>(QUEUE_CAPACITY);
        tokio::spawn(async move {
            let slots = Arc::new(Semaphore::new(concurrency));
            let (mut pacer, origin) = (BatchPacer::default(), Instant::now());
            while let Ok(slot) = slots.clone().acquire_owned().await {
                let mut requests = Vec::new();
                if receiver.recv_many(&mut requests, max_batch).await == 0 {
                    return;
                }
                let (now, room) = (origin.elapsed(), max_batch - requests.len());
                if room > 0
                    && let start = pacer.schedule_batch(get_interval(), now)
                    && start > now
                {
                    sleep_until(origin + start).await;
                    requests.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(room));
                }
                // Hedges and retries of a backlog would otherwise all be processed.
                requests.retain(|(_, responder)| !responder.is_closed());
                if requests.is_empty() {
                    continue;
                }
                let (items, responders): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
                let batch = process(items);
                tokio::spawn(async move {
                    let result = batch.await;
                    drop(slot);
                    for (index, responder) in responders.into_iter().enumerate() {
                        _ = responder.send((index, result.clone()));
                    }
                });
            }
        });
        Self(sender)
    }

    /// Queues `item`, and returns the result of its batch. If the caller goes away first, the item may be dropped.
    pub async fn submit(&self, item: T) -> Result<R, Status> {
        Ok(self.submit_indexed(item).await?.1)
    }

    /// Does the same as [`Self::submit`], and also returns the index of `item` in its batch.
    pub async fn submit_indexed(&self, item: T) -> Result<(usize, R), Status> {
        let (responder, response) = oneshot::channel();
        self.0
            .try_send((item, responder))
            .map_err(|_| Status::unavailable("the node is overloaded"))?;
        let (index, result) = response
            .await
            .map_err(|_| Status::unavailable("the node is shutting down"))?;
        Ok((index, result?))
    }
}
