//! Where bodies go. The leader's view carries the placement to every node.
//!
//! The nodes that take bodies form a ring in which neighbors are at different sites. A bank uploads to the
//! node that its id selects, so it can connect in advance. That node prefers its successors for the copies,
//! which spreads them evenly and keeps a few connections warm.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::Health;
use crate::{BankId, MIN_VERDICT_SITES, Principal, Role, SiteId};

/// An ingest role that can store bodies, with its site and its health for that.
type Candidate = (Principal, SiteId, Health);

/// The nodes that take new bodies.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    /// Those nodes, with their sites.
    pub ring: Vec<(Principal, SiteId)>,
    /// The degraded nodes that the ring does without. They hand their unfinished uploads and copies to other nodes.
    pub ejected: BTreeSet<Principal>,
}

impl Placement {
    /// Places bodies of `copy_count` copies on `candidates`. Degraded nodes are ejected if the others can store
    /// those at two sites, as they would if the degraded ones were down. Coordinators are left out if the others have as
    /// many sites, and a node to spare.
    pub(super) fn new(mut candidates: Vec<Candidate>, copy_count: usize) -> Self {
        let count_sites =
            |nodes: &[Candidate]| BTreeSet::from_iter(nodes.iter().map(|it| it.1)).len();
        let degraded = candidates.iter().filter(|it| !it.2.is_healthy());
        let mut ejected = BTreeSet::from_iter(degraded.map(|it| it.0));
        let mut retain_if_enough =
            |min_count, site_count: usize, is_preferred: fn(&Candidate) -> bool| {
                let site_count = site_count.min(count_sites(&candidates));
                let preferred: Vec<_> = candidates.iter().copied().filter(is_preferred).collect();
                if preferred.len() >= min_count && count_sites(&preferred) >= site_count {
                    candidates = preferred;
                }
            };
        retain_if_enough(copy_count, copy_count.min(MIN_VERDICT_SITES), |it| {
            it.2.is_healthy()
        });
        retain_if_enough(copy_count + 1, copy_count, |it| it.0.role == Role::Ingest);
        let mut ring = Vec::from_iter(candidates.iter().map(|it| (it.0, it.1)));
        let mut node_counts = BTreeMap::new();
        ejected.retain(|node| ring.iter().all(|member| member.0 != *node));
        ring.sort_by_cached_key(|&(_, site)| {
            let rank = node_counts.entry(site).or_insert(0);
            *rank += 1;
            (*rank, site)
        });
        Self { ring, ejected }
    }

    /// Lists the nodes that take new bodies.
    pub fn list_nodes(&self) -> impl Iterator<Item = Principal> {
        self.ring.iter().map(|&(node, _)| node)
    }

    /// Returns whether `node` takes new bodies.
    pub fn contains(&self, node: Principal) -> bool {
        self.list_nodes().any(|member| member == node)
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

    /// Returns the site with which that of `node` shares its bodies, if the sites form pairs of about equal size.
    /// A fold moves a sum to every coordinator for each pair of sites that has bodies: two instead of six, at four sites.
    pub fn find_paired_site(&self, node: Principal) -> Option<SiteId> {
        let own_site = self.ring.iter().find(|it| it.0 == node)?.1;
        let sites = self
            .ring
            .iter()
            .map(|it| it.1)
            .sorted()
            .dedup_with_count()
            .collect_vec();
        let (least, most) = sites.iter().map(|it| it.0).minmax().into_option()?;
        let index = sites.iter().position(|it| it.1 == own_site)?;
        (sites.len() % 2 == 0 && 4 * least >= 3 * most).then(|| sites[index ^ 1].1)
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
