//! Sends a body to a number of nodes, and replaces those that fail. A holder uses it for its copies.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use proofgate_core::{Principal, flow::CopyCalls};
use proofgate_proto::upload::{Credit, EAGER_BYTES, Upload, UploadStatus};
use proofgate_transport::{Client, Endpoint, Status, run_hedged};
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep},
};

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A body that may still be arriving.
pub trait BodyReader: Send {
    /// Returns some of the bytes from `offset` on, or `None` if they cannot be read.
    fn read_from(&mut self, offset: usize) -> impl Future<Output = Option<Bytes>> + Send;
}

/// What to send, and where.
pub trait UploadPlan: Sync {
    /// What a node returns once it has stored the body.
    type Output: Send;

    /// Returns the result in the last `status` of `target`. Without a valid one, the call has failed.
    fn check_result(&self, target: Principal, status: UploadStatus) -> Option<Self::Output>;

    /// Returns the next node to try. `holders` receive the body or have stored it, and `tried` includes them.
    fn choose_target(&self, holders: &[Principal], tried: &[Principal]) -> Option<Endpoint>;

    /// Returns the request of a new call, and the reader of its bytes.
    fn start_call(&self) -> (Upload, impl BodyReader);

    /// Returns the time that `target` gets for its first status. It doubles with every hedge.
    fn get_first_status_timeout(&self, target: Principal) -> Duration;

    /// Is told each status of the call to `target` that began at `started_at`, and why the call failed if it did.
    /// Returns whether the call should be replaced although its node answers.
    fn observe_call(
        &self,
        target: &Endpoint,
        started_at: Instant,
        status: Result<&UploadStatus, &Status>,
    ) -> bool;
}

/// Sends a body until `copy_count` nodes have stored it, and returns the result of each.
pub async fn send_body<P: UploadPlan>(
    client: &Client,
    plan: &P,
    copy_count: usize,
) -> Result<Vec<P::Output>, Status> {
    let calls = &Mutex::new(Calls {
        state: CopyCalls::new(copy_count),
        cancellations: Vec::new(),
    });
    let attempts = std::iter::from_fn(|| {
        let (index, target, cancellation) = calls.lock().start_if_needed(plan)?;
        Some(run_call(client, plan, calls, (index, target), cancellation))
    });
    let triggers = stream::repeat(STALL_CHECK_INTERVAL).then(sleep);
    run_hedged(attempts, copy_count, triggers).await
}

struct Calls {
    state: CopyCalls,
    /// Dropping one cancels the call with its index.
    cancellations: Vec<Option<oneshot::Sender<()>>>,
}

impl Calls {
    fn start_if_needed(
        &mut self,
        plan: &impl UploadPlan,
    ) -> Option<(usize, Endpoint, oneshot::Receiver<()>)> {
        let mut endpoint = None;
        let choose_target = |holders: &[_], tried: &[_]| {
            let target = endpoint
                .insert(plan.choose_target(holders, tried)?)
                .principal;
            Some((target, plan.get_first_status_timeout(target)))
        };
        let index = (self.state).start_if_needed(choose_target, Instant::now().into());
        self.cancel_closed_calls();
        let (index, endpoint) = index.zip(endpoint)?;
        let (cancellation, cancelled) = oneshot::channel();
        self.cancellations.push(Some(cancellation));
        Some((index, endpoint, cancelled))
    }

    fn record_status(&mut self, index: usize, status: &UploadStatus, is_lagging: bool) {
        let is_stored = !matches!(status, UploadStatus::InProgress { .. });
        (self.state).record_status(index, is_stored, is_lagging, Instant::now().into());
        self.cancel_closed_calls();
    }

    fn cancel_closed_calls(&mut self) {
        for (index, cancellation) in self.cancellations.iter_mut().enumerate() {
            cancellation.take_if(|_| !self.state.is_open(index));
        }
    }
}

async fn run_call<P: UploadPlan>(
    client: &Client,
    plan: &P,
    calls: &Mutex<Calls>,
    (index, target): (usize, Endpoint),
    cancellation: oneshot::Receiver<()>,
) -> Result<P::Output, Status> {
    let ((request, reader), started_at) = (plan.start_call(), Instant::now());
    let observe = |status: &UploadStatus| {
        let is_lagging = plan.observe_call(&target, started_at, Ok(status));
        calls.lock().record_status(index, status, is_lagging);
    };
    let result = tokio::select! {
        biased;
        _ = cancellation => Err(Status::deadline_exceeded(format!("{target} sent no status of the upload in time"))),
        result = call_upload(client, &target, request, reader, observe) => result,
    };
    let status = match result {
        Ok(status) => match plan.check_result(target.principal, status) {
            Some(result) => return Ok(result),
            None => {
                Status::unavailable(format!("{target} ended the upload without a valid result"))
            }
        },
        Err(status) => status,
    };
    calls.lock().state.record_failure(index);
    plan.observe_call(&target, started_at, Err(&status));
    Err(status)
}

/// Makes one call that sends the bytes of `reader` to `target`, and passes each status to `observe`.
pub async fn call_upload(
    client: &Client,
    target: &Endpoint,
    request: Upload,
    reader: impl BodyReader,
    mut observe: impl FnMut(&UploadStatus) + Send,
) -> Result<UploadStatus, Status> {
    let (credit_sender, credits) = watch::channel(None);
    let chunks = stream_chunks(reader, &request, credits);
    let observe = |status: &UploadStatus| {
        observe(status);
        if let UploadStatus::InProgress { credit, .. } = status {
            credit_sender.send_replace(*credit);
        }
    };
    (client.exchange(target, request, chunks, Duration::MAX, observe)).await
}

/// Yields a body of at most [`EAGER_BYTES`] at once, and otherwise the bytes that `credits` ask for.
fn stream_chunks<R: BodyReader>(
    reader: R,
    request: &Upload,
    credits: watch::Receiver<Option<Credit>>,
) -> impl Stream<Item = Bytes> + Send + use<R> {
    let length = request.length as usize;
    let eager_count = length * usize::from(length <= EAGER_BYTES);
    let state = (reader, credits, 0, Bytes::new());
    stream::unfold(
        state,
        move |(mut reader, mut credits, mut offset, mut unsent)| async move {
            let mut limit = eager_count;
            if (limit..length).contains(&offset) {
                let is_open =
                    |credit: &Credit| credit.limit > credit.start_offset.max(offset as u64);
                let credit = credits.wait_for(|credit| credit.as_ref().is_some_and(is_open));
                let credit = (*credit.await.ok()?)?;
                limit = length.min(credit.limit as usize);
                if credit.start_offset as usize > offset {
                    (offset, unsent) = (credit.start_offset as usize, Bytes::new());
                }
            }
            if offset >= limit {
                return None;
            }
            if unsent.is_empty() {
                unsent = reader.read_from(offset).await?;
            }
            let chunk = unsent.split_to(unsent.len().min(limit - offset));
            offset += chunk.len();
            Some((chunk, (reader, credits, offset, unsent)))
        },
    )
}
