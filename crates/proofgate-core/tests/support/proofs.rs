//! Real proofs with their verdicts and mask sums, computed once per process.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock, Mutex, OnceLock},
};

use ed25519_dalek::SigningKey;
use proofgate_core::{
    decision::*,
    state::{ClusterState, Round},
    *,
};
use proofgate_proof::{
    MaskClaim, MaskSum, ProofInput, ProvenUpdate, RoundContext, SecretKey, dishonest, project,
    prove, verify_batch,
};

use super::{COORDINATE_BOUND, DIMENSION, compute_hash, get_verifier, sign_as};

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
    pub mask_claims: Result<Vec<MaskClaim>, Refusal>,
}

impl std::fmt::Debug for Proof {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.cache_key.fmt(formatter)
    }
}

/// Returns one of a few fixed keys. That of `subset` under committee `version` has the index of their sum.
pub fn get_subset_key(index: usize) -> &'static SecretKey {
    static KEYS: LazyLock<Vec<SecretKey>> = LazyLock::new(|| {
        (1..=35)
            .map(|byte| SecretKey::from_bytes(&[byte; 32]))
            .collect()
    });
    &KEYS[index % KEYS.len()]
}

/// Returns the secret of `public_key`, unless that is none of the fixed keys.
pub fn find_subset_key(public_key: [u8; 32]) -> Option<&'static SecretKey> {
    static KEYS: LazyLock<HashMap<[u8; 32], &SecretKey>> = LazyLock::new(|| {
        let keys = (0..35).map(get_subset_key);
        keys.map(|key| (key.get_public_key(), key)).collect()
    });
    KEYS.get(&public_key).copied()
}

/// Returns the context of `round` with the honest subset keys, whichever ones its announcement names.
pub fn get_honest_context(round: &Round) -> RoundContext {
    let mut context = round.to_context();
    for (subset, key) in context.subset_keys.iter_mut().enumerate() {
        *key = get_subset_key(subset + round.committee.version as usize).get_public_key();
    }
    context
}

pub fn get_proof(context: &RoundContext, bank: BankId, kind: ProofKind) -> &'static Proof {
    type Slot = Arc<OnceLock<&'static Proof>>;
    static CACHE: LazyLock<Mutex<HashMap<Digest, Slot>>> = LazyLock::new(Mutex::default);
    let cache_key = compute_hash(&(
        context.cluster_id,
        context.round,
        context.model_hash,
        context.subset_keys[0],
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
                find_subset_key(context.subset_keys[claim.get_subset()]).unwrap(),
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
            mask_sums: claims.map(sum_mask).collect(),
            mask_claims,
            update,
        }
    }

    pub fn sign(&self, key: &SigningKey) -> Submission {
        Submission::sign(&self.context, self.bank, &self.update, key)
    }

    /// Returns the result of verifying this proof as a verdict on `submission`. With the id of
    /// another proof, it is the verdict of a lying verifier.
    pub fn create_verdict(&self, submission: SubmissionId, source: Principal) -> Verdict {
        let finding = Finding::from(&self.mask_claims);
        Verdict {
            submission,
            source,
            finding,
        }
    }
}

pub fn sign_verdicts(
    round: &Round,
    verifier: Principal,
    verdicts: Vec<Verdict>,
) -> Arc<Signed<Verdicts>> {
    let announcement = round.announcement.statement.compute_digest();
    Arc::new(sign_as(
        verifier,
        Verdicts {
            announcement,
            verdicts,
        },
    ))
}

/// Answers `request` as the honest holder `coordinator`.
pub fn check_claims(
    round: &Round,
    coordinator: CoordinatorId,
    request: &ClaimRequest,
) -> Signed<ClaimChecks> {
    static CACHE: LazyLock<Mutex<HashMap<Digest, bool>>> = LazyLock::new(Mutex::default);
    let context = get_honest_context(round);
    let announcement = round.announcement.statement.compute_digest();
    let check_claim = |subset, claim: &MaskClaim| {
        let key = compute_hash(&(
            context.round,
            context.model_hash,
            context.subset_keys[0],
            format!("{:?}", context.parameters),
            claim,
        ));
        let known = CACHE.lock().unwrap().get(&key).copied();
        let is_match = known.unwrap_or_else(|| {
            claim.check(
                &context,
                find_subset_key(context.subset_keys[subset]).unwrap(),
            )
        });
        CACHE.lock().unwrap().insert(key, is_match);
        Some(is_match)
    };
    sign_as(
        coordinator,
        request.check_claims(announcement, check_claim).unwrap(),
    )
}

/// Has the honest `holders` check the claims of `agreements`, and returns the decisions of all waves as one entry.
pub fn decide_agreements(
    state: &ClusterState,
    agreements: Vec<Agreement>,
    holders: &[CoordinatorId],
) -> Decisions {
    let round = state.round.as_ref().expect("a round is in progress");
    let context = round.to_decision_context(&state.registry);
    let mut tally = ClaimTally::new(context.into(), agreements);
    loop {
        let requests = tally.plan_requests(holders);
        if requests.is_empty() || tally.is_settled() {
            return tally.take_decisions(true).unwrap_or_default();
        }
        for (holder, request) in requests {
            tally
                .record(holder, check_claims(round, holder, &request))
                .unwrap();
        }
    }
}

/// Returns the agreement of verifiers 0 and 1, each from its own copy, on the proof as `submission`.
pub fn create_agreement(round: &Round, proof: &Proof, submission: SubmissionId) -> Agreement {
    let sign = |node| sign_verdicts(round, node, vec![proof.create_verdict(submission, node)]);
    Agreement {
        submission,
        statements: [0, 1].map(get_verifier).map(sign).to_vec(),
        claims: proof.mask_claims.clone().unwrap_or_default(),
    }
}

/// Returns the entry that decides `submissions` in the current round, with complete evidence.
pub fn create_decisions(state: &ClusterState, submissions: &[(&Proof, SubmissionId)]) -> Decisions {
    let round = state.round.as_ref().expect("a round is in progress");
    let agreements = submissions
        .iter()
        .map(|&(proof, id)| create_agreement(round, proof, id));
    let holders = Vec::from_iter(state.list_active_members().map(|member| member.id));
    decide_agreements(state, agreements.collect(), &holders)
}
