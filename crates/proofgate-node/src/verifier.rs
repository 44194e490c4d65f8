//! The verifier: it leases submissions from the leader, fetches their proofs from the holders and
//! checks them in batches. It keeps no state.

use std::{
    collections::BTreeMap, convert::Infallible, panic::AssertUnwindSafe, path::Path, sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use proofgate_core::{
    BankSigned, Header, Principal, Refusal, Role, SubmissionId, decision::Verdict,
};
use proofgate_proof::{ProofInput, RoundContext, prepare_verifier, verify_batch};
use proofgate_proto::call_hedged;
use proofgate_transport::Status;
use tokio::time::sleep;

use crate::{
    NodeConfig, failpoint,
    link::Link,
    node::{Node, Tasks, run_blocking},
    rpc::{FetchProofs, FetchedProof, LeaseWork, ReportVerdicts},
    stage::trace_stage,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A fetch that reads bodies at fewer bytes per second than this is hedged to another holder.
const MIN_FETCH_RATE: f64 = 100e6;
/// A batch gets this long plus `VERIFY_TIMEOUT_PER_COORDINATE`, over 300 times what it needs on a free core.
const MIN_VERIFY_TIMEOUT: Duration = Duration::from_secs(10);
const VERIFY_TIMEOUT_PER_COORDINATE: Duration = Duration::from_micros(50);
const VERIFY_TIMEOUT_STEP_COUNT: u32 = 20;
const STAND_IN_NICENESS: i32 = 10;

/// Runs a dedicated verifier until SIGTERM or SIGINT.
pub async fn run_verifier(config_path: &Path) -> anyhow::Result<()> {
    run_workers(Node::load_file(config_path, Role::Verifier)?).await
}

/// Runs a coordinator's stand-in verifier at a low priority, until its standard input is closed.
pub async fn run_stand_in(config_path: &Path) -> anyhow::Result<()> {
    let config = NodeConfig {
        monitor_address: None,
        ..NodeConfig::load(config_path)?
    };
    let node = Node::load(config, Role::Coordinator)?;
    let (sender, parent_exited) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        sender.send(std::io::copy(&mut std::io::stdin(), &mut std::io::sink()))
    });
    tokio::select! {
        result = run_workers(node) => result,
        _ = parent_exited => Ok(()),
    }
}

async fn run_workers(node: Arc<Node>) -> anyhow::Result<()> {
    let (link, mut tasks) = (Link::new(node.clone()), Tasks::default());
    let verifier = Arc::new(Verifier {
        node: node.clone(),
        link: link.clone(),
    });
    tasks.spawn(link.send_heartbeats(|| (None, false)));
    tasks.spawn(verifier.clone().prepare_rounds());
    let configured_count = node.config.verifier_threads;
    let thread_count = configured_count.map_or_else(std::thread::available_parallelism, Ok)?;
    for _ in 0..thread_count.get() {
        tasks.spawn_fallible(verifier.clone().run_worker());
    }
    node.run_until_signal(&mut tasks).await
}

struct Verifier {
    node: Arc<Node>,
    link: Arc<Link>,
}

/// A lease with its proofs.
struct Work {
    context: Arc<RoundContext>,
    proofs: Vec<(Arc<BankSigned<Header>>, Option<FetchedProof>)>,
    has_backlog: bool,
}

impl Verifier {
    /// Derives the generators of each round before its first proof arrives.
    async fn prepare_rounds(self: Arc<Self>) -> Infallible {
        let (mut states, mut prepared) = (self.link.subscribe(), None);
        loop {
            states.changed().await.expect("the link holds the sender");
            let parameters = self
                .link
                .get_state()
                .context
                .as_ref()
                .map(|context| context.parameters);
            if let Some(parameters) = parameters.filter(|_| parameters != prepared) {
                run_blocking(move || prepare_verifier(&parameters)).await;
                prepared = Some(parameters);
            }
        }
    }

    /// Keeps one core busy. Under a backlog, it fetches the next batch while it verifies this one.
    ///
    /// Only the end of the process stops a thread that hangs, and the leader then treats its proofs as after a crash.
    async fn run_worker(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let mut prefetched = None;
        loop {
            if prefetched.is_none() {
                prefetched = self.fetch_work().await;
            }
            let Some(work) = prefetched.take() else {
                continue;
            };
            let (has_backlog, verifier) = (work.has_backlog, self.clone());
            let timeout = MIN_VERIFY_TIMEOUT
                + VERIFY_TIMEOUT_PER_COORDINATE * work.context.parameters.get_dimension() as u32;
            let verify = async {
                let report = tokio::select! {
                    report = run_blocking(move || verifier.verify_work(&work)) => report,
                    () = sleep_in_steps(timeout) => anyhow::bail!("a batch of proofs was not verified within {timeout:?}"),
                };
                failpoint::trigger("proofs_verified");
                // If the report is lost, the lease expires.
                let link = self.link.clone();
                tokio::spawn(async move { link.call_leader(report, CALL_TIMEOUT).await });
                Ok(())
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
        let request = LeaseWork {
            incarnation: self.node.incarnation,
        };
        let Some(lease) = self.link.call_leader(request, CALL_TIMEOUT).await? else {
            return Ok(None);
        };
        let context = self.link.get_context(lease.round).await?;
        let banks = lease
            .submissions
            .iter()
            .map(|(header, _)| header.statement.bank);
        trace_stage("leased", lease.round, banks);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (header, holders) in lease.submissions {
            groups.entry(holders).or_default().push(header);
        }
        let fetches = groups.into_iter().map(async |(holders, headers)| {
            let ids = headers
                .iter()
                .map(|header| header.statement.compute_id())
                .collect();
            let proofs = self
                .fetch_proofs(&context, &holders, ids)
                .await
                .unwrap_or_default();
            headers
                .into_iter()
                .zip(proofs.into_iter().chain(std::iter::repeat(None)))
        });
        let proofs = join_all(fetches).await.into_iter().flatten().collect();
        Ok(Some(Work {
            context,
            proofs,
            has_backlog: lease.has_backlog,
        }))
    }

    async fn fetch_proofs(
        &self,
        context: &RoundContext,
        holders: &[Principal],
        submissions: Vec<SubmissionId>,
    ) -> Result<Vec<Option<FetchedProof>>, Status> {
        let byte_count = submissions.len() * context.parameters.get_masked_update_len();
        let request = FetchProofs {
            round: context.round,
            submissions,
        };
        let state = self.link.get_state();
        let holders = holders
            .iter()
            .filter_map(|&holder| state.view.find_ingest(holder));
        let attempts: Vec<_> = holders
            .map(|holder| {
                self.node
                    .client
                    .call(&holder.endpoint, request.clone(), CALL_TIMEOUT)
            })
            .collect();
        let delay = MIN_HEDGE_DELAY + Duration::from_secs_f64(byte_count as f64 / MIN_FETCH_RATE);
        Ok(call_hedged(attempts, 1, delay).await?.remove(0))
    }

    fn verify_work(&self, work: &Work) -> ReportVerdicts {
        let _timer = self
            .node
            .monitor
            .metrics
            .time_verification(work.proofs.len());
        if self.node.principal.role == Role::Coordinator {
            // On Linux this lowers only the calling thread, so the stand-in's heartbeats stay on time.
            _ = rustix::process::setpriority_process(None, STAND_IN_NICENESS);
        }
        let banks = work.proofs.iter().map(|(header, _)| header.statement.bank);
        trace_stage("fetched", work.context.round, banks.clone());
        let mut report = ReportVerdicts {
            round: work.context.round,
            verdicts: Vec::new(),
            released: Vec::new(),
        };
        let (mut ids, mut inputs) = (Vec::new(), Vec::new());
        for (header, fetched) in &work.proofs {
            let id = header.statement.compute_id();
            let opened = fetched.as_ref().and_then(|fetched| {
                Some((
                    header
                        .statement
                        .open_proof(&work.context.parameters, &fetched.bytes)
                        .ok()?,
                    &fetched.projection,
                ))
            });
            match opened {
                // Bytes that are not the bank's are fetched again, never judged.
                None => report.released.push(id),
                Some((_, Err(refusal))) => report
                    .verdicts
                    .push(Verdict::from_refusal(id, refusal.clone())),
                Some(((commitment, proof), Ok(projection))) => {
                    ids.push(id);
                    inputs.push(ProofInput {
                        bank: id.bank.0,
                        commitment,
                        proof,
                        projection,
                    });
                }
            }
        }
        report
            .verdicts
            .extend(verify_isolating_panics(&work.context, &ids, &inputs));
        trace_stage("verified", report.round, banks);
        report
    }
}

/// Sleeps for `duration`. A pause of the process, however long, counts as one step.
async fn sleep_in_steps(duration: Duration) {
    for _ in 0..VERIFY_TIMEOUT_STEP_COUNT {
        sleep(duration / VERIFY_TIMEOUT_STEP_COUNT).await;
    }
}

/// Verifies `inputs` as one batch. If that panics, each is verified alone to find the cause.
fn verify_isolating_panics(
    context: &RoundContext,
    ids: &[SubmissionId],
    inputs: &[ProofInput],
) -> Vec<Verdict> {
    let verify = || {
        for id in ids {
            failpoint::trigger(format_args!("verify_bank_{}", id.bank));
        }
        verify_batch(context, inputs)
    };
    match (std::panic::catch_unwind(AssertUnwindSafe(verify)), ids) {
        (Ok(results), _) => {
            let verdicts = ids.iter().zip(inputs).zip(results);
            verdicts
                .map(|((&id, input), result)| {
                    Verdict::from_verification(id, input.projection.clone(), result)
                })
                .collect()
        }
        (Err(_), &[id]) => vec![Verdict::from_refusal(id, Refusal::Unverifiable)],
        (Err(_), _) => ids
            .chunks(1)
            .zip(inputs.chunks(1))
            .flat_map(|(id, input)| verify_isolating_panics(context, id, input))
            .collect(),
    }
}
