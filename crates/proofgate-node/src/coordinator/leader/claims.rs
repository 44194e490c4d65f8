//! Has key holders check the mask claims of agreed verdicts, and logs the decisions.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures::future::try_join_all;
use proofgate_core::{
    Member, Refusal,
    decision::{Agreement, Decision},
    state::RoundCommand,
};
use proofgate_proto::call_hedged;
use proofgate_transport::{Endpoint, Status};
use tokio::{sync::mpsc, task::JoinSet, time::sleep};

use super::{Leader, RETRY_DELAY};
use crate::{failpoint, node::to_retry, rpc::CheckMaskClaims, stage::trace_stage};

const CONCURRENT_BATCHES: usize = 8;
/// A batch has this many agreements or coordinates at most. It becomes one log entry and one signed Merkle root.
const MAX_BATCH: usize = 128;
const MAX_BATCH_COORDINATES: usize = 16 << 20;
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A second holder that takes longer than this to confirm a mismatch counts as unreachable.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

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
                    (MAX_BATCH_COORDINATES / dimension).clamp(1, MAX_BATCH),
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

    async fn decide_batch(self: Arc<Self>, number: u64, agreements: Vec<Agreement>) {
        let coordinator = &self.coordinator;
        let matches_by_subset = loop {
            let Some(committee) = coordinator
                .applied
                .inspect_round(number, |round| {
                    round.is_deciding().then(|| round.committee.clone())
                })
                .flatten()
            else {
                return;
            };
            let subsets = committee.list_subsets();
            let checks: Vec<_> = subsets
                .iter()
                .enumerate()
                .map(|(subset, members)| self.check_subset(number, subset, members, &agreements))
                .collect();
            match try_join_all(checks).await {
                Ok(matches) => break matches,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        let decide = |(index, agreement): (usize, Agreement)| {
            agreement.decide(
                &matches_by_subset
                    .iter()
                    .map(|matches| matches[index])
                    .collect::<Vec<_>>(),
            )
        };
        let decisions: Vec<Decision> = agreements.into_iter().enumerate().map(decide).collect();
        for decision in decisions
            .iter()
            .filter(|decision| decision.get_refusal() == Some(&Refusal::Unverifiable))
        {
            coordinator.node.monitor.raise_alarm(
                "unverifiable_proof",
                format!(
                    "verifiers crash on the proof of bank {} in round {number}",
                    decision.get_submission().bank
                ),
            );
        }
        let banks: Vec<_> = decisions
            .iter()
            .map(|decision| decision.get_submission().bank)
            .collect();
        trace_stage("checked", number, banks.iter().copied());
        failpoint::trigger("claims_checked");
        self.commit_persistently(number, RoundCommand::Decide(decisions))
            .await;
        trace_stage("decided", number, banks);
        failpoint::trigger("decisions_logged");
    }

    /// Returns, for each agreement, whether it has a claim for `subset` that matches.
    async fn check_subset(
        &self,
        round: u64,
        subset: usize,
        members: &[&Member],
        agreements: &[Agreement],
    ) -> Result<Vec<bool>, Status> {
        let mut matches = vec![false; agreements.len()];
        let mut holders = self.order_callees(members);
        // A second holder, if one is reachable, confirms each mismatch. Only the right key can find a match.
        for timeout in [CHECK_TIMEOUT, CONFIRMATION_TIMEOUT] {
            let unmatched = agreements
                .iter()
                .enumerate()
                .filter(|(index, _)| !matches[*index]);
            let (indexes, claims): (Vec<_>, Vec<_>) = unmatched
                .filter_map(|(index, agreement)| {
                    Some((index, agreement.get_mask_claims().get(subset)?.clone()))
                })
                .unzip();
            if claims.is_empty() {
                break;
            }
            let request = CheckMaskClaims {
                round,
                subset: subset as u32,
                claims,
            };
            let attempts: Vec<_> = holders
                .iter()
                .map(|holder| self.ask_holder(holder, &request, timeout))
                .collect();
            let is_confirmation = timeout == CONFIRMATION_TIMEOUT;
            let (holder, answers) = match call_hedged(attempts, 1, HEDGE_DELAY).await {
                Ok(mut answers) => answers.remove(0),
                Err(_) if is_confirmation => break,
                Err(status) => return Err(status),
            };
            if is_confirmation && answers.contains(&true) {
                self.coordinator.node.monitor.raise_alarm(
                    "claim_disagreement",
                    format!("the holders of subset {subset} disagree in round {round}"),
                );
            }
            indexes
                .into_iter()
                .zip(answers)
                .for_each(|(index, is_match)| matches[index] = is_match);
            holders.retain(|other| *other != holder);
        }
        Ok(matches)
    }

    async fn ask_holder(
        &self,
        holder: &Endpoint,
        request: &CheckMaskClaims,
        timeout: Duration,
    ) -> Result<(Endpoint, Vec<bool>), Status> {
        let coordinator = &self.coordinator;
        let answers = if holder.principal == coordinator.node.principal {
            coordinator.check_claims(request.clone()).await?
        } else {
            coordinator
                .node
                .client
                .call(holder, request.clone(), timeout)
                .await?
        };
        if answers.len() != request.claims.len() {
            return Err(to_retry(format!(
                "{holder} answered {} of {} claims",
                answers.len(),
                request.claims.len()
            )));
        }
        Ok((holder.clone(), answers))
    }
}
