//! Running statistics, the adaptive bound and metrics, under the default training settings.

use proofgate_core::{RoundSettings, state::Phase};
use proofgate_model::{Dtype, Model, TensorView, TrainingSettings};
use proofgate_proto::status::ClusterStatus;

use crate::support::{
    assert_contains,
    cluster::{TestCluster, create_settings},
    fetch_path, parse_principal, read_model, wait_until,
};

/// Returns a model with one weight and one channel of running statistics.
pub fn create_model(values: [f32; 3]) -> Model {
    let bytes = values.map(f32::to_le_bytes);
    let names = ["weight", "norm.running_mean", "norm.running_var"];
    let tensors =
        [0, 1, 2].map(|index| TensorView::new(names[index], Dtype::F32, vec![1], &bytes[index]));
    Model::from_tensors(&tensors, &[]).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn default_rounds_average_statistics_adapt_the_bound_and_certify_metrics() {
    let settings = RoundSettings {
        duration: std::time::Duration::from_secs(10),
        training: TrainingSettings {
            max_l2_bound: Some(100.0),
            ..TrainingSettings::default()
        },
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let operator = &cluster.operator_shell;
    operator.write_file(
        "model.safetensors",
        create_model([0.0, 0.0, 1.0]).as_bytes(),
    );
    cluster.run_operator("load-model model.safetensors");
    operator.write_file("metrics.toml", "[training.metrics]\nauc = [0, 1]");
    cluster.run_operator("configure metrics.toml");
    let printed = cluster.run_operator("settings");
    assert_contains(
        &printed,
        "# Bounds in force: L2 norm 8, each coordinate 1\n",
    );
    assert_contains(&printed, "max_l2_bound = 100");

    let shells = [1, 2].map(|id| cluster.get_bank_shell(id));
    let submit = "proofgate submit trained.safetensors --base base.safetensors";
    let mut weight = 0.0;
    for (round, expected_step, expected_report) in [
        (
            1,
            1.0,
            "2 of 2 clipped (100%) at L2 norm 8, median 9.5; the model before the round: auc 0.7 (2 reported)",
        ),
        (
            2,
            9.0,
            "0 of 2 clipped (0%) at L2 norm 14.25, median 9.5; the model before the round: auc 0.7 (2 reported)",
        ),
    ] {
        cluster.open_held_round().await;
        for (shell, [mean, variance]) in shells.iter().zip([[1e5, 1e10], [3e5, 3e10]]) {
            shell.run_script("proofgate model get --output base.safetensors");
            shell.write_file(
                "trained.safetensors",
                create_model([weight + 9.0, mean, variance]).as_bytes(),
            );
        }
        shells[0].expect_error(
            &format!("{submit} --metric loss=1"),
            r#"metric "loss" is not declared"#,
        );
        for (shell, auc) in shells.iter().zip([0.6, 0.8]) {
            let output = shell.run_script(&format!("{submit} --metric auc={auc} 2>&1"));
            assert_eq!(
                output.contains("exceeds the round's bounds"),
                round == 1,
                "{output}"
            );
        }
        cluster.release_clock();
        cluster
            .wait_for_status("the round has a report", |status| {
                status.rounds[0].phase == Phase::Published && status.rounds[0].report.is_some()
            })
            .await;
        shells[0].run_script(&format!(
            "proofgate model get --round {round} --output next.safetensors"
        ));
        for text in [
            operator.run_script("proofgate status"),
            cluster.run_operator("settings"),
            shells[0].run_script("proofgate status"),
        ] {
            assert_contains(&text, expected_report);
        }
        let next_weight = read_model(&shells[0].directory.join("next.safetensors")).to_flat()[0];
        assert!(
            (next_weight - weight - expected_step).abs() < 1e-3,
            "{next_weight}"
        );
        weight = next_weight;
    }
    let monitor_address = cluster.get_monitor_address(parse_principal("coordinator-1"));
    let expected = [
        "proofgate_clipped_ratio 0.0\n",
        "proofgate_median_l2_norm 9.5\n",
        "proofgate_metric_mean{name=\"auc\"} 0.",
    ];
    wait_until("the monitor shows the second report", async || {
        let text = fetch_path(monitor_address, "/metrics");
        expected.iter().all(|line| text.contains(line))
    })
    .await;
    let moments = read_model(&shells[0].directory.join("next.safetensors")).get_statistics()[0];
    assert!(
        (moments.mean / 2e5 - 1.0).abs() < 0.01 && (moments.variance / 2e10 - 1.0).abs() < 0.01,
        "{moments:?}"
    );
    shells[0].run_script("proofgate audit fetch --round 2 --output bundle");
    let consortium = cluster.get_directory().get_consortium_path();
    let audit = shells[0].read_json(&format!(
        "proofgate audit verify bundle --json --consortium {}",
        consortium.display()
    ));
    assert_eq!(
        audit["result"]["published"]["report"]["metrics"][0]["reporter_count"],
        2
    );
}

/// Starts a cluster whose bank reports the model's one weight as its `quality`, and runs a round for each of `weights`.
async fn train_qualities(settings: &str, weights: &[f32]) -> TestCluster {
    let cluster = TestCluster::start_minimal(RoundSettings {
        training: TrainingSettings::default(),
        ..create_settings()
    })
    .await;
    let (operator, bank) = (&cluster.operator_shell, cluster.get_bank_shell(1));
    let mut quality = 0.5;
    operator.write_file(
        "model.safetensors",
        Model::from_flat(&[quality]).unwrap().as_bytes(),
    );
    cluster.run_operator("load-model model.safetensors");
    operator.write_file(
        "metrics.toml",
        format!("[training]\noptimizer = 'fedavg'\nmetrics.quality = [0, 1]\n{settings}"),
    );
    cluster.run_operator("configure metrics.toml");
    for &weight in weights {
        cluster.open_held_round().await;
        bank.run_script("proofgate model get --output base.safetensors");
        bank.write_file(
            "trained.safetensors",
            Model::from_flat(&[weight]).unwrap().as_bytes(),
        );
        bank.run_script(&format!(
            "proofgate submit trained.safetensors --base base.safetensors --metric quality={quality}"
        ));
        cluster.release_clock();
        let is_published = |status: &ClusterStatus| status.rounds[0].report.is_some();
        cluster
            .wait_for_status("the round has a report", is_published)
            .await;
        quality = weight;
    }
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_checkpoint_is_listed_with_the_metrics_of_its_own_model() {
    let cluster = train_qualities("", &[0.9, 0.2, 0.1]).await;
    let listed = cluster.run_operator("checkpoints");
    let evaluations = (listed.lines().skip(1))
        .map(|line| (&line[..7], line.split_once("evaluated in ").map(|it| it.1)));
    assert_eq!(
        Vec::from_iter(evaluations),
        [
            ("round 3", None),
            ("round 2", Some("round 3: quality 0.2 (1 reported)")),
            ("round 1", Some("round 2: quality 0.9 (1 reported)")),
        ]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn worsened_metric_raises_an_alarm_until_the_model_is_rolled_back() {
    let cluster = train_qualities("alarm_on_fall.quality = 0.5", &[0.9, 0.6, 0.3, 0.3]).await;
    let find_message = |status: &ClusterStatus| {
        let alarm = status.alarms.iter().find(|it| it.kind == "metric_worsened");
        alarm.map(|alarm| alarm.message.clone())
    };
    let expected =
        "quality is 0.3000 for the model of round 3, and was 0.9000 for the model of round 1";
    let has_alarm = |status: &ClusterStatus| find_message(status).as_deref() == Some(expected);
    cluster
        .wait_for_status("the alarm is raised", has_alarm)
        .await;
    cluster.operator_shell.expect_error(
        "proofgate operator configure --unset training.metrics.quality",
        r#"alarm_on_fall names "quality", which is not in metrics"#,
    );
    cluster.run_operator("rollback 1");
    let has_ended = |status: &ClusterStatus| find_message(status).is_none();
    cluster
        .wait_for_status("the alarm has ended", has_ended)
        .await;
    let unset = "configure --unset training.alarm_on_fall --unset training.alarm_on_rise";
    assert_contains(&cluster.run_operator(unset), "quality: 0.5 -> unset");
    assert_contains(&cluster.run_operator(unset), "no setting changes");
    (cluster.operator_shell).expect_error(
        "proofgate operator configure --unset training.alarm_on_fal",
        "names no setting",
    );
}
