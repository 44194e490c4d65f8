//! More stalled handshakes than a server admits. The open file limit applies to a process, so this test has its own.

#[allow(dead_code)]
#[path = "transport/fixture.rs"]
mod fixture;

use std::time::Duration;

use fixture::*;
use rlimit::Resource;
use tokio::{io::AsyncReadExt, net::TcpStream, time::Instant};

/// With this limit, a server admits 128 handshakes.
const FILE_LIMIT: u64 = 512;

#[tokio::test]
async fn stalled_handshakes_of_one_address_are_closed_before_the_usual_timeout() {
    let (soft_limit, hard_limit) = Resource::NOFILE.get().unwrap();
    Resource::NOFILE.set(FILE_LIMIT, hard_limit).unwrap();
    let (consortium, server) = start_default_server();
    Resource::NOFILE.set(soft_limit, hard_limit).unwrap();
    let mut durations = Vec::new();
    // The usual timeout is 2 s, so one shorter attempt shows the rule however loaded the machine is.
    while durations.iter().all(|&it| it >= Duration::from_secs(2)) {
        assert!(durations.len() < 10, "{durations:?}");
        let (start, mut sockets) = (Instant::now(), Vec::new());
        for _ in 0..140 {
            sockets.push(TcpStream::connect(&server.endpoint.address).await.unwrap());
        }
        sockets[0].read_u8().await.unwrap_err();
        durations.push(start.elapsed());
    }
    server
        .call(&consortium.create_client(BANK), GetPeer())
        .await
        .unwrap();
}
