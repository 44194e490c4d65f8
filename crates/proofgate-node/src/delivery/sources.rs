//! Which nodes serve which bank, and which coordinator supplies which ingest node.

use proofgate_core::{Principal, Role};
use proofgate_transport::Endpoint;
use rand::seq::SliceRandom;

use crate::view::View;

/// Lists the nodes that are up, for the bank at `rank` in the roster, best first.
///
/// The first ones divide the roster evenly. The second is a random node of another site, so that the
/// banks of a lost site spread over all the others. The leader comes last: if streams overflowed the queue
/// of its link, its followers would miss Raft's heartbeats and elect another.
pub(crate) fn list_live_sources(view: &View, rank: usize) -> Vec<Endpoint> {
    // A coordinator's link shows no delay until it carries a model, but its site's ingest nodes have been tested.
    let slow_sites = view.list_slow_sites();
    let is_at_slow_site =
        |node| (view.registry.get_site(node)).is_some_and(|site| slow_sites.contains(&site));
    let is_healthy = |endpoint: &Endpoint| match endpoint.principal.role {
        Role::Coordinator if Some(endpoint.principal) == view.leader => false,
        Role::Coordinator if is_at_slow_site(endpoint.principal) => false,
        Role::Coordinator => view
            .get_capabilities(endpoint.principal)
            .storing
            .is_healthy(),
        _ => view.placement.contains(endpoint.principal),
    };
    let live = view.list_registered_ingest();
    let live = live.filter(|endpoint| view.find_live_ingest(endpoint.principal).is_some());
    let (mut sources, spares): (Vec<_>, Vec<_>) = live.cloned().partition(is_healthy);
    if let Some(index) = rank.checked_rem(sources.len()) {
        sources.sort_by_key(|source| source.principal);
        sources.swap(0, index);
        let get_site = |source: &Endpoint| view.registry.get_site(source.principal);
        let first_site = get_site(&sources[0]);
        sources[1..].shuffle(&mut rand::rng());
        sources[1..].sort_by_key(|source| get_site(source) == first_site);
    }
    sources.extend(spares);
    sources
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
