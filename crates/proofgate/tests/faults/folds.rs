//! Ingest nodes and whole sites are lost, before and after their bodies are folded into the durable sum.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::future::join_all;
use proofgate_client::SendOptions;
use proofgate_core::{
    AbortReason, BankId, Principal, Role,
    closing::RoundWait,
    folding::{Adder, FoldError, FoldPlan, FoldReply},
    state::Operation,
};
use proofgate_node::rpc::ComputeFold;
use tokio::sync::Notify;

use crate::support::{
    ANY_NODE, Cluster, Proven, Round, Setup, assert_stalls, run_with_timeout, wait_for, wait_until,
};

pub async fn wait_for_fold(cluster: &Cluster, participant_count: u32) {
    wait_until("a fold", async || {
        let status = cluster.operator.get_status().await.unwrap();
        status.rounds[0].folded_count == participant_count
    })
    .await;
}

/// Asks `target`, as the leader, for the fold of `bodies` alone. The first of `adders` holds them.
pub async fn request_fold(
    (cluster, round): (&Cluster, &Round<'_>),
    (target, adders): (Principal, [Principal; 2]),
    bodies: &[&Proven],
    hedge_delay: Duration,
) -> FoldReply {
    let request = create_request((cluster, round), adders, bodies, hedge_delay);
    send_request(cluster, target, request).await
}

fn create_request(
    (cluster, round): (&Cluster, &Round<'_>),
    adders: [Principal; 2],
    bodies: &[&Proven],
    hedge_delay: Duration,
) -> ComputeFold {
    let [first, second] = adders.map(|node| Adder {
        node,
        source: Some(adders[0]).filter(|&holder| holder != node),
    });
    let ids = bodies
        .iter()
        .map(|it| it.submission.header.statement.compute_id());
    ComputeFold {
        round: round.id,
        nonce: rand::random(),
        min_log_index: 0,
        plan: Arc::new(FoldPlan {
            accepted_count: 0,
            pending: ids.collect(),
            adders: vec![(first, second); bodies.len()],
            hedge_delay,
        }),
        nodes: adders.map(|node| cluster.get_endpoint(node)).into(),
        cancelled_nonces: Vec::new(),
    }
}

async fn send_request(cluster: &Cluster, target: Principal, request: ComputeFold) -> FoldReply {
    wait_for("the reply to a fold", async || {
        let client = cluster.open_node_client(cluster.wait_for_leader().await);
        let endpoint = cluster.get_endpoint(target);
        (client.call(&endpoint, request.clone(), Duration::MAX).await).ok()
    })
    .await
}

#[tokio::test]
async fn folded_receipts_survive_the_loss_of_every_ingest_node_and_of_the_leader() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    for (submissions, folded_count) in honest.chunks(3).zip([3, 6]) {
        round.expect_receipts(submissions).await;
        wait_for_fold(&cluster, folded_count).await;
    }
    // No bank can upload again.
    cluster.arm_failpoint(ANY_NODE, "body_write", "fail");
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    cluster.kill_nodes(&[cluster.wait_for_leader().await]);
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn later_bodies_are_added_to_a_fold_whose_holders_are_gone() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;
    wait_for_fold(&cluster, 3).await;
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    round.expect_receipts(&honest[3..]).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn loss_of_unfolded_bodies_raises_an_alarm_and_ends_the_round() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    round.verify_unfolded().await;
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.release_clock();
    let is_lost = |wait: &RoundWait| matches!(wait, RoundWait::LostBody { holders, .. } if holders.len() == 2);
    cluster
        .wait_for_status(cluster.wait_for_leader().await, "the holders", |status| {
            status.waits.iter().any(is_lost)
        })
        .await;
    cluster.wait_for_alarm("bodies_lost", None).await;
    let reason = round.expect_abort().await;
    assert!(
        matches!(reason, AbortReason::TooFewParticipants { accepted: 0, .. }),
        "{reason:?}"
    );
    cluster.hold_clock();
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// Of the later bodies, some have only the liar left. Two other sites then check and add its bytes.
#[tokio::test]
async fn false_share_voids_no_receipt_if_the_other_holder_loses_its_bodies() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    // The first round may begin before the ingest nodes are up.
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.nodes.list_nodes(Role::Ingest));
    let lose_bodies = |nodes: &[Principal]| {
        cluster.kill_nodes(nodes);
        for &node in nodes {
            _ = std::fs::remove_dir_all(cluster.get_data_path(node).join("bodies"));
        }
    };
    cluster.arm_failpoint(nodes[0], "wrong_sum", "fail");
    round.expect_receipts(&honest[..3]).await;
    cluster.wait_for_alarm("sum_disagreement", None).await;
    round.verify_without_fold(&honest[3..]).await;
    lose_bodies(&nodes[1..2]);
    // No body is copied or uploaded again.
    cluster.arm_failpoint(ANY_NODE, "body_write", "fail");
    cluster.disarm_failpoint(ANY_NODE, "fold");
    wait_for_fold(&cluster, 6).await;
    lose_bodies(&[nodes[0], nodes[2]]);
    round.expect_receipts(&honest[3..]).await;
    round.finish().await;
    let alarms = cluster.operator.get_status().await.unwrap().alarms;
    assert!(alarms.iter().all(|alarm| alarm.kind != "audit_failed"));
    cluster.assert_no_exits();
}

#[tokio::test]
async fn leader_cannot_have_one_site_add_a_body_alone() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    round.store_body_at(&honest[0], nodes[0]).await;
    let call = (nodes[1], [nodes[0]; 2]);
    let reply = request_fold((&cluster, &round), call, &[&honest[0]], Duration::MAX).await;
    assert_eq!(reply, FoldReply::Failed(FoldError::NoMajority));
}

/// The leader logs acceptances without a fold, and then one of the two signers cannot write the fold.
#[tokio::test]
async fn coordinator_signs_no_receipt_before_it_has_synced_the_sum() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    cluster.arm_failpoint(ANY_NODE, "defer_acceptances", "fail");
    round.store_bodies(&honest).await;
    round.wait_for_acceptances(honest.len() as u32).await;
    let send = || round.send_submission(&honest[0], SendOptions::default());
    assert_stalls("a receipt without a fold", send()).await;
    cluster.arm_failpoint(nodes[1], "blob_write", "fail");
    cluster.arm_failpoint(nodes[2], "sign_receipts", "fail");
    cluster.disarm_failpoint(ANY_NODE, "fold");
    wait_for_fold(&cluster, 6).await;
    assert_stalls("a receipt from a signer without the sum", send()).await;
    cluster.disarm_failpoint(nodes[1], "blob_write");
    round.expect_receipts(&honest).await;
    round.finish().await;
}

/// Two sites return the same false sum.
#[tokio::test]
async fn wrong_fold_fails_the_audit_and_is_recomputed_from_the_bodies() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    cluster.arm_failpoint(ANY_NODE, "wrong_sum", "fail");
    round.expect_receipts(&honest[..1]).await;
    wait_for_fold(&cluster, 1).await;
    cluster.disarm_failpoint(ANY_NODE, "wrong_sum");
    round.expect_receipts(&honest[1..]).await;
    round.finish().await;
    cluster.wait_for_alarm("audit_failed", None).await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn fold_that_every_coordinator_has_lost_is_recomputed_from_the_bodies() {
    for later_count in [0, 3] {
        let cluster = Cluster::start(Setup::new(3, 3)).await;
        let round = cluster.open_round().await;
        let (honest, coordinators) = (round.prove_honest(), cluster.list_coordinators());
        let list_blobs = || {
            let directories = (coordinators.iter())
                .map(|&node| std::fs::read_dir(cluster.get_data_path(node).join("blobs")).unwrap());
            let paths = directories.flatten().map(|entry| entry.unwrap().path());
            paths.collect::<Vec<_>>()
        };
        let kept_names: Vec<_> = (list_blobs().iter())
            .map(|path| path.file_name().unwrap().to_owned())
            .collect();
        round.expect_receipts(&honest[..3]).await;
        wait_for_fold(&cluster, 3).await;
        cluster.kill_nodes(&coordinators);
        let mut folds = list_blobs();
        folds.retain(|path| !kept_names.iter().any(|name| path.ends_with(name)));
        assert!(folds.len() >= 2, "a majority stores the fold: {folds:?}");
        folds.iter().try_for_each(std::fs::remove_file).unwrap();
        cluster.start_nodes(&coordinators);
        round.expect_receipts(&honest[3..3 + later_count]).await;
        round.finish().await;
        cluster.assert_no_exits();
    }
}

#[tokio::test]
async fn site_of_the_leader_is_lost_with_unfolded_bodies_and_stays_down() {
    let mut setup = Setup::new(4, 8);
    (setup.topology.sites, setup.topology.verifiers) = (4, 4);
    let topology = setup.topology.clone();
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..2]).await;
    wait_for_fold(&cluster, 2).await;
    round.verify_without_fold(&honest[2..4]).await;
    round.store_bodies(&honest[4..]).await;
    let site = topology.get_site(cluster.wait_for_leader().await);
    let mut nodes = cluster.list_all_nodes();
    nodes.retain(|&node| topology.get_site(node) == site);
    // No body is copied or uploaded again.
    cluster.arm_failpoint(ANY_NODE, "body_write", "fail");
    cluster.kill_nodes(&nodes);
    cluster.disarm_failpoint(ANY_NODE, "fold");
    round.expect_receipts(&honest[2..]).await;
    round.finish().await;
    cluster.disarm_failpoint(ANY_NODE, "body_write");
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// A second verification or a second sum would hang.
#[tokio::test]
async fn verdicts_and_a_running_fold_outlive_their_leader() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    // The first round may begin before the ingest nodes are up.
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    (nodes.iter()).for_each(|node| cluster.arm_failpoint(node, "fold_write", "fail"));
    round.store_bodies(&honest[..1]).await;
    for &follower in &nodes[1..] {
        cluster.wait_for_failpoint(follower, "fold_write").await;
    }
    cluster.arm_failpoint(ANY_NODE, "sum_requested", "fail");
    cluster.arm_failpoint(ANY_NODE, "proofs_requested", "hang");
    cluster.kill_nodes(&nodes[..1]);
    (nodes.iter()).for_each(|node| cluster.disarm_failpoint(node, "fold_write"));
    round.expect_receipts(&honest[..1]).await;
    cluster.assert_no_exits();
}

/// No signer has sealed a set with these submissions, so the round can go on with other bodies.
#[tokio::test]
async fn fold_that_only_a_minority_has_stored_accepts_nothing() {
    let cluster = Cluster::start(Setup::new(4, 3)).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;
    round.verify_without_fold(&honest[3..5]).await;
    round.send_header(&honest[5]).await;
    round.close().await;
    let mut others = cluster.list_leader_first().await;
    let holder = others.pop().unwrap();
    cluster.arm_failpoint(holder, "fold_stored", "fail");
    for &other in &others {
        cluster.arm_failpoint(other, "blob_write", "fail");
    }
    cluster.disarm_failpoint(ANY_NODE, "fold");
    cluster.wait_for_failpoint(holder, "fold_stored").await;
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Ingest));
    cluster.nodes.restart_node(holder).unwrap();
    cluster.wait_until_caught_up(holder).await;
    for &other in &others {
        cluster.disarm_failpoint(other, "blob_write");
    }
    // The accepted set has the size of an abandoned fold, and other members.
    round.expect_receipts(&honest[4..]).await;
    round.finish().await;
    round.expect_refusal(&honest[3], "body_missing").await;
    cluster.assert_no_exits();
}

/// Each further body makes the leader request another sum, which only one coordinator can write.
#[tokio::test]
async fn folds_that_no_majority_stores_do_not_accumulate() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let (honest, coordinators) = (round.prove_honest(), cluster.list_leader_first().await);
    for &follower in &coordinators[1..] {
        cluster.arm_failpoint(follower, "blob_write", "fail");
    }
    let count_folds = |prefix: &str| {
        let entries = std::fs::read_dir(cluster.get_data_path(coordinators[0]).join("blobs"));
        let names = entries.unwrap().map(|entry| entry.unwrap().file_name());
        names
            .filter(|name| name.to_string_lossy().starts_with(prefix))
            .count()
    };
    for (index, submissions) in honest.chunks(1).enumerate() {
        round.store_bodies(submissions).await;
        let prefix = format!(".fold-1-{}-", index + 1);
        wait_until("a further fold", async || count_folds(&prefix) > 0).await;
    }
    assert_eq!(count_folds(".fold-"), 3);
    cluster.disarm_failpoint(coordinators[1], "blob_write");
    cluster.disarm_failpoint(coordinators[2], "blob_write");
    round.expect_receipts(&honest).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn coordinator_names_a_holder_whose_read_hangs_and_keeps_12_jobs() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    let (holder, target, bodies) = (nodes[1], nodes[2], [&honest[0]]);
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    cluster.arm_failpoint(holder, "sum_read", "hang");
    round.store_body_at(&honest[0], holder).await;
    cluster.wait_until_caught_up(target).await;
    let call = (target, [holder, target]);
    let request = |hedge_delay| request_fold((&cluster, &round), call, &bodies, hedge_delay);
    let request_running = async |job_count| {
        let is_hung = async || cluster.has_fired(holder, "sum_read");
        wait_until("a hung read", is_hung).await;
        let replies = join_all((0..job_count).map(|_| request(Duration::from_secs(2)))).await;
        let is_named = |it: &_| matches!(it, FoldReply::Running { late_nodes, .. } if late_nodes.contains(&holder));
        assert!(replies.iter().all(is_named), "{replies:?}");
    };
    let mut first = pin!(request(Duration::MAX));
    tokio::select! {
        reply = &mut first => panic!("the first of 12 jobs has ended with {reply:?}"),
        () = request_running(11) => {}
    }
    request_running(1).await;
    let reply = run_with_timeout("the end of the first job", first).await;
    assert_eq!(reply, FoldReply::Failed(FoldError::NoMajority));
}

#[tokio::test]
async fn coordinator_cancels_the_job_that_the_leader_has_given_up() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    let (holder, target) = (nodes[1], nodes[2]);
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    cluster.arm_failpoint(holder, "sum_requested", "fail");
    round.store_body_at(&honest[0], holder).await;
    cluster.wait_until_caught_up(target).await;
    let [first, mut rival] = [Duration::MAX, Duration::ZERO]
        .map(|delay| create_request((&cluster, &round), [holder, target], &[&honest[0]], delay));
    rival.cancelled_nonces.push(first.nonce);
    let replace = async {
        cluster.wait_for_failpoint(holder, "sum_requested").await;
        send_request(&cluster, target, rival).await
    };
    let (reply, _) = tokio::join!(send_request(&cluster, target, first), replace);
    assert_eq!(reply, FoldReply::Failed(FoldError::NoMajority));
}

/// The leader gives a follower a plan that never ends, with an unlimited hedge delay, and logs another as long.
#[tokio::test]
async fn hedge_delay_of_a_lying_leader_blocks_no_receipt() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    // The first round may begin before the ingest nodes are up.
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    round.verify_without_fold(&honest[..1]).await;
    let follower = nodes[1];
    cluster.wait_until_caught_up(follower).await;
    cluster.arm_failpoint("coordinator", "sum_requested", "fail");
    let (call, bodies) = ((follower, [nodes[0], follower]), [&honest[0]]);
    tokio::select! {
        reply = request_fold((&cluster, &round), call, &bodies, Duration::MAX) => panic!("{reply:?}"),
        _ = cluster.wait_for_failpoint("coordinator", "sum_requested") => {}
    }
    // The follower misses the logged fold, and a receipt needs its signature.
    cluster.arm_failpoint(follower, "blob_write", "fail");
    cluster.arm_failpoint(nodes[2], "sign_receipts", "fail");
    cluster.disarm_failpoint(ANY_NODE, "fold");
    wait_for_fold(&cluster, 1).await;
    cluster.wait_for_failpoint(follower, "blob_write").await;
    cluster.disarm_failpoint(follower, "blob_write");
    round.expect_receipts(&honest[..1]).await;
}

/// The new sum could equal the superseded one, whose deletion would then remove it.
#[tokio::test]
async fn no_sum_is_written_while_a_superseded_one_is_being_deleted() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    let follower = nodes[2];
    cluster.arm_failpoint(follower, "fold_stored", "fail");
    round.expect_receipts(&honest[..1]).await;
    cluster.wait_for_failpoint(follower, "fold_stored").await;
    cluster.arm_failpoint(follower, "fold_delete", "fail");
    round.expect_receipts(&honest[1..2]).await;
    cluster.wait_for_failpoint(follower, "fold_delete").await;
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    round.store_body_at(&honest[2], nodes[0]).await;
    cluster.wait_until_caught_up(follower).await;
    let (call, bodies) = ((follower, [nodes[0], nodes[1]]), [&honest[2]]);
    let mut request = pin!(request_fold(
        (&cluster, &round),
        call,
        &bodies,
        Duration::MAX
    ));
    assert_stalls("a write during a deletion", &mut request).await;
    cluster.disarm_failpoint(follower, "fold_delete");
    let reply = request.await;
    assert!(matches!(reply, FoldReply::Stored(_)), "{reply:?}");
}

/// The leader logs a fold just after its further requests have made a follower choose that fold for deletion.
#[tokio::test]
async fn fold_that_is_logged_during_its_deletion_is_copied_again() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    let follower = nodes[2];
    let has_logged_fold = async || {
        let entries = std::fs::read_dir(cluster.get_data_path(follower).join("blobs")).unwrap();
        (entries.map(|entry| entry.unwrap().file_name()))
            .any(|name| name.to_string_lossy().starts_with(".fold-1-1-"))
    };
    cluster.arm_failpoint(ANY_NODE, "accept", "fail");
    cluster.arm_failpoint(follower, "fold_stored", "fail");
    round.store_bodies(&honest[..1]).await;
    cluster.wait_for_failpoint(ANY_NODE, "accept").await;
    cluster.wait_for_failpoint(follower, "fold_stored").await;
    cluster.arm_failpoint(ANY_NODE, "fold", "fail");
    for proven in &honest[1..] {
        round.store_body_at(proven, nodes[0]).await;
    }
    cluster.wait_until_caught_up(follower).await;
    cluster.arm_failpoint(follower, "fold_delete", "fail");
    let request_others = async {
        for other in &honest[2..5] {
            let (call, bodies) = ((follower, [nodes[0], nodes[1]]), [&honest[1], other]);
            request_fold((&cluster, &round), call, &bodies, Duration::MAX).await;
        }
    };
    let log_fold = async {
        cluster.wait_for_failpoint(follower, "fold_delete").await;
        cluster.disarm_failpoint(ANY_NODE, "accept");
        wait_for_fold(&cluster, 1).await;
        cluster.wait_until_caught_up(follower).await;
        cluster.disarm_failpoint(follower, "fold_delete");
    };
    tokio::join!(request_others, log_fold);
    wait_until("a copy of the logged fold", has_logged_fold).await;
}

#[tokio::test]
async fn fold_is_replaced_if_a_read_of_its_holder_hangs() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, nodes) = (round.prove_honest(), cluster.list_leader_first().await);
    let holder = nodes[1];
    cluster.arm_failpoint(holder, "sum_read", "hang");
    round.store_body_at(&honest[0], holder).await;
    round.expect_receipts(&honest).await;
    assert!(cluster.count_hung_threads(holder, "sum_read") > 0);
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn bank_that_is_revoked_after_its_acceptance_gets_the_receipt() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let bank = cluster.nodes.open_bank(BankId(8)).unwrap();
    let training_round = bank.await_round(0).await.unwrap();
    let denied = Arc::new(Notify::new());
    let notifier = denied.clone();
    (bank.get_session()).set_observer(Arc::new(move |observation| {
        if observation.path.ends_with("/GetRevocation") {
            notifier.notify_one();
        }
    }));

    cluster.arm_failpoint(ANY_NODE, "sign_receipts", "fail");
    let revoke = async {
        round.wait_for_acceptances(1).await;
        cluster.operate(Operation::Revoke(BankId(8).into())).await;
        run_with_timeout("the denial", denied.notified()).await;
        cluster.disarm_failpoint(ANY_NODE, "sign_receipts");
    };
    let submit = bank.submit(&training_round, vec![1_i16; 1_024]);
    let (accepted, ()) = tokio::join!(run_with_timeout("a receipt", submit), revoke);
    assert_eq!(accepted.unwrap().receipt.get_round(), 1);
}
