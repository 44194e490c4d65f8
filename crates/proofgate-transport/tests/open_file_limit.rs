//! A server without free file descriptors. The limit applies to a process, so this test has its own.

#[allow(dead_code)]
#[path = "transport/fixture.rs"]
mod fixture;

use std::{fs::File, net::TcpStream, time::Duration};

use fixture::*;
use rlimit::Resource;

#[tokio::test]
async fn server_survives_the_open_file_limit() {
    let (consortium, server) = start_default_server();
    let client = consortium.create_client(BANK);
    let _unaccepted_socket = TcpStream::connect(&server.endpoint.address).unwrap();
    let (_, hard_limit) = Resource::NOFILE.get().unwrap();
    Resource::NOFILE.set(0, hard_limit).unwrap();
    File::open(consortium.directory.path()).unwrap_err();
    tokio::time::sleep(Duration::from_millis(300)).await;

    proofgate_transport::raise_open_file_limit();
    server.call(&client, GetPeer()).await.unwrap();
}
