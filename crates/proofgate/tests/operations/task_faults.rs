//! Several tasks through the failures of nodes, and through the loss of their cluster.

use std::{collections::BTreeSet, fs};

use proofgate_client::{Bank, EndedRound, Round};
use proofgate_core::{CoordinatorId, Principal, Role, RoundSettings, TaskId};
use proofgate_sim::workload::Topology;
use proofgate_transport::Code;

use crate::{
    approvals::{create_operator, format_addition},
    archive::{Follower, UPDATE},
    export::{VERIFY, restore_export},
    membership::{replace_coordinator, start_newcomer},
    support::{
        DIMENSION, STEP, TIMEOUT, assert_contains,
        cluster::{TestCluster, create_long_settings, create_settings, submit_update},
        command::Shell,
        fetch_json, fetch_path, parse_principal,
        raw_connection::RawConnection,
        wait_until, wait_until_ready,
    },
    tasks::{CREATE_WIRE, select_task, write_task_files},
    unknown_keys::{UNKNOWN_BANK_RPCS, UNKNOWN_OPERATOR_RPCS},
};

/// What concerns the whole cluster. An upload needs a logged header, which only a member of its task has.
const SHARED_RPCS: &[&str] = &["GetRenewals", "ListIdentities", "Upload"];

/// Creates the task `name` with banks 1, 2 and 4, whose rounds end only once all three are accepted.
pub async fn create_task(cluster: &TestCluster, name: &str) -> Vec<Bank> {
    let settings = RoundSettings {
        early_close: true,
        retain_proofs: true,
        ..create_long_settings()
    };
    write_task_files(&cluster.operator_shell, &settings);
    cluster.run_operator(&CREATE_WIRE.replacen("wire", name, 1));
    open_members(cluster, name).await
}

pub async fn open_members(cluster: &TestCluster, name: &str) -> Vec<Bank> {
    let mut banks = cluster.open_banks();
    banks.retain(|bank| [1, 2, 4].contains(&bank.get_id().0));
    select_task(&banks, name).await
}

/// Submits for the `remaining` banks of a task that [`create_task`] has created, and awaits the end of the round.
pub async fn complete_round(remaining: &[Bank]) -> EndedRound {
    let mut rounds = Vec::new();
    for bank in remaining {
        rounds.push(submit_update(bank).await.unwrap());
    }
    let end = tokio::time::timeout(TIMEOUT, remaining[0].await_round_end(&rounds[0]));
    let end = end.await.unwrap().unwrap();
    let publication = end.certificate.statement.get_publication().unwrap();
    assert_eq!(publication.participant_count, 3);
    end
}

fn get_task_id(bank: &Bank) -> TaskId {
    bank.get_session().get_task().unwrap().id
}

/// Checks that every node denies `caller`, whose identity is in `shell`, each RPC of `task` that is closed to unknown keys.
async fn check_denials(cluster: &TestCluster, caller: Principal, shell: &Shell, task: TaskId) {
    let rpcs = [
        proofgate_proto::bank::ACCESS,
        proofgate_proto::operator::ACCESS,
    ]
    .concat();
    for node in ["coordinator-1", "ingest-1"].map(parse_principal) {
        let identity = shell.directory.join("identity");
        let mut connection = (RawConnection::open(cluster, node, Some(&identity)).await).unwrap();
        connection.1 = Some(task);
        for (path, _) in rpcs
            .iter()
            .filter(|(_, roles)| roles.contains(&caller.role))
        {
            let code = (connection.send_bytes(path, Vec::new()).await)
                .unwrap()
                .code();
            let open = [UNKNOWN_BANK_RPCS, UNKNOWN_OPERATOR_RPCS, SHARED_RPCS].concat();
            assert!(
                matches!(code, Code::PermissionDenied | Code::Unimplemented)
                    || open.contains(&path.rsplit('/').next().unwrap()),
                "{node} answers {path} of {caller} with {code:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn task_publishes_through_failures_while_another_stalls_and_aborts() {
    let topology = Topology {
        coordinators: 4,
        verifiers: 0,
        ingest_nodes: 1,
        ..Topology::default()
    };
    let cluster = TestCluster::from_topology(topology, create_settings());
    let first = parse_principal("coordinator-1");
    let directory = cluster.get_directory().get_node(first);
    directory
        .update_config(|it| it.bank_limits.requests_per_second = 1_000)
        .unwrap();
    let cluster = cluster.start_nodes().await;
    let (wire, card) = (
        create_task(&cluster, "wire").await,
        create_task(&cluster, "card").await,
    );
    cluster.run_operator("resume --task wire");
    cluster.run_operator("resume --task card");
    let stalled_round = card[0].await_next_round().await.unwrap();
    (card[0].submit(&stalled_round, vec![9_i16; DIMENSION]).await).unwrap();

    submit_update(&wire[0]).await.unwrap();
    let leader = cluster.wait_for_leader().await.unwrap();
    cluster.kill_node(leader);
    let end = complete_round(&wire[1..]).await;
    assert_eq!(end.model.to_flat(), [1.0 + 7.0 / 3.0 * STEP; DIMENSION]);

    submit_update(&wire[0]).await.unwrap();
    cluster.kill_nodes();
    cluster.start().await.unwrap();
    complete_round(&wire[1..]).await;
    let monitor_address = cluster.get_monitor_address(first);
    wait_until("the metrics have both tasks", async || {
        let metrics = fetch_path(monitor_address, "/metrics");
        [
            "published_round{task=\"wire\"} 2",
            "round_accepted{task=\"card\"} 1",
            "published_round 0",
        ]
        .iter()
        .all(|line| metrics.contains(&format!("\nproofgate_{line}")))
    })
    .await;
    let status = fetch_json(monitor_address, "/status.json?task=card");
    assert_eq!(
        (
            &status["cluster"]["bank_count"],
            &status["tasks"][2]["name"]
        ),
        (&3.into(), &"wire".into())
    );
    assert!(fetch_path(monitor_address, "/rounds.json?task=cash").starts_with("HTTP/1.1 404"));

    let outsider = cluster.get_bank_shell(3);
    check_denials(
        &cluster,
        parse_principal("bank-3"),
        &outsider,
        get_task_id(&wire[0]),
    )
    .await;
    for (id, role) in [(8, "auditor"), (9, "reader")] {
        let shell = create_operator(&cluster, id);
        cluster.run_operator(&format_addition(
            &shell,
            &format!("--role {role} --tasks default,card"),
        ));
        let caller = Principal::new(Role::Operator, id);
        check_denials(&cluster, caller, &shell, get_task_id(&wire[0])).await;
        assert!(
            !shell
                .run_script("proofgate operator task list")
                .contains("wire")
        );
    }

    wire[0].get_session().await_round(3).await.unwrap();
    cluster.run_operator("task finish card");
    cluster.run_operator("abort 1 --task card --reason stalled");
    cluster.run_operator("pause --task wire");
    complete_round(&wire).await;
    replace_coordinator(&cluster, parse_principal("coordinator-2")).await;
    cluster.run_operator("resume --task wire");

    // A new disk gets no vote without the data of a running task, and does without that of a finished one.
    cluster.wipe_node(first).unwrap();
    let identity = directory.get_identity_path();
    let [wire_paths, card_paths] = [&wire, &card].map(|banks| {
        let id = get_task_id(&banks[0]);
        ["signer-record", "absent"].map(|name| identity.join(format!("{name}.{id}")))
    });
    for [record, absent] in [&wire_paths, &card_paths] {
        fs::rename(record, absent).unwrap();
    }
    cluster.start_node(first).unwrap();
    wait_until("the alarm names the task", async || {
        let metrics = fetch_path(monitor_address, "/status.json");
        metrics.contains("cannot restore the data of task wire")
    })
    .await;
    fs::rename(&wire_paths[1], &wire_paths[0]).unwrap();
    wait_until_ready(monitor_address).await;
    fs::rename(&card_paths[1], &card_paths[0]).unwrap();

    // An eviction ends the round of every task.
    let round = submit_update(&wire[0]).await.unwrap();
    cluster.run_operator("evict coordinator-3");
    let end = wire[0].await_round_end(&round).await.unwrap();
    assert!(end.certificate.statement.get_publication().is_none());
    let round = wire[0].await_next_round().await.unwrap();
    (wire[0].submit(&round, vec![5_i16; DIMENSION]).await).unwrap();
    assert_eq!(
        complete_round(&wire[1..]).await.certificate.statement.round,
        5
    );
    cluster.run_round(&cluster.open_banks()[2..3]).await;
    cluster.run_operator("export --output export");
    assert_contains(
        &cluster.operator_shell.run_script(VERIFY),
        "task wire: verified: the audits of 4 of the 4",
    );
}

/// Replaces coordinator 2 of 4, and keeps it running. The task `wire` has one receipt in a round of the old committee.
async fn start_lagging_task() -> (TestCluster, Vec<Bank>, Round, Principal) {
    let topology = Topology {
        coordinators: 4,
        verifiers: 0,
        ingest_nodes: 0,
        ..Topology::default()
    };
    let cluster = TestCluster::from_topology(topology, create_settings());
    let cluster = cluster.start_nodes().await;
    let wire = create_task(&cluster, "wire").await;
    cluster.run_operator("resume --task wire");
    let round = submit_update(&wire[0]).await.unwrap();
    let new = start_newcomer(&cluster);
    cluster.run_operator("replace-coordinator coordinator-2 --with new.toml");
    wait_until("the default task has handed over", async || {
        let session = cluster.operator.get_session();
        cluster.operator.get_ordered_state().await.unwrap();
        session.get_committees().get_latest().version == 1
    })
    .await;
    (cluster, wire, round, new)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn task_that_has_yet_to_hand_over_survives_the_loss_of_another_member() {
    let (cluster, wire, _, new) = start_lagging_task().await;
    cluster.kill_node(parse_principal("coordinator-3"));
    let operator = cluster.operator.select_task("wire").await.unwrap();
    let mut first_remaining_ms = None;
    wait_until("round time runs for 3 s after the loss", async || {
        let status = operator.get_status().await.unwrap();
        let up = status.nodes.iter().filter(|node| node.is_up);
        let remaining_ms = status.rounds[0].remaining_ms;
        up.map(|node| node.node.id).eq([1, 2, 4, new.id])
            && *first_remaining_ms.get_or_insert(remaining_ms) >= remaining_ms + 3_000
    })
    .await;
    complete_round(&wire[1..]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn eviction_settles_a_task_with_the_leaver_while_a_member_is_down() {
    let (cluster, wire, round, _) = start_lagging_task().await;
    cluster.kill_node(parse_principal("coordinator-3"));
    cluster.run_operator("evict coordinator-999 --non-member");
    let end = wire[0].await_round_end(&round).await.unwrap();
    assert!(end.certificate.statement.get_publication().is_none());
    let round = wire[0].await_next_round().await.unwrap();
    (wire[0].submit(&round, vec![5_i16; DIMENSION]).await).unwrap();
    complete_round(&wire[1..]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn task_that_has_yet_to_hand_over_survives_the_eviction_of_another_member() {
    let (cluster, wire, round, new) = start_lagging_task().await;
    cluster.pause_node(parse_principal("coordinator-3"));
    cluster.run_operator("evict coordinator-3");
    let end = wire[0].await_round_end(&round).await.unwrap();
    assert!(end.certificate.statement.get_publication().is_none());
    let expected = [1, 4, new.id].map(CoordinatorId);
    cluster
        .wait_for_status("the newcomer votes instead of the leaver", |status| {
            BTreeSet::from_iter(&status.voters)
                .into_iter()
                .eq(&expected)
        })
        .await;
    let round = wire[0].await_next_round().await.unwrap();
    (wire[0].submit(&round, vec![5_i16; DIMENSION]).await).unwrap();
    complete_round(&wire[1..]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_archive_and_salvage_each_restore_every_task() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let follower = Follower::start(shell);
    let wire = create_task(&cluster, "wire").await;
    create_task(&cluster, "card").await;
    cluster.run_operator("task finish card");
    cluster.run_operator("resume --rounds 2 --task wire");
    complete_round(&wire).await;
    cluster.run_operator("export --output first_round");
    let end = complete_round(&wire).await;
    let hash = end.certificate.statement.state.model.hash;
    follower.wait_for_metric("round{task=\"wire\"}", 2).await;
    drop(follower);
    cluster.run_operator("promote 1 --tag production --task wire");
    cluster.run_operator("attach --task wire --set loss=focal");
    cluster.run_operator("export --output unrevoked");
    cluster.run_operator("revoke bank-5");

    let auditor = create_operator(&cluster, 2);
    cluster.run_operator(&format_addition(&auditor, "--role auditor --tasks default"));
    auditor.expect_exit(
        "proofgate operator export --output export",
        0,
        "lacks the further tasks",
    );
    assert_contains(
        &auditor.run_script("proofgate audit verify-export export"),
        "not included: the further tasks of 12 orders",
    );
    auditor.run_script("! grep -r wire export");
    shell.run_script(UPDATE);
    cluster.run_operator("export --output exported");
    cluster.run_operator("export --output alone --task wire");
    shell.expect_error(
        "proofgate operator export --output alone",
        "to another directory",
    );
    cluster.kill_nodes();

    let offline =
        |command: &str| format!("proofgate audit {command} --consortium ../consortium.toml");
    assert_contains(
        &shell.run_script(&offline("verify-archive archive")),
        "the models of 2 published rounds",
    );
    shell.run_script(
        "proofgate audit fetch --archive archive --task wire --round 1 --proofs --output bundle",
    );
    assert_contains(
        &shell.run_script(&offline("verify bundle")),
        "the bounds in 3 proofs",
    );
    shell.run_script(&offline("salvage --archive archive --output archived"));
    shell.run_script(&offline("salvage ../nodes --output salvaged"));
    for directory in ["exported", "alone", "archived", "salvaged"] {
        let report = shell.run_script(&offline(&format!("verify-export {directory}")));
        for expected in ["the audits of 2 of the 2", "the promoted model"] {
            assert_contains(&report, &format!("task wire: verified: {expected}"));
        }
        assert!(
            !report.contains("missing: the") && !report.contains("not included"),
            "{report}"
        );
        shell.run_script(&format!("! grep card {directory}/orders.bin"));
    }
    // An interrupted export leaves a task ahead of the rest, and never behind it.
    let replace_task = |target: &str, source: &str| {
        shell.run_script(&format!(
            "rm -rf mixed; cp -r {target} mixed; rm -r mixed/tasks/wire; cp -r {source}/tasks/wire mixed/tasks"
        ))
    };
    replace_task("first_round", "exported");
    shell.run_script(&offline("verify-export mixed"));
    let stale = "mixed/tasks/wire is older than the rest of the export";
    for source in ["first_round", "unrevoked"] {
        replace_task("exported", source);
        shell.expect_error(&offline("verify-export mixed"), stale);
    }
    shell.run_script("rm -r exported/tasks/card");
    shell.expect_error(&offline("verify-export exported"), "tasks/card");

    shell.run_script("mv salvaged export");
    let restored = restore_export(&cluster, hash).await;
    let partial = format!(
        "proofgate operator restore '{}/export' {}",
        auditor.directory.display(),
        cluster.format_old_consortium()
    );
    (restored.operator_shell).expect_error(&partial, "It lacks the further tasks");
    let mixed = format!(
        "proofgate operator restore '{}/mixed' {}",
        shell.directory.display(),
        cluster.format_old_consortium()
    );
    (restored.operator_shell).expect_error(&mixed, stale);
    assert_contains(&restored.run_operator("task list"), "card: finished");
    assert_contains(
        &restored.run_operator("promotions --task wire"),
        "production",
    );
    assert_contains(&restored.run_operator("attach --task wire"), "focal");
    restored.run_operator("resume --task wire");
    let next = complete_round(&open_members(&restored, "wire").await).await;
    assert_eq!(
        next.model.to_flat(),
        [end.model.to_flat()[0] + 7.0 / 3.0 * STEP; DIMENSION]
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn signer_record_of_a_task_that_is_lost_with_the_order_record_is_not_created_again() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    write_task_files(&cluster.operator_shell, &create_settings());
    cluster.run_operator(CREATE_WIRE);
    let task = cluster.operator.select_task("wire").await.unwrap();
    let id = task.get_session().get_task().unwrap().id;
    let node = Principal::new(Role::Coordinator, 1);
    let address = cluster.get_monitor_address(node);
    wait_until("the coordinator runs the task", async || {
        fetch_path(address, "/status.json?task=wire").starts_with("HTTP/1.1 200")
    })
    .await;
    cluster.kill_node(node);
    let identity = cluster.get_directory().get_node(node).get_identity_path();
    let record_path = identity.join(format!("signer-record.{id}"));
    for path in [record_path.clone(), identity.join("order-record")] {
        std::fs::remove_file(path).unwrap();
    }
    cluster.start_node(node).unwrap();
    wait_until_ready(address).await;
    wait_until("the task has started or failed", async || {
        record_path.exists() || fetch_path(address, "/status.json").contains("is missing")
    })
    .await;
    assert!(!record_path.exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finished_task_that_has_lost_its_majority_blocks_no_later_eviction() {
    let (cluster, ..) = start_lagging_task().await;
    cluster.kill_node(parse_principal("coordinator-2"));
    cluster.run_operator("evict coordinator-3 --accept-lost-rounds");
    cluster.run_operator("task finish wire");
    cluster.run_operator("evict coordinator-99 --non-member");
    cluster.run_round(&cluster.open_banks()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn eviction_does_not_wait_for_a_member_whose_log_lacks_a_task() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let task = get_task_id(&create_task(&cluster, "wire").await[0]);
    let node = parse_principal("coordinator-1");
    let member = cluster
        .operator
        .get_session()
        .get_committees()
        .get_latest()
        .members[0]
        .clone();
    cluster.kill_nodes();
    cluster.wipe_node(node).unwrap();
    cluster.start_node(node).unwrap();
    let request = proofgate_proto::operator::LimitSeals(0, Some(task), CoordinatorId(99), None);
    let (client, endpoint) = (
        cluster.operator.get_session().get_client(),
        proofgate_proto::get_endpoint(&member),
    );
    wait_until("the member answers for the task", async || {
        client
            .call(&endpoint, request.clone(), TIMEOUT)
            .await
            .is_ok()
    })
    .await;
}
