//! One coordinator's replica of the log: its start, its routes and its background tasks.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::bail;
use futures::future::join_all;
use openraft::{Config, SnapshotPolicy, async_runtime::WatchReceiver};
use proofgate_core::{CoordinatorId, state::Command};
use proofgate_proto::get_endpoint;
use proofgate_transport::{Router, Status};
use tokio::time::sleep;

use super::{
    AppliedState, DiskOwner, Raft,
    disk::Disk,
    forwarder::{Forwarder, commit_as_leader, get_read_index},
    network::{self, Network, SNAPSHOT_TIMEOUT, WriteCounts},
};
use crate::{
    batcher::Batcher,
    node::{Node, run_blocking},
    rpc::{GetReadIndex, GetRecordedWriteCount, Join, Propose},
};

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_BATCH_PROPOSALS: usize = 256;
const CONCURRENT_BATCHES: usize = 3;
/// A snapshot is taken after a round once the log has this many new entries, and during a round at the maximum.
const SNAPSHOT_ENTRIES: std::ops::RangeInclusive<u64> = 1_000..=200_000;
/// Keeps a snapshot out of the time in which banks download the model.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct Replica {
    pub applied: Arc<AppliedState>,
    pub(super) raft: Raft,
    pub(super) counts: Arc<WriteCounts>,
    proposals: Batcher<Vec<Command>, u64>,
    reads: Batcher<(), u64>,
    pub(super) membership_change: tokio::sync::Mutex<()>,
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
        let proposals = Batcher::start(
            MAX_BATCH_PROPOSALS,
            CONCURRENT_BATCHES,
            move |proposals: Vec<Vec<_>>| {
                let commands = proposals.into_iter().flatten().collect();
                forwarder
                    .clone()
                    .run_on_leader(Propose(commands), |raft, Propose(commands)| {
                        commit_as_leader(raft, commands)
                    })
            },
        );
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

    /// Commits `commands` in one entry through the leader, and waits until they are applied here.
    /// After an error they may still commit.
    pub async fn propose(&self, commands: impl Into<Vec<Command>>) -> Result<u64, Status> {
        self.proposals.submit(commands.into()).await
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

    /// Returns once this replica must stop.
    pub async fn wait_for_failure(self: Arc<Self>) -> anyhow::Result<()> {
        // Unlike the full metrics, these do not change with every entry. They close when Raft stops.
        let mut server_metrics = self.raft.server_metrics();
        tokio::select! {
            () = async { while server_metrics.changed().await.is_ok() {} } => {
                self.raft.metrics().borrow_watched().running_state.clone()?;
                bail!("Raft has stopped");
            }
            () = self.counts.rolled_back.notified() => {
                self.counts.own.invalidate()?;
                bail!("a peer has seen newer writes than this disk holds; at the next start, the coordinator rejoins with an empty log");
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
