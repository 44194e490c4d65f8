//! A node that proposes commands without evidence, or pads them.

use std::time::Duration;

use proofgate_core::{decision::*, state::*, *};
use proofgate_node::rpc::{Propose, ProposeBatches};
use proofgate_transport::Code;

use crate::{
    byzantine_evidence::{create_sites, sign_as, wait_for_accusation},
    support::{ANY_NODE, Cluster, wait_for},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the leader's answer to the `commands` of `adversary` for round 1.
async fn propose_commands(
    cluster: &Cluster,
    adversary: Principal,
    commands: &[RoundCommand],
) -> Code {
    let to_command = |command: &RoundCommand| Command::Round(1, command.clone());
    send_proposal(
        cluster,
        adversary,
        Propose(commands.iter().map(to_command).collect()),
    )
    .await
}

async fn send_proposal(cluster: &Cluster, adversary: Principal, request: Propose) -> Code {
    let client = cluster.open_node_client(adversary);
    wait_for("the leader's answer", async || {
        let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
        let answer = client.call(&leader, request.clone(), CALL_TIMEOUT).await;
        Some(answer.map_or_else(|status| status.code(), |_| Code::Ok))
            .filter(|code| *code != Code::Unavailable)
    })
    .await
}

/// Lists the commands that end a round of 600 s at once.
fn list_closing_commands() -> Vec<RoundCommand> {
    let tick = RoundCommand::Tick(Tick {
        elapsed_ms: 1_000,
        round_trip_ms: 0,
        extension_cause: None,
    });
    [vec![tick; 700], vec![RoundCommand::Deadline]].concat()
}

async fn start_long_rounds() -> Cluster {
    let mut setup = create_sites(4, false);
    setup.settings.duration = Duration::from_secs(600);
    Cluster::start(setup).await
}

#[tokio::test]
async fn follower_can_neither_close_a_round_nor_refuse_a_bank() {
    let cluster = start_long_rounds().await;
    let (round, adversary) = (
        cluster.open_round().await,
        cluster.list_leader_first().await[1],
    );
    let honest = round.prove_honest();
    round.expect_receipts(&honest[..3]).await;
    round.send_header(&honest[3]).await;
    let id = honest[3].submission.header.statement.compute_id();
    let (participant_count, masked_sum) = (3, BlobRef::compute(b"sum"));
    for commands in [
        list_closing_commands(),
        vec![RoundCommand::ExpireBodies(
            proofgate_core::state::ExpiredBodies {
                bodies: vec![(id, Vec::new())],
                waited_ms: 1,
            },
        )],
        vec![RoundCommand::Fold(Fold {
            participant_count,
            masked_sum,
        })],
        vec![RoundCommand::Seal {
            participant_count,
            masked_sum,
        }],
        vec![RoundCommand::Decide(Decisions {
            unverifiable: vec![id],
            ..Decisions::default()
        })],
    ] {
        let code = propose_commands(&cluster, adversary, &commands).await;
        assert_eq!(code, Code::InvalidArgument, "{:?}", commands[0]);
    }
    wait_for_accusation(&cluster, "invalid_command", &[adversary]).await;
    round.expect_receipts(&honest).await;
}

#[tokio::test]
async fn leader_whose_round_time_runs_fast_is_named() {
    let cluster = start_long_rounds().await;
    let (round, coordinators) = (
        cluster.open_round().await,
        cluster.list_leader_first().await,
    );
    round.submit_all().await;
    // Each coordinator compares with a state that it has read before.
    tokio::time::sleep(timeouts::CLOCK_CHECK_INTERVAL * 2).await;
    let alarms = cluster.operator.get_status().await.unwrap().alarms;
    assert!(alarms.iter().all(|alarm| alarm.kind != "fast_clock"));
    cluster.arm_failpoint(ANY_NODE, "check_proposal", "fail");
    let code = propose_commands(&cluster, coordinators[1], &list_closing_commands()).await;
    assert_eq!(code, Code::Ok);
    wait_for_accusation(&cluster, "fast_clock", &[cluster.wait_for_leader().await]).await;
}

#[tokio::test]
async fn padded_decisions_do_not_enter_the_state() {
    let cluster = Cluster::start(create_sites(4, false)).await;
    let (round, adversary) = (
        cluster.open_round().await,
        cluster.list_leader_first().await[1],
    );
    let target = round.prove_update(8, 0);
    round.send_header(&target).await;
    let submission = target.submission.header.statement.compute_id();
    let announcement = cluster.get_session(1).get_announcement(1).await.unwrap();
    let create_evidence = |detail_length, statement_count| {
        let detail = "x".repeat(detail_length);
        let verdicts = Verdicts {
            announcement: announcement.statement.compute_digest(),
            verdicts: vec![Verdict {
                submission,
                source: adversary,
                finding: Finding::Refused(Refusal::InvalidProof { detail }),
            }],
        };
        let statement = sign_as(&cluster, adversary, adversary, verdicts);
        Evidence::from_verdicts(vec![statement; statement_count]).into()
    };
    for (detail_length, statement_count) in [(16 << 20, 1), (40_000, 1), (20_000, 20)] {
        let batch = SubmissionBatch {
            evidence: create_evidence(detail_length, statement_count),
            ..SubmissionBatch::from_reports(1, Vec::new())
        };
        let code = send_proposal(&cluster, adversary, Propose(vec![Command::Batch(batch)])).await;
        assert_eq!(code, Code::OutOfRange);
    }
    wait_for_accusation(&cluster, "invalid_command", &[adversary]).await;

    // Every replica skips such a command if the leader logs it.
    cluster.arm_failpoint(ANY_NODE, "check_proposal", "fail");
    let commands = [RoundCommand::Decide(Decisions {
        submissions: Vec::new(),
        unverifiable: vec![submission],
        evidence: create_evidence(40_000, 1),
    })];
    assert_eq!(
        propose_commands(&cluster, adversary, &commands).await,
        Code::Ok
    );
    round.expect_receipts(&[target]).await;
    round.submit_all().await;
    round.finish().await;
}

/// Each certificate is kept for good, and an eviction reads all of them.
#[tokio::test]
async fn leader_ends_only_a_few_rounds_in_quick_succession() {
    let cluster = start_long_rounds().await;
    let adversary = cluster.list_leader_first().await[1];
    let resume = Operation::Resume { round_limit: None };
    cluster.operate(resume).await;
    cluster.arm_failpoint(ANY_NODE, "check_proposal", "fail");
    let abort_rounds = async {
        // Each round needs 3 of the 4 signers.
        for number in 1..=u64::from(closing::MAX_ROUND_BURST) * 4 / 3 + 1 {
            cluster.get_session(1).await_round(number).await.unwrap();
            let commands = list_closing_commands().into_iter();
            let commands = commands.map(|command| Command::Round(number, command));
            send_proposal(&cluster, adversary, Propose(commands.collect())).await;
        }
    };
    let wait_for_delay = async {
        cluster.wait_for_alarm("fast_rounds", None).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    };
    tokio::select! {
        () = abort_rounds => panic!("every round was announced and aborted"),
        () = wait_for_delay => {}
    }
}

/// Every batch changes the state, so none is void.
#[tokio::test]
async fn ingest_node_that_loses_and_stores_a_body_in_turn_spends_its_budget() {
    let cluster = Cluster::start(create_sites(4, true)).await;
    let (round, sender) = (cluster.open_round().await, Principal::new(Role::Ingest, 1));
    let honest = round.submit_all().await;
    let id = honest[0].submission.header.statement.compute_id();
    let announcement = cluster.get_session(1).get_announcement(1).await.unwrap();
    let requests = [BodyReport::Stored, BodyReport::Lost].map(|report| {
        let reports = BodyReports {
            announcement: announcement.statement.compute_digest(),
            incarnation: 0,
            reports: vec![(id, report); 900],
        };
        let reports = vec![sign_as(&cluster, sender, sender, reports); 8];
        ProposeBatches {
            task: round.id.task,
            commands: vec![Command::Batch(SubmissionBatch::from_reports(1, reports))],
        }
    });
    let budget = BASE_BUDGET_BYTES + BUDGET_BYTES_PER_BANK * 10;
    let batch_count = budget / encoding::count_bytes(&requests[0].commands);
    let client = cluster.open_node_client(sender);
    let mut is_refused = false;
    // Each new leader has a budget of its own.
    for request in requests.iter().cycle().take(4 * (batch_count + 2)) {
        let leader = cluster.get_endpoint(cluster.wait_for_leader().await);
        let answer = client.call(&leader, request.clone(), CALL_TIMEOUT).await;
        is_refused = answer.is_err_and(|status| status.code() == Code::ResourceExhausted);
        if is_refused {
            break;
        }
    }
    assert!(is_refused, "the leader has logged every batch");
    wait_for_accusation(&cluster, "batch_budget", &[sender]).await;
    round.finish().await;
    cluster.run_round().await;
}
