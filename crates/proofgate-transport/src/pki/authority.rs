//! The certificate authority.

use std::{
    cmp::Reverse,
    io, iter,
    path::Path,
    time::{Duration, SystemTime},
};

use proofgate_core::{Principal, PublicKey, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyIdMethod, KeyUsagePurpose, PublicKeyData, SerialNumber, SigningKey, SubjectPublicKeyInfo,
};
use rustls::pki_types::{CertificateDer, UnixTime};
use time::OffsetDateTime;
use x509_parser::{certificate::X509Certificate, extensions::ParsedExtension};

use super::{
    CA_CERTIFICATE_FILE, CA_KEY_FILE, CERTIFICATE_FILE, KEY_FILE, PemKind, PkiError, PrivateKey,
    chain::encode_certificates,
    decode_certificates,
    files::{self, Durability, access_file},
    get_expiry, parse_x509, read_pem,
    subject::{build_params, list_extra_names, parse_certificate, verify_request},
    trust::verify_chain,
};

const YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);
/// A certificate is valid from this long before it is signed, to tolerate clock skew.
const BACKDATING: Duration = Duration::from_secs(60 * 60);
/// The fields of a `TBSCertificate` start with the version, the serial number and the algorithm (RFC 5280).
const ISSUER_INDEX: usize = 3;

/// The key that signs every certificate of a consortium.
pub struct Authority {
    issuer: Issuer<'static, PrivateKey>,
    /// The authority's certificate, and then those of its issuers as far as `ca.crt` has them.
    chain: Vec<CertificateDer<'static>>,
    certificate_pem: String,
    expiry: SystemTime,
}

impl Authority {
    /// Generates `ca.key` and `ca.crt` in `directory`. Fails if either exists.
    pub fn create(directory: &Path) -> Result<Self, PkiError> {
        Self::create_with_key(directory, None)
    }

    /// Does the same, with the key in the token of `key_uri` if that is given.
    pub fn create_with_key(directory: &Path, key_uri: Option<&str>) -> Result<Self, PkiError> {
        let path = directory.join(CA_CERTIFICATE_FILE);
        if path.exists() {
            return Err(PkiError::Io(io::ErrorKind::AlreadyExists.into()).name_file(&path));
        }
        let key_path = directory.join(CA_KEY_FILE);
        let key = match key_uri {
            Some(uri) => {
                files::link_token_key(&key_path, uri).and_then(|()| files::read_key(&key_path))?
            }
            None => files::create_key(&key_path, Durability::Synchronized)?,
        };
        let public_key = PublicKey(key.get_public_key().to_bytes());
        let mut params = CertificateParams::default();
        // The name is unique, so that a bundle can hold an authority and its successor.
        let name = format!("proofgate authority {public_key:.16}");
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        set_validity(&mut params, 20 * YEAR)?;
        let pem = params.self_signed(&key)?.pem();
        let create = || files::create_file(&path, &pem, 0o644, Durability::Synchronized);
        access_file(&path, || Ok(create()?))?;
        Self::load(directory)
    }

    /// Loads `ca.key` and `ca.crt` from `directory`. `ca.crt` may be a bundle.
    pub fn load(directory: &Path) -> Result<Self, PkiError> {
        let key = files::read_key(&directory.join(CA_KEY_FILE))?;
        let public_key_info = key.subject_public_key_info();
        let path = directory.join(CA_CERTIFICATE_FILE);
        let certificate_pem = read_pem(&path, PemKind::Certificate)?;
        access_file(&path, || {
            let certificates = decode_certificates(&certificate_pem)?;
            let parsed = (certificates.iter()).filter_map(|der| Some((der, parse_x509(der).ok()?)));
            let mut parsed = Vec::from_iter(parsed);
            parsed.sort_by_key(|(_, it)| Reverse(get_expiry(it)));
            let own = (parsed.iter())
                .find(|(_, it)| it.public_key().raw == public_key_info)
                .ok_or(PkiError::KeyMismatch(CA_KEY_FILE))?;
            let chain = iter::successors(Some(own), |(_, child)| {
                (parsed.iter())
                    .find(|(_, it)| is_issuer(it, child))
                    .filter(|_| !is_issuer(child, child))
            });
            let chain = chain.take(parsed.len());
            if let Some((_, it)) = chain.clone().find(|(_, it)| !may_sign_certificates(it)) {
                return Err(PkiError::NotAnAuthority(it.subject().to_string()));
            }
            Ok(Self {
                issuer: build_issuer(own.0, key)?,
                expiry: (chain.clone().map(|(_, it)| get_expiry(it)))
                    .fold(get_expiry(&own.1), Ord::min),
                chain: chain.map(|&(der, _)| der.clone()).collect(),
                certificate_pem,
            })
        })
    }

    /// Returns when the authority's certificate, or one above it, expires. No certificate that it signs lasts longer.
    pub fn get_expiry(&self) -> SystemTime {
        self.expiry
    }

    /// Returns the contents of `ca.crt`.
    pub fn get_certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Returns a PEM certificate for `request_pem`, which must name the principal `expected`.
    pub fn sign_request(
        &self,
        request_pem: &str,
        expected: Principal,
        validity: Duration,
    ) -> Result<String, PkiError> {
        let request = verify_request(request_pem)?;
        PkiError::check_principal(expected, request.peer.principal)?;
        self.sign_certificate(request.params, &request.public_key, expected.role, validity)
    }

    /// Returns a PEM certificate with the key and the names of the one in `pem`, which must be valid now under `ca.crt`.
    pub fn renew_certificate(&self, pem: &str, validity: Duration) -> Result<String, PkiError> {
        let (chain, roots) = (
            decode_certificates(pem)?,
            decode_certificates(&self.certificate_pem)?,
        );
        verify_chain(&chain[0], &chain[1..], &roots, UnixTime::now())?;
        let (principal, parsed) = (
            parse_certificate(&chain[0])?.principal,
            parse_x509(&chain[0])?,
        );
        let params = build_params(principal, &list_extra_names(&parsed))?;
        let public_key = SubjectPublicKeyInfo::from_der(parsed.public_key().raw)?;
        self.sign_certificate(params, &public_key, principal.role, validity)
    }

    fn sign_certificate(
        &self,
        mut params: CertificateParams,
        public_key: &impl PublicKeyData,
        role: Role,
        validity: Duration,
    ) -> Result<String, PkiError> {
        if self.expiry < SystemTime::now() {
            return Err(PkiError::ExpiredAuthority(self.expiry));
        }
        set_validity(&mut params, validity)?;
        params.not_after = params.not_after.min(self.expiry.into());
        params.serial_number = Some(SerialNumber::from_slice(&rand::random::<[u8; 16]>()));
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.insert_extended_key_usage(ExtendedKeyUsagePurpose::ClientAuth);
        if matches!(role, Role::Coordinator | Role::Ingest) {
            params.insert_extended_key_usage(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let certificate = self.replace_issuer(params.signed_by(public_key, &self.issuer)?.der())?;
        let (intermediates, roots) = self.chain.split_at(self.chain.len() - 1);
        verify_chain(&certificate, intermediates, roots, UnixTime::now())
            .map_err(PkiError::Unusable)?;
        Ok(encode_certificates([&certificate]))
    }

    /// Signs `certificate` again, with the bytes of the authority's subject as its issuer. Verifiers compare
    /// those bytes, and rcgen cannot represent a repeated attribute, as in `DC=bank, DC=example`.
    fn replace_issuer(&self, certificate: &[u8]) -> Result<CertificateDer<'static>, PkiError> {
        let mut parts = split_sequence(certificate);
        let mut fields = split_sequence(&parts[0]);
        fields[ISSUER_INDEX] = parse_x509(&self.chain[0])?.subject().as_raw().to_vec();
        parts[0] = join_sequence(&fields);
        let signature = self.issuer.key().sign(&parts[0])?;
        parts[2] =
            yasna::construct_der(|it| it.write_bitvec_bytes(&signature, 8 * signature.len()));
        Ok(join_sequence(&parts).into())
    }
}

/// TLS libraries differ in whether they check this of a root. One of version 1 has no extensions, and so fails.
fn may_sign_certificates(certificate: &X509Certificate) -> bool {
    let usage = certificate.key_usage();
    certificate.is_ca() && usage.is_ok_and(|usage| usage.is_none_or(|it| it.value.key_cert_sign()))
}

/// Compares the names, and the key identifiers if both have one, since two keys may share a name.
fn is_issuer(parent: &X509Certificate, child: &X509Certificate) -> bool {
    let expected = child
        .iter_extensions()
        .find_map(|it| match it.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(it) => Some(it.key_identifier.as_ref()?.0),
            _ => None,
        });
    parent.subject().as_raw() == child.issuer().as_raw()
        && (expected.zip(find_key_identifier(parent))).is_none_or(|it| it.0 == it.1)
}

fn find_key_identifier<'a>(certificate: &X509Certificate<'a>) -> Option<&'a [u8]> {
    certificate
        .iter_extensions()
        .find_map(|it| match it.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(identifier) => Some(identifier.0),
            _ => None,
        })
}

/// Returns an issuer with the key identifier of `certificate`, and not its name.
fn build_issuer(
    certificate: &[u8],
    key: PrivateKey,
) -> Result<Issuer<'static, PrivateKey>, PkiError> {
    let mut params = CertificateParams::default();
    if let Some(identifier) = find_key_identifier(&parse_x509(certificate)?) {
        params.key_identifier_method = KeyIdMethod::PreSpecified(identifier.to_vec());
    }
    Ok(Issuer::new(params, key))
}

fn split_sequence(der: &[u8]) -> Vec<Vec<u8>> {
    let elements = yasna::parse_der(der, |it| it.collect_sequence_of(|it| it.read_der()));
    elements.expect("rcgen has written a DER sequence")
}

fn join_sequence(elements: &[Vec<u8>]) -> Vec<u8> {
    yasna::construct_der(|writer| {
        writer.write_sequence(|writer| elements.iter().for_each(|it| writer.next().write_der(it)));
    })
}

fn set_validity(params: &mut CertificateParams, validity: Duration) -> Result<(), PkiError> {
    let now = OffsetDateTime::now_utc();
    let duration = validity.try_into().ok().filter(|_| !validity.is_zero());
    let expiry = duration.and_then(|duration| now.checked_add(duration));
    params.not_after = expiry.ok_or(PkiError::InvalidValidity(validity))?;
    params.not_before = now - BACKDATING;
    Ok(())
}

/// Writes the three files of an identity, valid for one year, and reuses an existing key.
///
/// For local clusters only: the machine of the authority sees the private key, and the files are
/// not synchronized to disk.
pub fn issue_identity(
    authority: &Authority,
    directory: &Path,
    principal: Principal,
) -> Result<PublicKey, PkiError> {
    let key = files::read_or_create_key(&directory.join(KEY_FILE), Durability::Buffered)?;
    let params = build_params(principal, &[])?;
    let certificate = authority.sign_certificate(params, &key, principal.role, YEAR)?;
    files::write_text(&directory.join(CERTIFICATE_FILE), &certificate)?;
    files::write_text(
        &directory.join(CA_CERTIFICATE_FILE),
        authority.get_certificate_pem(),
    )?;
    Ok(PublicKey(key.get_public_key().to_bytes()))
}
