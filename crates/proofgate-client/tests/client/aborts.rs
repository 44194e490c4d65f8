//! An abort leaves the model unchanged, whoever has signed it.

use std::{sync::Arc, time::Duration};

use proofgate_client::Bank;
use proofgate_core::{BankId, BlobRef};

use crate::mock_cluster::Cluster;

#[tokio::test]
async fn an_abort_with_another_model_is_rejected() {
    for earlier_round_count in [0, 1] {
        let cluster = Cluster::start(1).await;
        for _ in 0..earlier_round_count {
            let mut service = cluster.lock_service();
            service.abort_round();
            service.open_round();
        }
        let mut config = cluster.create_config(BankId(0).into());
        config.timeouts.request = Duration::from_secs(3);
        config.timeouts.round = Some(Duration::from_secs(3));
        let bank = Bank::open(&config).unwrap();
        let round = bank.await_next_round().await.unwrap();
        {
            let mut service = cluster.lock_service();
            service.abort_round();
            let mut forged = service.certificates.pop().unwrap().statement.clone();
            forged.state.model = BlobRef::compute(b"another model");
            service
                .blobs
                .insert(forged.state.model, "another model".into());
            let forged = Arc::new(service.endorse(forged));
            service.certificates.push(forged);
        }
        let error = bank.await_round_result(&round).await.unwrap_err();
        assert!(error.to_string().contains("names another model"), "{error}");
    }
}
