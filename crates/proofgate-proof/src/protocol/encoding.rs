//! Fixed-length binary formats that start with a version byte.

use crate::arithmetic::field::{Integer, Scalar, convert_integer, decode_integer, encode_scalar};
use crate::error::VerifyError;

/// The version of every format in this crate.
pub const FORMAT_VERSION: u8 = 1;

pub fn check_length(name: &'static str, bytes: &[u8], expected: usize) -> Result<(), VerifyError> {
    if bytes.len() != expected {
        return Err(VerifyError::Length {
            name,
            expected,
            actual: bytes.len(),
        });
    }
    Ok(())
}

pub fn write_scalars<'a>(output: &mut Vec<u8>, scalars: impl IntoIterator<Item = &'a Scalar>) {
    for scalar in scalars {
        output.extend_from_slice(&encode_scalar(scalar));
    }
}

/// Reads the fields of a byte string. The fields read must fit in the length that `new` checked.
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Checks the total length, which includes the version byte, and the version.
    pub fn new(
        name: &'static str,
        bytes: &'a [u8],
        expected_len: usize,
    ) -> Result<Self, VerifyError> {
        check_length(name, bytes, expected_len)?;
        if bytes[0] != FORMAT_VERSION {
            return Err(VerifyError::Version {
                name,
                version: bytes[0],
            });
        }
        Ok(Self(&bytes[1..]))
    }

    pub fn read_bytes(&mut self, len: usize) -> &'a [u8] {
        let (head, tail) = self.0.split_at(len);
        self.0 = tail;
        head
    }

    pub fn read_arrays<const N: usize>(&mut self, count: usize) -> &'a [[u8; N]] {
        self.read_bytes(N * count).as_chunks().0
    }

    pub fn read_array<const N: usize>(&mut self) -> [u8; N] {
        self.read_arrays(1)[0]
    }

    pub fn read_integers(&mut self, count: usize) -> Result<Vec<Integer>, VerifyError> {
        let mut integers = Vec::with_capacity(count);
        for bytes in self.read_arrays(count) {
            integers.push(decode_integer(bytes).ok_or(VerifyError::NonCanonicalScalar)?);
        }
        Ok(integers)
    }

    pub fn read_scalars(&mut self, count: usize) -> Result<Vec<Scalar>, VerifyError> {
        Ok(self
            .read_integers(count)?
            .into_iter()
            .map(convert_integer)
            .collect())
    }

    pub fn read_scalar_arrays<const N: usize>(
        &mut self,
        count: usize,
    ) -> Result<Vec<[Scalar; N]>, VerifyError> {
        Ok(self.read_scalars(N * count)?.as_chunks().0.to_vec())
    }

    pub fn read_scalar(&mut self) -> Result<Scalar, VerifyError> {
        Ok(self.read_scalars(1)?[0])
    }
}
