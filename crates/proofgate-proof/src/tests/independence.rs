//! Values that the analysis treats as independent. An honest proof passes even if they are not.

use std::collections::HashSet;
use std::hash::Hash;

use ark_ff::{AdditiveGroup, PrimeField};

use super::support::{Round, create_stream_key, prove_single};
use crate::arithmetic::field::Scalar;
use crate::layout::segment::AuxiliaryLayout;
use crate::primitives::generators::Generators;
use crate::primitives::stream::draw_weights;
use crate::protocol::link::LinkTests;
use crate::protocol::seed::{MaskSeed, Purpose};
use crate::protocol::transcript::Transcript;
use crate::prover::stages::Stage;
use crate::prover::witness::Witness;
use crate::*;

const DIMENSION: usize = 1000;

fn create_round() -> Round {
    Round::new(Parameters::new(DIMENSION, 32767, 0, 32_000, 3).unwrap())
}

fn create_seed(round: &Round, index: u8) -> MaskSeed {
    MaskSeed::encapsulate(
        &round.context,
        0,
        0,
        &mut create_stream_key(index).open_stream(),
    )
    .unwrap()
    .1
}

#[track_caller]
fn assert_distinct<T: Eq + Hash>(values: impl IntoIterator<Item = T>) {
    let mut seen = HashSet::new();
    for (index, value) in values.into_iter().enumerate() {
        assert!(
            seen.insert(value),
            "the value at index {index} is a repetition"
        );
    }
}

#[test]
fn generators_are_distinct() {
    let generators = Generators::get(create_round().context.parameters.column_count);
    let points = generators.columns.iter().chain([&generators.blinding]);
    assert_distinct(points.map(|point| point.compress().0).chain([[0; 32]]));
}

#[test]
fn batch_weights_are_fresh_and_wide() {
    let weights = [draw_weights(64), draw_weights(64)].concat();
    assert!(
        weights
            .iter()
            .any(|weight| weight.into_bigint().0[1] >> 63 == 1)
    );
    assert_distinct(weights);
}

/// With shorter challenges, a prover could try transcripts until one accepts a false statement.
#[test]
fn challenges_use_all_252_bits() {
    let context = create_round().context;
    let mut transcript = Transcript::new(&context, &context.parameters, 0);
    let (mut set_bits, mut clear_bits) = ([0; 4], [0; 4]);
    for _ in 0..64 {
        let limbs = transcript.absorb_round(&Default::default()).into_bigint().0;
        for (index, limb) in limbs.into_iter().enumerate() {
            set_bits[index] |= limb;
            clear_bits[index] |= !limb;
        }
    }
    assert_eq!(set_bits, [u64::MAX, u64::MAX, u64::MAX, u64::MAX >> 4]);
    assert_eq!(clear_bits, [u64::MAX; 4]);
}

#[test]
fn context_digest_depends_on_the_modulus() {
    let compute_digest = |max_participants| {
        let parameters = Parameters::new(DIMENSION, 32767, 0, max_participants, 3).unwrap();
        Round::new(parameters).context.compute_digest(&parameters)
    };
    assert_distinct([1000, 2000, 4000].map(compute_digest));
}

#[test]
fn challenges_pads_and_masks_are_distinct() {
    let context = create_round().context;
    let parameters = &context.parameters;
    let layout = AuxiliaryLayout::new(parameters);
    let witness = Witness::new(parameters, &[0; DIMENSION]);
    let (mut scalars, mut factors, mut pad_limbs) = (vec![Scalar::ZERO], Vec::new(), Vec::new());
    for seed in 0..2 {
        prove_single(
            &context,
            0,
            &witness,
            create_stream_key(seed),
            |stage, prover| {
                if stage != Stage::TagClaims {
                    return;
                }
                let challenges = &prover.transcript.challenges;
                scalars.extend([
                    challenges.alpha,
                    challenges.eta,
                    challenges.gamma,
                    challenges.delta,
                    challenges.sigma,
                ]);
                scalars.extend(
                    [&challenges.thetas[..], &challenges.point, &challenges.betas].concat(),
                );
                for query in &challenges.queries[1..] {
                    scalars.extend(query.point.iter().chain([&query.lambda]));
                }
                scalars.extend(
                    [
                        &prover.auxiliary[layout.slack_bits.end..],
                        &prover.auxiliary_mask,
                        &prover.opening_mask,
                        &prover.opened_rows[2],
                    ]
                    .concat(),
                );
                for pad in &prover.auxiliary[layout.link_pads.clone()] {
                    let residue = parameters.modulus.reduce_limbs(&pad.into_bigint().0);
                    let quotient = ((*pad - Scalar::from(residue))
                        / Scalar::from(parameters.modulus.value))
                    .into_bigint();
                    assert_eq!(quotient.0[3] >> 16, 1);
                    pad_limbs.extend(quotient.0);
                }
                for test in LinkTests::new(parameters, &challenges.link_seed).tests {
                    factors.extend([&test.rows[..], &test.columns[..100]].concat());
                }
            },
        );
    }
    assert_distinct(scalars);
    assert_distinct(factors);
    assert_distinct(pad_limbs);
}

#[test]
fn seed_outputs_differ_across_seeds_purposes_and_nonces() {
    let round = create_round();
    let parameters = &round.context.parameters;
    let (mut scalars, mut residues) = (vec![Scalar::ZERO], vec![0]);
    for seed in [create_seed(&round, 0), create_seed(&round, 1)] {
        let mut mask = [0; 100];
        seed.open_mask_stream(parameters.modulus).fill(0, &mut mask);
        residues.extend(mask);
        scalars.extend(seed.derive_row_blinders(parameters).iter());
        for nonce in [[0; 32], [1; 32]] {
            residues.extend(seed.derive_link_pads(parameters, &nonce).iter());
            scalars.extend(seed.derive_proof_blinders(parameters, &nonce).iter());
        }
        let keys = [
            Purpose::Mask,
            Purpose::RowBlinders,
            Purpose::ProofBlinders,
            Purpose::LinkPads,
            Purpose::ClaimTag,
            Purpose::Segment,
        ];
        assert_distinct(keys.map(|purpose| *seed.derive_key(purpose, &[]).0));
    }
    assert_distinct(scalars);
    assert_distinct(residues);
}

#[test]
fn tag_depends_on_the_seed_the_context_and_every_field() {
    let round = create_round();
    let claim = round
        .verify(0, &prove(&round.context, 0, &[0; DIMENSION]).unwrap())
        .unwrap()
        .remove(0);
    let seed = create_seed(&round, 0);
    let compute_tag = |claim: &MaskClaim, context: &RoundContext, seed: &MaskSeed| {
        claim.compute_tag(context, &context.parameters, &claim.segments[0], seed)
    };
    let alterations: [fn(&mut MaskClaim); 10] = [
        |_| {},
        |claim| claim.bank ^= 1,
        |claim| claim.subset ^= 1,
        |claim| claim.encapsulation[0] ^= 1,
        |claim| claim.segments[0].nonce[0] ^= 1,
        |claim| claim.segments[0].link_seed[0] ^= 1,
        |claim| claim.segments[0].challenges[0][0] ^= 1,
        |claim| claim.segments[0].challenges.last_mut().unwrap()[0] ^= 1,
        |claim| *claim.segments[0].mask_projections.last_mut().unwrap() ^= 1,
        |claim| claim.segments[0].opening_blinder[0] ^= 1,
    ];
    let tags = alterations.map(|alter| {
        let mut altered = claim.clone();
        alter(&mut altered);
        compute_tag(&altered, &round.context, &seed)
    });
    let other_context = RoundContext {
        model_hash: [0; 32],
        ..round.context.clone()
    };
    let other_tags = [
        compute_tag(&claim, &other_context, &seed),
        compute_tag(&claim, &round.context, &create_seed(&round, 1)),
    ];
    assert_distinct(tags.into_iter().chain(other_tags));
}

#[test]
fn submissions_of_the_zero_update_repeat_no_bytes() {
    let context = Round::new(Parameters::new(512, 3, 0, 10, 3).unwrap()).context;
    let submissions = [(); 2].map(|()| prove(&context, 0, &[0; 512]).unwrap());
    let bytes: Vec<_> = submissions
        .into_iter()
        .flat_map(|update| [update.commitment, update.proof, update.masked_update].concat())
        .collect();
    assert_distinct(bytes.windows(16));
}
