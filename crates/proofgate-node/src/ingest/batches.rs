//! Takes the bodies that banks have uploaded to this node into the log, in batches with their evidence.

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;
use proofgate_core::{
    BankSigned, Header, LatestRounds, RoundId, SubmissionId,
    decision::{Agreement, Evidence, StoredBody, SubmissionBatch},
    state::{BodyReport, Command},
    timeouts::{BATCH_INTERVAL, MAX_BATCH_SUBMISSIONS, SteadyDelay},
};
use proofgate_dataplane::body::RoundBodies;
use proofgate_transport::Status;
use tokio::runtime::Handle;

use super::{Ingest, header_entry::WaitingHeader};
use crate::{
    batcher::{Batcher, PIPELINE_DEPTH},
    failpoint,
    leader_connection::CurrentRound,
    node::to_retry,
    stage::trace_stage,
};

/// A stored body, with its header if that should share the entry.
type ReadyBody = (StoredBody, Option<WaitingHeader>);

/// The batches of each round in progress. No batch mixes rounds, so one that fails delays no other task.
pub(super) struct Batches {
    rounds: Mutex<LatestRounds<Arc<RoundBatches>>>,
    runtime: Handle,
    /// An election delays no two commits in turn, and so does not count.
    pub commit_time: Mutex<SteadyDelay>,
}

impl Default for Batches {
    fn default() -> Self {
        Self {
            rounds: Mutex::default(),
            runtime: Handle::current(),
            commit_time: Mutex::default(),
        }
    }
}

/// The two steps at which the submissions of one round are grouped.
struct RoundBatches {
    /// Gives the key holders' statements.
    claims: Batcher<Agreement, Arc<Evidence>>,
    /// Gives the log index.
    proposals: Batcher<ReadyBody, u64>,
}

fn start_step<T: Send + 'static, R: Clone + Send + 'static, F>(
    ingest: &Arc<Ingest>,
    round: RoundId,
    process: fn(Arc<Ingest>, CurrentRound, Vec<T>) -> F,
) -> Batcher<T, R>
where
    F: Future<Output = Result<R, Status>> + Send + 'static,
{
    let (overload, ingest) = (ingest.node.overload.clone(), Arc::downgrade(ingest));
    let run_batch = move |items| {
        let ingest = ingest.upgrade();
        async move {
            let ingest = ingest.ok_or_else(|| to_retry("the node is shutting down"))?;
            let state = ingest.leader_connection.get_state();
            let current = state.find_round(round).ok_or_else(|| describe_end(round))?;
            process(ingest, current.clone(), items).await
        }
    };
    let limits = (MAX_BATCH_SUBMISSIONS, PIPELINE_DEPTH);
    Batcher::start(
        limits,
        move || overload.extend_interval(BATCH_INTERVAL),
        run_batch,
    )
}

fn describe_end(round: RoundId) -> Status {
    to_retry(format!("{round} is not in progress"))
}

impl Ingest {
    /// Returns what arrives in time of this site's verdict on the stored body of `header`, and of the checks
    /// of its mask claims. Meanwhile the other holders get their verdicts.
    pub(super) async fn gather_evidence(
        self: &Arc<Self>,
        bodies: &Arc<RoundBodies>,
        header: &Arc<BankSigned<Header>>,
    ) -> Evidence {
        let Some(verdict) = self.request_verdict(bodies, header.clone(), false).await else {
            return Evidence::default();
        };
        let mut evidence = Evidence::from_verdicts(vec![verdict.statement]);
        let agreement = Agreement {
            submission: header.statement.compute_id(),
            statements: evidence.verdicts.clone(),
            claims: verdict.claims,
        };
        if let Ok(batches) = self.open_batches(bodies.get_id())
            && let Ok(checks) = batches.claims.submit(agreement).await
        {
            evidence.merge(&checks);
        }
        evidence
    }

    /// Logs that this node stores `body`, with the other holders' reports and the evidence. Returns the log index.
    pub(super) async fn log_body(
        self: &Arc<Self>,
        bodies: Arc<RoundBodies>,
        body: StoredBody,
        header: Option<WaitingHeader>,
    ) -> Result<u64, Status> {
        let batches = self.open_batches(bodies.get_id())?;
        batches.proposals.submit((body, header)).await
    }

    fn open_batches(self: &Arc<Self>, round: RoundId) -> Result<Arc<RoundBatches>, Status> {
        // The caller may be on the threads that serve banks.
        let _runtime = self.batches.runtime.enter();
        let start = || {
            Arc::new(RoundBatches {
                claims: start_step(self, round, Self::check_claims),
                proposals: start_step(self, round, Self::propose_bodies),
            })
        };
        let batches = self
            .batches
            .rounds
            .lock()
            .get_or_create(round, start)
            .cloned();
        batches.ok_or_else(|| describe_end(round))
    }

    async fn check_claims(
        self: Arc<Self>,
        round: CurrentRound,
        agreements: Vec<Agreement>,
    ) -> Result<Arc<Evidence>, Status> {
        let context = round.decisions;
        let mut run = self.claim_client.create_run(context.clone(), agreements);
        // A submission whose key holders do not answer must not hold up its batch.
        for _ in 0..context.committee.get_subset_size() {
            if !run.tally.is_settled() {
                run.run_wave().await;
            }
        }
        Ok(Arc::new(run.tally.get_checks().clone()))
    }

    async fn propose_bodies(
        self: Arc<Self>,
        round: CurrentRound,
        ready: Vec<ReadyBody>,
    ) -> Result<u64, Status> {
        let (round, context) = (round.get_id(), round.decisions);
        let bodies = self.open_round(round).await?;
        if bodies.announcement != context.announcement {
            return Err(describe_end(round));
        }
        let (stored, headers): (Vec<_>, Vec<_>) = ready.into_iter().unzip();
        let sign_report = |ids: &[SubmissionId]| {
            let reports = ids.iter().map(|&id| (id, BodyReport::Stored));
            self.sign_reports(&bodies, reports.collect())
        };
        let mut disagreements = Vec::new();
        let batches =
            SubmissionBatch::assemble(&context, &stored, &sign_report, &mut disagreements);
        (disagreements.iter())
            .for_each(|disagreement| self.node.monitor.report_disagreement(round, disagreement));
        let has_decisions = batches.iter().any(|batch| !batch.submissions.is_empty());
        let banks = || stored.iter().map(|body| body.submission.bank);
        trace_stage("checked", round, banks());
        _ = has_decisions && failpoint::trigger("claims_checked");
        let commands = headers.iter().flatten().map(WaitingHeader::to_command);
        let commands = commands.chain(batches.into_iter().map(Command::Batch));
        let start = Instant::now();
        let log_index = self
            .propose_persistently(round.task, commands.collect())
            .await?;
        (self.batches.commit_time.lock()).record_operation(start, Instant::now());
        trace_stage("decided", round, banks());
        _ = has_decisions && failpoint::trigger("decisions_logged");
        Ok(log_index)
    }
}
