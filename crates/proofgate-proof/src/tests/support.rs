//! A round with all its subset keys, driven through the public API.

use std::ops::Deref;
use std::slice;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::layout::segment::SegmentParameters;
use crate::primitives::stream::StreamKey;
use crate::prover::stages::{Prover, Stage};
use crate::prover::witness::Witness;
use crate::*;

/// Most tests have one segment, and read its layout from the parameters of the round.
impl Deref for Parameters {
    type Target = SegmentParameters;

    fn deref(&self) -> &SegmentParameters {
        &self.get_segments()[0]
    }
}

pub type Sums = (MaskedSum, Vec<MaskSum>, CommitmentSum);

pub struct Round {
    pub context: RoundContext,
    pub keys: Vec<SecretKey>,
}

/// The outcome of all checks on one submission.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    Accepted,
    Rejected(VerifyError),
    /// The proof holds, and the mask claims of these subsets do not.
    ClaimMismatch(Vec<usize>),
}

impl Round {
    pub fn new(parameters: Parameters) -> Self {
        let keys: Vec<_> = (0..parameters.get_subset_count())
            .map(|subset| SecretKey::from_bytes(&[subset as u8 + 1; 32]))
            .collect();
        let subset_keys = keys.iter().map(SecretKey::get_public_key).collect();
        Self {
            context: RoundContext {
                cluster_id: [7; 32],
                round: 5,
                model_hash: [9; 32],
                parameters,
                subset_keys,
            },
            keys,
        }
    }

    pub fn project(&self, bank: u32, update: &ProvenUpdate) -> Result<Projection, VerifyError> {
        project(
            &self.context,
            bank,
            &update.commitment,
            &update.proof,
            &update.masked_update,
        )
    }

    /// Verifies one batch, in which the bank of each update is its index.
    pub fn verify_all(&self, updates: &[ProvenUpdate]) -> Vec<Result<Vec<MaskClaim>, VerifyError>> {
        let projections: Vec<_> = (0..)
            .zip(updates)
            .map(|(bank, update)| self.project(bank, update).unwrap())
            .collect();
        let inputs: Vec<_> = (0..)
            .zip(updates)
            .zip(&projections)
            .map(|((bank, update), projection)| create_input(bank, update, projection))
            .collect();
        verify_batch(&self.context, &inputs)
            .into_iter()
            .map(|result| result.map(VerifiedProof::into_mask_claims))
            .collect()
    }

    pub fn verify(&self, bank: u32, update: &ProvenUpdate) -> Result<Vec<MaskClaim>, VerifyError> {
        let projection = self.project(bank, update)?;
        Ok(
            verify_batch(&self.context, &[create_input(bank, update, &projection)])
                .remove(0)?
                .into_mask_claims(),
        )
    }

    pub fn check(&self, bank: u32, update: &ProvenUpdate) -> Outcome {
        let claims = match self.verify(bank, update) {
            Ok(claims) => claims,
            Err(error) => return Outcome::Rejected(error),
        };
        let failed: Vec<_> = (0..self.keys.len())
            .filter(|&subset| !claims[subset].check(&self.context, &self.keys[subset]))
            .collect();
        if failed.is_empty() {
            Outcome::Accepted
        } else {
            Outcome::ClaimMismatch(failed)
        }
    }

    /// Sums updates, in which the bank of each update is its index.
    pub fn sum_updates(&self, updates: &[ProvenUpdate]) -> Sums {
        let parameters = &self.context.parameters;
        let mask_sums = vec![MaskSum::new(parameters); self.keys.len()];
        let mut sums = (
            MaskedSum::new(parameters),
            mask_sums,
            CommitmentSum::new(parameters),
        );
        for (bank, update) in (0..).zip(updates) {
            self.add_update(&mut sums, bank, update);
        }
        sums
    }

    pub fn add_update(&self, sums: &mut Sums, bank: u32, update: &ProvenUpdate) {
        let (masked_sum, mask_sums, commitments) = sums;
        masked_sum.add(&update.masked_update).unwrap();
        commitments.add(&update.commitment).unwrap();
        for (subset, sum) in mask_sums.iter_mut().enumerate() {
            sum.add(
                &self.context,
                bank,
                subset,
                &update.commitment,
                &self.keys[subset],
            )
            .unwrap();
        }
    }
}

pub fn create_input<'a>(
    bank: u32,
    update: &'a ProvenUpdate,
    projection: &'a Projection,
) -> ProofInput<'a> {
    ProofInput {
        bank,
        commitment: &update.commitment,
        proof: &update.proof,
        projection,
    }
}

pub fn compute_squared_norm(update: &[i16]) -> u64 {
    update
        .iter()
        .map(|value| u64::from(value.unsigned_abs()).pow(2))
        .sum()
}

pub fn generate_update(rng: &mut StdRng, dimension: usize, bound: i16) -> Vec<i16> {
    (0..dimension)
        .map(|_| rng.random_range(-bound..=bound))
        .collect()
}

pub fn create_stream_key(seed: u8) -> StreamKey {
    StreamKey([seed; 32].into())
}

/// Runs the prover of a round with one segment, and calls `alter` after each stage.
pub fn prove_single(
    context: &RoundContext,
    bank: u32,
    witness: &Witness,
    randomness: StreamKey,
    alter: impl FnMut(Stage, &mut Prover),
) -> ProvenUpdate {
    dishonest::prove_altered(context, bank, slice::from_ref(witness), randomness, alter)
}

/// Sets the tag of the first segment of `claim`, as the bank that knows `seed` can.
pub fn update_tag(claim: &mut MaskClaim, context: &RoundContext, seed: &protocol::seed::MaskSeed) {
    claim.segments[0].tag =
        claim.compute_tag(context, &context.parameters, &claim.segments[0], seed);
}

/// Returns an alteration that runs `alter` after `target` only.
pub fn run_after(
    target: Stage,
    mut alter: impl FnMut(&mut Prover),
) -> impl FnMut(Stage, &mut Prover) {
    move |stage, prover| {
        if stage == target {
            alter(prover);
        }
    }
}

/// Returns one segment with the largest norm bound, for `max_participants` banks.
pub fn create_layout(
    version: LayoutVersion,
    dimension: usize,
    coordinate_bound: u16,
    max_participants: u32,
) -> Parameters {
    let bounds = SegmentBounds {
        dimension,
        coordinate_bound,
        squared_norm_bound: i64::MAX as u64,
    };
    Parameters::from_version(version, &[bounds], max_participants, 3).unwrap()
}
