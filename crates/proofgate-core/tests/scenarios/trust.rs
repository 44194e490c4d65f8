//! The root of trust, and whose signature counts for which statement. Each invalid value differs
//! from a valid one in one field, so that only one check can reject it.

use ed25519_dalek::{Signature, Signer, Verifier, VerifyingKey};
use proofgate_core::*;
use serde::Serialize;

use crate::{assert_matches, support::*};

const OTHER_DIGEST: Digest = Digest([9; 32]);
const FOUNDERS: [u32; 2] = [1, 2];
const SUCCESSORS: [u32; 2] = [4, 5];
/// The first round of the committee of [`SUCCESSORS`].
const CHANGE_ROUND: u64 = 5;

/// Statements with the same encoding, in the domains `first` and `second`.
#[derive(Serialize)]
struct Empty<const IS_FIRST: bool>;

impl<const IS_FIRST: bool> Statement for Empty<IS_FIRST> {
    const DOMAIN: &'static str = if IS_FIRST { "first" } else { "second" };
}

fn endorse<T: Statement>(statement: T, signers: [u32; 2]) -> Endorsed<T> {
    let digest = statement.compute_digest();
    let sign = |id| (id, derive_key(id, 0).sign(&digest.0));
    let signatures = signers.map(CoordinatorId).map(sign).into();
    Endorsed {
        statement,
        signatures,
    }
}

/// Returns a consortium in which coordinators 4 to 6 have replaced 1 to 3.
fn create_changed_consortium() -> Consortium {
    let mut consortium = create_consortium(3);
    let successor = Committee {
        version: 1,
        first_round: CHANGE_ROUND,
        members: [4, 5, 6].map(create_member).into(),
        ..consortium.to_committee()
    };
    consortium
        .committee_changes
        .push(endorse(successor, FOUNDERS));
    consortium
}

#[test]
fn only_the_committee_of_a_round_signs_its_statements() {
    let consortium = create_changed_consortium();
    let (chain, state) = (consortium.to_chain().unwrap(), create_model_state(0, &()));
    let verify_statements = |cluster_id, round, signers| {
        let announcement = Announcement {
            cluster_id,
            round,
            previous_certificate: Digest::default(),
            base: state,
            plan: create_settings().training.resolve(DIMENSION).unwrap(),
            duration_ms: 1,
            bank_count: 1,
            min_participants: 1,
            subset_keys: vec![PublicKey([8; 32]); 3],
            operator_chain: None,
        };
        let result = RoundResult::Aborted(AbortReason::DataLost { lost_count: 1 });
        let certificate = announcement.to_certificate(state, result);
        let acceptance = Acceptance {
            bank: BankId(0),
            submission: OTHER_DIGEST,
            commitment: OTHER_DIGEST,
        };
        let root = AcceptanceTree::build([acceptance]).get_root();
        let batch = AcceptanceBatch {
            cluster_id,
            round,
            index: 0,
            leaf_count: 1,
            root,
        };
        let receipt = Receipt {
            acceptance,
            batch: endorse(batch, signers),
            leaf_index: 0,
            path: Vec::new(),
        };
        assert_eq!(receipt.get_round(), round);
        [
            chain.verify_announcement(&endorse(announcement, signers)),
            chain.verify_certificate(&endorse(certificate, signers)),
            receipt.verify(&chain),
        ]
    };
    let reject_signer = |id| Err(SignatureError::UnknownSigner(CoordinatorId(id)));
    let (expected, found) = (consortium.cluster_id, OTHER_DIGEST);
    let cases = [
        (expected, CHANGE_ROUND - 1, FOUNDERS, Ok(())),
        (expected, CHANGE_ROUND, SUCCESSORS, Ok(())),
        (expected, CHANGE_ROUND, FOUNDERS, reject_signer(1)),
        (expected, CHANGE_ROUND - 1, SUCCESSORS, reject_signer(4)),
        (
            found,
            1,
            FOUNDERS,
            Err(SignatureError::WrongCluster { expected, found }),
        ),
    ];
    for (cluster_id, round, signers, expected) in cases {
        for result in verify_statements(cluster_id, round, signers) {
            assert_eq!(result, expected, "round {round}, signers {signers:?}");
        }
    }
    let has_member = |id| chain.has_member(CoordinatorId(id));
    assert_eq!([1, 4, 7].map(has_member), [true, true, false]);
}

/// A bank can ask for a refusal at any time after its round, and for `wrong_round` before it.
#[test]
fn refusal_still_verifies_after_its_signer_is_replaced() {
    let mut chain = create_changed_consortium().to_chain().unwrap();
    let cluster_id = chain.get_latest().cluster_id;
    let (expected, received) = (CHANGE_ROUND, 100);
    let cases = [
        (1, Refusal::Late { round: 1 }, 4),
        (received, Refusal::WrongRound { expected, received }, 4),
        (received, Refusal::WrongRound { expected, received }, 1),
    ];
    let second_change = Committee {
        version: 2,
        first_round: CHANGE_ROUND + 1,
        members: [7, 8, 9].map(create_member).into(),
        cluster_id,
    };
    chain.extend(endorse(second_change, SUCCESSORS)).unwrap();
    for (round, refusal, signer) in cases {
        let notice = RefusalNotice {
            cluster_id,
            round,
            bank: BankId(0),
            subject: OTHER_DIGEST,
            refusal,
        };
        let signed = sign_as(CoordinatorId(signer), notice);
        assert_eq!(chain.verify_refusal(&signed), Ok(()), "{signed:?}");
    }
}

#[test]
fn a_coordinator_of_the_round_or_a_current_one_signs_a_refusal() {
    let consortium = create_changed_consortium();
    let chain = consortium.to_chain().unwrap();
    let sign = |cluster_id, round, signer| {
        let (bank, subject, refusal) = (BankId(0), OTHER_DIGEST, Refusal::Late { round });
        sign_as(
            signer,
            RefusalNotice {
                cluster_id,
                round,
                bank,
                subject,
                refusal,
            },
        )
    };
    let [founder, successor] = [1, 4].map(|id| Principal::from(CoordinatorId(id)));
    let (cluster_id, verify) = (consortium.cluster_id, |notice| {
        chain.verify_refusal(&notice)
    });
    assert_eq!(verify(sign(cluster_id, 1, founder)), Ok(()));
    assert_eq!(verify(sign(cluster_id, 1, successor)), Ok(()));
    let share_committee =
        |ids: [u32; 2]| chain.share_committee(ids.map(|id| CoordinatorId(id).into()));
    assert_eq!(
        [FOUNDERS, SUCCESSORS, [1, 4], [1, 1]].map(share_committee),
        [true, true, false, false]
    );
    for (round, signer) in [(CHANGE_ROUND, founder), (1, get_ingest(1))] {
        assert_eq!(
            verify(sign(cluster_id, round, signer)),
            Err(Violation::UnknownSigner(signer))
        );
    }
    assert_matches!(
        verify(sign(OTHER_DIGEST, 1, founder)),
        Err(Violation::WrongContext { .. })
    );
    let forged = Signed {
        signer: successor,
        ..sign(cluster_id, 1, founder)
    };
    assert_matches!(verify(forged), Err(Violation::InvalidSignature { .. }));
}

#[test]
fn a_signature_is_valid_only_for_its_domain_and_key() {
    let signed = BankSigned::sign(Empty::<true>, &derive_key(BankId(0), 0));
    // This also enters the signature in the cache, which must not answer for the values below.
    assert_eq!(signed.verify(), Ok(()));
    let BankSigned { key, signature, .. } = signed;
    let other = BankSigned::sign(Empty::<true>, &derive_key(BankId(1), 0));
    let results = [
        BankSigned {
            statement: Empty::<false>,
            key,
            signature,
        }
        .verify(),
        BankSigned {
            statement: Empty::<true>,
            key: other.key,
            signature,
        }
        .verify(),
        BankSigned {
            statement: Empty::<true>,
            key,
            signature: other.signature,
        }
        .verify(),
    ];
    for result in results {
        assert_matches!(result, Err(SignatureError::Invalid { .. }));
    }
}

#[test]
fn a_key_of_small_order_signs_nothing() {
    // With the identity point as the key and as R, and s = 0, the equation holds for every message.
    let identity = std::array::from_fn(|index| u8::from(index == 0));
    let (key, signature) = (
        PublicKey(identity),
        Signature::from_components(identity, [0; 32]),
    );
    let lax_key = VerifyingKey::from_bytes(&identity).unwrap();
    assert!(
        lax_key
            .verify(&Empty::<true>.compute_digest().0, &signature)
            .is_ok()
    );

    let by_bank = BankSigned {
        statement: Empty::<true>,
        key,
        signature,
    };
    assert_matches!(by_bank.verify(), Err(SignatureError::Invalid { .. }));
    let by_operator = Signed {
        statement: Empty::<true>,
        signer: OPERATOR,
        signature,
    };
    assert_matches!(
        by_operator.verify(key),
        Err(Violation::InvalidSignature { .. })
    );
    let mut committee = create_consortium(3).to_committee();
    committee.members[0].signing_key = key;
    let mut endorsed = endorse(Empty::<true>, FOUNDERS);
    endorsed.signatures.insert(CoordinatorId(1), signature);
    assert_matches!(
        endorsed.verify(&committee),
        Err(SignatureError::Invalid { .. })
    );
}

#[test]
fn a_consortium_is_invalid_after_each_change() {
    use ConsortiumError::*;
    type Alteration = fn(&mut Consortium);
    let no_majority = SignatureError::NoMajority {
        expected: 2,
        found: 0,
    };
    let cases: &[(_, Alteration)] = &[
        (Ok(()), |_| ()),
        (Ok(()), |it| it.participant_floor = Some(MAX_BANK_COUNT)),
        (Ok(()), |it| it.operators.push(create_operator_key(2))),
        (Err(Duplicate("id")), |it| {
            it.coordinators[2].id = it.coordinators[0].id
        }),
        (Err(Duplicate("address")), |it| {
            it.coordinators[2].address = it.coordinators[0].address.clone()
        }),
        (Err(Duplicate("wrapping_key")), |it| {
            it.coordinators[2].wrapping_key = it.coordinators[0].wrapping_key
        }),
        (Err(InvalidChange(no_majority)), |it| {
            it.committee_changes[0].signatures.clear()
        }),
        (Err(InvalidFloor(0)), |it| it.participant_floor = Some(0)),
        (Err(InvalidFloor(MAX_BANK_COUNT + 1)), |it| {
            it.participant_floor = Some(MAX_BANK_COUNT + 1)
        }),
        (Err(InvalidOperators), |it| it.operators.clear()),
        (Err(InvalidOperators), |it| {
            it.operators.push(OperatorKey {
                id: 2,
                ..it.operators[0]
            })
        }),
        (Err(InvalidOperators), |it| {
            it.operators.push(OperatorKey {
                id: OPERATOR.id,
                ..create_operator_key(2)
            })
        }),
        (Err(InvalidCharter), |it| it.participant_floor = None),
        (Err(InvalidCharter), |it| it.format_version = 1),
        (Err(InvalidCharter), |it| {
            it.upgrade = it.get_charter().map(|charter| endorse(charter, FOUNDERS))
        }),
    ];
    for (index, (expected, alter)) in cases.iter().enumerate() {
        let mut consortium = create_changed_consortium();
        alter(&mut consortium);
        assert_eq!(consortium.validate(), *expected, "case {index}");
    }
}

#[test]
fn a_majority_of_any_committee_signs_an_upgrade() {
    let mut consortium = create_changed_consortium();
    let charter = Charter {
        first_round: 3,
        participant_floor: 7,
        ..consortium.get_charter().unwrap()
    };
    assert_eq!([2, 3, 4].map(|round| charter.get_floor(round)), [1, 7, 7]);
    (consortium.participant_floor, consortium.operators) = (None, Vec::new());
    assert_eq!(consortium.validate(), Err(ConsortiumError::InvalidCharter));
    let version_1 = Consortium {
        format_version: 1,
        ..consortium.clone()
    };
    assert_eq!(
        (version_1.validate(), version_1.get_charter()),
        (Ok(()), None)
    );

    let mut validate = |charter: &Charter, signers| {
        consortium.upgrade = Some(endorse(charter.clone(), signers));
        assert_eq!(consortium.get_charter().as_ref(), Some(charter));
        consortium.validate()
    };
    assert_eq!(validate(&charter, FOUNDERS), Ok(()));
    assert_eq!(validate(&charter, SUCCESSORS), Ok(()));
    assert_matches!(
        validate(&charter, [1, 4]),
        Err(ConsortiumError::InvalidUpgrade(_))
    );
    let foreign = Charter {
        cluster_id: OTHER_DIGEST,
        ..charter
    };
    assert_matches!(
        validate(&foreign, FOUNDERS),
        Err(ConsortiumError::InvalidUpgrade(
            SignatureError::WrongCluster { .. }
        ))
    );
}
