//! Queries, through approvals, faults, an audit and a restore.

use proofgate_client::{
    Bank, BankConfig, ClientConfig, Error, Ledger, Operator, QueryRound, QueryTaskOptions,
};
use proofgate_core::{BankId, Refusal};
use proofgate_proof::dishonest::prove_unchecked;
use proofgate_query::{Answer, Column, Query, QueryKind, QueryPolicy, Subject, Vector};

use crate::{
    approvals::{approve, propose, start_shared_cluster},
    export::{VERIFY, restore_export},
    support::{assert_contains, cluster::TestCluster},
};

const COLUMNS: &str = "[columns.amount]\nrange = [0, 1e10]\nquantiles = [0.5]\n";

async fn open_bank(
    cluster: &TestCluster,
    first_cluster: &TestCluster,
    id: u32,
    policy: &QueryPolicy,
) -> Bank {
    open_task_bank("queries", cluster, first_cluster, id, policy).await
}

/// Opens bank `id` in the `task` of `cluster`, with the state directory that it has in `first_cluster`.
pub async fn open_task_bank(
    task: &str,
    cluster: &TestCluster,
    first_cluster: &TestCluster,
    id: u32,
    policy: &QueryPolicy,
) -> Bank {
    let load = |cluster: &TestCluster| {
        BankConfig::load(&cluster.get_directory().get_bank_config_path(BankId(id))).unwrap()
    };
    let config = BankConfig {
        state_directory: load(first_cluster).state_directory,
        queries: policy.clone(),
        ..load(cluster)
    };
    (Bank::open(&config).unwrap().await_query_task(task).await).unwrap()
}

async fn answer_query(bank: &Bank, asked: &QueryRound, amounts: &[f64]) -> Result<(), Error> {
    let columns = [("amount".into(), Column::Numbers(amounts.to_vec()))];
    (bank
        .answer_query(asked, Answer::Stats(columns.into()))
        .await)
        .map(drop)
}

async fn expect_refusal(bank: &Bank, expected: &str) {
    let asked = bank.await_query(1).await.unwrap();
    match answer_query(bank, &asked, &[1.0]).await {
        Err(Error::Query(error)) => assert_contains(&error.0, expected),
        result => panic!("{result:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn query_is_answered_once_through_faults_and_a_restore() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    first.write_file("exact.toml", format!("exact = true\n{COLUMNS}"));
    first.write_file("bad.toml", COLUMNS.replace("0.5", "50"));
    let ask = "proofgate operator query stats exact.toml";
    for (command, expected) in [
        (
            &ask.replace("exact", "bad"),
            "bad.toml is invalid: column \"amount\": quantiles has 50",
        ),
        (&format!("{ask} --dimension 100"), "its task has 100"),
        (&format!("{ask} --query-task default"), "asks no query"),
        (&ask.into(), "2 sites"),
    ] {
        first.expect_error(command, expected);
    }
    cluster.hold_clock();
    let id = propose(
        &first,
        "query stats exact.toml --banks 1-4 --duration 3s --dimension 8192",
    );
    assert_contains(&approve(&second, &id), "done: task queries: resume");

    let mut policy = QueryPolicy::default();
    expect_refusal(
        &open_bank(&cluster, &cluster, 1, &policy).await,
        "allow = [\"stats\"]",
    )
    .await;
    policy.allow = vec![QueryKind::Stats];
    expect_refusal(
        &open_bank(&cluster, &cluster, 1, &policy).await,
        "allow_exact",
    )
    .await;
    policy.allow_exact = true;
    let bank = open_bank(&cluster, &cluster, 1, &policy).await;
    let asked = bank.await_query(1).await.unwrap();
    answer_query(&bank, &asked, &[0.01, 4e9]).await.unwrap();
    cluster.kill_node(cluster.wait_for_leader().await.unwrap());
    answer_query(&bank, &asked, &[7.0]).await.unwrap();

    let cheater = open_bank(&cluster, &cluster, 2, &policy).await;
    cheater.replace_prover(|context, bank, values| {
        let mut values = Vec::from_iter(values.iter().map(|&value| i32::from(value)));
        values[0] = 40_000;
        Ok(prove_unchecked(context, bank, &values))
    });
    let refused = answer_query(&cheater, &cheater.await_query(1).await.unwrap(), &[9.0]).await;
    assert!(
        matches!(refused, Err(Error::Refused(Refusal::InvalidProof { .. }))),
        "{refused:?}"
    );

    let shell = cluster.get_bank_shell(3);
    shell.run_script("printf '[queries]\nallow = [\"stats\"]\nallow_exact = true\n' >> bank.toml");
    shell.write_file("data.csv", "id,value\n1,2\n");
    shell.expect_error(
        "proofgate answer data.csv",
        "data.csv: it has no column \"amount\"",
    );
    shell.write_file("data.csv", "id,amount\n1,\n2,2.99\n");
    assert_contains(
        &shell.run_script("proofgate answer data.csv"),
        "accepted in round 1",
    );
    assert_contains(&shell.run_script("proofgate status"), "1 had no noise");
    cluster.release_clock();

    let result = first.read_json(&format!("{ask} --json"));
    let amount = &result["columns"]["amount"];
    let values = ["count", "missing", "mean"].map(|name| amount[name]["value"].as_f64().unwrap());
    assert_eq!(values, [3.0, 1.0, 4_000_000_003.0 / 3.0]);
    let end = bank.await_round_end(asked.get_round()).await.unwrap();
    assert_eq!(end.model, asked.get_round().model);
    first.expect_error(
        &ask.replace("query", "propose query"),
        "round 1 has asked this query",
    );
    first.run_script("proofgate operator export --output export; proofgate audit fetch --task queries --output bundle");
    assert_contains(
        &first.run_script(VERIFY),
        "task queries: verified: the audits of 1 of the 1",
    );
    cluster.kill_nodes();
    let audit =
        first.read_json("proofgate audit verify bundle --consortium ../consortium.toml --json");
    assert_eq!(audit["query_result"], result);

    // The ledger outlives the cluster, and an abort refunds nothing.
    let restored = restore_export(&cluster, proofgate_core::Digest(end.model.get_hash())).await;
    let shell = &restored.operator_shell;
    restored.hold_clock();
    policy.epsilon = 1.2;
    let bank = open_bank(&restored, &cluster, 1, &policy).await;
    let mut task = (restored
        .open_operator()
        .unwrap()
        .open_query_task("queries", Default::default())
        .await)
        .unwrap();
    let noisy = Query::parse_stats(COLUMNS).unwrap();
    let renamed = Query {
        name: "again".into(),
        ..noisy.clone()
    };
    for (query, refusal) in [
        (
            asked.get_query(),
            Some("has answered the same query in round 1"),
        ),
        (&noisy, None),
        (&noisy, Some("has answered the same query in round 2")),
        (&renamed, Some("from 1.000 to 1.4")),
    ] {
        let round = task.ask_query(query).await.unwrap();
        let asked = bank.await_query(round).await.unwrap();
        match refusal {
            Some(expected) => expect_refusal(&bank, expected).await,
            None => answer_query(&bank, &asked, &[1.0]).await.unwrap(),
        }
        restored.run_operator(&format!("abort {round} --task queries --reason test"));
        let error = task.await_result(query, round).await.unwrap_err();
        assert_contains(&error.to_string(), "has no result");
    }
    assert_eq!(
        Ledger::new(bank.get_session())
            .list_entries()
            .unwrap()
            .len(),
        2
    );

    // Each of these would reveal more of one bank than its noise covers.
    shell.write_file("sizes.csv", "1,1\n2,1\n3,1\n4,9\n");
    shell.write_file("norm.toml", "training.l2_bound = 1");
    shell.write_file(
        "report.toml",
        "training.l2_bound = 4000\ntraining.report = true",
    );
    for (change, expected) in [
        ("configure norm.toml", "[training] settings"),
        ("configure report.toml", "[training] settings"),
        ("set-sizes sizes.csv", "has sizes"),
    ] {
        restored.run_operator(&format!("{change} --task queries"));
        let round = task.ask_query(&renamed).await.unwrap();
        let announcement = bank.await_round(round).await.unwrap().announcement;
        let error = (bank
            .get_session()
            .fetch_query(&announcement.statement)
            .await)
            .unwrap_err();
        assert_contains(&error.to_string(), expected);
        restored.run_operator(&format!("abort {round} --task queries --reason test"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vector_is_asked_after_its_approval() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    cluster.hold_clock();
    let config = ClientConfig::load(&first.directory.join("operator.toml")).unwrap();
    let options = QueryTaskOptions {
        dimension: Some(16),
        ..QueryTaskOptions::default()
    };
    let operator = Operator::open(&config).unwrap();
    let mut task = operator.open_query_task("queries", options).await.unwrap();
    let vector = Vector {
        length: 1,
        max_value: 9,
        sensitivity: 1.0,
        parameters: ().into(),
    };
    let query = Query::new(Subject::Vector(vector), None, false).unwrap();
    let error = task.ask_or_propose(&query).await.unwrap_err().to_string();
    assert_eq!(
        task.ask_or_propose(&query).await.unwrap_err().to_string(),
        error
    );
    approve(
        &second,
        error.trim_end_matches('`').rsplit(' ').next().unwrap(),
    );
    assert_eq!(task.ask_or_propose(&query).await.unwrap(), 1);
}
