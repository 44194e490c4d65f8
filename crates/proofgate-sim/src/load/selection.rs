//! Which banks one process runs, and how they reach the cluster.

use std::{net::Ipv4Addr, str::FromStr};

use anyhow::{Context, ensure};
use proofgate_core::BankId;

use crate::{network::get_bank_address, workload::schedule::BankRole};

/// One of several equal parts of the banks, written `index/count` with `index` from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardId {
    /// The part.
    pub index: u32,
    /// The number of parts.
    pub count: u32,
}

impl FromStr for ShardId {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let shard = text.split_once('/').and_then(|(index, count)| {
            Some(Self {
                index: index.parse().ok()?,
                count: count.parse().ok()?,
            })
        });
        shard
            .filter(|shard| shard.index < shard.count)
            .with_context(|| {
                format!("expected INDEX/COUNT with INDEX from 0 to COUNT - 1, found {text:?}")
            })
    }
}

/// The banks of one process.
#[derive(Clone, Copy, Debug)]
pub struct BankSelection {
    /// Restricts the banks to those on the workload's link with this number, from 1. The number 0
    /// selects those that no link covers.
    pub link_number: Option<usize>,
    /// The part of those banks.
    pub shard: ShardId,
    /// Whether the cluster listens on the loopback interface. If so, each bank gets its own address,
    /// and its link's delay is simulated.
    pub is_cluster_local: bool,
}

impl BankSelection {
    pub(crate) fn select_roles(&self, roles: &[BankRole]) -> anyhow::Result<Vec<BankRole>> {
        let is_on_link = |role: &BankRole| {
            let link_number = role.link_index.map_or(0, |index| index + 1);
            self.link_number
                .is_none_or(|selected| selected == link_number)
        };
        let candidates: Vec<_> = roles.iter().copied().filter(is_on_link).collect();
        let ShardId { index, count } = self.shard;
        ensure!(
            (index as usize) < candidates.len(),
            "shard {index}/{count} has no bank; {} banks are divided",
            candidates.len()
        );
        Ok(candidates
            .into_iter()
            .skip(index as usize)
            .step_by(count as usize)
            .collect())
    }

    pub(super) fn get_local_address(&self, bank: BankId) -> Option<Ipv4Addr> {
        (self.is_cluster_local && cfg!(target_os = "linux")).then(|| get_bank_address(bank))
    }
}
