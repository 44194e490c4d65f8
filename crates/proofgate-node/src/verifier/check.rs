//! Parses and verifies proofs. This is the code that runs on a bank's hostile bytes.

use std::{panic::AssertUnwindSafe, sync::Arc};

use bytes::Bytes;
use proofgate_core::{Announcement, BankId, Body, Endorsed, Refusal, decision::Verification};
use proofgate_proof::{
    Projection, ProofInput, RoundContext, VerifiedProof, VerifyError, prepare_verifier, project,
    verify_batch,
};
use serde::{Deserialize, Serialize};

use crate::failpoint;

/// The proofs that are verified together.
#[derive(Serialize, Deserialize)]
pub(super) struct ProofBatch {
    pub announcement: Arc<Endorsed<Announcement>>,
    pub proofs: Vec<Proof>,
}

/// Bytes that match a bank's header.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Proof {
    pub bank: BankId,
    /// The commitment and the proof; without `projection`, the whole body.
    pub bytes: Bytes,
    /// A holder's projection of the masked update.
    pub projection: Option<Projection>,
}

/// The result for each proof; `None` if a holder's projection was not computed for it.
pub(super) type BatchResult = Vec<Option<Verification>>;

impl ProofBatch {
    /// Verifies the proofs. An empty batch only derives the round's generators.
    pub fn check_proofs(&self) -> BatchResult {
        let Ok(context) = self.announcement.statement.to_context() else {
            return Vec::new();
        };
        prepare_verifier(&context.parameters);
        check_isolating_panics(&context, &self.proofs)
    }
}

/// Verifies `proofs` as one batch. If that panics, each is verified alone to find the cause.
fn check_isolating_panics(context: &RoundContext, proofs: &[Proof]) -> BatchResult {
    match std::panic::catch_unwind(AssertUnwindSafe(|| check_together(context, proofs))) {
        Ok(results) => results,
        Err(_) if proofs.len() == 1 => vec![Some(Err(Refusal::Unverifiable))],
        Err(_) => (proofs.chunks(1))
            .flat_map(|proof| check_isolating_panics(context, proof))
            .collect(),
    }
}

fn check_together(context: &RoundContext, proofs: &[Proof]) -> BatchResult {
    let parameters = &context.parameters;
    let open = |entry: &'_ Proof| {
        failpoint::trigger(format_args!("verify_bank_{}", entry.bank));
        let mut masked_update = entry.bytes.clone();
        let mut proof = masked_update.split_to(Body::get_proof_end(parameters));
        let commitment = proof.split_to(parameters.get_commitment_len());
        let compute = || project(context, entry.bank.0, &commitment, &proof, &masked_update);
        let projection = entry.projection.clone().map_or_else(compute, Ok)?;
        Ok((entry.bank.0, commitment, proof, projection))
    };
    let opened: Vec<Result<_, VerifyError>> = proofs.iter().map(open).collect();
    let inputs: Vec<_> = (opened.iter().flatten())
        .map(|(bank, commitment, proof, projection)| ProofInput {
            bank: *bank,
            commitment,
            proof,
            projection,
        })
        .collect();
    let mut verified = verify_batch(context, &inputs).into_iter();
    let results = (opened.into_iter())
        .map(|opened| opened.and_then(|_| verified.next().expect("each input has a result")));
    results
        .map(|result| match result {
            Err(VerifyError::ProjectionMismatch) => None,
            result => Some(
                result
                    .map(VerifiedProof::into_mask_claims)
                    .map_err(Refusal::from),
            ),
        })
        .collect()
}
