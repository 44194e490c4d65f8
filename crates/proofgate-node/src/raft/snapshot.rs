//! The snapshot file: a checksum, a format version, the Raft metadata and the cluster state.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    Digest, encoding, encoding::DecodeError, protobuf::Message, state::ClusterState, v1,
};

use super::{
    LogId, SnapshotMeta, open_error::OpenError, types::Snapshot, write_counter::verify_checksum,
};
use crate::{
    failpoint,
    files::{retry_while_full, write_durably},
    schema,
};

const FORMAT_VERSION: u8 = 2;

/// The state of a snapshot. It keeps version 1 until a command of this release has been applied.
#[allow(clippy::large_enum_variant, reason = "one value exists at a time")]
pub(super) enum StoredState {
    Current(ClusterState),
    V1(v1::ClusterState),
}

pub(super) fn encode_snapshot(meta: &SnapshotMeta, state: &StoredState) -> Bytes {
    match state {
        StoredState::Current(state) => {
            schema::Snapshot::encode_versioned(FORMAT_VERSION, &(meta.clone(), state.clone()))
        }
        StoredState::V1(state) => encoding::encode_versioned(1, &(meta, state)),
    }
    .into()
}

/// Decodes another node's snapshot, unless that takes far more memory than its length.
pub(super) fn decode_received_snapshot(
    bytes: &Bytes,
) -> Result<(SnapshotMeta, StoredState), DecodeError> {
    if let [FORMAT_VERSION, payload @ ..] = &bytes[..] {
        schema::Snapshot::LAYOUT.check_encoding(payload)?;
    }
    decode_snapshot(bytes)
}

pub(super) fn decode_snapshot(bytes: &Bytes) -> Result<(SnapshotMeta, StoredState), DecodeError> {
    match bytes.first() {
        Some(1) => {
            encoding::decode_versioned(1, bytes).map(|(meta, state)| (meta, StoredState::V1(state)))
        }
        _ => schema::Snapshot::decode_versioned(FORMAT_VERSION, bytes.clone())
            .map(|(meta, state)| (meta, StoredState::Current(state))),
    }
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
    pub fn load(&self) -> Result<Option<(SnapshotMeta, StoredState)>, OpenError> {
        if !self.path.try_exists()? {
            return Ok(None);
        }
        let (meta, state) = decode_snapshot(&self.read_payload()?)?;
        *self.stored.lock() = Some(meta.clone());
        Ok(Some((meta, state)))
    }

    pub fn read(&self) -> io::Result<Option<Snapshot>> {
        let stored = self.stored.lock();
        stored
            .clone()
            .map(|meta| {
                Ok(Snapshot {
                    meta,
                    snapshot: self.read_payload()?,
                })
            })
            .transpose()
    }

    /// Stores `bytes` unless the file is newer. It waits for disk space, since any error stops Raft.
    pub fn write(&self, meta: &SnapshotMeta, bytes: &[u8]) -> io::Result<()> {
        let checksum = Digest::compute(bytes);
        retry_while_full(|| self.try_write(meta, &[&checksum.0, bytes]))
    }

    fn try_write(&self, meta: &SnapshotMeta, parts: &[&[u8]]) -> io::Result<()> {
        failpoint::check_disk_space("snapshot_write")?;
        let mut stored = self.stored.lock();
        let stored_log_id: Option<LogId> = stored.as_ref().and_then(|stored| stored.last_log_id);
        if stored_log_id <= meta.last_log_id {
            write_durably(&self.path, parts)?;
            *stored = Some(meta.clone());
        }
        Ok(())
    }

    fn read_payload(&self) -> io::Result<Bytes> {
        let bytes = Bytes::from(fs::read(&self.path)?);
        Ok(bytes.slice_ref(verify_checksum(&bytes)?))
    }
}
