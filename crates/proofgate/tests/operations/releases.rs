//! What a node does with the messages of a later release.

use proofgate_core::{Principal, Role, protobuf::Message};
use proofgate_node::rpc::RaftAppend;
use proofgate_proto::{bank::GetRound, schema};
use proofgate_transport::{Code, Rpc, Status};

use crate::{
    access::{GET_ROUND, connect_as},
    support::{
        assert_contains,
        cluster::{TestCluster, create_settings},
        raw_connection::frame_payload,
    },
};

const BANK: Principal = Principal::new(Role::Bank, 1);
const RECEIVER: Principal = Principal::new(Role::Coordinator, 1);
const SENDER: Principal = Principal::new(Role::Coordinator, 2);

/// Encodes `content` in nested fields with these `numbers`, outermost first. Each is below 16.
fn nest_fields(numbers: &[u8], content: &[u8]) -> Vec<u8> {
    numbers.iter().rfold(content.to_vec(), |inner, number| {
        [&[number << 3 | 2, inner.len() as u8], &inner[..]].concat()
    })
}

async fn send_payload(
    cluster: &TestCluster,
    caller: Principal,
    path: &str,
    payload: &[u8],
) -> Status {
    let connection = connect_as(cluster, caller, RECEIVER).await;
    let stream_bytes = frame_payload(payload.len() as u32, payload);
    connection.send_bytes(path, stream_bytes).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_ignores_a_new_request_field_and_refuses_a_new_command() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    cluster
        .wait_for_status("a coordinator is ready", |status| status.is_ready)
        .await;
    let request = schema::GetRound::encode_value(&GET_ROUND);
    let extended = [request.clone(), nest_fields(&[15], b"new")].concat();
    let status = send_payload(&cluster, BANK, GetRound::PATH, &extended).await;
    assert_eq!(status.code(), Code::Ok, "{status}");

    let status = send_payload(&cluster, BANK, "/proofgate.v1.Bank/GetRound", &request).await;
    assert_eq!(status.code(), Code::Unimplemented);
    assert_contains(status.message(), "the caller may run another release");

    // The fields from RaftAppend to one of its commands.
    const COMMAND: [u8; 6] = [2, 3, 2, 2, 1, 1];
    for (fields, expected) in [
        (&[15][..], "this release does not know field 15 of Command"),
        (
            &[7, 2, 1, 15],
            "this release does not know field 15 of Tick",
        ),
    ] {
        let append = nest_fields(&COMMAND, &nest_fields(fields, &[]));
        let status = send_payload(&cluster, SENDER, RaftAppend::PATH, &append).await;
        assert_eq!(status.code(), Code::InvalidArgument);
        assert_contains(status.message(), expected);
        cluster
            .wait_for_status("an alarm names the sender and the field", |status| {
                status.alarms.iter().any(|alarm| {
                    (alarm.node, alarm.kind.as_str()) == (RECEIVER, "unreadable_message")
                        && alarm.message.contains("coordinator-2")
                        && alarm.message.contains(expected)
                })
            })
            .await;
    }
    let ended = cluster.run_round(&cluster.open_banks()).await;
    assert_eq!(ended.get_abort_reason(), None);
    assert!(cluster.list_exits().is_empty());
}
