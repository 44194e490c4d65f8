//! Submissions that bypass the checks of the bank's library.

use proofgate_checker::Behavior;
use proofgate_client::Bank;
use proofgate_core::Submission;
use proofgate_proof::{ProvenUpdate, RoundContext, dishonest};

const TAG_BYTES: usize = 32;

/// Converts an update within the coordinate bound.
pub(crate) fn narrow_update(update: &[i32]) -> Vec<i16> {
    update.iter().map(|&value| value as i16).collect()
}

/// Proves `update`, with the defect in the proof or the masked update that `behavior` calls for.
pub(crate) fn forge_proof(
    behavior: Behavior,
    context: &RoundContext,
    bank: u32,
    update: &[i32],
) -> ProvenUpdate {
    let mut proven = match behavior {
        Behavior::WrongBlinder => {
            dishonest::prove_with_wrong_blinder(context, bank, &narrow_update(update))
        }
        Behavior::WrongMask => {
            dishonest::prove_with_wrong_mask(context, bank, &narrow_update(update))
        }
        _ => dishonest::prove_unchecked(context, bank, update),
    };
    match behavior {
        Behavior::SwappedUpdate => {
            let opposite: Vec<_> = update.iter().map(|value| -value).collect();
            proven.masked_update =
                dishonest::prove_unchecked(context, bank, &opposite).masked_update;
        }
        Behavior::CorruptProof => {
            // The proof ends with one tag per subset. Only key holders check those, and verifiers all the rest.
            let verified_length =
                proven.proof.len() - TAG_BYTES * context.parameters.get_subset_count();
            let bit_index = rand::random_range(0..verified_length * 8);
            proven.proof[bit_index / 8] ^= 1 << (bit_index % 8);
        }
        _ => {}
    }
    proven
}

/// Labels `proven` with `context`, and signs it as `bank`.
pub(crate) fn sign_proof(bank: &Bank, context: &RoundContext, proven: &ProvenUpdate) -> Submission {
    Submission::sign(
        context,
        bank.get_id(),
        proven,
        bank.get_session().get_identity().get_signing_key(),
    )
}

/// Takes the proof out of `submission`.
pub(crate) fn extract_proof(
    context: &RoundContext,
    submission: &Submission,
) -> anyhow::Result<ProvenUpdate> {
    let body = submission
        .header
        .statement
        .open_body(&context.parameters, &submission.body)?;
    Ok(ProvenUpdate {
        commitment: body.commitment.to_vec(),
        proof: body.proof.to_vec(),
        masked_update: body.masked_update.to_vec(),
    })
}
