//! Applies [`Placement`] to the leader's view.

use std::collections::BTreeSet;

use proofgate_core::{
    BankId, Principal, Role, SiteId,
    decision::VerifierSites,
    placement::{Candidate, Placement},
};
use proofgate_transport::Endpoint;
use rand::seq::SliceRandom;

use crate::view::{IngestView, View, is_up};

/// Enough for a bank to get past a failed site without asking a coordinator again.
const MAX_BANK_TARGETS: usize = 4;

impl View {
    pub(crate) fn to_placement(&self) -> Placement {
        let candidates = self.list_available_ingest().filter_map(|ingest| {
            Some(Candidate {
                node: ingest.endpoint.principal,
                site: self.registry.get_site(ingest.endpoint.principal)?,
                is_slow: ingest.is_slow || ingest.is_unreadable,
                copy_delays: &ingest.copy_delays,
                write_rate: ingest.write_rate,
                capacity: ingest.capacity,
            })
        });
        Placement::new(candidates.collect(), self.get_copy_count())
    }

    /// Lists the ingest roles that are up and not drained, whether or not the placement uses them.
    pub(crate) fn list_available_ingest(&self) -> impl Iterator<Item = &IngestView> + Clone {
        (self.ingest.iter()).filter(|it| is_up(it.silent_ms) && !it.is_drained)
    }

    /// Lists the ingest roles that take new bodies, in random order.
    pub(crate) fn list_upload_targets(&self) -> Vec<&IngestView> {
        let placement = self.to_placement();
        let mut targets: Vec<_> = (placement.list_nodes())
            .filter_map(|node| self.find_ingest(node))
            .collect();
        targets.shuffle(&mut rand::rng());
        targets
    }

    /// Lists the nodes to which `bank` should upload, best first. The list changes only with the nodes.
    pub(crate) fn list_upload_targets_for(&self, bank: BankId) -> Vec<Endpoint> {
        let targets = self.to_placement().list_targets(bank).into_iter();
        (targets.filter_map(|node| self.find_endpoint(node)))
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
        let body_sites: BTreeSet<_> = self
            .to_placement()
            .list_nodes()
            .filter_map(get_site)
            .collect();
        let mut verifier_sites: BTreeSet<_> =
            verifiers.filter_map(|(node, _)| get_site(node)).collect();
        if body_sites.is_subset(&verifier_sites) {
            verifier_sites = &verifier_sites - &self.list_slow_sites();
        }
        VerifierSites::new(&body_sites, &verifier_sites)
    }

    /// Lists the sites that take no bodies, and have a node that is left out for being slow.
    pub(crate) fn list_slow_sites(&self) -> BTreeSet<SiteId> {
        let (placement, get_site) = (self.to_placement(), |node| self.registry.get_site(node));
        let nodes = self.ingest.iter().map(|ingest| ingest.endpoint.principal);
        let sites: BTreeSet<_> = nodes
            .filter(|&node| placement.is_slow(node))
            .filter_map(get_site)
            .collect();
        &sites - &placement.list_nodes().filter_map(get_site).collect()
    }

    pub(crate) fn find_endpoint(&self, node: Principal) -> Option<Endpoint> {
        self.find_ingest(node).map(|ingest| ingest.endpoint.clone())
    }
}
