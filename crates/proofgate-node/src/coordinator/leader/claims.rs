//! Has key holders check the mask claims of the leases' agreements, and logs the decisions.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    Refusal,
    decision::{Agreement, Decisions, MAX_CLAIM_SUBMISSIONS},
    state::{Round, RoundCommand},
    timeouts::RETRY_DELAY,
};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use super::Leader;
use crate::{failpoint, stage::trace_stage};

const CONCURRENT_BATCHES: usize = 32;
/// A batch has this many coordinates at most. It becomes one log entry.
const MAX_BATCH_COORDINATES: usize = 16 << 20;

impl Leader {
    pub(super) async fn decide_agreements(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<(u64, Agreement)>,
    ) -> Infallible {
        let mut batches = JoinSet::new();
        loop {
            while batches.try_join_next().is_some() {}
            if batches.len() >= CONCURRENT_BATCHES {
                batches.join_next().await;
            }
            let dimension = self
                .coordinator
                .applied
                .read()
                .model
                .map_or(1, |(_, dimension)| dimension as usize);
            let mut agreements = Vec::new();
            receiver
                .recv_many(
                    &mut agreements,
                    (MAX_BATCH_COORDINATES / dimension).clamp(1, MAX_CLAIM_SUBMISSIONS),
                )
                .await;
            // Only the latest round can still be deciding.
            let number = agreements.last().map_or(0, |(number, _)| *number);
            let agreements = agreements
                .into_iter()
                .filter(|(round, _)| *round == number)
                .map(|(_, agreement)| agreement);
            batches.spawn(self.clone().decide_batch(number, agreements.collect()));
        }
    }

    /// Asks key holders in waves, and logs each decision as soon as a wave has settled it.
    async fn decide_batch(self: Arc<Self>, number: u64, agreements: Vec<Agreement>) {
        let (coordinator, applied) = (&self.coordinator, &self.coordinator.applied);
        let registry = applied.read().registry.clone();
        let describe = |round: &Round| Arc::new(round.to_decision_context(&registry));
        let Some(context) = applied.inspect_round(number, describe) else {
            return;
        };
        let mut run = (coordinator.ingest.claim_client).create_run(context, agreements);
        while !run.tally.is_empty()
            && applied.inspect_round(number, Round::is_deciding) == Some(true)
        {
            let is_exhausted = run.run_wave().await;
            match run.tally.take_decisions(is_exhausted) {
                Some(decisions) => self.log_decisions(number, decisions).await,
                None if is_exhausted => sleep(RETRY_DELAY).await,
                None => {}
            }
        }
    }

    async fn log_decisions(&self, number: u64, decisions: Decisions) {
        let coordinator = &self.coordinator;
        let submissions = [&decisions.submissions[..], &decisions.unverifiable].concat();
        let banks = || submissions.iter().map(|id| id.bank);
        let round = coordinator.applied.get_round_id(number);
        trace_stage("checked", round, banks());
        failpoint::trigger("claims_checked");
        self.commit_persistently(number, RoundCommand::Decide(decisions))
            .await;
        trace_stage("decided", round, banks());
        failpoint::trigger("decisions_logged");
        coordinator.applied.inspect_round(number, |round| {
            self.requeue_unverified(round, &submissions);
            let mut attempts = submissions
                .iter()
                .filter_map(|&id| round.ledger.find_attempt(id));
            if let Some(attempt) =
                attempts.find(|attempt| attempt.get_refusal() == Some(&Refusal::Unverifiable))
            {
                let message = format!(
                    "no two sites could agree on the proof of bank {} in round {number}",
                    attempt.id.bank
                );
                coordinator
                    .node
                    .monitor
                    .raise_alarm("unverifiable_proof", message);
            }
        });
    }
}
