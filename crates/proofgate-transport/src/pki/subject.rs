//! The names and the key in a signing request or a certificate.

use std::{net::IpAddr, path::Path, time::SystemTime};

use ed25519_dalek::{VerifyingKey, pkcs8::DecodePublicKey};
use proofgate_core::{Principal, PublicKey};
use rcgen::{
    CertificateParams, CertificateSigningRequestParams, DnType, IsCa, PublicKeyData, SanType,
};
use rustls::pki_types::ServerName;
use x509_parser::{certificate::X509Certificate, extensions::GeneralName};

use super::{
    KEY_FILE, PemKind, PkiError,
    encoding::{decode_certificates, decode_pem},
    files::{Durability, read_or_create_key},
};
use crate::Peer;

/// No resolver answers for `.invalid`, so a principal's name cannot collide with a host's.
const PRINCIPAL_SUFFIX: &str = ".proofgate.invalid";

pub(crate) fn format_dns_name(principal: Principal) -> String {
    format!("{principal}{PRINCIPAL_SUFFIX}")
}

/// Returns whether a TLS client could match `name` with the name of a principal.
fn is_reserved_name(name: &str) -> bool {
    let name = name.trim_end_matches('.').to_ascii_lowercase();
    name.ends_with(PRINCIPAL_SUFFIX)
}

/// Returns the subject that `names` and the DER `public_key_info` describe.
fn parse_subject<'a>(
    names: impl Iterator<Item = &'a str>,
    public_key_info: &[u8],
) -> Result<Peer, PkiError> {
    let public_key = match VerifyingKey::from_public_key_der(public_key_info) {
        Ok(key) if !key.is_weak() => PublicKey(key.to_bytes()),
        _ => return Err(PkiError::UnacceptableKey),
    };
    let names: Vec<_> = names.filter(|name| is_reserved_name(name)).collect();
    if let [name] = names[..]
        && let Some(Ok(principal)) = name.strip_suffix(PRINCIPAL_SUFFIX).map(str::parse)
        && format_dns_name(principal) == name
    {
        return Ok(Peer {
            principal,
            public_key,
        });
    }
    let names = names.into_iter().map(String::from).collect();
    Err(PkiError::AmbiguousPrincipal(names))
}

const EXPECTED_CERTIFICATE: &str = "an X.509 certificate";

pub(crate) fn parse_x509(der: &[u8]) -> Result<X509Certificate<'_>, PkiError> {
    match x509_parser::parse_x509_certificate(der) {
        Ok(([], certificate)) => Ok(certificate),
        Ok(_) => Err("more data follows it; only PEM files can be concatenated".to_owned()),
        Err(error) => Err(format!("{error}; convert a .p7b or .pfx file to PEM")),
    }
    .map_err(|cause| PkiError::describe_malformed(EXPECTED_CERTIFICATE, cause))
}

pub(crate) fn get_expiry(certificate: &X509Certificate) -> SystemTime {
    SystemTime::from(certificate.validity().not_after.to_datetime()).max(SystemTime::UNIX_EPOCH)
}

/// Returns the subject of a DER certificate, without verifying its signature.
pub(crate) fn parse_certificate(der: &[u8]) -> Result<Peer, PkiError> {
    let certificate = parse_x509(der)?;
    let extension = (certificate.subject_alternative_name())
        .map_err(|error| PkiError::describe_malformed(EXPECTED_CERTIFICATE, error))?;
    let names = extension.iter().flat_map(|san| &san.value.general_names);
    let dns_names = names.filter_map(|name| match name {
        GeneralName::DNSName(name) => Some(*name),
        _ => None,
    });
    parse_subject(dns_names, certificate.public_key().raw)
}

/// Lists the DNS names and the IP addresses in `certificate`, except the name of its principal.
pub(super) fn list_extra_names(certificate: &X509Certificate) -> Vec<String> {
    let extension = certificate.subject_alternative_name().ok().flatten();
    let names = extension.iter().flat_map(|san| &san.value.general_names);
    Vec::from_iter(names.filter_map(|name| {
        match *name {
            GeneralName::DNSName(name) if !is_reserved_name(name) => Some(name.to_owned()),
            GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(IpAddr::from))
                .or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))
                .ok()
                .map(|address| address.to_string()),
            _ => None,
        }
    }))
}

/// Returns the subject of a PEM certificate, without verifying its issuer or validity.
pub fn inspect_certificate(pem: &str) -> Result<Peer, PkiError> {
    parse_certificate(&decode_certificates(pem)?[0])
}

/// Does the same for every certificate in `pem` except those of authorities.
pub fn inspect_certificates(pem: &str) -> Result<Vec<Peer>, PkiError> {
    let mut peers = Vec::new();
    for der in decode_certificates(pem)? {
        if !parse_x509(&der)?.is_ca() {
            peers.push(parse_certificate(&der)?);
        }
    }
    Ok(peers)
}

/// Returns parameters that hold only the names of `principal` and `extra_names`.
pub(super) fn build_params(
    principal: Principal,
    extra_names: &[String],
) -> Result<CertificateParams, PkiError> {
    let is_invalid =
        |name: &&String| is_reserved_name(name) || ServerName::try_from(name.as_str()).is_err();
    if let Some(name) = extra_names.iter().find(is_invalid) {
        return Err(PkiError::InvalidName(name.clone()));
    }
    let mut params = CertificateParams::new([&[format_dns_name(principal)], extra_names].concat())?;
    (params.distinguished_name).push(DnType::CommonName, principal.to_string());
    Ok(params)
}

/// Returns a PEM signing request for `principal` and the DNS names or IP addresses `extra_names`.
///
/// Generates `identity.key` in `directory` if it is absent. A renewal reuses the existing key.
pub fn create_request(
    directory: &Path,
    principal: Principal,
    extra_names: &[String],
) -> Result<String, PkiError> {
    let params = build_params(principal, extra_names)?;
    let key = read_or_create_key(&directory.join(KEY_FILE), Durability::Synchronized)?;
    key.check_owner(principal)?;
    Ok(params.serialize_request(&key)?.pem()?)
}

/// A signing request with a valid signature.
pub(super) struct VerifiedRequest {
    pub peer: Peer,
    /// Rebuilt from the requested names. No other requested field reaches a certificate.
    pub params: CertificateParams,
    pub public_key: rcgen::PublicKey,
}

pub(super) fn verify_request(pem: &str) -> Result<VerifiedRequest, PkiError> {
    let kind = PemKind::Request;
    let [der] = <[_; 1]>::try_from(decode_pem(pem, kind)?).map_err(|sections| {
        kind.describe_malformed(format_args!(
            "found {}; put each in its own file",
            sections.len()
        ))
    })?;
    let request = CertificateSigningRequestParams::from_der(&der.into())
        .map_err(|error| kind.describe_malformed(error))?;
    if matches!(request.params.is_ca, IsCa::Ca(_)) {
        return Err(PkiError::AuthorityRequested);
    }
    let names = request.params.subject_alt_names.iter();
    let names = names.map(|name| match name {
        SanType::DnsName(name) => Ok(name.to_string()),
        SanType::IpAddress(address) => Ok(address.to_string()),
        other => Err(PkiError::InvalidName(format!("{other:?}"))),
    });
    let mut names = names.collect::<Result<Vec<_>, _>>()?;
    let public_key_info = request.public_key.subject_public_key_info();
    let peer = parse_subject(names.iter().map(String::as_str), &public_key_info)?;
    names.retain(|name| !is_reserved_name(name));
    Ok(VerifiedRequest {
        peer,
        params: build_params(peer.principal, &names)?,
        public_key: request.public_key,
    })
}

/// Verifies a PEM signing request and returns its subject.
pub fn inspect_request(pem: &str) -> Result<Peer, PkiError> {
    Ok(verify_request(pem)?.peer)
}
