//! The metrics, the health checks and who may read what.

use proofgate_core::{BankId, Principal, Role};
use proofgate_node::MonitorAudience;

use crate::support::{
    DIMENSION, assert_contains,
    cluster::{TestCluster, create_long_settings},
    command::Shell,
    fetch_json, fetch_path, parse_principal, send_http_request, wait_until,
};

/// Starts a cluster with an aborted round 1, one receipt in the open round 2, and an alarm on
/// `verifier-1`. It returns a coordinator that knows all of that.
async fn start_monitored_cluster() -> (TestCluster, Principal) {
    let (cluster, verifier) = (
        TestCluster::create(1, 0, create_long_settings()),
        parse_principal("verifier-1"),
    );
    cluster.issue_certificate(&cluster.get_node_shell(verifier), verifier, "15m");
    let private = cluster
        .get_directory()
        .get_node(parse_principal("coordinator-2"));
    (private.update_config(|config| config.monitor_bank_outcomes = MonitorAudience::None)).unwrap();
    let named = cluster
        .get_directory()
        .get_node(parse_principal("coordinator-1"));
    (named.update_config(|config| config.monitor_hosts = vec!["node.example.org".into()])).unwrap();
    let cluster = cluster.start_nodes().await;
    cluster.open_round().await;
    cluster.run_operator("abort 1 --reason test");
    cluster.run_operator("resume");
    let bank = cluster.open_bank(BankId(1)).unwrap();
    bank.submit(&bank.await_round(2).await.unwrap(), vec![1i16; DIMENSION])
        .await
        .unwrap();
    cluster
        .wait_for_every_status("the receipt and the alarm are known", |status| {
            let has_alarm = (status.alarms.iter()).any(|it| it.kind == "certificate_expiring");
            let latest = status.rounds.first();
            has_alarm && latest.is_some_and(|round| round.accepted_count == 1)
        })
        .await;
    (cluster, parse_principal("coordinator-1"))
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
        "proofgate_build_info{node=\"coordinator-1\",version=\"0.",
        "proofgate_disk_free_bytes ",
        "{direction=\"sent\",peer=\"coordinator-2\",peer_site=\"2\",scope=\"cross_site\"} ",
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
    // One bank has sent one header and one body, which has two holders.
    let sum_series = |name: &str| -> f64 {
        let roles = [Role::Coordinator, Role::Ingest, Role::Verifier];
        let nodes = roles.into_iter().flat_map(|role| cluster.list_nodes(role));
        let text = String::from_iter(
            nodes.map(|node| fetch_path(cluster.get_monitor_address(node), "/metrics")),
        );
        let prefix = format!("proofgate_{name} ");
        (text
            .lines()
            .filter_map(|line| line.strip_prefix(&prefix)?.parse::<f64>().ok()))
        .sum()
    };
    wait_until("the body is logged", async || {
        sum_series("store_seconds_count") > 0.0
    })
    .await;
    let info = cluster
        .open_bank(BankId(1))
        .unwrap()
        .get_session()
        .get_round()
        .await
        .unwrap();
    let context = info
        .current
        .unwrap()
        .announcement
        .statement
        .to_context()
        .unwrap();
    let body_length = proofgate_core::Body::get_length(&context.parameters);
    assert_eq!(sum_series("upload_bytes_total"), body_length as f64);
    let sum_synced = |kind| sum_series(&format!(r#"receipt_synced_bytes_total{{kind="{kind}"}}"#));
    wait_until("a synced fold", async || sum_synced("fold") > 0.0).await;
    assert!(sum_synced("log") > 0.0);
    assert_eq!(
        (sum_synced("proof"), sum_series("body_spilled_bytes_total")),
        (0.0, 0.0)
    );
    let from_banks =
        r#"traffic_bytes_total{direction="received",peer="bank",peer_site="",scope="client"}"#;
    assert!(sum_series(from_banks) > body_length as f64);
    assert_eq!(sum_series("store_seconds_count"), 1.0);
    assert_eq!(
        sum_series("verification_seconds_count"),
        sum_series("proofs_total")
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
        ("Node.Example.org.:7480", "GET /metrics", "200"),
        ("other.node.example.org", "GET /metrics", "421"),
        ("balancer.example.org", "GET /healthz", "200"),
        ("localhost", "POST /status.json", "405"),
    ] {
        assert_contains(
            &send_http_request(address, host, request_line),
            &format!("HTTP/1.1 {expected}"),
        );
    }

    let private = cluster.get_monitor_address(coordinators[1]);
    assert_eq!(
        fetch_json(address, "/bank.json?bank=1")[0]["outcome"],
        "accepted"
    );
    assert_contains(&fetch_path(private, "/bank.json?bank=1"), "HTTP/1.1 403");
    assert_eq!(
        fetch_json(private, "/round.json?round=1")["groups"],
        serde_json::json!([])
    );
    assert_contains(&fetch_path(address, "/bank.json?bank=x"), "HTTP/1.1 400");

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

#[test]
fn the_help_lists_the_product_before_the_test_tools() {
    let help = Shell::new(std::env::temp_dir()).run_script("proofgate --help");
    let (product, tools) = help.split_once("Trials and test tools:").unwrap();
    for (name, is_tool) in [
        ("status", false),
        ("verifier", false),
        ("demo", true),
        ("simulate", true),
    ] {
        let row = format!("\n  {name} ");
        assert_eq!(
            (product.contains(&row), tools.contains(&row)),
            (!is_tool, is_tool),
            "{name}"
        );
    }
}
