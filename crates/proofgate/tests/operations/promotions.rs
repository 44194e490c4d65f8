//! Promoted models, and their readers.

use std::{process::Stdio, time::Duration};

use proofgate_core::{
    Digest, Role, RoundSettings,
    state::{Operation, Promotion},
};
use proofgate_sim::workload::Topology;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::{
    approvals::{approve, create_operator, format_addition, propose, start_shared_cluster},
    export::restore_export,
    membership::replace_coordinator,
    support::{
        assert_contains,
        cluster::{TestCluster, create_settings},
        parse_principal, wait_until,
    },
    tasks::{CREATE_WIRE, write_task_files},
};

const GET: &str = "proofgate model get --tag production --output model";
const VERIFY: &str = "proofgate model verify model --tag production";

/// Returns settings under which a model is deleted after three further rounds.
pub fn create_brief_settings() -> RoundSettings {
    RoundSettings {
        duration: Duration::from_millis(1_200),
        retained_rounds: 1,
        ..create_settings()
    }
}

/// Runs a round, and returns the hash of its model.
pub async fn train_model(cluster: &TestCluster) -> String {
    let ended = cluster.run_round(&cluster.open_banks()[..2]).await;
    ended.certificate.statement.state.model.hash.to_string()
}

/// Runs rounds until no coordinator has a file of the model with `hash`.
pub async fn expire_model(cluster: &TestCluster, hash: &str) {
    let has_file = |node| {
        let config = cluster.get_directory().get_node(node).load_config();
        (config.unwrap().data_directory.join("blobs").join(hash)).exists()
    };
    wait_until("the model is deleted", async || {
        train_model(cluster).await;
        !(cluster.list_nodes(Role::Coordinator).into_iter()).any(has_file)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reader_waits_for_a_promotion_that_is_approved_after_its_round_has_expired() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    let reader = create_operator(&cluster, 9);
    let settings = toml::to_string(&create_brief_settings()).unwrap();
    first.write_file("settings.toml", settings);
    for command in [
        "configure settings.toml",
        &format_addition(&reader, "--role reader"),
    ] {
        approve(&second, &propose(&first, command));
    }
    reader.expect_error(GET, "no model is promoted to the tag \"production\"");
    let wait_for_promotion = || {
        let mut command = reader.build_command(&format!("exec {GET} --wait"));
        let mut command = tokio::process::Command::from({
            command.stdout(Stdio::piped());
            command
        });
        let child = command.kill_on_drop(true).spawn().unwrap();
        async { String::from_utf8(child.wait_with_output().await.unwrap().stdout).unwrap() }
    };

    let (waiting, hash) = (wait_for_promotion(), train_model(&cluster).await);
    let promote = "promote 1 --tag production";
    first.expect_error(&format!("proofgate operator {promote}"), "2 sites");
    let id = propose(&first, promote);
    let unpromoted_hash = train_model(&cluster).await;
    expire_model(&cluster, &unpromoted_hash).await;
    approve(&second, &id);
    let expected = format!(
        "promotion 1 to production: model {hash} of round 1, approved by operator-1, operator-2"
    );
    assert_contains(&waiting.await, &expected);
    assert_contains(
        &first.run_script("proofgate operator promotions"),
        &expected,
    );
    let id = propose(&first, "promote 2 --tag production");
    let expected = "the cluster does not keep model";
    second.expect_error(&format!("proofgate operator approve --yes {id}"), expected);

    // A hacked admin names another model than its round has certified.
    let mut promotion = (cluster.operator.create_promotion(1, "production").await).unwrap();
    let proposals = cluster.operator.list_proposals().await.unwrap();
    promotion.round = 2;
    for (source_cluster, expected) in [
        (
            promotion.source_cluster,
            "not the one that round 2 has certified",
        ),
        (Digest::default(), "only a restore"),
    ] {
        let operation = Operation::Promote(Promotion {
            source_cluster,
            ..promotion.clone()
        });
        let proposal = (cluster
            .operator
            .create_proposal(&proposals, vec![operation]))
        .unwrap();
        cluster.operator.publish_proposal(&proposal).await.unwrap();
        let id = proposal.compute_id();
        second.expect_error(&format!("proofgate operator approve --yes {id}"), expected);
        let listed = cluster.operator.list_proposals().await.unwrap();
        assert_eq!(listed.by_id[&id].approvals.signatures.len(), 1);
    }

    // One coordinator signs the first promotion as the latest.
    let (waiting, liar) = (wait_for_promotion(), parse_principal("coordinator-2"));
    let failpoints = cluster.get_directory().get_node(liar).path;
    std::fs::write(failpoints.join("stale_promotion"), "fail").unwrap();
    cluster.set_environment(liar, "PROOFGATE_FAILPOINTS", failpoints.to_str());
    cluster.restart_node(liar).unwrap();
    let round = cluster.operator.get_session().get_ended_round();
    let id = propose(&first, &format!("promote {round} --tag production"));
    approve(&second, &id);
    assert_contains(&waiting.await, "promotion 2 to production");
    wait_until("the liar has answered", async || {
        assert_contains(&reader.run_script(GET), "promotion 2 to production");
        failpoints.join("stale_promotion.fired").exists()
    })
    .await;

    cluster.kill_nodes();
    assert_contains(&reader.run_script(VERIFY), "verified: promotion 2");
    for (damage, expected) in [
        ("echo >> model", "but the promoted model has"),
        ("rm model.promotion.json", "model.promotion.json"),
        (
            r#"sed -i 's/"number":2/"number":3/' model.promotion.json"#,
            "invalid signature",
        ),
    ] {
        let copy = "rm -rf copy; mkdir copy; cp model* consortium.toml copy; cd copy";
        reader.expect_error(&format!("{copy}; {damage}; {VERIFY}"), expected);
    }
    let other_tag = "proofgate model verify model --tag candidate";
    reader.expect_error(other_tag, "expected \"candidate\"");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promoted_model_outlasts_retention_every_first_disk_an_eviction_and_a_restore() {
    let topology = Topology {
        coordinators: 4,
        verifiers: 0,
        ingest_nodes: 0,
        ..Topology::default()
    };
    let cluster = TestCluster::from_topology(topology, create_brief_settings());
    let cluster = cluster.start_nodes().await;
    let (reader, shell) = (create_operator(&cluster, 9), &cluster.operator_shell);
    cluster.run_operator(&format_addition(&reader, "--role reader"));
    let hash = train_model(&cluster).await;
    cluster.run_operator("promote 1 --tag production");
    let exported_hash = train_model(&cluster).await;
    cluster.run_operator("export --output early-export");
    expire_model(&cluster, &exported_hash).await;
    let promote = "proofgate operator promote 2 --tag candidate";
    shell.expect_error(promote, "--export DIRECTORY");
    shell.run_script(&format!("{promote} --export early-export"));

    let coordinators = cluster.list_nodes(Role::Coordinator);
    for &node in &coordinators[..2] {
        cluster.wipe_node(node).unwrap();
        cluster.start_node(node).unwrap();
        let is_ready = async || (cluster.get_status(node).await).is_ok_and(|it| it.is_ready);
        wait_until(&format!("{node} is ready"), is_ready).await;
    }
    replace_coordinator(&cluster, coordinators[2]).await;
    cluster.run_operator(&format!("evict {}", coordinators[3]));
    cluster.kill_node(coordinators[3]);
    let latest_hash = train_model(&cluster).await;
    assert_contains(&reader.run_script(&format!("{GET}; {VERIFY}")), &hash);

    let verified = shell.run_script(
        "proofgate operator export --output export
        proofgate audit verify-export export --consortium ../consortium.toml",
    );
    assert_contains(&verified, &format!("verified: the promoted model {hash}"));
    cluster.kill_nodes();
    let restored = restore_export(&cluster, latest_hash.parse().unwrap()).await;
    assert_contains(&restored.run_operator("keys"), "operator-9 is reader");
    let bank = restored.get_bank_shell(1);
    let source = format!("promotion 1 to production: model {hash} of round 1 in cluster");
    assert_contains(&bank.run_script(GET), &source);
    let candidate = bank.run_script("proofgate model get --tag candidate --output model");
    assert_contains(&candidate, &exported_hash);
    let verified = restored.operator_shell.run_script(
        "proofgate operator export --output export
        proofgate audit verify-export export --consortium ../consortium.toml",
    );
    assert_contains(&verified, &format!("verified: the promoted model {hash}"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wait_for_a_promotion_of_a_task_begins_in_an_outage_with_a_corrupt_cache() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    write_task_files(&cluster.operator_shell, &create_settings());
    cluster.run_operator(CREATE_WIRE);
    cluster.run_operator("promote 0 --tag production --task wire");
    let shell = cluster.get_bank_shell(1);
    shell.run_script(&format!(
        "{GET} --task wire; rm model; echo corrupt > $(find . -name task-wire.bin)"
    ));
    let config = "consortium = '../../consortium.toml'\ntimeouts.request = '3s'";
    shell.write_file("brief.toml", config);
    cluster.kill_nodes();

    let script = format!("exec {GET} --task wire --wait --config brief.toml");
    let mut command = tokio::process::Command::from(shell.build_command(&script));
    let mut child = (command.stderr(Stdio::piped()).kill_on_drop(true).spawn()).unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let mut read_line = async || (lines.next_line().await.unwrap()).expect("the command waits");
    while !read_line().await.contains("still waiting") {}
    for node in cluster.list_nodes(Role::Coordinator) {
        cluster.start_node(node).unwrap();
    }
    assert!(child.wait().await.unwrap().success());
}
