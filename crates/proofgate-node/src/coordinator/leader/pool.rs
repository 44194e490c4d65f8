//! The nodes that the leader hears from, and the view that it sends back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use proofgate_core::{
    CoordinatorId, MAX_TASK_COUNT, Principal, Role, TaskId,
    closing::NodeHealth,
    detector::{Capabilities, ObserverClock, SilenceStart},
    timeouts::{HEARTBEAT_INTERVAL, QUIET_TICK_INTERVAL, Timeouts},
};
use proofgate_proto::status::Alarm;
use tokio::time::Instant;

use crate::{
    leader_connection::ReceivedView,
    raft::ReplicationTargets,
    rpc::{Heartbeat, IngestLoad},
    view::{View, is_up},
    view_delta::TaskRevisions,
};

/// A node that has been silent for this long is no longer listed.
const FORGET_AFTER: Duration = Duration::from_secs(3_600);
/// Alarms go to every node with every view, so one node must not be able to inflate them.
const MAX_ALARMS_PER_NODE: usize = 16;
const MAX_DELAYS_PER_NODE: usize = 32;
const MAX_ALARM_TEXT_BYTES: usize = 500;

pub(super) struct Pool {
    pub(super) clock: ObserverClock,
    /// The health of the previous leader, in its last view.
    pub(super) predecessor: Capabilities,
    /// A coordinator appears once for itself and once, as a verifier, for its fallback verifier.
    pub(super) nodes: BTreeMap<(Principal, Kind), (SilenceStart, Heartbeat)>,
    pub(super) replication_targets: ReplicationTargets,
    /// The holders from which any task could not read bodies, at the latest heartbeat.
    pub(super) unreadable_holders: BTreeSet<Principal>,
    pub(super) task_revisions: TaskRevisions,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Ingest,
    Verifier,
}

impl Pool {
    /// Starts from the previous leader's view. The nodes that were up count as suspect, but as up,
    /// while they find this leader; those that were down stay down. The previous leader has been
    /// silent since it sent that view, and the silence of its site counts at once. Every node keeps its alarms.
    pub fn from_view(received: &ReceivedView) -> Self {
        let (view, started_at) = (&received.view, Instant::now());
        let clock = ObserverClock::new(started_at.into_std());
        let previous_site = view.leader.and_then(|it| view.registry.get_site(it));
        let view_age =
            (received.received_at).map_or(Duration::ZERO, |instant| started_at - instant);
        let ingest = view.ingest.iter().map(|ingest| {
            let load = IngestLoad {
                // A holder takes a partner that receives nothing for a slow one.
                write_rate: ingest.write_rate,
                idle_millicores: ingest.idle_millicores,
                is_saturated: ingest.is_busy,
                address: Some(ingest.endpoint.address.clone()),
                upload_count: ingest.upload_count,
                verdict_latency_ms: view.verdict_latency_ms,
                ..IngestLoad::default()
            };
            let heartbeat = Heartbeat {
                incarnation: ingest.incarnation,
                ingest: Some(load),
                round_trip_ms: view.round_trip_ms,
                ..Heartbeat::default()
            };
            let key = (ingest.endpoint.principal, Kind::Ingest);
            (key, ingest.silent_ms, heartbeat)
        });
        let verifiers = (view.verifiers.iter())
            .map(|&(node, silent_ms)| ((node, Kind::Verifier), silent_ms, Heartbeat::default()));
        let nodes = ingest
            .chain(verifiers)
            .map(|(key, silent_ms, mut heartbeat)| {
                let silence = if Some(key.0) == view.leader {
                    view_age
                } else if is_up(silent_ms) {
                    Timeouts::from_round_trip_ms(0).node_suspect
                } else {
                    Duration::from_millis(silent_ms)
                };
                let start = match is_up(silent_ms) && view.registry.get_site(key.0) != previous_site
                {
                    true => {
                        clock.inherit_silence(silence, Duration::ZERO, view.get_silence_allowance())
                    }
                    false => clock.inherit_silence(silence, silence, Duration::ZERO),
                };
                // A view adds the silence to the ages in a heartbeat.
                let rebase = |alarm: &Alarm| Alarm {
                    age_s: (alarm.age_s.saturating_add(view_age.as_secs() as u32))
                        .saturating_sub(silence.as_secs() as u32),
                    ..alarm.clone()
                };
                let alarms = view.alarms.iter().filter(|alarm| alarm.node == key.0);
                heartbeat.alarms = alarms.take(MAX_ALARMS_PER_NODE).map(rebase).collect();
                (key, (start, heartbeat))
            });
        Self {
            nodes: nodes.collect(),
            clock,
            predecessor: (view.leader)
                .map_or(Capabilities::UNKNOWN, |it| view.get_capabilities(it)),
            replication_targets: ReplicationTargets::default(),
            unreadable_holders: BTreeSet::new(),
            task_revisions: TaskRevisions::default(),
        }
    }

    /// Brings the clock up to date. Every other method uses the time of this call.
    pub fn advance_clock(&mut self, voters: impl Iterator<Item = CoordinatorId>, has_quorum: bool) {
        let find_start = |id: CoordinatorId| Some(self.nodes.get(&(id.into(), Kind::Ingest))?.0);
        let starts = Vec::from_iter(voters.map(find_start));
        (self.clock).advance(&starts, has_quorum, Instant::now().into_std());
    }

    /// Returns the silence since `start` that counts against its node.
    pub fn get_silent_ms(&self, start: SilenceStart) -> u64 {
        self.clock.get_silence(start).as_millis() as u64
    }

    pub fn record_heartbeat(&mut self, node: Principal, mut heartbeat: Heartbeat) {
        heartbeat.alarms.truncate(MAX_ALARMS_PER_NODE);
        heartbeat.coordinator_delays.truncate(MAX_DELAYS_PER_NODE);
        if let Some(load) = &mut heartbeat.ingest {
            load.copy_delays.truncate(MAX_DELAYS_PER_NODE);
            load.blocked_tasks.truncate(MAX_TASK_COUNT + 1);
        }
        for alarm in &mut heartbeat.alarms {
            alarm.node = node;
            for text in [&mut alarm.kind, &mut alarm.message]
                .into_iter()
                .chain(&mut alarm.task)
            {
                text.truncate(text.floor_char_boundary(MAX_ALARM_TEXT_BYTES));
            }
        }
        // A verifier takes no uploads, so it must not be able to pause the body window.
        heartbeat.ingest.take_if(|_| node.role == Role::Verifier);
        let kind = if heartbeat.ingest.is_some() {
            Kind::Ingest
        } else {
            Kind::Verifier
        };
        let start = self.clock.start_silence(Duration::ZERO);
        self.nodes.insert((node, kind), (start, heartbeat));
        (self.nodes).retain(|_, (start, _)| self.clock.get_age(*start) < FORGET_AFTER);
    }

    /// Starts the silence of `node` when its next heartbeat is due, which is later if `view` is quiet or has long queues.
    pub fn expect_heartbeat(&mut self, node: Principal, view: &View) {
        let pause = (QUIET_TICK_INTERVAL - HEARTBEAT_INTERVAL) * u32::from(view.is_quiet);
        for kind in [Kind::Ingest, Kind::Verifier] {
            if let Some((silent_since, _)) = self.nodes.get_mut(&(node, kind)) {
                *silent_since = self
                    .clock
                    .start_silence(pause + view.get_silence_allowance());
            }
        }
    }

    pub(super) fn list_ingest_roles(
        &self,
        view: &View,
        task: TaskId,
    ) -> impl Iterator<Item = NodeHealth> {
        self.nodes
            .iter()
            .filter_map(move |(&(node, _), (silent_since, heartbeat))| {
                let load = heartbeat.ingest.as_ref()?;
                let silence = self.clock.get_age(*silent_since);
                Some(NodeHealth {
                    node,
                    incarnation: heartbeat.incarnation,
                    silence,
                    excused_time: silence.saturating_sub(self.clock.get_silence(*silent_since)),
                    is_overloaded: heartbeat.is_overloaded,
                    has_late_threads: load.has_late_threads,
                    capabilities: view.find_ingest(node)?.capabilities,
                    is_backlogged: load.is_backlogged || view.is_overloaded,
                    is_upload_target: view.placement.contains(node),
                    uploads: load.uploads.clone(),
                    closed_uploads: load.closed_uploads.clone(),
                    completed_upload_count: load.completed_upload_count,
                    bank_polls: load.bank_polls.clone(),
                    downloading_banks: (load.downloading_banks.get(&task).cloned())
                        .unwrap_or_default(),
                })
            })
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::{PublicKey, Registration, SiteId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn new_leader_counts_only_the_silence_of_the_previous_site_at_once() {
        let [leader, near, far] = [
            (Role::Coordinator, 1),
            (Role::Verifier, 1),
            (Role::Verifier, 2),
        ]
        .map(|(role, id)| Principal::new(role, id));
        let register = |node: Principal| {
            let (key, site) = (PublicKey([0; 32]), SiteId(node.id));
            (node, Registration { key, site })
        };
        for (is_overloaded, expected_ms) in [(false, [900, 400]), (true, [900, 0])] {
            let view = View {
                leader: Some(leader),
                registry: std::sync::Arc::new(
                    [leader, near, far].map(register).into_iter().collect(),
                ),
                verifiers: vec![(near, 0), (far, 0)],
                is_overloaded,
                ..View::default()
            };
            let mut received = ReceivedView::default();
            received.view = view;
            let mut pool = Pool::from_view(&received);
            tokio::time::sleep(Duration::from_millis(400)).await;
            pool.advance_clock([CoordinatorId(2)].into_iter(), true);
            let get_silent_ms = |node| pool.get_silent_ms(pool.nodes[&(node, Kind::Verifier)].0);
            assert_eq!([near, far].map(get_silent_ms), expected_ms);
        }
    }

    #[test]
    fn only_an_ingest_role_reports_an_upload_backlog() {
        for (role, expected) in [
            (Role::Verifier, false),
            (Role::Ingest, true),
            (Role::Coordinator, true),
        ] {
            let mut pool = Pool::from_view(&ReceivedView::default());
            let load = IngestLoad {
                is_backlogged: true,
                ..IngestLoad::default()
            };
            let heartbeat = Heartbeat {
                ingest: Some(load),
                ..Heartbeat::default()
            };
            pool.record_heartbeat(Principal { role, id: 1 }, heartbeat);
            let mut loads = pool.nodes.values().filter_map(|it| it.1.ingest.as_ref());
            let is_backlogged = loads.any(|load| load.is_backlogged);
            assert_eq!(is_backlogged, expected, "{role:?}");
        }
    }
}
