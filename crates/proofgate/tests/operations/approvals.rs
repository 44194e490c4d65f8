//! Roles, proposals and approvals, through the command line.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use proofgate_client::{Operator, OperatorConfig};
use proofgate_core::{
    CoordinatorId, OperatorRole, Principal, Registration, Role, SiteId,
    state::{Operation, SignedProposal},
};
use proofgate_proto::operator::LimitSeals;
use proofgate_sim::workload::Topology;
use proofgate_transport::{Code, pki};

use crate::support::{
    DIMENSION, TIMEOUT, assert_contains,
    cluster::{TestCluster, create_settings},
    command::Shell,
    parse_principal,
    raw_connection::RawConnection,
    wait_until, write_model,
};

/// The RPCs that each role adds to those of the role before it.
const RPCS_BY_ROLE: [(OperatorRole, &str); 4] = [
    (OperatorRole::Reader, "GetPromotion ReadBlob"),
    (
        OperatorRole::Auditor,
        "GetRound AwaitCertificate ListCertificates GetAnnouncement ListOrders ReadProof GetChainHead ListRevokedCoordinators GetStatus GetRoundDetail ListBankOutcomes GetAdministration GetRetained ReportArchived ListIdentities",
    ),
    (
        OperatorRole::Operator,
        "Operate LoadModel FindOrder PublishRenewals",
    ),
    (OperatorRole::Admin, "SignCharter ReadState"),
];
/// Their handlers check the caller, or the signatures in the request.
const SELF_CHECKING_RPCS: &str = "GetRenewals ListTasks AddProposal ListProposals ReadTranscript LimitSeals Freeze Resolve SignReceipts SignAnnouncement InstallRestart";

/// Creates the directory of `operator-ID`, with a certificate that no order names.
pub fn create_operator(cluster: &TestCluster, id: u32) -> Shell {
    let (directory, principal) = (cluster.get_directory(), Principal::new(Role::Operator, id));
    let shell = Shell::new(directory.get_path().join(principal.to_string()));
    let authority = directory.load_authority().unwrap();
    pki::issue_identity(&authority, &shell.directory.join("identity"), principal).unwrap();
    shell.run_script("cp ../consortium.toml .; touch operator.toml");
    Shell::from_config(&shell.directory.join("operator.toml"))
}

pub fn format_addition(shell: &Shell, options: &str) -> String {
    let directory = shell.directory.display();
    format!("add-operator '{directory}/identity/identity.crt' {options}")
}

pub fn open_operator(shell: &Shell) -> Operator {
    Operator::open(&OperatorConfig::load(&shell.directory.join("operator.toml")).unwrap()).unwrap()
}

/// Returns the id of the new proposal.
pub fn propose(shell: &Shell, arguments: &str) -> String {
    let output = shell.run_script(&format!("proofgate operator propose {arguments}"));
    assert_contains(&output, "pending: 1 of 2 sites have approved");
    output.split_once("proposal ").unwrap().1[..32].to_owned()
}

pub fn approve(shell: &Shell, arguments: &str) -> String {
    shell.run_script(&format!("proofgate operator approve --yes {arguments}"))
}

/// Starts four coordinators, and raises the threshold to 2. Returns the admins of sites 1 to 4.
pub async fn start_shared_cluster() -> (TestCluster, [Shell; 4]) {
    let topology = Topology {
        coordinators: 4,
        verifiers: 0,
        ingest_nodes: 0,
        ..Topology::default()
    };
    let cluster = TestCluster::from_topology(topology, create_settings());
    let cluster = cluster.start_nodes().await;
    let admins = [1, 2, 3, 4].map(|id| match id {
        1 => cluster.operator_shell.clone(),
        _ => create_operator(&cluster, id),
    });
    admins[0].expect_error(
        "proofgate operator propose set-threshold 2",
        "0 sites have one",
    );
    for (admin, site) in admins.iter().zip(1..) {
        cluster.run_operator(&format_addition(
            admin,
            &format!("--role admin --site {site}"),
        ));
    }
    approve(&admins[1], &propose(&admins[0], "set-threshold 2"));
    (cluster, admins)
}

/// A new RPC of operators fails this test until it has a role.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_rpc_admits_exactly_the_operator_roles_that_include_it() {
    let cluster = TestCluster::create(0, 1, create_settings());
    let cluster = cluster.start_nodes().await;
    let [coordinator, ingest] = ["coordinator-1", "ingest-1"].map(parse_principal);
    let roles = OperatorRole::ALL.map(|role| (Some(role), format!("--role {role} --site 1")));
    crate::task_faults::create_task(&cluster, "other").await;
    let other_task = (None, "--role auditor --tasks other".into());
    let rpcs = [
        proofgate_proto::bank::ACCESS,
        proofgate_proto::operator::ACCESS,
    ]
    .concat();
    for ((role, options), id) in roles.into_iter().chain([other_task]).zip(2..) {
        let shell = create_operator(&cluster, id);
        cluster.run_operator(&format_addition(&shell, &options));
        let identity = shell.directory.join("identity");
        for node in [coordinator, ingest] {
            let connection = (RawConnection::open(&cluster, node, Some(&identity)).await).unwrap();
            for (path, _) in rpcs
                .iter()
                .filter(|(_, roles)| roles.contains(&Role::Operator))
            {
                let is_listed =
                    |names: &str| names.split(' ').any(|it| path.ends_with(&format!("/{it}")));
                let required = RPCS_BY_ROLE.iter().find(|(_, names)| is_listed(names));
                assert_ne!(required.is_some(), is_listed(SELF_CHECKING_RPCS), "{path}");
                // An empty stream is decoded, and found invalid, only after the caller is admitted.
                let expected = match required {
                    _ if node == ingest && !is_listed("ReadBlob") => Code::Unimplemented,
                    _ if node == ingest && role == Some(OperatorRole::Reader) => {
                        Code::PermissionDenied
                    }
                    Some(&(required, _)) if role < Some(required) => Code::PermissionDenied,
                    _ => Code::InvalidArgument,
                };
                let status = connection.send_bytes(path, Vec::new()).await.unwrap();
                assert_eq!(
                    status.code(),
                    expected,
                    "{options} called {path} on {node}: {status}"
                );
            }
        }
        let operator = open_operator(&shell);
        let (client, timeout) = (operator.get_session().get_client(), crate::support::TIMEOUT);
        let endpoint = crate::unknown_keys::get_endpoint(&cluster, coordinator);
        let request = proofgate_proto::operator::ReadTranscript {
            with_receipts: true,
        };
        let orders = client
            .call(&endpoint, request, timeout)
            .await
            .unwrap()
            .transcript
            .orders;
        assert_eq!(
            !orders.is_empty(),
            role == Some(OperatorRole::Admin),
            "{options}"
        );
        let can_list = operator.list_proposals().await.is_ok();
        assert_eq!(can_list, role >= Some(OperatorRole::Auditor), "{options}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn auditor_reads_and_exports_but_orders_nothing() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    cluster.run_round(&cluster.open_banks()).await;
    let [reader, auditor] = [2, 3].map(|id| create_operator(&cluster, id));
    cluster.run_operator(&format_addition(&reader, "--role reader --tasks default"));
    cluster.run_operator(&format_addition(&auditor, "--role auditor"));
    cluster.run_operator("promote 1 --tag production");
    reader.run_script("proofgate model get --tag production --output model.safetensors");
    reader.expect_error("proofgate model get --output latest", "has the role reader");
    reader.expect_error("proofgate operator log", "has the role reader");
    auditor.run_script(
        "proofgate status
        proofgate audit fetch --round 1 --output round-1.audit
        proofgate operator export --output export
        proofgate audit verify-export export",
    );
    for command in [
        "revoke operator-1",
        "pause",
        "checkpoints --keep 0",
        "propose pause",
    ] {
        auditor.expect_error(
            &format!("proofgate operator {command}"),
            "has the role auditor",
        );
    }
    for shell in [&reader, &auditor] {
        shell.expect_error(
            "proofgate operator evict coordinator-1",
            "only an admin can evict",
        );
    }
    assert_contains(
        &auditor.run_script("proofgate operator keys"),
        "operator-2 is reader for the tasks \"default\"",
    );
    cluster.run_round(&cluster.open_banks()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_sites_approve_through_the_coordinators_and_through_files() {
    let (cluster, [first, second, third, _]) = start_shared_cluster().await;
    first.write_file("change.toml", "retained_rounds = 7");
    for command in [
        "configure change.toml",
        "set-threshold 1",
        "revoke operator-2",
        "evict coordinator-4",
    ] {
        first.expect_error(
            &format!("proofgate operator {command}"),
            "admins of 2 sites",
        );
    }
    let id = propose(&first, "configure change.toml");
    assert_contains(&approve(&first, &id), "pending: 1 of 2");
    assert_contains(&second.run_script("proofgate operator pending"), &id);
    let shown = second.expect_exit(
        &format!("proofgate operator approve {id}"),
        1,
        "nothing is signed",
    );
    assert_contains(&shown, "changes retained_rounds: 12 -> 7");
    // Daily orders move the head of the chain, and the coordinators restart, under the proposal.
    cluster.run_round(&cluster.open_banks()).await;
    for node in cluster.list_nodes(Role::Coordinator) {
        cluster.kill_node(node);
        cluster.start_node(node).unwrap();
        crate::support::wait_until_ready(cluster.get_monitor_address(node)).await;
    }
    assert_contains(&approve(&second, &id), "done: configure");
    assert_contains(&cluster.run_operator("settings"), "retained_rounds = 7");
    assert_contains(
        &cluster.run_operator("log"),
        "(approved by operator-1, operator-2)",
    );

    first.expect_error("proofgate operator propose revoke bank-99", "not enrolled");
    let id = propose(&first, "revoke bank-1");
    first.run_script(&format!("proofgate operator withdraw {id}"));
    second.expect_error(
        &format!("proofgate operator approve --yes {id}"),
        "no open proposal",
    );

    write_model(&first.directory.join("new.safetensors"), &[0.5; DIMENSION]);
    write_model(
        &third.directory.join("other.safetensors"),
        &[0.25; DIMENSION],
    );
    propose(
        &first,
        "load-model new.safetensors --output ../load.proposal",
    );
    assert_contains(
        &second.run_script("proofgate operator pending"),
        "no proposal is open",
    );
    first.expect_error(
        "proofgate operator apply ../load.proposal",
        "admins of 2 sites",
    );
    assert_contains(&cluster.run_operator("keys"), "2 approved orders");
    let command = "proofgate operator approve --yes --offline ../load.proposal --approved-orders 2";
    third.expect_error(&command.replace('2', "1"), "follows 2 approved orders");
    let (operator, chain) = (open_operator(&third), Default::default());
    let cluster_id = operator
        .get_session()
        .get_committees()
        .get_latest()
        .cluster_id;
    let mut distant = SignedProposal::new(
        cluster_id,
        &chain,
        vec![Operation::Pause],
        cluster_id,
        1 << 40,
    );
    assert_contains(
        &operator
            .sign_proposal(&mut distant)
            .unwrap_err()
            .to_string(),
        "7 days",
    );
    third.expect_error(
        &format!("{command} --model other.safetensors"),
        "the proposal names",
    );
    third.run_script(command);
    first.expect_error("proofgate operator apply ../load.proposal", "add --model");
    let output = cluster.run_operator("apply ../load.proposal --model new.safetensors");
    assert_contains(&output, "round 2 certifies it");
    let output = approve(&third, &propose(&second, "rollback 1"));
    assert_contains(&output, "round 3 certifies it");

    cluster.run_round(&cluster.open_banks()).await;
    third.run_script(
        "proofgate operator export --output export
        proofgate audit verify-export export
        proofgate audit fetch --round 4 --output round-4.audit
        proofgate audit verify round-4.audit",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_that_keeps_moving_the_head_is_revoked_and_replaced() {
    let (cluster, [first, second, third, fourth]) = start_shared_cluster().await;
    let (hostile, is_done) = (open_operator(&fourth), AtomicBool::new(false));
    let send_orders = async || {
        while !is_done.load(Relaxed) {
            _ = hostile.operate(Operation::Pause).await;
        }
    };
    let revoke = async {
        let has_paused = async || cluster.run_operator("log").contains("operator-4 pause");
        let (first, second) = (first.clone(), second.clone());
        wait_until("the hostile key moves the head", has_paused).await;
        let task = move || approve(&second, &propose(&first, "revoke operator-4"));
        let output = tokio::task::spawn_blocking(task).await;
        is_done.store(true, Relaxed);
        output.unwrap()
    };
    let (output, _) = tokio::join!(
        revoke,
        futures::future::join_all((0..4).map(|_| send_orders()))
    );
    assert_contains(&output, "done: revoke operator-4");

    let successor = create_operator(&cluster, 5);
    approve(
        &third,
        &propose(
            &first,
            &format_addition(&successor, "--role admin --site 4"),
        ),
    );
    let (verifier, _) = cluster.add_node(Role::Verifier).unwrap();
    let certificate = cluster
        .get_node_shell(verifier)
        .directory
        .join("identity/identity.crt");
    let register = format!(
        "proofgate operator register '{}' --site",
        certificate.display()
    );
    successor.expect_error(&format!("{register} 3"), "admins of 2 sites");
    let id = propose(
        &first,
        &format!("register '{}' --site 1", certificate.display()),
    );
    let key = pki::inspect_certificate(&std::fs::read_to_string(&certificate).unwrap());
    let other_key = open_operator(&successor)
        .get_session()
        .get_identity()
        .get_public_key();
    for (node, key) in [
        (parse_principal("verifier-11"), key.unwrap().public_key),
        (verifier, other_key),
    ] {
        let taking = Operation::Register(vec![(
            node,
            Registration {
                key,
                site: SiteId(4),
            },
        )]);
        let error = open_operator(&successor).operate(taking).await.unwrap_err();
        assert_contains(&error.to_string(), &format!("the open proposal {id}"));
    }
    cluster.run_operator(&format!("withdraw {id}"));
    successor.run_script(&format!(
        "{register} 4; proofgate operator drain {verifier}"
    ));
    third.expect_error(
        &format!("proofgate operator undrain {verifier}"),
        "admins of 2 sites",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_sites_evict_a_third_without_a_leader() {
    let (cluster, [first, second, third, fourth]) = start_shared_cluster().await;
    cluster.run_round(&cluster.open_banks()).await;
    let (failpoint, admin) = (
        cluster.get_directory().get_path().join("seals_limited"),
        open_operator(&fourth),
    );
    std::fs::write(&failpoint, "fail").unwrap();
    let (session, limit) = (
        admin.get_session(),
        LimitSeals(0, None, CoordinatorId(1), None),
    );
    let member = proofgate_proto::get_endpoint(&session.get_committees().get_latest().members[0]);
    (session.get_client().call(&member, limit, TIMEOUT).await).unwrap();
    assert!(!failpoint.with_extension("fired").exists());

    // An admin that has lost the file of a proposal withdraws by its digest.
    let output = first.run_script("proofgate operator propose pause --output ../lost.proposal");
    let digest = &output.split_once("digest ").unwrap().1[..64];
    cluster.run_operator(&format!("withdraw {digest}"));
    assert_contains(&approve(&second, "../lost.proposal"), "pending: 1 of 2");

    let [stopped, evicted] = ["coordinator-3", "coordinator-4"].map(parse_principal);
    for node in [stopped, evicted] {
        cluster.kill_node(node);
    }
    let id = propose(&first, "evict coordinator-4");
    assert_contains(&approve(&fourth, &id), "pending: 1 of 2");
    cluster.start_node(stopped).unwrap();
    assert_contains(&approve(&second, &id), "done: evict coordinator 4");
    assert!(failpoint.with_extension("fired").exists());
    assert_contains(&cluster.run_operator("keys"), "(revoked)");
    assert_contains(
        &cluster.run_operator("log"),
        &format!("withdraw the approval of {id}"),
    );
    fourth.expect_error("proofgate operator pause", "revoked");
    cluster.run_round(&cluster.open_banks()).await;

    approve(&second, &propose(&first, "revoke operator-3"));
    third.expect_error("proofgate operator pause", "revoked");
    let has_alarm = |status: &proofgate_proto::status::ClusterStatus| {
        status
            .alarms
            .iter()
            .any(|alarm| alarm.kind == "no_spare_admin")
    };
    cluster
        .wait_for_status("no admin is spare", has_alarm)
        .await;
}

/// The admins are in no `consortium.toml`, so two members know them only from their order records.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn suspended_members_with_empty_disks_take_approvals_and_restart() {
    let (cluster, [_, second, third, _]) = start_shared_cluster().await;
    cluster.run_round(&cluster.open_banks()).await;
    let coordinators = cluster.list_nodes(Role::Coordinator);
    coordinators
        .iter()
        .for_each(|&node| cluster.kill_node(node));
    let cause = "timeouts.request = 1s has passed";
    second.expect_error("proofgate operator pending --timeout 1s", cause);
    for (&node, is_wiped) in coordinators.iter().zip([false, true, true]) {
        if is_wiped {
            cluster.wipe_node(node).unwrap();
        }
        (cluster.get_node_shell(node))
            .run_script("proofgate coordinator --config node.toml --suspend");
        cluster.start_node(node).unwrap();
    }
    let operator = open_operator(&second);
    wait_until("the members answer", async || {
        operator.list_proposals().await.is_ok()
    })
    .await;
    second.expect_error(
        "proofgate operator evict coordinator-4",
        "admins of 2 sites",
    );
    let output = approve(&third, &propose(&second, "evict coordinator-4"));
    assert_contains(&output, "done: evict coordinator 4");
    assert_contains(&cluster.run_operator("keys"), "approval threshold 2");
    cluster.run_round(&cluster.open_banks()).await;
}
