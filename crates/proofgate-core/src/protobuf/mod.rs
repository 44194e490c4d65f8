//! The protobuf encoding of RPC messages, log entries and the replicated state.
//!
//! A crate's build script generates its `schema` module from its `.proto` files, and a [`Convert`]
//! between each message and the Rust type of the same name. docs/formats.md has the rules for
//! changing a message.

mod conversions;
mod layout;
mod values;

use bytes::Bytes;
pub use layout::{FieldLayout, Layout};
pub use values::Canonical;

pub use crate::encoding::DecodeError;

/// A protobuf message or field that represents a `T`.
pub trait Convert<T>: Sized {
    /// Returns the representation of `value`.
    fn from_value(value: &T) -> Self;

    /// Returns the value, if `self` represents one.
    fn into_value(self) -> Result<T, DecodeError>;
}

/// A generated message.
pub trait Message: prost::Message + Default {
    /// Its fields.
    const LAYOUT: &'static Layout;

    /// Encodes `value` as this message.
    fn encode_value<T>(value: &T) -> Vec<u8>
    where
        Self: Convert<T>,
    {
        Self::from_value(value).encode_to_vec()
    }

    /// Decodes a value from this message. Its fields of type [`Bytes`] share the memory of `bytes`.
    fn decode_value<T>(bytes: Bytes) -> Result<T, DecodeError>
    where
        Self: Convert<T>,
    {
        Self::LAYOUT.check_encoding(&bytes)?;
        Self::decode(bytes)?.into_value()
    }

    /// Encodes `value` for storage, after one byte that holds its format `version`.
    fn encode_versioned<T>(version: u8, value: &T) -> Vec<u8>
    where
        Self: Convert<T>,
    {
        let message = Self::from_value(value);
        let mut bytes = Vec::with_capacity(1 + message.encoded_len());
        bytes.push(version);
        message.encode(&mut bytes).expect("a vector grows");
        bytes
    }

    /// Decodes the output of [`Self::encode_versioned`] if its format version is `supported`. Memory has no
    /// limit, since a node must be able to read whatever it has stored.
    fn decode_versioned<T>(supported: u8, bytes: Bytes) -> Result<T, DecodeError>
    where
        Self: Convert<T>,
    {
        let payload = crate::encoding::strip_version(supported, &bytes)?;
        Self::LAYOUT.measure_elements(payload, false)?;
        Self::decode(bytes.slice_ref(payload))?.into_value()
    }
}

/// The request message of an `rpc` in a `.proto` file.
pub trait Method: Message {
    /// The gRPC path.
    const PATH: &'static str;
    /// The response message.
    type Response: Message;
}

/// Converts the field `name`, which must be present.
pub fn convert_field<T>(
    name: &'static str,
    field: Option<impl Convert<T>>,
) -> Result<T, DecodeError> {
    let value = field.ok_or(DecodeError::MissingField(name))?.into_value();
    value.map_err(|cause| DecodeError::InvalidField(name, cause.into()))
}

/// Includes the conversions of the messages in `proto/NAME.proto`. Their Rust types must be in scope.
#[macro_export]
macro_rules! include_conversions {
    ($name:literal) => {
        include!(concat!(env!("OUT_DIR"), "/", $name, ".conversions.rs"));
    };
}
