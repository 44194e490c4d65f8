//! proofgate with three coordinators. Proving includes masking, and verification includes the
//! digest and the projection of the masked update. The coordinators' mask claims are not timed.

use anyhow::Result;
use proofgate_proof::{Parameters, ProofInput, RoundContext, SecretKey};

use crate::system::{COORDINATE_BOUND, Statement, System};

const BANK: u32 = 0;
const MAX_PARTICIPANTS: u32 = 3000;
const SUBSET_COUNT: usize = 3;

struct Proofgate(RoundContext);

pub fn create_system(statement: Statement) -> Result<Box<dyn System>> {
    let parameters = Parameters::new(
        statement.dimension,
        COORDINATE_BOUND as u16,
        statement.squared_norm_bound,
        MAX_PARTICIPANTS,
        SUBSET_COUNT,
    )?;
    Ok(Box::new(Proofgate(RoundContext {
        cluster_id: rand::random(),
        round: 1,
        model_hash: rand::random(),
        parameters,
        subset_keys: (0..SUBSET_COUNT)
            .map(|_| SecretKey::generate().get_public_key())
            .collect(),
    })))
}

impl System for Proofgate {
    fn prove(&self, witness: &[i32]) -> Result<Vec<u8>> {
        let update = witness
            .iter()
            .map(|&x| i16::try_from(x))
            .collect::<Result<Vec<_>, _>>()?;
        let proven = proofgate_proof::prove(&self.0, BANK, &update)?;
        Ok([proven.commitment, proven.proof, proven.masked_update].concat())
    }

    fn verify(&self, proof: &[u8]) -> Result<()> {
        self.verify_batch(&[proof])
    }

    fn has_batch_verifier(&self) -> bool {
        true
    }

    fn verify_batch(&self, proofs: &[&[u8]]) -> Result<()> {
        let mut submissions = Vec::new();
        for bytes in proofs {
            let (commitment, remainder) = bytes.split_at(self.0.parameters.get_commitment_len());
            let (proof, masked_update) = remainder.split_at(self.0.parameters.get_proof_len());
            let projection =
                proofgate_proof::project(&self.0, BANK, commitment, proof, masked_update)?;
            submissions.push((commitment, proof, projection));
        }
        let inputs: Vec<_> = submissions
            .iter()
            .map(|(commitment, proof, projection)| ProofInput {
                bank: BANK,
                commitment,
                proof,
                projection,
            })
            .collect();
        for result in proofgate_proof::verify_batch(&self.0, &inputs) {
            result?;
        }
        Ok(())
    }

    fn get_payload_len(&self) -> usize {
        self.0.parameters.get_masked_update_len()
    }
}
