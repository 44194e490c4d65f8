//! Mask claims: the part of verification that needs a subset key.

use serde::{Deserialize, Serialize};
use subtle::{Choice, ConstantTimeEq};

use crate::arithmetic::field::{decode_scalar, encode_scalar};
use crate::layout::parameters::RoundContext;
use crate::layout::segment::SegmentParameters;
use crate::primitives::keys::SecretKey;
use crate::protocol::link::LinkTests;
use crate::protocol::messages::{Commitment, Proof};
use crate::protocol::opening::{OpeningWeights, count_opening_challenges, list_opening_challenges};
use crate::protocol::seed::MaskSeed;
use crate::protocol::transcript::Challenges;

/// The claim that a submission used the masks and the blinders of one subset's seed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskClaim {
    pub(crate) bank: u32,
    pub(crate) subset: u8,
    pub(crate) encapsulation: [u8; 32],
    pub(crate) segments: Vec<SegmentClaim>,
}

/// The part of a mask claim that comes from the proof of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentClaim {
    pub nonce: [u8; 32],
    pub link_seed: [u8; 32],
    /// The challenges that the weights of the opening depend on.
    pub challenges: Vec<[u8; 32]>,
    /// `v_{j,m}`.
    pub mask_projections: Vec<u32>,
    /// `nu_j`.
    pub opening_blinder: [u8; 32],
    /// A MAC of the round context, the fields of the [`MaskClaim`] and the fields above.
    pub tag: [u8; 32],
}

impl SegmentClaim {
    /// Returns the part of each subset's claim.
    pub fn extract_all(
        parameters: &SegmentParameters,
        proof: &Proof,
        challenges: &Challenges,
    ) -> Vec<Self> {
        let encoded: Vec<_> = list_opening_challenges(parameters, challenges)
            .iter()
            .map(encode_scalar)
            .collect();
        let extract_claim = |subset: usize| Self {
            nonce: proof.header.nonce,
            link_seed: challenges.link_seed,
            challenges: encoded.clone(),
            mask_projections: proof.link.mask_projections[subset].clone(),
            opening_blinder: encode_scalar(&proof.response.opening_blinders[subset]),
            tag: proof.tags[subset],
        };
        (0..parameters.get_subset_count())
            .map(extract_claim)
            .collect()
    }

    /// Returns whether the segment's `seed` gives these values, or `None` for an invalid challenge.
    fn recompute(&self, parameters: &SegmentParameters, seed: &MaskSeed) -> Option<Choice> {
        let challenges = self
            .challenges
            .iter()
            .map(decode_scalar)
            .collect::<Option<Vec<_>>>()?;
        let weights = OpeningWeights::new(parameters, &challenges);
        let blinder = encode_scalar(&weights.compute_blinder(parameters, seed, &self.nonce));
        let projections =
            LinkTests::new(parameters, &self.link_seed).project_mask(seed, &self.nonce);
        Some(blinder.ct_eq(&self.opening_blinder) & projections.ct_eq(&self.mask_projections))
    }
}

impl MaskClaim {
    /// Returns the claim of each subset, without a segment yet.
    pub(crate) fn create_all(bank: u32, commitment: &Commitment) -> Vec<Self> {
        (commitment.encapsulations.iter().enumerate())
            .map(|(subset, &encapsulation)| Self {
                bank,
                subset: subset as u8,
                encapsulation,
                segments: Vec::new(),
            })
            .collect()
    }

    /// The index of the subset whose key checks this claim.
    pub fn get_subset(&self) -> usize {
        self.subset.into()
    }

    /// Returns whether the claim holds for every segment. `key` must be the key of [`Self::get_subset`].
    pub fn check(&self, context: &RoundContext, key: &SecretKey) -> bool {
        self.recompute(context, key).is_some_and(bool::from)
    }

    /// Returns the tag of `claim` as the part for the segment `parameters`, whose seed is `seed`.
    pub(crate) fn compute_tag(
        &self,
        context: &RoundContext,
        parameters: &SegmentParameters,
        claim: &SegmentClaim,
        seed: &MaskSeed,
    ) -> [u8; 32] {
        let mut message = context.compute_digest(parameters).to_vec();
        message.extend(self.bank.to_le_bytes());
        message.push(self.subset);
        let fixed_fields = [
            &self.encapsulation,
            &claim.nonce,
            &claim.link_seed,
            &claim.opening_blinder,
        ];
        message.extend(fixed_fields.into_iter().chain(&claim.challenges).flatten());
        message.extend(
            claim
                .mask_projections
                .iter()
                .flat_map(|residue| residue.to_le_bytes()),
        );
        seed.compute_tag(&message)
    }

    /// Returns `None` for a claim that is malformed or not authentic.
    fn recompute(&self, context: &RoundContext, key: &SecretKey) -> Option<Choice> {
        let segments = context.parameters.get_segments();
        if self.segments.len() != segments.len() {
            return None;
        }
        let seed = MaskSeed::decapsulate(
            context,
            self.bank,
            self.get_subset(),
            &self.encapsulation,
            key,
        )?;
        let mut is_match = Choice::from(1);
        for (parameters, claim) in segments.iter().zip(&self.segments) {
            // The context fixes both lengths, which makes the input of the MAC unambiguous.
            if claim.challenges.len() != count_opening_challenges(parameters)
                || claim.mask_projections.len() != parameters.modulus.get_link_test_count()
            {
                return None;
            }
            let seed = seed.derive_segment_seed(parameters);
            // Without the tag, answers to altered claims would reveal projections of the mask.
            if !bool::from(
                self.compute_tag(context, parameters, claim, &seed)
                    .ct_eq(&claim.tag),
            ) {
                return None;
            }
            is_match &= claim.recompute(parameters, &seed)?;
        }
        Some(is_match)
    }
}
