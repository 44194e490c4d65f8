//! A gRPC client that sends any bytes, with any certificate or none, and never reconnects.

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use h2::client::SendRequest;
use proofgate_core::{Principal, TaskId, protobuf::Message};
use proofgate_transport::{Rpc, Status, pki};
use tokio::net::TcpStream;
use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

use super::cluster::TestCluster;

/// The second field is the task that each request names.
pub struct RawConnection(SendRequest<Bytes>, pub Option<TaskId>);

impl RawConnection {
    /// Connects to `node` with the identity in `identity_directory`.
    pub async fn open(
        cluster: &TestCluster,
        node: Principal,
        identity_directory: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let mut roots = RootCertStore::empty();
        let ca_certificate = cluster
            .get_directory()
            .get_authority_path()
            .join(pki::CA_CERTIFICATE_FILE);
        roots.add(CertificateDer::from_pem_file(ca_certificate)?)?;
        let builder = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let mut config = match identity_directory {
            Some(directory) => builder.with_client_auth_cert(
                vec![CertificateDer::from_pem_file(
                    directory.join(pki::CERTIFICATE_FILE),
                )?],
                PrivateKeyDer::from_pem_file(directory.join(pki::KEY_FILE))?,
            )?,
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = vec![b"h2".to_vec()];
        let socket = TcpStream::connect(cluster.get_listen_address(node)).await?;
        socket.set_nodelay(true)?;
        let name = format!("{node}.proofgate.invalid").try_into()?;
        let stream = TlsConnector::from(Arc::new(config))
            .connect(name, socket)
            .await?;
        let (sender, connection) = h2::client::handshake(stream).await?;
        tokio::spawn(connection);
        Ok(Self(sender, None))
    }

    /// Sends `stream_bytes` as a whole request stream, and returns the gRPC status of the response.
    pub async fn send_bytes(&self, path: &str, stream_bytes: Vec<u8>) -> anyhow::Result<Status> {
        let mut request = http::Request::post(format!("https://proofgate.invalid{path}"))
            .header(
                proofgate_transport::PROTOCOL_VERSION_HEADER,
                proofgate_transport::PROTOCOL_VERSION,
            )
            .body(())?;
        if let Some(task) = self.1 {
            (request.headers_mut()).insert("proofgate-task", task.to_string().try_into()?);
        }
        let (response, mut stream) = self.0.clone().ready().await?.send_request(request, false)?;
        _ = stream.send_data(stream_bytes.into(), true);
        let (head, mut body) = response.await?.into_parts();
        if let Some(status) = Status::from_header_map(&head.headers) {
            return Ok(status);
        }
        while body.data().await.transpose()?.is_some() {}
        Ok(
            Status::from_header_map(&body.trailers().await?.unwrap_or_default())
                .expect("a response has a status"),
        )
    }

    pub async fn send_request<R: Rpc>(&self, request: &R) -> anyhow::Result<Status> {
        let payload = R::RequestMessage::encode_value(request);
        self.send_bytes(R::PATH, frame_payload(payload.len() as u32, &payload))
            .await
    }
}

/// Returns `payload` after a gRPC prefix that declares `length` bytes.
pub fn frame_payload(length: u32, payload: &[u8]) -> Vec<u8> {
    [&[0], &length.to_be_bytes()[..], payload].concat()
}
