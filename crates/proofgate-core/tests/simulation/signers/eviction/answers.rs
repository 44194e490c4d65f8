//! What banks and auditors get for the rounds before an eviction.

use super::*;
use crate::support::proofs::ProofKind;

/// Returns a run with 4 coordinators, and the state that all of them hold.
pub fn start_run() -> (Run, Cluster) {
    let mut runs = (0..).map(create_run);
    let run = (runs.find(|run| run.world.committee.members.len() == 4)).unwrap();
    let (state, log) = (run.replicas[0].state.clone(), Vec::new());
    (run, Cluster { state, log })
}

/// Gives the state of `cluster` to the first `member_count` honest members, and has the first `signer_count` sign it.
pub fn replicate_log(
    run: &mut Run,
    cluster: &mut Cluster,
    member_count: usize,
    signer_count: usize,
) {
    for (replica, node) in run.replicas[..member_count]
        .iter_mut()
        .zip(&mut run.world.nodes)
    {
        replica.state = cluster.state.clone();
        node.record_orders(&replica.state);
    }
    run.collect_signatures(cluster, &Vec::from_iter(0..signer_count));
}

pub fn accept_bank(run: &mut Run, cluster: &mut Cluster, bank: u32) -> Submission {
    let (proof, submission) = cluster.prepare(bank, ProofKind::Valid(0));
    (run.world.oracle.verified).insert(get_id(&submission).digest, proof);
    cluster.submit(&submission);
    cluster.store(&submission);
    cluster.decide(proof, &submission);
    submission
}

pub fn install_snapshot(run: &mut Run, index: usize, state: &ClusterState) {
    let replica = &mut run.replicas[index];
    (state.check_snapshot(&replica.consortium, &replica.state)).unwrap();
    replica.state = state.clone();
    run.world.nodes[index].record_orders(state).unwrap();
}

pub fn evict_leader(run: &mut Run) -> ClusterState {
    run.run_attempt(0.0, None).expect("eviction_completes");
    run.resume_cluster()
}

#[test]
fn round_that_is_aborted_before_its_signatures_are_logged_has_a_signed_announcement() {
    for signer_count in 2..=3 {
        let (mut run, mut cluster) = start_run();
        cluster.offer_keys();
        replicate_log(&mut run, &mut cluster, 3, signer_count);
        let state = evict_leader(&mut run);
        let announcement = state.get_announcement(1).unwrap();
        state.committees.verify_announcement(announcement).unwrap();
        let certificate = &state.get_certificate(1).unwrap().statement;
        assert!(certificate.is_end_of(&announcement.statement));
        run.check_state(&state);
        run.publish_round(state);
    }
}

#[test]
fn signer_signs_only_the_announcement_that_a_majority_has_certified() {
    let mut cluster = Cluster::start();
    let announcement = cluster.get_round().announcement.statement.clone();
    cluster.request_abort();
    cluster.advance();
    let certificate = Endorsed::clone(cluster.state.get_certificate(1).unwrap());
    let signer = create_signer(CoordinatorId(1), &create_consortium(3), Default::default());
    let is_signed = |announcement: &Announcement, certificate: &Endorsed<Certificate>| {
        (signer.sign_ended_announcement(announcement.clone(), certificate, &[])).is_ok()
    };
    assert!(is_signed(&announcement, &certificate));
    assert!(!is_signed(
        &announcement,
        &Endorsed::new(certificate.statement.clone())
    ));
    let other = Announcement {
        duration_ms: 1,
        ..announcement
    };
    assert!(!is_signed(&other, &certificate));
}

#[test]
fn on_time_header_whose_refusal_an_eviction_drops_is_not_called_late() {
    let mut cluster = Cluster::start();
    cluster.accept_banks(0..2);
    let refused = cluster.process(2, ProofKind::OverBound);
    cluster.publish();
    cluster.state = evict_in_chain(&cluster.state, CoordinatorId(3));
    let expected = Refusal::Expired {
        oldest_retained: 2,
        received: 1,
    };
    assert_eq!(cluster.get_refusal(&refused), Some(expected.clone()));

    cluster.advance();
    cluster.accept_banks(0..2);
    let late = cluster.prepare_valid(2);
    cluster.publish();
    assert_eq!(cluster.get_refusal(&refused), Some(expected));
    assert_eq!(cluster.get_refusal(&late), Some(Refusal::Late { round: 2 }));
}

/// The leader has given the announcement to some members, which sign it and then lose their disks.
#[test]
fn round_that_no_log_holds_is_aborted_with_its_announcement() {
    for signer_count in 2..=3 {
        let (mut run, mut cluster) = start_run();
        cluster.offer_keys();
        replicate_log(&mut run, &mut cluster, signer_count, signer_count);
        for index in 0..signer_count {
            run.replicas[index].lose_disk(&mut run.world.nodes[index]);
        }
        let state = evict_leader(&mut run);
        state.get_certificate(1).unwrap();
        state.get_announcement(1).unwrap();
    }
}

#[test]
fn round_whose_announcement_cannot_have_a_majority_opens_again() {
    for (member_count, has_lost_disk) in [(3, false), (1, true)] {
        let (mut run, mut cluster) = start_run();
        cluster.offer_keys();
        replicate_log(&mut run, &mut cluster, member_count, 1);
        if has_lost_disk {
            run.replicas[0].lose_disk(&mut run.world.nodes[0]);
        }
        let state = evict_leader(&mut run);
        assert!(state.certificates.is_empty());
        run.check_state(&state);
        run.publish_round(state);
    }
}

/// One member signs an announcement that names its own fork of the orders. The first attempt selects that fork and is
/// interrupted, and the second one selects the other.
#[test]
fn repeated_eviction_that_selects_another_fork_leaves_no_round_without_its_announcement() {
    let (mut run, mut cluster) = start_run();
    let (state, log) = (cluster.state.clone(), Vec::new());
    let mut fork = Cluster { state, log };
    for (cluster, id) in [(&mut cluster, 6), (&mut fork, 7)] {
        let operation = Operation::Drain(get_ingest(id));
        cluster.apply(create_operate_command(&cluster.state, 1_000, operation));
    }
    fork.offer_keys();
    replicate_log(&mut run, &mut fork, 1, 1);
    let nodes = &mut run.world.nodes;
    let eviction = signer::Eviction {
        evicted: run.evicted,
        order: fork.state.operator_chain.get_head(),
        nonce: 1,
        epoch: 1,
        reason: AbortReason::Operator {
            operator: OPERATOR,
            reason: "eviction".into(),
        },
    };
    let resolution = signer::Resolution {
        reports: Vec::from_iter(nodes[..3].iter_mut().flat_map(|it| it.freeze(&eviction))),
        eviction,
        committee_changes: Vec::new(),
        previous: None,
        initial_model: None,
        orders: fork.state.operator_chain.get_orders().to_vec(),
        announcements: vec![fork.get_round().announcement.clone()],
    };
    for node in &mut nodes[..3] {
        node.resolve(&resolution, &mut run.world.oracle).unwrap();
    }
    (1..3).for_each(|index| install_snapshot(&mut run, index, &cluster.state));
    let state = evict_leader(&mut run);
    assert!(!state.operator_chain.has_head(resolution.eviction.order));
    run.check_state(&state);
    run.publish_round(state);
}

/// One member has signed an announcement that names an order which the eviction drops.
#[test]
fn round_from_another_fork_of_the_orders_opens_again() {
    let (mut run, mut cluster) = start_run();
    let drain_node = |cluster: &mut Cluster, id| {
        let operation = Operation::Drain(get_ingest(id));
        cluster.apply(create_operate_command(&cluster.state, 1_000, operation));
    };
    let (state, log) = (cluster.state.clone(), cluster.log.clone());
    let mut fork = Cluster { state, log };
    drain_node(&mut cluster, 6);
    for index in 1..3 {
        run.replicas[index].state = cluster.state.clone();
    }
    drain_node(&mut fork, 7);
    assert_ne!(fork.state.operator_chain, cluster.state.operator_chain);
    fork.offer_keys();
    replicate_log(&mut run, &mut fork, 1, 1);
    let state = evict_leader(&mut run);
    assert!(state.certificates.is_empty());
    run.publish_round(state);
}

#[test]
fn uncommitted_commands_add_only_valid_signatures_on_batches() {
    let (mut run, mut cluster) = start_run();
    cluster.offer_keys();
    replicate_log(&mut run, &mut cluster, 3, 3);
    let submission = accept_bank(&mut run, &mut cluster, 0);
    replicate_log(&mut run, &mut cluster, 3, 3);
    let receipt = Outcome::Accepted(cluster.get_receipt(&submission).into());
    let revocation = Operation::Revoke(BankId(3).into());
    cluster.apply(create_operate_command(&cluster.state, 1_000, revocation));

    let (state, subject) = (
        &mut run.replicas[0].state,
        proofgate_core::state::Subject::Batch(1, 0),
    );
    let applied = state.clone();
    let forged = Command::Endorse {
        coordinator: CoordinatorId(1),
        signatures: vec![(subject, [0; 64].into())],
    };
    state.add_batch_signatures([&forged]);
    assert!(*state == applied);
    state.add_batch_signatures(&cluster.log);
    assert_eq!(state.roster, applied.roster);
    assert_eq!(
        find_answer(&evict_leader(&mut run), &submission),
        Some(receipt)
    );
}
