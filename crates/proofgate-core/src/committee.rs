//! The coordinators, their subsets, and the signed chain of changes to them.

use std::{collections::BTreeMap, ops::RangeInclusive};

use ed25519_dalek::Signature;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    CoordinatorId, Digest, Endorsed, PublicKey, SignatureError, Statement, TaskId,
    consortium_error::ConsortiumError, encoding, signed::verify_signature_once,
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

    /// Returns what a member signs for the receipts or the certificate with `digest`. After a change, that covers
    /// the size of a majority, so a verifier that knows only a smaller committee cannot count the signature.
    pub fn bind_digest(&self, digest: Digest) -> Digest {
        match self.version {
            0 => digest,
            _ => self.compute_bound_digest(digest),
        }
    }

    /// Checks a signature of member `signer` on the statement with `digest`.
    pub(crate) fn verify_signature<T: Statement>(
        &self,
        signer: CoordinatorId,
        digest: Digest,
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        let member = (self.find_member(signer)).ok_or(SignatureError::UnknownSigner(signer))?;
        let verify = |digest| verify_signature_once::<T>(digest, member.signing_key, signature);
        // Release 0.4 bound no signature. A founding committee also counts those of a successor with its majority.
        let bound = || verify(self.compute_bound_digest(digest));
        match self.version {
            0 => verify(digest).or_else(|_| bound()),
            _ => bound().or_else(|_| verify(digest)),
        }
    }

    fn compute_bound_digest(&self, digest: Digest) -> Digest {
        let statement = ("proofgate/majority/v1", digest, self.get_majority() as u32);
        Digest::compute(&encoding::encode(&statement))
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
///
/// A further task inherits the cluster's changes up to the version in its id. It has its own from then on, with the
/// same members and its own `first_round`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitteeChain {
    pub(crate) founding: Committee,
    pub(crate) changes: Vec<Endorsed<Committee>>,
    /// For a further task, the latest inherited committee, with the id of the task.
    #[serde(skip)]
    pub(crate) task_founding: Option<Committee>,
}

impl CommitteeChain {
    /// Returns what `task` inherits of this chain, which is that of its cluster.
    pub fn to_task(&self, task: TaskId) -> Self {
        if task.to_cluster_id() == self.founding.cluster_id {
            return self.clone();
        }
        let changes = self
            .changes
            .iter()
            .take(task.get_committee_version() as usize);
        let inherited = changes
            .clone()
            .next_back()
            .map_or(&self.founding, |it| &it.statement);
        Self {
            founding: self.founding.clone(),
            changes: changes.cloned().collect(),
            task_founding: Some(Committee {
                cluster_id: task.to_cluster_id(),
                first_round: 0,
                ..inherited.clone()
            }),
        }
    }

    /// Returns the id of the cluster, whichever task this chain belongs to.
    pub fn get_cluster_id(&self) -> Digest {
        self.founding.cluster_id
    }

    /// Returns the task that this chain belongs to.
    pub fn get_task(&self) -> TaskId {
        TaskId::from_cluster_id(self.get_first().cluster_id)
    }

    /// Returns whether this chain of a further task ends before the committee under which the task has started.
    pub fn lacks_inherited_change(&self) -> bool {
        (self.task_founding.as_ref())
            .is_some_and(|first| first.version < self.get_task().get_committee_version())
    }

    /// Checks that a statement with the `cluster_id` `found` belongs to the task of this chain.
    pub(crate) fn check_cluster(&self, found: Digest) -> Result<(), SignatureError> {
        check_cluster(self.get_first().cluster_id, found)
    }

    fn get_first(&self) -> &Committee {
        self.task_founding.as_ref().unwrap_or(&self.founding)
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

    /// Returns the present or former member `id`, at `address`. Its keys never change.
    pub(crate) fn move_member(&self, id: CoordinatorId, address: &str) -> Option<Member> {
        let member = self.list_committees().find_map(|it| it.find_member(id))?;
        Some(Member {
            address: address.to_owned(),
            ..member.clone()
        })
    }

    /// Returns the latest committee.
    pub fn get_latest(&self) -> &Committee {
        self.get_for_round(u64::MAX)
    }

    /// Returns the committee that signs `round`.
    pub fn get_for_round(&self, round: u64) -> &Committee {
        let (first, changes) = (
            self.get_first(),
            self.get_changes_after(self.get_first().version),
        );
        (changes.iter().map(|change| &change.statement))
            .rfind(|committee| committee.first_round <= round)
            .unwrap_or(first)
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
        let is_inherited = self.lacks_inherited_change();
        check_cluster(
            if is_inherited {
                self.founding.cluster_id
            } else {
                latest.cluster_id
            },
            next.cluster_id,
        )?;
        change.verify(latest)?;
        self.changes.push(change);
        if is_inherited {
            *self = self.to_task(self.get_task());
        }
        Ok(())
    }

    /// Returns this chain with those of `changes` that extend it.
    pub fn with_changes(mut self, changes: &[Endorsed<Committee>]) -> Self {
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
}

fn check_cluster(expected: Digest, found: Digest) -> Result<(), SignatureError> {
    if found == expected {
        Ok(())
    } else {
        Err(SignatureError::WrongCluster { expected, found })
    }
}

impl<T: Statement> Endorsed<T> {
    /// Wraps `statement` with no signatures.
    pub fn new(statement: T) -> Self {
        Self {
            statement,
            signatures: BTreeMap::new(),
        }
    }

    /// Checks that every signature is valid and that the signers are a majority of `committee`.
    pub fn verify(&self, committee: &Committee) -> Result<(), SignatureError> {
        let (expected, found) = (committee.get_majority(), self.signatures.len());
        if found < expected {
            return Err(SignatureError::NoMajority { expected, found });
        }
        self.verify_signatures(committee)
    }

    /// Checks that every signature is valid and by a member of `committee`, however many there are.
    pub fn verify_signatures(&self, committee: &Committee) -> Result<(), SignatureError> {
        let digest = self.statement.compute_digest();
        self.signatures.iter().try_for_each(|(&signer, signature)| {
            committee.verify_signature::<T>(signer, digest, signature)
        })
    }
}
