//! The calls and uploads of `transport.rs` on tonic and hyper, with the same windows and TLS.

use std::{
    convert::Infallible,
    env, fs,
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};

use bytes::{Buf, BufMut, Bytes};
use futures::{StreamExt, future::join_all, stream};
use proofgate_core::{Principal, Role, encoding};
use proofgate_transport::{bind, pki, split_into_chunks};
use tokio::io::{AsyncBufReadExt, BufReader};
use tonic::{Request, Response, Status, Streaming, codec::*, transport::*};

#[derive(Clone)]
struct BytesCodec;

impl Codec for BytesCodec {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;
    fn encoder(&mut self) -> Self {
        Self
    }
    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;
    fn encode(&mut self, item: Bytes, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        buffer.put(item);
        Ok(())
    }
}

impl Decoder for BytesCodec {
    type Item = Bytes;
    type Error = Status;
    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(buffer.copy_to_bytes(buffer.remaining())))
    }
}

fn read_credentials(directory: &Path) -> (Identity, Certificate) {
    let read = |name| fs::read(directory.join(name)).unwrap();
    (
        Identity::from_pem(read("identity.crt"), read("identity.key")),
        Certificate::from_pem(read("ca.crt")),
    )
}

async fn count_bytes(request: Request<Streaming<Bytes>>) -> Result<Response<Bytes>, Status> {
    let mut messages = request.into_inner();
    let mut length = encoding::decode::<Bytes>(&messages.message().await?.unwrap())
        .unwrap()
        .len();
    while let Some(chunk) = messages.message().await? {
        length += chunk.len();
    }
    Ok(Response::new(encoding::encode(&length).into()))
}

async fn run_server(directory: &Path) {
    let (identity, authority) = read_credentials(directory);
    let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
    println!("{}", listener.local_addr().unwrap());
    let service = tower::service_fn(async |request: http::Request<tonic::body::Body>| {
        let mut grpc = tonic::server::Grpc::new(BytesCodec).max_decoding_message_size(16 << 20);
        Ok::<_, Infallible>(
            grpc.client_streaming(tower::service_fn(count_bytes), request)
                .await,
        )
    });
    let tls = ServerTlsConfig::new()
        .identity(identity)
        .client_ca_root(authority);
    let incoming = server::TcpIncoming::from(listener).with_nodelay(Some(true));
    let server = Server::builder()
        .tls_config(tls)
        .unwrap()
        .initial_stream_window_size(8 << 20)
        .initial_connection_window_size(256 << 20)
        .max_frame_size(64 << 10);
    server.serve_with_incoming(service, incoming).await.unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    if let Some(directory) = env::var_os("SERVER_DIRECTORY") {
        return run_server(directory.as_ref()).await;
    }
    let root = tempfile::tempdir().unwrap();
    let authority = pki::Authority::create(root.path()).unwrap();
    pki::issue_identity(&authority, root.path(), Principal::new(Role::Ingest, 0)).unwrap();
    let mut child = tokio::process::Command::new(env::current_exe().unwrap())
        .env("SERVER_DIRECTORY", root.path())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let address = BufReader::new(child.stdout.take().unwrap())
        .lines()
        .next_line()
        .await
        .unwrap()
        .unwrap();
    let (identity, authority) = read_credentials(root.path());
    let tls = ClientTlsConfig::new()
        .identity(identity)
        .ca_certificate(authority)
        .domain_name("ingest-0.proofgate.invalid");
    let endpoint = Endpoint::from_shared(format!("https://{address}"))
        .unwrap()
        .tls_config(tls)
        .unwrap();
    let channel = endpoint.connect().await.unwrap();
    let body = Bytes::from(vec![1; 8_000_000]);
    for (name, concurrency, scale, request_bytes, upload_bytes) in [
        ("calls of 100 bytes, 1 concurrent", 1, 1.0, 100, 0),
        ("calls of 100 bytes, 256 concurrent", 256, 1.0, 100, 0),
        ("MB in calls", 4, 8.0, body.len(), 0),
        ("MB in uploads", 4, 8.0, 0, body.len()),
    ] {
        let start = Instant::now();
        let repeat = async |_| {
            let (mut grpc, mut count) = (tonic::client::Grpc::new(channel.clone()), 0.0);
            while start.elapsed() < Duration::from_secs(3) {
                let request = encoding::encode(&body.slice(..request_bytes)).into();
                let messages =
                    stream::iter([request]).chain(split_into_chunks(body.slice(..upload_bytes)));
                grpc.ready().await.unwrap();
                let path = http::uri::PathAndQuery::from_static("/bench/Count");
                let response = grpc
                    .client_streaming(Request::new(messages), path, BytesCodec)
                    .await
                    .unwrap();
                assert_eq!(
                    encoding::decode::<usize>(response.get_ref()).unwrap(),
                    request_bytes + upload_bytes
                );
                count += scale;
            }
            count
        };
        let count: f64 = join_all((0..concurrency).map(repeat)).await.iter().sum();
        println!("{name}: {:.0}/s", count / start.elapsed().as_secs_f64());
    }
}
