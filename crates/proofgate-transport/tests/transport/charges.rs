//! What a bank's call holds counts against that bank until it has ended, and a revocation ends it.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use proofgate_core::{Digest, Principal, Role};
use proofgate_transport::*;
use tokio::{sync::watch, task::JoinSet};

use crate::fixture::*;

#[derive(Default)]
struct Gate {
    /// Each waiting handler holds one receiver.
    is_open: watch::Sender<bool>,
    is_revoked: AtomicBool,
}

impl Gate {
    fn wait_until_open(&self) -> impl Future<Output = ()> + use<> {
        let mut is_open = self.is_open.subscribe();
        async move { _ = is_open.wait_for(|&is_open| is_open).await }
    }

    async fn wait_for_handlers(&self, count: usize) {
        wait_until(|| self.is_open.receiver_count() == count).await;
    }
}

/// Serves the routes that `add_routes` adds, and `GetPeer`.
fn serve_routes(
    add_routes: impl FnOnce(Router, &Arc<Gate>) -> Router,
) -> (Consortium, Server, Arc<Gate>) {
    let (consortium, gate) = (Consortium::new(), Arc::<Gate>::default());
    let router = add_routes(Router::new(), &gate).route(&gate, async |_, peer: Peer, GetPeer()| {
        Ok((peer.principal, peer.public_key))
    });
    let listener = bind(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = Endpoint {
        principal: SERVER,
        address: listener.local_addr().unwrap().to_string(),
    };
    let state = gate.clone();
    let authorizer: Authorizer = Arc::new(move |_, _| match state.is_revoked.load(Relaxed) {
        true => Err(Status::permission_denied("revoked")),
        false => Ok(()),
    });
    let identity = consortium.issue_identity(SERVER);
    let task = tokio::spawn(serve(
        listener,
        identity,
        router,
        BankLimits::default(),
        authorizer,
    ));
    (
        consortium,
        Server {
            endpoint,
            state: Arc::default(),
            task,
        },
        gate,
    )
}

/// Starts a call on a connection whose streams have no window, so that no byte of the response is sent.
async fn call_without_reading(
    consortium: &Consortium,
    server: &Server,
    path: &str,
) -> impl Sized + use<> {
    let socket = consortium.connect_raw(server, Some(BANK)).await.0;
    let handshake = h2::client::Builder::new()
        .initial_window_size(0)
        .handshake::<_, Bytes>(socket);
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post(format!("https://server{path}"))
        .header(
            proofgate_transport::PROTOCOL_VERSION_HEADER,
            proofgate_transport::PROTOCOL_VERSION,
        )
        .body(());
    let (response, mut stream) = sender.send_request(request.unwrap(), false).unwrap();
    stream
        .send_data(Bytes::from_static(&[0, 0, 0, 0, 3, 10, 1, 9]), true)
        .unwrap();
    (response.await.unwrap(), stream)
}

#[tokio::test]
async fn upload_that_runs_ahead_of_its_handler_is_refused() {
    let (consortium, server, _) = serve_routes(|router, gate| {
        router.route_upload(gate, async |_, _, Store(_), chunks: ChunkReader| {
            chunks.get_unread_limit().set_limit(1_000_000);
            chunks
                .get_interim_sender::<Store>()
                .send_response(&Digest::default());
            pending().await
        })
    });
    let (client, chunks) = (
        consortium.create_client(BANK),
        split_into_chunks(generate_bytes(2 << 20)),
    );
    let result = client
        .exchange(&server.endpoint, Store(0), chunks, TIMEOUT, |_| {})
        .await;
    assert_status(result, Code::ResourceExhausted, &["1131072 bytes"]);
}

#[tokio::test]
async fn work_that_outlives_a_cancelled_call_keeps_its_permit() {
    let (consortium, server, gate) = serve_routes(|router, gate| {
        router.route(gate, async |gate: Arc<Gate>, _, Generate(_)| {
            tokio::spawn(RequestPermit::get_current().attach_to(gate.wait_until_open()));
            gate.wait_until_open().await;
            Ok(Bytes::new())
        })
    });
    let client = consortium.create_client(BANK);
    let calls = futures::future::join_all((0..32).map(|_| server.call(&client, Generate(0))));
    tokio::select! {
        results = calls => panic!("{results:?}"),
        () = gate.wait_for_handlers(64) => {}
    }
    gate.wait_for_handlers(32).await;
    let result = server.call(&client, GetPeer()).await;
    assert_status(
        result,
        Code::ResourceExhausted,
        &["max_concurrent_requests"],
    );
}

#[tokio::test]
async fn waiting_call_of_a_revoked_peer_is_denied() {
    let (consortium, server, gate) = serve_routes(|router, gate| {
        router.route(gate, async |gate: Arc<Gate>, _, Generate(length)| {
            gate.wait_until_open().await;
            Ok(generate_bytes(length))
        })
    });
    let client = consortium.create_client(BANK);
    let revoke = async {
        gate.wait_for_handlers(1).await;
        gate.is_revoked.store(true, Relaxed);
        gate.is_open.send_replace(true);
    };
    let (result, ()) = tokio::join!(server.call(&client, Generate(9)), revoke);
    assert_status(result, Code::PermissionDenied, &["revoked"]);
}

#[tokio::test]
async fn download_of_a_revoked_peer_ends() {
    let (consortium, server, gate) = serve_routes(|router, gate| {
        router.route_download(gate, async |_, _, Generate(_)| {
            Ok((
                Bytes::new(),
                std::iter::repeat_n(generate_bytes(CHUNK_BYTES), 1_000),
            ))
        })
    });
    let client = consortium.create_client(BANK);
    let (_, mut download) = (client
        .download(&server.endpoint, Generate(0), TIMEOUT)
        .await)
        .unwrap();
    gate.is_revoked.store(true, Relaxed);
    let mut result = download.read_piece().await;
    while matches!(result, Ok(Some(_))) {
        result = download.read_piece().await;
    }
    assert_status(result, Code::PermissionDenied, &["revoked"]);
}

#[tokio::test]
async fn unread_download_releases_its_chunks_when_they_expire() {
    let bytes = generate_bytes(1 << 20);
    let chunk = parking_lot::Mutex::new(Some(bytes.slice(..10)));
    let (consortium, server, gate) = serve_routes(|router, gate| {
        router.route_download(gate, move |gate: Arc<Gate>, _, Generate(_)| {
            let chunks = DownloadChunks::from(chunk.lock().take().into_iter());
            std::future::ready(Ok((
                Bytes::new(),
                chunks.with_expiry(gate.wait_until_open()),
            )))
        })
    });
    let _call = call_without_reading(&consortium, &server, Generate::PATH).await;
    assert!(!bytes.is_unique());
    gate.is_open.send_replace(true);
    wait_until(|| bytes.is_unique()).await;
}

#[tokio::test]
async fn waiting_requests_of_one_bank_leave_memory_for_the_others() {
    let (consortium, server, gate) = serve_routes(|router, gate| {
        router.route(gate, async |gate: Arc<Gate>, _, Echo(_)| {
            gate.wait_until_open().await;
            Ok(Bytes::new())
        })
    });
    let (bytes, mut calls) = (generate_bytes(8_000_000), JoinSet::new());
    let mut start_call = |client: &Client| {
        let (client, endpoint, request) =
            (client.clone(), server.endpoint.clone(), Echo(bytes.clone()));
        calls.spawn(async move { client.call(&endpoint, request, TIMEOUT).await });
    };
    // The first request is the bank's own share, and eight more take the shared memory.
    let client = consortium.create_client(BANK);
    (0..9).for_each(|_| start_call(&client));
    gate.wait_for_handlers(9).await;
    let result = server.call(&client, Echo(bytes.clone())).await;
    assert_status(result, Code::ResourceExhausted, &["memory"]);
    start_call(&consortium.create_client(Principal::new(Role::Bank, 8)));
    gate.wait_for_handlers(10).await;
}

#[tokio::test]
async fn guard_of_a_download_is_kept_until_a_node_has_opened_its_window_for_the_last_chunk() {
    // The last chunk is queued at once, and exceeds the caller's window of 32 MiB.
    const CHUNK_LENGTHS: [usize; 3] = [15 << 20, 15 << 20, 15 << 20];
    let (consortium, server, gate) = serve_routes(|router, gate| {
        router.route_download(gate, async |gate: Arc<Gate>, _, Generate(_)| {
            let guard = gate.is_open.subscribe();
            let chunks = CHUNK_LENGTHS.map(|length| Bytes::from(vec![7; length]));
            let signal_end = std::iter::from_fn(move || {
                gate.is_open.send_replace(true);
                None
            });
            let chunks = DownloadChunks::from(chunks.into_iter().chain(signal_end));
            Ok((Bytes::new(), chunks.with_guard(guard)))
        })
    });
    let client = consortium.create_client(NODE);
    let download = client.download(&server.endpoint, Generate(0), TIMEOUT);
    let (_, mut download) = download.await.unwrap();
    gate.wait_until_open().await;
    assert_eq!(gate.is_open.receiver_count(), 1);
    let mut byte_count = 0;
    while let Some(piece) = download.read_piece().await.unwrap() {
        byte_count += piece.len();
    }
    assert_eq!(byte_count, CHUNK_LENGTHS.iter().sum::<usize>());
    gate.wait_for_handlers(0).await;
}
