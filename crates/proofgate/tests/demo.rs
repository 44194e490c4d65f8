//! `proofgate demo`, `init`, `cluster up`, `bench proof` and `bench size`.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

/// Kills the process on drop, so that a failed test leaves none.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// Runs `proofgate` with its temporary files in `directory`.
fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_proofgate"));
    command
        .current_dir(directory)
        .env("TMPDIR", directory)
        .args(arguments.split(' '));
    command
}

/// Starts `proofgate`, and returns its output up to the line with `marker`.
fn start_until(directory: &Path, arguments: &str, marker: &str) -> (Process, String) {
    let mut process = Process(
        create_command(directory, arguments)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap(),
    );
    let (mut reader, mut output) = (
        BufReader::new(process.0.stdout.as_mut().unwrap()),
        String::new(),
    );
    while !output.contains(marker) {
        if reader.read_line(&mut output).unwrap() == 0 {
            let errors = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
            panic!("expected {marker:?} in {output}{errors}");
        }
    }
    (process, output)
}

/// Counts the processes whose command line names a path in `directory`.
fn count_processes(directory: &Path) -> usize {
    let command_lines = fs::read_dir("/proc")
        .unwrap()
        .flat_map(|entry| fs::read_to_string(entry?.path().join("cmdline")));
    command_lines
        .filter(|command_line| command_line.contains(directory.to_str().unwrap()))
        .count()
}

fn wait_for_process_count(directory: &Path, expected: usize) {
    let start = Instant::now();
    while count_processes(directory) != expected {
        assert!(
            start.elapsed() < Duration::from_secs(60),
            "expected {expected} processes, found {}",
            count_processes(directory)
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn send_signal(process: &Process, signal: &str) {
    let script = format!("kill -{signal} {}", process.0.id());
    assert!(
        Command::new("sh")
            .args(["-c", &script])
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn demo_trains_the_classifier_and_refuses_cheaters() {
    let directory = tempfile::tempdir().unwrap();
    let (mut process, output) = start_until(
        directory.path(),
        "demo --banks 40 --rounds 3",
        "No cheater got a receipt",
    );
    assert!(process.0.wait().unwrap().success());
    for expected in [
        "synthetic",
        "all secrets on one machine",
        "http://127.0.0.1:",
    ] {
        assert!(output.contains(expected), "{output}");
    }
    let rows = output
        .lines()
        .skip_while(|line| !line.starts_with("round "))
        .skip(1)
        .take(4);
    let rows: Vec<Vec<_>> = rows.map(|row| row.split_whitespace().collect()).collect();
    let pr_aucs: Vec<f64> = rows.iter().map(|row| row[2].parse().unwrap()).collect();
    assert!(pr_aucs[0] < 0.1 && pr_aucs[3] > 0.3, "{output}");
    // The banks report on the model from which they start, so their mean lags by one round.
    let reported = [1, 3].map(|round| rows[round][3].parse::<f64>().unwrap());
    assert!(reported[0] < 0.1 && reported[1] > 0.2, "{output}");
    assert_eq!(rows[3][1], "38", "{output}");
    assert_eq!(
        rows[3][6..].join(" "),
        "40 banks 1 invalid_proof, 1 update_mismatch"
    );
    wait_for_process_count(directory.path(), 0);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn no_signal_leaves_a_process_of_the_demo() {
    for signal in ["INT", "TERM", "KILL"] {
        let directory = tempfile::tempdir().unwrap();
        let (mut process, _) = start_until(directory.path(), "demo --banks 3", "PR-AUC");
        wait_for_process_count(directory.path(), 10);
        send_signal(&process, signal);
        assert!(!process.0.wait().unwrap().success());
        wait_for_process_count(directory.path(), 0);
        let file_count = fs::read_dir(directory.path()).unwrap().count();
        assert!(
            signal == "KILL" || file_count == 0,
            "SIG{signal} left files"
        );
    }
}

#[test]
fn cluster_starts_again_on_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let assert_output = |arguments, expected| {
        let output = create_command(directory.path(), arguments)
            .output()
            .unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(expected), "{text}");
    };
    assert_output(
        "init cluster --banks 2 --verifiers 0 --dimension 10",
        "secrets of every party",
    );
    assert_output("init cluster", "is not empty");

    let (mut process, output) =
        start_until(directory.path(), "cluster up cluster", "The cluster is up");
    assert!(
        output.contains("banks/1/bank.toml") && output.contains("http://127.0.0.1:"),
        "{output}"
    );
    assert_output("cluster up cluster", "may be up already");
    send_signal(&process, "INT");
    assert!(process.0.wait().unwrap().success());
    wait_for_process_count(directory.path(), 0);

    let (process, _) = start_until(directory.path(), "cluster up cluster", "The cluster is up");
    // Each coordinator starts a fallback verifier.
    wait_for_process_count(directory.path(), 8);
    drop(process);
    wait_for_process_count(directory.path(), 0);
}

#[test]
fn proof_benchmark_prints_every_figure() {
    let arguments = "bench proof --dimension 100 --coordinate-bound 127 --threads 1 --json";
    let output = create_command(Path::new("."), arguments).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    for key in [
        "prove_s",
        "verify_s",
        "verify_batched_s",
        "mask_claims_s",
        "upload_bytes",
        "prover_peak_rss_bytes",
    ] {
        assert!(report[key].as_f64() > Some(0.0), "{key} in {report}");
    }
}

#[test]
fn size_estimate_matches_the_measured_round_and_refuses_an_oversized_model() {
    let estimate_round = |parameters: u64| {
        let arguments = format!("bench size --banks 3000 --parameters {parameters} --json");
        create_command(Path::new("."), &arguments).output().unwrap()
    };
    let estimate: serde_json::Value =
        serde_json::from_slice(&estimate_round(2_000_000).stdout).unwrap();
    assert_eq!(estimate["ingest_machines"], 8, "{estimate}");
    assert_eq!(estimate["peak_updates_per_second"], 80.0, "{estimate}");
    let refusal = estimate_round(100_000_000);
    let message = String::from_utf8(refusal.stderr).unwrap();
    assert!(
        !refusal.status.success() && message.contains("67108864"),
        "{message}"
    );
}
