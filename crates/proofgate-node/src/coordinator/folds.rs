//! Runs the folds that the leader requests. The work outlives the request, and the leader.

use std::{convert::Infallible, sync::Arc};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared, join_all},
};
use parking_lot::Mutex;
use proofgate_core::{
    Digest, Participants, Signed, Statement, WeightClasses,
    folding::{FoldError, FoldReply, PlanError},
    state::{CheckedFold, ClusterState, Fold, Round},
    timeouts::{CALL_TIMEOUT, NODE_LOST_TIMEOUT, QUIET_POLL_INTERVAL, RETRY_DELAY},
};
use proofgate_proof::Aggregate;
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{fold_files::FoldFiles, signing::LocalSigner};
use crate::{
    leader_connection::LeaderConnection,
    node::{Node, to_retry},
    raft::Replica,
    sums::{ComputeFold, FoldComputation, OpenCalls},
    view::is_up,
};

/// Above an honest leader's pipeline and its stragglers. Beyond it, the job that was requested longest ago is cancelled.
pub(super) const MAX_JOB_COUNT: usize = 12;

pub(super) struct FoldRunner {
    node: Arc<Node>,
    replica: Arc<Replica>,
    leader_connection: Arc<LeaderConnection>,
    signer: LocalSigner,
    pub files: Arc<FoldFiles>,
    /// The latest request is last.
    jobs: Mutex<Vec<Job>>,
    /// Those of the latest announcement that had a fold, with its digest.
    classes: Mutex<Option<(Digest, Arc<WeightClasses>)>>,
}

struct Job {
    request: Arc<ComputeFold>,
    calls: Arc<OpenCalls>,
    reply: Shared<BoxFuture<'static, FoldReply>>,
    /// Dropping it cancels the job, unless that is writing its sum.
    _cancellation: oneshot::Sender<Infallible>,
}

impl Job {
    fn get_position(&self) -> (u64, u32) {
        let request = &self.request;
        (request.round.number, request.plan.count_participants())
    }
}

impl FoldRunner {
    pub fn new(
        node: Arc<Node>,
        replica: Arc<Replica>,
        leader_connection: Arc<LeaderConnection>,
        signer: LocalSigner,
        files: Arc<FoldFiles>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            replica,
            leader_connection,
            signer,
            files,
            jobs: Mutex::default(),
            classes: Mutex::default(),
        })
    }

    /// Keeps a connection to every ingest role that is up, so that no handshake delays a fold.
    pub async fn connect_to_adders(self: Arc<Self>) -> Infallible {
        loop {
            (self
                .replica
                .applied
                .wait_for(|it| it.round.as_ref().map(drop)))
            .await;
            let state = self.leader_connection.get_state();
            let nodes = state.view.ingest.iter().filter(|it| is_up(it.silent_ms));
            let client = &self.node.sum_client;
            join_all(nodes.map(|it| client.connect(&it.endpoint, NODE_LOST_TIMEOUT))).await;
            sleep(QUIET_POLL_INTERVAL).await;
        }
    }

    /// Lists the requests of round `number` that have not failed here, the shortest sequence first.
    pub fn list_requests(&self, number: u64) -> Vec<Arc<ComputeFold>> {
        let jobs = self.jobs.lock();
        let has_failed =
            |job: &Job| matches!(job.reply.clone().now_or_never(), Some(FoldReply::Failed(_)));
        let open = (jobs.iter()).filter(|job| job.get_position().0 == number && !has_failed(job));
        let mut requests = Vec::from_iter(open.map(|job| job.request.clone()));
        requests.sort_by_key(|request| request.plan.count_participants());
        requests
    }

    pub async fn handle_compute(
        self: Arc<Self>,
        peer: Peer,
        request: ComputeFold,
    ) -> Result<FoldReply, Status> {
        self.replica.applied.check_task(request.round.task)?;
        let (_, leader) = self.replica.get_leadership();
        if leader.map(Into::into) != Some(peer.principal) {
            return Err(to_retry(format!("{} is not the leader", peer.principal)));
        }
        let (hedge_delay, client) = (request.plan.hedge_delay, &self.node.sum_client);
        let (calls, reply) = self.join_job(request);
        let (_, initial_bytes) = client.get_byte_counts();
        Ok(timeout(hedge_delay, reply).await.unwrap_or_else(|_| {
            let received_bytes = client.get_byte_counts().1 - initial_bytes;
            FoldReply::from_progress(
                calls.list_nodes(hedge_delay / 2),
                received_bytes,
                hedge_delay,
            )
        }))
    }

    /// Returns the open calls and the reply of the job of `request`, which it starts unless it exists.
    fn join_job(
        self: &Arc<Self>,
        request: ComputeFold,
    ) -> (Arc<OpenCalls>, Shared<BoxFuture<'static, FoldReply>>) {
        let mut jobs = self.jobs.lock();
        jobs.retain(|job| !request.cancelled_nonces.contains(&job.request.nonce));
        let index = jobs.iter().position(|job| {
            job.request.nonce == request.nonce && job.request.plan.has_same_work(&request.plan)
        });
        let job = index.map(|index| jobs.remove(index)).unwrap_or_else(|| {
            let (request, calls) = (Arc::new(request), Arc::<OpenCalls>::default());
            let (cancellation, cancelled) = oneshot::channel();
            let task =
                tokio::spawn((self.clone()).run_job(request.clone(), calls.clone(), cancelled));
            let reply = task.map(
                |result| match result.unwrap_or(Err(FoldError::NoMajority)) {
                    Ok(signed) => FoldReply::Stored(signed.into()),
                    Err(error) => FoldReply::Failed(error),
                },
            );
            Job {
                request,
                calls,
                reply: reply.boxed().shared(),
                _cancellation: cancellation,
            }
        });
        let handles = (job.calls.clone(), job.reply.clone());
        if jobs.len() == MAX_JOB_COUNT {
            jobs.remove(0);
        }
        jobs.push(job);
        handles
    }

    /// Returns the weight classes of `round`, the current one of `state`. Deriving them takes a pass over the roster.
    fn get_classes(&self, state: &ClusterState, round: &Round) -> Arc<WeightClasses> {
        let (digest, mut cached) = (
            round.announcement.statement.compute_digest(),
            self.classes.lock(),
        );
        cached.take_if(|(known, _)| *known != digest);
        let derive = || (digest, state.derive_current_classes().into());
        cached.get_or_insert_with(derive).1.clone()
    }

    async fn run_job(
        self: Arc<Self>,
        request: Arc<ComputeFold>,
        calls: Arc<OpenCalls>,
        cancelled: oneshot::Receiver<Infallible>,
    ) -> Result<Signed<CheckedFold>, FoldError> {
        let compute = async {
            let applied = &self.replica.applied;
            let is_applied = |_: &_| (applied.get_index() >= request.min_log_index).then_some(());
            applied.wait_for_ledger(is_applied).await;
            let (registry, parameters, work) = {
                let state = applied.read();
                let round = state
                    .round
                    .as_ref()
                    .filter(|it| it.get_id() == request.round);
                let round = round.ok_or(FoldError::NoMajority)?;
                let classes = self.get_classes(&state, round);
                let nodes = (&*state.registry, &state.roster.exclusions);
                let work = request.plan.derive_work(round, nodes, &classes);
                (state.registry.clone(), round.to_context().parameters, work)
            };
            let work = work.map_err(|error| {
                tracing::warn!(round = request.round.number, %error, "refused a fold");
                match error {
                    PlanError::RevokedAdder(node) => FoldError::Holder(node),
                    _ => FoldError::NoMajority,
                }
            })?;
            let computation = FoldComputation {
                node: &self.node,
                registry: &registry,
                parameters,
                request: &request,
                work: &work,
                calls: &calls,
            };
            let base = OptionFuture::from(
                work.base
                    .map(|it| self.files.load_base(work.announcement, it)),
            );
            let base = base.map(|base| base.transpose().map(Option::unwrap_or_default));
            let encoded = computation.compute_blob(base).await?;
            // An adder may have answered after its revocation.
            if let Some(node) = (request.plan).find_revoked_adder(&applied.read().roster.exclusions)
            {
                return Err(FoldError::Holder(node));
            }
            // A bank that colludes with the leader chooses these bytes. Deleting them must not delete a result.
            if Participants::decode(&encoded).is_ok()
                || Aggregate::decode(&parameters, &encoded).is_ok()
            {
                return Err(FoldError::NoMajority);
            }
            Ok((work, self.files.reserve_write(encoded.into()).await?))
        };
        let (work, write) = tokio::select! {
            computed = compute => computed?,
            _ = cancelled => return Err(FoldError::NoMajority),
        };
        let checked = CheckedFold {
            announcement: work.announcement,
            submissions: work.submissions,
            fold: Fold {
                participant_count: request.plan.count_participants(),
                masked_sum: self.files.cache_sum(&write).await,
            },
        };
        (self
            .files
            .write_fold((request.round.number, checked), work.base, write))
        .await?;
        let key = self.node.identity.get_signing_key();
        Ok(Signed::sign(checked, self.node.principal, key))
    }

    /// Syncs the latest checked fold of the log, which lets the signer sign its receipts, and cancels the jobs that
    /// it makes useless. The fold comes from this coordinator's own job, or else from another coordinator.
    pub async fn follow_log(self: Arc<Self>) -> Infallible {
        let get_latest = |state: &ClusterState| {
            let checked = state.round.as_ref().and_then(Round::get_checked_fold);
            (state.certificates.len() as u64 + 1, checked)
        };
        let (applied, mut followed) = (&self.replica.applied, None);
        loop {
            let find_change =
                |state: &_| Some(get_latest(state)).filter(|&it| Some(it) != followed);
            let (round, checked) = applied.wait_for_ledger(find_change).await;
            let position = (round, checked.map_or(0, |it| it.fold.participant_count));
            // A rival of the logged fold may be reading many bodies from other sites.
            self.jobs.lock().retain(|job| {
                let (job_round, count) = job.get_position();
                job_round != round
                    || count <= position.1
                    || !job.request.plan.has_superseded_base(position.1)
            });
            let is_same = |job: &&Job| {
                job.get_position() == position && job.reply.clone().now_or_never().is_none()
            };
            let own_delay =
                (self.jobs.lock().iter().find(is_same)).map(|it| it.request.plan.hedge_delay);
            if let Some(checked) = checked {
                // The leader chooses the hedge delay, and may lie.
                let own = timeout(
                    own_delay.unwrap_or_default().min(CALL_TIMEOUT),
                    self.files.wait_until_synced(checked),
                );
                if own.await.is_err() {
                    self.jobs
                        .lock()
                        .retain(|job| job.get_position() >= position);
                    if self.files.copy_fold((round, checked)).await.is_err() {
                        sleep(RETRY_DELAY).await;
                        continue;
                    }
                }
                // After a restart, a lying leader can show a fold that lacks updates with receipts. It must replace none.
                if (self
                    .signer
                    .run_step(|signer, state| signer.check_batches(state)))
                .is_err()
                {
                    sleep(RETRY_DELAY).await;
                    continue;
                }
            }
            if !self.files.mark_synced(round, checked) {
                sleep(RETRY_DELAY).await;
                continue;
            }
            self.jobs.lock().retain(|job| job.get_position() > position);
            followed = Some((round, checked));
        }
    }
}
