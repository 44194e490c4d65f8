//! A private key in a file or in a token, and its adapters for certificates and TLS.

use std::{fmt, sync::Arc};

use ed25519_dalek::{
    Signature, SignatureError, Signer, SigningKey, VerifyingKey, pkcs8::EncodePrivateKey,
};
use proofgate_core::{Principal, Role};
use rustls::{
    SignatureAlgorithm, SignatureScheme, crypto::CryptoProvider, pki_types::PrivatePkcs8KeyDer,
};

use super::{PkiError, token::TokenKey};

/// An Ed25519 private key.
#[derive(Clone)]
pub(crate) enum PrivateKey {
    File(Arc<SigningKey>),
    Token(Arc<TokenKey>),
}

impl PrivateKey {
    pub fn get_public_key(&self) -> &VerifyingKey {
        match self {
            Self::File(key) => SigningKey::as_ref(key),
            Self::Token(key) => key.get_public_key(),
        }
    }

    /// Checks that `owner` can use this key. Banks and nodes derive secrets from theirs, or sign thousands of times a second.
    pub fn check_owner(&self, owner: Principal) -> Result<(), PkiError> {
        match self {
            Self::Token(_) if owner.role != Role::Operator => {
                Err(PkiError::TokenNotSupported(owner))
            }
            _ => Ok(()),
        }
    }

    /// Returns the key that signs TLS handshakes. That of a file uses the faster code of `provider`.
    pub fn to_tls_key(
        &self,
        provider: &CryptoProvider,
    ) -> Result<Arc<dyn rustls::sign::SigningKey>, rustls::Error> {
        let Self::File(key) = self else {
            return Ok(Arc::new(self.clone()));
        };
        let document = key.to_pkcs8_der().expect("an Ed25519 key is encodable");
        let der = PrivatePkcs8KeyDer::from(document.as_bytes().to_vec());
        provider.key_provider.load_private_key(der.into())
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_public_key().fmt(formatter)
    }
}

impl Signer<Signature> for PrivateKey {
    fn try_sign(&self, message: &[u8]) -> Result<Signature, SignatureError> {
        match self {
            Self::File(key) => key.try_sign(message),
            Self::Token(key) => key.sign_message(message).map_err(|error| {
                // The errors of rcgen and of signatures have no text.
                tracing::error!(%error, "cannot sign");
                SignatureError::new()
            }),
        }
    }
}

impl rcgen::PublicKeyData for PrivateKey {
    fn der_bytes(&self) -> &[u8] {
        self.get_public_key().as_bytes()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl rcgen::SigningKey for PrivateKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature = self.try_sign(message);
        Ok((signature.map_err(|_| rcgen::Error::RemoteKeyError)?).to_vec())
    }
}

impl rustls::sign::SigningKey for PrivateKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
        (offered.contains(&SignatureScheme::ED25519)).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl rustls::sign::Signer for PrivateKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let signature = self.try_sign(message);
        let describe = |_| rustls::Error::General("the token cannot sign".into());
        Ok(signature.map_err(describe)?.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}
