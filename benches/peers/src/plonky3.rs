//! Plonky3: a STARK over Goldilocks with hiding FRI and salted Merkle trees.
//!
//! A row holds 16 bits per coordinate, then the sum of the squares of all earlier rows.
//! The last row holds the bits of the norm slack instead of coordinates.

use anyhow::{Result, anyhow};
use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_blake3::Blake3;
use p3_challenger::{HashChallenger, SerializingChallenger64};
use p3_commit::{ExtensionMmcs, PolynomialSpace};
use p3_dft::Radix2DitParallel;
use p3_field::{PrimeCharacteristicRing, extension::BinomialExtensionField};
use p3_fri::{FriParameters, HidingFriPcs};
use p3_goldilocks::Goldilocks;
use p3_keccak::{KeccakF, VECTOR_LEN};
use p3_matrix::dense::RowMajorMatrix;
use p3_merkle_tree::MerkleTreeHidingMmcs;
use p3_symmetric::{CompressionFunctionFromHasher, PaddingFreeSponge, SerializingHasher};
use p3_uni_stark::{Domain, StarkConfig, StarkGenericConfig};
use rand::rngs::StdRng;

use crate::system::{COORDINATE_BOUND, Statement, System, split_coordinate, sum_squares};

const COORDINATE_BITS: usize = 16;
/// Conjectured soundness is `log_blowup * query_count + GRINDING_BITS`.
const SECURITY_BITS: usize = 128;
const GRINDING_BITS: usize = 8;
/// Elements per leaf salt and number of random codewords: 128 bits each.
const RANDOM_ELEMENT_COUNT: usize = 2;

type Challenge = BinomialExtensionField<Goldilocks, 2>;
type HidingMmcs<Packing, Word, Hash, const WORDS: usize> = MerkleTreeHidingMmcs<
    Packing,
    Word,
    SerializingHasher<Hash>,
    CompressionFunctionFromHasher<Hash, 2, WORDS>,
    StdRng,
    2,
    WORDS,
    RANDOM_ELEMENT_COUNT,
>;
type Keccak = PaddingFreeSponge<KeccakF, 25, 17, 4>;
type KeccakMmcs = HidingMmcs<[Goldilocks; VECTOR_LEN], [u64; VECTOR_LEN], Keccak, 4>;
type Blake3Mmcs = HidingMmcs<Goldilocks, u8, Blake3, 32>;
type Pcs<M> = HidingFriPcs<
    Goldilocks,
    Radix2DitParallel<Goldilocks>,
    M,
    ExtensionMmcs<Goldilocks, Challenge, M>,
    StdRng,
>;
type Challenger = SerializingChallenger64<Goldilocks, HashChallenger<u8, Blake3, 32>>;
type Config<M> = StarkConfig<Pcs<M>, Challenge, Challenger>;

/// Blowup 2 and wide rows. Keccak proves faster than BLAKE3 only when compiled for AVX-512.
pub fn create_fastest_prover(statement: Statement) -> Result<Box<dyn System>> {
    let air = BoundsAir::new(statement, -0.4);
    if cfg!(target_feature = "avx512f") {
        let keccak = Keccak::new(KeccakF {});
        let compression = CompressionFunctionFromHasher::new(keccak);
        let mmcs = KeccakMmcs::new(
            SerializingHasher::new(keccak),
            compression,
            0,
            rand::make_rng(),
        );
        Ok(Box::new((air, create_config(mmcs, 1))))
    } else {
        Ok(Box::new((air, create_config(create_blake3_mmcs(), 1))))
    }
}

/// Blowup 4, narrow rows and BLAKE3.
pub fn create_fastest_verifier(statement: Statement) -> Result<Box<dyn System>> {
    Ok(Box::new((
        BoundsAir::new(statement, 1.6),
        create_config(create_blake3_mmcs(), 2),
    )))
}

fn create_blake3_mmcs() -> Blake3Mmcs {
    let compression = CompressionFunctionFromHasher::new(Blake3);
    Blake3Mmcs::new(
        SerializingHasher::new(Blake3),
        compression,
        0,
        rand::make_rng(),
    )
}

fn create_config<M: Clone>(mmcs: M, log_blowup: usize) -> Config<M> {
    let parameters = FriParameters {
        log_blowup,
        log_final_poly_len: 5,
        max_log_arity: 3,
        num_queries: (SECURITY_BITS - GRINDING_BITS) / log_blowup,
        batch_proof_of_work_bits: 0,
        commit_proof_of_work_bits: 0,
        query_proof_of_work_bits: GRINDING_BITS,
        mmcs: ExtensionMmcs::new(mmcs.clone()),
    };
    let dft = Radix2DitParallel::default();
    let pcs = Pcs::new(
        dft,
        mmcs,
        parameters,
        RANDOM_ELEMENT_COUNT,
        rand::make_rng(),
    );
    StarkConfig::new(pcs, Challenger::from_hasher(vec![], Blake3))
}

struct BoundsAir {
    statement: Statement,
    row_count: usize,
    coordinates_per_row: usize,
}

impl BoundsAir {
    /// Uses about `dimension^0.7 * 2^log_row_factor` rows, and at least the 2^8 that hiding needs.
    fn new(statement: Statement, log_row_factor: f64) -> Self {
        let log_row_count = (statement.dimension as f64).log2() * 0.7 + log_row_factor;
        let row_count = 1usize << log_row_count.round().max(8.0) as u32;
        let slack_width = statement.count_slack_bits().div_ceil(COORDINATE_BITS);
        let coordinates_per_row = statement.dimension.div_ceil(row_count - 1).max(slack_width);
        Self {
            statement,
            row_count,
            coordinates_per_row,
        }
    }

    fn build_trace(&self, witness: &[i32]) -> RowMajorMatrix<Goldilocks> {
        let split_bits =
            |value: u64, count| (0..count).map(move |k| Goldilocks::new(value >> k & 1));
        let mut padded = witness.to_vec();
        padded.resize((self.row_count - 1) * self.coordinates_per_row, 0);
        let mut cells = Vec::with_capacity(self.row_count * self.width());
        let mut sum = 0;
        for row in padded.chunks(self.coordinates_per_row) {
            for (low_bits, top_digit) in row.iter().copied().map(split_coordinate) {
                cells.extend(split_bits(low_bits as u64, COORDINATE_BITS - 1));
                cells.push(Goldilocks::from_i32(top_digit));
            }
            cells.push(Goldilocks::new(sum));
            sum += sum_squares(row);
        }
        let slack = self.statement.compute_slack(witness);
        cells.extend(split_bits(slack, self.statement.count_slack_bits()));
        cells.resize(self.row_count * self.width() - 1, Goldilocks::ZERO);
        cells.push(Goldilocks::new(sum));
        RowMajorMatrix::new(cells, self.width())
    }
}

impl BaseAir<Goldilocks> for BoundsAir {
    fn width(&self) -> usize {
        self.coordinates_per_row * COORDINATE_BITS + 1
    }

    fn max_constraint_degree(&self) -> Option<usize> {
        Some(2)
    }
}

impl<AB: AirBuilder<F = Goldilocks>> Air<AB> for BoundsAir {
    fn eval(&self, builder: &mut AB) {
        let combine_bits = |bits: &[AB::Var]| {
            bits.iter()
                .rfold(AB::Expr::ZERO, |sum, &bit| sum.double() + bit)
        };
        let window = builder.main();
        let sum_index = self.width() - 1;
        let (bits, sum) = (
            &window.current_slice()[..sum_index],
            window.current_slice()[sum_index],
        );
        let mut next_sum: AB::Expr = sum.into();
        for coordinate in bits.as_chunks::<COORDINATE_BITS>().0 {
            builder.assert_bools(*coordinate);
            let [low_bits @ .., top_bit] = coordinate;
            let offset = (*top_bit - AB::Expr::ONE) * Goldilocks::from_i32(COORDINATE_BOUND);
            next_sum += (combine_bits(low_bits) + offset).square();
        }
        let slack = combine_bits(&bits[..self.statement.count_slack_bits()]);
        let bound = Goldilocks::from_u64(self.statement.squared_norm_bound);
        builder.when_first_row().assert_zero(sum);
        builder
            .when_transition()
            .assert_eq(window.next_slice()[sum_index], next_sum);
        builder.when_last_row().assert_eq(slack + sum, bound);
    }
}

impl<SC> System for (BoundsAir, SC)
where
    SC: StarkGenericConfig<Challenge = Challenge, Challenger = Challenger>,
    Domain<SC>: PolynomialSpace<Val = Goldilocks>,
{
    fn prove(&self, witness: &[i32]) -> Result<Vec<u8>> {
        let (air, config) = self;
        let proof = p3_uni_stark::prove(config, air, air.build_trace(witness), &[]);
        Ok(postcard::to_stdvec(
            &proof.map_err(|error| anyhow!("{error:?}"))?,
        )?)
    }

    fn verify(&self, proof: &[u8]) -> Result<()> {
        let (air, config) = self;
        p3_uni_stark::verify(config, air, &postcard::from_bytes(proof)?, &[])
            .map_err(|error| anyhow!("{error:?}"))
    }
}
