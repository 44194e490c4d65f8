//! An eviction can never complete, and its suspended members hold the only copies of the last rounds.

use std::{process::Command, time::Duration};

use proofgate_client::{ClientConfig, Operator};
use proofgate_core::{BlobRef, state::Operation};

use crate::{
    eviction::run_suspend,
    support::{Cluster, Setup, run_with_timeout, wait_until},
};

#[tokio::test]
async fn suspended_members_serve_an_export_and_the_model_and_name_their_suspension() {
    let mut setup = Setup::new(4, 0);
    setup.settings.retain_proofs = true;
    let cluster = Cluster::start(setup).await;
    cluster.run_round().await;
    let members = cluster.list_coordinators();
    let session = cluster.get_session(1);
    let certificate = session
        .get_round()
        .await
        .unwrap()
        .latest_certificate
        .unwrap();
    for &member in &members[1..] {
        cluster.wait_until_caught_up(member).await;
    }
    // The commit index is durable with the next entry.
    cluster.operate(Operation::Pause).await;
    cluster.kill_nodes(&members);
    for &member in &members[1..] {
        let output = run_suspend(&cluster, member);
        assert!(output.status.success(), "{output:?}");
    }
    cluster.start_nodes(&members[1..]);

    let model = run_with_timeout("the model", session.get_model(Some(1))).await;
    let hash = BlobRef::compute(model.unwrap().as_bytes());
    assert_eq!(hash, certificate.statement.state.model);

    let directory = cluster.nodes.get_directory();
    let config_path = directory.get_operator_config_path();
    let mut config = ClientConfig::load(&config_path).unwrap();
    config.timeouts.request = Duration::from_secs(2);
    let operator = Operator::open(&config).unwrap();
    wait_until("an error that names the suspension", async || {
        let error = operator.get_status().await.unwrap_err().to_string();
        error.contains("rejected") && error.contains("is suspended")
    })
    .await;

    let mut export = Command::new(env!("CARGO_BIN_EXE_proofgate"));
    export.args(["operator", "--config"]).arg(config_path);
    export
        .args(["export", "--output"])
        .arg(directory.get_path().join("export"));
    let output = export.args(["--timeout", "10s"]).output().unwrap();
    let [text, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(
        text.contains("up to round 1") && text.contains("1 models and 1 audit bundles"),
        "{text}{errors}"
    );
    assert!(
        errors.contains("any round after round 1") && !errors.contains("the proofs"),
        "{errors}"
    );
}
