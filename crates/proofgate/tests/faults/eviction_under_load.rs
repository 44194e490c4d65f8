//! Evictions at random moments, while banks train. It measures time, so it runs alone, on 8 cores or more:
//!
//! ```sh
//! PROOFGATE_EVICTION_COUNT=100 cargo test --workspace --test faults eviction_under_load -- --ignored --nocapture
//! ```

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use proofgate_client::{Bank, Error};
use proofgate_core::{BankId, CoordinatorId, RoundResult, RoundSettings};
use proofgate_model::TrainingSettings;
use proofgate_sim::{ClusterSpecification, LocalCluster, workload::Topology};
use tokio::time::{Instant, sleep};

use crate::support::{run_with_timeout, wait_for};

const BANK_COUNT: u32 = 24;
const DIMENSION: usize = 1_024;
const ROUND_DURATION: Duration = Duration::from_millis(1_500);
const CONCURRENT_CLUSTER_COUNT: usize = 5;
const MAX_ANSWER_TIME: Duration = Duration::from_secs(10);
const MAX_OPENING_TIME: Duration = Duration::from_secs(30);

/// What the banks of one cluster have seen.
#[derive(Default)]
struct History {
    /// When each call for an outcome or a certificate started, and when it returned.
    calls: Vec<(Instant, Option<Instant>)>,
    opened_at: BTreeMap<u64, Instant>,
    results: BTreeMap<u64, RoundResult>,
    /// By round, when each bank joined it and how its submission ended.
    submissions: BTreeMap<u64, Vec<String>>,
}

/// The times from the start of the command.
#[derive(Debug)]
struct Measurement {
    command: Duration,
    last_answer: Duration,
    next_round: Duration,
    waiting_count: usize,
    /// Whether the round that the eviction ended was published.
    is_published: Option<bool>,
}

async fn record_call<T>(history: &RefCell<History>, call: impl Future<Output = T>) -> T {
    let index = history.borrow().calls.len();
    history.borrow_mut().calls.push((Instant::now(), None));
    let output = call.await;
    history.borrow_mut().calls[index].1 = Some(Instant::now());
    output
}

async fn run_bank(bank: Bank, history: &RefCell<History>) {
    loop {
        let round = bank.await_next_round().await.unwrap();
        let number = round.get_number();
        (history.borrow_mut().opened_at.entry(number)).or_insert_with(Instant::now);
        let join_time = history.borrow().opened_at[&number].elapsed();
        sleep(ROUND_DURATION.mul_f64(rand::random_range(0.0..0.8))).await;
        let update = Vec::from_iter((0..DIMENSION).map(|_| rand::random_range(-9..=9i16)));
        let outcome = record_call(history, bank.submit(&round, update)).await;
        assert!(
            matches!(outcome, Ok(_) | Err(Error::Refused(_))),
            "{outcome:?}"
        );
        let answer_time = history.borrow().opened_at[&number].elapsed();
        let refusal = outcome.err().map(|error| error.to_string());
        let line = format!("joined at {join_time:.2?}, answered at {answer_time:.2?}: {refusal:?}");
        (history.borrow_mut().submissions.entry(number).or_default()).push(line);
        let certificate = record_call(history, bank.await_round_result(&round)).await;
        let result = certificate.unwrap().statement.result.clone();
        history.borrow_mut().results.insert(number, result);
    }
}

/// The evicted coordinator is any of the four. It goes on running, is paused, or is killed.
async fn measure_eviction(cluster: &LocalCluster, history: &RefCell<History>) -> Measurement {
    let operator = cluster.open_operator().unwrap();
    let resume = proofgate_core::state::Operation::Resume { round_limit: None };
    operator.operate(resume).await.unwrap();
    operator.get_session().await_round(1).await.unwrap();
    sleep(ROUND_DURATION.mul_f64(rand::random_range(0.0..2.5))).await;
    let evicted = CoordinatorId(rand::random_range(1..=4));
    match rand::random_range(0..4) {
        0 => cluster.pause_node(evicted.into()),
        1 => cluster.kill_node(evicted.into()),
        _ => {}
    }
    let start = Instant::now();
    let settled = operator.evict_coordinator(evicted).await.unwrap();
    let end = Instant::now();
    let info = operator.get_session().await_round(0).await.unwrap();
    let number = info.current.unwrap().announcement.statement.round;
    let find_result = async || history.borrow().results.get(&number).cloned();
    let result = wait_for("the next round's end", find_result).await;
    assert!(
        matches!(result, RoundResult::Published(_)),
        "round {number}: {result:?} {:#?}",
        history.borrow().submissions.get(&number)
    );
    let find_answers = async || {
        let calls = &history.borrow().calls;
        let started = calls.iter().filter(|&&(started_at, _)| started_at <= end);
        let answers: Option<Vec<_>> = started.map(|&(_, answered_at)| answered_at).collect();
        Some(Vec::from_iter(
            answers?.into_iter().filter(|&time| time >= start),
        ))
    };
    let answers = wait_for("every answer", find_answers).await;
    Measurement {
        command: end - start,
        last_answer: answers
            .iter()
            .max()
            .map_or(Duration::ZERO, |&time| time - start),
        next_round: history.borrow().opened_at[&number] - start,
        waiting_count: answers.len(),
        is_published: settled.map(|certificate| certificate.get_publication().is_some()),
    }
}

async fn run_cluster() -> Measurement {
    let topology = Topology {
        coordinators: 4,
        sites: 4,
        ingest_nodes: 4,
        verifiers: 4,
        ..Topology::default()
    };
    let settings = RoundSettings {
        duration: ROUND_DURATION,
        recovery_window: ROUND_DURATION,
        min_participants: Some(2),
        training: TrainingSettings::from_integer_bounds(100, 1_000),
        ..RoundSettings::default()
    };
    let specification = ClusterSpecification::new(topology, BANK_COUNT, DIMENSION, settings);
    let binary = env!("CARGO_BIN_EXE_proofgate");
    let cluster = LocalCluster::create_temporary(binary, &specification.unwrap()).unwrap();
    cluster.start().await.unwrap();
    let history = RefCell::default();
    let banks =
        (1..=BANK_COUNT).map(|id| run_bank(cluster.open_bank(BankId(id)).unwrap(), &history));
    tokio::select! {
        _ = join_all(banks) => unreachable!("a bank takes part in every round"),
        measurement = run_with_timeout("the eviction", measure_eviction(&cluster, &history)) => {
            println!("{measurement:.2?}");
            measurement
        }
    }
}

/// Each cluster has a thread and a runtime, so that creating one never stalls the banks of another.
fn run_clusters(count: usize) -> Vec<Measurement> {
    let next_index = AtomicUsize::new(0);
    let run_share = || {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let is_due = || next_index.fetch_add(1, Relaxed) < count;
        Vec::from_iter(std::iter::from_fn(|| {
            is_due().then(|| runtime.block_on(run_cluster()))
        }))
    };
    std::thread::scope(|scope| {
        let threads = [(); CONCURRENT_CLUSTER_COUNT].map(|()| scope.spawn(run_share));
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    })
}

#[test]
#[ignore = "measures time, and takes minutes"]
fn every_eviction_answers_the_banks_and_opens_a_round_in_time() {
    let count = std::env::var("PROOFGATE_EVICTION_COUNT").map_or(100, |text| text.parse().unwrap());
    let measurements = run_clusters(count);
    let report_maximum = |name: &str, select: fn(&Measurement) -> Duration| {
        let mut times = Vec::from_iter(measurements.iter().map(select));
        times.sort();
        println!(
            "{name}: median {:.2?}, maximum {:.2?}",
            times[count / 2],
            times[count - 1]
        );
        times[count - 1]
    };
    let count_results = |result| {
        measurements
            .iter()
            .filter(|it| it.is_published == result)
            .count()
    };
    let waiting_count: usize = measurements.iter().map(|it| it.waiting_count).sum();
    let [published, aborted] = [true, false].map(|result| count_results(Some(result)));
    println!(
        "{count} evictions: {published} published, {aborted} aborted, {waiting_count} calls waited"
    );
    report_maximum("command", |it| it.command);
    let last_answer = report_maximum("last answer", |it| it.last_answer);
    let next_round = report_maximum("next round", |it| it.next_round);
    assert!(last_answer <= MAX_ANSWER_TIME && next_round <= MAX_OPENING_TIME);
}
