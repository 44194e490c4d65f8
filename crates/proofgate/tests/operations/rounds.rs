//! The operator's control of rounds, and a bank's submissions through the command line.

use std::time::Duration;

use proofgate_core::{BankId, RoundSettings, state::Phase};
use proofgate_model::{OptimizerKind, TrainingSettings};
use serde_json::json;

use crate::support::{
    DIMENSION, STEP, assert_contains,
    cluster::{TestCluster, create_long_settings, create_settings},
    read_model, train_model, wait_until, write_model,
};

const GET_MODEL: &str = "proofgate model get --output model.safetensors";
const SUBMIT: &str = "proofgate submit trained.safetensors --base model.safetensors";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn abort_pause_and_resume_take_effect_and_are_logged() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.run_operator("resume");
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![7i16; DIMENSION]).await.unwrap();
    cluster.run_operator("pause");
    assert_eq!(
        cluster.operator_shell.read_json("proofgate status --json")["rounds"][0]["phase"],
        "open"
    );

    cluster.operator_shell.expect_error(
        "proofgate operator abort 2 --reason early",
        "round 2 is not in progress",
    );
    cluster.run_operator("abort 1 --reason 'bad\ndata'");
    let ended = bank.await_round_end(&round).await.unwrap();
    assert_eq!(
        ended.get_abort_reason().unwrap().to_string(),
        r#"operator-1 aborted the round: "bad\ndata""#
    );
    assert_eq!(ended.model.to_flat(), [0.0; DIMENSION]);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_contains(
        &cluster.get_bank_shell(1).run_script("proofgate status"),
        "no round is in progress; 1 have ended",
    );

    cluster.configure_rounds(&create_settings());
    let ended = cluster.run_round(&[bank]).await;
    assert_eq!(
        (ended.certificate.statement.round, ended.model.to_flat()),
        (2, vec![STEP; DIMENSION])
    );
    let is_idle = |status: &proofgate_proto::status::ClusterStatus| {
        status.is_paused && status.rounds[0].phase == Phase::Published
    };
    cluster
        .wait_for_status("the round limit has paused the cluster", is_idle)
        .await;

    let log = cluster.run_operator("log");
    let actions: Vec<_> = log
        .lines()
        .map(|line| line.split_once(" operator-1 ").unwrap().1)
        .skip(3)
        .collect();
    let expected = [
        "resume",
        "pause",
        r#"abort round 2: "early" (refused: round 2 is not in progress)"#,
        r#"abort round 1: "bad\ndata""#,
    ];
    assert_eq!(actions[..4], expected);
    assert_contains(&log, r#"optimizer = "fedavg""#);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn training_controls_apply_from_the_next_round() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (banks, shell) = (cluster.open_banks(), cluster.get_bank_shell(1));
    let read_plan =
        || shell.read_json("proofgate status --json")["current"]["announcement"]["plan"].take();
    let changed = RoundSettings {
        training: TrainingSettings {
            optimizer: OptimizerKind::FedAvgM,
            learning_rate: Some(0.5),
            scale: Some(0.25),
            coordinate_bound: Some(2.0),
            l2_bound: Some(25.0),
            ..TrainingSettings::default()
        },
        ..create_settings()
    };
    cluster.open_held_round().await;
    cluster.configure_rounds(&changed);
    assert_eq!(read_plan()["coordinate_bound"], 100);
    let ended = cluster.finish_round(&banks[..1]).await;
    assert_eq!(ended.model.to_flat(), [STEP; DIMENSION]);

    cluster.open_held_round().await;
    let plan = read_plan();
    assert_eq!(
        [
            &plan["coordinate_bound"],
            &plan["squared_norm_bound"],
            &plan["scale"]
        ],
        [&json!(8), &json!(10_000), &json!(0.25)]
    );
    let ended = cluster.finish_round(&banks[3..4]).await;
    assert_eq!(ended.model.to_flat(), [STEP + 0.5 * 4.0 * 0.25; DIMENSION]);

    cluster
        .operator_shell
        .write_file("invalid.toml", "[training]\nbits = 17");
    cluster
        .operator_shell
        .expect_error("proofgate operator configure invalid.toml", "bits");
    assert_eq!(
        toml::from_str::<RoundSettings>(&cluster.run_operator("settings")).unwrap(),
        changed
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submit_reports_clipping_repetition_and_an_abort() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let shell = cluster.get_bank_shell(1);
    shell.run_script(GET_MODEL);
    write_model(&shell.directory.join("trained.safetensors"), &[0.0; 3]);
    shell.expect_error(SUBMIT, "weights");

    train_model(&shell.directory, 125.0);
    let first = shell.read_json(&format!("{SUBMIT} --json"));
    assert_eq!(
        (&first["outcome"], &first["round"], &first["is_resumed"]),
        (&json!("accepted"), &json!(1), &json!(false))
    );
    assert_eq!(
        first["clipping"]["original_l2_norm"],
        2_000.0 * f64::from(STEP)
    );
    train_model(&shell.directory, -125.0);
    let script = format!("{SUBMIT} --json");
    let conflict = shell.expect_exit(&script, 1, "trained.safetensors was not used");
    let conflict: serde_json::Value = serde_json::from_str(&conflict).unwrap();
    assert_eq!(conflict["outcome"], "already_submitted");
    for key in ["submission", "receipt_path"] {
        assert_eq!(conflict[key], first[key]);
    }
    train_model(&shell.directory, 125.0);
    let second = shell.run_script(SUBMIT);
    for expected in [
        first["submission"].as_str().unwrap(),
        "clipped: the L2 norm",
        "had already submitted these weights",
    ] {
        assert_contains(&second, expected);
    }

    let (waiting_shell, receipt_path) = (shell.clone(), shell.directory.join("receipt.json"));
    let waiting = std::thread::spawn(move || {
        waiting_shell.expect_error(
            &format!("{SUBMIT} --wait --receipt receipt.json"),
            "round 1 was aborted, which voids its receipts",
        )
    });
    wait_until("the receipt is written", async || receipt_path.exists()).await;
    cluster.run_operator("abort 1 --reason test");
    waiting.join().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submit_refuses_weights_that_were_trained_from_an_older_model() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    cluster.run_round(&cluster.open_banks()).await;
    cluster.configure_rounds(&create_long_settings());
    cluster.open_round().await;
    let shell = cluster.get_bank_shell(1);
    shell.run_script(&format!("{GET_MODEL} --round 0"));
    train_model(&shell.directory, 1.0);
    shell.expect_error(SUBMIT, "run `proofgate model get` and train again");
    cluster.operator_shell.expect_error(
        "proofgate operator load-model ../model.safetensors",
        "only before round 1",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retention_deletes_old_models_and_keeps_every_certificate() {
    let cluster = TestCluster::start_minimal(RoundSettings {
        retained_rounds: 1,
        ..create_settings()
    })
    .await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    let first_hash = cluster
        .run_round(&banks)
        .await
        .certificate
        .statement
        .state
        .model
        .hash;
    let find_first_model = || shell.run_script(&format!("find ../nodes -name '*{first_hash}*'"));
    assert_ne!(find_first_model(), "");
    cluster.run_operator("export --output export");
    // Round 2 needs that model as its base until round 3 ends; the deletion follows a round later.
    for _ in 0..3 {
        cluster.run_round(&banks).await;
    }

    wait_until("the model of round 1 is deleted", async || {
        find_first_model().is_empty()
    })
    .await;
    shell.expect_exit(
        "proofgate audit fetch --round 3 --output round.audit",
        3,
        "retained from round 4 on",
    );
    assert_contains(
        &banks[0]
            .get_session()
            .get_outcomes(3)
            .await
            .unwrap_err()
            .to_string(),
        "expired",
    );
    assert_eq!(
        banks[0].get_session().get_outcomes(4).await.unwrap().len(),
        1
    );
    shell.run_script("proofgate audit fetch --round 4 --output round.audit");

    shell.expect_exit(
        "proofgate operator export --output export",
        1,
        "the audit bundles of rounds 2 to 3 for good",
    );
    assert_eq!(
        shell.read_json("cat export/certificates.json")["certificates"]
            .as_array()
            .unwrap()
            .len(),
        4
    );
    for round in [1, 4] {
        let model = read_model(
            &shell
                .directory
                .join(format!("export/models/{round}.safetensors")),
        );
        assert_eq!(model.to_flat(), [round as f32 * 3.0 * STEP; DIMENSION]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_changes_of_settings_keep_both_keys() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    (cluster.operator_shell).write_file("other.toml", "retained_rounds = 77");
    let other_command = std::sync::Once::new();
    let change = cluster.operator.change_settings(|mut settings| {
        other_command.call_once(|| _ = cluster.run_operator("configure other.toml"));
        settings.min_participants = Some(2);
        Ok(settings)
    });
    change.await.unwrap();
    let settings = cluster
        .operator
        .get_administration()
        .await
        .unwrap()
        .settings;
    assert_eq!(
        (settings.retained_rounds, settings.min_participants),
        (77, Some(2))
    );
}
