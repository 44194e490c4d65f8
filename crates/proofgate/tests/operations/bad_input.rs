//! Invalid files and arguments get an error that names the cause, and change nothing.

use proofgate_core::RoundSettings;
use proofgate_model::{Model, OptimizerKind, OptimizerState, TrainingSettings, take_server_step};

use crate::support::{
    assert_contains,
    cluster::{TestCluster, create_settings},
    command::Shell,
    parse_principal,
};

#[tokio::test]
async fn an_invalid_node_configuration_is_refused() {
    let cluster = TestCluster::create(0, 1, create_settings());
    let node = parse_principal("coordinator-1");
    let (shell, address) = (
        cluster.get_node_shell(node),
        cluster.get_listen_address(node),
    );
    let valid = format!("consortium = '../../consortium.toml'\nlisten_address = '{address}'\n");
    let occupied_socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let occupied = occupied_socket.local_addr().unwrap();
    for (config, expected) in [
        (
            format!("{valid}listen_adress = 1"),
            "unknown field `listen_adress`",
        ),
        (
            format!("{valid}election_timeout = 600"),
            "expected a duration",
        ),
        (
            format!("{valid}election_timeout = '1ms'"),
            "election_timeout is 1ms; expected 100ms to 60s",
        ),
        (format!("{valid}verifier_threads = 0"), "verifier_threads"),
        (
            format!("{valid}[bank_limits]\nmax_connections = 0"),
            "max_connections",
        ),
        (
            format!("{valid}identity_directory = 'missing'"),
            "missing/identity.key",
        ),
        (
            format!("{valid}identity_directory = '../ingest-1/identity'"),
            "is for ingest-1; expected the role coordinator",
        ),
        (
            format!("{valid}monitor_address = '{occupied}'"),
            "cannot listen on monitor_address",
        ),
        (
            valid.replace(&address.to_string(), &occupied.to_string()),
            "cannot listen on",
        ),
        (valid.replace("../../", ""), "consortium.toml: No such file"),
        (
            valid.replace("listen_address", "#"),
            "listen_address is required",
        ),
    ] {
        shell.write_file("invalid.toml", config);
        shell.expect_error(
            "timeout 60 proofgate coordinator --config invalid.toml",
            expected,
        );
    }
    shell.expect_error(
        "proofgate coordinator --config absent.toml",
        "absent.toml: No such file",
    );
    shell.expect_error(
        "proofgate coordinator --config node.toml --format",
        "was formatted or started before",
    );
    shell.expect_error(
        "proofgate verifier --config node.toml",
        "expected the role verifier",
    );
    shell.expect_error(
        "proofgate identity describe-coordinator --address localhost",
        "host:port",
    );
    cluster.operator_shell.expect_error(
        "proofgate status --timeout 200ms",
        "cannot connect to coordinator-",
    );
    cluster
        .get_bank_shell(1)
        .expect_error("proofgate operator pause", "expected the role operator");
}

#[test]
fn the_authority_signs_only_what_its_administrator_states() {
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell::new(directory.path());
    shell.run_script(
        "proofgate ca create --authority authority
        proofgate ca create --authority foreign
        mkdir requests
        proofgate identity request bank-1 --name bank.example.org --name 192.0.2.1 > requests/bank-1.csr
        proofgate identity request operator-1 > operator-1.csr
        cp operator-1.csr requests/bank-2.csr",
    );
    let sign = "proofgate ca sign --authority authority --role bank --output issued";
    shell.expect_error(
        "proofgate ca create --authority authority",
        "already exists",
    );
    shell.expect_error(
        &format!("{sign} requests"),
        "expected the principal bank-2, found operator-1",
    );
    shell.expect_error(
        &format!("{sign} operator-1.csr"),
        "the file name states operator-1, but --role is bank",
    );
    shell.expect_error(&format!("{sign} authority"), "authority has no .csr file");
    shell.expect_error(
        &format!("{sign} requests/bank-1.csr requests/bank-1.csr"),
        "bank-1 has two requests",
    );
    assert!(!shell.directory.join("issued").exists());

    shell.run_script(&format!(
        "{sign} requests/bank-1.csr
        proofgate identity install issued/bank-1.crt --ca-certificate authority/ca.crt
        proofgate ca sign --authority foreign --role bank --output foreign requests/bank-1.csr
        proofgate ca sign --authority authority --role operator --output issued operator-1.csr"
    ));
    let installed = shell.read_text("identity/identity.crt");
    shell.expect_error(
        "proofgate identity install foreign/bank-1.crt",
        "verification against ca.crt failed",
    );
    shell.expect_error(
        "proofgate identity install issued/operator-1.crt",
        "names operator-1, but the identity is bank-1",
    );
    shell.expect_error(
        "proofgate identity install operator-1.csr",
        "expected a PEM certificate",
    );
    assert_eq!(shell.read_text("identity/identity.crt"), installed);
    assert_contains(&shell.run_script("proofgate identity show"), "bank-1, key ");
}

#[test]
fn a_closed_standard_output_is_an_error_and_not_a_panic() {
    let directory = tempfile::tempdir().unwrap();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command =
        Shell::new(directory.path()).build_command("proofgate identity request bank-1");
    let output = command.stdout(writer).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(
        &String::from_utf8_lossy(&output.stderr),
        "error: cannot write to stdout",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_models_and_settings_are_refused() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell;
    let training = TrainingSettings {
        optimizer: OptimizerKind::FedAvgM,
        ..TrainingSettings::from_integer_bounds(100, 1_000)
    };
    let (model, plan) = (
        Model::from_flat(&[0.0; 3]).unwrap(),
        training.resolve(3).unwrap(),
    );
    let result = take_server_step(&model, &OptimizerState::default(), &plan, &[1; 3], 1).unwrap();
    shell.write_file("other.optimizer", result.optimizer_state.as_bytes());
    for (arguments, expected) in [
        ("operator.toml", "operator.toml: "),
        ("../model.safetensors --exclude 'bias*'", "bias*"),
        (
            "../model.safetensors --optimizer-state operator.toml",
            "PGOPTS",
        ),
        (
            "../model.safetensors --optimizer-state other.optimizer",
            "optimizer state",
        ),
    ] {
        shell.expect_error(
            &format!("proofgate operator load-model {arguments}"),
            expected,
        );
    }
    for (settings, expected) in [
        ("durration = '1m'", "unknown field `durration`"),
        (
            "duration = '0s'",
            "duration is 0ns; expected 100ms to 7 days",
        ),
        (
            "\nduration = 5",
            "invalid.toml: line 2 (duration): invalid type: integer `5`, expected a duration",
        ),
        ("", "invalid.toml has no setting"),
        ("[training]\nl2_bound = nan", "l2_bound"),
        ("training.bits = 32", "bits"),
        (
            "verdict_quorum = 3",
            "verdict_quorum is 3; expected at most 2",
        ),
    ] {
        shell.write_file("invalid.toml", settings);
        shell.expect_error("proofgate operator configure invalid.toml", expected);
        shell.expect_error(
            "proofgate operator configure invalid.toml --dry-run",
            expected,
        );
    }
    assert_eq!(
        toml::from_str::<RoundSettings>(&cluster.run_operator("settings")).unwrap(),
        create_settings()
    );

    shell.write_file(
        "windows.toml",
        "\u{feff}duration = \"7m\"\r\nmin_participants = 3\r\n",
    );
    assert_contains(
        &cluster.run_operator("configure windows.toml"),
        "duration: \"5s\" -> \"7m\"\nmin_participants: 1 -> 3\n",
    );
    cluster.run_operator("configure --unset training --dry-run");
    shell.write_file("conflict.toml", "training.max_l2_bound = 1");
    shell.expect_error("proofgate operator configure conflict.toml", "--unset KEY");
    let expected = RoundSettings {
        duration: std::time::Duration::from_secs(420),
        min_participants: Some(3),
        ..create_settings()
    };
    assert_eq!(
        toml::from_str::<RoundSettings>(&cluster.run_operator("settings")).unwrap(),
        expected
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_is_registered_only_at_a_site_with_a_coordinator() {
    let cluster = TestCluster::start_minimal(create_settings()).await;
    let shell = &cluster.operator_shell;
    for node in ["coordinator-4", "verifier-1", "verifier-2"] {
        let machine = Shell::new(shell.directory.join(node));
        cluster.issue_certificate(&machine, parse_principal(node), "1d");
        machine.run_script(&format!("cp {node}.crt .."));
    }
    for arguments in [
        "33 verifier-1.crt",
        "4 verifier-1.crt",
        "33 coordinator-4.crt",
    ] {
        shell.expect_error(
            &format!("proofgate operator register --site {arguments}"),
            "has no coordinator; the sites are 1, 2, 3.",
        );
    }
    cluster.run_operator("register --site 4 verifier-1.crt coordinator-4.crt");
    cluster.run_operator("register --site 4 verifier-2.crt");
    assert_contains(&cluster.run_operator("registry"), "verifier-2 at site 4");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_model_file_is_refused_before_its_tensors_are_allocated() {
    let cluster = TestCluster::create(0, 0, create_settings());
    let shell = &cluster.operator_shell;
    let header = r#"{"w":{"dtype":"F32","shape":[1000000000],"data_offsets":[0,4000000000]}}"#;
    let header = [&(header.len() as u64).to_le_bytes(), header.as_bytes()].concat();
    shell.write_file("large.safetensors", &header);
    shell.run_script("truncate --size=+4000000000 large.safetensors");
    let load = "ulimit -v 3000000; proofgate operator load-model";
    for (script, expected) in [
        (format!("{load} large.safetensors"), "1000000000 trained"),
        (
            format!("cat large.safetensors | ({load} /dev/stdin)"),
            "1000000000 trained",
        ),
        (format!("{load} /dev/zero"), "invalid safetensors file"),
    ] {
        shell.expect_error(&script, expected);
    }
}
