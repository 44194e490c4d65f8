//! The causes for which a client's connection fails, and the verifier that names a foreign certificate.

use std::{
    io,
    sync::{Arc, Once},
};

use rustls::{
    AlertDescription, CertificateError, DigitallySignedStruct, Error, OtherError, RootCertStore,
    SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::ParsedCertificate,
};

use crate::pki::{parse_certificate, parse_x509};

const MAX_ISSUER_LENGTH: usize = 200;
const EXEMPT_FROM_INSPECTION: &str = "have the nodes' addresses and the names *.proofgate.invalid exempted from TLS inspection; adding the proxy's authority to ca.crt cannot work, because both ends authenticate with certificates";

/// Why a client cannot use a node. The message ends with the remedy.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}; {remedy}")]
pub struct ConnectionFailure {
    /// The stable name of the kind of failure.
    pub code: &'static str,
    /// What the client saw.
    pub cause: String,
    /// What its user can do.
    pub remedy: &'static str,
}

impl ConnectionFailure {
    /// Creates a failure from its fields.
    pub fn new(code: &'static str, cause: impl ToString, remedy: &'static str) -> Self {
        let cause = cause.to_string();
        Self {
            code,
            cause,
            remedy,
        }
    }

    /// Names the cause of an `error` during the TLS handshake.
    pub(crate) fn from_handshake(error: io::Error) -> Self {
        use AlertDescription as Alert;
        use CertificateError::*;

        let tls_error = error.get_ref().and_then(|inner| inner.downcast_ref());
        if let Some(Error::InvalidCertificate(Other(OtherError(other)))) = tls_error
            && let Some(failure) = other.downcast_ref::<Self>()
        {
            return failure.clone();
        }
        let (code, summary, remedy) = match tls_error {
            Some(Error::InvalidCertificate(Expired | ExpiredContext { .. })) => (
                "node_certificate",
                "the node's certificate has expired by this host's clock",
                "correct this host's clock, or have the operator renew that certificate",
            ),
            Some(Error::InvalidCertificate(NotValidYet | NotValidYetContext { .. })) => (
                "clock",
                "the node's certificate is not valid yet by this host's clock",
                "synchronize this host's clock, for example with NTP",
            ),
            Some(Error::InvalidCertificate(_)) => (
                "node_certificate",
                "the certificate is not that of this node",
                "ask the operator for the current consortium.toml, and check where the address leads",
            ),
            Some(Error::AlertReceived(
                Alert::CertificateExpired
                | Alert::UnknownCA
                | Alert::BadCertificate
                | Alert::CertificateUnknown
                | Alert::UnsupportedCertificate
                | Alert::DecryptError,
            )) => (
                "certificate",
                "the node rejects this host's certificate",
                "ask the operator for a current certificate of the consortium's authority",
            ),
            // Every node speaks TLS 1.3 with the same parameters, so the peer is something else.
            Some(
                Error::PeerIncompatible(_)
                | Error::InvalidMessage(_)
                | Error::AlertReceived(
                    Alert::ProtocolVersion
                    | Alert::HandshakeFailure
                    | Alert::InsufficientSecurity
                    | Alert::NoApplicationProtocol
                    | Alert::UnrecognisedName,
                ),
            ) => (
                "tls_inspection",
                "a proxy or firewall inspects TLS, or the address is not a node's: the peer does not answer as a node does",
                EXEMPT_FROM_INSPECTION,
            ),
            _ => (
                "tls_interrupted",
                "the TLS handshake failed",
                "if the node is up, check for a firewall that inspects TLS or filters the names *.proofgate.invalid",
            ),
        };
        Self::new(code, format!("{summary} ({error})"), remedy)
    }
}

/// Does the standard checks of a server's chain and name, and names the issuer of a foreign certificate.
#[derive(Debug)]
pub(crate) struct NodeVerifier {
    roots: Arc<RootCertStore>,
    algorithms: WebPkiSupportedAlgorithms,
    inspection_warning: Once,
}

impl NodeVerifier {
    pub fn new(roots: Arc<RootCertStore>, provider: &CryptoProvider) -> Self {
        Self {
            roots,
            algorithms: provider.signature_verification_algorithms,
            inspection_warning: Once::new(),
        }
    }
}

impl ServerCertVerifier for NodeVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        server_name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let reject = |failure| CertificateError::Other(OtherError(Arc::new(failure))).into();
        // A node has an Ed25519 key and the name of a principal, whichever authority issued it.
        if parse_certificate(certificate).is_err() {
            let failure = ConnectionFailure {
                code: "tls_inspection",
                cause: format!(
                    "a proxy or firewall inspects TLS: the certificate is not a node's, and was issued by {:?}",
                    read_issuer(certificate)
                ),
                remedy: EXEMPT_FROM_INSPECTION,
            };
            // Calls are retried, since another route may be clear, so their error can be minutes away.
            self.inspection_warning
                .call_once(|| tracing::warn!("{failure}"));
            return Err(reject(failure));
        }
        let parsed = ParsedCertificate::try_from(certificate)?;
        let (roots, algorithms) = (&self.roots, self.algorithms.all);
        match verify_server_cert_signed_by_trust_anchor(
            &parsed,
            roots,
            intermediates,
            now,
            algorithms,
        ) {
            Err(Error::InvalidCertificate(
                CertificateError::UnknownIssuer | CertificateError::BadSignature,
            )) => Err(reject(ConnectionFailure {
                code: "foreign_authority",
                cause: format!(
                    "the node's certificate was issued by {:?}, an authority that is not in ca.crt or has expired",
                    read_issuer(certificate)
                ),
                remedy: "install the consortium's current ca.crt; if the issuer is a proxy that inspects TLS, have the nodes exempted instead",
            })),
            result => result,
        }?;
        verify_server_name(&parsed, server_name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn read_issuer(certificate: &CertificateDer) -> String {
    let issuer = parse_x509(certificate).map(|parsed| parsed.issuer().to_string());
    (issuer.unwrap_or_default().chars().take(MAX_ISSUER_LENGTH)).collect()
}
