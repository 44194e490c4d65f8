//! Paused, failing, stale and lying nodes, and replaced coordinators.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use proofgate_client::{Answer, Bank, Error, Operator, SendOptions};
use proofgate_core::{BankId, Principal, Role, Statement, state::Operation};
use proofgate_transport::{Code, Status};

use crate::mock_cluster::{Cluster, Fault, wait_until};

const LARGE_DIMENSION: usize = 300_000;
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A response that takes this long extends the next hedge delay by twice as much.
const SLOW_RESPONSE: Duration = Duration::from_secs(1);

fn count_received_bodies(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes[..3]
        .iter()
        .map(|node| *node.received_body_count.lock())
        .collect()
}

/// Gives `bank` a slow response from node 0. Afterwards node 0 is paused, and only node 1 answers.
async fn receive_slow_response(cluster: &Cluster, bank: &Bank) {
    cluster.set_fault(0, Fault::Slow(SLOW_RESPONSE));
    (1..3).for_each(|index| cluster.set_fault(index, Fault::Paused));
    bank.get_session().get_round().await.unwrap();
    cluster.set_fault(0, Fault::Paused);
    cluster.set_fault(1, Fault::None);
}

#[tokio::test]
async fn one_healthy_coordinator_suffices() {
    for fault in [
        Fault::Paused,
        Fault::Failing(Status::unavailable("no leader")),
        Fault::Byzantine,
    ] {
        let cluster = Cluster::start(1).await;
        let bank = cluster.open_bank(0);
        let round = bank.await_next_round().await.unwrap();
        let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
        cluster.set_fault(0, fault.clone());
        cluster.set_fault(1, fault);
        let accepted = bank.send(&prepared).await.unwrap();
        assert_eq!(
            accepted.receipt.acceptance.submission,
            prepared.get_header().compute_digest()
        );
        cluster.advance_round();
        // A restarted bank calls the faulty coordinators first again.
        let expected_model = cluster.lock_service().model.clone();
        assert_eq!(
            *cluster
                .open_bank(0)
                .await_round_end(&round)
                .await
                .unwrap()
                .model,
            expected_model
        );
    }
}

#[tokio::test]
async fn a_bank_stays_with_the_coordinator_that_answered() {
    let cluster = Cluster::start(1).await;
    cluster.set_fault(1, Fault::Paused);
    let bank = cluster.open_bank(1);
    for _ in 0..20 {
        bank.get_session().get_round().await.unwrap();
    }
    // A loaded machine may cause a few hedges.
    assert!((1..10).contains(&cluster.nodes[1].calls.lock().len()));
}

#[tokio::test]
async fn hedges_go_to_a_majority_first() {
    let cluster = Cluster::start(1).await;
    (0..2).for_each(|index| cluster.set_fault(index, Fault::Paused));
    let (bank, start) = (cluster.open_bank(0), Instant::now());
    bank.get_session().get_round().await.unwrap();
    let elapsed = start.elapsed();
    assert!(elapsed >= 7 * HEDGE_DELAY, "{elapsed:?}");
    wait_until(|| !cluster.nodes[1].calls.lock().is_empty()).await;
}

/// A hedge that repeated the whole wait would detect the loss of its own connection up to a round later.
#[tokio::test]
async fn the_hedge_of_a_poll_until_the_deadline_is_a_short_poll() {
    let cluster = Cluster::start(1).await;
    cluster.set_fault(0, Fault::Paused);
    let bank = cluster.open_bank(0);
    let (session, (sender, mut waits_ms)) =
        (bank.get_session(), tokio::sync::mpsc::unbounded_channel());
    session.set_observer(Arc::new(move |observation| {
        if let Answer::AwaitCertificate(request, _) = observation.answer {
            _ = sender.send(request.wait_ms);
        }
    }));
    let deadline = Instant::now() + Duration::from_secs(1);
    tokio::select! {
        result = session.await_certificate(1, Some(deadline), None) => panic!("round 1 is open: {result:?}"),
        wait_ms = waits_ms.recv() => assert_eq!(wait_ms, Some(1_000)),
    }
}

/// The round may end long before its deadline. A connection counts as dead only after 16 s.
#[tokio::test]
async fn silent_coordinator_is_left_long_before_the_deadline() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    cluster.set_fault(0, Fault::Paused);
    let deadline = Instant::now() + Duration::from_secs(15);
    assert_hedged_within(Duration::from_secs(8), async {
        tokio::select! {
            result = bank.get_session().await_certificate(1, Some(deadline), None) => panic!("round 1 is open: {result:?}"),
            () = wait_until(|| cluster.nodes[1].calls.lock().contains(&"AwaitCertificate")) => {}
        }
    })
    .await;
}

/// The coordinator that requests the body lists the silent one first.
#[tokio::test]
async fn a_small_body_does_not_return_to_a_silent_coordinator() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    cluster.set_fault(0, Fault::Paused);
    bank.send(&prepared).await.unwrap();
    let calls = cluster.nodes[0].calls.lock();
    let upload_count = calls.iter().filter(|&&name| name == "Upload").count();
    assert!(upload_count <= 1, "{calls:?}");
}

/// Asserts that `call` ends before an extended hedge would start.
async fn assert_hedge_is_not_extended(call: impl Future) {
    assert_hedged_within(2 * SLOW_RESPONSE, call).await;
}

/// Asserts that `call` ends within `limit`. Only time in which this runtime ran counts:
/// a sleep that the machine prolongs counts as one step.
async fn assert_hedged_within(limit: Duration, call: impl Future) {
    const STEP: Duration = Duration::from_millis(10);
    let count_steps = async {
        for _ in 0..limit.div_duration_f32(STEP) as u32 {
            tokio::time::sleep(STEP).await;
        }
    };
    tokio::select! {
        biased;
        _ = call => {}
        () = count_steps => panic!("the hedge was delayed for {limit:?}"),
    }
}

/// A long poll is hedged after 1.2 s.
#[tokio::test]
async fn a_restarted_bank_leaves_a_silent_coordinator_without_a_long_poll() {
    let cluster = Cluster::start(1).await;
    cluster.set_fault(0, Fault::Paused);
    let bank = cluster.open_bank(0);
    let call = async { bank.get_session().await_round(1).await.unwrap() };
    assert_hedged_within(4 * HEDGE_DELAY, call).await;
}

#[tokio::test]
async fn a_poll_that_ends_early_undoes_the_delay_of_a_slow_response() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    receive_slow_response(&cluster, &bank).await;
    cluster.set_fault(0, Fault::None);
    bank.get_session().await_round(1).await.unwrap();
    cluster.set_fault(0, Fault::Paused);
    assert_hedge_is_not_extended(async { bank.get_session().get_round().await.unwrap() }).await;
}

#[tokio::test]
async fn a_slow_response_delays_the_next_hedge() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    receive_slow_response(&cluster, &bank).await;
    let start = Instant::now();
    bank.get_session().get_round().await.unwrap();
    let elapsed = start.elapsed();
    assert!(elapsed >= HEDGE_DELAY + 2 * SLOW_RESPONSE, "{elapsed:?}");
}

#[tokio::test]
async fn a_slow_response_does_not_delay_the_hedge_of_a_header() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    receive_slow_response(&cluster, &bank).await;
    assert_hedge_is_not_extended(async {
        tokio::select! {
            result = bank.send(&prepared) => drop(result.unwrap()),
            () = wait_until(|| cluster.nodes[1].calls.lock().contains(&"Submit")) => {}
        }
    })
    .await;
}

#[tokio::test]
async fn the_upload_starts_with_the_header_and_is_not_repeated_with_it() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    (0..3).for_each(|index| {
        cluster.set_fault(index, Fault::Failing(Status::unavailable("no leader")))
    });
    let recover = async {
        // More calls than coordinators include both a hedge and a retry.
        wait_until(|| cluster.count_calls("Submit") > 9 && cluster.count_calls("Upload") >= 3)
            .await;
        assert_eq!(cluster.count_calls("Upload"), 3);
        (0..3).for_each(|index| cluster.set_fault(index, Fault::None));
    };
    tokio::join!(bank.send(&prepared), recover).0.unwrap();
}

#[tokio::test]
async fn a_restarted_bank_skips_a_stale_coordinator() {
    let cluster = Cluster::start(1).await;
    let stale_info = cluster.lock_service().get_round_info(0);
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    cluster.lock_service().abort_round();
    cluster.lock_service().open_round();
    cluster.set_fault(0, Fault::Stale(Box::new(stale_info)));
    assert!(
        bank.await_round_end(&round)
            .await
            .unwrap()
            .get_abort_reason()
            .is_some()
    );
    assert_eq!(bank.await_next_round().await.unwrap().get_number(), 2);
    assert_eq!(
        cluster
            .open_bank(0)
            .await_round(1)
            .await
            .unwrap()
            .get_number(),
        2
    );
}

#[tokio::test]
async fn an_altered_announcement_is_discarded() {
    let cluster = Cluster::start(1).await;
    let mut info = cluster.lock_service().get_round_info(0);
    Arc::make_mut(&mut info.current.as_mut().unwrap().announcement)
        .statement
        .subset_keys
        .reverse();
    cluster.set_fault(0, Fault::Stale(Box::new(info)));
    let round = cluster.open_bank(0).await_next_round().await.unwrap();
    assert_eq!(round.announcement, cluster.lock_service().announcements[0]);
}

#[tokio::test]
async fn a_fork_in_skipped_rounds_is_detected() {
    let cluster = Cluster::start(1).await;
    let bank = cluster.open_bank(0);
    cluster.lock_service().abort_round();
    bank.get_session().get_round().await.unwrap();
    {
        let mut service = cluster.lock_service();
        let mut fork = service.certificates[0].statement.clone();
        fork.announcement = Default::default();
        service.certificates[0] = Arc::new(service.endorse(fork));
        for _ in 0..3 {
            service.open_round();
            service.abort_round();
        }
    }
    let mut config = cluster.create_config(BankId(0).into());
    config.timeouts.request = Duration::from_secs(3);
    let error = Bank::open(&config)
        .unwrap()
        .get_session()
        .get_round()
        .await
        .unwrap_err()
        .to_string();
    assert!(
        error.contains("the certificate of round 1 contradicts the verified one"),
        "{error}"
    );
    assert_eq!(
        cluster
            .open_bank(1)
            .get_session()
            .list_certificates(1, 4)
            .await
            .unwrap()
            .len(),
        4
    );
}

#[tokio::test]
async fn a_restarted_bank_follows_replaced_coordinators() {
    let cluster = Cluster::start(1).await;
    {
        let mut service = cluster.lock_service();
        service.abort_round();
        service.replace_coordinator(0, cluster.members[3].clone());
        service.replace_coordinator(1, cluster.members[4].clone());
        service.open_round();
    }
    cluster.open_bank(0).await_next_round().await.unwrap();
    (0..3).for_each(|index| cluster.set_fault(index, Fault::Paused));
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    assert_eq!(
        bank.submit(&round, vec![1_i16])
            .await
            .unwrap()
            .receipt
            .get_round(),
        2
    );
}

#[tokio::test]
async fn a_bank_leaves_an_evicted_coordinator_that_keeps_answering() {
    tokio::join!(
        leave_evicted_coordinator(false),
        leave_evicted_coordinator(true)
    );
}

#[tokio::test]
async fn a_new_session_asks_a_second_coordinator_at_once() {
    start_at_evicted_coordinator(Fault::None, 60).await;
}

#[tokio::test]
async fn a_new_session_asks_a_third_coordinator_if_the_second_is_down() {
    start_at_evicted_coordinator(Fault::Failing(Status::unavailable("it is down")), 60).await;
}

async fn start_at_evicted_coordinator(second_fault: Fault, timeout_s: u64) {
    let cluster = Cluster::start(1).await;
    cluster.set_fault(1, second_fault);
    let mut config = cluster.create_config(BankId(0).into());
    config.timeouts.request = Duration::from_secs(86_400);
    let bank = Bank::open(&config).unwrap();
    let stale_info = cluster.lock_service().get_round_info(0);
    cluster.set_fault(0, Fault::Stale(Box::new(stale_info)));
    {
        let mut service = cluster.lock_service();
        service.abort_round();
        service.open_round();
    }
    let session = bank.get_session();
    session.await_round(1).await.unwrap();
    let learn_abort = async {
        while session.get_ended_round() == 0 {
            session.get_round().await.unwrap();
            // Above its rate limit, the bank would change its coordinator without any cross-check.
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    let learned = tokio::time::timeout(Duration::from_secs(timeout_s), learn_abort).await;
    learned.expect("the session keeps to the evicted coordinator");
}

async fn leave_evicted_coordinator(is_replaced: bool) {
    let cluster = Cluster::start(1).await;
    let mut config = cluster.create_config(BankId(0).into());
    config.timeouts.request = Duration::from_secs(3);
    let bank = Bank::open(&config).unwrap();
    let stale_info = cluster.lock_service().get_round_info(0);
    cluster.set_fault(0, Fault::Stale(Box::new(stale_info)));
    {
        let mut service = cluster.lock_service();
        service.abort_round();
        if is_replaced {
            service.replace_coordinator(0, cluster.members[3].clone());
        }
        service.open_round();
    }
    // The evicted coordinator chooses the deadline, until which no poll is broadcast.
    let deadline = Instant::now() + Duration::from_secs(86_400);
    let session = bank.get_session();
    let certified = session.await_certificate(1, Some(deadline), None).await;
    assert_eq!(certified.unwrap().certificate.statement.round, 1);
    assert!(cluster.nodes[0].calls.lock().len() > 1);
}

#[tokio::test]
async fn errors_name_their_cause() {
    let cluster = Cluster::start(1).await;
    let mut config = cluster.create_config(BankId(4).into());
    config.timeouts.request = Duration::from_secs(3);
    let bank = Bank::open(&config).unwrap();
    let get_error = async |status: Status| {
        (0..3).for_each(|index| cluster.set_fault(index, Fault::Failing(status.clone())));
        bank.get_session().get_round().await.unwrap_err()
    };
    let error = get_error(Status::permission_denied("bank-4 is revoked")).await;
    assert!(matches!(error, Error::Rejected { .. }), "{error}");
    let error = get_error(Status::permission_denied("coordinator-3 is revoked")).await;
    assert!(matches!(error, Error::Rejected { .. }), "{error}");
    let error = get_error(Status::permission_denied("bank-4 is not enrolled")).await;
    assert!(
        matches!(
            error,
            Error::Rejected {
                code: Code::PermissionDenied,
                ..
            }
        ),
        "{error}"
    );
    let error = get_error(Status::unavailable("no leader"))
        .await
        .to_string();
    assert!(
        error.starts_with("timeouts.request = 3s has passed") && error.ends_with("no leader"),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_moves_past_exhausted_and_stalled_nodes() {
    for dimension in [1, LARGE_DIMENSION] {
        let cluster = Cluster::start(dimension).await;
        cluster.set_fault(
            0,
            Fault::FailingUploads(Status::resource_exhausted("no memory")),
        );
        cluster.set_fault(1, Fault::StalledUploads);
        let bank = cluster.open_bank(0);
        bank.submit(
            &bank.await_next_round().await.unwrap(),
            vec![1_i16; dimension],
        )
        .await
        .unwrap();
        assert_eq!(count_received_bodies(&cluster), [0, 0, 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saturated_service_receives_a_large_body_once() {
    let cluster = Cluster::start(LARGE_DIMENSION).await;
    (0..3).for_each(|index| cluster.set_fault(index, Fault::QueuedUploads(Duration::from_secs(4))));
    let bank = cluster.open_bank(0);
    bank.submit(
        &bank.await_next_round().await.unwrap(),
        vec![1_i16; LARGE_DIMENSION],
    )
    .await
    .unwrap();
    assert_eq!(count_received_bodies(&cluster), [1, 0, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_upload_that_advances_is_not_hedged() {
    let cluster = Cluster::start(LARGE_DIMENSION).await;
    let bank = cluster.open_bank(0);
    let prepared = bank
        .prepare(
            &bank.await_next_round().await.unwrap(),
            vec![1_i16; LARGE_DIMENSION],
        )
        .await
        .unwrap();
    let options = SendOptions {
        upload_duration: Duration::from_secs(4),
        disconnect_after_upload: true,
        ..SendOptions::default()
    };
    let start = Instant::now();
    bank.send_with_options(&prepared, options).await.unwrap();
    assert!(start.elapsed() > Duration::from_millis(3_900));
    assert_eq!(cluster.count_calls("Upload"), 1);
}

/// The header is never sent, so no call ends before its connection does.
#[tokio::test]
async fn upload_resumes_at_the_node_that_follows_a_mismatch() {
    let cluster = Cluster::start(1).await;
    let mismatch = Status::invalid_argument("update mismatch");
    cluster.set_fault(0, Fault::FailingUploads(mismatch));
    let bank = cluster.open_bank(0);
    let round = bank.await_next_round().await.unwrap();
    let prepared = bank.prepare(&round, vec![1_i16]).await.unwrap();
    let header = prepared.load_submission().await.unwrap().header;
    let (session, targets) = (bank.get_session(), cluster.lock_service().list_endpoints());
    let upload = session.upload_body(&header, vec![0; 10].into(), &targets[..2], Duration::ZERO);
    let disconnect_until_resumed = async {
        while cluster.count_calls("Upload") <= cluster.count_calls("RestartedUpload") + 1 {
            if cluster.count_calls("RestartedUpload") > 0 {
                session.get_client().disconnect();
            }
            assert!(cluster.count_calls("RestartedUpload") < 50);
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    tokio::select! {
        result = upload => panic!("the upload ended with {result:?}"),
        () = disconnect_until_resumed => assert!(cluster.count_calls("RestartedUpload") > 0),
    }
}

#[tokio::test]
async fn a_mismatched_body_goes_to_two_nodes() {
    let cluster = Cluster::start(1).await;
    (0..3).for_each(|index| {
        cluster.set_fault(
            index,
            Fault::FailingUploads(Status::invalid_argument("update mismatch")),
        )
    });
    let bank = cluster.open_bank(0);
    let prepared = bank
        .prepare(&bank.await_next_round().await.unwrap(), vec![1_i16])
        .await
        .unwrap();
    let targets = cluster.lock_service().list_endpoints();
    for target in &targets {
        let client = bank.get_session().get_client();
        _ = client.connect(target, Duration::from_secs(10)).await;
    }
    let result = bank
        .get_session()
        .upload_body(
            &prepared.load_submission().await.unwrap().header,
            vec![0; 10].into(),
            &targets,
            Duration::ZERO,
        )
        .await;
    assert_eq!(
        (result.unwrap_err().code(), cluster.count_calls("Upload")),
        (Code::InvalidArgument, 2)
    );
}

#[tokio::test]
async fn a_retried_operation_keeps_its_id() {
    let cluster = Cluster::start(1).await;
    cluster.set_fault(0, Fault::LosingResponses);
    cluster.set_fault(1, Fault::LosingResponses);
    let operator =
        Operator::open(&cluster.create_config(Principal::new(Role::Operator, 0))).unwrap();
    operator.operate(Operation::Pause).await.unwrap();
    let ids = cluster.lock_service().operation_ids.clone();
    assert!(ids.len() > 1 && ids.iter().all(|id| *id == ids[0]));
    // A refusal needs two coordinators.
    cluster.set_fault(1, Fault::None);
    let error = operator
        .operate(Operation::Enroll(Vec::new()))
        .await
        .unwrap_err();
    assert!(matches!(error, Error::OperationRefused(cause) if cause == "no model is loaded"));
}

/// A lying leader can give each coordinator another of the signed orders. No majority then holds any of them,
/// and an eviction may keep an earlier order that has failed.
#[tokio::test]
async fn order_that_was_signed_twice_succeeds_only_if_a_majority_holds_the_same_one() {
    for (is_forked, timeout_s) in [(false, 60), (true, 3)] {
        let cluster = Cluster::start(1).await;
        (0..3).for_each(|index| cluster.set_fault(index, Fault::SupersedingOrders { is_forked }));
        let mut config = cluster.create_config(Principal::new(Role::Operator, 0));
        config.timeouts.request = Duration::from_secs(timeout_s);
        let operator = Operator::open(&config).unwrap();
        let result = operator.operate(Operation::Pause).await;
        assert_eq!(result.is_err(), is_forked, "{result:?}");
    }
}
