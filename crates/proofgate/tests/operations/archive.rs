//! The archive, in a directory and in an S3 store.

use std::{net::SocketAddr, process::Stdio};

use proofgate_core::{Role, RoundSettings};
use proofgate_sim::cluster::PortReservation;
use tokio::process::{Child, Command};

use crate::{
    approvals::{create_operator, format_addition},
    promotions::{create_brief_settings, expire_model, train_model},
    support::{
        assert_contains,
        cluster::{TestCluster, create_settings},
        command::Shell,
        fetch_path, wait_until,
    },
};

const VERIFY: &str = r#"proofgate audit verify-archive "$ARCHIVE""#;
pub const UPDATE: &str = r#"proofgate archive --to "$ARCHIVE""#;

fn spawn_script(shell: &Shell, script: &str) -> Child {
    let mut command = Command::from(shell.build_command(script));
    let command = command.stdout(Stdio::null()).kill_on_drop(true);
    command.spawn().unwrap()
}

/// Starts a cluster that retains one round with its proofs, and returns it with the machine of an auditor.
async fn start_cluster() -> (TestCluster, Shell) {
    let settings = RoundSettings {
        retain_proofs: true,
        ..create_brief_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let auditor = create_operator(&cluster, 2);
    cluster.run_operator(&format_addition(&auditor, "--role auditor"));
    (cluster, auditor)
}

pub struct Follower {
    pub process: Child,
    port: PortReservation,
}

impl Follower {
    pub fn start(auditor: &Shell) -> Self {
        let port = PortReservation::reserve_any().unwrap();
        let script = format!(
            "exec {UPDATE} --follow --monitor-address 127.0.0.1:{} 2>> follower.log",
            port.get_port()
        );
        let process = spawn_script(auditor, &script);
        Self { process, port }
    }

    fn has_metric(&self, name: &str, value: u64) -> bool {
        let address = SocketAddr::from(([127, 0, 0, 1], self.port.get_port()));
        let (metrics, name) = (
            fetch_path(address, "/metrics"),
            format!("\nproofgate_archive_{name} "),
        );
        // A further task has no series before the follower has found it.
        assert!(
            !metrics.starts_with("HTTP") || name.contains('{') || metrics.contains(&name),
            "{metrics}"
        );
        metrics.contains(&format!("{name}{value}\n"))
    }

    pub async fn wait_for_metric(&self, name: &str, value: u64) {
        wait_until(&format!("{name} is {value}"), async || {
            self.has_metric(name, value)
        })
        .await;
    }
}

/// Follows four rounds with two followers, of which one is killed, and then restores a lost cluster.
async fn archive_and_restore(cluster: TestCluster, auditor: &Shell) {
    let [mut first, second] = [(); 2].map(|()| Follower::start(auditor));
    let mut hashes = Vec::new();
    for round in 1..=4 {
        hashes.push(train_model(&cluster).await);
        match round {
            1 => drop(cluster.run_operator("promote 1 --tag production")),
            2 => first.process.kill().await.unwrap(),
            _ => drop(cluster.run_operator(&format!("revoke bank-{}", round + 1))),
        }
        second.wait_for_metric("round", round).await;
    }
    auditor.run_script(UPDATE);
    second.wait_for_metric("lag_rounds", 0).await;
    second.wait_for_metric("gap", 0).await;
    assert!(!second.has_metric("current_timestamp_seconds", 0));
    drop(second);
    for key in ["certificates/0000000001-*", "orders/0000000001-*"] {
        auditor.run_script(&format!("rm -f archive/*/{key}; {UPDATE}"));
    }
    for command in [UPDATE, VERIFY] {
        auditor.expect_error(&format!("{command} --since 99"), "so --since 99");
    }
    cluster.kill_nodes();

    let verified = auditor.run_script(VERIFY);
    assert_contains(&verified, "the audits and the models of 4 published rounds");
    let report = auditor.read_json(
        r#"proofgate audit fetch --archive "$ARCHIVE" --round 2 --proofs --output 2.audit >&2
        proofgate audit verify 2.audit --json"#,
    );
    assert_eq!(report["verified_proof_count"], 2);
    auditor.run_script(
        r#"proofgate audit salvage --archive "$ARCHIVE" --round 2 --output export
        proofgate audit verify-export export
        test -e export/models/2.safetensors -a ! -e export/models/3.safetensors"#,
    );

    let restored = TestCluster::create(0, 0, create_settings());
    for node in restored.list_nodes(Role::Coordinator) {
        restored.start_node(node).unwrap();
    }
    restored.wait_for_leader().await.unwrap();
    let export = auditor.directory.join("export");
    let output = restored.run_operator(&format!(
        "restore '{}' --revoke bank-3 {}",
        export.display(),
        cluster.format_old_consortium()
    ));
    for expected in [&hashes[0], &hashes[3], "revoke 3 keys", "enroll 2 banks"] {
        assert_contains(&output, expected);
    }
    assert_contains(&restored.run_operator("keys"), "operator-2 is auditor");
    assert_eq!(
        restored
            .run_operator("roster")
            .matches("revoked key")
            .count(),
        3
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_keeps_every_round_for_audits_and_a_restore() {
    let (cluster, auditor) = start_cluster().await;
    archive_and_restore(cluster, &auditor.with_variable("ARCHIVE", "archive")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs weed, the server of SeaweedFS"]
async fn s3_store_keeps_every_round_for_audits_and_a_restore() {
    let (cluster, auditor) = start_cluster().await;
    let reservations = [(); 8].map(|()| PortReservation::reserve_any().unwrap());
    let ports = reservations.each_ref().map(PortReservation::get_port);
    let auditor = [
        ("ARCHIVE", "s3://rounds/proofgate"),
        ("AWS_ACCESS_KEY_ID", "archivist"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ENDPOINT", &format!("http://127.0.0.1:{}", ports[0])),
        ("NO_PROXY", "127.0.0.1"),
    ]
    .into_iter()
    .fold(auditor, |shell, (name, value)| {
        shell.with_variable(name, value)
    });
    auditor.expect_error(UPDATE, "cannot list s3://rounds/proofgate/");

    let options = ["s3", "master", "volume", "filer"]
        .into_iter()
        .zip(ports.chunks(2));
    let options =
        options.map(|(name, it)| format!("-{name}.port={} -{name}.port.grpc={} ", it[0], it[1]));
    let _server = spawn_script(
        &auditor,
        &format!(
            "mkdir store; exec weed server -dir=store -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=16 -volume.max=32 \
            -s3 -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock {} 2> weed.log",
            String::from_iter(options)
        ),
    );
    let create_bucket = format!(
        "echo s3.bucket.create -name rounds | weed shell -master=127.0.0.1:{}.{} -filer=127.0.0.1:{}.{}; {UPDATE}",
        ports[2], ports[3], ports[6], ports[7]
    );
    wait_until("the bucket takes objects", async || {
        (auditor
            .build_command(&create_bucket)
            .output()
            .unwrap()
            .status)
            .success()
    })
    .await;
    (auditor.with_variable("AWS_SECRET_ACCESS_KEY", "wrong")).expect_error(UPDATE, "403");
    archive_and_restore(cluster, &auditor).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gap_is_an_alarm_and_fails_the_verification() {
    let (cluster, auditor) = start_cluster().await;
    let auditor = auditor.with_variable("ARCHIVE", "archive");
    let hash = train_model(&cluster).await;
    expire_model(&cluster, &hash).await;
    cluster.operator.get_session().get_round().await.unwrap();
    let (round, gap) = (
        cluster.operator.get_session().get_ended_round(),
        "of the rounds 1 to",
    );
    let mut follower = Follower::start(&auditor);
    follower.wait_for_metric("gap", 1).await;
    for command in [UPDATE, VERIFY] {
        auditor.expect_error(command, gap);
        auditor.run_script(&format!("{command} --since {round}"));
    }
    assert_contains(&auditor.read_text("follower.log"), "archive_gap");
    assert_eq!(auditor.run_script("stat -c %a archive/*").trim(), "700");

    let copy = auditor.with_variable("ARCHIVE", "copy");
    for (damage, expected, repair) in [
        (
            "rm certificates/0000000002-*",
            "certificate of round 2",
            "true",
        ),
        (
            "rm orders/0000000001-*",
            "the orders after the first 1",
            "true",
        ),
        ("rm announcements/*", "audit data of the rounds", "true"),
        ("rm proofs/*", "audit data of the rounds", "true"),
        (
            "for name in blobs/*; do echo >> $name; done",
            "is damaged",
            "rm blobs/*",
        ),
        ("truncate --size=-1 proofs/*", "is damaged", "rm proofs/*"),
        (
            "truncate --size=-1 certificates/*1-*",
            "an intact certificates/",
            "rm certificates/*1-*",
        ),
    ] {
        let verify = format!("{VERIFY} --since {round}");
        let script = format!("rm -rf copy; cp -r archive copy; (cd copy/*; {damage}); {verify}");
        copy.expect_error(&script, expected);
        copy.run_script(&format!(
            "(cd copy/*; {repair}); {UPDATE} --since {round}; {verify}"
        ));
    }

    // The export ends before the round of a promotion.
    cluster.run_operator(&format!("promote {round} --tag production"));
    let salvage = "proofgate audit salvage --archive copy --output export";
    let script =
        format!("{UPDATE} --since {round}; rm copy/*/certificates/0000000002-*; {salvage}");
    copy.expect_error(&script, "certificate of round 2");
    let verified = copy.run_script("proofgate audit verify-export export");
    assert_contains(&verified, "verified: the promoted model");

    cluster
        .operator_shell
        .write_file("settings.toml", "retain_proofs = false");
    cluster.run_operator("configure settings.toml");
    train_model(&cluster).await;
    let fetch = "proofgate audit fetch --archive archive --proofs --output audit";
    auditor.expect_error(
        &format!("{UPDATE} --since {round}; {fetch}"),
        "ran without retain_proofs",
    );

    for command in [
        "operator export --output s3://bucket/export",
        "model get --output s3://bucket/model",
        "audit fetch --output s3:/bucket/audit",
        "archive --to s3:/bucket",
    ] {
        auditor.expect_error(&format!("proofgate {command}"), "not a URL");
    }
    auditor.expect_error("proofgate archive --to gs://bucket", "expected s3://");
    auditor.run_script("test ! -e s3: -a ! -e gs:");
    auditor.expect_error("proofgate audit verify-archive .", "holds no object");

    cluster.run_operator("revoke operator-2");
    assert_eq!(follower.process.wait().await.unwrap().code(), Some(1));
}
