//! Evictions that meet a change of the members or of the roster.

use super::*;

fn apply_everywhere(run: &mut Run, cluster: &mut Cluster, id: usize, operation: Operation) {
    cluster.apply(create_operate_command(&cluster.state, id, operation));
    assert_eq!(cluster.state.operations.last().unwrap().error, None);
    for replica in &mut run.replicas {
        cluster
            .state
            .check_snapshot(&replica.consortium, &replica.state)
            .unwrap();
        replica.state = cluster.state.clone();
    }
}

/// Returns a run, and the state in which a majority has signed the replacement of its evicted coordinator.
fn sign_successor() -> (Run, Cluster) {
    let mut run = (0..)
        .map(create_run)
        .find(|run| run.world.committee.members.len() == 4)
        .unwrap();
    let mut cluster = Cluster {
        state: run.replicas[0].state.clone(),
        log: Vec::new(),
    };
    let old = run.evicted;
    apply_everywhere(
        &mut run,
        &mut cluster,
        1000,
        Operation::ReplaceCoordinator {
            old,
            new: create_member(REPLACEMENT_ID),
        },
    );
    cluster.apply(create_ready_report(
        &cluster.state,
        CoordinatorId(REPLACEMENT_ID),
    ));
    run.replicas
        .iter_mut()
        .for_each(|it| it.state = cluster.state.clone());
    let mut withheld = Cluster {
        state: cluster.state.clone(),
        log: Vec::new(),
    };
    run.collect_signatures(&mut withheld, &[0, 1, 2]);
    assert_eq!(
        withheld.state.committees.get_latest().version,
        cluster.state.committees.get_latest().version + 1
    );
    (run, withheld)
}

#[test]
fn member_at_the_evicted_site_cannot_exhaust_the_epochs() {
    let (mut run, withheld) = sign_successor();
    // The leader releases the successor as the command starts.
    run.replicas
        .iter_mut()
        .for_each(|it| it.state = withheld.state.clone());
    let consortium = run.replicas[0].consortium.clone();
    let committees = CommitteeChain::new(&consortium);
    let keys = DriverKeys {
        operator: OPERATOR,
        signing_key: derive_key(OPERATOR, 0),
        unix_time_s: 0,
        nonce: 1,
    };
    let mut driver = Driver::new(consortium, &committees, keys, run.evicted);
    loop {
        let Step::Send(members, request) = driver.advance(Duration::ZERO).unwrap() else {
            panic!()
        };
        for member in members {
            let index = run
                .world
                .nodes
                .iter()
                .position(|it| it.id == member.id)
                .unwrap();
            let mut response = (0..3)
                .find_map(|_| run.deliver_request(index, &request, false))
                .unwrap();
            if let (Response::State(state), REPLACEMENT_ID) = (&mut response, member.id.0) {
                state.frozen_epoch = u32::MAX - 1;
            }
            driver.record_response(member.id, response);
        }
        if matches!(request, Request::Freeze(..)) {
            break;
        }
    }
    for node in &run.world.nodes[..3] {
        assert_eq!(node.signer.summarize_record().frozen_epoch, 17);
    }
}

#[test]
fn revoking_a_bank_that_has_the_operators_key_denies_only_the_bank() {
    let run = create_run(0);
    let mut cluster = Cluster {
        state: run.replicas[0].state.clone(),
        log: Vec::new(),
    };
    let key = cluster.state.operator_chain.get_key(OPERATOR).unwrap();
    for (id, operation) in [
        (1000, Operation::RotateKey(BankId(1), key)),
        (1001, Operation::Revoke(BankId(1).into())),
    ] {
        cluster.apply(create_operate_command(&cluster.state, id, operation));
        assert_eq!(cluster.state.operations.last().unwrap().error, None);
    }
    let exclusions = &cluster.state.roster.exclusions;
    assert!(exclusions.is_revoked(BankId(1).into(), key));
    assert!(!exclusions.is_revoked(OPERATOR, key));
}
