//! Sends a body to a number of nodes, and replaces those that fail. A holder uses it for its copies.
//!
//! A node sends a status every [`STATUS_INTERVAL`](proofgate_proto::upload::STATUS_INTERVAL), however slowly
//! the bytes reach it. Its silence starts a hedge, and so does a lag that the plan finds to be its own. A hedge
//! sends no more than the eager bytes until its node answers, and that answer cancels the silent call:
//! two calls never share the sender's link for one copy.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use proofgate_core::{Principal, timeouts::STALL_TIMEOUT};
use proofgate_proto::upload::{Credit, EAGER_BYTES, Upload, UploadStatus};
use proofgate_transport::{Client, Endpoint, Status, run_hedged};
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep},
};

/// Once no other node is left to try, stalled calls get this much longer.
const LAST_RESORT_TIMEOUT: Duration = Duration::from_secs(1);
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
        copy_count,
        calls: Vec::new(),
    });
    let attempts = std::iter::from_fn(|| {
        let (index, target, cancellation) = calls.lock().start_if_needed(plan)?;
        Some(run_call(client, plan, calls, (index, target), cancellation))
    });
    let triggers = stream::repeat(STALL_CHECK_INTERVAL).then(sleep);
    run_hedged(attempts, copy_count, triggers).await
}

/// Every call so far, in order.
struct Calls {
    copy_count: usize,
    calls: Vec<Call>,
}

struct Call {
    target: Principal,
    /// Dropping it cancels the call. It is `None` once the call has failed or been cancelled.
    cancellation: Option<oneshot::Sender<()>>,
    /// When the call is stalled, unless a status arrives. It is `None` once the body is stored.
    stalls_at: Option<Instant>,
    stall_timeout: Duration,
    has_status: bool,
}

impl Call {
    fn is_healthy(&self, now: Instant) -> bool {
        self.cancellation.is_some() && self.stalls_at.is_none_or(|time| now < time)
    }
}

impl Calls {
    /// Adds a call if too few are healthy. If no node is left for it, calls that stay stalled are cancelled.
    fn start_if_needed(
        &mut self,
        plan: &impl UploadPlan,
    ) -> Option<(usize, Endpoint, oneshot::Receiver<()>)> {
        let now = Instant::now();
        let healthy = self.calls.iter().filter(|call| call.is_healthy(now));
        let holders: Vec<_> = healthy.map(|call| call.target).collect();
        if holders.len() >= self.copy_count {
            return None;
        }
        let tried: Vec<_> = self.calls.iter().map(|call| call.target).collect();
        let Some(target) = plan.choose_target(&holders, &tried) else {
            for call in &mut self.calls {
                if (call.stalls_at).is_some_and(|time| now > time + LAST_RESORT_TIMEOUT) {
                    call.cancellation = None;
                }
            }
            return None;
        };
        let running = self.calls.iter().filter(|call| call.cancellation.is_some());
        let stalled_count = (running.count() - holders.len()).min(3);
        let timeout = plan.get_first_status_timeout(target.principal) * (1 << stalled_count);
        let (cancellation, cancelled) = oneshot::channel();
        self.calls.push(Call {
            target: target.principal,
            cancellation: Some(cancellation),
            stalls_at: Some(now + timeout),
            stall_timeout: STALL_TIMEOUT.max(timeout),
            has_status: false,
        });
        Some((self.calls.len() - 1, target, cancelled))
    }

    /// Notes a status of call `index`. Once enough nodes answer, the other calls are cancelled.
    fn record_status(&mut self, index: usize, status: &UploadStatus, is_lagging: bool) {
        let now = Instant::now();
        let is_stored = !matches!(status, UploadStatus::InProgress { .. });
        let call = &mut self.calls[index];
        call.stalls_at = (!is_stored).then(|| now + call.stall_timeout * u32::from(!is_lagging));
        call.has_status = true;
        let is_answering = |call: &Call| call.has_status && call.is_healthy(now);
        if self.calls.iter().filter(|call| is_answering(call)).count() >= self.copy_count {
            let others = self.calls.iter_mut().filter(|call| !is_answering(call));
            others.for_each(|call| call.cancellation = None);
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
    calls.lock().calls[index].cancellation = None;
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

/// Yields the eager bytes, unless `request` awaits credit, and then the bytes that `credits` ask for.
fn stream_chunks<R: BodyReader>(
    reader: R,
    request: &Upload,
    credits: watch::Receiver<Option<Credit>>,
) -> impl Stream<Item = Bytes> + Send + use<R> {
    let length = request.length as usize;
    let eager_count = EAGER_BYTES.min(length) * usize::from(!request.awaits_credit);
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
