//! One coordinator crashes and loses its disk at each step of each change of the committee.

use proofgate_client::Operator;
use proofgate_core::{CoordinatorId, Principal, state::Operation};

use self::{Change::*, Step::*};
use crate::support::{
    ANY_NODE, BankLink, Cluster, Setup, assert_stalls, run_with_timeout, wait_until,
};

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Replace,
    Add,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// The operator has ordered the change, and the newcomer has no log.
    Ordered,
    /// The newcomer has caught up, and has not said so.
    Learning,
    /// The target is about to sign the next committee.
    Signing,
    /// The committee has changed, and the newcomer does not vote.
    CommitteeChanged,
    /// The target applies the entry with both sets of voters. An addition needs no such entry.
    JointVoters,
    /// The target applies the entry with the new voters.
    NewVoters,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum FaultTarget {
    /// A coordinator that stays, the leader if possible.
    Stayer,
    Newcomer,
    Leaver,
}

define_tests! {
    replacement_survives_a_fault_once_ordered: inject_faults(3, Replace, Ordered);
    replacement_survives_a_fault_while_learning: inject_faults(3, Replace, Learning);
    replacement_survives_a_fault_while_signing: inject_faults(3, Replace, Signing);
    replacement_survives_a_fault_before_the_vote: inject_faults(3, Replace, CommitteeChanged);
    replacement_survives_a_fault_with_joint_voters: inject_faults(3, Replace, JointVoters);
    replacement_survives_a_fault_with_new_voters: inject_faults(3, Replace, NewVoters);
    replacement_in_4_survives_a_fault_before_the_vote: inject_faults(4, Replace, CommitteeChanged);

    addition_survives_a_fault_once_ordered: inject_faults(3, Add, Ordered);
    addition_survives_a_fault_while_learning: inject_faults(3, Add, Learning);
    addition_survives_a_fault_while_signing: inject_faults(3, Add, Signing);
    addition_survives_a_fault_before_the_vote: inject_faults(3, Add, CommitteeChanged);
    addition_survives_a_fault_with_new_voters: inject_faults(3, Add, NewVoters);
    addition_up_to_7_survives_a_fault_before_the_vote: inject_faults(5, Add, CommitteeChanged);
}

/// Makes one change for each kind of target.
async fn inject_faults(coordinator_count: u32, change: Change, step: Step) {
    let cluster = Cluster::start(Setup::new(coordinator_count, 0)).await;
    let mut members = cluster.list_coordinators();
    for target_role in [
        FaultTarget::Stayer,
        FaultTarget::Newcomer,
        FaultTarget::Leaver,
    ] {
        // A newcomer does not sign the committee that it joins.
        if (change, target_role) != (Add, FaultTarget::Leaver)
            && (step, target_role) != (Signing, FaultTarget::Newcomer)
        {
            println!("the target is the {target_role:?}");
            change_committee(&cluster, &mut members, change, step, target_role).await;
        }
    }
}

async fn change_committee(
    cluster: &Cluster,
    members: &mut Vec<Principal>,
    change: Change,
    step: Step,
    target_role: FaultTarget,
) {
    let round = cluster.open_round().await;
    round.submit_all().await;
    let leader = cluster.wait_for_leader().await;
    members.sort_by_key(|&member| member != leader);
    let (newcomer, new) = cluster.add_coordinator();
    let leaver = (change == Replace).then(|| members.pop().unwrap());
    let target = match target_role {
        FaultTarget::Stayer => members[0],
        FaultTarget::Newcomer => newcomer,
        FaultTarget::Leaver => leaver.unwrap(),
    };
    let (scope, failpoint, action) = match step {
        Ordered => (newcomer, "request_log", "fail"),
        Learning => (newcomer, "report_ready", "fail"),
        Signing => (target, "sign_committee", "pause"),
        CommitteeChanged => (newcomer, "request_vote", "fail"),
        JointVoters => (target, "apply_joint_voters", "pause"),
        NewVoters => (target, "apply_voters", "pause"),
    };
    let is_in_round = matches!(step, Ordered | Learning);
    if is_in_round {
        cluster.arm_failpoint(scope, failpoint, action);
    }
    cluster.start_nodes(&[newcomer]);
    let operation = match leaver {
        Some(old) => Operation::ReplaceCoordinator {
            old: CoordinatorId(old.id),
            new,
        },
        None => Operation::AddCoordinator(new),
    };
    cluster.operate(operation).await;

    let crash_target = async {
        if !is_in_round {
            cluster.arm_failpoint(scope, failpoint, action);
        }
        // Otherwise the others can be a majority before the target has signed.
        if step == Signing {
            cluster.arm_failpoint(ANY_NODE, failpoint, "fail");
        }
        // Raft stops replicating to a leaver at some time during the change of voters.
        let has_missed = async || {
            let status = cluster.nodes.get_status(members[0]).await;
            Some(target) == leaver
                && status.is_ok_and(|status| status.voters.contains(&CoordinatorId(newcomer.id)))
        };
        wait_until(failpoint, async || {
            cluster.has_fired(scope, failpoint) || has_missed().await
        })
        .await;
        cluster.nodes.kill_node(target);
        cluster.disarm_failpoint(scope, failpoint);
        if step == Signing {
            cluster.disarm_failpoint(ANY_NODE, failpoint);
        }
    };
    if is_in_round {
        crash_target.await;
        round.finish().await;
    } else {
        cluster
            .wait_for_status(newcomer, "readiness", |status| {
                status
                    .newcomer
                    .is_some_and(|newcomer| newcomer.has_caught_up)
            })
            .await;
        tokio::join!(biased; crash_target, round.finish());
    }
    // The crash alone is survived, and then the loss of the disk.
    cluster.run_round().await;
    if Some(target) != leaver {
        cluster.nodes.wipe_node(target).unwrap();
        cluster.start_nodes(&[target]);
    }
    members.push(newcomer);
    for &member in members.iter() {
        cluster
            .wait_for_status(member, "the new voters", |status| {
                status.is_ready && status.voters.len() == members.len()
            })
            .await;
    }
    if let Some(leaver) = leaver.filter(|&leaver| leaver != target) {
        let has_exited = async || {
            cluster
                .nodes
                .list_exits()
                .iter()
                .any(|exit| exit.node == leaver)
        };
        wait_until("the leaver to stop", has_exited).await;
        cluster.nodes.kill_node(leaver);
    }
}

#[tokio::test]
async fn rounds_go_on_while_a_newcomer_is_absent_and_its_revocation_cancels_the_change() {
    let mut setup = Setup::default();
    // A committee of 7 cannot grow.
    setup.topology.coordinators = setup.topology.coordinators.min(6);
    let cluster = Cluster::start(setup).await;
    let (absent, member) = cluster.add_coordinator();
    cluster.operate(Operation::AddCoordinator(member)).await;
    let crashed = cluster.wait_for_leader().await;
    cluster.nodes.kill_node(crashed);
    cluster.run_round().await;
    cluster.run_round().await;

    cluster.operate(Operation::Revoke(absent)).await;
    let (newcomer, new) = cluster.add_coordinator();
    cluster.start_nodes(&[newcomer]);
    let old = CoordinatorId(crashed.id);
    cluster
        .operate(Operation::ReplaceCoordinator { old, new })
        .await;
    cluster
        .wait_for_status(newcomer, "a vote", |status| status.is_ready)
        .await;
    cluster.run_round().await;
}

/// The operator reaches one member of the first committee, and two of the second.
#[tokio::test]
async fn read_of_a_majority_follows_a_change_of_the_committee() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let (link, members) = (BankLink::start().await, cluster.list_coordinators());
    let addresses = (members[1..].iter()).map(|&member| cluster.get_endpoint(member).address);
    link.state.lock().blocked_addresses.extend(addresses);
    let config = link.load_config(&cluster.nodes.get_directory().get_operator_config_path());
    let operator = Operator::open(&config).unwrap();
    let mut read = std::pin::pin!(async { operator.get_administration().await.map(drop) });
    assert_stalls("a read without a majority", &mut read).await;

    let ((candidate, new), old) = (cluster.add_coordinator(), CoordinatorId(members[2].id));
    cluster.start_nodes(&[candidate]);
    (cluster.operate(Operation::ReplaceCoordinator { old, new })).await;
    run_with_timeout("the read", read).await.unwrap();
}

/// Only the leader and the leaver can attest. A lost disk after that change would leave one copy of the last round.
#[tokio::test]
async fn committee_changes_only_once_a_majority_of_its_successor_has_attested() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    cluster.run_round().await;
    let [leader, stayer, leaver] = cluster.list_leader_first().await[..] else {
        unreachable!("the cluster has three coordinators");
    };
    let (newcomer, new) = cluster.add_coordinator();
    for node in [stayer, newcomer] {
        cluster.arm_failpoint(node, "attest_successor", "fail");
    }
    cluster.start_nodes(&[newcomer]);
    let old = CoordinatorId(leaver.id);
    cluster
        .operate(Operation::ReplaceCoordinator { old, new })
        .await;
    cluster
        .wait_for_failpoint(newcomer, "attest_successor")
        .await;
    let members = [leader, stayer, newcomer];
    assert_stalls(
        "the change",
        crate::eviction::wait_for_voters(&cluster, &members),
    )
    .await;
    cluster.disarm_failpoint(newcomer, "attest_successor");
    crate::eviction::wait_for_voters(&cluster, &members).await;
    cluster.run_round().await;
}

/// Ends round 1 with a ready newcomer whose attestation is needed, and returns that. Its `failpoints` are armed.
async fn propose_committee(cluster: &Cluster, failpoints: &[&str]) -> proofgate_core::Principal {
    let [leader, stayer, leaver] = cluster.list_leader_first().await[..] else {
        unreachable!("the cluster has three coordinators");
    };
    let round = cluster.open_round().await;
    round.submit_all().await;
    let ((newcomer, new), old) = (cluster.add_coordinator(), CoordinatorId(leaver.id));
    cluster.start_nodes(&[newcomer]);
    (cluster.operate(Operation::ReplaceCoordinator { old, new })).await;
    let report = cluster.wait_for_status(leader, "the report", |status| {
        status.newcomer.is_some_and(|it| it.has_caught_up)
    });
    report.await;
    for name in failpoints {
        cluster.arm_failpoint(newcomer, name, "fail");
    }
    cluster.arm_failpoint(stayer, "attest_successor", "fail");
    round.finish().await;
    newcomer
}

async fn wait_for_change(cluster: &Cluster) {
    let session = cluster.operator.get_session();
    wait_until("the change", async || {
        session.follow_committee().await.unwrap();
        session.get_committees().get_latest().version == 1
    })
    .await;
}

async fn has_model(cluster: &Cluster, node: proofgate_core::Principal, round: u64) -> bool {
    let ended = cluster
        .operator
        .get_session()
        .await_certificate(round, None, None);
    let hash = ended
        .await
        .unwrap()
        .certificate
        .statement
        .state
        .model
        .hash
        .to_string();
    let mut files = std::fs::read_dir(cluster.get_data_path(node).join("blobs")).unwrap();
    files.any(|file| {
        file.unwrap()
            .file_name()
            .to_string_lossy()
            .starts_with(&hash)
    })
}

/// The failpoint stands for a silent member that is asked for each lost blob of an earlier round.
#[tokio::test]
async fn attestation_awaits_the_latest_model_and_no_other_blob() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let newcomer = propose_committee(&cluster, &["restore_blobs"]).await;
    wait_for_change(&cluster).await;
    assert!(has_model(&cluster, newcomer, 1).await);
}

#[tokio::test]
async fn corrupt_model_file_is_replaced_before_its_attestation() {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let newcomer = propose_committee(&cluster, &["restore_blobs", "attest_successor"]).await;
    let (state, _) = cluster.get_session(1).get_model_state(None).await.unwrap();
    let path = (cluster.get_data_path(newcomer)).join(format!("blobs/{}", state.model.hash));
    cluster.nodes.kill_node(newcomer);
    std::fs::write(&path, [0]).unwrap();
    cluster.start_nodes(&[newcomer]);
    cluster.disarm_failpoint(newcomer, "attest_successor");
    wait_for_change(&cluster).await;
    let stored = proofgate_core::BlobRef::compute(&std::fs::read(path).unwrap());
    assert_eq!(stored, state.model);
}

/// Orders a rollback while the newcomer cannot get the model of round 1. Returns whether it has that after the change.
async fn roll_back_during_change() -> bool {
    let cluster = Cluster::start(Setup::new(3, 0)).await;
    let newcomer = propose_committee(&cluster, &["restore_blobs", "blob_write"]).await;
    assert_stalls("the change", wait_for_change(&cluster)).await;
    cluster.operate(Operation::Pause).await;
    let rollback = cluster.operator.roll_back(0, None);
    run_with_timeout("the rollback", rollback).await.unwrap();
    wait_for_change(&cluster).await;
    has_model(&cluster, newcomer, 1).await
}

#[tokio::test]
async fn rollback_ends_the_wait_for_a_model_that_cannot_be_attested() {
    roll_back_during_change().await;
}

#[tokio::test]
#[should_panic(expected = "known issue: an attester lacks a retained model")]
async fn known_issue_attestation_covers_every_retained_model() {
    let has_model = roll_back_during_change().await;
    assert!(has_model, "known issue: an attester lacks a retained model");
}

/// The aggregates and the lists of participants of 25 rounds are lost everywhere, and so are the earlier models.
#[tokio::test]
async fn silent_member_is_replaced_although_many_blobs_are_lost() {
    let mut setup = Setup::new(4, 0);
    setup.settings.retained_rounds = 30;
    let cluster = Cluster::start(setup).await;
    for _ in 0..25 {
        cluster.run_round().await;
    }
    let list_files = |node| std::fs::read_dir(cluster.get_data_path(node).join("blobs")).unwrap();
    let files = Vec::from_iter(cluster.list_coordinators().into_iter().flat_map(list_files));
    cluster.run_round().await;
    cluster.kill_nodes(&cluster.list_coordinators());
    for file in files {
        // The garbage collection may have deleted it.
        _ = std::fs::remove_file(file.unwrap().path());
    }
    cluster.start_nodes(&cluster.list_coordinators());
    let mut members = cluster.list_leader_first().await;
    for &member in &members {
        cluster.wait_until_caught_up(member).await;
    }
    let (newcomer, new) = cluster.add_coordinator();
    let silent = std::mem::replace(&mut members[3], newcomer);
    cluster.nodes.pause_node(silent);
    cluster.start_nodes(&[newcomer]);
    let old = CoordinatorId(silent.id);
    (cluster.operate(Operation::ReplaceCoordinator { old, new })).await;
    crate::eviction::wait_for_voters(&cluster, &members).await;
}

/// The bank knows only the founders, and the leaver still answers, since the newcomer does not vote yet.
#[tokio::test]
async fn refusal_in_the_rollback_that_a_new_committee_starts_with_verifies() {
    use proofgate_core::{BankSigned, Header, Outcome};

    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let round = cluster.open_round().await;
    let leaver = cluster.list_leader_first().await[3];
    let (newcomer, new) = cluster.add_coordinator();
    cluster.arm_failpoint(newcomer, "request_vote", "fail");
    cluster.start_nodes(&[newcomer]);
    let old = CoordinatorId(leaver.id);
    cluster
        .operate(Operation::ReplaceCoordinator { old, new })
        .await;
    (cluster.wait_for_status(leaver, "the newcomer", |status| {
        status.newcomer.is_some_and(|it| it.has_caught_up)
    }))
    .await;
    let rollback = cluster.operator.roll_back(1, None);
    run_with_timeout("the rollback", rollback).await.unwrap();
    (cluster.wait_for_status(leaver, "the certificate of the rollback", |status| {
        status.rounds[0].round == 3 && status.rounds[0].model_hash.is_some()
    }))
    .await;

    let (mut proven, session) = (round.prove_update(7, 0), cluster.get_session(7));
    let header = Header {
        round: 3,
        ..proven.submission.header.statement.clone()
    };
    let mut commitment = proven.submission.commitment.statement.clone();
    commitment.round = 3;
    let key = session.get_identity().get_signing_key();
    proven.submission.header = BankSigned::sign(header.clone(), key).into();
    proven.submission.commitment = BankSigned::sign(commitment, key).into();
    let options = crate::support::choose_coordinator(leaver);
    let outcome = round.send_submission(&proven, options).await;
    assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
    let refusal = proofgate_client::read_refusal(&session.get_refusal_path(&header)).unwrap();
    session.follow_committee().await.unwrap();
    assert_eq!(session.get_committees().get_latest().first_round, 3);
    refusal.verify(&session.get_committees()).unwrap();
}

#[tokio::test]
async fn coordinators_move_to_other_addresses_and_restart_without_an_updated_consortium() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let members = cluster.list_leader_first().await;
    for (&node, is_ordered_first) in members.iter().zip([true, false]) {
        // The description of a further coordinator only reserves a port.
        let address = cluster.add_coordinator().1.address;
        let order = Operation::MoveCoordinator(CoordinatorId(node.id), address.clone());
        if is_ordered_first {
            let round = cluster.open_round().await;
            cluster.operate(order.clone()).await;
            round.submit_all().await;
            round.finish().await;
        }
        cluster.kill_nodes(&[node]);
        let update = cluster
            .nodes
            .get_directory()
            .get_node(node)
            .update_config(|config| {
                config.listen_address = Some(address.parse().unwrap());
                config.advertised_address = Some(address.clone());
            });
        update.unwrap();
        cluster.start_nodes(&[node]);
        if !is_ordered_first {
            cluster.wait_for_alarm("address_mismatch", None).await;
            cluster.operate(order).await;
        }
        (cluster.wait_for_status(members[2], "the move", |status| {
            let mut nodes = status.nodes.iter();
            nodes.any(|it| it.node == node && it.is_up && it.address.as_ref() == Some(&address))
                && status.alarms.iter().all(|it| it.kind != "address_mismatch")
        }))
        .await;
        cluster.run_round().await;
    }
    // Every majority of these three needs both new addresses.
    cluster.kill_nodes(&members);
    cluster.start_nodes(&members[..3]);
    cluster.run_round().await;
}
