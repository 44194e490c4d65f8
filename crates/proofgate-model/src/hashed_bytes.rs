//! Immutable bytes with a cached SHA-256 digest.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use sha2::{Digest, Sha256};

/// Clones share both the bytes and the digest, which is computed on first use.
#[derive(Clone)]
pub(crate) struct HashedBytes {
    bytes: Bytes,
    hash: Arc<OnceLock<[u8; 32]>>,
}

impl HashedBytes {
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        Self {
            bytes: bytes.into(),
            hash: Arc::default(),
        }
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn get_hash(&self) -> [u8; 32] {
        *self.hash.get_or_init(|| Sha256::digest(&self.bytes).into())
    }
}

impl PartialEq for HashedBytes {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for HashedBytes {}

/// Prints no content, so that weights do not reach logs.
impl fmt::Debug for HashedBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.bytes.len())
    }
}
