//! Verifiers that die, lie, obstruct, or crash on one proof.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use proofgate_core::{
    BankId, Digest, Principal, Refusal, Role, Signed, Statement, SubmissionId,
    decision::{Finding, Verdict, Verdicts},
};
use proofgate_node::rpc::{FetchProofs, Heartbeat, LeaseWork, ProofVerdicts, ReportVerdicts};
use proofgate_proto::status::Alarm;
use proofgate_transport::Code;

use crate::support::{ANY_NODE, CHEATER, Cluster, Setup, wait_for};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Starts a cluster whose verifiers, fallback verifiers included, ask for no work until `lease` is disarmed.
pub async fn start_with_idle_verifiers() -> Cluster {
    Cluster::start_with(Setup::default(), |cluster| {
        cluster.arm_failpoint(ANY_NODE, "lease", "fail")
    })
    .await
}

#[tokio::test]
async fn fallback_verifiers_decide_after_the_deadline_when_all_verifiers_are_dead() {
    let cluster = start_with_idle_verifiers().await;
    cluster.kill_nodes(&cluster.nodes.list_nodes(Role::Verifier));
    let round = cluster.open_round().await;
    let (honest, cheat, bodiless) = (
        round.prove_honest(),
        round.prove_over_norm(),
        round.prove_update(8, 0),
    );
    round.store_bodies(&honest).await;
    round.store_bodies(std::slice::from_ref(&cheat)).await;
    round.send_header(&bodiless).await;
    cluster.release_clock();
    // This refusal shows that both the deadline and the body window have passed.
    wait_for("the end of the body window", async || {
        cluster
            .get_session(8)
            .get_outcomes(1)
            .await
            .unwrap()
            .remove(0)
            .1
    })
    .await;
    round.expect_refusal(&bodiless, "body_missing").await;

    cluster.disarm_failpoint(ANY_NODE, "lease");
    round.expect_receipts(&honest).await;
    round.expect_refusal(&cheat, "invalid_proof").await;
    round.expect_publication().await;
    cluster.assert_no_exits();
}

#[derive(Clone, Copy, PartialEq)]
pub enum Misbehavior {
    RefuseAll,
    AcceptAll,
    /// Says that it could not fetch any body.
    ReleaseAll,
    /// Takes leases and never answers.
    HoldAll,
    /// Claims to have restarted after each lease.
    RestartAlways,
}

define_tests! {
    one_verifier_that_refuses_all_is_outvoted: run_with_faulty_verifier(Misbehavior::RefuseAll);
    one_verifier_that_accepts_all_is_outvoted: run_with_faulty_verifier(Misbehavior::AcceptAll);
    one_verifier_that_releases_all_cannot_stall: run_with_faulty_verifier(Misbehavior::ReleaseAll);
    one_verifier_that_holds_all_cannot_stall: run_with_faulty_verifier(Misbehavior::HoldAll);
    one_verifier_that_restarts_always_refuses_nobody: run_with_faulty_verifier(Misbehavior::RestartAlways);
    proof_that_panics_verifiers_is_refused_alone: submit_crashing_proof("panic");
    proof_that_kills_verifiers_is_refused_alone: submit_crashing_proof("crash");
    proof_that_hangs_verifiers_is_refused_alone: submit_crashing_proof("hang");
}

/// The faulty verifier is this test, with the identity of a fourth verifier. It gets every submission first.
async fn run_with_faulty_verifier(misbehavior: Misbehavior) {
    let cluster = start_with_idle_verifiers().await;
    let round = cluster.open_round().await;
    let mut submissions = round.prove_honest();
    submissions.push(round.prove_over_norm());
    round.store_bodies(&submissions).await;
    let cheat = submissions.pop().unwrap();
    let check_outcomes = async {
        round.expect_receipts(&submissions).await;
        round.expect_refusal(&cheat, "invalid_proof").await;
    };
    tokio::select! {
        () = check_outcomes => {}
        never = misbehave_forever(&cluster, misbehavior) => match never {},
    }
    if matches!(misbehavior, Misbehavior::RefuseAll | Misbehavior::AcceptAll) {
        cluster.wait_for_alarm("verdict_disagreement", None).await;
    }
    round.finish().await;
    cluster.assert_no_exits();
}

async fn misbehave_forever(cluster: &Cluster, misbehavior: Misbehavior) -> Infallible {
    let verifier = cluster.nodes.add_node(Role::Verifier).unwrap().0;
    cluster.nodes.register_nodes().await.unwrap();
    let client = cluster.open_node_client(verifier);
    let (mut lease_counts, mut incarnation, mut is_alone) = (BTreeMap::new(), 0, true);
    loop {
        let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
        while let Ok(lease) = client
            .call(
                &leader,
                LeaseWork {
                    incarnation,
                    is_drained: true,
                },
                CALL_TIMEOUT,
            )
            .await
        {
            let Some(lease) = lease else {
                tokio::time::sleep(Duration::from_millis(5)).await;
                continue;
            };
            let ids: Vec<_> = lease
                .submissions
                .iter()
                .map(|leased| leased.header.statement.compute_id())
                .collect();
            for id in &ids {
                *lease_counts.entry(id.bank).or_insert(0) += 1;
            }
            let finding = match misbehavior {
                Misbehavior::RefuseAll => Some(Finding::Refused(Refusal::InvalidProof {
                    detail: "forged".into(),
                })),
                Misbehavior::AcceptAll => Some(Finding::from(&Ok(Vec::new()))),
                _ => None,
            };
            let findings = ids.iter().filter_map(|&id| Some((id, finding.clone()?)));
            let mut report = create_report(cluster, verifier, findings.collect()).await;
            match misbehavior {
                Misbehavior::ReleaseAll => report.1.released = ids,
                Misbehavior::RestartAlways => incarnation += 1,
                _ => {}
            }
            // A repeated report must not count as a second verifier.
            for _ in 0..2 {
                _ = client.call(&leader, report.clone(), CALL_TIMEOUT).await;
            }
            // A verifier gets a submission until it has crashed on it three times: once in a batch, and twice alone.
            let min_lease_count = match misbehavior {
                Misbehavior::RestartAlways => 3,
                _ => 1,
            };
            let has_misbehaved = lease_counts.len() == CHEATER as usize
                && lease_counts.values().all(|&count| count >= min_lease_count);
            if has_misbehaved && std::mem::take(&mut is_alone) {
                cluster.disarm_failpoint(ANY_NODE, "lease");
            }
        }
    }
}

/// Otherwise the crash on another bank's proof, from a holder, would count against the leased one.
#[tokio::test]
async fn suspect_proof_is_leased_only_to_a_drained_verifier() {
    let cluster = start_with_idle_verifiers().await;
    let round = cluster.open_round().await;
    round.store_bodies(&round.prove_honest()[..2]).await;
    let client = cluster.open_node_client(Principal::new(Role::Verifier, 1));
    let count_leased = async |incarnation, is_drained| {
        let lease = wait_for("a lease", async || {
            let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
            let request = LeaseWork {
                incarnation,
                is_drained,
            };
            client.call(&leader, request, CALL_TIMEOUT).await.ok()?
        });
        lease.await.submissions.len()
    };
    assert!(count_leased(0, false).await > 0);
    assert_eq!(count_leased(1, false).await, 0);
    assert_eq!(count_leased(1, true).await, 1);
}

/// Signs `findings` on round 1 as `verifier`, which claims to have read each body itself.
pub async fn create_report(
    cluster: &Cluster,
    verifier: Principal,
    findings: Vec<(SubmissionId, Finding)>,
) -> ReportVerdicts {
    let announcement = cluster.get_session(1).get_announcement(1).await.unwrap();
    let to_verdict = |(submission, finding)| Verdict {
        submission,
        source: verifier,
        finding,
    };
    let verdicts = Verdicts {
        announcement: announcement.statement.compute_digest(),
        verdicts: findings.into_iter().map(to_verdict).collect(),
    };
    let path = cluster
        .nodes
        .get_directory()
        .get_node(verifier)
        .get_identity_path();
    let identity = proofgate_transport::Identity::load(&path).unwrap();
    let result = ProofVerdicts {
        claims: vec![Vec::new(); verdicts.verdicts.len()],
        verdicts: Signed::sign(verdicts, verifier, identity.get_signing_key()).into(),
        released: Vec::new(),
    };
    ReportVerdicts(announcement.statement.get_round_id(), result)
}

/// Every verifier, fallback verifiers included, fails on any batch that holds the proof of bank 3.
async fn submit_crashing_proof(action: &str) {
    let cluster = start_with_idle_verifiers().await;
    let round = cluster.open_round().await;
    let mut honest = round.prove_honest();
    round.store_bodies(&honest).await;
    let crashing = honest.remove(2);
    cluster.arm_failpoint(ANY_NODE, "verify_bank_3", action);
    cluster.disarm_failpoint(ANY_NODE, "lease");
    tokio::join!(
        round.expect_receipts(&honest),
        round.expect_refusal(&crashing, "unverifiable")
    );
    cluster.wait_for_alarm("unverifiable_proof", None).await;
    round.finish().await;
    let exits = cluster.nodes.list_exits();
    assert!(
        exits
            .iter()
            .all(|exit| action != "panic" && exit.node.role == Role::Verifier),
        "{exits:?}"
    );

    cluster.disarm_failpoint(ANY_NODE, "verify_bank_3");
    cluster.run_round().await;
}

#[tokio::test]
async fn one_verifier_cannot_inflate_the_log_the_views_or_the_leader() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let verifier = cluster.nodes.add_node(Role::Verifier).unwrap().0;
    cluster.nodes.register_nodes().await.unwrap();
    let client = cluster.open_node_client(verifier);
    let get_leader = async || cluster.get_endpoint(cluster.wait_for_leader().await);
    let unknown = SubmissionId {
        bank: BankId(9),
        digest: Digest::default(),
    };
    let text = "x".repeat(500_000);

    let get_index = async || cluster.operator.get_status().await.unwrap().applied_index;
    let first_index = get_index().await;
    for _ in 0..100 {
        let request = FetchProofs {
            round: round.id,
            submissions: vec![unknown],
        };
        wait_for("a fetch", async || {
            client
                .call(&get_leader().await, request.clone(), CALL_TIMEOUT)
                .await
                .ok()
        })
        .await;
    }
    assert!(get_index().await < first_index + 50);

    let alarm = Alarm {
        node: cluster.list_coordinators()[0],
        kind: "forged".into(),
        message: text.clone(),
        task: None,
        age_s: 0,
    };
    let heartbeat = Heartbeat {
        alarms: vec![alarm],
        ..Heartbeat::default()
    };
    let view = wait_for("a view", async || {
        client
            .call(&get_leader().await, heartbeat.clone(), CALL_TIMEOUT)
            .await
            .ok()
    })
    .await
    .view;
    let forged = view
        .alarms
        .iter()
        .find(|alarm| alarm.kind == "forged")
        .unwrap();
    assert_eq!((forged.node, forged.message.len()), (verifier, 500));

    let finding = Finding::Refused(Refusal::from_malformed(text));
    let report = create_report(&cluster, verifier, vec![(unknown, finding)]).await;
    let code = wait_for("an answer to the report", async || {
        let answer = client
            .call(&get_leader().await, report.clone(), CALL_TIMEOUT)
            .await;
        Some(answer.map_or_else(|status| status.code(), |()| Code::Ok))
            .filter(|code| ![Code::Unavailable, Code::DeadlineExceeded].contains(code))
    });
    assert_eq!(code.await, Code::OutOfRange);
    round.finish().await;
    cluster.assert_no_exits();
}
