//! Whether a bank was in a round, and if not, why.

use proofgate_client::{Error, SendOptions};
use proofgate_core::{Refusal, Role, RoundSettings};
use serde_json::{Value, json};

use crate::support::{
    DIMENSION, STEP, assert_contains,
    cluster::{TestCluster, create_settings, submit_update},
    fetch_json, wait_until,
};

/// Runs round 1, in which banks 1 and 2 take part, bank 3 sends no body, bank 4 is late and bank 5
/// sends nothing.
pub async fn run_mixed_round(cluster: &TestCluster) {
    let banks = cluster.open_banks();
    cluster.open_held_round().await;
    let prepare = async |index: usize| {
        let round = banks[index].await_round(1).await.unwrap();
        let prepared = banks[index].prepare(&round, vec![STEP; DIMENSION]).await;
        prepared.unwrap()
    };
    let send_header = async {
        let submission = prepare(2).await.load_submission().await.unwrap();
        let session = banks[2].get_session();
        let sent = session.send_header(&submission, SendOptions::default());
        sent.await.unwrap();
    };
    let (first, second, (), late) = tokio::join!(
        submit_update(&banks[0]),
        submit_update(&banks[1]),
        send_header,
        prepare(3)
    );
    cluster.end_round(&banks[0], &first.unwrap()).await;
    banks[1].await_round_end(&second.unwrap()).await.unwrap();
    let error = banks[3].send(&late).await.unwrap_err();
    assert!(matches!(error, Error::Refused(Refusal::Late { round: 1 })));
}

fn get_unix_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap()
        .as_millis() as u64
}

fn list_outcomes(detail: &Value) -> Value {
    let groups = detail["groups"].as_array().into_iter().flatten();
    groups
        .map(|group| json!([group["outcome"], group["banks"]]))
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outcomes_and_times_outlast_retention_restarts_and_a_lost_disk() {
    let cluster = TestCluster::start_minimal(RoundSettings {
        retained_rounds: 1,
        ..create_settings()
    })
    .await;
    let start_ms = get_unix_ms();
    run_mixed_round(&cluster).await;
    for round in [2, 3] {
        cluster.open_held_round().await;
        let bank = &cluster.open_banks()[0];
        let announced = bank.await_round(round).await.unwrap();
        // A bank refuses to repeat the update of an aborted round.
        let update = vec![round as f32 * STEP; DIMENSION];
        bank.submit(&announced, update).await.unwrap();
        cluster.run_operator(&format!("abort {round} --reason test"));
        bank.await_round_result(&announced).await.unwrap();
    }

    let expected = json!([
        ["absent", [[5, 5]]],
        ["body_missing", [[3, 3]]],
        ["included", [[1, 2]]],
        ["late", [[4, 4]]]
    ]);
    let coordinators = cluster.list_nodes(Role::Coordinator);
    let fetch_round = |node| fetch_json(cluster.get_monitor_address(node), "/round.json?round=1");
    let check_records = async |latest_end: u64| {
        for &node in &coordinators {
            wait_until(&format!("{node} has the whole record"), async || {
                let detail = fetch_round(node);
                list_outcomes(&detail) == expected
                    && detail["status"]["times"]["closing_ms"].is_u64()
            })
            .await;
            let status = &fetch_round(node)["status"];
            assert_eq!(status["refusals"], json!({"body_missing": 1, "late": 1}));
            let [closed, ended, closing] = ["closed_unix_ms", "ended_unix_ms", "closing_ms"]
                .map(|name| status["times"][name].as_u64().unwrap());
            // The round lasts 5 s, which are no part of the time to close.
            assert!(start_ms + 4_000 < closed && closed <= ended, "{status}");
            assert!(closing < ended - start_ms - 4_000, "{status}");
            assert!(ended <= latest_end, "{status}");
        }
    };
    check_records(u64::MAX).await;
    let get_directory_path = |node| {
        let config = cluster.get_directory().get_node(node).load_config();
        config.unwrap().data_directory.join("history")
    };
    for &node in &coordinators {
        // Records are saved in order of rounds.
        wait_until("round 3 is saved", async || {
            get_directory_path(node).join("3").exists()
        })
        .await;
    }

    cluster.kill_nodes();
    let restart_ms = get_unix_ms();
    cluster.wipe_node(coordinators[2]).unwrap();
    for &node in &coordinators {
        cluster.start_node(node).unwrap();
    }
    // The replay of the log must not give the round new times.
    check_records(restart_ms).await;

    let shell = &cluster.operator_shell;
    for (arguments, expected) in [
        (
            "--bank 1 --round 1",
            "included: the update is in the round's model",
        ),
        (
            "--bank bank-3 --round 1",
            "body_missing: no valid upload completed",
        ),
        (
            "--bank 4 --round 1",
            "late: the header arrived after the deadline",
        ),
        ("--bank 5 --round 1", "absent: no submission"),
        ("--bank 38 --round 1", "not_enrolled"),
        ("--bank 1 --round 2", "void: the update was accepted"),
        ("--bank 1", "bank 1 in round 3 (20"),
        ("--round 1", "ms for the upload of bank 3, which is silent"),
        ("--round 1", "in the round's model\n         banks 1-2\n"),
    ] {
        let script = format!("proofgate status {arguments}");
        assert_contains(&shell.run_script(&script), expected);
    }
    shell.expect_error("proofgate status --round 4", "no record of round 4");
    (cluster.get_bank_shell(1)).expect_error("proofgate status --bank 3", "operator");
}
