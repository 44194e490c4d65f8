//! A snapshot cannot have an honest bank blamed, in the current round or in a retained one.

use std::sync::Arc;

use proofgate_core::{state::*, *};

use crate::support::{cluster::*, proofs::*, *};

const TARGET: BankId = BankId(3);

fn verify_state(state: &ClusterState) -> Result<(), StateError> {
    state.verify_evidence(&create_consortium(3))
}

fn get_ledger(state: &mut ClusterState, number: u64) -> &mut Ledger {
    let archived = state.archive.iter_mut().map(Arc::make_mut);
    let mut rounds = archived.chain(&mut state.round);
    &mut rounds
        .find(|round| round.get_number() == number)
        .unwrap()
        .ledger
}

fn assert_refused(state: &ClusterState, expected: &str, forge: impl FnOnce(&mut ClusterState)) {
    let mut forged = state.clone();
    forge(&mut forged);
    let error = verify_state(&forged).expect_err(expected).to_string();
    assert!(
        error.contains(expected),
        "expected {expected:?}, found {error}"
    );
}

/// Returns a cluster in round 2, and the target's honest submissions for rounds 1 and 2, which it has not sent.
fn start_second_round() -> (Cluster, [Submission; 2]) {
    let mut cluster = Cluster::start();
    let first = cluster.prepare_valid(TARGET.0);
    cluster.accept_banks(0..2);
    cluster.publish();
    let second = cluster.prepare_valid(TARGET.0);
    (cluster, [first, second])
}

/// Has bank 0 refused in round 2 for each reason that has evidence, and returns the reasons.
fn list_genuine_refusals(check: impl Fn(&mut Cluster)) -> Vec<Refusal> {
    let key = derive_key(BankId(0), 0);
    let alter_commitment = |cluster: &Cluster, change: fn(&mut Commitment)| {
        let mut submission = cluster.prepare_valid(0);
        let mut commitment = submission.commitment.statement.clone();
        change(&mut commitment);
        submission.commitment = BankSigned::sign(commitment, &key).into();
        submission
    };
    let alter_own_header = |cluster: &Cluster, change: fn(&mut Header)| {
        alter_header(&cluster.prepare_valid(0), &key, change)
    };
    let original = Cluster::start().prepare(0, ProofKind::Valid(0)).0;
    let cheats: &[&dyn Fn(&mut Cluster) -> Submission] = &[
        &|cluster| cluster.process(0, ProofKind::OverBound),
        &|cluster| cluster.process(0, ProofKind::WrongMask),
        &|cluster| cluster.process(0, ProofKind::Replayed(original)),
        &|cluster| alter_commitment(cluster, |commitment| commitment.limits.1 += 1),
        &|cluster| alter_commitment(cluster, |commitment| commitment.model_hash.0[0] ^= 1),
        &|cluster| alter_commitment(cluster, |it| it.bytes = vec![0; 9_999].into()),
        &|cluster| alter_own_header(cluster, |header| header.model_hash.0[0] ^= 1),
        &|cluster| alter_own_header(cluster, |header| header.commitment.0[0] ^= 1),
        &|cluster| alter_own_header(cluster, |header| header.masked_update.0[0] ^= 1),
        &|cluster| {
            cluster.apply(Command::Commit(cluster.prepare_valid(0).commitment));
            cluster.prepare(0, ProofKind::Valid(1)).1
        },
        &|cluster| {
            cluster.accept_banks(0..1);
            alter_own_header(cluster, |header| header.proof.0[0] ^= 1)
        },
        &|cluster| {
            let submission = cluster.prepare_valid(0);
            cluster.submit(&submission);
            for (node, detail) in [(1, "first"), (2, "second")] {
                let report = BodyReport::Mismatch(Refusal::from_malformed(detail).into());
                cluster.report_body(node, &submission, report);
                verify_state(&cluster.state).unwrap();
            }
            submission
        },
        &|cluster| {
            let submission = cluster.prepare_valid(0);
            cluster.submit(&submission);
            (cluster.operate(Operation::Revoke(BankId(0).into()))).unwrap();
            submission
        },
    ];
    let run_cheat = |cheat: &&dyn Fn(&mut Cluster) -> Submission| {
        let mut cluster = start_second_round().0;
        let submission = cheat(&mut cluster);
        let refusal = cluster.submit(&submission).unwrap();
        check(&mut cluster);
        refusal
    };
    cheats.iter().map(run_cheat).collect()
}

#[test]
fn genuine_refusals_keep_their_evidence_while_the_round_is_retained() {
    let refusals = list_genuine_refusals(|cluster| {
        // The second publication drops round 1, which a replay refers to.
        for _ in 0..2 {
            verify_state(&cluster.state).unwrap();
            cluster.accept_banks(1..3);
            cluster.publish();
        }
        assert_eq!(cluster.state.archive[0].get_number(), 2);
        verify_state(&cluster.state).unwrap();
    });
    let reasons: std::collections::BTreeSet<_> = refusals.iter().map(Refusal::get_reason).collect();
    assert_eq!(reasons.len(), 10, "{reasons:?}");
}

#[test]
fn planted_refusal_is_detected_for_every_reason_that_blames_the_bank() {
    let (cluster, submissions) = start_second_round();
    let refusals = list_genuine_refusals(|_| ());
    for (submission, number) in submissions.iter().zip(1..) {
        let plant_refusal = |state: &mut ClusterState, refusal: &Refusal| {
            let ledger = get_ledger(state, number);
            ledger.insert_header(submission.header.clone());
            ledger.refuse_unchecked(get_id(submission), refusal.clone());
        };
        for refusal in &refusals {
            assert_refused(&cluster.state, "does not support the decision", |state| {
                plant_refusal(state, refusal)
            });
        }
        let mut state = cluster.state.clone();
        plant_refusal(&mut state, &Refusal::Unverifiable);
        verify_state(&state).unwrap();
    }
}

#[test]
fn planted_statements_from_which_a_refusal_would_follow_are_detected() {
    let (mut cluster, [earlier, current]) = start_second_round();
    let state = cluster.state.clone();
    // Each would lead to `too_many_attempts`, `invalid_proof` or `commitment_conflict`.
    let foreign_key = derive_key(TARGET, 7);
    let foreign_header = alter_header(&earlier, &foreign_key, |_| ()).header;
    let foreign_commitment = BankSigned::sign(current.commitment.statement.clone(), &foreign_key);
    assert_refused(&state, "participants", |state| {
        get_ledger(state, 2).insert_header(earlier.header.clone())
    });
    assert_refused(&state, "participants", |state| {
        get_ledger(state, 1).insert_header(foreign_header)
    });
    assert_refused(&state, "counts", |state| {
        (0..3).for_each(|_| get_ledger(state, 1).insert_header(earlier.header.clone()))
    });
    for commitment in [earlier.commitment, foreign_commitment.into()] {
        assert_refused(&state, "commitments", |state| {
            get_ledger(state, 2).replace_commitment(commitment)
        });
    }
    // The adversary's own report would then be the second.
    cluster.submit(&current);
    assert_refused(&cluster.state, "does not support the decision", |state| {
        get_ledger(state, 2).insert_mismatch_reporter(get_id(&current), get_ingest(1))
    });
}

#[test]
fn planted_digest_of_an_earlier_commitment_makes_no_replay() {
    let mut cluster = start_second_round().0;
    let submission = cluster.prepare_valid(0);
    let digest = submission.header.statement.commitment;
    get_ledger(&mut cluster.state, 1).replace_commitment_digest(BankId(0), digest);
    assert_eq!(cluster.submit(&submission), None);
}

#[test]
fn commitment_for_another_cluster_is_not_held_against_a_header() {
    let mut cluster = Cluster::start();
    let submission = cluster.prepare_valid(0);
    let mut statement = submission.commitment.statement.clone();
    statement.cluster_id.0[0] ^= 1;
    let changes = cluster.apply(Command::Submit {
        header: submission.header.clone(),
        commitment: Some(BankSigned::sign(statement, &derive_key(BankId(0), 0)).into()),
    });
    assert_eq!(changes.violations.len(), 1);
    assert_eq!(cluster.submit(&submission), None);
}

#[test]
fn evidence_counts_with_the_sites_and_the_revocations_of_its_round() {
    let mut cluster = Cluster::start();
    let refused = cluster.process(0, ProofKind::OverBound);
    cluster.accept_banks(1..3);
    cluster.operate(Operation::Pause).unwrap();
    cluster.publish();
    assert!(cluster.get_refusal(&refused).is_some());
    let moved = [0, 1].map(|id| create_registration(get_verifier(id), 500));
    cluster.operate(Operation::Register(moved.into())).unwrap();
    verify_state(&cluster.state).unwrap();

    let mut cluster = Cluster::start();
    cluster.operate(Operation::Revoke(get_verifier(0))).unwrap();
    cluster.request_abort();
    cluster.advance();
    let roster = cluster.state.roster.clone();
    Arc::make_mut(&mut cluster.state.roster).exclusions = Exclusions::default();
    cluster.accept_banks(0..1);
    assert_eq!(cluster.get_round().ledger.get_accepted_count(), 1);
    assert_refused(&cluster.state, "does not support the decision", |state| {
        state.roster = roster
    });
}
