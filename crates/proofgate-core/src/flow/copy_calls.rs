//! Decides when a holder calls a further node for the copies of one body.
//!
//! A partner's silence starts a hedge, and so does its ejection. The first status of the hedge closes
//! the silent call, so two calls never share the holder's link for one copy.

use std::time::{Duration, Instant};

use crate::{
    Principal,
    timeouts::{Backoff, STALL_TIMEOUT},
};

/// Every call so far, in order.
pub struct CopyCalls {
    copy_count: usize,
    calls: Vec<Call>,
}

struct Call {
    target: Principal,
    /// False once the call has failed or is to be cancelled.
    is_open: bool,
    /// When the call is stalled, unless a status arrives. It is `None` once the body is stored.
    stalls_at: Option<Instant>,
    stall_timeout: Duration,
    has_status: bool,
}

impl Call {
    fn is_healthy(&self, now: Instant) -> bool {
        self.is_open && self.stalls_at.is_none_or(|time| now < time)
    }
}

impl CopyCalls {
    /// Starts without a call, for a body that `copy_count` other nodes must store.
    pub fn new(copy_count: usize) -> Self {
        let calls = Vec::new();
        Self { copy_count, calls }
    }

    /// Adds a call if too few are healthy, and returns its index. If no node is left for it, calls that stay stalled are closed.
    ///
    /// `choose_target` gets the nodes of the healthy calls and of all calls. It returns the next node, and the timeout of its first status.
    pub fn start_if_needed(
        &mut self,
        choose_target: impl FnOnce(&[Principal], &[Principal]) -> Option<(Principal, Duration)>,
        now: Instant,
    ) -> Option<usize> {
        let healthy = self.calls.iter().filter(|call| call.is_healthy(now));
        let holders: Vec<_> = healthy.map(|call| call.target).collect();
        if holders.len() >= self.copy_count {
            return None;
        }
        let tried: Vec<_> = self.calls.iter().map(|call| call.target).collect();
        let Some((target, timeout)) = choose_target(&holders, &tried) else {
            for call in &mut self.calls {
                call.is_open &= (call.stalls_at).is_none_or(|it| now <= it + STALL_TIMEOUT);
            }
            return None;
        };
        let open_count = self.calls.iter().filter(|call| call.is_open).count();
        let timeout =
            Backoff::new(timeout, timeout * 8).compute_delay((open_count - holders.len()) as u32);
        self.calls.push(Call {
            target,
            is_open: true,
            stalls_at: Some(now + timeout),
            stall_timeout: STALL_TIMEOUT.max(timeout),
            has_status: false,
        });
        Some(self.calls.len() - 1)
    }

    /// Records a status of call `index`. Once enough nodes answer, the other calls are closed.
    pub fn record_status(&mut self, index: usize, is_stored: bool, is_lagging: bool, now: Instant) {
        let call = &mut self.calls[index];
        call.stalls_at = (!is_stored).then(|| now + call.stall_timeout * u32::from(!is_lagging));
        call.has_status = true;
        let is_answering = |call: &Call| call.has_status && call.is_healthy(now);
        if self.calls.iter().filter(|call| is_answering(call)).count() >= self.copy_count {
            (self.calls.iter_mut()).for_each(|call| call.is_open = is_answering(call));
        }
    }

    /// Records that call `index` has failed.
    pub fn record_failure(&mut self, index: usize) {
        self.calls[index].is_open = false;
    }

    /// Returns whether call `index` should keep running.
    pub fn is_open(&self, index: usize) -> bool {
        self.calls[index].is_open
    }
}
