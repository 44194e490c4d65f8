//! Further tasks, through the command line and the Rust client.

use futures::future::try_join_all;
use proofgate_client::{Bank, Error, SettingValue};
use proofgate_core::{CoordinatorId, Role, RoundSettings};

use crate::{
    approvals::{approve, create_operator, format_addition, propose, start_shared_cluster},
    membership::replace_coordinator,
    support::{
        DIMENSION, STEP, assert_contains,
        cluster::{TestCluster, create_settings},
        command::Shell,
        parse_principal, train_model, write_model,
    },
};

pub const CREATE_WIRE: &str =
    "task create wire --model wire.safetensors --banks 1-2,4 --settings wire.toml --paused";

/// Writes the files of [`CREATE_WIRE`].
pub fn write_task_files(shell: &Shell, settings: &RoundSettings) {
    write_model(&shell.directory.join("wire.safetensors"), &[1.0; DIMENSION]);
    shell.write_file("wire.toml", toml::to_string(settings).unwrap());
}

/// Returns `banks` as members of the task `name`.
pub async fn select_task(banks: &[Bank], name: &str) -> Vec<Bank> {
    (try_join_all(banks.iter().map(|bank| bank.select_task(name))).await).unwrap()
}

/// Opens one round of the task `name`, whose time stands still until the clock is released.
pub fn open_task_round(cluster: &TestCluster, name: &str) {
    cluster.hold_clock();
    cluster.run_operator(&format!("resume --rounds 1 --task {name}"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_task_trains_its_own_model_and_its_evidence_verifies_offline() {
    let cluster = TestCluster::create(1, 1, create_settings());
    let cluster = cluster.start_nodes().await;
    let (shell, banks) = (&cluster.operator_shell, cluster.open_banks());
    let settings = RoundSettings {
        retain_proofs: true,
        ..create_settings()
    };
    write_task_files(shell, &settings);
    let create = format!("proofgate operator {CREATE_WIRE}");
    shell.expect_error(
        &create.replace("1-2,4", "1-9"),
        "bank 6, which is not enrolled",
    );
    shell.expect_error(&create.replace(" wire ", " Wire "), "\"Wire\" is invalid");
    shell.expect_error(
        "proofgate operator pause --task wire",
        "the task \"wire\" does not exist",
    );
    shell.run_script(&create);
    shell.run_script(&create);
    shell.expect_error(&create.replace("1-2,4", "1-2"), "\"wire\" exists");
    shell.expect_error(
        "proofgate operator revoke bank-1 --task wire",
        "concerns the whole cluster",
    );
    assert_contains(
        &cluster.run_operator("task list"),
        "wire: paused, 3 banks, 0 rounds",
    );
    let outsider = banks[2].select_task("wire").await;
    assert!(matches!(outsider, Err(Error::UnknownTask { .. })));

    shell.expect_exit("proofgate operator attach --set a=False", 2, "lowercase");
    shell.write_file("schema.json", "[]");
    shell.write_file("large.bin", vec![0; 1 << 20]);
    for (options, expected) in [
        ("--file large.bin", "the limit is 1048576"),
        ("--set rate=nan", "\"rate\" is not finite"),
        ("--set ../rate=1", "\"../rate\" of an attachment is invalid"),
        ("--set rate=1 --set rate=2", "more than once"),
        ("--remove rate", "names no attachment"),
    ] {
        shell.expect_error(&format!("proofgate operator attach {options}"), expected);
    }
    shell.expect_exit(
        "proofgate operator attach --set rate=0,01",
        2,
        "a number such as 0.01",
    );
    cluster.run_operator("attach --task wire --set rate=0.5 --file schema.json");
    cluster.run_operator("attach --set loss=focal");

    // Both tasks have a round 1 at once.
    let members = select_task(&banks[..2], "wire").await;
    open_task_round(&cluster, "wire");
    cluster.open_round().await;
    let bank_shell = cluster.get_bank_shell(4);
    bank_shell.run_script("proofgate model get --task wire --output model.safetensors");
    train_model(&bank_shell.directory, 6.0);
    let submit = "proofgate submit trained.safetensors --base model.safetensors --task wire";
    bank_shell.run_script(&format!("{submit} --receipt receipt.json"));
    let mut rounds = Vec::new();
    for (bank, value) in members.iter().zip([1, 2]) {
        let round = bank.await_next_round().await.unwrap();
        bank.submit(&round, vec![value as i16; DIMENSION])
            .await
            .unwrap();
        rounds.push(round);
    }
    cluster.run_operator("attach --task wire --set rate=2");
    let attached = members[0].fetch_attachments(&rounds[0]).await.unwrap();
    assert_eq!(
        attached.settings,
        [("rate".into(), SettingValue::Float(0.5))].into()
    );
    assert_eq!(
        bank_shell.run_script("proofgate attachments"),
        "loss = \"focal\"\n"
    );
    assert_contains(
        &bank_shell.run_script("proofgate status"),
        "\ntask wire: running, 3 banks",
    );
    let default_end = cluster.finish_round(&banks[2..]).await;
    let end = members[0].await_round_end(&rounds[0]).await.unwrap();
    assert_eq!(end.model.to_flat(), [1.0 + 3.0 * STEP; DIMENSION]);
    let default_round = &default_end.certificate.statement;
    assert_eq!(
        (
            default_round.round,
            default_round.get_publication().unwrap().participant_count
        ),
        (1, 3)
    );

    // The task hands over to the next committee between its own rounds.
    replace_coordinator(&cluster, parse_principal("coordinator-1")).await;
    open_task_round(&cluster, "wire");
    let late_bank = banks[3].select_task("wire").await.unwrap();
    let late_round = late_bank.await_next_round().await.unwrap();
    let end = cluster.finish_round(&members).await;
    assert_eq!(end.model.to_flat(), [1.0 + 4.5 * STEP; DIMENSION]);
    let changed = members[0].fetch_attachments(&late_round).await.unwrap();
    assert_eq!(
        (&changed.settings["rate"], &changed.files),
        (&SettingValue::Integer(2), &attached.files)
    );
    assert_eq!(
        members[0].fetch_attachments(&rounds[0]).await.unwrap(),
        attached
    );
    let refused = late_bank.submit(&late_round, vec![4_i16; DIMENSION]).await;
    assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");

    cluster.run_operator("promote 2 --tag production --task wire");
    let reader = create_operator(&cluster, 9);
    cluster.run_operator(&format_addition(&reader, "--role reader --tasks wire"));
    let public_orders = late_bank.get_session().get_cluster().list_orders().await;
    let public_bytes = proofgate_core::encoding::encode(&public_orders.unwrap());
    assert!(!public_bytes.windows(4).any(|it| it == b"wire"));
    assert_contains(&cluster.run_operator("keys"), "for the tasks \"wire\"");
    let addition = format_addition(&reader, "--role reader --tasks wire,later");
    shell.expect_error(&format!("proofgate operator {addition}"), "\"later\"");
    let get = "proofgate model get --tag production --output model";
    reader.expect_error(get, "may not read the task \"default\"");
    reader.run_script(&format!("{get} --task wire"));
    bank_shell.run_script(
        "proofgate audit fetch --task wire --round 1 --proofs --output round-1
        proofgate audit fetch --task wire --output round-2",
    );
    assert_contains(
        &shell.run_script("proofgate status --task wire --round 2"),
        "published",
    );
    shell.run_script("proofgate consortium update");

    let waiting = tokio::spawn(async move { members[0].await_next_round().await });
    cluster.run_operator("task finish wire");
    assert!(matches!(
        waiting.await.unwrap(),
        Err(Error::TaskFinished(_))
    ));
    shell.expect_error(
        "proofgate operator resume --task wire",
        "\"wire\" is finished",
    );
    assert_contains(
        &cluster.run_operator("log --task wire"),
        "task wire: resume (refused",
    );

    shell.write_file("large.bin", vec![0; 1_000_000]);
    let fill = "for _ in $(seq 9); do proofgate operator attach --file large.bin; done";
    let attached = shell.expect_exit(fill, 1, "its limit of 8388608 bytes");
    assert_eq!(attached.lines().count(), 8);

    cluster.kill_nodes();
    let verify = |command: &str| format!("proofgate {command} --consortium ../../consortium.toml");
    for (command, expected) in [
        (
            "receipt verify receipt.json",
            "bank 4 in round 1 of the task \"wire\"",
        ),
        (
            "refusal verify state/*/refusals/*.json",
            "bank 4 in round 2 of the task \"wire\"",
        ),
        (
            "audit verify round-1 --receipt receipt.json",
            "the bounds in 3 proofs",
        ),
        ("audit verify round-2", "round 2 of the task \"wire\""),
    ] {
        assert_contains(&bank_shell.run_script(&verify(command)), expected);
    }
    bank_shell.expect_error(
        &verify("receipt verify receipt.json --task card"),
        "expected \"card\"",
    );
    let verify = "proofgate model verify model --tag production";
    reader.run_script(&format!("{verify} --task wire"));
    reader.expect_error(verify, "in the task \"wire\"; expected \"default\"");
    reader.expect_error(
        &format!("sed -i s/wire/card/ model.promotion.json; {verify} --task card"),
        "not for a task \"card\" of this cluster",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_sites_approve_a_task_and_no_update_is_sent_in_two_tasks() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    write_task_files(&first, &create_settings());
    first.expect_error(&format!("proofgate operator {CREATE_WIRE}"), "2 sites");
    for name in ["wire", "card"] {
        let id = propose(&first, &CREATE_WIRE.replacen("wire", name, 1));
        assert_contains(&approve(&second, &id), "whoever has the model");
        first.run_script(&format!(
            "proofgate operator apply {id} --model wire.safetensors"
        ));
        open_task_round(&cluster, name);
    }

    // Both tasks train the same model, and the difference of their sums could be one bank's update.
    let bank = &cluster.open_banks()[0];
    let submit = async |name, value: i16| {
        let member = bank.select_task(name).await?;
        let round = member.await_round(1).await?;
        member.submit(&round, vec![value; DIMENSION]).await?;
        Ok::<_, Error>((member, round))
    };
    let (wire, card) = tokio::join!(submit("wire", 1), submit("card", 1));
    let is_repeated =
        |result: &Result<_, _>| matches!(result, Err(Error::RepeatedInOtherCluster { .. }));
    assert!(is_repeated(&wire) || is_repeated(&card));
    let (member, round) = match wire {
        Ok(submitted) => submitted,
        Err(_) => submit("wire", 2).await.unwrap(),
    };
    let hash = cluster
        .end_round(&member, &round)
        .await
        .certificate
        .statement
        .state
        .model
        .hash;

    let id = propose(&first, "promote 1 --tag production --task wire");
    assert_contains(
        &approve(&second, &id),
        &format!("done: task wire: promote model {hash}"),
    );
    let id = propose(&first, "rollback 0 --task wire");
    assert_contains(&approve(&second, &id), "round 2 certifies it");
    first.run_script(
        "proofgate audit fetch --task wire --output bundle
        proofgate audit verify bundle --consortium ../consortium.toml",
    );
    first.write_file("change.toml", "retained_rounds = 7");
    let id = propose(&first, "configure change.toml --task wire");
    assert_contains(&approve(&second, &id), "changes retained_rounds: 12 -> 7");
    let id = propose(
        &first,
        "attach --task wire --set rate=0.1 --file change.toml",
    );
    assert_contains(
        &approve(&second, &id),
        "  rate = 0.1\n  file change.toml of 19 bytes with hash",
    );
    approve(&second, &propose(&first, "enroll --task wire --banks 5"));
    approve(&second, &propose(&first, "task finish wire"));
    assert_contains(
        &cluster.run_operator("task list"),
        "wire: finished, 4 banks, 2 rounds",
    );
    assert_contains(&cluster.run_operator("settings"), "retained_rounds = 12");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn orders_are_stored_and_sent_in_an_eviction_once_for_all_tasks() {
    const FILE_BYTES: u64 = 500_000;
    const TASK_COUNT: u64 = 10;
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell;
    write_task_files(shell, &create_settings());
    for index in 0..TASK_COUNT {
        cluster.run_operator(&CREATE_WIRE.replacen("wire", &format!("task-{index}"), 1));
    }
    shell.write_file("schema", vec![1; FILE_BYTES as usize]);
    cluster.run_operator("attach --file schema");
    // A majority has recorded the order.
    let sizes = shell.run_script("cd ../nodes; for node in coordinator-*; do cat $node/identity/order-record* 2> /dev/null | wc -c; done");
    let largest = sizes.lines().map(|line| line.parse::<u64>().unwrap()).max();
    assert!(largest.unwrap() < FILE_BYTES * 3 / 2, "{sizes}");

    let operator = cluster.open_operator().unwrap();
    (operator.evict_non_member(CoordinatorId(999)).await).unwrap();
    // Three requests have the chain, and two of them are repeated until the coordinator has restarted.
    let sent_bytes = operator.get_session().get_client().get_byte_counts().0;
    let chain_count = sent_bytes / FILE_BYTES / cluster.list_nodes(Role::Coordinator).len() as u64;
    assert!(chain_count < TASK_COUNT, "{chain_count}");
}
