//! The decoders of the proof crate, with the checks that follow them.

use std::sync::LazyLock;

use proofgate_core::encoding::{decode, encode};
use proofgate_proof::*;

use super::{
    apply_edits,
    support::{cluster::Cluster, proofs::*},
};

/// Decodes a value, and returns its encoding and the result of its check.
type Inspect<'a> = dyn Fn(&[u8]) -> Option<(Vec<u8>, bool)> + 'a;

static PROOF: LazyLock<&Proof> =
    LazyLock::new(|| Cluster::start().prepare(0, ProofKind::Valid(0)).0);

fn is_accepted(commitment: &[u8], proof: &[u8], projection: &Projection) -> bool {
    let input = ProofInput {
        bank: 0,
        commitment,
        proof,
        projection,
    };
    let is_match =
        |claim: &MaskClaim| claim.check(&PROOF.context, get_subset_key(claim.get_subset()));
    verify_batch(&PROOF.context, &[input])
        .remove(0)
        .is_ok_and(|verified| verified.into_mask_claims().iter().all(is_match))
}

/// A body is accepted if and only if no byte of it is changed.
pub fn check_body(edits: &[u8]) -> bool {
    let Proof {
        context, update, ..
    } = *PROOF;
    let parameters = &context.parameters;
    let original = [&update.commitment[..], &update.proof, &update.masked_update].concat();
    let body = apply_edits(&original, edits);
    let (commitment, rest) = body.split_at(body.len().min(parameters.get_commitment_len()));
    let (proof, masked_update) = rest.split_at(rest.len().min(parameters.get_proof_len()));
    _ = read_masked_update_digest(parameters, commitment);
    _ = verify_bounds(context, 0, commitment, proof);
    _ = MaskedSum::new(parameters).add(masked_update);
    _ = CommitmentSum::new(parameters).add(commitment);
    _ = MaskSum::new(parameters).add(context, 0, 0, commitment, get_subset_key(0));
    let projection = project(context, 0, commitment, proof, masked_update);
    assert_eq!(
        projection
            .as_ref()
            .is_ok_and(|projection| is_accepted(commitment, proof, projection)),
        body == original
    );
    projection.is_ok() && body != original
}

/// A value that one node sends to another passes its check if and only if it is unchanged. The
/// first byte of `input` selects the value.
pub fn check_proof_value(input: &[u8]) -> bool {
    let Some((selector, edits)) = input.split_first() else {
        return false;
    };
    let Proof {
        context,
        update,
        mask_sums,
        mask_claims,
        ..
    } = *PROOF;
    let (parameters, key) = (&context.parameters, get_subset_key(0));
    let (mut masked_sum, mut commitments) =
        (MaskedSum::new(parameters), CommitmentSum::new(parameters));
    masked_sum.add(&update.masked_update).unwrap();
    commitments.add(&update.commitment).unwrap();
    let passes_audit = |aggregate: Result<Aggregate, SumError>| {
        aggregate.is_ok_and(|aggregate| audit(parameters, &commitments, &aggregate).is_ok())
    };
    let check_edited = |original: Vec<u8>, inspect: &Inspect| {
        let bytes = apply_edits(&original, edits);
        let inspected = inspect(&bytes);
        assert!(inspected.is_some() || bytes != original);
        inspected.is_some_and(|(encoded, is_valid)| {
            assert_eq!(is_valid, encoded == original);
            !is_valid
        })
    };
    match selector % 5 {
        0 => check_edited(masked_sum.encode(), &|bytes| {
            let sum = MaskedSum::decode(parameters, bytes).ok()?;
            Some((
                sum.encode(),
                passes_audit(unmask(parameters, &sum, mask_sums)),
            ))
        }),
        1 => check_edited(mask_sums[0].encode(), &|bytes| {
            let mut sums = mask_sums.clone();
            sums[0] = MaskSum::decode(parameters, 0, bytes).ok()?;
            Some((
                sums[0].encode(),
                passes_audit(unmask(parameters, &masked_sum, &sums)),
            ))
        }),
        2 => check_edited(
            unmask(parameters, &masked_sum, mask_sums).unwrap().encode(),
            &|bytes| {
                let aggregate = Aggregate::decode(parameters, bytes).ok()?;
                Some((aggregate.encode(), passes_audit(Ok(aggregate))))
            },
        ),
        3 => check_edited(encode(&mask_claims.as_ref().unwrap()[0]), &|bytes| {
            let claim: MaskClaim = decode(bytes).ok()?;
            Some((encode(&claim), claim.check(context, key)))
        }),
        _ => {
            let projection = project(
                context,
                0,
                &update.commitment,
                &update.proof,
                &update.masked_update,
            );
            check_edited(encode(&projection.unwrap()), &|bytes| {
                let projection = decode(bytes).ok()?;
                Some((
                    encode(&projection),
                    is_accepted(&update.commitment, &update.proof, &projection),
                ))
            })
        }
    }
}
