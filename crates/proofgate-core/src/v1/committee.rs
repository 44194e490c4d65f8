//! The committees.

use ed25519_dalek::VerifyingKey;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Rejection;
use crate::{Consortium, CoordinatorId, Digest, Endorsed, PublicKey, Statement};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: CoordinatorId,
    pub address: String,
    pub signing_key: PublicKey,
    pub wrapping_key: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committee {
    pub cluster_id: Digest,
    pub version: u32,
    pub first_round: u64,
    pub members: Vec<Member>,
}

impl Statement for Committee {
    const DOMAIN: &'static str = "proofgate/committee/v1";
}

impl Committee {
    pub(super) fn validate(&self) -> Result<(), Rejection> {
        if ![3, 5, 7].contains(&self.members.len()) {
            return Err(format!(
                "a committee has 3, 5 or 7 coordinators; found {}",
                self.members.len()
            )
            .into());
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
            Some((field, _)) => Err(format!("two coordinators have the same {field}").into()),
            None => Ok(()),
        }
    }
    pub(super) fn get_majority(&self) -> usize {
        self.members.len() / 2 + 1
    }
    pub(super) fn find_member(&self, id: CoordinatorId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }
    pub(super) fn verify_endorsement(&self, change: &Endorsed<Self>) -> bool {
        let digest = change.statement.compute_digest();
        change.signatures.iter().all(|(&signer, signature)| {
            self.find_member(signer).is_some_and(|member| {
                VerifyingKey::from_bytes(&member.signing_key.0)
                    .and_then(|key| key.verify_strict(&digest.0, signature))
                    .is_ok()
            })
        })
    }

    pub(super) fn count_subsets(&self) -> usize {
        (0..self.get_majority()).fold(1, |count, chosen| {
            count * (self.members.len() - chosen) / (chosen + 1)
        })
    }
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitteeChain {
    pub founding: Committee,
    pub changes: Vec<Endorsed<Committee>>,
}

impl CommitteeChain {
    pub(super) fn new(consortium: &Consortium) -> Self {
        let members = consortium.coordinators.iter().map(|member| Member {
            id: member.id,
            address: member.address.clone(),
            signing_key: member.signing_key,
            wrapping_key: member.wrapping_key,
        });
        Self {
            founding: Committee {
                cluster_id: consortium.cluster_id,
                version: 0,
                first_round: 0,
                members: members.sorted_by_key(|member| member.id).collect(),
            },
            changes: Vec::new(),
        }
    }
    pub(super) fn get_latest(&self) -> &Committee {
        self.changes
            .last()
            .map_or(&self.founding, |change| &change.statement)
    }
}
