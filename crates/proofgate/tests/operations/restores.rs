//! A restore has the state of its backup, which is one state of all tasks, or it names a gap.

use proofgate_core::{
    Digest, NamedTask, Role,
    state::{Operation, Promotion},
};

use crate::{
    approvals::{approve, create_operator, format_addition, propose},
    archive::UPDATE,
    membership::replace_coordinator,
    promotions::train_model,
    support::{
        DIMENSION, assert_contains,
        cluster::{TestCluster, create_settings},
        command::Shell,
        parse_principal, wait_until, write_model,
    },
    task_faults::{complete_round, create_task},
};

/// Returns a cluster without banks and without a model.
pub async fn start_empty_cluster() -> TestCluster {
    let cluster = TestCluster::create(0, 0, create_settings());
    for node in cluster.list_nodes(Role::Coordinator) {
        cluster.start_node(node).unwrap();
    }
    cluster.wait_for_leader().await.unwrap();
    cluster
}

/// Returns the arguments that restore the export `name` of `lost`.
pub fn format_restore(lost: &TestCluster, name: &str) -> String {
    let path = lost.operator_shell.directory.join(name);
    format!(
        "restore '{}' {}",
        path.display(),
        lost.format_old_consortium()
    )
}

pub fn format_audit(arguments: &str) -> String {
    format!("proofgate audit {arguments} --consortium ../consortium.toml")
}

/// Describes what a restore sets in the task `name`, except for the history of its tags.
pub async fn describe_task(cluster: &TestCluster, name: &str) -> String {
    let operator = cluster.operator.select_task(name).await.unwrap();
    let ordered = operator.get_ordered_state().await.unwrap();
    let (chain, roster) = (&ordered.chain, &ordered.roster);
    let tags = chain
        .list_promotions()
        .map(|(.., it)| (&it.tag, it.state.model.hash));
    let readers = chain
        .list_operators()
        .filter(|it| it.0.id > 1 && !roster.is_revoked(it.0));
    let tasks = operator.get_session().list_tasks().await.unwrap();
    let named = Vec::from_iter(tasks.iter().map(|it| NamedTask {
        id: it.id,
        name: it.name.clone(),
    }));
    let find_grant = |reader| Some(chain.get_grant(reader)?.resolve_aliases(named.iter()));
    let readers = Vec::from_iter(readers.map(|it| (it, find_grant(it.0))));
    format!(
        "{:#?}",
        (
            tasks.iter().find(|it| it.name == name).unwrap().model_hash,
            operator.get_administration().await.unwrap().settings,
            Vec::from_iter(roster.list_keys()),
            (name == "default").then_some((&roster.exclusions.revoked_keys, readers)),
            chain.find_sizes(),
            chain.derive_attachments(),
            chain.list_checkpoint_policies().next(),
            std::collections::BTreeMap::from_iter(tags),
            chain.is_task_finished(),
        )
    )
}

fn get_shell(cluster: &TestCluster) -> Shell {
    cluster.operator_shell.with_variable("ARCHIVE", "archive")
}

fn expect_gap(cluster: &TestCluster, restore: &str, expected: &str) {
    (cluster.operator_shell).expect_error(&format!("proofgate operator {restore}"), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_restore_ends_where_a_single_one_would() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell;
    let [revoked, limited] = [8, 9].map(|id| create_operator(&cluster, id));
    for reader in [&revoked, &limited] {
        cluster.run_operator(&format_addition(reader, "--role reader"));
    }
    let wire = create_task(&cluster, "wire").await;
    cluster.run_operator("resume --rounds 1 --task wire");
    complete_round(&wire).await;
    cluster.run_operator("task finish wire");
    for (round, tag) in [(1, "production"), (2, "production"), (3, "candidate")] {
        train_model(&cluster).await;
        cluster.run_operator(&format!("promote {round} --tag {tag}"));
    }
    shell.write_file("sizes.csv", "1,9000\n2,8000\n3,7000\n4,100\n5,50");
    shell.run_script(
        "proofgate operator set-sizes sizes.csv
        proofgate operator attach --set obsolete=1 --set current=2
        proofgate operator export --output earlier; rm earlier/models/1.safetensors
        proofgate operator remove-sizes
        proofgate operator attach --remove obsolete
        proofgate operator revoke operator-8
        proofgate operator revoke bank-4
        proofgate operator promote 1 --tag final --task wire",
    );
    cluster.run_operator(&format_addition(&limited, "--role reader --tasks wire"));
    let rotated = Shell::new(shell.directory.join("rotated"));
    cluster.issue_certificate(&rotated, parse_principal("bank-2"), "1d");
    cluster.run_operator("rotate-key rotated/bank-2.crt");
    // Bank 4 returns with a new key, but not to the task.
    let returned = Shell::new(shell.directory.join("returned"));
    cluster.issue_certificate(&returned, parse_principal("bank-4"), "1d");
    cluster.run_operator("enroll returned/bank-4.crt");
    cluster.run_operator("export --output later");

    let restored = start_empty_cluster().await;
    let earlier = format_restore(&cluster, "earlier");
    restored.run_operator(&format!("{earlier} --accept-gaps"));
    for _ in 0..2 {
        restored.run_operator(&format_restore(&cluster, "later"));
        for name in ["default", "wire"] {
            assert_eq!(
                describe_task(&restored, name).await,
                describe_task(&cluster, name).await
            );
        }
        // The promotion that was left out, and then the latest one of its tag again.
        assert_eq!(
            restored.run_operator("promotions").matches(" to ").count(),
            4
        );
    }
    expect_gap(
        &restored,
        &earlier,
        "an earlier restore has run in this cluster",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_finished_task_gives_its_model_and_round_0_is_promoted() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let wire = create_task(&cluster, "wire").await;
    (cluster.operator_shell).write_file("adaptive.toml", "[training]");
    cluster.run_operator("configure adaptive.toml --unset training --task wire");
    cluster.run_operator("resume --rounds 1 --task wire");
    let expected = complete_round(&wire).await.model;
    cluster.run_operator("task finish wire");
    cluster.run_operator("export --output export");

    let restored = start_empty_cluster().await;
    restored.run_operator(&format_restore(&cluster, "export"));
    restored.run_operator("promote 0 --tag final --task wire");
    let shell = &restored.operator_shell;
    for options in ["", "--tag final"] {
        shell.run_script(&format!(
            "proofgate model get --task wire --output model {options}"
        ));
        assert_eq!(
            std::fs::read(shell.directory.join("model")).unwrap(),
            *expected.as_bytes()
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn order_that_only_another_task_shows_is_restored_or_is_a_gap() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &get_shell(&cluster);
    create_task(&cluster, "wire").await;
    let job = create_operator(&cluster, 2);
    cluster.run_operator(&format_addition(&job, "--role auditor --tasks default"));
    shell.run_script(&format!(
        "{UPDATE}; proofgate operator export --output mixed; cp -r mixed stale
        proofgate operator revoke bank-3
        {UPDATE} --task wire; proofgate operator export --task wire --output mixed/tasks/wire"
    ));
    shell.run_script(&format_audit("salvage --archive archive --output merged"));
    assert!(shell.read_json("cat merged/roster.json")["banks"]["3"].is_null());
    let gap = "1 later orders of the cluster or its default task";
    assert_contains(&shell.run_script(&format_audit("verify-export mixed")), gap);
    let (restored, mixed) = (
        start_empty_cluster().await,
        format_restore(&cluster, "mixed"),
    );
    expect_gap(&restored, &mixed, gap);
    assert_contains(
        &restored.run_operator(&format!("{mixed} --accept-gaps")),
        "enroll 4 banks",
    );

    cluster.run_operator("promote 0 --tag production --task wire");
    shell.run_script(&format!("{UPDATE} --task default"));
    for command in [
        "verify-archive archive",
        "salvage --archive archive --output merged",
    ] {
        shell.expect_error(&format_audit(command), "in the task wire, the orders after");
    }
    let gap = "1 later orders of the task wire";
    job.expect_error("proofgate operator export --output ../operator/stale", gap);
    expect_gap(&restored, &format_restore(&cluster, "stale"), gap);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn round_that_an_order_or_an_unverified_certificate_shows_is_a_gap() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &get_shell(&cluster);
    let wire = create_task(&cluster, "wire").await;
    let task = wire[0].get_session().get_task().unwrap().id;
    cluster.run_operator("resume --rounds 2 --task wire");
    complete_round(&wire).await;
    write_model(&shell.directory.join("new.safetensors"), &[2.0; DIMENSION]);
    cluster.run_operator("load-model new.safetensors --after-current-round --task wire");
    shell.run_script(UPDATE);
    let expect_reports = |damage: &str, expected: &str| {
        shell.run_script(&format!(
            "rm -rf copy export; cp -r archive copy; cd copy/{task}; {damage}"
        ));
        for command in [
            "verify-archive copy",
            "salvage --archive copy --output export",
        ] {
            shell.expect_error(&format_audit(command), expected);
        }
    };
    expect_reports("rm certificates/*", "certificate of round 1");
    expect_reports("mkdir certificates/0000000002-0", "certificate of round 2");
    // A further source that shows no such round does not end the gap.
    shell.expect_error(
        &format_audit("salvage --archive archive --output export"),
        "certificate of round 2",
    );

    complete_round(&wire).await;
    for node in &cluster.list_nodes(Role::Coordinator)[..2] {
        replace_coordinator(&cluster, *node).await;
    }
    cluster.run_operator("resume --rounds 1 --task wire");
    complete_round(&wire).await;
    shell.run_script(UPDATE);
    expect_reports("rm committees/0000000001-*", "certificate of round 4");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_in_one_task_is_a_gap_that_stops_no_other() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let wire = create_task(&cluster, "wire").await;
    create_task(&cluster, "card").await;
    let reader = create_operator(&cluster, 9);
    cluster.run_operator(&format_addition(&reader, "--role reader --tasks card,wire"));
    cluster.run_operator("resume --rounds 2 --task wire");
    let expected = complete_round(&wire)
        .await
        .certificate
        .statement
        .state
        .model
        .hash;
    complete_round(&wire).await;
    cluster.operator_shell.run_script(
        "proofgate operator export --output export; cp -r export intact
        echo >> export/tasks/wire/models/2.safetensors; rm export/tasks/card/roster.json",
    );
    let (restored, restore) = (
        start_empty_cluster().await,
        format_restore(&cluster, "export"),
    );
    for gap in ["the task card", "so the restore takes the model of round 1"] {
        expect_gap(&restored, &restore, gap);
    }
    restored.run_operator(&format!("{restore} --accept-gaps"));
    let tasks = restored.operator.get_session().list_tasks().await.unwrap();
    assert_eq!(
        Vec::from_iter(tasks.iter().map(|it| &*it.name)),
        ["default", "wire"]
    );
    assert_eq!(tasks[1].model_hash, Some(expected));

    restored.run_operator(&format_restore(&cluster, "intact/tasks/card"));
    let chain = restored.operator.get_ordered_state().await.unwrap().chain;
    let grant = chain.get_grant(parse_principal("operator-9")).unwrap();
    for name in ["card", "wire"] {
        let operator = restored.operator.select_task(name).await.unwrap();
        let task = operator.get_session().get_task().into_iter();
        assert!(
            grant.clone().resolve_aliases(task).covers_task(name),
            "{name}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn task_is_not_restored_as_finished_before_its_last_round() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let wire = create_task(&cluster, "wire").await;
    cluster.run_operator("resume --task wire");
    wire[0].get_session().await_round(1).await.unwrap();
    cluster.run_operator("task finish wire");
    cluster.run_operator("export --output earlier");
    let state = complete_round(&wire).await.certificate.statement.state;
    cluster.run_operator("export --output later");

    let restored = start_empty_cluster().await;
    for (name, is_finished) in [("earlier", false), ("later", true)] {
        restored.run_operator(&format_restore(&cluster, name));
        let task = restored.operator.select_task("wire").await.unwrap();
        let chain = task.get_ordered_state().await.unwrap().chain;
        assert_eq!(chain.is_task_finished(), is_finished);
        assert_eq!(chain.find_initial_model() == Some(state), is_finished);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_adds_a_task_that_is_created_meanwhile() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (shell, failpoint) = (
        &get_shell(&cluster),
        cluster.get_directory().get_path().join("blob_read"),
    );
    create_task(&cluster, "wire").await;
    std::fs::write(&failpoint, "fail").unwrap();
    let mut backup = tokio::process::Command::from(shell.build_command(UPDATE));
    let mut backup = backup.kill_on_drop(true).spawn().unwrap();
    wait_until("the first download", async || {
        failpoint.with_extension("fired").exists()
    })
    .await;
    create_task(&cluster, "card").await;
    cluster.run_operator("revoke bank-3");
    std::fs::remove_file(&failpoint).unwrap();
    assert!(backup.wait().await.unwrap().success());
    shell.run_script("test $(ls -d archive/*/orders | wc -l) = 3");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reader_follows_its_site_to_another_number() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    for (id, site) in [(8, 2), (9, 3)] {
        let options = format!("--role reader --site {site}");
        cluster.run_operator(&format_addition(&create_operator(&cluster, id), &options));
    }
    replace_coordinator(&cluster, parse_principal("coordinator-2")).await;
    cluster.run_operator("export --output export");

    let restored = start_empty_cluster().await;
    restored.register_nodes().await.unwrap();
    let (_, member) = restored.add_coordinator();
    restored.start_node(member.id.into()).unwrap();
    (restored.operator_shell).write_file("new.toml", toml::to_string(&member).unwrap());
    restored.run_operator("add-coordinator new.toml");
    restored.run_operator(&format_restore(&cluster, "export"));
    let chain = restored.operator.get_ordered_state().await.unwrap().chain;
    let get_site = |name| {
        chain
            .get_grant(parse_principal(name))
            .unwrap()
            .site
            .unwrap()
            .0
    };
    assert_eq!(["operator-8", "operator-9"].map(get_site), [member.id.0, 3]);
}

/// `PROOFGATE_PROMOTIONS` sets their number.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_sites_restore_many_promotions_from_a_salvage_and_an_export() {
    let count = std::env::var("PROOFGATE_PROMOTIONS").map_or(140, |it| it.parse().unwrap());
    let cluster = TestCluster::start_minimal(create_settings()).await;
    // Their ids are random, and must not be in the order of their names.
    let mut ids = Vec::<Digest>::new();
    while ids.is_sorted() {
        let banks = create_task(&cluster, &format!("task-{}", ids.len())).await;
        ids.push(
            banks[0]
                .get_session()
                .get_task()
                .unwrap()
                .id
                .to_cluster_id(),
        );
    }
    train_model(&cluster).await;
    let promotion = cluster
        .operator
        .create_promotion(1, "candidate")
        .await
        .unwrap();
    for index in 0..count {
        let tag = format!("candidate-{}", index % 3);
        let operation = Operation::Promote(Promotion {
            tag,
            ..promotion.clone()
        });
        (cluster
            .operator
            .operate_with_files(operation, |_| unreachable!())
            .await)
            .unwrap();
    }
    // Its grant names the task by an alias, which differs in each plan of a restore.
    create_task(&cluster, "wire").await;
    let reader = create_operator(&cluster, 9);
    cluster.run_operator(&format_addition(&reader, "--role reader --tasks wire"));
    get_shell(&cluster).run_script(&format!(
        "proofgate operator export --output export; {UPDATE}; {}",
        format_audit("salvage --archive archive --output salvage")
    ));
    cluster.kill_nodes();

    let restored = start_empty_cluster().await;
    let (first, second) = (&restored.operator_shell, &create_operator(&restored, 2));
    for (admin, site) in [(first, 1), (second, 2)] {
        restored.run_operator(&format_addition(
            admin,
            &format!("--role admin --site {site}"),
        ));
    }
    restored.run_operator(&format_addition(
        &create_operator(&restored, 3),
        "--role admin --site 3",
    ));
    approve(second, &propose(first, "set-threshold 2"));
    let start = std::time::Instant::now();
    let id = propose(first, &format_restore(&cluster, "export"));
    let salvage = cluster.operator_shell.directory.join("salvage");
    approve(second, &format!("{id} --export '{}'", salvage.display()));
    println!("restored {count} promotions in {:?}", start.elapsed());
    let chain = restored.operator.get_ordered_state().await.unwrap().chain;
    assert_eq!(chain.list_promotions().count(), count);
    let chain_bytes = proofgate_core::encoding::encode(&chain.get_orders()).len();
    assert!(
        chain_bytes < 1_000 * chain.get_orders().len(),
        "{chain_bytes}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn survivor_gives_out_a_task_that_no_earlier_export_has() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    // The survivor is then part of every majority.
    cluster.kill_node(parse_principal("coordinator-1"));
    create_task(&cluster, "wire").await;
    let shell = create_operator(&cluster, 2);
    cluster.run_operator(&format_addition(&shell, "--role auditor"));
    // A coordinator of release 0.5 lists no task with what it retains.
    let failpoint = cluster
        .get_directory()
        .get_path()
        .join("list_retained_tasks");
    std::fs::write(&failpoint, "fail").unwrap();
    shell.run_script("proofgate operator export --output listed; test -d listed/tasks/wire");
    cluster.kill_node(parse_principal("coordinator-2"));
    for command in ["operator export --output unlisted", "archive --to archive"] {
        shell.expect_error(
            &format!("proofgate {command} --timeout 3s"),
            "no coordinator has listed",
        );
    }
    std::fs::remove_file(failpoint).unwrap();
    for (options, path) in [
        ("--output all", "all/tasks/wire"),
        ("--output one --task wire", "one"),
    ] {
        shell.expect_error(
            &format!("proofgate operator export --timeout 3s {options}"),
            "any later order",
        );
        shell.run_script(&format!(
            "cmp {path}/models/0.safetensors ../operator/wire.safetensors"
        ));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_reads_a_task_again_that_an_order_has_outdated_meanwhile() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (shell, failpoint) = (
        &get_shell(&cluster),
        cluster.get_directory().get_path().join("blob_read"),
    );
    create_task(&cluster, "wire").await;
    for (bank, command) in [
        (3, UPDATE),
        (5, "proofgate operator export --output export"),
    ] {
        std::fs::write(&failpoint, "fail").unwrap();
        _ = std::fs::remove_file(failpoint.with_extension("fired"));
        let mut backup = tokio::process::Command::from(shell.build_command(command));
        let mut backup = backup.kill_on_drop(true).spawn().unwrap();
        wait_until("the first download", async || {
            failpoint.with_extension("fired").exists()
        })
        .await;
        cluster.run_operator(&format!("revoke bank-{bank}"));
        std::fs::remove_file(&failpoint).unwrap();
        assert!(backup.wait().await.unwrap().success());
        if command == UPDATE {
            shell.run_script("test $(for task in archive/*; do ls $task/orders | wc -l; done | uniq | wc -l) = 1");
        }
    }
    assert!(shell.read_json("cat export/roster.json")["banks"]["5"].is_null());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn task_cannot_be_replaced_by_an_export_with_the_same_rounds_and_fewer_files() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (shell, wire) = (&cluster.operator_shell, create_task(&cluster, "wire").await);
    shell.write_file("brief.toml", "retained_rounds = 1");
    cluster.run_operator("configure brief.toml --task wire");
    cluster.run_operator("resume --rounds 2 --task wire");
    for _ in 0..2 {
        complete_round(&wire).await;
        cluster.run_operator("export --output export");
    }
    shell.run_script(&format!(
        "cp -r export pruned; rm pruned/tasks/wire/models/1.* pruned/tasks/wire/audits/1.audit
        proofgate operator export --output pruned; {}",
        format_audit("verify-export pruned")
    ));
    shell.run_script(
        "test -e export/tasks/wire/audits/1.audit; rm -r export/tasks/wire
        proofgate operator export --task wire --output export/tasks/wire; test ! -e export/tasks/wire/audits/1.audit",
    );
    let expected = "of round 1, with which it was exported";
    shell.expect_error(&format_audit("verify-export export"), expected);
    shell.expect_error("proofgate operator export --output export", expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_reports_the_lost_rounds_of_a_task_that_it_has_already_committed() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (shell, wire) = (&cluster.operator_shell, create_task(&cluster, "wire").await);
    shell.write_file("brief.toml", "retained_rounds = 1");
    cluster.run_operator("configure brief.toml --task wire");
    cluster.run_operator("export --output export");
    cluster.run_operator("resume --rounds 3 --task wire");
    for _ in 0..3 {
        complete_round(&wire).await;
    }
    // The first leaves the directory as an earlier pass or an interrupted export does.
    for arguments in ["export/tasks/wire --task wire", "export"] {
        let command = format!("proofgate operator export --output {arguments}");
        shell.expect_error(&command, "for good");
    }
    cluster.run_operator("export --output export");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn salvage_reads_on_in_a_damaged_order_record_and_reports_it() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell.with_variable("ARCHIVE", "archive");
    // The survivor is then part of every majority.
    cluster.kill_node(parse_principal("coordinator-1"));
    for step in 0..8 {
        cluster.run_operator(&format!("attach --set step={step}"));
    }
    shell.run_script(UPDATE);
    cluster.run_operator("revoke bank-3");
    cluster.kill_nodes();
    let survivor = cluster
        .get_directory()
        .get_node(parse_principal("coordinator-2"));
    let intact = std::fs::read(survivor.get_identity_path().join("order-record")).unwrap();
    let mut zeroed = intact.clone();
    zeroed[512..1_024].fill(0);
    let salvage = format_audit("salvage copy --archive archive --output export");
    for (bytes, has_revocation) in [(&zeroed[..], true), (&intact[..intact.len() - 200], false)] {
        shell.run_script("rm -rf export; mkdir -p copy");
        std::fs::write(shell.directory.join("copy/order-record"), bytes).unwrap();
        shell.expect_error(
            &salvage,
            "any order in the damaged part of copy/order-record",
        );
        let roster: serde_json::Value =
            serde_json::from_str(&shell.read_text("export/roster.json")).unwrap();
        assert_eq!(roster["banks"].get("3").is_none(), has_revocation);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finished_task_is_exported_although_the_majority_is_lost_during_its_download() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    // The survivor is then part of every majority.
    cluster.kill_node(parse_principal("coordinator-1"));
    create_task(&cluster, "wire").await;
    cluster.run_operator("task finish wire");
    let failpoint = cluster.get_directory().get_path().join("blob_read");
    std::fs::write(&failpoint, "fail").unwrap();
    let script = "proofgate operator export --task wire --output export; test -e export/models/0.safetensors";
    let mut export = tokio::process::Command::from(cluster.operator_shell.build_command(script));
    let mut export = export.kill_on_drop(true).spawn().unwrap();
    wait_until("the first download", async || {
        failpoint.with_extension("fired").exists()
    })
    .await;
    cluster.kill_node(parse_principal("coordinator-2"));
    std::fs::remove_file(&failpoint).unwrap();
    assert!(export.wait().await.unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: the task is finished without its last round")]
async fn known_issue_salvaged_task_is_not_restored_as_finished_before_its_last_round() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let wire = create_task(&cluster, "wire").await;
    cluster.run_operator("resume --task wire");
    wire[0].get_session().await_round(1).await.unwrap();
    cluster.run_operator("task finish wire");
    let salvage = format_audit("salvage --archive archive --output salvage");
    get_shell(&cluster).run_script(&format!("{UPDATE}; {salvage}"));

    let restored = start_empty_cluster().await;
    restored.run_operator(&format_restore(&cluster, "salvage"));
    let task = restored.operator.select_task("wire").await.unwrap();
    let chain = task.get_ordered_state().await.unwrap().chain;
    assert!(
        !chain.is_task_finished(),
        "known issue: the task is finished without its last round"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_reaches_a_task_whose_first_members_have_all_left() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    create_task(&cluster, "wire").await;
    for founder in cluster.list_nodes(Role::Coordinator) {
        replace_coordinator(&cluster, founder).await;
    }
    (cluster.operator_shell).run_script(
        "proofgate operator export --output export; test -e export/tasks/wire/models/0.safetensors",
    );
}
