//! The leader's view of the cluster, which every node receives with its heartbeats.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use proofgate_core::{
    Announcement, BlobRef, Committee, Endorsed, MIN_VERDICT_SITES, NodeRegistry, Principal,
    RoundId, TaskId,
    closing::RoundWait,
    detector::{Capabilities, Placement, is_node_unknown, is_slow_minority},
    state::Holder,
    timeouts::{CALL_TIMEOUT, HEARTBEAT_TIMEOUT, NODE_DOWN_TIMEOUT, Timeouts},
};
use proofgate_proto::status::Alarm;
use proofgate_transport::Endpoint;

use crate::rpc::DiskReserve;

pub(crate) const MAX_SILENCE_ALLOWANCE: Duration = HEARTBEAT_TIMEOUT.saturating_mul(2);

/// What the leader knows. It guides placement, and never decides an outcome or deletes anything.
#[derive(Clone, Debug, Default)]
pub struct View {
    /// The latest committee.
    pub coordinators: Vec<Endpoint>,
    /// The Raft ids that vote in every configuration in force.
    pub voters: BTreeSet<u64>,
    /// The rounds of each task.
    pub tasks: BTreeMap<TaskId, TaskView>,
    /// Identifies `tasks` in the next heartbeat; 0 asks for all of them.
    pub task_revision: u64,
    /// In a heartbeat's answer, whether `tasks` lacks those that have not changed since the heartbeat's revision.
    pub omits_tasks: bool,
    /// The `remaining_ms` of each omitted task that has a round.
    pub omitted_remaining_ms: Vec<(TaskId, u64)>,
    /// The length of the changed tasks that the receiver has merged since it got all.
    pub merged_bytes: usize,
    /// Whether every deadline is far, and no submission is in progress. Nodes then send fewer messages.
    pub is_quiet: bool,
    /// Whether many banks saturate the coordinators' CPUs. Nodes then send larger batches, and wait longer for answers.
    pub is_overloaded: bool,
    /// The key and the site of every node.
    pub registry: Arc<NodeRegistry>,
    /// The ingest roles.
    pub ingest: Vec<IngestView>,
    /// The nodes that take new bodies.
    pub placement: Placement,
    /// The dedicated verifiers, with the time since their last heartbeat.
    pub verifiers: Vec<(Principal, u64)>,
    /// Whether coordinators should run their fallback verifiers.
    pub needs_stand_ins: bool,
    /// The coordinator that built this view.
    pub leader: Option<Principal>,
    /// The time since this leader took over. Like every silence here, it omits the time in which the leader was late.
    pub leader_uptime_ms: u64,
    /// The longest round trip between the leader and a coordinator that is up.
    pub round_trip_ms: u32,
    /// The leader's measured timeout of a commit.
    pub commit_timeout_ms: u32,
    /// The time that a message usually waits in queues.
    pub queueing_delay_ms: u32,
    /// The time by which a body is usually later between two nodes than on healthy links.
    pub transfer_delay_ms: u32,
    /// The median of the times that the nodes of the placement wait for a verdict.
    pub verdict_latency_ms: u32,
    /// The oldest version of the exclusions on any registered node that is up.
    pub exclusions_version: u64,
    /// The alarms of all nodes.
    pub alarms: Vec<Alarm>,
}

/// What the leader knows of one task.
#[derive(Clone, Debug, PartialEq)]
pub struct TaskView {
    /// Its name.
    pub name: String,
    /// The changes of its committee since its creation. The default task has none here.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The announcement of the round that is not yet certified.
    pub announcement: Option<Arc<Endorsed<Announcement>>>,
    /// The time until the deadline of that round; `u64::MAX` without one.
    pub remaining_ms: u64,
    /// The number of independent verdicts that must agree in that round.
    pub verdict_site_count: u32,
    /// The number of banks on the roster.
    pub bank_count: u32,
    /// Whether that round retains its proofs.
    pub retains_proofs: bool,
    /// The number of certified rounds.
    pub certified_count: u64,
    /// The newest of the blobs that the task's banks may read. An ingest node asks the leader about any other.
    pub public_blobs: Vec<BlobRef>,
    /// What the round waits for, once it is closed.
    pub waits: Vec<RoundWait>,
    /// The holders from which direct reads of that round's bodies have failed.
    pub unreadable_holders: BTreeSet<Principal>,
}

/// One ingest role: a dedicated node or a coordinator.
#[derive(Clone, Debug)]
pub struct IngestView {
    /// The node.
    pub endpoint: Endpoint,
    /// Its current incarnation.
    pub incarnation: u64,
    /// The number of uploads and replica writes in progress.
    pub upload_count: u32,
    /// Whether banks wait for its threads or in its queue.
    pub is_busy: bool,
    /// The bytes of bodies that it receives per second.
    pub write_rate: u32,
    /// The idle cores of its machine, in thousandths.
    pub idle_millicores: u32,
    /// The tasks whose bodies its storage keeps it from taking, unless that holds for all.
    pub blocked_tasks: Vec<TaskId>,
    /// The space that a coordinator keeps free.
    pub disk_reserve: Option<DiskReserve>,
    /// The time since its last heartbeat.
    pub silent_ms: u64,
    /// What the failure detector has concluded.
    pub capabilities: Capabilities,
    /// The Raft id of a coordinator's disk, once it has sent this leader a heartbeat.
    pub raft_id: Option<u64>,
}

/// Returns whether a node that has been silent for `silent_ms` counts as up.
pub(crate) fn is_up(silent_ms: u64) -> bool {
    silent_ms < NODE_DOWN_TIMEOUT.as_millis() as u64
}

impl View {
    /// Returns the view of `task`. A task that the leader does not list has no rounds.
    pub(crate) fn get_task(&self, task: TaskId) -> &TaskView {
        static UNLISTED: TaskView = TaskView {
            name: String::new(),
            committee_changes: Vec::new(),
            announcement: None,
            remaining_ms: u64::MAX,
            verdict_site_count: 0,
            bank_count: 0,
            retains_proofs: false,
            certified_count: 0,
            public_blobs: Vec::new(),
            waits: Vec::new(),
            unreadable_holders: BTreeSet::new(),
        };
        self.tasks.get(&task).unwrap_or(&UNLISTED)
    }

    /// Returns whether `round` is certified.
    pub(crate) fn has_ended(&self, round: RoundId) -> bool {
        self.get_task(round.task).certified_count >= round.number
    }

    /// Returns the number of copies of a body.
    pub(crate) fn get_copy_count(&self) -> usize {
        Committee::compute_subset_size(self.coordinators.len()).max(1)
    }

    /// Returns the ingest role of `node` if it is up.
    pub(crate) fn find_live_ingest(&self, node: Principal) -> Option<&IngestView> {
        self.find_ingest(node)
            .filter(|ingest| is_up(ingest.silent_ms))
    }

    pub(crate) fn find_ingest(&self, node: Principal) -> Option<&IngestView> {
        self.ingest
            .iter()
            .find(|ingest| ingest.endpoint.principal == node)
    }

    /// Returns whether `node` is up, or `None` while a new leader has yet to hear from it.
    pub(crate) fn find_liveness(&self, node: Principal) -> Option<bool> {
        let verifier = self.verifiers.iter().find(|(other, _)| *other == node);
        let silent_ms = (self.find_ingest(node).map(|it| it.silent_ms)).or(verifier.map(|it| it.1));
        let leader_uptime = Duration::from_millis(self.leader_uptime_ms);
        let is_unknown = is_node_unknown(silent_ms.map(Duration::from_millis), leader_uptime);
        let is_up = silent_ms.is_some_and(is_up);
        (is_up || !is_unknown).then_some(is_up)
    }

    /// Returns the health of the ingest role of `node`.
    pub(crate) fn get_capabilities(&self, node: Principal) -> Capabilities {
        (self.find_ingest(node)).map_or(Capabilities::UNKNOWN, |it| it.capabilities)
    }

    /// Returns whether enough members are up to sign. After an eviction, Raft has a quorum with fewer.
    pub(crate) fn has_majority(&self) -> bool {
        let live = (self.coordinators.iter()).filter_map(|it| self.find_live_ingest(it.principal));
        live.count() >= Committee::compute_majority(self.coordinators.len())
    }

    /// Returns whether too many members are known to be down for that.
    pub(crate) fn lacks_majority(&self) -> bool {
        let members = self.coordinators.iter();
        let down = members.filter(|it| self.find_liveness(it.principal) == Some(false));
        down.count() >= self.get_copy_count()
    }

    /// Returns whether `nodes` can hold the copies of a body, which must be at two sites.
    pub(crate) fn can_store_body_on(&self, nodes: &[Principal]) -> bool {
        nodes.len() >= self.get_copy_count()
            && self.registry.count_sites(nodes.iter().copied()) >= MIN_VERDICT_SITES
    }

    /// Returns whether `coordinator` is slow, while a majority of the coordinators is up and is not.
    pub(crate) fn is_slow_minority(&self, coordinator: Principal) -> bool {
        let members = self.coordinators.iter();
        let members = Vec::from_iter(members.map(|it| self.get_capabilities(it.principal)));
        is_slow_minority(self.get_capabilities(coordinator), &members)
    }

    /// Lists the ingest roles that an operator has registered. Any other has only a certificate.
    pub(crate) fn list_registered_ingest(&self) -> impl Iterator<Item = &Endpoint> {
        let endpoints = self.ingest.iter().map(|ingest| &ingest.endpoint);
        endpoints.filter(|endpoint| self.registry.get_key(endpoint.principal).is_some())
    }

    /// Moves the nodes that are up to the front, and otherwise keeps the order.
    pub(crate) fn sort_live_first(&self, endpoints: &mut [Endpoint]) {
        endpoints.sort_by_key(|endpoint| self.find_live_ingest(endpoint.principal).is_none());
    }

    /// Lists the ingest roles among `holders` that are up, in the same order.
    pub(crate) fn list_live_holders<'a>(
        &'a self,
        holders: &'a [Holder],
    ) -> impl Iterator<Item = &'a IngestView> {
        holders
            .iter()
            .filter_map(|holder| self.find_live_ingest(holder.node))
    }

    /// Returns the time since the latest heartbeat of the ingest role of `node`.
    pub(crate) fn get_silence(&self, node: Principal) -> Duration {
        let ingest = self.find_ingest(node);
        Duration::from_millis(ingest.map_or(self.leader_uptime_ms, |it| it.silent_ms))
    }

    /// Returns the time by which queues may lengthen any silence. It is limited, so that no node can hide a failure for long.
    pub(crate) fn get_silence_allowance(&self) -> Duration {
        match self.is_overloaded {
            // The leader's queue is then far longer than the median.
            true => MAX_SILENCE_ALLOWANCE,
            false => (Duration::from_millis(self.queueing_delay_ms.into()) * 2)
                .min(MAX_SILENCE_ALLOWANCE),
        }
    }

    /// Returns the timeout of a heartbeat or a poll. A view is stale once it is this old.
    pub(crate) fn get_heartbeat_timeout(&self) -> Duration {
        HEARTBEAT_TIMEOUT + self.get_silence_allowance()
    }

    /// Returns the timeouts that follow from the measured delays.
    pub(crate) fn get_timeouts(&self) -> Timeouts {
        let commit = Duration::from_millis(self.commit_timeout_ms.into());
        Timeouts {
            transfer_delay: Duration::from_millis(self.transfer_delay_ms.into())
                .min(CALL_TIMEOUT * 3),
            ..Timeouts::from_round_trip_ms(self.round_trip_ms).with_commit_timeout(commit)
        }
    }
}
