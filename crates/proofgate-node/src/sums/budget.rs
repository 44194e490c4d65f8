//! Limits the memory of the ranges that one node has requested, from each request until its response is sent.

use std::iter;

use proofgate_core::{Principal, timeouts::SUM_WINDOW_BYTES};
use proofgate_transport::{DownloadChunks, Status};

use crate::peer_limiter::PeerLimiter;

/// A fold requests one window of each sum at a time, so an overdue fold leaves most of this to its rival.
const MAX_PEER_BYTES: usize = 8 * SUM_WINDOW_BYTES;
/// A request counts as at least this many bytes.
const MIN_REQUEST_BYTES: usize = 64 << 10;
/// The limit on one peer's running and waiting requests.
const MAX_REQUEST_COUNT: usize = 2 * MAX_PEER_BYTES / MIN_REQUEST_BYTES;

/// Each RPC needs its own, since a reducer keeps its reservation while it waits for those of its adders.
pub(crate) struct RangeBudget(PeerLimiter);

impl RangeBudget {
    pub fn new() -> Self {
        Self(PeerLimiter::new(MAX_PEER_BYTES).with_max_request_count(MAX_REQUEST_COUNT))
    }

    /// Waits until `peer` has room for `byte_count` bytes. The result has no chunk, and holds the reservation until the
    /// response that it accompanies is sent.
    pub async fn reserve_bytes(
        &self,
        peer: Principal,
        byte_count: usize,
    ) -> Result<DownloadChunks, Status> {
        if byte_count > MAX_PEER_BYTES {
            return Err(Status::out_of_range(format!(
                "the request needs {byte_count} bytes of ranges; the limit is {MAX_PEER_BYTES} bytes"
            )));
        }
        let permit = (self.0).acquire_permit(peer, byte_count.max(MIN_REQUEST_BYTES));
        Ok(DownloadChunks::from(iter::empty()).with_guard(permit.await?))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proofgate_core::Role;

    use super::*;

    #[test]
    fn peer_without_room_waits_for_its_own_responses_and_delays_no_other() {
        let (budget, [busy, other]) = (
            RangeBudget::new(),
            [1, 2].map(|id| Principal::new(Role::Ingest, id)),
        );
        let try_reserve = |peer, bytes| {
            tokio::task::unconstrained(budget.reserve_bytes(peer, bytes)).now_or_never()
        };
        for (byte_count, expected_count) in [(1 << 20, 256), (1, 4_096)] {
            let reservations = iter::from_fn(|| try_reserve(busy, byte_count));
            let mut held = Vec::from_iter(reservations.take(9_999).map(Result::unwrap));
            assert_eq!(held.len(), expected_count);
            assert!(try_reserve(other, byte_count).unwrap().is_ok());
            held.pop();
            assert!(try_reserve(busy, byte_count).unwrap().is_ok());
        }
        assert!(try_reserve(busy, MAX_PEER_BYTES + 1).unwrap().is_err());
    }
}
