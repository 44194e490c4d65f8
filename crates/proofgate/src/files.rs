//! Reads and writes the files that commands name. Every error names its path.

use std::{
    fs,
    io::{Read, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::{Context, ensure};
use proofgate_model::{MAX_MODEL_BYTES, Model, ModelError};

/// The limit of the safetensors format.
const MAX_HEADER_BYTES: u64 = 100_000_000;

/// Reads the file at `path`.
pub fn read_bytes(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads the safetensors file at `path`, unless its length or its header exceeds a limit of a model.
pub fn read_model_file(path: &Path, excluded_patterns: &[String]) -> anyhow::Result<Vec<u8>> {
    let describe_failure = || format!("cannot read {}", path.display());
    let mut file = fs::File::open(path).with_context(describe_failure)?;
    let length = file.metadata().with_context(describe_failure)?.len();
    let prefix_length = size_of::<u64>();
    // A pipe has the length 0.
    if length < prefix_length as u64 {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)
            .with_context(describe_failure)?;
        return Ok(bytes);
    }
    let describe_file = || path.display().to_string();
    if length > MAX_MODEL_BYTES as u64 {
        return Err(ModelError::TooLarge(length)).with_context(describe_file);
    }
    // The zeroed pages occupy no memory until they are written.
    let mut bytes = vec![0; length as usize];
    let mut read_bytes = |bytes: &mut [u8]| file.read_exact(bytes).with_context(describe_failure);
    let mut prefix = [0; size_of::<u64>()];
    read_bytes(&mut prefix)?;
    bytes[..prefix_length].copy_from_slice(&prefix);
    let header_length = u64::from_le_bytes(prefix).min(MAX_HEADER_BYTES) as usize;
    let data_start = bytes.len().min(prefix_length + header_length);
    read_bytes(&mut bytes[prefix_length..data_start])?;
    Model::check_limits(&bytes, excluded_patterns).with_context(describe_file)?;
    read_bytes(&mut bytes[data_start..])?;
    Ok(bytes)
}

/// Creates an initial model from the safetensors file at `path`.
pub fn import_model(path: &Path, excluded_patterns: &[String]) -> anyhow::Result<Model> {
    Model::import(
        &read_model_file(path, excluded_patterns)?,
        excluded_patterns,
    )
    .with_context(|| path.display().to_string())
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
