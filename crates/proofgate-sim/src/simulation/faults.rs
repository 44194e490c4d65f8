//! Injects the faults of a workload into a local cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use proofgate_checker::{self as history, EventKind, FaultAction};
use proofgate_core::{Principal, Role};
use tokio::{
    sync::watch,
    task::block_in_place,
    time::{MissedTickBehavior, interval, sleep, sleep_until, timeout},
};

use crate::{
    LocalCluster,
    load::{OpenedRound, Recorder, RoundFollower},
    workload::{Fault, FaultTarget, Workload},
};

/// The time that a fault waits for an election. Without a leader, another coordinator is taken.
const LEADER_TIMEOUT: Duration = Duration::from_secs(3);
/// A fault that outlasts the last round by this time is healed early.
const MAX_OVERRUN: Duration = Duration::from_secs(15);

/// Puts the proxies and filters that the faults of `workload` need into `cluster`, before it starts.
pub(super) fn prepare_cluster(cluster: &LocalCluster, workload: &Workload) -> anyhow::Result<()> {
    use FaultAction::*;
    let has_fault = |actions: &[FaultAction], role: Role| {
        (workload.faults.iter()).any(|fault| {
            actions.contains(&fault.action)
                && fault.target.list_roles(&workload.cluster).contains(&role)
        })
    };
    let roles = [Role::Coordinator, Role::Ingest, Role::Verifier];
    let network_actions = [
        Partition,
        CutLink,
        Throttle,
        BankPartition,
        InboundPartition,
    ];
    if workload.cluster.site_round_trip_ms > 0.0
        || roles.iter().any(|&role| has_fault(&network_actions, role))
    {
        cluster.enable_network(workload.cluster.clone(), |node| {
            has_fault(&[Throttle, BankPartition, InboundPartition], node.role)
        })?;
    }
    for node in roles.into_iter().flat_map(|role| cluster.list_nodes(role)) {
        (cluster.get_directory().get_node(node))
            .update_config(|config| config.body_memory_mib = workload.cluster.body_memory_mib)?;
        if let Some(mib_s) = workload.cluster.disk_mib_s {
            cluster.limit_disk_rate(node, mib_s)?;
        } else if has_fault(&[FullDisk], node.role) {
            cluster.enable_full_disk(node)?;
        } else if has_fault(&[SlowSync, HungDisk], node.role) {
            cluster.enable_sync_delay(node)?;
        }
    }
    Ok(())
}

#[derive(Default)]
struct NodeFaults {
    /// The faults in effect, by their index in the workload.
    active: BTreeMap<u32, FaultAction>,
    has_lost_disk: bool,
}

impl NodeFaults {
    fn has_action(&self, actions: &[FaultAction]) -> bool {
        self.active.values().any(|action| actions.contains(action))
    }

    fn is_disabled(&self) -> bool {
        self.active.values().any(|action| action.can_disable_node())
    }

    fn is_stopped(&self) -> bool {
        self.has_action(&[
            FaultAction::Kill,
            FaultAction::Wipe,
            FaultAction::Rollback,
            FaultAction::Pause,
        ])
    }
}

pub(super) struct FaultInjector<'a> {
    cluster: &'a LocalCluster,
    workload: &'a Workload,
    follower: &'a RoundFollower,
    /// Those of all tasks.
    recorders: Vec<&'a Recorder>,
    nodes: Mutex<BTreeMap<Principal, NodeFaults>>,
    /// The nodes of each fault that has started, by its index.
    injections: watch::Sender<BTreeMap<u32, Vec<Principal>>>,
    /// The caller and the callee of each link that a fault in effect blocks, by the fault's index.
    blocked_links: Mutex<BTreeMap<u32, Vec<[Principal; 2]>>>,
    /// The faults of opened rounds that are still to be injected or healed.
    pending_count: AtomicUsize,
}

impl<'a> FaultInjector<'a> {
    pub fn new(
        cluster: &'a LocalCluster,
        workload: &'a Workload,
        follower: &'a RoundFollower,
        recorders: Vec<&'a Recorder>,
    ) -> Self {
        Self {
            cluster,
            workload,
            follower,
            recorders,
            nodes: Mutex::default(),
            injections: watch::Sender::default(),
            blocked_links: Mutex::default(),
            pending_count: AtomicUsize::new(0),
        }
    }

    fn record_event(&self, event: EventKind) {
        (self.recorders.iter()).for_each(|recorder| recorder.record_event(event.clone()));
    }

    pub fn has_pending_faults(&self) -> bool {
        self.pending_count.load(Relaxed) > 0
    }

    /// Lists the coordinators that no fault holds down.
    pub fn list_healthy_coordinators(&self) -> Vec<Principal> {
        let mut coordinators = self.cluster.list_nodes(Role::Coordinator);
        coordinators.retain(|&node| self.is_healthy(node));
        coordinators
    }

    /// Returns whether a fault keeps another coordinator, which may be the leader, from calling `node`.
    pub fn is_cut_from_coordinator(&self, node: Principal) -> bool {
        (self.blocked_links.lock().values().flatten())
            .any(|&[caller, callee]| caller.role == Role::Coordinator && callee == node)
    }

    /// Returns whether too many coordinators for a majority are down or have lost a disk at some time.
    pub fn may_lack_majority(&self) -> bool {
        let nodes = self.nodes.lock();
        let failed = nodes.iter().filter(|(node, faults)| {
            node.role == Role::Coordinator && (faults.has_lost_disk || faults.is_disabled())
        });
        failed.count() as u32 > self.workload.cluster.count_tolerated_failures()
    }

    fn is_healthy(&self, node: Principal) -> bool {
        self.nodes
            .lock()
            .get(&node)
            .is_none_or(|faults| !faults.is_disabled())
    }

    /// Returns once every fault was injected, and healed if it has a duration.
    pub async fn run_faults(&self) -> anyhow::Result<()> {
        let round_indices: BTreeSet<_> = self
            .workload
            .faults
            .iter()
            .map(|fault| fault.round)
            .collect();
        try_join_all(round_indices.into_iter().map(|index| self.run_round(index)))
            .await
            .map(drop)
    }

    /// Pauses and resumes the nodes of every `stutter` fault that is in effect.
    pub async fn run_stutters(&self) -> Infallible {
        let faults = (0..).zip(&self.workload.faults);
        let stutters = faults.filter(|(_, fault)| fault.action == FaultAction::Stutter);
        join_all(stutters.map(|(index, fault)| self.run_stutter(index, fault))).await;
        std::future::pending().await
    }

    async fn run_stutter(&self, index: u32, fault: &Fault) {
        let mut injections = self.injections.subscribe();
        _ = injections
            .wait_for(|injections| injections.contains_key(&index))
            .await;
        let nodes = injections.borrow()[&index].clone();
        let (pause_s, period_s) = fault.get_stutter_s();
        let mut periods = interval(Duration::from_secs_f64(period_s));
        periods.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            periods.tick().await;
            if !self.nodes.lock()[&nodes[0]].active.contains_key(&index) {
                return;
            }
            nodes.iter().for_each(|&node| self.cluster.pause_node(node));
            sleep(Duration::from_secs_f64(pause_s)).await;
            self.resume_unless_stopped(&nodes);
        }
    }

    /// Ends a pause that [`Self::run_stutters`] was dropped in.
    pub fn end_stutters(&self) {
        self.resume_unless_stopped(
            &self
                .injections
                .borrow()
                .values()
                .flatten()
                .copied()
                .collect::<Vec<_>>(),
        );
    }

    fn resume_unless_stopped(&self, nodes: &[Principal]) {
        let faults = self.nodes.lock();
        nodes
            .iter()
            .filter(|node| !faults[node].is_stopped())
            .for_each(|&node| self.cluster.resume_node(node));
    }

    async fn run_round(&self, round_index: u32) -> anyhow::Result<()> {
        let opened = self.follower.wait_for_opening(round_index).await;
        let mut faults: Vec<_> = (0..)
            .zip(&self.workload.faults)
            .filter(|(_, fault)| fault.round == round_index)
            .collect();
        self.pending_count.fetch_add(faults.len(), Relaxed);
        let rollbacks = faults
            .iter()
            .filter(|(_, fault)| fault.action == FaultAction::Rollback);
        for node in rollbacks
            .flat_map(|(_, fault)| self.list_candidates(fault.target))
            .collect::<BTreeSet<_>>()
        {
            block_in_place(|| self.cluster.save_node_data(node))?;
        }
        faults.sort_by(|left, right| left.1.at_s.total_cmp(&right.1.at_s));
        let groups = faults.chunk_by(|left, right| left.1.at_s == right.1.at_s);
        try_join_all(groups.map(|faults| self.run_simultaneous(&opened, faults)))
            .await
            .map(drop)
    }

    /// Faults with the same start share one leader lookup, so that none waits for the election that another causes.
    async fn run_simultaneous(
        &self,
        opened: &OpenedRound,
        faults: &[(u32, &Fault)],
    ) -> anyhow::Result<()> {
        let start_s = self.workload.round.duration_s + faults[0].1.at_s;
        sleep_until(opened.to_instant(start_s).into()).await;
        let is_leader_needed = faults.iter().any(|(_, fault)| match fault.target {
            FaultTarget::Leader
            | FaultTarget::Follower
            | FaultTarget::Majority
            | FaultTarget::LeaderSite
            | FaultTarget::FollowerSite => true,
            FaultTarget::Ingest if self.workload.cluster.ingest_nodes == 0 => true,
            _ => fault.action == FaultAction::CutLink,
        });
        let mut leader = None;
        if is_leader_needed
            && self.list_healthy_coordinators().len() as u32
                > self.workload.cluster.coordinators / 2
        {
            leader = timeout(LEADER_TIMEOUT, self.cluster.wait_for_leader())
                .await
                .ok()
                .and_then(Result::ok);
        }
        let mut healings = Vec::new();
        for &(index, fault) in faults {
            let nodes = self.select_nodes(fault, leader);
            self.block_links(index, fault, &nodes, leader);
            self.inject_fault(index, fault, &nodes)?;
            healings.push(self.heal_when_due(index, fault, nodes));
        }
        try_join_all(healings).await.map(drop)
    }

    async fn heal_when_due(
        &self,
        index: u32,
        fault: &Fault,
        nodes: Vec<Principal>,
    ) -> anyhow::Result<()> {
        if let Some(duration_s) = fault.duration_s {
            tokio::select! {
                () = sleep(Duration::from_secs_f64(duration_s)) => {}
                () = async {
                    self.follower.wait_for_end(self.workload.rounds).await;
                    sleep(MAX_OVERRUN).await;
                } => {}
            }
            self.heal_fault(index, &nodes)?;
        }
        self.pending_count.fetch_sub(1, Relaxed);
        Ok(())
    }

    fn list_candidates(&self, target: FaultTarget) -> Vec<Principal> {
        let roles = target.list_roles(&self.workload.cluster);
        roles
            .iter()
            .flat_map(|&role| self.cluster.list_nodes(role))
            .collect()
    }

    /// Prefers nodes that no other fault holds down.
    fn select_nodes(&self, fault: &Fault, leader: Option<Principal>) -> Vec<Principal> {
        let mut nodes = self.list_candidates(fault.target);
        let node_count = match fault.target {
            FaultTarget::AllCoordinators | FaultTarget::AllVerifiers => return nodes,
            FaultTarget::LeaderSite | FaultTarget::FollowerSite => {
                let target = if fault.target == FaultTarget::LeaderSite {
                    FaultTarget::Leader
                } else {
                    FaultTarget::Follower
                };
                let coordinator = self.select_nodes(
                    &Fault {
                        target,
                        ..Fault::default()
                    },
                    leader,
                )[0];
                nodes.retain(|&node| self.workload.cluster.is_same_site([node, coordinator]));
                return nodes;
            }
            FaultTarget::Majority => nodes.len() / 2 + 1,
            _ => fault.count.unwrap_or(1) as usize,
        };
        let is_leader_included =
            matches!(fault.target, FaultTarget::Leader | FaultTarget::Majority);
        nodes.sort_by_key(|&node| {
            (
                (Some(node) == leader) != is_leader_included,
                self.nodes
                    .lock()
                    .get(&node)
                    .is_some_and(|faults| !faults.active.is_empty()),
            )
        });
        nodes.truncate(node_count);
        nodes
    }

    /// Blocks the links between nodes that `fault` cuts, if any.
    fn block_links(
        &self,
        index: u32,
        fault: &Fault,
        nodes: &[Principal],
        leader: Option<Principal>,
    ) {
        let mut links = Vec::new();
        for &node in nodes {
            if fault.action == FaultAction::InboundPartition {
                let callers = self.list_candidates(FaultTarget::LeaderSite);
                links.extend(callers.into_iter().map(|caller| [caller, node]));
            } else if fault.action == FaultAction::CutLink {
                let is_leader_peer = fault.get_peer() == FaultTarget::Leader;
                let callee = (self.list_candidates(fault.get_peer()).into_iter())
                    .filter(|&callee| callee != node)
                    .min_by_key(|&callee| (Some(callee) == leader) != is_leader_peer);
                links.extend(callee.map(|callee| [node, callee]));
            }
        }
        for &[caller, callee] in &links {
            self.cluster.set_link_blocked(caller, callee, true);
        }
        if fault.action == FaultAction::CutLink {
            tracing::info!(index, ?links, "cut links");
        }
        self.blocked_links.lock().insert(index, links);
    }

    fn unblock_links(&self, index: u32) {
        let mut blocked_links = self.blocked_links.lock();
        for link in blocked_links.remove(&index).into_iter().flatten() {
            if !blocked_links.values().flatten().any(|other| *other == link) {
                self.cluster.set_link_blocked(link[0], link[1], false);
            }
        }
    }

    fn inject_fault(&self, index: u32, fault: &Fault, nodes: &[Principal]) -> anyhow::Result<()> {
        let (start, action) = (Instant::now(), fault.action);
        for &node in nodes {
            let mut all_faults = self.nodes.lock();
            let faults = all_faults.entry(node).or_default();
            faults.active.insert(index, action);
            faults.has_lost_disk |= matches!(action, FaultAction::Wipe | FaultAction::Rollback);
            // Stopping is immediate, unlike a process's exit, so all nodes fail at the same time.
            match action {
                FaultAction::Partition => self.cluster.partition_node(node),
                FaultAction::Throttle => self.cluster.throttle_node(node, Some(fault.get_mbit_s())),
                FaultAction::BankPartition | FaultAction::InboundPartition => {
                    self.cluster.set_isolated_from_banks(node, true)
                }
                FaultAction::HungDisk => self.cluster.set_disk_hung(node, true),
                FaultAction::FullDisk => self.cluster.set_disk_full(node, true)?,
                FaultAction::SlowSync => self
                    .cluster
                    .delay_syncs(node, Duration::from_secs_f64(fault.get_delay_s())),
                FaultAction::Stutter | FaultAction::CutLink => {}
                _ => self.cluster.pause_node(node),
            }
        }
        self.injections
            .send_modify(|injections| _ = injections.insert(index, nodes.to_vec()));
        self.record_event(EventKind::Fault(history::Fault {
            index,
            action,
            nodes: nodes.iter().map(describe_node).collect(),
        }));
        for &node in nodes {
            block_in_place(|| match action {
                FaultAction::Wipe => self.cluster.wipe_node(node),
                FaultAction::Rollback => self.cluster.roll_back_node(node),
                FaultAction::Kill => {
                    self.cluster.kill_node(node);
                    Ok(())
                }
                _ => Ok(()),
            })?;
        }
        tracing::info!(index, ?action, ?nodes, elapsed = ?start.elapsed(), "injected a fault");
        Ok(())
    }

    /// Brings each node to the state that its remaining faults call for.
    fn heal_fault(&self, index: u32, nodes: &[Principal]) -> anyhow::Result<()> {
        self.record_event(EventKind::Recovery(history::Recovery { index }));
        self.unblock_links(index);
        for &node in nodes {
            let mut all_faults = self.nodes.lock();
            let faults = all_faults.entry(node).or_default();
            match faults.active.remove(&index) {
                Some(action) if faults.has_action(&[action]) => {}
                Some(FaultAction::Partition) => self.cluster.heal_node(node),
                Some(FaultAction::Throttle) => self.cluster.throttle_node(node, None),
                Some(FaultAction::SlowSync) => self.cluster.delay_syncs(node, Duration::ZERO),
                Some(FaultAction::HungDisk) => self.cluster.set_disk_hung(node, false),
                Some(FaultAction::FullDisk) => self.cluster.set_disk_full(node, false)?,
                Some(action) if action.is_blocking_banks() => {
                    let is_isolated = faults.active.values().any(|it| it.is_blocking_banks());
                    self.cluster.set_isolated_from_banks(node, is_isolated)
                }
                _ => {}
            }
            if !faults.is_stopped() {
                self.cluster.resume_node(node);
                self.cluster.start_node(node)?;
            }
        }
        tracing::info!(index, ?nodes, "healed a fault");
        Ok(())
    }
}

fn describe_node(node: &Principal) -> history::Node {
    match node.role {
        Role::Ingest => history::Node::Ingest(node.id),
        Role::Verifier => history::Node::Verifier(node.id),
        _ => history::Node::Coordinator(node.id),
    }
}
