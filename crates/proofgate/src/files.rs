//! Reads and writes the files that commands name. Every error names its path.

use std::{
    fs,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use proofgate_client::{refuse_url, write_output_file};
use proofgate_model::{Declaration, ImportOptions, Model};

use crate::checkpoint::read_checkpoint;

/// The limit of the safetensors format.
const MAX_HEADER_BYTES: u64 = 100_000_000;
/// The bytes that are read of a file in another format, to name that format.
const FORMAT_DETECTION_BYTES: u64 = 4_096;

/// What an operator declares about the tensors of the argument `model`.
#[derive(clap::Args, Default, PartialEq)]
pub struct RoleOptions {
    /// Do not train the tensors whose whole name matches (* and ? are wildcards); repeatable. Integer tensors are always excluded
    #[arg(long = "exclude", value_name = "PATTERN", requires = "model")]
    excluded_patterns: Vec<String>,
    /// Declare the matching tensors shared, frozen, local, statistic, variance, variance:MEAN, input, scaling:FACTOR or tied:SOURCE; repeatable. An embedding table needs a role
    #[arg(long = "role", value_name = "PATTERN=ROLE", requires = "model", value_parser = parse_role)]
    tensor_roles: Vec<(String, Declaration)>,
}

fn parse_role(text: &str) -> anyhow::Result<(String, Declaration)> {
    let (pattern, role) = text.rsplit_once('=').context("expected PATTERN=ROLE")?;
    Ok((pattern.into(), role.parse()?))
}

/// Reads the file at `path`.
pub fn read_bytes(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Checks that a file can be created beside `path`, before work whose result would otherwise be lost.
pub fn check_writable(path: &Path) -> anyhow::Result<()> {
    ensure!(
        !path.is_dir(),
        "cannot write {}: it is a directory",
        path.display()
    );
    let probe = path.with_added_extension(format!("{}.tmp", std::process::id()));
    let result = write_output_file(&probe, &[]).and_then(|()| fs::remove_file(&probe));
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Reads the safetensors file at `path`, which may be a pipe. Memory for the tensors is allocated only
/// after the header has shown that they are within the limits of a model.
pub fn read_model_file(path: &Path, options: &ImportOptions) -> anyhow::Result<Vec<u8>> {
    let describe_failure = || format!("cannot read {}", path.display());
    let file = fs::File::open(path).with_context(describe_failure)?;
    let append_bytes = |bytes: &mut Vec<u8>, byte_count| {
        let result = (&file).take(byte_count).read_to_end(bytes);
        result.with_context(describe_failure)
    };
    let mut bytes = Vec::new();
    append_bytes(&mut bytes, size_of::<u64>() as u64)?;
    let header_length = (bytes.first_chunk().copied().map(u64::from_le_bytes))
        .filter(|&length| length <= MAX_HEADER_BYTES);
    append_bytes(&mut bytes, header_length.unwrap_or(FORMAT_DETECTION_BYTES))?;
    let expected =
        Model::check_limits(&bytes, options).with_context(|| path.display().to_string())?;
    let metadata = file.metadata().with_context(describe_failure)?;
    ensure!(
        !metadata.is_file() || metadata.len() == expected,
        "{}: its {} bytes are not the length that its header states, {expected}; it may be truncated",
        path.display(),
        metadata.len()
    );
    // One further byte shows that a pipe has more data than its header states.
    let remaining_count = expected + 1 - bytes.len() as u64;
    (bytes.try_reserve_exact(remaining_count as usize)).with_context(describe_failure)?;
    append_bytes(&mut bytes, remaining_count)?;
    Ok(bytes)
}

/// Creates an initial model from the safetensors file at `path`.
pub fn import_model(path: &Path, roles: &RoleOptions) -> anyhow::Result<Model> {
    let options = ImportOptions {
        excluded_patterns: roles.excluded_patterns.clone(),
        roles: roles.tensor_roles.clone(),
        ..ImportOptions::default()
    };
    let file = read_checkpoint(path, |path| read_model_file(path, &options))?;
    Model::import_with(&file, &options).with_context(|| path.display().to_string())
}

/// See [`write_output_file`].
pub fn write_file(path: &Path, contents: impl AsRef<[u8]>) -> anyhow::Result<()> {
    write_output_file(path, contents.as_ref())
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Fails if any argument that names a file or a directory is a URL.
pub fn refuse_urls(matches: &clap::ArgMatches) -> anyhow::Result<()> {
    let arguments =
        (matches.ids()).filter_map(|id| matches.try_get_many::<PathBuf>(id.as_str()).ok()?);
    for path in arguments.flatten() {
        refuse_url(path).with_context(|| path.display().to_string())?;
    }
    matches
        .subcommand()
        .map_or(Ok(()), |(_, it)| refuse_urls(it))
}
