//! HPKE (RFC 9180) with X25519 and HKDF-SHA256: keys and key wrapping.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use zeroize::Zeroizing;

use crate::error::KeyError;
use crate::primitives::stream::StreamKey;

/// The format version of a wrapped key, authenticated as associated data.
const WRAP_VERSION: [u8; 1] = [1];

/// An X25519 HPKE key: a subset key or a coordinator's wrapping key. Erased on drop.
#[derive(Clone)]
pub struct SecretKey {
    secret: Zeroizing<[u8; 32]>,
    parsed: Arc<PrivateKey>,
    public: [u8; 32],
}

impl SecretKey {
    /// Draws a key from the operating system's random generator.
    pub fn generate() -> Self {
        Self::from_bytes(&StreamKey::generate().0)
    }

    /// Loads a key. Every 32-byte string is valid.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let parsed = PrivateKey::from_private_key(&X25519, bytes)
            .expect("every 32-byte string is an X25519 key");
        let public = parsed
            .compute_public_key()
            .ok()
            .and_then(|public| public.as_ref().try_into().ok())
            .expect("an X25519 public key has 32 bytes");
        Self {
            secret: Zeroizing::new(*bytes),
            parsed: Arc::new(parsed),
            public,
        }
    }

    /// Returns the bytes that [`Self::from_bytes`] loads.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        self.secret.clone()
    }

    /// Returns the X25519 public key.
    pub fn get_public_key(&self) -> [u8; 32] {
        self.public
    }

    /// Encrypts this key to `recipient`. Unwrapping needs the same `info`.
    pub fn wrap(&self, recipient: &[u8; 32], info: &[u8]) -> Result<Vec<u8>, KeyError> {
        let mut randomness = StreamKey::generate().open_stream();
        let (encapsulation, mut sender) =
            hpke::setup_sender_with_rng::<ChaCha20Poly1305, HkdfSha256, Kem>(
                &OpModeS::Base,
                &parse_key(recipient),
                info,
                &mut randomness,
            )
            .map_err(|_| KeyError::InvalidPublicKey)?;
        let ciphertext = sender
            .seal(&*self.secret, &WRAP_VERSION)
            .expect("the first message has a nonce");
        Ok([&WRAP_VERSION[..], &encapsulation.to_bytes(), &ciphertext].concat())
    }

    /// Decrypts a key that was wrapped to this key, and checks it against its public key.
    pub fn unwrap_key(
        &self,
        wrapped: &[u8],
        info: &[u8],
        expected_public_key: &[u8; 32],
    ) -> Result<SecretKey, KeyError> {
        let decrypt = || {
            let (encapsulation, ciphertext) =
                wrapped.strip_prefix(&WRAP_VERSION)?.split_first_chunk()?;
            let mut receiver = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, Kem>(
                &OpModeR::Base,
                &parse_key(&self.secret),
                &parse_key(encapsulation),
                info,
            )
            .ok()?;
            let plaintext = Zeroizing::new(receiver.open(ciphertext, &WRAP_VERSION).ok()?);
            Some(Self::from_bytes(plaintext.as_array()?))
        };
        let key = decrypt().ok_or(KeyError::Decryption)?;
        if key.public != *expected_public_key {
            return Err(KeyError::PublicKeyMismatch);
        }
        Ok(key)
    }

    /// Returns the X25519 shared secret, or `None` for a low-order `public_key`.
    pub(crate) fn compute_shared_secret(
        &self,
        public_key: &[u8; 32],
    ) -> Option<Zeroizing<[u8; 32]>> {
        let public_key = UnparsedPublicKey::new(&X25519, public_key);
        agree(&self.parsed, public_key, (), |secret| {
            secret.try_into().map(Zeroizing::new).map_err(drop)
        })
        .ok()
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SecretKey")
            .field("public", &self.public)
            .finish_non_exhaustive()
    }
}

fn parse_key<K: Deserializable>(bytes: &[u8; 32]) -> K {
    K::from_bytes(bytes).expect("every 32-byte string is an X25519 key")
}
