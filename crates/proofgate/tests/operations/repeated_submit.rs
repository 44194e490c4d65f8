//! `proofgate submit`, repeated by a caller that has not seen its result.

use std::{fs, time::Duration};

use proofgate_core::{BankId, RoundSettings};
use serde_json::Value;

use crate::support::{
    assert_contains,
    cluster::{TestCluster, create_settings},
    command::Shell,
    train_model, wait_until,
};

const GET_MODEL: &str = "proofgate model get --output model.safetensors";
const SUBMIT: &str =
    "proofgate submit trained.safetensors --base model.safetensors --receipt receipt.json --json";

/// Starts a cluster in which round time stands still, except at the end of [`publish_round`].
async fn start_cluster(retained_rounds: u32) -> TestCluster {
    let settings = RoundSettings {
        duration: Duration::from_secs(1),
        retained_rounds,
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    cluster.hold_clock();
    cluster
}

/// Runs a round in which the bank of `shell` submits. Returns the output of its command.
async fn publish_round(cluster: &TestCluster, shell: &Shell) -> Value {
    let round = cluster.open_round().await;
    shell.run_script(GET_MODEL);
    train_model(&shell.directory, 1.0);
    let output = shell.read_json(SUBMIT);
    cluster.release_clock();
    let session = cluster.operator.get_session();
    session.await_certificate(round, None, None).await.unwrap();
    cluster.hold_clock();
    output
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_receipt_is_returned_after_its_round_and_to_a_revoked_bank() {
    let cluster = start_cluster(1).await;
    let shell = cluster.get_bank_shell(1);
    let first = publish_round(&cluster, &shell).await;
    let path = shell.directory.join("receipt.json");
    let receipt = fs::read(&path).unwrap();
    let repeat_submission = |options: &str| {
        fs::remove_file(&path).unwrap();
        let repeated = shell.read_json(&format!("{SUBMIT} {options}"));
        for key in ["outcome", "round", "submission"] {
            assert_eq!(repeated[key], first[key]);
        }
        assert_eq!(repeated["is_resumed"], true);
        assert_eq!(fs::read(&path).unwrap(), receipt);
    };

    // No round is open, and then the outcome has expired.
    repeat_submission("--wait");
    for _ in 0..2 {
        publish_round(&cluster, &cluster.get_bank_shell(2)).await;
    }
    repeat_submission("");
    cluster.run_operator("revoke bank-1");
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let is_denied = async || bank.get_session().get_round().await.is_err();
    wait_until("the bank is denied", is_denied).await;
    repeat_submission("");

    train_model(&shell.directory, 2.0);
    let output = shell.expect_exit(SUBMIT, 3, "revoked bank");
    assert_contains(&output, "\"revoked_bank\"");
    let error = bank.await_next_round().await.unwrap_err().to_string();
    assert_contains(&error, "refused: revoked bank");
}

/// The files of the first call appear only during the wait of the second, as those of a concurrent call would.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_call_that_misses_the_round_returns_the_receipt_of_a_concurrent_call() {
    let cluster = start_cluster(12).await;
    let shell = cluster.get_bank_shell(1);
    let first = publish_round(&cluster, &shell).await;
    shell.run_script("mv state saved-state; touch errors");
    let script = format!("PROOFGATE_LOG=info exec {SUBMIT} >output 2>errors");
    let mut second = shell.build_command(&script).spawn().unwrap();
    let is_waiting = async || {
        shell
            .read_text("errors")
            .contains("waiting for an open round")
    };
    wait_until("the second call waits", is_waiting).await;
    shell.run_script("cp -a saved-state/. state");
    cluster.open_round().await;
    let status = second.wait().unwrap();
    assert!(status.success(), "{}", shell.read_text("errors"));
    let output: Value = serde_json::from_str(&shell.read_text("output")).unwrap();
    assert_eq!(output["submission"], first["submission"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_update_of_release_0_1_is_not_sent_again_after_a_rollback() {
    let cluster = start_cluster(12).await;
    let shell = cluster.get_bank_shell(1);
    for _ in 0..2 {
        publish_round(&cluster, &shell).await;
    }
    shell.run_script("rm -r state/*/updates");
    cluster.run_operator("rollback 1");
    cluster.open_round().await;
    shell.expect_error(SUBMIT, "already sent in round 2");
    train_model(&shell.directory, 2.0);
    shell.run_script(SUBMIT);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_commands_of_a_bank_read_its_configuration_file_by_default() {
    let cluster = start_cluster(12).await;
    let shell = Shell::new(cluster.get_bank_shell(1).directory);
    let config = "consortium = '../../consortium.toml'\nstate_directory = 'other-state'";
    shell.write_file("bank.toml", config);
    publish_round(&cluster, &shell).await;
    shell.run_script(
        "proofgate receipt verify other-state/*/receipts/round-1.json
        proofgate audit fetch --output round.audit
        proofgate status
        proofgate consortium update",
    );

    // An operator's default identity takes precedence in the commands that both roles run.
    let shell = Shell::new(&cluster.operator_shell.directory);
    shell.run_script("cp ../consortium.toml .");
    shell.write_file("bank.toml", "identity_directory = '../banks/1/identity'");
    shell.run_script("proofgate status --round 1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_acceptance_is_reported_although_the_receipt_cannot_be_copied() {
    let cluster = start_cluster(12).await;
    let shell = cluster.get_bank_shell(1);
    cluster.open_round().await;
    shell.run_script(&format!("mkdir receipt.json; {GET_MODEL}"));
    train_model(&shell.directory, 1.0);
    let output = shell.expect_exit(SUBMIT, 1, "the update is accepted");
    let output: Value = serde_json::from_str(&output).unwrap();
    assert_eq!(output["outcome"], "accepted");
    shell.run_script(&format!(
        "proofgate receipt verify {}",
        output["receipt_path"]
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_output_file_keeps_its_symbolic_links_and_its_mode() {
    let cluster = start_cluster(12).await;
    let shell = cluster.get_bank_shell(1);
    cluster.open_round().await;
    shell.run_script(GET_MODEL);
    shell.run_script("echo old >served; chmod 600 served; ln -s served current");
    shell.run_script("proofgate model get --output current; cmp served model.safetensors");
    assert_eq!(shell.run_script("stat -c %a served").trim(), "600");
    shell.run_script("ln -s /proc/self/fd/1 stdout; ln -s missing dangling");
    shell.run_script("proofgate model get --output stdout >copy; cmp copy model.safetensors");
    shell.expect_error("proofgate model get --output stdout", "not a regular file");
    shell.run_script("proofgate model get --output dangling; cmp missing model.safetensors");
    shell.run_script(
        "exec 3>open
        proofgate model get --output open; cmp /dev/fd/3 model.safetensors
        : >open; rm open
        proofgate model get --output /dev/fd/3; cmp /dev/fd/3 model.safetensors",
    );
    shell.expect_error(
        "exec 3>open; echo old >&3; proofgate model get --output open",
        "has it open for writing",
    );
    assert_eq!(shell.run_script("cat open").trim(), "old");
    shell.expect_error(
        "ln -s cycle cycle; proofgate model get --output cycle",
        "symbolic links",
    );
}
