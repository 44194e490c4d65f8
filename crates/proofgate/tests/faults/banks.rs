//! Banks that crash, disconnect, repeat themselves or stay away.

use std::{rc::Rc, sync::Arc, time::Duration};

use proofgate_client::SendOptions;
use proofgate_core::{AbortReason, BankId, BankSigned, Header};

use crate::{
    corruption::run_round_with_compaction,
    support::{Cluster, Proven, Setup, assert_stalls},
};

const SLOW_UPLOAD: SendOptions = SendOptions {
    upload_duration: Duration::from_secs(40),
    first_coordinator: None,
    omit_commitment: false,
    disconnect_after_upload: false,
};

#[tokio::test]
async fn banks_that_crash_between_commit_and_submit_cost_only_themselves() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    for proven in &honest[..3] {
        let session = cluster.get_session(proven.bank);
        session
            .commit(proven.submission.commitment.clone())
            .await
            .unwrap();
        session.disconnect();
    }
    cluster
        .nodes
        .restart_node(cluster.wait_for_leader().await)
        .unwrap();
    // Bank 1 returns with its saved submission, bank 2 has lost it, and bank 3 never returns.
    round
        .expect_receipt(
            &honest[0],
            SendOptions {
                omit_commitment: true,
                ..SendOptions::default()
            },
        )
        .await;
    round
        .expect_refusal(&round.prove_update(2, 1), "commitment_conflict")
        .await;
    round.expect_receipts(&honest[3..]).await;
    round.finish().await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// No bank sends anything from the crash until the certificate, so a timer alone ends the round.
#[tokio::test]
async fn bank_that_dies_during_its_upload_joins_the_next_round() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    round.expect_receipts(&honest[1..]).await;
    round.send_header(&honest[0]).await;
    assert_stalls(
        "a slow upload",
        round.send_submission(&honest[0], SLOW_UPLOAD),
    )
    .await;
    crate::support::HONEST_BANKS.for_each(|bank| cluster.get_session(bank).disconnect());
    cluster.release_clock();
    cluster
        .wait_for_status(
            cluster.wait_for_leader().await,
            "the end of the round",
            |status| status.rounds[0].model_hash.is_some(),
        )
        .await;
    cluster.hold_clock();
    round.expect_refusal(&honest[0], "body_missing").await;
    round.expect_publication().await;
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// The second process trains another update, but the saved one is what it has committed to.
#[tokio::test]
async fn bank_that_restarts_during_its_upload_resumes_the_saved_submission() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.expect_receipts(&round.prove_honest()[1..]).await;
    let [mut saved, retrained] = [0, 1].map(|variant| round.prove_update(1, variant));
    {
        let bank = cluster.nodes.open_bank(BankId(1)).unwrap();
        let prepared = bank
            .prepare(&bank.await_round(1).await.unwrap(), saved.update.clone())
            .await
            .unwrap();
        assert_stalls(
            "a slow upload",
            bank.send_with_options(&prepared, SLOW_UPLOAD),
        )
        .await;
        let signing_key = bank.get_session().get_identity().get_signing_key();
        saved.submission.header =
            Arc::new(BankSigned::sign(prepared.get_header().clone(), signing_key));
    }
    let bank = cluster.nodes.open_bank(BankId(1)).unwrap();
    let result = bank
        .submit(&bank.await_round(1).await.unwrap(), retrained.update)
        .await;
    let Err(proofgate_client::Error::AlreadySubmitted(accepted)) = result else {
        panic!("expected the receipt of the saved submission, received {result:?}");
    };
    round.record_receipt(&saved, &accepted.receipt);
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn bank_reconnects_after_proving_and_after_uploading() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    for proven in round.prove_honest() {
        let session = cluster.get_session(proven.bank);
        for coordinator in cluster.list_coordinators() {
            let (endpoint, timeout) = (cluster.get_endpoint(coordinator), Duration::from_secs(30));
            session
                .get_client()
                .connect(&endpoint, timeout)
                .await
                .unwrap();
        }
        session.disconnect();
        round
            .expect_receipt(
                &proven,
                SendOptions {
                    disconnect_after_upload: true,
                    ..SendOptions::default()
                },
            )
            .await;
    }
    round.finish().await;
    cluster.assert_no_exits();
}

fn change_round(cluster: &Cluster, proven: &Proven, round: u64) -> proofgate_core::Submission {
    let signing_key = cluster
        .get_session(proven.bank)
        .get_identity()
        .get_signing_key();
    let mut submission = proven.submission.clone();
    submission.header = Arc::new(BankSigned::sign(
        Header {
            round,
            ..submission.header.statement.clone()
        },
        signing_key,
    ));
    let commitment = proofgate_core::Commitment {
        round,
        ..submission.commitment.statement.clone()
    };
    submission.commitment = Arc::new(BankSigned::sign(commitment, signing_key));
    submission
}

#[tokio::test]
async fn retried_different_early_and_late_submissions_each_get_their_own_answer() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let honest = round.submit_all().await;
    round.expect_receipts(&honest).await;
    round
        .expect_refusal(&round.prove_update(1, 1), "commitment_conflict")
        .await;
    let mut early = round.prove_update(8, 0);
    early.submission = change_round(&cluster, &early, 2);
    round.expect_refusal(&early, "wrong_round").await;
    round.finish().await;
    round
        .expect_refusal(&round.prove_update(9, 0), "late")
        .await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn replay_fails_after_its_round_has_left_the_log_and_the_state() {
    let mut setup = Setup::default();
    setup.settings.retained_rounds = 1;
    let cluster = Cluster::start(setup).await;
    let old = cluster.run_round().await;
    run_round_with_compaction(&cluster).await;
    cluster.nodes.kill_nodes();
    cluster.start_nodes(&cluster.list_all_nodes());
    let round = cluster.open_round().await;
    round.expect_refusal(&old[0], "expired").await;
    round
        .expect_refusal(
            &round.sign_parts(1, Vec::new(), old[0].parts.clone()),
            "invalid_proof",
        )
        .await;
    round.expect_receipts(&round.prove_honest()[1..]).await;
    round.finish().await;
    cluster.assert_no_exits();
}

#[tokio::test]
async fn empty_round_is_aborted_and_changes_nothing() {
    let cluster = Cluster::start(Setup::default()).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    cluster.release_clock();
    assert_eq!(
        round.expect_abort().await,
        AbortReason::TooFewParticipants {
            accepted: 0,
            required: 2
        }
    );
    cluster.hold_clock();
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// The proof ends with the tag of the last subset's mask claim, which no verifier can check.
#[tokio::test]
async fn flipped_bit_in_a_tag_is_a_mask_mismatch() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let mut parts = Rc::into_inner(round.prove_update(8, 0).parts).unwrap();
    *parts.proof.last_mut().unwrap() ^= 1;
    round
        .expect_refusal(
            &round.sign_parts(8, Vec::new(), parts.into()),
            "mask_mismatch",
        )
        .await;
    round.finish().await;
}
