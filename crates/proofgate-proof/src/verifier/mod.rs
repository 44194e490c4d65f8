//! Verification from public data.

mod batch;
pub mod projection;

use ark_ff::{BigInteger, PrimeField};

use crate::arithmetic::modulus::Modulus;
use crate::arithmetic::multilinear::Evaluator;
use crate::arithmetic::unreduced::compute_integer_product;
use crate::error::VerifyError;
use crate::layout::parameters::{Parameters, RoundContext};
use crate::layout::segment::{AuxiliaryLayout, SegmentParameters};
use crate::primitives::generators::Generators;
use crate::protocol::claim::{MaskClaim, SegmentClaim};
use crate::protocol::link::{LinkTests, RESPONSE_BITS};
use crate::protocol::messages::{Commitment, LinkMessage, Proof, split_proof};
use crate::protocol::relation::{Relation, combine_evaluations};
use crate::protocol::transcript::{Challenges, Transcript};
use crate::verifier::projection::Projection;
use batch::{GroupEquation, find_failures};

/// One submission, with the projection of its masked update.
#[derive(Clone, Copy, Debug)]
pub struct ProofInput<'a> {
    /// The bank that signed the submission.
    pub bank: u32,
    /// The bank's commitment.
    pub commitment: &'a [u8],
    /// The bank's proof.
    pub proof: &'a [u8],
    /// The result of [`crate::project`] for this submission.
    pub projection: &'a Projection,
}

/// Evidence that a proof passed every public check. Only [`verify_batch`] constructs it.
#[derive(Debug)]
pub struct VerifiedProof {
    mask_claims: Vec<MaskClaim>,
}

impl VerifiedProof {
    /// Returns one claim per subset, in order. The update is valid only if all of them hold.
    pub fn into_mask_claims(self) -> Vec<MaskClaim> {
        self.mask_claims
    }
}

/// Builds the generators now, so that the first verification does not.
pub fn prepare_verifier(parameters: &Parameters) {
    Generators::get(parameters.get_generator_count());
}

/// Verifies proofs of one round on the calling thread, and returns one result per input.
///
/// The result for an input does not depend on the other inputs.
pub fn verify_batch(
    context: &RoundContext,
    inputs: &[ProofInput],
) -> Vec<Result<VerifiedProof, VerifyError>> {
    let mut equations = Vec::new();
    let mut input_indices = Vec::new();
    let mut results = Vec::new();
    for (index, input) in inputs.iter().enumerate() {
        let ProofInput {
            bank,
            commitment,
            proof,
            projection,
        } = *input;
        let result = check_scalar_equations(context, bank, commitment, proof, Some(projection));
        results.push(result.map(|(mask_claims, own_equations)| {
            equations.extend(own_equations);
            input_indices.resize(equations.len(), index);
            VerifiedProof { mask_claims }
        }));
    }
    for failure in find_failures(&context.parameters, &equations) {
        results[input_indices[failure]] = Err(VerifyError::GroupEquation);
    }
    results
}

/// Verifies that every committed segment satisfies both of its bounds, without its masked update.
pub fn verify_bounds(
    context: &RoundContext,
    bank: u32,
    commitment: &[u8],
    proof: &[u8],
) -> Result<(), VerifyError> {
    let (_, equations) = check_scalar_equations(context, bank, commitment, proof, None)?;
    if !find_failures(&context.parameters, &equations).is_empty() {
        return Err(VerifyError::GroupEquation);
    }
    Ok(())
}

/// Runs every check but the group equations, which it returns.
fn check_scalar_equations(
    context: &RoundContext,
    bank: u32,
    commitment: &[u8],
    proof: &[u8],
    projection: Option<&Projection>,
) -> Result<(Vec<MaskClaim>, Vec<GroupEquation>), VerifyError> {
    let commitment = Commitment::decode(&context.parameters, commitment)?;
    let segment_count = context.parameters.get_segments().len();
    if projection.is_some_and(|projection| projection.segments.len() != segment_count) {
        return Err(VerifyError::ProjectionMismatch);
    }
    let mut mask_claims = MaskClaim::create_all(bank, &commitment);
    let mut equations = Vec::new();
    for (parameters, proof) in split_proof(&context.parameters, proof)? {
        let proof = Proof::decode(parameters, proof)?;
        let challenges = Transcript::replay(context, parameters, bank, &commitment, &proof);
        if let Some(projection) = projection {
            let projection = &projection.segments[parameters.index];
            if projection.link_seed != challenges.link_seed {
                return Err(VerifyError::ProjectionMismatch);
            }
            check_link(parameters.modulus, &proof.link, &projection.residues)?;
        }
        check_relation(parameters, &proof, &challenges)?;
        let parts = SegmentClaim::extract_all(parameters, &proof, &challenges);
        for (claim, part) in mask_claims.iter_mut().zip(parts) {
            claim.segments.push(part);
        }
        equations.push(GroupEquation::new(
            parameters,
            &commitment,
            proof,
            &challenges,
        )?);
    }
    Ok((mask_claims, equations))
}

/// Checks `z_m + sum_j v_{j,m} = <r_m, y> mod q` over the integers `z_m`.
fn check_link(modulus: Modulus, link: &LinkMessage, projected: &[u32]) -> Result<(), VerifyError> {
    let mut sums = Vec::new();
    for response in &link.update_projections {
        let integer = response.into_bigint();
        if integer.num_bits() > RESPONSE_BITS {
            return Err(VerifyError::LinkRange);
        }
        sums.push(modulus.reduce_limbs(&integer.0));
    }
    for mask_projections in &link.mask_projections {
        modulus.add_vector(&mut sums, mask_projections);
    }
    if sums != projected {
        return Err(VerifyError::LinkEquation);
    }
    Ok(())
}

/// Checks the quadratic relation and the evaluation of the opening.
fn check_relation(
    parameters: &SegmentParameters,
    proof: &Proof,
    challenges: &Challenges,
) -> Result<(), VerifyError> {
    let Proof {
        announcement,
        response,
        evaluations,
        ..
    } = proof;
    let Challenges { delta, sigma, .. } = *challenges;
    let layout = AuxiliaryLayout::new(parameters);
    let link_tests = LinkTests::new(parameters, &challenges.link_seed);
    let column_point = &challenges.point[parameters.get_column_rounds()];
    let relation = Relation::new(parameters, proof, challenges, &link_tests);
    if relation.evaluate(&response.auxiliary, sigma) + response.auxiliary[layout.relation_pad]
        != sigma * announcement.linear_term + announcement.constant_term
    {
        return Err(VerifyError::BoundsEquation);
    }
    let claim = sigma * combine_evaluations(evaluations, delta) + announcement.evaluation_mask
        - combine_evaluations(&response.auxiliary[layout.evaluation_pads], delta);
    if Evaluator::new(column_point).evaluate(&proof.opening, compute_integer_product) != claim {
        return Err(VerifyError::EvaluationEquation);
    }
    Ok(())
}
