//! Proxies and firewalls that answer a TLS handshake in the node's stead.

use std::{fs, sync::Arc};

use proofgate_transport::{Client, Code, Endpoint};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsAcceptor;

use crate::fixture::*;

/// Starts a server that passes each connection to `answer`, and returns it as the endpoint of [`SERVER`].
async fn start_gateway<F: Future<Output: Send> + Send + 'static>(
    answer: impl Fn(TcpStream) -> F + Send + 'static,
) -> Endpoint {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer(socket));
        }
    });
    Endpoint {
        principal: SERVER,
        address,
    }
}

async fn assert_inspection(client: &Client, endpoint: &Endpoint, cause: &str) {
    let result = client.call(endpoint, GetPeer(), TIMEOUT).await;
    assert_status(
        result,
        Code::Unavailable,
        &["inspects TLS", cause, "exempted"],
    );
    let failure = client
        .diagnose_connection(endpoint, TIMEOUT)
        .await
        .unwrap_err();
    assert_eq!(failure.code, "tls_inspection");
}

#[tokio::test]
async fn an_inspecting_gateway_is_named_even_if_its_authority_is_trusted() {
    let mut parameters = CertificateParams::default();
    parameters
        .distinguished_name
        .push(DnType::CommonName, "ExampleGateway");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let issuer = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let parameters = CertificateParams::new([format!("{SERVER}.proofgate.invalid")]).unwrap();
    let certificate = parameters.signed_by(&key, &issuer).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider().into();
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], key.into());
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let endpoint = start_gateway(move |socket| acceptor.accept(socket)).await;

    let consortium = Consortium::new();
    let client = consortium.create_client(BANK);
    assert_inspection(&client, &endpoint, "CN=ExampleGateway").await;
    let bundle = format!(
        "{}{}",
        consortium.authority.get_certificate_pem(),
        issuer.pem()
    );
    fs::write(consortium.get_directory(BANK).join("ca.crt"), bundle).unwrap();
    assert_inspection(&client, &endpoint, "CN=ExampleGateway").await;
}

#[tokio::test]
async fn a_gateway_without_tls_1_3_or_with_an_error_page_is_named() {
    const PROTOCOL_VERSION_ALERT: &[u8] = &[21, 3, 3, 0, 2, 2, 70];
    let consortium = Consortium::new();
    let client = consortium.create_client(BANK);
    for response in [PROTOCOL_VERSION_ALERT, b"HTTP/1.1 403 Forbidden\r\n\r\n"] {
        let endpoint = start_gateway(move |mut socket| async move {
            socket.write_all(response).await?;
            socket.read_to_end(&mut Vec::new()).await
        });
        assert_inspection(&client, &endpoint.await, "does not answer as a node").await;
    }
}

#[tokio::test]
async fn a_node_of_another_authority_or_name_is_not_taken_for_a_gateway() {
    let ((consortium, mut server), foreign) = (start_default_server(), Consortium::new());
    let get_code = async |client: Client, endpoint: &Endpoint| {
        client
            .diagnose_connection(endpoint, TIMEOUT)
            .await
            .unwrap_err()
            .code
    };
    let code = get_code(foreign.create_client(BANK), &server.endpoint).await;
    assert_eq!(code, "foreign_authority");
    server.endpoint.principal.id += 1;
    let code = get_code(consortium.create_client(BANK), &server.endpoint).await;
    assert_eq!(code, "node_certificate");
}
