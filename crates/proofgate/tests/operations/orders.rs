//! An order takes effect once, and its answer and its record are true.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use proofgate_client::{Error, ReplacementProgress};
use proofgate_core::{RoundSettings, state::Operation};
use proofgate_model::{Model, OptimizerKind, OptimizerState};

use crate::support::{
    assert_contains,
    cluster::{TestCluster, create_long_settings, create_settings},
    parse_principal,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn simultaneous_rollbacks_leave_no_order_pending() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    cluster.run_round(&cluster.open_banks()[..1]).await;
    cluster.configure_rounds(&create_long_settings());
    cluster.run_operator("resume");
    let operators = [(); 3].map(|()| cluster.open_operator().unwrap());
    for _ in 0..5 {
        let rollbacks = operators.iter().map(|operator| operator.roll_back(1, None));
        let mut rounds = Vec::new();
        for progress in futures::future::join_all(rollbacks).await {
            let Ok(ReplacementProgress::Certified(round)) = progress else {
                panic!("{progress:?}");
            };
            rounds.push(round);
        }
        let chain = cluster.operator.get_ordered_state().await.unwrap().chain;
        let session = cluster.operator.get_session();
        let certificates = session.list_certificates(1, *rounds.iter().max().unwrap());
        let certificates = certificates.await.unwrap();
        let pending =
            proofgate_core::state::find_due_replacement(chain.get_orders(), &certificates);
        assert_eq!(pending, None);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_model_is_uploaded_once_and_only_if_the_cluster_lacks_it() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let number = cluster.open_round().await;
    cluster.run_operator(&format!("abort {number} --reason test"));
    let (operator, session) = (&cluster.operator, cluster.operator.get_session());
    session.await_certificate(number, None, None).await.unwrap();
    let model = Model::from_flat(&vec![1.0; 500_000]).unwrap();
    let count_sent_models =
        || session.get_client().get_byte_counts().0 / model.as_bytes().len() as u64;
    let loaded = operator
        .replace_model(&model, &OptimizerState::default())
        .await;
    assert_eq!(
        (loaded.unwrap(), count_sent_models()),
        (ReplacementProgress::Certified(2), 1)
    );
    let restored = operator.roll_back(2, None).await;
    assert_eq!(
        (restored.unwrap(), count_sent_models()),
        (ReplacementProgress::Certified(3), 1)
    );
}

/// The first coordinators deny having applied the order, so the command sends it again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_applied_order_is_not_derived_again() {
    let (cluster, failpoints) = (
        TestCluster::create(0, 0, create_settings()),
        tempfile::tempdir().unwrap(),
    );
    let directories = ["coordinator-1", "coordinator-2", "coordinator-3"].map(|node| {
        let directory = failpoints.path().join(node);
        std::fs::create_dir(&directory).unwrap();
        cluster.set_environment(
            parse_principal(node),
            "PROOFGATE_FAILPOINTS",
            directory.to_str(),
        );
        directory
    });
    let cluster = cluster.start_nodes().await;
    for directory in directories {
        std::fs::write(directory.join("find_order"), "fail once").unwrap();
    }
    let call_count = AtomicU32::new(0);
    let change =
        cluster
            .operator
            .change_settings(|settings| match call_count.fetch_add(1, SeqCst) {
                0 => Ok(RoundSettings {
                    retained_rounds: 7,
                    ..settings
                }),
                _ => Err(Error::OperationRefused("the key no longer exists".into())),
            });
    let [old, new] = change.await.unwrap();
    assert_eq!([old.retained_rounds, new.retained_rounds], [12, 7]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_has_the_orders_that_are_refused_before_they_are_logged() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    // Release 0.2 signs settings without the keys that it does not know.
    let unversioned = Operation::Configure(RoundSettings::create_initial());
    let error = cluster.operator.operate(unversioned).await.unwrap_err();
    assert_contains(&error.to_string(), "upgrade proofgate");
    cluster.kill_node(parse_principal("coordinator-3"));
    let is_down = |status: &proofgate_proto::status::ClusterStatus| {
        status.nodes.iter().any(|node| !node.is_up)
    };
    cluster
        .wait_for_status("coordinator-3 is down", is_down)
        .await;
    let shell = &cluster.operator_shell;
    shell.expect_error("proofgate operator revoke coordinator-2", "was refused");
    let log = cluster.run_operator("log");
    assert_contains(&log, "revoke coordinator-2 (refused: ");
    assert_contains(&log, "(refused: the settings have no training.version");
    shell.run_script(
        "proofgate operator export --output export
        proofgate audit verify-export export --consortium ../consortium.toml",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_order_of_settings_keeps_the_optimizer_under_version_1_and_prints_any_other() {
    let cluster = TestCluster::create(0, 0, create_settings());
    for node in cluster.list_nodes(proofgate_core::Role::Coordinator) {
        cluster.start_node(node).unwrap();
    }
    let shell = &cluster.operator_shell;
    shell.write_file("latest.toml", "retained_rounds = 3");
    assert_contains(
        &cluster.run_operator("configure latest.toml --dry-run"),
        r#"training.optimizer: "fedavg" -> "fedavgm""#,
    );
    shell.write_file("first.toml", "training.version = 1");
    cluster.run_operator("configure first.toml");
    let settings = cluster
        .operator
        .get_administration()
        .await
        .unwrap()
        .settings;
    assert_eq!(settings.training.optimizer, OptimizerKind::FedAvg);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_orders_of_one_key_have_a_quota() {
    const ORDER_BYTES: usize = 500_000;
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let operator = &cluster.operator;
    let mut last_error = String::new();
    for _ in 0..12 {
        let (description, cause) = ("x".repeat(ORDER_BYTES), "test".into());
        let result = operator
            .operate(Operation::RecordRefusal { description, cause })
            .await;
        last_error = result.unwrap_err().to_string();
    }
    let records = operator.get_administration().await.unwrap().operations;
    let byte_count: usize = records.iter().map(|it| it.description.len()).sum();
    assert!(byte_count < (4 << 20) + 2 * ORDER_BYTES, "{byte_count}");
    assert_contains(&last_error, "omits this refusal");
    operator.operate(Operation::Pause).await.unwrap();
}
