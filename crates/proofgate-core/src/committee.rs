//! The coordinators, their subsets, and the signed chain of changes to them.

use std::ops::RangeInclusive;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    Charter, CoordinatorId, Digest, Endorsed, OperatorKey, PublicKey, SignatureError, Statement,
};

/// The public description of one coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The coordinator's id.
    pub id: CoordinatorId,
    /// The `host:port` at which banks and nodes reach it.
    pub address: String,
    /// The Ed25519 key of its certificate and its signatures.
    pub signing_key: PublicKey,
    /// The X25519 key to which subset keys are encrypted.
    pub wrapping_key: PublicKey,
}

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
    /// The founding operators.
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
}

/// A consortium or committee that cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsortiumError {
    /// The format version is unknown.
    #[error("format_version is {0}; this release reads versions 1 and 2")]
    UnsupportedVersion(u32),
    /// The number of coordinators is not supported.
    #[error("a committee has 3 to 7 coordinators; found {0}")]
    InvalidSize(usize),
    /// Two coordinators share a value that must be unique.
    #[error("two coordinators have the same {0}")]
    Duplicate(&'static str),
    /// A committee change is not signed by the committee before it.
    #[error("invalid committee_changes: {0}")]
    InvalidChange(SignatureError),
    /// The floor is out of range.
    #[error("participant_floor is {0}; expected 1 to {max}", max = crate::MAX_BANK_COUNT)]
    InvalidFloor(u32),
    /// The floor of a weight class is out of range.
    #[error("class_floor is {0}; expected 1 to {max}", max = crate::MAX_BANK_COUNT)]
    InvalidClassFloor(u32),
    /// There is no operator, or two share an id or a key.
    #[error("expected one or more operators, each with its own id and key")]
    InvalidOperators,
    /// The keys of the file do not fit its format version.
    #[error(
        "version 2 has either participant_floor and operators, or upgrade; version 1 has none of them"
    )]
    InvalidCharter,
    /// The upgrade is not signed by a committee.
    #[error("invalid upgrade: {0}")]
    InvalidUpgrade(SignatureError),
}

impl Consortium {
    /// The current value of `format_version`.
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
            operators,
            upgrade: None,
            coordinators,
            committee_changes: Vec::new(),
        }
    }

    /// Checks the format version, the coordinators, the committee changes and the charter.
    pub fn validate(&self) -> Result<(), ConsortiumError> {
        let has_founding_keys = self.participant_floor.is_some() || !self.operators.is_empty();
        match (self.format_version, has_founding_keys, &self.upgrade) {
            (1, false, None) | (2, false, Some(_)) => {}
            (2, true, None) if self.participant_floor.is_some() => {}
            (1 | 2, ..) => return Err(ConsortiumError::InvalidCharter),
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
        self.get_charter().iter().try_for_each(Charter::validate)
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
        let mut chain = CommitteeChain::new(self);
        for change in &self.committee_changes {
            chain
                .extend(change.clone())
                .map_err(ConsortiumError::InvalidChange)?;
        }
        Ok(chain)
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

/// The coordinators that run the rounds from `first_round` until the next committee's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committee {
    /// The cluster.
    pub cluster_id: Digest,
    /// 0 for the founding committee, and one more for each change.
    pub version: u32,
    /// The first round that this committee signs.
    pub first_round: u64,
    /// The coordinators.
    pub members: Vec<Member>,
}

impl Statement for Committee {
    const DOMAIN: &'static str = "proofgate/committee/v1";
}

impl Committee {
    /// The supported numbers of members.
    pub const SIZES: RangeInclusive<usize> = 3..=7;

    /// Returns the quorum of a committee of `member_count` members.
    pub const fn compute_majority(member_count: usize) -> usize {
        member_count / 2 + 1
    }

    /// Returns `member_count - majority + 1`: the fewest members that intersect every majority.
    /// That many failures stop the committee, and one fewer do not.
    pub const fn compute_subset_size(member_count: usize) -> usize {
        member_count + 1 - Self::compute_majority(member_count)
    }

    /// Checks the size, and that ids, addresses and keys are unique.
    pub fn validate(&self) -> Result<(), ConsortiumError> {
        if !Self::SIZES.contains(&self.members.len()) {
            return Err(ConsortiumError::InvalidSize(self.members.len()));
        }
        let members = || self.members.iter();
        let uniqueness = [
            ("id", members().map(|member| member.id).all_unique()),
            (
                "address",
                members().map(|member| &member.address).all_unique(),
            ),
            (
                "signing_key",
                members().map(|member| member.signing_key).all_unique(),
            ),
            (
                "wrapping_key",
                members().map(|member| member.wrapping_key).all_unique(),
            ),
        ];
        match uniqueness.into_iter().find(|(_, is_unique)| !is_unique) {
            Some((field, _)) => Err(ConsortiumError::Duplicate(field)),
            None => Ok(()),
        }
    }

    /// Returns the size of a majority, which is the quorum of Raft and of every signed statement.
    pub fn get_majority(&self) -> usize {
        Self::compute_majority(self.members.len())
    }

    /// Returns the number of members that hold each subset key, which is also the number of copies
    /// of a body. Every majority includes a holder of each key, and no smaller set does.
    pub fn get_subset_size(&self) -> usize {
        Self::compute_subset_size(self.members.len())
    }

    /// Returns the member with `id`.
    pub fn find_member(&self, id: CoordinatorId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    /// Returns the number of subsets.
    pub fn count_subsets(&self) -> usize {
        (0..self.get_subset_size()).fold(1, |count, chosen| {
            count * (self.members.len() - chosen) / (chosen + 1)
        })
    }

    /// Lists every set of [`Self::get_subset_size`] members. A subset's index in this list is its id.
    pub fn list_subsets(&self) -> Vec<Vec<&Member>> {
        self.members
            .iter()
            .combinations(self.get_subset_size())
            .collect()
    }
}

/// The founding committee and its verified successors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitteeChain {
    pub(crate) founding: Committee,
    pub(crate) changes: Vec<Endorsed<Committee>>,
}

impl CommitteeChain {
    /// Starts a chain at the founding committee of `consortium`.
    pub fn new(consortium: &Consortium) -> Self {
        Self {
            founding: consortium.to_committee(),
            changes: Vec::new(),
        }
    }

    /// Lists the committees, oldest first.
    pub fn list_committees(&self) -> impl Iterator<Item = &Committee> {
        let successors = self.changes.iter().map(|change| &change.statement);
        [&self.founding].into_iter().chain(successors)
    }

    /// Returns whether `id` is or was a member.
    pub fn has_member(&self, id: CoordinatorId) -> bool {
        self.list_committees()
            .any(|committee| committee.find_member(id).is_some())
    }

    /// Returns the latest committee.
    pub fn get_latest(&self) -> &Committee {
        self.changes
            .last()
            .map_or(&self.founding, |change| &change.statement)
    }

    /// Returns the committee that signs `round`.
    pub fn get_for_round(&self, round: u64) -> &Committee {
        let mut successors = self.changes.iter().map(|change| &change.statement);
        successors
            .rfind(|committee| committee.first_round <= round)
            .unwrap_or(&self.founding)
    }

    /// Returns the changes that follow committee `version`.
    pub fn get_changes_after(&self, version: u32) -> &[Endorsed<Committee>] {
        self.changes.get(version as usize..).unwrap_or_default()
    }

    /// Appends `change` if a majority of the latest committee signed it. A known version is ignored.
    pub fn extend(&mut self, change: Endorsed<Committee>) -> Result<(), SignatureError> {
        let (latest, next) = (self.get_latest(), &change.statement);
        if next.version <= latest.version {
            return Ok(());
        }
        if next.version != latest.version + 1 || next.first_round < latest.first_round {
            return Err(SignatureError::CommitteeOutOfOrder(next.version));
        }
        self.check_cluster(next.cluster_id)?;
        change.verify(latest)?;
        self.changes.push(change);
        Ok(())
    }

    /// Returns this chain with those of `changes` that extend it.
    pub(crate) fn with_changes(mut self, changes: &[Endorsed<Committee>]) -> Self {
        for change in changes {
            _ = self.extend(change.clone());
        }
        self
    }

    /// Checks that a majority of the committee of `round` signed `endorsed`, for this cluster.
    pub(crate) fn verify<T: Statement>(
        &self,
        endorsed: &Endorsed<T>,
        cluster_id: Digest,
        round: u64,
    ) -> Result<(), SignatureError> {
        self.check_cluster(cluster_id)?;
        endorsed.verify(self.get_for_round(round))
    }

    fn check_cluster(&self, found: Digest) -> Result<(), SignatureError> {
        let expected = self.founding.cluster_id;
        if found == expected {
            Ok(())
        } else {
            Err(SignatureError::WrongCluster { expected, found })
        }
    }
}
