//! Lists the folds among a coordinator's blobs, so that it deletes each one after a restart too.
//!
//! Each has an empty file beside it, named `.fold-ROUND-PARTICIPANTS-HASH-LENGTH`. Like a temporary file, it
//! starts with a dot because it is no blob.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use proofgate_core::{BlobRef, folding::StoredFold, state::Fold};

use crate::files::list_file_names;

const PREFIX: &str = ".fold-";

pub(super) fn list_folds(directory: &Path) -> io::Result<Vec<StoredFold>> {
    let names = list_file_names(directory)?;
    Ok(names.iter().filter_map(|name| parse_name(name)).collect())
}

/// Returns the path of the entry, which is durable once `directory` is synced.
pub(super) fn create_entry(directory: &Path, stored: StoredFold) -> io::Result<PathBuf> {
    let path = get_path(directory, stored);
    File::create(&path)?;
    Ok(path)
}

pub(super) fn remove_entry(directory: &Path, stored: StoredFold) -> io::Result<()> {
    fs::remove_file(get_path(directory, stored))
}

fn get_path(directory: &Path, stored: StoredFold) -> PathBuf {
    let ((round, count), BlobRef { hash, length }) =
        (stored.get_position(), stored.fold.masked_sum);
    directory.join(format!("{PREFIX}{round}-{count}-{hash}-{length}"))
}

fn parse_name(name: &str) -> Option<StoredFold> {
    let mut fields = name.strip_prefix(PREFIX)?.split('-');
    Some(StoredFold {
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
