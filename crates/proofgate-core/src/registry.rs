//! The key and the site of every node. Statements of nodes count once per site.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    CoordinatorId, Member, Principal, PublicKey, Role, Signed, SiteId, Statement, Violation,
};

/// What the operator has pinned for one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The Ed25519 key of its certificate and its signatures.
    pub key: PublicKey,
    /// The organization that runs it.
    pub site: SiteId,
}

impl From<&Member> for Registration {
    /// Assigns a coordinator to the site that has its id.
    fn from(member: &Member) -> Self {
        Self {
            key: member.signing_key,
            site: SiteId(member.id.0),
        }
    }
}

/// The nodes, past and present. No entry is removed and no key changes, so a signature that is valid
/// once stays valid. Revocations are in [`Exclusions`](crate::state::Exclusions).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRegistry(pub(crate) BTreeMap<Principal, Registration>);

impl NodeRegistry {
    /// Returns the site of `node`, if it is registered.
    pub fn get_site(&self, node: Principal) -> Option<SiteId> {
        self.0.get(&node).map(|registration| registration.site)
    }

    /// Returns the key of `node`, if it is registered.
    pub fn get_key(&self, node: Principal) -> Option<PublicKey> {
        self.0.get(&node).map(|registration| registration.key)
    }

    /// Lists the nodes in order.
    pub fn list_nodes(&self) -> impl Iterator<Item = (Principal, Registration)> {
        self.0.iter().map(|(&node, &entry)| (node, entry))
    }

    /// Lists `coordinator`, and the ingest nodes and verifiers of its site.
    pub fn list_site(&self, coordinator: CoordinatorId) -> impl Iterator<Item = Principal> {
        let site = self.get_site(coordinator.into());
        let nodes = self.list_nodes().filter_map(move |(node, entry)| {
            (Some(entry.site) == site && node.role != Role::Coordinator).then_some(node)
        });
        nodes.chain([coordinator.into()])
    }

    /// Returns the entry of a coordinator that is about to join. Unless the operator has assigned it a
    /// site, it gets that of its `predecessor`, whose other nodes may be the same organization's.
    pub(crate) fn derive_registration(
        &self,
        member: &Member,
        predecessor: Option<CoordinatorId>,
    ) -> Registration {
        let mut registration = Registration::from(member);
        let mut sources = [member.id].into_iter().chain(predecessor);
        let site = sources.find_map(|id| self.get_site(id.into()));
        registration.site = site.unwrap_or(registration.site);
        registration
    }

    /// Returns the number of distinct sites of `nodes`. An unregistered node has none.
    pub fn count_sites(&self, nodes: impl IntoIterator<Item = Principal>) -> usize {
        let sites = nodes.into_iter().filter_map(|node| self.get_site(node));
        sites.collect::<BTreeSet<_>>().len()
    }

    /// Checks that a registered node signed `signed`, and returns the site of that node.
    pub fn verify<T: Statement>(&self, signed: &Signed<T>) -> Result<SiteId, Violation> {
        let registration = self.0.get(&signed.signer);
        let registration = registration.ok_or(Violation::UnknownSigner(signed.signer))?;
        signed.verify(registration.key).map(|()| registration.site)
    }
}

impl Extend<(Principal, Registration)> for NodeRegistry {
    fn extend<I: IntoIterator<Item = (Principal, Registration)>>(&mut self, nodes: I) {
        self.0.extend(nodes);
    }
}

impl FromIterator<(Principal, Registration)> for NodeRegistry {
    fn from_iter<I: IntoIterator<Item = (Principal, Registration)>>(nodes: I) -> Self {
        Self(nodes.into_iter().collect())
    }
}

impl<'a> FromIterator<&'a Member> for NodeRegistry {
    fn from_iter<I: IntoIterator<Item = &'a Member>>(members: I) -> Self {
        let register = |member: &Member| (member.id.into(), member.into());
        members.into_iter().map(register).collect()
    }
}
