//! Each refusal, and the answers to submissions that are sent again.

use proofgate_core::{state::*, *};

use crate::{
    assert_matches,
    support::{cluster::*, proofs::*, *},
};

fn alter_own_header(submission: &Submission, change: impl FnOnce(&mut Header)) -> Submission {
    alter_header(
        submission,
        &derive_key(submission.header.statement.bank, 0),
        change,
    )
}

#[test]
fn resend_gets_the_same_receipt_and_other_submissions_get_their_own_reasons() {
    let mut cluster = Cluster::start();
    let accepted = cluster.accept_banks(0..2).remove(0);
    let receipt = cluster.get_receipt(&accepted);
    let (second, late) = (
        cluster.prepare(0, ProofKind::Valid(1)).1,
        cluster.prepare_valid(2),
    );
    let conflict = Refusal::CommitmentConflict {
        expected: accepted.header.statement.commitment,
        received: second.header.statement.commitment,
    };
    assert_eq!(cluster.submit(&second), Some(conflict.clone()));
    let second_header = alter_own_header(&accepted, |header| header.proof = Digest::default());
    assert_eq!(
        cluster.submit(&second_header),
        Some(Refusal::AlreadyAccepted {
            accepted: get_id(&accepted).digest
        })
    );
    for end_phase in [|_: &mut Cluster| (), Cluster::close, Cluster::publish] {
        end_phase(&mut cluster);
        let state = cluster.state.clone();
        assert_eq!(cluster.submit(&accepted), None);
        assert_eq!(cluster.get_receipt(&accepted), receipt);
        assert_eq!(cluster.submit(&second), Some(conflict.clone()));
        assert_eq!(cluster.state, state);
    }
    assert_eq!(cluster.submit(&late), Some(Refusal::Late { round: 1 }));
}

#[test]
fn header_is_on_time_until_the_deadline_entry() {
    let mut cluster = Cluster::start();
    cluster.tick(3_000);
    let ((proof, on_time), late) = (
        cluster.prepare(0, ProofKind::Valid(0)),
        cluster.prepare_valid(1),
    );
    assert_eq!(cluster.submit(&on_time), None);
    cluster.apply_to_round(RoundCommand::Deadline);
    assert_eq!(cluster.submit(&late), Some(Refusal::Late { round: 1 }));
    assert_eq!(
        cluster.state.check_commitment(&late.commitment).err(),
        Some(Refusal::Late { round: 1 })
    );
    cluster.store(&on_time);
    cluster.tick(60_000);
    cluster.decide(proof, &on_time);
    assert_eq!(
        cluster.get_round().ledger.get_accepted_count(),
        1,
        "a verifier backlog excludes no bank"
    );
}

#[test]
fn future_round_is_refused_with_both_numbers() {
    let mut cluster = Cluster::start();
    for received in [0, 2, u64::MAX] {
        let submission =
            alter_own_header(&cluster.prepare_valid(0), |header| header.round = received);
        assert_eq!(
            cluster.submit(&submission),
            Some(Refusal::WrongRound {
                expected: 1,
                received
            })
        );
    }
}

#[test]
fn replay_is_refused_before_and_after_its_round_is_dropped() {
    let mut cluster = Cluster::start();
    let (proof, original) = cluster.prepare(0, ProofKind::Valid(0));
    cluster.accept_banks(0..2);
    cluster.publish();
    for _ in 0..2 {
        let replay = cluster.process(0, ProofKind::Replayed(proof));
        assert_eq!(
            cluster.get_refusal(&replay),
            Some(Refusal::Replayed { original_round: 1 })
        );
        cluster.accept_banks(1..3);
        cluster.publish();
    }
    assert_eq!(
        cluster.submit(&original),
        Some(Refusal::Expired {
            oldest_retained: 2,
            received: 1
        })
    );
    let replay = cluster.process(0, ProofKind::Replayed(proof));
    assert_matches!(
        cluster.get_refusal(&replay),
        Some(Refusal::InvalidProof { .. })
    );
}

#[test]
fn stolen_submission_that_arrives_first_does_not_exclude_its_owner() {
    let mut cluster = Cluster::start();
    let stolen = cluster.process(
        1,
        ProofKind::Replayed(cluster.prepare(0, ProofKind::Valid(0)).0),
    );
    assert_matches!(
        cluster.get_refusal(&stolen),
        Some(Refusal::InvalidProof { .. })
    );
    let original = cluster.process(0, ProofKind::Valid(0));
    assert_eq!(
        original.commitment.statement.bytes,
        stolen.commitment.statement.bytes
    );
    assert_eq!(cluster.get_receipt(&original).acceptance.bank, BankId(0));
}

#[test]
fn header_must_match_the_round_and_the_commitment() {
    let mut cluster = Cluster::start();
    let (submission, other) = (cluster.prepare_valid(0), Digest([1; 32]));
    let header = submission.header.statement.clone();
    let mut submit_altered = |change: &dyn Fn(&mut Header)| {
        cluster
            .submit(&alter_own_header(&submission, change))
            .unwrap()
    };
    assert_matches!(
        submit_altered(&|header| header.cluster_id = other),
        Refusal::Malformed { .. }
    );
    assert_eq!(
        submit_altered(&|header| header.model_hash = other),
        Refusal::ModelMismatch {
            expected: header.model_hash,
            received: other
        }
    );
    assert_eq!(
        submit_altered(&|header| header.commitment = other),
        Refusal::CommitmentConflict {
            expected: header.commitment,
            received: other
        }
    );
    assert_eq!(
        submit_altered(&|header| header.masked_update = other),
        Refusal::UpdateMismatch {
            part: "masked update".into(),
            expected: header.masked_update,
            received: other
        }
    );
    assert_eq!(
        submit_altered(&|_| ()),
        Refusal::TooManyAttempts { limit: 3 }
    );
    assert_eq!(cluster.get_round().ledger.get_attempts(BankId(0)).len(), 3);
}

#[test]
fn header_without_a_commitment_needs_an_earlier_one() {
    let mut cluster = Cluster::start();
    let (committed, uncommitted) = (cluster.prepare_valid(0), cluster.prepare_valid(1));
    cluster.apply(Command::Commit(committed.commitment.clone()));
    cluster.apply(Command::Commit(
        cluster.prepare(0, ProofKind::Valid(1)).1.commitment,
    ));
    for submission in [&committed, &uncommitted] {
        cluster.apply(Command::Submit {
            header: submission.header.clone(),
            commitment: None,
        });
    }
    assert_eq!(
        cluster.get_outcome(&committed),
        None,
        "the first commitment wins"
    );
    assert_eq!(
        cluster.state.check_submit(&uncommitted.header, false).err(),
        Some(Refusal::NoCommitment {
            received: uncommitted.header.statement.commitment
        })
    );
    assert_eq!(
        cluster.submit(&uncommitted),
        None,
        "the refusal was not logged"
    );
}

#[test]
fn commitment_must_have_the_limits_and_the_length_of_the_round() {
    let cluster = Cluster::start();
    let check_altered = |change: fn(&mut Commitment)| {
        let mut commitment = cluster.prepare_valid(0).commitment.statement.clone();
        change(&mut commitment);
        cluster
            .state
            .check_commitment(&BankSigned::sign(commitment, &derive_key(BankId(0), 0)))
            .err()
    };
    assert_eq!(check_altered(|_| ()), None);
    let plan = &cluster.get_round().announcement.statement.plan;
    assert_eq!(
        cluster.prepare_valid(0).commitment.statement.limits,
        (
            plan.dimension as u64,
            plan.coordinate_bound,
            plan.squared_norm_bound
        )
    );
    let refusal = check_altered(|commitment| commitment.limits.1 += 1).unwrap();
    assert_eq!(refusal.get_reason(), "malformed");
    assert_matches!(
        check_altered(|commitment| commitment.bytes.clear()),
        Some(Refusal::Malformed { .. })
    );
    assert_matches!(
        check_altered(|commitment| commitment.bytes = vec![0; 9_999].into()),
        Some(Refusal::TooLarge {
            received: 9_999,
            ..
        })
    );
    assert_matches!(
        check_altered(|commitment| commitment.model_hash = Digest::default()),
        Some(Refusal::ModelMismatch { .. })
    );
}

#[test]
fn key_must_be_that_of_an_enrolled_bank() {
    let mut cluster = Cluster::start();
    let forged = alter_header(&cluster.prepare_valid(0), &derive_key(BankId(1), 0), |_| ());
    assert_eq!(
        cluster.submit(&forged),
        Some(Refusal::UnknownBank {
            bank: BankId(0),
            round: 1
        })
    );
    assert_eq!(
        cluster.submit(&cluster.prepare_valid(9)),
        Some(Refusal::UnknownBank {
            bank: BankId(9),
            round: 1
        })
    );
    assert_eq!(cluster.get_round().ledger, Ledger::default());
}

#[test]
fn cheating_proofs_are_refused() {
    let mut cluster = Cluster::start();
    let (over_bound, wrong_mask) = (
        cluster.process(0, ProofKind::OverBound),
        cluster.process(1, ProofKind::WrongMask),
    );
    assert_matches!(
        cluster.get_refusal(&over_bound),
        Some(Refusal::InvalidProof { .. })
    );
    assert_eq!(
        cluster.get_refusal(&wrong_mask),
        Some(Refusal::MaskMismatch { subset: 0 })
    );
}

#[test]
fn body_is_checked_part_by_part() {
    let cluster = Cluster::start();
    let (submission, parameters) = (
        cluster.prepare_valid(0),
        cluster.get_round().to_context().parameters,
    );
    let open_body = |body: &[u8]| {
        submission
            .header
            .statement
            .open_body(&parameters, body)
            .err()
    };
    assert_eq!(open_body(&submission.body), None);
    for (index, expected) in [
        (0, "commitment"),
        (parameters.get_commitment_len(), "proof"),
        (submission.body.len() - 1, "masked update"),
    ] {
        let mut body = submission.body.to_vec();
        body[index] ^= 1;
        assert_matches!(open_body(&body), Some(Refusal::UpdateMismatch { part, .. }) if part == expected);
    }
}

#[test]
fn mismatch_needs_two_nodes_and_no_stored_body() {
    let mut cluster = Cluster::start();
    let refusal = Refusal::from_malformed("truncated");
    let (missing, stored) = (cluster.prepare_valid(0), cluster.prepare_valid(1));
    cluster.submit(&missing);
    cluster.submit(&stored);
    cluster.store(&stored);
    for (node, expected) in [(1, None), (1, None), (2, Some(refusal.clone()))] {
        for submission in [&missing, &stored] {
            cluster.report_body(
                node,
                submission,
                BodyReport::Mismatch(refusal.clone().into()),
            );
        }
        assert_eq!(
            (cluster.get_refusal(&missing), cluster.get_refusal(&stored)),
            (expected, None)
        );
    }
}

#[test]
fn abort_before_the_deadline_does_not_read_as_late() {
    for (is_closed, expected) in [
        (false, Refusal::RoundAborted { round: 1 }),
        (true, Refusal::Late { round: 1 }),
    ] {
        let mut cluster = Cluster::start();
        let (pending, unsent) = (cluster.prepare_valid(0), cluster.prepare_valid(1));
        cluster.submit(&pending);
        if is_closed {
            cluster.close();
        }
        cluster
            .operate(Operation::Abort {
                round: 1,
                reason: String::new(),
            })
            .unwrap();
        assert_eq!(
            cluster.get_refusal(&pending),
            Some(Refusal::RoundAborted { round: 1 })
        );
        assert_eq!(cluster.submit(&unsent), Some(expected));
    }
}

/// The commitment has the length of 3 subsets, in a round with 6.
#[test]
fn replay_from_a_smaller_committee_is_refused_as_a_replay_unless_the_rules_are_older() {
    for (version, expected) in [(3, "replayed"), (2, "malformed")] {
        let mut cluster = Cluster::start();
        let original = cluster.accept_banks(0..2).remove(0);
        let mut settings = create_settings();
        settings.training.version = Some(version);
        cluster.operate(Operation::Configure(settings)).unwrap();
        cluster
            .operate(Operation::AddCoordinator(create_member(4)))
            .unwrap();
        cluster.apply(create_ready_report(&cluster.state, CoordinatorId(4)));
        cluster.publish();
        assert_eq!(cluster.get_round().committee.members.len(), 4);
        let (key, bytes) = (
            derive_key(BankId(0), 0),
            original.commitment.statement.bytes.clone(),
        );
        let mut replay = alter_header(&cluster.prepare_valid(0), &key, |header| {
            header.commitment = Digest::compute(&bytes)
        });
        let commitment = Commitment {
            bytes,
            ..replay.commitment.statement.clone()
        };
        replay.commitment = BankSigned::sign(commitment, &key).into();
        assert_eq!(cluster.submit(&replay).unwrap().get_reason(), expected);
        (cluster.state.verify_evidence(&create_consortium(3))).unwrap();
    }
}

/// The commitment has the length of 6 subsets, in a round with 3.
#[test]
fn commitment_for_a_larger_committee_that_no_retained_round_has_is_too_large() {
    let mut larger = Cluster::start();
    larger.accept_banks(0..2);
    (larger.operate(Operation::AddCoordinator(create_member(4)))).unwrap();
    larger.apply(create_ready_report(&larger.state, CoordinatorId(4)));
    larger.publish();
    let bytes = larger.prepare_valid(0).commitment.statement.bytes.clone();
    let (mut cluster, key) = (Cluster::start(), derive_key(BankId(0), 0));
    let mut replay = alter_header(&cluster.prepare_valid(0), &key, |header| {
        header.commitment = Digest::compute(&bytes)
    });
    let commitment = Commitment {
        bytes,
        ..replay.commitment.statement.clone()
    };
    replay.commitment = BankSigned::sign(commitment, &key).into();
    assert_eq!(cluster.submit(&replay).unwrap().get_reason(), "too_large");
}
