//! What a valid certificate can do without an enrolled or pinned key, or after its revocation.

use std::{path::PathBuf, sync::Arc};

use futures::future::join_all;
use proofgate_core::{
    BankId, BankSigned, CoordinatorId, Outcome, Principal, Refusal, Role,
    state::{Operation, SignedProposal},
};
use proofgate_node::rpc::Heartbeat;
use proofgate_proto::{
    bank::{AwaitCertificate, GetRound, ListTasks, Progress, SignRefusal, Submit},
    blob::ReadBlob,
    operator::{AddProposal, LimitSeals, ListProposals, ReadTranscript},
};
use proofgate_transport::{Client, Code, Endpoint, Identity, pki};

use crate::support::{
    DIMENSION, TIMEOUT,
    cluster::{TestCluster, create_long_settings, create_settings},
    parse_principal,
    raw_connection::RawConnection,
    wait_until,
};

const COORDINATOR: Principal = Principal::new(Role::Coordinator, 1);
const INGEST: Principal = Principal::new(Role::Ingest, 1);

const REVOKED_BANK_RPCS: &[&str] = &["GetRevocation", "SignRefusal", "SignRevocation"];
pub const UNKNOWN_BANK_RPCS: &[&str] = &[
    "Commit",
    "Submit",
    "SignRefusal",
    "GetRevocation",
    "SignRevocation",
    "ProbeDownload",
    "ProbeUpload",
    // Its handler denies an unknown key.
    "ListTasks",
];
pub const UNKNOWN_OPERATOR_RPCS: &[&str] = &[
    "ReadTranscript",
    "LimitSeals",
    "Freeze",
    "Resolve",
    "SignReceipts",
    "SignAnnouncement",
    "InstallRestart",
    // Their handlers deny an unknown key.
    "AddProposal",
    "ListProposals",
    "ListTasks",
];
const UNREGISTERED_NODE_RPCS: &[&str] = &["GetCommitteeChanges", "Heartbeat", "Join"];
const MISMATCHED_NODE_RPCS: &[&str] = &["GetCommitteeChanges"];

/// Issues a certificate for `principal`, with a key that no order names.
fn issue_identity(cluster: &TestCluster, principal: Principal) -> PathBuf {
    let directory = cluster.get_directory();
    let path = directory.get_path().join(format!("unknown-{principal}"));
    pki::issue_identity(&directory.load_authority().unwrap(), &path, principal).unwrap();
    path
}

fn load_unknown_identity(cluster: &TestCluster, principal: &str) -> (Identity, Client) {
    let identity = Identity::load(&issue_identity(cluster, parse_principal(principal))).unwrap();
    let client = Client::new(&identity, None);
    (identity, client)
}

pub fn get_endpoint(cluster: &TestCluster, principal: Principal) -> Endpoint {
    let address = cluster.get_listen_address(principal).to_string();
    Endpoint { principal, address }
}

/// A new RPC fails this test unless it denies all of these callers, or is added to their lists.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_rpc_denies_unknown_and_revoked_keys_unless_it_is_listed() {
    let cluster = TestCluster::create(1, 1, create_settings());
    let node_directory = cluster.get_directory().get_node(COORDINATOR);
    (node_directory.update_config(|config| config.bank_limits.requests_per_second = 1_000))
        .unwrap();
    let cluster = cluster.start_nodes().await;
    let mut callers = Vec::new();
    for (names, open_rpcs) in [
        (&["bank-99", "bank-1"][..], UNKNOWN_BANK_RPCS),
        (&["operator-9", "operator-1"], UNKNOWN_OPERATOR_RPCS),
        (
            &["coordinator-9", "ingest-9", "verifier-9"],
            UNREGISTERED_NODE_RPCS,
        ),
        (&["coordinator-2", "ingest-1"], MISMATCHED_NODE_RPCS),
    ] {
        let principals = names.iter().map(|name| parse_principal(name));
        callers.extend(principals.map(|it| (it, issue_identity(&cluster, it), open_rpcs)));
    }
    let [bank, operator, verifier] = ["bank-2", "operator-2", "verifier-1"].map(parse_principal);
    let operator_path = issue_identity(&cluster, operator);
    let certificate = operator_path.join(pki::CERTIFICATE_FILE);
    cluster.run_operator(&format!(
        "add-operator '{}' --role admin --site 1",
        certificate.display()
    ));
    for (principal, path, open_rpcs) in [
        (
            bank,
            cluster.get_bank_shell(2).directory.join("identity"),
            REVOKED_BANK_RPCS,
        ),
        (operator, operator_path, &[]),
        (
            verifier,
            cluster.get_node_shell(verifier).directory.join("identity"),
            &[],
        ),
    ] {
        cluster.run_operator(&format!("revoke {principal}"));
        callers.push((principal, path, open_rpcs));
    }
    let rpcs = [
        proofgate_proto::bank::ACCESS,
        proofgate_proto::operator::ACCESS,
        proofgate_node::rpc::ACCESS,
    ]
    .concat();
    for (node, (principal, directory, open_rpcs)) in [COORDINATOR, INGEST]
        .iter()
        .flat_map(|&node| callers.iter().map(move |it| (node, it)))
    {
        let connection = RawConnection::open(&cluster, node, Some(directory))
            .await
            .unwrap();
        for (path, _) in rpcs
            .iter()
            .filter(|(_, roles)| roles.contains(&principal.role))
        {
            let is_open = open_rpcs
                .iter()
                .any(|name| path.ends_with(&format!("/{name}")));
            // An empty stream is decoded, and found invalid, only after the caller is admitted.
            let has_expected_answer = async || {
                let status = connection.send_bytes(path, Vec::new()).await.unwrap();
                let is_denied = status.code() == Code::PermissionDenied
                    || status.message().contains("is not registered");
                let is_admitted = status.code() == Code::InvalidArgument;
                assert!(
                    is_open || !is_admitted,
                    "{node} admits {principal} to {path}"
                );
                status.code() == Code::Unimplemented
                    || if is_open { is_admitted } else { is_denied }
            };
            wait_until(
                &format!("{node} answers {path} of {principal}"),
                has_expected_answer,
            )
            .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_other_key_gets_the_outcome_of_a_bank_or_a_signed_refusal_of_it() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let (bank, endpoint) = (
        cluster.open_bank(BankId(1)).unwrap(),
        get_endpoint(&cluster, COORDINATOR),
    );
    let round = bank.await_round(1).await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; DIMENSION]).await.unwrap();
    bank.send(&prepared).await.unwrap();
    let header = prepared.load_submission().await.unwrap().header;
    let other = cluster
        .open_bank(BankId(2))
        .unwrap()
        .get_session()
        .get_identity()
        .clone();
    let [second_key, stranger] =
        ["bank-1", "bank-99"].map(|name| load_unknown_identity(&cluster, name).0);
    let sign_refusal = async |identity: &Identity, header| {
        let (client, request) = (
            Client::new(identity, None),
            SignRefusal {
                header,
                commitment: None,
            },
        );
        client.call(&endpoint, request, TIMEOUT).await.unwrap()
    };
    for identity in [&other, &second_key, &stranger] {
        let mut statement = header.statement.clone();
        let copy = Arc::new(BankSigned::sign(
            statement.clone(),
            identity.get_signing_key(),
        ));
        statement.proof.0[0] ^= 1;
        let invented = Arc::new(BankSigned::sign(statement, identity.get_signing_key()));
        for header in [header.clone(), copy, invented] {
            assert_eq!(sign_refusal(identity, header.clone()).await, None);
            let request = Submit {
                header,
                commitment: None,
                min_log_index: 0,
                wait_ms: 0,
                is_uploading: false,
                round_trip_ms: None,
            };
            let progress = Client::new(identity, None)
                .call(&endpoint, request, TIMEOUT)
                .await;
            assert!(
                matches!(progress, Ok(Progress::Decided(Outcome::Refused(_)))),
                "{progress:?}"
            );
        }
    }
    let mut statement = header.statement.clone();
    statement.bank = BankId(99);
    let own = Arc::new(BankSigned::sign(statement, stranger.get_signing_key()));
    let notice = sign_refusal(&stranger, own).await.unwrap().statement;
    assert!(
        matches!(notice.refusal, Refusal::UnknownBank { .. }),
        "{notice:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unpinned_keys_read_no_state_and_hold_no_seal() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let [(_, operator), (_, node)] =
        ["operator-9", "verifier-9"].map(|name| load_unknown_identity(&cluster, name));
    let endpoints = Vec::from_iter(
        cluster
            .list_nodes(Role::Coordinator)
            .into_iter()
            .map(|it| get_endpoint(&cluster, it)),
    );
    let limit_seals = async || {
        let calls = endpoints
            .iter()
            .map(|it| operator.call(it, LimitSeals(0, None, CoordinatorId(1), None), TIMEOUT));
        join_all(calls)
            .await
            .into_iter()
            .all(|it| it.unwrap().sealed_round == 0)
    };
    limit_seals().await;
    let banks = cluster.open_banks();
    let (ended, ()) = tokio::join!(
        cluster.run_round(&banks),
        wait_until("round 1 is sealed", async || {
            !limit_seals().await
                || cluster
                    .operator
                    .get_session()
                    .get_round()
                    .await
                    .unwrap()
                    .latest_certificate
                    .is_some()
        })
    );
    assert_eq!(ended.get_abort_reason(), None);

    let read = operator.call(
        &endpoints[0],
        ReadTranscript {
            with_receipts: true,
        },
        TIMEOUT,
    );
    let transcript = read.await.unwrap().transcript;
    assert!(transcript.orders.is_empty() && transcript.certificates.is_empty());
    let (chain, id) = (Default::default(), Default::default());
    let proposal = SignedProposal::new(id, &chain, vec![Operation::Pause], id, 0);
    let added = operator.call(&endpoints[0], AddProposal(proposal), TIMEOUT);
    assert_eq!(added.await.unwrap_err().code(), Code::PermissionDenied);
    let listed = operator.call(&endpoints[0], ListProposals, TIMEOUT);
    assert_eq!(listed.await.unwrap_err().code(), Code::PermissionDenied);
    let [(_, stranger), (_, second_key)] =
        ["bank-99", "bank-1"].map(|name| load_unknown_identity(&cluster, name));
    for client in [&operator, &stranger, &second_key] {
        for name in [None, Some("default".into())] {
            let listed = client.call(&endpoints[0], ListTasks { name }, TIMEOUT);
            assert_eq!(listed.await.unwrap_err().code(), Code::PermissionDenied);
        }
    }
    wait_until("the leader answers a heartbeat", async || {
        let leader = get_endpoint(&cluster, cluster.wait_for_leader().await.unwrap());
        let response = node.call(&leader, Heartbeat::default(), TIMEOUT).await;
        response
            .inspect(|it| assert!(it.view.tasks.is_empty() && it.exclusions.is_none()))
            .is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_ends_waiting_calls_and_holds_on_every_node_when_its_command_returns() {
    let cluster = TestCluster::create(0, 2, create_long_settings())
        .start_nodes()
        .await;
    cluster.open_round().await;
    let (bank, endpoint) = (
        cluster.open_bank(BankId(1)).unwrap(),
        get_endpoint(&cluster, COORDINATOR),
    );
    let model = bank
        .await_round(1)
        .await
        .unwrap()
        .announcement
        .statement
        .base
        .model;
    let client = bank.get_session().get_client();
    let read_model = async |node| {
        let request = ReadBlob::Chunks(model, 0..1);
        (client
            .download(&get_endpoint(&cluster, node), request, TIMEOUT)
            .await)
            .map(drop)
    };
    let (wait_ms, committee_version) = (30_000, 0);
    let next_round = GetRound {
        min_round: 2,
        wait_ms,
        committee_version,
    };
    let certificate = AwaitCertificate {
        round: 1,
        wait_ms,
        min_log_index: 0,
        committee_version,
    };
    let revoke = async {
        // This call follows the two others on their connection.
        read_model(COORDINATOR).await.unwrap();
        (cluster
            .operator
            .operate(Operation::Revoke(BankId(1).into()))
            .await)
            .unwrap();
        for node in cluster.list_nodes(Role::Ingest) {
            assert_eq!(
                read_model(node).await.unwrap_err().code(),
                Code::PermissionDenied
            );
        }
        cluster.run_operator("abort 1 --reason test");
        cluster.run_operator("resume");
    };
    let (next_round, certificate, ()) = tokio::join!(
        client.call(&endpoint, next_round, TIMEOUT),
        client.call(&endpoint, certificate, TIMEOUT),
        revoke
    );
    next_round.unwrap_err();
    certificate.unwrap_err();
}
