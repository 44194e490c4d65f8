//! The signatures that a lying leader has collected before an eviction, and uses after it with the evicted key.

use std::sync::Arc;

use proofgate_core::{signer::*, state::*, *};

use super::{Scenario, node::Node, world::World};
use crate::support::{cluster::*, proofs::ProofKind, *};

fn create_world(member_count: usize) -> (World, Cluster) {
    let mut worlds = (0..).map(|seed| World::new(seed, Scenario::ByzantineLeader, None));
    (worlds.find(|(world, _)| world.committee.members.len() == member_count)).unwrap()
}

fn fork_cluster(state: &ClusterState) -> Cluster {
    let (state, log) = (state.clone(), Vec::new());
    Cluster { state, log }
}

/// Evicts the adversary on the reports of the first `reporter_count` honest members.
fn settle_round(
    world: &mut World,
    state: &ClusterState,
    reporter_count: usize,
) -> Option<SignedSettlement> {
    settle_altered_round(world, state, reporter_count, |_| {})
}

/// Does the same as [`settle_round`], but the operator applies `alter` to each report.
fn settle_altered_round(
    world: &mut World,
    state: &ClusterState,
    reporter_count: usize,
    alter: fn(&mut Report),
) -> Option<SignedSettlement> {
    let eviction = Eviction {
        evicted: world.adversary.unwrap(),
        order: state.operator_chain.get_head(),
        nonce: 1,
        epoch: 1,
        reason: AbortReason::Operator {
            operator: OPERATOR,
            reason: "eviction".into(),
        },
    };
    let nodes = &mut world.nodes[..reporter_count];
    let mut resolution = Resolution {
        reports: Vec::from_iter(nodes.iter_mut().map(|it| it.freeze(&eviction).unwrap())),
        eviction,
        committee_changes: Vec::new(),
        previous: None,
        initial_model: None,
        orders: state.operator_chain.get_orders().to_vec(),
        announcements: Vec::new(),
    };
    resolution.reports.iter_mut().for_each(alter);
    let resolve = |node: &mut Node| node.resolve(&resolution, &mut world.oracle);
    Vec::from_iter(nodes.iter_mut().map(resolve)).pop()?
}

/// Shows `proposal` to one of three honest members before the eviction, and to another after it. The oracle fails if
/// that gives it a majority, since the first and the third member have announced a new round meanwhile.
fn repeat_proposal(propose: fn(&mut Cluster)) {
    let (mut world, cluster) = create_world(4);
    let mut proposal = fork_cluster(&cluster.state);
    propose(&mut proposal);
    world.endorse_state(&mut proposal, &[0]);
    assert_eq!(
        settle_round(&mut world, &cluster.state, 3),
        Some(Settlement::Nothing)
    );

    let restarted = evict_in_chain(&cluster.state, world.adversary.unwrap());
    let mut next = fork_cluster(&restarted);
    next.offer_keys();
    world.endorse_state(&mut next, &[0, 2]);
    assert_eq!(next.get_round().announcement.signatures.len(), 2);

    proposal.state.operator_chain = restarted.operator_chain;
    world.nodes[1].delete_order_record();
    world.endorse_state(&mut proposal, &[1]);
    let [(_, signers)] = &proposal.state.list_incomplete()[..] else {
        panic!("expected one statement without a majority");
    };
    assert!(!signers.contains(&world.nodes[1].id));
}

#[test]
fn successor_that_an_eviction_has_dropped_gets_no_majority_beside_an_announcement() {
    repeat_proposal(|cluster| {
        let mut next = cluster.state.committees.get_latest().clone();
        (next.version, next.first_round) = (1, 1);
        next.members[0].address = "moved.invalid:1".into();
        cluster.state.next_committee = Some(Endorsed::new(next));
    });
}

#[test]
fn announcement_that_an_eviction_has_dropped_gets_no_further_signature() {
    repeat_proposal(Cluster::offer_keys);
}

/// Of five honest members, two have signed an abort for lost data, and three the seal. One of those is down.
#[test]
fn eviction_awaits_a_member_that_may_have_completed_the_seal_of_an_aborted_round() {
    let (mut world, mut cluster) = create_world(6);
    let all_indexes = Vec::from_iter(0..5);
    cluster.offer_keys();
    world.endorse_state(&mut cluster, &all_indexes);
    for bank in 0..2 {
        let (proof, submission) = cluster.prepare(bank, ProofKind::Valid(0));
        (world.oracle.verified).insert(get_id(&submission).digest, proof);
        cluster.submit(&submission);
        cluster.store(&submission);
        cluster.decide(proof, &submission);
    }
    world.endorse_state(&mut cluster, &all_indexes);
    cluster.close();
    for node in &mut world.nodes[2..] {
        node.sign_seal(&cluster.state, &mut world.oracle).unwrap();
    }
    let round = cluster.state.round.as_mut().unwrap();
    let announcement = Arc::clone(&round.announcement);
    let result = RoundResult::Aborted(AbortReason::DataLost { lost_count: 1 });
    let abort = (announcement.statement).to_certificate(announcement.statement.base, result);
    (round.phase, round.certificate) = (Phase::Aborted, Some(Endorsed::new(abort)));
    world.endorse_state(&mut cluster, &[0, 1]);

    assert_eq!(settle_round(&mut world, &cluster.state, 4), None);
    let hide_seal = |report: &mut Report| report.may_be_sealed = false;
    assert_eq!(
        settle_altered_round(&mut world, &cluster.state, 4, hide_seal),
        None
    );
    let Some(Settlement::Certificate(signed)) = settle_round(&mut world, &cluster.state, 5) else {
        panic!("expected a certificate");
    };
    assert!(!signed.statement.denies_seal());
}
