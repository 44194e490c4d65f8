//! Mask sums travel encrypted before the seal, and only their keys after it.
//!
//! A key is derived from the secret keys of the summed subsets and from the seal that the sum would
//! belong to, so it encrypts one plaintext only. Nothing is authenticated: the audit detects a wrong sum.

use chacha20::{
    ChaCha20,
    cipher::{KeyIvInit, StreamCipher},
};
use serde::{Deserialize, Serialize};

use super::{RoundKeys, Seal};
use crate::encoding;

/// Decrypts the total mask of some subsets over one set of updates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseKey([u8; 32]);

impl ReleaseKey {
    /// Returns `None` unless `keys` has the key of each of `subsets`.
    pub(super) fn derive(keys: &RoundKeys, seal: Seal, subsets: &[u32]) -> Option<Self> {
        let mut hasher = blake3::Hasher::new_derive_key("proofgate/release-key/v1");
        hasher.update(&encoding::encode(&(seal, subsets)));
        for &subset in subsets {
            hasher.update(&*keys.keys.get(subset as usize)?.as_ref()?.to_bytes());
        }
        Some(Self(hasher.finalize().into()))
    }

    /// Encrypts or decrypts `bytes`, the encoding of the shard with the index `shard`.
    pub fn apply_keystream(&self, shard: usize, mut bytes: Vec<u8>) -> Vec<u8> {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&(shard as u64).to_le_bytes());
        ChaCha20::new(&self.0.into(), &nonce.into()).apply_keystream(&mut bytes);
        bytes
    }
}
