//! More banks than the open file limit allows. The limit applies to a process, so this test has its own.

#[allow(dead_code)]
#[path = "transport/fixture.rs"]
mod fixture;

use fixture::*;
use proofgate_core::{Principal, Role};
use proofgate_transport::{Client, Code, split_into_chunks};
use rlimit::Resource;

/// The server keeps 256 files of this limit for handshakes and for itself.
const FILE_LIMIT: u64 = 258;

#[tokio::test]
async fn full_server_evicts_an_idle_bank_before_a_busy_one_and_never_a_node() {
    let (soft_limit, hard_limit) = Resource::NOFILE.get().unwrap();
    Resource::NOFILE.set(FILE_LIMIT, hard_limit).unwrap();
    let consortium = Consortium::new();
    let identity = consortium.issue_identity(SERVER);
    let server = start_server(
        identity.clone(),
        ([127, 0, 0, 1], 0).into(),
        Default::default(),
    );
    Resource::NOFILE.set(soft_limit, hard_limit).unwrap();
    server.state.is_gate_closed.send_replace(true);
    let create_bank = |id| consortium.create_client(Principal::new(Role::Bank, id));
    let start_call = |client: Client| {
        let endpoint = server.endpoint.clone();
        let chunks = split_into_chunks("body".into());
        tokio::spawn(async move { client.upload(&endpoint, Store(1), chunks, TIMEOUT).await })
    };

    let node_call = start_call(consortium.create_client(NODE));
    let first_call = start_call(create_bank(1));
    server.state.wait_for_running_handlers(2).await;
    let idle_banks: Vec<_> = (2..10).map(create_bank).collect();
    for bank in &idle_banks {
        server.call(bank, GetPeer()).await.unwrap();
    }
    let second_call = start_call(create_bank(10));
    server.state.wait_for_running_handlers(3).await;
    let find_shortage = || identity.get_peers().find_file_shortage();
    assert!(!first_call.is_finished() && find_shortage().is_none());

    server.call(&create_bank(11), GetPeer()).await.unwrap();
    let status = first_call.await.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::Unavailable, "{status}");
    assert_eq!(find_shortage().unwrap().file_limit as u64, FILE_LIMIT);
    server.state.is_gate_closed.send_replace(false);
    node_call.await.unwrap().unwrap();
    second_call.await.unwrap().unwrap();

    let (polling_bank, endpoint) = (create_bank(12), server.endpoint.clone());
    server.state.is_gate_closed.send_replace(true);
    let _upload = start_call(create_bank(13));
    server.state.wait_for_running_handlers(1).await;
    let poll = tokio::spawn(async move { polling_bank.call(&endpoint, Hang(), TIMEOUT).await });
    server.state.wait_for_running_handlers(2).await;
    server.call(&create_bank(14), GetPeer()).await.unwrap();
    assert_eq!(poll.await.unwrap().unwrap_err().code(), Code::Aborted);
}
