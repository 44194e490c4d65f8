//! A cluster with a long past. `PROOFGATE_ROUND_COUNT=52560` gives it that of a year.

use std::{sync::Arc, time::Instant};

use proofgate_core::{
    AbortReason, Certificate, CoordinatorId, Digest, Endorsed, Role, RoundResult, RoundSettings,
    Signed, Statement, state::ClusterState,
};
use proofgate_proto::{get_endpoint, operator::ReadState};
use proofgate_transport::Identity;

use crate::support::{
    DIMENSION, TIMEOUT,
    cluster::{TestCluster, create_settings},
    parse_principal, wait_until,
};

/// Appends signed aborts up to `round_count`, each as long as a certificate with a report. The first 1,000
/// are so long that they do not fit into one response.
fn extend_certificates(state: &mut ClusterState, signers: &[Identity], round_count: u64) {
    let first = state.certificates[0].statement.clone();
    for round in 2..=round_count {
        let result = RoundResult::Aborted(AbortReason::Operator {
            operator: parse_principal("operator-1"),
            reason: "x".repeat(if round <= 1_001 { 4_200 } else { 500 }),
        });
        let mut endorsed = Endorsed::new(Certificate {
            round,
            previous_certificate: state
                .certificates
                .last()
                .unwrap()
                .statement
                .compute_digest(),
            announcement: Digest::compute(&round.to_le_bytes()),
            result,
            ..first.clone()
        });
        for signer in signers {
            let principal = signer.get_principal();
            let signed = Signed::sign(
                endorsed.statement.clone(),
                principal,
                signer.get_signing_key(),
            );
            (endorsed.signatures).insert(CoordinatorId(principal.id), signed.signature);
        }
        state.certificates.push(Arc::new(endorsed));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audits_exports_and_a_rejoin_work_after_many_rounds() {
    let round_count =
        std::env::var("PROOFGATE_ROUND_COUNT").map_or(1_100, |it| it.parse().unwrap());
    let settings = RoundSettings {
        retained_rounds: 1,
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let (bank, shell) = (&cluster.open_banks()[0], &cluster.operator_shell);
    let run_round = async |value: f32| {
        cluster.open_held_round().await;
        let round = bank.await_next_round().await.unwrap();
        bank.submit(&round, vec![value; DIMENSION]).await.unwrap();
        cluster.end_round(bank, &round).await;
    };
    run_round(0.1).await;
    (cluster.wait_for_every_status("round 1 is applied", |it| it.restorable_rounds == [1])).await;
    let session = cluster.operator.get_session();
    let endpoint = get_endpoint(&session.get_committees().get_latest().members[0]);
    let encoded = session
        .get_client()
        .call(&endpoint, ReadState, TIMEOUT)
        .await;
    let mut state = ClusterState::decode(encoded.unwrap()).unwrap();

    // An eviction restarts the cluster from the signed statements of suspended coordinators.
    cluster.kill_nodes();
    let nodes = cluster.get_directory().list_nodes().unwrap();
    let signers = Vec::from_iter(
        nodes
            .iter()
            .map(|it| Identity::load(&it.get_identity_path()).unwrap()),
    );
    extend_certificates(&mut state, &signers, round_count);
    for node in &nodes {
        let suspended = [vec![1], state.encode()].concat();
        std::fs::write(node.get_data_path().join("suspended-state"), suspended).unwrap();
        cluster.start_node(node.node).unwrap();
    }
    let run_timed = |script: &str| {
        let start = Instant::now();
        shell.run_script(script);
        println!("{:.1?}: {script}", start.elapsed());
    };
    run_timed("proofgate operator evict coordinator-9 --non-member");
    bank.get_session().get_round().await.unwrap();
    session.get_round().await.unwrap();
    // Until the warm-up of three publications has ended, a bundle needs every certificate.
    for value in [0.2, 0.3, 0.4, 0.5] {
        run_round(value).await;
        run_timed("proofgate operator export --output export");
    }
    run_timed("proofgate audit verify-export export --consortium ../consortium.toml");
    run_timed("proofgate model get --output new.safetensors --config ../banks/2/bank.toml");
    run_timed("proofgate audit fetch --output round.audit");
    run_timed("proofgate audit verify round.audit --consortium ../consortium.toml");
    let bundle = session.fetch_audit_bundle(None, false).await.unwrap();
    assert_eq!(bundle.certificates.len(), 100);
    println!(
        "{}",
        shell.run_script("du -h round.audit export/certificates.json export/audits/*")
    );

    let (node, start) = (parse_principal("coordinator-1"), Instant::now());
    let is_ready = async || (cluster.get_status(node).await).is_ok_and(|it| it.is_ready);
    cluster.restart_node(node).unwrap();
    wait_until("the coordinator has restarted", is_ready).await;
    println!("{:.1?}: restart", start.elapsed());
    assert_eq!(cluster.get_status(node).await.unwrap().alarms, []);

    let start = Instant::now();
    cluster.wipe_node(node).unwrap();
    cluster.start_node(node).unwrap();
    wait_until("the empty coordinator has rejoined", is_ready).await;
    println!("{:.1?}: rejoin", start.elapsed());
    cluster.kill_node(cluster.list_nodes(Role::Coordinator)[1]);
    cluster.run_operator("pause");
}
