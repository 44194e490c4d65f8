//! Group commit: requests that arrive while earlier batches are in flight share the next batch.

use std::sync::Arc;

use proofgate_transport::Status;
use tokio::sync::{Semaphore, mpsc, oneshot};

const QUEUE_CAPACITY: usize = 16_384;

type Request<T, R> = (T, oneshot::Sender<Result<R, Status>>);

/// A bounded queue whose items are processed in batches. A batch has one result.
pub(crate) struct Batcher<T, R>(mpsc::Sender<Request<T, R>>);

impl<T: Send + 'static, R: Clone + Send + 'static> Batcher<T, R> {
    /// Runs `process` on up to `concurrency` batches of up to `max_batch` items at once.
    pub fn start<F>(
        max_batch: usize,
        concurrency: usize,
        process: impl Fn(Vec<T>) -> F + Send + 'static,
    ) -> Self
    where
        F: Future<Output = Result<R, Status>> + Send + 'static,
    {
        let (sender, mut receiver) = mpsc::channel::<Request<T, R>>(QUEUE_CAPACITY);
        tokio::spawn(async move {
            let slots = Arc::new(Semaphore::new(concurrency));
            while let Ok(slot) = slots.clone().acquire_owned().await {
                let mut requests = Vec::new();
                if receiver.recv_many(&mut requests, max_batch).await == 0 {
                    return;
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
                    responders
                        .into_iter()
                        .for_each(|responder| _ = responder.send(result.clone()));
                });
            }
        });
        Self(sender)
    }

    /// Queues `item`, and returns the result of its batch. If the caller goes away first, the item may be dropped.
    pub async fn submit(&self, item: T) -> Result<R, Status> {
        let (responder, response) = oneshot::channel();
        self.0
            .try_send((item, responder))
            .map_err(|_| Status::unavailable("the node is overloaded"))?;
        response
            .await
            .map_err(|_| Status::unavailable("the node is shutting down"))?
    }
}
