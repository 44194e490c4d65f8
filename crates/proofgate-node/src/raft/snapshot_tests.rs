//! Snapshots whose older certificates are in files of their own.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use proofgate_core::{
    AbortReason, BlobRef, Certificate, Consortium, Digest, Endorsed, ModelState, Principal, Role,
    RoundResult, state::ClusterState,
};

use super::{
    SnapshotMeta,
    open_error::OpenError,
    salvage_log,
    snapshot::{SnapshotStore, StoredState},
};

fn create_consortium() -> Consortium {
    Consortium::new(Digest::default(), Vec::new(), Vec::new(), 1)
}

/// Returns a state with `round_count` unsigned certificates, each as long as a signed one with a report.
fn create_state(round_count: u64) -> ClusterState {
    let (mut state, blob) = (
        ClusterState::new(&create_consortium()),
        BlobRef::compute(&[]),
    );
    let create_certificate = |round| Certificate {
        cluster_id: Digest::default(),
        round,
        previous_certificate: Digest::default(),
        announcement: Digest::default(),
        state: ModelState {
            model: blob,
            optimizer_state: blob,
            profile: Default::default(),
        },
        result: RoundResult::Aborted(AbortReason::Operator {
            operator: Principal::new(Role::Operator, 1),
            reason: "x".repeat(700),
        }),
    };
    state
        .certificates
        .extend((1..=round_count).map(|round| Arc::new(Endorsed::new(create_certificate(round)))));
    state
}

fn write_state(store: &SnapshotStore, state: &ClusterState) {
    store
        .write(
            &SnapshotMeta::default(),
            &StoredState::Current(state.clone()),
        )
        .unwrap();
}

fn load_state(directory: &Path) -> Result<ClusterState, OpenError> {
    match SnapshotStore::new(directory).load()? {
        Some((_, StoredState::Current(state))) => Ok(state),
        _ => panic!("{} has no current snapshot", directory.display()),
    }
}

/// Returns the inode of each file of certificates.
fn list_certificate_files(directory: &Path) -> BTreeMap<PathBuf, u64> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    (entries.filter(|entry| entry.file_name() != "snapshot"))
        .map(|entry| (entry.path(), entry.metadata().unwrap().ino()))
        .collect()
}

/// `PROOFGATE_ROUND_COUNT=52560` prints the times after a year.
#[test]
fn snapshot_writes_one_file_of_older_certificates_again_and_deletes_unused_ones() {
    let round_count =
        std::env::var("PROOFGATE_ROUND_COUNT").map_or(1_100, |it| it.parse().unwrap());
    let (directory, state) = (tempfile::tempdir().unwrap(), create_state(round_count));
    let (path, store) = (directory.path(), SnapshotStore::new(directory.path()));
    let start = Instant::now();
    write_state(&store, &state);
    println!("{:.1?}: first snapshot", start.elapsed());
    let (before, start) = (list_certificate_files(path), Instant::now());
    write_state(&store, &state);
    println!("{:.1?}: next snapshot", start.elapsed());
    let after = list_certificate_files(path);
    assert_eq!(after.len() as u64, round_count / 256);
    assert_eq!(
        after
            .iter()
            .filter(|&(path, inode)| before[path] != *inode)
            .count(),
        after.len().min(1)
    );
    assert!(fs::metadata(path.join("snapshot")).unwrap().len() < 256 * 1_000);
    let start = Instant::now();
    let loaded = load_state(path).unwrap();
    println!("{:.1?}: load", start.elapsed());
    assert_eq!(loaded, state);

    write_state(&store, &create_state(255));
    assert_eq!(list_certificate_files(path), BTreeMap::new());
    assert_eq!(load_state(path).unwrap(), create_state(255));
}

#[tokio::test]
async fn damaged_file_of_certificates_is_detected_salvaged_around_and_repaired() {
    let (directory, state) = (tempfile::tempdir().unwrap(), create_state(800));
    let (path, store) = (directory.path(), SnapshotStore::new(directory.path()));
    write_state(&store, &state);
    let damaged = list_certificate_files(path).pop_first().unwrap().0;
    fs::write(&damaged, "damaged").unwrap();
    let name = damaged.display().to_string();
    assert!(matches!(load_state(path), Err(OpenError::Unusable(cause)) if cause.contains(&name)));

    let snapshot = Bytes::from(fs::read(path.join("snapshot")).unwrap());
    let (transcripts, _) = salvage_log(
        &create_consortium(),
        path,
        Bytes::new(),
        snapshot,
        &Default::default(),
    )
    .await;
    let salvaged_count: usize = transcripts.iter().map(|it| it.certificates.len()).sum();
    assert_eq!(salvaged_count, 800 - 256);

    for _ in 0..3 {
        write_state(&store, &state);
    }
    assert_eq!(load_state(path).unwrap(), state);
}
