//! Whatever snapshot a coordinator has sent, it is evicted, and nothing of the snapshot remains.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use proofgate_core::{
    CoordinatorId, Refusal, Role, Signed,
    decision::Decisions,
    protobuf::Convert,
    schema,
    signer::SubsetKey,
    state::{ClusterState, OperationRecord},
};
use proofgate_proof::SecretKey;
use proofgate_transport::Identity;

use crate::{
    byzantine_raft::Adversary,
    eviction::{evict, expect_eviction_abort},
    support::{Cluster, Setup},
};

define_tests! {
    snapshot_that_expands_in_memory_stops_none_of_4: send_expanding_snapshot(4);
    snapshot_that_expands_in_memory_stops_none_of_6: send_expanding_snapshot(6);

    refusal_without_lasting_evidence_blocks_no_eviction_of_4: send_snapshot_in_round(4, true);
    refusal_without_lasting_evidence_blocks_no_eviction_of_6: send_snapshot_in_round(6, true);
    unaltered_snapshot_blocks_no_eviction: send_snapshot_in_round(4, false);
}

/// Sends `state` to every other coordinator, and returns how many have installed it.
async fn broadcast_snapshot(adversary: &Adversary<'_>, state: &ClusterState) -> usize {
    let sends = (adversary.targets.iter()).map(|&target| adversary.send_snapshot(target, state));
    join_all(sends).await.into_iter().flatten().count()
}

/// Empty elements take 4 bytes each on the wire, and far more in memory. Padding keeps a snapshot
/// within its receiver's limit, which the receiver's own files exceed once it has dropped the padding.
async fn send_expanding_snapshot(coordinator_count: u32) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let mut state = adversary.read_state(adversary.targets[0]).await;
    let committee = state.committees.get_latest();
    let subsets = committee.list_subsets();
    let is_own = |members: &Vec<&proofgate_core::Member>| {
        members.iter().any(|it| it.id.0 == adversary.principal.id)
    };
    let subset = subsets.iter().position(is_own).unwrap() as u32;
    let mut key = SubsetKey::wrap(committee, 3, subset, &SecretKey::generate()).unwrap();
    (key.wrapped_keys).push((CoordinatorId(0), Bytes::from(vec![0; 2 << 20])));
    let directory = cluster.nodes.get_directory().get_node(adversary.principal);
    let identity = Identity::load(&directory.get_identity_path()).unwrap();
    let offer = Signed::sign(key, adversary.principal, identity.get_signing_key());
    state.next_subset_keys.insert(subset, offer);

    for (is_archived, expected_count) in [(true, 0), (false, adversary.targets.len())] {
        let mut message = schema::ClusterState::from_value(&state);
        let padded = match is_archived {
            true => &mut message.archive[0],
            false => message.round.as_mut().unwrap(),
        };
        let empty = schema::Decisions::from_value(&Decisions::default());
        let ledger = padded.ledger.as_mut().unwrap();
        ledger.decisions.extend(std::iter::repeat_n(empty, 200_000));
        let installed_count = broadcast_snapshot(&adversary, &message.into_value().unwrap()).await;
        assert_eq!(installed_count, expected_count);
    }
    cluster.kill_nodes(&adversary.targets);
    cluster.start_nodes(&adversary.targets);
    evict(&cluster, adversary.principal).await.unwrap();
    expect_eviction_abort(&round).await;
    assert!(
        adversary
            .read_state(adversary.targets[0])
            .await
            .encode()
            .len()
            < 100_000
    );
    cluster.run_round().await;
    cluster.kill_nodes(&adversary.targets);
    cluster.start_nodes(&adversary.targets);
    cluster.run_round().await;
    cluster.assert_no_exits();
}

/// The refusal is true, but lacks the copy of the commitment that outlives the round.
async fn send_snapshot_in_round(coordinator_count: u32, is_altered: bool) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let [first, second] = [0, 1].map(|variant| round.prove_update(8, variant).submission);
    (cluster.get_session(8).commit(first.commitment).await).unwrap();
    let adversary = Adversary::take_over_follower(&cluster).await;
    let mut state = adversary.read_state(adversary.targets[0]).await;
    if is_altered {
        let ledger = &mut state.round.as_mut().unwrap().ledger;
        let [expected, received] =
            [&first.header, &second.header].map(|it| it.statement.commitment);
        ledger.insert_header(second.header.clone());
        let id = second.header.statement.compute_id();
        ledger.refuse_unchecked(id, Refusal::CommitmentConflict { expected, received });
    }
    let expected_count = adversary.targets.len() * usize::from(!is_altered);
    assert_eq!(broadcast_snapshot(&adversary, &state).await, expected_count);
    evict(&cluster, adversary.principal).await.unwrap();
    expect_eviction_abort(&round).await;
    cluster.run_round().await;
}

#[tokio::test]
async fn snapshot_drains_no_node_and_its_other_changes_end_with_the_eviction() {
    let mut setup = Setup::new(4, 4);
    (setup.topology.sites, setup.topology.verifiers) = (4, 4);
    let cluster = Cluster::start(setup).await;
    cluster.run_round().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let mut state = adversary.read_state(adversary.targets[0]).await;
    let mut drained = state.clone();
    let nodes = [Role::Ingest, Role::Verifier].map(|role| cluster.nodes.list_nodes(role));
    let others = (nodes.concat().into_iter()).filter(|node| node.id != adversary.principal.id);
    (Arc::make_mut(&mut drained.roster).exclusions.drained_nodes).extend(others);
    assert_eq!(broadcast_snapshot(&adversary, &drained).await, 0);
    adversary.wait_for_alarms().await;
    // No signature covers the record of a refused order.
    state.operations.push(Arc::new(OperationRecord {
        approvers: Vec::new(),
        error: Some("forged".into()),
        ..OperationRecord::clone(&state.operations[0])
    }));
    assert_eq!(broadcast_snapshot(&adversary, &state).await, 3);

    evict(&cluster, adversary.principal).await;
    let administration = cluster.operator.get_administration().await.unwrap();
    assert_eq!(administration.roster.exclusions.drained_nodes, [].into());
    assert!((administration.operations.iter()).all(|record| record.error.is_none()));
    cluster.run_round().await;
}

/// The signatures on a snapshot cannot show that it has every retained announcement.
#[tokio::test]
async fn announcements_that_a_snapshot_omits_survive_a_restart() {
    let mut setup = Setup::new(4, 0);
    setup.settings.retained_rounds = 1;
    let cluster = Cluster::start(setup).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    cluster.release_clock();
    round.expect_abort().await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let mut state = adversary.read_state(adversary.targets[0]).await;
    let expected = std::mem::take(&mut state.retained_announcements);
    assert_eq!(expected.len(), 1);
    assert_eq!(broadcast_snapshot(&adversary, &state).await, 3);

    cluster.kill_nodes(&adversary.targets);
    cluster.start_nodes(&adversary.targets);
    for &target in &adversary.targets {
        cluster.wait_for_status(target, "a status", |_| true).await;
        let state = adversary.read_state(target).await;
        assert_eq!(state.retained_announcements, expected);
    }
}
