//! The most recently read blobs, in memory.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use proofgate_core::{BlobRef, Certificate};
use proofgate_transport::Status;
use tokio::sync::OnceCell;

use super::ChunkedBlob;

/// The cache holds this many blobs, but only `MIN_CAPACITY` if they exceed `MAX_BYTES`.
const CAPACITY: usize = 8;
const MIN_CAPACITY: usize = 4;
const MAX_BYTES: u64 = 1 << 30;
/// A smaller blob stays until the capacity evicts it.
const MIN_LARGE_BYTES: u64 = 32 << 20;

/// Concurrent readers of one blob share one load.
#[derive(Default)]
pub struct BlobCache(Mutex<VecDeque<(BlobRef, Arc<OnceCell<ChunkedBlob>>)>>);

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
            .and_then(|(_, cell)| cell.get().cloned())
    }

    /// Returns the most recently used blob of `length` bytes that is loaded.
    pub fn find_by_length(&self, length: u64) -> Option<ChunkedBlob> {
        let entries = self.0.lock();
        let mut matches = entries.iter().filter(|(cached, _)| cached.length == length);
        matches.find_map(|(_, cell)| cell.get().cloned())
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
        let cell = index
            .and_then(|index| entries.remove(index))
            .map(|(_, cell)| cell)
            .unwrap_or_default();
        entries.push_front((blob, cell.clone()));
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
