//! The protocol steps of the prover.

use std::iter::repeat_n;
use std::mem;
use std::ops::Range;

use ark_ff::{AdditiveGroup, BigInt, Field, PrimeField};
use curve25519_dalek::RistrettoPoint;
use zeroize::Zeroizing;

use super::commit::commit_rows;
use super::gram::multiply_coordinates;
use super::lookup::prove_lookup;
use super::sumcheck::{Sender, prove_columns, prove_rows};
use super::witness::Witness;
use crate::arithmetic::field::{Scalar, SecretScalars};
use crate::arithmetic::multilinear::{add_elements, build_equality_table};
use crate::arithmetic::parallel::Executor;
use crate::arithmetic::unreduced::{compute_inner_product, compute_word_product};
use crate::layout::parameters::RoundContext;
use crate::layout::segment::AuxiliaryLayout;
use crate::primitives::generators::{Generators, sum_multiples};
use crate::primitives::stream::Stream;
use crate::protocol::claim::{MaskClaim, SegmentClaim};
use crate::protocol::link::LinkTests;
use crate::protocol::messages::{Announcement, Commitment, PointBytes, Proof};
use crate::protocol::opening::{OpeningWeights, list_opening_challenges};
use crate::protocol::relation::{Relation, combine_evaluations};
use crate::protocol::seed::MaskSeed;
use crate::protocol::transcript::Transcript;

/// `curve25519-dalek` switches from Straus's method to Pippenger's at the end of this range, but
/// Pippenger's is faster from its start. Zero terms pad a multiplication up to the switch.
const PADDED_TERM_COUNTS: Range<usize> = 120..190;

/// One step of the prover. A stage absorbs the previous message only when it starts, so a
/// dishonest prover can alter that message between two stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    MaskUpdate,
    CommitRows,
    SampleAuxiliary,
    CommitAuxiliary,
    ProveLink,
    ProveRows,
    ProveLookup,
    ProveColumns,
    Announce,
    Respond,
    TagClaims,
}

pub const STAGES: [Stage; 11] = [
    Stage::MaskUpdate,
    Stage::CommitRows,
    Stage::SampleAuxiliary,
    Stage::CommitAuxiliary,
    Stage::ProveLink,
    Stage::ProveRows,
    Stage::ProveLookup,
    Stage::ProveColumns,
    Stage::Announce,
    Stage::Respond,
    Stage::TagClaims,
];

/// The prover of one segment.
pub struct Prover<'a> {
    pub context: &'a RoundContext,
    pub bank: u32,
    pub witness: &'a Witness<'a>,
    pub seeds: Vec<MaskSeed>,
    pub masked_update: Vec<u8>,
    /// It has only this segment's rows until [`Stage::CommitRows`] has run for all segments.
    pub commitment: Commitment,
    pub proof: Proof,
    pub transcript: Transcript,
    /// `a`, followed by the blinder of `P`.
    pub auxiliary: SecretScalars,
    /// `m`, followed by the blinder of `M`.
    pub auxiliary_mask: SecretScalars,
    /// Per link test and row, the inner product of the update with the test's column factors.
    link_row_sums: Vec<SecretScalars>,
    /// `f`, `x` with its row variables bound, and the pad row `o`.
    pub opened_rows: [SecretScalars; 3],
    /// `s`.
    pub opening_mask: SecretScalars,
    /// The blinders of `C_r`.
    pub row_blinders: SecretScalars,
    /// The blinders of `A_r` and of `S`.
    pub proof_blinders: SecretScalars,
    randomness: Stream,
    executor: Executor,
}

impl<'a> Prover<'a> {
    /// Derives the seeds of the segment of `witness` from the encapsulated `seeds`, and draws its nonce.
    pub fn new(
        context: &'a RoundContext,
        bank: u32,
        witness: &'a Witness<'a>,
        encapsulations: &[[u8; 32]],
        seeds: &[MaskSeed],
        mut randomness: Stream,
    ) -> Self {
        let parameters = witness.parameters;
        let seeds = seeds
            .iter()
            .map(|seed| seed.derive_segment_seed(parameters))
            .collect();
        let commitment = Commitment {
            encapsulations: encapsulations.to_vec(),
            ..Commitment::default()
        };
        let mut proof = Proof::default();
        proof.header.nonce = randomness.read_bytes();
        Self {
            context,
            bank,
            witness,
            seeds,
            masked_update: Vec::new(),
            commitment,
            proof,
            transcript: Transcript::new(context, parameters, bank),
            auxiliary: Default::default(),
            auxiliary_mask: Default::default(),
            link_row_sums: Vec::new(),
            opened_rows: Default::default(),
            opening_mask: Default::default(),
            row_blinders: Default::default(),
            proof_blinders: Default::default(),
            randomness,
            executor: Executor::new(parameters.get_dimension()),
        }
    }

    pub fn run_stage(&mut self, stage: Stage) {
        match stage {
            Stage::MaskUpdate => self.mask_update(),
            Stage::CommitRows => self.commit_rows(),
            Stage::SampleAuxiliary => self.sample_auxiliary(),
            Stage::CommitAuxiliary => self.commit_auxiliary(),
            Stage::ProveLink => self.prove_link(),
            Stage::ProveRows => self.prove_rows(),
            Stage::ProveLookup => prove_lookup(self.witness, &mut self.create_sender()),
            Stage::ProveColumns => self.prove_columns(),
            Stage::Announce => self.announce(),
            Stage::Respond => self.respond(),
            Stage::TagClaims => self.tag_claims(),
        }
    }

    fn mask_update(&mut self) {
        let parameters = self.witness.parameters;
        let modulus = parameters.modulus;
        self.masked_update = vec![0; modulus.get_packed_len(parameters.get_dimension())];
        let packed_rows = self
            .masked_update
            .chunks_mut(modulus.get_packed_len(parameters.column_count));
        self.executor.map(packed_rows.enumerate(), |(row, packed)| {
            let range = parameters.get_row_range(row);
            let mut residues = Vec::from_iter(
                self.witness.update[range.clone()]
                    .iter()
                    .map(|&value| modulus.encode_signed(value.into())),
            );
            let mut mask = Zeroizing::new(vec![0; range.len()]);
            for seed in &self.seeds {
                seed.open_mask_stream(modulus).fill(range.start, &mut mask);
                modulus.add_vector(&mut residues, &mask);
            }
            modulus.pack(&residues, packed);
        });
    }

    fn commit_rows(&mut self) {
        let parameters = self.witness.parameters;
        self.row_blinders = vec![Scalar::ZERO; parameters.get_row_count()].into();
        self.proof_blinders = vec![Scalar::ZERO; parameters.get_proof_row_count() + 1].into();
        for seed in &self.seeds {
            add_elements(
                &mut self.row_blinders,
                &seed.derive_row_blinders(parameters),
            );
            add_elements(
                &mut self.proof_blinders,
                &seed.derive_proof_blinders(parameters, &self.proof.header.nonce),
            );
        }
        [self.commitment.rows, self.proof.header.rows] =
            commit_rows(self.witness, [&self.row_blinders, &self.proof_blinders]);
    }

    fn sample_auxiliary(&mut self) {
        let parameters = self.witness.parameters;
        let modulus = parameters.modulus;
        let layout = AuxiliaryLayout::new(parameters);
        self.auxiliary = self.randomness.read_scalars(layout.len + 1);
        self.opened_rows[2] = self
            .randomness
            .read_scalars(2 * parameters.get_layer_round_count());
        let update = self.witness.update;
        let slack = parameters
            .get_squared_norm_bound()
            .wrapping_sub(multiply_coordinates(update, update).cast_unsigned());
        for (bit, value) in self.auxiliary[layout.slack_bits].iter_mut().enumerate() {
            *value = Scalar::from(slack >> bit & 1);
        }
        let mut residues = Zeroizing::new(vec![0; layout.link_pads.len()]);
        for seed in &self.seeds {
            modulus.subtract_vector(
                &mut residues,
                &seed.derive_link_pads(parameters, &self.proof.header.nonce),
            );
        }
        // pi = residue + q * quotient, with the quotient uniform in [2^208, 2^209).
        for (pad, &residue) in self.auxiliary[layout.link_pads]
            .iter_mut()
            .zip(residues.iter())
        {
            let mut quotient =
                Zeroizing::new([(); 4].map(|()| u64::from_le_bytes(self.randomness.read_bytes())));
            quotient[3] = quotient[3] & 0xffff | 0x1_0000;
            *pad = Scalar::from(residue)
                + Scalar::from(modulus.value) * Scalar::new(BigInt(*quotient));
        }
    }

    fn commit_auxiliary(&mut self) {
        let blinder = &self.proof_blinders[self.proof.header.rows.len()];
        self.proof
            .header
            .rows
            .push(self.commit_vector(&self.opened_rows[2], blinder));
        self.proof.header.auxiliary = self.commit_with_last_blinder(&self.auxiliary);
    }

    /// Commits to a vector that is followed by its blinder.
    fn commit_with_last_blinder(&self, vector: &[Scalar]) -> PointBytes {
        let (blinder, values) = vector
            .split_last()
            .expect("the vector ends with its blinder");
        self.commit_vector(values, blinder)
    }

    /// Returns `<values, G> + blinder * H`.
    pub fn commit_vector(&self, values: &[Scalar], blinder: &Scalar) -> PointBytes {
        let generators = Generators::get(self.witness.parameters.column_count);
        let partial_sums = self.executor.map_ranges(values.len(), |range| {
            let blinding_term = (range.start == 0).then_some((blinder, &generators.blinding));
            let term_count = range.len() + blinding_term.iter().len();
            let padding_len = if PADDED_TERM_COUNTS.contains(&term_count) {
                PADDED_TERM_COUNTS.end - term_count
            } else {
                0
            };
            sum_multiples(
                values[range.clone()]
                    .iter()
                    .zip(&generators.columns[range])
                    .chain(blinding_term)
                    .chain(repeat_n((&Scalar::ZERO, &generators.blinding), padding_len)),
            )
        });
        partial_sums.iter().sum::<RistrettoPoint>().compress().0
    }

    fn prove_link(&mut self) {
        let parameters = self.witness.parameters;
        let link_seed = self
            .transcript
            .absorb_header(&self.commitment, &self.proof.header);
        let link_tests = LinkTests::new(parameters, &link_seed);
        let nonce = &self.proof.header.nonce;
        self.proof.link.mask_projections = self
            .executor
            .map(&self.seeds, |seed| link_tests.project_mask(seed, nonce));
        self.link_row_sums = self.executor.map(&link_tests.tests, |test| {
            self.witness.multiply_rows(&test.columns)
        });
        let pads = &self.auxiliary[AuxiliaryLayout::new(parameters).link_pads];
        for ((test, row_sums), pad) in link_tests.tests.iter().zip(&self.link_row_sums).zip(pads) {
            let projection = compute_word_product(row_sums, &test.rows);
            self.proof.link.update_projections.push(projection + pad);
        }
    }

    fn create_sender(&mut self) -> Sender<'_> {
        let layout = AuxiliaryLayout::new(self.witness.parameters);
        Sender {
            transcript: &mut self.transcript,
            proof: &mut self.proof,
            round_pads: &self.auxiliary[layout.round_pads],
            layer_round_pads: &self.opened_rows[2],
            children_pads: &self.auxiliary[layout.children_pads],
        }
    }

    fn prove_rows(&mut self) {
        let (link_tests, link_row_sums) =
            (self.expand_link_tests(), mem::take(&mut self.link_row_sums));
        self.transcript.absorb_link(&self.proof.link);
        self.opened_rows[1] = prove_rows(
            self.witness,
            &mut self.create_sender(),
            &link_tests,
            &link_row_sums,
        );
    }

    fn prove_columns(&mut self) {
        let parameters = self.witness.parameters;
        self.opened_rows[0] = self
            .witness
            .combine_leaf_rows(self.transcript.challenges.get_last_query());
        let (link_tests, rows) = (self.expand_link_tests(), self.opened_rows.clone());
        self.proof.evaluations =
            prove_columns(parameters, &mut self.create_sender(), &link_tests, rows);
        let pads = &self.auxiliary[AuxiliaryLayout::new(parameters).evaluation_pads];
        add_elements(&mut self.proof.evaluations, pads);
    }

    fn announce(&mut self) {
        let parameters = self.witness.parameters;
        let layout = AuxiliaryLayout::new(parameters);
        self.transcript.absorb_evaluations(&self.proof.evaluations);
        self.auxiliary_mask = self.randomness.read_scalars(layout.len + 1);
        self.opening_mask = self.randomness.read_scalars(parameters.column_count);
        let challenges = &self.transcript.challenges;
        let column_point = &challenges.point[parameters.get_column_rounds()];
        let relation = Relation::new(
            parameters,
            &self.proof,
            challenges,
            &self.expand_link_tests(),
        );

        // F(c a + m; c) = c^2 F(a; 1) + c * linear_term + constant_term.
        let mut sum = self.auxiliary.clone();
        add_elements(&mut sum, &self.auxiliary_mask);
        let constant_term = relation.evaluate(&self.auxiliary_mask, Scalar::ZERO);
        let linear_term = relation.evaluate(&sum, Scalar::ONE)
            - relation.evaluate(&self.auxiliary, Scalar::ONE)
            - constant_term;

        let opening_mask_blinder = &self.proof_blinders[parameters.get_proof_row_count()];
        self.proof.announcement = Announcement {
            auxiliary_mask: self.commit_with_last_blinder(&self.auxiliary_mask),
            opening_mask: self.commit_vector(&self.opening_mask, opening_mask_blinder),
            linear_term: linear_term + self.auxiliary[layout.relation_pad],
            constant_term: constant_term + self.auxiliary_mask[layout.relation_pad],
            evaluation_mask: compute_inner_product(
                &self.opening_mask,
                &build_equality_table(column_point),
            ) + combine_evaluations(
                &self.auxiliary_mask[layout.evaluation_pads],
                challenges.delta,
            ),
        };
    }

    fn respond(&mut self) {
        let parameters = self.witness.parameters;
        self.transcript
            .absorb_announcement(&self.proof.announcement);
        let challenges = &self.transcript.challenges;
        let (delta, sigma) = (challenges.delta, challenges.sigma);
        let response = &mut self.proof.response;
        response.auxiliary = self
            .auxiliary
            .iter()
            .zip(self.auxiliary_mask.iter())
            .map(|(value, mask)| sigma * value + mask)
            .collect();
        response.auxiliary_blinder = response
            .auxiliary
            .pop()
            .expect("the vector ends with its blinder");
        let compute_response = |(column, mask): (usize, &Scalar)| {
            let values = self
                .opened_rows
                .each_ref()
                .map(|row| row.get(column).copied().unwrap_or_default());
            (sigma * combine_evaluations(&values, delta) + mask).into_bigint()
        };
        self.proof.opening = self
            .opening_mask
            .iter()
            .enumerate()
            .map(compute_response)
            .collect();
        let weights =
            OpeningWeights::new(parameters, &list_opening_challenges(parameters, challenges));
        let nonce = &self.proof.header.nonce;
        response.opening_blinders = self.executor.map(&self.seeds, |seed| {
            weights.compute_blinder(parameters, seed, nonce)
        });
    }

    fn tag_claims(&mut self) {
        self.proof.tags = vec![[0; 32]; self.seeds.len()];
        let parameters = self.witness.parameters;
        let parts = SegmentClaim::extract_all(parameters, &self.proof, &self.transcript.challenges);
        let claims = MaskClaim::create_all(self.bank, &self.commitment);
        self.proof.tags = (claims.iter().zip(&parts).zip(&self.seeds))
            .map(|((claim, part), seed)| claim.compute_tag(self.context, parameters, part, seed))
            .collect();
    }

    pub fn expand_link_tests(&self) -> LinkTests {
        LinkTests::new(
            self.witness.parameters,
            &self.transcript.challenges.link_seed,
        )
    }
}
