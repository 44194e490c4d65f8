//! Commands receive their data once, and go on for as long as it arrives.

use std::time::Duration;

use proofgate_client::{Operator, OperatorConfig};
use proofgate_core::{BankId, RoundSettings};
use proofgate_model::{Model, OptimizerState};
use proofgate_sim::{network::AccessLink, workload::LinkShare};

use crate::support::{
    cluster::{TestCluster, create_settings},
    wait_until,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns an operator behind a link of `mbit_s`, and that link.
fn open_slow_operator(cluster: &TestCluster, mbit_s: f64) -> (Operator, AccessLink) {
    let share = LinkShare {
        mbit_s: Some(mbit_s),
        ..LinkShare::default()
    };
    let link = AccessLink::start(share, None).unwrap();
    let path = cluster.get_directory().get_operator_config_path();
    let mut config = OperatorConfig::load(&path).unwrap();
    config.proxy = Some(link.get_address().into());
    config.timeouts.request = REQUEST_TIMEOUT;
    (Operator::open(&config).unwrap(), link)
}

fn count_received_bytes(operator: &Operator) -> usize {
    operator.get_session().get_client().get_byte_counts().1 as usize
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chain_of_orders_may_take_longer_than_the_request_timeout() {
    const FILE_BYTES: usize = 1_000_000;
    let cluster = TestCluster::start_minimal(create_settings()).await;
    for name in ["a", "b", "c"] {
        (cluster.operator_shell).write_file("file", name.repeat(FILE_BYTES));
        cluster.run_operator("attach --file file");
    }
    let (operator, _link) = open_slow_operator(&cluster, 2.0);
    let expected = cluster.operator.get_chain_head().await.unwrap();
    let ordered = operator.get_ordered_state().await.unwrap();
    assert_eq!(Some(ordered.chain.get_head()), expected);
    assert!(count_received_bytes(&operator) < 2 * 3 * FILE_BYTES);

    // Every coordinator sends the chain again.
    let (operator, _link) = open_slow_operator(&cluster, 4.0);
    let retained = operator.read_retained(Vec::new(), &[]).await.unwrap();
    assert!(retained.quorum_error.is_none());
    let (operator, _link) = open_slow_operator(&cluster, 4.0);
    let proposals = operator.list_proposals().await.unwrap();
    assert_eq!(Some(proposals.state.operator_chain.get_head()), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proofs_may_take_longer_than_the_request_timeout() {
    const DIMENSION: usize = 1_000_000;
    let settings = RoundSettings {
        retain_proofs: true,
        ..create_settings()
    };
    let cluster = TestCluster::create(0, 0, settings).start_nodes().await;
    let model = Model::from_flat(&vec![0.0; DIMENSION]).unwrap();
    (cluster
        .operator
        .load_model(&model, &OptimizerState::default())
        .await)
        .unwrap();
    cluster.open_held_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![0_i16; DIMENSION]).await.unwrap();
    cluster.end_round(&bank, &round).await;
    let session = cluster.operator.get_session();
    let bundle = session.fetch_audit_bundle(None, true).await.unwrap();
    let data = bundle.publication.unwrap();
    let proof_bytes = data.proofs.as_ref().unwrap()[0].len();

    let (operator, _link) = open_slow_operator(&cluster, 1.0);
    let sources = session.get_round().await.unwrap().sources;
    let fetch = operator.get_session().fetch_proofs(
        &bundle.announcement.statement,
        &data.participants,
        &sources,
    );
    assert_eq!(Some(fetch.await.unwrap()), data.proofs);
    assert!(count_received_bytes(&operator) < 2 * proof_bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copies_of_a_model_may_take_longer_than_the_request_timeout() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let failpoint = cluster.get_directory().get_path().join("model_order");
    std::fs::write(&failpoint, "fail").unwrap();
    let (operator, _link) = open_slow_operator(&cluster, 100.0);
    let (model, state) = (
        Model::from_flat(&vec![1.0; 100_000]).unwrap(),
        OptimizerState::default(),
    );
    let release_order = async {
        wait_until("the copies", async || {
            failpoint.with_extension("fired").exists()
        })
        .await;
        // Longer than an upload and its repetition without chunks wait for a silent coordinator.
        tokio::time::sleep(9 * REQUEST_TIMEOUT).await;
        std::fs::remove_file(&failpoint).unwrap();
    };
    let (loaded, ()) = tokio::join!(operator.load_model(&model, &state), release_order);
    loaded.unwrap();
    let sent_bytes = operator.get_session().get_client().get_byte_counts().0;
    assert!(sent_bytes < 2 * model.as_bytes().len() as u64);
}
