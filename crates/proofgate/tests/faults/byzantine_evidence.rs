//! A coordinator, or its whole site, that forges the evidence of commands. The tests play the adversary
//! with the keys of their own cluster's nodes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use proofgate_client::SendOptions;
use proofgate_core::{decision::*, state::*, *};
use proofgate_node::rpc::Propose;
use proofgate_transport::{Code, Identity};

use crate::{
    support::{
        ANY_NODE, Cluster, Round, Setup, assert_stalls, choose_coordinator, wait_for, wait_until,
    },
    verifiers::create_report,
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Describes `site_count` sites, each with a coordinator and a verifier, and with an ingest node if `has_ingest_nodes`.
pub fn create_sites(site_count: u32, has_ingest_nodes: bool) -> Setup {
    let mut setup = Setup::new(site_count, site_count * u32::from(has_ingest_nodes));
    (setup.topology.sites, setup.topology.verifiers) = (site_count, site_count);
    setup
}

pub fn sign_as<T: Statement>(
    cluster: &Cluster,
    key_owner: Principal,
    signer: Principal,
    statement: T,
) -> Arc<Signed<T>> {
    let directory = cluster.nodes.get_directory().get_node(key_owner);
    let identity = Identity::load(&directory.get_identity_path()).unwrap();
    Signed::sign(statement, signer, identity.get_signing_key()).into()
}

/// Lists the commands with which `adversary` and its site try to have `cheat` accepted, to have `target`
/// called a cheater, to lower `min_participants` and to take over the committee.
async fn forge_commands(
    cluster: &Cluster,
    adversary: Principal,
    cheat: SubmissionId,
    target: SubmissionId,
) -> Vec<Command> {
    let verifier = Principal::new(Role::Verifier, adversary.id);
    let other_verifier = Principal::new(Role::Verifier, adversary.id % 4 + 1);
    let mut commands = Vec::new();
    for (submission, finding) in [
        (cheat, Finding::Valid(Digest::default())),
        (
            target,
            Finding::Refused(Refusal::InvalidProof {
                detail: "forged".into(),
            }),
        ),
    ] {
        let report = async |node| {
            create_report(cluster, node, vec![(submission, finding.clone())])
                .await
                .1
                .verdicts
        };
        let (own, sibling) = (report(adversary).await, report(verifier).await);
        let impersonated = sign_as(
            cluster,
            adversary,
            other_verifier,
            report(other_verifier).await.statement.clone(),
        );
        for verdicts in [vec![], vec![own.clone(), sibling], vec![own, impersonated]] {
            let claim_checks = Vec::new();
            commands.push(Command::Round(
                1,
                RoundCommand::Decide(Decisions {
                    submissions: vec![submission],
                    unverifiable: Vec::new(),
                    evidence: Evidence {
                        verdicts,
                        claim_checks,
                    }
                    .into(),
                }),
            ));
        }
    }
    let committee = cluster
        .operator
        .get_session()
        .get_committees()
        .get_latest()
        .clone();
    let key = cluster.get_session(10).get_identity().get_public_key();
    let new = Member {
        id: CoordinatorId(9),
        address: "localhost:1".into(),
        signing_key: key,
        wrapping_key: key,
    };
    let settings = RoundSettings {
        min_participants: Some(9),
        ..Setup::default().settings
    };
    let old = CoordinatorId(other_verifier.id);
    for operation in [
        Operation::Configure(settings),
        Operation::ReplaceCoordinator { old, new },
    ] {
        let order = Order {
            cluster_id: committee.cluster_id,
            id: Digest(rand::random()),
            previous: cluster.operator.get_chain_head().await.unwrap().unwrap(),
            unix_time_s: 0,
            approvals: None,
            operation,
            signed_operation: None,
        };
        for signer in [adversary, Principal::new(Role::Operator, 1)] {
            commands.push(Command::Operate(sign_as(
                cluster,
                adversary,
                signer,
                order.clone(),
            )));
        }
    }
    commands
}

/// Sends every forged command as a follower, and expects `code` from the leader. Then checks that
/// none took effect.
async fn send_forgeries(cluster: &Cluster, round: &Round<'_>, adversary: Principal, code: Code) {
    let (honest, cheat) = (round.prove_honest(), round.prove_over_norm());
    let mut ids = Vec::new();
    for proven in [&cheat, &honest[0]] {
        round.send_header(proven).await;
        ids.push(proven.submission.header.statement.compute_id());
    }
    let (client, before) = (
        cluster.open_node_client(adversary),
        cluster.operator.get_administration().await.unwrap(),
    );
    for command in forge_commands(cluster, adversary, ids[0], ids[1]).await {
        let answer = wait_for("the leader's answer", async || {
            let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
            let answer = client
                .call(&leader, Propose(vec![command.clone()]), CALL_TIMEOUT)
                .await;
            Some(answer.map_or_else(|status| status.code(), |_| Code::Ok))
                .filter(|code| *code != Code::Unavailable)
        });
        assert_eq!(answer.await, code, "{command:?}");
    }
    assert_eq!(
        cluster
            .operator
            .get_administration()
            .await
            .unwrap()
            .operations,
        before.operations
    );
    round.expect_receipts(&honest).await;
    round.expect_refusal(&cheat, "invalid_proof").await;
}

/// Waits for an alarm of `kind` that names one of `culprits`, from a coordinator that it does not name.
pub async fn wait_for_accusation(cluster: &Cluster, kind: &str, culprits: &[Principal]) {
    wait_until(&format!("the alarm {kind} for {culprits:?}"), async || {
        let alarms = cluster.operator.get_status().await.unwrap().alarms;
        alarms.iter().any(|alarm| {
            let is_named = |culprit: &Principal| {
                alarm.node != *culprit && alarm.message.contains(&culprit.to_string())
            };
            alarm.kind == kind && culprits.iter().any(is_named)
        })
    })
    .await;
}

#[tokio::test]
async fn leader_rejects_the_forged_commands_of_a_follower_and_names_it() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let (round, adversary) = (
        cluster.open_round().await,
        cluster.list_leader_first().await[1],
    );
    send_forgeries(&cluster, &round, adversary, Code::InvalidArgument).await;
    wait_for_accusation(&cluster, "invalid_command", &[adversary]).await;
    round.finish().await;
    cluster.operate(Operation::Revoke(adversary)).await;
    cluster.run_round().await;
}

#[tokio::test]
async fn replicas_skip_the_forged_commands_that_a_leader_logs_and_name_it() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let (round, coordinators) = (
        cluster.open_round().await,
        cluster.list_leader_first().await,
    );
    cluster.arm_failpoint(ANY_NODE, "check_proposal", "fail");
    send_forgeries(&cluster, &round, coordinators[1], Code::Ok).await;
    wait_for_accusation(
        &cluster,
        "invalid_command",
        &[coordinators[0], cluster.wait_for_leader().await],
    )
    .await;
    round.finish().await;
    cluster.run_round().await;
}

#[tokio::test]
async fn coordinator_that_refuses_every_header_keeps_no_bank_out() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let (round, adversary) = (cluster.open_round().await, cluster.list_coordinators()[0]);
    cluster.arm_failpoint(adversary, "refuse_header", "fail");
    for proven in round.prove_honest() {
        round
            .expect_receipt(&proven, choose_coordinator(adversary))
            .await;
    }
    cluster.wait_for_failpoint(adversary, "refuse_header").await;

    let cheat = round.prove_over_norm();
    let outcome = round
        .send_submission(&cheat, choose_coordinator(adversary))
        .await;
    let session = cluster.get_session(cheat.bank);
    let path = session.get_refusal_path(&cheat.submission.header.statement);
    let signed = proofgate_client::read_refusal(&path).unwrap();
    let notice = signed.verify(&session.get_committees()).unwrap();
    assert_eq!(
        (
            Outcome::Refused(notice.refusal.clone()),
            notice.refusal.get_reason()
        ),
        (outcome, "invalid_proof")
    );
    cluster.disarm_failpoint(adversary, "refuse_header");
    round.finish().await;
}

/// An adversary and the two coordinators that lack an order would be a majority that ignores it.
#[tokio::test]
async fn order_succeeds_only_once_a_majority_confirms_it() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let coordinators = cluster.list_coordinators();
    for node in &coordinators[..2] {
        cluster.arm_failpoint(node, "find_order", "fail");
    }
    let mut order = std::pin::pin!(cluster.operate(Operation::Revoke(BankId(1).into())));
    assert_stalls("the order", &mut order).await;
    cluster.disarm_failpoint(coordinators[0], "find_order");
    order.await;
}

#[tokio::test]
async fn coordinator_that_drops_an_order_cannot_confirm_it() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let adversary = cluster.list_coordinators()[1];
    cluster.arm_failpoint(adversary, "drop_order", "fail");
    for id in 1..=10 {
        // A new session of operator 1 first calls the coordinator at index 1, unless that is slow.
        let operator = cluster.nodes.open_operator().unwrap();
        operator
            .operate(Operation::Revoke(BankId(id).into()))
            .await
            .unwrap();
        let roster = operator.get_administration().await.unwrap().roster;
        assert!(!roster.banks.contains_key(&BankId(id)));
    }
    assert!(cluster.has_fired(adversary, "drop_order"));
}

/// `operator configure` signs the settings that it has read, with the keys of its file replaced.
#[tokio::test]
async fn operator_reads_no_settings_that_one_coordinator_has_made_up() {
    let setup = create_sites(4, false);
    let expected = setup.settings.clone();
    let cluster = Cluster::start(setup).await;
    // A new session of operator 1 prefers the coordinator at index 1.
    let adversary = cluster.list_coordinators()[1];
    cluster.arm_failpoint(adversary, "false_settings", "fail");
    wait_until("the false answer", async || {
        let operator = cluster.nodes.open_operator().unwrap();
        let administration = operator.get_administration().await.unwrap();
        assert_eq!(administration.settings, expected);
        cluster.has_fired(adversary, "false_settings")
    })
    .await;
}

/// The leader tells every node that all rounds have ended, and announces a round that nobody signed.
#[tokio::test]
async fn false_view_deletes_no_body_and_no_retained_proof() {
    let mut setup = create_sites(4, true);
    setup.settings.retain_proofs = true;
    let cluster = Cluster::start_with(setup, Cluster::spill_all_bodies).await;
    cluster.run_round().await;
    let list_files = || {
        let nodes = cluster.nodes.list_nodes(Role::Ingest).into_iter();
        let entries = nodes.flat_map(|node| {
            std::fs::read_dir(cluster.get_data_path(node).join("bodies")).unwrap()
        });
        BTreeSet::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    let has_extension = |expected: &str| {
        (list_files().iter()).any(|path| path.extension().is_some_and(|found| found == expected))
    };
    wait_until("the end of round 1", async || !has_extension("spill")).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    assert!(has_extension("spill") && has_extension("proofs"));

    let before = list_files();
    cluster.arm_failpoint(ANY_NODE, "false_view", "fail");
    cluster.wait_for_failpoint(ANY_NODE, "false_view").await;
    assert_stalls(
        "a deletion",
        wait_until("a deletion", async || !list_files().is_superset(&before)),
    )
    .await;
    cluster.disarm_failpoint(ANY_NODE, "false_view");
    round.finish().await;
}

/// An ingest node opens each round once, so it must not open it with a forged announcement.
#[tokio::test]
async fn false_announcement_leaves_no_trace_in_ingest_nodes() {
    let cluster = Cluster::start(create_sites(4, true)).await;
    cluster.arm_failpoint(ANY_NODE, "false_view", "fail");
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    assert_stalls("the receipts", round.expect_receipts(&honest)).await;
    cluster.disarm_failpoint(ANY_NODE, "false_view");
    round.expect_receipts(&honest).await;
    round.finish().await;
}

#[tokio::test]
async fn coordinator_that_drops_the_commitment_gets_no_header_refused() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let target = round.prove_update(8, 0);
    let client = cluster.open_node_client(cluster.list_leader_first().await[1]);
    let (header, commitment) = (target.submission.header.clone(), None);
    let request = Propose(vec![Command::Submit { header, commitment }]);
    wait_for("the logged header", async || {
        let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
        client
            .call(&leader, request.clone(), CALL_TIMEOUT)
            .await
            .ok()
    })
    .await;
    round.expect_receipt(&target, SendOptions::default()).await;
}

define_tests! {
    ingest_node_that_falsifies_projections_gets_no_bank_refused: run_with_false_projections(4);
    false_projections_are_corrected_with_two_sites: run_with_false_projections(2);
    three_sites_decide_the_bodies_of_a_lost_one: lose_site_before_verdicts(3);
    four_sites_decide_the_bodies_of_a_lost_one: lose_site_before_verdicts(4);
}

async fn run_with_false_projections(site_count: u32) {
    let mut setup = create_sites(4, true);
    setup.topology.sites = site_count;
    let cluster = Cluster::start(setup).await;
    let adversary = cluster.nodes.list_nodes(Role::Ingest)[0];
    cluster.arm_failpoint(adversary, "projection", "fail");
    let round = cluster.open_round().await;
    let submissions: Vec<_> = (1..=10).map(|bank| round.prove_update(bank, 0)).collect();
    round.expect_receipts(&submissions).await;
    wait_for_accusation(&cluster, "verdict_disagreement", &[adversary]).await;
    round.finish().await;
}

/// No body is uploaded again: the banks only read their outcomes.
async fn lose_site_before_verdicts(site_count: u32) {
    let cluster = Cluster::start_with(create_sites(site_count, false), |cluster| {
        cluster.arm_failpoint(ANY_NODE, "lease", "fail")
    })
    .await;
    let round = cluster.open_round().await;
    let submissions: Vec<_> = (1..=10).map(|bank| round.prove_update(bank, 0)).collect();
    round.store_bodies(&submissions).await;
    let site = cluster.wait_for_leader().await.id;
    cluster.kill_nodes(&[Role::Coordinator, Role::Verifier].map(|role| Principal::new(role, site)));
    cluster.disarm_failpoint(ANY_NODE, "lease");
    for proven in &submissions {
        let read_outcome = async || {
            cluster
                .get_session(proven.bank)
                .get_outcomes(1)
                .await
                .ok()?
                .pop()?
                .1
        };
        let outcome = wait_for("an outcome", read_outcome).await;
        assert!(matches!(outcome, Outcome::Accepted(_)), "{outcome:?}");
    }
    round.expect_receipts(&submissions).await;
    round.finish().await;
}
