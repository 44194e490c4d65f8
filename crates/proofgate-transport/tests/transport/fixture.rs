//! An authority, a server with sample procedures, and an HTTP/2 client without the product's checks.

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{Digest, Principal, PublicKey, Role, protobuf::Canonical, schema};
use proofgate_transport::{pki::Authority, *};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::{net::TcpStream, sync::watch, task::JoinHandle};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const SERVER: Principal = Principal::new(Role::Coordinator, 1);
pub const BANK: Principal = Principal::new(Role::Bank, 7);
pub const NODE: Principal = Principal::new(Role::Ingest, 2);

macro_rules! define_rpc {
    ($name:ident($($field:ty)?) -> $response:ty as $message:ident, $roles:expr, $max_bytes:expr) => {
        #[derive(Serialize, Deserialize)]
        pub struct $name($(pub $field)?);

        impl Canonical for $name {}

        impl Rpc for $name {
            const PATH: &'static str = concat!("/test/", stringify!($name));
            const ROLES: &'static [Role] = $roles;
            const MAX_REQUEST_BYTES: usize = $max_bytes;
            const MAX_RESPONSE_BYTES: usize = $max_bytes;
            type Response = $response;
            type RequestMessage = schema::BytesValue;
            type ResponseMessage = schema::$message;
        }
    };
}

define_rpc!(Echo(Bytes) -> Bytes as BytesValue, &Role::ALL, 9 << 20);
define_rpc!(GetPeer() -> (Principal, PublicKey) as OperatorKeyEntry, &Role::ALL, 64);
define_rpc!(GetRuntimeId() -> Bytes as BytesValue, &Role::ALL, 64);
define_rpc!(Administer() -> () as Empty, &[Role::Operator], 64);
define_rpc!(Generate(usize) -> Bytes as BytesValue, &Role::ALL, 64);
define_rpc!(Fail(Option<String>) -> () as Empty, &Role::ALL, 1 << 20);
define_rpc!(Hang() -> () as Empty, &Role::ALL, 64);
// Blocks its thread until the test releases `State::thread_lock`.
define_rpc!(BlockThread() -> () as Empty, &Role::ALL, 64);
define_rpc!(Unrouted() -> () as Empty, &Role::ALL, 64);
// Waits until the gate is open, then returns the digest of at most this many chunks.
define_rpc!(Store(usize) -> Digest as BytesValue, &Role::ALL, 64);

#[derive(Default)]
pub struct State {
    /// Each running `Store` handler holds one receiver.
    pub is_gate_closed: watch::Sender<bool>,
    /// The number of uploads whose first chunk was read.
    pub started_count: AtomicUsize,
    pub upload_results: Mutex<Vec<Result<Digest, Code>>>,
    pub revoked: Mutex<Option<Principal>>,
    pub handshake_turns: std::sync::OnceLock<Arc<tokio::sync::Semaphore>>,
    pub thread_lock: tokio::sync::RwLock<()>,
    pub bank_task_runtimes: Mutex<Vec<String>>,
}

impl State {
    pub async fn wait_for_running_handlers(&self, count: usize) {
        wait_until(|| self.is_gate_closed.receiver_count() == count).await;
    }
}

async fn store_chunks(
    state: Arc<State>,
    _: Peer,
    request: Store,
    mut chunks: ChunkReader,
) -> Result<Digest, Status> {
    chunks.get_unread_limit().set_limit(usize::MAX);
    let mut gate = state.is_gate_closed.subscribe();
    gate.wait_for(|is_closed| !is_closed).await.unwrap();
    // The task outlives a cancelled handler, and records what the reader reports.
    let read = tokio::spawn(async move {
        let mut bytes = Vec::new();
        let read_all = async {
            for _ in 0..request.0 {
                let Some(chunk) = chunks.read_chunk().await? else {
                    break;
                };
                state
                    .started_count
                    .fetch_add(usize::from(bytes.is_empty()), Relaxed);
                bytes.extend_from_slice(&chunk);
            }
            Ok(Digest::compute(&bytes))
        };
        let result: Result<_, Status> = read_all.await;
        state
            .upload_results
            .lock()
            .push(result.clone().map_err(|status| status.code()));
        result
    });
    read.await.unwrap()
}

pub struct Consortium {
    pub directory: TempDir,
    pub authority: Authority,
}

pub struct Server {
    pub endpoint: Endpoint,
    pub state: Arc<State>,
    pub task: JoinHandle<()>,
}

impl Consortium {
    pub fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let authority = Authority::create(&directory.path().join("ca")).unwrap();
        Self {
            directory,
            authority,
        }
    }

    pub fn get_directory(&self, principal: Principal) -> PathBuf {
        self.directory.path().join(principal.to_string())
    }

    pub fn issue_identity(&self, principal: Principal) -> Identity {
        let directory = self.get_directory(principal);
        pki::issue_identity(&self.authority, &directory, principal).unwrap();
        Identity::load(&directory).unwrap()
    }

    pub fn create_client(&self, principal: Principal) -> Client {
        Client::new(&self.issue_identity(principal), None)
    }

    pub fn start_server(&self, limits: BankLimits) -> Server {
        start_server(
            self.issue_identity(SERVER),
            ([127, 0, 0, 1], 0).into(),
            limits,
        )
    }

    /// Connects with the certificate of `principal`, or with none.
    pub async fn connect_raw(&self, server: &Server, principal: Option<Principal>) -> RawClient {
        (self.connect_with_protocols(&server.endpoint, principal, &[])).await
    }

    /// Like [`Self::connect_raw`], and offers the ALPN names `protocols`.
    pub async fn connect_with_protocols(
        &self,
        server: &Endpoint,
        principal: Option<Principal>,
        protocols: &[&str],
    ) -> RawClient {
        let mut roots = rustls::RootCertStore::empty();
        let pem = self.authority.get_certificate_pem().as_bytes();
        roots
            .add(CertificateDer::from_pem_slice(pem).unwrap())
            .unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let builder = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions();
        let builder = builder.unwrap().with_root_certificates(roots);
        let mut config = match principal {
            None => builder.with_no_client_auth(),
            Some(principal) => {
                self.issue_identity(principal);
                let directory = self.get_directory(principal);
                let certificate =
                    CertificateDer::from_pem_file(directory.join(pki::CERTIFICATE_FILE));
                let key = PrivateKeyDer::from_pem_file(directory.join(pki::KEY_FILE)).unwrap();
                builder
                    .with_client_auth_cert(vec![certificate.unwrap()], key)
                    .unwrap()
            }
        };
        config.alpn_protocols = Vec::from_iter(protocols.iter().map(|it| it.as_bytes().to_vec()));
        let socket = TcpStream::connect(&server.address).await.unwrap();
        let name = format!("{}.proofgate.invalid", server.principal)
            .try_into()
            .unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        RawClient(connector.connect(name, socket).await.unwrap())
    }
}

pub struct RawClient(pub tokio_rustls::client::TlsStream<TcpStream>);

impl RawClient {
    /// Sends `body` without framing it, and returns the status in the response headers.
    pub async fn send_body(self, path: &str, body: &[u8]) -> Status {
        (self.send_versioned_body(Some(proofgate_transport::PROTOCOL_VERSION), path, body)).await
    }

    /// Like [`Self::send_body`], from a caller that states `protocol_version`.
    pub async fn send_versioned_body(
        self,
        protocol_version: Option<u32>,
        path: &str,
        body: &[u8],
    ) -> Status {
        let (mut sender, connection) = h2::client::handshake(self.0).await.unwrap();
        tokio::spawn(connection);
        let mut request = http::Request::post(format!("https://server{path}"));
        if let Some(version) = protocol_version {
            request = request.header(proofgate_transport::PROTOCOL_VERSION_HEADER, version);
        }
        let request = request.body(());
        let (response, mut stream) = sender.send_request(request.unwrap(), false).unwrap();
        stream
            .send_data(Bytes::copy_from_slice(body), true)
            .unwrap();
        Status::from_header_map(response.await.unwrap().headers()).unwrap()
    }
}

fn get_runtime_id() -> String {
    tokio::runtime::Handle::current().id().to_string()
}

pub fn start_server(identity: Identity, address: SocketAddr, limits: BankLimits) -> Server {
    let state = Arc::new(State::default());
    let (task_state, turns_state) = (state.clone(), state.clone());
    let router = Router::new()
        .add_bank_task(move || {
            let task_state = task_state.clone();
            async move { task_state.bank_task_runtimes.lock().push(get_runtime_id()) }
        })
        .add_handshake_task(move |turns| {
            _ = turns_state.handshake_turns.set(turns);
            async {}
        })
        .route(&state, async |_, _, GetRuntimeId()| {
            Ok(get_runtime_id().into())
        })
        .route(&state, async |_, _, Echo(bytes)| Ok(bytes))
        .route(&state, async |_, peer: Peer, GetPeer()| {
            Ok((peer.principal, peer.public_key))
        })
        .route(&state, async |_, _, Administer()| Ok(()))
        .route(&state, async |_, _, Generate(length)| {
            Ok(generate_bytes(length))
        })
        .route(&state, async |_, _, Fail(message)| {
            Err(Status::aborted(message.expect("a message")))
        })
        .route(&state, async |state: Arc<State>, _, Hang()| {
            let _running = state.is_gate_closed.subscribe();
            std::future::pending().await
        })
        .mark_long_polls(&[Hang::PATH])
        .route(&state, async |state: Arc<State>, _, BlockThread()| {
            state.started_count.fetch_add(1, Relaxed);
            drop(futures::executor::block_on(state.thread_lock.read()));
            Ok(())
        })
        .route_upload(&state, store_chunks);
    let authorizer_state = state.clone();
    let authorizer: Authorizer =
        Arc::new(move |peer, path| match *authorizer_state.revoked.lock() {
            Some(revoked) if revoked == peer.principal => {
                Err(Status::unauthenticated(format!("revoked: {path}")))
            }
            _ => Ok(()),
        });
    let listener = bind(address).unwrap();
    let endpoint = Endpoint {
        principal: identity.get_principal(),
        address: listener.local_addr().unwrap().to_string(),
    };
    let task = tokio::spawn(serve(listener, identity, router, limits, authorizer));
    Server {
        endpoint,
        state,
        task,
    }
}

pub fn start_default_server() -> (Consortium, Server) {
    let consortium = Consortium::new();
    let server = consortium.start_server(BankLimits::default());
    (consortium, server)
}

impl Server {
    pub async fn call<R: Rpc>(&self, client: &Client, request: R) -> Result<R::Response, Status> {
        client.call(&self.endpoint, request, TIMEOUT).await
    }

    pub fn spawn_upload(
        &self,
        client: &Client,
        bytes: &Bytes,
    ) -> JoinHandle<Result<Digest, Status>> {
        let (client, endpoint) = (client.clone(), self.endpoint.clone());
        let chunks = split_into_chunks(bytes.clone());
        tokio::spawn(async move {
            client
                .upload(&endpoint, Store(usize::MAX), chunks, TIMEOUT)
                .await
        })
    }
}

pub fn generate_bytes(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, poll)
        .await
        .expect("the condition holds within the timeout");
}

#[track_caller]
pub fn assert_status<T>(result: Result<T, Status>, code: Code, fragments: &[&str]) {
    let status = result.err().expect("the call fails");
    assert_eq!(status.code(), code, "{status:?}");
    for fragment in fragments {
        assert!(
            status.message().contains(fragment),
            "{fragment:?} is not in {status:?}"
        );
    }
}
