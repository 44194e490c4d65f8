//! Opens the stored data of every release. `tests/fixtures/create.sh` wrote the archives.

use proofgate_core::{
    BankId, Charter, CoordinatorId, OperatorKey, Principal, Role, Signed, encoding,
    state::{Operation, Order},
};
use proofgate_model::{OptimizerState, RULES_VERSION};
use proofgate_proto::{get_endpoint, load_consortium, operator::SignCharter};
use proofgate_sim::{ClusterDirectory, LocalCluster};
use proofgate_transport::pki::{Authority, issue_identity};

use crate::deployment::run_guide_block;
use crate::support::{
    TIMEOUT, assert_contains,
    command::{BINARY, Shell},
    read_model, wait_until,
};

pub fn extract_fixture(version: impl std::fmt::Display) -> (tempfile::TempDir, Shell) {
    let directory = tempfile::tempdir().unwrap();
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
    Shell::new(directory.path())
        .run_script(&format!("tar xf '{fixtures}/version-{version}.tar.xz'"));
    let shell = Shell::new(directory.path().join("cluster"));
    (directory, shell)
}

#[test]
fn the_public_files_of_version_1_verify() {
    let (_directory, shell) = extract_fixture(1);
    assert_contains(
        &shell.run_script("proofgate receipt verify receipt.json --consortium consortium.toml"),
        "of bank 1 in round 1",
    );
    let report =
        shell.read_json("proofgate audit verify round.audit --receipt receipt.json --json");
    assert_eq!(report["verified_proof_count"], 2);
    let verified = shell.run_script("proofgate audit verify-export export --allow-unsigned");
    assert_contains(&verified, "not checked: the settings and the roster");
    let model = read_model(&shell.directory.join("export/models/1.safetensors"));
    assert_eq!(model.to_flat(), [0.0, 0.0, 0.0, 2.0]);
    assert_eq!(
        report["model_hash"],
        proofgate_core::Digest(model.get_hash()).to_string()
    );
    let optimizer_state = std::fs::read(shell.directory.join("export/models/1.optimizer")).unwrap();
    assert!(
        !OptimizerState::decode(optimizer_state.into())
            .unwrap()
            .is_empty()
    );
}

/// Opens the fixture's cluster, which stopped in round 3.
pub async fn open_fixture_cluster(shell: &Shell) -> LocalCluster {
    // The archived certificates expire, so the archived keys get new ones.
    let directory = ClusterDirectory::open(&shell.directory).unwrap();
    let authority = Authority::create(&directory.get_authority_path()).unwrap();
    for node in directory.list_nodes().unwrap() {
        issue_identity(&authority, &node.get_identity_path(), node.node).unwrap();
        // Each fixed port may be in use, and no test reads this one.
        node.update_config(|config| config.monitor_address = None)
            .unwrap();
    }
    for (path, principal) in [
        ("operator/identity", Principal::new(Role::Operator, 1)),
        ("banks/1/identity", BankId(1).into()),
        ("banks/2/identity", BankId(2).into()),
        ("banks/3/identity", BankId(3).into()),
    ] {
        issue_identity(&authority, &shell.directory.join(path), principal).unwrap();
    }
    // The addresses are part of the log, so up to four tests of one fixture run in turn.
    let deadline = tokio::time::Instant::now() + 6 * TIMEOUT;
    loop {
        match LocalCluster::open(BINARY, &shell.directory) {
            Ok(cluster) => return cluster,
            Err(error) => assert!(tokio::time::Instant::now() < deadline, "{error:#}"),
        }
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

/// One coordinator tells the operator the next round, and could put off the checks of evidence for good.
async fn assert_distant_charter_is_refused(cluster: &LocalCluster) {
    let session = cluster.open_operator().unwrap().get_session().clone();
    let committee = session.get_committees().get_latest().clone();
    let key = session.get_identity().get_public_key();
    let request = SignCharter(Charter {
        cluster_id: committee.cluster_id,
        first_round: 1 << 60,
        participant_floor: 2,
        operators: vec![OperatorKey { id: 1, key }],
    });
    let endpoint = get_endpoint(&committee.members[0]);
    wait_until("the refusal of the charter", async || {
        let answer = session
            .get_client()
            .call(&endpoint, request.clone(), TIMEOUT);
        answer.await.unwrap_err().message().contains("first_round")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_guide_upgrades_a_cluster_of_version_1_in_the_middle_of_a_round() {
    let (_directory, shell) = extract_fixture(1);
    let cluster = open_fixture_cluster(&shell).await;
    let (verifier, _) = cluster.add_node(Role::Verifier).unwrap();
    // The coordinator that the operator calls first denies the upgrade to `consortium update`.
    let (adversary, failpoints) = (
        Principal::new(Role::Coordinator, 2),
        tempfile::tempdir().unwrap(),
    );
    let failpoint = failpoints.path().join("list_orders");
    std::fs::write(&failpoint, "fail").unwrap();
    cluster.set_environment(
        adversary,
        "PROOFGATE_FAILPOINTS",
        failpoints.path().to_str(),
    );
    for node in cluster
        .list_nodes(Role::Coordinator)
        .into_iter()
        .chain([verifier])
    {
        cluster.start_node(node).unwrap();
    }
    cluster.wait_for_leader().await.unwrap();
    let operator = Shell::from_config(&cluster.get_directory().get_operator_config_path())
        .with_variable("FLOOR", 2);
    operator.expect_error(
        "proofgate operator resume",
        "run `proofgate operator upgrade` first",
    );
    assert_contains(&operator.run_script("proofgate status"), "upgrade_needed");

    assert_distant_charter_is_refused(&cluster).await;

    operator.run_script("mkdir -p sites/2; cp ../nodes/verifier-1/identity/identity.crt sites/2");
    operator.expect_error(
        "proofgate operator upgrade --participant-floor 3",
        "but 2 banks are enrolled",
    );
    run_guide_block(&operator, "upgrade");
    operator.expect_error(
        "proofgate operator upgrade --participant-floor 2",
        "pinned already",
    );
    assert_contains(
        &operator.run_script("proofgate operator registry"),
        "verifier-1 at site 2",
    );
    let consortium = load_consortium(&cluster.get_directory().get_consortium_path()).unwrap();
    assert_eq!(consortium.get_charter().unwrap().participant_floor, 2);
    std::fs::remove_file(failpoint).unwrap();
    operator.expect_error(
        "echo min_participants = 1 > low.toml; proofgate operator configure low.toml",
        "participant_floor",
    );

    // The nodes replay their version-1 logs under the updated file.
    for node in cluster.list_nodes(Role::Coordinator) {
        cluster.restart_node(node).unwrap();
    }
    let session = cluster.open_operator().unwrap().get_session().clone();
    let await_certificate = async |round| {
        let certified = tokio::time::timeout(TIMEOUT, session.await_certificate(round, None, None));
        assert!(
            certified
                .await
                .unwrap()
                .unwrap()
                .certificate
                .statement
                .get_publication()
                .is_some()
        );
    };
    await_certificate(3).await;

    // The cluster grows to four, and round 4 needs the newcomer.
    let (newcomer, member) = cluster.add_node(Role::Coordinator).unwrap();
    cluster.start_node(newcomer).unwrap();
    operator.write_file("new.toml", toml::to_string(&member.unwrap()).unwrap());
    operator.run_script("proofgate operator add-coordinator new.toml");
    for node in cluster.list_nodes(Role::Coordinator) {
        wait_until(&format!("{node} sees four voters"), async || {
            let status = cluster.get_status(node).await;
            status.is_ok_and(|status| status.is_ready && status.voters.len() == 4)
        })
        .await;
    }
    cluster.kill_node(Principal::new(Role::Coordinator, 1));
    operator.run_script("proofgate operator resume --rounds 1");
    let submit = async |id| {
        let bank = cluster.open_bank(BankId(id)).unwrap();
        let round = bank.await_next_round().await.unwrap();
        assert_eq!(round.get_number(), 4);
        bank.submit(&round, vec![1_i16; 4]).await.unwrap();
    };
    tokio::join!(submit(1), submit(2));
    await_certificate(4).await;
    for (round, order_count) in [(1, 0), (3, 0), (4, 5)] {
        operator.run_script(&format!(
            "proofgate audit fetch --round {round} --output ../fetched.audit"
        ));
        let report = shell.read_json("proofgate audit verify fetched.audit --json");
        assert_eq!(report["verified_order_count"], order_count, "round {round}");
    }
    shell.run_script("proofgate audit verify round.audit --receipt receipt.json");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_version_1_completes_its_interrupted_round() {
    let (_directory, shell) = extract_fixture(1);
    let cluster = open_fixture_cluster(&shell).await;
    let operator = cluster.start().await.unwrap();
    let session = operator.get_session();

    // No bank runs, so both updates come from the stored bodies. The mean is 3 and the velocity 2.
    tokio::time::timeout(TIMEOUT, session.await_certificate(3, None, None))
        .await
        .unwrap()
        .unwrap();
    assert_eq!(
        session.get_model(Some(3)).await.unwrap().to_flat(),
        [0.0, 0.0, 0.0, 2.0 + 0.5 * 2.0 + 3.0]
    );
    for node in cluster.list_nodes(Role::Coordinator) {
        let alarms = cluster.get_status(node).await.unwrap().alarms;
        let kinds = Vec::from_iter(alarms.iter().map(|alarm| alarm.kind.as_str()));
        assert_eq!(kinds, ["single_key_authority"]);
    }
    shell.run_script(
        "proofgate operator --config operator/operator.toml export --output export
        proofgate audit fetch --config operator/operator.toml --round 1 --proofs --output fetched.audit
        proofgate audit verify fetched.audit --receipt receipt.json",
    );

    // Only the saved submission can restore a deleted receipt.
    let bank = cluster.open_bank(BankId(1)).unwrap();
    assert_eq!(bank.get_session().get_ended_round(), 2);
    std::fs::remove_file(bank.get_receipt_path(3)).unwrap();
    operator
        .operate(Operation::Resume { round_limit: None })
        .await
        .unwrap();
    bank.await_next_round().await.unwrap();
    assert!(bank.find_receipt(3).await.is_some());
}

/// The hashes are those that release 0.2 publishes, with its own defaults.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_version_2_completes_its_interrupted_round() {
    let (_directory, shell) = extract_fixture(2);
    let report =
        shell.read_json("proofgate audit verify round.audit --receipt receipt.json --json");
    assert_eq!(report["verified_proof_count"], 2);
    let exported = read_model(&shell.directory.join("export/models/1.safetensors"));
    assert_eq!(
        proofgate_core::Digest(exported.get_hash()).to_string(),
        "2f2b80285eb9fea9f89c4b455c17e5bfe0fba66f22a62ff3a49f044115fb5bbe"
    );

    let cluster = open_fixture_cluster(&shell).await;
    let operator = cluster.start().await.unwrap();
    let session = operator.get_session();
    tokio::time::timeout(TIMEOUT, session.await_certificate(3, None, None))
        .await
        .unwrap()
        .unwrap();
    let model = session.get_model(Some(3)).await.unwrap();
    assert_eq!(
        proofgate_core::Digest(model.get_hash()).to_string(),
        "b74c148d6d8408d390ec1c98274fc97754d858c11fb36199df7984c75a587b85"
    );
    for node in cluster.list_nodes(Role::Coordinator) {
        let alarms = cluster.get_status(node).await.unwrap().alarms;
        let kinds = Vec::from_iter(alarms.iter().map(|alarm| alarm.kind.as_str()));
        assert_eq!(kinds, ["single_key_authority"]);
    }

    let mut settings = operator.get_administration().await.unwrap().settings;
    assert_eq!(settings.training.version.replace(RULES_VERSION), None);
    operator
        .operate(Operation::Resume {
            round_limit: Some(1),
        })
        .await
        .unwrap();
    // The order to resume selects the latest rules, and keeps every setting.
    assert_eq!(
        operator.get_administration().await.unwrap().settings,
        settings
    );
    let submit = async |id| {
        let bank = cluster.open_bank(BankId(id)).unwrap();
        let round = bank.await_next_round().await.unwrap();
        assert_eq!(round.get_number(), 4);
        assert!(bank.find_receipt(3).await.is_some());
        bank.submit(&round, vec![1_i16; 4]).await.unwrap();
    };
    tokio::join!(submit(1), submit(2));
    tokio::time::timeout(TIMEOUT, session.await_certificate(4, None, None))
        .await
        .unwrap()
        .unwrap();
    for round in [1, 3, 4] {
        shell.run_script(&format!(
            "proofgate audit fetch --config operator/operator.toml --round {round} --proofs --output fetched.audit
            proofgate audit verify fetched.audit"
        ));
    }
}

/// Starts a cluster that `create.sh` has stopped in round 12, and checks that it publishes `expected_hash`.
async fn complete_round_12(shell: &Shell, expected_hash: &str) -> LocalCluster {
    let report =
        shell.read_json("proofgate audit verify round.audit --receipt receipt-11-1.json --json");
    assert_eq!(report["verified_proof_count"], 6);
    assert_eq!(report["weights"], serde_json::json!([9, 9, 9, 1, 1, 1]));

    let cluster = open_fixture_cluster(shell).await;
    let evicted = Principal::new(Role::Coordinator, 4);
    let nodes = [Role::Coordinator, Role::Verifier].map(|role| cluster.list_nodes(role));
    for node in nodes.concat().into_iter().filter(|&node| node != evicted) {
        cluster.start_node(node).unwrap();
    }
    let session = cluster.open_operator().unwrap().get_session().clone();
    tokio::time::timeout(TIMEOUT, session.await_certificate(12, None, None))
        .await
        .unwrap()
        .unwrap();
    let model = session.get_model(Some(12)).await.unwrap();
    assert_eq!(
        proofgate_core::Digest(model.get_hash()).to_string(),
        expected_hash
    );
    cluster
}

/// The hash is the one that release 0.4 publishes, with `step_bits` and a stored remainder.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_version_4_completes_its_interrupted_round() {
    let (_directory, shell) = extract_fixture(4);
    shell.run_script("proofgate audit verify-export export");
    let expected_hash = "9d049a5f7a5a4a7811ce76c8501f26a42726c03087517de1b92504a2d4839193";
    let cluster = complete_round_12(&shell, expected_hash).await;

    let operator = shell.with_variable("PROOFGATE_CONFIG", "operator/operator.toml");
    let log = operator.run_script("proofgate operator log");
    for expected in ["add operator-2", "(refused: round 99 is not in progress)"] {
        assert_contains(&log, expected);
    }
    // The next round has the rules of this release, and starts from the optimizer state of 0.4.
    operator.run_script("proofgate operator resume --rounds 1");
    let submit = async |id| {
        let bank = cluster.open_bank(BankId(id)).unwrap();
        let round = bank.await_next_round().await.unwrap();
        assert_eq!(round.get_number(), 13);
        assert!(bank.find_receipt(12).await.is_some());
        bank.submit(&round, vec![1_i16; 4]).await.unwrap();
    };
    tokio::join!(submit(1), submit(2), submit(3));
    let session = cluster.open_operator().unwrap().get_session().clone();
    let ended = tokio::time::timeout(TIMEOUT, session.await_certificate(13, None, None));
    let certificate = ended.await.unwrap().unwrap().certificate;
    assert!(certificate.statement.get_publication().is_some());
    operator.run_script(
        "for round in 12 13; do
            proofgate audit fetch --round $round --proofs --output fetched.audit
            proofgate audit verify fetched.audit
        done
        proofgate operator rollback 7
        proofgate operator export --output export
        proofgate audit verify-export export
        cmp export/models/7.safetensors export/models/14.safetensors",
    );
}

/// The hash is the one that release 0.3 publishes, with its own defaults.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_version_3_completes_its_interrupted_round() {
    let (_directory, shell) = extract_fixture(3);
    shell.run_script("proofgate audit verify-export export --allow-unsigned");
    let expected_hash = "690b6d8f43035d3c13d5a08c51b4253d29ef22b1b93a032e1ff4df0a9836d281";
    let _cluster = complete_round_12(&shell, expected_hash).await;

    let operator = shell.with_variable("PROOFGATE_CONFIG", "operator/operator.toml");
    let checkpoints = operator.run_script("proofgate operator checkpoints");
    assert_contains(&checkpoints, "6 checkpoints, one per 24s");
    // The log also replays into checkpoints that release 0.3 has deleted.
    let listed = checkpoints
        .lines()
        .filter_map(|line| line.strip_prefix("round ")?.split(' ').next());
    assert_eq!(Vec::from_iter(listed), ["12", "11", "9", "7"]);
    let roster = operator.run_script("proofgate operator roster");
    for expected in [
        "size 60000, weight 9",
        "revoked key",
        "revoked coordinator-4",
    ] {
        assert_contains(&roster, expected);
    }
    operator.run_script(
        "for round in 11 12; do
            proofgate audit fetch --round $round --proofs --output fetched.audit
            proofgate audit verify fetched.audit --receipt receipt-$round-1.json
        done",
    );
    assert_contains(
        &operator.run_script("proofgate operator rollback 7"),
        "round 13 certifies it",
    );
    operator.run_script(
        "proofgate operator export --output export
        proofgate audit verify-export export
        cmp export/models/7.safetensors export/models/13.safetensors",
    );
}

#[test]
fn the_directories_of_earlier_releases_are_salvaged() {
    for version in 1..=5 {
        let (_directory, shell) = extract_fixture(version);
        let output = shell.run_script(
            "proofgate audit salvage . --unsigned --output salvaged
            proofgate audit verify-export salvaged --allow-unsigned",
        );
        assert!(!output.contains("up to round 0"), "{output}");
    }
}

/// Release 0.3 signed no manifest, and wrote models before the index.
#[test]
fn an_unsigned_export_must_follow_from_its_orders() {
    let (_directory, shell) = extract_fixture(3);
    let verify_copy = |change: &str| {
        format!(
            "rm -rf copy; cp -r export copy; (cd copy; {change}); proofgate audit verify-export copy --allow-unsigned"
        )
    };
    let interrupted = shell.run_script(&verify_copy(
        "cp models/11.safetensors models/12.safetensors",
    ));
    assert_contains(&interrupted, "not checked: the files of round 12");
    let orders = std::fs::read(shell.directory.join("export/orders.bin")).unwrap();
    let mut orders: Vec<Signed<Order>> = encoding::decode_versioned(1, &orders).unwrap();
    orders.pop();
    shell.write_file("older.bin", encoding::encode_versioned(1, &orders));
    for (change, expected) in [
        ("cp ../older.bin orders.bin", "is older than round 11"),
        (
            r"printf '\001\000' > orders.bin; rm roster.json",
            "has no order",
        ),
        (
            r#"sed -i 's/"coordinator-4"/&, "verifier-2"/' roster.json"#,
            "roster.json does not follow",
        ),
        (
            r#"sed -i 's/"drained_nodes": \[/&"verifier-2"/' roster.json"#,
            "roster.json does not follow",
        ),
    ] {
        shell.expect_error(&verify_copy(change), expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_eviction_keeps_the_pause_of_version_1() {
    let (_directory, shell) = extract_fixture(1);
    let cluster = open_fixture_cluster(&shell).await;
    let operator = cluster.start().await.unwrap();
    let certified = operator.get_session().await_certificate(3, None, None);
    tokio::time::timeout(TIMEOUT, certified)
        .await
        .unwrap()
        .unwrap();
    operator.evict_coordinator(CoordinatorId(3)).await.unwrap();
    cluster.kill_node(Principal::new(Role::Coordinator, 3));
    assert_eq!(
        operator.get_administration().await.unwrap().round_limit,
        Some(0)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replacement_keeps_its_site_in_a_cluster_of_version_1() {
    let (_directory, shell) = extract_fixture(1);
    let cluster = open_fixture_cluster(&shell).await;
    let operator = cluster.start().await.unwrap();
    let (newcomer, member) = cluster.add_node(Role::Coordinator).unwrap();
    cluster.start_node(newcomer).unwrap();
    let (old, new) = (CoordinatorId(3), member.unwrap());
    (operator
        .operate(Operation::ReplaceCoordinator { old, new })
        .await)
        .unwrap();
    wait_until("the leaver is revoked", async || {
        let administration = operator.get_administration().await.unwrap();
        administration.roster.is_revoked(old.into())
    })
    .await;
    cluster.kill_node(old.into());
    // A snapshot is valid only if its registry follows from the orders.
    let registry = operator.get_administration().await.unwrap().registry;
    assert_eq!(registry.get_site(newcomer), Some(proofgate_core::SiteId(3)));
    assert_eq!(
        operator.get_ordered_state().await.unwrap().registry,
        *registry
    );
    operator.evict_coordinator(CoordinatorId(1)).await.unwrap();
    cluster.kill_node(Principal::new(Role::Coordinator, 1));
    assert_eq!(
        operator.get_administration().await.unwrap().registry,
        registry
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_disk_is_refilled_after_an_eviction_by_release_0_2() {
    let (_directory, shell) = extract_fixture("2-evicted");
    let cluster = open_fixture_cluster(&shell).await;
    let operator = cluster.start().await.unwrap();
    let [first, second] = [1, 2].map(|id| Principal::new(Role::Coordinator, id));
    cluster.wipe_node(first).unwrap();
    cluster.start_node(first).unwrap();
    let is_ready = async || (cluster.get_status(first).await).is_ok_and(|status| status.is_ready);
    wait_until("the empty coordinator has rejoined", is_ready).await;
    cluster.kill_node(second);
    operator.operate(Operation::Pause).await.unwrap();
}
