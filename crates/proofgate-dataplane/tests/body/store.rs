//! What is durable, and what a read returns.

use std::{fs, os::unix::fs::FileExt, sync::Arc, sync::atomic::Ordering::SeqCst};

use proofgate_core::{Body, Submission, encoding};
use proofgate_dataplane::body::{BLOCK_BYTES, RoundBodies};
use proofgate_proof::project;
use proofgate_transport::Code;

use crate::fixture::*;

fn get_segment_path(node: &Node) -> std::path::PathBuf {
    let mut entries = fs::read_dir(&node.directory).unwrap();
    entries.next().unwrap().unwrap().path()
}

/// Opens a copy of the segment of `node`, as a restarted process would find it.
async fn reopen_store(fixture: &Fixture, node: &Node) -> Arc<RoundBodies> {
    let (directory, segment) = (
        node.directory.with_extension("copy"),
        get_segment_path(node),
    );
    fs::create_dir(&directory).unwrap();
    fs::copy(&segment, directory.join(segment.file_name().unwrap())).unwrap();
    (fixture
        .open_store(&directory, AMPLE_MEMORY_BYTES, &node.faults)
        .await)
        .1
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_return_the_bytes_and_the_projection_before_and_after_a_restart() {
    for dimension in [1, 4_096, 40_000, 100_000, LARGE_DIMENSION] {
        let fixture = Fixture::new(dimension);
        let partner = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, Some(&partner)).await;
        let (proven, submission) = fixture.prove_submission();
        fixture.upload(&submission, &[&node]).await.unwrap();
        let (id, masked_update) = (get_id(&submission), &proven.masked_update);
        let projection = project(
            &fixture.context,
            1,
            &proven.commitment,
            &proven.proof,
            masked_update,
        );
        let proof = submission
            .body
            .slice(..Body::get_proof_end(&fixture.context.parameters));
        let expected = Some((proof, Ok(projection.unwrap())));
        for bodies in [
            &node.bodies,
            &partner.bodies,
            &reopen_store(&fixture, &node).await,
        ] {
            assert!(bodies.read_proof(id) == expected, "dimension {dimension}");
            let range = masked_update.len() / 3..masked_update.len() - 1;
            assert!(bodies.read_masked_update(id, range.clone()).unwrap() == masked_update[range]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn segment_keeps_the_layout_of_format_1() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let mut expected = Vec::new();
    for submission in [fixture.create_submission(), fixture.create_submission()] {
        fixture.upload(&submission, &[&node]).await.unwrap();
        let header = encoding::encode_versioned(1, &submission.header.statement);
        expected.push(header.len() as u8);
        expected.extend(header);
        expected.resize(expected.len().next_multiple_of(256), 0);
        expected.extend(&submission.body);
        expected.resize(expected.len().next_multiple_of(4_096), 0);
    }
    assert!(fs::read(get_segment_path(&node)).unwrap() == expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn incomplete_body_is_not_found_after_a_restart() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (incomplete, whole) = (fixture.create_submission(), fixture.create_submission());
    fixture
        .upload_start(&incomplete, &incomplete.body, &[&node])
        .await;
    fixture.upload(&whole, &[&node]).await.unwrap();
    let bodies = reopen_store(&fixture, &node).await;
    assert!(!bodies.contains(get_id(&incomplete)));
    assert!(bodies.read_body(get_id(&whole), 0..usize::MAX) == Some(whole.body));
}

/// Linux reports the failed writeback of one body's pages to whichever sync comes first.
#[tokio::test(flavor = "multi_thread")]
async fn failed_sync_fails_every_body_with_unsynced_writes() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let [interrupted, running, synced] = [(); 3].map(|()| fixture.create_submission());
    fixture
        .upload_start(&interrupted, &interrupted.body, &[&node])
        .await;
    *node.record.lock() = None;
    let (gated, targets) = (GatedBody::new(&running.body, 2 * BLOCK_BYTES), [&*node]);
    let fail_one_sync = async {
        wait_until(|| node.has_two_blocks()).await;
        node.faults.is_sync_failing.store(true, SeqCst);
        fixture.upload(&synced, &targets).await.unwrap_err();
        node.faults.is_sync_failing.store(false, SeqCst);
        gated.limit.send_replace(usize::MAX);
    };
    let (result, ()) = tokio::join!(
        fixture.upload_gated(&running, &gated, &targets),
        fail_one_sync
    );
    assert_eq!(result.unwrap_err().code(), Code::Unavailable);
    assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
    for submission in [interrupted, running, synced] {
        assert!(!node.bodies.contains(get_id(&submission)));
        let body = GatedBody::new(&submission.body, usize::MAX);
        fixture
            .upload_gated(&submission, &body, &targets)
            .await
            .unwrap();
        assert_eq!(body.sent_count.load(SeqCst), submission.body.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn body_survives_transient_read_errors() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission: Submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    for bodies in [node.bodies.clone(), reopen_store(&fixture, &node).await] {
        node.faults.read_error_count.store(2, SeqCst);
        assert!(bodies.read_proof(get_id(&submission)).is_some());
        assert_eq!(node.faults.read_error_count.load(SeqCst), 0);
    }
    assert!(node.faults.alarms.lock().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_block_is_never_returned_and_can_be_replaced() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission: Submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let (id, offset) = (get_id(&submission), 3 * BLOCK_BYTES);
    let file = fs::File::options()
        .write(true)
        .open(get_segment_path(&node))
        .unwrap();
    file.write_all_at(&[!submission.body[offset]], 256 + offset as u64)
        .unwrap();

    assert!(reopen_store(&fixture, &node).await.read_proof(id).is_none());
    assert!(node.bodies.read_body(id, offset + 1..offset + 2).is_none());
    assert_eq!(*node.faults.alarms.lock(), ["corrupt_body"; 2]);
    assert!(node.store.is_disk_failing());
    assert!(node.bodies.read_proof(id).is_none());
    fixture.upload(&submission, &[&node]).await.unwrap();
    assert!(node.read_whole(&submission) == Some(submission.body));
}

#[tokio::test(flavor = "multi_thread")]
async fn proofs_outlast_their_round_only_if_it_retains_them() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let proof = submission
        .body
        .slice(..Body::get_proof_end(&fixture.context.parameters));
    for (proof_rounds, expected) in [(&[1][..], Some(proof)), (&[], None)] {
        node.store.delete_ended(1, proof_rounds).await;
        assert!(node.store.read_proof(1, get_id(&submission)).unwrap() == expected);
        assert_eq!(
            fs::read_dir(&node.directory).unwrap().count(),
            proof_rounds.len()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_copy_keeps_the_proofs_and_erases_the_masked_updates() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let (bodies_path, id) = (get_segment_path(&node), get_id(&submission));
    let proof_end = Body::get_proof_end(&fixture.context.parameters);
    let expected = Some(submission.body.slice(..proof_end));

    node.faults.is_sync_failing.store(true, SeqCst);
    node.store.delete_ended(1, &[1]).await;
    assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
    assert!(node.store.read_proof(1, id).unwrap() == expected);
    let stored = fs::read(&bodies_path).unwrap();
    assert!(stored[256 + proof_end..].iter().all(|&byte| byte == 0));

    node.faults.is_sync_failing.store(false, SeqCst);
    wait_until(|| !node.store.is_disk_failing()).await;
    node.store.delete_ended(1, &[1]).await;
    assert!(node.store.read_proof(1, id).unwrap() == expected);
    assert!(!bodies_path.exists());
    let proofs_length = fs::metadata(get_segment_path(&node)).unwrap().len();
    assert_eq!(
        proofs_length as usize,
        (256 + proof_end).next_multiple_of(4_096)
    );
}

/// A copy to a partner, or a fold, can outlast its round.
#[tokio::test(flavor = "multi_thread")]
async fn read_of_an_erased_masked_update_raises_no_alarm_and_keeps_the_proof() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let id = get_id(&submission);
    node.faults.is_sync_failing.store(true, SeqCst);
    node.store.delete_ended(1, &[1]).await;

    assert!(node.bodies.read_body(id, 0..usize::MAX).is_none());
    node.faults.is_sync_failing.store(false, SeqCst);
    wait_until(|| !node.store.is_disk_failing()).await;
    node.store.delete_ended(1, &[1]).await;
    assert_eq!(
        (node.store.has_proof(1, id), &node.faults.alarms.lock()[..]),
        (true, &["disk_error"][..])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn proofs_are_readable_while_they_are_copied() {
    let fixture = Fixture::new(4_096);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    // The first poll starts the copy, and `read` runs before every later one.
    let read = async {
        loop {
            let proof = node.store.read_proof(1, get_id(&submission)).unwrap();
            assert!(proof.is_some());
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        biased;
        () = read => {}
        () = node.store.delete_ended(1, &[1]) => {}
    }
    let reopened = (node.store).open_round(fixture.context.clone(), Default::default);
    assert!(reopened.await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_uploads_of_one_bank_get_at_most_its_limit_of_entries() {
    let fixture = Fixture::new(1);
    let bodies = &fixture.start_node(AMPLE_MEMORY_BYTES, None).await.bodies;
    let (mut id, barrier) = (
        get_id(&fixture.create_submission()),
        &std::sync::Barrier::new(16),
    );
    std::thread::scope(|scope| {
        for index in 0..16 {
            id.digest.0[0] = index;
            scope.spawn(move || {
                barrier.wait();
                bodies.try_add_entry(id, 3)
            });
        }
    });
    assert_eq!(bodies.count_entries(id.bank), 3);
}

/// A directory at the path of the segment makes `remove_file` fail.
#[tokio::test(flavor = "multi_thread")]
async fn failed_deletion_is_repeated() {
    let fixture = Fixture::new(1);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (path, moved_path) = (get_segment_path(&node), node.directory.join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();
    node.store.delete_ended(1, &[]).await;
    assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
    assert!(!node.store.is_disk_failing());
    fs::remove_dir(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    node.store.delete_ended(1, &[]).await;
    assert!(!path.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_proof_of_a_round_that_was_open_at_the_start_is_discarded() {
    let fixture = Fixture::new(1);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let path = get_segment_path(&node);
    for (certified_count, is_corrupt) in [(0, false), (0, true), (1, false), (1, true)] {
        let directory = (node.directory).with_extension(format!("{certified_count}-{is_corrupt}"));
        let mut bytes = fs::read(&path).unwrap();
        bytes[1_000] ^= u8::from(is_corrupt);
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join(path.file_name().unwrap()), bytes).unwrap();
        let (store, _) = fixture
            .open_store(&directory, AMPLE_MEMORY_BYTES, &node.faults)
            .await;
        store.delete_ended(certified_count, &[1]).await;
        store
            .discard_corrupt_proofs(1, fixture.context.parameters)
            .await;
        assert_eq!(store.has_proof(1, get_id(&submission)), !is_corrupt);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_error_at_the_start_loses_no_proof_of_the_open_round() {
    let fixture = Fixture::new(1);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let original_path = get_segment_path(&node);
    let bytes = fs::read(&original_path).unwrap();
    let directory = node.directory.with_extension("restarted");
    let path = directory.join(original_path.file_name().unwrap());
    fs::create_dir(&directory).unwrap();
    fs::write(&path, &bytes).unwrap();
    let (store, _) = fixture
        .open_store(&directory, AMPLE_MEMORY_BYTES, &node.faults)
        .await;

    // Reads fail while the file is empty.
    fs::write(&path, []).unwrap();
    store
        .discard_corrupt_proofs(1, fixture.context.parameters)
        .await;
    fs::write(&path, &bytes).unwrap();
    store.delete_ended(1, &[1]).await;
    assert!(!path.exists());
    assert!(store.has_proof(1, get_id(&submission)));
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_body_of_an_ended_round_awaits_a_copy_and_fails_no_disk() {
    for has_peer_copy in [true, false] {
        let fixture = Fixture::new(1);
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let submission = fixture.create_submission();
        fixture.upload(&submission, &[&node]).await.unwrap();
        let (path, id) = (get_segment_path(&node), get_id(&submission));
        let proof = (submission.body).slice(..Body::get_proof_end(&fixture.context.parameters));
        let bytes = fs::read(&path).unwrap();

        // Reads fail while the file is empty.
        fs::write(&path, []).unwrap();
        for _ in 0..2 {
            node.store.delete_ended(1, &[1]).await;
        }
        assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
        assert!(!node.store.is_disk_failing());
        assert!(path.exists() && !node.store.has_proof(1, id));
        if has_peer_copy {
            let copy = (submission.header.statement.clone(), proof.clone());
            node.store.store_proofs(vec![copy]).await.unwrap();
        } else {
            fs::write(&path, bytes).unwrap();
        }
        node.store.delete_ended(2, &[1]).await;
        assert!(!path.exists() && node.store.has_proof(1, id));
        assert!(node.store.read_proof(1, id).unwrap() == Some(proof));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_read_at_the_end_of_a_round_loses_no_proof() {
    let fixture = Fixture::new(1);
    let proof_end = Body::get_proof_end(&fixture.context.parameters);
    // The header's version and its digests, the commitment, and the end of the proof.
    for (offset, is_transient) in [(1, true), (50, true), (300, true), (255 + proof_end, false)] {
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let submission = fixture.create_submission();
        fixture.upload(&submission, &[&node]).await.unwrap();
        let (path, id) = (get_segment_path(&node), get_id(&submission));
        // The store cannot tell this change from a read that returns a wrong bit.
        let flip_bit = || {
            let mut bytes = fs::read(&path).unwrap();
            bytes[offset] ^= 1;
            fs::write(&path, bytes).unwrap();
        };
        flip_bit();
        node.store.delete_ended(1, &[1]).await;
        assert!(path.exists() && !node.store.has_proof(1, id), "{offset}");
        assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
        if is_transient {
            flip_bit();
            node.store.delete_ended(2, &[1]).await;
            let expected = submission.body.slice(..proof_end);
            assert!(node.store.read_proof(1, id).unwrap() == Some(expected));
        } else {
            node.store.delete_ended(2, &[2]).await;
        }
        assert!(!path.exists(), "{offset}");
    }
}
