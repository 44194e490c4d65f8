//! What the signers do with a coordinator that lies, with a log that forks, and without their records.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command as Process,
    time::Duration,
};

use proofgate_core::{
    signer::{Head, Seal, SubsetKey},
    state::{Command, Operation, Phase, RoundCommand},
    *,
};
use proofgate_node::rpc::{AwaitSealSignature, Propose, ReleaseMaskSum};
use proofgate_proof::SecretKey;
use proofgate_transport::{Client, Endpoint, Identity, Status};

use crate::{
    folds::wait_for_fold,
    support::{ANY_NODE, Cluster, Setup, assert_stalls, wait_for, wait_until},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// A follower that keeps running, and whose key the test uses too.
struct Adversary {
    principal: Principal,
    identity: Identity,
    client: Client,
    leader: Endpoint,
    committee: Committee,
}

impl Adversary {
    async fn take_over_follower(cluster: &Cluster) -> Self {
        let coordinators = cluster.list_leader_first().await;
        let directory = cluster.nodes.get_directory().get_node(coordinators[1]);
        let committees = cluster.operator.get_session().get_committees();
        Self {
            principal: coordinators[1],
            identity: Identity::load(&directory.get_identity_path()).unwrap(),
            client: cluster.open_node_client(coordinators[1]),
            leader: cluster.get_endpoint(coordinators[0]),
            committee: committees.get_latest().clone(),
        }
    }

    fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::sign(statement, self.principal, self.identity.get_signing_key())
    }

    /// Signs `statement` in the name of every member.
    fn forge_signatures<T: Statement + Clone>(&self, statement: T) -> Endorsed<T> {
        let signature = self.sign(statement.clone()).signature;
        let members = self.committee.members.iter();
        Endorsed {
            statement,
            signatures: members.map(|member| (member.id, signature)).collect(),
        }
    }

    async fn propose(&self, command: Command) -> Result<u64, Status> {
        let request = Propose(vec![command]);
        self.client.call(&self.leader, request, CALL_TIMEOUT).await
    }

    async fn wait_for_alarm(&self, cluster: &Cluster, node: Principal, kind: &str) {
        let name = self.principal.to_string();
        cluster
            .wait_for_status(node, "an alarm that names the adversary", |status| {
                let mut alarms = status.alarms.iter();
                alarms.any(|alarm| alarm.kind == kind && alarm.message.contains(&name))
            })
            .await;
    }
}

/// Returns the seal of round 1 as `signer` has signed it.
async fn wait_for_seal(cluster: &Cluster, signer: Principal) -> Signed<Seal> {
    let (client, endpoint) = (
        cluster.open_node_client(signer),
        cluster.get_endpoint(signer),
    );
    wait_for("a signature on the seal", async || {
        client
            .call(&endpoint, AwaitSealSignature(1), CALL_TIMEOUT)
            .await
            .ok()
    })
    .await
}

#[tokio::test]
async fn follower_cannot_choose_the_key_of_another_subset() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    let key = SecretKey::generate();
    let mut offers = Vec::new();
    for (members, subset) in adversary.committee.list_subsets().iter().zip(0..) {
        if members
            .iter()
            .all(|member| member.id.0 != adversary.principal.id)
        {
            let offer =
                adversary.sign(SubsetKey::wrap(&adversary.committee, 2, subset, &key).unwrap());
            let signer = members[0].id.into();
            offers.extend([
                Signed {
                    signer,
                    ..offer.clone()
                },
                offer,
            ]);
        }
    }
    assert_eq!(offers.len(), 6);
    // Offers for round 2 count from the moment that round 1 opens, and the first one wins.
    let repeat_offers = futures::future::join_all(offers.iter().map(async |offer| {
        loop {
            let result = adversary
                .propose(Command::OfferSubsetKey(offer.clone()))
                .await;
            result.expect_err("the leader logged a forged offer");
        }
    }));
    let first = tokio::select! {
        round = cluster.open_round() => round,
        _ = repeat_offers => unreachable!("the offers repeat forever"),
    };
    adversary
        .wait_for_alarm(&cluster, adversary.leader.principal, "invalid_command")
        .await;
    first.submit_all().await;
    first.finish().await;
    cluster.run_round().await;
    let announcement = cluster.get_session(1).get_announcement(2).await.unwrap();
    assert!(
        !announcement
            .statement
            .subset_keys
            .contains(&PublicKey(key.get_public_key()))
    );
}

#[tokio::test]
async fn follower_gets_no_mask_sum_and_no_model_with_forged_signatures() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let adversary = Adversary::take_over_follower(&cluster).await;
    cluster.arm_failpoint(ANY_NODE, "result_stored", "fail");
    let round = cluster.open_round().await;
    round.submit_all().await;
    cluster.release_clock();
    let seal = wait_for_seal(&cluster, adversary.leader.principal).await;
    let subsets = adversary.committee.list_subsets().into_iter().zip(0..);
    let mut held =
        subsets.filter(|(members, _)| members.iter().any(|member| member.id.0 == seal.signer.id));
    let subset = held.next().unwrap().1;
    let mut minority = Endorsed::new(seal.statement);
    for signed in [&seal, &adversary.sign(seal.statement)] {
        minority
            .signatures
            .insert(CoordinatorId(signed.signer.id), signed.signature);
    }
    let empty = Seal {
        head: Head::default(),
        ..seal.statement
    };
    for seal in [
        minority,
        adversary.forge_signatures(seal.statement),
        adversary.forge_signatures(empty),
    ] {
        let request = ReleaseMaskSum {
            seal,
            subsets: vec![subset],
        };
        let status = adversary
            .client
            .call(&adversary.leader, request, CALL_TIMEOUT)
            .await
            .unwrap_err();
        assert!(
            status
                .message()
                .contains("a majority has not signed the seal"),
            "{status}"
        );
    }
    adversary
        .wait_for_alarm(&cluster, adversary.leader.principal, "signer_refused")
        .await;

    let announcement = cluster.get_session(1).get_announcement(1).await.unwrap();
    let (announcement, blob) = (&announcement.statement, BlobRef::compute(b"another model"));
    let mut state = announcement.base;
    state.model = blob;
    let result = RoundResult::Aborted(AbortReason::DataLost { lost_count: 1 });
    let certificate = adversary.forge_signatures(announcement.to_certificate(state, result));
    let publish = Command::Round(1, RoundCommand::Publish(certificate.into()));
    adversary.propose(publish).await.unwrap_err();
    cluster.disarm_failpoint(ANY_NODE, "result_stored");
    round.expect_publication().await;
}

#[tokio::test]
async fn wrong_mask_sums_of_one_holder_only_delay_the_model() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let adversary = cluster.list_leader_first().await[1];
    cluster.arm_failpoint(adversary, "wrong_release", "fail");
    // The adversary signs no model, so the round needs every other coordinator's audit.
    cluster.arm_failpoint(adversary, "result_stored", "fail");
    // A wrong sum that was fetched is not used if the set still grows, or if the adversary is slow.
    for _ in 0..30 {
        cluster.run_round().await;
        let alarms = cluster.operator.get_status().await.unwrap().alarms;
        if alarms.iter().any(|alarm| alarm.kind == "audit_failed") {
            break;
        }
    }
    cluster.wait_for_alarm("audit_failed", None).await;
    cluster.assert_no_exits();
}

fn copy_path(source: &Path, target: &Path) {
    _ = fs::remove_dir_all(target);
    let status = Process::new("cp")
        .arg("-aT")
        .args([source, target])
        .status();
    assert!(status.unwrap().success());
}

/// Lists the paths that determine the log of `node`, each with that of its copy in `backup_directory`.
fn list_backup_paths(
    cluster: &Cluster,
    node: Principal,
    backup_directory: &Path,
) -> [(PathBuf, PathBuf); 2] {
    let identity = cluster
        .nodes
        .get_directory()
        .get_node(node)
        .get_identity_path();
    let backup = |name: &str| backup_directory.join(format!("{node}-{name}"));
    [
        (cluster.get_data_path(node), backup("data")),
        (identity.join("write-counter"), backup("counter")),
    ]
}

/// A leader that lies can give every coordinator another log. Here they all get an earlier one.
#[tokio::test]
async fn forked_log_gets_no_second_set_receipted_or_unmasked() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let coordinators = cluster.list_coordinators();
    let backups = tempfile::tempdir().unwrap();
    let list_paths = |node| list_backup_paths(&cluster, node, backups.path());
    let round = cluster.open_round().await;
    let updates = round.prove_honest();
    round.expect_receipts(&updates[..2]).await;
    cluster.kill_nodes(&coordinators);
    for (path, backup) in coordinators.iter().copied().flat_map(list_paths) {
        copy_path(&path, &backup);
    }
    cluster.arm_failpoint(ANY_NODE, "result_stored", "fail");
    cluster.start_nodes(&coordinators);
    round.expect_receipts(&updates[2..3]).await;
    cluster.release_clock();
    for &signer in &coordinators {
        assert_eq!(
            wait_for_seal(&cluster, signer)
                .await
                .statement
                .head
                .participant_count,
            3
        );
    }

    cluster.kill_nodes(&coordinators);
    for (path, backup) in coordinators.iter().copied().flat_map(list_paths) {
        copy_path(&backup, &path);
    }
    cluster.hold_clock();
    cluster.arm_failpoint(ANY_NODE, "mask_release", "fail");
    cluster.arm_failpoint(ANY_NODE, "sign_seal", "fail");
    cluster.start_nodes(&coordinators);
    // The sum with this bank in place of the third would differ from the first by two updates.
    tokio::select! {
        () = round.expect_receipts(&updates[3..4]) => panic!("a second chain of batches was signed"),
        () = cluster.wait_for_alarm("signer_refused", None) => {}
    }
    cluster.release_clock();
    round.wait_for_phase(Phase::Sealed).await;
    assert_stalls(
        "the certificate of a second set",
        cluster.get_session(1).await_certificate(1, None, None),
    )
    .await;
    assert!(
        !cluster.has_fired(ANY_NODE, "sign_seal") && !cluster.has_fired(ANY_NODE, "mask_release")
    );
}

/// The forked log has a larger fold, which lacks the update of the latest receipt.
#[tokio::test]
async fn fold_of_a_forked_log_replaces_no_sum_that_backs_receipts() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let (coordinators, backups) = (cluster.list_coordinators(), tempfile::tempdir().unwrap());
    let list_paths = |node| list_backup_paths(&cluster, node, backups.path());
    let get_blob_directory = |node| cluster.get_data_path(node).join("blobs");
    let round = cluster.open_round().await;
    let updates = round.prove_honest();
    round.expect_receipts(&updates[..2]).await;
    cluster.kill_nodes(&coordinators);
    for (path, backup) in coordinators.iter().copied().flat_map(list_paths) {
        copy_path(&path, &backup);
    }
    cluster.start_nodes(&coordinators);
    round.expect_receipts(&updates[2..3]).await;
    cluster.kill_nodes(&coordinators);

    let mut receipted_folds = Vec::new();
    for &node in &coordinators {
        let kept_directory = backups.path().join(format!("{node}-blobs"));
        fs::rename(get_blob_directory(node), &kept_directory).unwrap();
        for (path, backup) in list_paths(node) {
            copy_path(&backup, &path);
        }
        for name in fs::read_dir(&kept_directory)
            .unwrap()
            .map(|it| it.unwrap().file_name())
        {
            let path = get_blob_directory(node).join(&name);
            fs::rename(kept_directory.join(&name), &path).unwrap();
            if name.to_string_lossy().starts_with(".fold-1-3-") {
                receipted_folds.push(path);
            }
        }
    }
    cluster.start_nodes(&coordinators);
    round.store_bodies(&updates[3..5]).await;
    wait_for_fold(&cluster, 4).await;
    // A coordinator outside the receipt's majority may have signed nothing.
    let is_lost = async || receipted_folds.iter().filter(|it| it.exists()).count() < 3;
    assert_stalls("the deletion of the sum", wait_until("a deletion", is_lost)).await;
}

#[tokio::test]
async fn abort_is_refused_once_a_coordinator_has_signed_the_model() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let coordinators = cluster.list_leader_first().await;
    let (&first, others) = coordinators.split_last().unwrap();
    cluster.arm_failpoint(first, "sign_certificate", "fail");
    for &other in others {
        cluster.arm_failpoint(other, "result_stored", "fail");
    }
    let round = cluster.open_round().await;
    round.submit_all().await;
    cluster.release_clock();
    cluster.wait_for_failpoint(first, "sign_certificate").await;
    let abort = Operation::Abort {
        round: 1,
        reason: "test".into(),
    };
    let error = cluster.operator.operate(abort).await.unwrap_err();
    assert!(
        error.to_string().contains("already signed its model"),
        "{error}"
    );
    // The others have consented to the abort, and the objection frees them.
    cluster.nodes.kill_node(first);
    for &other in others {
        cluster.disarm_failpoint(other, "result_stored");
    }
    round.expect_publication().await;
    let records = cluster
        .operator
        .get_administration()
        .await
        .unwrap()
        .operations;
    let recorded = records.last().unwrap().error.clone().unwrap_or_default();
    assert!(recorded.contains("already signed its model"), "{records:?}");
}

#[tokio::test]
async fn nothing_is_signed_before_the_record_is_durable() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let round = cluster.open_round().await;
    let failing = &cluster.list_coordinators()[..2];
    for &node in failing {
        cluster.arm_failpoint(node, "record_write", "fail");
    }
    let updates = round.prove_honest();
    assert_stalls(
        "a receipt with two durable records of four",
        round.expect_receipts(&updates),
    )
    .await;
    cluster.wait_for_alarm("disk_error", Some(failing[0])).await;
    cluster.disarm_failpoint(failing[0], "record_write");
    round.expect_receipts(&updates).await;
    round.finish().await;
}

#[tokio::test]
async fn coordinator_without_its_record_does_not_start() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    cluster.run_round().await;
    let node = cluster.list_leader_first().await[1];
    let directory = cluster.nodes.get_directory().get_node(node);
    let path = directory.get_identity_path().join("signer-record");
    cluster.nodes.kill_node(node);
    let record = fs::read(&path).unwrap();
    let mut corrupt = record.clone();
    corrupt[40] ^= 1;
    for (content, expected) in [(None, "is missing"), (Some(corrupt), "is unreadable")] {
        content
            .map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes))
            .unwrap();
        let output = Process::new(env!("CARGO_BIN_EXE_proofgate"))
            .args(["coordinator", "--config"])
            .arg(directory.get_config_path())
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{message}"
        );
        assert!(message.contains("replace-coordinator"), "{message}");
    }
    fs::write(&path, record).unwrap();
    cluster.start_nodes(&[node]);
    cluster.make_indispensable(&[node]).await;
    cluster.run_round().await;
}

/// The signer is then ahead of the log, and rounds end while their sums are being computed.
#[tokio::test]
async fn replaying_the_log_raises_no_alarm() {
    let cluster = Cluster::start(Setup::new(4, 0)).await;
    let node = cluster.list_leader_first().await[1];
    for _ in 0..4 {
        cluster.run_round().await;
    }
    let round = cluster.open_round().await;
    round.submit_all().await;
    cluster.nodes.wipe_node(node).unwrap();
    cluster.start_nodes(&[node]);
    cluster.make_indispensable(&[node]).await;
    round.finish().await;
    let alarms = cluster.nodes.get_status(node).await.unwrap().alarms;
    let kinds = [
        "mask_sum",
        "subset_key",
        "signer_refused",
        "result_mismatch",
        "audit_failed",
    ];
    assert!(
        alarms
            .iter()
            .all(|alarm| !kinds.contains(&alarm.kind.as_str())),
        "{alarms:?}"
    );
}
