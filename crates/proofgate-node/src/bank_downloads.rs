//! The downloads of banks from this node, as its heartbeats report them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use proofgate_core::{BankId, BlobRef, Role, TaskId};
use proofgate_transport::{DownloadChunks, Peer, Status};

use crate::{failpoint, view::View};

type Download = (TaskId, BlobRef, BankId);

/// A download is listed for as long as its call holds it.
#[derive(Default)]
pub(crate) struct BankDownloads(Mutex<Vec<Weak<Download>>>);

impl BankDownloads {
    /// Lists the download of `blob` by `peer` while `open` obtains the blob, and until the bank has acknowledged its chunks.
    pub async fn track_download(
        &self,
        (task, blob, peer): (TaskId, BlobRef, Peer),
        open: impl Future<Output = Result<DownloadChunks, Status>>,
    ) -> Result<DownloadChunks, Status> {
        if peer.principal.role != Role::Bank {
            return open.await;
        }
        let download = Arc::new((task, blob, BankId(peer.principal.id)));
        self.0.lock().push(Arc::downgrade(&download));
        failpoint::wait_while_armed("bank_download").await;
        Ok(open.await?.with_guard(download))
    }

    pub fn count_open(&self) -> usize {
        (self.0.lock().iter().filter(|it| it.strong_count() > 0)).count()
    }

    /// Lists the banks of each round in `view` that wait for a download. The optimizer state follows while a bank trains.
    pub fn list_banks(&self, view: &View) -> Vec<(TaskId, BankId)> {
        let mut downloads = self.0.lock();
        downloads.retain(|it| it.strong_count() > 0);
        let awaited = downloads.iter().filter_map(|download| {
            let (task, blob, bank) = *download.upgrade()?;
            let base = view.get_task(task).announcement.as_ref()?.statement.base;
            (blob != base.optimizer_state).then_some((task, bank))
        });
        Vec::from_iter(BTreeSet::from_iter(awaited))
    }
}

/// Groups `downloads` by their task, which a heartbeat then names only once.
pub(crate) fn group_by_task(downloads: Vec<(TaskId, BankId)>) -> BTreeMap<TaskId, Vec<BankId>> {
    let mut banks = BTreeMap::<_, Vec<_>>::new();
    for (task, bank) in downloads {
        banks.entry(task).or_default().push(bank);
    }
    banks
}
