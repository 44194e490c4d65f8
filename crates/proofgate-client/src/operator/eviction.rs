//! Evicts a coordinator by calling each of the others directly. No step goes through the leader.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use proofgate_core::{
    AbortReason, Certificate, Committee, CommitteeChain, CoordinatorId, Digest, Endorsed, Member,
    Signed, Statement,
    signer::{Eviction, Report, Resolution, Settlement, Tally},
    state::{ClusterState, Operation, Order, Restart, RestartOrder},
};
use proofgate_proto::{
    get_endpoint,
    operator::{Freeze, InstallRestart, ReadState, Resolve},
};
use proofgate_transport::{Code, Rpc};
use tokio::time::{sleep, timeout};

use super::{AWAITS_UPGRADE, Operator};
use crate::Error;

/// A coordinator restarts twice during an eviction, and is unreachable for a moment each time.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Once a majority has answered, the eviction goes on without a member that is silent for this long.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(10);

type EndorsedSettlement = Settlement<Endorsed<Certificate>, Endorsed<Committee>>;

impl Operator {
    /// Revokes `evicted` and its site, whatever it does, and restarts the cluster without it. The
    /// other members that are up must be a majority of the committee. Returns the certificate of the round that the
    /// eviction ended, if there was one. After an error, call it again.
    pub async fn evict_coordinator(
        &self,
        evicted: CoordinatorId,
    ) -> Result<Option<Certificate>, Error> {
        let mut committees = CommitteeChain::clone(&self.0.get_committees());
        let (mut members, states) = self.read_states(&mut committees, evicted, &[]).await?;
        let latest = states
            .iter()
            .max_by_key(|state| state.operator_chain.get_orders().len());
        let latest = latest.expect("a committee has members");
        if latest.operator_chain.get_charter().is_none() {
            return Err(refuse(AWAITS_UPGRADE));
        }
        let mut orders = latest.operator_chain.get_orders().iter();
        if orders.any(|order| order.statement.operation == Operation::Evict(evicted)) {
            // The coordinators that have not restarted yet get the restart from those that have.
            return Ok(None);
        }
        latest.check_eviction(evicted).map_err(refuse)?;

        let eviction = self.sign(Eviction {
            evicted,
            order: latest.operator_chain.get_head(),
            sequence_number: get_unix_time().as_millis() as u64,
            epoch: latest.get_epoch() + 1,
            reason: AbortReason::Operator {
                operator: self.0.get_identity().get_principal(),
                reason: format!("coordinator-{evicted} was evicted"),
            },
        });
        let (reports, states) = loop {
            let version = committees.get_latest().version;
            let reports = (self.call_members(&members, Freeze(eviction.clone()))).await?;
            let (reached, states) = (self.read_states(&mut committees, evicted, &members)).await?;
            if committees.get_latest().version == version {
                break (reports, states);
            }
            members = reached;
        };
        let settlement = self
            .settle_round(
                (&committees, &members),
                eviction.statement,
                reports,
                &states,
            )
            .await?;
        let certificate = match &settlement {
            Settlement::Certificate(certificate) => Some(certificate.statement.clone()),
            Settlement::Nothing | Settlement::Successor(_) => None,
        };
        let merged = ClusterState::merge_settled(&states, settlement).map_err(refuse)?;
        let restart = self.sign_restart(&committees, evicted, merged)?;
        self.call_members(&members, InstallRestart(restart)).await?;
        Ok(certificate)
    }

    /// Returns the remaining members of the latest committee that are up, and their states. It extends
    /// `committees` to that committee. If the `frozen` members belong to it, it asks exactly those.
    async fn read_states(
        &self,
        committees: &mut CommitteeChain,
        evicted: CoordinatorId,
        mut frozen: &[Member],
    ) -> Result<(Vec<Member>, Vec<ClusterState>), Error> {
        loop {
            let committee = committees.get_latest().clone();
            let read_state = async |member: &Member| {
                let bytes = self.call_member(member, ReadState).await?;
                let state = ClusterState::decode(bytes).map_err(refuse)?;
                Ok::<_, Error>((member.clone(), state))
            };
            let mut reads: FuturesUnordered<_> = list_remaining(&committee, evicted)
                .filter(|member| frozen.is_empty() || frozen.contains(member))
                .map(read_state)
                .collect();
            let mut answers = Vec::new();
            // A member that does not answer may have left the committee, which any other one shows.
            while committees.get_latest().version == committee.version {
                let is_enough = answers.len() >= committee.get_majority().max(frozen.len());
                let answer = match is_enough {
                    true => (timeout(ABSENCE_TIMEOUT, reads.next()).await.ok().flatten())
                        .filter(Result::is_ok),
                    false => reads.next().await,
                };
                let Some((member, state)) = answer.transpose()? else {
                    return Ok(answers.into_iter().unzip());
                };
                for change in state.committees.get_changes_after(0) {
                    committees.extend(change.clone()).map_err(refuse)?;
                }
                answers.push((member, state));
            }
            frozen = &[];
        }
    }

    /// Has `members` sign what follows from their `reports`.
    async fn settle_round(
        &self,
        (committees, members): (&CommitteeChain, &[Member]),
        eviction: Eviction,
        reports: Vec<Report>,
        states: &[ClusterState],
    ) -> Result<EndorsedSettlement, Error> {
        let mut resolution = Resolution {
            eviction,
            reports,
            committee_changes: committees.get_changes_after(0).to_vec(),
            previous: None,
            initial_model: states.iter().find_map(|state| Some(state.model?.0)),
        };
        let previous_round = resolution.get_round() - 1;
        resolution.previous = states
            .iter()
            .find_map(|state| state.get_certificate(previous_round).cloned());
        let committee = committees.get_latest();
        (resolution.decide(&mut committees.clone())).map_err(|denial| {
            let absent = list_remaining(committee, resolution.eviction.evicted)
                .filter(|member| !members.contains(member))
                .map(|member| format!("; coordinator-{} did not answer", member.id));
            refuse(format!("{denial}{}", absent.collect::<String>()))
        })?;

        let (mut certificates, mut successors) = (Tally::default(), Tally::default());
        for signed in self.call_members(members, Resolve(resolution)).await? {
            let settlement = match signed {
                Settlement::Nothing => Ok(Some(Settlement::Nothing)),
                Settlement::Certificate(signed) => certificates
                    .add(committee, signed)
                    .map(|endorsed| endorsed.map(Settlement::Certificate)),
                Settlement::Successor(signed) => successors
                    .add(committee, signed)
                    .map(|endorsed| endorsed.map(Settlement::Successor)),
            };
            if let Some(settlement) = settlement.map_err(refuse)? {
                return Ok(settlement);
            }
        }
        Err(refuse("no majority signed the same end of the round"))
    }

    fn sign_restart(
        &self,
        committees: &CommitteeChain,
        evicted: CoordinatorId,
        mut state: ClusterState,
    ) -> Result<Restart, Error> {
        let (id, committee) = (Digest(rand::random()), committees.get_latest());
        state.apply_eviction(Arc::new(self.sign(Order {
            cluster_id: committee.cluster_id,
            id,
            previous: state.operator_chain.get_head(),
            unix_time_s: get_unix_time().as_secs(),
            operation: Operation::Evict(evicted),
        })));
        if let Some(error) = state
            .find_operation(id)
            .and_then(|record| record.error.as_ref())
        {
            return Err(refuse(error));
        }
        let bytes = state.encode();
        Ok(Restart {
            order: self.sign(RestartOrder {
                epoch: state.get_epoch(),
                state: Digest::compute(&bytes),
                voters: list_remaining(committee, evicted)
                    .map(|member| member.id)
                    .collect(),
            }),
            state: bytes.into(),
        })
    }

    async fn call_members<R: Rpc + Clone>(
        &self,
        members: &[Member],
        request: R,
    ) -> Result<Vec<R::Response>, Error> {
        let members = members.iter();
        try_join_all(members.map(|member| self.call_member(member, request.clone()))).await
    }

    /// Repeats `request` until `member` answers or refuses it.
    async fn call_member<R: Rpc + Clone>(
        &self,
        member: &Member,
        request: R,
    ) -> Result<R::Response, Error> {
        let (endpoint, timeout) = (get_endpoint(member), self.0.0.timeouts.request);
        let call = async {
            loop {
                let status = match self
                    .0
                    .get_client()
                    .call(&endpoint, request.clone(), timeout)
                    .await
                {
                    Ok(response) => return Ok(response),
                    Err(status) => status,
                };
                let (code, cause) = (status.code(), status.message());
                let message = format!("an eviction needs {}: {cause}", endpoint.principal);
                if crate::failover::is_permanent(&status) || code == Code::FailedPrecondition {
                    return Err(Error::Rejected { code, message });
                }
                self.0.record_cause(message);
                sleep(RETRY_DELAY).await;
            }
        };
        self.0
            .run_with_timeout("request", Some(timeout), call)
            .await
    }

    fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        let identity = self.0.get_identity();
        Signed::sign(
            statement,
            identity.get_principal(),
            identity.get_signing_key(),
        )
    }
}

fn list_remaining(committee: &Committee, evicted: CoordinatorId) -> impl Iterator<Item = &Member> {
    committee
        .members
        .iter()
        .filter(move |member| member.id != evicted)
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn refuse(cause: impl ToString) -> Error {
    Error::OperationRefused(cause.to_string())
}
