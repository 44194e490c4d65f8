//! Evictions that lose what the README's known issues name.

use super::{answers::*, *};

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

/// Two members lose both their order records and their disks. The leader sends one of them an old state.
fn send_stale_snapshot() -> Run {
    let (mut run, mut cluster) = start_run();
    let (stale, revocation) = (cluster.state.clone(), Operation::Revoke(BankId(3).into()));
    cluster.apply(create_operate_command(&cluster.state, 1_000, revocation));
    replicate_log(&mut run, &mut cluster, 2, 0);
    for index in 0..2 {
        run.world.nodes[index].delete_order_record();
        run.replicas[index].lose_disk(&mut run.world.nodes[index]);
    }
    install_snapshot(&mut run, 0, &stale);
    run.confirmed_orders = cluster.state.operator_chain.get_orders().to_vec();
    run
}

/// One member loses both. The leader sends it, and the one that missed the revocation, an order whose command has failed.
fn send_forked_snapshot() -> Run {
    let (mut run, mut cluster) = start_run();
    let mut forked = cluster.state.clone();
    let failed = create_operate_command(&forked, 1_000, Operation::Drain(get_ingest(6)));
    forked.apply(failed, &mut Changes::default());
    let revocation = Operation::Revoke(BankId(3).into());
    cluster.apply(create_operate_command(&cluster.state, 1_001, revocation));
    replicate_log(&mut run, &mut cluster, 2, 0);
    run.world.nodes[0].delete_order_record();
    run.replicas[0].lose_disk(&mut run.world.nodes[0]);
    for index in [0, 2] {
        install_snapshot(&mut run, index, &forked);
    }
    run.confirmed_orders = cluster.state.operator_chain.get_orders().to_vec();
    run
}

#[test]
fn eviction_by_the_operator_of_a_confirmed_order_fails_or_pauses_without_it() {
    for mut run in [send_stale_snapshot(), send_forked_snapshot()] {
        run.knows_confirmed_order = true;
        assert_eq!(run.run_attempt(0.0, Some(3)), None);
        assert!(run.replicas.iter().all(|replica| !replica.is_suspended));
        run.accepts_lost_orders = true;
        assert_eq!(evict_leader(&mut run).round_limit, Some(0));
    }
}

/// Another operator has given the order.
#[test]
#[should_panic(expected = "known issue: a stale member counts as a witness")]
fn known_issue_stale_snapshot_makes_an_empty_member_a_witness() {
    let mut run = send_stale_snapshot();
    run.knows_confirmed_order = false;
    let is_dropped = run.run_attempt(0.0, Some(3)).is_some()
        && run.resume_cluster().roster.banks.contains_key(&BankId(3));
    assert!(
        !is_dropped,
        "known issue: a stale member counts as a witness"
    );
}

/// Another operator has given the order.
#[test]
#[should_panic(expected = "known issue: a failed order replaces a confirmed one")]
fn known_issue_forked_snapshot_at_one_empty_member_outvotes_a_confirmed_order() {
    let mut run = send_forked_snapshot();
    run.knows_confirmed_order = false;
    assert!(
        !evict_leader(&mut run).roster.banks.contains_key(&BankId(3)),
        "known issue: a failed order replaces a confirmed one"
    );
}
