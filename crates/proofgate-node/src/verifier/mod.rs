//! The verifier: it leases submissions from the leader, fetches their proofs from the holders, checks
//! them in batches and signs its verdicts. It keeps no state.

mod check;
mod child;
mod fetch;

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

pub use child::run_stand_in;
use proofgate_core::{
    Announcement, Endorsed, Role, Statement,
    decision::{Finding, Verdict, Verdicts},
};
use proofgate_proof::RoundContext;
use proofgate_transport::Status;
use tokio::time::sleep;

use self::{
    check::{BatchResult, ProofBatch},
    child::ChildProcess,
    fetch::{Fetched, Fetcher},
};
use crate::{
    failpoint,
    leader_connection::{LeaderConnection, ReceivedView},
    node::{Node, Tasks, run_blocking},
    rpc::{LeaseWork, LeasedSubmission, ReportVerdicts},
    stage::trace_stage,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A batch gets this long plus `VERIFY_TIMEOUT_PER_COORDINATE`, over 300 times what it needs on a free core.
const MIN_VERIFY_TIMEOUT: Duration = Duration::from_secs(10);
const VERIFY_TIMEOUT_PER_COORDINATE: Duration = Duration::from_micros(50);
const VERIFY_TIMEOUT_STEP_COUNT: u32 = 20;

/// Runs a dedicated verifier until SIGTERM or SIGINT.
pub async fn run_verifier(config_path: &Path) -> anyhow::Result<()> {
    let node = Node::load_file(config_path, Role::Verifier)?;
    let leader_connection = LeaderConnection::new(node.clone());
    let mut tasks = Verifier::new(&node, &leader_connection, None).start_tasks()?;
    tasks.spawn(leader_connection.send_heartbeats(|| (None, false)));
    node.run_until_signal(&mut tasks).await
}

/// Verifies as the coordinator `node`, with `binary` as the child process that reads the proofs,
/// until that crashes or hangs.
pub(crate) async fn verify_in_child(
    node: &Arc<Node>,
    leader_connection: &Arc<LeaderConnection>,
    binary: &Path,
) -> anyhow::Result<Infallible> {
    let (child, frames) = ChildProcess::new();
    let child = Arc::new(child);
    let mut tasks = Verifier::new(node, leader_connection, Some(child.clone())).start_tasks()?;
    tokio::select! {
        result = child.run_process(binary, frames) => result,
        error = tasks.wait_for_failure() => Err(error),
    }
}

struct Verifier {
    node: Arc<Node>,
    leader_connection: Arc<LeaderConnection>,
    /// Tells the leader when the process that reads the proofs has restarted.
    incarnation: u64,
    child: Option<Arc<ChildProcess>>,
}

/// A lease with its proofs.
struct Work {
    announcement: Arc<Endorsed<Announcement>>,
    context: Arc<RoundContext>,
    proofs: Vec<(LeasedSubmission, Fetched)>,
    has_backlog: bool,
}

impl Verifier {
    fn new(
        node: &Arc<Node>,
        leader_connection: &Arc<LeaderConnection>,
        child: Option<Arc<ChildProcess>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            leader_connection: leader_connection.clone(),
            incarnation: rand::random(),
            child,
        })
    }

    fn start_tasks(self: Arc<Self>) -> anyhow::Result<Tasks> {
        let (mut tasks, configured_count) = (Tasks::default(), self.node.config.verifier_threads);
        let thread_count = configured_count.map_or_else(std::thread::available_parallelism, Ok)?;
        for _ in 0..thread_count.get() {
            tasks.spawn_fallible(self.clone().run_worker());
        }
        tasks.spawn(self.prepare_rounds());
        Ok(tasks)
    }

    async fn check_proofs(&self, batch: ProofBatch) -> BatchResult {
        match &self.child {
            Some(child) => child.check_proofs(batch).await,
            None => run_blocking(move || batch.check_proofs()).await,
        }
    }

    /// Derives the generators of each round before its first proof arrives.
    async fn prepare_rounds(self: Arc<Self>) -> Infallible {
        let (mut states, mut prepared) = (self.leader_connection.subscribe(), None);
        loop {
            if let Some((announcement, context)) = get_round(&self.leader_connection.get_state())
                && prepared.replace(context.parameters) != Some(context.parameters)
            {
                let proofs = Vec::new();
                self.check_proofs(ProofBatch {
                    announcement,
                    proofs,
                })
                .await;
            }
            states
                .changed()
                .await
                .expect("the connection holds the sender");
        }
    }

    /// Keeps one core busy. Under a backlog, it fetches the next batch while it verifies this one.
    async fn run_worker(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let mut prefetched = None;
        loop {
            if prefetched.is_none() {
                prefetched = self.fetch_work().await;
            }
            let Some(mut work) = prefetched.take() else {
                continue;
            };
            let has_backlog = work.has_backlog;
            let verify = async {
                while !work.proofs.is_empty() {
                    let unjudged = self.verify_work(&mut work).await?;
                    work.proofs = self.fetch_proofs(&work.context, unjudged).await;
                }
                anyhow::Ok(())
            };
            let prefetch = async {
                Ok(if has_backlog {
                    self.fetch_work().await
                } else {
                    None
                })
            };
            ((), prefetched) = tokio::try_join!(verify, prefetch)?;
        }
    }

    async fn fetch_work(&self) -> Option<Work> {
        failpoint::wait_while_armed("lease").await;
        let work = self.try_fetch_work().await;
        if work.is_err() {
            sleep(RETRY_DELAY).await;
        }
        work.ok()?
    }

    async fn try_fetch_work(&self) -> Result<Option<Work>, Status> {
        let incarnation = self.incarnation;
        let Some(lease) = self
            .leader_connection
            .call_leader(LeaseWork { incarnation }, CALL_TIMEOUT)
            .await?
        else {
            return Ok(None);
        };
        self.leader_connection.get_context(lease.round).await?;
        let round = get_round(&self.leader_connection.get_state());
        let Some((announcement, context)) =
            round.filter(|(_, context)| context.round == lease.round)
        else {
            return Ok(None);
        };
        let banks = lease
            .submissions
            .iter()
            .map(|submission| submission.header.statement.bank);
        trace_stage("leased", lease.round, banks);
        Ok(Some(Work {
            proofs: self.fetch_proofs(&context, lease.submissions).await,
            announcement,
            context,
            has_backlog: lease.has_backlog,
        }))
    }

    async fn fetch_proofs(
        &self,
        context: &Arc<RoundContext>,
        submissions: Vec<LeasedSubmission>,
    ) -> Vec<(LeasedSubmission, Fetched)> {
        let (node, view) = (&self.node, &self.leader_connection.get_state().view);
        Fetcher {
            node,
            view,
            context,
        }
        .fetch_proofs(submissions)
        .await
    }

    /// Verifies and reports the proofs of `work`, and returns those whose source was of no use, now
    /// without one.
    ///
    /// Only the end of a process stops a thread that hangs, and the leader then treats its proofs as after a crash.
    async fn verify_work(&self, work: &mut Work) -> anyhow::Result<Vec<LeasedSubmission>> {
        let (round, proofs) = (work.context.round, std::mem::take(&mut work.proofs));
        let batch = ProofBatch {
            announcement: work.announcement.clone(),
            proofs: (proofs
                .iter()
                .filter_map(|(_, fetched)| Some(fetched.as_ref()?.1.clone())))
            .collect(),
        };
        let banks: Vec<_> = batch.proofs.iter().map(|proof| proof.bank).collect();
        trace_stage("fetched", round, banks.iter().copied());
        let timer = self.node.monitor.metrics.time_verification(banks.len());
        let timeout = MIN_VERIFY_TIMEOUT
            + VERIFY_TIMEOUT_PER_COORDINATE * work.context.parameters.get_dimension() as u32;
        let mut results = tokio::select! {
            results = self.check_proofs(batch) => results.into_iter(),
            () = sleep_in_steps(timeout) => anyhow::bail!("a batch of proofs was not verified within {timeout:?}"),
        };
        drop(timer);
        trace_stage("verified", round, banks);
        failpoint::trigger("proofs_verified");

        let (mut verdicts, mut claims, mut released, mut unjudged) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (leased, fetched) in proofs {
            let submission = leased.header.statement.compute_id();
            match fetched.and_then(|(source, _)| Some((source, results.next()??))) {
                Some((source, verification)) => {
                    let finding = Finding::from(&verification);
                    verdicts.push(Verdict {
                        submission,
                        source,
                        finding,
                    });
                    claims.push(verification.unwrap_or_default());
                }
                None if leased.source.is_none() => released.push(submission),
                None => unjudged.push(LeasedSubmission {
                    source: None,
                    ..leased
                }),
            }
        }
        let announcement = work.announcement.statement.compute_digest();
        let verdicts = Arc::new(self.node.sign(Verdicts {
            announcement,
            verdicts,
        }));
        let (leader_connection, report) = (
            self.leader_connection.clone(),
            ReportVerdicts {
                round,
                verdicts,
                claims,
                released,
            },
        );
        // If the report is lost, the lease expires.
        tokio::spawn(async move { leader_connection.call_leader(report, CALL_TIMEOUT).await });
        Ok(unjudged)
    }
}

/// Returns the announcement of the round in progress, and the public inputs that follow from it.
fn get_round(state: &ReceivedView) -> Option<(Arc<Endorsed<Announcement>>, Arc<RoundContext>)> {
    state.view.announcement.clone().zip(state.context.clone())
}

/// Sleeps for `duration`. A pause of the process, however long, counts as one step.
async fn sleep_in_steps(duration: Duration) {
    for _ in 0..VERIFY_TIMEOUT_STEP_COUNT {
        sleep(duration / VERIFY_TIMEOUT_STEP_COUNT).await;
    }
}
