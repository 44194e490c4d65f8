//! Keys, signing requests and certificates.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use proofgate_transport::{pki::*, *};
use rcgen::{BasicConstraints, CertificateParams, ExtendedKeyUsagePurpose, IsCa, KeyPair};

use crate::fixture::*;

const BANK_NAME: &str = "bank-7.proofgate.invalid";

#[track_caller]
fn assert_error<T>(result: Result<T, PkiError>, fragment: &str) {
    let error = result.err().expect("the operation fails").to_string();
    assert!(error.contains(fragment), "{fragment:?} is not in {error:?}");
}

fn build_request(names: &[&str], modify: impl FnOnce(&mut CertificateParams)) -> String {
    let names: Vec<_> = names.iter().map(|name| name.to_string()).collect();
    let mut params = CertificateParams::new(names).unwrap();
    modify(&mut params);
    let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    params.serialize_request(&key).unwrap().pem().unwrap()
}

#[test]
fn request_becomes_an_identity_with_its_extra_names() {
    let consortium = Consortium::new();
    let directory = consortium.get_directory(NODE);
    let names = ["ingest.example.com", "192.0.2.1", "2001:db8::1"].map(String::from);
    let request = create_request(&directory, NODE, &names).unwrap();
    let peer = inspect_request(&request).unwrap();
    let renewal = create_request(&directory, NODE, &[]).unwrap();
    assert_eq!(inspect_request(&renewal).unwrap(), peer);

    let convert_to_windows = |pem: &str| format!("\u{feff}{}", pem.replace('\n', "\r\n"));
    let authority = Authority::load(&consortium.directory.path().join("ca")).unwrap();
    let certificate = authority
        .sign_request(&convert_to_windows(&request), NODE, TIMEOUT)
        .unwrap();
    assert_eq!(inspect_certificate(&certificate).unwrap(), peer);
    let key = fs::read_to_string(directory.join(KEY_FILE)).unwrap();
    for (file, pem) in [
        (KEY_FILE, &*key),
        (CERTIFICATE_FILE, &certificate),
        (CA_CERTIFICATE_FILE, authority.get_certificate_pem()),
    ] {
        fs::write(directory.join(file), convert_to_windows(pem)).unwrap();
    }
    let identity = Identity::load(&directory).unwrap();
    assert_eq!(
        identity.get_signing_key().verifying_key().to_bytes(),
        peer.public_key.0
    );

    let (_, pem) = x509_parser::pem::parse_x509_pem(certificate.as_bytes()).unwrap();
    let parsed = pem.parse_x509().unwrap();
    assert_eq!(
        parsed
            .subject_alternative_name()
            .unwrap()
            .unwrap()
            .value
            .general_names
            .len(),
        4
    );
}

#[test]
fn request_cannot_obtain_another_name_or_right() {
    let consortium = Consortium::new();
    let sign = |request: String| consortium.authority.sign_request(&request, BANK, TIMEOUT);
    let cases: [(&[&str], _); 8] = [
        (&[], "exactly one name"),
        (&["bank-07.proofgate.invalid"], "exactly one name"),
        (
            &[BANK_NAME, "coordinator-1.proofgate.invalid"],
            "exactly one name",
        ),
        (
            &[BANK_NAME, "Coordinator-1.PROOFGATE.invalid."],
            "exactly one name",
        ),
        (&[BANK_NAME, "*.proofgate.invalid"], "exactly one name"),
        (&[BANK_NAME, "*.example.com"], "extra name"),
        (
            &["bank-8.proofgate.invalid"],
            "expected the principal bank-7, found bank-8",
        ),
        (&["operator-7.proofgate.invalid"], "found operator-7"),
    ];
    for (names, cause) in cases {
        assert_error(sign(build_request(names, |_| {})), cause);
    }
    let is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    assert_error(
        sign(build_request(&[BANK_NAME], |params| params.is_ca = is_ca)),
        "certificate authority",
    );

    let usage = ExtendedKeyUsagePurpose::ServerAuth;
    let certificate = sign(build_request(&[BANK_NAME], |params| {
        params.insert_extended_key_usage(usage)
    }));
    let (_, pem) = x509_parser::pem::parse_x509_pem(certificate.unwrap().as_bytes()).unwrap();
    assert!(
        !pem.parse_x509()
            .unwrap()
            .extended_key_usage()
            .unwrap()
            .unwrap()
            .value
            .server_auth
    );
}

/// The neutral element as a public key, for which one signature is valid on every message.
struct WeakKey([u8; 32]);

impl rcgen::PublicKeyData for WeakKey {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

impl rcgen::SigningKey for WeakKey {
    fn sign(&self, _: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok([self.0, [0; 32]].concat())
    }
}

#[test]
fn unacceptable_keys_and_signatures_are_refused() {
    let params = CertificateParams::new([BANK_NAME.to_owned()]).unwrap();
    let weak_key = WeakKey(std::array::from_fn(|index| u8::from(index == 0)));
    let wrong_key = WeakKey(Consortium::new().issue_identity(BANK).get_public_key().0);
    for (request, cause) in [
        (params.serialize_request(&weak_key), "weak"),
        (params.serialize_request(&wrong_key), "signature"),
        (
            params.serialize_request(&KeyPair::generate().unwrap()),
            "not an Ed25519 key",
        ),
    ] {
        assert_error(inspect_request(&request.unwrap().pem().unwrap()), cause);
    }
    assert_error(
        inspect_request("text"),
        "expected a PEM certificate signing request",
    );
}

#[test]
fn validity_out_of_range_is_refused() {
    let (consortium, request) = (Consortium::new(), build_request(&[BANK_NAME], |_| {}));
    for validity in [Duration::ZERO, Duration::from_secs(1 << 40), Duration::MAX] {
        assert_error(
            consortium.authority.sign_request(&request, BANK, validity),
            "out of range",
        );
    }
}

#[test]
fn existing_authority_is_not_overwritten() {
    let consortium = Consortium::new();
    let directory = consortium.directory.path().join("ca");
    assert_error(
        Authority::create(&directory),
        "ca.crt: entity already exists",
    );
    fs::remove_file(directory.join(CA_CERTIFICATE_FILE)).unwrap();
    assert_error(Authority::create(&directory), "ca.key: File exists");
}

#[test]
fn inconsistent_identity_files_are_named() {
    let (consortium, foreign) = (Consortium::new(), Consortium::new());
    foreign.issue_identity(BANK);
    let directory = consortium.get_directory(BANK);
    assert_error(Identity::load(&directory), "identity.key: No such file");
    for (file, cause) in [
        (CERTIFICATE_FILE, "does not match identity.key"),
        (CA_CERTIFICATE_FILE, "UnknownIssuer"),
    ] {
        consortium.issue_identity(BANK);
        fs::copy(foreign.get_directory(BANK).join(file), directory.join(file)).unwrap();
        assert_error(Identity::load(&directory), cause);
    }
    let key_path = directory.join(KEY_FILE);
    assert_eq!(
        fs::metadata(&key_path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    fs::set_permissions(&key_path, fs::Permissions::from_mode(0o644)).unwrap();
    assert_error(Identity::load(&directory), "mode 644");
}
