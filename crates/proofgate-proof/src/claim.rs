//! Mask claims: the part of verification that needs a subset key.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::field::{decode_scalar, encode_scalar};
use crate::keys::SecretKey;
use crate::link::LinkTests;
use crate::messages::{Commitment, Proof};
use crate::opening::{OpeningWeights, count_opening_challenges, list_opening_challenges};
use crate::parameters::RoundContext;
use crate::seed::MaskSeed;
use crate::transcript::Challenges;

/// The claim that a proof used the mask and the blinders of one subset's seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskClaim {
    pub(crate) bank: u32,
    pub(crate) subset: u8,
    pub(crate) encapsulation: [u8; 32],
    pub(crate) nonce: [u8; 32],
    pub(crate) link_seed: [u8; 32],
    /// The challenges that the weights of the opening depend on.
    pub(crate) challenges: Vec<[u8; 32]>,
    /// `v_{j,m}`.
    pub(crate) mask_projections: Vec<u32>,
    /// `nu_j`.
    pub(crate) opening_blinder: [u8; 32],
    /// A MAC of the round context and all other fields.
    pub(crate) tag: [u8; 32],
}

impl MaskClaim {
    /// Returns the claim of each subset.
    pub(crate) fn extract_all(
        context: &RoundContext,
        bank: u32,
        commitment: &Commitment,
        proof: &Proof,
        challenges: &Challenges,
    ) -> Vec<Self> {
        let encoded: Vec<_> = list_opening_challenges(&context.parameters, challenges)
            .iter()
            .map(encode_scalar)
            .collect();
        let extract_claim = |subset: usize| Self {
            bank,
            subset: subset as u8,
            encapsulation: commitment.encapsulations[subset],
            nonce: proof.header.nonce,
            link_seed: challenges.link_seed,
            challenges: encoded.clone(),
            mask_projections: proof.link.mask_projections[subset].clone(),
            opening_blinder: encode_scalar(&proof.response.opening_blinders[subset]),
            tag: proof.tags[subset],
        };
        (0..context.parameters.get_subset_count())
            .map(extract_claim)
            .collect()
    }

    /// The bank that made the proof.
    pub fn get_bank(&self) -> u32 {
        self.bank
    }

    /// The index of the subset whose key checks this claim.
    pub fn get_subset(&self) -> usize {
        self.subset.into()
    }

    /// Returns whether the claim holds. `key` must be the key of [`Self::get_subset`].
    pub fn check(&self, context: &RoundContext, key: &SecretKey) -> bool {
        self.recompute(context, key).is_some_and(bool::from)
    }

    pub(crate) fn compute_tag(&self, context: &RoundContext, seed: &MaskSeed) -> [u8; 32] {
        let mut message = context.compute_digest().to_vec();
        message.extend(self.bank.to_le_bytes());
        message.push(self.subset);
        let fixed_fields = [
            &self.encapsulation,
            &self.nonce,
            &self.link_seed,
            &self.opening_blinder,
        ];
        message.extend(fixed_fields.into_iter().chain(&self.challenges).flatten());
        message.extend(
            self.mask_projections
                .iter()
                .flat_map(|residue| residue.to_le_bytes()),
        );
        seed.compute_tag(&message)
    }

    /// Returns `None` for a claim that is malformed or not authentic.
    fn recompute(&self, context: &RoundContext, key: &SecretKey) -> Option<subtle::Choice> {
        let parameters = &context.parameters;
        // The context fixes both lengths, which makes the input of the MAC unambiguous.
        if self.challenges.len() != count_opening_challenges(parameters)
            || self.mask_projections.len() != parameters.modulus.get_link_test_count()
        {
            return None;
        }
        let seed = MaskSeed::decapsulate(
            context,
            self.bank,
            self.get_subset(),
            &self.encapsulation,
            key,
        )?;
        // Without the tag, answers to altered claims would reveal projections of the mask.
        if !bool::from(self.compute_tag(context, &seed).ct_eq(&self.tag)) {
            return None;
        }
        let challenges = self
            .challenges
            .iter()
            .map(decode_scalar)
            .collect::<Option<Vec<_>>>()?;
        let weights = OpeningWeights::new(parameters, &challenges);
        let blinder = encode_scalar(&weights.compute_blinder(parameters, &seed, &self.nonce));
        let projections =
            LinkTests::new(parameters, &self.link_seed).project_mask(&seed, &self.nonce);
        Some(blinder.ct_eq(&self.opening_blinder) & projections.ct_eq(&self.mask_projections))
    }
}
