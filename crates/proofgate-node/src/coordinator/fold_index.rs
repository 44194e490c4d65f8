//! Lists the folds among a coordinator's blobs, so that it deletes each one after a restart too.
//!
//! Each has an empty file beside it, named `.fold-ROUND-PARTICIPANTS-HASH-LENGTH`. Like a temporary file, it
//! starts with a dot because it is no blob.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use proofgate_core::{BlobRef, state::Fold};

use crate::files::{list_file_names, sync_parent};

const PREFIX: &str = ".fold-";

/// One fold of one round.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct IndexedFold {
    pub round: u64,
    pub fold: Fold,
}

impl IndexedFold {
    pub fn list_stored(directory: &Path) -> io::Result<Vec<Self>> {
        let names = list_file_names(directory)?;
        Ok(names.iter().filter_map(|name| Self::parse(name)).collect())
    }

    /// Returns the round and the participant count, which order the folds.
    pub fn get_position(&self) -> (u64, u32) {
        (self.round, self.fold.participant_count)
    }

    pub fn write_file(&self, directory: &Path) -> io::Result<()> {
        let path = self.get_path(directory);
        File::create(&path)?;
        sync_parent(&path)
    }

    pub fn remove_file(&self, directory: &Path) -> io::Result<()> {
        fs::remove_file(self.get_path(directory))
    }

    fn get_path(&self, directory: &Path) -> PathBuf {
        let ((round, count), BlobRef { hash, length }) =
            (self.get_position(), self.fold.masked_sum);
        directory.join(format!("{PREFIX}{round}-{count}-{hash}-{length}"))
    }

    fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(PREFIX)?.split('-');
        Some(Self {
            round: fields.next()?.parse().ok()?,
            fold: Fold {
                participant_count: fields.next()?.parse().ok()?,
                masked_sum: BlobRef {
                    hash: fields.next()?.parse().ok()?,
                    length: fields.next()?.parse().ok()?,
                },
            },
        })
    }
}
