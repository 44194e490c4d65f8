//! Chooses the two nodes that add each body, and avoids those that have failed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Adder, FoldError, FoldPlan};
use crate::{
    NodeRegistry, Principal, SiteId,
    closing::ClusterHealth,
    timeouts::{Backoff, NODE_DOWN_TIMEOUT},
};

/// The time for which a node is avoided after a failure. Its bodies meanwhile cost a transfer each.
const AVOIDANCE: Backoff = Backoff::new(NODE_DOWN_TIMEOUT, NODE_DOWN_TIMEOUT.saturating_mul(16));
/// Each further adder costs the transfer of a sum inside its site, so a share grows by this many bodies at a time.
const SHARE_STEP: usize = 4;
/// While a round is open, one fold reads this many bytes from a source, or this many bodies if that is more.
const MAX_READ_BYTES: usize = 20_000_000;
const MIN_READ_COUNT: usize = 2;

/// Returns the number of bodies of `sum_length` bytes that one fold of an open round reads from one source. Every
/// receipt waits for those reads, so the bodies of a lost site are spread over several folds.
pub(super) fn compute_max_read_count(sum_length: usize) -> usize {
    MIN_READ_COUNT.max(MAX_READ_BYTES / sum_length)
}

/// The failures in one round.
#[derive(Default)]
pub(super) struct FailureHistory {
    /// The end of each node's avoidance, and the number of avoidances since its latest success.
    avoidances: BTreeMap<Principal, (Duration, u32)>,
    /// The nodes that have failed a direct read since a fold last used their copies.
    pub unreadable_holders: BTreeSet<Principal>,
    /// The nodes that have failed since the latest success of any fold.
    failed_nodes: BTreeSet<Principal>,
    mismatch_counts: BTreeMap<Option<SiteId>, u32>,
}

impl FailureHistory {
    pub fn record_error(&mut self, error: FoldError, registry: &NodeRegistry, now: Duration) {
        match error {
            FoldError::Holder(node) | FoldError::Unreadable(node) => {
                // An adder can blame its source falsely, so the source must have failed before.
                if error == FoldError::Unreadable(node) && self.avoidances.contains_key(&node) {
                    self.unreadable_holders.insert(node);
                }
                self.failed_nodes.insert(node);
                self.avoid_node(node, now);
            }
            // Either site may be wrong. If the other one is, it disagrees with its next partner too.
            FoldError::Mismatch(first, second) => {
                let counted = [first, second].map(|node| {
                    let site = registry.get_site(node);
                    let count = self.mismatch_counts.entry(site).or_default();
                    *count += 1;
                    (*count, site)
                });
                let (_, suspect) = counted[0].max(counted[1]);
                let nodes = (registry.list_nodes()).filter(|(_, it)| Some(it.site) == suspect);
                nodes.for_each(|(node, _)| self.avoid_node(node, now));
            }
            FoldError::BaseMissing | FoldError::NoMajority => {}
        }
    }

    pub fn avoid_node(&mut self, node: Principal, now: Duration) {
        let (end, count) = self.avoidances.entry(node).or_default();
        *count += u32::from(*end <= now);
        *end = now + AVOIDANCE.compute_delay(*count - 1);
    }

    pub fn record_success(&mut self, plan: &FoldPlan) {
        self.failed_nodes.clear();
        for adder in plan.list_adders() {
            self.avoidances.remove(&adder.node);
            (self.unreadable_holders).remove(&adder.source.unwrap_or(adder.node));
        }
    }

    /// Lists the nodes that a fold should do without, also after their avoidance, so that each failure narrows the next plan.
    pub fn list_suspects(&self) -> impl Iterator<Item = &Principal> {
        self.failed_nodes.union(&self.unreadable_holders)
    }

    /// Returns the end of the latest avoidance of `node`.
    pub fn get_avoidance_end(&self, node: Principal) -> Duration {
        (self.avoidances.get(&node)).map_or(Duration::ZERO, |&(end, _)| end)
    }
}

/// Assigns the bodies of one fold.
pub(super) struct AdderSelection<'a> {
    registry: &'a NodeRegistry,
    /// The nodes that are up and not avoided, each with whether it is an upload target. The first wins a tie.
    usable: Vec<(Principal, bool)>,
    /// One further holder, for the bodies that have no usable one.
    pub last_resort: Option<Principal>,
    /// The number of bodies of each node, apart from those that it reads from a source and for those.
    body_counts: BTreeMap<(Principal, bool), usize>,
    /// The most bodies that are read from one source. A further body that needs it gets no adders.
    pub max_read_count: usize,
    read_counts: BTreeMap<Principal, usize>,
}

impl<'a> AdderSelection<'a> {
    /// `rotation` varies the ties between folds, so that an adder that blames its source is not chosen every time.
    pub fn new(
        (health, registry): (&ClusterHealth, &'a NodeRegistry),
        is_avoided: impl Fn(Principal) -> bool,
        rotation: usize,
    ) -> Self {
        let nodes = health.nodes.iter().map(|it| (it.node, it.is_upload_target));
        let mut usable = Vec::from_iter(
            nodes.filter(|&(node, _)| !health.is_known_down(node) && !is_avoided(node)),
        );
        let first_index = rotation.checked_rem(usable.len()).unwrap_or(0);
        usable.rotate_left(first_index);
        Self {
            registry,
            usable,
            last_resort: None,
            body_counts: BTreeMap::new(),
            max_read_count: usize::MAX,
            read_counts: BTreeMap::new(),
        }
    }

    /// Returns two adders at different sites for a body on `holders`, if there are any.
    pub fn select_adders(
        &mut self,
        holders: impl Iterator<Item = Principal>,
    ) -> Option<(Adder, Adder)> {
        let holders = BTreeSet::from_iter(holders);
        let usable = self.usable.iter().map(|&(node, _)| node);
        let source = (usable.chain(self.last_resort)).find(|node| holders.contains(node))?;
        let select_adder = |excluded_site: Option<SiteId>| {
            let candidates = (self.usable.iter()).map(|&(node, is_target)| {
                let needs_source = !holders.contains(&node);
                let count = *self.body_counts.get(&(node, needs_source)).unwrap_or(&0);
                let rank = (needs_source, !is_target, count / SHARE_STEP, count == 0);
                (rank, node, needs_source.then_some(source))
            });
            // What the last resort sends as a source is checked, so it adds only if no other site can.
            let last_resort = (self.last_resort.filter(|&node| node == source))
                .map(|node| ((true, true, usize::MAX, true), node, None));
            let (_, node, source) = (candidates.chain(last_resort))
                .filter(|it| {
                    (self.registry.get_site(it.1)).is_some_and(|it| Some(it) != excluded_site)
                })
                .min_by_key(|&(rank, ..)| rank)?;
            Some(Adder { node, source })
        };
        let first = select_adder(None)?;
        let second = select_adder(self.registry.get_site(first.node))?;
        if first.source.or(second.source).is_some() {
            let read_count = self.read_counts.entry(source).or_default();
            *read_count += 1;
            if *read_count > self.max_read_count {
                return None;
            }
        }
        for Adder { node, source } in [first, second] {
            *(self.body_counts.entry((node, source.is_some()))).or_default() += 1;
        }
        Some((first, second))
    }
}
