//! A signer that has signed the model, and misses the vote on an abort.

use std::time::Duration;

use proofgate_core::state::Operation;
use tokio::time::timeout;

use crate::support::{Cluster, Setup, run_with_timeout};

/// Three of four coordinators are up at the end, and only two of them may sign the abort.
#[tokio::test]
#[should_panic(expected = "known issue: the aborted round has no certificate")]
async fn known_issue_abort_is_certified_with_a_signer_that_missed_the_vote() {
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
        timeout(Duration::from_secs(5), certificate).await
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
    let result = run_with_timeout("the abort", race).await;
    (result.expect("known issue: the aborted round has no certificate")).unwrap();
}
