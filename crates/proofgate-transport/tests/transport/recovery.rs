//! Proxies, restarts and partitions.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use proofgate_core::{Principal, timeouts::STALL_TIMEOUT};
use proofgate_transport::*;

use crate::{fixture::*, proxy::Proxy};

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

async fn connect_through_proxy(principal: Principal) -> (Consortium, Server, Arc<Proxy>, Client) {
    let ((consortium, server), proxy) = (start_default_server(), Proxy::start().await);
    let client = Client::new(
        &consortium.issue_identity(principal),
        Some(&proxy.address.parse().unwrap()),
    );
    try_join_all((0..20).map(|_| server.call(&client, GetPeer())))
        .await
        .unwrap();
    assert_eq!(
        proxy.tunnel_count.load(Relaxed),
        1,
        "concurrent calls share one connection"
    );
    (consortium, server, proxy, client)
}

#[tokio::test]
async fn disconnect_fails_running_calls_and_permits_new_ones() {
    let (_consortium, server, proxy, client) = connect_through_proxy(BANK).await;
    server.state.is_gate_closed.send_replace(true);
    let upload = server.spawn_upload(&client, &generate_bytes(1));
    server.state.wait_for_running_handlers(1).await;
    client.disconnect();
    assert_status(upload.await.unwrap(), Code::Unavailable, &["coordinator-1"]);
    server.state.wait_for_running_handlers(0).await;
    client.connect(&server.endpoint, TIMEOUT).await.unwrap();
    assert_eq!(proxy.tunnel_count.load(Relaxed), 2);
}

#[tokio::test]
async fn bulk_call_times_out_only_once_the_link_is_idle() {
    let (consortium, server) = start_default_server();
    let (client, timeout) = (consortium.create_client(NODE), Duration::from_secs(2));
    client.connect(&server.endpoint, TIMEOUT).await.unwrap();
    // A running blocking task keeps the paused clock from advancing while the runtime waits for a socket.
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    tokio::time::pause();
    let mut call = std::pin::pin!(client.call_bulk(&server.endpoint, Hang(), timeout));
    // The link is busy from 125,000 bytes per `timeout` on.
    for byte_count in [200_000, 200_000, 100_000] {
        let result = call.as_mut().now_or_never();
        assert!(
            result.is_none(),
            "the call ended with {result:?} on a busy link"
        );
        server
            .call(&client, Echo(generate_bytes(byte_count)))
            .await
            .unwrap();
        let expiry = tokio::time::sleep(timeout);
        // Timers round their deadlines up to a millisecond.
        tokio::time::advance(timeout + Duration::from_millis(1)).await;
        expiry.await;
    }
    let result = call.now_or_never().expect("a timeout on an idle link");
    assert_status(result, Code::DeadlineExceeded, &["within 2s"]);
}

#[tokio::test]
async fn bulk_call_on_a_busy_link_ends_after_32_timeouts() {
    let (consortium, server) = start_default_server();
    let (client, timeout) = (consortium.create_client(NODE), SHORT_TIMEOUT);
    client.connect(&server.endpoint, TIMEOUT).await.unwrap();
    // A blocking task keeps the paused clock from advancing during I/O.
    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || receiver.recv());
    tokio::time::pause();
    let start = tokio::time::Instant::now();
    let fill_link = async {
        while start.elapsed() < timeout * 40 {
            server
                .call(&client, Echo(generate_bytes(50_000)))
                .await
                .unwrap();
            tokio::time::advance(timeout / 4).await;
        }
    };
    tokio::select! {
        biased;
        result = client.call_bulk(&server.endpoint, Hang(), timeout) => {
            assert_status(result, Code::DeadlineExceeded, &["within 6.4s"]);
        }
        () = fill_link => panic!("the call has outlasted 40 timeouts"),
    }
    assert!(start.elapsed() >= timeout * 32);
}

#[tokio::test]
async fn restarted_server_is_reachable_on_the_next_call() {
    let (consortium, mut server) = start_default_server();
    server.state.is_gate_closed.send_replace(true);
    let client = consortium.create_client(NODE);
    let upload = server.spawn_upload(&client, &generate_bytes(1));
    server.state.wait_for_running_handlers(1).await;
    server.task.abort();
    (&mut server.task).await.unwrap_err();
    assert_status(upload.await.unwrap(), Code::Unavailable, &["interrupted"]);
    server.state.wait_for_running_handlers(0).await;

    let address = &server.endpoint.address;
    let result = server.call(&client, GetPeer()).await;
    assert_status(result, Code::Unavailable, &[address, "Connection refused"]);
    start_server(
        consortium.issue_identity(SERVER),
        address.parse().unwrap(),
        BankLimits::default(),
    );
    server.call(&client, GetPeer()).await.unwrap();
}

#[tokio::test]
async fn both_ends_abandon_a_silent_connection() {
    let check_role = async |principal| {
        let (_consortium, server, proxy, client) = connect_through_proxy(principal).await;
        server.state.is_gate_closed.send_replace(true);
        let upload = server.spawn_upload(&client, &generate_bytes(1));
        server.state.wait_for_running_handlers(1).await;
        proxy.is_partitioned.send_replace(true);
        assert_status(upload.await.unwrap(), Code::Unavailable, &["interrupted"]);
        proxy.is_partitioned.send_replace(false);
        server.call(&client, GetPeer()).await.unwrap();
        server.state.wait_for_running_handlers(0).await;
    };
    tokio::join!(check_role(NODE), check_role(BANK));
}

#[tokio::test]
async fn slow_handler_does_not_lose_its_connection() {
    let check_role = async |principal| {
        let (_consortium, server, proxy, client) = connect_through_proxy(principal).await;
        server.state.is_gate_closed.send_replace(true);
        let result = client
            .call(&server.endpoint, Store(0), Duration::from_secs(20))
            .await;
        assert_status(result, Code::DeadlineExceeded, &["20s"]);
        server.call(&client, GetPeer()).await.unwrap();
        assert_eq!(proxy.tunnel_count.load(Relaxed), 1);
    };
    tokio::join!(check_role(NODE), check_role(BANK));
}

#[tokio::test]
async fn bank_recovers_from_a_partition_without_a_failed_call() {
    let (_consortium, server, proxy, client) = connect_through_proxy(BANK).await;
    proxy.is_partitioned.send_replace(true);
    let call = || client.call(&server.endpoint, GetPeer(), SHORT_TIMEOUT);
    assert_status(call().await, Code::DeadlineExceeded, &["coordinator-1"]);
    assert_status(call().await, Code::Unavailable, &["cannot connect"]);
    proxy.is_partitioned.send_replace(false);
    server.call(&client, GetPeer()).await.unwrap();
}

#[tokio::test]
async fn monitored_call_replaces_a_dropped_connection_and_keeps_a_working_one() {
    let (_consortium, server, proxy, client) = connect_through_proxy(BANK).await;
    server.state.is_gate_closed.send_replace(true);
    // Keepalives alone would close the connection after 16 s.
    let call_with_monitor = async |timeout| {
        let call = client.call_monitored(&server.endpoint, Store(0), SHORT_TIMEOUT, timeout);
        call.await.unwrap_err()
    };
    let status = call_with_monitor(Duration::from_secs(4)).await;
    assert_eq!(status.code(), Code::DeadlineExceeded);
    assert!(!is_connection_failure(&status));
    let drop_connection = async {
        proxy.is_partitioned.send_replace(true);
        tokio::time::sleep(SHORT_TIMEOUT).await;
        proxy.is_partitioned.send_replace(false);
    };
    let ((), status) = tokio::join!(drop_connection, call_with_monitor(Duration::from_secs(10)));
    assert!(is_connection_failure(&status), "{status}");
    server.call(&client, GetPeer()).await.unwrap();
}

#[tokio::test]
async fn dropped_connection_is_not_replaced_by_an_idle_one_that_was_dropped_too() {
    let (_consortium, server, proxy, client) = connect_through_proxy(BANK).await;
    let first = client.get_connection(&server.endpoint).await.unwrap();
    tokio::time::sleep(SHORT_TIMEOUT).await;
    client.renew_connection(&server.endpoint, Duration::ZERO);
    server.call(&client, GetPeer()).await.unwrap();
    proxy.is_partitioned.send_replace(true);
    tokio::time::sleep(STALL_TIMEOUT + SHORT_TIMEOUT).await;
    proxy.is_partitioned.send_replace(false);
    assert!(first.replace_if_silent().await);
    server.call(&client, GetPeer()).await.unwrap();
}

#[tokio::test]
async fn long_poll_does_not_wait_on_an_idle_connection_that_was_dropped() {
    let (_consortium, server, proxy, client) = connect_through_proxy(BANK).await;
    proxy.is_partitioned.send_replace(true);
    tokio::time::sleep(4 * STALL_TIMEOUT).await;
    proxy.is_partitioned.send_replace(false);
    // Keepalives would close the connection only after this timeout.
    let timeout = Duration::from_secs(9);
    let poll = client.call_monitored(&server.endpoint, GetPeer(), timeout, timeout);
    let status = poll.await.unwrap_err();
    assert!(is_connection_failure(&status), "{status}");
}

#[tokio::test]
async fn ping_is_answered_on_an_idle_connection() {
    let (_consortium, server, _proxy, client) = connect_through_proxy(BANK).await;
    let connection = client.get_connection(&server.endpoint).await.unwrap();
    // Keepalives send their next ping after over 20 s.
    while !connection.may_be_dropped() {
        tokio::time::sleep(SHORT_TIMEOUT).await;
    }
    client.ping_connection(&server.endpoint);
    let wait_for_answer = async {
        while connection.may_be_dropped() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(10), wait_for_answer).await).unwrap();
}

#[tokio::test]
async fn invalid_addresses_are_named() {
    let (consortium, mut server) = start_default_server();
    server.endpoint.address = "127.0.0.1".to_owned();
    let result = server
        .call(&consortium.create_client(BANK), GetPeer())
        .await;
    assert_status(result, Code::Unavailable, &["host:port"]);
}
