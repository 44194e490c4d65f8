//! Why stored data cannot be used.

/// Why stored data cannot be used.
#[derive(Debug, thiserror::Error)]
pub(super) enum OpenError {
    /// The data is missing, corrupt or old. The node sets it aside and rejoins.
    #[error("{0}")]
    Unusable(String),
    /// The data may be intact. The node stops and leaves it alone.
    #[error(transparent)]
    Failed(#[from] anyhow::Error),
}

impl From<std::io::Error> for OpenError {
    fn from(error: std::io::Error) -> Self {
        use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match error.kind() {
            NotFound | InvalidData | UnexpectedEof => Self::Unusable(error.to_string()),
            _ => Self::Failed(error.into()),
        }
    }
}

impl From<proofgate_core::encoding::DecodeError> for OpenError {
    /// Stored bytes are decoded after their checksum has passed, so this is a format of another release.
    fn from(error: proofgate_core::encoding::DecodeError) -> Self {
        Self::Failed(error.into())
    }
}
