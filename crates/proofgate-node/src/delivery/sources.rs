//! Which nodes serve which bank, and which coordinator supplies which ingest node.

use std::net::SocketAddr;

use proofgate_core::{Principal, Role};
use proofgate_transport::Endpoint;
use rand::seq::SliceRandom;

use crate::view::View;

/// Lists the nodes that are up, for the bank at `rank` in the roster, best first.
///
/// The first ones divide the roster evenly. The second is a random node of another site, so that the
/// banks of a lost site spread over all the others. The leader comes last: if streams overflowed the queue
/// of its link, its followers would miss Raft's heartbeats and elect another. So does a coordinator on the
/// host of an ingest node, whose link would otherwise carry two shares.
pub(crate) fn list_live_sources(view: &View, rank: usize) -> Vec<Endpoint> {
    // A coordinator's link shows no delay until it carries a model, but its site's ingest nodes have been tested.
    let slow_sites = view.list_slow_sites();
    let is_at_slow_site =
        |node| (view.registry.get_site(node)).is_some_and(|site| slow_sites.contains(&site));
    let shares_link = |coordinator: &Endpoint| {
        let mut others = view.list_registered_ingest().filter(|it| {
            it.principal.role == Role::Ingest && view.placement.contains(it.principal)
        });
        find_remote_host(coordinator)
            .is_some_and(|host| others.any(|it| find_remote_host(it) == Some(host)))
    };
    let is_healthy = |endpoint: &Endpoint| match endpoint.principal.role {
        Role::Coordinator if Some(endpoint.principal) == view.leader => false,
        Role::Coordinator if is_at_slow_site(endpoint.principal) || shares_link(endpoint) => false,
        Role::Coordinator => view
            .get_capabilities(endpoint.principal)
            .storing
            .is_healthy(),
        _ => view.placement.contains(endpoint.principal),
    };
    let live = view.list_registered_ingest();
    let live = live.filter(|endpoint| view.find_live_ingest(endpoint.principal).is_some());
    let (mut sources, spares): (Vec<_>, Vec<_>) = live.cloned().partition(is_healthy);
    if !sources.is_empty() {
        sources.sort_by_key(|source| source.principal);
        let index = select_index(rank, sources.len());
        sources.swap(0, index);
        let get_site = |source: &Endpoint| view.registry.get_site(source.principal);
        let first_site = get_site(&sources[0]);
        sources[1..].shuffle(&mut rand::rng());
        sources[1..].sort_by_key(|source| get_site(source) == first_site);
    }
    sources.extend(spares);
    sources
}

/// Divides the ranks evenly among `source_count` sources, and also the ranks that any source had under another
/// count: only those banks move when it fails. With the remainder alone, the banks of sources 0 and 4 of 8 would
/// all move to sources 0, 2 and 4 of 6.
fn select_index(rank: usize, source_count: usize) -> usize {
    (rank + rank / source_count) % source_count
}

/// Returns the host of `endpoint`, unless that is the loopback interface.
fn find_remote_host(endpoint: &Endpoint) -> Option<&str> {
    let is_loopback = (endpoint.address.parse()).is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    let (host, _) = endpoint.address.rsplit_once(':')?;
    (!is_loopback).then_some(host)
}

/// Lists [`list_live_sources`], and then the nodes that seem to be down.
pub(crate) fn list_sources(view: &View, rank: usize) -> Vec<Endpoint> {
    let mut sources = list_live_sources(view, rank);
    for endpoint in view.list_registered_ingest().chain(&view.coordinators) {
        if !sources.contains(endpoint) {
            sources.push(endpoint.clone());
        }
    }
    sources
}

/// Lists the coordinators from which `relay` fetches blobs: those that are up, its own site's first.
pub(crate) fn list_suppliers(view: &View, relay: Principal) -> Vec<Endpoint> {
    let mut suppliers = view.coordinators.clone();
    let is_up = |supplier: &Endpoint| view.find_live_ingest(supplier.principal).is_some();
    view.sort_live_first(&mut suppliers);
    let live_count = suppliers.partition_point(is_up);
    let live = &mut suppliers[..live_count];
    live.rotate_left(relay.id as usize % live_count.max(1));
    live.sort_by_key(|supplier| {
        view.registry.get_site(supplier.principal) != view.registry.get_site(relay)
    });
    suppliers
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proofgate_core::{PublicKey, Registration, SiteId};

    use super::*;
    use crate::view::IngestView;

    /// Returns the nodes of `sites`, of four in all. Each has two hosts with an ingest node, and a coordinator on the first.
    fn create_view(sites: &[u32]) -> View {
        let (mut view, key) = (View::default(), PublicKey([0; 32]));
        let nodes = [(Role::Coordinator, 0), (Role::Ingest, 0), (Role::Ingest, 4)];
        for (site, (role, offset)) in sites.iter().flat_map(|&site| nodes.map(|it| (site, it))) {
            let (principal, site) = (Principal::new(role, site + offset), SiteId(site));
            let address = format!("host-{}:{}", principal.id, 7_000 + view.ingest.len());
            Arc::make_mut(&mut view.registry).extend([(principal, Registration { key, site })]);
            (view.placement.ring).extend((role == Role::Ingest).then_some((principal, site)));
            view.ingest.push(IngestView {
                blocked_tasks: Vec::new(),
                disk_reserve: None,
                endpoint: Endpoint { principal, address },
                incarnation: 0,
                upload_count: 0,
                is_busy: false,
                write_rate: 0,
                idle_millicores: 0,
                silent_ms: 0,
                capabilities: Default::default(),
                raft_id: None,
            });
        }
        view
    }

    #[test]
    fn hosts_serve_equal_shares_before_and_after_the_loss_of_a_site() {
        let initial_view = create_view(&[1, 2, 3, 4]);
        for sites in [&[1, 2, 3, 4][..], &[2, 3, 4], &[1, 3, 4], &[1, 3]] {
            let view = create_view(sites);
            let mut counts = [0; 9];
            for rank in 0..3_000 {
                let initial = list_live_sources(&initial_view, rank).remove(0);
                let live = list_live_sources(&view, rank);
                let source = live.iter().find(|it| it.principal == initial.principal);
                counts[source.unwrap_or(&live[0]).principal.id as usize] += 1;
            }
            let limit = 3_030 / (2 * sites.len());
            assert!(counts.iter().all(|&it| it <= limit), "{counts:?}");
        }
    }
}
