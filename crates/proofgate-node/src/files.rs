//! Durable file operations.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    sync::atomic::AtomicU64,
};

use proofgate_core::timeouts::RETRY_DELAY;
use tempfile::NamedTempFile;

const TEMPORARY_PREFIX: &str = ".partial-";
/// A longer file is synced in steps, so the log's sync waits for one of them and not for all: 64 ms at 125 MiB/s.
const MAX_UNSYNCED_BYTES: usize = 8 << 20;

/// The bytes of log records, and of folds, that this process has synced for all tasks.
pub(crate) static SYNCED_LOG_BYTES: AtomicU64 = AtomicU64::new(0);
pub(crate) static SYNCED_FOLD_BYTES: AtomicU64 = AtomicU64::new(0);

/// Replaces the file at `path` with `parts`, atomically and durably. Only the owner can read it.
pub(crate) fn write_durably(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    let mut file = create_temporary_file(get_parent(path))?;
    let mut unsynced_bytes = 0;
    for chunk in parts
        .iter()
        .flat_map(|part| part.chunks(MAX_UNSYNCED_BYTES))
    {
        if unsynced_bytes >= MAX_UNSYNCED_BYTES {
            file.as_file().sync_data()?;
            unsynced_bytes = 0;
        }
        file.write_all(chunk)?;
        unsynced_bytes += chunk.len();
    }
    file.as_file().sync_data()?;
    file.persist(path)?;
    sync_parent(path)
}

/// Creates a file that is deleted when it is dropped, or by [`prepare_directory`].
pub(crate) fn create_temporary_file(directory: &Path) -> io::Result<NamedTempFile> {
    (tempfile::Builder::new().prefix(TEMPORARY_PREFIX)).tempfile_in(directory)
}

/// Creates `directory` durably, and cleans up after interrupted calls of [`write_durably`]: it removes
/// their temporary files, and makes their renames durable, since callers trust the files that they find.
pub(crate) fn prepare_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    sync_parent(directory)?;
    File::open(directory)?.sync_all()?;
    list_file_names(directory)?
        .into_iter()
        .filter(|name| name.starts_with(TEMPORARY_PREFIX))
        .try_for_each(|name| fs::remove_file(directory.join(name)))
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded].contains(&error.kind())
}

/// Blocks until the disk has space for `write`, which must be safe to repeat. Only a running node
/// deletes the bodies of ended rounds, so one that exited could never free its disk.
pub(crate) fn retry_while_full<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match write() {
            Err(error) if is_disk_full(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "a write waits for disk space");
                }
                std::thread::sleep(RETRY_DELAY);
            }
            result => return result,
        }
    }
}

/// Makes the creation or renaming of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(get_parent(path))?.sync_all()
}

pub(crate) fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(directory)?
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
        .collect()
}

fn get_parent(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}
