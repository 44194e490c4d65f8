//! Authentication, authorization and certificate renewal.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use futures::FutureExt;
use proofgate_core::{Principal, Role};
use proofgate_transport::*;
use tokio::io::AsyncReadExt;

use crate::fixture::*;

#[tokio::test]
async fn only_listed_roles_may_call() {
    let (consortium, server) = start_default_server();
    for role in Role::ALL {
        let identity = consortium.issue_identity(Principal::new(role, 9));
        let client = Client::new(&identity, None);
        let peer = server.call(&client, GetPeer()).await.unwrap();
        assert_eq!(peer, (identity.get_principal(), identity.get_public_key()));
        match (role, server.call(&client, Administer()).await) {
            (Role::Operator, result) => result.unwrap(),
            (_, result) => assert_status(
                result,
                Code::PermissionDenied,
                &[role.as_str(), Administer::PATH],
            ),
        }
    }
}

#[tokio::test]
async fn refusal_of_a_bank_follows_the_first_data_of_its_request() {
    let (consortium, server) = start_default_server();
    let client = consortium.connect_raw(&server, Some(BANK)).await;
    let (mut sender, connection) = h2::client::handshake(client.0).await.unwrap();
    tokio::spawn(connection);
    let mut send_headers = |is_end_of_stream| {
        let request = http::Request::post(format!("https://server{}", Administer::PATH))
            .header(PROTOCOL_VERSION_HEADER, PROTOCOL_VERSION);
        (sender.send_request(request.body(()).unwrap(), is_end_of_stream)).unwrap()
    };
    let (mut response, mut stream) = send_headers(false);
    // An immediate refusal of the first request would precede that of the second.
    send_headers(true).0.await.unwrap();
    assert!((&mut response).now_or_never().is_none());
    stream.send_data(vec![0; 5].into(), true).unwrap();
    let status = Status::from_header_map(response.await.unwrap().headers()).unwrap();
    assert_eq!(status.code(), Code::PermissionDenied);
}

#[tokio::test]
async fn revocation_applies_to_an_open_connection() {
    let (consortium, server) = start_default_server();
    let client = consortium.create_client(BANK);
    server.call(&client, GetPeer()).await.unwrap();
    *server.state.revoked.lock() = Some(BANK);
    assert_status(
        server.call(&client, GetPeer()).await,
        Code::Unauthenticated,
        &["revoked: /test/GetPeer"],
    );
}

#[tokio::test]
async fn client_without_certificate_is_refused() {
    let (consortium, server) = start_default_server();
    let error = consortium
        .connect_raw(&server, None)
        .await
        .0
        .read_u8()
        .await
        .unwrap_err();
    assert!(error.to_string().contains("CertificateRequired"), "{error}");
}

#[tokio::test]
async fn foreign_authority_is_refused_until_both_sides_trust_it() {
    let ((consortium, server), foreign) = (start_default_server(), Consortium::new());
    let client = foreign.create_client(BANK);
    let bundle = [&consortium, &foreign]
        .map(|each| each.authority.get_certificate_pem())
        .concat();
    assert_status(
        server.call(&client, GetPeer()).await,
        Code::Unavailable,
        &["an authority that is not in ca.crt"],
    );
    fs::write(foreign.get_directory(BANK).join("ca.crt"), &bundle).unwrap();
    assert_status(
        server.call(&client, GetPeer()).await,
        Code::Unavailable,
        &["UnknownCA"],
    );
    fs::write(consortium.get_directory(SERVER).join("ca.crt"), &bundle).unwrap();
    server.call(&client, GetPeer()).await.unwrap();
}

#[tokio::test]
async fn server_must_be_the_principal_of_the_endpoint() {
    let (consortium, mut server) = start_default_server();
    server.endpoint.principal.id = 2;
    let result = server
        .call(&consortium.create_client(BANK), GetPeer())
        .await;
    assert_status(
        result,
        Code::Unavailable,
        &["coordinator-1", "coordinator-2", &server.endpoint.address],
    );
}

#[tokio::test]
async fn client_only_certificates_cannot_serve() {
    let consortium = Consortium::new();
    let client = consortium.create_client(NODE);
    for role in [Role::Bank, Role::Operator, Role::Verifier] {
        let identity = consortium.issue_identity(Principal::new(role, 1));
        let server = start_server(identity, ([127, 0, 0, 1], 0).into(), BankLimits::default());
        assert_status(
            server.call(&client, GetPeer()).await,
            Code::Unavailable,
            &["server authentication"],
        );
    }
}

fn renew_certificate(consortium: &Consortium, principal: Principal, validity: Duration) {
    let directory = consortium.get_directory(principal);
    let request = pki::create_request(&directory, principal, &[]).unwrap();
    let certificate = consortium
        .authority
        .sign_request(&request, principal, validity);
    fs::write(directory.join("identity.crt"), certificate.unwrap()).unwrap();
}

#[tokio::test]
async fn expired_certificates_are_refused_and_renewal_needs_no_restart() {
    let (consortium, server) = start_default_server();
    let identity = consortium.issue_identity(BANK);
    let client = Client::new(&identity, None);
    for principal in [SERVER, BANK] {
        renew_certificate(&consortium, principal, Duration::from_secs(5));
    }
    server.state.is_gate_closed.send_replace(true);
    let result = server.call(&client, Store(0)).await;
    assert_status(result, Code::Unavailable, &["interrupted"]);
    let expiry = identity.get_certificate_expiry();
    wait_until(|| SystemTime::now() > expiry + Duration::from_secs(1)).await;

    assert_status(
        server.call(&client, GetPeer()).await,
        Code::Unavailable,
        &["certificate expired"],
    );
    renew_certificate(&consortium, SERVER, TIMEOUT);
    assert_status(
        server.call(&client, GetPeer()).await,
        Code::Unavailable,
        &["CertificateExpired"],
    );
    renew_certificate(&consortium, BANK, TIMEOUT);
    server.call(&client, GetPeer()).await.unwrap();
    assert!(identity.get_certificate_expiry() > expiry);
}

#[tokio::test]
async fn invalid_replacement_certificate_is_ignored() {
    let (consortium, server) = start_default_server();
    let directory = consortium.get_directory(SERVER);
    pki::issue_identity(&consortium.authority, &directory, NODE).unwrap();
    server
        .call(&consortium.create_client(BANK), GetPeer())
        .await
        .unwrap();
    fs::write(directory.join("identity.crt"), "-----BEGIN CERT").unwrap();
    server
        .call(&consortium.create_client(BANK), GetPeer())
        .await
        .unwrap();
}

#[tokio::test]
async fn bank_or_operator_below_the_protocol_version_is_told_to_upgrade() {
    let (consortium, server) = start_default_server();
    for role in [Role::Bank, Role::Operator] {
        for (version, is_refused) in [
            (None, true),
            (Some(3), true),
            (Some(4), false),
            (Some(5), false),
        ] {
            let client = consortium
                .connect_raw(&server, Some(Principal::new(role, 1)))
                .await;
            let status = client.send_versioned_body(version, Echo::PATH, &[]).await;
            assert_eq!(status.code() == Code::Unimplemented, is_refused, "{status}");
            assert_eq!(status.message().contains("upgrade proofgate"), is_refused);
        }
    }
}
