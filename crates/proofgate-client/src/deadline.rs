//! Gets a header to a coordinator before the deadline, when no time is left to fail over in turn.
//!
//! The leader cannot extend the deadline for a failure that only banks see: a coordinator that they cannot reach,
//! or a connection that a NAT has dropped. So at the *broadcast time*, one reconnection before the deadline, a bank
//! without a logged header connects to every coordinator, and from then on sends its header to all at once.

use std::{iter, time::Duration};

use proofgate_core::{
    flow::UploadTerms,
    timeouts::{STALL_TIMEOUT, compute_broadcast_lead_time},
};
use proofgate_proto::bank::CurrentRound;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    Error, Session, answer_error::AnswerError, failover::Schedule, observation::Request,
    session::Deadline,
};

/// A bank that has no logged header this many seconds before the deadline checks its coordinator. The
/// deadline does not wait for one that has been down for longer.
const COORDINATOR_CHECK_SECONDS: std::ops::Range<f64> = 1.5..2.5;
/// From that check on, the bank keeps connections to its coordinator and to a standby, since handshakes are
/// slowest at the deadline.
const KEPT_CONNECTION_COUNT: usize = 2;
/// Pings keep them from being dropped.
const PING_INTERVAL: Duration = Duration::from_millis(500);
/// At the broadcast time, a ping takes too long, so a connection that has been silent for this long is replaced.
const MAX_TRUSTED_SILENCE: Duration = Duration::from_millis(200);

impl Session {
    pub(crate) fn record_deadline(&self, round: u64, time: Instant, current: &CurrentRound) {
        let is_header_logged =
            (self.0.deadline.lock()).is_some_and(|it| it.round == round && it.is_header_logged);
        let lead_time = compute_broadcast_lead_time(self.find_round_trip().unwrap_or_default());
        *self.0.deadline.lock() = Some(Deadline {
            round,
            time,
            lead_time,
            is_header_logged,
            bank_count: current.announcement.statement.bank_count,
            upload_terms: UploadTerms {
                deadline: time.into(),
                min_upload_rate: current.min_upload_rate,
                upload_limit: Duration::from_millis(current.upload_limit_ms.min(u32::MAX.into())),
            },
        });
    }

    pub(crate) fn find_upload_terms(&self, round: u64) -> Option<UploadTerms> {
        let deadline = self.0.deadline.lock().filter(|it| it.round == round);
        deadline.map(|it| it.upload_terms)
    }

    pub(crate) fn record_logged_header(&self, round: u64) {
        if let Some(deadline) = &mut *self.0.deadline.lock() {
            deadline.is_header_logged |= deadline.round == round;
        }
    }

    /// Returns the broadcast time of `round`, unless its header is logged or its deadline has passed.
    fn find_broadcast_time(&self, round: u64) -> Option<Instant> {
        let deadline = (*self.0.deadline.lock())
            .filter(|it| it.round == round && !it.is_header_logged && Instant::now() < it.time)?;
        deadline.time.checked_sub(deadline.lead_time)
    }

    /// Does the same as [`Self::call_promptly`] for a request that must precede the deadline of `round`.
    pub(crate) async fn call_before_deadline<R: Request>(
        &self,
        round: u64,
        request: R,
        schedule: Schedule<'_>,
        check: impl Fn(&R::Response) -> Result<(), AnswerError>,
    ) -> Result<R::Response, Error> {
        let call = Box::pin(self.call_promptly(request.clone(), schedule, &check));
        let broadcast = async {
            self.wait_for_broadcast(round).await;
            let schedule = Schedule {
                is_urgent: true,
                ..schedule
            };
            Box::pin(self.call_promptly(request, schedule, &check)).await
        };
        tokio::select! {
            biased;
            result = call => result,
            result = broadcast => result,
        }
    }

    /// Returns when a request of `round` whose first call starts now must go to all coordinators. It never
    /// returns if the ordinary hedges have enough time, so that an overload causes no further calls.
    async fn wait_for_broadcast(&self, round: u64) {
        let is_near = |time: &Instant| *time <= Instant::now() + STALL_TIMEOUT;
        let Some(time) = self.find_broadcast_time(round).filter(is_near) else {
            return std::future::pending().await;
        };
        sleep_until(time).await;
        self.connect_to_coordinators(time);
    }

    /// Keeps the connections that were opened at `broadcast_time`, and that of the preferred coordinator. If
    /// that one works, the header waits for no handshake; if not, the other coordinators log it.
    fn connect_to_coordinators(&self, broadcast_time: Instant) {
        let max_silence = MAX_TRUSTED_SILENCE + broadcast_time.elapsed();
        let max_silences = iter::once(Duration::MAX).chain(iter::repeat(max_silence));
        for ((_, endpoint), max_silence) in self.list_coordinators(None).iter().zip(max_silences) {
            self.0.client.renew_connection(endpoint, max_silence);
        }
    }
}

/// Prepares the connections for a header of `round` at the last moment. `get_session` returns `None` once the bank is dropped.
pub(crate) async fn prepare_connections(
    get_session: impl Fn() -> Option<Session>,
    round: u64,
    deadline: Instant,
) -> Option<()> {
    let find_broadcast_time = || get_session()?.find_broadcast_time(round);
    let lead_time = Duration::from_secs_f64(rand::random_range(COORDINATOR_CHECK_SECONDS));
    // A distant bank's broadcast time can precede the check, which must not delay the handshakes.
    let check_period = Instant::now()..find_broadcast_time()?;
    if let Some(check_time) =
        (deadline.checked_sub(lead_time)).filter(|it| check_period.contains(it))
    {
        sleep_until(check_time).await;
        _ = timeout_at(find_broadcast_time()?, Box::pin(get_session()?.get_round())).await;
    }
    let ping_coordinators = || {
        let session = get_session()?;
        for (_, endpoint) in session
            .list_coordinators(None)
            .iter()
            .take(KEPT_CONNECTION_COUNT)
        {
            session.0.client.renew_connection(endpoint, Duration::MAX);
            session.0.client.ping_connection(endpoint);
        }
        Some(())
    };
    // The answer to the last ping shows at the broadcast time that the standby's connection works.
    let round_trip = get_session()?.find_round_trip().unwrap_or_default();
    let find_last_ping_time =
        || find_broadcast_time()?.checked_sub(round_trip + MAX_TRUSTED_SILENCE * 3 / 4);
    // An answer in the meantime may show that the deadline was extended.
    while Instant::now() < find_broadcast_time()? {
        ping_coordinators()?;
        let next_time = find_last_ping_time().filter(|&time| Instant::now() < time);
        let next_time = next_time.unwrap_or(find_broadcast_time()?);
        sleep_until(next_time.min(Instant::now() + PING_INTERVAL)).await;
        // A node has queued a handshake. Spare connections would only lengthen that queue, and a header still gets its own.
        if !get_session()?.0.client.get_overload_backoff().is_zero() {
            return None;
        }
    }
    get_session()?.connect_to_coordinators(find_broadcast_time()?);
    Some(())
}
