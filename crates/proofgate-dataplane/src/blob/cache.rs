//! The most recently read blobs, in memory.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use proofgate_core::{BlobRef, Certificate};
use proofgate_proto::blob::ReadBlob;
use proofgate_transport::{DownloadChunks, Status};
use tokio::sync::{OnceCell, watch};

use super::ChunkedBlob;

/// The cache holds this many blobs, but only `MIN_CAPACITY` if they exceed `MAX_BYTES`.
const CAPACITY: usize = 8;
const MIN_CAPACITY: usize = 4;
const MAX_BYTES: u64 = 1 << 30;
/// A smaller blob stays until the capacity evicts it.
const MIN_LARGE_BYTES: u64 = 32 << 20;

/// Concurrent readers of one blob share one load.
#[derive(Default)]
pub struct BlobCache(Mutex<VecDeque<(BlobRef, Entry)>>);

#[derive(Default)]
struct Entry {
    cell: Arc<OnceCell<ChunkedBlob>>,
    /// The channel closes when the entry is evicted.
    eviction: watch::Sender<()>,
}

impl BlobCache {
    /// Returns `blob`, and runs `load` unless it is loaded or being loaded.
    pub async fn get_or_load(
        &self,
        blob: BlobRef,
        load: impl Future<Output = Result<ChunkedBlob, Status>>,
    ) -> Result<ChunkedBlob, Status> {
        self.get_cell(blob).get_or_try_init(|| load).await.cloned()
    }

    /// Returns `blob` if it is loaded, without waiting for a load in progress.
    pub fn get(&self, blob: BlobRef) -> Option<ChunkedBlob> {
        self.0
            .lock()
            .iter()
            .find(|(cached, _)| *cached == blob)
            .and_then(|(_, entry)| entry.cell.get().cloned())
    }

    /// Returns the stream that `request` asks for, if its blob is loaded. A bank's stream ends when the blob is
    /// evicted, so that it retains no memory outside the cache.
    pub fn answer_read(&self, request: &ReadBlob) -> Option<DownloadChunks> {
        let entries = self.0.lock();
        let (_, entry) = entries.iter().find(|(it, _)| *it == request.get_blob())?;
        let chunks = DownloadChunks::from(entry.cell.get()?.clone().answer_read(request.clone()));
        let mut eviction = entry.eviction.subscribe();
        Some(chunks.with_expiry(async move { _ = eviction.changed().await }))
    }

    /// Returns the most recently used blob of `length` bytes that is loaded.
    pub fn find_by_length(&self, length: u64) -> Option<ChunkedBlob> {
        let entries = self.0.lock();
        let mut matches = entries.iter().filter(|(cached, _)| cached.length == length);
        matches.find_map(|(_, entry)| entry.cell.get().cloned())
    }

    /// Stores `blob`, and evicts the least recently used one if the cache is full.
    pub fn insert(&self, blob: ChunkedBlob) {
        _ = self.get_cell(blob.get_reference()).set(blob);
    }

    /// Evicts `blob`.
    pub fn remove(&self, blob: BlobRef) {
        self.0.lock().retain(|(cached, _)| *cached != blob);
    }

    /// Evicts the large blobs among `public_blobs` that `certificate`, the latest one, does not name.
    /// Only banks that have fallen behind still read them.
    pub fn evict_superseded(&self, public_blobs: &[BlobRef], certificate: &Certificate) {
        let derivation_inputs = (certificate.get_publication().into_iter())
            .flat_map(|publication| [Some(publication.aggregate), publication.compact_step]);
        let mut current = Vec::from_iter(derivation_inputs.flatten());
        current.extend(certificate.state.list_blobs());
        self.0.lock().retain(|(blob, _)| {
            blob.length < MIN_LARGE_BYTES || current.contains(blob) || !public_blobs.contains(blob)
        });
    }

    fn get_cell(&self, blob: BlobRef) -> Arc<OnceCell<ChunkedBlob>> {
        let mut entries = self.0.lock();
        let index = entries.iter().position(|(cached, _)| *cached == blob);
        let entry = index
            .and_then(|index| entries.remove(index))
            .map(|(_, entry)| entry)
            .unwrap_or_default();
        let cell = entry.cell.clone();
        entries.push_front((blob, entry));
        entries.truncate(CAPACITY);
        while entries.len() > MIN_CAPACITY
            && entries
                .iter()
                .fold(0, |sum, (blob, _)| blob.length.saturating_add(sum))
                > MAX_BYTES
        {
            entries.pop_back();
        }
        cell
    }
}
