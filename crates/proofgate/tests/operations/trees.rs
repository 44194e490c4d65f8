//! A training of trees, through approvals, a dropout, a change of the banks, an export and a restore.

use std::{collections::BTreeMap, fs, time::Duration};

use proofgate_client::{Bank, Error, Ledger, Operator, OperatorConfig, QueryTaskOptions};
use proofgate_core::{AbortReason, RoundResult};
use proofgate_proof::{ProveError, prove};
use proofgate_query::{Query, QueryKind, QueryPolicy, TreeTraining};

use crate::{
    approvals::{approve, create_operator, format_addition, propose, start_shared_cluster},
    export::restore_export,
    queries::open_task_bank,
    support::{
        TIMEOUT, assert_contains,
        cluster::{TestCluster, create_settings},
        parse_principal, wait_until,
    },
};

const SPECIFICATION: &str = r#"
label = "label"
tree_count = 2
max_depth = 2
features = [{ name = "amount", range = [0, 100], bin_count = 10 }]
"#;

fn list_rows(bank: &Bank) -> impl DoubleEndedIterator<Item = [f64; 2]> {
    let id = bank.get_id().0;
    (0..100).map(move |amount| {
        [amount, u32::from(amount % (10 * id) > 6 && amount > 30)].map(f64::from)
    })
}

async fn train_trees(bank: &Bank, row_count: usize) -> Result<TreeTraining, Error> {
    let list_column =
        |index: usize| Vec::from_iter(list_rows(bank).take(row_count).map(|it| it[index]));
    let columns = BTreeMap::from([
        ("amount".into(), list_column(0)),
        ("label".into(), list_column(1)),
    ]);
    Box::pin(bank.train_trees(&bank.await_query(1).await?, columns)).await
}

async fn expect_refusal(bank: &Bank, row_count: usize, expected: &str) {
    match train_trees(bank, row_count).await {
        Err(Error::Query(error)) => assert_contains(&error.0, expected),
        result => panic!("{result:?}"),
    }
}

/// Answers the rounds before `ROUND`, and then fails.
async fn drop_out<const ROUND: u64>(bank: &Bank) {
    bank.replace_prover(|context, bank, values| match context.round < ROUND {
        true => prove(context, bank, values),
        false => Err(ProveError::Dimension {
            expected: 0,
            actual: 0,
        }),
    });
    let result = train_trees(bank, 100).await;
    assert!(matches!(result, Err(Error::Unprovable(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_sum_of_a_training_lacks_a_bank() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    first.write_file("spec.toml", format!("exact = true\n{SPECIFICATION}"));
    cluster.hold_clock();
    let id = propose(&first, "query trees spec.toml --banks 1-3 --duration 2s");
    approve(&second, &id);
    let mut policy = QueryPolicy {
        allow: vec![QueryKind::Vector],
        allow_exact: true,
        ..QueryPolicy::default()
    };
    let open_bank =
        async |id, policy: &_| open_task_bank("trees", &cluster, &cluster, id, policy).await;
    expect_refusal(&open_bank(1, &policy).await, 100, "allow = [\"trees\"]").await;
    policy.allow = vec![QueryKind::Trees];
    let spawn_training = |bank: Bank| tokio::spawn(async move { train_trees(&bank, 100).await });
    let trainings = [open_bank(1, &policy).await, open_bank(2, &policy).await].map(spawn_training);

    // Round 3 asks for a child of the first root.
    drop_out::<3>(&open_bank(3, &policy).await).await;
    let bank = open_bank(3, &policy).await;
    cluster.release_clock();
    let ended = bank.get_session().await_certificate(3, None, None).await;
    cluster.hold_clock();
    assert!(matches!(
        ended.unwrap().certificate.statement.result,
        RoundResult::Aborted(AbortReason::TooFewParticipants { required: 3, .. })
    ));
    expect_refusal(&bank, 99, "the same records").await;
    cluster.kill_node(cluster.wait_for_leader().await.unwrap());

    let shell = cluster.get_bank_shell(3);
    shell.run_script("printf '[queries]\nallow = [\"trees\"]\nallow_exact = true\n' >> bank.toml");
    let answer = "proofgate answer data.csv --trees trees.json";
    shell.write_file("data.csv", "label\n1\n");
    shell.expect_error(
        &answer.replace("trees.json", "data.csv/x"),
        "cannot write data.csv/x",
    );
    shell.expect_error(answer, "it has no column \"amount\"");
    let rows = list_rows(&bank)
        .rev()
        .map(|[amount, label]| format!("{amount}, {label}\n"));
    shell.write_file(
        "data.csv",
        format!("amount,label\n{}", String::from_iter(rows)),
    );
    // The abort has used up one of the five approved rounds, so the operator's command orders another.
    std::thread::scope(|scope| {
        scope.spawn(|| shell.run_script(answer));
        assert_contains(
            &first.run_script("proofgate operator query trees spec.toml"),
            "wrote 2 of 2 trees",
        );
    });
    let model = first.read_text("trees.json");
    assert_eq!(shell.read_text("trees.json"), model);
    for training in trainings {
        assert_eq!(
            training.await.unwrap().unwrap().to_xgboost_json(),
            model.as_bytes()
        );
    }

    // An undisturbed training gives the same trees.
    approve(
        &second,
        &propose(&first, "query trees spec.toml --name again"),
    );
    let banks = [
        open_bank(1, &policy).await,
        open_bank(2, &policy).await,
        bank.clone(),
    ];
    for training in banks.map(spawn_training) {
        assert_eq!(
            training.await.unwrap().unwrap().to_xgboost_json(),
            model.as_bytes()
        );
    }
    let model_hash = bank
        .get_session()
        .get_model_state(None)
        .await
        .unwrap()
        .0
        .model
        .hash;
    first.run_script("proofgate operator export --output export");
    cluster.kill_nodes();
    first.run_script("proofgate audit rebuild-trees export --round 2 --output rebuilt.json --consortium ../consortium.toml");
    assert_eq!(first.read_text("rebuilt.json"), model);

    let restored = restore_export(&cluster, model_hash).await;
    restored.hold_clock();
    let open_bank =
        async |id, policy: &_| open_task_bank("trees", &restored, &cluster, id, policy).await;
    let ask = async |name: &str| {
        let query = Query::parse_trees(&format!("name = {name:?}\n{SPECIFICATION}")).unwrap();
        let options = QueryTaskOptions {
            trees: Some(query.clone()),
            ..QueryTaskOptions::default()
        };
        let task = restored
            .open_operator()
            .unwrap()
            .open_query_task("trees", options)
            .await;
        let round = task.unwrap().ask_query(&query).await.unwrap();
        (query, round)
    };
    let order = |command: &str| restored.run_operator(&format!("{command} --task trees"));
    let (query, _) = ask("noisy").await;
    let banks = [
        open_bank(1, &policy).await,
        open_bank(2, &policy).await,
        open_bank(3, &policy).await,
    ];
    futures::future::join_all(banks.iter().map(drop_out::<2>)).await;
    // The repetition of an aborted round has the same noise, so it is free.
    order("abort 2 --reason test");
    let bank = open_bank(1, &policy).await;
    bank.await_round(3).await.unwrap();
    drop_out::<3>(&bank).await;
    let entries = Ledger::new(bank.get_session()).list_entries().unwrap();
    assert_eq!(entries[2].rho, query.rho.map(|rho| rho * 0.4));

    // Each of these would give a sum over other banks than the earlier ones.
    let shell = &restored.operator_shell;
    shell.write_file("fewer.toml", "min_participants = 2");
    shell.write_file("all.toml", "min_participants = 3");
    let bank = open_bank(1, &policy).await;
    order("configure fewer.toml");
    order("abort 3 --reason test");
    bank.await_round(4).await.unwrap();
    expect_refusal(&bank, 100, "need all 3 banks").await;
    order("configure all.toml");
    restored.run_operator("revoke bank-3");
    order("enroll --banks 4");
    order("abort 4 --reason test");
    bank.await_round(5).await.unwrap();
    expect_refusal(&bank, 100, "the same banks").await;
    order("abort 5 --reason test");
    bank.get_session()
        .await_certificate(5, None, None)
        .await
        .unwrap();
    ask("other banks").await;
    expect_refusal(&bank, 100, "allow_changed_banks").await;
    for changed_ids in [&[3][..], &[2, 3, 4]] {
        policy.allow_changed_banks = changed_ids.iter().copied().collect();
        expect_refusal(&open_bank(1, &policy).await, 100, "must list exactly").await;
    }
    policy.allow_changed_banks = [3, 4].into();
    drop_out::<6>(&open_bank(1, &policy).await).await;

    // The command of the unfinished training must not resume the rounds of its successor.
    order("pause");
    order("abort 6 --reason test");
    shell.write_file("spec.toml", SPECIFICATION);
    let command = "proofgate operator query trees spec.toml --name noisy";
    shell.expect_error(command, "another query has ended the training of round 1");
    let consortium = "--consortium ../consortium.toml";
    shell.run_script("proofgate operator export --output export");
    let rebuild =
        format!("proofgate audit rebuild-trees export --output partial.json {consortium}");
    assert_contains(&shell.run_script(&rebuild), "wrote 0 of 2 trees");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn auditor_waits_for_a_training_that_it_cannot_resume() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    let auditor = create_operator(&cluster, 9);
    approve(
        &second,
        &propose(&first, &format_addition(&auditor, "--role auditor")),
    );
    first.write_file("spec.toml", SPECIFICATION);
    cluster.hold_clock();
    approve(&second, &propose(&first, "query trees spec.toml"));
    let config = OperatorConfig::load(&auditor.directory.join("operator.toml")).unwrap();
    let operator = Operator::open(&config).unwrap();
    let session = operator.get_session().select_task("trees").await.unwrap();
    session.await_round(1).await.unwrap();
    first.run_script("proofgate operator pause --task trees; proofgate operator abort 1 --task trees --reason test");
    let task = operator.open_query_task("trees", Default::default()).await;
    let (task, query) = (task.unwrap(), Query::parse_trees(SPECIFICATION).unwrap());
    let training = Box::pin(task.await_trees(&query, 1, |_| ()));
    let result = tokio::time::timeout(Duration::from_secs(3), training).await;
    assert!(result.is_err(), "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_without_its_state_does_not_repeat_a_level_whose_sum_may_be_known() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    cluster.hold_clock();
    let query = Query::parse_trees(SPECIFICATION).unwrap();
    let roster = cluster.operator.get_administration().await.unwrap().roster;
    let options = QueryTaskOptions {
        trees: Some(query.clone()),
        banks: Some(roster.list_keys().take(2).collect()),
        ..QueryTaskOptions::default()
    };
    let task = cluster.operator.open_query_task("trees", options).await;
    task.unwrap().ask_query(&query).await.unwrap();
    let policy = QueryPolicy {
        allow: vec![QueryKind::Trees],
        ..QueryPolicy::default()
    };
    let open_bank = async |id| open_task_bank("trees", &cluster, &cluster, id, &policy).await;
    let failpoint = cluster.get_directory().get_path().join("result_stored");
    fs::write(&failpoint, "fail").unwrap();
    let banks = [open_bank(1).await, open_bank(2).await];
    tokio::select! {
        _ = futures::future::join_all(banks.iter().map(|bank| train_trees(bank, 100))) => panic!("round 1 has ended"),
        () = wait_until("round 1 is unmasked", async || failpoint.with_extension("fired").exists()) => {}
    }
    drop(banks);
    cluster.run_operator("abort 1 --reason test --task trees");
    fs::remove_file(failpoint).unwrap();

    let shell = cluster.get_bank_shell(1);
    shell.run_script("rm -r state");
    let bank = open_bank(1).await;
    bank.await_round(2).await.unwrap();
    let refusal = expect_refusal(&bank, 99, "the aborted round 1 may have summed");
    tokio::time::timeout(TIMEOUT, refusal).await.unwrap();

    // After a new key, no bank repeats its noise.
    shell.run_script("rm -r identity");
    cluster.issue_certificate(&shell, parse_principal("bank-1"), "1d");
    let directory = shell.directory.display();
    cluster.run_operator(&format!("rotate-key '{directory}/bank-1.crt'"));
    cluster.run_operator("abort 2 --reason test --task trees");
    let banks = [open_bank(1).await, open_bank(2).await];
    banks[0].await_round(3).await.unwrap();
    futures::future::join_all(banks.iter().map(drop_out::<4>)).await;
}
