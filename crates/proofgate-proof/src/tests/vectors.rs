//! Frozen vectors. A failure here means that a wire format changed and needs a new version.

use super::support::{Outcome, Round, create_stream_key, prove_single};
use crate::arithmetic::modulus::Modulus;
use crate::prover::witness::Witness;
use crate::*;

fn hash_prefix(bytes: &[u8]) -> String {
    hex::encode(&blake3::hash(bytes).as_bytes()[..8])
}

#[test]
fn storing_equal_rows_once_gives_the_same_submission() {
    // One and two digits, tables and buckets, outliers, and rows of several subtrees.
    for (dimension, bound) in [
        (4_000, 32_767),
        (30_000, 100),
        (70_000, 1_000),
        (1 << 21, 699),
    ] {
        let parameters = Parameters::new(dimension, bound, 1 << 22, 3000, 3).unwrap();
        let (round, period) = (Round::new(parameters), 3 * parameters.column_count);
        let mut values = Vec::from_iter((0..dimension).map(|index| {
            (blake3::hash(&(index % period).to_le_bytes()).as_bytes()[0] % 3) as i16 - 1
        }));
        values[0] = -100;
        let [full, distinct] = [Witness::new, dishonest::store_distinct_rows]
            .map(|create| create(&parameters, &values));
        assert!(distinct.rows.update_rows.len() <= 5 && full.rows.update_rows.len() > 10);
        let [expected, actual] = [full, distinct]
            .map(|it| prove_single(&round.context, 0, &it, create_stream_key(6), |_, _| {}));
        assert!(actual == expected, "dimension {dimension}");
        assert_eq!(round.check(0, &actual), Outcome::Accepted);
    }
}

#[test]
fn submissions_and_sums_match_their_frozen_hashes() {
    let mut hashes = Vec::new();
    for (dimension, bound) in [
        (1, 1),
        (1000, 127),
        (4096, 32767),
        (70_000, 1000),
        (1 << 19, 32767),
    ] {
        let parameters = Parameters::new(dimension, bound as u16, 1 << 50, 3000, 3).unwrap();
        let round = Round::new(parameters);
        let values: Vec<_> = (0..dimension as i64)
            .map(|index| (index * 7919 % (2 * bound + 1) - bound) as i16)
            .collect();
        let update = prove_single(
            &round.context,
            0,
            &Witness::new(&parameters, &values),
            create_stream_key(6),
            |_, _| {},
        );
        assert_eq!(round.check(0, &update), Outcome::Accepted);
        let claims = Vec::from_iter(round.verify(0, &update).unwrap().into_iter().map(
            |mut claim| {
                (
                    claim.bank,
                    claim.subset,
                    claim.encapsulation,
                    claim.segments.remove(0),
                )
            },
        ));
        let claims = postcard::to_stdvec(&claims).unwrap();
        let (masked_sum, mask_sums, _) = round.sum_updates(std::slice::from_ref(&update));
        let sums = [
            masked_sum.encode(),
            mask_sums[0].encode(),
            unmask(&parameters, &masked_sum, &mask_sums)
                .unwrap()
                .encode(),
        ];
        hashes.push(
            [update.commitment, update.proof, claims, sums.concat()]
                .map(|bytes| hash_prefix(&bytes))
                .join(" "),
        );
    }
    let expected = [
        "932864b2b564e92e 40599f0a60f8faba ce736c44307ee105 8f89af8abd0ec18d",
        "2c055376f529cf73 abb5d15419fe57c7 f768751b0d2dd0a1 6bdd9abc8dd6315a",
        "a52d6cd7c4569e1f f71da7b0ab53338d ec91ad41fe8ebda9 581833dfed021242",
        "029d5a160c67a991 c3ec237d628c3597 097f5cc46ea2d471 c1d369ede2b956e9",
        "702c8ba3f6393719 3911e0d4d4627ead baede5e4621e01cd df79dc4dcdd0994c",
    ];
    assert_eq!(hashes, expected);
}

#[test]
fn rejected_mask_word_is_replaced_without_shifting_the_stream() {
    // The low 31 bits of this word of the key stream are all set. The expected values were
    // computed with the AES of OpenSSL.
    const INDEX: usize = 31_117_926;
    let stream = create_stream_key(33).open_residue_stream(Modulus {
        value: (1 << 31) - 1,
    });
    let mut residues = [0; 4];
    stream.fill(INDEX - 2, &mut residues);
    assert_eq!(residues[1..], [546_269_488, 1_165_168_896, 715_676_095]);
    let mut partial_block = [0; 3];
    stream.fill(INDEX - 2, &mut partial_block);
    assert_eq!(partial_block, residues[..3]);
}

#[test]
fn public_key_matches_rfc_7748() {
    let secret =
        hex::decode("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a").unwrap();
    let public_key = SecretKey::from_bytes(secret.as_array().unwrap()).get_public_key();
    assert_eq!(
        hex::encode(public_key),
        "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"
    );
}
