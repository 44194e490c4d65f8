//! The promises to a bank: outages of its link, dropped connections, and nodes that only banks cannot reach.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use futures::future::join_all;
use proofgate_client::{
    Answer, Bank, ClientConfig, Error, PreparedSubmission, Round, SendOptions, Session,
};
use proofgate_core::{
    BankId, Refusal, Role,
    state::{AttachmentChange, Operation, Phase},
    timeouts::MIN_SILENCE_TIMEOUT,
};
use proofgate_transport::Endpoint;
use tokio::join;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::support::{BankLink, Cluster, Setup, run_with_timeout, wait_for, wait_until};

/// A bank with a proven submission.
struct LinkedBank {
    link: BankLink,
    bank: Bank,
    round: Round,
    prepared: PreparedSubmission,
    body_length: usize,
}

impl LinkedBank {
    async fn prepare(cluster: &Cluster, id: u32) -> Self {
        Self::prepare_behind(BankLink::start().await, cluster, id).await
    }

    async fn prepare_distant(cluster: &Cluster, id: u32) -> Self {
        let link = BankLink::start().await;
        link.state.lock().round_trip = Duration::from_millis(200);
        Self::prepare_behind(link, cluster, id).await
    }

    async fn prepare_behind(link: BankLink, cluster: &Cluster, id: u32) -> Self {
        let bank = link.open_bank(cluster, id);
        let round = bank.await_next_round().await.unwrap();
        let update = vec![1_i16; round.model.get_dimension()];
        let prepared = bank.prepare(&round, update).await.unwrap();
        Self {
            body_length: prepared.load_submission().await.unwrap().body.len(),
            link,
            bank,
            round,
            prepared,
        }
    }

    async fn log_header(&self) {
        let submission = self.prepared.load_submission().await.unwrap();
        let session = self.bank.get_session();
        (session
            .send_header(&submission, SendOptions::default())
            .await)
            .unwrap();
    }

    /// Logs the header, and schedules an outage after `percent` of the body.
    async fn schedule_outage(&self, percent: usize) {
        self.log_header().await;
        self.link.schedule_outage(self.body_length * percent / 100);
    }

    async fn connect_to_coordinators(&self, cluster: &Cluster) {
        let client = self.bank.get_session().get_client();
        for node in cluster.list_coordinators() {
            (client.get_connection(&cluster.get_endpoint(node)).await).unwrap();
        }
    }

    /// Reads the round, and returns the addresses of the coordinator that answers and of the next one.
    async fn list_first_coordinators(&self, cluster: &Cluster) -> [String; 2] {
        let (session, (sender, receiver)) = (self.bank.get_session(), mpsc::channel());
        session.set_observer(Arc::new(move |call| _ = sender.send(call.node)));
        session.get_round().await.unwrap();
        let (first, nodes) = (receiver.try_iter().last(), cluster.list_coordinators());
        let index = nodes.iter().position(|&node| Some(node) == first).unwrap();
        [index, index + 1].map(|index| cluster.get_endpoint(nodes[index % nodes.len()]).address)
    }

    /// Returns the bank's upload targets once they are the three ingest nodes. Its next upload uses them.
    /// Coordinators take bodies until a new leader has heard from the ingest nodes.
    async fn wait_for_ingest_targets(&self) -> Vec<Endpoint> {
        wait_for("a placement on ingest nodes", async || {
            let info = self.bank.get_session().get_round().await.unwrap();
            let mut roles = info.upload_targets.iter().map(|it| it.principal.role);
            let has_only_ingest = roles.len() == 3 && roles.all(|role| role == Role::Ingest);
            has_only_ingest.then_some(info.upload_targets)
        })
        .await
    }

    async fn expect_receipt(&self) {
        let send = run_with_timeout("a receipt", self.bank.send(&self.prepared));
        send.await.unwrap();
    }
}

/// The promises must hold with the shortest wait.
fn create_setup(dimension: usize, duration_s: u64) -> Setup {
    let mut setup = Setup::new(3, 3);
    (setup.dimension, setup.settings.duration) = (dimension, Duration::from_secs(duration_s));
    setup.settings.silence_timeout = Some(MIN_SILENCE_TIMEOUT);
    setup
}

/// Five coordinators take bodies that are short enough to be sent with their headers.
fn create_small_body_setup(duration_s: u64) -> Setup {
    Setup {
        topology: Setup::new(5, 0).topology,
        ..create_setup(20_000, duration_s)
    }
}

/// Runs the clock, and returns the deadline.
async fn start_clock(cluster: &Cluster) -> Instant {
    let get_remaining_ms = async || {
        let info = cluster.operator.get_session().get_round().await.unwrap();
        info.current.unwrap().remaining_ms
    };
    let initial_ms = get_remaining_ms().await;
    cluster.release_clock();
    wait_until("a tick", async || get_remaining_ms().await < initial_ms).await;
    Instant::now() + Duration::from_millis(get_remaining_ms().await)
}

#[derive(Clone, Copy, PartialEq)]
enum Outage {
    PacketLoss,
    /// The node's statuses still arrive, as while only the bank's side of TCP backs off.
    UpstreamLoss,
    Restart,
}

define_tests! {
    upload_resumes_after_packet_loss_until_the_deadline: resume_at_the_deadline(Outage::PacketLoss);
    upload_resumes_after_upstream_loss_until_the_deadline: resume_at_the_deadline(Outage::UpstreamLoss);
    upload_resumes_after_a_restart_at_the_deadline: resume_at_the_deadline(Outage::Restart);
}

/// The outage begins after 85% of the body, so starting again would send 185%.
async fn resume_at_the_deadline(outage: Outage) {
    const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
    let mut setup = create_setup(500_000, 8);
    setup.settings.silence_timeout = Some(SILENCE_TIMEOUT);
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let bank = LinkedBank::prepare(&cluster, 1).await;
    assert_eq!(bank.round.silence_timeout, SILENCE_TIMEOUT);
    bank.link.state.lock().is_upstream_only = outage == Outage::UpstreamLoss;
    bank.schedule_outage(85).await;
    let deadline = start_clock(&cluster).await;
    let end_outage = async {
        bank.link.wait_for_outage().await;
        sleep_until(deadline).await;
        bank.link.end_outage();
    };
    if outage == Outage::Restart {
        tokio::select! {
            biased;
            () = end_outage => bank.bank.get_session().disconnect(),
            () = bank.expect_receipt() => panic!("the upload passed the outage"),
        }
        let restarted = bank.link.open_bank(&cluster, 1);
        let has_receipt = async || restarted.find_receipt(1).await.is_some();
        tokio::select! {
            _ = restarted.await_next_round() => panic!("no further round opens"),
            () = wait_until("a receipt", has_receipt) => {}
        }
    } else {
        tokio::join!(bank.expect_receipt(), end_outage);
    }
    let sent_percent = bank.link.state.lock().sent_bytes * 100 / bank.body_length;
    assert!(sent_percent < 165, "{sent_percent}% of the body was sent");
    cluster.assert_no_exits();
}

/// A call on a dropped connection times out after 4 s, by when the header would be late.
#[tokio::test]
async fn header_is_on_time_although_a_nat_has_dropped_every_connection() {
    let cluster = Cluster::start(create_setup(100_000, 5)).await;
    cluster.open_round().await;
    let bank = LinkedBank::prepare(&cluster, 1).await;
    bank.connect_to_coordinators(&cluster).await;
    sleep_until(start_clock(&cluster).await - Duration::from_millis(3_500)).await;
    bank.link.state.lock().drop_connections();
    bank.expect_receipt().await;
    cluster.assert_no_exits();
}

/// Hedges in turn need 0.9 s to reach the third coordinator, and 1 s to replace a dropped connection.
#[tokio::test]
async fn header_of_the_last_moment_passes_unreachable_coordinators_and_a_nat() {
    // The banks check their coordinator after the clock has started, and so learn the real deadline.
    let cluster = Cluster::start(create_small_body_setup(9)).await;
    cluster.open_round().await;
    let banks = join_all([1, 2].map(|id| LinkedBank::prepare_distant(&cluster, id))).await;
    banks[1].connect_to_coordinators(&cluster).await;
    let deadline = start_clock(&cluster).await;
    sleep_until(deadline - Duration::from_millis(1_500)).await;
    let (unreachable, _) = join!(
        banks[0].list_first_coordinators(&cluster),
        banks[1].list_first_coordinators(&cluster)
    );
    banks[0]
        .link
        .state
        .lock()
        .blocked_addresses
        .extend(unreachable);
    banks[1].link.state.lock().drop_connections();
    sleep_until(deadline - Duration::from_millis(700)).await;
    join_all(banks.iter().map(LinkedBank::expect_receipt)).await;
    cluster.assert_no_exits();
}

/// The clock is held, so only the bank's own deadline passes. No later handshake completes.
#[tokio::test]
async fn header_after_the_broadcast_time_waits_for_no_handshake() {
    let mut setup = create_setup(4_096, 1);
    // At the broadcast time, the latest ping is about 400 ms old.
    setup.settings.duration = Duration::from_millis(1_220);
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let round = bank.await_next_round().await.unwrap();
    link.state.lock().round_trip = Duration::from_secs(3_600);
    let update = vec![1_i16; round.model.get_dimension()];
    let prepared = bank.prepare(&round, update).await.unwrap();
    let submission = prepared.load_submission().await.unwrap();
    sleep_until(round.deadline.into()).await;
    let send = (bank.get_session()).send_header(&submission, SendOptions::default());
    run_with_timeout("the header", send).await.unwrap();
}

/// The coordinators become unreachable once the header is logged. Long polls would find the third after the silence limit.
#[tokio::test]
async fn small_body_passes_two_unreachable_coordinators_within_the_silence_limit() {
    let cluster = Cluster::start(create_small_body_setup(2)).await;
    cluster.open_round().await;
    let bank = LinkedBank::prepare_distant(&cluster, 1).await;
    let unreachable = bank.list_first_coordinators(&cluster).await;
    let link = bank.link.state.clone();
    link.lock().is_slow = true;
    (bank.bank.get_session()).set_observer(Arc::new(move |call| {
        if matches!(call.answer, Answer::Submit(..)) {
            link.lock().blocked_addresses.extend(unreachable.clone());
        }
    }));
    let start_after_header = async {
        let is_logged = async || !bank.link.state.lock().blocked_addresses.is_empty();
        wait_until("the answer to the header", is_logged).await;
        cluster.release_clock();
    };
    join!(bank.expect_receipt(), start_after_header);
    cluster.assert_no_exits();
}

/// A call for a signature would time out after 10 s on a dropped connection.
#[tokio::test]
async fn refusal_is_confirmed_although_a_nat_has_dropped_every_connection() {
    let cluster = Cluster::start(create_setup(4_096, 1)).await;
    cluster.open_round().await;
    let bank = LinkedBank::prepare(&cluster, 1).await;
    bank.connect_to_coordinators(&cluster).await;
    cluster.release_clock();
    (cluster
        .get_session(2)
        .await_certificate(1, None, None)
        .await)
        .unwrap();
    bank.link.state.lock().drop_connections();
    let result = timeout(Duration::from_secs(9), bank.bank.send(&bank.prepared)).await;
    assert!(matches!(result, Ok(Err(Error::Refused(_)))), "{result:?}");
}

/// The link would take 46 s for the body. A sample omits silences of over 1 s, so the link measures those.
#[tokio::test]
async fn refused_upload_makes_training_stop_earlier() {
    let cluster = Cluster::start(create_setup(500_000, 2)).await;
    cluster.open_round().await;
    let mut bank = LinkedBank::prepare(&cluster, 1).await;
    bank.log_header().await;
    bank.link.state.lock().is_very_slow = true;
    let start_offset = bank.link.state.lock().sent_bytes;
    let release_clock = async {
        let end_offset = bank.link.state.lock().sent_bytes + bank.body_length / 10;
        let has_sent = async || bank.link.state.lock().sent_bytes > end_offset;
        wait_until("10% of the body", has_sent).await;
        cluster.release_clock();
    };
    let (result, ()) = join!(bank.bank.send(&bank.prepared), release_clock);
    let is_missing = matches!(result, Err(Error::Refused(Refusal::BodyMissing { .. })));
    assert!(is_missing, "{result:?}");
    let announcement = Arc::make_mut(&mut bank.round.announcement);
    announcement.statement.duration_ms = 600_000;
    bank.round.deadline += Duration::from_secs(600);
    let get_lead_time = || bank.round.deadline - bank.bank.get_training_deadline(&bank.round);
    let sent_bytes = bank.link.state.lock().sent_bytes - start_offset;
    let silent_share = bank.link.state.lock().unanswered_bytes as f64 / sent_bytes as f64;
    let upload_duration = Duration::from_secs(46).mul_f64(1.0 - silent_share.min(0.5));
    // Without the sample, it is the 15 s for an outage and a few seconds more.
    let leaves_upload_and_outage =
        async || get_lead_time() > upload_duration + Duration::from_secs(15);
    wait_until("the saved sample", leaves_upload_and_outage).await;
}

/// Of ten banks, at least four share a coordinator, and at least three of those name the same node.
#[tokio::test]
async fn coordinators_take_the_bodies_of_banks_that_reach_no_ingest_node() {
    let cluster = Cluster::start(create_setup(60_000, 1)).await;
    cluster.open_round().await;
    let banks = join_all((1..=10).map(|id| LinkedBank::prepare(&cluster, id))).await;
    for bank in &banks {
        let targets = bank.wait_for_ingest_targets().await;
        let addresses = targets.into_iter().map(|target| target.address);
        bank.link.state.lock().blocked_addresses.extend(addresses);
    }
    join_all(banks.iter().map(LinkedBank::expect_receipt)).await;
    cluster.wait_for_alarm("unreachable_from_banks", None).await;
    cluster.release_clock();
    let certificate = banks[0]
        .bank
        .await_round_result(&banks[0].round)
        .await
        .unwrap();
    let publication = certificate.statement.get_publication().unwrap();
    assert_eq!(publication.participant_count, 10);
    cluster.assert_no_exits();
}

/// In the second round, the bank's connection to that node is one that the first round left stalled.
#[tokio::test]
async fn bank_passes_an_ingest_node_that_is_unreachable_in_consecutive_rounds() {
    let cluster = Cluster::start(create_setup(60_000, 1)).await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    for value in [1_i16, 2] {
        cluster.open_round().await;
        let round = bank.await_next_round().await.unwrap();
        let prepared = (bank.prepare(&round, vec![value; 60_000]).await).unwrap();
        let targets = bank.get_session().get_round().await.unwrap().upload_targets;
        (link.state.lock().blocked_addresses).insert(targets[0].address.clone());
        let send = run_with_timeout("a receipt", bank.send(&prepared));
        send.await.unwrap();
        cluster.release_clock();
        bank.await_round_result(&round).await.unwrap();
        cluster.hold_clock();
    }
    cluster.assert_no_exits();
}

/// Of seven banks, at least three share one of the three ingest nodes.
#[tokio::test]
async fn uploads_that_fall_silent_together_are_awaited_past_the_silence_timeout() {
    let mut setup = create_setup(60_000, 4);
    setup.settings.min_upload_rate = 10_000;
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let banks = join_all((1..=7).map(|id| LinkedBank::prepare(&cluster, id))).await;
    join_all(banks.iter().map(LinkedBank::wait_for_ingest_targets)).await;
    join_all(banks.iter().map(|bank| bank.schedule_outage(50))).await;
    start_clock(&cluster).await;
    let end_outage = async {
        cluster.wait_for_alarm("uploads_silent", None).await;
        round.wait_for_phase(Phase::Closed).await;
        sleep(Duration::from_secs(3)).await;
        banks.iter().for_each(|bank| bank.link.end_outage());
    };
    tokio::join!(
        join_all(banks.iter().map(LinkedBank::expect_receipt)),
        end_outage
    );
    cluster.assert_no_exits();
}

/// The outage is shorter than the body window, and older than a new leader can detect.
#[tokio::test]
async fn shared_outage_is_awaited_after_a_change_of_the_leader() {
    let mut setup = create_setup(120_000, 4);
    setup.settings.min_upload_rate = 10_000;
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let banks = join_all((1..=7).map(|id| LinkedBank::prepare(&cluster, id))).await;
    join_all(banks.iter().map(LinkedBank::wait_for_ingest_targets)).await;
    join_all(banks.iter().map(|bank| bank.schedule_outage(50))).await;
    start_clock(&cluster).await;
    let end_outage = async {
        cluster.wait_for_alarm("uploads_silent", None).await;
        round.wait_for_phase(Phase::Closed).await;
        cluster.kill_nodes(&[cluster.wait_for_leader().await]);
        cluster.wait_for_leader().await;
        sleep(Duration::from_secs(15)).await;
        banks.iter().for_each(|bank| bank.link.end_outage());
    };
    let sends = banks.iter().map(|bank| bank.bank.send(&bank.prepared));
    let (results, ()) = tokio::join!(join_all(sends), end_outage);
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[tokio::test]
async fn shared_outage_whose_connections_have_closed_is_awaited_by_a_new_leader() {
    let mut setup = create_setup(120_000, 4);
    setup.settings.min_upload_rate = 10_000;
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let banks = join_all((1..=7).map(|id| LinkedBank::prepare(&cluster, id))).await;
    join_all(banks.iter().map(LinkedBank::wait_for_ingest_targets)).await;
    join_all(banks.iter().map(|bank| bank.schedule_outage(50))).await;
    tokio::select! {
        _ = join_all(banks.iter().map(|bank| bank.bank.send(&bank.prepared))) => panic!("no outage"),
        _ = async {
            start_clock(&cluster).await;
            cluster.wait_for_alarm("uploads_silent", None).await
        } => {}
    }
    // Dropping a link closes its connections.
    let submissions = Vec::from_iter(banks.into_iter().map(|bank| bank.prepared));
    round.wait_for_phase(Phase::Closed).await;
    cluster.kill_nodes(&[cluster.wait_for_leader().await]);
    cluster.wait_for_leader().await;
    sleep(Duration::from_secs(6)).await;
    let sends = (1..).zip(&submissions).map(async |(id, prepared)| {
        let bank = cluster.nodes.open_bank(proofgate_core::BankId(id)).unwrap();
        bank.send(prepared).await
    });
    let results = join_all(sends).await;
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

/// The bank's polls stand for those between its calls to failed nodes, which take twice the silence limit.
#[tokio::test]
async fn bank_that_polls_is_awaited_although_no_byte_of_its_body_arrives() {
    let mut setup = create_setup(60_000, 1);
    setup.settings.min_upload_rate = 10_000;
    let cluster = Cluster::start(setup).await;
    let round = cluster.open_round().await;
    let bank = LinkedBank::prepare(&cluster, 1).await;
    let submission = bank.prepared.load_submission().await.unwrap();
    let poll = || (bank.bank.get_session()).send_header(&submission, SendOptions::default());
    poll().await.unwrap();
    let poll_forever = async {
        loop {
            poll().await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    };
    let pass_deadline = async {
        cluster.release_clock();
        round.wait_for_phase(Phase::Closed).await;
        sleep(Duration::from_secs(5)).await;
    };
    tokio::select! {
        () = poll_forever => {}
        () = pass_deadline => {}
    }
    bank.expect_receipt().await;
    cluster.assert_no_exits();
}

/// The statuses that have arrived during the pause do not show that their node is still reachable.
#[tokio::test]
async fn bank_polls_every_coordinator_after_a_pause_in_mid_upload() {
    let mut setup = create_setup(60_000, 600);
    setup.topology = Setup::new(5, 3).topology;
    let cluster = Cluster::start(setup).await;
    cluster.open_round().await;
    let bank = LinkedBank::prepare(&cluster, 1).await;
    // The link runs on this thread, so a bank behind it would receive nothing during the pause.
    let path = (cluster.nodes.get_directory()).get_bank_config_path(BankId(1));
    let session = Session::open(&ClientConfig::load(&path).unwrap()).unwrap();
    session.get_round().await.unwrap();
    let submission = bank.prepared.load_submission().await.unwrap();
    let options = SendOptions {
        upload_duration: Duration::from_secs(4),
        ..SendOptions::default()
    };
    let pause = async {
        sleep(Duration::from_secs(1)).await;
        std::thread::sleep(Duration::from_millis(1_500));
    };
    join!(session.send(&submission, options), pause).0.unwrap();
    let is_connected = |node| {
        let endpoint = cluster.get_endpoint(node);
        session
            .get_client()
            .find_min_round_trip(&endpoint)
            .is_some()
    };
    let are_all_connected = async || cluster.list_coordinators().into_iter().all(is_connected);
    wait_until("a call to every coordinator", are_all_connected).await;
}

/// Keepalives would close the dropped connections after 16 s.
#[tokio::test]
async fn download_completes_although_a_nat_has_dropped_every_connection() {
    let cluster = Cluster::start(create_setup(100_000, 1)).await;
    cluster.open_round().await;
    let link = BankLink::start().await;
    let bank = link.open_bank(&cluster, 1);
    let session = bank.get_session();
    let (state, sources) = session.get_model_state(None).await.unwrap();
    for source in &sources {
        session.get_client().get_connection(source).await.unwrap();
    }
    link.state.lock().drop_connections();
    let download = session.download(&sources, state.model);
    let model = timeout(Duration::from_secs(12), download).await.unwrap();
    assert_eq!(model.unwrap().len() as u64, state.model.length);
}

#[tokio::test]
async fn attachments_arrive_although_their_download_outlasts_the_request_timeout() {
    let cluster = Cluster::start(create_setup(100, 1)).await;
    for version in 0..2 {
        let change = AttachmentChange {
            files: [("schema".into(), Some(vec![version; 1_000_000].into()))].into(),
            ..AttachmentChange::default()
        };
        (cluster.operator.operate(Operation::Attach(change)).await).unwrap();
    }
    cluster.open_round().await;
    let link = BankLink::start().await;
    let round = link
        .open_bank(&cluster, 1)
        .await_next_round()
        .await
        .unwrap();
    let path = (cluster.nodes.get_directory()).get_bank_config_path(BankId(1));
    let mut config = link.load_config(&path);
    config.timeouts.request = Duration::from_secs(4);
    link.state.lock().downstream_time_per_byte = Duration::from_micros(4);
    let bank = Bank::open(&config).unwrap();
    let attachments = bank.fetch_attachments(&round).await.unwrap();
    assert_eq!(attachments.files["schema"][0], 1);
}
