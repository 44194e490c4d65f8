//! The commands that found a cluster, when they are repeated or get unusual files.

use proofgate_core::BankId;
use proofgate_proto::{get_endpoint, link_probe::GetRoundRequirements, status::ClusterStatus};

use crate::support::{
    TIMEOUT, assert_contains,
    cluster::{TestCluster, create_long_settings},
    command::Shell,
    parse_principal,
};

const ISSUE: &str = "proofgate setup issue requests --participant-floor 3 --approval-threshold 1";

/// Returns a shell in a directory that has one subdirectory for each machine, and their requests.
fn create_requests() -> (tempfile::TempDir, Shell) {
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell::new(directory.path());
    shell.run_script(
        "for name in coordinator-1 coordinator-2 coordinator-3 coordinator-4 operator-1 operator-2 bank-1 bank-2; do
            role=${name%-*} && mkdir -p $name requests/$role && cd $name
            if [ $role = coordinator ]; then
                proofgate setup request $name --address host-$name:7400
                sed -i s,/var/lib/proofgate,data, coordinator.toml
            else
                proofgate setup request $name
            fi
            cp $name.* ../requests/$role && cd ..
        done",
    );
    (directory, shell)
}

#[test]
fn issue_after_a_failure_signs_only_the_requests_that_remain() {
    let (_directory, shell) = create_requests();
    shell.run_script("mv requests/coordinator/coordinator-3.toml .");
    shell.expect_error(ISSUE, "coordinator-3.toml");
    shell.run_script(
        "test ! -e certificates
        mv coordinator-3.toml requests/coordinator
        rm requests/operator/operator-2.csr requests/bank/bank-2.csr
        mkdir -p certificates/bank && touch certificates/bank/bank-2.crt",
    );
    shell.expect_error(ISSUE, "bank-2.crt has no request");
    shell.run_script("rm certificates/bank/bank-2.crt");
    assert_contains(&shell.run_script(ISSUE), "operator-1, and has");
    assert_eq!(shell.run_script("ls certificates/bank"), "bank-1.crt\n");
}

#[test]
fn a_committee_of_odd_size_is_founded_only_on_request() {
    let (_directory, shell) = create_requests();
    shell.run_script("rm requests/coordinator/coordinator-4.*");
    let create = ISSUE.replace(
        "setup issue requests",
        "consortium create requests/coordinator/*.toml --operator certificates/operator/operator-1.crt",
    );
    for command in [ISSUE, &create] {
        shell.expect_error(
            command,
            "4 or 6 coordinators, or pass --allow-odd-committee",
        );
        let output = shell.run_script(&format!("{command} --allow-odd-committee"));
        assert_contains(&output, "coordinator-3");
    }
}

#[test]
fn install_formats_a_founder_once_wherever_the_files_were_copied() {
    let (_directory, shell) = create_requests();
    shell.run_script(&format!("{ISSUE}; cp -r certificates/* coordinator-1"));
    let install = "cd coordinator-1; proofgate setup install coordinator-1 .";
    assert_contains(&shell.run_script(install), "formatted");
    shell.run_script("rm -r coordinator-1/data");
    assert!(!shell.run_script(install).contains("formatted"));
}

#[test]
fn install_copies_no_private_key_into_a_public_file() {
    let (_directory, shell) = create_requests();
    shell.run_script(&format!(
        "proofgate ca create --authority authority
        cat authority/ca.key >> authority/ca.crt
        {ISSUE}
        cat bank-1/identity/identity.key certificates/bank/bank-1.crt > both.pem
        proofgate identity install both.pem --ca-certificate authority/ca.crt --identity bank-1/identity"
    ));
    for path in [
        "bank-1/identity/identity.crt",
        "bank-1/identity/ca.crt",
        "certificates/ca.crt",
    ] {
        let text = shell.read_text(path);
        assert!(
            text.contains("CERTIFICATE") && !text.contains("PRIVATE"),
            "{path}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn orders_refuse_the_certificate_of_another_authority() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let shell = &cluster.operator_shell;
    shell.run_script("proofgate ca create --authority other");
    let expected = cluster.run_operator("log");
    for (name, command) in [
        ("bank-1", "rotate-key"),
        ("bank-77", "enroll"),
        ("verifier-9", "register --site 1"),
        ("operator-9", "add-operator --role auditor"),
    ] {
        let role = parse_principal(name).role.as_str();
        shell.run_script(&format!(
            "proofgate identity request {name} --identity {name} > {name}.csr
            proofgate ca sign --authority other --role {role} --output . {name}.csr"
        ));
        shell.expect_error(
            &format!("proofgate operator {command} {name}.crt"),
            &format!("{name}.crt: verification against ca.crt failed"),
        );
    }
    assert_eq!(cluster.run_operator("log"), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expiry_alarm_ends_with_the_renewal() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let connect = async |validity, coordinator_count| {
        cluster.issue_certificate(
            &cluster.get_bank_shell(1),
            parse_principal("bank-1"),
            validity,
        );
        let bank = cluster.open_bank(BankId(1)).unwrap();
        let (client, committees) = (
            bank.get_session().get_client(),
            bank.get_session().get_committees(),
        );
        for member in committees
            .get_latest()
            .members
            .iter()
            .take(coordinator_count)
        {
            (client
                .call(&get_endpoint(member), GetRoundRequirements, TIMEOUT)
                .await)
                .unwrap();
        }
    };
    let count_alarms = |status: &ClusterStatus| {
        let alarms = status.alarms.iter();
        alarms
            .filter(|alarm| alarm.kind == "client_certificate_expiring")
            .count()
    };
    connect("15m", 2).await;
    (cluster.wait_for_every_status("two alarms", |status| count_alarms(status) == 2)).await;
    connect("365d", 1).await;
    (cluster.wait_for_every_status("no alarm", |status| count_alarms(status) == 0)).await;
    // A second host of the bank still has the old certificate.
    connect("15m", 2).await;
    (cluster.wait_for_every_status("two alarms", |status| count_alarms(status) == 2)).await;
}
