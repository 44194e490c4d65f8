//! Downloads a blob. One source, the primary, streams all missing chunks, last first. While it is slow,
//! others are probed for chunks from the other end, and a better one takes over.

use std::{collections::BTreeSet, time::Duration};

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, TryFutureExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use proofgate_core::{BlobRef, Principal};
use proofgate_proto::{MAX_BLOB_BYTES, blob::ReadBlob};
use proofgate_transport::{
    Client, Code, Download, Endpoint, Status, call_hedged, is_connection_failure, run_hedged,
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    BLOB_CHUNK_BYTES, ChunkedBlob,
    assembly::Assembly,
    chunks::{ChainingValue, order_chunks},
    count_chunks,
    pace::Pace,
    schedule::{Candidate, Probe, Schedule},
};
use crate::run_blocking;

/// A stream without a byte for this long has failed. Its replacement starts much earlier.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The primary is examined after this many sleeps, each of which a busy process prolongs.
const SLEEP_COUNT: u32 = 4;
const SLEEP_DURATION: Duration = Duration::from_millis(16);
/// A probe reads what the primary would deliver in this time, since its source may be no faster.
const MAX_PROBE_SECONDS: f64 = 3.0;
/// The chaining values are a 2,048th of their blob, and a second source is asked for them after this time.
const CHAINING_VALUES_HEDGE_DELAY: Duration = Duration::from_secs(2);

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
    /// The sources whose latest answer was `NotFound`.
    lacking_sources: Mutex<BTreeSet<Principal>>,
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
            lacking_sources: Mutex::default(),
        })
    }

    /// Takes from `previous`, an earlier version of the blob, every chunk that has not changed. This is
    /// how frozen tensors cross the network once. Returns whether there was any such chunk.
    pub async fn reuse_chunks(&mut self, sources: &[Endpoint], previous: Vec<u8>) -> bool {
        if previous.len() as u64 != self.blob.length {
            return false;
        }
        let attempts: Vec<_> = sources
            .iter()
            .map(|source| self.run_monitored(source, self.read_chaining_values(source)))
            .collect();
        let Ok(mut answers) = call_hedged(attempts, 1, CHAINING_VALUES_HEDGE_DELAY).await else {
            return false;
        };
        let (blob, (source, chaining_values)) = (self.blob, answers.remove(0));
        let assembly = run_blocking(move || {
            let mut assembly = Assembly::new(blob);
            assembly.reuse_chunks(previous, source, &chaining_values);
            assembly
        });
        *self.assembly.get_mut() = assembly.await;
        self.assembly.get_mut().find_missing_chunks().len() < count_chunks(blob.length)
    }

    /// Runs `work`, and replaces the connection to `source` if a NAT or an outage has silenced it. Another
    /// source is no remedy, since its connection has usually had the same fate.
    async fn run_monitored<T>(&self, source: &Endpoint, work: impl Future<Output = T>) -> T {
        let expected_duration = self.start_pace(source).wait;
        (self.client.run_monitored(source, expected_duration, work)).await
    }

    async fn read_chaining_values(
        &self,
        source: &Endpoint,
    ) -> Result<(Principal, Vec<u8>), Status> {
        let request = ReadBlob::ChainingValues(self.blob);
        let ((), mut stream) = self.client.download(source, request, IDLE_TIMEOUT).await?;
        let (mut values, length) = (
            Vec::new(),
            count_chunks(self.blob.length) * size_of::<ChainingValue>(),
        );
        while values.len() < length {
            values.extend_from_slice(&self.read_piece(source, &mut stream).await?);
        }
        values.truncate(length);
        Ok((source.principal, values))
    }

    async fn read_piece(&self, source: &Endpoint, stream: &mut Download) -> Result<Bytes, Status> {
        let piece = timeout(IDLE_TIMEOUT, stream.read_piece()).await;
        (piece.map_err(|_| self.describe_silence(source))??).ok_or_else(|| {
            Status::data_loss(format!("{source} has truncated blob {}", self.blob.hash))
        })
    }

    fn describe_silence(&self, source: &Endpoint) -> Status {
        Status::deadline_exceeded(format!(
            "{source} has sent nothing of blob {} for {IDLE_TIMEOUT:?}",
            self.blob.hash
        ))
    }

    /// Returns the number of chunks that are not verified yet.
    pub fn count_remaining_chunks(&self) -> usize {
        self.assembly.lock().count_unverified_chunks()
    }

    /// Returns the number of chunks that are neither received nor reused.
    pub fn count_missing_chunks(&self) -> usize {
        self.assembly.lock().count_missing_chunks()
    }

    /// Returns the unverified bytes of an incomplete download, as an input of [`Self::reuse_chunks`].
    pub fn into_partial_bytes(self) -> Bytes {
        self.assembly.into_inner().into_bytes()
    }

    /// Returns whether the latest answer of `source` was that it does not serve the blob.
    pub fn is_lacked_by(&self, source: Principal) -> bool {
        self.lacking_sources.lock().contains(&source)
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
        let schedule = &Mutex::new(Schedule::new(
            first_source.iter().chain(others),
            Instant::now(),
        ));
        let attempts = std::iter::from_fn(|| {
            let candidate = schedule.lock().take_candidate(
                |source| self.assembly.lock().is_adversary(source),
                |source| self.start_pace(source),
                Instant::now(),
            )?;
            Some(self.run_attempt(schedule, candidate, opening.take()))
        });
        let triggers = stream::unfold((), |()| async {
            loop {
                for _ in 0..SLEEP_COUNT {
                    sleep(SLEEP_DURATION).await;
                }
                let remaining_bytes =
                    self.assembly.lock().find_missing_chunks().len() * BLOB_CHUNK_BYTES;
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
        candidate: Candidate<'s>,
        opening: Option<BoxFuture<'static, Result<Download, Status>>>,
    ) -> Result<(), Status> {
        let source = candidate.source;
        let start = Instant::now();
        let run_transfer = |opening| {
            self.run_monitored(source, Box::pin(self.use_source(schedule, source, opening)))
        };
        let mut result = run_transfer(opening).await;
        // A connection that was replaced has a successor, whereas that of the next source may be dropped too.
        if result.as_ref().is_err_and(is_connection_failure) {
            result = run_transfer(None).await;
        }
        tracing::debug!(
            source = %source.principal,
            duration = ?start.elapsed(),
            remaining_chunk_count = self.count_remaining_chunks(),
            error = result.as_ref().err().map(Status::message),
            "a source of a download has finished"
        );
        if self.count_remaining_chunks() == 0 {
            return Ok(());
        }
        let error_code = result.as_ref().err().map(Status::code);
        match error_code {
            Some(Code::NotFound) => self.lacking_sources.lock().insert(source.principal),
            _ => self.lacking_sources.lock().remove(&source.principal),
        };
        (schedule.lock()).return_candidate(candidate, error_code, Instant::now());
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
        while self.count_remaining_chunks() > 0
            && schedule.lock().get_pace(source.principal).is_some()
        {
            let (chunks, stream) = match opening.take() {
                Some(opening) => (0..count_chunks(self.blob.length), opening),
                None => {
                    let chunks = self.assembly.lock().find_missing_chunks();
                    (
                        chunks.clone(),
                        self.open_stream(source, ReadBlob::Chunks(self.blob, chunks)),
                    )
                }
            };
            let update_pace = |byte_count| {
                let mut schedule = schedule.lock();
                let pace = schedule.get_pace(source.principal);
                pace.map(|pace| self.update_pace(pace, source, byte_count))
                    .is_some()
            };
            self.read_chunks(source, order_chunks(chunks, false), stream, update_pace)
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
        let started_at = Instant::now();
        let initial_rate = schedule.lock().estimate_rate(started_at);
        self.client.connect(source, IDLE_TIMEOUT).await?;
        // A probe can arrive in one burst with its response, so its rate is measured from its request.
        let mut probe = Probe {
            started_at,
            initial_rate,
            pace: self.start_pace(source),
        };
        let max_count = (initial_rate * MAX_PROBE_SECONDS) as usize / BLOB_CHUNK_BYTES;
        let chunks = self.assembly.lock().assign_probe_chunks(max_count);
        let min_rate = schedule.lock().compute_min_rate(started_at) as u64;
        let stream = self.open_stream(
            source,
            ReadBlob::Probe {
                blob: self.blob,
                chunks: chunks.clone(),
                min_rate,
            },
        );
        let update_pace = |byte_count| {
            probe.pace.record_bytes(byte_count, Instant::now());
            // A probe that delivers needs no successor yet.
            schedule.lock().record_probe_progress(Instant::now());
            true
        };
        let result = self
            .read_chunks(
                source,
                order_chunks(chunks.clone(), true),
                stream,
                update_pace,
            )
            .await;
        if result.is_err() {
            self.assembly.lock().release_probe_chunks(&chunks);
        }
        result?;
        Ok(schedule
            .lock()
            .finish_probe(source.principal, probe, Instant::now()))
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
        request: ReadBlob,
    ) -> BoxFuture<'static, Result<Download, Status>> {
        let (client, source) = (self.client.clone(), source.clone());
        let open = async move { client.download(&source, request, IDLE_TIMEOUT).await };
        open.map_ok(|((), stream)| stream).boxed()
    }

    /// Stores the `chunks` that `opening` yields, until the blob is complete or `update_pace` returns false.
    async fn read_chunks(
        &self,
        source: &Endpoint,
        chunks: impl Iterator<Item = usize>,
        opening: BoxFuture<'_, Result<Download, Status>>,
        mut update_pace: impl FnMut(usize) -> bool,
    ) -> Result<(), Status> {
        let mut stream = timeout(IDLE_TIMEOUT, opening)
            .await
            .map_err(|_| self.describe_silence(source))??;
        let (mut pieces, mut is_needed) = (BytesMut::new(), update_pace(0));
        for index in chunks {
            let stream_bytes = self.assembly.lock().count_stream_bytes(index);
            while pieces.len() < stream_bytes {
                if !is_needed {
                    return Ok(());
                }
                let piece = self.read_piece(source, &mut stream).await?;
                is_needed = update_pace(piece.len());
                pieces.extend_from_slice(&piece);
            }
            let mut assembly = self.assembly.lock();
            assembly.store_chunk(source.principal, index, &mut pieces);
            if assembly.is_adversary(source.principal) {
                return Err(Status::data_loss(format!(
                    "{source} has sent a wrong chunk of blob {}",
                    self.blob.hash
                )));
            } else if assembly.count_unverified_chunks() == 0 {
                break;
            }
        }
        Ok(())
    }
}
