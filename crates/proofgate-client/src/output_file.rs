//! Writes a file at a path that the user has chosen.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

/// Replaces the file at `path` atomically, so that a reader or a crash never sees a partial file.
/// It follows symbolic links, and keeps the mode of an existing file. A file that this process has open
/// for writing is refused, unless it is empty, like a new temporary one, and so has no mapping.
pub fn write_output_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    refuse_url(path)?;
    // This fails for a cycle of links.
    let previous = path.try_exists()?.then(|| fs::metadata(path)).transpose()?;
    // A rename would replace a device or a pipe with a regular file.
    if previous.as_ref().is_some_and(|it| !it.is_file()) {
        return Err(io::Error::other("it is not a regular file"));
    }
    match previous.as_ref().filter(|it| is_open_for_writing(it)) {
        Some(file) if file.len() == 0 => return fs::write(path, contents),
        Some(_) => {
            return Err(io::Error::other(
                "this process has it open for writing, so replacing it would leave that descriptor stale, and overwriting it would change its mappings; close it first, or empty the open file and write through it",
            ));
        }
        None => {}
    }
    let mut path = std::path::absolute(path)?;
    while path.is_symlink() {
        path = path.with_file_name(path.read_link()?);
    }
    let directory = path.parent().expect("the root is not a regular file");
    fs::create_dir_all(directory)?;
    let mut file = tempfile::Builder::new()
        .permissions(fs::Permissions::from_mode(
            previous.as_ref().map_or(0o666, MetadataExt::mode),
        ))
        .tempfile_in(directory)?;
    if let Some(previous) = previous {
        // Only root may change the owner, and some file systems have neither owners nor modes.
        _ = fchown(&file, None, Some(previous.gid()));
        _ = fchown(&file, Some(previous.uid()), None);
        _ = file.as_file().set_permissions(previous.permissions());
    }
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    Ok(())
}

/// Fails for a path such as `s3://bucket/name`, which would name a local directory `s3:`. So would `s3:/bucket/name`,
/// which Python's `pathlib` makes of it.
pub fn refuse_url(path: &Path) -> io::Result<()> {
    let is_scheme = |text: &str| {
        text.starts_with(|it: char| it.is_ascii_alphabetic())
            && (text.chars()).all(|it| it.is_ascii_alphanumeric() || "+-.".contains(it))
    };
    match path.to_string_lossy().split_once(":/") {
        Some((scheme, _)) if is_scheme(scheme) => Err(io::Error::other(
            "expected a local path, not a URL; only `proofgate archive --to` writes to an S3 store",
        )),
        _ => Ok(()),
    }
}

/// Ignores the standard streams, whose later output would overwrite the contents.
fn is_open_for_writing(file: &fs::Metadata) -> bool {
    let mut descriptors = fs::read_dir("/dev/fd").into_iter().flatten().flatten();
    descriptors.any(|entry| {
        !matches!(entry.file_name().to_str(), Some("0" | "1" | "2"))
            && entry
                .metadata()
                .is_ok_and(|it| !it.permissions().readonly())
            && fs::metadata(entry.path())
                .is_ok_and(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
    })
}
