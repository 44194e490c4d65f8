//! Submissions, receipts and recovery from the bank's own crash.

use std::{path::PathBuf, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_client::{Accepted, Bank, Error, read_receipt};
use proofgate_core::{AbortReason, BankId, Refusal, Statement};

use crate::{
    mock_cluster::{Cluster, Fault, flip_last_bit, wait_until},
    mock_service::COORDINATE_BOUND,
};

const STEP: f32 = 1.0 / 32_768.0;

fn get_submission_path(bank: &Bank, round: u64) -> PathBuf {
    bank.get_receipt_path(round)
        .ancestors()
        .nth(2)
        .unwrap()
        .join(format!("submission-{round}.bin"))
}

#[track_caller]
fn get_first_receipt(result: Result<Accepted, Error>) -> Accepted {
    match result {
        Err(Error::AlreadySubmitted(first)) => *first,
        result => panic!("expected AlreadySubmitted, received {result:?}"),
    }
}

#[tokio::test]
async fn a_restarted_bank_leaves_time_for_an_upload_as_slow_as_its_last() {
    const UPLOAD_DURATION: std::time::Duration = std::time::Duration::from_secs(1);
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let mut round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![STEP]).await.unwrap();
    Arc::make_mut(&mut round.announcement).statement.duration_ms = 60_000;
    let first_deadline = bank.get_training_deadline(&round);
    let options = proofgate_client::SendOptions {
        upload_duration: UPLOAD_DURATION,
        ..Default::default()
    };
    bank.send_with_options(&prepared, options).await.unwrap();
    let restarted = cluster.open_bank(0);
    let is_earlier =
        || restarted.get_training_deadline(&round) < first_deadline - UPLOAD_DURATION / 2;
    crate::mock_cluster::wait_until(is_earlier).await;
}

#[tokio::test]
async fn a_submission_without_a_stored_digest_is_compared_by_its_norm() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let accepted = bank.submit(&round, vec![STEP]).await.unwrap();
    std::fs::remove_dir_all(get_submission_path(&bank, 1).with_file_name("updates")).unwrap();
    assert_eq!(bank.submit(&round, vec![STEP]).await.unwrap(), accepted);
    assert_eq!(
        get_first_receipt(bank.submit(&round, vec![2.0 * STEP]).await),
        accepted
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_takes_one_upload_and_yields_a_receipt_and_the_mean() {
    let cluster = Cluster::start(2).await;
    let (bank, other_bank) = (cluster.open_bank(0), cluster.open_bank(1));
    let round = bank.await_next_round().await.unwrap();
    let calls = Arc::new(Mutex::new(Vec::new()));
    let observed_calls = calls.clone();
    bank.get_session()
        .set_observer(Arc::new(move |observation| {
            observed_calls
                .lock()
                .push(observation.path.rsplit('/').next().unwrap())
        }));

    let accepted = bank.submit(&round, vec![10_i16, -4]).await.unwrap();
    // Spawning checks that the futures are Send.
    let other_round = round.clone();
    tokio::spawn(async move {
        other_bank
            .submit(&other_round, vec![20.0 * STEP, 0.0])
            .await
            .unwrap()
    })
    .await
    .unwrap();
    cluster.advance_round();
    let ended = bank.await_round_end(&round).await.unwrap();

    // The upload runs beside the polls, and the receipt can overtake its response.
    let mut calls = calls.lock().clone();
    calls.retain(|&call| call != "Upload");
    calls.dedup();
    assert_eq!(calls, ["Submit", "AwaitCertificate"]);
    assert_eq!(cluster.count_calls("Upload"), 2);
    assert_eq!(ended.model.to_flat(), [15.0 * STEP, -2.0 * STEP]);
    assert_eq!(ended.get_abort_reason(), None);
    assert_eq!(read_receipt(&bank.get_receipt_path(1)).unwrap(), accepted);
    assert!(get_submission_path(&bank, 1).exists());
    assert_eq!(bank.await_next_round().await.unwrap().get_number(), 2);
    assert!(!get_submission_path(&bank, 1).exists());
    assert_eq!(
        bank.submit(&round, vec![10_i16, -4]).await.unwrap(),
        accepted
    );
    assert_eq!(
        get_first_receipt(bank.submit(&round, vec![-4_i16, 10]).await),
        accepted
    );
}

#[tokio::test]
async fn an_update_outside_the_bounds_is_clipped_or_never_sent() {
    let cluster = Cluster::start(2).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let error = bank
        .submit(&round, vec![COORDINATE_BOUND as i16 + 1, 0])
        .await
        .unwrap_err();
    assert!(
        matches!(&error, Error::Unprovable(cause) if cause.contains("update[0] exceeds coordinate_bound")),
        "{error}"
    );
    assert!(matches!(
        bank.submit(&round, vec![f32::NAN, 0.0]).await,
        Err(Error::Model(_))
    ));
    assert!(matches!(
        bank.submit(&round, vec![0.0_f32]).await,
        Err(Error::Model(_))
    ));
    assert_eq!(cluster.count_calls("Submit"), 0);

    assert!(
        bank.submit(&round, vec![1e30_f32, 0.0])
            .await
            .unwrap()
            .clipping
            .unwrap()
            .is_clipped()
    );
    cluster.advance_round();
    assert_eq!(
        bank.await_round_end(&round).await.unwrap().model.to_flat(),
        [f32::from(COORDINATE_BOUND) * STEP, 0.0]
    );
}

#[tokio::test]
async fn a_restarted_bank_sends_its_first_submission() {
    let cluster = Cluster::start(1).await;
    let crashed_bank = cluster.open_bank(0);
    let round = crashed_bank.await_round(1).await.unwrap();
    let prepared = crashed_bank.prepare(&round, vec![7_i16]).await.unwrap();
    assert!(!prepared.is_resumed);

    let bank = cluster.open_bank(0);
    let round = bank.await_round(1).await.unwrap();
    assert!(bank.prepare(&round, vec![9_i16]).await.unwrap().is_resumed);
    let accepted = get_first_receipt(bank.submit(&round, vec![9_i16]).await);
    assert_eq!(
        accepted.receipt.acceptance.submission,
        prepared.get_header().compute_digest()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_processes_of_one_bank_make_one_commitment() {
    let cluster = Cluster::start(1_000).await;
    let banks: Vec<_> = (0..6).map(|_| cluster.open_bank(0)).collect();
    let round = banks[0].await_round(1).await.unwrap();
    let submissions = banks
        .iter()
        .zip(0_i16..)
        .map(|(bank, value)| bank.submit(&round, vec![value; 1_000]));
    let mut results = futures::future::join_all(submissions).await;
    let winner_index = results.iter().position(Result::is_ok).unwrap();
    let accepted = results.remove(winner_index).unwrap();
    assert!(
        results
            .into_iter()
            .map(get_first_receipt)
            .all(|first| first == accepted)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn awaiting_the_next_round_completes_a_submission_and_uploads_a_lost_body() {
    // At this dimension, the body is read from the saved file.
    let cluster = Cluster::start(200_000).await;
    let crashed_bank = cluster.open_bank(0);
    let round = crashed_bank.await_next_round().await.unwrap();
    crashed_bank
        .prepare(&round, vec![1_i16; 200_000])
        .await
        .unwrap();

    let bank = cluster.open_bank(0);
    let receipt_path = bank.get_receipt_path(1);
    let next_round = tokio::spawn(async move { bank.await_next_round().await });
    wait_until(|| receipt_path.exists()).await;
    let key = (1, BankId(0));
    cluster.lock_service().entries.get_mut(&key).unwrap().body = None;
    wait_until(|| cluster.lock_service().entries[&key].body.is_some()).await;
    cluster.advance_round();

    let next_round = next_round.await.unwrap().unwrap();
    assert_eq!(
        (next_round.get_number(), next_round.model.to_flat()),
        (2, vec![STEP; 200_000])
    );
}

#[tokio::test]
async fn a_resend_gets_its_receipt_although_the_saved_body_was_removed() {
    let cluster = Cluster::start(200_000).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16; 200_000]).await.unwrap();
    let accepted = bank.send(&prepared).await.unwrap();
    std::fs::remove_file(get_submission_path(&bank, 1)).unwrap();
    (0..3).for_each(|index| cluster.set_fault(index, Fault::Slow(Duration::from_millis(100))));
    let resent = bank.send_with_options(&prepared, Default::default()).await;
    assert_eq!(resent.unwrap().receipt, accepted.receipt);
}

#[tokio::test]
async fn an_aborted_round_reports_its_reason_and_refuses_late_submissions() {
    let cluster = Cluster::start(1).await;
    let (bank, late_bank) = (cluster.open_bank(0), cluster.open_bank(1));
    let round = bank.await_next_round().await.unwrap();
    cluster.lock_service().abort_round();
    let ended = bank.await_round_end(&round).await.unwrap();
    assert_eq!(
        ended.get_abort_reason(),
        Some(&AbortReason::TooFewParticipants {
            accepted: 0,
            required: 1
        })
    );
    assert_eq!(ended.model, round.model);
    for bank in [bank, late_bank] {
        assert!(matches!(
            bank.submit(&round, vec![1_i16]).await,
            Err(Error::Refused(Refusal::Late { round: 1 }))
        ));
    }
}

#[tokio::test]
async fn a_corrupt_saved_submission_is_not_replaced_and_costs_one_round() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    bank.prepare(&round, vec![1_i16]).await.unwrap();
    let path = get_submission_path(&bank, 1);
    std::fs::write(&path, flip_last_bit(&std::fs::read(&path).unwrap())).unwrap();

    let error = bank
        .submit(&round, vec![1_i16])
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("submission-1.bin: the file is corrupt"),
        "{error}"
    );
    cluster.lock_service().abort_round();
    cluster.lock_service().open_round();
    assert_eq!(bank.await_next_round().await.unwrap().get_number(), 2);
}
