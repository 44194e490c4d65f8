//! Ingest nodes and whole sites are lost, before and after their bodies are folded into the durable sum.

use std::{sync::Arc, time::Duration};

use proofgate_core::{
    AbortReason, BankId, Role,
    closing::{FoldError, RoundWait},
    state::Operation,
};
use proofgate_node::rpc::{FoldJob, ReduceRange, StoreFold, SumRange};
use proofgate_transport::{Peer, Router};
use tokio::sync::{Notify, watch};

use crate::{
    evicted_servers::start_server,
    support::{ANY_NODE, Cluster, Setup, run_with_timeout, wait_for, wait_until},
};

pub async fn wait_for_fold(cluster: &Cluster, participant_count: u32) {
    wait_until("a fold", async || {
        let status = cluster.operator.get_status().await.unwrap();
        status.rounds[0].folded_count == participant_count
    })
    .await;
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

/// A mock holder never answers. The third request has fewer participants, as one that was reordered may have.
#[tokio::test]
async fn each_request_for_a_fold_cancels_the_running_one() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let coordinators = cluster.list_leader_first().await;
    let [target, holder] = [1, 2].map(|index| cluster.get_endpoint(coordinators[index]));
    cluster.kill_nodes(&[holder.principal]);
    let requested_nonce = Arc::new(watch::Sender::new(0));
    let record_request = async |nonce: Arc<watch::Sender<u64>>, _: Peer, request: ReduceRange| {
        nonce.send_replace(request.job.nonce);
        std::future::pending().await
    };
    let router = Router::new().route(&requested_nonce, record_request);
    let _server = start_server(&cluster, &holder, router).await;
    let request_fold = async |nonce, participant_count| {
        let request = StoreFold {
            job: Arc::new(FoldJob {
                round: round.id,
                nonce,
                shares: vec![(holder.clone(), Vec::new())],
                weights: Default::default(),
                timeout: Duration::from_secs(3_600),
            }),
            base: None,
            participant_count,
            corrections: Vec::new(),
            class_sums: Vec::new(),
            is_direct: true,
        };
        wait_for("the end of a fold", async || {
            let client = cluster.open_node_client(cluster.wait_for_leader().await);
            (client
                .call(&target, request.clone(), request.job.timeout)
                .await)
                .ok()
        })
        .await
    };
    let mut nonces = requested_nonce.subscribe();
    let mut running = Box::pin(request_fold(1, 2));
    for (nonce, participant_count) in [(2, 2), (3, 1)] {
        tokio::select! {
            result = &mut running => panic!("the fold has ended by itself with {result:?}"),
            _ = nonces.wait_for(|&requested| requested == nonce - 1) => {}
        }
        let mut next = Box::pin(request_fold(nonce, participant_count));
        tokio::select! {
            result = &mut next => panic!("the later fold has ended with {result:?}"),
            result = running => assert_eq!(result, Err(FoldError::NoMajority)),
        }
        running = next;
    }
    round.submit_all().await;
    round.finish().await;
}

/// After two timeouts, the caller's timeout allows for thin links, and can be minutes.
#[tokio::test]
async fn holder_reports_its_hung_read_before_the_timeout_of_the_call() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let round = cluster.open_round().await;
    let (honest, coordinators) = (round.prove_honest(), cluster.list_leader_first().await);
    let holder = coordinators[1];
    cluster.arm_failpoint(holder, "sum_read", "hang");
    round.store_body_at(&honest[0], holder).await;
    let request = SumRange {
        round: round.id,
        submissions: vec![honest[0].submission.header.statement.compute_id()],
        weights: Default::default(),
        blocks: 0..1,
    };
    let (client, endpoint) = (
        cluster.open_node_client(coordinators[0]),
        cluster.get_endpoint(holder),
    );
    let call = client.call(&endpoint, request, Duration::from_secs(3_600));
    let status = run_with_timeout("the holder's error", call)
        .await
        .unwrap_err();
    assert!(
        status.message().contains("a read of a body has not ended"),
        "{status:?}"
    );
    round.expect_receipts(&honest).await;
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
