//! The nodes that the leader hears from, and the view that it sends back.

use std::{collections::BTreeMap, time::Duration};

use proofgate_core::{
    MAX_TASK_COUNT, Principal, Role, TaskId,
    closing::NodeHealth,
    detector::Capabilities,
    timeouts::{HEARTBEAT_INTERVAL, NODE_DOWN_TIMEOUT, QUIET_TICK_INTERVAL, Timeouts},
};
use proofgate_proto::status::Alarm;
use tokio::time::Instant;

use crate::{
    leader_connection::ReceivedView,
    raft::ReplicationTargets,
    rpc::{Heartbeat, IngestLoad},
    view::{View, is_up},
};

/// A node that has been silent for this long is no longer listed.
const FORGET_AFTER: Duration = Duration::from_secs(3_600);
/// Alarms go to every node with every view, so one node must not be able to inflate them.
const MAX_ALARMS_PER_NODE: usize = 16;
const MAX_DELAYS_PER_NODE: usize = 32;
const MAX_ALARM_TEXT_BYTES: usize = 500;

pub(super) struct Pool {
    pub(super) started_at: Instant,
    /// The health of the previous leader, in its last view.
    pub(super) predecessor: Capabilities,
    /// A coordinator appears once for itself and once, as a verifier, for its fallback verifier.
    pub(super) nodes: BTreeMap<(Principal, Kind), (Instant, Heartbeat)>,
    pub(super) replication_targets: ReplicationTargets,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Ingest,
    Verifier,
}

impl Pool {
    /// Starts from the previous leader's view. The nodes that were up count as suspect, but as up,
    /// while they find this leader; those that were down stay down. The previous leader has been
    /// silent since it sent that view. Every node keeps its alarms.
    pub fn from_view(received: &ReceivedView) -> Self {
        let (view, started_at) = (&received.view, Instant::now());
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
                // A view adds the silence to the ages in a heartbeat.
                let rebase = |alarm: &Alarm| Alarm {
                    age_s: (alarm.age_s.saturating_add(view_age.as_secs() as u32))
                        .saturating_sub(silence.as_secs() as u32),
                    ..alarm.clone()
                };
                let alarms = view.alarms.iter().filter(|alarm| alarm.node == key.0);
                heartbeat.alarms = alarms.take(MAX_ALARMS_PER_NODE).map(rebase).collect();
                (key, (started_at - silence, heartbeat))
            });
        Self {
            started_at,
            predecessor: (view.leader)
                .map_or(Capabilities::UNKNOWN, |it| view.get_capabilities(it)),
            nodes: nodes.collect(),
            replication_targets: ReplicationTargets::default(),
        }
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
        self.discount_own_delay();
        self.nodes.insert((node, kind), (Instant::now(), heartbeat));
        self.nodes
            .retain(|_, (silent_since, _)| silent_since.elapsed() < FORGET_AFTER);
    }

    /// Takes the time in which this leader took no heartbeat at all out of the silence of the nodes that were up. It was
    /// starved or had no lease, and its first views would otherwise call all those lost that have yet to reach it again.
    fn discount_own_delay(&mut self) {
        let silences = self.nodes.values().map(|it| it.0.elapsed());
        let delay = silences.fold(self.started_at.elapsed(), Duration::min);
        if delay >= Timeouts::from_round_trip_ms(0).node_suspect {
            for (silent_since, _) in self.nodes.values_mut() {
                *silent_since +=
                    delay * u32::from(silent_since.elapsed() < delay + NODE_DOWN_TIMEOUT);
            }
        }
    }

    /// Starts the silence of `node` when its next heartbeat is due, which is later if `view` is quiet or has long queues.
    pub fn expect_heartbeat(&mut self, node: Principal, view: &View) {
        let pause = (QUIET_TICK_INTERVAL - HEARTBEAT_INTERVAL) * u32::from(view.is_quiet);
        for kind in [Kind::Ingest, Kind::Verifier] {
            if let Some((silent_since, _)) = self.nodes.get_mut(&(node, kind)) {
                *silent_since = Instant::now() + pause + view.get_silence_allowance();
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
                Some(NodeHealth {
                    node,
                    incarnation: heartbeat.incarnation,
                    silence: silent_since.elapsed(),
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

pub(super) fn get_elapsed_ms(instant: Instant) -> u64 {
    instant.elapsed().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn time_in_which_the_leader_takes_no_heartbeat_is_no_silence() {
        let mut pool = Pool::from_view(&ReceivedView::default());
        let [dead, healthy, first] = [1, 2, 3].map(|id| Principal::new(Role::Verifier, id));
        pool.record_heartbeat(dead, Heartbeat::default());
        for _ in 0..20 {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            pool.record_heartbeat(healthy, Heartbeat::default());
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        pool.record_heartbeat(first, Heartbeat::default());
        let silences = [dead, healthy].map(|it| pool.nodes[&(it, Kind::Verifier)].0.elapsed());
        assert_eq!(silences.map(|it| it.as_secs()), [7, 0]);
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
