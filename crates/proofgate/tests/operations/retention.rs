//! What a cluster keeps, and what an export saves of it.

use std::time::Duration;

use proofgate_core::RoundSettings;
use proofgate_model::Model;
use proofgate_sim::workload::Topology;

use crate::export::{EXPORT_OVER_GAP, VERIFY};
use crate::support::{
    DIMENSION, assert_contains,
    cluster::{TestCluster, create_settings},
    parse_principal,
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_has_the_model_of_every_retained_replacement() {
    let settings = RoundSettings {
        retained_rounds: 3,
        ..create_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let export = "proofgate operator export --output export
        proofgate audit verify-export export --consortium ../consortium.toml";
    let (banks, shell) = (cluster.open_banks(), &cluster.operator_shell);
    cluster.run_round(&banks[..2]).await;
    // No round trains the model of round 2, so no audit bundle holds it.
    let models = [1.0, 2.0].map(|value| Model::from_flat(&[value; DIMENSION]).unwrap());
    for model in &models {
        shell.write_file("model.safetensors", model.as_bytes());
        cluster.run_operator("load-model model.safetensors");
    }
    cluster.run_round(&banks[..2]).await;
    shell.run_script(export);
    for (round, model) in (2..).zip(&models) {
        let path = format!("export/models/{round}.safetensors");
        let exported = std::fs::read(shell.directory.join(&path)).expect(&path);
        assert_eq!(exported, *model.as_bytes());
    }

    for _ in 0..4 {
        cluster.run_round(&banks[..2]).await;
    }
    shell.run_script(&format!("{EXPORT_OVER_GAP}; {VERIFY}"));
    cluster.run_operator("rollback 2 --export export");
    shell.run_script("proofgate model get --output model; cmp model export/models/2.safetensors");
}

async fn lose_two_of_four_disks() -> TestCluster {
    let topology = Topology {
        coordinators: 4,
        ingest_nodes: 0,
        ..Topology::default()
    };
    let cluster = TestCluster::from_topology(topology, create_settings());
    let cluster = cluster.start_nodes().await;
    cluster.run_round(&cluster.open_banks()[..2]).await;
    let lost = ["coordinator-1", "coordinator-2"].map(parse_principal);
    for node in lost {
        cluster.wipe_node(node).unwrap();
    }
    for node in lost {
        cluster.start_node(node).unwrap();
    }
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_that_is_restarted_after_two_lost_disks_has_its_rounds_and_its_roster() {
    let cluster = lose_two_of_four_disks().await;
    cluster.run_operator("evict coordinator-999 --non-member");
    cluster.run_round(&cluster.open_banks()[..2]).await;
    let output = cluster.operator_shell.run_script(
        "proofgate operator export --output export
        proofgate audit verify-export export --consortium ../consortium.toml
        test -e export/audits/1.audit
        proofgate operator roster",
    );
    assert!(
        output.contains("enrolled bank-1") && !output.contains("from round 0"),
        "{output}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: the cluster stalls")]
async fn known_issue_cluster_continues_after_half_of_the_coordinators_have_lost_their_disks() {
    let cluster = lose_two_of_four_disks().await;
    let script = "proofgate operator pause --timeout 10s 2>&1 || true";
    let output = cluster.operator_shell.run_script(script);
    assert!(
        output.contains("done: pause"),
        "known issue: the cluster stalls: {output}"
    );
}
