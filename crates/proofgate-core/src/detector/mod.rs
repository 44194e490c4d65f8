//! The failure detector: a pure function from what the leader observes to the health of each node, and to the placement.
//!
//! It has three kinds of evidence. A node that is silent is down. A fault that a node or the leader sees directly has a
//! fixed effect. And a node is degraded if it is the slow end of paths that are much later than the others.

mod alarms;
mod clock;
mod handover;
mod health;
mod paths;
mod placement;

use std::{collections::BTreeMap, time::Duration};

use self::paths::{Path, find_slow_ends, find_usual_delay};
pub use self::{
    alarms::DegradedNodes,
    clock::{ObserverClock, SilenceStart},
    handover::{Handover, HandoverCause, is_slow_minority},
    health::{Capabilities, Cause, Health},
    paths::find_median,
    placement::Placement,
};
use crate::{
    CoordinatorId, MIN_VERDICT_SITES, NodeRegistry, Principal, Role,
    timeouts::{NODE_DOWN_TIMEOUT, NODE_LOST_TIMEOUT, SLOW_COORDINATOR_DELAY, SLOW_COPY_DELAY},
};

/// While several sites seem slow, a node must be this many times as late to be degraded.
const WIDESPREAD_FACTOR: u32 = 5;

/// What the leader knows of one process.
#[derive(Clone, Debug)]
pub struct Observation<'a> {
    /// The node.
    pub node: Principal,
    /// The time on the [`ObserverClock`] since its latest heartbeat, which holds the measurements below.
    pub silence: Duration,
    /// What it has reported of itself, and what the leader has seen of it.
    pub faults: Vec<Cause>,
    /// Whether it is a coordinator whose CPU has recently kept banks waiting.
    pub has_late_threads: bool,
    /// The milliseconds by which each coordinator has answered it later than usual.
    pub poll_delays: &'a [(CoordinatorId, u32)],
    /// The milliseconds by which each partner would be late with a body.
    pub copy_delays: &'a [(Principal, u32)],
}

/// The result of the detector.
#[derive(Clone, Debug, Default)]
pub struct Assessment {
    /// The health of each observed node.
    pub nodes: BTreeMap<Principal, Capabilities>,
    /// The nodes that take new bodies.
    pub placement: Placement,
    /// The time that a message usually waits in queues. That much of a silence shows no failure.
    pub queueing_delay: Duration,
    /// The time by which a body is usually later between two nodes than on healthy links.
    pub transfer_delay: Duration,
}

/// Returns whether a leader that took over `leader_uptime` ago has yet to learn if a node is up. `silence` is
/// `None` for a node that it does not list. One that was down at the takeover stays down.
pub fn is_node_unknown(silence: Option<Duration>, leader_uptime: Duration) -> bool {
    let inherited_silence = silence.unwrap_or(leader_uptime).checked_sub(leader_uptime);
    leader_uptime < NODE_LOST_TIMEOUT && inherited_silence.is_some_and(|it| it < NODE_DOWN_TIMEOUT)
}

/// Assesses the nodes of `observations`, for bodies with `copy_count` copies.
pub fn assess_nodes(
    observations: &[Observation],
    registry: &NodeRegistry,
    copy_count: usize,
    leader_uptime: Duration,
) -> Assessment {
    let assessment = assess_observed(observations, registry, copy_count, leader_uptime);
    let ring = || assessment.placement.list_nodes();
    if ring().count() >= copy_count && registry.count_sites(ring()) >= MIN_VERDICT_SITES {
        return assessment;
    }
    // A drained coordinator runs on, so it stores bodies again rather than let every round stall.
    let mut observations = observations.to_vec();
    for it in observations
        .iter_mut()
        .filter(|it| it.node.role == Role::Coordinator)
    {
        it.faults.retain(|&cause| cause != Cause::Drained);
    }
    assess_observed(&observations, registry, copy_count, leader_uptime)
}

fn assess_observed(
    observations: &[Observation],
    registry: &NodeRegistry,
    copy_count: usize,
    leader_uptime: Duration,
) -> Assessment {
    let live = Vec::from_iter((observations.iter()).filter(|it| it.silence < NODE_DOWN_TIMEOUT));
    let polls = list_paths(&live, registry, |it| it.poll_delays);
    // One site alone must not be able to depose a leader.
    let late_nodes = find_slow_ends(&polls, SLOW_COORDINATOR_DELAY, 2);
    let copies = list_paths(&live, registry, |it| it.copy_delays);
    let mut slow_nodes = find_slow_ends(&copies, SLOW_COPY_DELAY, 1);
    // Each ejection loads the other nodes, and makes them test new paths. Under load, that would eject one after the other.
    if registry.count_sites(slow_nodes.iter().copied()) > 1 {
        slow_nodes = find_slow_ends(&copies, SLOW_COPY_DELAY * WIDESPREAD_FACTOR, 1);
    }
    let assess_node = |observation: &Observation| {
        let (node, is_silent) = (observation.node, observation.silence >= NODE_DOWN_TIMEOUT);
        if is_silent && is_node_unknown(Some(observation.silence), leader_uptime) {
            return (node, Capabilities::UNKNOWN);
        }
        let is_coordinator = node.role == Role::Coordinator;
        // While the others are saturated too, one of them is always the latest, and none could take over its work.
        let is_busy = |it: &&&Observation| {
            it.has_late_threads && it.node != node && it.node.role == Role::Coordinator
        };
        let is_late = late_nodes.contains(&node) && live.iter().filter(is_busy).count() < 2;
        let inferred = [
            (Cause::Silent, is_silent),
            (Cause::Drained, registry.get_site(node).is_none()),
            (Cause::NoVote, !is_coordinator),
            (Cause::LateAnswers, is_coordinator && is_late),
            (Cause::SlowTransfers, slow_nodes.contains(&node)),
        ];
        let inferred = inferred.into_iter().filter_map(|it| it.1.then_some(it.0));
        let causes = inferred.chain(observation.faults.iter().copied());
        (node, Capabilities::from_causes(causes))
    };
    let nodes = BTreeMap::from_iter(observations.iter().map(assess_node));
    let candidates = (nodes.iter())
        .filter(|(node, it)| node.role != Role::Verifier && it.storing.is_usable())
        .filter_map(|(&node, it)| Some((node, registry.get_site(node)?, it.storing)));
    Assessment {
        placement: Placement::new(candidates.collect(), copy_count),
        nodes,
        queueing_delay: find_usual_delay(&polls),
        transfer_delay: find_usual_delay(&copies).saturating_sub(SLOW_COPY_DELAY),
    }
}

/// Lists the paths between the `live` nodes of different sites.
fn list_paths<'a, Peer: Copy + Into<Principal> + 'a>(
    live: &[&Observation<'a>],
    registry: &NodeRegistry,
    get_delays: impl Fn(&Observation<'a>) -> &'a [(Peer, u32)],
) -> Vec<Path> {
    let get_site = |it: &&Observation| Some((it.node, registry.get_site(it.node)?));
    let sites = BTreeMap::from_iter(live.iter().filter_map(get_site));
    let to_end = |node| Some((node, *sites.get(&node)?));
    let mut paths = BTreeMap::new();
    for observation in live {
        for &(peer, delay_ms) in get_delays(observation) {
            let ends = to_end(observation.node).zip(to_end(peer.into()));
            let ends = ends.filter(|(own, peer)| own.1 != peer.1);
            paths.extend(ends.map(|ends| (ends, Duration::from_millis(delay_ms.into()))));
        }
    }
    let to_path = |(ends, delay): ((_, _), _)| Path {
        ends: ends.into(),
        delay,
    };
    paths.into_iter().map(to_path).collect()
}

#[cfg(test)]
mod tests;
