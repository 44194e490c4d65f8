//! The snapshot file: a checksum, a format version, the Raft metadata and the cluster state.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    Digest,
    encoding::{self, DecodeError},
    state::ClusterState,
};

use super::{LogId, SnapshotMeta, write_counter::verify_checksum};
use crate::files::write_durably;

const FORMAT_VERSION: u8 = 1;

pub(super) fn encode_snapshot(meta: &SnapshotMeta, state: &ClusterState) -> Bytes {
    encoding::encode_versioned(FORMAT_VERSION, &(meta, state)).into()
}

pub(super) fn decode_snapshot(bytes: &[u8]) -> Result<(SnapshotMeta, ClusterState), DecodeError> {
    encoding::decode_versioned(FORMAT_VERSION, bytes)
}

#[derive(Clone)]
pub(super) struct SnapshotStore {
    path: PathBuf,
    /// The metadata of the file. Its lock orders a local snapshot and one from the leader.
    stored: Arc<Mutex<Option<SnapshotMeta>>>,
}

impl SnapshotStore {
    pub fn new(directory: &Path) -> Self {
        Self {
            path: directory.join("snapshot"),
            stored: Arc::default(),
        }
    }

    /// Reads and decodes the file at start-up.
    pub fn load(&self) -> Result<Option<(SnapshotMeta, ClusterState)>, super::OpenError> {
        if !self.path.try_exists()? {
            return Ok(None);
        }
        let (meta, state) = decode_snapshot(&self.read_payload()?)?;
        *self.stored.lock() = Some(meta.clone());
        Ok(Some((meta, state)))
    }

    pub fn read(&self) -> io::Result<Option<super::Snapshot>> {
        let stored = self.stored.lock();
        stored
            .clone()
            .map(|meta| {
                Ok(super::Snapshot {
                    meta,
                    snapshot: self.read_payload()?,
                })
            })
            .transpose()
    }

    /// Stores `bytes` unless the file is newer.
    pub fn write(&self, meta: &SnapshotMeta, bytes: &[u8]) -> io::Result<()> {
        let mut stored = self.stored.lock();
        let stored_log_id: Option<LogId> = stored.as_ref().and_then(|stored| stored.last_log_id);
        if stored_log_id <= meta.last_log_id {
            write_durably(&self.path, &[&Digest::compute(bytes).0, bytes])?;
            *stored = Some(meta.clone());
        }
        Ok(())
    }

    fn read_payload(&self) -> io::Result<Bytes> {
        let bytes = Bytes::from(fs::read(&self.path)?);
        Ok(bytes.slice_ref(verify_checksum(&bytes)?))
    }
}
