//! Proposes, approves and applies the orders that need the admins of several sites. Only applying needs a leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    CoordinatorId, Digest, ModelState, OperatorRole,
    state::{AuthorityError, ClusterState, Operation, PROPOSAL_LIFETIME, SignedProposal},
};
use proofgate_proto::{
    get_endpoint,
    operator::{AddProposal, ListProposals},
};
use proofgate_transport::{Code, Rpc, Status};
use tokio::time::{Instant, sleep, timeout_at};

use super::{ModelFiles, Operator, get_unix_time_s};
use crate::{
    Error,
    failover::{Schedule, compute_lasting_backoff},
};

/// One of two coordinators is honest.
const MIN_RESPONSE_COUNT: usize = 2;
/// How long the other coordinators are awaited once [`MIN_RESPONSE_COUNT`] have answered.
const RESPONSE_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// How far the proposer's clock may be ahead of an approver's.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(3_600);

/// The open proposals, and the orders against which they are checked.
pub struct Proposals {
    /// What follows from the operators' chain. It has no round.
    pub state: ClusterState,
    /// The proposals by id, each with the valid signatures that any coordinator has.
    pub by_id: BTreeMap<Digest, SignedProposal>,
}

impl Proposals {
    /// Checks that the next step of `proposal` can take effect now.
    pub fn check_proposal(&self, proposal: &SignedProposal) -> Result<(), AuthorityError> {
        (self.state.get_authority()).check_proposal(proposal, get_unix_time_s())
    }

    /// Adds the valid signatures on `proposal`, and returns it with all that are known.
    pub fn merge_proposal(&mut self, mut proposal: SignedProposal) -> &SignedProposal {
        let approvers = (self.state.get_authority()).list_approvers(&proposal.approvals);
        let mut signatures = std::mem::take(&mut proposal.approvals.signatures);
        signatures.retain(|admin, _| approvers.contains(admin));
        let merged = self.by_id.entry(proposal.compute_id()).or_insert(proposal);
        merged.approvals.signatures.extend(signatures);
        merged
    }
}

impl Operator {
    /// Reads the open proposals and the operators' chain from every coordinator that answers.
    pub async fn list_proposals(&self) -> Result<Proposals, Error> {
        let cluster = self.0.get_cluster();
        loop {
            let (committees, lists) = (
                cluster.get_committees(),
                self.call_all(ListProposals).await?,
            );
            let restore = |list: &proofgate_proto::operator::ProposalList| {
                ClusterState::restore_view(&cluster.0.consortium, &[&list.transcript])
            };
            let mut states = Vec::from_iter(lists.iter().map(restore));
            for state in &states {
                cluster.learn_committees(state.committees.get_changes_after(0))?;
            }
            if cluster.get_committees() != committees {
                continue;
            }
            // A lying coordinator can answer with too few orders, or with one that it has kept from the others.
            states.sort_by_cached_key(|state| {
                let chain = &state.operator_chain;
                (
                    chain.list_approved_orders().count(),
                    chain.get_orders().len(),
                )
            });
            let mut proposals = Proposals {
                state: states.swap_remove(states.len() - MIN_RESPONSE_COUNT),
                by_id: BTreeMap::new(),
            };
            let listed = lists.into_iter().flat_map(|list| list.proposals);
            for proposal in listed.filter(SignedProposal::is_consistent) {
                proposals.merge_proposal(proposal);
            }
            (proposals.by_id).retain(|_, proposal| !proposal.approvals.signatures.is_empty());
            return Ok(proposals);
        }
    }

    /// Returns a proposal of `operations` with this admin's approval. An eviction is proposed alone.
    pub fn create_proposal(
        &self,
        Proposals { state, .. }: &Proposals,
        operations: Vec<Operation>,
    ) -> Result<SignedProposal, Error> {
        let to_task = |operation: Operation| operation.to_task(self.0.get_task());
        let mut operations = Vec::from_iter(operations.into_iter().map(to_task));
        let (consortium, admin) = (&self.0.0.consortium, self.0.get_identity().get_principal());
        (state.get_authority().check_role(admin, OperatorRole::Admin))?;
        if let [Operation::Evict(_)] = operations[..] {
            operations.splice(..0, state.find_missing_registration(consortium));
        }
        let (nonce, now) = (Digest(rand::random()), get_unix_time_s());
        let chain = &state.operator_chain;
        let mut proposal =
            SignedProposal::new(consortium.cluster_id, chain, operations, nonce, now);
        self.sign_proposal(&mut proposal)?;
        Ok(proposal)
    }

    /// Adds this key's approval to `proposal`. It opens no connection.
    pub fn sign_proposal(&self, proposal: &mut SignedProposal) -> Result<(), Error> {
        let statement = proposal.approvals.proposal.clone();
        if !proposal.is_consistent() || statement.cluster_id != self.0.0.consortium.cluster_id {
            return Err(AuthorityError::InvalidProposal.into());
        }
        let latest_expiry = get_unix_time_s() + (PROPOSAL_LIFETIME + CLOCK_TOLERANCE).as_secs();
        if statement.expiry_unix_s > latest_expiry {
            return Err(Error::OperationRefused(format!(
                "the proposal's expiry_unix_s is {}; expected at most {latest_expiry}, which is 7 days from now",
                statement.expiry_unix_s
            )));
        }
        proposal.add_approval(self.sign_statement(statement)?);
        Ok(())
    }

    /// Gives `proposal` and its signatures to the coordinators, for [`Self::list_proposals`].
    pub async fn publish_proposal(&self, proposal: &SignedProposal) -> Result<(), Error> {
        self.call_all(AddProposal(proposal.clone())).await.map(drop)
    }

    /// Orders the steps of an approved `proposal` that have not taken effect. A model that the cluster lacks is taken from `find_files`.
    /// An eviction needs [`Self::run_approved_eviction`] instead. After an error, call it again.
    pub async fn apply_proposal(
        &self,
        proposal: &SignedProposal,
        find_files: impl Fn(ModelState) -> Result<ModelFiles, Error>,
    ) -> Result<(), Error> {
        // From then on, a key that the proposal revokes cannot move the head of the chain.
        if let Err(error) = self.publish_proposal(proposal).await {
            tracing::debug!(%error, "the coordinators have not stored the proposal");
        }
        // The chain decides what is left, since another operator may apply the same proposal.
        let count_applied = async || {
            let chain = self.to_cluster().get_ordered_state().await?.chain;
            Ok::<_, Error>(
                chain
                    .list_applied_steps(&proposal.approvals.proposal)
                    .count(),
            )
        };
        let mut index = count_applied().await?;
        while let Some(operation) = proposal.operations.get(index).cloned() {
            let approvals = Some(proposal.to_approvals(index));
            let result = match operation.find_model() {
                Some(_) => (self.send_model(operation, approvals, &find_files).await).map(drop),
                // An abort that the signers dismiss is in the chain.
                _ if index + 1 == proposal.operations.len()
                    && matches!(operation.split_task().1, Operation::Abort { .. }) =>
                {
                    return self.send_approved_order(operation, approvals).await;
                }
                _ => self.send_approved_order(operation, approvals).await,
            };
            index = match result {
                Ok(()) => index + 1,
                Err(error) => Some(count_applied().await?)
                    .filter(|&it| it != index)
                    .ok_or(error)?,
            };
        }
        Ok(())
    }

    /// Returns the approved proposal to evict `evicted` that this admin can run, or `None` if it needs none.
    pub(super) async fn find_eviction_proposal(
        &self,
        evicted: CoordinatorId,
    ) -> Option<SignedProposal> {
        // Without an answer, the eviction names what it lacks.
        let Proposals { state, by_id } = self.list_proposals().await.ok()?;
        let admin = self.0.get_identity().get_principal();
        by_id.into_values().find(|proposal| {
            let approvals = &proposal.approvals;
            approvals.check_expiry(get_unix_time_s()).is_ok()
                && (state
                    .get_authority()
                    .check_eviction(admin, evicted, Some(approvals)))
                .is_ok()
        })
    }

    /// Sends `request` to every coordinator, and returns [`MIN_RESPONSE_COUNT`] or more responses. It repeats that while too many are unavailable.
    pub(super) async fn call_all<R: Rpc + Clone>(
        &self,
        request: R,
    ) -> Result<Vec<R::Response>, Error> {
        let repeat = async {
            let mut failure_count = 0;
            loop {
                let (responses, errors) = self.call_each_once(&request).await;
                if responses.len() >= MIN_RESPONSE_COUNT {
                    return Ok(responses);
                }
                let causes = BTreeSet::from_iter(errors.iter().map(|status| status.message()));
                let cause = format!(
                    "{} coordinators have accepted the request, and {MIN_RESPONSE_COUNT} are needed: {}",
                    responses.len(),
                    Vec::from_iter(causes).join("; ")
                );
                let unavailable = errors.iter().filter(|it| it.code() == Code::Unavailable);
                if responses.len() + unavailable.count() < MIN_RESPONSE_COUNT {
                    return Err(Error::OperationRefused(cause));
                }
                self.0.record_cause(cause);
                sleep(compute_lasting_backoff(failure_count)).await;
                failure_count += 1;
            }
        };
        let timeout = self.0.0.timeouts.request;
        tokio::select! {
            biased;
            result = Box::pin(repeat) => result,
            () = self.0.wait_for_idle_link(timeout) => Err(self.0.describe_timeout("request", timeout)),
        }
    }

    async fn call_each_once<R: Rpc + Clone>(&self, request: &R) -> (Vec<R::Response>, Vec<Status>) {
        let (committees, timeout) = (
            self.0.get_cluster().get_committees(),
            Schedule::LARGE_RESPONSE.attempt_timeout,
        );
        let members = committees.get_latest().members.iter();
        let mut calls = FuturesUnordered::from_iter(members.map(async |member| {
            let (client, endpoint) = (self.0.get_client(), get_endpoint(member));
            let response = client.call(&endpoint, request.clone(), timeout).await?;
            self.0.start_renewal_check(&endpoint);
            Ok(response)
        }));
        let (mut responses, mut errors) = (Vec::new(), Vec::new());
        let mut deadline = Instant::now() + timeout;
        while let Ok(Some(result)) = timeout_at(deadline, calls.next()).await {
            match result {
                Ok(response) => responses.push(response),
                Err(status) => errors.push(status),
            }
            if responses.len() >= MIN_RESPONSE_COUNT {
                deadline = deadline.min(Instant::now() + RESPONSE_GRACE_PERIOD);
            }
        }
        (responses, errors)
    }
}

impl From<AuthorityError> for Error {
    fn from(error: AuthorityError) -> Self {
        Self::OperationRefused(error.to_string())
    }
}
