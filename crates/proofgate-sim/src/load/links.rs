//! The links of the banks that one process runs.

use std::{collections::BTreeMap, net::SocketAddr};

use proofgate_checker::Behavior;
use proofgate_core::BankId;
use rustix::process::{Resource, getrlimit};

use super::BankSelection;
use crate::{
    child::ChildGroup,
    network::{AccessLink, Proxies},
    workload::{Workload, schedule::BankRole},
};

/// A listener, and six connections with three sockets each, if the bank is in the same process.
const FILES_PER_LINK: u64 = 20;

/// The proxies of the banks whose traffic is shaped or interrupted. Dropping it stops them.
#[derive(Default)]
pub(crate) struct BankLinks {
    addresses: BTreeMap<BankId, SocketAddr>,
    local_links: BTreeMap<BankId, AccessLink>,
    processes: Vec<ChildGroup>,
}

impl BankLinks {
    /// Starts the links of `roles`. If they would exceed this process's limit on open files, those
    /// that are never interrupted run in child processes.
    pub fn start(
        workload: &Workload,
        selection: BankSelection,
        roles: &[BankRole],
    ) -> anyhow::Result<Self> {
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_link_count = (file_limit / FILES_PER_LINK).max(1) as usize;
        let describe_link = |role: &BankRole| {
            let link = role.link_index.map(|index| workload.links[index]);
            (
                link.unwrap_or_default(),
                selection.get_local_address(role.bank),
            )
        };
        let (local_roles, remote_roles): (Vec<&BankRole>, Vec<_>) = (roles.iter())
            .filter(|role| role.link_index.is_some() || is_interrupted(role))
            .partition(|role| is_interrupted(role) || roles.len() <= max_link_count);
        let mut links = Self::default();
        for role in local_roles {
            let (link, local_address) = describe_link(role);
            let link = AccessLink::start(link, local_address)?;
            links.addresses.insert(role.bank, link.get_address());
            links.local_links.insert(role.bank, link);
        }
        for roles in remote_roles.chunks(max_link_count) {
            let proxies = Proxies::Links(roles.iter().copied().map(describe_link).collect());
            let (process, addresses) = proxies.spawn(&std::env::current_exe()?)?;
            links
                .addresses
                .extend(roles.iter().map(|role| role.bank).zip(addresses));
            links.processes.push(process);
        }
        Ok(links)
    }

    /// Returns the address of the proxy of `bank`, if it has one.
    pub fn get_address(&self, bank: BankId) -> Option<SocketAddr> {
        self.addresses.get(&bank).copied()
    }

    /// Returns the link of a bank whose traffic is interrupted.
    pub fn get_link(&self, bank: BankId) -> &AccessLink {
        &self.local_links[&bank]
    }
}

fn is_interrupted(role: &BankRole) -> bool {
    role.outage.is_some() || role.may_abandon || role.behavior == Behavior::InterruptedUpload
}
