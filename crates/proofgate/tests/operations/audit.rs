//! Audits and receipts through the command line.

use proofgate_core::RoundSettings;

use crate::support::{
    assert_contains,
    cluster::{BANK_COUNT, TestCluster, create_settings},
    command::Shell,
    wait_until,
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_round_with_its_proofs_is_verified_offline() {
    let cluster = TestCluster::start_minimal(RoundSettings {
        retain_proofs: true,
        ..create_settings()
    })
    .await;
    let (banks, bank_shell) = (cluster.open_banks(), cluster.get_bank_shell(2));
    let ended = cluster.run_round(&banks).await;
    cluster.configure_rounds(&create_settings());
    cluster.run_round(&banks).await;
    // The auditor's directory has no identity.
    let shell = Shell::new(cluster.get_directory().get_path().join("auditor"));
    bank_shell.run_script(
        "proofgate audit fetch --round 1 --proofs --output ../../auditor/round.audit
        cp state/*/receipts/* ../../consortium.toml ../../auditor",
    );
    // Ingest roles delete proofs at their next poll of the coordinators.
    let fetch_proofs = "proofgate audit fetch --round 2 --proofs --output unused";
    wait_until("the proofs of round 2 are deleted", async || {
        let output = bank_shell.build_command(fetch_proofs).output().unwrap();
        !output.status.success()
    })
    .await;
    bank_shell.expect_error(fetch_proofs, "retain_proofs = true");
    bank_shell.expect_error(
        "proofgate audit fetch --round 3 --output unused",
        "round 3 has no certificate",
    );
    cluster.kill_nodes();

    let report =
        shell.read_json("proofgate audit verify round.audit --receipt round-1.json --json");
    assert_eq!(report["included_bank"], 2);
    assert_eq!(report["participants"], serde_json::json!([1, 2, 3, 4, 5]));
    assert_contains(
        &shell.run_script("proofgate audit verify round.audit"),
        "verified: the participants are banks 1-5\n",
    );
    assert_eq!(report["verified_proof_count"], BANK_COUNT);
    assert_eq!(
        report["model_hash"],
        ended.certificate.statement.state.model.hash.to_string()
    );
    assert_contains(
        &shell.run_script("proofgate audit verify round.audit"),
        "not checked: the inclusion of an update",
    );
    shell.expect_error(
        "proofgate audit verify round.audit --receipt round-2.json",
        "round 2",
    );

    let mut bundle = std::fs::read(shell.directory.join("round.audit")).unwrap();
    shell.write_file("truncated.audit", &bundle[..bundle.len() / 2]);
    shell.expect_error(
        "proofgate audit verify truncated.audit",
        "the audit of truncated.audit failed",
    );
    *bundle.last_mut().unwrap() ^= 1;
    shell.write_file("altered.audit", bundle);
    shell.expect_error("proofgate audit verify altered.audit", "proof of bank 5");

    let verified = bank_shell.run_script("proofgate receipt verify ../../auditor/round-1.json");
    assert_contains(&verified, "of bank 2 in round 1");
    bank_shell.write_file(
        "forged.json",
        shell
            .read_text("round-1.json")
            .replace(r#""bank":2"#, r#""bank":3"#),
    );
    bank_shell.expect_error(
        "proofgate receipt verify forged.json",
        "forged.json is not a valid receipt",
    );
}
