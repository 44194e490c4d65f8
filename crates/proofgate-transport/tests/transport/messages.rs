//! Calls, uploads, and invalid messages.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use proofgate_core::Digest;
use proofgate_transport::*;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn messages_and_uploads_arrive_unchanged() {
    let (consortium, server) = start_default_server();
    let prefetch_boundaries = [128 << 10, 1 << 20].map(|limit| limit - 7..limit + 2);
    let lengths =
        prefetch_boundaries
            .into_iter()
            .flatten()
            .chain([0, 1, 16_379, CHUNK_BYTES, 8 << 20]);
    let clients = [BANK, NODE].map(|principal| consortium.create_client(principal));
    for bytes in lengths.map(generate_bytes) {
        for client in &clients {
            assert!(server.call(client, Echo(bytes.clone())).await.unwrap() == bytes);
            let digest = server.spawn_upload(client, &bytes).await.unwrap().unwrap();
            assert_eq!(digest, Digest::compute(&bytes));
        }
    }
}

#[tokio::test]
async fn oversized_messages_are_refused() {
    let (consortium, server) = start_default_server();
    let client = consortium.create_client(BANK);
    let result = server.call(&client, Echo(generate_bytes(9 << 20))).await;
    assert_status(
        result,
        Code::OutOfRange,
        &["request of /test/Echo", "limit is 9437184"],
    );
    let result = server.call(&client, Generate(63)).await;
    assert_status(
        result,
        Code::OutOfRange,
        &["response of /test/Generate has 65 bytes"],
    );
    assert_eq!(server.call(&client, Generate(62)).await.unwrap().len(), 62);
    let chunks = stream::iter([Bytes::from(vec![0; MAX_CHUNK_BYTES + 1])]);
    let result = client
        .upload(&server.endpoint, Store(1), chunks, TIMEOUT)
        .await;
    assert_status(result, Code::OutOfRange, &["chunk of /test/Store"]);
}

#[tokio::test]
async fn invalid_requests_name_their_defect() {
    let (consortium, server) = start_default_server();
    let cases: [(&[u8], _, _); 7] = [
        (&[], Code::InvalidArgument, "missing"),
        (
            &[0, 0],
            Code::InvalidArgument,
            "truncated in its length prefix",
        ),
        (
            &[0, 0, 0, 0, 9, 1],
            Code::InvalidArgument,
            "truncated at 1 of 9 bytes",
        ),
        (
            &[0, 0, 0, 0, 3, 10, 5, 1],
            Code::InvalidArgument,
            "malformed: failed to decode Protobuf message",
        ),
        (
            &[0, 0, 0, 0, 4, 10, 2, 0, 1],
            Code::InvalidArgument,
            "1 trailing bytes",
        ),
        (&[1, 0, 0, 0, 1, 0], Code::InvalidArgument, "compressed"),
        (
            &[0, 255, 255, 255, 255],
            Code::OutOfRange,
            "4294967295 bytes",
        ),
    ];
    for (body, code, cause) in cases {
        let client = consortium.connect_raw(&server, Some(BANK)).await;
        let status = client.send_body(Echo::PATH, body).await;
        assert_status::<()>(Err(status), code, &[Echo::PATH, cause]);
    }
}

#[tokio::test]
async fn handler_failures_reach_the_caller() {
    let (consortium, server) = start_default_server();
    let client = consortium.create_client(BANK);
    for message in ["100% é\n%41".to_owned(), "€".repeat(100_000)] {
        let status = server
            .call(&client, Fail(Some(message.clone())))
            .await
            .unwrap_err();
        assert_eq!(status.code(), Code::Aborted);
        assert_eq!(status.message(), &message[..message.len().min(4095)]);
    }
    assert_status(
        server.call(&client, Fail(None)).await,
        Code::Internal,
        &["panicked"],
    );
    assert_status(
        server.call(&client, Unrouted()).await,
        Code::Unimplemented,
        &[Unrouted::PATH],
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn early_response_ends_an_endless_upload() {
    let (consortium, server) = start_default_server();
    let (client, chunk) = (consortium.create_client(NODE), generate_bytes(CHUNK_BYTES));
    for chunk_count in (0..300).map(|index| index % 3) {
        let chunks = stream::repeat(chunk.clone());
        let digest = client
            .upload(&server.endpoint, Store(chunk_count), chunks, TIMEOUT)
            .await;
        assert_eq!(digest.unwrap(), Digest::compute(&chunk.repeat(chunk_count)));
    }
}

#[tokio::test]
async fn cancelled_upload_is_an_error_for_its_reader() {
    let (consortium, server) = start_default_server();
    let client = consortium.create_client(BANK);
    let chunks = split_into_chunks(generate_bytes(10)).chain(stream::pending());
    tokio::select! {
        result = client.upload(&server.endpoint, Store(2), chunks, TIMEOUT) => panic!("{result:?}"),
        () = wait_until(|| server.state.started_count.load(Relaxed) == 1) => {}
    }
    wait_until(|| !server.state.upload_results.lock().is_empty()).await;
    assert_eq!(
        *server.state.upload_results.lock(),
        [Err(Code::Unavailable)]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_uploads_do_not_block_other_calls() {
    let (consortium, server) = start_default_server();
    server.state.is_gate_closed.send_replace(true);
    let (client, bytes) = (consortium.create_client(NODE), generate_bytes(8 << 20));
    let mut uploads: Vec<_> = (0..3000)
        .map(|_| server.spawn_upload(&client, &bytes))
        .collect();
    server.state.wait_for_running_handlers(3000).await;
    assert!(server.call(&client, Echo(bytes.clone())).await.unwrap() == bytes);

    uploads.drain(5..2995).for_each(|upload| upload.abort());
    server.state.wait_for_running_handlers(10).await;
    server.state.is_gate_closed.send_replace(false);
    for upload in uploads {
        assert_eq!(upload.await.unwrap().unwrap(), Digest::compute(&bytes));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_calls_do_not_close_the_connection() {
    let (consortium, server) = start_default_server();
    server.state.is_gate_closed.send_replace(true);
    let (client, bytes) = (consortium.create_client(NODE), generate_bytes(2000));
    let upload = server.spawn_upload(&client, &bytes);
    server.state.wait_for_running_handlers(1).await;
    for timeout in (0..10).map(Duration::from_millis) {
        let endpoint = &server.endpoint;
        let echo = |_| client.call(endpoint, Echo(bytes.clone()), timeout);
        let store = |_| client.call(endpoint, Store(0), timeout);
        let (_, results) = tokio::join!(
            join_all((0..3000).map(echo)),
            join_all((0..1000).map(store))
        );
        for result in results {
            assert_status(result, Code::DeadlineExceeded, &[Store::PATH]);
        }
    }
    server.state.is_gate_closed.send_replace(false);
    assert_eq!(upload.await.unwrap().unwrap(), Digest::compute(&bytes));
}
