//! Runs the eviction's state machine against the remaining coordinators. No step goes through the leader.

use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
pub use proofgate_core::eviction::EvictionOptions;
use proofgate_core::{
    Certificate, CoordinatorId, Digest, Member, Registration, TaskId,
    eviction::{Call, Driver, DriverKeys, Request, Response, Step},
    signer::Resolution,
    state::{Approvals, Operation, SignedProposal},
    timeouts::RETRY_DELAY,
};
use proofgate_proto::{
    get_endpoint,
    operator::{
        Freeze, InstallRestart, LimitSeals, ReadTranscript, Resolve, SignAnnouncement, SignReceipts,
    },
};
use proofgate_transport::{Code, Rpc};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until},
};

use super::{Operator, get_unix_time_s};
use crate::{Error, storage};

/// How long a completed eviction waits for the order that closes its proposal.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(20);

impl Operator {
    /// Revokes `evicted` and its site, whatever it does, and restarts the cluster without it. The
    /// other members that are up must be a majority of the committee. Returns the certificate of the round that the
    /// eviction ended, if there was one. After an error, call it again.
    pub async fn evict_coordinator(
        &self,
        evicted: CoordinatorId,
    ) -> Result<Option<Certificate>, Error> {
        self.run_eviction(evicted, EvictionOptions::default()).await
    }

    /// Does the same as [`Self::evict_coordinator`], even if `evicted` has never been in the committee.
    pub async fn evict_non_member(
        &self,
        evicted: CoordinatorId,
    ) -> Result<Option<Certificate>, Error> {
        let options = EvictionOptions {
            allows_non_member: true,
            ..EvictionOptions::default()
        };
        self.run_eviction(evicted, options).await
    }

    /// Does the same as [`Self::evict_coordinator`], with `options`.
    pub async fn run_eviction(
        &self,
        evicted: CoordinatorId,
        options: EvictionOptions,
    ) -> Result<Option<Certificate>, Error> {
        let proposal = self.find_eviction_proposal(evicted).await;
        self.run_approved_eviction(evicted, options, proposal).await
    }

    /// Does the same as [`Self::run_eviction`], with this `proposal` instead of one that the coordinators hold.
    pub async fn run_approved_eviction(
        &self,
        evicted: CoordinatorId,
        options: EvictionOptions,
        proposal: Option<SignedProposal>,
    ) -> Result<Option<Certificate>, Error> {
        let (identity, proposal_id) = (
            self.0.get_identity(),
            proposal.as_ref().map(SignedProposal::compute_id),
        );
        let approvals = proposal.as_ref().map(|it| it.approvals.clone());
        let keys = DriverKeys {
            operator: identity.get_principal(),
            signing_key: Box::new(identity.get_signer()),
            unix_time_s: get_unix_time_s(),
            nonce: rand::random(),
        };
        if self.0.get_task().is_some() {
            return Box::pin(
                self.to_cluster()
                    .run_approved_eviction(evicted, options, proposal),
            )
            .await;
        }
        let (consortium, committees) = (self.0.0.consortium.clone(), self.0.get_committees());
        let mut driver = Driver::new(consortium, &committees, keys, evicted, options)
            .with_proposal(proposal)
            .with_confirmed_order(storage::read_confirmed_order(self.0.get_directory())?);
        let (start, mut calls, mut failure) = (Instant::now(), FuturesUnordered::new(), None);
        loop {
            let step = driver.advance(start.elapsed());
            let wake_time = match step
                .map_err(|error| Error::OperationRefused(error.to_string()))?
            {
                Step::Done(certificate) => {
                    if let Some(member) = driver.find_replacement() {
                        tracing::warn!(
                            "coordinator {member} has replaced coordinator {evicted} at the same site; if that site is hacked, evict it too"
                        );
                    }
                    if driver.must_pause() {
                        tracing::warn!(
                            "the cluster is paused, and may lack confirmed orders; repeat those that `proofgate operator log` lacks, and then run `proofgate operator resume`, and the same with --task for each further task"
                        );
                    }
                    for round in driver.get_lost_rounds() {
                        tracing::warn!(
                            "the receipts and the audit data of round {round} are dropped"
                        );
                    }
                    for error in driver.get_task_errors() {
                        tracing::warn!("{error}");
                    }
                    // Until an order follows, the same approvals could restart the cluster again.
                    if let Some(id) = proposal_id {
                        let closing = self.send_order(Operation::WithdrawApproval(id));
                        if !matches!(
                            tokio::time::timeout(CLOSING_TIMEOUT, closing).await,
                            Ok(Ok(()))
                        ) {
                            tracing::warn!(
                                "the proposal is not closed; once the cluster has a leader, give any order but `pause`"
                            );
                        }
                    }
                    return Ok(certificate);
                }
                Step::Wait(wake_time) => wake_time,
                Step::Send(next_calls) => {
                    let authority = (evicted, approvals.as_ref(), driver.get_chain_head());
                    (calls, failure) = (FuturesUnordered::new(), None);
                    let mut order_locks = BTreeMap::<_, Arc<Mutex<()>>>::new();
                    for Call {
                        task,
                        members,
                        request,
                    } in next_calls
                    {
                        let request = Arc::new(request);
                        for member in members {
                            let order_lock = order_locks.entry(member.id).or_default().clone();
                            let target = (member, order_lock);
                            calls.push(self.send_request(target, task, request.clone(), authority));
                        }
                    }
                    continue;
                }
            };
            if let Some(error) = failure.take_if(|_| calls.is_empty() && wake_time.is_none()) {
                return Err(error);
            }
            let wait = async {
                match wake_time {
                    Some(time) => sleep_until(start + time).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                Some(result) = calls.next() => match result {
                    Ok((task, member, response)) => driver.record_response(task, member, response),
                    Err(error) => failure = Some(error),
                },
                () = wait => {}
            }
        }
    }

    /// Orders [`Self::plan_addition`], and returns its last operation.
    pub async fn add_coordinator(&self, new: Member) -> Result<Operation, Error> {
        let (registration, operation) = self.plan_addition(new).await?;
        for operation in registration.into_iter().chain([operation.clone()]) {
            self.operate(operation).await?;
        }
        Ok(operation)
    }

    /// Returns the operations that add `new` to the committee, at a site of its own unless one is registered for it.
    /// It takes the seat of a revoked member if there is one, so that the size of a majority stays the same.
    pub async fn plan_addition(
        &self,
        new: Member,
    ) -> Result<(Option<Operation>, Operation), Error> {
        let cluster = self.to_cluster();
        let (administration, committees) = (
            cluster.get_administration().await?,
            cluster.0.get_committees(),
        );
        let mut members = committees
            .get_latest()
            .members
            .iter()
            .map(|member| member.id);
        let Some(old) = members.find(|&id| administration.roster.is_revoked(id.into())) else {
            return Ok((None, Operation::AddCoordinator(new)));
        };
        let registration = (administration.registry.get_site(new.id.into()).is_none())
            .then(|| Operation::Register(vec![(new.id.into(), Registration::from(&new))]));
        Ok((registration, Operation::ReplaceCoordinator { old, new }))
    }

    async fn send_request(
        &self,
        (member, order_lock): (Member, Arc<Mutex<()>>),
        task: Option<TaskId>,
        request: Arc<Request>,
        (evicted, approvals, head): (CoordinatorId, Option<&Approvals>, Digest),
    ) -> Result<(Option<TaskId>, CoordinatorId, Response), Error> {
        let member = &member;
        let response = match Arc::unwrap_or_clone(request) {
            Request::ReadTranscript { with_receipts } => {
                Response::State((self.call_member(member, ReadTranscript { with_receipts })).await?)
            }
            Request::LimitSeals(round) => {
                let request = LimitSeals(round, task, evicted, approvals.cloned());
                Response::Progress(self.call_member(member, request).await?)
            }
            Request::Freeze(eviction, transcript, approvals) => {
                let short = task.map(|_| {
                    Freeze(
                        eviction.clone(),
                        Default::default(),
                        approvals.clone(),
                        task,
                    )
                });
                let full = Freeze(eviction, transcript, approvals, task);
                Response::Report(
                    self.call_without_orders(member, &order_lock, short, full)
                        .await?,
                )
            }
            Request::Resolve(resolution) => {
                let short = task.map(|_| {
                    let orders = Vec::new();
                    Resolve(
                        Resolution {
                            orders,
                            ..resolution.clone()
                        },
                        task,
                        Some(head),
                    )
                });
                let full = Resolve(resolution, task, None);
                Response::Settlement(
                    self.call_without_orders(member, &order_lock, short, full)
                        .await?,
                )
            }
            Request::SignReceipts(certificate, changes) => Response::Receipts(
                (self.call_member(member, SignReceipts(certificate, changes))).await?,
            ),
            Request::SignAnnouncement(announcement, certificate, changes) => {
                let request = SignAnnouncement(*announcement, certificate, changes);
                Response::Announcement(self.call_member(member, request).await?)
            }
            Request::InstallRestart(restart) => {
                self.call_member(member, InstallRestart(restart)).await?;
                Response::Installed
            }
        };
        Ok((task, member.id, response))
    }

    /// Sends `short`, which omits the orders that `member` has from an earlier request. If it has restarted since, it
    /// refuses that, and gets `full`. With `order_lock`, only one of the concurrent calls to it carries the orders.
    async fn call_without_orders<R: Rpc + Clone>(
        &self,
        member: &Member,
        order_lock: &Mutex<()>,
        short: Option<R>,
        full: R,
    ) -> Result<R::Response, Error> {
        let Some(short) = short else {
            return self.call_member(member, full).await;
        };
        let call_short = || {
            (self.call_member(member, short.clone())).map(|result| match result {
                Err(Error::Rejected { .. }) => None,
                result => Some(result),
            })
        };
        if let Some(result) = call_short().await {
            return result;
        }
        let _exclusive = order_lock.lock().await;
        if let Some(result) = call_short().await {
            return result;
        }
        self.call_member(member, full).await
    }

    /// Repeats `request` until `member` answers or refuses it. A coordinator restarts twice during an
    /// eviction, and is unreachable for a moment each time.
    async fn call_member<R: Rpc + Clone>(
        &self,
        member: &Member,
        request: R,
    ) -> Result<R::Response, Error> {
        let (endpoint, timeout) = (get_endpoint(member), self.0.0.timeouts.request);
        let call = async {
            loop {
                let client = self.0.get_client();
                let status = match client.call(&endpoint, request.clone(), timeout).await {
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
}
