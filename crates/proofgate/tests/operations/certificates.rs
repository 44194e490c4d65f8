//! Certificate files as people save them, expiry, and the rotation of the authority.

use proofgate_core::{BankId, Principal};
use proofgate_transport::Identity;

use crate::support::{
    assert_contains,
    cluster::{TestCluster, create_long_settings, create_settings},
    command::Shell,
    load::Load,
    parse_principal, wait_until, wait_until_ready,
};

fn encode_utf16(text: &str) -> Vec<u8> {
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn encode_der(pem: &str) -> Vec<u8> {
    pem::parse(pem).unwrap().into_contents()
}

/// Issues `issued/bank-ID.crt` for the ids from 101 to `last_id`.
fn issue_bank_certificates(cluster: &TestCluster, last_id: u32) {
    let shell = &cluster.operator_shell;
    shell.run_script("mkdir requests");
    for id in 101..=last_id {
        let request = shell.run_script(&format!(
            "proofgate identity request bank-{id} --identity {id}"
        ));
        match id % 3 {
            0 => shell.write_file(&format!("requests/bank-{id}.CSR"), encode_utf16(&request)),
            1 => shell.write_file(&format!("requests/bank-{id}.der"), encode_der(&request)),
            _ => shell.write_file(&format!("requests/bank-{id}.pem"), request),
        }
    }
    shell.write_file("requests/._bank-101.csr", b"\0\x05\x16\x07");
    let authority = cluster.get_directory().get_authority_path();
    shell.run_script(&format!(
        "proofgate ca sign --authority '{0}' --role bank --output issued requests
        cp '{0}/ca.crt' .",
        authority.display()
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn enroll_takes_every_certificate_or_names_the_one_that_it_cannot() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let shell = &cluster.operator_shell;
    issue_bank_certificates(&cluster, 108);
    let read = |id| shell.read_text(&format!("issued/bank-{id}.crt"));
    shell.run_script(
        "mkdir -p banks/old
        cp ca.crt requests/bank-101.pem 101/identity.key banks
        cp 101/identity.key banks/key.pem
        cat issued/bank-101.crt ca.crt > banks/chain.crt
        cp issued/bank-102.crt banks/bank-102.CRT",
    );
    shell.write_file("banks/._bank-102.crt", b"\0\x05\x16\x07");
    shell.write_file("banks/bank-103.cer", encode_der(&read(103)));
    shell.write_file("banks/bank-104.crt", encode_utf16(&read(104)));
    let bundle = format!(
        "subject=bank-105\n{}{}{}",
        read(105),
        read(106).trim_end(),
        read(107)
    );
    shell.write_file("banks/bundle.pem", &bundle);

    let truncated = &bundle[..bundle.len() - 40];
    for (name, contents, expected) in [
        (
            "old/bank-108.crt",
            read(108).into_bytes(),
            "old/bank-108.crt would be skipped",
        ),
        (
            "bank-108.crt.txt",
            read(108).into(),
            "bank-108.crt.txt would be skipped",
        ),
        (
            "cut.pem",
            truncated.into(),
            "cut.pem: expected a PEM certificate: a section lacks",
        ),
        (
            "two.der",
            [107, 108].map(|id| encode_der(&read(id))).concat(),
            "more data follows",
        ),
        (
            "a.crt",
            shell.read_text("requests/bank-101.pem").into(),
            "\"CERTIFICATE REQUEST\"",
        ),
        (
            "a.crt",
            encode_utf16(&read(108))[2..].into(),
            "UTF-16 without a byte order mark",
        ),
        (
            "a.crt",
            [read(107).into(), encode_utf16(&read(108))].concat(),
            "a.crt: expected a PEM certificate: UTF-8 text is joined with UTF-16",
        ),
        (
            "a.crt",
            [encode_utf16(&read(107)), read(108).into()].concat(),
            "UTF-8 text is joined with UTF-16",
        ),
        ("a.P7B", vec![0x30], "a.P7B would be skipped"),
    ] {
        shell.write_file(&format!("banks/{name}"), contents);
        shell.expect_error("proofgate operator enroll banks", expected);
        shell.run_script(&format!("rm banks/{name}"));
    }
    shell.expect_error(
        "proofgate operator enroll ca.crt",
        "only the certificate of an authority",
    );
    shell.expect_error(
        "proofgate operator rotate-key banks/bundle.pem",
        "has 3 certificates",
    );

    assert_contains(&cluster.run_operator("enroll banks"), "enroll 7 banks");
    let roster = cluster.run_operator("roster");
    (101..=107).for_each(|id| assert_contains(&roster, &format!("enrolled bank-{id} ")));

    shell.write_file("settings.toml", "duration\u{a0}= \"1h\"");
    shell.expect_error(
        "proofgate operator configure settings.toml",
        "no-break space",
    );
    shell.write_file("settings.toml", encode_utf16("retained_rounds = 7\n"));
    cluster.run_operator("configure settings.toml");
    assert_contains(&cluster.run_operator("settings"), "retained_rounds = 7");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_and_the_operator_are_warned_before_the_certificate_of_the_bank_expires() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let shell = cluster.get_bank_shell(1);
    cluster.issue_certificate(&shell, parse_principal("bank-1"), "15m");
    cluster.open_round().await;
    let get_model = "proofgate model get --output model.safetensors";
    shell.expect_exit(get_model, 0, "bank-1: the certificate expires at 2");
    cluster
        .wait_for_status("an alarm names bank-1", |status| {
            status.alarms.iter().any(|alarm| {
                alarm.kind == "client_certificate_expiring" && alarm.message.contains("bank-1 at 2")
            })
        })
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn banks_and_nodes_install_the_renewals_that_an_operator_publishes() {
    let cluster = TestCluster::create(1, 1, create_long_settings());
    let nodes = ["coordinator-2", "ingest-1", "verifier-1"].map(parse_principal);
    let mut machines = Vec::from(nodes.map(|node| (node, cluster.get_node_shell(node))));
    machines.extend([1, 2, 3].map(|id| (BankId(id).into(), cluster.get_bank_shell(id))));
    for (principal, shell) in &machines {
        cluster.issue_certificate(shell, *principal, "4m");
    }
    let cluster = cluster.start_nodes().await;
    cluster.open_round().await;
    let get_model = "proofgate model get --output model.safetensors";
    for (_, bank) in &machines[3..] {
        bank.run_script(get_model);
    }
    cluster.run_operator("revoke bank-3");
    let authority = cluster.get_directory().get_authority_path();
    let shell = (cluster.operator_shell).with_variable("AUTHORITY", authority.display());
    let listed = cluster.run_operator("certificates --expiring 60d --output due.pem");
    assert_eq!(listed.matches(" expires at ").count(), 5, "{listed}");
    assert_contains(&listed, "bank-4 has not connected");
    assert!(!listed.contains("bank-3") && !listed.contains("coordinator-1"));

    let renew = r#"proofgate ca renew --authority "$AUTHORITY""#;
    for (script, expected) in [
        (
            "proofgate ca create --authority other; proofgate ca renew --authority other due.pem --output x",
            "cannot renew",
        ),
        (
            &format!(
                "{renew} ../banks/3/identity/identity.crt --output x; proofgate operator publish-certificates x"
            ),
            "bank-3 is not for its enrolled or pinned key",
        ),
        (
            "proofgate identity request bank-1 --identity other > bank-1.csr
            proofgate ca sign --authority other --role bank --output other bank-1.csr
            proofgate operator publish-certificates other/bank-1.crt",
            "UnknownIssuer",
        ),
    ] {
        shell.expect_error(script, expected);
    }
    shell.run_script(&format!("{renew} due.pem --output renewed.pem"));
    // The coordinator that bank 1 calls first misses the publication.
    cluster.kill_node(nodes[0]);
    assert_contains(
        &cluster.run_operator("publish-certificates renewed.pem"),
        "5 certificates",
    );
    cluster.start_node(nodes[0]).unwrap();
    wait_until_ready(cluster.get_monitor_address(nodes[0])).await;
    let listed = cluster.run_operator("certificates --expiring 60d --output due.pem");
    assert_contains(&listed, "; a renewal until ");
    assert_eq!(shell.read_text("due.pem"), "");
    shell.run_script(&format!(
        "{renew} due.pem --output none.pem; proofgate operator publish-certificates none.pem"
    ));

    // Bank 1 runs one command. A paused coordinator delays its renewal until after the download.
    let leader = cluster.wait_for_leader().await.unwrap();
    let paused = parse_principal(["coordinator-1", "coordinator-3"][usize::from(leader.id == 1)]);
    cluster.pause_node(paused);
    machines[3].1.run_script(get_model);
    cluster.resume_node(paused);
    // Bank 2 keeps its connections.
    let bank = cluster.open_bank(BankId(2)).unwrap();
    wait_until("no certificate is due", async || {
        bank.get_session().get_round().await.unwrap();
        !cluster
            .run_operator("certificates --expiring 60d")
            .contains("expire")
    })
    .await;
    for (principal, machine) in &machines[..5] {
        let identity = Identity::load(&machine.directory.join("identity")).unwrap();
        assert_eq!(
            identity.get_expiry().describe_warning(),
            None,
            "{principal}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_that_only_lists_proposals_installs_its_renewal() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let authority = cluster.get_directory().get_authority_path();
    let shell = (cluster.operator_shell).with_variable("AUTHORITY", authority.display());
    cluster.issue_certificate(&shell, parse_principal("operator-1"), "4m");
    shell.run_script(
        r#"proofgate ca renew --authority "$AUTHORITY" identity/identity.crt --output renewed.pem
        proofgate operator publish-certificates renewed.pem"#,
    );
    cluster.issue_certificate(&shell, parse_principal("operator-1"), "4m");
    let find_warning = || {
        let identity = Identity::load(&shell.directory.join("identity")).unwrap();
        identity.get_expiry().describe_warning()
    };
    assert!(find_warning().is_some());
    cluster.run_operator("pending");
    assert_eq!(find_warning(), None);
}

/// Runs the steps of the operator guide.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_authority_is_rotated_without_losing_a_round() {
    let cluster = TestCluster::create(1, 1, create_settings())
        .start_nodes()
        .await;
    let nodes = cluster.get_directory().list_nodes().unwrap().into_iter();
    let mut machines: Vec<(Principal, Shell)> = nodes
        .map(|directory| (directory.node, cluster.get_node_shell(directory.node)))
        .collect();
    let banks = cluster.open_banks().into_iter().map(|bank| bank.get_id().0);
    machines.extend(banks.map(|id| {
        (
            parse_principal(&format!("bank-{id}")),
            cluster.get_bank_shell(id),
        )
    }));
    machines.push((
        parse_principal("operator-1"),
        cluster.operator_shell.clone(),
    ));
    let old_authority = cluster.get_directory().get_authority_path();
    let root = Shell::new(old_authority.join("rotation"));
    let root_path = root.directory.display();
    let mut load = Load::start(&cluster).await;
    let publish_renewal = |authority: &str, validity: &str| {
        format!(
            "proofgate ca renew ../banks/2/identity/identity.crt --authority '{authority}' --validity {validity} --output renewed.pem
            proofgate operator publish-certificates renewed.pem"
        )
    };
    let (operator, old_path) = (&cluster.operator_shell, old_authority.to_str().unwrap());
    operator.run_script(&publish_renewal(old_path, "900d"));
    operator.expect_error(
        &publish_renewal(old_path, "800d"),
        "bank-2 that lasts longer",
    );
    cluster
        .get_bank_shell(1)
        .run_script("cp identity/identity.crt old.crt");

    root.run_script("proofgate ca create --authority new && cat ../ca.crt new/ca.crt > both.crt");
    let steps = [
        format!(
            "proofgate identity install identity/identity.crt --ca-certificate '{root_path}/both.crt'"
        ),
        format!(
            "proofgate identity request $PRINCIPAL > $PRINCIPAL.csr
            proofgate ca sign --authority '{root_path}/new' --role $ROLE --output . $PRINCIPAL.csr
            proofgate identity install $PRINCIPAL.crt"
        ),
        format!(
            "proofgate identity install identity/identity.crt --ca-certificate '{root_path}/new/ca.crt'"
        ),
    ];
    for step in steps {
        for (principal, shell) in &machines {
            let shell = shell.with_variable("PRINCIPAL", principal);
            shell
                .with_variable("ROLE", principal.role.as_str())
                .run_script(&step);
            // Each command opens new connections, between machines that are at different steps.
            cluster.run_operator("settings");
        }
        load.wait_for_rounds(1).await;
    }

    // It replaces the renewal of the removed authority, which expires later.
    operator.run_script(&publish_renewal(&format!("{root_path}/new"), "800d"));
    let listed = cluster.run_operator("certificates");
    assert_eq!(listed.matches("; a renewal until ").count(), 1, "{listed}");

    let shell = cluster.get_bank_shell(1);
    let get_model = "proofgate model get --timeout 2s --output model.safetensors";
    shell.run_script("proofgate model get --output model.safetensors");
    drop(load);
    shell.run_script(&format!(
        "proofgate identity install old.crt --ca-certificate '{root_path}/both.crt'"
    ));
    shell.expect_error(get_model, "UnknownCA");
    assert!(cluster.list_exits().is_empty());
}
