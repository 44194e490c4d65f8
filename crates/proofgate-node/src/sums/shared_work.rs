//! Runs one computation for all requests that are equal.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use proofgate_core::{Digest, Principal, timeouts::NODE_DOWN_TIMEOUT};
use tokio::time::sleep;

/// An encoded sum, or the node that has failed.
pub(super) type PartResult = Result<Bytes, Principal>;

struct Entry {
    work: Shared<BoxFuture<'static, PartResult>>,
    /// Whether a caller has come or has waited since the previous check.
    is_used: bool,
}

/// The computations by the digests of their requests. One that no caller has awaited for a while is dropped, ended or not.
#[derive(Clone, Default)]
pub(super) struct SharedWork(Arc<Mutex<HashMap<Digest, Entry>>>);

impl SharedWork {
    /// Returns the result of the computation with `key`, which is `work` unless there is one.
    pub async fn join_work(
        &self,
        key: Digest,
        work: impl Future<Output = PartResult> + Send + 'static,
    ) -> PartResult {
        let shared = {
            let mut entries = self.0.lock();
            let entry = entries.entry(key).or_insert_with(|| {
                tokio::spawn(self.clone().drop_when_unused(key));
                Entry {
                    work: work.boxed().shared(),
                    is_used: true,
                }
            });
            entry.is_used = true;
            entry.work.clone()
        };
        shared.await
    }

    async fn drop_when_unused(self, key: Digest) {
        loop {
            sleep(NODE_DOWN_TIMEOUT).await;
            let mut entries = self.0.lock();
            let entry = entries.get_mut(&key).expect("only this task removes it");
            let is_awaited = entry.work.strong_count() > Some(1);
            if !std::mem::replace(&mut entry.is_used, is_awaited) && !is_awaited {
                entries.remove(&key);
                return;
            }
        }
    }
}
