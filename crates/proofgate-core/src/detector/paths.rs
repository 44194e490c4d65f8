//! Finds the slow ends of late paths. A path is late only compared with the others, so an overload has no slow end.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{Principal, SiteId};

/// A path is late if its delay is this many times the usual one.
const LATE_FACTOR: u32 = 4;

/// The delay that one node has measured to another.
#[derive(Clone, Copy)]
pub(super) struct Path {
    /// The measuring node and its peer.
    pub ends: [(Principal, SiteId); 2],
    pub delay: Duration,
}

/// Returns the lower median, or zero.
pub fn find_median(delays: impl Iterator<Item = Duration>) -> Duration {
    let mut delays = Vec::from_iter(delays);
    delays.sort_unstable();
    (delays.get(delays.len().saturating_sub(1) / 2).copied()).unwrap_or_default()
}

/// Returns the median of the measuring nodes' medians, which one node cannot raise.
pub(super) fn find_usual_delay(paths: &[Path]) -> Duration {
    let mut delays = BTreeMap::<_, Vec<_>>::new();
    (paths.iter()).for_each(|path| delays.entry(path.ends[0]).or_default().push(path.delay));
    let medians = delays.into_values().map(|it| find_median(it.into_iter()));
    find_median(medians)
}

/// Blames each path that is late by `min_delay` on one end, starting with the node that is late for the most sites,
/// if those are `min_site_count`. Ties go to the node with more late paths, with fewer timely ones, and to the peer.
pub(super) fn find_slow_ends(
    paths: &[Path],
    min_delay: Duration,
    min_site_count: usize,
) -> BTreeSet<Principal> {
    let threshold = min_delay.max(find_usual_delay(paths) * LATE_FACTOR);
    let (mut late, timely): (Vec<&Path>, _) = paths.iter().partition(|it| it.delay > threshold);
    let list_other_sites = |paths: &[&Path], node| -> Vec<_> {
        let get_site = |path: &&Path| match path.ends {
            [own, other] | [other, own] if own == node => Some(other.1),
            _ => None,
        };
        paths.iter().filter_map(get_site).collect()
    };
    let mut slow_nodes = BTreeSet::new();
    loop {
        let rank = |node| {
            let sites = list_other_sites(&late, node);
            let timely_count = list_other_sites(&timely, node).len();
            let is_peer = late.iter().any(|path| path.ends[1] == node);
            let site_count = BTreeSet::from_iter(&sites).len();
            (
                site_count,
                sites.len(),
                Reverse(timely_count),
                is_peer,
                node,
            )
        };
        let ends = BTreeSet::from_iter(late.iter().flat_map(|path| path.ends));
        let worst = ends.into_iter().map(rank).max();
        let Some((.., node)) = worst.filter(|rank| rank.0 >= min_site_count) else {
            return slow_nodes;
        };
        slow_nodes.insert(node.0);
        late.retain(|path| !path.ends.contains(&node));
    }
}
