//! Detects a data directory that has gone back in time.
//!
//! The log and this file, which lies in the identity directory, both count the log's commits. The
//! file is synced after the log and before any acknowledgement, so a log whose count is lower has
//! lost an acknowledged write.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use proofgate_core::{Digest, encoding};
use serde::{Deserialize, Serialize};

use super::OpenError;
use crate::{
    failpoint,
    files::{sync_parent, write_durably},
};

const FILE_NAME: &str = "write-counter";
const FORMAT_VERSION: u8 = 1;

/// A disk and the number of commits to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DiskPosition {
    #[serde(with = "postcard::fixint::le")]
    pub raft_id: u64,
    #[serde(with = "postcard::fixint::le")]
    pub write_count: u64,
}

pub(super) struct WriteCounter {
    path: PathBuf,
    file: File,
    pub raft_id: u64,
    write_count: AtomicU64,
}

impl WriteCounter {
    pub fn exists(identity_directory: &Path) -> bool {
        identity_directory.join(FILE_NAME).exists()
    }

    pub fn create(identity_directory: &Path, raft_id: u64) -> io::Result<()> {
        write_durably(
            &identity_directory.join(FILE_NAME),
            &[&encode(DiskPosition {
                raft_id,
                write_count: 0,
            })],
        )
    }

    pub fn open(identity_directory: &Path) -> Result<Self, OpenError> {
        let path = identity_directory.join(FILE_NAME);
        let position: DiskPosition =
            encoding::decode_versioned(FORMAT_VERSION, verify_checksum(&fs::read(&path)?)?)?;
        let file = File::options().write(true).open(&path)?;
        Ok(Self {
            path,
            file,
            raft_id: position.raft_id,
            write_count: position.write_count.into(),
        })
    }

    pub fn get_count(&self) -> u64 {
        self.write_count.load(Ordering::Acquire)
    }

    /// Overwrites the record, which has a fixed length and lies within one sector.
    pub fn store_count(&self, write_count: u64) -> io::Result<()> {
        failpoint::trigger("counter_write");
        self.file.write_all_at(
            &encode(DiskPosition {
                raft_id: self.raft_id,
                write_count,
            }),
            0,
        )?;
        self.file.sync_data()?;
        self.write_count.store(write_count, Ordering::Release);
        Ok(())
    }

    /// Deletes the record, so that the next start sets the data aside.
    pub fn invalidate(&self) -> io::Result<()> {
        fs::remove_file(&self.path)?;
        sync_parent(&self.path)
    }
}

fn encode(position: DiskPosition) -> Vec<u8> {
    let payload = encoding::encode_versioned(FORMAT_VERSION, &position);
    [&Digest::compute(&payload).0[..], &payload].concat()
}

/// Returns what follows the 32-byte checksum at the start of `bytes`.
pub(super) fn verify_checksum(bytes: &[u8]) -> io::Result<&[u8]> {
    let checked = bytes
        .split_first_chunk()
        .filter(|(checksum, payload)| **checksum == Digest::compute(payload).0);
    checked
        .map(|(_, payload)| payload)
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch"))
}
