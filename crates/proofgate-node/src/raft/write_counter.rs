//! Detects a data directory that has gone back in time.
//!
//! The log and its counter, which lies in the identity directory, both count the log's commits. The
//! counter is synced after the log and before any acknowledgement, so a log whose count is lower has
//! lost an acknowledged write. Each Raft id has its own counter, and none is ever deleted or lowered:
//! a log that was absent for a while is still recognized as intact.

use std::{
    fs,
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use proofgate_core::{Digest, encoding};
use serde::{Deserialize, Serialize};

use super::{open_error::OpenError, types::REJOINED_BIT};
use crate::{
    failpoint,
    files::{list_file_names, write_durably},
};

/// The counter of a formatted disk, and of any disk of version 1. The others append their Raft id.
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
    /// `None` once the log is known to be behind, after which no write is acknowledged.
    file: Mutex<Option<File>>,
    pub raft_id: u64,
    write_count: AtomicU64,
}

impl WriteCounter {
    /// Returns whether the coordinator has had any disk.
    pub fn any_exists(identity_directory: &Path) -> io::Result<bool> {
        let names = list_file_names(identity_directory)?;
        Ok(names.iter().any(|name| name.starts_with(FILE_NAME)))
    }

    /// Returns whether the disk with `raft_id` has been created, unless it is a formatted one.
    pub fn exists(identity_directory: &Path, raft_id: u64) -> io::Result<bool> {
        get_path(identity_directory, raft_id).try_exists()
    }

    pub fn create(identity_directory: &Path, raft_id: u64) -> io::Result<()> {
        let path = match raft_id & REJOINED_BIT {
            0 => identity_directory.join(FILE_NAME),
            _ => get_path(identity_directory, raft_id),
        };
        let position = DiskPosition {
            raft_id,
            write_count: 0,
        };
        write_durably(&path, &[&encode(position)])
    }

    pub fn open(identity_directory: &Path, raft_id: u64) -> Result<Self, OpenError> {
        let mut path = get_path(identity_directory, raft_id);
        if !path.try_exists()? {
            path = identity_directory.join(FILE_NAME);
        }
        let position: DiskPosition =
            encoding::decode_versioned(FORMAT_VERSION, verify_checksum(&fs::read(&path)?)?)?;
        if position.raft_id != raft_id {
            return Err(OpenError::Unusable(format!(
                "there is none for Raft id {raft_id}"
            )));
        }
        Ok(Self {
            file: Mutex::new(Some(File::options().write(true).open(&path)?)),
            raft_id,
            write_count: position.write_count.into(),
        })
    }

    pub fn get_count(&self) -> u64 {
        self.write_count.load(Ordering::Acquire)
    }

    pub fn store_count(&self, write_count: u64) -> io::Result<()> {
        failpoint::trigger("counter_write");
        let file = self.file.lock();
        let file = file
            .as_ref()
            .ok_or_else(|| io::Error::other("the log is behind its write counter"))?;
        self.write_record(file, write_count)?;
        self.write_count.store(write_count, Ordering::Release);
        Ok(())
    }

    /// Records that the disk has had `write_count` commits, more than the open log holds. That log
    /// acknowledges no further write, and the next start sets it aside.
    pub fn raise_above_log(&self, write_count: u64) -> io::Result<()> {
        let Some(file) = self.file.lock().take() else {
            return Ok(());
        };
        // The log can be one commit ahead of its counter.
        self.write_record(&file, write_count.max(self.get_count().saturating_add(2)))
    }

    /// Overwrites the record, which has a fixed length and lies within one sector.
    fn write_record(&self, file: &File, write_count: u64) -> io::Result<()> {
        let position = DiskPosition {
            raft_id: self.raft_id,
            write_count,
        };
        file.write_all_at(&encode(position), 0)?;
        file.sync_data()
    }
}

fn get_path(identity_directory: &Path, raft_id: u64) -> PathBuf {
    identity_directory.join(format!("{FILE_NAME}.{raft_id:016x}"))
}

fn encode(position: DiskPosition) -> Vec<u8> {
    let payload = encoding::encode_versioned(FORMAT_VERSION, &position);
    [&Digest::compute(&payload).0[..], &payload].concat()
}

/// Returns what follows the 32-byte checksum at the start of `bytes`.
pub(crate) fn verify_checksum(bytes: &[u8]) -> io::Result<&[u8]> {
    let checked = bytes
        .split_first_chunk()
        .filter(|(checksum, payload)| **checksum == Digest::compute(payload).0);
    checked
        .map(|(_, payload)| payload)
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "checksum mismatch"))
}
