//! `proofgate doctor`, and banks on hosts that lack something.

use std::time::Duration;

use proofgate_core::{BankId, Role, RoundSettings};
use proofgate_proto::link_probe::{MAX_PROBE_BYTES, ProbeDownload};
use proofgate_transport::{Code, Endpoint};
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, copy},
    net::{TcpListener, TcpSocket, TcpStream},
};

use crate::{
    support::{
        TIMEOUT, assert_contains,
        cluster::{TestCluster, create_long_settings},
        command::Shell,
        parse_principal, train_model, wait_until,
    },
    tasks::{CREATE_WIRE, write_task_files},
};

const DOCTOR: &str = "proofgate doctor --json --timeout 60s";
const GET_MODEL: &str = "proofgate model get --output model.safetensors";
const SUBMIT: &str = "proofgate submit trained.safetensors --base model.safetensors --json";

/// Returns `shell` on a host that has the faults of `host_faults.c` in `HOST_FAULTS`.
fn preload_host_faults(shell: Shell) -> Shell {
    let source = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/operations/host_faults.c"
    );
    shell.run_script(&format!(
        "cc -shared -fPIC '{source}' -ldl -o host_faults.so"
    ));
    shell.with_variable(
        "LD_PRELOAD",
        shell.directory.join("host_faults.so").display(),
    )
}

/// Checks that `script` reports a problem with `severity`, `code` and `cause`. Returns the whole result.
#[track_caller]
fn expect_problem(shell: &Shell, script: &str, severity: &str, code: &str, cause: &str) -> Value {
    let output = shell.expect_exit(script, i32::from(severity == "error"), "");
    let diagnosis: Value = serde_json::from_str(&output).unwrap();
    let problems = diagnosis["problems"].as_array().unwrap();
    let problem = problems
        .iter()
        .find(|problem| problem["code"] == code)
        .expect(&output);
    assert_eq!(problem["severity"], severity, "{output}");
    assert_contains(problem["cause"].as_str().unwrap(), cause);
    assert_eq!(diagnosis["is_ready"], severity != "error");
    diagnosis
}

/// Repeats `run_doctor` until it lists four nodes. Coordinators do not name an ingest node whose heartbeat is late.
async fn diagnose_every_node(run_doctor: impl Fn() -> Value) -> Value {
    let mut diagnosis = Value::Null;
    wait_until("doctor lists four nodes", async || {
        diagnosis = run_doctor();
        diagnosis["nodes"].as_array().unwrap().len() == 4
    })
    .await;
    diagnosis
}

/// Returns `shell` with a configuration that has `settings`, and `addresses` for the first coordinators.
fn reconfigure_bank(
    cluster: &TestCluster,
    shell: &Shell,
    settings: &str,
    addresses: &[&str],
) -> Shell {
    let mut consortium = shell.read_text("../../consortium.toml");
    for (id, address) in (1..).zip(addresses) {
        let original = cluster.get_listen_address(parse_principal(&format!("coordinator-{id}")));
        consortium = consortium.replace(&format!("\"{original}\""), &format!("\"{address}\""));
    }
    shell.write_file("other-consortium.toml", consortium);
    shell.write_file(
        "other.toml",
        format!("consortium = 'other-consortium.toml'\n{settings}"),
    );
    shell.with_variable("PROOFGATE_CONFIG", "other.toml")
}

/// Starts a proxy that answers CONNECT with `status`, and forwards about 800 kbit/s from its client.
async fn start_slow_proxy(status: u16) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let setting = format!("proxy = '{}'", listener.local_addr().unwrap());
    let serve_tunnel = move |client: TcpStream| async move {
        let (reader, mut writer) = client.into_split();
        let (mut reader, mut request) = (BufReader::new(reader), String::new());
        while reader.read_line(&mut request).await? > 2 {}
        let address = request
            .split(' ')
            .nth(1)
            .ok_or(std::io::ErrorKind::UnexpectedEof)?;
        let (mut server_reader, mut server_writer) =
            TcpStream::connect(address).await?.into_split();
        writer
            .write_all(format!("HTTP/1.1 {status} Text\r\n\r\n").as_bytes())
            .await?;
        tokio::spawn(async move { copy(&mut server_reader, &mut writer).await });
        let mut buffer = [0; 2_000];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            server_writer.write_all(&buffer[..length]).await?;
            tokio::time::sleep(Duration::from_micros(10 * length as u64)).await;
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(serve_tunnel(client));
        }
    });
    setting
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unusable_state_directory_is_found_before_training_and_a_limited_one_works() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let shell = preload_host_faults(cluster.get_bank_shell(1));
    let limited = shell.with_variable("HOST_FAULTS", "no_directory_sync no_flock");
    limited.run_script("proofgate identity request bank-9 --identity new-identity");
    limited.run_script(GET_MODEL);
    train_model(&shell.directory, 1.0);
    assert_eq!(limited.read_json(SUBMIT)["outcome"], "accepted");

    for (fault, cause) in [
        ("read_only", "cannot create a file: Read-only file system"),
        ("foreign_receipts", "receipts: state_directory is unusable"),
        ("no_file_sync", "cannot sync a file"),
        ("directory_io_error", "cannot sync the directory"),
    ] {
        let faulty = shell.with_variable("HOST_FAULTS", fault);
        faulty.expect_error(GET_MODEL, cause);
        faulty.expect_error(SUBMIT, cause);
        expect_problem(&faulty, DOCTOR, "error", "state_directory", cause);
    }
    assert_eq!(shell.run_script("find . -name '.tmp*'"), "");
    let misplaced = reconfigure_bank(&cluster, &shell, "state_directory = 'bank.toml'", &[]);
    let diagnosis = expect_problem(
        &misplaced,
        DOCTOR,
        "error",
        "state_directory",
        "Not a directory",
    );
    assert!(diagnosis["link"].is_object(), "{diagnosis}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submit_syncs_the_file_and_the_directory_of_a_receipt_and_of_a_refusal() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    cluster.open_round().await;
    let shell = preload_host_faults(cluster.get_bank_shell(1));
    shell.run_script(GET_MODEL);
    train_model(&shell.directory, 1.0);
    shell.run_script(SUBMIT);
    // The next `submit` saves the refusal of its second commitment, and then the receipt of the first.
    shell.run_script("rm state/*/submission-* state/*/receipts/*");
    shell
        .with_variable("SYNC_LOG", "syncs.log")
        .run_script(SUBMIT);
    let synced_paths = shell.run_script("cat syncs.log");
    for directory in ["/refusals", "/receipts"] {
        let mut paths = synced_paths.lines();
        let is_file_synced = paths.any(|path| path.contains(&format!("{directory}/")));
        assert!(
            is_file_synced && paths.any(|path| path.ends_with(directory)),
            "{directory} is not durable after these syncs:\n{synced_paths}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn doctor_tries_every_node_and_names_the_problems_of_a_host_and_its_key() {
    let cluster = TestCluster::create(0, 1, create_long_settings())
        .start_nodes()
        .await;
    let shell = preload_host_faults(cluster.get_bank_shell(1));
    let faulty = shell.with_variable("HOST_FAULTS", "no_bbr");
    let expect_warning = || expect_problem(&faulty, DOCTOR, "warning", "bbr", "uploads use reno");
    let diagnosis = diagnose_every_node(expect_warning).await;
    let nodes = diagnosis["nodes"].as_array().unwrap();
    assert!(
        nodes.iter().all(|node| node["round_trip_ms"].is_f64()),
        "{diagnosis}"
    );
    for pointer in [
        "/link/upload_rate",
        "/link/download_rate",
        "/requirements/upload_bytes",
    ] {
        assert!(
            diagnosis.pointer(pointer).unwrap().as_u64() > Some(0),
            "{diagnosis}"
        );
    }
    assert!(!shell.directory.join("state").exists());

    // A coordinator takes the upload of a bank that reaches no ingest node.
    let ingest_address = cluster.get_listen_address(cluster.list_nodes(Role::Ingest)[0]);
    let blocked = shell.with_variable("BLOCKED_PORT", ingest_address.port());
    let diagnosis = diagnose_every_node(|| blocked.read_json(DOCTOR)).await;
    assert!(diagnosis["nodes"][3]["problem"].is_string(), "{diagnosis}");
    assert!(diagnosis["link"].is_object(), "{diagnosis}");

    let script = format!("trap '' XFSZ; ulimit -f 1; {DOCTOR}");
    let cause = "cannot save a submission of";
    expect_problem(&shell, &script, "error", "state_directory", cause);
    let faulty = shell.with_variable("HOST_FAULTS", "clock_behind");
    expect_problem(&faulty, DOCTOR, "warning", "clock", "s behind the nodes'");
    let faulty = shell.with_variable("HOST_FAULTS", "two_years_later");
    expect_problem(&faulty, DOCTOR, "error", "certificate", "expired at");
    let script = format!("{DOCTOR} --config missing.toml");
    expect_problem(&shell, &script, "error", "configuration", "missing.toml");
    expect_problem(
        &cluster.operator_shell,
        DOCTOR,
        "error",
        "configuration",
        "expected the role bank",
    );

    let unenrolled = Shell::new(cluster.get_directory().get_path().join("unenrolled"));
    cluster.issue_certificate(&unenrolled, parse_principal("bank-9"), "15m");
    unenrolled.write_file("bank.toml", "consortium = '../consortium.toml'");
    let diagnosis = expect_problem(&unenrolled, DOCTOR, "error", "not_enrolled", "bank-9");
    assert_eq!(diagnosis["problems"][0]["code"], "certificate_expiry");

    cluster.run_operator("revoke bank-1");
    let bank = cluster.open_bank(BankId(1)).unwrap();
    let is_denied = async || bank.get_session().get_round().await.is_err();
    wait_until("the bank is denied", is_denied).await;
    let output = shell.expect_exit("proofgate doctor --timeout 60s", 1, "not ready");
    assert_contains(&output, "error [revoked]");
    assert_contains(&output, "remedy: create a key");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn doctor_checks_the_link_for_every_task_of_the_bank() {
    let cluster = TestCluster::create(0, 0, create_long_settings());
    let cluster = cluster.start_nodes().await;
    let settings = RoundSettings {
        min_upload_rate: 1_000_000_000,
        ..create_long_settings()
    };
    write_task_files(&cluster.operator_shell, &settings);
    cluster.run_operator(CREATE_WIRE);
    let proxy = start_slow_proxy(200).await;
    let member = reconfigure_bank(&cluster, &cluster.get_bank_shell(1), &proxy, &[]);
    let diagnosis = member.read_json(DOCTOR);
    let rate = &diagnosis["task_requirements"]["wire"]["min_upload_rate"];
    assert_eq!(rate, settings.min_upload_rate);
    let expected = "8000.00 Mbit/s in a round of the task wire";
    assert_contains(&diagnosis["problems"].to_string(), expected);
    let outsider = cluster.get_bank_shell(3).read_json(DOCTOR);
    assert_eq!(outsider["task_requirements"], serde_json::json!({}));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_consortium_of_another_cluster_is_named_as_the_cause() {
    let cluster = TestCluster::start_minimal(create_long_settings()).await;
    let (bank, operator) = (cluster.get_bank_shell(1), &cluster.operator_shell);
    let cluster_id = cluster.open_banks()[0]
        .get_session()
        .get_consortium()
        .cluster_id;
    let consortium = operator.read_text("../consortium.toml");
    let consortium = consortium.replace(&cluster_id.to_string(), &"ab".repeat(32));
    operator.write_file("../consortium.toml", consortium);
    let cause = "consortium.toml has another cluster_id";
    expect_problem(&bank, DOCTOR, "error", "other_cluster", cause);
    bank.expect_error(GET_MODEL, cause);
    bank.expect_error(&format!("{GET_MODEL} --task wire"), cause);
    operator.expect_error("proofgate status", cause);
    operator.expect_error("proofgate operator pause", cause);
    operator.expect_error("proofgate archive --follow --to archive", cause);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn doctor_names_the_problems_of_a_route_and_of_a_link() {
    let settings = RoundSettings {
        min_upload_rate: 200_000,
        ..create_long_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let shell = preload_host_faults(cluster.get_bank_shell(1));
    let bind_socket = || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        (socket.local_addr().unwrap().to_string(), socket)
    };
    let (closed, _socket) = bind_socket();
    // With a full accept queue, the kernel drops every SYN.
    let (filtered, socket) = bind_socket();
    let _listener = socket.listen(0).unwrap();
    let _queued = TcpStream::connect(&filtered).await.unwrap();
    let named = closed.replace("127.0.0.1", "localhost");

    let faulty = reconfigure_bank(&cluster, &shell, "", &[&closed]);
    expect_problem(
        &faulty,
        DOCTOR,
        "warning",
        "port_refused",
        "Connection refused",
    );
    let faulty = reconfigure_bank(&cluster, &shell, "", &[&filtered, &closed, &named]);
    let faulty = faulty.with_variable("HOST_FAULTS", "no_dns");
    let script = "proofgate doctor --json --timeout 3s";
    let diagnosis = expect_problem(&faulty, script, "error", "port_filtered", "no response");
    let codes = [0, 1, 2].map(|index| &diagnosis["nodes"][index]["problem"]);
    assert_eq!(codes, ["port_filtered", "port_refused", "name_resolution"]);

    for (setting, severity, code, cause) in [
        (
            format!("proxy = 'user:secret@{closed}'"),
            "error",
            "proxy",
            "is unreachable",
        ),
        (
            start_slow_proxy(407).await,
            "error",
            "proxy",
            "proxy authorization required",
        ),
        (
            start_slow_proxy(403).await,
            "error",
            "proxy",
            "opens no tunnel",
        ),
        (
            start_slow_proxy(200).await,
            "warning",
            "slow_link",
            "below the minimum of 1.60 Mbit/s",
        ),
    ] {
        let faulty = reconfigure_bank(&cluster, &shell, &setting, &[]);
        let diagnosis = expect_problem(&faulty, DOCTOR, severity, code, cause);
        assert!(!diagnosis.to_string().contains("secret"), "{diagnosis}");
    }

    // Bank 2 uses up its transfers on every node.
    let bank = cluster.open_bank(BankId(2)).unwrap();
    for id in 1..=3 {
        let principal = parse_principal(&format!("coordinator-{id}"));
        let address = cluster.get_listen_address(principal).to_string();
        let (client, endpoint) = (
            bank.get_session().get_client(),
            Endpoint { principal, address },
        );
        let download = async |length| {
            let result = client
                .download(&endpoint, ProbeDownload { length }, TIMEOUT)
                .await;
            result.err().map(|status| status.code())
        };
        assert_eq!(download(MAX_PROBE_BYTES + 1).await, Some(Code::OutOfRange));
        for _ in 0..12 {
            assert_eq!(download(1).await, None);
        }
        assert_eq!(download(1).await, Some(Code::ResourceExhausted));
    }
    expect_problem(
        &cluster.get_bank_shell(2),
        DOCTOR,
        "warning",
        "link_not_measured",
        "12 test transfers",
    );
}

/// The loopback's round trip limits an upload to less than the highest `min_upload_rate`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_without_bbr_is_warned_if_loss_can_make_it_too_slow() {
    let mut settings = create_long_settings();
    settings.min_upload_rate = 1_000_000_000;
    let cluster = TestCluster::start_minimal(settings).await;
    cluster.open_round().await;
    let shell = preload_host_faults(cluster.get_bank_shell(1));
    shell.run_script(GET_MODEL);
    train_model(&shell.directory, 1.0);
    let faulty = shell.with_variable("HOST_FAULTS", "no_bbr");
    let output = faulty.run_script(&format!("{SUBMIT} 2>&1"));
    assert_contains(&output, "does not permit BBR");
    assert_contains(&output, "tcp_allowed_congestion_control");
}
