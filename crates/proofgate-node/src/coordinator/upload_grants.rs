//! Admission control for small bodies: only a limited number of banks at a time are asked to upload.
//!
//! Otherwise an overload queues at the disks, banks hedge their slow uploads, and the duplicates
//! take the throughput that is left. Large bodies wait for the memory budget of an ingest role instead.

use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::BankId;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};

use super::Coordinator;
use crate::recent_event::RecentEvent;

const GRANT_COUNT: usize = 128;
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// While an ingest role has this many uploads in progress, an unused grant lasts `CONGESTED_GRANT_DURATION`.
/// Otherwise it ends at the next sweep, so that distant or slow banks do not delay the others.
const CONGESTED_UPLOAD_COUNT: u32 = 32;
const CONGESTED_GRANT_DURATION: Duration = Duration::from_secs(1);
/// A backlog is reported for this long after a sweep found banks waiting.
const BACKLOG_WINDOW: Duration = Duration::from_secs(1);

pub(super) struct UploadGrants {
    permits: Arc<Semaphore>,
    grants: Mutex<HashMap<BankId, (Instant, OwnedSemaphorePermit)>>,
    last_backlog: RecentEvent,
}

impl Default for UploadGrants {
    fn default() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(GRANT_COUNT)),
            grants: Mutex::default(),
            last_backlog: RecentEvent::default(),
        }
    }
}

impl UploadGrants {
    /// Waits, in order of arrival, until `bank` has a grant. A bank has one at most.
    pub async fn acquire_grant(&self, bank: BankId) {
        if !self.grants.lock().contains_key(&bank) {
            let permit = self.acquire_permit().await;
            let grant = (Instant::now(), permit);
            self.grants.lock().entry(bank).or_insert(grant);
        }
    }

    /// Waits in the same queue, for a body that is in memory already. The permit does not expire.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        let permit = self.permits.clone().acquire_owned().await;
        permit.expect("the semaphore is never closed")
    }

    pub fn release_grant(&self, bank: BankId) {
        self.grants.lock().remove(&bank);
    }

    /// Returns whether banks wait for grants, which must pause the body window.
    pub fn is_backlogged(&self) -> bool {
        self.last_backlog.is_within(BACKLOG_WINDOW)
    }

    fn expire_grants(&self, is_congested: bool) {
        self.grants.lock().retain(|_, (granted_at, _)| {
            is_congested && granted_at.elapsed() < CONGESTED_GRANT_DURATION
        });
        if self.permits.available_permits() == 0 {
            self.last_backlog.record_occurrence();
        }
    }
}

impl Coordinator {
    pub(super) async fn sweep_upload_grants(self: Arc<Self>) -> Infallible {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let link_state = self.link.get_state();
            let targets = link_state.view.list_upload_targets();
            self.upload_grants.expire_grants(
                targets
                    .iter()
                    .any(|target| target.upload_count >= CONGESTED_UPLOAD_COUNT),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn grants_are_limited_and_each_bank_has_one() {
        let grants = UploadGrants::default();
        let try_acquire = |id: usize| {
            let grant = grants.acquire_grant(BankId(id as u32));
            grant.now_or_never().is_some()
        };
        assert!((0..2 * GRANT_COUNT).all(|_| try_acquire(0)));
        grants.expire_grants(true);
        assert!(!grants.is_backlogged());
        assert!((0..GRANT_COUNT).all(try_acquire));
        assert!(!try_acquire(GRANT_COUNT));
        grants.expire_grants(true);
        assert!(grants.is_backlogged());

        grants.release_grant(BankId(0));
        assert!(try_acquire(GRANT_COUNT));
        assert!(!try_acquire(0));
        grants.expire_grants(false);
        assert!(try_acquire(0));
    }
}
