//! What a node does with the messages of an earlier and of a later release.

use std::fs;

use proofgate_core::{BankId, BlobRef, Principal, Role, protobuf::Message};
use proofgate_model::TrainingSettings;
use proofgate_node::rpc::RaftAppend;
use proofgate_proto::{
    bank::{GetAnnouncement, GetRound},
    blob::ReadBlob,
    schema,
};
use proofgate_transport::{Code, Rpc, Status};

use crate::{
    access::{GET_ROUND, connect_as},
    evaluation::create_model,
    support::{
        TIMEOUT, assert_contains,
        cluster::{TestCluster, create_long_settings, create_settings},
        raw_connection::frame_payload,
        wait_until,
    },
    unknown_keys::get_endpoint,
};

const BANK: Principal = Principal::new(Role::Bank, 1);
const RECEIVER: Principal = Principal::new(Role::Coordinator, 1);
const SENDER: Principal = Principal::new(Role::Coordinator, 2);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_of_an_earlier_release_must_upgrade_only_for_new_rules_on_statistics() {
    let mut settings = create_long_settings();
    settings.training = TrainingSettings::default();
    let cluster = TestCluster::start_minimal(settings.clone()).await;
    let model = create_model([0.0, 0.0, 1.0]);
    (cluster.operator_shell).write_file("model.safetensors", model.as_bytes());
    cluster.run_operator("load-model model.safetensors");
    // Banks of release 0.2 state no protocol version, and those of 0.3 state 2.
    for (version, protocol_version, expected) in [
        (1, 0, Code::Ok),
        (2, 0, Code::Unimplemented),
        (2, 2, Code::Ok),
        (3, 2, Code::Unimplemented),
    ] {
        settings.training.version = Some(version);
        cluster.configure_rounds(&settings);
        let round = cluster.open_round().await;
        let request = schema::GetRound::encode_value(&GetRound {
            min_round: round,
            wait_ms: 30_000,
            protocol_version,
            ..GET_ROUND
        });
        let status = send_payload(&cluster, BANK, GetRound::PATH, &request).await;
        assert_eq!(status.code(), expected, "{status}");
        assert_eq!(
            status.message().contains("upgrade proofgate"),
            expected != Code::Ok
        );
        cluster.run_operator(&format!("abort {round} --reason test"));

        // An audit of an earlier release reads the announcement before the orders.
        let request = schema::GetAnnouncement::encode_value(&GetAnnouncement {
            round,
            protocol_version: 0,
        });
        let status = send_payload(&cluster, BANK, GetAnnouncement::PATH, &request).await;
        assert_eq!(
            status.message().contains("upgrade proofgate"),
            version == 3,
            "{status}"
        );
        cluster
            .operator
            .get_session()
            .get_announcement(round)
            .await
            .unwrap();
    }
}

/// A leader of release 0.3 sends the exclusions without the keys, and its upgrade does not change their version.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ingest_node_denies_no_bank_until_its_leader_has_sent_the_keys() {
    let cluster = TestCluster::create(0, 1, create_settings());
    let failpoint_path = cluster.get_directory().get_path().join("omit_client_keys");
    fs::write(&failpoint_path, "fail").unwrap();
    let cluster = cluster.start_nodes().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let node = get_endpoint(&cluster, Principal::new(Role::Ingest, 1));
    let read_unknown_blob = async || {
        let request = ReadBlob::Chunks(BlobRef::compute(b"unknown"), 0..1);
        let client = bank.get_session().get_client();
        client
            .download(&node, request, TIMEOUT)
            .await
            .err()
            .unwrap()
    };
    let status = read_unknown_blob().await;
    assert_eq!(status.code(), Code::Unavailable, "{status}");
    fs::remove_file(failpoint_path).unwrap();
    wait_until("the node admits the bank", async || {
        read_unknown_blob().await.code() == Code::NotFound
    })
    .await;
}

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
