//! Reads the status and the history. No one signs them, so they come from a coordinator that is known to be current.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{BankId, Committee, CoordinatorId, timeouts::HEARTBEAT_TIMEOUT};
use proofgate_proto::{
    operator::{
        GetRoundDetail, GetStatus, ListBankOutcomes, ListRevokedCoordinators, SUSPENSION_CAUSE,
    },
    status::{BankOutcome, ClusterStatus, RoundDetail},
};
use proofgate_transport::Endpoint;
use tokio::time::{Instant, timeout, timeout_at};

use super::Operator;
use crate::{Error, failover::Schedule, observation::Request};

/// The time that a read waits for a better answer than the first.
const PREFERRED_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

impl Operator {
    /// Returns the view of a ready coordinator or, if none is ready, of the one that has applied the most.
    pub async fn get_status(&self) -> Result<ClusterStatus, Error> {
        // An eviction starts the log indexes again.
        let get_progress = |it: &ClusterStatus| {
            (
                it.rounds.first().map_or(0, |round| round.round),
                it.applied_index,
            )
        };
        let (status, _) = self
            .read_current(GetStatus, |it| it.is_ready, get_progress)
            .await?;
        Ok(status)
    }

    /// Returns `round` with the outcome of every bank, unless no coordinator has a record of it.
    pub async fn get_round_detail(&self, round: u64) -> Result<Option<RoundDetail>, Error> {
        self.read_history(GetRoundDetail(round), Option::is_some)
            .await
    }

    /// Lists what became of `bank` in `round` or, without one, in the latest rounds, newest first.
    pub async fn list_bank_outcomes(
        &self,
        bank: BankId,
        round: Option<u64>,
    ) -> Result<Vec<BankOutcome>, Error> {
        let request = ListBankOutcomes { bank, round };
        self.read_history(request, |outcomes| !outcomes.is_empty())
            .await
    }

    async fn read_history<R: Request>(
        &self,
        request: R,
        is_preferred: fn(&R::Response) -> bool,
    ) -> Result<R::Response, Error> {
        let (response, is_current) = self.read_current(request, is_preferred, |_| ()).await?;
        if !is_current {
            tracing::warn!(
                "no majority of coordinators answers, so this record may be out of date"
            );
        }
        Ok(response)
    }

    /// Returns a response for which `is_preferred` holds, or else the one with the highest `get_rank`, and whether
    /// its coordinator is current.
    async fn read_current<R: Request, Rank: Ord>(
        &self,
        request: R,
        is_preferred: fn(&R::Response) -> bool,
        get_rank: fn(&R::Response) -> Rank,
    ) -> Result<(R::Response, bool), Error> {
        let (client, schedule) = (self.0.get_client(), Schedule::IMMEDIATE);
        let mut current = self.list_current_coordinators().await;
        let is_current = !current.is_empty();
        if !is_current {
            current.extend(
                self.0
                    .list_coordinators(None)
                    .into_iter()
                    .map(|(_, endpoint)| endpoint),
            );
        }
        let call = |endpoint| client.call(endpoint, request.clone(), schedule.attempt_timeout);
        let mut calls = FuturesUnordered::from_iter(current.iter().map(call));
        let mut suspension = None;
        let mut best = loop {
            match calls.next().await {
                Some(Ok(response)) => break response,
                Some(Err(status)) if status.message().ends_with(SUSPENSION_CAUSE) => {
                    suspension = Some(status)
                }
                Some(Err(_)) => {}
                None => {
                    let response =
                        (self.0).call_coordinators(request.clone(), schedule, |_| Ok(()));
                    // The timeout would name only the last failure, which may be that of a dead member.
                    return match (response.await, suspension) {
                        (Err(Error::Timeout { .. }), Some(status)) => Err(Error::Rejected {
                            code: status.code(),
                            message: status.message().to_owned(),
                        }),
                        (response, _) => Ok((response?, false)),
                    };
                }
            }
        };
        let deadline = Instant::now() + PREFERRED_ANSWER_TIMEOUT;
        while !is_preferred(&best)
            && let Ok(Some(result)) = timeout_at(deadline, calls.next()).await
        {
            let is_better =
                |response: &_| is_preferred(response) || get_rank(response) > get_rank(&best);
            best = result.ok().filter(is_better).unwrap_or(best);
        }
        Ok((best, is_current))
    }

    /// Lists coordinators that have applied every committed entry, and that a majority has not revoked. An evicted
    /// one keeps its seat, and may claim anything. The list is empty if no majority answers.
    async fn list_current_coordinators(&self) -> Vec<Endpoint> {
        let collect = async {
            // The latest committee may have no majority in common with the one that this operator knows.
            _ = self.0.follow_committee().await;
            let (client, coordinators) = (self.0.get_client(), self.0.list_coordinators(None));
            let majority = Committee::compute_majority(coordinators.len());
            let mut calls =
                FuturesUnordered::from_iter(coordinators.iter().map(async |(_, endpoint)| {
                    let call = client.call(endpoint, ListRevokedCoordinators, HEARTBEAT_TIMEOUT);
                    Some((
                        CoordinatorId(endpoint.principal.id),
                        (endpoint, call.await.ok()?),
                    ))
                }));
            let mut answers = BTreeMap::new();
            while let Some(answer) = calls.next().await {
                answers.extend(answer);
                let is_vouched_for = |id: &CoordinatorId| {
                    let witnesses = answers
                        .values()
                        .filter(|(_, revoked)| !revoked.contains(id));
                    witnesses.count() >= majority
                };
                let current = answers.iter().filter(|(id, _)| is_vouched_for(id));
                let current =
                    Vec::from_iter(current.map(|(_, (endpoint, _))| Endpoint::clone(endpoint)));
                if !current.is_empty() {
                    return current;
                }
            }
            Vec::new()
        };
        timeout(HEARTBEAT_TIMEOUT, Box::pin(collect))
            .await
            .unwrap_or_default()
    }
}
