//! `proofgate simulate`, and the same load and checks against a cluster that is up.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Output, Stdio},
    sync::LazyLock,
};

use proofgate_sim::{
    ClusterSpecification, LocalCluster,
    simulation::{SimulationOptions, simulate},
    workload::Workload,
};
use serde_json::{Value, json};
use tokio::sync::Semaphore;

const BINARY: &str = env!("CARGO_BIN_EXE_proofgate");

/// Banks keep their schedule only if each cluster has about two cores.
static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(
        std::thread::available_parallelism()
            .unwrap()
            .get()
            .div_ceil(2),
    )
});

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command
        .current_dir(directory)
        .args(arguments.split(' '))
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command
}

fn describe_output(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("report.json")).unwrap()).unwrap_or_default()
}

async fn run_simulation(workload: &str) -> (Output, Value) {
    let (directory, _permit) = (
        tempfile::tempdir().unwrap(),
        CLUSTER_PERMITS.acquire().await,
    );
    fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let output = create_command(
        directory.path(),
        "simulate workload.toml --report report.json",
    )
    .output()
    .unwrap();
    (output, read_report(directory.path()))
}

/// Returns the rounds of a run that must succeed.
async fn simulate_successfully(workload: &str) -> Vec<Value> {
    let (output, report) = run_simulation(workload).await;
    assert!(output.status.success(), "{}", describe_output(&output));
    assert_eq!(
        (&report["valid"], &report["violations"]),
        (&json!(true), &json!([]))
    );
    assert_eq!(
        report["node_exits"],
        json!([]),
        "{}",
        describe_output(&output)
    );
    report["rounds"].as_array().unwrap().clone()
}

/// Two rounds of 24 banks, whose last send is a second before the deadline. Each behavior has one bank.
fn format_workload(cluster: &str, behaviors: &str, faults: &[&str]) -> String {
    let behaviors: String = behaviors
        .split_whitespace()
        .map(|kind| format!("{{ kind = '{kind}', fraction = 0.04 }},"))
        .collect();
    let faults: String = faults
        .iter()
        .map(|fault| format!("{{ {fault} }},"))
        .collect();
    format!(
        "seed = 7
        rounds = 2
        cluster = {{ {cluster} }}
        round = {{ duration_s = 6, min_participants = 3 }}
        banks = {{ count = 24, processes = 3, update = 'mixed' }}
        arrival = {{ burst_window_s = 1.5, shape = 'ramp', margin_s = 1 }}
        retries = {{ extra_requests = 20 }}
        behavior = [{behaviors}]
        fault = [{faults}]"
    )
}

/// Checks that both rounds publish every honest bank, with three cheaters among the banks.
async fn assert_faults_tolerated(cluster: &str, faults: &[&str]) {
    let rounds = simulate_successfully(&format_workload(
        cluster,
        "replay swapped_update stolen_proof",
        faults,
    ))
    .await;
    let results: Vec<_> = rounds
        .iter()
        .map(|round| (&round["outcome"], &round["honest_in_aggregate"]))
        .collect();
    assert_eq!(results, [(&json!("published"), &json!(21)); 2]);
}

#[tokio::test]
async fn each_task_keeps_every_promise_through_a_leader_change() {
    let fault = "at_s = -2, action = 'kill', target = 'leader', duration_s = 2";
    let workload = format_workload("", "replay swapped_update stolen_proof", &[fault]);
    let (output, report) = run_simulation(&format!(
        "{workload}\ntasks = {{ count = 2, stagger_s = 1 }}"
    ))
    .await;
    assert!(output.status.success(), "{}", describe_output(&output));
    for task in [&report, &report["tasks"]["task-2"]] {
        assert_eq!(task["rounds"][0]["honest_in_aggregate"], 21);
        assert_eq!(task["rounds"][1]["honest_in_aggregate"], 21);
    }
}

#[tokio::test]
async fn checker_recomputes_the_models_of_banks_with_sizes() {
    let workload = format_workload("", "over_norm late", &[]);
    let keys = "count = 24, size_sigma = 1.5, participation = 0.7";
    let rounds = simulate_successfully(&workload.replace("count = 24", keys)).await;
    assert!(rounds.iter().all(|round| round["outcome"] == "published"));
}

#[tokio::test]
async fn every_behavior_has_its_expected_outcome() {
    let behaviors = "over_norm over_coordinate stale_model replay stolen_proof swapped_update equivocate late commit_only
        slow_upload disconnect wrong_blinder wrong_mask flood";
    let rounds = simulate_successfully(&format_workload("", behaviors, &[])).await;
    for (round, invalid_proof_count) in rounds.iter().zip([4, 5]) {
        let expected = json!({
            "invalid_proof": invalid_proof_count,
            "model_mismatch": 1,
            "update_mismatch": 1,
            "commitment_conflict": 1,
            "late": 1,
            "mask_mismatch": 1,
        });
        assert_eq!(round["refusals"], expected);
        assert_eq!(
            (
                &round["honest_in_aggregate"],
                &round["cheaters_in_aggregate"]
            ),
            (&json!(13), &json!(0))
        );
        assert!(
            round["turnaround_s"].is_f64() && round["receipt_latency_s"]["max"].is_f64(),
            "{round}"
        );
        assert!(round["service_cpu_s"].as_f64() > Some(0.0), "{round}");
        assert!(
            round["service_peak_rss_bytes"].as_u64() > Some(0),
            "{round}"
        );
    }
}

#[tokio::test]
async fn repeating_updates_are_summed_and_their_cpu_time_is_reported_by_role() {
    let workload = "seed = 1
        round = { duration_s = 4, min_participants = 3, dimension = 100000, coordinate_bound = 100 }
        banks = { count = 3, processes = 1, update = 'repeating' }";
    let (output, report) = run_simulation(workload).await;
    assert!(output.status.success(), "{}", describe_output(&output));
    let (round, cpu) = (&report["rounds"][0], &report["cpu_per_update"]["1"]);
    assert_eq!(round["honest_in_aggregate"], 3);
    let [coordinator_ms, ingest_ms, verifier_ms, bank_ms] =
        ["coordinator_ms", "ingest_ms", "verifier_ms", "bank_ms"]
            .map(|key| cpu[key].as_f64().unwrap());
    assert!(ingest_ms == 0.0 && bank_ms > 0.0, "{cpu}");
    let total_s = 3.0 * (coordinator_ms + verifier_ms) / 1e3;
    assert!(
        (total_s - round["service_cpu_s"].as_f64().unwrap()).abs() < 1e-6,
        "{cpu}"
    );
    assert!(cpu["service_switch_count"].as_f64() > Some(0.0), "{cpu}");
}

#[tokio::test]
async fn uploads_fail_on_shaped_links() {
    let behaviors = "abandon_upload interrupted_upload exit_after_receipt trickle_upload";
    let workload = format_workload(
        "coordinators = 4, sites = 4, site_round_trip_ms = 20",
        behaviors,
        &[],
    ) + "\nlink = [{ fraction = 0.5, mbit_s = 2, round_trip_ms = 80 }]";
    for round in simulate_successfully(&workload).await {
        assert_eq!(round["honest_in_aggregate"], 22, "{round}");
        assert_eq!(round["refusals"], json!({ "body_missing": 1 }), "{round}");
        // The round waits at least 4 s for the abandoned body, which is not the service's share.
        let [turnaround_s, close_s] =
            ["turnaround_s", "close_to_model_s"].map(|key| round[key].as_f64().unwrap());
        assert!(0.0 < close_s && close_s < turnaround_s - 3.0, "{round}");
        // A body of 17 KB takes 68 ms at 2 Mbit/s, and its receipt another round trip.
        assert!(
            round["receipt_latency_s"]["p99"].as_f64().unwrap() > 0.14,
            "{round}"
        );
    }
}

#[tokio::test]
async fn banks_survive_each_outage_on_a_schedule_and_with_advice() {
    let workload = "seed = 2
        round = { duration_s = 8, min_participants = 3 }
        banks = { count = 18, processes = 3, advised_fraction = 0.5 }
        arrival = { margin_s = 1 }
        outage = [
            { kind = 'packet_loss', fraction = 0.33, duration_s = 1, end_s = -2.5 },
            { kind = 'pause', fraction = 0.34, duration_s = 1, end_s = -2.5 },
            { kind = 'restart', fraction = 0.33, duration_s = 1, end_s = -2.5 },
        ]";
    let round = &simulate_successfully(workload).await[0];
    assert_eq!(round["honest_in_aggregate"], 18, "{round}");
    assert_eq!(round["advised_submissions"], 9, "{round}");
    assert!(round["bank_outages"].as_u64() >= Some(9), "{round}");
    assert!(
        round["receipt_latency_s"]["max"].as_f64() > Some(1.0),
        "{round}"
    );
}

/// The banks' links alone need 7 files for each bank, and the relays of the throttle 4 more.
#[tokio::test]
async fn proxies_stay_within_the_open_file_limit() {
    let _permit = CLUSTER_PERMITS.acquire().await;
    let directory = tempfile::tempdir().unwrap();
    let workload = "seed = 1
        cluster = { verifiers = 3 }
        round = { dimension = 10, duration_s = 6 }
        banks = { count = 80, processes = 1 }
        arrival = { margin_s = 1 }
        link = [{ fraction = 1, mbit_s = 25 }]
        fault = [{ action = 'throttle', target = 'follower' }]";
    fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let script =
        r#"ulimit -n 512 && "$0" simulate workload.toml && "$0" bench floor local workload.toml"#;
    let mut command = Command::new("sh");
    let output = command
        .args(["-c", script, BINARY])
        .current_dir(&directory)
        .output()
        .unwrap();
    let text = describe_output(&output);
    assert!(
        output.status.success() && text.contains("80 of 80"),
        "{text}"
    );
}

#[tokio::test]
async fn slow_syncs_of_every_coordinator_delay_each_receipt() {
    let workload = "seed = 1
        round = { duration_s = 5, min_participants = 1 }
        banks = { count = 3 }
        arrival = { margin_s = 2 }
        fault = [{ at_s = -4.5, action = 'slow_sync', target = 'all_coordinators', delay_s = 0.1 }]";
    let round = &simulate_successfully(workload).await[0];
    // The header and the decision are each synced before the receipt.
    assert!(
        round["receipt_latency_s"]["p50"].as_f64() > Some(0.2),
        "{round}"
    );
}

#[tokio::test]
async fn close_to_model_time_starts_at_the_last_byte_of_a_slow_body() {
    let workload = "seed = 1
        round = { duration_s = 3, min_participants = 1, dimension = 100000, l2_bound = 2000000 }
        banks = { count = 2 }
        behavior = [{ kind = 'trickle_upload', fraction = 0.5 }]";
    let round = &simulate_successfully(workload).await[0];
    let [turnaround_s, close_s] =
        ["turnaround_s", "close_to_model_s"].map(|key| round[key].as_f64().unwrap());
    assert!(0.0 < close_s && close_s < turnaround_s - 3.0, "{round}");
}

#[tokio::test]
async fn disk_rate_delays_the_close() {
    let workload = "seed = 1
        cluster = { disk_mib_s = 1 }
        round = { duration_s = 4, min_participants = 1, dimension = 100000, l2_bound = 2000000 }
        banks = { count = 2 }";
    let round = &simulate_successfully(workload).await[0];
    // A receipt waits for a sum of over 200 KB, and a certificate for a model of 400 KB.
    assert!(
        round["receipt_latency_s"]["p50"].as_f64() > Some(0.19),
        "{round}"
    );
    assert!(round["close_to_model_s"].as_f64() > Some(0.38), "{round}");
}

#[tokio::test]
async fn one_node_stutters_and_another_is_throttled() {
    let faults = [
        "round = 1, at_s = -4, action = 'stutter', target = 'follower'",
        "round = 1, at_s = -4, action = 'throttle', target = 'ingest', mbit_s = 1, duration_s = 8",
    ];
    assert_faults_tolerated("ingest_nodes = 4", &faults).await;
}

#[tokio::test]
async fn compact_steps_reach_every_bank_although_the_leader_dies() {
    let faults = ["round = 2, at_s = 0, action = 'kill', target = 'leader'"];
    let workload = format_workload("ingest_nodes = 3", "", &faults).replace(
        "duration_s = 6",
        "dimension = 20000, step_bits = 3, duration_s = 6",
    );
    for round in simulate_successfully(&workload).await {
        assert_eq!(round["honest_in_aggregate"], 24, "{round}");
        assert!(round["turnaround_s"].is_f64(), "{round}");
    }
}

#[tokio::test]
async fn leader_is_unreachable_and_a_follower_cannot_call_the_next() {
    let faults = [
        "round = 1, at_s = -2, action = 'inbound_partition', target = 'leader'",
        "round = 2, at_s = -2, action = 'cut_link', target = 'follower', peer = 'leader'",
    ];
    assert_faults_tolerated("coordinators = 5, verifiers = 3", &faults).await;
}

/// Without the faults, the receipts would take a fraction of a second.
#[tokio::test]
async fn hung_and_full_disks_of_every_coordinator_only_delay_the_round() {
    for action in ["hung_disk", "full_disk"] {
        let workload = format!(
            "seed = 1
            round = {{ duration_s = 5, min_participants = 1 }}
            banks = {{ count = 3 }}
            arrival = {{ margin_s = 1, burst_fraction = 1.0, burst_window_s = 0.1 }}
            fault = [{{ at_s = -3, action = '{action}', target = 'all_coordinators', duration_s = 6 }}]"
        );
        let round = &simulate_successfully(&workload).await[0];
        assert_eq!(round["honest_in_aggregate"], 3, "{round}");
        assert!(
            round["receipt_latency_s"]["p50"].as_f64() > Some(3.0),
            "{round}"
        );
    }
}

/// The uploads that the disk blocks stay open at their node, although their banks get receipts through others.
#[tokio::test]
async fn hung_disk_of_one_ingest_node_does_not_pause_the_body_window() {
    let workload = "seed = 1
        cluster = { ingest_nodes = 4 }
        round = { duration_s = 6, min_participants = 1, dimension = 10 }
        banks = { count = 20, processes = 2 }
        arrival = { margin_s = 1 }
        behavior = [{ kind = 'abandon_upload', fraction = 0.05 }]
        fault = [{ at_s = -2.5, action = 'hung_disk', target = 'ingest' }]";
    let round = &simulate_successfully(workload).await[0];
    assert_eq!(round["honest_in_aggregate"], 19, "{round}");
    assert_eq!(round["refusals"], json!({ "body_missing": 1 }), "{round}");
}

/// The coordinators reach each other, so they cannot tell the fault from banks that send nothing.
#[tokio::test]
async fn round_waits_for_banks_that_reach_no_coordinator() {
    assert_round_waits_for_partition(9).await;
}

/// The round stays open for one more duration at most.
#[tokio::test]
#[should_panic(expected = "banks that reach no coordinator are refused as late")]
async fn known_issue_round_waits_longer_than_its_duration_for_banks_that_reach_no_coordinator() {
    assert_round_waits_for_partition(20).await;
}

async fn assert_round_waits_for_partition(duration_s: u32) {
    let workload = &format!(
        "seed = 1
        round = {{ duration_s = 6, min_participants = 1, dimension = 10 }}
        banks = {{ count = 3 }}
        arrival = {{ margin_s = 0.5, burst_fraction = 1.0, burst_window_s = 0.1 }}
        fault = [{{ at_s = -6, action = 'bank_partition', target = 'all_coordinators', duration_s = {duration_s} }}]"
    );
    let (output, report) = run_simulation(workload).await;
    let (round, text) = (&report["rounds"][0], describe_output(&output));
    assert_eq!(report["violations"], json!([]), "{text}");
    assert!(
        round["refusals"]["late"].is_null(),
        "banks that reach no coordinator are refused as late"
    );
    assert_eq!(round["honest_in_aggregate"], 3, "{text}");
}

#[tokio::test]
async fn the_site_of_the_leader_is_lost() {
    let faults = ["round = 1, at_s = -1.5, action = 'kill', target = 'leader_site'"];
    assert_faults_tolerated("coordinators = 4, sites = 4, ingest_nodes = 4", &faults).await;
}

#[test]
fn the_floor_is_no_lower_than_the_links_allow() {
    let directory = tempfile::tempdir().unwrap();
    let workload = "seed = 1
        round = { dimension = 100000, duration_s = 1 }
        banks = { count = 8 }
        link = [{ fraction = 1, mbit_s = 8, round_trip_ms = 100 }]";
    fs::write(directory.path().join("workload.toml"), workload).unwrap();
    let output = create_command(directory.path(), "bench floor local workload.toml")
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", describe_output(&output));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["bank_count"], 8);
    // The links carry 1 MB/s. A masked update has 250 KB, and the step 165 KB.
    assert!(
        report["upload_p50_s"].as_f64().unwrap() > 0.25 + 0.1,
        "{report}"
    );
    assert!(
        report["turnaround_s"].as_f64().unwrap() > 0.16 + 0.05,
        "{report}"
    );
}

#[tokio::test]
async fn leader_and_verifiers_are_killed_in_the_burst() {
    let faults = [
        "round = 1, at_s = -1.2, action = 'kill', target = 'leader', duration_s = 2",
        "round = 2, at_s = -1.5, action = 'kill', target = 'all_verifiers'",
    ];
    assert_faults_tolerated("verifiers = 3", &faults).await;
}

#[tokio::test]
async fn leader_is_paused_and_partitioned_across_the_deadline() {
    let faults = [
        "round = 1, at_s = -1.2, action = 'pause', target = 'leader', duration_s = 4",
        "round = 2, at_s = -1.2, action = 'partition', target = 'leader', duration_s = 4",
    ];
    assert_faults_tolerated("verifiers = 0", &faults).await;
}

#[tokio::test]
async fn five_coordinators_survive_a_lost_and_an_old_disk() {
    let faults = [
        "round = 1, at_s = -1.2, action = 'wipe', target = 'leader', duration_s = 0.5",
        "round = 2, at_s = -0.5, action = 'rollback', target = 'follower', duration_s = 0.5",
    ];
    assert_faults_tolerated("coordinators = 5, verifiers = 3", &faults).await;
}

#[tokio::test]
async fn ingest_nodes_lose_their_bodies() {
    let faults = [
        "round = 1, at_s = -1.2, action = 'wipe', target = 'ingest', duration_s = 1",
        "round = 2, at_s = -1.2, action = 'kill', target = 'ingest'",
    ];
    assert_faults_tolerated("verifiers = 3, ingest_nodes = 4", &faults).await;
}

#[tokio::test]
async fn every_upload_target_goes_silent() {
    let faults = ["round = 1, at_s = -1.5, action = 'pause', target = 'ingest', count = 3"];
    assert_faults_tolerated("verifiers = 3, ingest_nodes = 3", &faults).await;
}

/// A bank waits longer for the answer to a body of several chunks than for a small one.
#[tokio::test]
async fn every_target_of_large_uploads_is_cut_off() {
    let workload = "seed = 3
        cluster = { verifiers = 3, ingest_nodes = 4 }
        round = { dimension = 400000, l2_bound = 2000000, duration_s = 15, min_participants = 1 }
        banks = { count = 12 }
        arrival = { burst_fraction = 1.0, burst_window_s = 1 }
        fault = [{ at_s = -1, action = 'partition', target = 'ingest', count = 4 }]";
    let rounds = simulate_successfully(workload).await;
    assert_eq!(rounds[0]["honest_in_aggregate"], 12);
}

#[tokio::test]
async fn receipts_survive_a_crash_of_all_seven_coordinators() {
    let fault =
        "round = 1, at_s = -0.1, action = 'kill', target = 'all_coordinators', duration_s = 1";
    assert_faults_tolerated("coordinators = 7, verifiers = 3", &[fault]).await;
}

#[tokio::test]
async fn run_ends_with_a_stalled_round_when_a_majority_is_wiped() {
    let fault = "round = 2, at_s = -2, action = 'wipe', target = 'majority', duration_s = 0.5";
    let rounds = simulate_successfully(&format_workload("verifiers = 3", "", &[fault])).await;
    assert_eq!(
        (&rounds[0]["outcome"], &rounds[1]["outcome"]),
        (&json!("published"), &json!("stalled"))
    );
    assert!(rounds[1]["unanswered"].as_u64() > Some(0), "{}", rounds[1]);
    assert!(rounds[1]["turnaround_s"].is_null(), "{}", rounds[1]);
}

#[tokio::test]
async fn smallest_rounds_abort_without_enough_participants() {
    let workload = "seed = 3
        rounds = 4
        round = { dimension = 1, coordinate_bound = 1, l2_bound = 1, duration_s = 3, min_participants = 3 }
        banks = { count = 6, participation = 0.5 }
        arrival = { margin_s = 1 }";
    let rounds = simulate_successfully(workload).await;
    let is_published: Vec<_> = rounds
        .iter()
        .map(|round| round["outcome"] == "published")
        .collect();
    let has_enough_banks: Vec<_> = rounds
        .iter()
        .map(|round| round["honest_on_time"].as_u64() >= Some(3))
        .collect();
    assert_eq!(is_published, has_enough_banks);
    assert!(
        is_published.contains(&true) && is_published.contains(&false),
        "{is_published:?}"
    );
}

/// The simulator starts the nodes with the same binary as the banks, so a script can make one exit.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_exits_by_itself_is_a_violation() {
    let _permit = CLUSTER_PERMITS.acquire().await;
    let directory = tempfile::tempdir().unwrap();
    let binary = directory.path().join("proofgate");
    let script = format!(
        "#!/bin/sh\n[ $1 = verifier ] && mkdir \"$0.exited\" && exit 9\nexec '{BINARY}' \"$@\"\n"
    );
    fs::write(&binary, script).unwrap();
    fs::set_permissions(&binary, PermissionsExt::from_mode(0o700)).unwrap();
    let workload = "seed = 1
        round = { duration_s = 2, min_participants = 1 }
        banks = { count = 1, participation = 0 }";
    let options = SimulationOptions {
        binary,
        ..SimulationOptions::default()
    };
    let report = simulate(&toml::from_str(workload).unwrap(), &options)
        .await
        .unwrap();
    let text = report.to_string();
    assert!(report.checks.valid && !report.checks.is_success(), "{text}");
    assert!(
        text.contains("exited by itself, with exit status: 9"),
        "{text}"
    );
}

#[tokio::test]
async fn run_is_invalid_if_a_behavior_does_not_happen() {
    let workload = "seed = 1
        round = { duration_s = 3, min_participants = 1 }
        banks = { count = 2 }
        behavior = [{ kind = 'replay', fraction = 0.5 }]";
    let (output, report) = run_simulation(workload).await;
    assert!(!output.status.success());
    assert_eq!(report["valid"], false);
    assert!(
        report["invalid_reasons"]
            .to_string()
            .contains("Replay did not happen"),
        "{report}"
    );
}

#[test]
fn bad_workloads_get_an_error_that_names_the_cause() {
    for (line, expected) in [
        ("round = { duration = 5 }", "unknown field `duration`"),
        (
            "cluster = { coordinators = 8 }",
            "coordinators is 8; expected 3 to 7",
        ),
        (
            "round = { dimension = 67108865 }",
            "round.dimension is 67108865",
        ),
        ("round = { duration_s = nan }", "round.duration_s is NaN"),
        ("arrival = { margin_s = 40 }", "arrival.margin_s is 40"),
        (
            "outage = [{ kind = 'pause', fraction = 0.5, duration_s = 39, end_s = -1 }]",
            "outage.end_s - outage.duration_s is -40",
        ),
        (
            "behavior = [{ kind = 'late', fraction = 0.6 }, { kind = 'replay', fraction = 0.6 }]",
            "take 12 banks",
        ),
        (
            "round = { dimension = 1 }\nbehavior = [{ kind = 'over_norm', fraction = 0.1 }]",
            "over_norm is impossible",
        ),
        (
            "fault = [{ round = 2, action = 'kill', target = 'leader' }]",
            "fault 1: round is 2",
        ),
        (
            "fault = [{ action = 'kill', target = 'verifier', count = 5 }]",
            "the cluster has 4 verifiers",
        ),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let workload = format!("seed = 1\nbanks = {{ count = 10 }}\n{line}");
        fs::write(directory.path().join("workload.toml"), workload).unwrap();
        let output = create_command(directory.path(), "simulate workload.toml")
            .output()
            .unwrap();
        let text = describe_output(&output);
        assert!(
            output.status.code() == Some(1) && text.contains(expected),
            "{line}: {text}"
        );
    }
}

#[tokio::test]
async fn separate_commands_load_and_check_a_cluster_from_any_round() {
    let (directory, _permit) = (
        tempfile::tempdir().unwrap(),
        CLUSTER_PERMITS.acquire().await,
    );
    let path = directory.path();
    let workload = "seed = 5
        round = { dimension = 40000, duration_s = 6, min_participants = 3 }
        banks = { count = 8 }
        arrival = { margin_s = 1 }
        behavior = [{ kind = 'corrupt_proof', fraction = 0.125 }]";
    fs::write(path.join("workload.toml"), workload).unwrap();
    let workload = Workload::load(&path.join("workload.toml")).unwrap();
    let run_commands = |commands: &[&str]| {
        let children: Vec<_> = commands
            .iter()
            .map(|arguments| create_command(path, arguments).spawn().unwrap())
            .collect();
        let outputs: Vec<_> = children
            .into_iter()
            .map(|child| child.wait_with_output().unwrap())
            .collect();
        outputs
            .iter()
            .for_each(|output| assert!(output.status.success(), "{}", describe_output(output)));
    };
    let specification = ClusterSpecification::from_workload(&workload).unwrap();
    let cluster = LocalCluster::create(BINARY, &path.join("cluster"), &specification).unwrap();
    // Unlike `start`, this leaves the enrollment to `run-rounds`.
    for node in cluster.get_directory().list_nodes().unwrap() {
        cluster.start_node(node.node).unwrap();
    }
    let check = "check 0.jsonl 1.jsonl operator.jsonl scan.jsonl --report report.json";
    for round in 1..=2 {
        run_commands(&[
            "load workload.toml --directory cluster --shard 0/2 --history 0.jsonl --recheck-delay 0s",
            "load workload.toml --directory cluster --shard 1/2 --history 1.jsonl --recheck-delay 0s --download-model",
            "run-rounds workload.toml --directory cluster --history operator.jsonl --start-delay 3s",
        ]);
        run_commands(&[&format!(
            "scan workload.toml cluster/nodes --first-round {round} --history scan.jsonl"
        )]);
        run_commands(&[check]);
        let result = &read_report(path)["rounds"][0];
        assert_eq!(
            (&result["round"], &result["honest_in_aggregate"]),
            (&json!(round), &json!(7))
        );
    }

    let output = create_command(path, "check 0.jsonl operator.jsonl scan.jsonl")
        .output()
        .unwrap();
    let text = describe_output(&output);
    assert!(
        !output.status.success() && text.contains("4 of 8 banks"),
        "{text}"
    );

    let update = workload
        .describe_update(workload.assign_roles()[0], 1, 0)
        .generate()
        .unwrap();
    fs::write(path.join("cluster/nodes/leak.log"), format!("{update:?}")).unwrap();
    run_commands(&["scan workload.toml cluster/nodes --first-round 2 --history scan.jsonl"]);
    create_command(path, check).output().unwrap();
    assert_eq!(
        read_report(path)["violations"][0]["check"],
        "no_plain_update_stored"
    );
}
