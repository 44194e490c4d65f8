//! The clock of the pure timers of elections and commits.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use proofgate_core::timeouts::{AdaptiveTimeout, COMMIT_TIMEOUT, ElectionTimer};
use tokio::{
    sync::watch,
    time::{timeout, timeout_at},
};

/// A replica's [`ElectionTimer`]. Clones share it.
#[derive(Clone)]
pub(super) struct SharedElectionTimer(watch::Sender<ElectionTimer>);

impl SharedElectionTimer {
    pub fn new(election_timeout: Duration) -> Self {
        Self(watch::Sender::new(ElectionTimer::new(
            election_timeout,
            Instant::now(),
        )))
    }

    pub fn inspect_timer<T>(&self, inspect: impl FnOnce(&ElectionTimer, Instant) -> T) -> T {
        inspect(&self.0.borrow(), Instant::now())
    }

    pub fn update_timer(&self, update: impl FnOnce(&mut ElectionTimer, Instant)) {
        self.0.send_if_modified(|timer| {
            let previous = timer.get_expiry();
            update(timer, Instant::now());
            // Every message postpones the expiry, which must not wake the task of elections.
            previous.is_none() || timer.get_expiry() < previous
        });
    }

    pub fn get_lease(&self) -> Duration {
        self.inspect_timer(ElectionTimer::get_lease)
    }

    pub fn is_expired(&self) -> bool {
        self.inspect_timer(ElectionTimer::is_expired)
    }

    pub async fn wait_until_expired(&self) {
        let mut changes = self.0.subscribe();
        while !self.is_expired() {
            match self.inspect_timer(|timer, _| timer.get_expiry()) {
                Some(expiry) => _ = timeout_at(expiry.into(), changes.changed()).await,
                None => _ = changes.changed().await,
            }
        }
    }
}

/// The timeout of whatever waits for writes to the coordinators' logs. It follows this replica's writes and commits.
#[derive(Clone)]
pub(crate) struct CommitTimer(Arc<Mutex<AdaptiveTimeout>>);

impl Default for CommitTimer {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(AdaptiveTimeout::new(COMMIT_TIMEOUT))))
    }
}

impl CommitTimer {
    pub fn get_timeout(&self) -> Duration {
        self.0.lock().get_timeout(Instant::now())
    }

    pub(super) fn record_completion(&self, start: Instant) {
        self.0.lock().record_delay(start.elapsed(), Instant::now());
    }

    /// Returns the output of `work`, or `None` after the timeout, which may grow meanwhile.
    pub(super) async fn limit_wait<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let (start, mut work) = (Instant::now(), std::pin::pin!(work));
        while let Some(remainder) = self.get_timeout().checked_sub(start.elapsed()) {
            if let Ok(output) = timeout(remainder, &mut work).await {
                return Some(output);
            }
        }
        None
    }

    /// Does the same, and measures `work` if it succeeds. After the timeout it goes on, so that its
    /// late success tells a slow majority from a hung one.
    pub(super) async fn measure_wait<T: Send + 'static, E: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, E>> + Send + 'static,
    ) -> Option<Result<T, E>> {
        let (timer, start) = (self.clone(), Instant::now());
        let mut work =
            Box::pin(async move { work.await.inspect(|_| timer.record_completion(start)) });
        let output = self.limit_wait(&mut work).await;
        if output.is_none() {
            tokio::spawn(timeout(self.0.lock().get_maximum(), work));
        }
        output
    }
}
