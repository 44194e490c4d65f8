//! Certificates with their intermediates, as they travel between an authority and their owners.

use std::time::SystemTime;

use rustls::pki_types::CertificateDer;

use super::{PkiError, decode_certificates, get_expiry, parse_certificate, parse_x509};
use crate::Peer;

/// One certificate and the authorities that came with it. Nothing about it is verified.
#[derive(Clone, Debug)]
pub struct CertificateChain {
    /// Whose it is.
    pub subject: Peer,
    /// The end of the certificate itself.
    pub expiry: SystemTime,
    /// The certificate, and then the authorities.
    pub pem: String,
}

impl CertificateChain {
    /// Returns a chain for each certificate in `pem` that is not an authority's, with all that are.
    pub fn parse_all(pem: &str) -> Result<Vec<Self>, PkiError> {
        let is_authority = |der: &CertificateDer| parse_x509(der).is_ok_and(|it| it.is_ca());
        let certificates = decode_certificates(pem)?.into_iter();
        let (mut authorities, leaves): (Vec<_>, Vec<_>) = certificates.partition(is_authority);
        authorities.sort_by(|first, second| first[..].cmp(second));
        authorities.dedup();
        let parse_leaf = |leaf: &CertificateDer<'static>| {
            Ok(Self {
                subject: parse_certificate(leaf)?,
                expiry: get_expiry(&parse_x509(leaf)?),
                pem: encode_certificates([leaf].into_iter().chain(&authorities)),
            })
        };
        leaves.iter().map(parse_leaf).collect()
    }

    /// Does the same for `pem` with exactly one such certificate.
    pub fn parse(pem: &str) -> Result<Self, PkiError> {
        let [chain] = <[Self; 1]>::try_from(Self::parse_all(pem)?).map_err(|chains| {
            PkiError::describe_malformed("one certificate", format!("found {}", chains.len()))
        })?;
        Ok(chain)
    }
}

pub(crate) fn encode_certificates<'a>(
    certificates: impl IntoIterator<Item = &'a CertificateDer<'static>>,
) -> String {
    let sections = (certificates.into_iter()).map(|der| pem::Pem::new("CERTIFICATE", der.to_vec()));
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_many_config(&Vec::from_iter(sections), config)
}
