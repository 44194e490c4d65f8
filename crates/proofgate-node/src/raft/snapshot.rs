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
    LogId, SnapshotMeta, certificate_files::CertificateFiles, open_error::OpenError,
    write_counter::verify_checksum,
};
use crate::{
    failpoint,
    files::{retry_while_full, write_durably},
    schema,
};

/// That of a whole snapshot, as one node sends it to another.
const FORMAT_VERSION: u8 = 2;
/// That of a stored snapshot that names [`CertificateFiles`].
const SPLIT_FORMAT_VERSION: u8 = 3;

/// The state of a snapshot. It keeps version 1 until a command of this release has been applied.
#[allow(clippy::large_enum_variant, reason = "one value exists at a time")]
#[derive(Clone)]
pub(crate) enum StoredState {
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

fn decode_snapshot(bytes: &Bytes) -> Result<(SnapshotMeta, StoredState), DecodeError> {
    match bytes.first() {
        Some(1) => {
            encoding::decode_versioned(1, bytes).map(|(meta, state)| (meta, StoredState::V1(state)))
        }
        _ => schema::Snapshot::decode_versioned(FORMAT_VERSION, bytes.clone())
            .map(|(meta, state)| (meta, StoredState::Current(state))),
    }
}

/// Decodes the contents of a snapshot file after its checksum, which they may not match. The inner error
/// is that of a file of certificates, which the state then lacks.
pub(super) fn decode_stored_snapshot(
    bytes: &Bytes,
    is_intact: bool,
    files: &mut CertificateFiles,
) -> Result<(SnapshotMeta, StoredState, io::Result<()>), DecodeError> {
    let [SPLIT_FORMAT_VERSION, payload @ ..] = &bytes[..] else {
        let decode = if is_intact {
            decode_snapshot
        } else {
            decode_received_snapshot
        };
        return decode(bytes).map(|(meta, state)| (meta, state, Ok(())));
    };
    if !is_intact {
        schema::SplitSnapshot::LAYOUT.check_encoding(payload)?;
    }
    let (meta, mut state, hashes): (_, _, Vec<Digest>) =
        schema::SplitSnapshot::decode_versioned(SPLIT_FORMAT_VERSION, bytes.clone())?;
    let loaded = files.load(&mut state, &hashes);
    Ok((meta, StoredState::Current(state), loaded))
}

#[derive(Clone)]
pub(super) struct SnapshotStore {
    path: PathBuf,
    /// The last log id of the file, and its certificates. The lock orders a local snapshot and one from the leader.
    stored: Arc<Mutex<(Option<LogId>, CertificateFiles)>>,
}

impl SnapshotStore {
    pub fn new(directory: &Path) -> Self {
        Self {
            path: directory.join("snapshot"),
            stored: Arc::new(Mutex::new((None, CertificateFiles::new(directory)))),
        }
    }

    /// Reads and decodes the file.
    pub fn load(&self) -> Result<Option<(SnapshotMeta, StoredState)>, OpenError> {
        let (last_log_id, files) = &mut *self.stored.lock();
        if last_log_id.is_none() && !self.path.try_exists()? {
            return Ok(None);
        }
        let bytes = Bytes::from(fs::read(&self.path)?);
        let payload = bytes.slice_ref(verify_checksum(&bytes)?);
        let (meta, state, loaded) = decode_stored_snapshot(&payload, true, files)?;
        loaded?;
        *last_log_id = meta.last_log_id;
        Ok(Some((meta, state)))
    }

    /// Stores `state` unless the file is newer. It waits for disk space, since any error stops Raft.
    pub fn write(&self, meta: &SnapshotMeta, state: &StoredState) -> io::Result<()> {
        retry_while_full(|| self.try_write(meta, state.clone()))
    }

    fn try_write(&self, meta: &SnapshotMeta, mut state: StoredState) -> io::Result<()> {
        failpoint::check_disk_space("snapshot_write")?;
        let (last_log_id, files) = &mut *self.stored.lock();
        if *last_log_id > meta.last_log_id {
            return Ok(());
        }
        let hashes = match &mut state {
            StoredState::Current(state) => files.store(state)?,
            StoredState::V1(_) => Vec::new(),
        };
        let bytes = match state {
            StoredState::Current(state) if !hashes.is_empty() => {
                let snapshot = (meta.clone(), state, hashes.clone());
                schema::SplitSnapshot::encode_versioned(SPLIT_FORMAT_VERSION, &snapshot).into()
            }
            state => encode_snapshot(meta, &state),
        };
        write_durably(&self.path, &[&Digest::compute(&bytes).0, &bytes])?;
        *last_log_id = meta.last_log_id;
        files.retain(&hashes)
    }
}
