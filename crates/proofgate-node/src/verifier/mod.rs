//! The verifier: it takes proofs from the holders of its site and from the leader's leases, checks them
//! in batches and signs its verdicts. It keeps no state.

mod check;
mod child;
mod fetch;
mod fetch_state;
mod holders;
mod leases;
mod pool;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
};

pub use child::run_fallback_verifier;
use proofgate_core::{
    Principal, Role, SubmissionId,
    decision::{Finding, Verdict, Verdicts, Verification},
};
use proofgate_transport::Status;
use tokio::sync::Notify;

use self::{child::ChildProcess, fetch::Fetched, pool::ProofPool};
use crate::{
    failpoint,
    leader_connection::{CurrentRound, LeaderConnection},
    node::{Node, Tasks},
    rpc::ProofVerdicts,
    stage::trace_stage,
};

/// Once an upgrade has replaced the file, `current_exe` returns a path that does not exist.
pub(crate) static BINARY: LazyLock<PathBuf> =
    LazyLock::new(|| std::env::current_exe().unwrap_or_default());

/// The node that projected a masked update, and what the proof showed; `None` without usable bytes.
pub(crate) type Checked = Option<(Principal, Verification)>;

/// Runs a dedicated verifier until SIGTERM or SIGINT.
pub async fn run_verifier(config_path: &Path) -> anyhow::Result<()> {
    let node = Node::load_file(config_path, Role::Verifier)?;
    let leader_connection = LeaderConnection::new(node.clone());
    let mut tasks = Tasks::default();
    tasks.spawn_fallible(Verifier::new(&node, &leader_connection, None)?.serve_proofs());
    tasks.spawn_fallible(leader_connection.clone().watch_own_revocation());
    tasks.spawn(leader_connection.send_heartbeats(|| (None, false)));
    node.run_until_signal(&mut tasks).await
}

/// Runs `work` with a verifier of the coordinator `node`, whose child process reads the proofs. Fails if
/// that crashes or hangs.
pub(crate) async fn run_with_child<T>(
    node: &Arc<Node>,
    leader_connection: &Arc<LeaderConnection>,
    work: impl AsyncFnOnce(Arc<Verifier>) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (child, frames) = ChildProcess::new();
    let child = Arc::new(child);
    let verifier = Verifier::new(node, leader_connection, Some(child.clone()))?;
    tokio::select! {
        Err(error) = child.run_process(&BINARY, frames) => Err(error),
        error = verifier.wait_for_hang() => Err(error),
        result = work(verifier.clone()) => result,
    }
}

pub(crate) struct Verifier {
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    /// Tells the leader when the process that reads the proofs has restarted.
    incarnation: u64,
    holder_pool: ProofPool,
    /// Leases have their own threads. One that waited behind another proof's hang would count as its cause.
    lease_pool: ProofPool,
    fetch_state: fetch_state::FetchState,
    thread_count: usize,
    hang_detected: Arc<Notify>,
}

impl Verifier {
    fn new(
        node: &Arc<Node>,
        leader_connection: &Arc<LeaderConnection>,
        child: Option<Arc<ChildProcess>>,
    ) -> anyhow::Result<Arc<Self>> {
        let configured_count = node.config.verifier_threads;
        let thread_count = configured_count.map_or_else(std::thread::available_parallelism, Ok)?;
        let (thread_count, hang_detected) = (thread_count.get(), Arc::new(Notify::new()));
        let start_pool = || {
            ProofPool::start(
                node,
                leader_connection,
                thread_count,
                child.clone(),
                hang_detected.clone(),
            )
        };
        Ok(Arc::new(Self {
            node: node.clone(),
            leader_connection: leader_connection.clone(),
            incarnation: rand::random(),
            holder_pool: start_pool(),
            fetch_state: Default::default(),
            lease_pool: start_pool(),
            thread_count,
            hang_detected,
        }))
    }

    /// Serves holders and the leader until a batch hangs. Only the end of a process stops such a thread, and
    /// the leader then treats its proofs as after a crash.
    pub async fn serve_proofs(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let mut tasks = Tasks::default();
        (0..self.thread_count).for_each(|_| tasks.spawn(self.clone().serve_leases()));
        tasks.spawn(self.clone().serve_holders());
        tasks.spawn(self.clone().prepare_rounds());
        tokio::select! {
            error = tasks.wait_for_failure() => Err(error),
            error = self.wait_for_hang() => Err(error),
        }
    }

    async fn wait_for_hang(&self) -> anyhow::Error {
        self.hang_detected.notified().await;
        anyhow::anyhow!("a batch of proofs was not verified in time")
    }

    /// Derives the generators of each round before its first proof arrives.
    async fn prepare_rounds(self: Arc<Self>) -> Infallible {
        let (mut states, mut prepared) = (self.leader_connection.subscribe(), BTreeMap::new());
        loop {
            for (&task, round) in &self.leader_connection.get_state().rounds {
                let parameters = round.context.parameters;
                if prepared.insert(task, parameters) != Some(parameters) {
                    _ = self.holder_pool.check_proofs(round, Vec::new()).await;
                }
            }
            (states.changed().await).expect("the connection holds the sender");
        }
    }

    /// Verifies the proofs that were fetched, and returns one result per entry.
    async fn verify_fetched(
        pool: &ProofPool,
        round: &CurrentRound,
        fetched: Vec<Fetched>,
    ) -> Result<Vec<Checked>, Status> {
        let proofs: Vec<_> = fetched.iter().flatten().map(|it| it.1.clone()).collect();
        let banks: Vec<_> = proofs.iter().map(|proof| proof.bank).collect();
        let mut results = match proofs.is_empty() {
            true => Vec::new().into_iter(),
            false => pool.check_proofs(round, proofs).await?.into_iter(),
        };
        trace_stage("verified", round.get_id(), banks);
        failpoint::trigger("proofs_verified");
        let add_result = |fetched: Fetched| Some((fetched?.0, results.next()??));
        Ok(fetched.into_iter().map(add_result).collect())
    }

    fn sign_verdicts(
        &self,
        round: &CurrentRound,
        results: impl IntoIterator<Item = (SubmissionId, Checked)>,
    ) -> ProofVerdicts {
        let (mut verdicts, mut claims, mut released) = (Vec::new(), Vec::new(), Vec::new());
        for (submission, checked) in results {
            let Some((source, verification)) = checked else {
                released.push(submission);
                continue;
            };
            verdicts.push(Verdict {
                submission,
                source,
                finding: Finding::from(&verification),
            });
            claims.push(verification.unwrap_or_default());
        }
        let verdicts = Verdicts {
            announcement: round.digest,
            verdicts,
        };
        ProofVerdicts {
            verdicts: Arc::new(self.node.sign(verdicts)),
            claims,
            released,
        }
    }
}
