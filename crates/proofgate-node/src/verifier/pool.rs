//! The threads that verify proofs. The proofs of several requests share a batch, and so its fixed cost.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use proofgate_core::{
    Body,
    timeouts::{BATCH_INTERVAL, compute_hang_timeout},
};
use proofgate_transport::Status;
use tokio::{
    sync::{Notify, RwLock, RwLockWriteGuard},
    time::{Instant, sleep},
};

use super::{
    check::{BatchResult, Proof, ProofBatch},
    child::ChildProcess,
};
use crate::{
    batcher::Batcher,
    leader_connection::{CurrentRound, LeaderConnection},
    node::{Node, run_blocking},
};

/// The number of requests in one batch. Each is a lease, or what a holder has handed over at once.
const MAX_REQUESTS: usize = 16;
const HANG_TIMEOUT_STEP_COUNT: u32 = 20;

type Request = (CurrentRound, Vec<Proof>);

pub(super) struct ProofPool {
    /// Gives the results of each request; none for a round that has ended.
    batches: Batcher<Request, Arc<Vec<BatchResult>>>,
    /// Each running batch holds a read lock.
    running: Arc<RwLock<()>>,
}

impl ProofPool {
    /// Verifies on `thread_count` threads: of `child`, or else of this process. Notifies `hang_detected`
    /// if a batch takes far too long.
    pub fn start(
        node: &Arc<Node>,
        leader_connection: &Arc<LeaderConnection>,
        thread_count: usize,
        child: Option<Arc<ChildProcess>>,
        hang_detected: Arc<Notify>,
    ) -> Self {
        let (leader_connection, overload) = (leader_connection.clone(), node.overload.clone());
        let get_interval = move || {
            let state = leader_connection.get_state();
            let intervals = state.rounds.values().map(|round| {
                let context = &round.context;
                state.view.get_timeouts().compute_verification_interval(
                    context.parameters.get_generator_count(),
                    Body::get_length(&context.parameters),
                    Duration::from_millis(round.remaining_ms),
                )
            });
            overload.extend_interval(intervals.min().unwrap_or(BATCH_INTERVAL))
        };
        let (node, running) = (node.clone(), Arc::new(RwLock::new(())));
        let lock = running.clone();
        let verify = move |requests| {
            let guard = lock.clone().read_owned();
            let results =
                verify_requests(node.clone(), child.clone(), hang_detected.clone(), requests);
            async move {
                let _guard = guard.await;
                results.await
            }
        };
        Self {
            batches: Batcher::start((MAX_REQUESTS, thread_count), get_interval, verify),
            running,
        }
    }

    /// Waits for the running batches, and starts no other until the guard is dropped.
    pub async fn pause_batches(&self) -> RwLockWriteGuard<'_, ()> {
        self.running.write().await
    }

    pub async fn check_proofs(
        &self,
        round: &CurrentRound,
        proofs: Vec<Proof>,
    ) -> Result<BatchResult, Status> {
        let (index, results) = (self.batches.submit_indexed((round.clone(), proofs))).await?;
        Ok(results[index].clone())
    }
}

/// Verifies the proofs of each round among `requests` as one batch, and returns the results of each request.
async fn verify_requests(
    node: Arc<Node>,
    child: Option<Arc<ChildProcess>>,
    hang_detected: Arc<Notify>,
    requests: Vec<Request>,
) -> Result<Arc<Vec<BatchResult>>, Status> {
    let (mut batches, mut lengths) = (BTreeMap::new(), Vec::new());
    for (round, mut proofs) in requests {
        lengths.push((round.digest, proofs.len()));
        let (_, batch) = (batches.entry(round.digest)).or_insert((round, Vec::new()));
        batch.append(&mut proofs);
    }
    let mut results = BTreeMap::new();
    for (digest, batch) in batches {
        let checked = verify_batch(&node, child.as_ref(), &hang_detected, batch).await;
        results.insert(digest, checked.into_iter());
    }
    let split = |(digest, length)| {
        let remaining = results.get_mut(&digest).into_iter().flatten();
        remaining.take(length).collect()
    };
    Ok(Arc::new(lengths.into_iter().map(split).collect()))
}

async fn verify_batch(
    node: &Node,
    child: Option<&Arc<ChildProcess>>,
    hang_detected: &Notify,
    (round, proofs): Request,
) -> BatchResult {
    let started_at = Instant::now();
    let timeout = compute_hang_timeout(round.context.parameters.get_dimension());
    let batch = ProofBatch {
        announcement: round.announcement,
        proofs,
    };
    let check = async {
        match child {
            Some(child) => child.check_proofs(batch).await,
            None => run_blocking(move || batch.check_proofs()).await,
        }
    };
    let results = tokio::select! {
        results = check => results,
        () = sleep_in_steps(timeout) => {
            hang_detected.notify_one();
            // An answer would release the proofs, and hide them from the leader's count of crashes.
            return std::future::pending().await;
        }
    };
    let proof_count = results.iter().flatten().count();
    (node.monitor.metrics).record_verification(proof_count, started_at.elapsed());
    results
}

/// Sleeps for `duration`. A pause of the process, however long, counts as one step.
async fn sleep_in_steps(duration: Duration) {
    for _ in 0..HANG_TIMEOUT_STEP_COUNT {
        sleep(duration / HANG_TIMEOUT_STEP_COUNT).await;
    }
}
