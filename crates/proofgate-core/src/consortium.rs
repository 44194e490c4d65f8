//! The contents of `consortium.toml`: what every node, bank and auditor trusts from the start.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    Charter, Digest, Endorsed, OperatorKey, Principal, SiteId, TaskId,
    committee::{Committee, CommitteeChain, Member},
    consortium_error::ConsortiumError,
};

/// The public root of trust of a cluster, which every bank and node holds as `consortium.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consortium {
    /// The version of this format.
    pub format_version: u32,
    /// A random id that binds every proof and signature to this cluster.
    pub cluster_id: Digest,
    /// Neither coordinators nor banks take part in a round whose `min_participants` is lower.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub participant_floor: Option<u32>,
    /// Coordinators sign no round in which fewer accepted banks can share a weight. The default is 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub class_floor: Option<u32>,
    /// The number of sites whose admins must approve an order, until an order changes it. Without it, one admin suffices.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approval_threshold: Option<u32>,
    /// The site of each founding operator that has one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub admin_sites: BTreeMap<Principal, SiteId>,
    /// The founding operators. Each is an admin.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub operators: Vec<OperatorKey>,
    /// The floor and the operators of a cluster that was founded in version 1, and so without them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade: Option<Endorsed<Charter>>,
    /// The founding coordinators.
    pub coordinators: Vec<Member>,
    /// Signed changes of the committee, oldest first. With them, a process finds the cluster when
    /// no founding coordinator is left.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The task whose statements are verified, unless that is the default one. It is not in the file.
    #[serde(skip)]
    pub task: Option<TaskId>,
}

impl Consortium {
    /// The value of `format_version` in a file with a charter. With an approval threshold, it is 3.
    pub const FORMAT_VERSION: u32 = 2;

    /// Describes a new cluster.
    pub fn new(
        cluster_id: Digest,
        coordinators: Vec<Member>,
        operators: Vec<OperatorKey>,
        participant_floor: u32,
    ) -> Self {
        Self {
            format_version: Self::FORMAT_VERSION,
            cluster_id,
            participant_floor: Some(participant_floor),
            class_floor: None,
            approval_threshold: None,
            admin_sites: BTreeMap::new(),
            operators,
            upgrade: None,
            coordinators,
            committee_changes: Vec::new(),
            task: None,
        }
    }

    /// Sets the approval threshold and the admins' sites of a new cluster.
    pub fn with_approvals(self, threshold: u32, admin_sites: BTreeMap<Principal, SiteId>) -> Self {
        Self {
            format_version: 3,
            approval_threshold: Some(threshold),
            admin_sites,
            ..self
        }
    }

    /// Checks the format version, the coordinators, the committee changes and the charter.
    pub fn validate(&self) -> Result<(), ConsortiumError> {
        let has_founding_keys = self.participant_floor.is_some() || !self.operators.is_empty();
        match (self.format_version, has_founding_keys, &self.upgrade) {
            (1, false, None) | (2, false, Some(_)) => {}
            (2 | 3, true, None) if self.participant_floor.is_some() => {}
            (1..=3, ..) => return Err(ConsortiumError::InvalidCharter),
            (version, ..) => return Err(ConsortiumError::UnsupportedVersion(version)),
        }
        if !(1..=crate::MAX_BANK_COUNT).contains(&self.get_class_floor()) {
            return Err(ConsortiumError::InvalidClassFloor(self.get_class_floor()));
        }
        self.to_committee().validate()?;
        let committees = self.to_chain()?;
        if let Some(upgrade) = &self.upgrade {
            let verified = committees.verify_charter(upgrade);
            verified.map_err(ConsortiumError::InvalidUpgrade)?;
        }
        self.get_charter().iter().try_for_each(Charter::validate)?;
        self.validate_approvals()
    }

    fn validate_approvals(&self) -> Result<(), ConsortiumError> {
        let threshold = match (self.format_version, self.approval_threshold) {
            (3, Some(threshold)) => threshold,
            (1 | 2, None) if self.admin_sites.is_empty() => return Ok(()),
            _ => return Err(ConsortiumError::InvalidCharter),
        };
        for (&admin, &site) in &self.admin_sites {
            if self.operators.iter().all(|it| it.get_principal() != admin) {
                return Err(ConsortiumError::UnknownAdmin(admin));
            }
            if self.coordinators.iter().all(|it| it.id.0 != site.0) {
                return Err(ConsortiumError::UnknownSite(admin, site));
            }
        }
        check_approval_threshold(
            threshold,
            BTreeSet::from_iter(self.admin_sites.values()).len(),
        )
    }

    /// Returns `class_floor`, or its default.
    pub fn get_class_floor(&self) -> u32 {
        self.class_floor.unwrap_or(crate::DEFAULT_CLASS_FLOOR)
    }

    /// Returns the charter with which the cluster was founded; `None` if that was in version 1.
    pub fn get_founding_charter(&self) -> Option<Charter> {
        Some(Charter {
            cluster_id: self.cluster_id,
            first_round: 0,
            participant_floor: self.participant_floor?,
            operators: self.operators.clone(),
        })
    }

    /// Returns the founding charter or that of the upgrade; `None` in a file of version 1.
    pub fn get_charter(&self) -> Option<Charter> {
        let upgrade = self.upgrade.as_ref();
        (upgrade.map(|upgrade| upgrade.statement.clone())).or_else(|| self.get_founding_charter())
    }

    /// Returns the founding committee and its verified `committee_changes`.
    pub fn to_chain(&self) -> Result<CommitteeChain, ConsortiumError> {
        let mut chain = CommitteeChain::new(&self.to_task(self.get_default_task()));
        for change in &self.committee_changes {
            chain
                .extend(change.clone())
                .map_err(ConsortiumError::InvalidChange)?;
        }
        Ok(chain.to_task(self.get_task_id()))
    }

    /// Returns the founding committee.
    pub fn to_committee(&self) -> Committee {
        let members = self
            .coordinators
            .iter()
            .cloned()
            .sorted_by_key(|member| member.id)
            .collect();
        Committee {
            cluster_id: self.cluster_id,
            version: 0,
            first_round: 0,
            members,
        }
    }
}

/// Checks that `threshold` can be met without any one of the `site_count` sites that have an admin.
pub(crate) fn check_approval_threshold(
    threshold: u32,
    site_count: usize,
) -> Result<(), ConsortiumError> {
    match threshold {
        0 => Err(ConsortiumError::ZeroApprovalThreshold),
        2.. if site_count <= threshold as usize => Err(ConsortiumError::TooFewAdminSites {
            threshold,
            site_count,
        }),
        _ => Ok(()),
    }
}

impl CommitteeChain {
    /// Starts a chain at the founding committee of `consortium`.
    pub fn new(consortium: &Consortium) -> Self {
        let chain = Self {
            founding: consortium.to_committee(),
            changes: Vec::new(),
            task_founding: None,
        };
        chain.to_task(consortium.get_task_id())
    }
}
