//! Subset keys, without a dealer. Every round has its own: one member of each subset generates the
//! key, encrypts it to each member and signs the offer. A coordinator never sees the key of a subset
//! that it does not belong to.

use bytes::Bytes;
use proofgate_proof::{KeyError, MaskClaim, RoundContext, SecretKey};
use serde::{Deserialize, Serialize};

use crate::{
    Committee, CoordinatorId, Digest, Principal, PublicKey, Signed, Statement, Violation,
    WeightClasses, encoding,
};

/// The key that one subset of coordinators shares for one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubsetKey {
    /// The cluster.
    pub cluster_id: Digest,
    /// The committee whose subset it is.
    pub committee_version: u32,
    /// The only round that uses the key.
    pub round: u64,
    /// The subset's index.
    pub subset: u32,
    /// The public key.
    pub public_key: PublicKey,
    /// The secret key, encrypted to each member of the subset.
    pub wrapped_keys: Vec<(CoordinatorId, Bytes)>,
}

impl Statement for SubsetKey {
    const DOMAIN: &'static str = "proofgate/subset-key-offer/v1";
}

impl SubsetKey {
    /// Encrypts `key` to each member of `subset`, which must exist.
    pub fn wrap(
        committee: &Committee,
        round: u64,
        subset: u32,
        key: &SecretKey,
    ) -> Result<Self, KeyError> {
        let info = encode_wrapping_info(committee, round, subset);
        let wrapped_keys = committee.list_subsets()[subset as usize]
            .iter()
            .map(|member| Ok((member.id, key.wrap(&member.wrapping_key.0, &info)?.into())))
            .collect::<Result<_, KeyError>>()?;
        Ok(Self {
            cluster_id: committee.cluster_id,
            committee_version: committee.version,
            round,
            subset,
            public_key: PublicKey(key.get_public_key()),
            wrapped_keys,
        })
    }

    /// Returns whether this is a key of `committee` for `round`.
    pub fn is_for(&self, committee: &Committee, round: u64) -> bool {
        (self.cluster_id, self.committee_version, self.round)
            == (committee.cluster_id, committee.version, round)
    }
}

impl Signed<SubsetKey> {
    /// Checks that a member of the key's subset of `committee` signed the offer.
    pub fn verify_offer(&self, committee: &Committee) -> Result<(), Violation> {
        let subsets = committee.list_subsets();
        let offerer = subsets
            .get(self.statement.subset as usize)
            .into_iter()
            .flatten()
            .find(|member| Principal::from(member.id) == self.signer)
            .ok_or(Violation::UnknownSigner(self.signer))?;
        self.verify(offerer.signing_key)
    }
}

fn encode_wrapping_info(committee: &Committee, round: u64, subset: u32) -> Vec<u8> {
    encoding::encode(&(
        "proofgate/subset-key/v1",
        committee.cluster_id,
        committee.version,
        round,
        subset,
    ))
}

/// An offer whose key this coordinator cannot use, although it belongs to the subset.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot decrypt the key that {offerer} offered for subset {subset}: {cause}")]
pub struct UnusableKey {
    /// Who signed the offer.
    pub offerer: Principal,
    /// The subset.
    pub subset: u32,
    /// What is wrong with it.
    pub cause: KeyError,
}

/// The keys of one coordinator's subsets, for one round. They never leave the signer's module.
pub struct RoundKeys {
    pub(super) announcement: Digest,
    pub(super) context: RoundContext,
    pub(super) classes: WeightClasses,
    /// By subset.
    pub(super) keys: Vec<Option<SecretKey>>,
    unusable_keys: Vec<UnusableKey>,
}

impl RoundKeys {
    /// Decrypts the keys of the subsets of `owner`, and checks each against `context`.
    pub(super) fn unwrap(
        (owner, wrapping_key): (CoordinatorId, &SecretKey),
        committee: &Committee,
        (announcement, context, classes): (Digest, RoundContext, WeightClasses),
        offers: &[Signed<SubsetKey>],
    ) -> Self {
        let (mut keys, mut unusable_keys) = (vec![None; context.subset_keys.len()], Vec::new());
        let subsets = committee.list_subsets().into_iter().zip(offers).zip(0..);
        for (((members, offer), subset), key) in subsets.zip(&mut keys) {
            if members.iter().all(|member| member.id != owner) {
                continue;
            }
            let mut wrapped_keys = offer.statement.wrapped_keys.iter();
            let wrapped = wrapped_keys.find(|(member, _)| *member == owner);
            let unwrapped = wrapping_key.unwrap_key(
                wrapped.map_or(&[], |(_, bytes)| bytes),
                &encode_wrapping_info(committee, context.round, subset),
                &context.subset_keys[subset as usize],
            );
            match unwrapped {
                Ok(unwrapped) => *key = Some(unwrapped),
                Err(cause) => unusable_keys.push(UnusableKey {
                    offerer: offer.signer,
                    subset,
                    cause,
                }),
            }
        }
        Self {
            announcement,
            context,
            classes,
            keys,
            unusable_keys,
        }
    }

    /// Returns the digest of the announcement that names these keys.
    pub fn get_announcement(&self) -> Digest {
        self.announcement
    }

    /// Returns the public inputs of the round's proofs.
    pub fn get_context(&self) -> &RoundContext {
        &self.context
    }

    /// Lists the offers that could not be decrypted.
    pub fn list_unusable_keys(&self) -> &[UnusableKey] {
        &self.unusable_keys
    }

    /// Returns whether `claim` is for `subset` and matches, or `None` without the key of `subset`.
    pub fn check_claim(&self, subset: usize, claim: &MaskClaim) -> Option<bool> {
        let key = self.keys.get(subset)?.as_ref()?;
        Some(claim.get_subset() == subset && claim.check(&self.context, key))
    }
}
