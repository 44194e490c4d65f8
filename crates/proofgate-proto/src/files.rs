//! Reads configuration files.

use std::path::{Path, PathBuf};

use proofgate_core::Consortium;
use serde::de::DeserializeOwned;

/// A configuration file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    path: PathBuf,
    cause: String,
}

impl FileError {
    /// Creates the error of the file at `path`.
    pub fn new(path: &Path, cause: impl ToString) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}

/// Reads and parses the TOML file at `path`.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = std::fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    toml::from_str(&text).map_err(|error| FileError::new(path, error))
}

/// Reads and validates a `consortium.toml`.
pub fn load_consortium(path: &Path) -> Result<Consortium, FileError> {
    let consortium: Consortium = read_toml(path)?;
    consortium
        .validate()
        .map_err(|error| FileError::new(path, error))?;
    Ok(consortium)
}
