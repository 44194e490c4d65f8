//! The sums of the accepted masks and commitments, from the first acceptance to the audit.
//!
//! Two unmasked sums over sets that differ by one bank reveal that bank, so the types form a chain.
//! [`RunningSums`] shows masks only encrypted. Only the signer turns it into [`SealedSums`], for the seal that a
//! majority has signed. Only those give an [`Unmasked`] aggregate, and only its [`Audit`] makes the
//! signer sign a model.
//!
//! The sums always have the weights that their banks would get from a seal. When an acceptance changes
//! the weight of a small class, the terms of its banks are corrected. No sum of one class ever exists.

use std::{collections::BTreeMap, sync::Arc};

use proofgate_proof::{
    Aggregate, AuditError, CommitmentSum, MaskSum, MaskedSum, Multiplier, SumError, audit,
    unmask_shards,
};
use rayon::prelude::*;

use super::{Head, ReleaseKey, RoundKeys, Rule, Seal, rule::Rules};
use crate::{Committee, CoordinatorId, Digest, Participant, Participants, Weights};

/// A decapsulation takes about as long as masking this many coordinates.
const DECAPSULATION_WORK: usize = 1 << 17;
/// Below this many coordinates in all, the thread pool spends more time on waking and spinning than it saves.
const MIN_PARALLEL_WORK: usize = 1 << 23;

/// Verified acceptances that [`RunningSums`] lacks.
pub struct Additions {
    pub(super) announcement: Digest,
    pub(super) first_head: Head,
    pub(super) last_head: Head,
    pub(super) participants: Vec<Participant>,
    pub(super) rules: Rules,
}

/// Why acceptances cannot be summed.
#[derive(Debug, thiserror::Error)]
pub enum AdditionError {
    /// The additions are for other sums, or hold a commitment that was not accepted.
    #[error(transparent)]
    Rule(#[from] Rule),
    /// An accepted commitment is malformed.
    #[error(transparent)]
    Sum(#[from] SumError),
}

/// The sums over a prefix of the accepted updates.
#[derive(Clone)]
pub struct RunningSums {
    keys: Arc<RoundKeys>,
    head: Head,
    participants: Vec<Participant>,
    weights: Weights,
    /// By subset; `None` for the subsets of other coordinators.
    masks: Vec<Option<MaskSum>>,
    commitments: CommitmentSum,
}

impl RunningSums {
    /// Returns the sums over no update.
    pub fn new(keys: Arc<RoundKeys>) -> Self {
        let parameters = &keys.context.parameters;
        let create_sum = |key: &Option<_>| key.as_ref().map(|_| MaskSum::new(parameters));
        Self {
            head: Head::default(),
            participants: Vec::new(),
            weights: Weights::default(),
            masks: keys.keys.iter().map(create_sum).collect(),
            commitments: CommitmentSum::new(parameters),
            keys,
        }
    }

    /// Returns the seal of exactly the summed updates.
    pub fn to_seal(&self) -> Seal {
        Seal {
            round: self.keys.context.round,
            announcement: self.keys.announcement,
            head: self.head,
        }
    }

    /// Returns the public record of the summed updates.
    pub fn to_participants(&self) -> Participants {
        let mut participants = self.participants.clone();
        participants.sort_by_key(|participant| participant.header.statement.bank);
        Participants(participants)
    }

    /// Lists the subsets whose mask sums other coordinators must release.
    pub fn list_foreign_subsets(&self) -> Vec<u32> {
        let subsets = self.masks.iter().zip(0..);
        subsets
            .filter_map(|(sum, subset)| sum.is_none().then_some(subset))
            .collect()
    }

    /// Returns one shard of the encrypted total of the mask sums of `subsets`, if the shard exists,
    /// `subsets` ascend and this coordinator has each.
    pub fn encrypt_release(&self, subsets: &[u32], shard: usize) -> Option<Vec<u8>> {
        let parameters = &self.keys.context.parameters;
        let is_ascending = !subsets.is_empty() && subsets.is_sorted_by(|a, b| a < b);
        if !is_ascending || shard >= parameters.get_shard_count() {
            return None;
        }
        let key = ReleaseKey::derive(&self.keys, self.to_seal(), subsets)?;
        let mut total = MaskSum::new_shard(parameters, shard);
        for &subset in subsets {
            total.merge(self.masks.get(subset as usize)?.as_ref()?);
        }
        Some(key.apply_keystream(shard, total.encode()))
    }

    pub(super) fn count_participants(&self) -> usize {
        self.participants.len()
    }

    /// Adds `additions` to every sum. An error discards the sums, which may be partial.
    pub fn add_participants(mut self, additions: Additions) -> Result<Self, AdditionError> {
        if (additions.announcement, additions.first_head) != (self.keys.announcement, self.head) {
            return Err(Rule::SumsMatchSeal.into());
        }
        let (context, classes) = (&self.keys.context, &self.keys.classes);
        let get_bank = |participant: &Participant| participant.header.statement.bank;
        let get_class = |participant: &Participant| classes.get_class(get_bank(participant));
        let added = additions.participants.iter();
        let weights = classes.extend_weights(self.weights, added.clone().map(get_bank));
        let mut terms =
            Vec::from_iter(added.map(|added| (added, weights.get_multiplier(get_class(added)))));
        for (class, correction) in self.weights.list_corrections(&weights) {
            let members = (self.participants.iter()).filter(|summed| get_class(summed) == class);
            terms.extend(members.map(|member| (member, correction)));
        }
        let add_masks = |(subset, (sum, key)): (usize, (&mut Option<MaskSum>, &Option<_>))| {
            let Some((sum, key)) = sum.as_mut().zip(key.as_ref()) else {
                return Ok(());
            };
            let commitments = terms.iter().map(|&(participant, multiplier)| {
                let commitment = &participant.commitment.statement.bytes[..];
                (get_bank(participant).0, commitment, multiplier)
            });
            sum.add_all(context, subset, key, commitments)
        };
        let mut add_rows = |&(participant, multiplier): &(&Participant, Multiplier)| {
            let commitment = &participant.commitment.statement.bytes;
            let is_accepted =
                Digest::compute(commitment) == participant.header.statement.commitment;
            additions
                .rules
                .check(Rule::AcceptedCommitment, is_accepted)?;
            Ok::<_, AdditionError>(self.commitments.add_multiple(commitment, multiplier)?)
        };
        let mut add_all_rows = || terms.iter().try_for_each(&mut add_rows);
        let work = terms.len() * (context.parameters.get_dimension() + DECAPSULATION_WORK);
        let (rows, masks) = if work < MIN_PARALLEL_WORK {
            let mut masks = self.masks.iter_mut().zip(&self.keys.keys).enumerate();
            (add_all_rows(), masks.try_for_each(add_masks))
        } else {
            let masks = self.masks.par_iter_mut().zip(&self.keys.keys).enumerate();
            rayon::join(add_all_rows, || masks.try_for_each(add_masks))
        };
        rows?;
        masks?;
        (self.head, self.weights) = (additions.last_head, weights);
        self.participants.extend(additions.participants);
        Ok(self)
    }
}

/// The sums over the set that a majority has sealed.
#[derive(Clone)]
pub struct SealedSums(pub(super) Arc<RunningSums>);

impl SealedSums {
    /// Returns the key of [`RunningSums::encrypt_release`] for `subsets`.
    pub fn release_key(&self, subsets: &[u32]) -> Option<ReleaseKey> {
        ReleaseKey::derive(&self.0.keys, self.0.to_seal(), subsets)
    }

    /// Lists the subsets whose mask sums other coordinators must release.
    pub fn list_foreign_subsets(&self) -> Vec<u32> {
        self.0.list_foreign_subsets()
    }

    /// Removes the masks from `masked_sum`. For the index of a shard, `read_releases` must return
    /// sums that cover each foreign subset once.
    pub fn unmask(
        &self,
        masked_sum: MaskedSum,
        read_releases: impl Fn(usize) -> Result<Vec<MaskSum>, SumError> + Sync,
    ) -> Result<Unmasked, SumError> {
        let parameters = &self.0.keys.context.parameters;
        let masks = Vec::from_iter(self.0.masks.iter().flatten());
        let aggregate = unmask_shards(parameters, masked_sum, &masks, read_releases)?;
        Ok(Unmasked {
            sums: self.0.clone(),
            aggregate: aggregate.with_total_weight(self.0.weights.get_total_weight()),
        })
    }
}

/// Assigns each of `subsets` to its first member in `holders`, or returns `None` if one has none.
///
/// Every subset intersects every majority, so the signers of a seal can release all of its sums.
pub fn assign_releases(
    committee: &Committee,
    subsets: &[u32],
    holders: &[CoordinatorId],
) -> Option<BTreeMap<CoordinatorId, Vec<u32>>> {
    let (members, mut assignment) = (committee.list_subsets(), BTreeMap::<_, Vec<_>>::new());
    for &subset in subsets {
        let is_member = |id: &&_| {
            members[subset as usize]
                .iter()
                .any(|member| member.id == **id)
        };
        let holder = *holders.iter().find(is_member)?;
        assignment.entry(holder).or_default().push(subset);
    }
    Some(assignment)
}

/// An aggregate that may be wrong. The server step can run on it while it is audited.
pub struct Unmasked {
    sums: Arc<RunningSums>,
    aggregate: Aggregate,
}

impl Unmasked {
    /// Returns the aggregate.
    pub fn get_aggregate(&self) -> &Aggregate {
        &self.aggregate
    }

    /// Checks that the aggregate opens the sum of the sealed commitments.
    pub fn audit(&self) -> Result<Audit, AuditError> {
        let sums = &self.sums;
        audit(
            &sums.keys.context.parameters,
            &sums.commitments,
            &self.aggregate,
        )?;
        Ok(Audit(sums.to_seal()))
    }
}

/// Shows that this coordinator has unmasked and audited the set of a seal.
#[derive(Clone, Copy, Debug)]
pub struct Audit(pub(super) Seal);
