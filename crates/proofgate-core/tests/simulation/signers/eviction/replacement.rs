//! A lying leader keeps rounds and orders from the members that remain after a replacement.

use super::{answers::*, *};

const NEWCOMER_INDEX: usize = 3;

/// The leader runs `round_count` rounds with members 0 and 1 alone, and then asks them to replace member 0.
fn leave_rounds_at_replaced_member(round_count: usize) -> (Run, Cluster) {
    let (mut run, mut cluster) = start_run();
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
    (run, cluster)
}

/// The leader completes the replacement if it can, and otherwise gives its log to a third node. Member 1 then loses its disk.
#[test]
fn rounds_survive_a_replacement_and_a_lost_disk() {
    for (round_count, third_index) in [(1, 2), (2, 2), (1, NEWCOMER_INDEX), (2, NEWCOMER_INDEX)] {
        let (mut run, mut cluster) = leave_rounds_at_replaced_member(round_count);
        let mut audience = vec![0, 1];
        if cluster.state.committees.get_latest().version == 0 {
            audience.push(third_index);
            run.replicas[third_index].state = cluster.state.clone();
            run.collect_signatures(&mut cluster, &audience);
        }
        assert_eq!(cluster.state.committees.get_latest().version, 1);
        for index in audience {
            run.replicas[index].state = cluster.state.clone();
        }
        run.replicas[1].lose_disk(&mut run.world.nodes[1]);
        let state = evict_leader(&mut run);
        run.check_state(&state);
        run.publish_round(state);
    }
}

/// The leader withholds a signed successor, and shows a later order only to the leaver and to member 1. It could
/// then open rounds without that order, with the newcomer and member 2.
#[test]
fn committee_that_has_signed_its_successor_confirms_no_order() {
    for is_shown_to_member in [false, true] {
        let (mut run, mut cluster) = leave_rounds_at_replaced_member(1);
        let (state, log) = (cluster.state.clone(), Vec::new());
        let mut withheld = Cluster { state, log };
        run.replicas[2].state = withheld.state.clone();
        run.collect_signatures(&mut withheld, &[1, 2, 0]);
        assert_eq!(withheld.state.committees.get_latest().version, 1);
        let revocation = Operation::Revoke(BankId(3).into());
        let command = create_operate_command(&cluster.state, 1_000, revocation);
        cluster.apply(command.clone());
        withheld.apply(command);
        run.replicas[0].state = cluster.state.clone();
        run.replicas[1].state = match is_shown_to_member {
            true => withheld.state.clone(),
            false => cluster.state.clone(),
        };
        run.confirm_orders(&withheld.state);
        assert_eq!(run.confirmed_orders, []);

        for index in [1, NEWCOMER_INDEX] {
            run.replicas[index].state = withheld.state.clone();
        }
        run.confirm_orders(&withheld.state);
        assert_eq!(
            run.confirmed_orders,
            withheld.state.operator_chain.get_orders()
        );
    }
}

/// Members 0 and 1 sign the successor, and then log an order that fails. Member 2 and the newcomer get a revocation
/// instead, for an operator who counts the successor. The eviction starts from the founding committee.
#[test]
fn order_is_confirmed_only_by_members_that_have_recorded_the_successor() {
    for is_shown_to_member in [false, true] {
        let (mut run, mut cluster) = start_run();
        let apply_order = |cluster: &mut Cluster, id, operation| {
            cluster.apply(create_operate_command(&cluster.state, id, operation));
        };
        let (old, new) = (run.world.nodes[0].id, create_member(REPLACEMENT_ID));
        apply_order(
            &mut cluster,
            999,
            Operation::ReplaceCoordinator { old, new },
        );
        cluster.apply(create_ready_report(
            &cluster.state,
            CoordinatorId(REPLACEMENT_ID),
        ));
        for index in 0..=NEWCOMER_INDEX {
            install_snapshot(&mut run, index, &cluster.state);
        }
        let [mut changed, mut fork] = [(); 2].map(|()| Cluster {
            state: cluster.state.clone(),
            log: Vec::new(),
        });
        run.collect_signatures(&mut changed, &[0, 1, NEWCOMER_INDEX]);
        assert_eq!(changed.state.committees.get_latest().version, 1);
        apply_order(&mut fork, 1_000, Operation::Drain(get_ingest(6)));
        for revoking in [&mut cluster, &mut changed] {
            apply_order(revoking, 1_001, Operation::Revoke(BankId(3).into()));
        }
        let shown = if is_shown_to_member {
            &changed
        } else {
            &cluster
        };
        for (index, shown) in [&fork, &fork, shown, &changed].into_iter().enumerate() {
            install_snapshot(&mut run, index, &shown.state);
        }
        run.confirm_orders(&changed.state);
        assert_eq!(run.confirmed_orders.is_empty(), !is_shown_to_member);
        run.replicas[2].lose_disk(&mut run.world.nodes[2]);
        let state = evict_leader(&mut run);
        assert!(
            state
                .operator_chain
                .get_orders()
                .starts_with(&run.confirmed_orders)
        );
    }
}
