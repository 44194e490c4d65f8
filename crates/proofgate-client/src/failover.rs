//! Calls the coordinators until one gives a valid answer.
//!
//! Slow calls are hedged and not cancelled, so a paused coordinator costs one hedge delay, and an
//! overloaded one still gets to finish its work. A hedge can cost a TLS handshake, so an overload
//! must not cause many: the delay grows when the coordinators or this process are slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, channel::mpsc, stream};
use proofgate_core::{Committee, CoordinatorId, timeouts::Backoff};
use proofgate_transport::{Code, Endpoint, Status, run_hedged, split_into_chunks};
use tokio::time::{sleep, sleep_until};

use crate::{
    Error, Session, answer_error::AnswerError, observation::Request, session::sleep_while_running,
};

/// The wait of a long poll whose event may be imminent.
pub(crate) const SHORT_POLL: Duration = Duration::from_secs(1);
const MAX_POLLS_PER_SECOND: u32 = 1_000;
/// The same while the coordinators answer late.
const MAX_OVERLOAD_POLLS_PER_SECOND: u32 = 250;
/// The same before the deadline, when a poll waits for this fraction of the remaining time at least.
const MAX_EARLY_POLLS_PER_SECOND: u32 = 100;
const EARLY_POLL_DIVISOR: u32 = 8;
const MAX_POLL_FACTOR: u32 = 16;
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
/// The interval over which a large response must keep the link busy.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// The longest time for which such a response delays a hedge, since it may turn out to be invalid.
const MAX_PROGRESS_DELAY: Duration = Duration::from_secs(60);

/// The timing of one call.
#[derive(Clone, Copy)]
pub(crate) struct Schedule<'a> {
    /// The time for which the request lets the coordinator wait.
    pub wait: Duration,
    /// A second coordinator is called at least this long after `wait`, and a majority this long after the second.
    pub hedge_delay: Duration,
    /// The timeout of one attempt, after `wait`.
    pub attempt_timeout: Duration,
    /// The coordinator to call first, instead of the preferred one.
    pub first_coordinator: Option<CoordinatorId>,
    /// Whether to call all coordinators at once, and prefer the first that answers.
    pub is_urgent: bool,
    /// Whether to call all coordinators at once, in case the preferred one withholds the event.
    pub is_broadcast: bool,
    /// Whether the coordinators beyond a majority are called as early as the others.
    pub includes_minority: bool,
    /// Whether hedges and `timeouts.request` wait while a response fills the caller's link.
    pub is_response_large: bool,
    /// The data that follows the request, in chunks.
    pub attachments: &'a [Bytes],
}

impl Schedule<'_> {
    /// A small request. The leader waits 1 s for headers that a silent coordinator may hold.
    pub const IMMEDIATE: Self = Self {
        wait: Duration::ZERO,
        hedge_delay: Duration::from_millis(200),
        attempt_timeout: Duration::from_secs(4),
        first_coordinator: None,
        is_urgent: false,
        is_broadcast: false,
        includes_minority: false,
        is_response_large: false,
        attachments: &[],
    };
    /// The first call of a session, which may be close to a deadline and knows no coordinator that answers.
    pub const FIRST_CALL: Self = Self {
        includes_minority: true,
        ..Self::IMMEDIATE
    };
    /// A request or a response of up to a few megabytes.
    pub const BULK: Self = Self {
        hedge_delay: Duration::from_secs(1),
        attempt_timeout: Duration::from_secs(60),
        ..Self::IMMEDIATE
    };
    /// A response of up to 128 MiB, which takes 18 minutes on the slowest supported link.
    pub const LARGE_RESPONSE: Self = Self {
        attempt_timeout: Duration::from_secs(36 * 60),
        is_response_large: true,
        ..Self::BULK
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

    /// Returns the schedule of an attempt that starts `elapsed` after the call. It waits for the remainder, or for
    /// [`SHORT_POLL`] if that is longer, since a dead connection is detected only after the wait.
    fn shorten_wait(self, elapsed: Duration) -> Self {
        let remainder = self.wait.saturating_sub(elapsed);
        Self {
            wait: remainder.max(SHORT_POLL).min(self.wait),
            ..self
        }
    }

    pub fn get_wait_ms(&self) -> u32 {
        self.wait.as_millis() as u32
    }
}

/// Returns the delay before a retry: from 10 ms up to 200 ms, with jitter.
pub(crate) fn compute_backoff(failure_count: u32) -> Duration {
    let backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(200));
    (backoff.compute_delay(failure_count)).mul_f64(rand::random_range(0.5..=1.0))
}

/// Returns the delay before a call or an upload is repeated. A failure that outlasts an election may
/// be an overload, which fast retries of every bank would sustain, so the delay keeps growing.
pub(crate) fn compute_lasting_backoff(failure_count: u32) -> Duration {
    let factor = failure_count.saturating_sub(FAST_RETRY_COUNT) + 1;
    compute_backoff(failure_count) * factor.min(MAX_BACKOFF_FACTOR)
}

/// Waits until the coordinator at `position` is due, counting from the one before it. `extension`
/// applies once on the way to a majority, which a poll must reach within the body window.
async fn wait_for_turn(
    position: usize,
    coordinator_count: usize,
    schedule: Schedule<'_>,
    extension: Duration,
) {
    if schedule.is_broadcast || schedule.is_urgent {
        return;
    }
    let mut delay = match position {
        1 => {
            sleep(schedule.wait).await;
            schedule.hedge_delay + extension
        }
        2 => schedule.hedge_delay,
        _ => Duration::ZERO,
    };
    if position == coordinator_count / 2 + 1 && !schedule.includes_minority {
        delay += (schedule.hedge_delay + extension) * MINORITY_DELAY_COUNT;
    }
    for _ in 0..HEDGE_STEP_COUNT {
        sleep(delay / HEDGE_STEP_COUNT).await;
    }
}

/// Returns whether repeating the call on the same node would fail in the same way.
pub(crate) fn is_permanent(status: &Status) -> bool {
    use Code::*;
    matches!(
        status.code(),
        PermissionDenied | Unauthenticated | InvalidArgument | OutOfRange | Unimplemented
    )
}

impl Session {
    /// Returns the wait of a poll that follows `pending_count` pending answers. It grows while a round is late, until the
    /// polls of all its banks together are no load, since they would otherwise slow an overloaded service further.
    pub(crate) fn compute_poll_wait(&self, pending_count: u32) -> Duration {
        let bank_count = self.0.deadline.lock().map_or(0, |it| it.bank_count);
        let rate = match self.get_hedge_extension() > Schedule::IMMEDIATE.hedge_delay {
            true => MAX_OVERLOAD_POLLS_PER_SECOND,
            false => MAX_POLLS_PER_SECOND,
        };
        let max_factor = (bank_count / rate).clamp(1, MAX_POLL_FACTOR);
        SHORT_POLL * pending_count.clamp(1, max_factor)
    }

    /// Returns the longest wait of a poll for the end of a round whose deadline is `remainder` away.
    pub(crate) fn compute_max_poll_wait(&self, remainder: Duration) -> Duration {
        let bank_count = self.0.deadline.lock().map_or(0, |it| it.bank_count);
        (SHORT_POLL * (bank_count / MAX_EARLY_POLLS_PER_SECOND).max(1))
            .max(remainder / EARLY_POLL_DIVISOR)
    }

    /// Returns the first response that passes `check`, and prefers its coordinator from then on.
    /// A response that fails `check` counts as a failure of its node.
    pub(crate) async fn call_coordinators<R: Request>(
        &self,
        request: R,
        schedule: Schedule<'_>,
        check: impl Fn(&R::Response) -> Result<(), AnswerError>,
    ) -> Result<R::Response, Error> {
        *self.0.hedge_extension.lock() = self.get_hedge_extension();
        self.call_with_timeout(request, schedule, check).await
    }

    /// Returns what an overload adds to the hedge delay of the next call.
    pub(crate) fn get_hedge_extension(&self) -> Duration {
        let backoff = (self.0.client.get_overload_backoff()).min(MAX_HEDGE_EXTENSION);
        backoff.max(*self.0.hedge_extension.lock())
    }

    /// Waits for `timeout`, and then while a large request or response fills the caller's link.
    pub(crate) async fn wait_for_idle_link(&self, timeout: Duration) {
        sleep_while_running(timeout).await;
        let wait = self.0.client.wait_while_transferring(PROGRESS_INTERVAL);
        _ = tokio::time::timeout(Schedule::LARGE_RESPONSE.attempt_timeout, wait).await;
    }

    async fn call_with_timeout<R: Request>(
        &self,
        request: R,
        schedule: Schedule<'_>,
        check: impl Fn(&R::Response) -> Result<(), AnswerError>,
    ) -> Result<R::Response, Error> {
        self.cross_check_committee();
        let timeout = self.0.timeouts.request;
        let expire = async {
            sleep(schedule.wait).await;
            match schedule.is_response_large {
                true => self.wait_for_idle_link(timeout).await,
                false => sleep_while_running(timeout).await,
            }
        };
        tokio::select! {
            biased;
            result = Box::pin(self.call_until_answered(&request, schedule, &check)) => result,
            () = Box::pin(expire) => Err(self.describe_timeout("request", timeout)),
        }
    }

    /// Does the same as [`Self::call_coordinators`] with the shortest hedge delay, however slow an earlier call was, since the round waits only briefly.
    pub(crate) async fn call_promptly<R: Request>(
        &self,
        request: R,
        schedule: Schedule<'_>,
        check: impl Fn(&R::Response) -> Result<(), AnswerError>,
    ) -> Result<R::Response, Error> {
        *self.0.hedge_extension.lock() = Duration::ZERO;
        self.call_with_timeout(request, schedule, check).await
    }

    /// Returns the response that a majority of the coordinators gives, for one that nobody has signed.
    pub(crate) async fn call_majority<R: Request<Response: PartialEq>>(
        &self,
        request: R,
        schedule: Schedule<'_>,
    ) -> Result<R::Response, Error> {
        let agreeing = self.collect_agreeing(request, schedule, |_, _| Ok(()), PartialEq::eq);
        Ok(agreeing.await?.swap_remove(0))
    }

    /// Returns the responses of a majority that pass `check`, and for each pair of which `is_equal` holds.
    pub(crate) async fn collect_agreeing<R: Request>(
        &self,
        request: R,
        schedule: Schedule<'_>,
        check: impl Fn(&Endpoint, &R::Response) -> Result<(), AnswerError> + Sync,
        is_equal: fn(&R::Response, &R::Response) -> bool,
    ) -> Result<Vec<R::Response>, Error> {
        loop {
            let collect = self.collect_majority(&request, schedule, &check, is_equal);
            // A replaced member stops, and the others of its committee may then be no majority.
            tokio::select! {
                responses = Box::pin(collect) => return responses,
                () = Box::pin(self.wait_for_committee_change()) => {}
            }
        }
    }

    pub(crate) async fn wait_for_committee_change(&self) {
        let get_version = || self.get_committees().get_latest().version;
        let known_version = get_version();
        while get_version() == known_version {
            sleep(SHORT_POLL).await;
            _ = self.get_round().await;
        }
    }

    async fn collect_majority<R: Request>(
        &self,
        request: &R,
        schedule: Schedule<'_>,
        check: &(impl Fn(&Endpoint, &R::Response) -> Result<(), AnswerError> + Sync),
        is_equal: fn(&R::Response, &R::Response) -> bool,
    ) -> Result<Vec<R::Response>, Error> {
        let coordinators = self.list_coordinators(None);
        let majority = Committee::compute_majority(coordinators.len());
        let polls = coordinators.iter().map(|(index, endpoint)| {
            let poll = move |attempt_count: u32| async move {
                if let Some(failure_count) = attempt_count.checked_sub(1) {
                    sleep(schedule.hedge_delay / 4 + compute_backoff(failure_count)).await;
                }
                let check = |response: &R::Response| check(endpoint, response);
                let result = self.attempt_call(endpoint, request, schedule, &check);
                Some(((*index, result.await), attempt_count + 1))
            };
            stream::unfold(0, poll).boxed()
        });
        let (mut results, mut latest) = (stream::select_all(polls), BTreeMap::new());
        let collect = async {
            let mut denying = BTreeSet::new();
            loop {
                let (index, response) = match results.next().await {
                    Some((index, Ok(response))) => (index, response),
                    Some((index, Err(status))) if is_permanent(&status) => {
                        denying.insert(index);
                        match denying.len() >= majority {
                            true => return Err(self.convert_rejection(&status)),
                            false => continue,
                        }
                    }
                    _ => continue,
                };
                latest.remove(&index);
                let equal_count = latest.values().filter(|it| is_equal(it, &response)).count();
                if equal_count + 1 >= majority {
                    latest.retain(|_, other| is_equal(other, &response));
                    return Ok([response].into_iter().chain(latest.into_values()).collect());
                }
                if equal_count < latest.len() {
                    self.record_cause(format!("the answers to {} differ", R::PATH));
                }
                latest.insert(index, response);
            }
        };
        self.run_with_timeout("request", Some(self.0.timeouts.request), collect)
            .await
    }

    async fn call_until_answered<R: Request>(
        &self,
        request: &R,
        schedule: Schedule<'_>,
        check: &impl Fn(&R::Response) -> Result<(), AnswerError>,
    ) -> Result<R::Response, Error> {
        let coordinators = self.list_coordinators(schedule.first_coordinator);
        let (coordinator_count, rejection_count) = (coordinators.len(), &AtomicUsize::new(0));
        let (failure_sender, failures) = mpsc::unbounded();
        let (failure_sender, started_at) = (&failure_sender, Instant::now());
        // An attempt repeats its call. It ends the whole call with a response, or with the rejection of a majority.
        let run_attempt = |(mut index, mut endpoint): (usize, Endpoint)| async move {
            let mut failure_count = 0;
            loop {
                let mut schedule = schedule.shorten_wait(started_at.elapsed());
                // A new attempt waits at the end of a busy coordinator's queue. A dead connection is replaced much earlier.
                schedule.attempt_timeout =
                    schedule.attempt_timeout.max(self.0.timeouts.request / 2);
                let mut request = request.clone();
                request.set_wait_ms(schedule.get_wait_ms());
                match self
                    .attempt_call(&endpoint, &request, schedule, check)
                    .await
                {
                    Ok(response) => return Ok(Ok((index, response))),
                    Err(status) if is_permanent(&status) => {
                        let is_final =
                            rejection_count.fetch_add(1, Relaxed) >= coordinator_count / 2;
                        return if is_final {
                            Ok(Err(status))
                        } else {
                            Err(status)
                        };
                    }
                    // The coordinator lacks files, and each further connection to one evicts another bank.
                    Err(status) if status.code() == Code::Aborted && !schedule.wait.is_zero() => {
                        sleep(SHORT_POLL.mul_f64(rand::random_range(1.0..3.0))).await;
                        let mut coordinators = self.list_coordinators(None);
                        (index, endpoint) =
                            coordinators.swap_remove(rand::random_range(..coordinators.len()));
                    }
                    Err(_) => _ = failure_sender.unbounded_send(()),
                }
                sleep(compute_lasting_backoff(failure_count)).await;
                failure_count += 1;
            }
        };
        let extension =
            (*self.0.hedge_extension.lock()).max(self.0.client.get_round_trip(&coordinators[0].1));
        let turns = stream::iter(1..coordinator_count).then(move |position| async move {
            wait_for_turn(position, coordinator_count, schedule, extension).await;
            if schedule.is_response_large {
                let wait = self.0.client.wait_while_receiving(PROGRESS_INTERVAL);
                _ = tokio::time::timeout(MAX_PROGRESS_DELAY, wait).await;
            }
        });
        let results = run_hedged(
            coordinators.into_iter().map(run_attempt),
            1,
            stream::select(failures, turns),
        )
        .await;
        let (index, response) = (results.and_then(|mut results| results.remove(0)))
            .map_err(|status| self.convert_rejection(&status))?;
        // A broadcast is won by chance, unless the preferred coordinator is stale.
        if !(schedule.is_broadcast && request.to_answer(&response).is_pending()) {
            self.0.preferred_index.store(index, Relaxed);
        }
        Ok(response)
    }

    /// Updates the hedge delay after a call of `duration` that let the coordinator wait for `wait`.
    fn record_response_time(&self, duration: Duration, wait: Duration) {
        let extension = &mut *self.0.hedge_extension.lock();
        *extension = match duration.checked_sub(wait) {
            Some(excess) => (2 * excess).min(MAX_HEDGE_EXTENSION),
            // A poll that ends early gives only an upper bound.
            None => (2 * duration).min(*extension),
        };
    }

    async fn attempt_call<R: Request>(
        &self,
        endpoint: &Endpoint,
        request: &R,
        schedule: Schedule<'_>,
        check: &impl Fn(&R::Response) -> Result<(), AnswerError>,
    ) -> Result<R::Response, Status> {
        let started_at = Instant::now();
        let (client, timeout) = (&self.0.client, schedule.wait + schedule.attempt_timeout);
        let result = match schedule.attachments {
            [] => {
                let expected_duration =
                    schedule.wait + schedule.hedge_delay + *self.0.hedge_extension.lock();
                (client.call_monitored(endpoint, request.clone(), expected_duration, timeout)).await
            }
            attachments => {
                let attachments = attachments.to_owned();
                let chunks = stream::iter(attachments).flat_map(split_into_chunks);
                Box::pin(client.upload(endpoint, request.clone(), chunks, timeout)).await
            }
        };
        self.observe(endpoint, started_at, request, &result);
        let mut response = result?;
        self.start_renewal_check(endpoint);
        self.record_response_time(started_at.elapsed(), schedule.wait);
        if let Err(cause) = check(&response) {
            self.record_cause(format!(
                "the answer of {} was discarded: {cause}",
                endpoint.principal
            ));
            return Err(Status::data_loss(cause.to_string()));
        }
        if !schedule.wait.is_zero() && request.to_answer(&response).is_pending() {
            // A coordinator that withholds the event must not win a broadcast by answering early.
            let min_duration = if schedule.is_broadcast {
                schedule.wait
            } else {
                MIN_POLL_DURATION
            };
            sleep_until((started_at + min_duration).into()).await;
        }
        request.subtract_age(&mut response, started_at.elapsed());
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A bank restarts 1 s before the deadline, and its first two coordinators are silent.
    #[tokio::test(start_paused = true)]
    async fn first_poll_reaches_the_last_of_three_coordinators_in_time() {
        let (schedule, start) = (Schedule::FIRST_CALL, tokio::time::Instant::now());
        for position in 1..3 {
            wait_for_turn(position, 3, schedule, Duration::ZERO).await;
        }
        let delay = start.elapsed();
        assert!(
            delay < Duration::from_secs(1),
            "a restarted bank calls its third coordinator after {delay:?}"
        );
    }
}
