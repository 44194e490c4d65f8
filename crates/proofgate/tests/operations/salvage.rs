//! The export from the directories of stopped nodes.

use std::{fs, ops::Range, path::Path};

use proofgate_core::{Digest, Role};
use proofgate_proto::operator::GetRetained;

use crate::{
    export::{VERIFY, count_exported_proofs, create_retaining_settings, restore_export},
    support::{TIMEOUT, assert_contains, cluster::TestCluster, wait_until},
};

const SALVAGE: &str =
    "rm -rf export; proofgate audit salvage --consortium ../consortium.toml --output export";

/// Publishes `count` rounds, waits until every coordinator stores them, and returns the hash of the last model.
async fn publish_rounds(cluster: &TestCluster, count: u64) -> Digest {
    let (banks, session) = (cluster.open_banks(), cluster.operator.get_session());
    for _ in 0..count {
        cluster.run_round(&banks[..2]).await;
    }
    let (state, _) = session.get_model_state(None).await.unwrap();
    let retained = cluster
        .operator
        .read_retained(Vec::new(), &[])
        .await
        .unwrap();
    let last = &retained.certificates.last().unwrap().statement;
    let publication = last.get_publication().unwrap();
    for member in &session.get_committees().get_latest().members {
        let endpoint = proofgate_proto::get_endpoint(member);
        wait_until("the stored blobs", async || {
            let call = session.get_client().call(&endpoint, GetRetained, TIMEOUT);
            call.await.is_ok_and(|it| {
                let blobs = [publication.participants, publication.aggregate];
                it.stored_rounds.contains(&last.round)
                    && blobs
                        .iter()
                        .all(|blob| it.stored_blobs.contains(&blob.hash))
            })
        })
        .await;
    }
    state.model.hash
}

/// Flips a bit in each occurrence of `pattern` in the file at `path`.
fn damage_occurrences(path: &Path, pattern: &[u8]) {
    let mut bytes = fs::read(path).unwrap();
    let offsets = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(pattern));
    let offsets = Vec::from_iter(offsets);
    assert!(!offsets.is_empty());
    offsets.into_iter().for_each(|offset| bytes[offset] ^= 1);
    fs::write(path, bytes).unwrap();
}

/// Lists the byte range of each record of `log`.
fn list_records(log: &[u8]) -> Vec<Range<usize>> {
    let (mut records, mut start) = (Vec::new(), 0);
    while let Some(&length) = log[start..].first_chunk().filter(|it| **it != [0; 8]) {
        let end = start + length.len() + u64::from_le_bytes(length) as usize;
        if end > log.len() {
            break;
        }
        records.push(start..end);
        start = end;
    }
    records
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_that_missed_a_restart_give_their_rounds_and_revive_no_revoked_bank() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let shell = &cluster.operator_shell;
    let model_hash = publish_rounds(&cluster, 2).await;
    cluster.kill_nodes();
    shell.run_script("for id in 1 2 3; do cp -r ../nodes/coordinator-$id/data old-$id; done");
    let coordinators = cluster.list_nodes(Role::Coordinator);
    (coordinators.iter()).for_each(|&node| cluster.start_node(node).unwrap());
    cluster.run_operator("evict coordinator-999 --non-member");
    cluster.run_operator("revoke bank-3");
    (coordinators.iter()).for_each(|&node| cluster.wipe_node(node).unwrap());

    let list_files = "find old-* ../nodes -type f -printf '%p %T@ ' -exec sha256sum {} \\; | sort";
    let expected = shell.run_script(list_files);
    shell.run_script(&format!("{SALVAGE} old-* ../nodes/coordinator-*/identity"));
    assert_eq!(shell.run_script(list_files), expected);
    let report = shell.run_script(VERIFY);
    assert_contains(&report, "the audits of 2 of the 2 published rounds");
    assert_contains(&report, "every file is as operator-1 has exported it");
    assert_eq!(count_exported_proofs(shell, 2), 2);
    assert!(shell.read_json("cat export/roster.json")["banks"]["3"].is_null());

    shell.run_script(&format!("{SALVAGE} old-*"));
    restore_export(&cluster, model_hash).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_directories_complete_each_other_and_the_rest_is_named() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let shell = &cluster.operator_shell;
    let model_hash = publish_rounds(&cluster, 3).await;
    let retained = cluster
        .operator
        .read_retained(Vec::new(), &[])
        .await
        .unwrap();
    cluster.kill_nodes();
    let copy = "rm -rf first second; cp -r ../nodes/coordinator-1/data first; cp -r ../nodes/coordinator-2/data second";
    let log_path = shell.directory.join("first/raft/log");

    // A coordinator would read nothing of this log.
    shell.run_script(&format!(
        "{copy}; mv first/raft first/raft.set-aside-1
        dd if=/dev/zero of=first/raft.set-aside-1/log bs=64 count=1 conv=notrunc
        mv second/blobs/{model_hash} second/blobs/{model_hash}.corrupt
        truncate --size=-1 first/blobs/{model_hash}; rm -r first/bodies second/raft"
    ));
    for expected in [
        "the model of round 3: no directory has an intact copy",
        "the proofs of round 1: no directory has an intact proof of banks 1",
    ] {
        shell.expect_error(&format!("{SALVAGE} first"), expected);
    }
    assert_contains(&shell.run_script(VERIFY), "missing: the model of round 3");
    shell.run_script(&format!(
        "{SALVAGE} first second ../nodes/coordinator-3/data/bodies"
    ));
    assert_contains(&shell.run_script(VERIFY), "verified: 3 models");
    assert_eq!(count_exported_proofs(shell, 1), 2);

    // Every signature on the second certificate is damaged.
    shell.run_script(copy);
    let second = &retained.certificates[1];
    for signature in second.signatures.values() {
        damage_occurrences(&log_path, &signature.to_bytes());
    }
    let gap = "rounds 2 to 3: no directory has an intact certificate of round 2";
    shell.expect_error(&format!("{SALVAGE} first"), gap);
    assert_contains(&shell.run_script(VERIFY), "certificates up to round 1");
    let hash = shell.run_script("sha256sum export/unlinked/models/3.safetensors");
    assert_contains(&hash, &model_hash.to_string());

    shell.run_script(copy);
    let order = &retained.chain.get_orders()[1];
    for path in [log_path, shell.directory.join("first/order-record")] {
        damage_occurrences(&path, &order.signature.to_bytes());
    }
    shell.expect_error(&format!("{SALVAGE} first"), "the orders after the first 1:");
    shell.run_script(VERIFY);

    shell.expect_error(
        &format!("mkdir empty; {SALVAGE} first empty"),
        "empty holds no file of a node",
    );
    shell.expect_error(
        &format!("{SALVAGE} first/blobs"),
        "no certificate and no order",
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_log_records_are_reported_and_stop_a_restore() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let shell = &cluster.operator_shell;
    let model_hash = publish_rounds(&cluster, 3).await;
    let retained = cluster.operator.read_retained(Vec::new(), &[]).await;
    let certificate = retained.unwrap().certificates.remove(0);
    cluster.run_operator("revoke bank-3");
    let ordered = cluster.operator.get_ordered_state().await.unwrap();
    let revocation = ordered
        .chain
        .get_orders()
        .last()
        .unwrap()
        .signature
        .to_bytes();
    let has_revocation = |bytes: &[u8]| bytes.windows(64).any(|it| it == revocation);
    let copy_path = shell
        .directory
        .join("../nodes/coordinator-1/data/order-record");
    wait_until("the copy of the order record", async || {
        has_revocation(&fs::read(&copy_path).unwrap_or_default())
    })
    .await;
    cluster.kill_nodes();
    shell.run_script(
        "for name in intact stale damaged; do cp -r ../nodes/coordinator-1/data $name; done
        mkdir bodies; for id in 1 2 3; do cp -r ../nodes/coordinator-$id/data/bodies bodies/$id; done",
    );
    let write_log = |name: &str, bytes: &[u8]| {
        fs::write(shell.directory.join(name).join("raft/log"), bytes).unwrap();
    };
    let mut log = fs::read(shell.directory.join("intact/raft/log")).unwrap();
    let records = list_records(&log);
    log.truncate(records.last().unwrap().end);
    write_log("intact", &log);
    let is_publication = |record: &&Range<usize>| {
        certificate.signatures.values().any(|signature| {
            (log[(*record).clone()].windows(64)).any(|bytes| bytes == signature.to_bytes())
        })
    };
    let publication = records.iter().find(is_publication).unwrap().clone();

    // A log that ends with a whole record shows no damage.
    let order = records.iter().find(|&it| has_revocation(&log[it.clone()]));
    write_log("stale", &log[..order.unwrap().start]);
    shell.run_script(&format!("{SALVAGE} stale bodies"));
    assert!(shell.read_json("cat export/roster.json")["banks"]["3"].is_null());
    write_log("stale", &log[..publication.end]);
    shell.expect_error(&format!("{SALVAGE} stale/raft bodies"), "has opened");

    let gap = "the damaged part of the log in damaged/raft";
    let erase_range = |range: Range<usize>| {
        let mut bytes = log.clone();
        bytes[range].fill(0);
        bytes
    };
    for damaged in [
        erase_range(publication.clone()),
        erase_range(log.len() - 16..log.len()),
        log[..log.len() - 16].to_vec(),
    ] {
        write_log("damaged", &damaged);
        shell.run_script(&format!("{SALVAGE} damaged intact bodies"));
        shell.expect_error(&format!("{SALVAGE} damaged stale bodies"), gap);
    }
    assert_contains(&shell.run_script(VERIFY), gap);
    shell.run_script("mv export incomplete");
    shell.expect_error(&format!("{SALVAGE} damaged stale bodies --unsigned"), gap);
    assert_contains(
        &shell.run_script(&format!("{VERIFY} --allow-unsigned")),
        gap,
    );
    shell.run_script("mv export unsigned; mv stale/raft damaged/raft.set-aside-1");
    write_log("damaged", &[0; 4_096]);
    shell.expect_error(&format!("{SALVAGE} damaged"), gap);

    let restored = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let restore = format!(
        "proofgate operator restore '{}' --banks '{}/identity/identity.crt' {}",
        shell.directory.join("incomplete").display(),
        restored.get_bank_shell(1).directory.display(),
        cluster.format_old_consortium()
    );
    let shell = &restored.operator_shell;
    shell.expect_error(&restore, "pass --accept-gaps");
    let unsigned = restore.replace("/incomplete'", "/unsigned' --allow-unsigned");
    shell.expect_error(&unsigned, "pass --accept-gaps");
    let output = shell.expect_exit(&format!("{restore} --accept-gaps"), 0, gap);
    assert_contains(&output, &model_hash.to_string());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_export_is_not_overwritten() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let shell = &cluster.operator_shell;
    publish_rounds(&cluster, 1).await;
    cluster.kill_nodes();
    let salvage = "proofgate audit salvage --consortium ../consortium.toml ../nodes --output";
    let list_hashes = "find export -type f -exec sha256sum {} + | sort";
    for (name, option) in [("signed", ""), ("unsigned", "--unsigned")] {
        // An intact export is extended.
        shell.run_script(&format!(
            "{salvage} {name} {option}; {salvage} {name} {option}"
        ));
        let damages = [
            "truncate --size=-57 orders.bin",
            "rm orders.bin",
            "printf 12345678 | dd of=orders.bin bs=1 seek=40 conv=notrunc",
            "truncate --size=-1 certificates.json",
            r#"sed -i 's/"participant_count":2/"participant_count":3/' certificates.json"#,
        ];
        let unsigned_data = (name == "signed").then_some("echo [] > operations.json");
        for damage in damages.into_iter().chain(unsigned_data) {
            let expected = shell.run_script(&format!(
                "rm -rf export; cp -r {name} export; (cd export; {damage}); {list_hashes}"
            ));
            shell.expect_error(
                &format!("{salvage} export"),
                "the export in export is damaged",
            );
            assert_eq!(shell.run_script(list_hashes), expected, "{damage}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn logs_with_different_damage_give_every_audit_bundle() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let shell = &cluster.operator_shell;
    publish_rounds(&cluster, 3).await;
    let retained = cluster
        .operator
        .read_retained(Vec::new(), &[])
        .await
        .unwrap();
    cluster.kill_nodes();
    for (name, certificate) in ["first", "second"].into_iter().zip(&retained.certificates) {
        shell.run_script(&format!("cp -r ../nodes/coordinator-1/data {name}"));
        let path = shell.directory.join(name).join("raft/log");
        let mut log = fs::read(&path).unwrap();
        let signature = certificate.signatures.values().next().unwrap().to_bytes();
        for record in list_records(&log) {
            if log[record.clone()].windows(64).any(|it| it == signature) {
                log[record].fill(0);
            }
        }
        fs::write(path, log).unwrap();
    }
    shell.expect_error(&format!("{SALVAGE} first second"), "the damaged part");
    assert_contains(&shell.run_script(VERIFY), "the audits of 3 of the 3");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn salvage_of_a_log_that_is_cut_between_two_records_reports_its_lost_order() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let (shell, node) = (
        &cluster.operator_shell,
        cluster.wait_for_leader().await.unwrap(),
    );
    cluster.run_operator("revoke bank-3");
    let chain = cluster.operator.get_ordered_state().await.unwrap().chain;
    let signature = chain.get_orders().last().unwrap().signature.to_bytes();
    cluster.kill_nodes();
    shell.run_script(&format!(
        "mkdir cut; cp -r ../nodes/{node}/data/raft ../nodes/{node}/data/blobs cut"
    ));
    let path = shell.directory.join("cut/raft/log");
    let log = fs::read(&path).unwrap();
    let mut records = list_records(&log).into_iter();
    let order = records.find(|it| log[it.clone()].windows(64).any(|it| it == signature));
    fs::write(path, &log[..order.map_or(log.len(), |it| it.start)]).unwrap();
    shell.expect_error(&format!("{SALVAGE} cut"), "which may be cut");
    shell.run_script(&format!("{SALVAGE} cut ../nodes/coordinator-*/identity"));
    assert!(shell.read_json("cat export/roster.json")["banks"]["3"].is_null());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conflicting_certificates_leave_an_earlier_export_unchanged() {
    let cluster = TestCluster::start_minimal(create_retaining_settings(12)).await;
    let shell = &cluster.operator_shell;
    // Every coordinator returns to an earlier copy of its disk and its records, and signs round 1 again.
    cluster.kill_nodes();
    shell.run_script("cp -a ../nodes earlier");
    cluster.start().await.unwrap();
    publish_rounds(&cluster, 1).await;
    cluster.run_operator("export --output export");
    cluster.kill_nodes();
    shell.run_script("cp -a export expected; rm -rf ../nodes/* state; cp -a earlier/* ../nodes");
    cluster.start().await.unwrap();
    cluster.hold_clock();
    shell.run_script("proofgate operator resume --rounds 1");
    let operator = cluster.open_operator().unwrap();
    operator.get_session().await_round(1).await.unwrap();
    shell.run_script("proofgate operator abort 1 --reason fork");
    operator
        .get_session()
        .await_certificate(1, None, None)
        .await
        .unwrap();
    cluster.kill_nodes();
    let salvage =
        "proofgate audit salvage --consortium ../consortium.toml --output export ../nodes";
    shell.expect_error(salvage, "conflicting certificates");
    shell.run_script("diff -r export expected");
}
