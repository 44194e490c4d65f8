//! Bounds the memory of bodies in transit, and takes it back from streams that are too slow.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{SubmissionId, closing::UploadProgress};
use proofgate_transport::{ChunkReader, Status};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

use crate::recent_event::RecentEvent;

const MIN_UPLOAD_RATE: u64 = 500_000;
/// After this long in the queue, the sender is told to try another node.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a stream gets before its rate counts.
const RATE_GRACE: Duration = Duration::from_secs(2);
const RATE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A backlog is reported for this long after the latest wait.
const BACKLOG_WINDOW: Duration = Duration::from_secs(1);
/// A node that gets no copies because it is slow is tried again after this long.
const RECEIVE_TIME_WINDOW: Duration = Duration::from_secs(45);

pub(super) struct Budget {
    kibibytes: Arc<Semaphore>,
    capacity_kib: u32,
    /// The streams that wait for memory or hold it.
    stream_count: Arc<AtomicU32>,
    waiting_count: Arc<AtomicU32>,
    last_delay: RecentEvent,
    receive_time: Mutex<Option<(Instant, Duration)>>,
    progress: Mutex<Vec<Weak<Mutex<UploadProgress>>>>,
}

/// The memory of one body. It is returned on drop.
pub(super) struct Reservation {
    _permit: OwnedSemaphorePermit,
    _stream: CountGuard,
}

impl Budget {
    pub fn new(mebibytes: u32) -> Self {
        let capacity_kib = mebibytes * 1_024;
        let kibibytes = Arc::new(Semaphore::new(capacity_kib as usize));
        Self {
            kibibytes,
            capacity_kib,
            stream_count: Arc::default(),
            waiting_count: Arc::default(),
            last_delay: RecentEvent::default(),
            receive_time: Mutex::default(),
            progress: Mutex::default(),
        }
    }

    /// Lists an upload of `submission` in heartbeats for as long as the result lives.
    pub fn track_upload(&self, submission: SubmissionId) -> Arc<Mutex<UploadProgress>> {
        let progress = Arc::new(Mutex::new(UploadProgress {
            submission,
            received_bytes: 0,
            is_blocked: true,
        }));
        self.progress.lock().push(Arc::downgrade(&progress));
        progress
    }

    pub fn list_progress(&self) -> Vec<UploadProgress> {
        let mut uploads = self.progress.lock();
        uploads.retain(|upload| upload.strong_count() > 0);
        let open = uploads.iter().filter_map(Weak::upgrade);
        open.map(|upload| *upload.lock()).collect()
    }

    pub fn count_streams(&self) -> u32 {
        self.stream_count.load(Ordering::Relaxed)
    }

    /// Returns whether the service is making uploads wait.
    pub fn is_backlogged(&self) -> bool {
        self.waiting_count.load(Ordering::Relaxed) > 0 || self.last_delay.is_within(BACKLOG_WINDOW)
    }

    /// Returns the moving average of the time to receive a body, unless it is out of date.
    pub fn get_receive_ms(&self) -> Option<u32> {
        let recent = self
            .receive_time
            .lock()
            .filter(|(updated_at, _)| updated_at.elapsed() < RECEIVE_TIME_WINDOW);
        recent.map(|(_, mean)| mean.as_millis() as u32)
    }

    fn record_receive_time(&self, duration: Duration) {
        let previous = Duration::from_millis(self.get_receive_ms().unwrap_or(0).into());
        *self.receive_time.lock() = Some((Instant::now(), (previous * 7 + duration) / 8));
    }

    /// Notes that the service has delayed an upload.
    pub fn record_delay(&self) {
        self.last_delay.record_occurrence();
    }

    /// Reserves memory, then reads exactly `length` bytes from `chunks`.
    pub async fn receive(
        &self,
        mut chunks: ChunkReader,
        length: usize,
        report_progress: impl Fn(usize),
    ) -> Result<(Bytes, Reservation), Status> {
        let reservation = self.reserve(length).await?;
        let mut body = Vec::with_capacity(length);
        let (start, mut last_chunk) = (Instant::now(), Instant::now());
        loop {
            report_progress(body.len());
            let read = timeout(RATE_CHECK_INTERVAL, chunks.read_chunk()).await;
            match read.ok().transpose()? {
                Some(Some(chunk)) if body.len() + chunk.len() <= length => {
                    body.extend_from_slice(&chunk);
                    last_chunk = Instant::now();
                }
                Some(None) if body.len() == length => {
                    self.record_receive_time(start.elapsed());
                    return Ok((body.into(), reservation));
                }
                Some(Some(_)) => {
                    return Err(Status::out_of_range(format!(
                        "the body is longer than the announced {length} bytes"
                    )));
                }
                Some(None) => {
                    return Err(Status::out_of_range(format!(
                        "the body ended after {} of {length} bytes",
                        body.len()
                    )));
                }
                None => {}
            }
            let allowance =
                RATE_GRACE + Duration::from_secs_f64(body.len() as f64 / MIN_UPLOAD_RATE as f64);
            let is_contended = self.waiting_count.load(Ordering::Relaxed) > 0;
            if (is_contended && start.elapsed() > allowance) || last_chunk.elapsed() > IDLE_TIMEOUT
            {
                return Err(Status::deadline_exceeded(format!(
                    "the upload is slower than {MIN_UPLOAD_RATE} bytes per second"
                )));
            }
        }
    }

    async fn reserve(&self, length: usize) -> Result<Reservation, Status> {
        let stream = CountGuard::new(&self.stream_count);
        let needed_kib = (length.div_ceil(1_024) as u32).min(self.capacity_kib);
        if let Ok(permit) = self.kibibytes.clone().try_acquire_many_owned(needed_kib) {
            return Ok(Reservation {
                _permit: permit,
                _stream: stream,
            });
        }
        let _waiting = CountGuard::new(&self.waiting_count);
        let permit = timeout(
            QUEUE_TIMEOUT,
            self.kibibytes.clone().acquire_many_owned(needed_kib),
        )
        .await;
        self.record_delay();
        let permit = permit
            .ok()
            .and_then(Result::ok)
            .ok_or_else(|| Status::resource_exhausted("this node is busy with other uploads"))?;
        Ok(Reservation {
            _permit: permit,
            _stream: stream,
        })
    }
}

/// Adds one to a counter for as long as it lives.
pub(super) struct CountGuard(Arc<AtomicU32>);

impl CountGuard {
    pub fn new(count: &Arc<AtomicU32>) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count.clone())
    }
}

impl Drop for CountGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
