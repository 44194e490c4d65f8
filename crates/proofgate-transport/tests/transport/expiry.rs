//! An authority that expires.

use std::{
    fs,
    path::Path,
    time::{Duration, SystemTime},
};

use proofgate_transport::{pki::*, *};
use rcgen::{CertificateParams, KeyPair};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

use crate::fixture::*;

/// Replaces `ca.crt` in `directory` with a certificate of the same name and key that ends at `expiry`.
fn set_authority_expiry(authority: &Path, directory: &Path, expiry: SystemTime) {
    let key = KeyPair::from_pem(&fs::read_to_string(authority.join(CA_KEY_FILE)).unwrap()).unwrap();
    let pem = fs::read(authority.join(CA_CERTIFICATE_FILE)).unwrap();
    let (_, pem) = x509_parser::pem::parse_x509_pem(&pem).unwrap();
    let certificate = pem.parse_x509().unwrap();
    let name = certificate.subject().iter_common_name().next().unwrap();
    let mut params = CertificateParams::default();
    (params.distinguished_name).push(rcgen::DnType::CommonName, name.as_str().unwrap());
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    params.not_after = expiry.into();
    let pem = params.self_signed(&key).unwrap().pem();
    fs::write(directory.join(CA_CERTIFICATE_FILE), pem).unwrap();
}

#[test]
fn an_expired_authority_neither_signs_nor_is_trusted() {
    let (consortium, other) = (Consortium::new(), Consortium::new());
    let (authority, directory) = (
        consortium.directory.path().join("ca"),
        consortium.get_directory(BANK),
    );
    consortium.issue_identity(BANK);
    let request = create_request(&directory, BANK, &[]).unwrap();
    let expiry = SystemTime::now() - Duration::from_secs(10);
    set_authority_expiry(&authority, &authority, expiry);
    let result = Authority::load(&authority)
        .unwrap()
        .sign_request(&request, BANK, TIMEOUT);
    assert!(matches!(result, Err(PkiError::ExpiredAuthority(_))));

    let expired = fs::read_to_string(authority.join(CA_CERTIFICATE_FILE)).unwrap();
    for bundle in [
        expired.clone(),
        expired + other.authority.get_certificate_pem(),
    ] {
        fs::write(directory.join(CA_CERTIFICATE_FILE), bundle).unwrap();
        let message = Identity::load(&directory).unwrap_err().to_string();
        assert!(
            message.contains("the authority's certificate expired at"),
            "{message}"
        );
    }
}

#[test]
fn no_certificate_outlasts_its_authority_and_the_warning_names_the_authority() {
    let consortium = Consortium::new();
    assert_eq!(
        consortium
            .issue_identity(BANK)
            .get_expiry()
            .describe_warning(),
        None
    );
    let (authority, directory) = (
        consortium.directory.path().join("ca"),
        consortium.get_directory(BANK),
    );
    set_authority_expiry(
        &authority,
        &authority,
        SystemTime::now() + Duration::from_secs(86_400),
    );
    let authority = Authority::load(&authority).unwrap();
    issue_identity(&authority, &directory, BANK).unwrap();
    let expiry = Identity::load(&directory).unwrap().get_expiry();
    assert_eq!(
        [expiry.certificate, expiry.authority],
        [authority.get_expiry(); 2]
    );
    assert!(
        expiry
            .describe_warning()
            .unwrap()
            .ends_with("rotate the authority")
    );
}

#[tokio::test]
async fn a_running_process_stops_trusting_an_authority_when_it_expires() {
    for principal in [SERVER, BANK] {
        let consortium = Consortium::new();
        let server = consortium.start_server(BankLimits::default());
        let identity = consortium.issue_identity(BANK);
        let call_server = async || server.call(&Client::new(&identity, None), GetPeer()).await;
        let expiry = SystemTime::now() + Duration::from_secs(5);
        let authority = consortium.directory.path().join("ca");
        set_authority_expiry(&authority, &consortium.get_directory(principal), expiry);
        call_server().await.unwrap();
        wait_until(|| SystemTime::now() > expiry).await;
        assert_eq!(call_server().await.unwrap_err().code(), Code::Unavailable);
    }
}

#[tokio::test]
async fn open_connection_closes_once_the_authority_of_its_peer_is_removed() {
    for principal in [SERVER, NODE] {
        let (consortium, server) = start_default_server();
        server.state.is_gate_closed.send_replace(true);
        let upload = server.spawn_upload(&consortium.create_client(NODE), &generate_bytes(1));
        server.state.wait_for_running_handlers(1).await;
        let authority = Authority::create(&consortium.directory.path().join("new")).unwrap();
        issue_identity(&authority, &consortium.get_directory(principal), principal).unwrap();
        assert_eq!(upload.await.unwrap().unwrap_err().code(), Code::Unavailable);
    }
}

#[tokio::test]
async fn handshake_that_a_renewal_overtakes_leaves_the_renewed_certificate_listed() {
    let consortium = Consortium::new();
    let (node, bank) = (
        consortium.issue_identity(SERVER),
        consortium.issue_identity(BANK),
    );
    let server = start_server(
        node.clone(),
        ([127, 0, 0, 1], 0).into(),
        BankLimits::default(),
    );
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = Endpoint {
        principal: SERVER,
        address: proxy.local_addr().unwrap().to_string(),
    };
    let request = create_request(&consortium.get_directory(BANK), BANK, &[]).unwrap();
    let remaining = (bank
        .get_certificate_expiry()
        .duration_since(SystemTime::now()))
    .unwrap();
    let renewal = (consortium
        .authority
        .sign_request(&request, BANK, remaining + TIMEOUT))
    .unwrap();
    let client = Client::new(&bank, None);
    let forward = async {
        loop {
            let (mut socket, _) = proxy.accept().await.unwrap();
            bank.install_renewal(&renewal).unwrap();
            let mut upstream = TcpStream::connect(&server.endpoint.address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut socket, &mut upstream).await });
        }
    };
    tokio::select! {
        result = client.call(&endpoint, GetPeer(), TIMEOUT) => assert_eq!(result.unwrap().0, BANK),
        () = forward => {}
    }
    let listed = node.get_expiring_peers().list_chains();
    let get_expiry = |pem: &str| CertificateChain::parse(pem).unwrap().expiry;
    assert_eq!(get_expiry(&listed[0].0), get_expiry(&renewal));
}
