//! What follows from the placement in the leader's view.

use std::collections::BTreeSet;

use proofgate_core::{BankId, Principal, Role, SiteId, TaskId, decision::VerifierSites};
use proofgate_transport::Endpoint;

use crate::view::{IngestView, View, is_up};

/// Enough for a bank to get past a failed site without asking a coordinator again.
const MAX_BANK_TARGETS: usize = 4;

impl View {
    /// Lists the ingest roles that can store bodies, whether or not the placement uses them.
    pub(crate) fn list_available_ingest(&self) -> impl Iterator<Item = &IngestView> + Clone {
        (self.ingest.iter()).filter(|it| it.capabilities.storing.is_usable())
    }

    fn is_blocked(&self, node: Principal, task: TaskId) -> bool {
        (self.find_ingest(node)).is_some_and(|it| it.blocked_tasks.contains(&task))
    }

    /// Returns whether the placement has enough nodes and sites for a body of `task`.
    pub(crate) fn can_store_bodies(&self, task: TaskId) -> bool {
        let nodes = self.placement.list_nodes();
        self.can_store_body_on(&Vec::from_iter(
            nodes.filter(|&it| !self.is_blocked(it, task)),
        ))
    }

    /// Lists the nodes to which `bank` should upload for `task`, best first. The list changes only with the nodes.
    pub(crate) fn list_upload_targets_for(&self, task: TaskId, bank: BankId) -> Vec<Endpoint> {
        let targets = self.placement.list_targets(bank).into_iter();
        (targets.filter(|&node| !self.is_blocked(node, task)))
            .filter_map(|node| self.find_endpoint(node))
            .take(MAX_BANK_TARGETS)
            .collect()
    }

    /// Pairs the sites that take bodies with those whose verifiers are up and not among `drained`.
    pub(crate) fn to_verifier_sites(&self, drained: &BTreeSet<Principal>) -> VerifierSites {
        let coordinators = (self.ingest.iter())
            .map(|ingest| (ingest.endpoint.principal, ingest.silent_ms))
            .filter(|(node, _)| self.needs_stand_ins && node.role == Role::Coordinator);
        let verifiers = (self.verifiers.iter().copied().chain(coordinators))
            .filter(|(node, silent_ms)| is_up(*silent_ms) && !drained.contains(node));
        let get_site = |node| self.registry.get_site(node);
        let body_sites: BTreeSet<_> = self.placement.list_nodes().filter_map(get_site).collect();
        let mut verifier_sites: BTreeSet<_> =
            verifiers.filter_map(|(node, _)| get_site(node)).collect();
        if body_sites.is_subset(&verifier_sites) {
            verifier_sites = &verifier_sites - &self.list_slow_sites();
        }
        VerifierSites::new(&body_sites, &verifier_sites)
    }

    /// Lists the sites that take no bodies, and have an ejected node.
    pub(crate) fn list_slow_sites(&self) -> BTreeSet<SiteId> {
        let ejected = self.placement.ejected.iter();
        let sites: BTreeSet<_> = ejected
            .filter_map(|&it| self.registry.get_site(it))
            .collect();
        &sites - &self.placement.ring.iter().map(|it| it.1).collect()
    }

    pub(crate) fn find_endpoint(&self, node: Principal) -> Option<Endpoint> {
        self.find_ingest(node).map(|ingest| ingest.endpoint.clone())
    }
}
