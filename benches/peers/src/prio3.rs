//! Prio3 SumVec over Field64 with three proofs: the range of `x + B`, with no norm bound.
//!
//! The proof bytes are the whole report. Verification is the work of both aggregators.

use anyhow::{Result, ensure};
use prio::codec::{Encode, ParameterizedDecode};
use prio::field::Field64;
use prio::flp::gadgets::{Mul, ParallelSum};
use prio::flp::types::SumVec;
use prio::vdaf::prio3::{Prio3, Prio3InputShare, Prio3PublicShare, optimal_chunk_length};
use prio::vdaf::xof::XofHmacSha256Aes128;
use prio::vdaf::{Aggregator, Client, VerifyTransition};

use crate::system::{COORDINATE_BOUND, Statement, System};

const CONTEXT: &[u8] = b"proofgate-peers";
const AGGREGATOR_COUNT: u8 = 2;
const PROOF_COUNT: u8 = 3;
/// An identifier from the specification's private-use range.
const ALGORITHM_ID: u32 = 0xFFFF_1003;

/// The nonce, the public share and one input share per aggregator.
type Report<'a> = ([u8; 16], &'a [u8], [&'a [u8]; 2]);

struct Aggregators {
    vdaf: Prio3<SumVec<Field64, ParallelSum<Field64, Mul>>, XofHmacSha256Aes128, 32>,
    verify_key: [u8; 32],
}

pub fn create_system(statement: Statement) -> Result<Box<dyn System>> {
    let chunk_length = optimal_chunk_length(16 * statement.dimension);
    let circuit = SumVec::new(
        2 * COORDINATE_BOUND as u64,
        statement.dimension,
        chunk_length,
    )?;
    Ok(Box::new(Aggregators {
        vdaf: Prio3::new(AGGREGATOR_COUNT, PROOF_COUNT, ALGORITHM_ID, circuit)?,
        verify_key: rand::random(),
    }))
}

impl System for Aggregators {
    fn prove(&self, witness: &[i32]) -> Result<Vec<u8>> {
        let measurement = witness
            .iter()
            .map(|x| (x + COORDINATE_BOUND) as u64)
            .collect();
        let nonce = rand::random();
        let (public_share, shares) = self.vdaf.shard(CONTEXT, &measurement, &nonce)?;
        let shares = [shares[0].get_encoded()?, shares[1].get_encoded()?];
        let report: Report = (
            nonce,
            &public_share.get_encoded()?,
            [&shares[0], &shares[1]],
        );
        Ok(postcard::to_stdvec(&report)?)
    }

    fn verify(&self, proof: &[u8]) -> Result<()> {
        let Self { vdaf, verify_key } = self;
        let (nonce, public_share, shares): Report = postcard::from_bytes(proof)?;
        let public_share = Prio3PublicShare::get_decoded_with_param(vdaf, public_share)?;
        let (mut states, mut verifier_shares) = (Vec::new(), Vec::new());
        for (index, share) in shares.into_iter().enumerate() {
            let share = Prio3InputShare::get_decoded_with_param(&(vdaf, index), share)?;
            let (state, verifier_share) = vdaf.verify_init(
                verify_key,
                CONTEXT,
                index,
                &(),
                &nonce,
                &public_share,
                &share,
            )?;
            states.push(state);
            verifier_shares.push(verifier_share);
        }
        let message = vdaf.verifier_shares_to_message(CONTEXT, &(), verifier_shares)?;
        for state in states {
            let transition = vdaf.verify_next(CONTEXT, state, message.clone())?;
            ensure!(
                matches!(transition, VerifyTransition::Finish(_)),
                "verification did not finish in one round"
            );
        }
        Ok(())
    }
}
