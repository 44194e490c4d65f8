//! Files named by their hash. Every read checks the hash, so a corrupt file counts as missing.

use std::{
    collections::HashSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use parking_lot::Mutex;
use proofgate_core::{BlobRef, Digest};
use proofgate_dataplane::blob::{ChunkedBlob, hash_file};

use crate::{
    failpoint,
    files::{prepare_directory, write_durably},
    monitor::Monitor,
    node::run_blocking,
};

const DIRECTORY_NAME: &str = "blobs";

pub(super) struct BlobFiles {
    pub directory: PathBuf,
    /// The files that the previous collection found unreferenced, and that were not written since.
    garbage: Mutex<HashSet<Digest>>,
    monitor: Arc<Monitor>,
}

impl BlobFiles {
    pub fn open(data_directory: &Path, monitor: Arc<Monitor>) -> anyhow::Result<Arc<Self>> {
        let directory = data_directory.join(DIRECTORY_NAME);
        prepare_directory(&directory)
            .with_context(|| format!("cannot open {}", directory.display()))?;
        Ok(Arc::new(Self {
            directory,
            garbage: Mutex::default(),
            monitor,
        }))
    }

    pub fn get_path(&self, hash: Digest) -> PathBuf {
        self.directory.join(hash.to_string())
    }

    pub fn write_file(&self, blob: BlobRef, bytes: &[u8]) -> io::Result<()> {
        failpoint::check_disk_space("blob_write")?;
        self.garbage.lock().remove(&blob.hash);
        write_durably(&self.get_path(blob.hash), &[bytes])
    }

    pub async fn read_file(self: Arc<Self>, blob: BlobRef) -> Option<ChunkedBlob> {
        run_blocking(move || {
            let stored = ChunkedBlob::compute(fs::read(self.get_path(blob.hash)).ok()?.into());
            self.check_contents(blob, stored.get_reference())
                .then_some(stored)
        })
        .await
    }

    /// Returns whether the file of `blob` is intact, without holding it in memory.
    pub async fn verify_file(self: Arc<Self>, blob: BlobRef) -> bool {
        run_blocking(move || {
            let found = fs::File::open(self.get_path(blob.hash)).and_then(hash_file);
            found.is_ok_and(|found| self.check_contents(blob, found))
        })
        .await
    }

    /// Returns whether `found`, the contents of the file of `blob`, are that blob.
    fn check_contents(&self, blob: BlobRef, found: BlobRef) -> bool {
        if found.hash != blob.hash {
            let path = self.get_path(blob.hash);
            self.monitor.raise_alarm(
                "corrupt_blob",
                format!("{} has the hash {}", path.display(), found.hash),
            );
            // Maintenance copies a blob whose file is missing.
            _ = fs::rename(&path, path.with_extension("corrupt"));
        }
        found == blob
    }

    pub async fn remove_file(self: Arc<Self>, blob: BlobRef) {
        run_blocking(move || {
            self.garbage.lock().remove(&blob.hash);
            _ = fs::remove_file(self.get_path(blob.hash));
        })
        .await
    }

    /// Deletes the files of `stored` that this call and the previous one both find unreferenced.
    /// A whole round lies between two calls, so a blob whose log entry is still on its way survives.
    pub fn collect_garbage(
        &self,
        stored: Vec<Digest>,
        referenced: &HashSet<Digest>,
    ) -> io::Result<()> {
        let mut garbage = self.garbage.lock();
        let unreferenced = stored.into_iter().filter(|hash| !referenced.contains(hash));
        let (expired, candidates): (HashSet<_>, _) =
            unreferenced.partition(|hash| garbage.contains(hash));
        *garbage = candidates;
        expired
            .into_iter()
            .try_for_each(|hash| fs::remove_file(self.get_path(hash)))
    }
}

/// Returns the file of a blob, for a reader without [`BlobFiles`].
pub(super) fn get_blob_path(data_directory: &Path, hash: Digest) -> PathBuf {
    data_directory.join(DIRECTORY_NAME).join(hash.to_string())
}
