//! What a bank verifies offline: receipts and the chain of committees.

use ed25519_dalek::Signer;
use proofgate_core::{state::*, *};

use crate::{
    assert_matches,
    support::{cluster::*, proofs::*, *},
};

fn endorse_committee(committee: Committee, signers: &[u32]) -> Endorsed<Committee> {
    let digest = committee.compute_digest();
    let signatures = signers.iter().map(|&id| {
        (
            CoordinatorId(id),
            derive_key(CoordinatorId(id), 0).sign(&digest.0),
        )
    });
    Endorsed {
        signatures: signatures.collect(),
        statement: committee,
    }
}

#[test]
fn receipt_fails_after_any_change() {
    let mut cluster = Cluster::start();
    let prepared = [0, 1, 2].map(|bank| cluster.prepare(bank, ProofKind::Valid(0)));
    prepared
        .iter()
        .for_each(|(_, submission)| _ = cluster.submit(submission));
    let submissions = prepared
        .each_ref()
        .map(|(proof, submission)| (*proof, get_id(submission)));
    cluster.apply_to_round(RoundCommand::Decide(create_decisions(
        &cluster.state,
        &submissions,
    )));
    cluster.advance();
    for (_, submission) in &prepared {
        let receipt = cluster.get_receipt(submission);
        let verify_altered = |change: fn(&mut Receipt)| {
            let mut altered = receipt.clone();
            change(&mut altered);
            altered.verify(&cluster.state.committees)
        };
        assert_eq!(verify_altered(|_| ()), Ok(()));
        let path_changes: [fn(&mut Receipt); 5] = [
            |receipt| receipt.leaf_index = u32::MAX,
            |receipt| receipt.leaf_index = 3,
            |receipt| receipt.path.clear(),
            |receipt| receipt.path.push(Digest::default()),
            |receipt| receipt.path = vec![Digest::default(); 200],
        ];
        path_changes.into_iter().for_each(|change| {
            assert_eq!(verify_altered(change), Err(SignatureError::InvalidPath))
        });
        assert_eq!(
            verify_altered(|receipt| _ = receipt.batch.signatures.pop_last()),
            Err(SignatureError::NoMajority {
                expected: 2,
                found: 1
            })
        );
        assert_matches!(
            verify_altered(|receipt| receipt.batch.statement.cluster_id = Digest::default()),
            Err(SignatureError::WrongCluster { .. })
        );
        let bytes = encoding::encode(&receipt);
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            let is_valid = encoding::decode::<Receipt>(&altered)
                .is_ok_and(|receipt| receipt.verify(&cluster.state.committees).is_ok());
            assert!(!is_valid, "the receipt verifies with byte {index} changed");
        }
    }
}

#[test]
fn chain_accepts_only_the_next_version_signed_by_the_latest_committee() {
    let mut chain = CommitteeChain::new(&create_consortium(3));
    let first = Committee {
        version: 1,
        first_round: 5,
        members: [4, 2, 3].map(create_member).into(),
        ..chain.get_latest().clone()
    };
    let second = Committee {
        version: 2,
        first_round: 8,
        members: [4, 5, 3].map(create_member).into(),
        ..first.clone()
    };
    let mut extend_chain = |committee: &Committee, signers: &[u32]| {
        chain.extend(endorse_committee(committee.clone(), signers))
    };
    assert_eq!(
        extend_chain(&second, &[1, 2]),
        Err(SignatureError::CommitteeOutOfOrder(2))
    );
    assert_matches!(
        extend_chain(&first, &[1]),
        Err(SignatureError::NoMajority { .. })
    );
    assert_eq!(
        extend_chain(&first, &[2, 4]),
        Err(SignatureError::UnknownSigner(CoordinatorId(4)))
    );
    assert_matches!(
        extend_chain(
            &Committee {
                cluster_id: Digest::default(),
                ..first.clone()
            },
            &[1, 2]
        ),
        Err(SignatureError::WrongCluster { .. })
    );
    assert_eq!(extend_chain(&first, &[1, 2]), Ok(()));
    assert_eq!(
        extend_chain(
            &Committee {
                version: 1,
                ..second.clone()
            },
            &[]
        ),
        Ok(()),
        "a known version is ignored"
    );
    assert_eq!(
        extend_chain(&second, &[1, 2]),
        Err(SignatureError::UnknownSigner(CoordinatorId(1)))
    );
    assert_eq!(
        extend_chain(
            &Committee {
                first_round: 4,
                ..second.clone()
            },
            &[2, 4]
        ),
        Err(SignatureError::CommitteeOutOfOrder(2))
    );
    assert_eq!(extend_chain(&second, &[2, 4]), Ok(()));
    assert_eq!(
        [4, 5, 7, 8].map(|round| chain.get_for_round(round).version),
        [0, 1, 1, 2]
    );
    assert_eq!(
        [0, 2, u32::MAX].map(|version| chain.get_changes_after(version).len()),
        [2, 0, 0]
    );
    // Two changes can follow each other with no round between them.
    let third = Committee {
        version: 3,
        ..second
    };
    assert_eq!(chain.extend(endorse_committee(third, &[4, 5])), Ok(()));
}

#[test]
fn exactly_the_majorities_hold_every_subset_key() {
    for size in 3..=7 {
        let committee = create_consortium(size).to_committee();
        for coalition in 0u32..1 << size {
            let is_in_coalition = |member: &&Member| coalition >> (member.id.0 - 1) & 1 == 1;
            let subsets = committee.list_subsets();
            assert_eq!(
                subsets
                    .iter()
                    .all(|subset| subset.iter().any(is_in_coalition)),
                coalition.count_ones() as usize >= committee.get_majority(),
                "coalition {coalition:b} of {size}"
            );
        }
    }
}

#[test]
fn committee_has_a_supported_size_and_unique_members() {
    for (coordinator_count, subset_count) in [(3, 3), (4, 6), (5, 10), (6, 20), (7, 35)] {
        let committee = create_consortium(coordinator_count).to_committee();
        assert_eq!(
            (
                committee.validate(),
                committee.count_subsets(),
                committee.list_subsets().len()
            ),
            (Ok(()), subset_count, subset_count)
        );
    }
    for size in [2, 8] {
        assert_eq!(
            create_consortium(size).validate(),
            Err(ConsortiumError::InvalidSize(size as usize))
        );
    }
    assert_eq!(
        Consortium {
            format_version: 4,
            ..create_consortium(3)
        }
        .validate(),
        Err(ConsortiumError::UnsupportedVersion(4))
    );
    let mut consortium = create_consortium(3);
    consortium.coordinators[2].signing_key = consortium.coordinators[0].signing_key;
    assert_eq!(
        consortium.validate(),
        Err(ConsortiumError::Duplicate("signing_key"))
    );
}
