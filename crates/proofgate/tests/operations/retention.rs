//! What a cluster keeps, and what an export saves of it.

use std::time::Duration;

use proofgate_core::RoundSettings;

use crate::support::{
    assert_contains,
    cluster::{TestCluster, create_settings},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn aborted_rounds_expire_nothing_that_an_export_verifies() {
    let settings = RoundSettings {
        retained_rounds: 2,
        retain_proofs: true,
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings.clone()).await;
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    for _ in 0..2 {
        cluster.run_round(&banks[..2]).await;
    }
    cluster.configure_rounds(&RoundSettings {
        duration: Duration::from_millis(700),
        ..settings
    });
    cluster.run_operator("resume --rounds 6");
    let session = cluster.operator.get_session();
    session.await_certificate(8, None, None).await.unwrap();

    shell.run_script("proofgate model get --round 0 --output model.safetensors");
    let exported = cluster.run_operator("export --output export");
    assert_contains(&exported, "3 models and 2 audit bundles");
    cluster.kill_nodes();
    let options = "--consortium ../consortium.toml";
    let audit = format!("proofgate audit verify export/audits/1.audit {options} --json");
    assert_eq!(shell.read_json(&audit)["verified_proof_count"], 2);
    let verified = shell.run_script(&format!("proofgate audit verify-export export {options}"));
    assert_contains(&verified, "the audits of 2 of the 2 published rounds");
    assert_contains(&verified, "verified: the settings and the roster");

    for (damage, expected) in [
        (
            "cp models/1.safetensors models/2.safetensors",
            "the certified hash is",
        ),
        ("rm models/1.*", "cannot read copy/models/1.safetensors"),
        ("rm audits/2.audit", "cannot read copy/audits/2.audit"),
        ("cp audits/1.audit audits/2.audit", "certificate of round 2"),
        (
            "truncate --size=-1 audits/1.audit",
            "copy/audits/1.audit failed",
        ),
        ("cp models/1.optimizer models/9.optimizer", "round 9"),
        (
            "sed -i s/700ms/7s/ settings.toml",
            "settings.toml does not follow",
        ),
        (
            r#"sed -i 's/"5":/"6":/' roster.json"#,
            "roster.json does not follow",
        ),
        ("rm orders.bin", "cannot read copy/orders.bin"),
        (
            r#"sed -i 's/"participant_count":2/"participant_count":3/' certificates.json"#,
            "the certificate of round 1 is invalid",
        ),
    ] {
        let script = format!(
            "rm -rf copy; cp -r export copy; (cd copy; {damage}); proofgate audit verify-export copy {options}"
        );
        shell.expect_error(&script, expected);
    }
}
