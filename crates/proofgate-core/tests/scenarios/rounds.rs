//! Decisions, seals, publication and aborts.

use proofgate_core::{state::*, *};

use crate::{
    assert_matches,
    support::{cluster::*, proofs::*, *},
};

#[test]
fn receipt_needs_a_majority_of_signatures() {
    let mut cluster = Cluster::start();
    let (proof, submission) = cluster.prepare(0, ProofKind::Valid(0));
    cluster.submit(&submission);
    cluster.decide(proof, &submission);
    let endorsement = create_endorsement(&cluster.state, CoordinatorId(1)).unwrap();
    let Command::Endorse { signatures, .. } = endorsement.clone() else {
        unreachable!()
    };
    for command in [
        endorsement.clone(),
        endorsement,
        Command::Endorse {
            coordinator: CoordinatorId(9),
            signatures,
        },
    ] {
        cluster.apply(command);
        assert_eq!(cluster.get_outcome(&submission), None);
    }
    cluster.endorse(3);
    cluster
        .get_receipt(&submission)
        .verify(&cluster.state.committees)
        .unwrap();
}

#[test]
fn repeated_and_conflicting_decisions_count_once() {
    let mut cluster = Cluster::start();
    let (proof, first) = cluster.prepare(0, ProofKind::Valid(0));
    let second = alter_header(&first, &derive_key(BankId(0), 0), |header| {
        header.proof = Digest::default()
    });
    cluster.submit(&first);
    cluster.submit(&second);
    let accepting = [&first, &first, &second].map(|submission| (proof, get_id(submission)));
    let refusing = [(cluster.prepare(0, ProofKind::OverBound).0, get_id(&first))];
    for submissions in [&accepting[..], &refusing, &accepting] {
        cluster.apply_to_round(RoundCommand::Decide(create_decisions(
            &cluster.state,
            submissions,
        )));
        cluster.advance();
        assert_eq!(cluster.get_round().ledger.get_accepted_count(), 1);
        assert_eq!(cluster.get_receipt(&first).batch.statement.leaf_count, 1);
        assert_matches!(
            cluster.get_refusal(&second),
            Some(Refusal::AlreadyAccepted { .. })
        );
    }
}

#[test]
fn seal_needs_the_deadline_every_decision_and_the_whole_set() {
    let mut cluster = Cluster::start();
    cluster.accept_banks(0..2);
    cluster.seal(2);
    assert_eq!(cluster.get_round().phase, Phase::Open);
    let (proof, pending) = cluster.prepare(2, ProofKind::Valid(0));
    cluster.submit(&pending);
    cluster.close();
    cluster.seal(2);
    cluster.decide(proof, &pending);
    cluster.seal(2);
    let round = cluster.get_round();
    assert_eq!((round.phase, round.masked_sum), (Phase::Closed, None));
    cluster.seal(3);
    cluster.seal(2);
    assert_eq!(
        (cluster.get_round().phase, cluster.get_round().masked_sum),
        (Phase::Sealed, Some(create_blob(&3u32)))
    );
}

#[test]
fn publication_needs_a_majority_of_signatures() {
    let mut cluster = Cluster::start();
    cluster.accept_banks(0..2);
    cluster.certify([1, 2], &[1]);
    assert_eq!(cluster.get_round().phase, Phase::Open);
    cluster.close();
    cluster.seal(2);
    let round = cluster.get_round();
    let expected = create_publication(
        &round.announcement.statement,
        &list_participants(&round.ledger),
        &[1],
    );
    for signers in [vec![1], vec![1, 9]] {
        let changes = cluster.certify(signers, &[1]);
        assert_eq!(changes.violations, [Violation::UnsignedCertificate(1)]);
        assert_eq!(cluster.get_round().phase, Phase::Sealed);
    }
    cluster.certify([1, 3], &[1]);
    let (round, reason) = (1, String::new());
    assert!(cluster.operate(Operation::Abort { round, reason }).is_err());
    cluster.advance();
    let (certificate, next) = (
        cluster.get_certificate(1),
        &cluster.get_round().announcement.statement,
    );
    assert_eq!(*certificate, expected);
    assert_eq!(
        (next.round, next.base, next.previous_certificate),
        (2, expected.state, certificate.compute_digest())
    );
}

#[test]
fn round_with_too_few_participants_aborts_and_keeps_the_model() {
    for accepted in 0..2 {
        let mut cluster = Cluster::start();
        let base = cluster.get_round().announcement.statement.base;
        cluster.accept_banks(0..accepted);
        cluster.close();
        cluster.seal(accepted);
        assert_eq!(cluster.get_round().masked_sum, None);
        cluster.advance();
        assert_eq!(
            cluster.get_certificate(1).result,
            RoundResult::Aborted(AbortReason::TooFewParticipants {
                accepted,
                required: 2
            })
        );
        assert_eq!(
            (
                cluster.get_certificate(1).state,
                cluster.get_round().announcement.statement.base
            ),
            (base, base)
        );
    }
}

#[test]
fn aborted_sealed_round_is_never_published() {
    let mut cluster = Cluster::start();
    cluster.accept_banks(0..2);
    cluster.close();
    cluster.seal(2);
    cluster
        .operate(Operation::Abort {
            round: 1,
            reason: "audit".into(),
        })
        .unwrap();
    cluster.endorse(1);
    assert_eq!(cluster.get_round().phase, Phase::Sealed);
    cluster.endorse(2);
    cluster.certify([1, 2], &[1]);
    cluster.advance();
    assert_eq!(
        cluster.get_certificate(1).result,
        RoundResult::Aborted(AbortReason::Operator {
            operator: OPERATOR,
            reason: "audit".into()
        })
    );
    assert_eq!(cluster.get_certificate(1).state, create_model_state(0, &0));
}

#[test]
fn lost_body_aborts_the_round_unless_it_is_uploaded_again() {
    for is_uploaded in [false, true] {
        let mut cluster = Cluster::start();
        let submission = cluster.accept_banks(0..2).remove(0);
        cluster.close();
        let mut leader = driver::TestLeader::new(&cluster);
        leader.run_for(&mut cluster, 3_800);
        cluster.report_body(1, &submission, BodyReport::Lost);
        assert_eq!(
            cluster.report_body(2, &submission, BodyReport::Lost).banks,
            [BankId(0)]
        );
        leader.run_for(&mut cluster, 3_800);
        if is_uploaded {
            cluster.store(&submission);
        }
        leader.run_for(&mut cluster, 1_000);
        cluster.advance();
        let certificate = cluster.state.get_certificate(1);
        let result = certificate.map(|certificate| certificate.statement.result.clone());
        assert_eq!(
            result,
            (!is_uploaded).then_some(RoundResult::Aborted(AbortReason::DataLost {
                lost_count: 1
            }))
        );
    }
}

#[test]
fn certificate_waits_for_the_signatures_of_every_receipt() {
    let mut cluster = Cluster::start();
    let (proof, submission) = cluster.prepare(0, ProofKind::Valid(0));
    cluster.submit(&submission);
    cluster.decide(proof, &submission);
    cluster.close();
    for coordinator in [1, 2].map(CoordinatorId) {
        let Some(Command::Endorse { mut signatures, .. }) =
            create_endorsement(&cluster.state, coordinator)
        else {
            unreachable!()
        };
        signatures.retain(|(subject, _)| *subject == Subject::Abort(1));
        assert_eq!(signatures.len(), 1);
        cluster.apply(Command::Endorse {
            coordinator,
            signatures,
        });
    }
    assert!(cluster.state.get_certificate(1).is_none());
    cluster.advance();
    assert_eq!(
        (
            cluster.get_receipt(&submission).get_round(),
            cluster.state.certificates.len()
        ),
        (1, 1)
    );
}

#[test]
fn whole_log_of_earlier_rounds_changes_nothing_when_repeated() {
    let mut cluster = Cluster::start();
    for _ in 0..2 {
        cluster.accept_banks(0..3);
        cluster.publish();
    }
    let state = cluster.state.clone();
    for command in cluster.log.clone() {
        cluster.apply(command);
        assert_eq!(cluster.state, state);
    }
}
