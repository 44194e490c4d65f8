//! Submissions that the holders' sites decide, and the faults that hand them to the leader's leases.

use std::{convert::Infallible, time::Duration};

use proofgate_client::SendOptions;
use proofgate_core::{
    BankId, Digest, Outcome, Principal, Refusal, Role, Statement, SubmissionId,
    decision::{ClaimRequest, Finding, SubmissionBatch},
    state::{BodyReport, BodyReports, Command},
};
use proofgate_node::rpc::{CheckMaskClaims, Propose, ProposeBatches, TakeProofs};
use proofgate_proof::dishonest::prove_with_wrong_mask;
use proofgate_transport::Code;

use crate::{
    byzantine_evidence::{create_sites, sign_as, wait_for_accusation},
    support::{ANY_NODE, Cluster, Proven, Round, Setup, wait_for},
    verifiers::{Misbehavior, create_report},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);

define_tests! {
    coordinators_decide_without_a_lease: decide_without_leases(create_sites(4, false));
    ingest_nodes_decide_without_a_lease: decide_without_leases(create_sites(4, true));
    three_holders_decide_without_a_lease: decide_without_leases(create_sites(6, false));
    verifiers_at_sites_of_their_own_decide_without_a_lease: decide_without_leases(Setup::new(3, 0));
    verifier_of_a_holder_that_refuses_all_is_outvoted: run_with_faulty_verifier(Misbehavior::RefuseAll);
    verifier_of_a_holder_that_accepts_all_is_outvoted: run_with_faulty_verifier(Misbehavior::AcceptAll);
    verifier_of_a_holder_that_holds_all_cannot_stall: run_with_faulty_verifier(Misbehavior::HoldAll);
    proof_that_panics_the_holders_verifiers_is_refused_alone: submit_crashing_proof("panic");
    proof_that_kills_the_holders_verifiers_is_refused_alone: submit_crashing_proof("crash");
}

async fn prove_wrong_mask(cluster: &Cluster, round: &Round<'_>, bank: u32) -> Proven {
    let announcement = cluster.get_session(1).get_announcement(round.number).await;
    let context = announcement.unwrap().statement.to_context().unwrap();
    let update = vec![1; context.parameters.get_dimension()];
    let parts = prove_with_wrong_mask(&context, bank, &update);
    round.sign_parts(bank, update, parts.into())
}

/// Uploads `proven`, and returns its outcome unless that waits for a lease.
async fn store_body(cluster: &Cluster, round: &Round<'_>, proven: &Proven) -> Option<String> {
    round.store_bodies(std::slice::from_ref(proven)).await;
    let outcome = round.send_submission(proven, SendOptions::default());
    let outcome = tokio::time::timeout(Duration::from_secs(3), outcome).await;
    cluster.assert_no_exits();
    Some(match outcome.ok()? {
        Outcome::Accepted(_) => "accepted".into(),
        Outcome::Refused(refusal) => refusal.get_reason().into(),
    })
}

/// A loaded machine can make a verdict late, so each kind of outcome has several banks.
async fn decide_without_leases(setup: Setup) {
    let cluster = Cluster::start_with(setup, |cluster| {
        cluster.arm_failpoint(ANY_NODE, "grant_lease", "fail")
    })
    .await;
    let round = cluster.open_round().await;
    let honest = round.prove_honest();
    for (expected, banks) in [("accepted", 1..=4), ("mask_mismatch", 8..=10)] {
        let mut outcomes = Vec::new();
        for bank in banks {
            let proven = match expected {
                "accepted" => honest[bank as usize - 1].clone(),
                _ => prove_wrong_mask(&cluster, &round, bank).await,
            };
            outcomes.extend(store_body(&cluster, &round, &proven).await);
        }
        assert!(!outcomes.is_empty(), "no submission was {expected}");
        assert!(outcomes.iter().all(|it| it == expected), "{outcomes:?}");
    }
    cluster.disarm_failpoint(ANY_NODE, "grant_lease");
    round.expect_receipts(&honest).await;
    round.finish().await;
}

/// The test takes the part of the verifier at site 1, whose coordinator gets every body.
async fn run_with_faulty_verifier(misbehavior: Misbehavior) {
    let verifier = Principal::new(Role::Verifier, 1);
    let holder = Principal::new(Role::Coordinator, 1);
    let cluster = Cluster::start_with(create_sites(4, false), |cluster| {
        cluster.arm_failpoint(verifier, "lease", "fail");
        // The holder starts a fallback verifier if the other verifiers start late.
        cluster.arm_failpoint(holder, "take_proofs", "fail");
    })
    .await;
    let round = cluster.open_round().await;
    let (mut taken_count, cheat) = (0, round.prove_over_norm());
    let submit = async {
        for proven in round.prove_honest() {
            round.store_body_at(&proven, holder).await;
            round.expect_receipt(&proven, SendOptions::default()).await;
        }
        round.store_body_at(&cheat, holder).await;
        round.expect_refusal(&cheat, "invalid_proof").await;
    };
    tokio::select! {
        () = submit => {}
        never = take_proofs(&cluster, [verifier, holder], misbehavior, &mut taken_count) => match never {},
    }
    assert!(taken_count > 0);
    if misbehavior != Misbehavior::HoldAll {
        wait_for_accusation(&cluster, "verdict_disagreement", &[verifier]).await;
    }
    round.finish().await;
}

async fn take_proofs(
    cluster: &Cluster,
    [verifier, holder]: [Principal; 2],
    misbehavior: Misbehavior,
    taken_count: &mut usize,
) -> Infallible {
    let (client, holder) = (
        cluster.open_node_client(verifier),
        cluster.get_endpoint(holder),
    );
    let finding = match misbehavior {
        Misbehavior::RefuseAll => Some(Finding::Refused(Refusal::from_malformed("forged"))),
        Misbehavior::AcceptAll => Some(Finding::from(&Ok(Vec::new()))),
        _ => None,
    };
    let mut previous = None;
    loop {
        let poll = client.call(&holder, TakeProofs(previous.take()), CALL_TIMEOUT);
        let Ok(Some(offered)) = poll.await else {
            continue;
        };
        *taken_count += offered.proofs.len();
        let ids = (offered.proofs.iter()).map(|(header, _)| header.statement.compute_id());
        let findings = ids.filter_map(|id| Some((id, finding.clone()?)));
        previous = Some(create_report(cluster, verifier, findings.collect()).await.1);
    }
}

#[tokio::test]
async fn verifier_of_another_site_gets_no_proofs() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let client = cluster.open_node_client(Principal::new(Role::Verifier, 2));
    let holder = cluster.get_endpoint(Principal::new(Role::Coordinator, 1));
    wait_for("a rejection", async || {
        let answer = client.call(&holder, TakeProofs(None), CALL_TIMEOUT).await;
        (answer.err()?.code() == Code::FailedPrecondition).then_some(())
    })
    .await;
}

#[tokio::test]
async fn ingest_node_gets_neither_unbounded_claim_checks_nor_void_log_entries() {
    let cluster = Cluster::start(create_sites(4, true)).await;
    let (round, sender) = (cluster.open_round().await, Principal::new(Role::Ingest, 1));
    let client = cluster.open_node_client(sender);
    let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
    let id = SubmissionId {
        bank: BankId(1),
        digest: Digest::default(),
    };
    for (subsets, submission_count, claim_count, expected) in [
        (vec![], 128, 6, Code::Ok),
        (vec![], 129, 6, Code::InvalidArgument),
        (vec![], 1, 7, Code::InvalidArgument),
        (vec![0, 0], 0, 6, Code::InvalidArgument),
        (vec![6], 0, 6, Code::InvalidArgument),
    ] {
        let submissions = vec![(id, vec![Err(id.digest); claim_count]); submission_count];
        let request = CheckMaskClaims {
            round: round.id,
            request: ClaimRequest {
                subsets,
                submissions,
            },
        };
        let code = wait_for("the key holder's answer", async || {
            let answer = client.call(&leader, request.clone(), CALL_TIMEOUT).await;
            Some(answer.map_or_else(|status| status.code(), |_| Code::Ok))
                .filter(|code| *code != Code::Unavailable)
        });
        assert_eq!(code.await, expected);
    }

    let announcement = cluster.get_session(1).get_announcement(1).await.unwrap();
    let reports = BodyReports {
        announcement: announcement.statement.compute_digest(),
        incarnation: 0,
        reports: vec![(id, BodyReport::Stored)],
    };
    let reports = vec![sign_as(&cluster, sender, sender, reports)];
    let mut log_indexes = Vec::new();
    for number in [0, 1].repeat(20) {
        let batch = Command::Batch(SubmissionBatch::from_reports(number, reports.clone()));
        let log_index = wait_for("the leader's answer", async || {
            let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
            let request = ProposeBatches {
                task: round.id.task,
                commands: vec![batch.clone()],
            };
            client.call(&leader, request, CALL_TIMEOUT).await.ok()
        });
        log_indexes.push(log_index.await);
    }
    // The keys of the next round may be logged meanwhile.
    assert!(log_indexes[39] - log_indexes[0] < 19, "{log_indexes:?}");
}

async fn submit_crashing_proof(action: &str) {
    let cluster = Cluster::start(create_sites(4, false)).await;
    cluster.arm_failpoint(ANY_NODE, "verify_bank_3", action);
    let round = cluster.open_round().await;
    let mut honest = round.prove_honest();
    let crashing = honest.remove(2);
    tokio::join!(
        round.expect_receipts(&honest),
        round.expect_refusal(&crashing, "unverifiable")
    );
    round.finish().await;
}

/// The leader lacks half of the subset keys, so every receipt needs a follower's check. The first
/// follower that is asked stays paused until the end of the test.
#[tokio::test]
async fn paused_key_holder_delays_no_decision_until_it_returns() {
    let cluster = Cluster::start(create_sites(4, true)).await;
    let round = cluster.open_round().await;
    // A node's own action takes precedence, and `fail` has no effect at this step.
    cluster.arm_failpoint(cluster.wait_for_leader().await, "claims_requested", "fail");
    cluster.arm_failpoint(ANY_NODE, "claims_requested", "pause once");
    let submissions: Vec<_> = (1..=10).map(|bank| round.prove_update(bank, 0)).collect();
    round.expect_receipts(&submissions).await;
    cluster
        .wait_for_failpoint(ANY_NODE, "claims_requested")
        .await;
    round.finish().await;
}

#[tokio::test]
async fn failed_audit_names_the_signer_of_a_false_mask_match() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let round = cluster.open_round().await;
    round.submit_all().await;
    let mut found = None;
    // The wrong mask is that of the subset of coordinators 1 and 2. A node asks its own site first.
    for (bank, id) in [(8, 1), (9, 2), (10, 1)] {
        let liar = Principal::new(Role::Coordinator, id);
        cluster.arm_failpoint(liar, "false_mask_match", "fail");
        let proven = prove_wrong_mask(&cluster, &round, bank).await;
        round.store_body_at(&proven, liar).await;
        let outcome = round.send_submission(&proven, SendOptions::default());
        if matches!(outcome.await, Outcome::Accepted(_)) {
            found = Some(liar);
            break;
        }
        cluster.disarm_failpoint(liar, "false_mask_match");
    }
    cluster.release_clock();
    wait_for_accusation(&cluster, "false_mask_match", &[found.unwrap()]).await;
}

/// The followers propose it at once, as after a bank's hedges, and again once it is logged.
#[tokio::test]
async fn header_that_every_follower_proposes_is_in_the_log_once() {
    let cluster = Cluster::start(Setup::default()).await;
    let round = cluster.open_round().await;
    let (submission, nodes) = (
        round.prove_update(1, 0).submission,
        cluster.list_leader_first().await,
    );
    let request = Propose(vec![Command::Submit {
        header: submission.header.clone(),
        commitment: Some(submission.commitment.clone()),
    }]);
    let propose = async |&follower: &Principal| {
        let client = cluster.open_node_client(follower);
        wait_for("the leader's answer", async || {
            let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
            client
                .call(&leader, request.clone(), CALL_TIMEOUT)
                .await
                .ok()
        })
        .await
    };
    for _ in 0..2 {
        futures::future::join_all(nodes[1..].iter().map(propose)).await;
    }
    cluster.wait_until_caught_up(nodes[0]).await;
    let log = std::fs::read(cluster.get_data_path(nodes[0]).join("raft/log")).unwrap();
    let signature = submission.header.signature.to_bytes();
    assert_eq!(
        log.windows(signature.len())
            .filter(|it| **it == signature)
            .count(),
        1
    );
}
