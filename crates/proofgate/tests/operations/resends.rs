//! What a bank is told when it sends after an abort, reaches one coordinator, or has lost its files.

use std::{fs, time::Duration};

use proofgate_client::{Bank, BankConfig, Error, ModelDelivery, SendOptions, Session};
use proofgate_core::{BankId, Refusal, Role, RoundSettings};
use proofgate_model::read_safetensors;
use proofgate_proto::{bank::HasLeftUnsealed, get_endpoint, load_consortium};
use proofgate_transport::Identity;
use tokio::net::TcpListener;

use crate::support::{
    DIMENSION, STEP, TIMEOUT, assert_contains,
    cluster::{TestCluster, create_long_settings, create_settings},
    train_model, wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_update_is_sent_again_after_the_abort_of_a_round_that_was_never_sealed() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    for number in 1..=3 {
        cluster.open_round().await;
        let round = bank.await_next_round().await.unwrap();
        let accepted = bank.submit(&round, vec![STEP; DIMENSION]).await.unwrap();
        assert_eq!(accepted.receipt.get_round(), number);
        cluster.run_operator(&format!("abort {number} --reason test"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_coordinators_know_which_rounds_they_have_not_sealed() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    cluster.run_round(std::slice::from_ref(&bank)).await;
    cluster.open_held_round().await;
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![STEP; DIMENSION]).await.unwrap();
    cluster.run_operator("abort 2 --reason test");
    // A majority has signed the announcement, so its records are past round 2.
    cluster.open_round().await;
    cluster.kill_nodes();
    let _cluster = cluster.start_nodes().await;

    let round = bank.await_next_round().await.unwrap();
    let accepted = bank.submit(&round, vec![STEP; DIMENSION]).await.unwrap();
    assert_eq!(accepted.receipt.get_round(), 3);
    let (session, mut unsealed_count) = (bank.get_session(), 0);
    let committee = session.get_committees().get_latest().clone();
    for endpoint in committee.members.iter().map(get_endpoint) {
        let call = (session.get_client()).call(&endpoint, HasLeftUnsealed { round: 1 }, TIMEOUT);
        unsealed_count += usize::from(call.await.unwrap());
    }
    assert!(unsealed_count < committee.get_majority());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_reaches_one_coordinator_gets_its_signed_refusal() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let path = cluster.get_directory().get_bank_config_path(BankId(1));
    let mut config = BankConfig::load(&path).unwrap();
    config.timeouts.submission = TIMEOUT;
    // A firewall closes each connection to the other coordinators.
    let firewall = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut consortium = load_consortium(&config.consortium).unwrap();
    for member in &mut consortium.coordinators[1..] {
        member.address = firewall.local_addr().unwrap().to_string();
    }
    tokio::spawn(async move { while firewall.accept().await.is_ok() {} });
    let identity = Identity::load(&config.identity_directory).unwrap();
    let session = Session::new(&config, &consortium, identity).unwrap();
    let bank = Bank::from_session(session, ModelDelivery::default()).unwrap();
    cluster.open_round().await;
    let round = bank.await_next_round().await.unwrap();
    cluster.run_operator("abort 1 --reason test");

    let error = (bank.submit(&round, vec![STEP; DIMENSION]).await).unwrap_err();
    assert!(
        matches!(error, Error::Refused(Refusal::RoundAborted { round: 1 })),
        "{error}"
    );
    let script = "proofgate refusal verify state/*/refusals/* --consortium ../../consortium.toml";
    cluster.get_bank_shell(1).run_script(script);
}

/// Loses the files that a file system without directory syncs can lose in a power loss.
fn lose_new_files(cluster: &TestCluster) {
    let script = "rm -f state/*/submission-* state/*/receipts/*";
    cluster.get_bank_shell(1).run_script(script);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_has_lost_its_accepted_submission_gets_the_receipt() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let accepted = bank.submit(&round, vec![STEP; DIMENSION]).await.unwrap();
    lose_new_files(&cluster);

    let restarted = cluster.open_bank(BankId(1)).unwrap();
    let repeated = restarted.submit(&round, vec![STEP; DIMENSION]).await;
    assert_eq!(
        repeated.unwrap().receipt.acceptance,
        accepted.receipt.acceptance
    );

    lose_new_files(&cluster);
    (cluster.get_bank_shell(1)).run_script("rm -r state/*/updates");
    let restarted = cluster.open_bank(BankId(1)).unwrap();
    let error = (restarted.submit(&round, vec![STEP; DIMENSION]).await).unwrap_err();
    assert_contains(
        &error.to_string(),
        "does not show that it is the given update",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_repetition_of_a_lost_submission_neither_hides_nor_resends_its_update() {
    let settings = RoundSettings {
        duration: Duration::from_secs(1),
        ..create_settings()
    };
    let cluster = TestCluster::create(0, 0, settings);
    let directory = cluster.get_directory().get_path().to_owned();
    for node in cluster.list_nodes(Role::Coordinator) {
        cluster.set_environment(node, "PROOFGATE_FAILPOINTS", directory.to_str());
    }
    // Round time runs only in `end_round`.
    let failpoint = directory.join("tick");
    fs::write(&failpoint, "fail").unwrap();
    let cluster = cluster.start_nodes().await;
    let end_round = async |round| {
        fs::remove_file(&failpoint).unwrap();
        let session = cluster.operator.get_session();
        session.await_certificate(round, None, None).await.unwrap();
        fs::write(&failpoint, "fail").unwrap();
    };
    let (banks, update) = (cluster.open_banks(), vec![STEP; DIMENSION]);
    cluster.open_round().await;
    let round = banks[3].await_next_round().await.unwrap();
    banks[3].submit(&round, update.clone()).await.unwrap();
    end_round(1).await;
    cluster.open_round().await;
    let round = banks[0].await_next_round().await.unwrap();
    // Banks 1 and 2 are in the round, and then lose their files. Bank 3 is only late.
    let mut prepared = Vec::new();
    for id in 1..=3 {
        if id < 3 {
            let submitted = banks[id as usize - 1].submit(&round, update.clone());
            submitted.await.unwrap();
            let script = "rm state/*/submission-* state/*/receipts/*";
            cluster.get_bank_shell(id).run_script(script);
        }
        let bank = cluster.open_bank(BankId(id)).unwrap();
        prepared.push((bank.prepare(&round, update.clone()).await.unwrap(), bank));
    }
    let shell = cluster.get_bank_shell(5);
    shell.run_script("proofgate model get --output model.safetensors");
    train_model(&shell.directory, 1.0);
    let trained = fs::read(shell.directory.join("trained.safetensors")).unwrap();
    let saved = round
        .model
        .compute_update(&read_safetensors(&trained).unwrap());
    banks[4].prepare(&round, saved.unwrap()).await.unwrap();
    end_round(2).await;
    let first_result = prepared[0].1.send(&prepared[0].0).await;
    // As if the process had ended right after it had saved the refusal.
    for (submission, bank) in &prepared[1..] {
        let sent = bank.send_with_options(submission, SendOptions::default());
        let error = sent.await.unwrap_err();
        assert!(matches!(error, Error::Refused(Refusal::Late { .. })));
    }

    // The repeated command reports the refusal, although no round is open.
    let script = "proofgate submit trained.safetensors --base model.safetensors";
    shell.expect_exit(&format!("timeout 60 {script}"), 3, "refused: late");

    cluster.run_operator("rollback 1");
    cluster.open_round().await;
    let mut is_refused = Vec::new();
    for (_, bank) in &prepared {
        let round = bank.await_round(3).await.unwrap();
        is_refused.push(match bank.submit(&round, update.clone()).await {
            Err(Error::RepeatedUpdate { round: 2 }) => true,
            result => result.map(|_| false).unwrap(),
        });
    }
    assert_eq!(is_refused, [true, true, false]);
    assert_eq!(first_result.unwrap().receipt.get_round(), 2);
}

async fn wait_for_saved_refusal(bank: &Bank) {
    let directory = bank
        .get_receipt_path(1)
        .parent()
        .unwrap()
        .with_file_name("refusals");
    let is_saved = async || fs::read_dir(&directory).is_ok_and(|mut it| it.next().is_some());
    wait_until("the bank has saved a refusal", is_saved).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_has_lost_its_submission_waits_for_its_decision() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![STEP; DIMENSION]).await.unwrap();
    let (submission, session) = (
        prepared.load_submission().await.unwrap(),
        bank.get_session(),
    );
    let sent = session.send_header(&submission, SendOptions::default());
    sent.await.unwrap();
    lose_new_files(&cluster);

    let restarted = cluster.open_bank(BankId(1)).unwrap();
    let upload_first_body = async {
        wait_for_saved_refusal(&restarted).await;
        session
            .send(&submission, SendOptions::default())
            .await
            .unwrap();
    };
    let (result, ()) = tokio::join!(
        restarted.submit(&round, vec![STEP; DIMENSION]),
        upload_first_body
    );
    assert_eq!(
        result.unwrap().receipt.acceptance.submission,
        prepared.get_header().compute_id().digest
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(
    expected = "known issue: a submission that was lost before its upload costs the round"
)]
async fn known_issue_a_bank_that_has_lost_its_undecided_submission_gets_a_receipt() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![STEP; DIMENSION]).await.unwrap();
    let submission = prepared.load_submission().await.unwrap();
    let session = bank.get_session();
    (session
        .send_header(&submission, SendOptions::default())
        .await)
        .unwrap();
    lose_new_files(&cluster);

    let restarted = cluster.open_bank(BankId(1)).unwrap();
    // The first submission stays undecided until the round ends.
    let abort_round = async {
        wait_for_saved_refusal(&restarted).await;
        cluster.run_operator("abort 1 --reason test");
        std::future::pending().await
    };
    let result = tokio::select! {
        result = restarted.submit(&round, vec![STEP; DIMENSION]) => result,
        result = abort_round => result,
    };
    assert!(
        !matches!(
            result,
            Err(Error::Refused(Refusal::CommitmentConflict { .. }))
        ),
        "known issue: a submission that was lost before its upload costs the round"
    );
    result.unwrap();
}
