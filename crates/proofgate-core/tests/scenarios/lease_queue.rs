//! Leases, the tally of verdicts, and verifiers that crash.

use std::time::Duration;

use proofgate_core::{decision::*, *};

use crate::support::{cluster::*, proofs::*, *};

fn get_submission(bank: u32) -> SubmissionId {
    SubmissionId {
        bank: BankId(bank),
        digest: Digest::default(),
    }
}

fn create_queue(job_count: u32) -> LeaseQueue {
    let mut queue = LeaseQueue::new(2);
    (0..job_count)
        .chain(0..job_count)
        .for_each(|bank| queue.push(get_submission(bank)));
    (0..3).for_each(|node| _ = restart_verifier(&mut queue, node, 0));
    queue
}

/// Leases up to 2 jobs for one second, and returns their banks.
fn lease_jobs(queue: &mut LeaseQueue, node: u32, now_ms: u64) -> Vec<u32> {
    let now = Duration::from_millis(now_ms);
    let leased = queue.lease(get_verifier(node), 2, now, now + Duration::from_secs(1));
    leased
        .into_iter()
        .map(|(submission, _)| submission.bank.0)
        .collect()
}

fn restart_verifier(queue: &mut LeaseQueue, node: u32, incarnation: u64) -> Vec<Agreement> {
    queue.observe_verifier(VerifierId {
        node: get_verifier(node),
        incarnation,
    })
}

fn record_verdict(queue: &mut LeaseQueue, node: u32, detail: &str) -> Recorded {
    queue.record(
        get_verifier(node),
        Verdict::from_refusal(get_submission(0), Refusal::from_malformed(detail)),
    )
}

#[test]
fn oldest_jobs_go_to_a_quorum_of_distinct_nodes_until_leases_expire() {
    let mut queue = create_queue(3);
    assert_eq!(queue.count_jobs(), 3);
    for (node, now_ms, expected) in [
        (0, 0, &[0, 1][..]),
        (0, 0, &[2]),
        (1, 0, &[0, 1]),
        (2, 0, &[2]),
        (2, 999, &[]),
        (2, 1_000, &[0, 1]),
    ] {
        assert_eq!(
            lease_jobs(&mut queue, node, now_ms),
            expected,
            "node {node} at {now_ms} ms"
        );
    }
}

#[test]
fn job_goes_to_other_nodes_first_after_a_release_or_an_expiry() {
    let mut queue = create_queue(1);
    lease_jobs(&mut queue, 0, 0);
    queue.release(get_verifier(0), get_submission(0), Duration::ZERO);
    for (node, now_ms, expected) in [
        (1, 0, 1),
        (0, 99, 0),
        (0, 100, 1),
        (1, 1_499, 0),
        (2, 1_499, 1),
        (1, 1_500, 1),
    ] {
        assert_eq!(
            lease_jobs(&mut queue, node, now_ms).len(),
            expected,
            "node {node} at {now_ms} ms"
        );
    }
}

#[test]
fn node_votes_once_and_a_third_node_settles_a_disagreement() {
    let mut queue = create_queue(1);
    for detail in ["a", "a", "b"] {
        assert!(record_verdict(&mut queue, 0, detail).agreement.is_none());
    }
    let second = record_verdict(&mut queue, 1, "b");
    assert_eq!(
        (second.agreement.is_some(), second.dissenters),
        (false, vec![get_verifier(0)])
    );
    assert_eq!(
        [0, 1, 2].map(|node| lease_jobs(&mut queue, node, 0).len()),
        [0, 0, 1]
    );
    let decision = record_verdict(&mut queue, 2, "b")
        .agreement
        .unwrap()
        .decide(&[]);
    assert_eq!(
        (
            decision.get_refusal(),
            decision.count_verifiers(),
            queue.count_jobs()
        ),
        (Some(&Refusal::from_malformed("b")), 2, 0)
    );
}

#[test]
fn verdicts_of_a_revoked_node_do_not_count() {
    let mut queue = create_queue(1);
    record_verdict(&mut queue, 0, "a");
    queue.discard_verdicts(get_verifier(0));
    assert_eq!(
        [1, 2].map(|node| lease_jobs(&mut queue, node, 0).len()),
        [1, 1]
    );
    assert!(record_verdict(&mut queue, 1, "a").agreement.is_none());
}

#[test]
fn acceptance_needs_a_match_for_every_subset() {
    let (proof, submission) = Cluster::start().prepare(0, ProofKind::Valid(0));
    let mut queue = LeaseQueue::new(1);
    queue.push(get_id(&submission));
    let agreement = queue
        .record(get_verifier(0), proof.create_verdict(get_id(&submission)))
        .agreement
        .unwrap();
    for (matches, subset) in [
        (&[true; 3][..], None),
        (&[true, false, true], Some(1)),
        (&[true; 2], Some(2)),
        (&[true; 4], Some(3)),
    ] {
        assert_eq!(
            agreement.clone().decide(matches).get_refusal().cloned(),
            subset.map(|subset| Refusal::MaskMismatch { subset })
        );
    }
}

#[test]
fn jobs_of_a_crashed_node_are_leased_alone_and_to_other_nodes_first() {
    let mut queue = create_queue(4);
    lease_jobs(&mut queue, 0, 0);
    restart_verifier(&mut queue, 0, 1);
    assert_eq!(lease_jobs(&mut queue, 0, 1), [2, 3]);
    assert_eq!(
        (lease_jobs(&mut queue, 1, 1), lease_jobs(&mut queue, 1, 1)),
        (vec![0], vec![])
    );
    record_verdict(&mut queue, 1, "a");
    assert_eq!(lease_jobs(&mut queue, 1, 1), [1]);
}

#[test]
fn one_node_in_a_crash_loop_makes_nothing_unverifiable() {
    let mut queue = create_queue(1);
    for second in 1..100 {
        assert_eq!(lease_jobs(&mut queue, 0, second * 2_000), [0]);
        assert!(restart_verifier(&mut queue, 0, second).is_empty());
    }
}

#[test]
fn proof_that_crashes_two_nodes_twice_each_is_unverifiable() {
    let mut queue = create_queue(1);
    let mut crash_verifier = |second: u64| {
        lease_jobs(&mut queue, second as u32 % 2, second * 1_000);
        restart_verifier(&mut queue, second as u32 % 2, second)
    };
    // The first lease is not a solo lease.
    assert!((1..5).all(|second| crash_verifier(second).is_empty()));
    assert_eq!(
        crash_verifier(5).remove(0).decide(&[]).get_refusal(),
        Some(&Refusal::Unverifiable)
    );
    assert_eq!(queue.count_jobs(), 0);
}

#[test]
fn crash_is_no_evidence_against_an_expired_lease_once_the_node_has_other_work() {
    let mut queue = create_queue(1);
    lease_jobs(&mut queue, 2, 0);
    restart_verifier(&mut queue, 2, 1);
    for crash_number in 1..10 {
        let (node, now_ms, other) = (
            crash_number % 2,
            u64::from(crash_number) * 2_000,
            get_submission(crash_number),
        );
        assert_eq!(lease_jobs(&mut queue, node, now_ms), [0]);

        queue.push(other);
        assert_eq!(lease_jobs(&mut queue, node, now_ms + 1_000), [crash_number]);
        assert!(restart_verifier(&mut queue, node, crash_number.into()).is_empty());
        queue.remove(other);
    }
}
