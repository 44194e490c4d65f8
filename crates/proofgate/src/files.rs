//! Reads and writes the files that commands name. Every error names its path.

use std::{
    fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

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

/// Replaces each directory in `paths` with its files that have `extension`, in name order.
pub fn expand_directories(paths: &[PathBuf], extension: &str) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push(path.clone());
            continue;
        }
        let entries =
            fs::read_dir(path).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
        let mut matches: Vec<PathBuf> =
            entries.with_context(|| format!("cannot list {}", path.display()))?;
        matches.retain(|file| file.extension().is_some_and(|found| found == extension));
        ensure!(
            !matches.is_empty(),
            "{} has no .{extension} file",
            path.display()
        );
        matches.sort();
        files.append(&mut matches);
    }
    Ok(files)
}
