//! Runs the operator guide's own commands with the samples in `deploy/`, one directory per machine.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    net::SocketAddr,
    path::Path,
};

use proofgate_core::{Principal, Role, RoundSettings};
use proofgate_node::NodeConfig;
use proofgate_sim::cluster::PortReservation;
use tokio::process::Child;

use crate::support::{
    DIMENSION, STEP, assert_contains,
    cluster::create_settings,
    command::{BINARY, Shell},
    parse_principal, read_model, train_model, wait_until, wait_until_ready, write_model,
};

const GUIDE: &str = include_str!("../../../../docs/operator-guide.md");
const NODES: [&str; 6] = [
    "coordinator-1",
    "coordinator-2",
    "coordinator-3",
    "coordinator-4",
    "ingest-1",
    "verifier-1",
];
const BANKS: [&str; 2] = ["bank-1", "bank-2"];
const ADMINS: [&str; 4] = ["operator-1", "operator-2", "operator-3", "operator-4"];

fn read_sample(name: &str) -> String {
    fs::read_to_string(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../deploy")
            .join(name),
    )
    .unwrap()
}

/// Runs the guide's code block whose info string is `sh NAME`.
#[track_caller]
pub fn run_guide_block(shell: &Shell, name: &str) -> String {
    let (_, rest) = GUIDE.split_once(&format!("```sh {name}\n")).expect(name);
    let script = rest.split_once("```").unwrap().0;
    shell.run_script(&script.replace("operator approve ", "operator approve --yes "))
}

struct Deployment {
    processes: BTreeMap<Principal, Child>,
    reservations: Vec<PortReservation>,
    root: tempfile::TempDir,
}

impl Deployment {
    fn get_machine(&self, name: &str) -> Shell {
        Shell::new(self.root.path().join(name)).with_variable("PRINCIPAL", name)
    }

    fn reserve_address(&mut self) -> SocketAddr {
        self.reservations
            .push(PortReservation::reserve_any().unwrap());
        ([127, 0, 0, 1], self.reservations.last().unwrap().get_port()).into()
    }

    /// The commands of `proofgate setup`. Returns the addresses of the monitors.
    fn set_up_machines(&mut self) -> Vec<SocketAddr> {
        let authority = self.get_machine("authority").with_variable("FLOOR", 2);
        let names = || NODES.into_iter().chain(BANKS).chain(ADMINS);
        let mut monitor_addresses = Vec::new();
        for name in names() {
            let (mut machine, role) = (self.get_machine(name), parse_principal(name).role);
            if matches!(role, Role::Coordinator | Role::Ingest) {
                machine.expect_error("proofgate setup request $PRINCIPAL", "needs --address");
                machine = machine.with_variable("ADDRESS", self.reserve_address());
            }
            run_guide_block(&machine, "setup-request");
            let role = role.as_str();
            if NODES.contains(&name) {
                monitor_addresses.push(self.reserve_address());
                let config = (machine.read_text(&format!("{role}.toml")))
                    .replace("/var/lib/proofgate", "data")
                    .replace("0.0.0.0", "127.0.0.1")
                    .replace(
                        "127.0.0.1:7480",
                        &monitor_addresses.last().unwrap().to_string(),
                    );
                machine.write_file(&format!("{role}.toml"), config);
            }
            authority.run_script(&format!(
                "mkdir -p requests/{role}; cp ../{name}/{name}.* requests/{role}"
            ));
        }
        for (damage, expected) in [
            (
                "mv wrong/bank/bank-1.csr wrong",
                "is not the directory of a role",
            ),
            (
                "cp wrong/operator/* wrong/bank",
                "the file name states operator-1",
            ),
            (
                "cd wrong/coordinator; cp coordinator-1.toml coordinator-2.toml",
                "does not describe",
            ),
        ] {
            let issue = "proofgate setup issue wrong --output unused --participant-floor 2";
            authority.expect_error(
                &format!("rm -rf wrong; cp -r requests wrong; ({damage}); {issue}"),
                expected,
            );
        }
        authority.expect_exit("proofgate setup issue requests", 2, "--participant-floor");
        authority.expect_error(
            "cp -r requests remote; sed -i s/127.0.0.1/192.0.2.1/ remote/coordinator/*.toml
            proofgate setup issue remote --output unused --participant-floor 2",
            "needs admins at more than 2 sites",
        );
        let issued = run_guide_block(&authority, "setup-issue");
        let hash = authority.run_script("sha256sum certificates/consortium.toml");
        assert_contains(&issued, &hash[..64]);
        authority.expect_error(
            "proofgate setup issue requests --participant-floor 2",
            "another cluster",
        );
        for machine in names().map(|name| self.get_machine(name)) {
            machine.run_script("cp -r ../authority/certificates .");
            assert_contains(&run_guide_block(&machine, "setup-install"), &hash[..64]);
            assert!(!run_guide_block(&machine, "setup-install").contains("formatted"));
        }
        monitor_addresses
    }

    /// Step 2, for the machines with `names`. Only requests and certificates pass between the machines.
    fn issue_certificates(&self, names: &[&str]) {
        let authority = self.get_machine("authority");
        authority.run_script("rm -rf requests");
        let names = || names.iter().copied();
        for name in names() {
            let role = parse_principal(name).role.as_str();
            run_guide_block(&self.get_machine(name), "request-certificate");
            authority.run_script(&format!(
                "mkdir -p requests/{role}; cp ../{name}/{name}.csr requests/{role}"
            ));
        }
        for role in BTreeSet::from_iter(names().map(|name| parse_principal(name).role)) {
            run_guide_block(
                &authority.with_variable("ROLE", role.as_str()),
                "sign-requests",
            );
        }
        for machine in names().map(|name| self.get_machine(name)) {
            machine.run_script(
                "cp ../authority/certificates/*/$PRINCIPAL.crt ../authority/authority/ca.crt .",
            );
            run_guide_block(&machine, "install-certificate");
        }
        authority.run_script("cp -r certificates ../operator-1");
    }

    /// Step 3, and the formatting in step 4. Returns the addresses of the monitors.
    fn assemble_consortium(&mut self) -> Vec<SocketAddr> {
        let mut monitor_addresses = Vec::new();
        for name in NODES {
            let (machine, role) = (self.get_machine(name), parse_principal(name).role.as_str());
            let (address, monitor_address) =
                (self.reserve_address().to_string(), self.reserve_address());
            let config = read_sample(&format!("{role}.toml"))
                .replace("/var/lib/proofgate", "data")
                .replace("0.0.0.0:7400", &address)
                .replace("ingest-1.example.org:7400", &address)
                .replace("127.0.0.1:7480", &monitor_address.to_string());
            machine.write_file(&format!("{role}.toml"), config);
            monitor_addresses.push(monitor_address);
            if role == "coordinator" {
                run_guide_block(
                    &machine.with_variable("ADDRESS", address),
                    "describe-coordinator",
                );
                machine.run_script("cp $PRINCIPAL.toml ../operator-1");
            }
        }
        let operator = self.get_machine("operator-1").with_variable("FLOOR", 2);
        operator.run_script("cp certificates/operator/* .");
        run_guide_block(&operator, "create-consortium");
        for name in NODES
            .into_iter()
            .chain(BANKS)
            .chain(ADMINS.into_iter().skip(1))
        {
            self.get_machine(name)
                .run_script("cp ../operator-1/consortium.toml .");
        }
        for name in NODES
            .into_iter()
            .filter(|name| name.starts_with("coordinator"))
        {
            run_guide_block(&self.get_machine(name), "format-coordinator");
        }
        monitor_addresses
    }

    /// Steps 4 and 5, with the command of the systemd unit.
    async fn start_nodes(&mut self, monitor_addresses: Vec<SocketAddr>) {
        let operator = self.get_machine("operator-1");
        let unit = read_sample("proofgate@.service");
        let start_command = unit
            .lines()
            .find_map(|line| line.strip_prefix("ExecStart="))
            .unwrap();
        for (name, node) in NODES.map(|name| (name, parse_principal(name))) {
            let machine = self.get_machine(name);
            let command = start_command
                .replace("/usr/local/bin/proofgate", BINARY)
                .replace("/etc/proofgate/", "");
            let command = machine.build_command(&format!(
                "exec {} 2> node.log",
                command.replace("%i", node.role.as_str())
            ));
            self.processes.insert(
                node,
                tokio::process::Command::from(command)
                    .kill_on_drop(true)
                    .spawn()
                    .unwrap(),
            );
        }
        for address in monitor_addresses {
            wait_until_ready(address).await;
        }
        wait_until("an alarm for both unregistered nodes", async || {
            operator
                .run_script("proofgate status")
                .contains("no work goes to ingest-1, verifier-1")
        })
        .await;
        let site_admin = self.get_machine("operator-2").with_variable("SITE", 2);
        site_admin.run_script("mkdir -p sites/2; cp ../authority/certificates/ingest/* ../authority/certificates/verifier/* sites/2");
        run_guide_block(&site_admin, "register-nodes");
        assert_contains(
            &operator.run_script("proofgate operator registry"),
            "verifier-1 at site 2",
        );
    }

    /// Runs the block `proposal` as operator 1, and `approval` as operator 3, which has a copy of `path`.
    fn approve_block(&self, proposal: &str, approval: &str, path: &str) -> String {
        let output = run_guide_block(&self.get_machine("operator-1"), proposal);
        let id = &output.split_once("proposal ").unwrap().1[..32];
        let admin = self.get_machine("operator-3").with_variable("ID", id);
        admin.run_script(&format!("cp -r ../operator-1/{path} ."));
        run_guide_block(&admin, approval)
    }

    /// Kills every node, and deletes the machines with `names`.
    async fn lose_machines(&mut self, names: &[&str]) {
        for process in self.processes.values_mut() {
            process.kill().await.unwrap();
        }
        for name in names {
            fs::remove_dir_all(self.get_machine(name).directory).unwrap();
        }
    }

    /// Restores the export of operator 1 in a new cluster, with new certificates for the machines with `names`.
    async fn restore_export(&mut self, names: &[&str]) {
        self.issue_certificates(names);
        let monitor_addresses = self.assemble_consortium();
        self.start_nodes(monitor_addresses).await;
        let [operator, approver] = ["operator-1", "operator-3"].map(|name| self.get_machine(name));
        for (edit, expected) in [
            (
                "echo >> roster.json",
                "roster.json is not as operator-1 has exported it",
            ),
            (
                r#"sed -i 's/"manifest"/"removed"/' certificates.json"#,
                "--old-consortium",
            ),
        ] {
            let copy = format!("rm -rf edited; cp -r export edited; (cd edited; {edit})");
            operator.expect_error(
                &format!("{copy}; proofgate operator propose restore edited"),
                expected,
            );
        }
        operator.run_script(
            "proofgate identity request bank-9 --identity other > bank-9.csr
            proofgate ca sign --authority ../authority/authority --role bank --output . bank-9.csr
            proofgate operator propose restore export --round 0 --banks bank-9.crt --banks ../bank-1/identity/identity.crt --output stale",
        );
        let approve =
            "proofgate operator approve ../operator-1/stale --export ../operator-1/export --yes";
        for expected in [
            "only the proposal: load model",
            "only the export: continue model",
            "only the proposal: enroll 2 banks",
        ] {
            approver.expect_error(approve, expected);
        }
        operator.run_script(
            "proofgate operator propose restore export --revoke ingest-9 --output later",
        );
        approver.expect_error(
            &approve.replace("stale", "later").replace("--yes", ""),
            "add --yes",
        );
        let export = operator.read_json("cat export/certificates.json");
        let model = &export["certificates"][0]["statement"]["state"]["model"];
        approver.run_script("rm -rf export");
        assert_contains(
            &self.approve_block("restore", "approve-restore", "export"),
            model["hash"].as_str().unwrap(),
        );
    }

    async fn wait_for_round(&self, is_ended: bool) {
        let (bank, field) = (
            self.get_machine("bank-1"),
            if is_ended {
                "latest_certificate"
            } else {
                "current"
            },
        );
        wait_until(&format!("round 1 is the {field}"), async || {
            !bank.read_json("proofgate status --json")[field].is_null()
        })
        .await;
    }

    /// Runs round 1, whose mean update is 4 steps, and returns the weights after it.
    async fn run_first_round(&self) -> Vec<f32> {
        self.wait_for_round(false).await;
        self.get_machine("operator-1")
            .run_script("proofgate operator pause");
        for (name, step_count) in BANKS.into_iter().zip([2.0, 6.0]) {
            let bank = self.get_machine(name);
            run_guide_block(&bank, "get-model");
            train_model(&bank.directory, step_count);
            assert_contains(
                &run_guide_block(&bank, "submit-update"),
                "accepted in round 1",
            );
        }
        self.wait_for_round(true).await;
        let bank = self.get_machine("bank-2").with_variable("ROUND", 1);
        assert_contains(
            &run_guide_block(&bank, "audit-round"),
            "bank 2 is included exactly once",
        );
        run_guide_block(&bank, "get-model");
        read_model(&bank.directory.join("model.safetensors")).to_flat()
    }
}

#[tokio::test]
async fn the_guide_deploys_a_cluster_and_recovers_it_after_the_loss_of_its_disks() {
    let mut deployment = Deployment {
        processes: BTreeMap::new(),
        reservations: Vec::new(),
        root: tempfile::tempdir().unwrap(),
    };
    let operator = deployment.get_machine("operator-1");
    run_guide_block(&deployment.get_machine("authority"), "create-authority");
    let mut settings = create_settings();
    settings.duration *= 2;
    settings.min_participants = None;
    settings.training.optimizer = proofgate_model::OptimizerKind::FedAvgM;
    settings.training.momentum = Some(0.5);
    operator.write_file("settings.toml", toml::to_string(&settings).unwrap());
    write_model(
        &operator.directory.join("initial.safetensors"),
        &[0.0; DIMENSION],
    );
    let monitor_addresses = deployment.set_up_machines();
    deployment.start_nodes(monitor_addresses).await;
    operator.expect_error(
        "proofgate operator enroll certificates/bank",
        "admins of 2 sites",
    );
    deployment.approve_block("start-training", "approve-training", "initial.safetensors");
    operator.expect_error(
        "echo min_participants = 1 > low.toml; proofgate operator propose configure low.toml",
        "participant_floor in consortium.toml requires at least 2",
    );
    assert_eq!(deployment.run_first_round().await, [4.0 * STEP; DIMENSION]);
    operator.expect_error(
        "proofgate operator start initial.safetensors --banks certificates/bank",
        "training has begun",
    );
    run_guide_block(&operator, "export");
    let operator = operator.with_variable("ARCHIVE", "archive");
    operator.run_script("proofgate archive --to archive; rm -r export");
    for line in deployment
        .get_machine("coordinator-1")
        .read_text("node.log")
        .lines()
    {
        assert!(
            serde_json::from_str::<serde_json::Value>(line).is_ok(),
            "{line}"
        );
    }

    deployment.lose_machines(&NODES).await;
    run_guide_block(&operator, "export-archive");
    deployment.restore_export(&NODES).await;
    // The velocity is 0.5 * 4 + 4 steps only if the optimizer state was restored.
    assert_eq!(deployment.run_first_round().await, [10.0 * STEP; DIMENSION]);
    operator.expect_error(
        "proofgate operator export --output export",
        "to another directory",
    );

    // With the authority, every machine needs a new certificate.
    operator.run_script("rm -r export");
    run_guide_block(&operator, "export");
    (deployment.lose_machines(&[&NODES[..], &["authority"]].concat())).await;
    run_guide_block(&deployment.get_machine("authority"), "create-authority");
    (deployment.restore_export(&[&NODES[..], &BANKS, &ADMINS].concat())).await;
    assert_eq!(deployment.run_first_round().await, [17.0 * STEP; DIMENSION]);
}

#[test]
fn the_samples_state_the_defaults_and_monitor_on_loopback() {
    assert_eq!(
        toml::from_str::<RoundSettings>(&read_sample("settings.toml")).unwrap(),
        RoundSettings::default()
    );
    for role in ["coordinator", "ingest", "verifier"] {
        let sample = read_sample(&format!("{role}.toml"));
        let config: NodeConfig = toml::from_str(&sample).unwrap();
        assert!(config.monitor_address.unwrap().ip().is_loopback());
        let enabled_lines = sample.lines().map(|line| match line.strip_prefix("# ") {
            Some(setting) if setting.contains(" = ") || setting.starts_with('[') => setting,
            _ => line,
        });
        let enabled: NodeConfig =
            toml::from_str(&enabled_lines.collect::<Vec<_>>().join("\n")).unwrap();
        assert_eq!(format!("{enabled:?}"), format!("{config:?}"));
    }
}
