//! Real proofs with their verdicts and mask sums, computed once per process.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock, Mutex, OnceLock},
};

use ed25519_dalek::SigningKey;
use proofgate_core::{decision::*, *};
use proofgate_proof::{
    MaskClaim, MaskSum, ProofInput, ProvenUpdate, RoundContext, SecretKey, dishonest, project,
    prove, verify_batch,
};

use super::{COORDINATE_BOUND, DIMENSION, compute_hash};

/// How a proof is made.
#[derive(Clone, Copy, Debug)]
pub enum ProofKind {
    /// An update within the bounds; the number selects its values.
    Valid(u8),
    OverBound,
    WrongMask,
    /// A proof that was made for another round.
    Replayed(&'static Proof),
}

pub struct Proof {
    cache_key: Digest,
    pub context: RoundContext,
    pub bank: BankId,
    pub values: Vec<i32>,
    pub update: ProvenUpdate,
    /// Whether the bank followed the protocol. This is known by construction, not from the verifier.
    pub is_valid: bool,
    /// By subset; empty unless the proof verifies.
    pub mask_sums: Vec<MaskSum>,
    projection: Result<proofgate_proof::Projection, Refusal>,
    pub mask_claims: Result<Vec<MaskClaim>, Refusal>,
    /// Whether each of `mask_claims` matches.
    pub claim_matches: Vec<bool>,
}

impl std::fmt::Debug for Proof {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.cache_key.fmt(formatter)
    }
}

pub fn get_subset_key(subset: usize) -> &'static SecretKey {
    static KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(|| {
        (1..=35)
            .map(|byte| SecretKey::from_bytes(&[byte; 32]))
            .collect()
    });
    &KEYS[subset]
}

pub fn get_proof(context: &RoundContext, bank: BankId, kind: ProofKind) -> &'static Proof {
    type Slot = Arc<OnceLock<&'static Proof>>;
    static CACHE: LazyLock<Mutex<HashMap<Digest, Slot>>> = LazyLock::new(Mutex::default);
    let cache_key = compute_hash(&(
        context.round,
        context.model_hash,
        bank,
        format!("{:?} {kind:?}", context.parameters),
    ));
    let slot = CACHE.lock().unwrap().entry(cache_key).or_default().clone();
    slot.get_or_init(|| Box::leak(Box::new(Proof::compute(cache_key, context, bank, kind))))
}

impl Proof {
    fn compute(cache_key: Digest, context: &RoundContext, bank: BankId, kind: ProofKind) -> Self {
        let bound = i16::try_from(COORDINATE_BOUND).unwrap();
        let coordinates: Vec<i16> = cache_key.0[..DIMENSION]
            .iter()
            .map(|&byte| i16::from(byte) % (2 * bound + 1) - bound)
            .collect();
        let update = match kind {
            ProofKind::Valid(_) => prove(context, bank.0, &coordinates).unwrap(),
            ProofKind::OverBound => dishonest::prove_unchecked(context, bank.0, &[100; DIMENSION]),
            ProofKind::WrongMask => dishonest::prove_with_wrong_mask(context, bank.0, &coordinates),
            ProofKind::Replayed(original) => original.update.clone(),
        };
        let (commitment, proof) = (&update.commitment[..], &update.proof[..]);
        let projection = project(context, bank.0, commitment, proof, &update.masked_update)
            .map_err(Refusal::from);
        let mask_claims = projection
            .as_ref()
            .map_err(Refusal::clone)
            .and_then(|projection| {
                let input = ProofInput {
                    bank: bank.0,
                    commitment,
                    proof,
                    projection,
                };
                Ok(verify_batch(context, &[input])
                    .remove(0)?
                    .into_mask_claims())
            });
        let claims = mask_claims.iter().flatten();
        let sum_mask = |claim: &MaskClaim| {
            let mut sum = MaskSum::new(&context.parameters);
            sum.add(
                context,
                bank.0,
                claim.get_subset(),
                commitment,
                get_subset_key(claim.get_subset()),
            )
            .unwrap();
            sum
        };
        Self {
            cache_key,
            context: context.clone(),
            bank,
            values: coordinates.into_iter().map(i32::from).collect(),
            is_valid: matches!(kind, ProofKind::Valid(_)),
            mask_sums: claims.clone().map(sum_mask).collect(),
            claim_matches: claims
                .map(|claim| claim.check(context, get_subset_key(claim.get_subset())))
                .collect(),
            projection,
            mask_claims,
            update,
        }
    }

    pub fn sign(&self, key: &SigningKey) -> Submission {
        Submission::sign(&self.context, self.bank, &self.update, key)
    }

    /// Returns the result of verifying this proof as a verdict on `submission`, decoded from the
    /// bytes that a verifier sends. With the id of another proof, it is the verdict of a lying verifier.
    pub fn create_verdict(&self, submission: SubmissionId) -> Verdict {
        encoding::decode(&encoding::encode(&(
            submission,
            self.projection.as_ref().ok(),
            &self.mask_claims,
        )))
        .unwrap()
    }

    /// Returns the decision after `verifier_count` equal verdicts.
    pub fn create_decision(&self, submission: SubmissionId, verifier_count: u32) -> Decision {
        let mut queue = LeaseQueue::new(verifier_count);
        queue.push(submission);
        let agreement = (0..verifier_count).find_map(|node| {
            queue
                .record(super::get_verifier(node), self.create_verdict(submission))
                .agreement
        });
        agreement.unwrap().decide(&self.claim_matches)
    }
}
