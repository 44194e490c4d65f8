//! Which coordinators are up but slow to reach, and when such a leader hands over.
//!
//! Every node polls every coordinator. The time by which an answer is later than usual is that
//! coordinator's queueing delay, or the node's own. The median over sites tells the two apart.
//! A coordinator's own polls share their connections with its Raft messages, so they show a backlog of those too.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    CoordinatorId, NodeRegistry, Principal,
    timeouts::{HANDOVER_DELAY, MIN_LEADERSHIP_DURATION, SLOW_COORDINATOR_DELAY},
};

/// A coordinator is slow if its delay is this many times the shortest. When all are late, the service is saturated.
const SLOW_FACTOR: u32 = 4;

/// The queueing delay of each coordinator, in milliseconds: of its answers, or of its own calls if that is longer.
#[derive(Clone, Debug, Default)]
pub struct CoordinatorDelays(BTreeMap<CoordinatorId, u32>);

impl CoordinatorDelays {
    /// Combines `reports`, each a node with the delays that it has measured. A site has one vote, its longest delay.
    pub fn combine<'a>(
        registry: &NodeRegistry,
        reports: impl IntoIterator<Item = (Principal, &'a [(CoordinatorId, u32)])>,
    ) -> Self {
        let reports = Vec::from_iter(reports);
        let mut votes = BTreeMap::<_, BTreeMap<_, u32>>::new();
        for &(node, delays) in &reports {
            for &(coordinator, delay_ms) in delays {
                let sites = registry
                    .get_site(node)
                    .zip(registry.get_site(coordinator.into()));
                if let Some((site, _)) = sites.filter(|(site, other)| site != other) {
                    let vote = votes
                        .entry(coordinator)
                        .or_default()
                        .entry(site)
                        .or_default();
                    *vote = delay_ms.max(*vote);
                }
            }
        }
        let answer_delays: BTreeMap<_, _> = (votes.into_iter())
            .filter_map(|(coordinator, votes)| {
                Some((coordinator, find_median(votes.into_values())?))
            })
            .collect();
        let mut combined = answer_delays.clone();
        for (node, delays) in reports {
            let own_id = CoordinatorId(node.id);
            let others = delays.iter().filter(|(callee, _)| *callee != own_id);
            let excesses = others.filter_map(|(callee, delay_ms)| {
                Some(delay_ms.saturating_sub(*answer_delays.get(callee)?))
            });
            if let Some(delay_ms) = combined.get_mut(&own_id).filter(|_| node == own_id.into()) {
                *delay_ms = find_median(excesses).unwrap_or(0).max(*delay_ms);
            }
        }
        Self(combined)
    }

    /// Returns whether `coordinator` answers much later than the best one.
    pub fn is_slow(&self, coordinator: CoordinatorId) -> bool {
        let best_ms = self.0.values().copied().min().unwrap_or(0);
        let threshold_ms =
            (best_ms.saturating_mul(SLOW_FACTOR)).max(SLOW_COORDINATOR_DELAY.as_millis() as u32);
        (self.0.get(&coordinator)).is_some_and(|&delay_ms| delay_ms > threshold_ms)
    }
}

/// Returns the lower median of two values or more, so that one site alone cannot depose a leader.
fn find_median(delays_ms: impl Iterator<Item = u32>) -> Option<u32> {
    let mut delays_ms = Vec::from_iter(delays_ms);
    delays_ms.sort_unstable();
    (delays_ms.len() > 1).then(|| delays_ms[(delays_ms.len() - 1) / 2])
}

/// Decides when a leader that stays slow resigns. Times count from its election.
#[derive(Default)]
pub struct Handover {
    slow_since: Option<Duration>,
}

impl Handover {
    /// Returns whether the leader should hand over at `now`.
    pub fn step(&mut self, is_slow: bool, now: Duration) -> bool {
        self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
        let is_due =
            |since: &mut Duration| now >= (*since + HANDOVER_DELAY).max(MIN_LEADERSHIP_DURATION);
        self.slow_since.take_if(is_due).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PublicKey, Registration, SiteId};

    /// Each row holds what the coordinator of one site has measured.
    fn list_slow_ids(rows: [[u32; 4]; 4]) -> Vec<u32> {
        let register = |id| {
            let (key, site) = (PublicKey([0; 32]), SiteId(id));
            (CoordinatorId(id).into(), Registration { key, site })
        };
        let rows = rows.map(|row| Vec::from_iter((0..).map(CoordinatorId).zip(row)));
        let reports = (0..)
            .map(|id| CoordinatorId(id).into())
            .zip(rows.iter().map(Vec::as_slice));
        let delays = CoordinatorDelays::combine(&(0..4).map(register).collect(), reports);
        (0..4)
            .filter(|&id| delays.is_slow(CoordinatorId(id)))
            .collect()
    }

    #[test]
    fn only_the_coordinator_behind_the_full_link_is_slow() {
        let late_first = [900, 0, 0, 0];
        assert_eq!(
            list_slow_ids([[900; 4], late_first, late_first, late_first]),
            [0]
        );
        assert!(list_slow_ids([[0; 4], late_first, [0; 4], [0; 4]]).is_empty());
        assert!(list_slow_ids([[900, 400, 400, 400]; 4]).is_empty());
    }

    #[test]
    fn coordinator_whose_own_calls_queue_is_slow() {
        assert_eq!(
            list_slow_ids([[0, 900, 900, 900], [0; 4], [0; 4], [0; 4]]),
            [0]
        );
        assert_eq!(list_slow_ids([[0, 0, 900, 900]; 4]), [2, 3]);
    }

    #[test]
    fn leader_hands_over_only_if_it_stays_slow() {
        let (mut handover, start) = (Handover::default(), MIN_LEADERSHIP_DURATION);
        assert!(!handover.step(true, start));
        assert!(!handover.step(false, start + HANDOVER_DELAY / 2));
        assert!(!handover.step(true, start + HANDOVER_DELAY));
        assert!(handover.step(true, start + HANDOVER_DELAY * 2));
    }
}
