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
    let text =
        proofgate_transport::pki::read_text(path).map_err(|error| FileError::new(path, error))?;
    toml::from_str(&text).map_err(|error| FileError::new(path, describe_toml_error(&text, &error)))
}

/// Names the line and its key, but not its value: a key file that is named by mistake stays out of the logs.
fn describe_toml_error(text: &str, error: &toml::de::Error) -> String {
    let Some(span) = error.span().filter(|span| span.end > 0) else {
        return error.message().to_owned();
    };
    let line_index = text
        .bytes()
        .take(span.start)
        .filter(|&byte| byte == b'\n')
        .count();
    let line = text.lines().nth(line_index).unwrap_or_default();
    let hint = if line.contains(['\u{a0}', '\u{201c}', '\u{201d}']) {
        "; the line has a no-break space or typographic quotes"
    } else {
        ""
    };
    // What precedes a `=` inside a value, such as a password, is no key.
    let is_key = |key: &&str| (key.chars()).all(|it| it.is_alphanumeric() || "_-.".contains(it));
    let key = line.split_once('=').map(|(key, _)| key.trim());
    let key = (key.filter(is_key)).map_or(String::new(), |key| format!(" ({key})"));
    format!("line {}{key}: {}{hint}", line_index + 1, error.message())
}

/// Reads and validates a `consortium.toml`.
pub fn load_consortium(path: &Path) -> Result<Consortium, FileError> {
    let consortium: Consortium = read_toml(path)?;
    consortium
        .validate()
        .map_err(|error| FileError::new(path, error))?;
    Ok(consortium)
}
