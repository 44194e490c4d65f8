//! The authorities of an organization's own PKI: their names, constraints and intermediates.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    time::{Duration, SystemTime},
};

use proofgate_transport::{pki::*, *};
use rcgen::{
    CertificateParams, CertificateSigningRequestParams, CertifiedIssuer, DnType, GeneralSubtree,
    KeyPair, SigningKey,
};

use crate::fixture::*;

const DAY: Duration = Duration::from_secs(86_400);

type TestAuthority = CertifiedIssuer<'static, KeyPair>;

fn generate_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap()
}

fn build_params(name: &str, remaining: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    params.not_after = (SystemTime::now() + remaining).into();
    params
}

fn create_root(name: &str, remaining: Duration) -> TestAuthority {
    CertifiedIssuer::self_signed(build_params(name, remaining), generate_key()).unwrap()
}

fn create_intermediate(remaining: Duration, root: &TestAuthority) -> TestAuthority {
    CertifiedIssuer::signed_by(build_params("issuing", remaining), generate_key(), root).unwrap()
}

/// Writes an identity of `BANK` whose certificate, of `lifetime`, has `remaining` left and is followed by `chain`.
fn write_identity(
    directory: &Path,
    (lifetime, remaining): (Duration, Duration),
    issuer: &TestAuthority,
    chain: &[String],
    roots: &[String],
) -> Result<Identity, PkiError> {
    let request = create_request(directory, BANK, &[]).unwrap();
    let mut request = CertificateSigningRequestParams::from_pem(&request).unwrap();
    let end = SystemTime::now() + remaining;
    (request.params.not_before, request.params.not_after) = ((end - lifetime).into(), end.into());
    let pem = request.signed_by(issuer).unwrap().pem() + &chain.concat();
    fs::write(directory.join(CERTIFICATE_FILE), pem).unwrap();
    fs::write(directory.join(CA_CERTIFICATE_FILE), roots.concat()).unwrap();
    Identity::load(directory)
}

fn count_days(time: SystemTime) -> u32 {
    let remaining = time.duration_since(SystemTime::now()).unwrap();
    remaining.div_duration_f64(DAY).round() as u32
}

#[test]
fn an_identity_expires_with_the_longest_lasting_path_to_a_root() {
    let directory = tempfile::tempdir().unwrap();
    let (root, namesake) = (
        create_root("root", 50 * DAY),
        create_root("root", 999 * DAY),
    );
    let issuer = create_intermediate(2 * DAY, &root);
    let renew = |days: u32, root| {
        let renewed = build_params("issuing", days * DAY).signed_by(issuer.key(), root);
        renewed.unwrap().pem()
    };
    let unused = create_intermediate(DAY, &root).pem();
    for (chain, expected_days) in [
        (vec![issuer.pem()], 2),
        (vec![unused.clone(), issuer.pem(), root.pem()], 2),
        (vec![issuer.pem(), renew(40, &root), unused], 40),
        (vec![renew(70, &root)], 50),
        (vec![renew(70, &root), renew(80, &namesake)], 80),
    ] {
        let (validity, roots) = ((90 * DAY, 90 * DAY), [root.pem(), namesake.pem()]);
        let identity = write_identity(directory.path(), validity, &issuer, &chain, &roots).unwrap();
        assert_eq!(count_days(identity.get_certificate_expiry()), expected_days);
        let warning = identity.get_expiry().describe_warning();
        let names_intermediate = warning.map(|it| it.starts_with("the intermediate authority's"));
        assert_eq!(names_intermediate, (expected_days == 2).then_some(true));
    }
}

#[test]
fn the_warning_period_is_a_quarter_of_the_lifetime_and_30_days_at_most() {
    let (directory, root) = (tempfile::tempdir().unwrap(), create_root("root", 999 * DAY));
    for (lifetime, period) in [(DAY, DAY / 4), (40 * DAY, 10 * DAY), (365 * DAY, 30 * DAY)] {
        for (remaining, expected) in [(period + DAY / 24, false), (period - DAY / 24, true)] {
            let validity = (lifetime, remaining);
            let identity = write_identity(directory.path(), validity, &root, &[], &[root.pem()]);
            let warning = identity.unwrap().get_expiry().describe_warning();
            assert_eq!(warning.is_some(), expected, "{validity:?}");
        }
    }
}

#[tokio::test]
async fn a_node_warns_of_the_intermediate_of_a_bank() {
    let (consortium, root) = (Consortium::new(), create_root("root", 999 * DAY));
    let node = consortium.issue_identity(SERVER);
    let server = start_server(
        node.clone(),
        ([127, 0, 0, 1], 0).into(),
        BankLimits::default(),
    );
    let roots = [
        root.pem(),
        consortium.authority.get_certificate_pem().into(),
    ];
    let trusted = consortium.get_directory(SERVER).join(CA_CERTIFICATE_FILE);
    fs::write(trusted, roots.concat()).unwrap();
    // Its own certificate ends first, but is not due for renewal.
    let (issuer, validity) = (create_intermediate(9 * DAY, &root), (DAY, DAY));
    let directory = consortium.get_directory(BANK);
    let bank = write_identity(&directory, validity, &issuer, &[issuer.pem()], &roots).unwrap();
    let client = Client::new(&bank, None);
    server.call(&client, GetPeer()).await.unwrap();
    let warning = node.get_expiring_peers().describe_warning();
    let time = humantime::format_rfc3339_seconds(bank.get_expiry().authority);
    assert!(warning.unwrap().ends_with(&format!("{BANK} at {time}")));
}

/// Has the authority with `key` and the `ca.crt` of `certificates` sign a request, and loads the result.
fn sign_and_load(key: &KeyPair, certificates: Vec<u8>) -> Result<Identity, PkiError> {
    let directory = tempfile::tempdir().unwrap();
    let (path, key_path) = (directory.path(), directory.path().join(CA_KEY_FILE));
    fs::write(&key_path, key.serialize_pem()).unwrap();
    fs::set_permissions(key_path, fs::Permissions::from_mode(0o600)).unwrap();
    fs::write(path.join(CA_CERTIFICATE_FILE), certificates).unwrap();
    let request = create_request(path, BANK, &[]).unwrap();
    let certificate = Authority::load(path)?.sign_request(&request, BANK, DAY)?;
    fs::write(path.join(CERTIFICATE_FILE), certificate).unwrap();
    Ok(Identity::load(path).expect("a certificate that was signed is usable"))
}

fn join_elements(tag: u8, elements: Vec<Vec<u8>>) -> Vec<u8> {
    let mut der = yasna::construct_der(|writer| writer.write_bytes(&elements.concat()));
    der[0] = tag;
    der
}

/// Returns the certificate of `root`, signed again after `change` has edited the fields of its `TBSCertificate`.
fn change_root(root: &TestAuthority, change: impl FnOnce(&mut Vec<Vec<u8>>)) -> Vec<u8> {
    let split = |der: &[u8]| {
        yasna::parse_der(der, |it| it.collect_sequence_of(|it| it.read_der())).unwrap()
    };
    let mut parts = split(root.der());
    let mut fields = split(&parts[0]);
    change(&mut fields);
    parts[0] = join_elements(0x30, fields);
    parts[2] = join_elements(0x03, vec![vec![0], root.key().sign(&parts[0]).unwrap()]);
    join_elements(0x30, parts)
}

#[test]
fn a_root_of_version_1_signs_nothing() {
    let root = create_root("root", 99 * DAY);
    // Version 1 has neither the first field, which is the version, nor the last, which has the extensions.
    let certificate = change_root(&root, |fields| *fields = fields[1..7].to_vec());
    let error = sign_and_load(root.key(), certificate).err().unwrap();
    assert!(error.to_string().contains("CN=root is not an authority's"));
}

#[test]
fn an_authority_of_any_name_signs_usable_certificates() {
    const COMMON_NAME: &[u64] = &[2, 5, 4, 3];
    const UNIT: &[u64] = &[2, 5, 4, 11];
    const DOMAIN_COMPONENT: &[u64] = &[0, 9, 2342, 19_200_300, 100, 1, 25];
    let names: [&[&[&[u64]]]; 3] = [
        &[&[DOMAIN_COMPONENT], &[DOMAIN_COMPONENT], &[COMMON_NAME]],
        &[&[UNIT], &[COMMON_NAME], &[UNIT]],
        &[&[COMMON_NAME, UNIT]],
    ];
    for name in names {
        let encode_attribute = |oid: &&[u64]| {
            let oid = yasna::models::ObjectIdentifier::from_slice(oid);
            yasna::encode_der(&(oid, "example".to_owned()))
        };
        let sets = name
            .iter()
            .map(|set| join_elements(0x31, set.iter().map(encode_attribute).collect()));
        let (name, root) = (
            join_elements(0x30, sets.collect()),
            create_root("root", 99 * DAY),
        );
        let certificate = change_root(&root, |fields| {
            (fields[3], fields[5]) = (name.clone(), name)
        });
        sign_and_load(root.key(), certificate).unwrap();
    }
}

#[test]
fn an_authority_signs_nothing_that_its_name_constraints_exclude() {
    for (domain, expected) in [("proofgate.invalid", true), ("bank.example", false)] {
        let (mut params, key) = (build_params("root", 99 * DAY), generate_key());
        params.name_constraints = Some(rcgen::NameConstraints {
            permitted_subtrees: vec![GeneralSubtree::DnsName(domain.into())],
            excluded_subtrees: Vec::new(),
        });
        let root = CertifiedIssuer::self_signed(params, key).unwrap();
        let issuer = create_intermediate(9 * DAY, &root);
        for (key, pem) in [
            (root.key(), root.pem()),
            (issuer.key(), issuer.pem() + &root.pem()),
        ] {
            match sign_and_load(key, pem.into()) {
                Ok(_) => assert!(expected),
                Err(error) => assert!(
                    !expected && matches!(error, PkiError::Unusable(_)),
                    "{error}"
                ),
            }
        }
    }
}

#[test]
fn a_certificate_that_is_no_authority_signs_nothing() {
    use rcgen::{IsCa, KeyUsagePurpose::*};
    let authority = build_params("root", DAY).is_ca;
    for (is_ca, key_usages, expected) in [
        (authority, vec![DigitalSignature, KeyCertSign], true),
        (authority, vec![DigitalSignature], false),
        (IsCa::ExplicitNoCa, vec![KeyCertSign], false),
        (IsCa::NoCa, vec![KeyCertSign], false),
    ] {
        let mut params = build_params("root", 99 * DAY);
        (params.is_ca, params.key_usages) = (is_ca, key_usages);
        let root = CertifiedIssuer::self_signed(params, generate_key()).unwrap();
        let issuer = create_intermediate(9 * DAY, &root);
        for (key, pem) in [
            (root.key(), root.pem()),
            (issuer.key(), issuer.pem() + &root.pem()),
        ] {
            let error = sign_and_load(key, pem.into())
                .err()
                .map(|it| it.to_string());
            assert_eq!(error.is_none(), expected, "{is_ca:?}: {error:?}");
            assert!(error.is_none_or(|it| it.contains("CN=root is not an authority's")));
        }
    }
}

#[test]
fn an_intermediate_signs_nothing_that_outlasts_its_root() {
    let sign = |root: &TestAuthority| {
        let mut params = build_params("issuing", 99 * DAY);
        params.use_authority_key_identifier_extension = true;
        let issuer = CertifiedIssuer::signed_by(params, generate_key(), root).unwrap();
        let namesake = create_root("root", 999 * DAY);
        let bundle = [namesake.pem(), root.pem(), issuer.pem()].concat();
        sign_and_load(issuer.key(), bundle.into())
    };
    let expiry = sign(&create_root("root", DAY / 2)).unwrap().get_expiry();
    assert!(expiry.certificate <= SystemTime::now() + DAY / 2);
    let mut params = build_params("root", DAY);
    params.not_after = (SystemTime::now() - DAY).into();
    let expired = sign(&CertifiedIssuer::self_signed(params, generate_key()).unwrap());
    assert!(matches!(expired, Err(PkiError::ExpiredAuthority(_))));
}
