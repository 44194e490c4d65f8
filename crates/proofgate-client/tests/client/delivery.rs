//! Derived and downloaded models.

use std::sync::Arc;

use proofgate_client::{Bank, ClientConfig, Error, ModelDelivery};
use proofgate_core::{BankId, RoundResult};
use proofgate_model::{Model, OptimizerKind};
use proofgate_transport::Status;

use crate::mock_cluster::{Cluster, Fault, wait_until};

/// The model is too large to be inline.
const DIMENSION: usize = 20_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_derived_model_equals_the_downloaded_one_and_is_shared() {
    for optimizer in [
        OptimizerKind::FedAvg,
        OptimizerKind::FedAvgM,
        OptimizerKind::FedAdam,
    ] {
        let cluster = Cluster::start(DIMENSION).await;
        cluster.lock_service().optimizer = optimizer;
        let bank = cluster.open_bank(0);
        let config = ClientConfig {
            model_delivery: ModelDelivery::Download,
            ..cluster.create_config(BankId(1).into())
        };
        let downloading_bank = Bank::open(&config).unwrap();
        let mut round = bank.await_next_round().await.unwrap();
        downloading_bank.await_next_round().await.unwrap();
        for value in 1..=3_i16 {
            bank.submit(&round, vec![value; DIMENSION]).await.unwrap();
            cluster.advance_round();
            let certificate = cluster
                .lock_service()
                .certificates
                .last()
                .unwrap()
                .statement
                .clone();
            let RoundResult::Published(publication) = certificate.result else {
                panic!("the round is published")
            };
            cluster.take_blob_reads();

            round = bank.await_next_round().await.unwrap();
            assert_eq!(cluster.take_blob_reads(), [publication.aggregate]);
            let downloaded = downloading_bank.await_next_round().await.unwrap().model;
            assert_eq!(cluster.take_blob_reads(), [certificate.state.model]);
            assert_eq!(*round.model, cluster.lock_service().model);
            assert!(Arc::ptr_eq(&round.model, &downloaded));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bank_that_joins_later_fetches_the_optimizer_state_and_then_derives() {
    let cluster = Cluster::start(DIMENSION).await;
    cluster.lock_service().optimizer = OptimizerKind::FedAdam;
    let (founder, joiner) = (cluster.open_bank(0), cluster.open_bank(1));
    for round_number in 1..=20 {
        let round = founder.await_next_round().await.unwrap();
        if round_number >= 3 {
            joiner.await_next_round().await.unwrap();
        }
        founder
            .submit(&round, vec![1_i16; DIMENSION])
            .await
            .unwrap();
        cluster.advance_round();
        cluster.take_blob_reads();
        if round_number >= 3 {
            assert_eq!(
                *joiner.await_round_end(&round).await.unwrap().model,
                cluster.lock_service().model
            );
            let model = cluster
                .lock_service()
                .certificates
                .last()
                .unwrap()
                .statement
                .state
                .model;
            if !cluster.take_blob_reads().contains(&model) {
                return;
            }
        }
    }
    panic!("the bank downloaded the model in every round");
}

#[tokio::test]
async fn corrupt_blobs_are_read_from_another_node() {
    let cluster = Cluster::start(DIMENSION).await;
    cluster.set_fault(0, Fault::Byzantine);
    let bank = cluster.open_bank(1);
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![1_i16; DIMENSION]).await.unwrap();
    cluster.advance_round();
    assert_eq!(
        *bank.await_round_end(&round).await.unwrap().model,
        cluster.lock_service().model
    );

    let session = bank.get_session();
    assert_eq!(session.get_model(Some(0)).await.unwrap(), *round.model);
    assert_eq!(
        session.get_model(None).await.unwrap(),
        cluster.lock_service().model
    );
    assert!(matches!(
        session.get_model(Some(2)).await,
        Err(Error::NotFound(_))
    ));
}

#[tokio::test]
async fn a_derived_model_that_does_not_match_is_downloaded() {
    let cluster = Cluster::start(DIMENSION).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![1_i16; DIMENSION]).await.unwrap();
    // The service takes its step from other weights, as if its arithmetic differed.
    cluster.lock_service().model = Model::from_flat(&[1.0; DIMENSION]).unwrap();
    cluster.advance_round();
    let ended = bank.await_round_end(&round).await.unwrap();
    assert_eq!(*ended.model, cluster.lock_service().model);
}

#[tokio::test]
async fn a_bank_that_holds_the_model_downloads_nothing() {
    let cluster = Cluster::start(DIMENSION).await;
    let (bank, model) = (cluster.open_bank(0), cluster.lock_service().model.clone());
    let other_model = Model::from_flat(&[1.0; DIMENSION]).unwrap();
    let error = bank
        .await_round_for_model(other_model.into())
        .await
        .unwrap_err();
    assert!(
        matches!(error, Error::StaleModel { round: 1, .. }),
        "{error}"
    );
    let round = bank.await_round_for_model(model.into()).await.unwrap();
    bank.submit(&round, vec![1_i16; DIMENSION]).await.unwrap();
    cluster.advance_round();
    bank.await_round_result(&round).await.unwrap();
    assert_eq!(cluster.take_blob_reads(), []);
}

/// Lets `bank` wait for the end of a round, which is published once it has subscribed and `fault` has hit node 0.
async fn receive_result(cluster: &Cluster, bank: &Bank, fault: Fault) {
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![1_i16; DIMENSION]).await.unwrap();
    let publish = async {
        wait_until(|| cluster.count_calls("SubscribeToResult") > 0).await;
        cluster.set_fault(0, fault);
        cluster.advance_round();
    };
    let ended = tokio::join!(bank.await_round_end(&round), publish)
        .0
        .unwrap();
    let service = cluster.lock_service();
    assert_eq!(
        (&ended.certificate, &*ended.model),
        (&service.certificates[0], &service.model)
    );
}

#[tokio::test]
async fn the_aggregate_follows_the_certificate_without_a_request() {
    let cluster = Cluster::start(DIMENSION).await;
    let bank = cluster.open_bank(0);
    (1..3).for_each(|index| cluster.set_fault(index, Fault::Paused));
    receive_result(&cluster, &bank, Fault::OnlyResults).await;
}

#[tokio::test]
async fn a_bank_leaves_a_subscription_that_is_silent_or_wrong() {
    for fault in [
        Fault::Paused,
        Fault::Byzantine,
        Fault::ForgedResult,
        Fault::Failing(Status::unavailable("restarting")),
    ] {
        let cluster = Cluster::start(DIMENSION).await;
        receive_result(&cluster, &cluster.open_bank(1), fault).await;
    }
}

#[tokio::test]
async fn a_bank_subscribes_elsewhere_before_the_certificate_if_its_node_is_down() {
    let cluster = Cluster::start(DIMENSION).await;
    let bank = cluster.open_bank(1);
    let round = bank.await_next_round().await.unwrap();
    cluster.set_fault(0, Fault::Paused);
    cluster.lock_service().down_count = 1;
    tokio::select! {
        ended = bank.await_round_end(&round) => panic!("the round is open, but the result is {ended:?}"),
        () = wait_until(|| cluster.nodes[1].calls.lock().contains(&"SubscribeToResult")) => {}
    }
}

#[tokio::test]
async fn a_model_that_no_node_retains_is_not_found() {
    let cluster = Cluster::start(DIMENSION).await;
    cluster.lock_service().blobs.clear();
    let error = cluster
        .open_bank(0)
        .get_session()
        .get_model(None)
        .await
        .unwrap_err();
    assert!(matches!(error, Error::NotFound(_)), "{error}");
}
