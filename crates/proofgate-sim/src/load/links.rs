//! The links of the banks that one process runs.

use std::{collections::BTreeMap, net::SocketAddr};

use anyhow::ensure;
use proofgate_checker::Behavior;
use proofgate_core::BankId;
use rustix::process::{Resource, getrlimit};

use super::BankSelection;
use crate::{
    child::ChildGroup,
    network::{AccessLink, Proxies},
    workload::{Topology, Workload, schedule::BankRole},
};

/// The ingest nodes to which a bank connects for its uploads, their referrals and its downloads.
const MAX_INGEST_CONNECTION_COUNT: u32 = 6;
/// The files of the runtime, of the history and of the state that a bank is writing.
const RESERVED_FILE_COUNT: usize = 64;

/// The open files that banks and their proxies need.
struct FileBudget {
    /// What the limit of a process leaves for sockets.
    socket_limit: usize,
    /// The connections of one bank. Each is one socket of the bank, and two of its proxy.
    connection_count: usize,
}

impl FileBudget {
    fn new(topology: &Topology, file_limit: usize) -> Self {
        let ingest_count = topology.ingest_nodes.min(MAX_INGEST_CONNECTION_COUNT);
        Self {
            socket_limit: file_limit.saturating_sub(RESERVED_FILE_COUNT),
            connection_count: (topology.coordinators + ingest_count) as usize,
        }
    }

    fn count_sockets(&self, bank_count: usize, proxy_count: usize) -> usize {
        (bank_count + 2 * proxy_count) * self.connection_count + proxy_count
    }

    /// Checks that one process can run `bank_count` banks and `proxy_count` proxies.
    fn check_fit(&self, bank_count: usize, proxy_count: usize) -> anyhow::Result<()> {
        let socket_count = self.count_sockets(bank_count, proxy_count);
        let max_bank_count = bank_count.saturating_mul(self.socket_limit) / socket_count.max(1);
        ensure!(
            socket_count <= self.socket_limit,
            "{bank_count} banks need {socket_count} sockets, but the limit on open files allows {}; raise it with \
             `ulimit -n`, or divide these banks among {} processes with --shard or banks.processes",
            self.socket_limit,
            bank_count.div_ceil(max_bank_count.max(1))
        );
        Ok(())
    }
}

/// The proxies of the banks whose traffic is shaped or interrupted. Dropping it stops them.
#[derive(Default)]
pub(crate) struct BankLinks {
    addresses: BTreeMap<BankId, SocketAddr>,
    local_links: BTreeMap<BankId, AccessLink>,
    processes: Vec<ChildGroup>,
}

impl BankLinks {
    /// Starts the links of `roles`. If they would exceed this process's limit on open files, those
    /// that are never interrupted run in child processes. It fails if the rest still exceeds the limit.
    pub fn start(
        workload: &Workload,
        selection: BankSelection,
        roles: &[BankRole],
    ) -> anyhow::Result<Self> {
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let budget = FileBudget::new(&workload.cluster, file_limit as usize);
        let has_link = |role: &&BankRole| role.link_index.is_some() || is_interrupted(role);
        let link_count = roles.iter().filter(has_link).count();
        let are_all_local = budget.check_fit(roles.len(), link_count).is_ok();
        let describe_link = |role: &BankRole| {
            let link = role.link_index.map(|index| workload.links[index]);
            (
                link.unwrap_or_default(),
                selection.get_local_address(role.bank),
            )
        };
        let (local_roles, remote_roles): (Vec<&BankRole>, Vec<_>) = (roles.iter())
            .filter(has_link)
            .partition(|role| are_all_local || is_interrupted(role));
        budget.check_fit(roles.len(), local_roles.len())?;
        let mut links = Self::default();
        for role in local_roles {
            let (link, local_address) = describe_link(role);
            let link = AccessLink::start(link, local_address)?;
            links.addresses.insert(role.bank, link.get_address());
            links.local_links.insert(role.bank, link);
        }
        let max_link_count = (budget.socket_limit / budget.count_sockets(0, 1)).max(1);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn banks_fit_without_their_proxies_or_name_the_process_count() {
        let topology = Topology {
            coordinators: 4,
            ingest_nodes: 28,
            ..Topology::default()
        };
        let budget = FileBudget::new(&topology, 20_000);
        assert!(budget.check_fit(750, 750).is_err());
        budget.check_fit(750, 8).unwrap();
        let message = budget.check_fit(12_000, 120).unwrap_err().to_string();
        assert!(message.contains("among 7 processes"), "{message}");
        budget.check_fit(12_000_usize.div_ceil(7), 18).unwrap();
    }
}
