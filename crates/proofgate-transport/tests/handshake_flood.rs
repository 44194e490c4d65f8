//! More stalled handshakes than a server admits. The open file limit applies to a process, so these tests have their own.

#[allow(dead_code)]
#[path = "transport/fixture.rs"]
mod fixture;

use std::{net::Ipv4Addr, time::Duration};

use fixture::*;
use futures::future::{join_all, select_all};
use proofgate_core::{Principal, Role};
use rlimit::Resource;
use tokio::{
    io::AsyncReadExt,
    net::{TcpSocket, TcpStream},
    sync::Mutex,
    time::{Instant, sleep},
};

/// With this limit, a server admits 128 handshakes.
const FILE_LIMIT: u64 = 512;

static FILE_LIMIT_LOCK: Mutex<()> = Mutex::const_new(());

fn start_limited_server() -> (Consortium, Server) {
    let (soft_limit, hard_limit) = Resource::NOFILE.get().unwrap();
    Resource::NOFILE.set(FILE_LIMIT, hard_limit).unwrap();
    let started = start_default_server();
    Resource::NOFILE.set(soft_limit, hard_limit).unwrap();
    started
}

/// Opens 140 stalled sockets from `address_count` loopback addresses, and returns whether one of the first
/// `watched_count` is closed within 2 s.
async fn is_flood_closed_early(address_count: u8, watched_count: usize) -> bool {
    let _exclusive = FILE_LIMIT_LOCK.lock().await;
    let (consortium, server) = start_limited_server();
    let mut is_early = false;
    // The usual timeout is 2 s, so one shorter attempt shows the rule however loaded the machine is.
    for _ in 0..10 {
        let (start, mut sockets) = (Instant::now(), Vec::new());
        for index in 0..140 {
            let socket = TcpSocket::new_v4().unwrap();
            let source = Ipv4Addr::new(127, 0, 0, 1 + index % address_count);
            socket.bind((source, 0).into()).unwrap();
            let address = server.endpoint.address.parse().unwrap();
            sockets.push(socket.connect(address).await.unwrap());
        }
        let reads = (sockets[..watched_count].iter_mut()).map(|socket| Box::pin(socket.read_u8()));
        select_all(reads).await.0.unwrap_err();
        is_early = start.elapsed() < Duration::from_secs(2);
        if is_early {
            break;
        }
    }
    server
        .call(&consortium.create_client(BANK), GetPeer())
        .await
        .unwrap();
    is_early
}

#[tokio::test]
async fn stalled_handshakes_of_one_address_are_closed_before_the_usual_timeout() {
    assert!(is_flood_closed_early(1, 1).await);
}

/// Any half of the 128 admitted handshakes may take 2 s.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn stalled_handshakes_of_many_addresses_are_closed_early() {
    for address_count in [35, 140] {
        assert!(is_flood_closed_early(address_count, 128).await);
    }
}

/// The server has 128 files for handshakes, and lends 256 more. The test holds every turn, so no bank's handshake runs.
#[tokio::test]
async fn handshake_of_a_node_precedes_the_waiting_handshakes_of_banks() {
    let _exclusive = FILE_LIMIT_LOCK.lock().await;
    let (consortium, server) = start_limited_server();
    let turns = server.state.handshake_turns.get().unwrap();
    let all_turns = turns.acquire_many(turns.available_permits() as u32).await;
    let banks =
        Vec::from_iter((0..200).map(|id| consortium.create_client(Principal::new(Role::Bank, id))));
    let calls = join_all(banks.iter().map(|bank| server.call(bank, GetPeer())));
    let call_as_node = async {
        wait_until(|| banks.iter().all(|bank| bank.get_byte_counts().0 > 0)).await;
        let node = consortium.create_client(NODE);
        server.call(&node, GetPeer()).await.unwrap();
        assert!(banks.iter().all(|bank| bank.get_byte_counts().1 == 0));
        // Without the server's "wait", each bank sends a second ClientHello after 2 s.
        let sent_bytes = banks[0].get_byte_counts().0;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(banks[0].get_byte_counts().0, sent_bytes);
        drop(all_turns);
    };
    let (results, ()) = tokio::join!(calls, call_as_node);
    results.into_iter().for_each(|it| _ = it.unwrap());
}

/// The client frees a slot every 50 ms, for as long as the timeout of a table that is not saturated.
#[tokio::test]
async fn stalled_handshake_is_closed_early_although_slots_keep_becoming_free() {
    let _exclusive = FILE_LIMIT_LOCK.lock().await;
    let (_consortium, server) = start_limited_server();
    let connect = async || TcpStream::connect(&server.endpoint.address).await.unwrap();
    let (start, mut first, mut others) = (Instant::now(), connect().await, Vec::new());
    for _ in 0..340 {
        others.push(connect().await);
    }
    tokio::spawn(async move {
        for _socket in others {
            sleep(Duration::from_millis(50)).await;
        }
    });
    first.read_u8().await.unwrap_err();
    assert!(start.elapsed() < Duration::from_secs(10));
}
