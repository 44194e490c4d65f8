//! What a read returns, from memory, from a spill file and from a file of release 0.4.

use std::{fs, os::unix::fs::FileExt, path::PathBuf, sync::atomic::Ordering::SeqCst};

use proofgate_core::{Body, Submission, encoding};
use proofgate_dataplane::body::{BLOCK_BYTES, ProofIndex};
use proofgate_proof::project;

use crate::fixture::*;

/// Encodes a record of format 1.
pub fn encode_record(submission: &Submission, payload_length: usize) -> Vec<u8> {
    let header = encoding::encode_versioned(1, &submission.header.statement);
    let mut bytes = [&[header.len() as u8], &header[..]].concat();
    bytes.resize(256, 0);
    bytes.extend(&submission.body[..payload_length]);
    bytes.resize(bytes.len().next_multiple_of(4_096), 0);
    bytes
}

/// Writes the file in which release 0.4 has synced `submissions`, into a new directory beside that of `node`.
pub fn write_synced_bodies(fixture: &Fixture, node: &Node, submissions: &[&Submission]) -> PathBuf {
    let (directory, length) = (
        node.directory.with_extension("0.4"),
        submissions[0].body.len(),
    );
    let proof_end = Body::get_proof_end(&fixture.context.parameters);
    let path = directory.join(format!("1-{proof_end}-{length}.bodies"));
    fs::create_dir_all(&directory).unwrap();
    let records = submissions.iter().flat_map(|it| encode_record(it, length));
    fs::write(&path, Vec::from_iter(records)).unwrap();
    path
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_return_the_bytes_and_the_projection_from_memory_and_from_files() {
    for dimension in [1, 4_096, 40_000, 100_000, LARGE_DIMENSION] {
        let fixture = Fixture::new(dimension);
        let partner = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
        let node = fixture.start_node(AMPLE_MEMORY_BYTES, Some(&partner)).await;
        node.store.set_memory_limit(0);
        let (proven, submission) = fixture.prove_submission();
        fixture.upload(&submission, &[&node]).await.unwrap();
        assert!(partner.list_files().is_empty());
        assert!(node.store.get_usage().spilled_bytes >= submission.body.len() as u64);
        let (id, masked_update) = (get_id(&submission), &proven.masked_update);
        let projection = project(
            &fixture.context,
            1,
            &proven.commitment,
            &proven.proof,
            masked_update,
        );
        let proof = (submission.body).slice(..Body::get_proof_end(&fixture.context.parameters));
        let expected = Some((proof, Ok(projection.unwrap())));
        let path = write_synced_bodies(
            &fixture,
            &node,
            &[&fixture.create_submission(), &submission],
        );
        let (_, upgraded) =
            fixture.open_store(path.parent().unwrap(), AMPLE_MEMORY_BYTES, &node.faults);
        for bodies in [&node.bodies, &partner.bodies, &upgraded] {
            assert!(bodies.contains(id));
            assert!(bodies.read_proof(id) == expected, "dimension {dimension}");
            let range = masked_update.len() / 3..masked_update.len() - 1;
            assert!(
                bodies
                    .read_masked_update(id, range.clone())
                    .unwrap()
                    .concat()
                    == masked_update[range]
            );
        }
    }
}

/// Release 0.4 has crashed before it wrote a record's prefix, or its last block.
#[tokio::test(flavor = "multi_thread")]
async fn incomplete_body_of_release_0_4_is_not_found_and_hides_no_other() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let [unnamed, whole, truncated] = [(); 3].map(|()| fixture.create_submission());
    let path = write_synced_bodies(&fixture, &node, &[&unnamed, &whole, &truncated]);
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(&[0; 256], 0).unwrap();
    (file.set_len(file.metadata().unwrap().len() - BLOCK_BYTES as u64)).unwrap();
    let (_, bodies) = fixture.open_store(path.parent().unwrap(), AMPLE_MEMORY_BYTES, &node.faults);
    assert!(!bodies.contains(get_id(&unnamed)) && !bodies.contains(get_id(&truncated)));
    assert!(bodies.read_body(get_id(&whole), 0..usize::MAX) == Some(whole.body));
}

#[tokio::test(flavor = "multi_thread")]
async fn body_survives_transient_read_errors() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    node.store.set_memory_limit(0);
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let path = write_synced_bodies(&fixture, &node, &[&submission]);
    let (_, upgraded) =
        fixture.open_store(path.parent().unwrap(), AMPLE_MEMORY_BYTES, &node.faults);
    for bodies in [&node.bodies, &upgraded] {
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
    node.store.set_memory_limit(0);
    let submission = fixture.create_submission();
    fixture.upload(&submission, &[&node]).await.unwrap();
    let (id, offset) = (get_id(&submission), 3 * BLOCK_BYTES);
    let synced_path = write_synced_bodies(&fixture, &node, &[&submission]);
    for (path, position) in [
        (&node.list_files()[0], offset),
        (&synced_path, 256 + offset),
    ] {
        let file = fs::File::options().write(true).open(path).unwrap();
        (file.write_all_at(&[!submission.body[offset]], position as u64)).unwrap();
    }

    let directory = synced_path.parent().unwrap();
    let (_, upgraded) = fixture.open_store(directory, AMPLE_MEMORY_BYTES, &node.faults);
    assert!(upgraded.read_proof(id).is_none() && !upgraded.contains(id));
    assert!(node.bodies.read_body(id, offset + 1..offset + 2).is_none());
    assert!(node.bodies.read_proof(id).is_none() && !node.bodies.contains(id));
    assert_eq!(*node.faults.alarms.lock(), ["corrupt_body"; 2]);
    fixture.upload(&submission, &[&node]).await.unwrap();
    assert!(node.read_whole(&submission) == Some(submission.body.clone()));
    let spilled_length = fs::metadata(&node.list_files()[0]).unwrap().len() as usize;
    assert!(spilled_length < submission.body.len() + BLOCK_BYTES);
}

/// A copy to a partner, or a fold, can outlast its round.
#[tokio::test(flavor = "multi_thread")]
async fn end_of_a_round_frees_its_memory_and_its_file_and_later_reads_raise_no_alarm() {
    let fixture = Fixture::new(LARGE_DIMENSION);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let [spilled, resident, incomplete] = [(); 3].map(|()| fixture.create_submission());
    node.store.set_memory_limit(0);
    fixture.upload(&spilled, &[&node]).await.unwrap();
    node.store.set_memory_limit(AMPLE_MEMORY_BYTES);
    fixture.upload(&resident, &[&node]).await.unwrap();
    (fixture.upload_start(&incomplete, &incomplete.body, &[&node])).await;
    assert!(node.read_whole(&incomplete).is_none());
    let list_paths = || (fs::read_dir(&node.directory).unwrap()).map(|entry| entry.unwrap().path());
    wait_until(|| list_paths().any(|path| ProofIndex::default().add_file(&path).unwrap())).await;
    node.store
        .delete_ended(TASK, &create_retention(1, &[]))
        .await;
    wait_until(|| node.store.get_usage().used_bytes == 0).await;
    assert_eq!(list_paths().count(), 0);
    assert!(node.read_whole(&spilled).is_none() && node.read_whole(&resident).is_none());
    assert!(node.faults.alarms.lock().is_empty());
    let reopened = (node.store).open_round(fixture.context.clone(), Default::default(), false);
    assert!(reopened.is_err());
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

/// A directory at the path of the file makes `remove_file` fail.
#[tokio::test(flavor = "multi_thread")]
async fn failed_deletion_is_repeated() {
    let fixture = Fixture::new(1);
    let node = fixture.start_node(AMPLE_MEMORY_BYTES, None).await;
    let (path, retention) = (node.directory.join("1.spill"), create_retention(1, &[]));
    fs::create_dir(&path).unwrap();
    node.store.delete_ended(TASK, &retention).await;
    assert_eq!(*node.faults.alarms.lock(), ["disk_error"]);
    assert!(!node.store.is_full(&fixture.context));
    fs::remove_dir(&path).unwrap();
    fs::write(&path, []).unwrap();
    node.store.delete_ended(TASK, &retention).await;
    assert!(!path.exists());
}
