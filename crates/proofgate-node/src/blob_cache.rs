//! The most recently read blobs, in memory.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::BlobRef;
use proofgate_proto::bank::MAX_RANGE_BYTES;
use proofgate_transport::Status;
use tokio::sync::OnceCell;

const CAPACITY: usize = 8;

/// Concurrent readers of one blob share one load.
#[derive(Default)]
pub(crate) struct BlobCache(Mutex<VecDeque<(BlobRef, Arc<OnceCell<Bytes>>)>>);

impl BlobCache {
    pub async fn get_or_load(
        &self,
        blob: BlobRef,
        load: impl Future<Output = Result<Bytes, Status>>,
    ) -> Result<Bytes, Status> {
        self.get_cell(blob).get_or_try_init(|| load).await.cloned()
    }

    /// Returns `blob` if it is loaded, without waiting for a load in progress.
    pub fn get(&self, blob: BlobRef) -> Option<Bytes> {
        self.0
            .lock()
            .iter()
            .find(|(cached, _)| *cached == blob)
            .and_then(|(_, cell)| cell.get().cloned())
    }

    pub fn insert(&self, blob: BlobRef, bytes: Bytes) -> Bytes {
        _ = self.get_cell(blob).set(bytes.clone());
        bytes
    }

    pub fn remove(&self, blob: BlobRef) {
        self.0.lock().retain(|(cached, _)| *cached != blob);
    }

    fn get_cell(&self, blob: BlobRef) -> Arc<OnceCell<Bytes>> {
        let mut entries = self.0.lock();
        let index = entries.iter().position(|(cached, _)| *cached == blob);
        let cell = index
            .and_then(|index| entries.remove(index))
            .map(|(_, cell)| cell)
            .unwrap_or_default();
        entries.push_front((blob, cell.clone()));
        entries.truncate(CAPACITY);
        cell
    }
}

/// Returns the range of `bytes` that starts at `offset`.
pub(crate) fn slice_range(bytes: &Bytes, offset: u64) -> Result<Bytes, Status> {
    let start = usize::try_from(offset)
        .ok()
        .filter(|&start| start < bytes.len());
    let start = start.ok_or_else(|| {
        Status::out_of_range(format!(
            "offset is {offset}; the blob has {} bytes",
            bytes.len()
        ))
    })?;
    Ok(bytes.slice(start..bytes.len().min(start + MAX_RANGE_BYTES)))
}
