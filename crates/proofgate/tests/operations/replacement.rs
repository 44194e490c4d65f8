//! Rollbacks, and models that are loaded between rounds.

use proofgate_client::{
    Error,
    audit::{self, AuditError},
};
use proofgate_core::{BankId, Digest, Role, RoundSettings};
use proofgate_model::{OptimizerKind, TrainingSettings};

use crate::support::{
    DIMENSION, STEP, assert_contains,
    cluster::{
        TestCluster, create_large_model_settings, create_long_settings, create_settings,
        submit_update,
    },
    read_model, train_model, wait_until, write_model,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rollback_restores_a_checkpoint_with_its_optimizer_state_and_bounds() {
    let settings = RoundSettings {
        retained_rounds: 1,
        training: TrainingSettings {
            optimizer: OptimizerKind::FedAvgM,
            ..TrainingSettings::default()
        },
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    cluster.run_operator("checkpoints --interval 10s");
    let mut states = Vec::new();
    for _ in 0..4 {
        let ended = cluster.run_round(&banks[..2]).await;
        states.push(ended.certificate.statement.state);
    }
    let listed = cluster.run_operator("checkpoints");
    let rounds = Vec::from_iter(listed.lines().skip(1).map(|line| &line[..7]));
    assert_eq!(rounds, ["round 4", "round 2"], "{listed}");
    assert_contains(
        &cluster.run_operator("export --output export"),
        "2 models and 1 audit",
    );
    shell.expect_error(
        "proofgate operator rollback 1",
        "does not keep the model of round 1",
    );
    shell.expect_error("proofgate operator rollback 9", "round 9 has not ended");

    shell.write_file("long.toml", "duration = '1h'");
    cluster.run_operator("configure long.toml");
    cluster.run_operator("resume");
    let voided = banks[0].await_next_round().await.unwrap();
    banks[0]
        .submit(&voided, vec![1i16; DIMENSION])
        .await
        .unwrap();
    assert_contains(&cluster.run_operator("rollback 2"), "round 6 certifies it");
    let ended = banks[0].await_round_end(&voided).await.unwrap();
    assert_contains(
        &ended.get_abort_reason().unwrap().to_string(),
        "rolled back to round 2",
    );
    // The second bank has missed both rounds.
    for bank in &banks[..2] {
        let round = bank.await_next_round().await.unwrap();
        assert_eq!(
            (round.get_number(), round.announcement.statement.base),
            (7, states[1])
        );
    }
    let status = shell.run_script("proofgate status");
    assert_contains(&status, "6  operator-1 rolled the model back to round 2");
    assert_contains(&status, "health  healthy");
    let report = cluster.get_bank_shell(3).run_script(
        "proofgate audit fetch --round 6 --output round.audit
        proofgate audit verify round.audit --consortium ../../consortium.toml",
    );
    assert_contains(&report, "is the one in a signed order");

    let session = cluster.operator.get_session();
    let mut bundle = session.fetch_audit_bundle(Some(6), false).await.unwrap();
    let order_index = bundle.certificates[5]
        .statement
        .get_replacement()
        .unwrap()
        .order_index;
    bundle.orders.truncate(order_index as usize);
    assert_eq!(
        audit::verify_replacements(&bundle.orders, &bundle.certificates),
        Err(AuditError::UnorderedReplacement { round: 6 })
    );

    cluster.run_operator("pause");
    shell.expect_error(
        "cp -r export wrong; cp export/models/2.safetensors wrong/models/4.safetensors
        proofgate operator rollback 4 --export wrong",
        "that round 4 certified",
    );
    cluster.run_operator("rollback 4 --export export");
    assert_eq!(session.get_model_state(None).await.unwrap().0, states[3]);
    cluster.run_operator("export --output export");
    shell.run_script("proofgate audit verify-export export --consortium ../consortium.toml");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn banks_follow_another_architecture_across_a_restart_of_the_cluster() {
    // The model does not come with its certificate, so banks read it from the ingest nodes.
    const NEW_DIMENSION: usize = 20_000;
    let cluster = TestCluster::create(0, 3, create_settings())
        .start_nodes()
        .await;
    let (bank, shell) = (
        cluster.open_bank(BankId(1)).unwrap(),
        &cluster.operator_shell,
    );
    cluster.run_round(std::slice::from_ref(&bank)).await;
    cluster.configure_rounds(&create_long_settings());
    cluster.open_round().await;
    write_model(
        &shell.directory.join("new.safetensors"),
        &[1.0; NEW_DIMENSION],
    );
    shell.expect_error(
        "proofgate operator load-model new.safetensors",
        "--after-current-round",
    );
    let ordered = cluster.run_operator("load-model new.safetensors --after-current-round");
    assert_contains(&ordered, "once round 2 has ended");
    assert_contains(&shell.run_script("proofgate status"), "replaces it when");

    cluster.kill_nodes();
    let cluster = cluster.start_nodes().await;
    cluster.run_operator("abort 2 --reason next");
    cluster.configure_rounds(&create_large_model_settings());
    let bank_shell = cluster.get_bank_shell(2);
    cluster
        .operator
        .get_session()
        .await_certificate(3, None, None)
        .await
        .unwrap();
    bank_shell.run_script("proofgate model get --output model.safetensors");
    train_model(&bank_shell.directory, 4.0);
    cluster.open_held_round().await;
    let round = bank.await_next_round().await.unwrap();
    bank.submit(&round, vec![2i16; NEW_DIMENSION])
        .await
        .unwrap();
    let script = "exec proofgate submit trained.safetensors --base model.safetensors --wait --receipt receipt";
    let mut submit = bank_shell.build_command(script).spawn().unwrap();
    let receipt_path = bank_shell.directory.join("receipt");
    wait_until("the receipt is written", async || receipt_path.exists()).await;
    cluster.release_clock();
    assert!(submit.wait().unwrap().success());
    bank_shell.run_script(
        "proofgate model get --base model.safetensors --output model.safetensors
        proofgate audit fetch --output round.audit
        proofgate audit verify round.audit --consortium ../../consortium.toml",
    );
    let expected = [1.0 + 3.0 * STEP; NEW_DIMENSION];
    assert_eq!(
        bank.await_round_end(&round).await.unwrap().model.to_flat(),
        expected
    );
    assert_eq!(
        read_model(&bank_shell.directory.join("model.safetensors")).to_flat(),
        expected
    );

    assert_contains(&cluster.run_operator("rollback 1"), "round 5 certifies it");
    let loaded = cluster.run_operator("load-model new.safetensors");
    assert_contains(&loaded, "round 6 certifies it");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_refuses_to_repeat_an_update_after_a_rollback() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    for _ in 0..2 {
        cluster.run_round(&cluster.open_banks()[..1]).await;
    }
    cluster.run_operator("rollback 0");
    cluster.open_held_round().await;
    let bank = &cluster.open_banks()[0];
    let error = submit_update(bank).await.unwrap_err();
    assert!(
        matches!(error, Error::RepeatedUpdate { round: 1 }),
        "{error}"
    );
    let round = bank.await_round(4).await.unwrap();
    bank.submit(&round, vec![7i16; DIMENSION]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn loaded_model_has_three_rounds_in_which_its_bound_may_more_than_double() {
    let settings = RoundSettings {
        training: TrainingSettings::default(),
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let (bank, shell) = (&cluster.open_banks()[0], &cluster.operator_shell);
    let run_round = async |value: f32| {
        cluster.open_held_round().await;
        let round = bank.await_next_round().await.unwrap();
        bank.submit(&round, vec![value; DIMENSION]).await.unwrap();
        cluster.end_round(bank, &round).await;
        round.announcement.statement.plan.get_l2_bound()
    };
    run_round(0.1).await;
    write_model(&shell.directory.join("new.safetensors"), &[1.0; DIMENSION]);
    cluster.run_operator("load-model new.safetensors");
    run_round(0.1).await;
    let bounds = [run_round(0.5).await, run_round(0.5).await];
    assert!(bounds[1] > 3.0 * bounds[0], "{bounds:?}");
    cluster.run_operator("export --output export");
    shell.run_script("proofgate audit verify-export export --consortium ../consortium.toml");
}

/// The export `certified`, which is taken after that round, is the control.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_loads_a_model_that_awaits_the_end_of_a_round() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell;
    cluster.open_held_round().await;
    write_model(&shell.directory.join("new.safetensors"), &[1.0; DIMENSION]);
    let model_hash = Digest(read_model(&shell.directory.join("new.safetensors")).get_hash());
    let model_hash = model_hash.to_string();
    let ordered = cluster.run_operator("load-model new.safetensors --after-current-round");
    assert_contains(&ordered, "once round 1 has ended");
    cluster.run_operator("export --output pending");
    let verified =
        shell.run_script("proofgate audit verify-export pending --consortium ../consortium.toml");
    assert_contains(
        &verified,
        &format!("verified: the ordered model {model_hash}"),
    );
    shell.run_script(
        "cp -r pending advanced; cp -r pending damaged
        for path in damaged/models/order-*.safetensors; do cp pending/models/0.safetensors $path; done",
    );
    cluster.run_operator("abort 1 --reason next");
    let session = cluster.operator.get_session();
    session.await_certificate(2, None, None).await.unwrap();
    cluster.run_operator("export --output certified");
    cluster.run_operator("export --output advanced");
    shell.run_script("proofgate audit verify-export advanced --consortium ../consortium.toml");
    cluster.kill_nodes();

    let new_cluster = TestCluster::start_minimal(create_settings()).await;
    let certificate_path = (new_cluster.get_bank_shell(1).directory).join("identity/identity.crt");
    let format_restore = |export_name: &str| {
        format!(
            "restore '{}' --banks '{}' {}",
            shell.directory.join(export_name).display(),
            certificate_path.display(),
            cluster.format_old_consortium()
        )
    };
    let script = format!("! proofgate operator {} 2>&1", format_restore("damaged"));
    let error = new_cluster.operator_shell.run_script(&script);
    assert_contains(&error, "are not the ordered ones");
    assert_contains(&error, "--round 0 selects the model before that order");
    for export_name in ["certified", "advanced", "pending"] {
        let earlier =
            new_cluster.run_operator(&format!("{} --round 0", format_restore(export_name)));
        assert!(!earlier.contains(&model_hash), "{export_name}: {earlier}");
        new_cluster.run_operator(&format_restore(export_name));
        let state = new_cluster.run_operator("log");
        assert_contains(state.lines().last().unwrap(), &model_hash);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_model_survives_the_rounds_that_end_before_its_order_is_logged() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    cluster.run_round(&banks).await;
    write_model(&shell.directory.join("new.safetensors"), &[1.0; DIMENSION]);
    let model_hash = Digest(read_model(&shell.directory.join("new.safetensors")).get_hash());
    let list_paths = |hash: Digest| {
        let nodes = cluster.list_nodes(Role::Coordinator).into_iter();
        let directories = nodes.map(|node| cluster.get_directory().get_node(node).get_data_path());
        Vec::from_iter(directories.map(|path| path.join(format!("blobs/{hash}"))))
    };
    let count_copies = |hash| list_paths(hash).iter().filter(|it| it.exists()).count();

    let failpoint = cluster.get_directory().get_path().join("model_order");
    std::fs::write(&failpoint, "fail").unwrap();
    let script =
        "exec proofgate operator load-model new.safetensors --after-current-round --timeout 10m";
    let mut command = shell.build_command(script).spawn().unwrap();
    wait_until("the model is copied", async || {
        count_copies(model_hash) == 3
    })
    .await;
    let garbage = Digest::compute(b"garbage");
    for path in list_paths(garbage) {
        std::fs::write(path, "garbage").unwrap();
    }
    wait_until("the garbage is collected", async || {
        cluster.run_round(&banks).await;
        count_copies(garbage) == 0
    })
    .await;
    let copy_count = count_copies(model_hash);
    std::fs::remove_file(failpoint).unwrap();
    assert!(command.wait().unwrap().success());
    assert_eq!(copy_count, 3);
}
