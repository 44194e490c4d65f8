//! An eviction aborts a round before a majority has signed its announcement.

use proofgate_client::{ClientConfig, Operator, audit};
use proofgate_core::{
    CoordinatorId, OperatorKey, Principal, Role, RoundResult,
    state::{ClusterState, Operation},
};
use proofgate_proto::operator::ReadState;
use proofgate_transport::{Identity, pki};

use crate::{
    eviction::{evict, run_suspend},
    support::{Cluster, Setup, run_with_timeout, wait_until},
};

/// Opens round 1, and waits until `holder` has two signatures on its announcement.
async fn open_round_with_two_signatures(cluster: &Cluster, holder: Principal) {
    let round_limit = Some(1);
    cluster.operate(Operation::Resume { round_limit }).await;
    let endpoint = cluster.get_endpoint(holder);
    let has_signature = async || {
        let client = cluster.operator.get_session().get_client();
        let timeout = proofgate_core::timeouts::CALL_TIMEOUT;
        let bytes = client.call(&endpoint, ReadState, timeout).await.ok();
        let round = bytes.and_then(|bytes| ClusterState::decode(bytes).unwrap().round);
        round.is_some_and(|round| round.announcement.signatures.len() == 2)
    };
    wait_until("two signatures on the announcement", has_signature).await;
}

async fn expect_audited_abort(cluster: &Cluster) {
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

#[tokio::test]
async fn round_that_an_eviction_aborts_at_its_opening_passes_its_audit() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let coordinators = cluster.list_leader_first().await;
    for &coordinator in &coordinators[..2] {
        cluster.arm_failpoint(coordinator, "sign_announcement", "fail");
    }
    open_round_with_two_signatures(&cluster, coordinators[2]).await;
    assert_eq!(evict(&cluster, coordinators[0]).await.unwrap().round, 1);
    expect_audited_abort(&cluster).await;
}

/// Pins the key of `operator-2`, and returns its client.
async fn add_operator(cluster: &Cluster) -> Operator {
    let (directory, principal) = (
        cluster.nodes.get_directory(),
        Principal::new(Role::Operator, 2),
    );
    let mut config = ClientConfig::load(&directory.get_operator_config_path()).unwrap();
    config.identity_directory = directory.get_path().join(principal.to_string());
    let authority = directory.load_authority().unwrap();
    pki::issue_identity(&authority, &config.identity_directory, principal).unwrap();
    let identity = Identity::load(&config.identity_directory).unwrap();
    let (id, key) = (principal.id, identity.get_public_key());
    cluster
        .operate(Operation::AddOperator(OperatorKey { id, key }))
        .await;
    Operator::open(&config).unwrap()
}

/// A suspended member cannot catch up, and the eviction needs its signature on the announcement.
#[tokio::test]
async fn operator_that_a_suspended_member_does_not_know_completes_an_eviction() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let coordinators = cluster.list_leader_first().await;
    cluster.kill_nodes(&coordinators[3..]);
    let operator = add_operator(&cluster).await;
    cluster.arm_failpoint(coordinators[0], "sign_announcement", "fail");
    open_round_with_two_signatures(&cluster, coordinators[2]).await;
    cluster.kill_nodes(&coordinators);
    for &member in &coordinators[1..] {
        let output = run_suspend(&cluster, member);
        assert!(output.status.success(), "{output:?}");
    }
    cluster.start_nodes(&coordinators[1..]);
    let eviction = operator.evict_coordinator(CoordinatorId(coordinators[0].id));
    let certificate = run_with_timeout("the eviction", eviction).await.unwrap();
    assert_eq!(certificate.unwrap().round, 1);
    expect_audited_abort(&cluster).await;
}
