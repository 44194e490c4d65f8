//! At most one set is unmasked per round: two sets that differ by one bank would reveal its update.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use proofgate_core::{
    AbortReason, CoordinatorId, Endorsed,
    signer::Seal,
    state::{Operation, Phase},
};
use proofgate_node::rpc::{AwaitSealSignature, EncryptMaskSum, ReleaseMaskSum};

use crate::support::{ANY_NODE, Cluster, Setup, wait_for};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks each member of each subset for its mask sum in round 1, as a curious coordinator would: with
/// the best seal that it can collect.
async fn request_releases(cluster: &Cluster) -> Vec<Option<Bytes>> {
    let client = cluster.open_node_client(cluster.list_coordinators()[0]);
    let seal = collect_seal(cluster).await;
    let committees = cluster.operator.get_session().get_committees();
    let holders = (committees.get_latest().list_subsets().into_iter())
        .zip(0..)
        .flat_map(|(members, subset)| members.into_iter().map(move |member| (member.id, subset)));
    join_all(holders.map(async |(id, subset)| {
        let holder = cluster.get_endpoint(id.into());
        let release = ReleaseMaskSum {
            seal: seal.clone(),
            subsets: vec![subset],
        };
        let encrypt = EncryptMaskSum {
            seal: seal.statement,
            subsets: vec![subset],
            shard: 0,
        };
        let key = client.call(&holder, release, CALL_TIMEOUT).await.ok()?;
        let ciphertext = client.call(&holder, encrypt, CALL_TIMEOUT).await.ok()?;
        Some(key.apply_keystream(0, ciphertext.into()).into())
    }))
    .await
}

/// Returns the seal of round 1 with every signature that the coordinators hand out.
async fn collect_seal(cluster: &Cluster) -> Endorsed<Seal> {
    let client = cluster.open_node_client(cluster.list_coordinators()[0]);
    let polls = cluster.list_coordinators().into_iter().map(async |signer| {
        client
            .call(
                &cluster.get_endpoint(signer),
                AwaitSealSignature(1),
                CALL_TIMEOUT,
            )
            .await
            .ok()
    });
    let mut seal = Endorsed::new(Seal {
        round: 1,
        announcement: Default::default(),
        head: Default::default(),
    });
    for signed in join_all(polls).await.into_iter().flatten() {
        seal.statement = signed.statement;
        seal.signatures
            .insert(CoordinatorId(signed.signer.id), signed.signature);
    }
    seal
}

async fn assert_no_release(cluster: &Cluster) {
    assert!(
        request_releases(cluster).await.iter().all(Option::is_none),
        "a mask sum was released"
    );
}

async fn wait_for_releases(cluster: &Cluster) -> Vec<Bytes> {
    wait_for("every release", async || {
        request_releases(cluster).await.into_iter().collect()
    })
    .await
}

async fn abort_round(cluster: &Cluster) {
    cluster
        .operate(Operation::Abort {
            round: 1,
            reason: "test".into(),
        })
        .await;
}

#[tokio::test]
async fn nothing_is_released_before_the_seal_or_after_an_abort() {
    let cluster = Cluster::start(Setup::default()).await;
    // The failpoint only records that a node got as far as a release.
    cluster.arm_failpoint(ANY_NODE, "mask_release", "fail");
    cluster.arm_failpoint(ANY_NODE, "seal", "fail");
    let round = cluster.open_round().await;
    round.submit_all().await;
    assert_no_release(&cluster).await;
    round.close().await;
    assert_no_release(&cluster).await;
    tokio::join!(assert_no_release(&cluster), abort_round(&cluster));
    cluster.disarm_failpoint(ANY_NODE, "seal");
    assert!(matches!(
        round.expect_abort().await,
        AbortReason::Operator { .. }
    ));
    assert_no_release(&cluster).await;
    assert!(!cluster.has_fired(ANY_NODE, "mask_release"));
    cluster
        .run_rounds_until_fired(ANY_NODE, "mask_release")
        .await;
    cluster.assert_no_exits();
}

/// One update alone would be revealed by its sum.
#[tokio::test]
async fn round_with_too_few_participants_is_never_unmasked() {
    let cluster = Cluster::start(Setup::default()).await;
    cluster.arm_failpoint(ANY_NODE, "mask_release", "fail");
    let round = cluster.open_round().await;
    round.expect_receipts(&[round.prove_update(1, 0)]).await;
    tokio::join!(assert_no_release(&cluster), async {
        cluster.release_clock()
    });
    assert_eq!(
        round.expect_abort().await,
        AbortReason::TooFewParticipants {
            accepted: 1,
            required: 2
        }
    );
    assert_no_release(&cluster).await;
    assert!(!cluster.has_fired(ANY_NODE, "mask_release"));
    cluster.assert_no_exits();
}

/// After the first releases, the leader loses its disk and two banks try to get in.
#[tokio::test]
async fn releases_stay_the_same_when_the_leader_dies_during_unmasking() {
    let cluster = Cluster::start(Setup::default()).await;
    cluster.arm_failpoint(ANY_NODE, "result_stored", "fail");
    let round = cluster.open_round().await;
    round.submit_all().await;
    let bodiless = round.prove_update(9, 0);
    round.send_header(&bodiless).await;
    cluster.release_clock();
    round.wait_for_phase(Phase::Sealed).await;
    let releases = wait_for_releases(&cluster).await;
    let subset_size = cluster
        .operator
        .get_session()
        .get_committees()
        .get_latest()
        .get_subset_size();
    assert!(
        releases
            .chunks(subset_size)
            .all(|holders| holders.iter().all(|release| *release == holders[0]))
    );

    let leader = cluster.wait_for_leader().await;
    cluster.nodes.wipe_node(leader).unwrap();
    round
        .expect_refusal(&round.prove_update(8, 0), "late")
        .await;
    round.expect_refusal(&bodiless, "body_missing").await;
    cluster.start_nodes(&[leader]);
    assert!(wait_for_releases(&cluster).await == releases);

    cluster.disarm_failpoint(ANY_NODE, "result_stored");
    round.expect_publication().await;
    cluster.assert_no_exits();
}

/// The sealed set cannot shrink either, and an abort ends the releases.
#[tokio::test]
async fn revocation_after_the_seal_changes_no_release() {
    let cluster = Cluster::start(Setup::default()).await;
    cluster.arm_failpoint(ANY_NODE, "result_stored", "fail");
    let round = cluster.open_round().await;
    round.submit_all().await;
    cluster.release_clock();
    let releases = wait_for_releases(&cluster).await;
    cluster
        .operate(Operation::Revoke(proofgate_core::BankId(2).into()))
        .await;
    cluster.nodes.kill_nodes();
    cluster.start_nodes(&cluster.list_all_nodes());
    assert!(wait_for_releases(&cluster).await == releases);

    abort_round(&cluster).await;
    round.expect_abort().await;
    for coordinator in cluster.list_coordinators() {
        cluster.wait_until_caught_up(coordinator).await;
    }
    assert_no_release(&cluster).await;
    cluster.assert_no_exits();
}
