//! Groth16 on BN254: 17 constraints per coordinate, and no commitment to the vector.

use anyhow::{Context, Result, ensure};
use ark_bn254::{Bn254, Fr};
use ark_ff::{Field, UniformRand};
use ark_groth16::{PreparedVerifyingKey, Proof, ProvingKey};
use ark_relations::gr1cs::{
    ConstraintSynthesizer, ConstraintSystem, ConstraintSystemRef, LinearCombination, Matrix,
    R1CS_PREDICATE_LABEL, SynthesisError, SynthesisMode, Variable,
};
use ark_serialize::{CanonicalDeserialize, CanonicalSerialize};
use ark_std::rand::{SeedableRng, rngs::StdRng};

use crate::system::{COORDINATE_BOUND, Statement, System, split_coordinate};

const LOW_BIT_COUNT: usize = 15;

type Scheme = ark_groth16::Groth16<Bn254>;

/// Variables: `x`, `x^2` and the low bits of `x + B` for each coordinate, then the slack bits.
struct BoundsCircuit(Statement);

impl ConstraintSynthesizer<Fr> for BoundsCircuit {
    fn generate_constraints(self, system: ConstraintSystemRef<Fr>) -> Result<(), SynthesisError> {
        type Terms = LinearCombination<Fr>;
        let allocate_variable =
            || system.new_witness_variable(|| Err(SynthesisError::AssignmentMissing));
        let enforce_product =
            |a: Terms, b: Terms, c: Terms| system.enforce_r1cs_constraint(|| a, || b, || c);
        let allocate_bits = |count: usize| {
            (0..count).try_fold(Terms::zero(), |sum, k| {
                let bit = allocate_variable()?;
                enforce_product(bit.into(), bit.into(), bit.into())?;
                Ok::<_, SynthesisError>(sum + (Fr::from(1u64 << k), bit))
            })
        };
        let mut total = Terms::zero();
        for _ in 0..self.0.dimension {
            let (x, square) = (allocate_variable()?, allocate_variable()?);
            enforce_product(x.into(), x.into(), square.into())?;
            total.0.push((Fr::ONE, square));
            // x + B minus the low bits is 0 or B.
            let difference = Terms::from(x) - allocate_bits(LOW_BIT_COUNT)?;
            let shifted = difference.clone() + (Fr::from(COORDINATE_BOUND), Variable::One);
            enforce_product(difference, shifted, Terms::zero())?;
        }
        total = total + allocate_bits(self.0.count_slack_bits())?;
        let bound = (Fr::from(self.0.squared_norm_bound), Variable::One);
        enforce_product(total, Variable::One.into(), bound.into())
    }
}

struct Groth16 {
    statement: Statement,
    matrices: Vec<Matrix<Fr>>,
    proving_key: ProvingKey<Bn254>,
    verifying_key: PreparedVerifyingKey<Bn254>,
}

pub fn create_system(statement: Statement) -> Result<Box<dyn System>> {
    let mut rng = StdRng::from_seed(rand::random());
    let proving_key =
        Scheme::generate_random_parameters_with_reduction(BoundsCircuit(statement), &mut rng)?;
    // The matrices are built once, so that proving does not include constraint synthesis.
    let system = ConstraintSystem::new_ref();
    system.set_mode(SynthesisMode::Setup);
    BoundsCircuit(statement).generate_constraints(system.clone())?;
    system.finalize();
    Ok(Box::new(Groth16 {
        statement,
        matrices: system
            .to_matrices()?
            .remove(R1CS_PREDICATE_LABEL)
            .context("no R1CS matrices")?,
        verifying_key: ark_groth16::prepare_verifying_key(&proving_key.vk),
        proving_key,
    }))
}

impl System for Groth16 {
    fn prove(&self, witness: &[i32]) -> Result<Vec<u8>> {
        let split_bits = |value: u64, count| (0..count).map(move |k| Fr::from(value >> k & 1));
        let mut assignment = vec![Fr::ONE];
        for &x in witness {
            assignment.extend([Fr::from(x), Fr::from(x).square()]);
            assignment.extend(split_bits(split_coordinate(x).0 as u64, LOW_BIT_COUNT));
        }
        let slack = self.statement.compute_slack(witness);
        assignment.extend(split_bits(slack, self.statement.count_slack_bits()));

        let mut rng = StdRng::from_seed(rand::random());
        let proof = Scheme::create_proof_with_reduction_and_matrices(
            &self.proving_key,
            Fr::rand(&mut rng),
            Fr::rand(&mut rng),
            &self.matrices,
            1,
            self.matrices[0].len(),
            &assignment,
        )?;
        let mut bytes = Vec::new();
        proof.serialize_compressed(&mut bytes)?;
        Ok(bytes)
    }

    fn verify(&self, proof: &[u8]) -> Result<()> {
        let proof = Proof::deserialize_compressed(proof)?;
        ensure!(
            Scheme::verify_proof(&self.verifying_key, &proof, &[])?,
            "pairing check failed"
        );
        Ok(())
    }
}
