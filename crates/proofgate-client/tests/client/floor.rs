//! The floor on participants in a bank's own `consortium.toml`.

use proofgate_client::Error;
use proofgate_core::Consortium;

use crate::mock_cluster::Cluster;

#[tokio::test]
async fn a_bank_sends_nothing_in_a_round_below_its_floor() {
    let cluster = Cluster::start(8).await;
    let consortium = Consortium {
        participant_floor: Some(2),
        ..cluster.consortium.clone()
    };
    let path = cluster.directory.path().join("consortium.toml");
    std::fs::write(path, toml::to_string(&consortium).unwrap()).unwrap();
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let error = bank.submit(&round, vec![1_i16; 8]).await.unwrap_err();
    assert!(
        matches!(&error, Error::Inconsistent(cause) if cause.contains("participant_floor of 2")),
        "{error}"
    );
    assert_eq!(
        cluster.count_calls("Submit") + cluster.count_calls("Upload"),
        0
    );
}
