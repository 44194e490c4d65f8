//! The replacement of a connection that has stopped working without closing.
//!
//! After an outage TCP waits for its retransmission timer, which has grown to the length of the outage, and a
//! connection that a NAT has dropped never resumes. A new connection is therefore opened beside the old one, which
//! is closed only if it is still stalled by then. A slow link or a busy server delays both alike.

use std::{convert::Infallible, sync::Arc, time::Duration};

use proofgate_core::timeouts::STALL_TIMEOUT;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Status;

use crate::{
    Client, Endpoint, Rpc, connector::Connection, dial::compute_dial_interval, keepalive::Activity,
};

/// A connection that has received nothing for this long may have been dropped by a NAT or a firewall.
const MAX_TRUSTED_IDLE_TIME: Duration = Duration::from_secs(3);
/// A call on such a connection gets this long to end before the connection is checked.
const IDLE_CHECK_DELAY: Duration = Duration::from_millis(200);
/// The time that a ping gets, beside two round trips.
const PING_TIMEOUT: Duration = Duration::from_millis(100);

/// A needless replacement costs a busy server a handshake. So it multiplies that time by up to this factor, twice at most.
const PING_TIMEOUT_FACTOR: u32 = 8;
/// The longer timeout lasts for this many times its own length.
const PING_TIMEOUT_LIFETIME: u32 = 10;

/// The connection on which the calls to one endpoint currently start.
pub struct ConnectionHandle<'a> {
    client: &'a Client,
    endpoint: &'a Endpoint,
    connection: Arc<Connection>,
}

impl Client {
    /// Returns the connection to `endpoint`, and opens it if there is none.
    pub async fn get_connection<'a>(
        &'a self,
        endpoint: &'a Endpoint,
    ) -> Result<ConnectionHandle<'a>, Status> {
        Ok(ConnectionHandle {
            client: self,
            endpoint,
            connection: self.wait_for_connection(endpoint, Duration::MAX).await?,
        })
    }

    /// Does the same as [`Self::call`] for a call that should end within `expected_duration`. After that time, a silent
    /// connection is replaced, and the call fails as [`is_connection_failure`](crate::is_connection_failure).
    pub async fn call_monitored<R: Rpc>(
        &self,
        endpoint: &Endpoint,
        request: R,
        expected_duration: Duration,
        timeout: Duration,
    ) -> Result<R::Response, Status> {
        let call = self.call(endpoint, request, timeout);
        self.run_monitored(endpoint, expected_duration, call).await
    }

    /// Runs `work`, which should receive bytes from `endpoint` from `expected_duration` on. After that time, a
    /// silent connection to `endpoint` is replaced, which fails the calls on it.
    pub async fn run_monitored<T>(
        &self,
        endpoint: &Endpoint,
        expected_duration: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            biased;
            result = work => result,
            never = self.monitor_call(endpoint, expected_duration) => match never {},
        }
    }

    /// Opens a connection to `endpoint` in the background, unless the current one has received a byte within
    /// `max_silence`. Calls in progress continue on the old one.
    pub fn renew_connection(&self, endpoint: &Endpoint, max_silence: Duration) {
        if let Some(Ok(connection)) = self.get_or_open_connection(endpoint).peek()
            && connection.activity.get_silence() > max_silence
        {
            connection.activity.suspect();
            drop(self.get_or_open_connection(endpoint));
        }
    }

    /// Sends a ping on the connection to `endpoint`, if there is one.
    pub fn ping_connection(&self, endpoint: &Endpoint) {
        if let Some(connection) = self.find_connection(endpoint) {
            connection.activity.request_ping();
        }
    }

    async fn monitor_call(&self, endpoint: &Endpoint, expected_duration: Duration) -> Infallible {
        if let Ok(handle) = self.get_connection(endpoint).await {
            handle.replace_when_overdue(expected_duration).await;
        }
        std::future::pending().await
    }
}

impl ConnectionHandle<'_> {
    /// Returns the round-trip time that the TLS handshake showed.
    pub fn get_round_trip(&self) -> Duration {
        self.connection.round_trip
    }

    /// Returns whether the connection is a tunnel through an HTTP proxy.
    pub fn is_proxied(&self) -> bool {
        self.connection.is_proxied
    }

    /// Returns whether the connection has been idle for so long that only an answer shows that it works.
    pub fn may_be_dropped(&self) -> bool {
        self.get_silence() >= MAX_TRUSTED_IDLE_TIME
    }

    /// Sends a ping, and replaces the connection unless any byte arrives first. Returns whether it did.
    pub async fn replace_if_silent(&self) -> bool {
        let activity = &self.connection.activity;
        let response_count = activity.count_responses();
        activity.request_ping();
        let (start, raised) = (Instant::now(), *self.client.ping_timeout.lock());
        let ping_timeout = (raised.filter(|it| start < it.1)).map_or(PING_TIMEOUT, |it| it.0);
        sleep(ping_timeout.max(self.client.get_overload_backoff()) + 2 * self.get_round_trip())
            .await;
        let has_answered = || activity.count_responses() != response_count;
        if has_answered() {
            return false;
        }
        let is_replaced = self.open_successor(has_answered, Activity::suspect).await;
        if !is_replaced {
            let max_timeout =
                ping_timeout.min(PING_TIMEOUT * PING_TIMEOUT_FACTOR) * PING_TIMEOUT_FACTOR;
            let timeout = (2 * start.elapsed()).min(max_timeout);
            *self.client.ping_timeout.lock() =
                Some((timeout, Instant::now() + timeout * PING_TIMEOUT_LIFETIME));
        }
        is_replaced
    }

    /// Opens a new connection for later calls, and then closes this one unless it `has_recovered`.
    /// Returns whether it did.
    pub async fn replace_unless(&self, has_recovered: impl Fn() -> bool) -> bool {
        self.open_successor(has_recovered, Activity::retire).await
    }

    async fn open_successor(
        &self,
        has_recovered: impl Fn() -> bool,
        exclude: fn(&Activity),
    ) -> bool {
        while !has_recovered() {
            exclude(&self.connection.activity);
            // An earlier successor that has been idle may have been dropped too.
            self.client.renew_connection(self.endpoint, STALL_TIMEOUT);
            if self.client.get_connection(self.endpoint).await.is_err() {
                sleep(compute_dial_interval(Duration::ZERO)).await;
            } else if !has_recovered() {
                self.close_connection();
                return true;
            }
        }
        false
    }

    /// Closes the connection, which fails its calls and discards the bytes that it has not sent.
    pub fn close_connection(&self) {
        self.connection.activity.retire();
        self.connection.task.abort();
    }

    /// Returns once the connection is replaced, because it is silent after `expected_duration`. One that has been
    /// idle is also checked at the start, so that a long poll does not wait on it in vain.
    async fn replace_when_overdue(&self, expected_duration: Duration) {
        let expected_at = Instant::now() + expected_duration;
        if self.may_be_dropped() {
            sleep(IDLE_CHECK_DELAY).await;
            if self.replace_if_silent().await {
                return;
            }
        }
        sleep_until(expected_at).await;
        loop {
            match STALL_TIMEOUT.checked_sub(self.get_silence()) {
                Some(remainder) => sleep(remainder).await,
                None if self.replace_if_silent().await => return,
                None => {}
            }
        }
    }

    fn get_silence(&self) -> Duration {
        self.connection.activity.get_silence()
    }
}
