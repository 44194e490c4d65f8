//! HPKE (RFC 9180) with X25519 and HKDF-SHA256: shared seeds and key wrapping.

use std::fmt;

use hpke::aead::{AeadCtxR, AeadCtxS, ChaCha20Poly1305, ExportOnlyAead};
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use zeroize::Zeroizing;

use crate::error::KeyError;
use crate::stream::{Stream, StreamKey};

/// The format version of a wrapped key, authenticated as associated data.
const WRAP_VERSION: [u8; 1] = [1];

const EXPORT_CONTEXT: &[u8] = b"proofgate v1 mask seed";

/// An X25519 HPKE key: a subset key or a coordinator's wrapping key. Erased on drop.
#[derive(Clone)]
pub struct SecretKey {
    secret: Zeroizing<[u8; 32]>,
    public: [u8; 32],
}

impl SecretKey {
    /// Draws a key from the operating system's random generator.
    pub fn generate() -> Self {
        Self::from_bytes(&StreamKey::generate().0)
    }

    /// Loads a key. Every 32-byte string is valid.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let public = Kem::sk_to_pk(&parse_key(bytes)).to_bytes().into();
        Self {
            secret: Zeroizing::new(*bytes),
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
            create_sender::<ChaCha20Poly1305>(recipient, info, &mut randomness)
                .ok_or(KeyError::InvalidPublicKey)?;
        let ciphertext = sender
            .seal(&*self.secret, &WRAP_VERSION)
            .expect("the first message has a nonce");
        Ok([&WRAP_VERSION[..], &encapsulation, &ciphertext].concat())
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
            let mut receiver = self.create_receiver::<ChaCha20Poly1305>(encapsulation, info)?;
            let plaintext = Zeroizing::new(receiver.open(ciphertext, &WRAP_VERSION).ok()?);
            Some(Self::from_bytes(plaintext.as_array()?))
        };
        let key = decrypt().ok_or(KeyError::Decryption)?;
        if key.public != *expected_public_key {
            return Err(KeyError::PublicKeyMismatch);
        }
        Ok(key)
    }

    /// Returns the secret of [`encapsulate_secret`], or `None` for a low-order `encapsulation`.
    pub(crate) fn decapsulate_secret(
        &self,
        encapsulation: &[u8; 32],
        info: &[u8],
    ) -> Option<Zeroizing<[u8; 32]>> {
        let mut secret = Zeroizing::new([0; 32]);
        let receiver = self.create_receiver::<ExportOnlyAead>(encapsulation, info)?;
        receiver.export(EXPORT_CONTEXT, &mut *secret).ok()?;
        Some(secret)
    }

    fn create_receiver<A: hpke::aead::Aead>(
        &self,
        encapsulation: &[u8; 32],
        info: &[u8],
    ) -> Option<AeadCtxR<A, HkdfSha256, Kem>> {
        hpke::setup_receiver(
            &OpModeR::Base,
            &parse_key(&self.secret),
            &parse_key(encapsulation),
            info,
        )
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

/// Returns an encapsulation and its fresh secret, or `None` for a low-order `recipient`.
pub(crate) fn encapsulate_secret(
    recipient: &[u8; 32],
    info: &[u8],
    randomness: &mut Stream,
) -> Option<([u8; 32], Zeroizing<[u8; 32]>)> {
    let mut secret = Zeroizing::new([0; 32]);
    let (encapsulation, sender) = create_sender::<ExportOnlyAead>(recipient, info, randomness)?;
    sender.export(EXPORT_CONTEXT, &mut *secret).ok()?;
    Some((encapsulation, secret))
}

fn create_sender<A: hpke::aead::Aead>(
    recipient: &[u8; 32],
    info: &[u8],
    randomness: &mut Stream,
) -> Option<([u8; 32], AeadCtxS<A, HkdfSha256, Kem>)> {
    let (encapsulation, sender) = hpke::setup_sender_with_rng::<A, HkdfSha256, Kem>(
        &OpModeS::Base,
        &parse_key(recipient),
        info,
        randomness,
    )
    .ok()?;
    Some((encapsulation.to_bytes().into(), sender))
}

fn parse_key<K: Deserializable>(bytes: &[u8; 32]) -> K {
    K::from_bytes(bytes).expect("every 32-byte string is an X25519 key")
}
