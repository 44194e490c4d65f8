//! The one binary encoding of messages, signed statements and stored records: postcard.

use serde::{Serialize, de::DeserializeOwned};

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated or hold an invalid value.
    #[error("invalid encoding: {0}")]
    Invalid(#[from] postcard::Error),
    /// Bytes remain after the value.
    #[error("{0} trailing bytes after the encoded value")]
    TrailingBytes(usize),
    /// A stored record has a format version that this release cannot read.
    #[error("format version {found} is not supported; this release reads version {supported}")]
    UnsupportedVersion {
        /// The version of the record.
        found: u8,
        /// The version that this release reads.
        supported: u8,
    },
}

/// Holds a header without a reallocation.
const INITIAL_CAPACITY: usize = 256;

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(INITIAL_CAPACITY))
        .expect("every sequence in a proofgate type has a known length")
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::TrailingBytes(rest.len())),
    }
}

/// Encodes `value` for storage, after one byte that holds its format `version`.
pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

/// Decodes the output of [`encode_versioned`] if its format version is `supported`.
pub fn decode_versioned<T: DeserializeOwned>(
    supported: u8,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    match postcard::take_from_bytes::<u8>(bytes)? {
        (found, payload) if found == supported => decode(payload),
        (found, _) => Err(DecodeError::UnsupportedVersion { found, supported }),
    }
}

/// Does the same as [`decode_versioned`], and converts a record of version 1 with `upgrade`.
pub fn decode_upgraded<V1: DeserializeOwned, T: DeserializeOwned>(
    supported: u8,
    bytes: &[u8],
    upgrade: impl FnOnce(V1) -> T,
) -> Result<T, DecodeError> {
    match bytes {
        [1, payload @ ..] => decode(payload).map(upgrade),
        _ => decode_versioned(supported, bytes),
    }
}
