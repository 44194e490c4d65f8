//! Calls the coordinators until one gives a valid answer.
//!
//! Slow calls are hedged and not cancelled, so a paused coordinator costs one hedge delay, and an
//! overloaded one still gets to finish its work. A hedge can cost a TLS handshake, so an overload
//! must not cause many: the delay grows when the coordinators or this process are slow.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::CoordinatorId;
use proofgate_transport::{Code, Endpoint, Status};
use tokio::time::{sleep, sleep_until};

use crate::{Error, Session, observation::Request};

/// The wait of a long poll whose event may be imminent.
pub(crate) const SHORT_POLL: Duration = Duration::from_secs(1);
/// Every so many consecutive polls go to all coordinators, in case the preferred one is stale.
/// A correct coordinator notices that itself, and each broadcast may open connections, so they are rare.
const BROADCAST_INTERVAL: u32 = 16;
/// A pending answer counts after this time at the earliest, so that polling is never a busy loop.
const MIN_POLL_DURATION: Duration = Duration::from_millis(100);
/// These retries take about a second. Later ones are up to 1 s apart, half of the default recovery window.
const FAST_RETRY_COUNT: u32 = 8;
const MAX_BACKOFF_FACTOR: u32 = 5;
/// A hedge delay passes in this many sleeps, each of which a busy runtime of the caller prolongs.
const HEDGE_STEP_COUNT: u32 = 4;
/// A majority has a coordinator that is up, so the others are called only after this many more hedge delays.
const MINORITY_DELAY_COUNT: u32 = 5;
/// The most that a slow response adds to the hedge delay of the next call. With it, a poll still
/// reaches a majority within the shortest body window, 4 s.
const MAX_HEDGE_EXTENSION: Duration = Duration::from_secs(2);

/// The timing of one call.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    /// The time for which the request lets the coordinator wait.
    pub wait: Duration,
    /// A second coordinator is called at least this long after `wait`, and a majority this long after the second.
    pub hedge_delay: Duration,
    /// The timeout of one attempt, after `wait`.
    pub attempt_timeout: Duration,
    /// The coordinator to call first, instead of the preferred one.
    pub first_coordinator: Option<CoordinatorId>,
    /// Whether to call all coordinators at once.
    pub is_broadcast: bool,
}

impl Schedule {
    /// A small request. The leader waits 1 s for headers that a silent coordinator may hold.
    pub const IMMEDIATE: Self = Self {
        wait: Duration::ZERO,
        hedge_delay: Duration::from_millis(200),
        attempt_timeout: Duration::from_secs(4),
        first_coordinator: None,
        is_broadcast: false,
    };
    /// A request or a response of up to a few megabytes.
    pub const BULK: Self = Self {
        hedge_delay: Duration::from_secs(1),
        attempt_timeout: Duration::from_secs(60),
        ..Self::IMMEDIATE
    };

    /// A long poll that follows `pending_count` pending answers.
    pub fn for_poll(wait: Duration, pending_count: u32) -> Self {
        let is_broadcast =
            pending_count % BROADCAST_INTERVAL == BROADCAST_INTERVAL - 1 && wait <= 2 * SHORT_POLL;
        Self {
            wait,
            is_broadcast,
            ..Self::IMMEDIATE
        }
    }

    pub fn get_wait_ms(&self) -> u32 {
        self.wait.as_millis() as u32
    }
}

/// Returns the delay before a retry: from 10 ms up to 200 ms, with jitter.
pub(crate) fn compute_backoff(failure_count: u32) -> Duration {
    let limit_ms = (20 << failure_count.min(4)).min(200);
    Duration::from_millis(rand::random_range(limit_ms / 2..=limit_ms))
}

/// Returns the delay before a coordinator is called again. A failure that outlasts an election may
/// be an overload, which fast retries of every bank would sustain, so the delay keeps growing.
fn compute_coordinator_backoff(failure_count: u32) -> Duration {
    let factor = failure_count.saturating_sub(FAST_RETRY_COUNT) + 1;
    compute_backoff(failure_count) * factor.min(MAX_BACKOFF_FACTOR)
}

/// Returns how many coordinators are called once `delay_count` hedge delays have passed.
fn count_callees(delay_count: u32, coordinator_count: usize) -> usize {
    match delay_count {
        0 => 1,
        1 => 2,
        _ if delay_count < 2 + MINORITY_DELAY_COUNT => coordinator_count / 2 + 1,
        _ => coordinator_count,
    }
}

/// Returns whether repeating the call on the same node would fail in the same way.
fn is_permanent(status: &Status) -> bool {
    use Code::*;
    matches!(
        status.code(),
        PermissionDenied | Unauthenticated | InvalidArgument | OutOfRange | Unimplemented
    )
}

impl Session {
    /// Returns the first response that passes `check`, and prefers its coordinator from then on.
    /// A response that fails `check` counts as a failure of its node.
    pub(crate) async fn call_coordinators<R: Request>(
        &self,
        request: R,
        schedule: Schedule,
        check: impl Fn(&R::Response) -> Result<(), String>,
    ) -> Result<R::Response, Error> {
        let timeout = self.0.timeouts.request.saturating_add(schedule.wait);
        let call = self.call_until_answered(&request, schedule, &check);
        self.run_with_timeout("request", Some(timeout), Box::pin(call))
            .await
    }

    async fn call_until_answered<R: Request>(
        &self,
        request: &R,
        schedule: Schedule,
        check: &impl Fn(&R::Response) -> Result<(), String>,
    ) -> Result<R::Response, Error> {
        let coordinators = self.list_coordinators(schedule.first_coordinator);
        let start_attempt = |position: usize, failure_count: u32| {
            let endpoint = &coordinators[position].1;
            async move {
                if failure_count > 0 {
                    sleep(compute_coordinator_backoff(failure_count - 1)).await;
                }
                (
                    position,
                    failure_count,
                    self.attempt_call(endpoint, request, schedule, check).await,
                )
            }
        };
        let mut running = FuturesUnordered::new();
        let (mut started_count, mut rejection_count) = (0, 0);
        let mut target_count = if schedule.is_broadcast {
            coordinators.len()
        } else {
            1
        };
        let extended_delay = schedule.hedge_delay + *self.0.hedge_extension.lock();
        let compute_step = |step_count: u32| match step_count / HEDGE_STEP_COUNT {
            // A poll must reach a majority within the body window, which has time for one extension.
            1 => schedule.hedge_delay / HEDGE_STEP_COUNT,
            _ => extended_delay / HEDGE_STEP_COUNT,
        };
        let (mut step_time, mut step_count) = (Instant::now() + schedule.wait + compute_step(0), 0);
        loop {
            while started_count < target_count.min(coordinators.len()) {
                running.push(start_attempt(started_count, 0));
                started_count += 1;
            }
            tokio::select! {
                biased;
                Some((position, failure_count, result)) = running.next() => match result {
                    Ok(response) => {
                        // A broadcast is won by chance, unless the preferred coordinator is stale.
                        if !(schedule.is_broadcast && request.to_answer(&response).is_pending()) {
                            self.0.preferred_index.store(coordinators[position].0, Relaxed);
                        }
                        return Ok(response);
                    }
                    Err(status) => {
                        target_count += 1;
                        if !is_permanent(&status) {
                            running.push(start_attempt(position, failure_count + 1));
                            continue;
                        }
                        rejection_count += 1;
                        if rejection_count > coordinators.len() / 2 {
                            return Err(self.convert_rejection(&status));
                        }
                    }
                },
                () = sleep_until(step_time.into()), if started_count < coordinators.len() => {
                    step_count += 1;
                    step_time = Instant::now() + compute_step(step_count);
                    target_count = target_count.max(count_callees(step_count / HEDGE_STEP_COUNT, coordinators.len()));
                }
            }
        }
    }

    async fn attempt_call<R: Request>(
        &self,
        endpoint: &Endpoint,
        request: &R,
        schedule: Schedule,
        check: &impl Fn(&R::Response) -> Result<(), String>,
    ) -> Result<R::Response, Status> {
        let started_at = Instant::now();
        let (client, timeout) = (&self.0.client, schedule.wait + schedule.attempt_timeout);
        let result = client.call(endpoint, request.clone(), timeout).await;
        self.observe(endpoint, started_at, request, &result);
        let response = result?;
        // A poll that ends before its wait says nothing about the coordinator's speed.
        if let Some(excess) = started_at.elapsed().checked_sub(schedule.wait) {
            *self.0.hedge_extension.lock() = (2 * excess).min(MAX_HEDGE_EXTENSION);
        }
        if let Err(cause) = check(&response) {
            self.record_cause(format!(
                "the answer of {} was discarded: {cause}",
                endpoint.principal
            ));
            return Err(Status::data_loss(cause));
        }
        if !schedule.wait.is_zero() && request.to_answer(&response).is_pending() {
            sleep_until((started_at + MIN_POLL_DURATION).into()).await;
        }
        Ok(response)
    }
}
