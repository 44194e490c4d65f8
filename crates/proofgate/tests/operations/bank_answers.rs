//! What a bank is told when its key is revoked, when it falls behind, and behind a proxy.

use std::sync::{Arc, Mutex};

use proofgate_client::{Bank, BankConfig, Error, SendOptions};
use proofgate_core::{BankId, Refusal, Role, RoundSettings};
use proofgate_proto::{bank::SignRefusal, get_endpoint};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional},
    net::{TcpListener, TcpStream},
};

use crate::support::{
    DIMENSION, STEP, TIMEOUT, assert_contains,
    cluster::{TestCluster, create_long_settings, create_settings},
    command::Shell,
    fetch_json, parse_principal, train_model, wait_until,
};

const GET_MODEL: &str = "proofgate model get --output model.safetensors";
const SUBMIT: &str = "proofgate submit trained.safetensors --base model.safetensors --json";

/// Waits until a majority of coordinators denies `bank`.
async fn wait_until_denied(bank: &Bank) {
    let is_denied = async || bank.get_session().get_round().await.is_err();
    wait_until("the bank is denied", is_denied).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_key_gets_the_outcome_in_the_log() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let (banks, shell) = (cluster.open_banks(), cluster.get_bank_shell(1));
    shell.run_script(GET_MODEL);
    train_model(&shell.directory, 1.0);
    let mut prepared = Vec::new();
    for bank in &banks[..3] {
        let round = bank.await_next_round().await.unwrap();
        prepared.push(bank.prepare(&round, vec![STEP; DIMENSION]).await.unwrap());
    }
    // Bank 1 is accepted, bank 2 has logged its header, and bank 3 has sent nothing.
    let accepted = banks[0].send(&prepared[0]).await.unwrap();
    let submission = prepared[1].load_submission().await.unwrap();
    let session = banks[1].get_session();
    session
        .send_header(&submission, SendOptions::default())
        .await
        .unwrap();
    for bank in &banks[..3] {
        cluster.run_operator(&format!("revoke bank-{}", bank.get_id()));
        wait_until_denied(bank).await;
    }

    let resent = banks[0].send_with_options(&prepared[0], SendOptions::default());
    assert_eq!(resent.await.unwrap(), accepted);
    assert_eq!(shell.read_json(SUBMIT)["outcome"], "accepted");
    for (bank, prepared) in banks.iter().zip(&prepared).skip(1) {
        let error = bank.send(prepared).await.unwrap_err();
        assert!(
            matches!(error, Error::Refused(Refusal::RevokedBank { .. })),
            "{error}"
        );
        assert_signed_refusal(&cluster, bank, "revoked bank");
    }

    // Bank 4 has no submission.
    cluster.run_operator("revoke bank-4");
    wait_until_denied(&banks[3]).await;
    let error = banks[3].await_next_round().await.unwrap_err();
    assert!(matches!(error, Error::Refused(_)), "{error}");
    assert_signed_refusal(&cluster, &banks[3], "revoked bank");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_is_revoked_before_the_end_of_its_round_gets_the_reason() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let (bank, shell) = (
        cluster.open_bank(BankId(1)).unwrap(),
        cluster.get_bank_shell(1),
    );
    shell.run_script(GET_MODEL);
    train_model(&shell.directory, 1.0);
    shell.run_script(SUBMIT);
    let round = bank.await_round(1).await.unwrap();
    cluster.run_operator("revoke bank-1");
    wait_until_denied(&bank).await;

    let error = bank.await_round_result(&round).await.unwrap_err();
    assert!(
        matches!(error, Error::Refused(Refusal::RevokedBank { .. })),
        "{error}"
    );
    assert_signed_refusal(&cluster, &bank, "revoked bank");
    // The update was accepted, so the command must not report a refusal.
    let message = "has a receipt, but the end of its round is unknown: refused: revoked";
    shell.expect_error(&format!("{SUBMIT} --wait"), message);
}

/// Checks that `bank` has saved one refusal, which is valid and has `reason`.
#[track_caller]
fn assert_signed_refusal(cluster: &TestCluster, bank: &Bank, reason: &str) {
    let script = "proofgate refusal verify state/*/refusals/* --consortium ../../consortium.toml";
    let output = cluster.get_bank_shell(bank.get_id().0).run_script(script);
    assert_contains(&output, reason);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_knows_of_an_abort_gets_the_signed_refusal_of_the_service() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    cluster.run_operator("abort 1 --reason test");
    bank.await_round_result(&round).await.unwrap();

    let error = bank
        .submit(&round, vec![STEP; DIMENSION])
        .await
        .unwrap_err();
    assert!(
        matches!(error, Error::Refused(Refusal::RoundAborted { round: 1 })),
        "{error}"
    );
    assert_signed_refusal(&cluster, &bank, "round aborted");
    cluster.open_round().await;
    let round = bank.await_next_round().await.unwrap();
    // After an operator's abort, the library sends only an update that differs.
    bank.submit(&round, vec![-STEP; DIMENSION]).await.unwrap();
}

/// Rotates the key of `bank`, which is bank 1, and opens it with the new key and the same state.
async fn rotate_key(cluster: &TestCluster, bank: &Bank) -> Bank {
    let shell = Shell::new(cluster.get_directory().get_path().join("rotated"));
    cluster.issue_certificate(&shell, parse_principal("bank-1"), "1d");
    cluster.run_operator("rotate-key ../rotated/bank-1.crt");
    wait_until_denied(bank).await;
    let config = BankConfig {
        identity_directory: shell.directory.join("identity"),
        ..BankConfig::load(&cluster.get_directory().get_bank_config_path(BankId(1))).unwrap()
    };
    Bank::open(&config).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_submission_that_was_saved_before_a_key_rotation_is_accepted_under_the_new_key() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![STEP; DIMENSION]).await.unwrap();
    let rotated_bank = rotate_key(&cluster, &bank).await;

    // The revoked key gets no notice about a header that its successor has signed.
    let resumed = rotated_bank.prepare(&round, vec![STEP; DIMENSION]).await;
    let header = resumed.unwrap().load_submission().await.unwrap().header;
    let (session, commitment) = (bank.get_session(), None);
    let endpoint = get_endpoint(&session.get_committees().get_latest().members[0]);
    let call = (session.get_client()).call(&endpoint, SignRefusal { header, commitment }, TIMEOUT);
    assert_eq!(call.await.unwrap(), None);

    let accepted = rotated_bank.submit(&round, vec![STEP; DIMENSION]).await;
    assert_eq!(
        accepted.unwrap().receipt.acceptance.submission,
        prepared.get_header().compute_id().digest
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_submission_that_is_undecided_at_a_key_rotation_is_refused() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![STEP; DIMENSION]).await.unwrap();
    let submission = prepared.load_submission().await.unwrap();
    let session = bank.get_session();
    session
        .send_header(&submission, SendOptions::default())
        .await
        .unwrap();
    let rotated_bank = rotate_key(&cluster, &bank).await;

    let new_key_result = rotated_bank.submit(&round, vec![STEP; DIMENSION]).await;
    for result in [new_key_result, bank.send(&prepared).await] {
        let error = result.unwrap_err();
        assert!(
            matches!(error, Error::Refused(Refusal::RevokedBank { .. })),
            "{error}"
        );
    }
    cluster.run_operator("abort 1 --reason test");
    cluster.open_round().await;
    let round = rotated_bank.await_round(2).await.unwrap();
    (rotated_bank
        .submit(&round, vec![2.0 * STEP; DIMENSION])
        .await)
        .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_refusal_of_a_rotated_key_stays_the_outcome() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![STEP; DIMENSION]).await.unwrap();
    let rotated_bank = rotate_key(&cluster, &bank).await;
    let old_key_error = bank.send(&prepared).await.unwrap_err();
    cluster.run_operator("abort 1 --reason test");

    let resumed = rotated_bank.prepare(&round, vec![STEP; DIMENSION]).await;
    let resumed = resumed.unwrap();
    for error in [
        old_key_error,
        rotated_bank.send(&resumed).await.unwrap_err(),
    ] {
        assert!(
            matches!(error, Error::Refused(Refusal::RevokedBank { .. })),
            "{error}"
        );
    }
    assert_signed_refusal(&cluster, &bank, "revoked bank");

    let is_recorded = async || {
        cluster.list_nodes(Role::Coordinator).iter().all(|&node| {
            let detail = fetch_json(cluster.get_monitor_address(node), "/round.json?round=1");
            detail["status"]["refusals"] == serde_json::json!({"revoked_bank": 1})
        })
    };
    wait_until("every coordinator has the refusal", is_recorded).await;
    // A library of release 0.3 sends the submission again.
    let resent = rotated_bank.send_with_options(&resumed, SendOptions::default());
    resent.await.unwrap_err();
    assert!(is_recorded().await);
    let script = "proofgate status --bank 1 --round 1";
    assert_contains(&cluster.operator_shell.run_script(script), "revoked_bank");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_outlasts_retention_is_refused_and_joins_the_open_round() {
    let cluster = TestCluster::start_minimal(RoundSettings {
        retained_rounds: 1,
        ..create_settings()
    })
    .await;
    let bank = cluster.open_bank(BankId(1)).unwrap();
    cluster.open_round().await;
    let round = bank.await_next_round().await.unwrap();
    for number in 1..=3 {
        let session = cluster.operator.get_session();
        session.await_certificate(number, None, None).await.unwrap();
        cluster.open_round().await;
    }

    let error = bank
        .submit(&round, vec![STEP; DIMENSION])
        .await
        .unwrap_err();
    assert!(
        matches!(error, Error::Refused(Refusal::Expired { received: 1, .. })),
        "{error}"
    );
    assert_signed_refusal(&cluster, &bank, "expired");
    assert_eq!(
        bank.await_round_result(&round)
            .await
            .unwrap()
            .statement
            .round,
        1
    );
    cluster.run_operator("resume");
    assert!(bank.await_next_round().await.unwrap().get_number() >= 4);
}

/// Starts a proxy that admits `user:p@ss/word`. Returns its address, and the requests that it has received.
async fn start_proxy() -> (String, Arc<Mutex<Vec<String>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, requests) = (
        listener.local_addr().unwrap(),
        Arc::<Mutex<Vec<_>>>::default(),
    );
    let serve_tunnel = async |client, requests: Arc<Mutex<Vec<String>>>| {
        let (mut client, mut request) = (BufReader::<TcpStream>::new(client), String::new());
        while client.read_line(&mut request).await? > 2 {}
        requests.lock().unwrap().push(request.clone());
        if !request.contains("Proxy-Authorization: Basic dXNlcjpwQHNzL3dvcmQ=\r\n") {
            return client.write_all(b"HTTP/1.1 407 Denied\r\n\r\n").await;
        }
        let mut server = TcpStream::connect(request.split(' ').nth(1).unwrap()).await?;
        client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        copy_bidirectional(&mut client, &mut server).await.map(drop)
    };
    let received = requests.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(serve_tunnel(client, received.clone()));
        }
    });
    (address.to_string(), requests)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_proxy_gets_the_password_and_no_message_shows_it() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let (address, requests) = start_proxy().await;
    let take_request_count = || std::mem::take(&mut *requests.lock().unwrap()).len();
    let shell = (cluster.get_bank_shell(1))
        .with_variable("https_proxy", "")
        .with_variable("no_proxy", "")
        .with_variable("NO_PROXY", "")
        .with_variable(
            "HTTPS_PROXY",
            format!("http://user:p%40ss%2Fword@{address}/"),
        );
    shell
        .with_variable("NO_PROXY", "127.0.0.0/8")
        .run_script(GET_MODEL);
    assert_eq!(take_request_count(), 0);
    shell.run_script(GET_MODEL);
    assert_ne!(take_request_count(), 0);

    let run_with_proxy = |proxy: String| {
        let config = format!("consortium = '../../consortium.toml'\nproxy = '{proxy}'");
        shell.write_file("proxy.toml", config);
        let script = format!("{GET_MODEL} --config proxy.toml --timeout 10s 2>&1");
        String::from_utf8(shell.build_command(&script).output().unwrap().stdout).unwrap()
    };
    for (proxy, expected) in [
        (format!("user:p@ss/word@{address}"), "wrote model"),
        (
            format!("user:wrong-word@{address}"),
            "proxy authorization required",
        ),
        (
            format!("socks5://user:wrong-word@{address}"),
            "expected an http:// proxy",
        ),
        ("user:wrong-word@proxy".to_owned(), "expected host:port"),
    ] {
        let output = run_with_proxy(proxy);
        assert!(output.contains(expected), "{output}");
        assert!(
            !output.contains("-word") && !output.contains("/word"),
            "{output}"
        );
    }
}
