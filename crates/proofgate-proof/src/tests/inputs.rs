//! Malformed and altered inputs, limits, and keys.

use ark_ff::{BigInteger, Field, PrimeField};
use rayon::prelude::*;

use super::support::{Outcome, Round, create_input, create_layout, update_tag};
use crate::arithmetic::field::{Scalar, decode_integer, encode_integer};
use crate::protocol::messages::{Commitment, Proof};
use crate::protocol::transcript::{Challenges, Transcript};
use crate::*;

fn create_submission() -> (Round, ProvenUpdate) {
    let round = Round::new(Parameters::new(300, 3, 1000, 10, 3).unwrap());
    let update = prove(&round.context, 0, &[1; 300]).unwrap();
    (round, update)
}

fn select_part(update: &mut ProvenUpdate, part: usize) -> &mut Vec<u8> {
    match part {
        0 => &mut update.commitment,
        1 => &mut update.proof,
        _ => &mut update.masked_update,
    }
}

#[test]
fn flipped_bit_in_any_field_is_rejected() {
    let (round, update) = create_submission();
    for part in 0..3 {
        let len = select_part(&mut update.clone(), part).len();
        (0..len).into_par_iter().step_by(7).for_each(|index| {
            let mut altered = update.clone();
            select_part(&mut altered, part)[index] ^= 1 << (index / 32 % 8);
            assert_ne!(
                round.check(0, &altered),
                Outcome::Accepted,
                "part {part}, byte {index}"
            );
        });
    }
}

#[test]
fn wrong_lengths_and_versions_are_malformed() {
    let (round, update) = create_submission();
    for (part, name) in ["commitment", "proof", "masked update"]
        .into_iter()
        .enumerate()
    {
        let expected = select_part(&mut update.clone(), part).len();
        for actual in [0, 1, expected - 1, expected + 1] {
            let mut altered = update.clone();
            select_part(&mut altered, part).resize(actual, 0);
            let error = round.verify(0, &altered).unwrap_err();
            assert!(error.is_malformed());
            assert_eq!(
                error,
                VerifyError::Length {
                    name,
                    expected,
                    actual
                }
            );
        }
    }
    for (part, name) in ["commitment", "proof"].into_iter().enumerate() {
        let mut altered = update.clone();
        select_part(&mut altered, part)[0] = 0;
        assert_eq!(
            round.verify(0, &altered),
            Err(VerifyError::Version { name, version: 0 })
        );
    }
    assert!(read_masked_update_digest(&round.context.parameters, &update.commitment[1..]).is_err());
    assert!(!VerifyError::BoundsEquation.is_malformed());
}

#[test]
fn scalar_plus_the_group_order_is_malformed() {
    let (round, update) = create_submission();
    // From the end: three tags, the opening, then the opening blinders.
    for index_from_end in [3, 3 + round.context.parameters.column_count] {
        let mut altered = update.clone();
        let bytes = altered
            .proof
            .as_rchunks_mut()
            .1
            .iter_mut()
            .nth_back(index_from_end)
            .unwrap();
        let mut integer = decode_integer(bytes).unwrap();
        integer.add_with_carry(&Scalar::MODULUS);
        *bytes = encode_integer(&integer);
        assert_eq!(
            round.verify(0, &altered),
            Err(VerifyError::NonCanonicalScalar)
        );
    }
}

#[test]
fn every_message_changes_the_next_challenge() {
    let (round, update) = create_submission();
    let parameters = &round.context.parameters;
    let commitment = Commitment::decode(parameters, &update.commitment).unwrap();
    let proof = Proof::decode(parameters, &update.proof).unwrap();
    let original = Transcript::replay(&round.context, parameters, 0, &commitment, &proof);
    let replay = |alter: &dyn Fn(&mut Commitment, &mut Proof)| -> Challenges {
        let (mut commitment, mut proof) = (commitment.clone(), proof.clone());
        alter(&mut commitment, &mut proof);
        Transcript::replay(&round.context, parameters, 0, &commitment, &proof)
    };
    let one = Scalar::ONE;
    for altered in [
        replay(&|commitment, _| commitment.rows[1][0] ^= 1),
        replay(&|commitment, _| commitment.encapsulations[2][0] ^= 1),
        replay(&|commitment, _| commitment.masked_update_digest[0] ^= 1),
        replay(&|_, proof| proof.header.nonce[0] ^= 1),
        replay(&|_, proof| proof.header.rows[1][0] ^= 1),
        replay(&|_, proof| proof.header.auxiliary[0] ^= 1),
    ] {
        assert!(altered.link_seed != original.link_seed && altered.thetas != original.thetas);
    }
    for test in 0..parameters.modulus.get_link_test_count() {
        let altered = replay(&|_, proof| proof.link.update_projections[test] += one);
        assert_ne!(altered.alpha, original.alpha);
        for subset in 0..3 {
            let altered = replay(&|_, proof| proof.link.mask_projections[subset][test] ^= 1);
            assert_ne!(altered.alpha, original.alpha);
        }
    }
    for index in 0..2 * proof.rounds.len() {
        let altered = replay(&|_, proof| proof.rounds[index / 2][index % 2] += one);
        assert_ne!(altered.point[index / 2], original.point[index / 2]);
        assert_eq!(
            altered.eta != original.eta,
            parameters.get_row_rounds().contains(&(index / 2))
        );
    }
    let list_layer_challenges = |challenges: &Challenges| -> Vec<Scalar> {
        challenges.queries[1..]
            .iter()
            .flat_map(|query| query.point[1..].to_vec())
            .collect()
    };
    for index in 0..2 * proof.layer_rounds.len() {
        let altered = replay(&|_, proof| proof.layer_rounds[index / 2][index % 2] += one);
        assert_ne!(
            list_layer_challenges(&altered)[index / 2],
            list_layer_challenges(&original)[index / 2]
        );
    }
    for index in 0..4 * proof.children.len() {
        let altered = replay(&|_, proof| proof.children[index / 4][index % 4] += one);
        let [query, original_query] =
            [&altered, &original].map(|challenges| &challenges.queries[index / 4 + 1]);
        assert!(query.point[0] != original_query.point[0] && query.lambda != original_query.lambda);
        assert_ne!(altered.eta, original.eta);
    }
    for index in 0..3 {
        let altered = replay(&|_, proof| proof.evaluations[index] += one);
        assert!(altered.gamma != original.gamma && altered.delta != original.delta);
    }
    for altered in [
        replay(&|_, proof| proof.announcement.auxiliary_mask[0] ^= 1),
        replay(&|_, proof| proof.announcement.opening_mask[0] ^= 1),
        replay(&|_, proof| proof.announcement.linear_term += one),
        replay(&|_, proof| proof.announcement.constant_term += one),
        replay(&|_, proof| proof.announcement.evaluation_mask += one),
    ] {
        assert_ne!(altered.sigma, original.sigma);
    }
}

#[test]
fn altered_claims_and_projections_are_rejected() {
    let (round, update) = create_submission();
    let claim = round.verify(0, &update).unwrap().remove(1);
    assert!(!claim.check(&round.context, &round.keys[0]));
    assert!(!claim.check(
        &RoundContext {
            model_hash: [0; 32],
            ..round.context.clone()
        },
        &round.keys[1]
    ));
    let bytes = postcard::to_stdvec(&claim).unwrap();
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        if let Ok(altered) = postcard::from_bytes::<MaskClaim>(&altered) {
            assert!(
                !altered.check(&round.context, &round.keys[1]),
                "byte {index}"
            );
        }
    }
    // A bank can compute the tag of any claim.
    let seed = protocol::seed::MaskSeed::decapsulate(
        &round.context,
        0,
        1,
        &claim.encapsulation,
        &round.keys[1],
    )
    .unwrap();
    for challenges in [vec![], vec![[255; 32]; claim.segments[0].challenges.len()]] {
        let mut altered = claim.clone();
        altered.segments[0].challenges = challenges;
        update_tag(&mut altered, &round.context, &seed);
        assert!(!altered.check(&round.context, &round.keys[1]));
    }
    let mut projection = round.project(0, &update).unwrap();
    while projection.segments[0].residues.pop().is_some() {
        let result =
            verify_batch(&round.context, &[create_input(0, &update, &projection)]).remove(0);
        assert_eq!(result.err(), Some(VerifyError::LinkEquation));
    }
}

#[test]
fn parameters_are_checked_at_their_limits() {
    assert!(Parameters::new(1 << 26, 32767, i64::MAX as u64, 32769, 128).is_ok());
    assert!(Parameters::new(1, 1, 0, 1, 1).is_ok());
    for (result, name) in [
        (Parameters::new(0, 1, 1, 1, 1), "dimension"),
        (Parameters::new((1 << 26) + 1, 1, 1, 1, 1), "dimension"),
        (Parameters::new(1, 0, 1, 1, 1), "coordinate_bound"),
        (Parameters::new(1, 32768, 1, 1, 1), "coordinate_bound"),
        (Parameters::new(1, 1, 1 << 63, 1, 1), "squared_norm_bound"),
        (Parameters::new(1, 1, 1, 0, 1), "max_participants"),
        (
            Parameters::new(1, 32767, 1, 32770, 1),
            "the roster has 32770 banks, but integer coordinates up to 32767 can be summed for at most 32769",
        ),
        (Parameters::new(1, 1, 1, 1, 0), "subset_count"),
        (Parameters::new(1, 1, 1, 1, 129), "subset_count"),
    ] {
        assert!(result.unwrap_err().to_string().starts_with(name), "{name}");
    }
}

#[test]
fn layouts_keep_their_widths() {
    for (dimension, column_counts) in [
        (4096, [256, 256]),
        (500_000, [8192, 8192]),
        (1_000_000, [16_384, 8192]),
        (2_000_000, [16_384, 8192]),
        (4_000_000, [16_384, 16_384]),
        (1 << 23, [65_536, 32_768]),
        (1 << 26, [131_072, 65_536]),
    ] {
        let count_columns = |version| create_layout(version, dimension, 32767, 1).column_count;
        let versions = [LayoutVersion::One, LayoutVersion::Two];
        assert_eq!(versions.map(count_columns), column_counts, "{dimension}");
    }
}

#[test]
fn every_layout_fits_the_generators_and_the_integer_sums() {
    let dimensions =
        (0..=26).flat_map(|bit| (0..32).map(move |step| (1usize << bit) + (step << bit) / 32));
    for dimension in dimensions
        .flat_map(|dimension| [dimension - 1, dimension])
        .filter(|dimension| (1..=1 << 26).contains(dimension))
    {
        for bound in (0..15).flat_map(|bit| [1 << bit, (2 << bit) - 1]) {
            for version in [LayoutVersion::One, LayoutVersion::Two] {
                let parameters = create_layout(version, dimension, bound, 1);
                let auxiliary_len = layout::segment::AuxiliaryLayout::new(&parameters).len;
                assert!(
                    auxiliary_len.max(2 * parameters.get_layer_round_count())
                        <= parameters.column_count
                );
                assert!(parameters.column_count <= 1 << 17);
                assert!(parameters.get_leaf_row_count() <= 1 << 15);
                assert!(parameters.get_layer_count() <= 27);
            }
        }
    }
}

#[test]
fn prover_refuses_invalid_input() {
    let mut context = Round::new(Parameters::new(3, 32767, 25, 10, 3).unwrap()).context;
    assert!(prove(&context, 0, &[3, -4, 0]).is_ok());
    assert_eq!(
        prove(&context, 0, &[3, -4, 1]),
        Err(ProveError::NormBound { bound: 25 })
    );
    assert_eq!(
        prove(&context, 0, &[0, i16::MIN, 0]),
        Err(ProveError::CoordinateBound {
            index: 1,
            bound: 32767
        })
    );
    assert_eq!(
        prove(&context, 0, &[0; 4]),
        Err(ProveError::Dimension {
            expected: 3,
            actual: 4
        })
    );
    context.subset_keys[1] = [0; 32];
    assert_eq!(
        prove(&context, 0, &[0; 3]),
        Err(ProveError::InvalidSubsetKey { subset: 1 })
    );
    context.subset_keys.pop();
    assert_eq!(
        prove(&context, 0, &[0; 3]),
        Err(ProveError::SubsetKeyCount {
            expected: 3,
            actual: 2
        })
    );
}

#[test]
fn wrapped_key_opens_for_its_recipient_and_info_only() {
    let [key, recipient, other] = [(); 3].map(|()| SecretKey::generate());
    let public_key = key.get_public_key();
    let wrapped = key.wrap(&recipient.get_public_key(), b"info").unwrap();
    assert_eq!(
        recipient
            .unwrap_key(&wrapped, b"info", &public_key)
            .unwrap()
            .to_bytes(),
        key.to_bytes()
    );
    assert_eq!(
        other.unwrap_key(&wrapped, b"info", &public_key).err(),
        Some(KeyError::Decryption)
    );
    assert_eq!(
        recipient.unwrap_key(&wrapped, b"other", &public_key).err(),
        Some(KeyError::Decryption)
    );
    assert_eq!(
        recipient
            .unwrap_key(&wrapped, b"info", &other.get_public_key())
            .err(),
        Some(KeyError::PublicKeyMismatch)
    );
    for len in 0..wrapped.len() {
        assert_eq!(
            recipient
                .unwrap_key(&wrapped[..len], b"info", &public_key)
                .err(),
            Some(KeyError::Decryption)
        );
    }
    assert_eq!(key.wrap(&[0; 32], b"info"), Err(KeyError::InvalidPublicKey));
    assert_eq!(
        SecretKey::from_bytes(&key.to_bytes()).get_public_key(),
        public_key
    );
}
