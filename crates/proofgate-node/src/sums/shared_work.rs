//! Runs one computation for all requests that are equal.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use proofgate_core::{Digest, Principal};
use tokio::time::{Instant, sleep};

/// An encoded sum, or the node that has failed.
pub(super) type PartResult = Result<Bytes, Principal>;

struct Entry {
    work: Shared<BoxFuture<'static, PartResult>>,
    /// When a caller last came, or was seen waiting.
    used_at: Instant,
}

impl Entry {
    fn is_awaited(&self) -> bool {
        self.work.strong_count() > Some(1)
    }
}

/// The computations by the digests of their requests.
#[derive(Clone)]
pub(super) struct SharedWork {
    entries: Arc<Mutex<HashMap<Digest, Entry>>>,
    idle_timeout: Duration,
    max_count: usize,
}

impl SharedWork {
    /// A computation that no caller awaits, ended or not, is dropped after one or two `idle_timeout`s, or for a new one beyond `max_count`.
    pub fn new(idle_timeout: Duration, max_count: usize) -> Self {
        Self {
            entries: Arc::default(),
            idle_timeout,
            max_count,
        }
    }

    /// Returns the result of the computation with `key`, which is `work` unless there is one.
    pub async fn join_work(
        &self,
        key: Digest,
        work: impl Future<Output = PartResult> + Send + 'static,
    ) -> PartResult {
        let shared = {
            let (mut entries, used_at) = (self.entries.lock(), Instant::now());
            while entries.len() >= self.max_count
                && !entries.contains_key(&key)
                && let idle = entries.iter().filter(|it| !it.1.is_awaited())
                && let Some((&oldest, _)) = idle.min_by_key(|it| it.1.used_at)
            {
                entries.remove(&oldest);
            }
            let entry = entries.entry(key).or_insert_with(|| {
                tokio::spawn(self.clone().drop_when_unused(key));
                let work = work.boxed().shared();
                Entry { work, used_at }
            });
            entry.used_at = used_at;
            entry.work.clone()
        };
        shared.await
    }

    async fn drop_when_unused(self, key: Digest) {
        let mut checked_at = Instant::now();
        loop {
            sleep(self.idle_timeout).await;
            let (mut entries, now) = (self.entries.lock(), Instant::now());
            match entries.get_mut(&key) {
                Some(entry) if entry.is_awaited() => entry.used_at = now,
                Some(entry) if entry.used_at >= checked_at => {}
                _ => return drop(entries.remove(&key)),
            }
            checked_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn result_is_kept_until_it_is_idle_or_the_oldest_of_too_many() {
        let work = SharedWork::new(Duration::from_secs(30), 2);
        // The pause before each call, its key, and the index of the call whose result it gets.
        let calls = [
            (0, 1, 0),
            (29, 1, 0),
            (1, 2, 2),
            (1, 1, 0),
            (1, 3, 4),
            (1, 1, 0),
            (1, 2, 6),
            (61, 2, 7),
        ];
        for (index, (pause_s, key, expected)) in (0..).zip(calls) {
            sleep(Duration::from_secs(pause_s)).await;
            let result = work.join_work(Digest([key; 32]), async move { Ok(vec![index].into()) });
            assert_eq!(result.await, Ok(vec![expected].into()));
        }
    }
}
