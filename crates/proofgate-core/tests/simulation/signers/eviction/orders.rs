//! What an eviction does with a confirmed order whose holders have lost their disks.

use super::{answers::*, *};

const REVOKED: BankId = BankId(1);

/// The leader and members 0 and 1 hold a revocation that member 2 has missed. The first `lost_disk_count` members then
/// lose their disks.
fn lose_revocation(lost_disk_count: usize, has_order_records: bool) -> Run {
    let (mut run, mut cluster) = start_run();
    cluster.offer_keys();
    replicate_log(&mut run, &mut cluster, 3, 3);
    cluster.operate(Operation::Revoke(REVOKED.into())).unwrap();
    replicate_log(&mut run, &mut cluster, 2, 0);
    if !has_order_records {
        (run.world.nodes.iter_mut()).for_each(Node::delete_order_record);
    }
    for index in 0..lost_disk_count {
        run.replicas[index].lose_disk(&mut run.world.nodes[index]);
    }
    run
}

#[test]
fn eviction_keeps_a_confirmed_revocation_after_lost_disks() {
    for (lost_disk_count, has_order_records) in [(1, false), (1, true), (2, true), (3, true)] {
        let mut run = lose_revocation(lost_disk_count, has_order_records);
        let state = evict_leader(&mut run);
        assert!(!state.roster.banks.contains_key(&REVOKED));
        assert_eq!(state.round_limit, None);
    }
}

#[test]
fn eviction_that_may_lack_an_order_fails_or_pauses_the_cluster() {
    let mut run = lose_revocation(2, false);
    // With a `down_index`, the attempt may return an error. The last replica is no member, so every member answers.
    let down_index = Some(run.replicas.len() - 1);
    assert_eq!(run.run_attempt(0.0, down_index), None);
    assert!(run.replicas.iter().all(|replica| !replica.is_suspended));
    run.accepts_lost_orders = true;
    assert_eq!(evict_leader(&mut run).round_limit, Some(0));
}

#[test]
fn member_without_a_log_refuses_the_restart_of_a_revoked_operator() {
    let (mut unaware, _) = start_run();
    evict_leader(&mut unaware);
    let restart = unaware.replicas[0].restart.clone().unwrap();

    let (mut run, mut cluster) = start_run();
    let second = create_operator_key(2);
    let addition = Operation::AddOperator(second);
    cluster.apply(create_operate_command(&cluster.state, 1_000, addition));
    let order = create_order(&cluster.state, 1_001, Operation::Revoke(OPERATOR));
    let revocation = Command::Operate(sign_as(second.get_principal(), order).into());
    for is_revoked in [false, true] {
        replicate_log(&mut run, &mut cluster, 1, 0);
        let consortium = &run.replicas[0].consortium;
        let responder = proofgate_core::eviction::Responder {
            consortium,
            state: &ClusterState::new(consortium),
            record: &run.world.nodes[0].signer.summarize_record(),
            restart_epoch: 0,
            is_suspended: false,
        };
        assert_eq!(responder.check_restart(&restart).is_err(), is_revoked);
        cluster.apply(revocation.clone());
    }
}

#[test]
fn member_without_a_log_accepts_a_restart_from_before_its_operator_was_revoked() {
    let (mut run, mut cluster) = start_run();
    cluster.state = evict_leader(&mut run);
    let restart = run.replicas[0].restart.clone().unwrap();
    let second = create_operator_key(2);
    let addition = Operation::AddOperator(second);
    cluster.apply(create_operate_command(&cluster.state, 1_000, addition));
    let order = create_order(&cluster.state, 1_001, Operation::Revoke(OPERATOR));
    cluster.apply(Command::Operate(
        sign_as(second.get_principal(), order).into(),
    ));
    assert!(cluster.state.roster.is_revoked(OPERATOR));
    replicate_log(&mut run, &mut cluster, 1, 0);
    let consortium = &run.replicas[0].consortium;
    let responder = proofgate_core::eviction::Responder {
        consortium,
        state: &ClusterState::new(consortium),
        record: &run.world.nodes[0].signer.summarize_record(),
        restart_epoch: 0,
        is_suspended: false,
    };
    assert_eq!(
        responder.get_orders(),
        cluster.state.operator_chain.get_orders()
    );
    assert!(responder.needs_restart(&restart.order, &[]));
    assert!(responder.check_restart(&restart).unwrap());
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
fn eviction_fails_or_pauses_if_a_lying_leader_has_refilled_a_member() {
    for knows_confirmed_order in [true, false] {
        for mut run in [send_stale_snapshot(), send_forked_snapshot()] {
            run.knows_confirmed_order = knows_confirmed_order;
            assert_eq!(run.run_attempt(0.0, Some(3)), None);
            assert!(run.replicas.iter().all(|replica| !replica.is_suspended));
            run.accepts_lost_orders = true;
            assert_eq!(evict_leader(&mut run).round_limit, Some(0));
            let (node, replica) = (&mut run.world.nodes[0], &run.replicas[0]);
            node.record_orders(&replica.state).unwrap();
            assert!(!node.signer.summarize_record().is_refilled());
        }
    }
}

#[test]
fn refilled_member_is_a_witness_only_with_the_orders_of_all_others() {
    let check_refill = |run: &mut Run, member_count: usize| {
        let (replica, nodes) = (&run.replicas[0], &mut run.world.nodes);
        let heads = nodes[..member_count].iter().filter_map(|node| {
            let record = node.signer.summarize_record();
            Some((node.id, record.find_witnessed_head(&replica.consortium)?))
        });
        // The leader confirms whatever it has sent.
        let claim = (run.evicted, replica.state.operator_chain.get_head());
        let heads = heads.chain([claim]).collect();
        nodes[0].signer.check_refill(&replica.state, &heads).is_ok()
    };
    assert!(!check_refill(&mut send_stale_snapshot(), 3));
    assert!(!check_refill(&mut send_forked_snapshot(), 3));

    let (mut run, cluster) = start_run();
    run.world.nodes[0].delete_order_record();
    run.replicas[0].lose_disk(&mut run.world.nodes[0]);
    install_snapshot(&mut run, 0, &cluster.state);
    assert!(!check_refill(&mut run, 2));
    assert!(check_refill(&mut run, 3));
}
