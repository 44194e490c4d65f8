//! Keys, signing requests and certificates.
//!
//! A certificate binds one Ed25519 key to one principal, which it names in a DNS name such as
//! `coordinator-1.proofgate.invalid`.

mod authority;
mod chain;
mod encoding;
mod expiry;
pub(crate) mod files;
mod private_key;
mod subject;
mod token;
pub(crate) mod trust;

use std::{
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

pub use authority::{Authority, issue_identity};
pub use chain::CertificateChain;
pub(crate) use encoding::decode_certificates;
pub use encoding::{PemKind, read_text};
pub use expiry::{EXPIRY_WARNING_PERIOD, ExpiringPeers, Expiry};
pub use files::{link_token_key, read_certificates, read_pem, sync_directory};
pub(crate) use private_key::PrivateKey;
use proofgate_core::Principal;
pub use subject::{create_request, inspect_certificate, inspect_certificates, inspect_request};
pub(crate) use subject::{format_dns_name, get_expiry, parse_certificate, parse_x509};
pub use token::TokenError;

/// The private key in the directory of an identity.
pub const KEY_FILE: &str = "identity.key";
/// The certificate in the directory of an identity.
pub const CERTIFICATE_FILE: &str = "identity.crt";
/// The private key in the directory of an authority.
pub const CA_KEY_FILE: &str = "ca.key";
/// The trusted certificates in the directory of an identity or an authority.
pub const CA_CERTIFICATE_FILE: &str = "ca.crt";

/// A key, request or certificate that cannot be read, written or accepted.
#[derive(Debug, thiserror::Error)]
pub enum PkiError {
    /// An error that concerns one file.
    #[error("{}: {cause}", path.display())]
    File {
        /// The path of the file.
        path: PathBuf,
        /// The error.
        cause: Box<PkiError>,
    },
    /// A file operation failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The input does not have the expected format.
    #[error("expected {expected}: {cause}")]
    Malformed {
        /// The expected format.
        expected: &'static str,
        /// The error of the parser.
        cause: String,
    },
    /// A key in a PKCS#11 token cannot be used.
    #[error(transparent)]
    Token(#[from] TokenError),
    /// A bank or a node has its key in a token.
    #[error(
        "{0} needs its key in a file; only those of operators and of the authority can be in a token"
    )]
    TokenNotSupported(Principal),
    /// A key in a token would replace another key.
    #[error("it holds another key; use a new directory")]
    KeyExists,
    /// Every user of the machine has access to a private key.
    #[error("the private key has mode {0:o}, which gives every user access; set mode 600")]
    ExposedKey(u32),
    /// The public key has another algorithm, is not a curve point, or has small order.
    #[error("the public key is not an Ed25519 key, or is a weak one")]
    UnacceptableKey,
    /// The certificate belongs to another key.
    #[error("the certificate does not match {0}")]
    KeyMismatch(&'static str),
    /// The names do not include exactly one principal.
    #[error("expected exactly one name such as bank-17.proofgate.invalid, found {0:?}")]
    AmbiguousPrincipal(Vec<String>),
    /// An extra name is not permitted.
    #[error("the extra name {0:?} is not an IP address or a DNS name outside proofgate.invalid")]
    InvalidName(String),
    /// The request or certificate names another principal.
    #[error("expected the principal {expected}, found {found}")]
    WrongPrincipal {
        /// The expected principal.
        expected: Principal,
        /// The principal in the request or certificate.
        found: Principal,
    },
    /// A certificate cannot be installed, because there is no key.
    #[error("{} does not exist; create it with `identity request` first", .0.display())]
    MissingKey(PathBuf),
    /// A certificate cannot replace that of another principal.
    #[error("the certificate names {found}, but the identity is {expected}")]
    OtherIdentity {
        /// The principal of the installed certificate.
        expected: Principal,
        /// The principal of the new one.
        found: Principal,
    },
    /// The request asks for the right to sign certificates.
    #[error("the request asks for the rights of a certificate authority")]
    AuthorityRequested,
    /// The validity is zero or ends after the year 9999.
    #[error("the validity {0:?} is out of range")]
    InvalidValidity(std::time::Duration),
    /// The certificate of the authority has expired.
    #[error("the authority's certificate expired at {}; rotate the authority", humantime::format_rfc3339_seconds(*.0))]
    ExpiredAuthority(SystemTime),
    /// The authority's certificate does not permit signing certificates.
    #[error(
        "the certificate of {0} is not an authority's; it needs the basic constraint CA:TRUE, and keyCertSign if it has a key usage"
    )]
    NotAnAuthority(String),
    /// The certificate has expired.
    #[error("the certificate expired at {}; renew it", humantime::format_rfc3339_seconds(*.0))]
    Expired(SystemTime),
    /// The certificate is not yet valid or has an untrusted issuer.
    #[error("verification against ca.crt failed: {0}")]
    Untrusted(rustls::Error),
    /// The authority's certificate does not permit the certificate that it has signed.
    #[error(
        "no peer would accept the certificate; check the constraints of ca.crt, which must permit the requested names and proofgate.invalid: {0}"
    )]
    Unusable(rustls::Error),
    /// A request or certificate cannot be generated.
    #[error(transparent)]
    Generation(#[from] rcgen::Error),
}

impl From<rustls::Error> for PkiError {
    fn from(error: rustls::Error) -> Self {
        Self::Untrusted(error)
    }
}

impl PkiError {
    pub(crate) fn name_file(self, path: &Path) -> Self {
        let (path, cause) = (path.to_owned(), Box::new(self));
        Self::File { path, cause }
    }

    pub(crate) fn check_principal(expected: Principal, found: Principal) -> Result<(), Self> {
        if expected != found {
            return Err(Self::WrongPrincipal { expected, found });
        }
        Ok(())
    }

    fn describe_malformed(expected: &'static str, cause: impl ToString) -> Self {
        let cause = cause.to_string();
        Self::Malformed { expected, cause }
    }
}
