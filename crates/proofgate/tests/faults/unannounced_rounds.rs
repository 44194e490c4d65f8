//! An eviction aborts a round before a majority has signed its announcement.

use proofgate_client::audit;
use proofgate_core::{
    RoundResult,
    state::{ClusterState, Operation},
};
use proofgate_proto::operator::ReadState;

use crate::{
    eviction::evict,
    support::{Cluster, Setup, run_with_timeout, wait_until},
};

#[tokio::test]
async fn round_that_an_eviction_aborts_at_its_opening_passes_its_audit() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let coordinators = cluster.list_leader_first().await;
    for &coordinator in &coordinators[..2] {
        cluster.arm_failpoint(coordinator, "sign_announcement", "fail");
    }
    let round_limit = Some(1);
    cluster.operate(Operation::Resume { round_limit }).await;
    let endpoint = cluster.get_endpoint(coordinators[2]);
    let has_signature = async || {
        let client = cluster.operator.get_session().get_client();
        let timeout = proofgate_core::timeouts::CALL_TIMEOUT;
        let bytes = client.call(&endpoint, ReadState, timeout).await.ok();
        let round = bytes.and_then(|bytes| ClusterState::decode(bytes).unwrap().round);
        round.is_some_and(|round| round.announcement.signatures.len() == 2)
    };
    wait_until("two signatures on the announcement", has_signature).await;
    assert_eq!(evict(&cluster, coordinators[0]).await.unwrap().round, 1);

    let session = cluster.get_session(1);
    let end = session.await_certificate(1, None, None);
    run_with_timeout("the certificate", end).await.unwrap();
    let bundle = session.fetch_audit_bundle(Some(1), false);
    let bundle = run_with_timeout("the bundle", bundle).await.unwrap();
    let path = cluster.nodes.get_directory().get_consortium_path();
    let consortium = proofgate_proto::load_consortium(&path).unwrap();
    let report = audit::verify(&consortium, &bundle, None).unwrap();
    assert!(matches!(report.result, RoundResult::Aborted(_)));
}
