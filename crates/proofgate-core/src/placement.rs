//! Where bodies go. Every node derives the same placement from the leader's view.
//!
//! The nodes that take bodies form a ring in which neighbors are at different sites. A bank uploads to the
//! node that its id selects, so it can connect in advance. That node prefers its successors for the copies,
//! which spreads them evenly and keeps a few connections warm.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use crate::{BankId, Principal, Role, SiteId, timeouts::SLOW_COPY_DELAY};

/// A node is slow if copies reach it this many times later than the median, and at least by [`SLOW_COPY_DELAY`].
pub const SLOW_FACTOR: u32 = 4;
/// A node that stores this many bytes per second, and half of the median, is busy. Its copies may be late, but
/// the other nodes would be later if they had to do its work.
const MIN_BUSY_RATE: u32 = 30_000_000;

/// An ingest role that is up and not drained.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    /// The node.
    pub node: Principal,
    /// Its site.
    pub site: SiteId,
    /// Whether it is known to be slow, whatever the copies show.
    pub is_slow: bool,
    /// For each node that it has recently copied to, by how many milliseconds that node was behind it.
    pub copy_delays: &'a [(Principal, u32)],
    /// The bytes of bodies that it currently stores per second.
    pub write_rate: u32,
    /// That rate when it was last saturated, if that is recent.
    pub capacity: Option<u32>,
}

/// The nodes that take new bodies.
#[derive(Clone, Debug)]
pub struct Placement {
    ring: Vec<(Principal, SiteId)>,
    slow_nodes: BTreeSet<Principal>,
    busy_nodes: BTreeSet<Principal>,
}

impl Placement {
    /// Places bodies of `copy_count` copies on `candidates`. Slow nodes are left out if the others can store
    /// those at different sites, and coordinators if the others also have a node to spare.
    pub fn new(mut candidates: Vec<Candidate>, copy_count: usize) -> Self {
        let busy_nodes = find_busy_nodes(&candidates);
        let mut slow_nodes = &find_slow_nodes(&candidates) - &busy_nodes;
        slow_nodes.extend((candidates.iter().filter(|it| it.is_slow)).map(|it| it.node));
        let site_count = count_sites(&candidates).min(copy_count);
        let mut retain_if_enough = |min_count, is_preferred: &dyn Fn(&Candidate) -> bool| {
            let preferred: Vec<_> = candidates.iter().copied().filter(is_preferred).collect();
            if preferred.len() >= min_count && count_sites(&preferred) >= site_count {
                candidates = preferred;
            }
        };
        retain_if_enough(copy_count, &|candidate| {
            !slow_nodes.contains(&candidate.node)
        });
        retain_if_enough(copy_count + 1, &|candidate| {
            candidate.node.role == Role::Ingest
        });
        let mut ring: Vec<_> = (candidates.iter().map(|it| (it.node, it.site))).collect();
        ring.sort_unstable();
        let mut node_counts = BTreeMap::new();
        ring.sort_by_cached_key(|&(_, site)| {
            let rank = node_counts.entry(site).or_insert(0);
            *rank += 1;
            (*rank, site)
        });
        slow_nodes.retain(|slow_node| ring.iter().all(|(node, _)| node != slow_node));
        Self {
            ring,
            slow_nodes,
            busy_nodes,
        }
    }

    /// Lists the nodes that take new bodies.
    pub fn list_nodes(&self) -> impl Iterator<Item = Principal> {
        self.ring.iter().map(|&(node, _)| node)
    }

    /// Returns whether `node` is left out for being slow. It hands its unfinished uploads to other nodes.
    pub fn is_slow(&self, node: Principal) -> bool {
        self.slow_nodes.contains(&node)
    }

    /// Returns whether `node` stores so much that its late copies are not moved to other nodes.
    pub fn is_busy(&self, node: Principal) -> bool {
        self.busy_nodes.contains(&node)
    }

    /// Lists the nodes in the order in which `bank` tries them, with different sites first. The banks of one
    /// node have different second choices, so its failure overloads no other.
    pub fn list_targets(&self, bank: BankId) -> Vec<Principal> {
        // Multiples of the golden ratio spread any arithmetic sequence of ids evenly.
        let mut fraction = u64::from(bank.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (mut remaining, mut targets) = (self.ring.clone(), Vec::<(Principal, SiteId)>::new());
        while !remaining.is_empty() {
            let is_new_site = |site| targets.iter().all(|target| target.1 != site);
            let has_new_site = remaining.iter().any(|&(_, site)| is_new_site(site));
            let choices: Vec<_> = (0..remaining.len())
                .filter(|&index| !has_new_site || is_new_site(remaining[index].1))
                .collect();
            let product = u128::from(fraction) * choices.len() as u128;
            fraction = product as u64;
            targets.push(remaining.remove(choices[(product >> 64) as usize]));
        }
        targets.into_iter().map(|(node, _)| node).collect()
    }

    /// Lists the other nodes in the order in which `node` prefers them for its copies.
    pub fn list_successors(&self, node: Principal) -> Vec<Principal> {
        let mut successors: Vec<_> = self.list_nodes().collect();
        let own_index = successors.iter().position(|&successor| successor == node);
        successors.rotate_left(own_index.unwrap_or(0));
        successors.retain(|&successor| successor != node);
        successors
    }
}

fn count_sites(candidates: &[Candidate]) -> usize {
    let sites = candidates.iter().map(|candidate| candidate.site);
    sites.collect::<BTreeSet<_>>().len()
}

/// Blames each late copy on one of its ends, starting with the node that has the most. Of two such nodes, that is the
/// one with fewer timely copies, or else the receiver. When most copies are late, the service is saturated and no node is slow.
fn find_slow_nodes(candidates: &[Candidate]) -> BTreeSet<Principal> {
    let mut delays_ms = Vec::new();
    for candidate in candidates {
        // One node must not be able to move the median.
        let mut own_ms: Vec<_> = candidate.copy_delays.iter().map(|delay| delay.1).collect();
        delays_ms.push(find_median(&mut own_ms));
    }
    let threshold_ms = (find_median(&mut delays_ms).saturating_mul(SLOW_FACTOR))
        .max(SLOW_COPY_DELAY.as_millis() as u32);
    let (mut late_copies, mut timely_copies) = (BTreeSet::new(), BTreeSet::new());
    for sender in candidates {
        for &(receiver, delay_ms) in sender.copy_delays {
            let copies = match delay_ms > threshold_ms {
                true => &mut late_copies,
                false => &mut timely_copies,
            };
            copies.insert([sender.node, receiver]);
        }
    }
    let count_copies = |copies: &BTreeSet<[Principal; 2]>, node: &Principal| {
        copies.iter().filter(|ends| ends.contains(node)).count()
    };
    let mut slow_nodes = find_thin_ends(candidates);
    late_copies.retain(|ends| !ends.iter().any(|node| slow_nodes.contains(node)));
    while let Some(&node) = late_copies.iter().flatten().max_by_key(|&node| {
        (
            count_copies(&late_copies, node),
            Reverse(count_copies(&timely_copies, node)),
            late_copies.iter().any(|[_, receiver]| receiver == node),
        )
    }) {
        slow_nodes.insert(node);
        late_copies.retain(|ends| !ends.contains(&node));
    }
    slow_nodes
}

/// Finds the ends of delayed copies whose capacity is a fraction of what the other end stores. That needs no median.
fn find_thin_ends(candidates: &[Candidate]) -> BTreeSet<Principal> {
    let mut thin_nodes = BTreeSet::new();
    for sender in candidates {
        let is_delayed = |receiver: &&Candidate| {
            let mut delays = sender.copy_delays.iter();
            delays.any(|it| it.0 == receiver.node && u128::from(it.1) > SLOW_COPY_DELAY.as_millis())
        };
        for receiver in candidates.iter().filter(is_delayed) {
            for (end, other) in [(sender, receiver), (receiver, sender)] {
                if (end.capacity).is_some_and(|it| it < other.write_rate / SLOW_FACTOR) {
                    thin_nodes.insert(end.node);
                }
            }
        }
    }
    thin_nodes
}

fn find_busy_nodes(candidates: &[Candidate]) -> BTreeSet<Principal> {
    let mut rates = Vec::from_iter(candidates.iter().map(|it| it.write_rate));
    rates.retain(|&rate| rate >= MIN_BUSY_RATE);
    let threshold = MIN_BUSY_RATE.max(find_median(&mut rates) / 2);
    // A node that has not been saturated can take more, so this is known only while most nodes of the role have been.
    let find_usual_capacity = |role| {
        let peers = candidates.iter().filter(|it| it.node.role == role);
        let mut capacities = Vec::from_iter(peers.map(|it| it.capacity.unwrap_or(u32::MAX)));
        capacities.sort_unstable();
        Some(capacities[capacities.len() / 2]).filter(|&it| it < u32::MAX)
    };
    let has_usual_capacity = |candidate: &Candidate| {
        let usual = find_usual_capacity(candidate.node.role);
        usual.is_some_and(|usual| candidate.capacity.is_none_or(|it| it >= usual / 2))
    };
    let busy =
        (candidates.iter()).filter(|it| it.write_rate >= threshold || has_usual_capacity(it));
    busy.map(|candidate| candidate.node).collect()
}

/// Returns the lower median, or 0.
pub fn find_median(values: &mut [u32]) -> u32 {
    values.sort_unstable();
    (values.get(values.len().saturating_sub(1) / 2).copied()).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_ingest(id: u32) -> Principal {
        Principal::new(Role::Ingest, id)
    }

    /// Four coordinators and `ingest_count` ingest nodes, dealt to `site_count` sites.
    fn list_candidates(ingest_count: u32, site_count: u32) -> Vec<Candidate<'static>> {
        let coordinators = (0..4).map(|id| (Principal::new(Role::Coordinator, id), id));
        let ingest_nodes = (0..ingest_count).map(|id| (get_ingest(id), id % site_count));
        let create_candidate = |(node, site)| Candidate {
            node,
            site: SiteId(site),
            is_slow: false,
            copy_delays: &[],
            write_rate: 0,
            capacity: None,
        };
        (coordinators.chain(ingest_nodes).map(create_candidate)).collect()
    }

    fn count_occurrences(nodes: impl Iterator<Item = Principal>) -> Vec<usize> {
        let mut counts = BTreeMap::new();
        nodes.for_each(|node| *counts.entry(node).or_insert(0) += 1);
        counts.into_values().collect()
    }

    #[test]
    fn banks_and_copies_are_spread_evenly_over_different_sites() {
        let placement = Placement::new(list_candidates(12, 4), 2);
        for id_step in [1, 12, 100] {
            let lists: Vec<_> = (0..3_000)
                .map(|index| placement.list_targets(BankId(index * id_step)))
                .collect();
            assert!(lists.iter().all(|list| list[0].id % 4 != list[1].id % 4));
            let first_counts = count_occurrences(lists.iter().map(|list| list[0]));
            assert!(first_counts.iter().all(|count| (240..=260).contains(count)));
            let of_one_node = lists.iter().filter(|list| list[0] == get_ingest(0));
            assert_eq!(count_occurrences(of_one_node.map(|list| list[1])).len(), 9);
        }
        let find_partner = |id| {
            let partner = placement.list_successors(get_ingest(id))[0];
            assert_ne!(partner.id % 4, id % 4);
            partner
        };
        assert_eq!(count_occurrences((0..12).map(find_partner)), [1; 12]);
    }

    #[test]
    fn coordinators_take_bodies_when_ingest_nodes_lack_a_spare_or_a_second_site() {
        for (ingest_count, site_count, expected_count) in [(3, 3, 3), (2, 2, 6), (6, 1, 10)] {
            let placement = Placement::new(list_candidates(ingest_count, site_count), 2);
            assert_eq!(placement.list_nodes().count(), expected_count);
        }
    }

    #[test]
    fn late_node_is_left_out_only_if_it_stores_little() {
        let late = [(get_ingest(1), 3_000)];
        for (own_mb_s, other_mb_s, expected) in [
            (100, 110, false),
            (40, 60, false),
            (40, 110, true),
            (5, 5, true),
        ] {
            let mut candidates = list_candidates(8, 4);
            for candidate in &mut candidates[4..] {
                candidate.write_rate = other_mb_s * 1_000_000;
            }
            candidates[5].write_rate = own_mb_s * 1_000_000;
            (candidates[4].copy_delays, candidates[6].copy_delays) = (&late, &late);
            let placement = Placement::new(candidates, 2);
            assert_eq!(placement.is_slow(get_ingest(1)), expected);
            assert_eq!(placement.is_busy(get_ingest(1)), !expected);
        }
    }

    #[test]
    fn only_the_slow_end_of_a_late_copy_is_left_out() {
        let list_slow_ids = |delays: &[(u32, &[u32])]| {
            let to_delays = |ids: &[u32]| ids.iter().map(|&id| (get_ingest(id), 3_000)).collect();
            let delays: Vec<(u32, Vec<_>)> =
                (delays.iter().map(|it| (it.0, to_delays(it.1)))).collect();
            let mut candidates = list_candidates(8, 4).split_off(4);
            for (sender, delays) in &delays {
                candidates[*sender as usize].copy_delays = delays;
            }
            let placement = Placement::new(candidates, 2);
            let slow_ids: Vec<_> = (0..8)
                .filter(|&id| placement.is_slow(get_ingest(id)))
                .collect();
            assert_eq!(placement.list_nodes().count(), 8 - slow_ids.len());
            slow_ids
        };
        assert_eq!(list_slow_ids(&[(0, &[1])]), [1]);
        assert_eq!(list_slow_ids(&[(0, &[1]), (1, &[2])]), [1]);
        assert_eq!(list_slow_ids(&[(0, &[1, 2])]), [0]);
        assert_eq!(
            list_slow_ids(&[(0, &[1, 5]), (2, &[1, 5]), (1, &[3])]),
            [1, 5]
        );
        // Node 4 is late for two slow senders, and node 1 finds two slow receivers.
        let neighbors: [(_, &[_]); 4] = [(0, &[2]), (1, &[2, 3]), (2, &[3, 4]), (3, &[4, 5])];
        assert_eq!(list_slow_ids(&neighbors), [2, 3]);
        let saturated: [(_, &[_]); 5] = [(0, &[1]), (1, &[2]), (3, &[4]), (4, &[5]), (6, &[7])];
        assert!(list_slow_ids(&saturated).is_empty());
    }
}
