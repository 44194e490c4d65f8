//! Leases, the tally of verdicts, and verifiers that crash.

use std::{sync::LazyLock, time::Duration};

use proofgate_core::{decision::*, *};

use crate::support::*;

/// Verifier `n` and ingest node `n` are at site `n`, and verifier `10 + n` too.
static REGISTRY: LazyLock<NodeRegistry> = LazyLock::new(|| {
    let nodes = (0..4).flat_map(|site| {
        [
            get_verifier(site),
            get_verifier(10 + site),
            get_ingest(site),
        ]
    });
    nodes
        .map(|node| create_registration(node, node.id % 10))
        .collect()
});

fn get_submission(bank: u32) -> SubmissionId {
    SubmissionId {
        bank: BankId(bank),
        digest: Digest::default(),
    }
}

fn create_queue(job_count: u32) -> LeaseQueue {
    create_queue_with(job_count, Role::Verifier)
}

fn create_queue_with(job_count: u32, role: Role) -> LeaseQueue {
    let mut queue = LeaseQueue::new(
        2,
        CrashQuorum {
            role,
            site_count: 2,
        },
    );
    (0..job_count)
        .chain(0..job_count)
        .for_each(|bank| queue.push(get_submission(bank)));
    [0, 1, 2, 10]
        .into_iter()
        .for_each(|node| _ = restart_verifier(&mut queue, node, 0));
    queue
}

/// Leases up to 2 jobs for one second. Their bodies are on the ingest nodes `holders`.
fn lease_copies(
    queue: &mut LeaseQueue,
    node: u32,
    now_ms: u64,
    holders: &[u32],
) -> Vec<Assignment> {
    let now = Duration::from_millis(now_ms);
    let request = LeaseRequest {
        node: get_verifier(node),
        capacity: 2,
        now,
        expiry: now + Duration::from_secs(1),
    };
    queue.lease(request, &REGISTRY, |_| {
        holders.iter().copied().map(get_ingest).collect()
    })
}

/// Returns the banks of a lease of bodies that every site holds.
fn lease_jobs(queue: &mut LeaseQueue, node: u32, now_ms: u64) -> Vec<u32> {
    let leased = lease_copies(queue, node, now_ms, &[0, 1, 2, 3]);
    leased
        .iter()
        .map(|assignment| assignment.submission.bank.0)
        .collect()
}

/// Returns the id of the ingest node that each job of a lease has as its source.
fn lease_sources(
    queue: &mut LeaseQueue,
    node: u32,
    now_ms: u64,
    holders: &[u32],
) -> Vec<Option<u32>> {
    let leased = lease_copies(queue, node, now_ms, holders);
    leased
        .iter()
        .map(|assignment| Some(assignment.source?.id))
        .collect()
}

fn restart_verifier(queue: &mut LeaseQueue, node: u32, incarnation: u64) -> Vec<Agreement> {
    let node = get_verifier(node);
    queue.observe_verifier(VerifierId { node, incarnation }, &REGISTRY, Duration::ZERO)
}

fn record_from(queue: &mut LeaseQueue, node: u32, source: Principal, detail: &str) -> Recorded {
    let verdicts = Verdicts {
        announcement: Digest::default(),
        verdicts: vec![Verdict {
            submission: get_submission(0),
            source,
            finding: Finding::Refused(Refusal::from_malformed(detail)),
        }],
    };
    let signed = sign_as(get_verifier(node), verdicts).into();
    queue.record(&signed, &[Vec::new()], &REGISTRY, Duration::ZERO)
}

fn record_verdict(queue: &mut LeaseQueue, node: u32, detail: &str) -> Recorded {
    record_from(queue, node, get_verifier(node), detail)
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
        (10, 99, 0),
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
fn site_votes_once_and_a_third_site_settles_a_disagreement() {
    let mut queue = create_queue(1);
    for (node, detail) in [(0, "a"), (0, "a"), (10, "a"), (0, "b")] {
        assert!(
            record_verdict(&mut queue, node, detail)
                .agreements
                .is_empty()
        );
    }
    let second = record_verdict(&mut queue, 1, "b");
    let disagreeing_nodes: Vec<_> = second
        .disagreements
        .iter()
        .map(|disagreement| disagreement.1[1].0.id)
        .collect();
    assert_eq!(
        (second.agreements.len(), disagreeing_nodes),
        (0, vec![0, 10])
    );
    assert_eq!(
        [0, 11, 2].map(|node| lease_jobs(&mut queue, node, 0).len()),
        [0, 0, 1]
    );
    let agreement = record_verdict(&mut queue, 2, "b").agreements.remove(0);
    let signers: Vec<_> = agreement
        .statements
        .iter()
        .map(|signed| signed.signer.id)
        .collect();
    assert_eq!((signers, queue.count_jobs()), (vec![1, 2], 0));
}

#[test]
fn verifier_uses_the_copy_of_its_site_or_one_that_no_other_verdict_depends_on() {
    for (leases, holders) in [
        (
            &[(1, Some(Some(1))), (11, None), (2, Some(Some(0)))][..],
            &[0, 1][..],
        ),
        (
            &[(2, Some(Some(0))), (0, None), (3, Some(Some(1)))],
            &[0, 1],
        ),
        // The only copy is kept for its own site, and the others project the body themselves.
        (&[(2, Some(None)), (0, Some(Some(0)))], &[0]),
        (&[(2, Some(None)), (3, Some(None))], &[0]),
        (&[(2, None)], &[]),
    ] {
        let mut queue = create_queue(1);
        for &(node, expected) in leases {
            assert_eq!(
                lease_sources(&mut queue, node, 0, holders).pop(),
                expected,
                "node {node} of {leases:?}"
            );
        }
    }
}

#[test]
fn two_sites_agree_after_the_loss_of_the_third_whose_copy_was_needed() {
    let mut queue = create_queue(1);
    assert_eq!(lease_sources(&mut queue, 2, 0, &[0, 1]), [Some(0)]);
    record_from(&mut queue, 2, get_ingest(0), "a");
    assert_eq!(lease_sources(&mut queue, 0, 2_999, &[0]), []);
    assert_eq!(lease_sources(&mut queue, 0, 3_000, &[0]), [None]);
    assert!(record_verdict(&mut queue, 0, "a").agreements.is_empty());
    assert_eq!(lease_sources(&mut queue, 2, 3_000, &[0]), [None]);
    assert_eq!(record_verdict(&mut queue, 2, "a").agreements.len(), 1);
}

#[test]
fn verifier_that_a_holder_has_misled_votes_again_from_the_whole_body() {
    let mut queue = create_queue(1);
    for (node, detail) in [(0, "misled"), (1, "a")] {
        assert_eq!(lease_sources(&mut queue, node, 0, &[0, 1]), [Some(node)]);
        record_from(&mut queue, node, get_ingest(node), detail);
    }
    assert_eq!(lease_sources(&mut queue, 0, 0, &[0, 1]), [None]);
    assert_eq!(record_verdict(&mut queue, 0, "a").agreements.len(), 1);
}

#[test]
fn verdict_with_a_source_that_was_not_leased_blocks_no_site() {
    let mut queue = create_queue(1);
    record_from(&mut queue, 0, get_ingest(1), "a");
    assert_eq!(lease_jobs(&mut queue, 1, 0), [0]);
}

#[test]
fn disagreement_that_nobody_settles_is_unverifiable() {
    let mut queue = create_queue(1);
    record_verdict(&mut queue, 0, "a");
    record_verdict(&mut queue, 1, "b");
    let verifier = VerifierId {
        node: get_verifier(0),
        incarnation: 0,
    };
    let mut observe =
        |now_s| queue.observe_verifier(verifier, &REGISTRY, Duration::from_secs(now_s));
    assert!(observe(19).is_empty());
    assert!(observe(20).remove(0).statements.is_empty());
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
    assert!(record_verdict(&mut queue, 1, "a").agreements.is_empty());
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
fn one_site_in_a_crash_loop_makes_nothing_unverifiable() {
    let mut queue = create_queue(1);
    for second in 1..100 {
        let node = second as u32 % 2 * 10;
        assert_eq!(lease_jobs(&mut queue, node, second * 2_000), [0]);
        assert!(restart_verifier(&mut queue, node, second).is_empty());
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
    assert!(crash_verifier(5).remove(0).statements.is_empty());
    assert_eq!(queue.count_jobs(), 0);
}

#[test]
fn verifiers_outside_the_crash_quorum_refuse_nothing_and_stop_getting_the_proof() {
    let mut queue = create_queue_with(1, Role::Coordinator);
    for second in 1..30 {
        let node = second as u32 % 3;
        // The first lease is not a solo lease.
        assert_eq!(
            lease_jobs(&mut queue, node, second * 2_000).len(),
            usize::from(second <= 7)
        );
        assert!(restart_verifier(&mut queue, node, second).is_empty());
    }
    assert_eq!(lease_jobs(&mut queue, 3, 60_000), [0]);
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

#[test]
fn holders_are_unreadable_only_after_a_release_by_the_last_resort_and_until_the_decision() {
    for (role, expected_ids) in [(Role::Verifier, &[0, 1][..]), (Role::Coordinator, &[])] {
        let mut queue = create_queue_with(1, role);
        lease_copies(&mut queue, 0, 0, &[0, 1]);
        queue.release(get_verifier(0), get_submission(0), Duration::ZERO);
        let list_ids = |queue: &LeaseQueue, now_ms| {
            let holders = queue.list_unreadable_holders(Duration::from_millis(now_ms));
            Vec::from_iter(holders.iter().map(|holder| holder.id))
        };
        assert!(list_ids(&queue, 2_999).is_empty());
        assert_eq!(list_ids(&queue, 3_000), expected_ids);
        queue.remove(get_submission(0));
        assert!(list_ids(&queue, 3_000).is_empty());
    }
}

#[test]
fn leases_last_longer_only_while_most_sites_are_slow() {
    for (latencies_ms, expected_ms) in [
        (&[3_000][..], 1_000),
        (&[3_000, 100], 1_000),
        (&[3_000, 2_000], 8_000),
    ] {
        let mut queue = create_queue(1);
        for (node, &latency_ms) in (0..).zip(latencies_ms) {
            assert_eq!(lease_jobs(&mut queue, node, 0), [0]);
            let verdicts = Verdicts {
                announcement: Digest::default(),
                verdicts: vec![Verdict {
                    submission: get_submission(0),
                    source: get_ingest(node),
                    finding: Finding::Refused(Refusal::from_malformed("proof")),
                }],
            };
            let (signed, now) = (
                sign_as(get_verifier(node), verdicts),
                Duration::from_millis(latency_ms),
            );
            queue.record(&signed.into(), &[Vec::new()], &REGISTRY, now);
        }
        queue.remove(get_submission(0));
        queue.push(get_submission(1));
        assert_eq!(lease_jobs(&mut queue, 0, 10_000), [1]);
        let is_expired = |&age_ms: &u64| {
            !(queue.list_expired_leases(Duration::from_millis(10_000 + age_ms))).is_empty()
        };
        assert_eq!((0..20_000).find(is_expired), Some(expected_ms));
    }
}
