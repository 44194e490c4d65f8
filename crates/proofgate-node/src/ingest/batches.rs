//! Takes the bodies that banks have uploaded to this node into the log, in batches with their evidence.

use std::sync::{Arc, Weak};

use proofgate_core::{
    BankSigned, Header, SubmissionId,
    decision::{Agreement, Evidence, StoredBody, SubmissionBatch},
    state::{BodyReport, Command},
    timeouts::{BATCH_INTERVAL, MAX_BATCH_SUBMISSIONS},
};
use proofgate_dataplane::body::RoundBodies;
use proofgate_transport::Status;

use super::{Ingest, header_entry::WaitingHeader};
use crate::{
    batcher::{Batcher, PIPELINE_DEPTH},
    failpoint,
    node::to_retry,
    stage::trace_stage,
};

/// A stored body, with its header if that should share the entry.
struct ReadyBody {
    bodies: Arc<RoundBodies>,
    body: StoredBody,
    header: Option<WaitingHeader>,
}

/// The two steps at which submissions are grouped.
pub(super) struct Batches {
    /// Gives the key holders' statements.
    claims: Batcher<(u64, Agreement), Arc<Evidence>>,
    /// Gives the log index.
    proposals: Batcher<ReadyBody, u64>,
}

impl Batches {
    pub fn start(ingest: &Weak<Ingest>) -> Self {
        fn start_step<T: Send + 'static, R: Clone + Send + 'static, F>(
            ingest: Weak<Ingest>,
            process: fn(Arc<Ingest>, Vec<T>) -> F,
        ) -> Batcher<T, R>
        where
            F: Future<Output = Result<R, Status>> + Send + 'static,
        {
            let limits = (MAX_BATCH_SUBMISSIONS, PIPELINE_DEPTH);
            Batcher::start(
                limits,
                || BATCH_INTERVAL,
                move |items| {
                    let ingest = ingest.upgrade();
                    async move {
                        process(
                            ingest.ok_or_else(|| to_retry("the node is shutting down"))?,
                            items,
                        )
                        .await
                    }
                },
            )
        }
        Self {
            claims: start_step(ingest.clone(), Ingest::check_claims),
            proposals: start_step(ingest.clone(), Ingest::propose_bodies),
        }
    }
}

impl Ingest {
    /// Returns what arrives in time of this site's verdict on the stored body of `header`, and of the checks
    /// of its mask claims. Meanwhile the other holders get their verdicts.
    pub(super) async fn gather_evidence(
        &self,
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
        if let Ok(checks) = (self
            .batches
            .claims
            .submit((bodies.context.round, agreement)))
        .await
        {
            evidence.merge(&checks);
        }
        evidence
    }

    /// Logs that this node stores `body`, with the other holders' reports and the evidence. Returns the log index.
    pub(super) async fn log_body(
        &self,
        bodies: Arc<RoundBodies>,
        body: StoredBody,
        header: Option<WaitingHeader>,
    ) -> Result<u64, Status> {
        let ready = ReadyBody {
            bodies,
            body,
            header,
        };
        self.batches.proposals.submit(ready).await
    }

    async fn check_claims(
        self: Arc<Self>,
        agreements: Vec<(u64, Agreement)>,
    ) -> Result<Arc<Evidence>, Status> {
        let context = self.leader_connection.get_state().decisions.clone();
        let context = context.ok_or_else(|| to_retry("no round is in progress"))?;
        let current = agreements.into_iter().filter(|it| it.0 == context.round);
        let agreements = current.map(|(_, agreement)| agreement).collect();
        let mut run = self.claim_client.create_run(context.clone(), agreements);
        // A submission whose key holders do not answer must not hold up its batch.
        for _ in 0..context.committee.get_subset_size() {
            if !run.tally.is_settled() {
                run.run_wave().await;
            }
        }
        Ok(Arc::new(run.tally.get_checks().clone()))
    }

    async fn propose_bodies(self: Arc<Self>, mut ready: Vec<ReadyBody>) -> Result<u64, Status> {
        // A round ends before the next one takes a body, so the bodies of an earlier one are of no use.
        let latest = (ready.iter().map(|ready| &ready.bodies)).max_by_key(|it| it.context.round);
        let bodies = latest.expect("a batch is not empty").clone();
        let round = bodies.context.round;
        ready.retain(|ready| ready.bodies.context.round == round);
        let context = self.leader_connection.get_state().decisions.clone();
        let context = (context.filter(|context| context.announcement == bodies.announcement))
            .ok_or_else(|| to_retry(format!("round {round} is not in progress")))?;
        let (stored, headers): (Vec<_>, Vec<_>) =
            (ready.into_iter().map(|ready| (ready.body, ready.header))).unzip();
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
        let log_index = self.propose_persistently(commands.collect()).await?;
        trace_stage("decided", round, banks());
        _ = has_decisions && failpoint::trigger("decisions_logged");
        Ok(log_index)
    }
}
