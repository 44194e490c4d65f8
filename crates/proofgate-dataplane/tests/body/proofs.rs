//! Retained proofs are durable before their bodies count as stored, and outlast them.

use std::{fs, sync::atomic::Ordering::SeqCst};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use proofgate_core::{Body, Submission};

use crate::{
    fixture::*,
    store::{encode_record, write_synced_bodies},
};

fn create_fixture(dimension: usize) -> Fixture {
    let mut fixture = Fixture::new(dimension);
    fixture.retains_proofs = true;
    fixture
}

fn get_proof(fixture: &Fixture, submission: &Submission) -> Bytes {
    (submission.body).slice(..Body::get_proof_end(&fixture.context.parameters))
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_proofs_keeps_the_layout_of_format_1() {
    let fixture = create_fixture(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (proof_end, mut expected) = (Body::get_proof_end(&fixture.context.parameters), Vec::new());
    for submission in [fixture.create_submission(), fixture.create_submission()] {
        fixture.upload(&submission, &[&node]).await.unwrap();
        expected.extend(encode_record(&submission, proof_end));
    }
    let path = node
        .directory
        .join(format!("1-{proof_end}-{proof_end}.proofs"));
    assert!(fs::read(path).unwrap() == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn body_is_not_stored_while_its_proof_cannot_be_made_durable() {
    for (step, reserved_bytes) in [("proof_write", 0), ("proof_sync", 0), ("", u64::MAX)] {
        let fixture = create_fixture(1);
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let (proofs, submission) = (node.store.open_proofs(TASK), fixture.create_submission());
        let id = get_id(&submission);
        *node.faults.failing_step.lock() = step;
        node.faults.reserved_bytes.store(reserved_bytes, SeqCst);
        fixture.upload(&submission, &[&node]).await.unwrap_err();
        assert!(!node.bodies.contains(id) && !proofs.has_proof(1, id) && proofs.is_disk_failing());
        assert_eq!(fs::metadata(&node.list_files()[0]).unwrap().len(), 0);
        assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
        *node.faults.failing_step.lock() = "";
        node.faults.reserved_bytes.store(1, SeqCst);
        fixture.upload(&submission, &[&node]).await.unwrap();
        assert!(node.bodies.contains(id) && proofs.has_proof(1, id));
    }
}

/// Copies from peers, which share a write and a sync.
#[tokio::test(flavor = "multi_thread")]
async fn failed_sync_or_reserved_space_fails_every_proof_of_a_group_commit() {
    let fixture = create_fixture(1);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let proofs = node.store.open_proofs(TASK);
    let submissions = [(); 8].map(|()| fixture.create_submission());
    for (step, reserved_bytes, is_expected) in [
        ("proof_sync", 0, false),
        ("", u64::MAX, false),
        ("", 1, true),
    ] {
        *node.faults.failing_step.lock() = step;
        node.faults.reserved_bytes.store(reserved_bytes, SeqCst);
        let stores = submissions.iter().map(|it| {
            proofs.store_proofs(vec![(it.header.statement.clone(), get_proof(&fixture, it))])
        });
        for (result, submission) in join_all(stores).await.iter().zip(&submissions) {
            assert_eq!(result.is_ok(), is_expected, "{result:?}");
            assert_eq!(proofs.has_proof(1, get_id(submission)), is_expected);
        }
    }
}

/// A leader may falsely say that a round retains no proofs.
#[tokio::test(flavor = "multi_thread")]
async fn proofs_outlast_their_round_only_if_the_coordinators_retain_them() {
    for is_announced in [true, false] {
        let mut fixture = Fixture::new(4_096);
        fixture.retains_proofs = is_announced;
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let (submissions, targets) = ([(); 20].map(|()| fixture.create_submission()), [&*node]);
        (try_join_all(submissions.iter().map(|it| fixture.upload(it, &targets))).await).unwrap();
        *node.faults.failing_step.lock() = "proof_sync";
        (node.store.delete_ended(TASK, &create_retention(1, &[1]))).await;
        *node.faults.failing_step.lock() = "";
        for proof_rounds in [&[1][..], &[]] {
            (node
                .store
                .delete_ended(TASK, &create_retention(1, proof_rounds)))
            .await;
            for submission in &submissions {
                let proof = node
                    .store
                    .open_proofs(TASK)
                    .read_proof(1, get_id(submission));
                let expected = (!proof_rounds.is_empty()).then(|| get_proof(&fixture, submission));
                assert!(proof.unwrap() == expected);
            }
            assert_eq!(node.list_files().len(), proof_rounds.len());
            assert_eq!(node.store.get_usage().used_bytes, 0);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn file_of_release_0_4_keeps_its_retained_proofs_and_loses_its_masked_updates() {
    let fixture = create_fixture(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    let (path, id) = (
        write_synced_bodies(&fixture, &node, &[&submission]),
        get_id(&submission),
    );
    let (store, bodies) =
        fixture.open_store(path.parent().unwrap(), AMPLE_MEMORY_BYTES, &node.faults);
    store.delete_ended(TASK, &create_retention(0, &[1])).await;
    assert!(bodies.read_body(id, 0..usize::MAX).unwrap() == submission.body);
    store.delete_ended(TASK, &create_retention(1, &[1])).await;
    let proof = store.open_proofs(TASK).read_proof(1, id).unwrap().unwrap();
    assert!(proof == get_proof(&fixture, &submission));
    assert!(
        fs::read(&path).unwrap()[256 + proof.len()..]
            .iter()
            .all(|&byte| byte == 0)
    );
    assert!(bodies.read_body(id, 0..usize::MAX).is_none() && node.faults.alarms.lock().is_empty());
    store.delete_ended(TASK, &create_retention(2, &[2])).await;
    assert!(!path.exists());
}

/// The store cannot tell a change of the file from a read that fails or returns a wrong bit.
#[tokio::test(flavor = "multi_thread")]
async fn proof_that_is_misread_at_the_start_is_discarded_and_can_be_recovered_or_replaced() {
    let fixture = create_fixture(1);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (submission, parameters) = (fixture.create_submission(), fixture.context.parameters);
    let (header, id, proof) = (
        &submission.header.statement,
        get_id(&submission),
        get_proof(&fixture, &submission),
    );
    let intact = Bytes::from(encode_record(&submission, proof.len()));
    for (index, misread) in [
        intact.clone(),
        flip_bit(&intact, 300),
        flip_bit(&intact, 255 + proof.len()),
        Bytes::new(),
    ]
    .iter()
    .enumerate()
    {
        let directory = node.directory.with_extension(index.to_string());
        let path = directory.join(format!("1-{0}-{0}.proofs", proof.len()));
        fs::create_dir(&directory).unwrap();
        fs::write(&path, &intact).unwrap();
        let (store, _) = fixture.open_store(&directory, AMPLE_MEMORY_BYTES, &node.faults);
        let proofs = store.open_proofs(TASK);
        fs::write(&path, misread).unwrap();
        proofs.discard_corrupt_proofs(1, parameters).await;
        store.delete_ended(TASK, &create_retention(1, &[1])).await;
        assert_eq!(proofs.has_proof(1, id), index == 0);
        assert!(
            proofs
                .recover_proof(header.clone(), parameters)
                .await
                .is_none()
        );
        fs::write(&path, &intact).unwrap();
        assert_eq!(
            proofs
                .recover_proof(header.clone(), parameters)
                .await
                .is_some(),
            index > 0
        );
        fs::write(&path, misread).unwrap();
        proofs
            .store_proofs(vec![(header.clone(), proof.clone())])
            .await
            .unwrap();
        assert!(proofs.read_proof(1, id).unwrap().unwrap() == proof);
    }
    assert_eq!(*node.faults.alarms.lock(), ["corrupt_body"; 3]);
}
