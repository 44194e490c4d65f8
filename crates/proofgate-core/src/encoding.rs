//! The canonical encoding of signed statements, which small local files use too: postcard.
//! Messages and replicated data use [`protobuf`](crate::protobuf).

use serde::{Serialize, de::DeserializeOwned};

use crate::Violation;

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
    /// The bytes are not a protobuf message of the expected type.
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
    /// A message lacks a required field.
    #[error("the field {0} is missing")]
    MissingField(&'static str),
    /// The named field is invalid.
    #[error("{0}: {1}")]
    InvalidField(&'static str, Box<DecodeError>),
    /// A field has a length or a value that the named type does not allow.
    #[error("the value is not a valid {0}")]
    InvalidValue(&'static str),
    /// An enum or a `oneof` holds none of the known variants.
    #[error("this release does not know the variant of {0}")]
    UnknownVariant(&'static str),
    /// Replicated data has a field of a later release.
    #[error("this release does not know field {number} of {message}")]
    UnknownField {
        /// The name of the message.
        message: &'static str,
        /// The field number.
        number: u32,
    },
    /// Repeated fields would take too much memory for the length of their encoding.
    #[error("the repeated fields need {required} bytes of memory; the limit is {limit} bytes")]
    TooManyElements {
        /// The memory that they need.
        required: usize,
        /// The limit for a message of this length.
        limit: usize,
    },
}

/// Holds a header without a reallocation.
const INITIAL_CAPACITY: usize = 256;

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(INITIAL_CAPACITY))
        .expect("every sequence in a proofgate type has a known length")
}

/// Returns the length of the encoding of `value`.
pub fn count_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every sequence in a proofgate type has a known length")
}

/// Checks that the encoding of `value` has at most `limit` bytes.
pub(crate) fn check_size(value: &impl Serialize, limit: usize) -> Result<(), Violation> {
    let length = count_bytes(value);
    (length <= limit)
        .then_some(())
        .ok_or(Violation::TooLong { length, limit })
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
    decode(strip_version(supported, bytes)?)
}

/// Returns the bytes after the format version, if that is `supported`.
pub(crate) fn strip_version(supported: u8, bytes: &[u8]) -> Result<&[u8], DecodeError> {
    match postcard::take_from_bytes::<u8>(bytes)? {
        (found, payload) if found == supported => Ok(payload),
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
