//! What the recorded faults prove about the service's availability.
//!
//! A fault's times are approximate, so there are two estimates. Safety checks use the intervals in which a coordinator
//! was *certainly* down. A stall is excused while the service was *possibly* unavailable, recovery time included. An
//! excluded bank is excused only while banks could reach no working coordinator, which the service cannot see.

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
    slowdowns: Vec<Downtime>,
    /// The intervals in which the service was possibly unavailable, sorted by their starts.
    outages: Vec<(f64, f64)>,
    /// The intervals in which packets of banks were dropped, and they reached no working coordinator.
    bank_isolations: Vec<(f64, f64)>,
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
        held.retain(|it| it.action.can_disable_node() || it.action.is_blocking_banks());
        let mut bank_isolations = find_outages(run.coordinator_count as usize, &held);
        bank_isolations.retain(|&(start_s, _)| {
            select_active(&held, start_s)
                .any(|it| is_coordinator(&it.node) && it.action.is_blocking_banks())
        });

        let mut possible = recorded;
        let slowdowns: Vec<_> = (possible.extract_if(.., |it| !it.action.can_disable_node()))
            .filter(|it| it.action != FaultAction::BankPartition)
            .collect();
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
        let recovery_s = run.tolerances.recovery_s;
        outages.extend(
            (bank_isolations.iter()).map(|&(start_s, end_s)| (start_s, end_s + recovery_s)),
        );
        if run.has_unlisted_outages {
            outages.push((f64::NEG_INFINITY, f64::INFINITY));
        }
        outages.sort_by(|left, right| left.0.total_cmp(&right.0));
        Self {
            majority,
            outage_size,
            uncertainty_s,
            certain,
            possible,
            outages,
            slowdowns,
            bank_isolations,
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

    /// Returns the length of the longest part of the interval in which the service was certainly available.
    pub fn measure_longest_uptime(&self, mut start_s: f64, end_s: f64) -> f64 {
        let mut longest_s = 0.0_f64;
        for &(outage_start_s, outage_end_s) in &self.outages {
            longest_s = longest_s.max(outage_start_s.min(end_s) - start_s);
            start_s = start_s.max(outage_end_s);
        }
        longest_s.max(end_s - start_s)
    }

    /// Whether banks reached no working coordinator at some time in the interval, because their packets were dropped.
    pub fn has_bank_isolation(&self, start_s: f64, end_s: f64) -> bool {
        has_overlap(&self.bank_isolations, start_s, end_s)
    }

    /// Whether a coordinator was possibly unavailable or slow at some time in the interval.
    pub fn has_coordinator_fault(&self, start_s: f64, end_s: f64) -> bool {
        let overlapping = (self.possible.iter().chain(&self.slowdowns))
            .filter(|downtime| downtime.start_s <= end_s && start_s <= downtime.end_s);
        count_nodes(overlapping, is_coordinator) > 0
    }

    /// Whether as many nodes as a body has copies lost their disks in the interval, or were still down at its end.
    pub fn can_lose_data(&self, start_s: f64, end_s: f64) -> bool {
        let losses = self.possible.iter().filter(|downtime| {
            let earliest_s = if downtime.is_disk_lost() {
                start_s
            } else {
                end_s
            };
            downtime.start_s <= end_s && earliest_s <= downtime.end_s
        });
        count_nodes(losses, can_hold_bodies) >= self.outage_size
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
