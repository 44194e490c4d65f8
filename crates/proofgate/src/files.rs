//! Reads and writes the files that commands name. Every error names its path.

use std::{fs, io::Write, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, ensure};

/// Reads the file at `path`.
pub fn read_bytes(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces the file at `path` atomically, so that a reader or a crash never sees a partial file.
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    let write = || -> anyhow::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().context("the path has no file name")?;
        // A rename would replace a device or a pipe, such as /dev/stdout, with a regular file.
        ensure!(path.is_file() || !path.exists(), "it is not a regular file");
        fs::create_dir_all(directory)?;
        let mut file = tempfile::Builder::new()
            .permissions(fs::Permissions::from_mode(0o666))
            .tempfile_in(directory)?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
