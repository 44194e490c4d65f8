//! What the recorded faults prove about the service's availability.
//!
//! A fault's times are approximate, so there are three estimates. Safety checks use the intervals in which a coordinator
//! was *certainly* down. A stall is excused while the service was *possibly* unavailable, recovery time included. An
//! excluded bank is excused only while the faults *held* a majority down.

use std::collections::BTreeSet;

use crate::{Event, EventKind, FaultAction, Node, Run};

/// The largest difference between the recorded and the effective time of a fault or a deadline, without clock skew.
const RECORDING_DELAY_S: f64 = 0.25;

#[derive(Clone, Copy)]
struct Downtime {
    node: Node,
    action: FaultAction,
    start_s: f64,
    end_s: f64,
}

impl Downtime {
    fn is_disk_lost(&self) -> bool {
        matches!(self.action, FaultAction::Wipe | FaultAction::Rollback)
    }
}

pub(crate) struct Availability {
    /// The number of coordinators in a majority.
    pub majority: usize,
    /// The fewest failed coordinators that leave no majority. A body has as many copies.
    outage_size: usize,
    /// The uncertainty of a recorded fault time or deadline.
    pub uncertainty_s: f64,
    certain: Vec<Downtime>,
    possible: Vec<Downtime>,
    /// The intervals in which the service was possibly unavailable.
    outages: Vec<(f64, f64)>,
    /// The intervals in which the faults held a majority down, without the time to recover from them.
    majority_losses: Vec<(f64, f64)>,
}

impl Availability {
    /// `events` are sorted by time.
    pub fn new(run: &Run, events: &[&Event]) -> Self {
        let majority = run.coordinator_count as usize / 2 + 1;
        let outage_size = run.coordinator_count as usize + 1 - majority;
        let uncertainty_s = RECORDING_DELAY_S + run.tolerances.clock_skew_s;
        let recorded = collect_downtimes(events);

        let mut certain = recorded.clone();
        certain.retain(|downtime| !downtime.action.is_degradation());
        extend_fatal_disk_losses(&mut certain, outage_size);

        let mut held = recorded.clone();
        for downtime in &mut held {
            downtime.start_s -= uncertainty_s;
            // Without its disk, a coordinator is down until it has rejoined, which no client sees.
            if downtime.is_disk_lost() {
                downtime.end_s += run.tolerances.recovery_s;
            }
        }
        let mut majority_losses = find_outages(outage_size, &held);

        let mut possible = recorded;
        for downtime in &mut possible {
            downtime.start_s -= uncertainty_s;
            downtime.end_s += run.tolerances.recovery_s;
        }
        // A coordinator without its disk rejoins only after the outage that prevents it has ended.
        for (start_s, end_s) in find_outages(outage_size, &possible) {
            for downtime in possible
                .iter_mut()
                .filter(|downtime| downtime.is_disk_lost())
            {
                if downtime.start_s <= end_s && start_s <= downtime.end_s {
                    downtime.end_s = downtime.end_s.max(end_s + run.tolerances.recovery_s);
                }
            }
        }
        extend_fatal_disk_losses(&mut possible, outage_size);
        let mut outages = find_outages(outage_size, &possible);
        if run.has_unlisted_outages {
            outages.push((f64::NEG_INFINITY, f64::INFINITY));
            majority_losses.push((f64::NEG_INFINITY, f64::INFINITY));
        }
        Self {
            majority,
            outage_size,
            uncertainty_s,
            certain,
            possible,
            outages,
            majority_losses,
        }
    }

    /// Whether a majority was certainly down throughout the interval.
    pub fn is_majority_down(&self, start_s: f64, end_s: f64) -> bool {
        let covering = self.certain.iter().filter(|downtime| {
            downtime.start_s + self.uncertainty_s < start_s
                && end_s + self.uncertainty_s < downtime.end_s
        });
        count_nodes(covering, is_coordinator) >= self.outage_size
    }

    /// Whether the service was possibly unavailable at some time in the interval.
    pub fn has_outage(&self, start_s: f64, end_s: f64) -> bool {
        has_overlap(&self.outages, start_s, end_s)
    }

    /// Whether the faults held a majority down at some time in the interval.
    pub fn has_majority_loss(&self, start_s: f64, end_s: f64) -> bool {
        has_overlap(&self.majority_losses, start_s, end_s)
    }

    /// Whether a coordinator was possibly unavailable at some time in the interval.
    pub fn has_coordinator_fault(&self, start_s: f64, end_s: f64) -> bool {
        count_nodes(self.list_overlapping(start_s, end_s), is_coordinator) > 0
    }

    fn list_overlapping(&self, start_s: f64, end_s: f64) -> impl Iterator<Item = &Downtime> {
        // A node that only banks cannot reach keeps its data and its keys available to the others.
        (self.possible.iter())
            .filter(|downtime| downtime.action != FaultAction::BankPartition)
            .filter(move |downtime| downtime.start_s <= end_s && start_s <= downtime.end_s)
    }

    /// Whether enough nodes failed in the interval to make every copy of a body unreachable.
    pub fn can_lose_data(&self, start_s: f64, end_s: f64) -> bool {
        let overlapping = self.list_overlapping(start_s, end_s);
        self.has_outage(start_s, end_s)
            || count_nodes(overlapping, can_hold_bodies) >= self.outage_size
    }
}

fn has_overlap(intervals: &[(f64, f64)], start_s: f64, end_s: f64) -> bool {
    intervals
        .iter()
        .any(|interval| interval.0 <= end_s && start_s <= interval.1)
}

fn is_coordinator(node: &Node) -> bool {
    matches!(node, Node::Coordinator(_))
}

fn can_hold_bodies(node: &Node) -> bool {
    !matches!(node, Node::Verifier(_))
}

fn count_nodes<'a>(
    downtimes: impl Iterator<Item = &'a Downtime>,
    has_role: fn(&Node) -> bool,
) -> usize {
    downtimes
        .map(|downtime| downtime.node)
        .filter(has_role)
        .collect::<BTreeSet<_>>()
        .len()
}

fn select_active(downtimes: &[Downtime], time_s: f64) -> impl Iterator<Item = &Downtime> {
    downtimes
        .iter()
        .filter(move |downtime| (downtime.start_s..downtime.end_s).contains(&time_s))
}

fn collect_downtimes(events: &[&Event]) -> Vec<Downtime> {
    let mut downtimes = Vec::new();
    for event in events {
        match &event.kind {
            EventKind::Fault(fault) => downtimes.extend(fault.nodes.iter().map(|&node| {
                (
                    fault.index,
                    Downtime {
                        node,
                        action: fault.action,
                        start_s: event.time_s,
                        end_s: f64::INFINITY,
                    },
                )
            })),
            EventKind::Recovery(recovery) => {
                for (_, downtime) in downtimes
                    .iter_mut()
                    .filter(|(index, _)| *index == recovery.index)
                {
                    downtime.end_s = downtime.end_s.min(event.time_s);
                }
            }
            _ => {}
        }
    }
    downtimes
        .into_iter()
        .map(|(_, downtime)| downtime)
        .collect()
}

/// Coordinators that have lost their disks never rejoin if the others are no majority.
fn extend_fatal_disk_losses(downtimes: &mut Vec<Downtime>, outage_size: usize) {
    let mut losses = downtimes.clone();
    losses.retain(|downtime| downtime.is_disk_lost() && is_coordinator(&downtime.node));
    for loss in &losses {
        if count_nodes(select_active(&losses, loss.start_s), is_coordinator) >= outage_size {
            let active = select_active(&losses, loss.start_s);
            downtimes.extend(active.map(|downtime| Downtime {
                end_s: f64::INFINITY,
                ..*downtime
            }));
        }
    }
}

/// Finds the intervals in which no majority of coordinators is up.
fn find_outages(outage_size: usize, downtimes: &[Downtime]) -> Vec<(f64, f64)> {
    let mut times: Vec<f64> = downtimes
        .iter()
        .flat_map(|downtime| [downtime.start_s, downtime.end_s])
        .collect();
    times.sort_by(f64::total_cmp);
    let is_outage = |pair: &&[f64]| {
        count_nodes(select_active(downtimes, pair[0]), is_coordinator) >= outage_size
    };
    times
        .windows(2)
        .filter(is_outage)
        .map(|pair| (pair[0], pair[1]))
        .collect()
}
