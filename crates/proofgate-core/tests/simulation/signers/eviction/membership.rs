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

/// Returns a run, and the state in which a majority has signed the replacement of `select_leaver`.
fn sign_successor(select_leaver: fn(&Run) -> CoordinatorId) -> (Run, Cluster) {
    let mut run = (0..)
        .map(create_run)
        .find(|run| run.world.committee.members.len() == 4)
        .unwrap();
    let mut cluster = Cluster {
        state: run.replicas[0].state.clone(),
        log: Vec::new(),
    };
    let old = select_leaver(&run);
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

/// Returns a driver, and a run in which the evicted site has replaced its own coordinator.
fn release_successor(options: EvictionOptions) -> (Run, Driver) {
    let (mut run, withheld) = sign_successor(|run| run.evicted);
    // The leader releases the successor as the command starts.
    run.replicas
        .iter_mut()
        .for_each(|it| it.state = withheld.state.clone());
    let consortium = run.replicas[0].consortium.clone();
    let committees = CommitteeChain::new(&consortium);
    let keys = DriverKeys {
        operator: OPERATOR,
        signing_key: Box::new(derive_key(OPERATOR, 0)),
        unix_time_s: 0,
        nonce: 1,
    };
    let driver = Driver::new(consortium, &committees, keys, run.evicted, options);
    (run, driver)
}

#[test]
fn eviction_of_a_coordinator_that_its_own_site_has_replaced_names_the_replacement() {
    let (mut run, mut driver) = release_successor(EvictionOptions::default());
    let error = loop {
        let Call {
            members, request, ..
        } = match driver.advance(Duration::ZERO) {
            Ok(Step::Send(mut calls))
                if matches!(calls[0].request, Request::ReadTranscript { .. }) =>
            {
                calls.remove(0)
            }
            Ok(_) => panic!("the eviction trusts the replacement"),
            Err(error) => break error,
        };
        for member in members {
            let index = run.world.nodes.iter().position(|it| it.id == member.id);
            let response = run.deliver_own_request(index.unwrap(), &request, false);
            driver.record_response(None, member.id, response.unwrap());
        }
    };
    let expected = CoordinatorId(REPLACEMENT_ID);
    assert!(matches!(error, EvictionError::Replaced { member, .. } if member == expected));
}

/// The leader holds a majority's signatures on the successor. It logs the cancellation after the proposal, or
/// before it in a fork for one follower.
#[test]
fn cancelled_replacement_and_an_eviction_leave_a_working_committee() {
    for is_forked in [false, true] {
        let (mut run, _) = sign_successor(|run| run.world.nodes[0].id);
        let cancellation = Operation::RevokeNonMember(CoordinatorId(REPLACEMENT_ID));
        if is_forked {
            let state = &mut run.replicas[0].state;
            state.next_members = state.next_committee.take().map(|it| it.statement.members);
            state.awaited_newcomer = Some(CoordinatorId(REPLACEMENT_ID));
        }
        for (index, replica) in run.replicas.iter_mut().enumerate() {
            let command = create_operate_command(&replica.state, 1001, cancellation.clone());
            replica.state.apply(command, &mut Changes::default());
            let is_applied = replica.state.operations.last().unwrap().error.is_none();
            assert_eq!(is_applied, is_forked && index == 0);
        }
        run.run_attempt(0.0, None).expect("eviction_completes");
        let state = run.resume_cluster();
        assert_eq!(state.list_active_members().count(), 3);
        run.publish_round(state);
    }
}

#[test]
fn member_at_the_evicted_site_cannot_exhaust_the_epochs() {
    let (mut run, mut driver) = release_successor(EvictionOptions {
        allows_non_member: true,
        ..EvictionOptions::default()
    });
    loop {
        let Step::Send(mut calls) = driver.advance(Duration::ZERO).unwrap() else {
            panic!()
        };
        let Call {
            members, request, ..
        } = calls.remove(0);
        for member in members {
            let index = run
                .world
                .nodes
                .iter()
                .position(|it| it.id == member.id)
                .unwrap();
            let mut response = (0..3)
                .find_map(|_| run.deliver_own_request(index, &request, false))
                .unwrap();
            if let (Response::State(state), REPLACEMENT_ID) = (&mut response, member.id.0) {
                state.frozen_epoch = u32::MAX - 1;
            }
            driver.record_response(None, member.id, response);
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

/// The leader holds a majority's signatures on the successor, and shows its first round to the newcomer alone.
#[test]
fn newcomer_drops_an_announcement_that_an_eviction_has_dropped_without_it() {
    let (mut run, mut withheld) = sign_successor(|run| run.world.nodes[0].id);
    let newcomer = run.replicas.len() - 1;
    withheld.offer_keys();
    run.replicas[newcomer].state = withheld.state.clone();
    run.collect_signatures(&mut withheld, &[newcomer]);
    let record = run.world.nodes[newcomer].signer.summarize_record();
    assert!(record.announcement.is_some());
    let state = answers::evict_leader(&mut run);
    assert_eq!(state.committees.get_latest().version, 1);
    run.publish_round(state);
}

#[test]
fn founder_keeps_its_promise_after_an_eviction_that_it_has_missed() {
    let consortium = create_consortium(4);
    let mut signer = create_signer(CoordinatorId(1), &consortium, Default::default());
    let mut sign =
        |cluster: &Cluster| (signer.sign_logged(&cluster.state).sync(|_| Ok::<_, ()>(()))).unwrap();
    let mut cluster = Cluster::configure(&consortium);
    cluster.offer_keys();
    assert_eq!(sign(&cluster).signatures.len(), 1);
    cluster.state = evict_in_chain(&cluster.state, CoordinatorId(4));
    cluster.offer_keys();
    let output = sign(&cluster);
    assert!(output.signatures.is_empty());
    assert_eq!(output.denial, Some(signer::Rule::OneAnnouncement.into()));
}
