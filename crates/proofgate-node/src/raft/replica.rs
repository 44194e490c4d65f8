//! One coordinator's replica of the log: its start, its routes and its background tasks.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::bail;
use openraft::async_runtime::WatchReceiver;
use proofgate_core::{
    Principal, TaskId,
    decision::BatchBudget,
    state::{ClusterState, Command},
    timeouts::{BATCH_INTERVAL, READ_INTERVAL, TICK_INTERVAL},
};
use proofgate_transport::{Client, Status};
use tokio::time::sleep;

use super::{
    AppliedState, DiskOwner,
    config::{SNAPSHOT_ENTRIES, create_config},
    entry_queue::{EntryQueue, MAX_ENTRY_BYTES, start_entry_queue},
    forwarder::Forwarder,
    log_store::LogStore,
    network::Network,
    rollback_check::open_checked_disk,
    signatures::memoize_signatures,
    state_machine::Raft,
    timers::SharedElectionTimer,
    write_claims::WriteClaims,
};
use crate::{
    batcher::{Batcher, PIPELINE_DEPTH},
    evidence::to_rejection,
    node::{Node, to_retry},
    peer_limiter::PeerLimiter,
    recent_event::RecentEvent,
    rpc::{GetReadIndex, Propose},
};

const MAX_BATCH_PROPOSALS: usize = 256;
/// Keeps a snapshot out of the time in which banks download the model.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(2);
const SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The log, as one task uses it. Raft itself runs on the replica of the default task.
pub(crate) struct Replica {
    pub applied: Arc<AppliedState>,
    pub(super) raft: Raft,
    pub(super) log: LogStore,
    pub node: Arc<Node>,
    pub(super) claims: Arc<WriteClaims>,
    pub(super) forwarder: Arc<Forwarder>,
    /// The bytes of each ingest role's batches that are on their way into the log.
    pub proposed_bytes: PeerLimiter,
    pub batch_budget: parking_lot::Mutex<BatchBudget>,
    pub(super) network: Network,
    pub(super) last_resignation: RecentEvent,
    entries: Arc<EntryQueue>,
    proposals: Batcher<Vec<Command>, u64>,
    reads: Arc<Batcher<(), u64>>,
    /// For the default task, the replicas of the further ones that have started.
    tasks: parking_lot::RwLock<BTreeMap<TaskId, Arc<Replica>>>,
    pub(super) membership_change: tokio::sync::Mutex<()>,
    /// Keeps entries out between the check of a snapshot and its installation.
    pub(super) snapshot_install: tokio::sync::RwLock<()>,
}

impl Replica {
    pub async fn start(node: &Arc<Node>, min_epoch: u32) -> anyhow::Result<Arc<Self>> {
        let (disk, claims) = open_checked_disk(node, min_epoch).await?;
        let applied = disk.state_machine.applied.clone();
        _ = applied.monitor.set(node.monitor.clone());
        let is_founding_voter = disk.is_founding_voter();
        let config = Arc::new(create_config(node.config.election_timeout).validate()?);
        let network = Network {
            // A revoked voter learns of its revocation from the log. An evicted coordinator is no voter.
            append_client: node.client.clone().with_blocklist(Default::default()),
            snapshot_client: node.sum_client.clone().with_blocklist(Default::default()),
            control_client: Client::new(&node.identity, node.config.proxy.as_ref())
                .with_relays(&node.relays),
            claims: claims.clone(),
            timer: SharedElectionTimer::new(node.config.election_timeout),
            control_timeout: Duration::from_millis(config.election_timeout_max),
        };
        let raft = Raft::new(
            claims.get_raft_id(),
            config,
            network.clone(),
            disk.log.clone(),
            disk.state_machine,
        )
        .await?;
        if is_founding_voter && !raft.is_initialized().await? {
            let founders = node
                .consortium
                .coordinators
                .iter()
                .map(|member| (u64::from(member.id.0), DiskOwner::new(member)));
            let founders: BTreeMap<_, _> = founders.collect();
            raft.initialize(openraft::Membership::new(
                vec![founders.keys().copied().collect()],
                founders,
            )?)
            .await?;
        }
        let forwarder = Arc::new(Forwarder {
            raft: raft.clone(),
            client: node.client.clone(),
            applied: applied.clone(),
            timer: network.timer.clone(),
            commit_durations: Default::default(),
        });
        let read_forwarder = forwarder.clone();
        let read = move |_| {
            (read_forwarder.clone())
                .run_on_leader(GetReadIndex, |forwarder, _| forwarder.get_read_index())
        };
        let overload = node.overload.clone();
        let get_interval = move || overload.extend_interval(READ_INTERVAL);
        let reads = Batcher::start((usize::MAX, PIPELINE_DEPTH), get_interval, read);
        Ok(Self::assemble(
            node,
            forwarder,
            (disk.log, claims, network, reads.into()),
        ))
    }

    /// Starts the replica of the further task of `node`, which the applied state has.
    pub fn start_task(&self, node: &Arc<Node>) -> Arc<Self> {
        let task = node.consortium.get_task_id();
        let forwarder = Arc::new(Forwarder {
            raft: self.raft.clone(),
            client: node.client.clone(),
            applied: (self.applied.find_task(task)).expect("the caller has found the task"),
            timer: self.forwarder.timer.clone(),
            commit_durations: self.forwarder.commit_durations.clone(),
        });
        let shared = (
            self.log.clone(),
            self.claims.clone(),
            self.network.clone(),
            self.reads.clone(),
        );
        let replica = Self::assemble(node, forwarder, shared);
        self.tasks.write().insert(task, replica.clone());
        replica
    }

    /// Returns the replica of `task`, which is that of this one or a further one that has started.
    pub fn get_task(self: &Arc<Self>, task: TaskId) -> Result<Arc<Self>, Status> {
        match self.tasks.read().get(&task) {
            Some(replica) => Ok(replica.clone()),
            None => self.applied.check_task(task).map(|()| self.clone()),
        }
    }

    /// Starts the queues of one task. No entry mixes tasks, so no task waits behind the burst of another.
    fn assemble(
        node: &Arc<Node>,
        forwarder: Arc<Forwarder>,
        (log, claims, network, reads): (LogStore, Arc<WriteClaims>, Network, Arc<Batcher<(), u64>>),
    ) -> Arc<Self> {
        let write_forwarder = forwarder.clone();
        let entries = Arc::new(start_entry_queue(forwarder.clone(), node.overload.clone()));
        let own_entries = entries.clone();
        let forward = move |proposals: Vec<Vec<_>>| {
            let (request, entries) = (Propose(proposals.concat()), own_entries.clone());
            (write_forwarder.clone()).run_on_leader(request, |_, Propose(commands)| async move {
                entries.submit(commands).await
            })
        };
        let limits = (MAX_BATCH_PROPOSALS, PIPELINE_DEPTH);
        let overload = node.overload.clone();
        let get_interval = move || overload.extend_interval(BATCH_INTERVAL) / 2;
        let proposals = Batcher::start(limits, get_interval, forward);
        Arc::new(Self {
            applied: forwarder.applied.clone(),
            raft: forwarder.raft.clone(),
            log,
            tasks: Default::default(),
            node: node.clone(),
            claims,
            forwarder,
            proposed_bytes: PeerLimiter::new(MAX_ENTRY_BYTES),
            batch_budget: parking_lot::Mutex::default(),
            network,
            last_resignation: RecentEvent::default(),
            entries,
            proposals,
            reads,
            membership_change: tokio::sync::Mutex::default(),
            snapshot_install: tokio::sync::RwLock::default(),
        })
    }

    /// Checks the `commands` that `sender` proposes, and raises an alarm that names it if one is
    /// invalid. Once logged, they would be blamed on this coordinator.
    pub async fn check_commands(
        &self,
        sender: Principal,
        commands: &[Command],
    ) -> Result<(), Status> {
        memoize_signatures(&self.applied, commands).await;
        let check_command = |command| self.applied.read().check_proposal(sender, command);
        let check = || commands.iter().try_for_each(check_command);
        if crate::failpoint::trigger("check_proposal") || check().is_ok() {
            return Ok(());
        }
        // The sender may have applied a registration that this coordinator has not.
        self.catch_up().await?;
        check().map_err(|violation| {
            if let Some(monitor) = self.applied.monitor.get() {
                monitor.report_violation(sender, &violation);
            }
            to_rejection(&violation)
        })
    }

    /// Fails, and raises an alarm that names it, if the ingest node `sender` has spent its budget for the round.
    pub fn check_budget(&self, sender: Principal) -> Result<(), Status> {
        let checked = (self.batch_budget.lock()).check_sender(&self.applied.read(), sender);
        checked.map_err(|limit| {
            let message = format!(
                "{sender} has logged batches of over {limit} bytes in this round, and may log no more"
            );
            self.node.monitor.raise_alarm("batch_budget", message.clone());
            Status::resource_exhausted(message)
        })
    }

    /// Commits `commands` through the leader, and waits until they are applied here.
    /// After an error they may still commit.
    pub async fn propose(&self, commands: impl Into<Vec<Command>>) -> Result<u64, Status> {
        self.proposals.submit(commands.into()).await
    }

    /// Commits `commands` in the next entry that is shared with other proposals, only if this coordinator is the leader.
    pub async fn queue_as_leader(&self, commands: Vec<Command>) -> Result<u64, Status> {
        self.entries.submit(commands).await
    }

    /// Commits `commands` at once as one entry, only if this coordinator is the leader.
    pub async fn commit_as_leader(&self, commands: Vec<Command>) -> Result<u64, Status> {
        self.forwarder.commit_as_leader(commands).await
    }

    /// Waits until everything that was committed before the call is applied here.
    pub async fn catch_up(&self) -> Result<(), Status> {
        let index = self.reads.submit(()).await?;
        self.applied.record_barrier(index);
        Ok(())
    }

    /// Waits until the entry that a bank was told of, at `index`, is applied here. That index may be of the
    /// log before an eviction, or a lie, so the leader's commit index replaces one that is not reached soon.
    pub async fn wait_for_barrier(&self, index: u64) -> Result<(), Status> {
        match tokio::time::timeout(TICK_INTERVAL, self.applied.wait_for_index(index)).await {
            Ok(Ok(())) => Ok(()),
            _ => self.catch_up().await,
        }
    }

    /// Waits until everything that is applied here stays applied after a crash. Before that, a restart
    /// forgets which of the last entries were committed, and a lying leader can replace those.
    pub async fn sync_applied(&self) -> Result<(), Status> {
        self.log.sync_applied().await.map_err(to_retry)
    }

    pub fn is_disk_slow(&self) -> bool {
        self.log.is_slow()
    }

    /// Returns the timeout of a call that waits for writes to the coordinators' disks.
    pub fn get_commit_timeout(&self) -> Duration {
        self.applied.commit_timer.get_timeout()
    }

    /// Returns the time that this leader's commits take at present.
    pub fn get_commit_duration(&self) -> Duration {
        self.forwarder.commit_durations.lock().get_delay()
    }

    pub fn get_raft_id(&self) -> u64 {
        self.claims.get_raft_id()
    }

    /// Returns once this replica must stop.
    pub async fn wait_for_failure(self: Arc<Self>) -> anyhow::Result<()> {
        // Unlike the full metrics, these do not change with every entry. They close when Raft stops.
        let mut server_metrics = self.raft.server_metrics();
        tokio::select! {
            () = async { while server_metrics.changed().await.is_ok() {} } => {
                self.raft.metrics().borrow_watched().running_state.clone()?;
                bail!("Raft has stopped");
            }
            () = self.claims.rolled_back.notified() => {
                bail!("a peer has seen newer writes than this disk holds; at the next start, the coordinator rejoins with an empty log");
            }
        }
    }

    /// Waits for the upgrade from version 1, and replaces the log up to it by a snapshot.
    async fn purge_entries_before_upgrade(&self) {
        let find_charter = |state: &ClusterState| state.operator_chain.get_charter().map(drop);
        self.applied.wait_for(find_charter).await;
        self.purge_applied_entries().await;
    }

    /// Replaces the first snapshot after an eviction by release 0.2. It proposes the committee without the evicted
    /// member, which no order supports in later releases, so no coordinator would install it.
    async fn replace_snapshot_of_release_0_2(&self) {
        let restart = super::load_restart(&self.node).ok().flatten();
        let state = restart.and_then(|restart| ClusterState::decode(restart.state).ok());
        if state.is_some_and(|state| state.next_committee.is_some())
            && self.get_snapshot_index() <= 1
        {
            let is_settled = |state: &ClusterState| state.next_committee.is_none().then_some(());
            self.applied.wait_for(is_settled).await;
            self.purge_applied_entries().await;
        }
    }

    pub(super) async fn purge_applied_entries(&self) {
        let index = self.applied.get_index();
        while self.get_snapshot_index() < index {
            _ = self.raft.trigger().snapshot().await;
            sleep(SNAPSHOT_POLL_INTERVAL).await;
        }
        _ = self.raft.trigger().purge_log(index).await;
    }

    fn get_snapshot_index(&self) -> u64 {
        let snapshot = self.raft.metrics().borrow_watched().snapshot;
        snapshot.map_or(0, |log_id| log_id.index)
    }

    /// Returns once a round of any task has ended.
    async fn wait_for_certificate(&self) {
        let count_certified = |state: &ClusterState| {
            state
                .list_tasks()
                .map(|task| task.certificates.len())
                .sum::<usize>()
        };
        let certified = count_certified(&self.applied.read());
        let wait = || {
            self.applied
                .wait_for(|state| (count_certified(state) > certified).then_some(()))
        };
        // The entries of a further task do not wake this handle.
        while tokio::time::timeout(SNAPSHOT_DELAY, wait()).await.is_err() {}
    }

    /// Compacts the log after rounds end, when the state is small and no burst is near.
    pub async fn take_snapshots(self: Arc<Self>) -> Infallible {
        if self.node.consortium.get_founding_charter().is_none() {
            self.purge_entries_before_upgrade().await;
        }
        self.replace_snapshot_of_release_0_2().await;
        loop {
            self.wait_for_certificate().await;
            sleep(SNAPSHOT_DELAY).await;
            if self.applied.get_index() >= self.get_snapshot_index() + SNAPSHOT_ENTRIES.start() {
                _ = self.raft.trigger().snapshot().await;
            }
        }
    }
}
