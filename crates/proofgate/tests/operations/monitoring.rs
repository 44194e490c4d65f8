//! The metrics, the health checks and the page.

use std::{os::unix::fs::MetadataExt, process::Command};

use proofgate_core::{BankId, Principal, Role};

use crate::support::{
    DIMENSION, assert_contains,
    cluster::{TestCluster, create_long_settings},
    fetch_path, parse_principal, send_http_request, wait_until,
};

const MARKUP: &str = "<img src=x onerror=alert(1)>";

/// Starts a cluster with an aborted round 1, one receipt in the open round 2, and an alarm on
/// `verifier-1`. It returns a coordinator that knows all of that.
async fn start_monitored_cluster() -> (TestCluster, Principal) {
    let (cluster, verifier) = (
        TestCluster::create(1, 0, create_long_settings()),
        parse_principal("verifier-1"),
    );
    cluster.issue_certificate(&cluster.get_node_shell(verifier), verifier, "2d");
    let cluster = cluster.start_nodes().await;
    cluster.open_round().await;
    cluster.run_operator(&format!("abort 1 --reason '{MARKUP}'"));
    cluster.run_operator("resume");
    let bank = cluster.open_bank(BankId(1)).unwrap();
    bank.submit(&bank.await_round(2).await.unwrap(), vec![1i16; DIMENSION])
        .await
        .unwrap();
    let coordinator = parse_principal("coordinator-1");
    wait_until(
        "coordinator-1 knows the receipt and the alarm",
        async || {
            let status = cluster.get_status(coordinator).await;
            status.is_ok_and(|status| {
                status.rounds[0].accepted_count == 1 && !status.alarms.is_empty()
            })
        },
    )
    .await;
    (cluster, coordinator)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn metrics_and_health_checks_follow_the_cluster() {
    let (cluster, coordinator) = start_monitored_cluster().await;
    let address = cluster.get_monitor_address(coordinator);
    let metrics = fetch_path(address, "/metrics");
    for expected in [
        "proofgate_round 2.0\n",
        "proofgate_round_accepted 1.0\n",
        "proofgate_aborted_round 1.0\n",
        "proofgate_banks 5.0\n",
        "proofgate_node_up{node=\"coordinator-1\"} 1.0\n",
        "proofgate_outcomes_total{outcome=\"mask_mismatch\"} 0\n",
        "proofgate_alarm{node=\"verifier-1\",kind=\"certificate_expiring\"} 1.0\n",
    ] {
        assert_contains(&metrics, expected);
    }
    let manual = include_str!("../../../../docs/monitoring.md");
    for line in metrics
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE proofgate_"))
    {
        assert_contains(manual, &format!("`{}", line.split(' ').next().unwrap()));
    }
    let coordinators = cluster.list_nodes(Role::Coordinator);
    let all_metrics: String = coordinators
        .iter()
        .map(|&node| fetch_path(cluster.get_monitor_address(node), "/metrics"))
        .collect();
    assert_contains(
        &all_metrics,
        "proofgate_outcomes_total{outcome=\"accepted\"} 1\n",
    );
    assert_contains(
        &cluster.operator_shell.run_script("proofgate status"),
        "ALARM certificate_expiring on verifier-1",
    );

    for (host, request_line, expected) in [
        ("localhost:1", "GET /status.json", "200"),
        ("[::1]:1", "GET /", "200"),
        ("rebound.example.org", "GET /status.json", "421"),
        ("127.0.0.1.example.org", "GET /metrics", "421"),
        ("localhost", "POST /status.json", "405"),
    ] {
        assert_contains(
            &send_http_request(address, host, request_line),
            &format!("HTTP/1.1 {expected}"),
        );
    }

    coordinators[1..]
        .iter()
        .for_each(|&node| cluster.kill_node(node));
    for address in [
        address,
        cluster.get_monitor_address(parse_principal("verifier-1")),
    ] {
        wait_until("the node is not ready", async || {
            fetch_path(address, "/readyz").starts_with("HTTP/1.1 503")
        })
        .await;
        assert_contains(&fetch_path(address, "/healthz"), "HTTP/1.1 200");
    }
    assert_contains(
        &cluster.operator_shell.run_script("proofgate status"),
        "NOT READY",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs chromium on PATH"]
async fn a_browser_renders_the_page_and_shows_markup_as_text() {
    let (cluster, coordinator) = start_monitored_cluster().await;
    let profile = tempfile::tempdir().unwrap();
    let is_root = profile.path().metadata().unwrap().uid() == 0;
    let output = Command::new("chromium")
        .args([
            "--headless",
            "--disable-gpu",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
        ])
        .args([
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--virtual-time-budget=1000",
            "--dump-dom",
        ])
        .args(is_root.then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .arg(format!(
            "http://{}/",
            cluster.get_monitor_address(coordinator)
        ))
        .output()
        .expect("chromium is on PATH");
    let document = String::from_utf8(output.stdout).unwrap();
    for expected in [
        ">Round 2<",
        r#"id="accepted" class="accepted">1<"#,
        "to the deadline",
        "<b>certificate_expiring</b>",
        "<span>verifier-1</span>",
        "<polygon",
        "operator-1: &lt;img src=x onerror=alert(1)&gt;",
    ] {
        assert_contains(&document, expected);
    }
    assert!(!document.contains("<img"));
}
