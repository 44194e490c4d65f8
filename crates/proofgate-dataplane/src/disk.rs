//! File operations whose failures must not be missed.

use std::{fs::File, io};

/// Syncs `file` and evicts its pages, so that later reads return what the disk holds.
///
/// After a failed sync, Linux keeps the unwritten pages in its cache as clean, and the next sync succeeds.
/// A process that opens the file later would take those bytes for durable.
pub fn drop_cached_pages(file: &File) -> io::Result<()> {
    file.sync_data()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}
