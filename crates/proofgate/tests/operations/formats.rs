//! Opens the first version of every stored format. `tests/fixtures/create.sh` wrote the archive.

use proofgate_core::{BankId, Principal, Role, state::Operation};
use proofgate_model::OptimizerState;
use proofgate_sim::{ClusterDirectory, LocalCluster};
use proofgate_transport::pki::{Authority, issue_identity};

use crate::support::{
    TIMEOUT, assert_contains,
    command::{BINARY, Shell},
    read_model, wait_until,
};

fn extract_fixture() -> (tempfile::TempDir, Shell) {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/version-1.tar.xz"
    );
    Shell::new(directory.path()).run_script(&format!("tar xf '{archive}'"));
    let shell = Shell::new(directory.path().join("cluster"));
    (directory, shell)
}

#[test]
fn the_public_files_of_version_1_verify() {
    let (_directory, shell) = extract_fixture();
    assert_contains(
        &shell.run_script("proofgate receipt verify receipt.json --consortium consortium.toml"),
        "of bank 1 in round 1",
    );
    let report =
        shell.read_json("proofgate audit verify round.audit --receipt receipt.json --json");
    assert_eq!(report["verified_proof_count"], 2);
    let model = read_model(&shell.directory.join("export/models/1.safetensors"));
    assert_eq!(model.to_flat(), [0.0, 0.0, 0.0, 2.0]);
    assert_eq!(
        report["model_hash"],
        proofgate_core::Digest(model.get_hash()).to_string()
    );
    let optimizer_state = std::fs::read(shell.directory.join("export/models/1.optimizer")).unwrap();
    assert!(
        !OptimizerState::decode(optimizer_state.into())
            .unwrap()
            .is_empty()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_version_1_completes_its_interrupted_round() {
    let (_directory, shell) = extract_fixture();
    // The archived certificates expire, so the archived keys get new ones.
    let directory = ClusterDirectory::open(&shell.directory).unwrap();
    let authority = Authority::create(&directory.get_authority_path()).unwrap();
    for node in directory.list_nodes().unwrap() {
        issue_identity(&authority, &node.get_identity_path(), node.node).unwrap();
    }
    for (path, role) in [
        ("operator/identity", Role::Operator),
        ("banks/1/identity", Role::Bank),
    ] {
        issue_identity(
            &authority,
            &shell.directory.join(path),
            Principal::new(role, 1),
        )
        .unwrap();
    }
    // The addresses are part of the log, and another test may hold one of them for a while.
    let mut opened = None;
    wait_until("the ports of the fixture are free", async || {
        opened = LocalCluster::open(BINARY, &shell.directory).ok();
        opened.is_some()
    })
    .await;
    let cluster = opened.unwrap();
    let operator = cluster.start().await.unwrap();
    let session = operator.get_session();

    // No bank runs, so both updates come from the stored bodies. The mean is 3 and the velocity 2.
    tokio::time::timeout(TIMEOUT, session.await_certificate(3, None, None))
        .await
        .unwrap()
        .unwrap();
    assert_eq!(
        session.get_model(Some(3)).await.unwrap().to_flat(),
        [0.0, 0.0, 0.0, 2.0 + 0.5 * 2.0 + 3.0]
    );
    for node in cluster.list_nodes(Role::Coordinator) {
        assert_eq!(cluster.get_status(node).await.unwrap().alarms, []);
    }
    shell.run_script(
        "proofgate operator --config operator/operator.toml export --output export
        proofgate audit fetch --config operator/operator.toml --round 1 --proofs --output fetched.audit
        proofgate audit verify fetched.audit --receipt receipt.json",
    );

    // Only the saved submission can restore a deleted receipt.
    let bank = cluster.open_bank(BankId(1)).unwrap();
    assert_eq!(bank.get_session().get_ended_round(), 2);
    std::fs::remove_file(bank.get_receipt_path(3)).unwrap();
    operator
        .operate(Operation::Resume { round_limit: None })
        .await
        .unwrap();
    bank.await_next_round().await.unwrap();
    assert!(bank.find_receipt(3).await.is_some());
}
