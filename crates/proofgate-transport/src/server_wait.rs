//! The "wait" of a server whose TLS handshakes are queued.
//!
//! A client cannot tell a queued handshake from a lost one, and would replace it by another at the end of the queue. So the
//! server sends a record at growing intervals, which the client removes before TLS sees it. It is not authenticated, and only
//! keeps one attempt open and delays the client's hedges by a few seconds: calls still time out, and still go to other nodes.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{flow::MAX_STATUS_INTERVAL, timeouts::STALL_TIMEOUT};
use tokio::time::{Instant, sleep_until};

/// The ALPN name with which a client asks for [`WAIT_RECORD`]. No server selects it.
pub(crate) const WAIT_PROTOCOL: &[u8] = b"proofgate-wait";
/// A `change_cipher_spec` record, which has no effect in TLS 1.3.
pub(crate) const WAIT_RECORD: [u8; 6] = [0x14, 3, 3, 0, 1, 1];

/// Returns the time until the next record of a handshake that has waited for `duration`.
pub(crate) fn compute_record_interval(duration: Duration) -> Duration {
    duration.max(STALL_TIMEOUT / 4)
}

/// The records that one attempt to connect has received.
#[derive(Default)]
pub(crate) struct ServerWait {
    /// The time of the first, and that at which the next is overdue.
    times: Mutex<Option<(Instant, Instant)>>,
    /// The end of the backoff, which all attempts of a client share.
    backoff_end: Arc<Mutex<Option<Instant>>>,
}

impl ServerWait {
    /// Returns the state of a further attempt of the same client.
    pub fn create_attempt(&self) -> Self {
        Self {
            times: Mutex::default(),
            backoff_end: self.backoff_end.clone(),
        }
    }

    pub fn get_backoff(&self) -> Duration {
        (self.backoff_end.lock()).map_or(Duration::ZERO, |end| end - Instant::now())
    }

    pub fn record_wait(&self) {
        let (times, now) = (&mut *self.times.lock(), Instant::now());
        let start = times.map_or(now, |it| it.0);
        let interval = compute_record_interval(now - start);
        *times = Some((start, now + 2 * (interval + STALL_TIMEOUT)));
        let end = &mut *self.backoff_end.lock();
        *end = (*end).max(Some(now + (4 * interval).min(MAX_STATUS_INTERVAL)));
    }

    fn find_end(&self) -> Option<Instant> {
        (self.times.lock().map(|it| it.1)).filter(|&end| Instant::now() < end)
    }

    pub fn is_waiting(&self) -> bool {
        self.find_end().is_some()
    }

    /// Sleeps for `duration`, and then for as long as the server says to wait.
    pub async fn sleep_beyond(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
        while let Some(end) = self.find_end() {
            sleep_until(end).await;
        }
    }
}
