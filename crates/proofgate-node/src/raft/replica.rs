//! One coordinator's replica of the log: proposals and linearizable reads from any coordinator,
//! leadership, and the set of voters.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use anyhow::bail;
use futures::future::join_all;
use openraft::{
    ChangeMembers, Config, Instant as _, ReadPolicy, ServerState, SnapshotPolicy,
    async_runtime::WatchReceiver,
};
use proofgate_core::{CoordinatorId, state::Command};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Client, Endpoint, Router, Rpc, Status};
use tokio::time::{sleep, timeout};

use super::{
    AppliedState, CommandBatch, DiskOwner, Raft, Vote,
    disk::Disk,
    network::{self, Network, SNAPSHOT_TIMEOUT, WriteCounts},
};
use crate::{
    batcher::Batcher,
    node::{Node, run_blocking, to_retry},
    rpc::{GetReadIndex, GetRecordedWriteCount, Join, Propose},
};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_BATCH_COMMANDS: usize = 256;
const CONCURRENT_BATCHES: usize = 3;
/// A snapshot is taken after a round once the log has this many new entries, and during a round at the maximum.
const SNAPSHOT_ENTRIES: std::ops::RangeInclusive<u64> = 1_000..=200_000;
/// Keeps a snapshot out of the time in which banks download the model.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct Replica {
    pub applied: Arc<AppliedState>,
    pub(super) raft: Raft,
    pub(super) counts: Arc<WriteCounts>,
    proposals: Batcher<Command, u64>,
    reads: Batcher<(), u64>,
    membership_change: tokio::sync::Mutex<()>,
}

impl Replica {
    pub async fn start(node: &Arc<Node>) -> anyhow::Result<Arc<Self>> {
        let disk = open_checked_disk(node).await?;
        let (applied, counts) = (
            disk.state_machine.applied.clone(),
            WriteCounts::new(disk.counter.clone()),
        );
        let is_founding_voter = disk.is_founding_voter();
        let network = Network {
            client: node.client.clone(),
            counts: counts.clone(),
        };
        let config = Arc::new(create_config(node.config.election_timeout).validate()?);
        let raft = Raft::new(
            counts.own.raft_id,
            config,
            network,
            disk.log,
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
        });
        let read_forwarder = forwarder.clone();
        let proposals = Batcher::start(MAX_BATCH_COMMANDS, CONCURRENT_BATCHES, move |commands| {
            forwarder
                .clone()
                .run_on_leader(Propose(commands), |raft, Propose(commands)| {
                    commit_as_leader(raft, commands)
                })
        });
        let reads = Batcher::start(usize::MAX, CONCURRENT_BATCHES, move |_| {
            read_forwarder
                .clone()
                .run_on_leader(GetReadIndex, |raft, _| get_read_index(raft))
        });
        Ok(Arc::new(Self {
            applied,
            raft,
            counts,
            proposals,
            reads,
            membership_change: tokio::sync::Mutex::default(),
        }))
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        network::add_routes(router, self)
            .route(self, |replica: Arc<Self>, _, Propose(commands)| {
                commit_as_leader(replica.raft.clone(), commands)
            })
            .route(self, |replica: Arc<Self>, _, GetReadIndex| {
                get_read_index(replica.raft.clone())
            })
            .route(self, |replica: Arc<Self>, peer, join: Join| async move {
                replica
                    .admit_disk(CoordinatorId(peer.principal.id), join)
                    .await
            })
    }

    /// Commits `command` through the leader, and waits until it is applied here. After an error it may still commit.
    pub async fn propose(&self, command: Command) -> Result<u64, Status> {
        self.proposals.submit(command).await
    }

    /// Commits `commands` as one entry, only if this coordinator is the leader.
    pub async fn commit_as_leader(&self, commands: Vec<Command>) -> Result<u64, Status> {
        commit_as_leader(self.raft.clone(), commands).await
    }

    /// Waits until everything that was committed before the call is applied here.
    pub async fn catch_up(&self) -> Result<(), Status> {
        self.reads.submit(()).await.map(drop)
    }

    pub fn get_raft_id(&self) -> u64 {
        self.counts.own.raft_id
    }

    /// Returns the term, and the leader if one is known.
    pub fn get_leadership(&self) -> (u64, Option<CoordinatorId>) {
        let term = self.raft.metrics().borrow_watched().current_term;
        (
            term,
            find_leader(&self.raft).map(|(_, endpoint)| CoordinatorId(endpoint.principal.id)),
        )
    }

    /// Returns the disks that vote in every configuration in force, with their coordinators.
    pub fn list_voters(&self) -> BTreeMap<u64, CoordinatorId> {
        let membership = self
            .raft
            .server_metrics()
            .borrow_watched()
            .membership_config
            .clone();
        let configurations = membership.get_joint_config();
        let voters = membership
            .nodes()
            .filter(|(raft_id, _)| configurations.iter().all(|voters| voters.contains(raft_id)));
        voters
            .map(|(&raft_id, owner)| (raft_id, owner.get_id()))
            .collect()
    }

    /// Returns whether this coordinator leads and a majority has answered it recently.
    pub fn has_quorum(&self) -> bool {
        let last_acknowledged = self.raft.metrics().borrow_watched().last_quorum_acked;
        last_acknowledged.is_some_and(|instant| {
            instant.into_inner().elapsed()
                < Duration::from_millis(self.raft.config().election_timeout_max)
        })
    }

    /// Waits until the vote with which this coordinator leads, if any, differs from `known`.
    pub async fn wait_for_leadership(&self, known: Option<Vote>) -> Option<Vote> {
        let mut metrics = self.raft.server_metrics();
        loop {
            let current = Some(metrics.borrow_watched().clone())
                .filter(|metrics| metrics.state == ServerState::Leader)
                .map(|metrics| metrics.vote);
            if current != known {
                return current;
            }
            if metrics.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    /// Returns once this replica must stop.
    pub async fn wait_for_failure(self: Arc<Self>) -> anyhow::Result<()> {
        let mut metrics = self.raft.metrics();
        loop {
            metrics.borrow_watched().running_state.clone()?;
            tokio::select! {
                changed = metrics.changed() => changed?,
                () = self.counts.rolled_back.notified() => {
                    self.counts.own.invalidate()?;
                    bail!("a peer has seen newer writes than this disk holds; at the next start, the coordinator rejoins with an empty log");
                }
            }
        }
    }

    /// Compacts the log after rounds end, when the state is small and no burst is near.
    pub async fn take_snapshots(self: Arc<Self>) -> Infallible {
        let mut certified = 0;
        loop {
            certified = self
                .applied
                .wait_for_milestone(|milestone| milestone.certified > certified)
                .await
                .certified;
            sleep(SNAPSHOT_DELAY).await;
            let snapshot_index = self
                .raft
                .metrics()
                .borrow_watched()
                .snapshot
                .map_or(0, |log_id| log_id.index);
            if self.applied.get_index() >= snapshot_index + SNAPSHOT_ENTRIES.start() {
                _ = self.raft.trigger().snapshot().await;
            }
        }
    }

    /// If this coordinator leads, passes leadership to the most up-to-date other voter.
    pub async fn hand_over(&self) {
        let (own_id, voters) = (self.get_raft_id(), self.list_voters());
        let replication = self
            .raft
            .metrics()
            .borrow_watched()
            .replication
            .clone()
            .unwrap_or_default();
        let successors = replication
            .into_iter()
            .filter(|(raft_id, _)| *raft_id != own_id && voters.contains_key(raft_id));
        if let Some((successor, _)) = successors.max_by_key(|(_, matched)| *matched)
            && self.raft.trigger().transfer_leader(successor).await.is_ok()
        {
            _ = self
                .raft
                .wait(Some(LEADER_TIMEOUT))
                .current_leader(successor, "handing over leadership")
                .await;
        }
    }

    /// Adds the disk of `coordinator` as a learner. Once it has caught up, it takes the vote of
    /// the coordinator's previous disk, or of the coordinator that it replaced.
    async fn admit_disk(&self, coordinator: CoordinatorId, join: Join) -> Result<(), Status> {
        let _exclusive = self.membership_change.lock().await;
        self.catch_up().await?;
        let committee = self.applied.read().committees.get_latest().clone();
        let member = committee.find_member(coordinator).ok_or_else(|| {
            to_retry(format!("coordinator {coordinator} is not in the committee"))
        })?;
        let membership = self
            .raft
            .server_metrics()
            .borrow_watched()
            .membership_config
            .clone();
        let is_superseded = |raft_id: &u64| {
            let owner = membership.get_node(raft_id).map(DiskOwner::get_id);
            *raft_id != join.raft_id
                && owner.is_none_or(|owner| {
                    owner == coordinator || committee.find_member(owner).is_none()
                })
        };
        let stale_learners: BTreeSet<_> = membership
            .membership()
            .non_write_voter_ids()
            .filter(is_superseded)
            .collect();
        let change = if !stale_learners.is_empty() {
            ChangeMembers::RemoveNodes(stale_learners)
        } else if membership.get_node(&join.raft_id).is_none() {
            ChangeMembers::AddNodes([(join.raft_id, DiskOwner::new(member))].into())
        } else if join.has_caught_up {
            let voters = membership
                .get_joint_config()
                .last()
                .into_iter()
                .flatten()
                .copied();
            ChangeMembers::ReplaceAllVoters(
                voters
                    .filter(|raft_id| !is_superseded(raft_id))
                    .chain([join.raft_id])
                    .collect(),
            )
        } else {
            return Ok(());
        };
        tracing::info!(%coordinator, ?change, "changing the Raft membership");
        self.raft
            .change_membership(change, false)
            .await
            .map(drop)
            .map_err(to_retry)
    }
}

/// Opens the disk, and replaces it if a reachable peer has seen more writes from it than it holds.
async fn open_checked_disk(node: &Arc<Node>) -> anyhow::Result<Disk> {
    let open = |node: Arc<Node>| run_blocking(move || Disk::open(&node));
    let disk = open(node.clone()).await?;
    let members = disk
        .state_machine
        .applied
        .read()
        .committees
        .get_latest()
        .members
        .clone();
    let peers: Vec<_> = members
        .iter()
        .map(get_endpoint)
        .filter(|peer| peer.principal != node.principal)
        .collect();
    let probes = peers.iter().map(|peer| {
        node.client.call(
            peer,
            GetRecordedWriteCount(disk.counter.raft_id),
            PROBE_TIMEOUT,
        )
    });
    if join_all(probes)
        .await
        .into_iter()
        .flatten()
        .all(|recorded| recorded <= disk.counter.get_count())
    {
        return Ok(disk);
    }
    tracing::error!("a peer has seen newer writes than this disk holds");
    disk.counter.invalidate()?;
    open(node.clone()).await
}

fn create_config(election_timeout: Duration) -> Config {
    // A follower waits for the leader's lease, `election_timeout_max`, and then for a random election timeout.
    let election_timeout_ms = election_timeout.as_millis() as u64;
    Config {
        cluster_name: "proofgate".into(),
        heartbeat_interval: election_timeout_ms / 6,
        election_timeout_min: election_timeout_ms * 2 / 3,
        election_timeout_max: election_timeout_ms,
        enable_pre_vote: Some(true),
        // Otherwise a restarted leader raises its term without a pre-vote, which deposes its successor.
        enable_leader_restore: Some(false),
        install_snapshot_timeout: SNAPSHOT_TIMEOUT.as_millis() as u64,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(*SNAPSHOT_ENTRIES.end()),
        replication_lag_threshold: *SNAPSHOT_ENTRIES.end(),
        max_in_snapshot_log_to_keep: 256,
        backoff: Some("50ms 100ms 200ms 200ms".into()),
        ..Config::default()
    }
}

async fn commit_as_leader(raft: Raft, commands: Vec<Command>) -> Result<u64, Status> {
    let response = timeout(COMMIT_TIMEOUT, raft.client_write(CommandBatch(commands))).await;
    Ok(response
        .map_err(|_| to_retry("no majority stored the log entry in time"))?
        .map_err(to_retry)?
        .log_id
        .index)
}

async fn get_read_index(raft: Raft) -> Result<u64, Status> {
    let response = timeout(
        COMMIT_TIMEOUT,
        raft.ensure_linearizable(ReadPolicy::ReadIndex),
    )
    .await;
    Ok(response
        .map_err(|_| to_retry("no majority confirmed the leader in time"))?
        .map_err(to_retry)?
        .index())
}

fn find_leader(raft: &Raft) -> Option<(u64, Endpoint)> {
    let metrics = raft.server_metrics();
    let metrics = metrics.borrow_watched();
    let leader = metrics.current_leader?;
    Some((
        leader,
        metrics.membership_config.get_node(&leader)?.to_endpoint(),
    ))
}

struct Forwarder {
    raft: Raft,
    client: Client,
    applied: Arc<AppliedState>,
}

impl Forwarder {
    /// Runs `request` on the leader, and waits until the log index that it returns is applied here.
    async fn run_on_leader<R, F>(
        self: Arc<Self>,
        request: R,
        run_locally: impl FnOnce(Raft, R) -> F,
    ) -> Result<u64, Status>
    where
        R: Rpc<Response = u64>,
        F: Future<Output = Result<u64, Status>>,
    {
        let leader = timeout(LEADER_TIMEOUT, self.wait_for_other_leader(None))
            .await
            .ok()
            .flatten();
        let (leader_id, endpoint) = leader.ok_or_else(|| to_retry("no leader is elected"))?;
        let index = if leader_id == *self.raft.node_id() {
            run_locally(self.raft.clone(), request).await?
        } else {
            tokio::select! {
                result = self.client.call(&endpoint, request, COMMIT_TIMEOUT) => result?,
                _ = self.wait_for_other_leader(Some(leader_id)) => return Err(to_retry("the leader changed")),
            }
        };
        self.applied.wait_for_index(index).await.map(|()| index)
    }

    async fn wait_for_other_leader(&self, known: Option<u64>) -> Option<(u64, Endpoint)> {
        let mut metrics = self.raft.server_metrics();
        loop {
            let leader = find_leader(&self.raft);
            if leader.as_ref().map(|(raft_id, _)| *raft_id) != known {
                return leader;
            }
            metrics.changed().await.ok()?;
        }
    }
}
