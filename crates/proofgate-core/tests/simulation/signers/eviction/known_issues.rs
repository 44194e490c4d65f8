//! Evictions that lose what the README's known issues name.

use super::{answers::*, *};
use crate::support::proofs::ProofKind;

/// The leader runs `round_count` rounds with members 0 and 1 alone. Member 0 is then replaced, and 1 loses its disk.
fn leave_rounds_at_replaced_member(round_count: usize) -> Run {
    let (mut run, mut cluster) = start_run();
    run.unreliable_index = 1;
    let replicate = |run: &mut Run, cluster: &mut Cluster| replicate_log(run, cluster, 2, 2);
    while cluster.state.certificates.len() < round_count {
        let is_last = cluster.state.get_next_round_number() > round_count as u64;
        if is_last && cluster.state.next_members.is_none() {
            let (old, new) = (run.world.nodes[0].id, create_member(REPLACEMENT_ID));
            cluster
                .operate(Operation::ReplaceCoordinator { old, new })
                .unwrap();
            cluster.apply(create_ready_report(
                &cluster.state,
                CoordinatorId(REPLACEMENT_ID),
            ));
        }
        match &cluster.state.round {
            Some(round) if round.phase == Phase::Open && round.is_endorsed(&round.announcement) => {
                for bank in 0..2 {
                    let submission = accept_bank(&mut run, &mut cluster, bank);
                    run.headers.insert(get_id(&submission), submission.header);
                }
                cluster.close();
            }
            _ => run.world.advance_round(&mut cluster),
        }
        replicate(&mut run, &mut cluster);
        assert!(cluster.log.len() < 10_000, "no round is published");
    }
    replicate(&mut run, &mut cluster);
    cluster.offer_keys();
    replicate(&mut run, &mut cluster);
    assert_eq!(cluster.state.committees.get_latest().version, 1);
    run.replicas[1].lose_disk(&mut run.world.nodes[1]);
    run.world.oracle.count_event("disk lost");
    run
}

fn accept_bank(run: &mut Run, cluster: &mut Cluster, bank: u32) -> Submission {
    let (proof, submission) = cluster.prepare(bank, ProofKind::Valid(0));
    (run.world.oracle.verified).insert(get_id(&submission).digest, proof);
    cluster.submit(&submission);
    cluster.store(&submission);
    cluster.decide(proof, &submission);
    submission
}

#[test]
#[should_panic(expected = "known issue: only the replaced member holds a certificate")]
fn known_issue_eviction_fails_after_a_replacement_and_a_lost_disk() {
    evict_leader(&mut leave_rounds_at_replaced_member(2));
}

#[test]
#[should_panic(expected = "known issue: only the replaced member holds a receipt")]
fn known_issue_eviction_loses_receipts_after_a_replacement_and_a_lost_disk() {
    let mut run = leave_rounds_at_replaced_member(1);
    let state = evict_leader(&mut run);
    run.check_state(&state);
}

/// The steps are those of docs/membership.md.
#[test]
fn eviction_completes_with_a_copy_of_the_replaced_members_state() {
    let mut run = leave_rounds_at_replaced_member(2);
    run.copy_replaced_state();
    let state = evict_leader(&mut run);
    run.check_state(&state);
    run.publish_round(state);
}

/// The leader has answered the bank, and has not replicated the signatures.
#[test]
#[should_panic(expected = "known issue: the eviction forgets a receipt")]
fn known_issue_eviction_forgets_the_last_receipts_of_the_round_that_it_aborts() {
    let (mut run, mut cluster) = start_run();
    cluster.offer_keys();
    replicate_log(&mut run, &mut cluster, 3, 3);
    let submission = accept_bank(&mut run, &mut cluster, 0);
    replicate_log(&mut run, &mut cluster, 3, 3);
    let receipt = Outcome::Accepted(cluster.get_receipt(&submission).into());
    let answer = find_answer(&evict_leader(&mut run), &submission).unwrap();
    let is_aborted = answer == Outcome::Refused(Refusal::RoundAborted { round: 1 });
    assert!(!is_aborted, "known issue: the eviction forgets a receipt");
    assert_eq!(answer, receipt);
}

/// The leader has given the announcement to one member, which signs it and then loses its disk.
#[test]
#[should_panic(expected = "known issue: an aborted round has no announcement")]
fn known_issue_round_that_no_log_holds_is_aborted_with_its_announcement() {
    let (mut run, mut cluster) = start_run();
    cluster.offer_keys();
    replicate_log(&mut run, &mut cluster, 1, 1);
    run.replicas[0].lose_disk(&mut run.world.nodes[0]);
    let state = evict_leader(&mut run);
    assert!(
        state.get_certificate(1).is_none() || state.get_announcement(1).is_ok(),
        "known issue: an aborted round has no announcement"
    );
}
