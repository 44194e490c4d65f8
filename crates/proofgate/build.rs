//! Sets `PROOFGATE_COMMIT`, the commit that `--version` names.

use std::{env, fs, path::Path, process::Command};

/// `git archive` replaces the contents of this file by the commit: see `.gitattributes`.
const ARCHIVE_FILE: &str = "commit.txt";

fn main() {
    println!("cargo::rerun-if-env-changed=PROOFGATE_COMMIT");
    println!("cargo::rerun-if-changed={ARCHIVE_FILE}");
    let commit = parse_commit(env::var("PROOFGATE_COMMIT").ok())
        .or_else(|| parse_commit(fs::read_to_string(ARCHIVE_FILE).ok()))
        .or_else(|| parse_commit(read_checkout_commit()));
    let commit = commit.as_deref().unwrap_or("unknown");
    println!("cargo::rustc-env=PROOFGATE_COMMIT={commit}");
}

/// Returns the first 12 digits of `text`, if it is the hash of a commit.
fn parse_commit(text: Option<String>) -> Option<String> {
    let hash = text?.trim().to_owned();
    let is_hash = hash.len() >= 7 && hash.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_hash.then(|| hash.chars().take(12).collect())
}

fn read_checkout_commit() -> Option<String> {
    // Sources that were copied into another repository must not get its commit.
    if !Path::new("../../.git").exists() {
        return None;
    }
    for name in ["HEAD", "logs/HEAD"] {
        let path = run_git(&["rev-parse", "--git-path", name])?;
        // A missing file would make Cargo run this script at every build.
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    run_git(&["rev-parse", "HEAD"])
}

fn run_git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().to_owned())
}
