//! History files and the binary.

use std::path::Path;
use std::process::Command;

use proofgate_checker::*;

use crate::fixture::*;

fn encode_history(events: &[Event]) -> String {
    let mut bytes = Vec::new();
    write_history(&mut bytes, events).unwrap();
    String::from_utf8(bytes).unwrap()
}

fn run_checker(directory: &Path, arguments: &[&str]) -> (bool, String) {
    let output = Command::new(env!("CARGO_BIN_EXE_proofgate-checker"))
        .current_dir(directory)
        .args(arguments)
        .output()
        .unwrap();
    (
        output.status.success(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[test]
fn reads_what_it_writes_with_a_byte_order_mark_and_crlf() {
    let mut fixture = Fixture::new(&[&ALL_BEHAVIORS]);
    fixture.record_fault(
        FaultAction::Wipe,
        &[1],
        1_799_222_911.123_456_7,
        Some(1_799_222_912.0),
    );
    edit!(fixture, Run(run) if true => run.initial_model = InitialModel::Literal(vec![0.1, -7.038531e-26]));
    let text = format!(
        "\u{feff}{}\r\n",
        encode_history(&fixture.events).replace('\n', "\r\n")
    );
    assert_eq!(read_history(text.as_bytes()).unwrap(), fixture.events);
}

#[test]
fn scans_a_directory_and_checks_the_merged_histories() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let write_file = |name: &str, text: &str| std::fs::write(directory.join(name), text).unwrap();
    write_file(
        "banks.jsonl",
        &encode_history(&Fixture::new(&[&HONEST]).events),
    );
    let leaked = format!("{:?}", describe_update(1, 2, 0, None).get_values().unwrap());
    for (log, is_clean) in [("round 1 published", true), (&leaked, false)] {
        write_file("node.log", log);
        let (is_success, scan) = run_checker(directory, &["scan", "banks.jsonl", "node.log"]);
        assert_eq!(is_success, is_clean, "{scan}");
        write_file("scan.jsonl", &scan);
        let (is_success, report) = run_checker(directory, &["check", "banks.jsonl", "scan.jsonl"]);
        assert_eq!(
            (is_success, report.contains("no_plain_update_stored")),
            (is_clean, !is_clean),
            "{report}"
        );
    }
    write_file(
        "truncated.jsonl",
        "{\"time_s\":1,\"event\":\"end\"}\n{\"time_s\":",
    );
    for (arguments, expected_text) in [
        (["check", "banks.jsonl", "truncated.jsonl"], "line 2"),
        (["scan", "banks.jsonl", "typo"], "does not exist"),
    ] {
        let (is_success, output) = run_checker(directory, &arguments);
        assert!(!is_success && output.contains(expected_text), "{output}");
    }
}
