//! An operator signs sizes, and sees their effect in the model, the status, the audit and an export.

use futures::future::try_join_all;
use proofgate_client::{Bank, EndedRound};
use proofgate_core::RoundSettings;
use proofgate_model::{OptimizerKind, TrainingSettings};
use serde_json::json;

use crate::support::{
    DIMENSION, assert_contains,
    browser::Browser,
    cluster::{TestCluster, create_settings},
    parse_principal,
};

/// With a floor of 2, banks 1 and 2 have weight 9 and the others 1.
const SIZES: &str = "\u{feff}Bank;Size\r\n1;90.000\r\n2;50.000\r\n3;700\r\n4;500\r\n5;400\r\n";
/// The L2 bound is 1, so it clips the first two to 1 / 16.
const COORDINATES: [f32; 5] = [0.9, 0.5, -0.01, -0.01, -0.01];

/// Starts a cluster whose `consortium.toml` has `class_floor = 2`.
async fn start_cluster() -> TestCluster {
    let training = TrainingSettings {
        l2_bound: Some(1.0),
        optimizer: OptimizerKind::FedAvg,
        ..TrainingSettings::default()
    };
    let cluster = TestCluster::create(
        2,
        0,
        RoundSettings {
            training,
            ..create_settings()
        },
    );
    set_class_floor(&cluster, 2);
    cluster.operator_shell.write_file("sizes.csv", SIZES);
    cluster.start_nodes().await
}

fn set_class_floor(cluster: &TestCluster, floor: u32) {
    let script =
        format!("sed -i -e '1i class_floor = {floor}' -e /^class_floor/d ../consortium.toml");
    cluster.operator_shell.run_script(&script);
}

async fn run_round(cluster: &TestCluster) -> EndedRound {
    cluster.open_held_round().await;
    let submit_value = async |(bank, value): (&Bank, f32)| {
        let round = bank.await_next_round().await?;
        bank.submit(&round, vec![value; DIMENSION])
            .await
            .map(|_| round)
    };
    let banks = cluster.open_banks();
    let rounds = try_join_all(banks.iter().zip(COORDINATES).map(submit_value));
    let rounds = rounds.await.unwrap();
    cluster.release_clock();
    let ends = (banks.iter().zip(&rounds)).map(|(bank, round)| bank.await_round_end(round));
    try_join_all(ends).await.unwrap().remove(0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sizes_weight_the_model_but_not_the_report() {
    let cluster = start_cluster().await;
    let shell = &cluster.operator_shell;
    let unweighted = run_round(&cluster).await;
    let status = shell.run_script("proofgate status");
    assert_contains(
        &status,
        "In round 1, 2 banks lost over half of the update to clipping",
    );
    assert_contains(&status, "run `proofgate operator set-sizes FILE`");

    let script = "head -n 5 sizes.csv > short.csv; proofgate operator set-sizes short.csv";
    shell.expect_error(script, "1 have none, the first of which is bank 5");
    set_class_floor(&cluster, 1);
    shell.expect_error(
        "proofgate operator set-sizes sizes.csv",
        "requires at least 2",
    );
    set_class_floor(&cluster, 2);
    let summary = "9 for 2 banks, 1 for 3 banks";
    assert_contains(&cluster.run_operator("set-sizes sizes.csv"), summary);
    assert_contains(&cluster.run_operator("roster"), "size 50000, weight 9");
    let roster = shell.read_json("proofgate operator roster --json");
    assert_eq!(
        [
            &roster["banks"]["3"]["size"],
            &roster["banks"]["3"]["weight"]
        ],
        [700, 1]
    );

    let weighted = run_round(&cluster).await;
    let step = weighted.model.to_flat()[0] - unweighted.model.to_flat()[0];
    let expected = (2.0 * 9.0 / 16.0 - 3.0 * 0.01) / 21.0;
    assert!(
        (step - expected).abs() < 1e-3,
        "{step}; expected {expected}"
    );
    assert_eq!(weighted.get_report(), unweighted.get_report());
    assert_contains(&shell.run_script("proofgate status"), summary);
    assert_contains(
        &shell.run_script("proofgate status --round 2"),
        "5 on the roster",
    );

    cluster.run_operator("export --output export");
    let options = "--consortium ../consortium.toml";
    let audit = format!("proofgate audit verify export/audits/2.audit {options}");
    assert_contains(&shell.run_script(&audit), "weight 9 to banks 1");
    assert_eq!(
        shell.read_json(&format!("{audit} --json"))["weights"],
        json!([9, 9, 1, 1, 1])
    );
    let verify_export = format!("proofgate audit verify-export export {options}");
    shell.run_script(&verify_export);
    cluster.run_operator("set-sizes export/sizes.csv");
    shell.run_script("cp export/sizes.csv previous.csv");
    set_class_floor(&cluster, 3);
    shell.expect_error(&verify_export, "class_floor of the round is 2");
    shell.expect_error(&audit, "class_floor of the round is 2");
    set_class_floor(&cluster, 2);
    let script = format!("sed -i s/700/7000/ export/sizes.csv; {verify_export}");
    shell.expect_error(&script, "sizes.csv does not follow");

    cluster.run_operator("remove-sizes");
    assert!(!cluster.run_operator("roster").contains("weight"));
    cluster.run_operator("export --output export");
    shell.run_script(&verify_export);
    set_class_floor(&cluster, 3);
    // Only a bundle with the later order shows that the floor was raised.
    shell.expect_error(&audit, "class_floor of the round is 2");
    shell.run_script(&format!(
        "proofgate audit fetch --round 2 --output later.audit; proofgate audit verify later.audit {options}"
    ));
    assert_contains(
        &shell.run_script(&verify_export),
        "earlier sizes with class_floor 2",
    );
    cluster.run_operator("set-sizes previous.csv");
    cluster.run_operator("export --output export");
    assert_contains(
        &shell.run_script(&verify_export),
        "earlier sizes with class_floor 2",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn page_shows_the_weights_and_the_advice() {
    let (cluster, mut browser) = (start_cluster().await, Browser::start().await);
    run_round(&cluster).await;
    let address = cluster.get_monitor_address(parse_principal("coordinator-1"));
    browser.open_page(format!("http://{address}/")).await;
    browser
        .wait_for_text("#weights-card", &["the same weight", "set-sizes FILE"])
        .await;
    cluster.run_operator("set-sizes sizes.csv");
    browser
        .wait_for_text("#weights-card", &["Weight 9 for 2 banks", "compensate"])
        .await;
}
