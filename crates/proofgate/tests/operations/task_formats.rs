//! Opens the stored data of a cluster with tasks. `tests/fixtures/create-tasks.sh` wrote the archive.

use proofgate_core::{BankId, Principal, Role, encoding, state::ProposalPool};
use proofgate_proto::{get_endpoint, operator::ReadTranscript};
use proofgate_transport::pki::issue_identity;

use crate::{
    approvals::{approve, propose},
    formats::{extract_fixture, open_fixture_cluster},
    support::{TIMEOUT, assert_contains, command::Shell, wait_until},
};

/// Each task's interrupted round, with the hash that release 0.5 publishes in it.
const INTERRUPTED_ROUNDS: [(&str, u64, &str); 2] = [
    (
        "default",
        4,
        "b0636faba48863cc74dc44b6b16e7a98dab0b1a8777207d3a649a1701f80d35a",
    ),
    (
        "wire",
        2,
        "c38e2336f07211c270732f38df34c80b0686ba66291a18814c7a1cbb9ca05b40",
    ),
];

#[test]
fn public_files_of_version_5_verify() {
    let (_directory, shell) = extract_fixture(5);
    for (task, round) in [("default", 3), ("wire", 1)] {
        let report = shell.read_json(&format!(
            "proofgate audit verify {task}.audit --receipt receipt-{task}-{round}-1.json --json"
        ));
        assert_eq!(report["verified_proof_count"], 3);
    }
    let output = shell.run_script(
        "proofgate model verify production.safetensors --tag production
        proofgate audit verify-export export
        proofgate audit verify-archive archive
        proofgate audit salvage --archive archive --unsigned --output salvaged
        cmp salvaged/tasks/wire/models/1.safetensors export/tasks/wire/models/1.safetensors",
    );
    for expected in [
        "of round 2, approved by operator-1, operator-2",
        "task card: verified: the audits of 1 of the 1 published rounds",
        "the chains of 3 certificates and of 1036 orders",
    ] {
        assert_contains(&output, expected);
    }
    // The proposal has expired, so no command lists it.
    let bytes = std::fs::read(shell.directory.join("nodes/coordinator-1/data/proposals")).unwrap();
    let pool: ProposalPool = encoding::decode_versioned(1, &bytes).unwrap();
    let expected = shell.read_text("open-proposal.txt");
    let mut ids = pool.list_proposals().map(|it| it.compute_id().to_string());
    assert!(ids.any(|id| id.starts_with(expected.trim())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_of_version_5_completes_the_interrupted_round_of_each_task() {
    let (_directory, shell) = extract_fixture(5);
    let cluster = open_fixture_cluster(&shell).await;
    let operator = cluster.start().await.unwrap();
    for (task, round, expected_hash) in INTERRUPTED_ROUNDS {
        let session = operator.get_session().select_task(task).await.unwrap();
        let ended = tokio::time::timeout(TIMEOUT, session.await_certificate(round, None, None));
        let certificate = ended.await.unwrap().unwrap().certificate;
        assert_eq!(
            certificate.statement.state.model.hash.to_string(),
            expected_hash
        );
        let bank = cluster.open_bank(BankId(1)).unwrap();
        let member = bank.select_task(task).await.unwrap();
        assert!(member.find_receipt(round).await.is_some());
    }

    let first = shell.with_variable("PROOFGATE_CONFIG", "operator/operator.toml");
    let output = first.run_script(
        "proofgate operator task list
        proofgate operator attach
        proofgate operator attach --task wire
        proofgate operator promotions --task wire
        proofgate status --config banks/1/bank.toml",
    );
    for expected in [
        "default: paused, 3 banks, 4 rounds have ended",
        "card: finished, 3 banks, 1 rounds have ended",
        "learning_rate = 0.5",
        "file schema.json of 11 bytes",
        "promotion 1 to candidate: model 2c90ae34417fa741",
        "1 answers with noise have spent epsilon 2.000 of 8",
    ] {
        assert_contains(&output, expected);
    }
    let [found, expected] = [
        "proofgate operator query stats query.toml --json",
        "cat query-result.json",
    ]
    .map(|script| first.read_json(script)["columns"]["amount"]["mean"]["value"].clone());
    assert_eq!(found, expected);

    let second = Shell::new(shell.directory.join("operator-2"));
    let authority = cluster.get_directory().load_authority().unwrap();
    let admin = Principal::new(Role::Operator, 2);
    issue_identity(&authority, &second.directory.join("identity"), admin).unwrap();
    first.expect_error("proofgate operator rollback 1 --task wire", "2 sites");
    approve(&second, &propose(&first, "rollback 1 --task wire"));
    first.run_script(
        "proofgate operator export --output export
        proofgate audit verify-export export
        proofgate archive --to archive
        proofgate audit verify-archive archive
        cmp export/tasks/wire/models/1.safetensors export/tasks/wire/models/3.safetensors",
    );
}

/// The coordinator runs alone and without its log, so only its order record can supply the orders.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn order_records_of_version_5_are_merged_into_one_file() {
    let (_directory, shell) = extract_fixture(5);
    let cluster = open_fixture_cluster(&shell).await;
    let list_records = || shell.run_script("cd nodes/coordinator-1/identity; ls order-record*");
    assert!(list_records().lines().count() > 2);
    let node = Principal::new(Role::Coordinator, 1);
    cluster.wipe_node(node).unwrap();
    let operator = cluster.open_operator().unwrap();
    let session = operator.get_session();
    let committees = session.get_committees();
    let endpoint = get_endpoint(&committees.get_for_round(0).members[0]);
    let has_all_orders = async || {
        let request = ReadTranscript {
            with_receipts: false,
        };
        let member = session.get_client().call(&endpoint, request, TIMEOUT).await;
        member.is_ok_and(|it| !it.is_refilled && it.transcript.orders.len() >= 1_036)
    };
    for _ in 0..2 {
        cluster.start_node(node).unwrap();
        wait_until("the recorded orders", has_all_orders).await;
        assert_eq!(list_records().trim(), "order-record");
        cluster.kill_node(node);
    }
}
