//! Orders and printed commands that must mean what the admins saw.

use proofgate_core::{
    CoordinatorId, RoundSettings,
    state::{Operation, OperationError},
};

use crate::{
    approvals::{approve, open_operator, propose, start_shared_cluster},
    membership::start_newcomer,
    support::{
        assert_contains,
        cluster::{TestCluster, create_long_settings, submit_update},
        parse_principal, wait_until,
    },
    tasks::{CREATE_WIRE, write_task_files},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn addition_that_was_proposed_before_an_eviction_does_not_grow_the_committee() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    let new = start_newcomer(&cluster);
    let eviction = propose(&first, "evict coordinator-4");
    let addition = propose(&first, "add-coordinator new.toml");
    let operator = open_operator(&second);
    let proposals = operator.list_proposals().await.unwrap();
    let mut open = proposals.by_id.into_values();
    let mut stale =
        (open.find(|it| matches!(it.operations[0], Operation::AddCoordinator(_)))).unwrap();
    operator.sign_proposal(&mut stale).unwrap();
    cluster.kill_node(parse_principal("coordinator-4"));
    approve(&second, &eviction);

    second.expect_error(
        &format!("proofgate operator approve --yes {addition}"),
        "superseded",
    );
    // The coordinators refuse it too, for a program that has not checked it.
    let result = operator.apply_proposal(&stale, |_| unreachable!()).await;
    assert_contains(&result.unwrap_err().to_string(), "propose it again");
    approve(&second, &propose(&first, "add-coordinator new.toml"));
    let status = cluster.wait_for_status("the newcomer votes", |status| {
        status.voters.contains(&CoordinatorId(new.id))
    });
    status.await;
    let status = cluster.operator.get_status().await.unwrap();
    assert!(
        status
            .alarms
            .iter()
            .all(|alarm| alarm.kind != "seat_vacant")
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn approval_shows_the_changes_and_the_commands_of_its_own_task() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    let settings = RoundSettings {
        retained_rounds: 100,
        ..create_long_settings()
    };
    write_task_files(&first, &settings);
    let model = format!("--model '{}/wire.safetensors'", first.directory.display());
    approve(
        &second,
        &format!("{} {model}", propose(&first, CREATE_WIRE)),
    );

    let id = propose(&first, "configure --task wire --unset retained_rounds");
    let output = approve(&second, &id);
    let changes = Vec::from_iter(output.lines().filter(|line| line.contains("  changes ")));
    assert_eq!(changes, ["  changes retained_rounds: 100 -> 12"]);

    cluster.run_operator("resume --task wire");
    let bank = cluster.open_banks()[0].select_task("wire").await.unwrap();
    submit_update(&bank).await.unwrap();
    let id = propose(
        &first,
        "load-model wire.safetensors --task wire --after-current-round",
    );
    let output = approve(&second, &format!("{id} {model}"));
    assert_contains(
        &output,
        "`proofgate operator abort 1 --task wire --reason TEXT`",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_shows_a_finished_task_without_a_problem() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    write_task_files(&cluster.operator_shell, &create_long_settings());
    cluster.run_operator(CREATE_WIRE);
    cluster.run_operator("resume --task wire");
    let bank = cluster.open_banks()[0].select_task("wire").await.unwrap();
    let round = submit_update(&bank).await.unwrap();
    cluster.run_operator("task finish wire");
    cluster.run_operator("abort 1 --task wire --reason finished");
    bank.await_round_end(&round).await.unwrap();
    let shell = &cluster.operator_shell;
    wait_until("the task is finished and healthy", async || {
        let status = shell.run_script("proofgate status --task wire");
        status.contains("rounds  finished") && !status.contains("Round 1 was aborted")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollback_to_a_model_that_its_round_has_not_certified_is_refused() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    let trained = cluster.run_round(&cluster.open_banks()).await;
    let trained_state = trained.certificate.statement.state;
    let (proposer, approver) = (open_operator(&first), open_operator(&second));
    let change = proposer.create_model_change(trained_state, Some(0), &trained.model);
    let operations = vec![Operation::ReplaceModel(change.await.unwrap())];
    let proposals = proposer.list_proposals().await.unwrap();
    let mut proposal = proposer.create_proposal(&proposals, operations).unwrap();
    proposer.publish_proposal(&proposal).await.unwrap();
    let expected = OperationError::UncertifiedRollback(0).to_string();
    let script = format!(
        "proofgate operator approve --yes {:.32}",
        proposal.compute_id()
    );
    second.expect_error(&script, &expected);
    let pending = second.read_json("proofgate operator pending --json");
    assert_eq!(pending[0]["is_approved"], false);

    // An offline approver cannot check it, so the coordinators do.
    approver.sign_proposal(&mut proposal).unwrap();
    let result = proposer.apply_proposal(&proposal, |_| unreachable!()).await;
    assert_contains(&result.unwrap_err().to_string(), &expected);
}
