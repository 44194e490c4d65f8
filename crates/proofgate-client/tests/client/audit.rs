//! Each kind of tampering fails the audit with its own error: by whoever relays the bundle, and by
//! a majority of coordinators that signs the altered round.

mod fixture;
mod participants;

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use proofgate_client::{
    Error, SendOptions,
    audit::{AuditBundle, AuditError, verify},
};
use proofgate_core::*;
use proofgate_model::{RoundReport, TrainingSettings};
use proofgate_proof::{VerifyError, dishonest::prove_unchecked};

use self::fixture::{BANK, Fixture};
use crate::{
    mock_cluster::{Cluster, flip_last_bit},
    mock_service::{COORDINATE_BOUND, L2_BOUND},
};

macro_rules! assert_error {
    ($error:expr, $pattern:pat) => {
        let error = $error;
        assert!(matches!(error, $pattern), "{error}");
    };
}

#[tokio::test]
async fn an_honest_round_passes_after_a_round_trip_through_a_file() {
    let fixture = Fixture::create().await;
    let bytes = fixture.bundle.encode();
    let report = fixture
        .verify(&AuditBundle::decode(&bytes).unwrap())
        .unwrap();
    assert_eq!(
        (
            report.round,
            report.included_bank,
            report.verified_proof_count
        ),
        (3, Some(BANK), 3)
    );
    assert_eq!(
        report.model_hash.0,
        fixture.cluster.lock_service().model.get_hash()
    );

    assert_error!(
        AuditBundle::decode(b"{}").unwrap_err(),
        AuditError::NotABundle
    );
    assert_error!(
        AuditBundle::decode(&bytes[..bytes.len() - 1]).unwrap_err(),
        AuditError::Malformed { part: "bundle", .. }
    );
}

#[tokio::test]
async fn a_bundle_is_written_as_version_5_and_read_from_version_2_on() {
    let bundle = Fixture::create().await.bundle;
    let mut bytes = bundle.encode();
    assert_eq!(bytes[b"PGAUDIT".len()], 5);
    for version in 2..=6 {
        bytes[b"PGAUDIT".len()] = version;
        let expected = (version <= 5).then_some(&bundle);
        assert_eq!(AuditBundle::decode(&bytes).ok().as_ref(), expected);
    }
}

#[tokio::test]
async fn a_bundle_that_was_altered_in_transit_fails() {
    let fixture = Fixture::create().await;
    let error = fixture.alter_bundle(|bundle| {
        bundle.committee_changes[0].statement.members[0]
            .address
            .push('0')
    });
    assert_error!(error, AuditError::InvalidCommitteeChange { version: 1, .. });
    let error = fixture.alter_bundle(|bundle| {
        Arc::make_mut(&mut bundle.certificates[0])
            .statement
            .state
            .model
            .hash
            .0[0] ^= 1
    });
    assert_error!(
        error,
        AuditError::InvalidCertificate {
            round: 1,
            cause: SignatureError::Invalid { .. }
        }
    );
    let error = fixture.alter_bundle(|bundle| {
        _ = Arc::make_mut(&mut bundle.certificates[2])
            .signatures
            .pop_first()
    });
    assert_error!(
        error,
        AuditError::InvalidCertificate {
            round: 3,
            cause: SignatureError::NoMajority { .. }
        }
    );
    assert_error!(
        fixture.alter_bundle(|bundle| _ = bundle.certificates.remove(1)),
        AuditError::BrokenChain {
            round: 3,
            previous_round: 1
        }
    );
    assert_error!(
        fixture.alter_bundle(|bundle| bundle.certificates.clear()),
        AuditError::MissingPart("certificate")
    );
    let error = fixture
        .alter_bundle(|bundle| Arc::make_mut(&mut bundle.announcement).statement.plan.scale *= 2.0);
    assert_error!(error, AuditError::InvalidAnnouncement(_));
    let error = fixture.alter_bundle(|bundle| {
        bundle.announcement = fixture.cluster.lock_service().announcements[0].clone()
    });
    assert_error!(error, AuditError::WrongAnnouncement { round: 3 });
    assert_error!(
        fixture.alter_bundle(|bundle| bundle.publication = None),
        AuditError::MissingPart("published data")
    );

    assert_error!(
        fixture.alter_data(|data| data.participants = flip_last_bit(&data.participants)),
        AuditError::AlteredPart {
            part: "participant list",
            ..
        }
    );
    assert_error!(
        fixture.alter_data(|data| data.aggregate = flip_last_bit(&data.aggregate)),
        AuditError::AlteredPart {
            part: "aggregate",
            ..
        }
    );
    assert_error!(
        fixture.alter_data(|data| data.base_model = flip_last_bit(&data.base_model)),
        AuditError::AlteredPart {
            part: "base model",
            ..
        }
    );
    assert_error!(
        fixture.alter_data(|data| data.base_optimizer_state.clear()),
        AuditError::AlteredPart {
            part: "base optimizer state",
            ..
        }
    );
    assert_error!(
        fixture.alter_data(|data| _ = data.proofs.as_mut().unwrap().pop()),
        AuditError::ProofCountMismatch {
            expected: 3,
            found: 2
        }
    );
    assert_error!(
        fixture.alter_data(|data| data.proofs.as_mut().unwrap().swap(1, 2)),
        AuditError::AlteredProof { bank: BANK }
    );

    let consortium = Consortium {
        cluster_id: Digest::default(),
        ..fixture.cluster.consortium.clone()
    };
    let error = verify(&consortium, &fixture.bundle, None).unwrap_err();
    assert_error!(
        error,
        AuditError::InvalidCommitteeChange {
            cause: SignatureError::WrongCluster { .. },
            ..
        }
    );
}

#[tokio::test]
async fn a_round_that_a_majority_altered_fails() {
    let fixture = Fixture::create().await;
    let first_round = fixture
        .cluster
        .open_bank(0)
        .get_session()
        .fetch_audit_bundle(Some(1), false)
        .await
        .unwrap();
    let old_data = first_round.publication.unwrap();

    assert_error!(
        fixture.alter_certificate(|certificate, _| certificate.previous_certificate.0[0] ^= 1),
        AuditError::BrokenChain {
            round: 3,
            previous_round: 2
        }
    );
    assert_error!(
        fixture.alter_announcement(
            |announcement| announcement.base = first_round.announcement.statement.base
        ),
        AuditError::WrongBase { round: 3 }
    );
    assert_error!(
        fixture.alter_announcement(|announcement| announcement.min_participants = 4),
        AuditError::TooFewParticipants {
            found: 3,
            required: 4
        }
    );
    let error = fixture.alter_certificate(|certificate, _| {
        certificate.result = RoundResult::Aborted(AbortReason::DataLost { lost_count: 1 })
    });
    assert_error!(error, AuditError::AbortChangedModel { round: 3 });
    assert_error!(
        fixture.alter_certificate(|certificate, _| certificate.state.model.hash.0[0] ^= 1),
        AuditError::ModelMismatch(_)
    );
    assert_error!(
        fixture
            .alter_certificate(|certificate, _| certificate.state.optimizer_state.hash.0[0] ^= 1),
        AuditError::ModelMismatch(_)
    );

    assert_error!(
        fixture.alter_publication(|publication, _| publication.participant_count = 2),
        AuditError::ParticipantCountMismatch {
            listed: 3,
            certified: 2
        }
    );
    assert_error!(
        fixture.alter_publication(|publication, _| publication.accepted_root.0[0] ^= 1),
        AuditError::AcceptedRootMismatch
    );
    let error = fixture.alter_publication(|publication, data| {
        (publication.aggregate, data.aggregate) = (
            BlobRef::compute(&old_data.aggregate),
            old_data.aggregate.clone(),
        );
    });
    assert_error!(error, AuditError::AggregateMismatch);

    assert_error!(
        fixture.alter_participants(|list| _ = list.remove(1)),
        AuditError::UpdateOmitted { bank: BANK }
    );
    assert_error!(
        fixture.alter_participants(|list| _ = list.remove(2)),
        AuditError::AggregateMismatch
    );
    assert_error!(
        fixture.alter_participants(|list| list.insert(1, list[1].clone())),
        AuditError::DuplicateParticipant { bank: BANK }
    );
    let error = fixture
        .alter_participants(|list| Arc::make_mut(&mut list[1].header).statement.proof.0[0] ^= 1);
    assert_error!(
        error,
        AuditError::InvalidParticipantSignature { bank: BANK }
    );
    let error = fixture.alter_participants(|list| {
        list[1] = Participants::decode(&old_data.participants)
            .unwrap()
            .0
            .remove(1)
    });
    assert_error!(error, AuditError::ForeignParticipant { bank: BANK });
    let error = fixture.alter_participants(|list| {
        let context = fixture.bundle.announcement.statement.to_context().unwrap();
        let Submission {
            commitment, header, ..
        } = Submission::sign(
            &context,
            BANK,
            &prove_unchecked(&context, BANK.0, &[0; 8]),
            &SigningKey::from_bytes(&[1; 32]),
        );
        list[1] = Participant { commitment, header };
    });
    assert_error!(error, AuditError::UpdateReplaced { bank: BANK });
}

#[tokio::test]
async fn the_compact_step_is_recomputed() {
    let fixture = Fixture::create_with(TrainingSettings {
        step_bits: Some(proofgate_model::StepBits::Compact(4)),
        ..TrainingSettings::from_integer_bounds(COORDINATE_BOUND, L2_BOUND)
    })
    .await;
    fixture.verify(&fixture.bundle).unwrap();
    for step in [None, Some(BlobRef::compute(b"another step"))] {
        let error = fixture.alter_publication(|publication, _| publication.compact_step = step);
        assert!(error.to_string().contains("the compact step"), "{error}");
    }
}

#[tokio::test]
async fn a_receipt_must_be_valid_and_of_a_published_round() {
    let Fixture {
        cluster,
        bundle,
        mut receipt,
    } = Fixture::create().await;
    let bank = cluster.open_bank(BANK.0);
    let aborted_bundle = bank
        .get_session()
        .fetch_audit_bundle(Some(2), true)
        .await
        .unwrap();
    let void_receipt = bank.find_receipt(2).await.unwrap().receipt;
    assert!(matches!(
        verify(&cluster.consortium, &aborted_bundle, None)
            .unwrap()
            .result,
        RoundResult::Aborted(_)
    ));
    assert_error!(
        verify(&cluster.consortium, &aborted_bundle, Some(&void_receipt)).unwrap_err(),
        AuditError::VoidReceipt { round: 2, .. }
    );
    assert_error!(
        verify(&cluster.consortium, &bundle, Some(&void_receipt)).unwrap_err(),
        AuditError::ReceiptOfOtherRound {
            expected: 3,
            found: 2
        }
    );
    receipt.acceptance.bank = BankId(0);
    assert_error!(
        verify(&cluster.consortium, &bundle, Some(&receipt)).unwrap_err(),
        AuditError::InvalidReceipt(SignatureError::InvalidPath)
    );
}

#[tokio::test]
async fn only_the_proofs_reveal_an_accepted_update_over_the_norm_bound() {
    let cluster = Cluster::start(20).await;
    let (bank, honest_bank) = (cluster.open_bank(BANK.0), cluster.open_bank(0));
    honest_bank
        .submit(
            &honest_bank.await_next_round().await.unwrap(),
            vec![0_i16; 20],
        )
        .await
        .unwrap();
    let (session, context) = (bank.get_session(), cluster.lock_service().get_context());
    let update = prove_unchecked(&context, BANK.0, &[i32::from(COORDINATE_BOUND); 20]);
    session
        .send(
            &Submission::sign(
                &context,
                BANK,
                &update,
                session.get_identity().get_signing_key(),
            ),
            SendOptions::default(),
        )
        .await
        .unwrap();
    cluster.advance_round();

    let audit = async |include_proofs| {
        verify(
            &cluster.consortium,
            &session
                .fetch_audit_bundle(None, include_proofs)
                .await
                .unwrap(),
            None,
        )
    };
    assert_eq!(audit(false).await.unwrap().verified_proof_count, 0);
    assert_error!(
        audit(true).await.unwrap_err(),
        AuditError::InvalidProof {
            bank: BANK,
            cause: VerifyError::BoundsEquation
        }
    );

    cluster
        .lock_service()
        .entries
        .get_mut(&(1, BANK))
        .unwrap()
        .body = None;
    assert_error!(
        session.fetch_audit_bundle(None, true).await.unwrap_err(),
        Error::NotFound(_)
    );
    assert_error!(
        session
            .fetch_audit_bundle(Some(2), false)
            .await
            .unwrap_err(),
        Error::NotFound(_)
    );
}

#[tokio::test]
async fn a_report_or_a_profile_that_does_not_follow_from_the_aggregate_fails() {
    let fixture = Fixture::create_with(TrainingSettings {
        metrics: [("auc".into(), [0.0, 1.0])].into(),
        ..TrainingSettings::default()
    })
    .await;
    fixture.verify(&fixture.bundle).unwrap();
    let alterations: [fn(&mut RoundReport); 6] = [
        |report| report.l2_bound *= 2.0,
        |report| report.median_l2_norm *= 2.0,
        |report| report.clipped_count += 1,
        |report| report.norm_histogram[0].count += 1,
        |report| report.metrics[0].mean = Some(0.9),
        |report| report.metrics[0].reporter_count += 1,
    ];
    for alter in alterations {
        let error =
            fixture.alter_publication(|publication, _| alter(publication.report.as_mut().unwrap()));
        assert_eq!(error, AuditError::ReportMismatch);
    }
    let error = fixture.alter_publication(|publication, _| publication.report = None);
    assert_eq!(error, AuditError::ReportMismatch);
    let error = fixture.alter_certificate(|certificate, _| {
        certificate.state.profile.weights.as_mut().unwrap().median *= 2.0
    });
    assert_eq!(error, AuditError::ProfileMismatch);
}

#[tokio::test]
async fn a_round_that_does_not_follow_from_the_operators_chain_fails() {
    use state::OrdersError::*;
    let fixture = Fixture::create().await;
    assert_eq!(
        fixture
            .verify(&fixture.bundle)
            .unwrap()
            .verified_order_count,
        4
    );
    let error = fixture
        .alter_bundle(|bundle| Arc::make_mut(&mut bundle.orders[0]).statement.unix_time_s += 1);
    assert_error!(
        error,
        AuditError::Orders(InvalidChain(Violation::InvalidSignature { .. }))
    );
    let error = fixture.alter_bundle(|bundle| _ = bundle.orders.remove(1));
    assert_error!(error, AuditError::Orders(InvalidChain(_)));
    let error = fixture.alter_bundle(|bundle| bundle.orders.truncate(3));
    assert_error!(error, AuditError::Orders(UnknownHead));

    let alterations: [(_, fn(&mut Announcement)); 4] = [
        (UnknownHead, |announcement| {
            announcement.operator_chain = None
        }),
        (UnorderedField("bank_count"), |announcement| {
            announcement.bank_count += 1
        }),
        (UnorderedField("min_participants"), |announcement| {
            announcement.min_participants += 1
        }),
        (UnorderedField("duration_ms"), |announcement| {
            announcement.duration_ms += 1
        }),
    ];
    for (expected, alter) in alterations {
        assert_eq!(fixture.alter_announcement(alter), expected.into());
    }

    // A majority replaces a bank with a key of its own.
    let error = fixture.alter_participants(|participants| {
        let (Participant { commitment, header }, key) =
            (&mut participants[0], SigningKey::from_bytes(&[9; 32]));
        *commitment = BankSigned::sign(commitment.statement.clone(), &key).into();
        *header = BankSigned::sign(header.statement.clone(), &key).into();
    });
    assert_error!(error, AuditError::NotEnrolled { bank: BankId(0) });

    let mut bundle = fixture.bundle.clone();
    let mut certificate = bundle.certificates.pop().unwrap().statement.clone();
    let (operator, reason) = (Principal::new(Role::Operator, 1), "forged".into());
    certificate.result = RoundResult::Aborted(AbortReason::Operator { operator, reason });
    certificate.state = bundle.announcement.statement.base;
    (bundle.certificates).push(fixture.cluster.lock_service().endorse(certificate).into());
    assert_eq!(
        verify(&fixture.cluster.consortium, &bundle, None),
        Err(AuditError::UnorderedAbort { round: 3 })
    );
}
