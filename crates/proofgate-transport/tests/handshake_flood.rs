//! More stalled handshakes than a server admits. The open file limit applies to a process, so these tests have their own.

#[allow(dead_code)]
#[path = "transport/fixture.rs"]
mod fixture;

use std::{net::Ipv4Addr, time::Duration};

use fixture::*;
use futures::future::select_all;
use rlimit::Resource;
use tokio::{
    io::AsyncReadExt,
    net::TcpSocket,
    sync::Mutex,
    time::{Instant, sleep},
};

/// With this limit, a server admits 128 handshakes.
const FILE_LIMIT: u64 = 512;

static FILE_LIMIT_LOCK: Mutex<()> = Mutex::const_new(());

/// Opens `socket_count` stalled sockets from `address_count` loopback addresses, and returns whether the server
/// closes one within 2 s. With `is_rotating`, the client closes another every 50 ms, which frees a slot.
async fn is_flood_closed_early(socket_count: u8, address_count: u8, is_rotating: bool) -> bool {
    let _exclusive = FILE_LIMIT_LOCK.lock().await;
    let (soft_limit, hard_limit) = Resource::NOFILE.get().unwrap();
    Resource::NOFILE.set(FILE_LIMIT, hard_limit).unwrap();
    let (consortium, server) = start_default_server();
    Resource::NOFILE.set(soft_limit, hard_limit).unwrap();
    let mut is_early = false;
    // The usual timeout is 2 s, so one shorter attempt shows the rule however loaded the machine is.
    for _ in 0..10 {
        let (start, mut sockets) = (Instant::now(), Vec::new());
        for index in 0..socket_count {
            let socket = TcpSocket::new_v4().unwrap();
            let source = Ipv4Addr::new(127, 0, 0, 1 + index % address_count);
            socket.bind((source, 0).into()).unwrap();
            let address = server.endpoint.address.parse().unwrap();
            sockets.push(socket.connect(address).await.unwrap());
        }
        let rotated = Vec::from_iter(sockets.drain(..50 * usize::from(is_rotating)));
        let rotate = async {
            for socket in rotated {
                sleep(Duration::from_millis(50)).await;
                drop(socket);
            }
            std::future::pending().await
        };
        let reads = sockets.iter_mut().map(|socket| Box::pin(socket.read_u8()));
        tokio::select! {
            (result, ..) = select_all(reads) => drop(result.unwrap_err()),
            () = rotate => {}
        }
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
    assert!(is_flood_closed_early(140, 1, false).await);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn stalled_handshakes_of_many_addresses_are_closed_early() {
    for address_count in [35, 140] {
        assert!(is_flood_closed_early(140, address_count, false).await);
    }
}

#[tokio::test]
async fn stalled_handshakes_are_closed_early_although_slots_keep_becoming_free() {
    assert!(is_flood_closed_early(190, 1, true).await);
}
