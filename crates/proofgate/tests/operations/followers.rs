//! What the coordinators keep for the follower of an archive, and what it outlasts.

use std::{fs, time::Duration};

use proofgate_client::Bank;
use proofgate_core::{Role, RoundSettings};
use proofgate_sim::cluster::PortReservation;

use crate::{
    archive::{Follower, UPDATE},
    membership::replace_coordinator,
    support::{
        DIMENSION, TIMEOUT, assert_contains,
        cluster::{TestCluster, create_settings},
        command::Shell,
        parse_principal, wait_until, wait_until_ready, write_model,
    },
    task_faults::{complete_round, create_task},
};

const VERIFY: &str = "proofgate audit verify-archive archive --consortium ../consortium.toml";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rounds_of_a_new_task_wait_for_a_follower_while_the_disks_have_room() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let list_paths = |name: &str| {
        let nodes = cluster.list_nodes(Role::Coordinator).into_iter();
        Vec::from_iter(nodes.map(|it| {
            cluster
                .get_directory()
                .get_node(it)
                .get_data_path()
                .join(name)
        }))
    };
    let count_held_rounds = || {
        let entries = list_paths("held-rounds")
            .into_iter()
            .flat_map(fs::read_dir)
            .flatten();
        entries
            .filter(|it| it.as_ref().unwrap().file_name() != "followers")
            .count()
    };
    let mut follower = Follower::start(shell);
    wait_until("every coordinator knows the follower", async || {
        list_paths("held-rounds/followers")
            .iter()
            .all(|it| it.exists())
    })
    .await;
    follower.process.kill().await.unwrap();

    let wire = create_task(&cluster, "wire").await;
    shell.write_file("brief.toml", "retained_rounds = 1");
    cluster.run_operator("configure brief.toml --task wire");
    cluster.run_operator("resume --task wire");
    for _ in 0..4 {
        complete_round(&wire).await;
    }
    cluster.kill_nodes();
    // It fails if the kill has cut a log.
    shell.run_script(
        "proofgate audit salvage ../nodes --consortium ../consortium.toml --output export || true
        proofgate audit verify export/tasks/wire/audits/1.audit --consortium ../consortium.toml",
    );
    cluster.start().await.unwrap();
    for _ in 0..4 {
        complete_round(&wire).await;
    }
    // The coordinators that hold the rounds may not be among those that answer.
    let failpoint = cluster.get_directory().get_path().join("list_held_rounds");
    fs::write(&failpoint, "fail").unwrap();
    let mut follower = Follower::start(shell);
    follower.wait_for_metric("round{task=\"wire\"}", 8).await;
    complete_round(&wire).await;
    follower.wait_for_metric("round{task=\"wire\"}", 9).await;
    fs::remove_file(failpoint).unwrap();
    complete_round(&wire).await;
    follower.wait_for_metric("round{task=\"wire\"}", 10).await;
    follower.wait_for_metric("gap{task=\"wire\"}", 0).await;
    assert_contains(
        &shell.run_script(VERIFY),
        "the models of 10 published rounds",
    );
    wait_until("the archived rounds are released", async || {
        count_held_rounds() == 0
    })
    .await;

    follower.process.kill().await.unwrap();
    fs::write(
        cluster.get_directory().get_path().join("held_rounds_space"),
        "fail",
    )
    .unwrap();
    for _ in 0..3 {
        complete_round(&wire).await;
    }
    assert_eq!(count_held_rounds(), 0);
    for command in [UPDATE, VERIFY] {
        shell.expect_error(command, "--since wire=13 accepts that");
        shell.run_script(&format!("{command} --since wire=13"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_outlasts_a_store_that_is_down_at_its_start() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let port = PortReservation::reserve_any().unwrap();
    let shell = (cluster.operator_shell)
        .with_variable("ARCHIVE", "s3://rounds")
        .with_variable("AWS_ACCESS_KEY_ID", "archivist")
        .with_variable("AWS_SECRET_ACCESS_KEY", "secret")
        .with_variable("AWS_ALLOW_HTTP", "true")
        .with_variable(
            "AWS_ENDPOINT",
            format!("http://127.0.0.1:{}", port.get_port()),
        )
        .with_variable("NO_PROXY", "127.0.0.1");
    shell.write_file("follower.log", "");
    let mut follower = Follower::start(&shell);
    wait_until("the second attempt", async || {
        assert!(follower.process.try_wait().unwrap().is_none());
        shell
            .read_text("follower.log")
            .matches("cannot list")
            .count()
            >= 2
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn object_that_the_store_refuses_is_a_gap_and_stops_no_other() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let wire = create_task(&cluster, "wire").await;
    let task = wire[0].get_session().get_task().unwrap().id;
    shell.run_script(&format!(
        "{UPDATE}; ln -s absent/directory archive/{task}/proofs"
    ));
    cluster.run_operator("resume --rounds 1 --task wire");
    complete_round(&wire).await;
    shell.expect_error(UPDATE, "proofs/0000000001");
    shell.run_script(&format!(
        "ls archive/{task}/certificates/*; rm archive/{task}/proofs; {UPDATE}; {VERIFY}"
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_passes_100_rounds_after_a_replacement_in_a_paused_cluster() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    cluster.run_round(&cluster.open_banks()).await;
    write_model(&shell.directory.join("new.safetensors"), &[1.0; DIMENSION]);
    cluster.run_operator("load-model new.safetensors");
    cluster.configure_rounds(&RoundSettings {
        duration: Duration::from_millis(100),
        ..create_settings()
    });
    cluster.run_operator("resume --rounds 100");
    let end = (cluster.operator.get_session()).await_certificate(102, None, None);
    tokio::time::timeout(3 * TIMEOUT, end)
        .await
        .unwrap()
        .unwrap();
    shell.run_script(
        "proofgate audit fetch --round 102 --output bundle
        proofgate audit verify bundle --consortium ../consortium.toml",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn order_is_archived_while_an_update_waits_for_a_download() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let order_count = cluster
        .operator
        .get_ordered_state()
        .await
        .unwrap()
        .chain
        .get_orders()
        .len();
    let failpoint = cluster.get_directory().get_path().join("blob_read");
    fs::write(&failpoint, "fail").unwrap();
    let _follower = Follower::start(shell);
    wait_until("the download", async || {
        failpoint.with_extension("fired").exists()
    })
    .await;
    cluster.run_operator("revoke bank-3");
    let script = format!("ls archive/*/orders/{order_count:010}-*");
    wait_until("the order", async || {
        shell
            .build_command(&script)
            .output()
            .unwrap()
            .status
            .success()
    })
    .await;
    shell.run_script("! ls archive/*/blobs/*");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn orders_of_a_failed_update_are_archived_while_the_next_waits_for_a_download() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let task = cluster
        .operator
        .get_session()
        .get_consortium()
        .get_task_id();
    shell.run_script(&format!(
        "mkdir -p archive/{task}; touch follower.log
        for name in blobs orders; do ln -s absent/directory archive/{task}/$name; done"
    ));
    let _follower = Follower::start(shell);
    let has_failed =
        async || (shell.read_text("follower.log")).contains("cannot update the archive");
    wait_until("the failed update", has_failed).await;
    let failpoint = cluster.get_directory().get_path().join("blob_read");
    fs::write(&failpoint, "fail").unwrap();
    let is_downloading = async || failpoint.with_extension("fired").exists();
    wait_until("the download", is_downloading).await;
    shell.run_script(&format!("rm archive/{task}/orders archive/{task}/blobs"));
    let script = format!("ls archive/{task}/orders/0000000000-*");
    let is_archived = async || (shell.build_command(&script).output().unwrap().status).success();
    wait_until("the first order", is_archived).await;
    shell.run_script("! ls archive/*/blobs/*");
}

/// Starts a cluster whose task `wire` retains one round, and that knows a follower of `archive`, which has stopped.
async fn start_with_stopped_follower(cluster: TestCluster) -> (TestCluster, Shell, Vec<Bank>) {
    let cluster = cluster.start_nodes().await;
    let shell = cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let wire = create_task(&cluster, "wire").await;
    shell.write_file("brief.toml", "retained_rounds = 1");
    cluster.run_operator("configure brief.toml --task wire");
    cluster.run_operator("resume --task wire");
    let mut follower = Follower::start(&shell);
    wait_until("every coordinator knows the follower", async || {
        (cluster.list_nodes(Role::Coordinator).into_iter()).all(|it| {
            let directory = cluster.get_directory().get_node(it).get_data_path();
            directory.join("held-rounds/followers").exists()
        })
    })
    .await;
    follower.process.kill().await.unwrap();
    (cluster, shell, wire)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn held_rounds_survive_a_power_loss_of_all_coordinators() {
    let cluster = TestCluster::create(0, 0, create_settings());
    let coordinators = cluster.list_nodes(Role::Coordinator);
    (coordinators.iter()).for_each(|&node| cluster.enable_power_loss(node).unwrap());
    let (cluster, shell, wire) = start_with_stopped_follower(cluster).await;
    for _ in 0..4 {
        complete_round(&wire).await;
    }
    cluster.cut_power(&coordinators).unwrap();
    cluster.start().await.unwrap();
    shell.run_script(UPDATE);
    assert_contains(
        &shell.run_script(VERIFY),
        "the models of 4 published rounds",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_releases_no_round_of_another_archive_with_the_same_path() {
    let cluster = TestCluster::create(0, 0, create_settings());
    let (_cluster, shell, wire) = start_with_stopped_follower(cluster).await;
    // As on a second machine, which starts from a copy.
    shell.run_script("mv archive first; cp -r first archive");
    let mut second = Follower::start(&shell);
    for round in 1..=4 {
        complete_round(&wire).await;
        second.wait_for_metric("round{task=\"wire\"}", round).await;
    }
    second.process.kill().await.unwrap();
    shell.run_script(&format!("rm -r archive; mv first archive; {UPDATE}"));
    assert_contains(
        &shell.run_script(VERIFY),
        "the models of 4 published rounds",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn held_rounds_survive_new_disks_and_a_replacement() {
    let cluster = TestCluster::create(0, 0, create_settings());
    let (cluster, shell, wire) = start_with_stopped_follower(cluster).await;
    for _ in 0..4 {
        complete_round(&wire).await;
    }
    cluster.run_operator("pause --task wire");
    complete_round(&wire).await;
    let founders = cluster.list_nodes(Role::Coordinator);
    for &node in &founders[1..] {
        cluster.wipe_node(node).unwrap();
        cluster.start_node(node).unwrap();
        wait_until_ready(cluster.get_monitor_address(node)).await;
    }
    replace_coordinator(&cluster, founders[0]).await;
    // No disk that is left has had a report of the follower.
    cluster.run_operator("resume --task wire");
    for _ in 0..3 {
        complete_round(&wire).await;
    }
    shell.run_script(UPDATE);
    assert_contains(
        &shell.run_script(VERIFY),
        "the models of 8 published rounds",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_takes_the_held_rounds_of_a_task_from_a_suspended_survivor() {
    let cluster = TestCluster::create(0, 0, create_settings());
    let (cluster, shell, wire) = start_with_stopped_follower(cluster).await;
    let survivor = parse_principal("coordinator-3");
    // The survivor is then part of every majority.
    cluster.kill_node(parse_principal("coordinator-1"));
    for _ in 0..5 {
        complete_round(&wire).await;
    }
    cluster.kill_nodes();
    (cluster.get_node_shell(survivor))
        .run_script("proofgate coordinator --config node.toml --suspend");
    cluster.start_node(survivor).unwrap();
    let script = format!("exec {UPDATE} --follow --timeout 3s");
    let mut command = tokio::process::Command::from(shell.build_command(&script));
    let _follower = command.kill_on_drop(true).spawn().unwrap();
    let fetch = "proofgate audit fetch --archive archive --task wire --round 1 --output bundle";
    wait_until("round 1 is archived", async || {
        shell
            .build_command(fetch)
            .output()
            .unwrap()
            .status
            .success()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bundle_is_fetched_with_an_order_that_only_another_task_has_archived() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let wire = create_task(&cluster, "wire").await;
    cluster.run_operator("resume --rounds 1 --task wire");
    complete_round(&wire).await;
    let task = wire[0].get_session().get_task().unwrap().id;
    shell.run_script(&format!(
        "{UPDATE}; rm archive/{task}/orders/0000000002-*; {VERIFY}
        proofgate audit fetch --archive archive --task wire --round 1 --output bundle
        proofgate audit verify bundle --consortium ../consortium.toml"
    ));
}
