//! Makes folds durable on this coordinator, and deletes superseded ones.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use proofgate_core::{
    BlobRef, Digest,
    folding::{FoldError, FoldRetention, StoredFold},
    state::{CheckedFold, ClusterState, Round},
};
use tokio::sync::{Notify, OwnedSemaphorePermit, watch};

use super::{blob_files::BlobFiles, blobs::BlobStore, fold_index};
use crate::{
    failpoint,
    files::{SYNCED_FOLD_BYTES, sync_parent},
    node::run_blocking,
    raft::Replica,
};

pub(super) struct FoldFiles {
    replica: Arc<Replica>,
    blobs: Arc<BlobStore>,
    /// The folds in the index on the disk.
    retention: Mutex<FoldRetention>,
    /// Keeps a sum from being written again while it is deleted.
    deletion_lock: tokio::sync::Mutex<()>,
    /// Signals the end of a write, which can follow the end of its round.
    write_ended: Notify,
    /// The folds that this process has computed, or has copied under a majority's signatures. The latest is last.
    known: watch::Sender<Vec<KnownFold>>,
    /// The checked fold whose copy has failed last.
    missing: watch::Sender<Option<CheckedFold>>,
    /// The latest checked fold of the log that is on this disk. The signer signs no receipt beyond it.
    synced: watch::Sender<Option<CheckedFold>>,
}

struct KnownFold {
    checked: CheckedFold,
    /// The digest of its base's submissions, if this coordinator has computed it from one.
    base: Option<Digest>,
    is_synced: bool,
}

/// An encoded sum whose write may start.
pub(super) struct ReservedWrite(Bytes, OwnedSemaphorePermit);

impl FoldFiles {
    pub fn open(
        replica: Arc<Replica>,
        blobs: Arc<BlobStore>,
        synced: watch::Sender<Option<CheckedFold>>,
    ) -> io::Result<Arc<Self>> {
        let stored = fold_index::list_folds(blobs.get_directory())?;
        Ok(Arc::new(Self {
            replica,
            blobs,
            retention: Mutex::new(FoldRetention::new(stored)),
            deletion_lock: tokio::sync::Mutex::default(),
            write_ended: Notify::new(),
            known: watch::Sender::default(),
            missing: watch::Sender::default(),
            synced,
        }))
    }

    /// Returns the blob of the fold of `submissions`, once this coordinator has computed or copied it.
    pub async fn load_base(
        &self,
        announcement: Digest,
        submissions: Digest,
    ) -> Result<Bytes, FoldError> {
        let is_base =
            |it: &CheckedFold| (it.announcement, it.submissions) == (announcement, submissions);
        let (mut known, mut missing) = (self.known.subscribe(), self.missing.subscribe());
        let base = loop {
            let found = (known.borrow_and_update().iter().map(|it| it.checked)).rfind(is_base);
            if let Some(base) = found {
                break base.fold.masked_sum;
            }
            tokio::select! {
                _ = known.changed() => {}
                _ = missing.changed() => if missing.borrow().as_ref().is_some_and(is_base) {
                    return Err(FoldError::BaseMissing);
                },
            }
        };
        (self.blobs.get_blob(base).await).or(Err(FoldError::BaseMissing))
    }

    pub async fn wait_until_synced(&self, checked: CheckedFold) {
        let is_synced = |it: &KnownFold| it.checked == checked && it.is_synced;
        _ = (self
            .known
            .subscribe()
            .wait_for(|known| known.iter().any(is_synced)))
        .await;
    }

    /// Lets the signer sign the receipts of `checked`, which is then not deleted as abandoned. Returns false if its
    /// deletion has been decided already.
    pub fn mark_synced(&self, round: u64, checked: Option<CheckedFold>) -> bool {
        let retention = self.retention.lock();
        let is_kept = checked.is_none_or(|it| {
            retention.has_fold(StoredFold {
                round,
                fold: it.fold,
            })
        });
        if is_kept {
            self.synced.send_replace(checked);
        }
        is_kept
    }

    /// Syncs a fold that a majority has signed, from this disk or from another coordinator's.
    pub async fn copy_fold(&self, (round, checked): (u64, CheckedFold)) -> Result<(), FoldError> {
        let Ok(encoded) = self.blobs.get_blob(checked.fold.masked_sum).await else {
            self.missing.send_replace(Some(checked));
            return Err(FoldError::BaseMissing);
        };
        let write = self.reserve_write(encoded).await?;
        self.write_fold((round, checked), None, write).await
    }

    pub async fn reserve_write(&self, encoded: Bytes) -> Result<ReservedWrite, FoldError> {
        let permit = self.blobs.reserve_write(encoded.len() as u64).await;
        Ok(ReservedWrite(
            encoded,
            permit.or(Err(FoldError::NoMajority))?,
        ))
    }

    pub async fn cache_sum(&self, write: &ReservedWrite) -> BlobRef {
        self.blobs.cache_blob(write.0.clone()).await
    }

    /// Syncs the cached sum of `checked`. Later folds can build on it at once. It must not be cancelled.
    pub async fn write_fold(
        &self,
        (round, checked): (u64, CheckedFold),
        base: Option<Digest>,
        ReservedWrite(encoded, permit): ReservedWrite,
    ) -> Result<(), FoldError> {
        let (fold, is_synced) = (checked.fold, false);
        let indexed = StoredFold { round, fold };
        self.delete_abandoned(indexed, base).await?;
        self.known.send_modify(|known| {
            known.retain(|it| it.checked != checked || it.is_synced);
            known.push(KnownFold {
                checked,
                base,
                is_synced,
            });
        });
        failpoint::wait_while_armed("fold_write").await;
        // One sync of the directory covers the entry and the blob.
        let write = move |files: &BlobFiles| {
            fold_index::create_entry(&files.directory, indexed)?;
            files.write_file(fold.masked_sum, &encoded)
        };
        let written = self
            .blobs
            .run_reserved(fold.masked_sum, permit, write)
            .await;
        // It is listed only now, so that no deletion precedes the write.
        self.retention.lock().record_write(indexed);
        self.write_ended.notify_one();
        written.or(Err(FoldError::NoMajority))?;
        SYNCED_FOLD_BYTES.fetch_add(fold.masked_sum.length, Relaxed);
        failpoint::trigger("fold_stored");
        self.known.send_modify(|known| {
            (known.iter_mut()).for_each(|it| it.is_synced |= it.checked == checked);
        });
        Ok(())
    }

    async fn write_index(&self, indexed: StoredFold) -> io::Result<()> {
        let blobs = self.blobs.clone();
        run_blocking(move || {
            sync_parent(&fold_index::create_entry(blobs.get_directory(), indexed)?)
        })
        .await
    }

    /// Deletes the sums with fewer participants than the synced one, and those of ended rounds.
    /// Two of them differ by few masked updates, and masked updates are never kept.
    pub async fn delete_superseded(self: Arc<Self>) -> Infallible {
        let (applied, mut synced, mut known) =
            (&self.replica.applied, self.synced.subscribe(), None);
        let get_logged = |state: &ClusterState| {
            let round = state.certificates.len() as u64 + 1;
            (
                round,
                state.round.as_ref().and_then(Round::find_latest_fold),
            )
        };
        loop {
            let find_change = |state: &_| (Some(get_logged(state)) != known).then_some(());
            tokio::select! {
                () = applied.wait_for_ledger(find_change) => {}
                () = self.write_ended.notified() => {}
                _ = synced.changed() => {}
            }
            let ((round, logged), checked) = {
                let state = applied.read();
                (
                    get_logged(&state),
                    state.round.as_ref().and_then(Round::get_checked_fold),
                )
            };
            known = Some((round, logged));
            // Maintenance may copy a logged sum that no majority has checked.
            let unchecked = logged.filter(|&it| Some(it) != checked.map(|it| it.fold));
            let unchecked = unchecked.map(|fold| StoredFold { round, fold });
            if let Some(unchecked) = unchecked.filter(|&it| !self.retention.lock().has_fold(it)) {
                _ = self.write_index(unchecked).await;
                self.retention.lock().record_write(unchecked);
            }
            let is_current =
                |it: &CheckedFold| checked.is_some_and(|c| c.announcement == it.announcement);
            let latest = synced
                .borrow_and_update()
                .filter(is_current)
                .map(|it| it.fold);
            let _guard = self.deletion_lock.lock().await;
            let superseded = self.retention.lock().take_superseded(round, latest);
            self.delete_folds(superseded).await;
        }
    }

    /// Deletes the sums that have not reached the log, before `next` is written on top of `base`. It fails if there
    /// may be any, and no majority confirms what the log holds.
    async fn delete_abandoned(
        &self,
        next: StoredFold,
        base: Option<Digest>,
    ) -> Result<(), FoldError> {
        let _guard = self.deletion_lock.lock().await;
        let applied = &self.replica.applied;
        let find_logged = || {
            applied
                .inspect_round(next.round, Round::find_latest_fold)
                .flatten()
        };
        let (kept, logged) = (self.list_needed(base), find_logged());
        let mut candidates = self.retention.lock().list_candidates(next, &kept, logged);
        if !candidates.is_empty() {
            (self.replica.catch_up().await).or(Err(FoldError::NoMajority))?;
            let kept = self.list_needed(base);
            candidates.retain(|it| !kept.contains(&it.fold.masked_sum));
        }
        let logged = find_logged();
        let abandoned = {
            // `mark_synced` holds the same lock.
            let mut retention = self.retention.lock();
            let synced = self.synced.borrow().map(|it| it.fold.masked_sum);
            candidates.retain(|it| Some(it.fold.masked_sum) != synced);
            retention.take_abandoned(next, &candidates, logged)
        };
        self.delete_folds(abandoned).await;
        Ok(())
    }

    /// Lists the sums that back receipts, the fold of `base`, and the folds on which that builds.
    fn list_needed(&self, mut base: Option<Digest>) -> Vec<BlobRef> {
        let checked =
            (self.replica.applied.read().round.as_ref()).and_then(Round::get_checked_fold);
        let mut needed = Vec::from_iter(checked.into_iter().chain(*self.synced.borrow()));
        let known = self.known.borrow();
        while let Some(fold) = known
            .iter()
            .rfind(|it| Some(it.checked.submissions) == base)
        {
            needed.push(fold.checked);
            base = fold.base;
        }
        Vec::from_iter(needed.iter().map(|it| it.fold.masked_sum))
    }

    async fn delete_folds(&self, folds: Vec<StoredFold>) {
        for indexed in folds {
            failpoint::wait_while_armed("fold_delete").await;
            let sum = indexed.fold.masked_sum;
            (self.known).send_modify(|known| known.retain(|it| it.checked.fold != indexed.fold));
            // A fold of a forged body can also equal a later fold, or a result of an earlier round.
            if !self.retention.lock().has_sum(sum) && !self.blobs.is_public(sum) {
                self.blobs.remove_blob(sum).await;
            }
            let blobs = self.blobs.clone();
            _ = run_blocking(move || fold_index::remove_entry(blobs.get_directory(), indexed))
                .await;
        }
    }
}
