//! What a bank's state directory holds is the answer, and a failure of its disk costs at most a round.

use std::{
    fs,
    path::{Path, PathBuf},
    pin::pin,
    sync::{Arc, Once},
    time::Duration,
};

use proofgate_client::{Bank, Error, ReceiptFile, read_refusal};
use proofgate_core::{BankId, BankSigned, Digest, Header, Outcome, Refusal};
use proofgate_model::ModelUpdate;
use proofgate_transport::Status;

use crate::mock_cluster::{Cluster, Fault};

const STEP: f32 = 1.0 / 32_768.0;

fn get_directory(bank: &Bank) -> PathBuf {
    bank.get_receipt_path(1).ancestors().nth(2).unwrap().into()
}

#[tokio::test]
async fn a_receipt_is_the_answer_after_the_service_has_forgotten_it() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    let accepted = bank.send(&prepared).await.unwrap();
    cluster.advance_round();
    cluster.lock_service().entries.clear();

    let restarted = cluster.open_bank(0);
    assert_eq!(restarted.await_next_round().await.unwrap().get_number(), 2);
    assert_eq!(bank.send(&prepared).await.unwrap(), accepted);
    assert!(!get_directory(&bank).join("refusals").exists());
}

#[tokio::test]
async fn a_slow_process_returns_the_receipt_of_the_other_one() {
    let cluster = Cluster::start(1).await;
    let (bank, slow_bank) = (cluster.open_bank(0), cluster.open_bank(0));
    let round = slow_bank.await_next_round().await.unwrap();
    let accepted = bank.submit(&round, vec![1_i16]).await.unwrap();
    cluster.advance_round();
    bank.await_next_round().await.unwrap();

    let prepared = slow_bank.prepare(&round, vec![1_i16]).await.unwrap();
    assert_eq!(slow_bank.send(&prepared).await.unwrap(), accepted);
    let prepared = slow_bank.prepare(&round, vec![2_i16]).await.unwrap();
    let error = slow_bank.send(&prepared).await.unwrap_err();
    assert!(matches!(error, Error::AlreadySubmitted(_)), "{error}");
    assert_eq!(slow_bank.await_next_round().await.unwrap().get_number(), 2);
    assert_eq!(cluster.count_calls("SignRefusal"), 0);
}

#[tokio::test]
async fn a_signed_refusal_is_the_answer_without_a_second_commitment() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    cluster.lock_service().abort_round();
    cluster.lock_service().open_round();
    for bank in [bank, cluster.open_bank(0)] {
        let error = bank.submit(&round, vec![1_i16]).await.unwrap_err();
        assert!(matches!(error, Error::Refused(Refusal::Late { round: 1 })));
        assert_eq!(bank.await_next_round().await.unwrap().get_number(), 2);
        let refusals = fs::read_dir(get_directory(&bank).join("refusals")).unwrap();
        assert_eq!(refusals.count(), 1);
    }
}

#[tokio::test]
async fn resend_of_a_late_submission_needs_no_further_signature() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    cluster.lock_service().abort_round();
    let error = bank.send(&prepared).await.unwrap_err();
    assert!(matches!(error, Error::Refused(Refusal::Late { round: 1 })));
    (1..3).for_each(|index| cluster.set_fault(index, crate::mock_cluster::Fault::Paused));
    let options = proofgate_client::SendOptions {
        first_coordinator: Some(proofgate_core::CoordinatorId(1)),
        ..Default::default()
    };
    let error = bank
        .send_with_options(&prepared, options)
        .await
        .unwrap_err();
    assert!(matches!(error, Error::Refused(Refusal::Late { round: 1 })));
}

#[tokio::test]
async fn the_same_weights_with_other_metrics_get_the_same_receipt() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let accepted = bank.submit(&round, vec![STEP]).await.unwrap();
    let update = ModelUpdate {
        metrics: [("loss".into(), 0.5)].into(),
        ..vec![STEP].into()
    };
    assert_eq!(bank.submit(&round, update).await.unwrap(), accepted);
}

#[tokio::test]
async fn a_submission_that_cannot_be_read_is_kept_and_completed_later() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let accepted = bank.submit(&round, vec![1_i16]).await.unwrap();
    fs::remove_file(bank.get_receipt_path(1)).unwrap();
    let path = get_directory(&bank).join("submission-1.bin");
    let moved_path = path.with_extension("moved");
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    cluster.advance_round();

    let restarted = cluster.open_bank(0);
    assert_eq!(restarted.await_next_round().await.unwrap().get_number(), 2);
    assert!(path.is_symlink());
    fs::rename(&moved_path, &path).unwrap();
    restarted.await_round(2).await.unwrap();
    assert_eq!(restarted.find_receipt(1).await, Some(accepted));
    assert!(!path.exists());
}

#[tokio::test]
async fn files_that_cannot_be_written_do_not_end_the_loop() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    let directory = get_directory(&bank);
    fs::create_dir(directory.join("chain.bin")).unwrap();
    fs::remove_dir(directory.join("receipts")).unwrap();
    std::os::unix::fs::symlink("missing", directory.join("receipts")).unwrap();
    let error = bank.send(&prepared).await.unwrap_err().to_string();
    assert!(error.contains("was accepted in round 1"), "{error}");
    cluster.advance_round();
    bank.await_round_result(&round).await.unwrap();
    assert_eq!(bank.await_next_round().await.unwrap().get_number(), 2);

    fs::remove_dir(directory.join("chain.bin")).unwrap();
    fs::remove_file(directory.join("receipts")).unwrap();
    bank.await_round(2).await.unwrap();
    assert!(bank.find_receipt(1).await.is_some());
}

/// Leaves the records of an update as `release` wrote them.
fn downgrade_records(directory: &Path, release: &str) {
    for entry in fs::read_dir(directory.join("updates")).unwrap() {
        let path = entry.unwrap().path();
        let is_sent_record = path.to_str().unwrap().contains("/sent-");
        match (release, is_sent_record) {
            ("0.1", _) | ("0.2", true) => fs::remove_file(path).unwrap(),
            ("0.2" | "0.3", false) => {
                let record = [&[1], &fs::read(&path).unwrap()[1..33]].concat();
                fs::write(path, [&record[..], &Digest::compute(&record).0].concat()).unwrap();
            }
            _ => {}
        }
    }
}

#[tokio::test]
async fn an_update_of_another_cluster_is_not_sent_again() {
    for release in ["0.1", "0.2", "0.3", "current"] {
        let (lost, restored) = (Cluster::start(1).await, Cluster::start(1).await);
        let bank = lost.open_bank(0);
        let round = bank.await_next_round().await.unwrap();
        bank.submit(&round, vec![STEP]).await.unwrap();
        downgrade_records(&get_directory(&bank), release);

        let open_bank = |id| {
            let mut config = restored.create_config(BankId(id).into());
            config.state_directory = lost.directory.path().join("state");
            Bank::open(&config).unwrap()
        };
        let (bank, other_bank) = (open_bank(0), open_bank(1));
        let round = bank.await_next_round().await.unwrap();
        let error = bank.submit(&round, vec![STEP]).await.unwrap_err();
        assert!(
            matches!(error, Error::RepeatedInOtherCluster { round: 1, .. }),
            "{release}: {error}"
        );
        assert_eq!(restored.count_calls("Submit"), 0);
        bank.submit(&round, vec![2.0 * STEP]).await.unwrap();
        other_bank.submit(&round, vec![STEP]).await.unwrap();
    }
}

#[tokio::test]
async fn the_outcomes_of_new_coordinators_are_obtained_and_verify_against_the_founders() {
    let cluster = Cluster::start(1).await;
    // The bank learns of no change by chance, from the periodic call to a second coordinator.
    let mut config = cluster.create_config(BankId(2).into());
    config.timeouts.request = Duration::from_secs(3_600);
    let bank = Bank::open(&config).unwrap();
    let round = bank.await_next_round().await.unwrap();
    cluster.lock_service().abort_round();
    for index in [0, 1] {
        let member = cluster.members[3 + index].clone();
        cluster.lock_service().replace_coordinator(index, member);
        cluster.set_fault(index, Fault::Failing(Status::unavailable("replaced")));
    }
    cluster.lock_service().open_round();

    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    let error = bank.send(&prepared).await.unwrap_err();
    assert!(matches!(error, Error::Refused(Refusal::Late { round: 1 })));
    let founders = cluster.consortium.to_chain().unwrap();
    let path = bank.get_session().get_refusal_path(prepared.get_header());
    read_refusal(&path).unwrap().verify(&founders).unwrap();

    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![2_i16]).await.unwrap();
    let mut file = ReceiptFile::read(&bank.get_receipt_path(2)).unwrap();
    file.verify(&founders).unwrap();
    file.committee_changes[0].signatures.pop_last();
    file.verify(&founders).unwrap_err();
}

#[tokio::test]
async fn a_suspension_does_not_count_toward_a_timeout() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let mut call = pin!(bank.get_session().await_round(1));
    assert!(futures::poll!(&mut call).is_pending());
    (0..3).for_each(|index| cluster.set_fault(index, Fault::Paused));
    tokio::time::pause();
    for _ in 0..3 {
        tokio::time::advance(Duration::from_secs(600)).await;
        assert!(futures::poll!(&mut call).is_pending());
    }
    tokio::time::resume();
    (0..3).for_each(|index| cluster.set_fault(index, Fault::None));
    call.await.unwrap();
}

#[tokio::test]
async fn a_bank_whose_model_expires_before_its_download_ends_joins_the_open_round() {
    const DIMENSION: usize = 20_000;
    let cluster = Arc::new(Cluster::start(DIMENSION).await);
    let (bank, other_bank) = (cluster.open_bank(0), cluster.open_bank(1));
    // The banks of one process share their models, so this one must be held by none.
    let round = other_bank.await_next_round().await.unwrap();
    (other_bank.submit(&round, vec![1_i16; DIMENSION]).await).unwrap();
    let expired = round.announcement.statement.base.model;
    drop((round, other_bank));

    let (once, observed) = (Once::new(), cluster.clone());
    bank.get_session().set_observer(Arc::new(move |_| {
        once.call_once(|| {
            observed.advance_round();
            observed.lock_service().blobs.remove(&expired);
        });
    }));
    let round = bank.await_next_round().await.unwrap();
    assert_eq!(
        (round.get_number(), round.model.to_flat()),
        (2, vec![STEP; DIMENSION])
    );
}

#[tokio::test]
async fn the_refusal_of_a_new_committees_first_round_is_not_signed_by_the_leaver() {
    let cluster = Cluster::start(1).await;
    let mut config = cluster.create_config(BankId(0).into());
    config.timeouts.request = Duration::from_secs(3_600);
    let bank = Bank::open(&config).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    let mut submission = prepared.load_submission().await.unwrap();
    let header = Header {
        round: 2,
        ..prepared.get_header().clone()
    };
    let key = bank.get_session().get_identity().get_signing_key();
    submission.header = BankSigned::sign(header.clone(), key).into();
    // The first cross-check must not teach the bank the change.
    crate::mock_cluster::wait_until(|| cluster.count_calls("GetRound") >= 2).await;
    let stale_info = cluster.lock_service().get_round_info(0);
    cluster.set_fault(0, Fault::Stale(Box::new(stale_info)));
    {
        let mut service = cluster.lock_service();
        service.abort_round();
        service.replace_coordinator(0, cluster.members[3].clone());
        service.open_round();
        service.abort_round();
    }
    let outcome = bank
        .get_session()
        .send(&submission, Default::default())
        .await;
    assert_eq!(
        outcome.unwrap(),
        Outcome::Refused(Refusal::Late { round: 2 })
    );
    let refusal = read_refusal(&bank.get_session().get_refusal_path(&header)).unwrap();
    refusal.verify(&cluster.lock_service().committees).unwrap();
}
