//! Downloads a blob. One source, the primary, streams all missing chunks. While it is slow, others
//! are probed, and a better one takes over at the first missing chunk.

use std::{collections::VecDeque, ops::Range, time::Duration};

use bytes::BytesMut;
use futures::{FutureExt, TryFutureExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use proofgate_core::{BlobRef, Principal};
use proofgate_proto::{MAX_BLOB_BYTES, blob::ReadBlob};
use proofgate_transport::{Client, Download, Endpoint, Status, run_hedged};
use tokio::time::{Instant, sleep, timeout};

use super::{BLOB_CHUNK_BYTES, ChunkedBlob, assembly::Assembly, count_chunks, pace::Pace};

/// A stream without a byte for this long has failed. Its replacement starts much earlier.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The primary is examined after this many sleeps, each of which a busy process prolongs.
const SLEEP_COUNT: u32 = 4;
const SLEEP_DURATION: Duration = Duration::from_millis(16);
/// A source that has failed gets another turn after this time, this often.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_FAILURE_COUNT: u32 = 3;
/// On a full link, a probe may need this long for its handshake or for a chunk.
const PROBE_STEP_DURATION: Duration = Duration::from_millis(1_500);
/// After a probe that was no better, the next waits this many times the duration of that one.
const PROBE_PAUSE_FACTOR: u32 = 4;

/// A stream of all chunks of a blob, which was requested from this source before the blob was known.
pub type OpeningStream = (Endpoint, BoxFuture<'static, Result<Download, Status>>);

/// Downloads `blob` and verifies it. `sources` are in order of preference.
pub async fn download_blob(
    client: &Client,
    sources: &[Endpoint],
    blob: BlobRef,
) -> Result<ChunkedBlob, Status> {
    let download = BlobDownload::new(client, blob)?;
    download.fetch_chunks(sources, None).await?;
    Ok(download.into_blob())
}

/// A download that keeps its verified chunks across failures.
pub struct BlobDownload<'a> {
    client: &'a Client,
    blob: BlobRef,
    assembly: Mutex<Assembly>,
}

impl<'a> BlobDownload<'a> {
    /// Allocates the memory of `blob`.
    pub fn new(client: &'a Client, blob: BlobRef) -> Result<Self, Status> {
        if blob.length > MAX_BLOB_BYTES as u64 {
            return Err(Status::invalid_argument(format!(
                "blob {} has {} bytes; the limit is {MAX_BLOB_BYTES}",
                blob.hash, blob.length
            )));
        }
        let assembly = Mutex::new(Assembly::new(blob));
        Ok(Self {
            client,
            blob,
            assembly,
        })
    }

    /// Returns the number of chunks that are not verified yet.
    pub fn count_remaining_chunks(&self) -> usize {
        self.assembly.lock().get_remaining_chunks().len()
    }

    /// Fetches the remaining chunks from `opening` and `sources`. Fails when every source has failed.
    pub async fn fetch_chunks(
        &self,
        sources: &[Endpoint],
        opening: Option<OpeningStream>,
    ) -> Result<(), Status> {
        let (first_source, mut opening) = opening.unzip();
        let others = sources
            .iter()
            .filter(|&source| Some(source) != first_source.as_ref());
        let to_candidate = |source| Candidate {
            source,
            failure_count: 0,
            available_at: Instant::now(),
        };
        let schedule = Mutex::new(Schedule {
            candidates: first_source
                .iter()
                .chain(others)
                .map(to_candidate)
                .collect(),
            primary: None,
            is_probe_due: false,
            unanswered_probe_count: 0,
            last_probe_at: Instant::now(),
            pause_end: Instant::now(),
        });
        let schedule = &schedule;
        let attempts = std::iter::from_fn(|| {
            let candidate = schedule.lock().take_candidate(self)?;
            Some(self.run_attempt(schedule, candidate, opening.take()))
        });
        let triggers = stream::unfold((), |()| async {
            loop {
                for _ in 0..SLEEP_COUNT {
                    sleep(SLEEP_DURATION).await;
                }
                let remaining_bytes = self.count_remaining_chunks() * BLOB_CHUNK_BYTES;
                if schedule
                    .lock()
                    .request_probe(remaining_bytes, Instant::now())
                {
                    return Some(((), ()));
                }
            }
        });
        run_hedged(attempts, 1, triggers).await.map(drop)
    }

    /// Returns the blob after [`Self::fetch_chunks`] has succeeded.
    pub fn into_blob(self) -> ChunkedBlob {
        self.assembly.into_inner().into_blob()
    }

    /// Succeeds if the blob is complete.
    async fn run_attempt<'s>(
        &self,
        schedule: &Mutex<Schedule<'s>>,
        mut candidate: Candidate<'s>,
        opening: Option<BoxFuture<'static, Result<Download, Status>>>,
    ) -> Result<(), Status> {
        let source = candidate.source;
        let result = self.use_source(schedule, source, opening).await;
        if self.count_remaining_chunks() == 0 {
            return Ok(());
        }
        let mut schedule = schedule.lock();
        schedule
            .primary
            .take_if(|(primary, _)| *primary == source.principal);
        if result.is_err() {
            candidate.failure_count += 1;
            candidate.available_at = Instant::now() + RETRY_DELAY;
            schedule.is_probe_due = true;
        }
        if candidate.failure_count < MAX_FAILURE_COUNT {
            schedule.candidates.push_back(candidate);
        }
        result.and_then(|()| {
            Err(Status::unavailable(format!(
                "{source} is slower than another source"
            )))
        })
    }

    /// Streams from `source` until the blob is complete, or another source has proved better.
    async fn use_source(
        &self,
        schedule: &Mutex<Schedule<'_>>,
        source: &Endpoint,
        mut opening: Option<BoxFuture<'static, Result<Download, Status>>>,
    ) -> Result<(), Status> {
        let is_primary = schedule.lock().get_pace(source.principal).is_some();
        if !is_primary && !self.run_probe(schedule, source).await? {
            return Ok(());
        }
        // A second pass replaces the chunks of a probe that turn out to be wrong.
        while self.count_remaining_chunks() > 0
            && schedule.lock().get_pace(source.principal).is_some()
        {
            let (chunks, stream) = match opening.take() {
                Some(opening) => (0..count_chunks(self.blob.length), opening),
                None => {
                    let chunks = self.assembly.lock().get_remaining_chunks();
                    (chunks.clone(), self.open_stream(source, chunks))
                }
            };
            let update_pace = |byte_count| {
                let mut schedule = schedule.lock();
                let pace = schedule.get_pace(source.principal);
                pace.map(|pace| self.update_pace(pace, source, byte_count))
                    .is_some()
            };
            self.read_chunks(source, chunks, stream, update_pace)
                .await?;
        }
        Ok(())
    }

    /// Reads some chunks from `source`, and returns whether it has become the primary.
    async fn run_probe(
        &self,
        schedule: &Mutex<Schedule<'_>>,
        source: &Endpoint,
    ) -> Result<bool, Status> {
        let (start, mut pace) = (Instant::now(), self.start_pace(source));
        let initial_rate = schedule
            .lock()
            .primary
            .map_or(0.0, |(_, pace)| pace.estimate_rate(start));
        let chunks = self.assembly.lock().assign_probe_chunks();
        let stream = self.open_stream(source, chunks.clone());
        let update_pace = |byte_count| {
            self.update_pace(&mut pace, source, byte_count);
            // A probe that delivers needs no successor yet.
            schedule.lock().record_probe_progress(Instant::now());
            true
        };
        self.read_chunks(source, chunks, stream, update_pace)
            .await?;
        let (mut schedule, now) = (schedule.lock(), Instant::now());
        let is_better = (schedule.primary)
            .is_none_or(|(_, primary)| pace.is_faster(&primary, initial_rate, now));
        schedule.unanswered_probe_count = 0;
        if is_better {
            schedule.primary = Some((source.principal, self.start_pace(source)));
        } else {
            schedule.pause_end = now + (now - start) * PROBE_PAUSE_FACTOR;
        }
        Ok(is_better)
    }

    fn start_pace(&self, source: &Endpoint) -> Pace {
        Pace::new(Instant::now(), self.client.get_round_trip(source))
    }

    /// A `byte_count` of zero stands for the response, from which the rate is measured.
    fn update_pace(&self, pace: &mut Pace, source: &Endpoint, byte_count: usize) {
        match byte_count {
            0 => *pace = self.start_pace(source),
            _ => pace.record_bytes(byte_count, Instant::now()),
        }
    }

    fn open_stream(
        &self,
        source: &Endpoint,
        chunks: Range<usize>,
    ) -> BoxFuture<'static, Result<Download, Status>> {
        let (client, source, blob) = (self.client.clone(), source.clone(), self.blob);
        let open = async move {
            client
                .download(&source, ReadBlob { blob, chunks }, IDLE_TIMEOUT)
                .await
        };
        open.map_ok(|((), stream)| stream).boxed()
    }

    /// Stores the `chunks` that `opening` yields, until the blob is complete or `update_pace` returns false.
    async fn read_chunks(
        &self,
        source: &Endpoint,
        chunks: Range<usize>,
        opening: BoxFuture<'_, Result<Download, Status>>,
        mut update_pace: impl FnMut(usize) -> bool,
    ) -> Result<(), Status> {
        let describe = |defect: &str| format!("{source} {defect} blob {}", self.blob.hash);
        let to_timeout = |_| Status::deadline_exceeded(describe("has stopped sending"));
        let mut stream = timeout(IDLE_TIMEOUT, opening).await.map_err(to_timeout)??;
        let (mut pieces, mut is_needed) = (BytesMut::new(), update_pace(0));
        for index in chunks.rev() {
            let stream_bytes = self.assembly.lock().count_stream_bytes(index);
            while pieces.len() < stream_bytes {
                if !is_needed {
                    return Ok(());
                }
                let piece = timeout(IDLE_TIMEOUT, stream.read_piece())
                    .await
                    .map_err(to_timeout)??;
                let piece = piece.ok_or_else(|| Status::data_loss(describe("has truncated")))?;
                is_needed = update_pace(piece.len());
                pieces.extend_from_slice(&piece);
            }
            let mut assembly = self.assembly.lock();
            assembly.store_chunk(source.principal, index, &mut pieces);
            if assembly.is_liar(source.principal) {
                return Err(Status::data_loss(describe("has sent a wrong chunk of")));
            } else if assembly.get_remaining_chunks().is_empty() {
                break;
            }
        }
        Ok(())
    }
}

/// A source that is not in use.
struct Candidate<'s> {
    source: &'s Endpoint,
    failure_count: u32,
    available_at: Instant,
}

/// The roles of the sources.
struct Schedule<'s> {
    candidates: VecDeque<Candidate<'s>>,
    primary: Option<(Principal, Pace)>,
    is_probe_due: bool,
    /// The probes since the latest one that completed. Each doubles the wait for the next.
    unanswered_probe_count: u32,
    /// When a probe last started or advanced.
    last_probe_at: Instant,
    /// Until then, only silence causes a probe.
    pause_end: Instant,
}

impl<'s> Schedule<'s> {
    /// Returns the pace of `source` if it is the primary.
    fn get_pace(&mut self, source: Principal) -> Option<&mut Pace> {
        let (primary, pace) = self.primary.as_mut()?;
        (*primary == source).then_some(pace)
    }

    fn record_probe_progress(&mut self, now: Instant) {
        (self.last_probe_at, self.pause_end) = (now, now + PROBE_STEP_DURATION);
    }

    /// Returns whether another attempt should start.
    fn request_probe(&mut self, remaining_bytes: usize, now: Instant) -> bool {
        self.is_probe_due = self.primary.is_none_or(|(_, pace)| {
            let wait = pace.wait * (1 << self.unanswered_probe_count.saturating_sub(1).min(5));
            now >= self.last_probe_at + wait
                && (pace.is_silent(now)
                    || (now >= self.pause_end && pace.is_slow(remaining_bytes, now)))
        });
        self.is_probe_due
    }

    /// Returns the next source, as the primary if there is none, or else for a probe that is due.
    fn take_candidate(&mut self, download: &BlobDownload) -> Option<Candidate<'s>> {
        if !std::mem::take(&mut self.is_probe_due) && self.primary.is_some() {
            return None;
        }
        let (assembly, now) = (download.assembly.lock(), Instant::now());
        self.candidates
            .retain(|candidate| !assembly.is_liar(candidate.source.principal));
        let index = self
            .candidates
            .iter()
            .position(|candidate| candidate.available_at <= now)?;
        let candidate = self.candidates.remove(index)?;
        match self.primary {
            None => {
                self.primary = Some((
                    candidate.source.principal,
                    download.start_pace(candidate.source),
                ))
            }
            Some(_) => {
                self.unanswered_probe_count += 1;
                self.record_probe_progress(now);
            }
        }
        Some(candidate)
    }
}
