//! Builds the view that the leader sends with each heartbeat's answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use proofgate_core::{
    Principal, Role,
    closing::{ClusterHealth, RoundWait},
    detector::{Cause, Observation, assess_nodes, find_median},
    state::ClusterState,
    timeouts::{QUIET_MARGIN, Timeouts},
};
use proofgate_proto::{get_endpoint, status::Alarm};
use proofgate_transport::Endpoint;

use super::{Leader, pool::Kind};
use crate::{
    monitor::ALARM_DURATION,
    overload::detect_overload,
    view::{IngestView, TaskView, View, is_up},
};

/// The blobs of a task's latest two or three rounds. The list goes to every node with every view.
const MAX_LISTED_BLOB_COUNT: usize = 12;

fn describe_task(
    state: &ClusterState,
    (waits, unreadable_holders): (Vec<RoundWait>, BTreeSet<Principal>),
) -> TaskView {
    let round = state.round.as_ref();
    let settings = round.map_or(&state.settings, |round| &round.settings);
    let inherited_count = match state.is_default_task() {
        true => u32::MAX,
        false => state.get_task().get_committee_version(),
    };
    TaskView {
        name: state.get_task_name().to_owned(),
        committee_changes: state.committees.get_changes_after(inherited_count).to_vec(),
        announcement: round.map(|round| round.announcement.clone()),
        remaining_ms: round.map_or(u64::MAX, |round| round.clock.get_remaining_ms()),
        verdict_site_count: settings.get_verdict_site_count() as u32,
        bank_count: state.roster.banks.len() as u32,
        retains_proofs: settings.retain_proofs,
        certified_count: state.certificates.len() as u64,
        // Only coordinators serve a task that has ended.
        public_blobs: match state.has_ended() {
            true => Vec::new(),
            false => Vec::from_iter(state.list_public_blobs().take(MAX_LISTED_BLOB_COUNT)),
        },
        waits,
        unreadable_holders,
    }
}

impl Leader {
    /// Returns the view for a heartbeat's answer, which describes every task.
    pub(super) fn build_cluster_view(&self) -> View {
        let leaders = self.list_leaders();
        let needs_further_verifiers =
            (leaders.iter()).any(|it| it.verification.needs_further_verifiers());
        let mut waits = BTreeMap::from_iter(leaders.iter().map(|it| {
            let unreadable_holders = it.list_unreadable_holders();
            (
                it.get_task_id(),
                (it.waits.lock().clone(), unreadable_holders),
            )
        }));
        self.pool.lock().unreadable_holders = (waits.values())
            .flat_map(|(_, holders)| holders.iter().copied())
            .collect();
        let mut view = self.build_view();
        let state = self.coordinator.applied.read_cluster();
        view.tasks.extend(state.list_tasks().map(|task| {
            let waits = waits.remove(&task.get_task()).unwrap_or_default();
            (task.get_task(), describe_task(task, waits))
        }));
        let exclusions = &state.roster.exclusions;
        // One site beyond the quorum settles a disagreement. A new leader first gives all time to report.
        let verifiers = view.verifiers.iter().filter(|(node, silent_ms)| {
            is_up(*silent_ms) && !exclusions.drained_nodes.contains(node)
        });
        let site_count = state.registry.count_sites(verifiers.map(|(node, _)| *node));
        let lacks_site = |task: &TaskView| site_count <= task.verdict_site_count as usize;
        let mut live = view.ingest.iter().filter(|it| is_up(it.silent_ms));
        view.is_quiet = (view.tasks.values())
            .all(|task| Duration::from_millis(task.remaining_ms) > QUIET_MARGIN)
            && live.all(|ingest| ingest.upload_count == 0);
        view.needs_stand_ins = (view.tasks.values().any(lacks_site) || needs_further_verifiers)
            && view.leader_uptime_ms > 500;
        view
    }

    /// Returns the view of the nodes, without any task. Each task calls it at every tick.
    pub(super) fn build_view(&self) -> View {
        let voters = self.coordinator.replica.list_voters().into_keys().collect();
        let unreadable_holders = self.list_unreadable_holders();
        let mut pool = self.lock_pool();
        let replicating_disks =
            (self.coordinator.replica).list_replicating_disks(&mut pool.replication_targets);
        let state = self.coordinator.applied.read_cluster();
        let (committee, exclusions) = (state.committees.get_latest(), &state.roster.exclusions);
        let mut view = View {
            coordinators: committee.members.iter().map(get_endpoint).collect(),
            voters,
            registry: state.registry.clone(),
            leader: Some(self.coordinator.node.principal),
            round_trip_ms: Timeouts::compute_commit_round_trip_ms(
                self.coordinator.replica.get_commit_duration(),
            ),
            commit_timeout_ms: self.coordinator.replica.get_commit_timeout().as_millis() as u32,
            leader_uptime_ms: pool.clock.get_uptime().as_millis() as u64,
            exclusions_version: state.get_exclusions_version(),
            ..View::default()
        };
        // A leaver votes, signs for the tasks that have yet to hand over, and serves its bodies. It takes no new one.
        let leavers = Vec::from_iter(state.list_leavers().map(get_endpoint));
        let members = [&view.coordinators[..], &leavers].concat();
        let find_member = |node| members.iter().find(|it| it.principal == node);
        let listed = (pool.nodes.iter())
            .filter(|((node, _), _)| !exclusions.revoked_principals.contains(node));
        let late_coordinators =
            listed
                .clone()
                .filter_map(|(&(node, _), (silent_since, heartbeat))| {
                    let is_late = heartbeat.ingest.as_ref()?.has_late_threads
                        && is_up(pool.get_silent_ms(*silent_since));
                    (is_late && node.role == Role::Coordinator).then_some(node)
                });
        view.is_overloaded = detect_overload(
            state.registry.count_sites(late_coordinators),
            state.roster.banks.len(),
        );
        // A coordinator's second entry is that of its fallback verifier.
        let processes = (listed.clone())
            .filter(|((node, kind), _)| *kind == Kind::Ingest || node.role == Role::Verifier);
        let observations = processes.map(|(&(node, _), (silent_since, heartbeat))| {
            let load = heartbeat.ingest.as_ref();
            let raft_id = load
                .and_then(|it| it.raft_id)
                .filter(|_| node.role == Role::Coordinator);
            let is_unreadable =
                unreadable_holders.contains(&node) || pool.unreadable_holders.contains(&node);
            let faults = [
                (
                    Cause::Drained,
                    exclusions.drained_nodes.contains(&node)
                        || leavers.iter().any(|it| it.principal == node),
                ),
                (
                    Cause::NoVote,
                    raft_id.is_none_or(|id| !view.voters.contains(&id)),
                ),
                (
                    Cause::StuckLog,
                    raft_id.is_some_and(|id| !replicating_disks.contains(&id)),
                ),
                (Cause::UnwritableRecord, heartbeat.is_record_failing),
                (
                    Cause::FailingStorage,
                    load.is_some_and(|it| it.is_disk_failing),
                ),
                (Cause::UnreadableBodies, is_unreadable),
                (
                    Cause::PartlyFailingStorage,
                    load.is_some_and(|it| !it.blocked_tasks.is_empty()),
                ),
                (Cause::SlowDisk, load.is_some_and(|it| it.is_disk_slow)),
            ];
            Observation {
                node,
                silence: pool.clock.get_silence(*silent_since),
                faults: Vec::from_iter(faults.into_iter().filter_map(|it| it.1.then_some(it.0))),
                has_late_threads: view.is_overloaded || load.is_some_and(|it| it.has_late_threads),
                poll_delays: &heartbeat.coordinator_delays,
                copy_delays: load.map_or(&[], |it| &it.copy_delays),
            }
        });
        // An ingest node without an address cannot be called.
        let is_callable = |it: &Observation| {
            let load = pool
                .nodes
                .get(&(it.node, Kind::Ingest))
                .and_then(|it| it.1.ingest.as_ref());
            load.is_none_or(|it| it.address.is_some()) || find_member(it.node).is_some()
        };
        let observations = Vec::from_iter(observations.filter(is_callable));
        let uptime = pool.clock.get_uptime();
        let assessment = assess_nodes(
            &observations,
            &state.registry,
            view.get_copy_count(),
            uptime,
        );
        view.placement = assessment.placement;
        let find_load = |node| pool.nodes.get(&(node, Kind::Ingest))?.1.ingest.as_ref();
        let latencies = (view.placement.list_nodes().filter_map(find_load))
            .map(|load| Duration::from_millis(load.verdict_latency_ms.into()));
        view.verdict_latency_ms = find_median(latencies).as_millis() as u32;
        view.transfer_delay_ms = assessment.transfer_delay.as_millis() as u32;
        view.queueing_delay_ms = assessment.queueing_delay.as_millis() as u32;
        for (&(node, kind), (silent_since, heartbeat)) in listed {
            let silent_ms = pool.get_silent_ms(*silent_since);
            let age_s = pool.clock.get_age(*silent_since).as_secs() as u32;
            let alarms = heartbeat.alarms.iter().map(|alarm| Alarm {
                age_s: alarm.age_s.saturating_add(age_s),
                ..alarm.clone()
            });
            (view.alarms)
                .extend(alarms.filter(|it| u64::from(it.age_s) < ALARM_DURATION.as_secs()));
            if node.role == Role::Coordinator && is_up(silent_ms) {
                view.round_trip_ms = view.round_trip_ms.max(heartbeat.round_trip_ms);
            }
            let is_registered = state.registry.get_site(node).is_some();
            if is_registered && is_up(silent_ms) {
                view.exclusions_version = view.exclusions_version.min(heartbeat.exclusions_version);
            }
            match (kind, &heartbeat.ingest) {
                (Kind::Ingest, Some(load)) => {
                    let endpoint = find_member(node).cloned().or_else(|| {
                        load.address.clone().map(|address| Endpoint {
                            principal: node,
                            address,
                        })
                    });
                    view.ingest.extend(endpoint.map(|endpoint| IngestView {
                        endpoint,
                        incarnation: heartbeat.incarnation,
                        upload_count: load.upload_count,
                        is_busy: heartbeat.is_overloaded || load.is_saturated,
                        write_rate: load.write_rate,
                        idle_millicores: load.idle_millicores,
                        blocked_tasks: load.blocked_tasks.clone(),
                        disk_reserve: load.disk_reserve.filter(|_| node.role == Role::Coordinator),
                        silent_ms,
                        capabilities: assessment.nodes[&node],
                        raft_id: load.raft_id.filter(|_| node.role == Role::Coordinator),
                    }));
                }
                _ if node.role == Role::Verifier => view.verifiers.push((node, silent_ms)),
                _ => {}
            }
        }
        view
    }

    /// Describes the ingest roles that the view lists.
    pub(super) fn build_health(&self) -> ClusterHealth {
        let (view, unreadable_holders) = (self.build_view(), self.list_unreadable_holders());
        let pool = self.pool.lock();
        // A certificate alone lets a node send heartbeats, so it must not affect any timer of a round.
        let is_registered = |node| {
            view.registry.get_site(node).is_some()
                || (view.coordinators.iter()).any(|member| member.principal == node)
        };
        let listed = pool
            .list_ingest_roles(&view, self.get_task_id())
            .filter(|health| is_registered(health.node));
        ClusterHealth {
            timeouts: view.get_timeouts(),
            nodes: listed.collect(),
            unlisted_silence: pool.clock.get_uptime() + pool.clock.get_stopped_time(),
            unlisted_excused_time: pool.clock.get_stopped_time(),
            can_store_bodies: view.can_store_bodies(self.get_task_id()),
            unreadable_holders,
        }
    }
}
