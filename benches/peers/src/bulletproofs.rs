//! Bulletproofs+ (Tari): aggregated 16-bit range proofs of `x + B`, with no norm bound.
//!
//! The proof bytes include the Pedersen commitment that each coordinate needs.

use anyhow::{Context, Error, Result};
use curve25519_dalek::{RistrettoPoint, Scalar, ristretto::CompressedRistretto};
use tari_bulletproofs_plus::{
    Transcript,
    commitment_opening::CommitmentOpening,
    generators::pedersen_gens::ExtensionDegree,
    range_parameters::RangeParameters,
    range_proof::VerifyAction,
    range_statement::RangeStatement,
    range_witness::RangeWitness,
    ristretto::{RistrettoRangeProof, create_pedersen_gens_with_extension_degree},
};

use crate::system::{COORDINATE_BOUND, Statement, System};

/// Coordinates per range proof. The range proofs of one vector are verified as a batch.
const CHUNK_LENGTH: usize = 256;
const TRANSCRIPT_LABEL: &[u8] = b"proofgate-peers";

/// The commitments and the range proof of each chunk.
type Chunks = Vec<(Vec<[u8; 32]>, Vec<u8>)>;

struct Bulletproofs(RangeParameters<RistrettoPoint>);

pub fn create_system(_: Statement) -> Result<Box<dyn System>> {
    let generators = create_pedersen_gens_with_extension_degree(ExtensionDegree::DefaultPedersen);
    let parameters = RangeParameters::init(16, CHUNK_LENGTH, generators).map_err(Error::msg)?;
    Ok(Box::new(Bulletproofs(parameters)))
}

impl Bulletproofs {
    fn create_statement(
        &self,
        commitments: Vec<RistrettoPoint>,
    ) -> Result<RangeStatement<RistrettoPoint>> {
        let minimum_values = vec![None; commitments.len()];
        RangeStatement::init(self.0.clone(), commitments, minimum_values, None).map_err(Error::msg)
    }
}

impl System for Bulletproofs {
    fn prove(&self, witness: &[i32]) -> Result<Vec<u8>> {
        let mut chunks = Chunks::new();
        for chunk in witness.chunks(CHUNK_LENGTH) {
            let (mut commitments, mut openings) = (Vec::new(), Vec::new());
            for index in 0..chunk.len().next_power_of_two() {
                let value = (chunk.get(index).unwrap_or(&0) + COORDINATE_BOUND) as u64;
                let blinders = vec![Scalar::random(&mut rand::rng())];
                let commitment = self.0.pc_gens().commit(&Scalar::from(value), &blinders);
                commitments.push(commitment.map_err(Error::msg)?);
                openings.push(CommitmentOpening::new(value, blinders));
            }
            let statement = self.create_statement(commitments)?;
            let mut transcript = Transcript::new(TRANSCRIPT_LABEL);
            let openings = RangeWitness::init(openings).map_err(Error::msg)?;
            let proof = RistrettoRangeProof::prove(&mut transcript, &statement, &openings)
                .map_err(Error::msg)?;
            let commitments = statement.commitments_compressed.iter().map(|point| point.0);
            chunks.push((commitments.collect(), proof.to_bytes()));
        }
        Ok(postcard::to_stdvec(&chunks)?)
    }

    fn verify(&self, proof: &[u8]) -> Result<()> {
        let (mut statements, mut proofs) = (Vec::new(), Vec::new());
        for (commitments, proof) in postcard::from_bytes::<Chunks>(proof)? {
            let points = commitments
                .into_iter()
                .map(|bytes| CompressedRistretto(bytes).decompress());
            let points = points
                .collect::<Option<_>>()
                .context("a commitment is not a valid point")?;
            statements.push(self.create_statement(points)?);
            proofs.push(RistrettoRangeProof::from_bytes(&proof).map_err(Error::msg)?);
        }
        let mut transcripts = vec![Transcript::new(TRANSCRIPT_LABEL); proofs.len()];
        RistrettoRangeProof::verify_batch(
            &mut transcripts,
            &statements,
            &proofs,
            VerifyAction::VerifyOnly,
        )
        .map_err(Error::msg)?;
        Ok(())
    }
}
