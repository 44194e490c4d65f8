//! The export under changes of settings, failures and interruptions, and the restore from it.

use std::time::Duration;

use proofgate_core::{CoordinatorId, Principal, Role, RoundSettings};
use proofgate_sim::workload::Topology;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::support::{
    DIMENSION, assert_contains,
    cluster::{TestCluster, create_settings},
    command::Shell,
    parse_principal, wait_until, write_model,
};

const EXPORT: &str = "proofgate operator export --output export";
/// Only an export over rounds that have expired since the previous one may fail. It has written all the rest.
pub const EXPORT_OVER_GAP: &str = r#"proofgate operator export --output export 2> errors ||
    { cat errors >&2; grep -q '^- ' errors; test -z "$(grep '^- ' errors | grep -v 'the audit bundles of .* for good')"; }"#;
pub const VERIFY: &str = "proofgate audit verify-export export --consortium ../consortium.toml";

async fn start_four_coordinators(ingest_nodes: u32, settings: RoundSettings) -> TestCluster {
    let topology = Topology {
        coordinators: 4,
        ingest_nodes,
        ..Topology::default()
    };
    TestCluster::from_topology(topology, settings)
        .start_nodes()
        .await
}

pub fn create_retaining_settings(retained_rounds: u32) -> RoundSettings {
    RoundSettings {
        retained_rounds,
        retain_proofs: true,
        ..create_settings()
    }
}

fn configure(cluster: &TestCluster, changes: &str) {
    cluster.operator_shell.write_file("change.toml", changes);
    cluster.run_operator("configure change.toml");
}

pub fn count_exported_proofs(shell: &Shell, round: u64) -> u64 {
    let audit = format!(
        "proofgate audit verify export/audits/{round}.audit --consortium ../consortium.toml --json"
    );
    shell.read_json(&audit)["verified_proof_count"]
        .as_u64()
        .unwrap()
}

fn list_coordinators(cluster: &TestCluster) -> Vec<Principal> {
    let committees = cluster.operator.get_session().get_committees();
    Vec::from_iter(
        committees
            .get_latest()
            .members
            .iter()
            .map(|member| member.id.into()),
    )
}

/// Replaces `old` by a new coordinator, and then deletes its data.
async fn replace_coordinator(cluster: &TestCluster, old: Principal) {
    let (new, member) = cluster.add_coordinator();
    cluster.start_node(new).unwrap();
    (cluster.operator_shell).write_file("new.toml", toml::to_string(&member).unwrap());
    cluster.run_operator(&format!("replace-coordinator {old} --with new.toml"));
    let is_replaced = |status: &proofgate_proto::status::ClusterStatus| {
        let votes = |node: Principal| status.voters.contains(&CoordinatorId(node.id));
        votes(new) && !votes(old)
    };
    cluster
        .wait_for_status("the newcomer votes", is_replaced)
        .await;
    cluster.wipe_node(old).unwrap();
    cluster
        .operator_shell
        .run_script("proofgate consortium update");
}

async fn wait_until_voter(cluster: &TestCluster, node: Principal) {
    let is_ready = async || {
        cluster
            .get_status(node)
            .await
            .is_ok_and(|status| status.is_ready)
    };
    wait_until(&format!("{node} is ready"), is_ready).await;
}

/// Restores the export of `lost` in a new cluster, and checks the hash of its model.
pub async fn restore_export(
    lost: &TestCluster,
    expected_hash: proofgate_core::Digest,
) -> TestCluster {
    let restored = TestCluster::create(0, 0, create_settings());
    for node in restored.list_nodes(Role::Coordinator) {
        restored.start_node(node).unwrap();
    }
    restored.wait_for_leader().await.unwrap();
    let export = lost.operator_shell.directory.join("export");
    let banks = (1..=5).map(|id| format!("--banks ../banks/{id}/identity/identity.crt"));
    let command = format!(
        "restore '{}' {} {}",
        export.display(),
        lost.format_old_consortium(),
        Vec::from_iter(banks).join(" ")
    );
    // A restore can be repeated.
    for _ in 0..2 {
        assert_contains(&restored.run_operator(&command), &expected_hash.to_string());
    }
    restored
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_follows_changed_settings_while_a_node_is_down() {
    let settings = RoundSettings {
        retained_rounds: 1,
        ..create_settings()
    };
    let cluster = start_four_coordinators(0, settings).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    cluster.run_operator("checkpoints --interval 10s");
    let (initial, _) = cluster
        .operator
        .get_ordered_state()
        .await
        .unwrap()
        .initial_model
        .unwrap();
    for _ in 0..4 {
        cluster.run_round(&banks[..2]).await;
    }
    // Round 2 is a checkpoint, whose audit data the longer retention lists again.
    configure(&cluster, "retained_rounds = 12\nretain_proofs = true");
    cluster.run_round(&banks[..2]).await;
    configure(&cluster, "retain_proofs = false");
    let session = cluster.operator.get_session();
    let checkpoint = session.list_certificates(2, 2).await.unwrap().remove(0);
    let aggregate = checkpoint.statement.get_publication().unwrap().aggregate;
    let (expired, _) = session.get_model_state(Some(1)).await.unwrap();
    // They have expired, but are deleted only a round later.
    cluster.kill_nodes();
    for node in cluster.list_nodes(Role::Coordinator) {
        let blobs = cluster
            .get_directory()
            .get_node(node)
            .get_data_path()
            .join("blobs");
        for blob in [aggregate, expired.model] {
            _ = std::fs::remove_file(blobs.join(blob.hash.to_string()));
        }
    }
    cluster.start().await.unwrap();
    cluster.kill_node(parse_principal("coordinator-4"));

    assert_contains(&shell.run_script(EXPORT), "3 models and 2 audit bundles");
    shell.run_script(VERIFY);
    assert_eq!(
        [4, 5].map(|round| count_exported_proofs(shell, round)),
        [0, 2]
    );
    let download = session.download(&[], initial.model).await;
    assert!(
        matches!(download, Err(proofgate_client::Error::NotFound(_))),
        "{download:?}"
    );
    shell.expect_error(
        "proofgate audit fetch --round 4 --proofs --output audit",
        "retain_proofs",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retained_proofs_survive_the_loss_of_every_node_in_turn() {
    let cluster = start_four_coordinators(2, create_retaining_settings(2)).await;
    let shell = &cluster.operator_shell;
    cluster.run_round(&cluster.open_banks()).await;
    let coordinators = cluster.list_nodes(Role::Coordinator);
    let has_proofs = |node| {
        let bodies = cluster
            .get_directory()
            .get_node(node)
            .get_data_path()
            .join("bodies");
        let mut paths = std::fs::read_dir(bodies)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths.any(|path| {
            path.extension()
                .is_some_and(|extension| extension == "proofs")
        })
    };
    wait_until("every coordinator has proofs", async || {
        coordinators.iter().copied().all(has_proofs)
    })
    .await;
    for node in cluster.list_nodes(Role::Ingest) {
        cluster.wipe_node(node).unwrap();
    }
    for &node in &coordinators[..2] {
        cluster.wipe_node(node).unwrap();
        cluster.start_node(node).unwrap();
        wait_until_voter(&cluster, node).await;
    }
    for &node in &coordinators[2..] {
        replace_coordinator(&cluster, node).await;
    }
    shell.run_script(EXPORT);
    assert_eq!(count_exported_proofs(shell, 1), 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_names_what_it_lacks_and_the_next_one_repairs_it() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(2)).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    cluster.run_round(&banks[..2]).await;
    let move_bodies = |from: &str, to: &str| {
        cluster.kill_nodes();
        for node in cluster.list_nodes(Role::Coordinator) {
            let script = format!("rm -rf data/{to}; mv data/{from} data/{to}");
            cluster.get_node_shell(node).run_script(&script);
        }
    };
    move_bodies("bodies", "unmounted");
    cluster.start().await.unwrap();
    shell.expect_error(EXPORT, "the proofs of round 1: no node stores");
    assert_contains(&shell.run_script(VERIFY), "missing: the proofs of round 1");

    move_bodies("unmounted", "bodies");
    cluster.start().await.unwrap();
    shell.run_script(EXPORT);
    assert_eq!(count_exported_proofs(shell, 1), 2);
    for damage in [
        "truncate --size=-1 audits/1.audit",
        "truncate --size=-1 certificates.json",
        "echo > models/1.safetensors",
        "rm models/0.optimizer orders.bin",
        "echo [] > operations.json",
        r#"sed -i 's/"first_round": 1/"first_round": 2/' roster.json"#,
        r#"sed -i 's/"audit_rounds":\[1\]/"audit_rounds":[]/' certificates.json; rm audits/1.audit"#,
    ] {
        shell.expect_error(&format!("(cd export; {damage}); {VERIFY}"), "is invalid");
        let verified = shell.run_script(&format!("{EXPORT}; {VERIFY}"));
        assert!(!verified.contains("missing"), "{damage}: {verified}");
        assert_eq!(count_exported_proofs(shell, 1), 2);
    }

    // A directory in the way stops the export before its commit, and then after it.
    cluster.run_operator("revoke bank-5");
    cluster.run_round(&banks[..2]).await;
    for (obstacle, ended_round) in [(".staging/roster.json", 1), ("models/2.optimizer", 2)] {
        shell.expect_error(
            &format!("mkdir -p export/{obstacle}/file; {EXPORT}"),
            "cannot write",
        );
        shell.run_script(&format!("rm -r export/{obstacle}"));
        let expected = format!("certificates up to round {ended_round}");
        assert_contains(&shell.run_script(VERIFY), &expected);
    }
    shell.run_script(&format!("{EXPORT}; {VERIFY}; test ! -e export/.staging"));

    // The initial model has expired after the next round.
    cluster.run_round(&banks[..2]).await;
    shell.expect_error(
        "proofgate operator rollback 0",
        "does not keep the model of round 0",
    );
    cluster.run_operator("rollback 0 --export export");
    shell.run_script("proofgate model get --output model; cmp model export/models/0.safetensors");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn half_of_the_coordinators_give_out_what_a_new_cluster_continues_from() {
    let cluster = start_four_coordinators(0, create_retaining_settings(2)).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    shell.write_file("sizes.csv", "1,9000\n2,8000\n3,7000\n4,100\n5,50");
    cluster.run_operator("set-sizes sizes.csv");
    cluster.run_round(&banks).await;
    shell.run_script(EXPORT);
    cluster.run_operator("checkpoints --keep 7 --interval 2h");
    let certificate = cluster.run_round(&banks).await.certificate;
    let expected_hash = certificate.statement.state.model.hash;
    let has_model =
        |status: &proofgate_proto::status::ClusterStatus| status.model_hash == Some(expected_hash);
    cluster
        .wait_for_every_status("round 2 is applied", has_model)
        .await;
    for lost in ["coordinator-1", "coordinator-2"] {
        cluster.wipe_node(parse_principal(lost)).unwrap();
    }

    shell.expect_error(
        &format!("{EXPORT} --timeout 10s"),
        "any round after round 2",
    );
    assert_contains(&shell.run_script(VERIFY), "the audits of 2 of the 2");
    for survivor in ["coordinator-3", "coordinator-4"] {
        cluster.restart_node(parse_principal(survivor)).unwrap();
    }
    for round in [1, 2] {
        cluster.get_bank_shell(1).run_script(&format!(
            "proofgate model get --round {round} --output model
            cmp model ../../operator/export/models/{round}.safetensors"
        ));
    }
    cluster.kill_nodes();

    let restored = restore_export(&cluster, expected_hash).await;
    assert_contains(
        &restored.run_operator("checkpoints"),
        "7 checkpoints, one per 2h",
    );
    assert_contains(&restored.run_operator("roster"), "size 9000");
    let settings = restored
        .operator
        .get_administration()
        .await
        .unwrap()
        .settings;
    assert_eq!(
        (settings.retained_rounds, settings.retain_proofs),
        (2, true)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_export_of_a_random_history_verifies_and_restores() {
    let seed = std::env::var("PROOFGATE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(seed);
    let cluster = start_four_coordinators(0, create_retaining_settings(2)).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    let session = cluster.operator.get_session();
    shell.run_script(EXPORT);
    let first_action = rng.random_range(0..4);
    for step in 0..8 {
        cluster.open_held_round().await;
        let round = banks[0].await_next_round().await.unwrap();
        let update = vec![step + 1_i16; crate::support::DIMENSION];
        banks[0].submit(&round, update).await.unwrap();
        cluster.end_round(&banks[0], &round).await;
        session.follow_committee().await.unwrap();
        let node = list_coordinators(&cluster)[rng.random_range(0..4)];
        let action = (first_action + step) % 4;
        println!("seed {seed}, step {step}: action {action} with {node}");
        match action {
            0 => {
                let (count, has_proofs) = (rng.random_range(1..6), rng.random_bool(0.5));
                configure(
                    &cluster,
                    &format!("retained_rounds = {count}\nretain_proofs = {has_proofs}"),
                );
                cluster.run_operator(&format!(
                    "checkpoints --interval {}s",
                    rng.random_range(5..20)
                ));
            }
            1 => {
                let rounds = cluster.operator.list_restorable_rounds().await.unwrap();
                cluster.run_operator(&format!(
                    "rollback {}",
                    rounds[rng.random_range(0..rounds.len())]
                ));
            }
            2 => replace_coordinator(&cluster, node).await,
            _ => cluster.kill_node(node),
        }
        let mut command = shell.build_command(&format!("exec {EXPORT}"));
        let mut interrupted = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..400))).await;
        interrupted.kill().unwrap();
        interrupted.wait().unwrap();
        shell.run_script(VERIFY);
        if rng.random_bool(0.5) {
            shell.run_script(&format!("{EXPORT_OVER_GAP}; {VERIFY}"));
        }
        if action == 3 {
            cluster.start_node(node).unwrap();
            wait_until_voter(&cluster, node).await;
        }
    }
    // The export fails if it lacks anything that every setting since has retained.
    println!(
        "{}",
        shell.run_script(&format!(
            "{EXPORT_OVER_GAP}; {VERIFY}; proofgate operator log"
        ))
    );
    let (state, _) = session.get_model_state(None).await.unwrap();
    cluster.kill_nodes();
    restore_export(&cluster, state.model.hash).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_model_raises_an_alarm_and_the_export_has_the_earlier_ones() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    cluster.run_round(&banks).await;
    let ended = cluster.run_round(&banks).await;
    let lost_hash = ended.certificate.statement.state.model.hash;
    cluster.kill_nodes();
    let coordinators = cluster.list_nodes(Role::Coordinator);
    for &node in &coordinators {
        (cluster.get_node_shell(node)).run_script(&format!("rm -f data/blobs/{lost_hash}"));
    }
    for &node in &coordinators {
        cluster.start_node(node).unwrap();
    }
    let has_alarm = async || {
        shell
            .run_script("proofgate status")
            .contains("missing_model")
    };
    wait_until("an alarm names the model", has_alarm).await;
    shell.expect_error(&format!("{EXPORT} --timeout 10s"), "the model of round 2");
    shell.run_script(&format!("{VERIFY}; test -e export/models/1.safetensors"));
    cluster.run_operator("rollback 1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_drops_an_initial_model_that_was_replaced_before_round_1() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(1)).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    shell.run_script(EXPORT);
    write_model(&shell.directory.join("new.safetensors"), &[1.0; DIMENSION]);
    cluster.run_operator("load-model new.safetensors");
    let ordered = cluster.operator.get_ordered_state().await.unwrap();
    let initial = ordered.initial_model.unwrap().0.model;
    wait_until("the initial model has expired", async || {
        cluster.run_round(&banks).await;
        let retained = cluster.operator.read_retained(Vec::new(), &[]).await;
        !retained.unwrap().is_stored(initial)
    })
    .await;
    shell.run_script(&format!("{EXPORT_OVER_GAP}; {VERIFY}"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_from_survivors_has_an_order_that_no_log_has_kept() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell;
    let survivor = parse_principal("coordinator-3");
    cluster.kill_node(survivor);
    cluster.run_operator("revoke bank-3");
    let expected = cluster.operator.get_administration().await.unwrap().roster;
    for lost in ["coordinator-1", "coordinator-2"] {
        cluster.wipe_node(parse_principal(lost)).unwrap();
    }
    for node in cluster.list_nodes(Role::Coordinator) {
        cluster.start_node(node).unwrap();
    }
    shell.expect_error(&format!("{EXPORT} --timeout 10s"), "any later order");
    let roster: proofgate_core::state::Roster =
        serde_json::from_str(&shell.read_text("export/roster.json")).unwrap();
    assert_eq!(
        roster.exclusions.revoked_keys,
        expected.exclusions.revoked_keys
    );
    shell.expect_error(
        &format!("truncate --size=-1 export/orders.bin; {EXPORT} --timeout 10s"),
        "the export in export is damaged",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_names_the_rounds_that_have_expired_since_the_previous_one() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(1)).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    let export = format!("{EXPORT} 2>&1");
    cluster.run_round(&banks[..2]).await;
    assert!(!shell.run_script(&export).contains("lacks"));
    for _ in 0..3 {
        cluster.run_round(&banks[..2]).await;
    }
    let hole = "the audit bundles of rounds 2 to 3";
    shell.expect_error(EXPORT, &format!("{hole} for good"));
    assert!(!shell.run_script(&export).contains("lacks"));
    assert_contains(
        &shell.run_script(VERIFY),
        &format!("not included: {hole}\n"),
    );
}

/// Without its manifest, an export has the form that release 0.3 wrote.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_without_its_signature_passes_only_on_request() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    cluster.run_round(&cluster.open_banks()).await;
    let shell = &cluster.operator_shell;
    shell.run_script(&format!("{EXPORT}; rm export/audits/1.audit"));
    let index_path = "export/certificates.json";
    let mut index: serde_json::Value = serde_json::from_str(&shell.read_text(index_path)).unwrap();
    index["audit_rounds"] = serde_json::json!([]);
    shell.write_file(index_path, index.to_string());
    shell.expect_error(VERIFY, "has signed it");
    index.as_object_mut().unwrap().remove("manifest");
    index["format_version"] = 1.into();
    shell.write_file(index_path, index.to_string());
    shell.expect_error(VERIFY, "no operator has signed it");
    let report = shell.run_script(&format!("{VERIFY} --allow-unsigned"));
    assert_contains(&report, "not included: the audit bundles of round 1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_cluster_takes_the_step_that_the_lost_one_would_have() {
    let settings = RoundSettings {
        training: Default::default(),
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let banks = cluster.open_banks();
    for _ in 0..2 {
        cluster.run_round(&banks[..1]).await;
    }
    let certificate = cluster.run_round(&banks[..1]).await.certificate;
    cluster.operator_shell.run_script(EXPORT);
    let get_next_plan = async |cluster: &TestCluster| {
        cluster.open_held_round().await;
        let info = cluster.operator.get_session().get_round().await.unwrap();
        info.current.unwrap().announcement.statement.plan.clone()
    };
    let expected = get_next_plan(&cluster).await;
    cluster.kill_nodes();

    let restored = restore_export(&cluster, certificate.statement.state.model.hash).await;
    assert_eq!(get_next_plan(&restored).await, expected);
    restored.finish_round(&restored.open_banks()[..1]).await;
    restored
        .operator_shell
        .run_script(&format!("{EXPORT}; {VERIFY}"));
}
