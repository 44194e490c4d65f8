//! Uploads a body, and hedges to another node when the upload stops making progress.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    Stream, StreamExt,
    future::{BoxFuture, OptionFuture, select_all},
    stream,
};
use parking_lot::Mutex;
use proofgate_core::Header;
use proofgate_proto::bank::{Upload, Uploaded};
use proofgate_transport::{CHUNK_BYTES, Code, Endpoint, Status};
use tokio::time::sleep_until;

use crate::Session;

/// The time without progress after which a body of one chunk is hedged.
const SMALL_STALL: Duration = Duration::from_millis(500);
/// The same for a larger body. A chunk takes 42 ms at 50 Mbit/s.
const LARGE_STALL: Duration = Duration::from_millis(1_500);
/// After the last chunk, the node gets the time to replicate and sync the body at this rate.
const STORAGE_BYTES_PER_SECOND: f64 = 2e6;
const MIN_BYTES_PER_SECOND: f64 = 64e3;
const BASE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_THROTTLED_CHUNK_COUNT: usize = 20;
/// The interval at which two concurrent uploads are compared.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(50);

/// How far the transport has read one upload.
#[derive(Clone, Copy)]
struct Transfer {
    chunk_count: usize,
    updated_at: Instant,
}

struct Attempt<'a> {
    target: Endpoint,
    call: BoxFuture<'a, Result<Uploaded, Status>>,
    transfer: Arc<Mutex<Transfer>>,
}

/// A body, and the pace at which its chunks are sent.
struct ChunkPlan {
    body: Bytes,
    chunk_bytes: usize,
    chunk_count: usize,
    duration: Duration,
}

impl ChunkPlan {
    fn new(body: Bytes, duration: Duration) -> Self {
        let min_chunk_count = if duration.is_zero() {
            1
        } else {
            MIN_THROTTLED_CHUNK_COUNT
        };
        let chunk_bytes = body.len().div_ceil(min_chunk_count).clamp(1, CHUNK_BYTES);
        Self {
            chunk_count: body.len().div_ceil(chunk_bytes),
            body,
            chunk_bytes,
            duration,
        }
    }

    fn get_interval(&self) -> Duration {
        self.duration / self.chunk_count.max(1) as u32
    }

    /// Returns the chunks, paced from `start`. `transfer` records each one that is read.
    fn stream_chunks(
        &self,
        start: Instant,
        transfer: Arc<Mutex<Transfer>>,
    ) -> impl Stream<Item = Bytes> + Send + use<> {
        let (body, chunk_bytes, interval) =
            (self.body.clone(), self.chunk_bytes, self.get_interval());
        stream::iter(1..=self.chunk_count).then(move |chunk_count| {
            let chunk = body
                .slice((chunk_count - 1) * chunk_bytes..body.len().min(chunk_count * chunk_bytes));
            let transfer = transfer.clone();
            async move {
                if !interval.is_zero() {
                    sleep_until((start + interval * chunk_count as u32).into()).await;
                }
                *transfer.lock() = Transfer {
                    chunk_count,
                    updated_at: Instant::now(),
                };
                chunk
            }
        })
    }

    /// Returns the time at which `transfer` counts as stalled, unless it advances.
    fn get_stall_time(&self, transfer: Transfer) -> Instant {
        let delay = if self.body.len() <= CHUNK_BYTES {
            SMALL_STALL
        } else if transfer.chunk_count < self.chunk_count {
            LARGE_STALL
        } else {
            LARGE_STALL + Duration::from_secs_f64(self.body.len() as f64 / STORAGE_BYTES_PER_SECOND)
        };
        transfer.updated_at + self.get_interval() + delay
    }
}

impl Session {
    /// Uploads `body` to one of `targets`, spread over `duration`. Fails once every target has
    /// failed, or once two have found that `body` does not match `header`.
    pub async fn upload_body(
        &self,
        header: &Header,
        body: Bytes,
        targets: &[Endpoint],
        duration: Duration,
    ) -> Result<Uploaded, Status> {
        self.upload_with_updates(header, body, targets, duration, std::future::pending)
            .await
    }

    /// Does the same as [`Self::upload_body`]. Whenever all targets have stalled, `list_targets`
    /// supplies the current ones, since every node of the first list may be down.
    ///
    /// At most two uploads run at once. A saturated node reads only the first chunk of an upload
    /// until it has memory for all of it, so a hedge costs little while both wait, and the one that
    /// still waits is cancelled as soon as the other is being read.
    pub(crate) async fn upload_with_updates<F: Future<Output = Vec<Endpoint>>>(
        &self,
        header: &Header,
        body: Bytes,
        targets: &[Endpoint],
        duration: Duration,
        list_targets: impl Fn() -> F,
    ) -> Result<Uploaded, Status> {
        let request = Upload {
            header: header.clone(),
            length: body.len() as u64,
        };
        let plan = ChunkPlan::new(body, duration);
        let start = Instant::now();
        let mut known_targets = targets.to_vec();
        let mut targets = VecDeque::from(known_targets.clone());
        let mut target_update = None;
        let mut running: Vec<Attempt> = Vec::new();
        let mut last_error = Status::unavailable("no ingest node is up");
        let mut mismatch_count = 0;
        loop {
            let transfers: Vec<_> = running
                .iter()
                .map(|attempt| *attempt.transfer.lock())
                .collect();
            let now = Instant::now();
            let is_being_read = |transfer: &Transfer| {
                transfer.chunk_count > 1 && plan.get_stall_time(*transfer) > now
            };
            if plan.body.len() > CHUNK_BYTES && transfers.iter().any(is_being_read) {
                running.retain(|attempt| attempt.transfer.lock().chunk_count > 1);
            }
            let stall_time = transfers
                .iter()
                .map(|&transfer| plan.get_stall_time(transfer))
                .max()
                .unwrap_or(now);
            if stall_time <= now
                && let Some(target) = targets.pop_front()
            {
                running.truncate(1);
                running.push(self.start_upload(target, &request, &plan, start));
                continue;
            }
            if running.is_empty() {
                return Err(last_error);
            }
            let is_compared = running.len() > 1;
            if stall_time <= now && target_update.is_none() {
                target_update = Some(Box::pin(list_targets()));
            }
            tokio::select! {
                biased;
                (result, index) = async {
                    let (result, index, _) = select_all(running.iter_mut().map(|attempt| &mut attempt.call)).await;
                    (result, index)
                } => {
                    // A node that has failed may come back, so it may be listed again.
                    let ended_target = running.remove(index).target;
                    known_targets.retain(|target| *target != ended_target);
                    last_error = match result {
                        Ok(uploaded) => return Ok(uploaded),
                        Err(status) => status,
                    };
                    mismatch_count += u32::from(last_error.code() == Code::InvalidArgument);
                    if mismatch_count == 2 {
                        return Err(last_error);
                    }
                }
                () = sleep_until(stall_time.into()), if stall_time > now => {}
                Some(mut listed) = OptionFuture::from(target_update.as_mut()) => {
                    target_update = None;
                    listed.retain(|target| !known_targets.contains(target));
                    known_targets.extend_from_slice(&listed);
                    targets.extend(listed);
                }
                () = tokio::time::sleep(COMPARISON_INTERVAL), if is_compared => {}
            }
        }
    }

    fn start_upload<'a>(
        &'a self,
        target: Endpoint,
        request: &'a Upload,
        plan: &ChunkPlan,
        start: Instant,
    ) -> Attempt<'a> {
        let started_at = Instant::now();
        let transfer = Arc::new(Mutex::new(Transfer {
            chunk_count: 0,
            updated_at: started_at,
        }));
        let chunks = plan.stream_chunks(start, transfer.clone());
        let timeout = BASE_TIMEOUT
            + plan.duration
            + Duration::from_secs_f64(plan.body.len() as f64 / MIN_BYTES_PER_SECOND);
        let endpoint = target.clone();
        let call = async move {
            let result = self
                .0
                .client
                .upload(&endpoint, request.clone(), chunks, timeout)
                .await;
            self.observe(&endpoint, started_at, request, &result);
            result
        };
        Attempt {
            target,
            call: Box::pin(call),
            transfer,
        }
    }
}
