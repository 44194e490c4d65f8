//! What a bank is told when it sends after an abort, reaches one coordinator, or has lost its files.

use proofgate_client::{Bank, BankConfig, Error, ModelDelivery, SendOptions, Session};
use proofgate_core::{BankId, Refusal};
use proofgate_proto::load_consortium;
use proofgate_transport::Identity;
use tokio::net::TcpListener;

use crate::support::{
    DIMENSION, STEP, TIMEOUT,
    cluster::{TestCluster, create_long_settings},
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
    let result = restarted.submit(&round, vec![STEP; DIMENSION]).await;
    assert!(
        !matches!(
            result,
            Err(Error::Refused(Refusal::CommitmentConflict { .. }))
        ),
        "known issue: a submission that was lost before its upload costs the round"
    );
    result.unwrap();
}
