//! Limits the work that each node has in progress here, so that one cannot displace the others.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use proofgate_core::Principal;
use proofgate_transport::Status;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{batcher::PIPELINE_DEPTH, node::to_retry};

/// The limit on one peer's running and waiting requests: twice what an honest pipeline holds.
const MAX_REQUESTS: usize = 2 * PIPELINE_DEPTH;

pub(crate) struct PeerLimiter {
    capacity: usize,
    max_request_count: usize,
    semaphores: Mutex<HashMap<Principal, Arc<Semaphore>>>,
}

impl PeerLimiter {
    /// Creates a limiter in which the costs of one peer's running requests add up to `capacity` at most.
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            max_request_count: MAX_REQUESTS,
            semaphores: Mutex::default(),
        }
    }

    /// Sets the limit on one peer's running and waiting requests.
    pub fn with_max_request_count(mut self, max_request_count: usize) -> Self {
        self.max_request_count = max_request_count;
        self
    }

    /// Waits until `peer` has room for `cost`. A request that costs more than the capacity runs alone.
    pub async fn acquire_permit(
        &self,
        peer: Principal,
        cost: usize,
    ) -> Result<OwnedSemaphorePermit, Status> {
        let create_semaphore = || Arc::new(Semaphore::new(self.capacity));
        let semaphore = (self.semaphores.lock().entry(peer))
            .or_insert_with(create_semaphore)
            .clone();
        // The map and each request hold one reference.
        if Arc::strong_count(&semaphore) > self.max_request_count + 1 {
            let message = format!("{peer} has {} requests in progress", self.max_request_count);
            return Err(to_retry(message));
        }
        let permit = semaphore.acquire_many_owned(cost.clamp(1, self.capacity) as u32);
        Ok(permit.await.expect("the semaphore is never closed"))
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use proofgate_core::Role;

    use super::*;

    #[tokio::test]
    async fn peer_at_its_limit_waits_and_delays_no_other() {
        let (limiter, [busy, other]) = (
            PeerLimiter::new(10),
            [1, 2].map(|id| Principal::new(Role::Ingest, id)),
        );
        let try_acquire = |peer| limiter.acquire_permit(peer, 99).now_or_never();
        let running = try_acquire(busy).unwrap().unwrap();
        let mut waiting = Vec::from_iter(
            (1..MAX_REQUESTS).map(|_| limiter.acquire_permit(busy, 1).map(drop).boxed()),
        );
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(try_acquire(busy).unwrap().is_err());
        assert!(try_acquire(other).unwrap().is_ok());
        drop(running);
        join_all(waiting).await;
        assert!(try_acquire(busy).unwrap().is_ok());
    }
}
