//! Aborts whose certificate waits for a signer.

use proofgate_core::state::{Operation, Phase};

use crate::support::{Cluster, Setup, run_with_timeout};

/// Three of four coordinators are up at the end, and one of them has signed the model.
#[tokio::test]
async fn abort_is_certified_with_a_signer_that_missed_the_vote() {
    let cluster = Cluster::start(Setup::new(4, 3)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let [leader, follower, failing, objector] = cluster.list_leader_first().await[..] else {
        unreachable!("the cluster has four coordinators");
    };
    for node in [leader, follower, failing] {
        cluster.arm_failpoint(node, "result_stored", "fail");
    }
    cluster.arm_failpoint(objector, "sign_certificate", "fail");
    cluster.arm_failpoint(failing, "sign_abort", "pause");
    cluster.release_clock();
    cluster
        .wait_for_failpoint(objector, "sign_certificate")
        .await;
    cluster.kill_nodes(&[objector]);
    let abort = Operation::Abort {
        round: round.number,
        reason: "test".into(),
    };
    let await_certificate = async {
        cluster.wait_for_failpoint(failing, "sign_abort").await;
        cluster.kill_nodes(&[failing]);
        cluster.disarm_failpoint(objector, "sign_certificate");
        cluster.start_nodes(&[objector]);
        cluster.wait_until_caught_up(objector).await;
        let certificate = (cluster.get_session(1)).await_certificate(round.number, None, None);
        certificate.await
    };
    let operate = async {
        _ = cluster.operator.operate(abort).await;
        std::future::pending().await
    };
    let race = async {
        tokio::select! {
            result = await_certificate => result,
            never = operate => never,
        }
    };
    run_with_timeout("the abort", race).await.unwrap();
    round.expect_abort().await;
}

#[tokio::test]
async fn reads_of_an_aborted_round_await_its_certificate() {
    let cluster = Cluster::start(Setup::new(3, 3)).await;
    let round = cluster.open_round().await;
    let coordinators = cluster.list_leader_first().await;
    for &node in &coordinators {
        cluster.arm_failpoint(node, "sign_abort", "fail");
    }
    let abort = cluster.operator.operate(Operation::Abort {
        round: round.number,
        reason: "test".into(),
    });
    let read = async {
        round.wait_for_phase(Phase::Aborted).await;
        let session = cluster.get_session(1);
        let release_signers = async {
            // This call follows the first calls of both reads.
            let info = session.get_round().await.unwrap();
            assert!(info.latest_certificate.is_none());
            for &node in &coordinators {
                cluster.disarm_failpoint(node, "sign_abort");
            }
        };
        tokio::join!(
            session.fetch_audit_bundle(Some(round.number), false),
            session.get_model_state(Some(round.number)),
            release_signers,
        )
    };
    let both = Box::pin(async { tokio::join!(abort, read) });
    let (aborted, (bundle, model_state, ())) = run_with_timeout("the abort", both).await;
    aborted.unwrap();
    let (bundle, (state, _)) = (bundle.unwrap(), model_state.unwrap());
    let certificate = &bundle.certificates.last().unwrap().statement;
    assert_eq!(
        (certificate.round, certificate.state),
        (round.number, state)
    );
    assert!(certificate.get_publication().is_none());
}
