//! Who may call what, how much, and what happens to a request that is not well formed.

use std::path::PathBuf;

use futures::future::join_all;
use proofgate_core::{BankId, BankSigned, Digest, Header, Principal, Role};
use proofgate_proto::bank::{
    AwaitCertificate, GetAnnouncement, GetOutcomes, GetRound, ListCertificates, ReadProof, Submit,
};
use proofgate_proto::blob::ReadBlob;
use proofgate_proto::upload::Upload;
use proofgate_transport::{
    Code,
    pki::{Authority, issue_identity},
};

use crate::support::{
    DIMENSION, assert_contains,
    cluster::{TestCluster, create_long_settings, create_settings},
    parse_principal,
    raw_connection::{RawConnection, frame_payload},
    wait_until,
};

const COORDINATOR: Principal = Principal::new(Role::Coordinator, 1);
const INGEST: Principal = Principal::new(Role::Ingest, 1);
pub const GET_ROUND: GetRound = GetRound {
    min_round: 0,
    wait_ms: 0,
    committee_version: 0,
};

fn list_rpcs() -> Vec<(&'static str, &'static [Role])> {
    [
        proofgate_proto::bank::ACCESS,
        proofgate_proto::operator::ACCESS,
        proofgate_node::rpc::ACCESS,
    ]
    .concat()
}

fn get_identity_path(cluster: &TestCluster, principal: Principal) -> PathBuf {
    let shell = match principal.role {
        Role::Bank => cluster.get_bank_shell(principal.id),
        Role::Operator => cluster.operator_shell.clone(),
        _ => cluster.get_node_shell(principal),
    };
    shell.directory.join("identity")
}

pub async fn connect_as(
    cluster: &TestCluster,
    caller: Principal,
    node: Principal,
) -> RawConnection {
    RawConnection::open(cluster, node, Some(&get_identity_path(cluster, caller)))
        .await
        .unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_rpc_admits_exactly_its_roles() {
    let cluster = TestCluster::create(1, 1, create_settings())
        .start_nodes()
        .await;
    for (path, roles) in list_rpcs() {
        if path.contains(".Operator/") {
            assert_eq!(roles, [Role::Operator], "{path}");
        } else if !path.contains(".Bank/") {
            assert!(
                !roles.contains(&Role::Bank) && !roles.contains(&Role::Operator),
                "{path}"
            );
        }
        if path.ends_with("/ProposeBatches") || path.ends_with("/CheckMaskClaims") {
            // The holder of a body collects its claim checks, and proposes its batch.
            assert_eq!(roles, [Role::Coordinator, Role::Ingest], "{path}");
        } else if ["Raft", "Mask", "Propose", "ReduceRange", "StoreFold"]
            .iter()
            .any(|name| path.contains(name))
        {
            assert_eq!(roles, [Role::Coordinator], "{path}");
        }
    }
    for node in [COORDINATOR, INGEST] {
        for role in Role::ALL {
            let connection = connect_as(&cluster, Principal::new(role, 1), node).await;
            for (path, roles) in list_rpcs() {
                // An empty stream is decoded, and found invalid, only after the caller is admitted.
                let status = connection.send_bytes(path, Vec::new()).await.unwrap();
                let expected = if roles.contains(&role) {
                    Code::InvalidArgument
                } else {
                    Code::PermissionDenied
                };
                let is_absent = node == INGEST
                    && status.code() == Code::Unimplemented
                    && !path.ends_with("/Upload");
                assert!(
                    status.code() == expected || is_absent,
                    "{role:?} called {path} on {node}: {status}"
                );
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_rpc_answers_a_missing_or_foreign_certificate() {
    let cluster = TestCluster::create(0, 1, create_settings())
        .start_nodes()
        .await;
    let foreign_directory = tempfile::tempdir().unwrap();
    let foreign_authority = Authority::create(foreign_directory.path()).unwrap();
    let foreign_identities = Role::ALL.map(|role| {
        let directory = foreign_directory.path().join(role.as_str());
        issue_identity(&foreign_authority, &directory, Principal::new(role, 1)).unwrap();
        Some(directory)
    });
    for node in [COORDINATOR, INGEST] {
        let call = async |identity: &Option<PathBuf>, path| {
            RawConnection::open(&cluster, node, identity.as_deref())
                .await?
                .send_bytes(path, Vec::new())
                .await
        };
        for (path, _) in list_rpcs() {
            call(&Some(get_identity_path(&cluster, COORDINATOR)), path)
                .await
                .expect("a member gets a response");
            for identity in foreign_identities.iter().chain([&None]) {
                let result = call(identity, path).await;
                assert!(
                    result.is_err(),
                    "{node} answered {path} to {identity:?}: {result:?}"
                );
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_requests_get_an_error_that_names_the_cause() {
    let cluster = TestCluster::create(1, 1, create_settings())
        .start_nodes()
        .await;
    for (path, roles) in list_rpcs() {
        let connection = connect_as(&cluster, Principal::new(roles[0], 1), COORDINATOR).await;
        for (stream_bytes, code, message) in [
            (
                vec![0, 0],
                Code::InvalidArgument,
                "truncated in its length prefix",
            ),
            (
                frame_payload(100, &[1; 10]),
                Code::InvalidArgument,
                "truncated at 10 of 100 bytes",
            ),
            (
                frame_payload(60, &[0xff; 60]),
                Code::InvalidArgument,
                "malformed",
            ),
            (
                frame_payload(u32::MAX, &[]),
                Code::OutOfRange,
                "has 4294967295 bytes; the limit is",
            ),
        ] {
            let status = connection.send_bytes(path, stream_bytes).await.unwrap();
            assert_eq!(status.code(), code, "{path}: {status}");
            assert_contains(status.message(), message);
        }
    }
    assert_eq!(
        cluster
            .run_round(&cluster.open_banks())
            .await
            .get_abort_reason(),
        None
    );
    assert!(cluster.list_exits().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extreme_values_in_a_bank_request_crash_no_node() {
    let cluster = TestCluster::create(0, 1, create_long_settings())
        .start_nodes()
        .await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let announcement = bank
        .await_next_round()
        .await
        .unwrap()
        .announcement
        .statement
        .clone();
    let (mut blob, signing_key) = (
        announcement.base.model,
        bank.get_session().get_identity().get_signing_key(),
    );
    for node in [COORDINATOR, INGEST] {
        let connection = connect_as(&cluster, BankId(1).into(), node).await;
        for (round, large) in [(0, u64::MAX), (1, u64::MAX), (u64::MAX, 0)] {
            let header = Header {
                cluster_id: announcement.cluster_id,
                round,
                model_hash: blob.hash,
                bank: BankId(1),
                commitment: Digest::default(),
                proof: Digest::default(),
                masked_update: Digest::default(),
            };
            let signed_header = std::sync::Arc::new(BankSigned::sign(header.clone(), signing_key));
            let (wait_ms, committee_version, min_log_index) = (0, u32::MAX, 0);
            let statuses = [
                connection
                    .send_request(&GetRound {
                        min_round: round,
                        wait_ms,
                        committee_version,
                    })
                    .await,
                connection
                    .send_request(&AwaitCertificate {
                        round,
                        wait_ms,
                        min_log_index,
                        committee_version,
                    })
                    .await,
                connection
                    .send_request(&ListCertificates { first_round: round })
                    .await,
                connection.send_request(&GetAnnouncement { round }).await,
                connection.send_request(&GetOutcomes { round }).await,
                connection
                    .send_request(&ReadProof {
                        round: header.get_round_id(),
                        submission: header.compute_id(),
                    })
                    .await,
                connection
                    .send_request(&ReadBlob::Chunks(blob, large as usize..usize::MAX))
                    .await,
                connection
                    .send_request(&Submit {
                        header: signed_header.clone(),
                        commitment: None,
                        min_log_index,
                        wait_ms,
                        is_uploading: false,
                        round_trip_ms: None,
                    })
                    .await,
                connection
                    .send_request(&Upload::new(signed_header, large))
                    .await,
            ];
            for status in statuses {
                assert_ne!(status.unwrap().code(), Code::Internal);
            }
            blob.length = large;
        }
    }
    let round = bank.await_round(1).await.unwrap();
    bank.submit(&round, vec![1i16; DIMENSION]).await.unwrap();
    assert!(cluster.list_exits().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_past_its_limits_is_refused_and_others_are_served() {
    let cluster = TestCluster::create(0, 0, create_long_settings());
    let node_directory = cluster.get_directory().get_node(COORDINATOR);
    node_directory
        .update_config(|config| {
            config.bank_limits.max_connections = 2;
            config.bank_limits.max_concurrent_requests = 3;
            config.bank_limits.requests_per_second = 3;
        })
        .unwrap();
    let cluster = cluster.start_nodes().await;
    let connect = async |bank| connect_as(&cluster, parse_principal(bank), COORDINATOR).await;

    let (limited, other) = (connect("bank-1").await, connect("bank-2").await);
    let long_poll = GetRound {
        min_round: 9,
        wait_ms: 30_000,
        ..GET_ROUND
    };
    let polls = (0..4).map(|_| Box::pin(limited.send_request(&long_poll)));
    let (refusal, _, _waiting_polls) = futures::future::select_all(polls).await;
    assert_contains(refusal.unwrap().message(), "max_concurrent_requests = 3");
    assert_eq!(
        other.send_request(&GET_ROUND).await.unwrap().code(),
        Code::Ok
    );

    let limited = connect("bank-3").await;
    wait_until("the rate limit refuses a request", async || {
        let statuses = join_all([
            limited.send_request(&GET_ROUND),
            limited.send_request(&GET_ROUND),
        ])
        .await;
        statuses.into_iter().any(|status| {
            status
                .unwrap()
                .message()
                .contains("requests_per_second = 3")
        })
    })
    .await;
    assert_eq!(
        other.send_request(&GET_ROUND).await.unwrap().code(),
        Code::Ok
    );

    let mut connections = Vec::new();
    for _ in 0..3 {
        let connection = connect("bank-4").await;
        assert_eq!(
            connection.send_request(&GET_ROUND).await.unwrap().code(),
            Code::Ok
        );
        connections.push(connection);
    }
    assert!(connections[0].send_request(&GET_ROUND).await.is_err());
    assert_eq!(
        connections[1]
            .send_request(&GET_ROUND)
            .await
            .unwrap()
            .code(),
        Code::Ok
    );
    assert_eq!(
        other.send_request(&GET_ROUND).await.unwrap().code(),
        Code::Ok
    );
}
