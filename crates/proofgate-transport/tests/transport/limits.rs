//! The limits of each bank.

use proofgate_core::{Principal, Role};
use proofgate_transport::*;
use tokio::time::Instant;

use crate::fixture::*;

const OTHER_BANK: Principal = Principal::new(Role::Bank, 8);

#[tokio::test]
async fn request_rate_is_limited_for_each_bank() {
    let consortium = Consortium::new();
    let server = consortium.start_server(toml::from_str("requests_per_second = 5").unwrap());
    let (client, start) = (consortium.create_client(BANK), Instant::now());
    let mut admitted_count = 0;
    for _ in 0..200 {
        match server.call(&client, GetPeer()).await {
            Ok(_) => admitted_count += 1,
            result => assert_status(
                result,
                Code::ResourceExhausted,
                &["requests_per_second = 5"],
            ),
        }
    }
    let max_count = 10 + (5.0 * start.elapsed().as_secs_f64()) as u32;
    assert!(
        (11..=max_count).contains(&admitted_count),
        "{admitted_count} of {max_count}"
    );

    for (principal, call_count) in [(OTHER_BANK, 10), (NODE, 200)] {
        let client = consortium.create_client(principal);
        for _ in 0..call_count {
            server.call(&client, GetPeer()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn concurrent_requests_are_limited_across_connections() {
    let (consortium, server) = start_default_server();
    server.state.is_gate_closed.send_replace(true);
    let (client, bytes) = (consortium.create_client(BANK), generate_bytes(1 << 20));
    let uploads: Vec<_> = (0..32)
        .map(|_| server.spawn_upload(&client, &bytes))
        .collect();
    server.state.wait_for_running_handlers(32).await;

    let second_client = consortium.create_client(BANK);
    for client in [&client, &second_client] {
        let result = server.spawn_upload(client, &bytes).await.unwrap();
        assert_status(
            result,
            Code::ResourceExhausted,
            &["max_concurrent_requests = 32"],
        );
    }
    server
        .call(&consortium.create_client(OTHER_BANK), GetPeer())
        .await
        .unwrap();
    uploads[0].abort();
    server.state.wait_for_running_handlers(31).await;
    server.call(&second_client, GetPeer()).await.unwrap();
}

#[tokio::test]
async fn new_connection_displaces_the_oldest_of_the_same_key() {
    let consortium = Consortium::new();
    let server = consortium.start_server(toml::from_str("max_connections = 2").unwrap());
    server.state.is_gate_closed.send_replace(true);
    let mut uploads = Vec::new();
    for count in 1..=2 {
        uploads.push(server.spawn_upload(&consortium.create_client(BANK), &generate_bytes(1)));
        server.state.wait_for_running_handlers(count).await;
    }
    server
        .call(&consortium.create_client(BANK), GetPeer())
        .await
        .unwrap();
    assert_status(
        uploads.remove(0).await.unwrap(),
        Code::Unavailable,
        &["coordinator-1"],
    );

    std::fs::remove_dir_all(consortium.get_directory(BANK)).unwrap();
    let clients_with_new_key = [(); 2].map(|()| consortium.create_client(BANK));
    for client in &clients_with_new_key {
        server.call(client, GetPeer()).await.unwrap();
    }
    server.state.is_gate_closed.send_replace(false);
    uploads.remove(0).await.unwrap().unwrap();
}

#[tokio::test]
async fn unread_upload_past_the_prefetch_limit_is_refused() {
    let (consortium, server) = start_default_server();
    server.state.is_gate_closed.send_replace(true);
    let body = [&[0, 0, 0, 0, 3, 10, 1, 9], &generate_bytes(1 << 20)[..]].concat();
    let client = consortium.connect_raw(&server, Some(BANK)).await;
    let status = client.send_body(Store::PATH, &body).await;
    assert_status::<()>(Err(status), Code::ResourceExhausted, &["131072 bytes"]);
}

#[tokio::test]
async fn connection_without_handshake_is_closed() {
    let (consortium, server) = start_default_server();
    let mut socket = tokio::net::TcpStream::connect(&server.endpoint.address)
        .await
        .unwrap();
    server
        .call(&consortium.create_client(BANK), GetPeer())
        .await
        .unwrap();
    let read = tokio::time::timeout(TIMEOUT, tokio::io::AsyncReadExt::read_u8(&mut socket));
    assert_eq!(
        read.await.unwrap().unwrap_err().kind(),
        std::io::ErrorKind::UnexpectedEof
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn burst_past_the_stream_limit_is_refused_with_a_reason() {
    let (consortium, server) = start_default_server();
    let client = consortium.create_client(BANK);
    let calls = (0..1000).map(|_| server.call(&client, GetPeer()));
    let results = futures::future::join_all(calls).await;
    let (admitted, refused): (Vec<_>, Vec<_>) = results.into_iter().partition(Result::is_ok);
    assert!(admitted.len() >= 32, "{} admitted", admitted.len());
    for result in refused {
        assert_status(result, Code::ResourceExhausted, &["exceeds the limit"]);
    }
}

/// A server has two threads for banks per worker.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn banks_and_bulk_connections_take_turns_on_the_runtimes_of_bank_tasks() {
    let (consortium, server) = start_default_server();
    wait_until(|| server.state.bank_task_runtimes.lock().len() == 2).await;
    let find_runtime = async |client: proofgate_transport::Client| {
        let runtime = server.call(&client, GetRuntimeId()).await.unwrap();
        (server.state.bank_task_runtimes.lock().iter()).position(|it| it.as_bytes() == runtime)
    };
    assert_eq!(find_runtime(consortium.create_client(NODE)).await, None);
    let identity = consortium.issue_identity(NODE);
    let create_bulk_client =
        || proofgate_transport::BulkClients::new(&identity, None).choose_client();
    for clients in [
        [BANK; 2].map(|it| consortium.create_client(it)),
        [(); 2].map(|()| create_bulk_client()),
    ] {
        let mut indices = futures::future::join_all(clients.map(find_runtime)).await;
        indices.sort();
        assert_eq!(indices, [Some(0), Some(1)]);
    }
}

/// Both threads for banks are blocked.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn handshake_of_a_bank_waits_for_the_calls_of_connected_banks_and_its_client_backs_off() {
    let (consortium, server) = start_default_server();
    let [first, second, third] = [BANK; 3].map(|it| consortium.create_client(it));
    for client in [&first, &second] {
        server.call(client, GetPeer()).await.unwrap();
    }
    let lock = server.state.thread_lock.write().await;
    let connect = async {
        let started_count = &server.state.started_count;
        wait_until(|| started_count.load(std::sync::atomic::Ordering::Relaxed) == 2).await;
        assert!(third.get_overload_backoff().is_zero());
        third.renew_connection(&server.endpoint, TIMEOUT);
        wait_until(|| !third.get_overload_backoff().is_zero()).await;
        assert_eq!(third.get_byte_counts().1, 0);
        drop(lock);
        server.call(&third, GetPeer()).await
    };
    let block_thread = |client| server.call(client, BlockThread());
    tokio::try_join!(block_thread(&first), block_thread(&second), connect).unwrap();
}
