//! Detection of a peer that has stopped responding without closing its connection.

use std::{
    io::{self, IoSlice},
    os::fd::AsFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::timeouts::{AdaptiveTimeout, STALL_TIMEOUT};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::Handle,
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{
    pacing::TrafficReporter,
    read_ahead::ReadAhead,
    server_wait::{ServerWait, WAIT_RECORD},
    socket::read_sent_totals,
};

/// At this rate, a client's other connections may fill its link: half of the slowest supported link.
pub(crate) const BUSY_BYTES_PER_SECOND: f64 = 62_500.0;

/// When to ping a silent connection and when to abandon it.
///
/// The thresholds count intervals, not elapsed time, so a process that was suspended does not
/// abandon its connections when it resumes.
#[derive(Clone, Copy)]
pub(crate) struct KeepalivePolicy {
    /// A ping follows each interval in which no byte arrived. The interval grows while pings are answered late.
    pub interval: Duration,
    /// The number of consecutive silent intervals after which new calls use a new connection.
    pub retire_after: u32,
    /// The number of consecutive silent intervals after which the connection closes.
    pub close_after: u32,
    /// The pause between two checks of a connection that has no call in progress.
    pub idle_pause: Duration,
    /// Whether the client's connections share one slow link, whose queue a transfer can fill for
    /// seconds. An interval with such a transfer does not count as silent.
    pub is_link_shared: bool,
}

impl KeepalivePolicy {
    /// Leaves a ping the time for a retransmission, however distant the peer is.
    pub fn adapt_to_round_trip(self, round_trip: Duration) -> Self {
        let interval = self.interval.max(round_trip * 3 / 2);
        Self { interval, ..self }
    }
}

/// The TCP payload of all connections of one client, or with one peer.
#[derive(Default)]
pub(crate) struct Traffic {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl Traffic {
    pub fn get_byte_counts(&self) -> (u64, u64) {
        (
            self.sent_bytes.load(Relaxed),
            self.received_bytes.load(Relaxed),
        )
    }

    fn count_bytes(&self) -> u64 {
        let (sent_bytes, received_bytes) = self.get_byte_counts();
        sent_bytes + received_bytes
    }
}

pub(crate) type DeliveryGuard = Box<dyn Send + Sync>;

/// The traffic on one connection.
#[derive(Default)]
pub(crate) struct Activity {
    /// Counts the reads, and the writes for which the peer had to acknowledge data first.
    response_count: AtomicU64,
    responded_at: Mutex<Option<Instant>>,
    ping_requested: Notify,
    pub traffic: Arc<Traffic>,
    call_count: AtomicUsize,
    /// The calls in progress at a server that are no long polls.
    urgent_call_count: AtomicUsize,
    has_had_call: AtomicBool,
    /// Ends the long polls of a connection that its server is about to close.
    pub evicted: Notify,
    /// Each is dropped once the peer has acknowledged that many bytes of this server's connection.
    delivery_guards: Mutex<Vec<(u64, DeliveryGuard)>>,
    check_requested: Notify,
    is_retired: AtomicBool,
    is_suspect: AtomicBool,
}

/// A call in progress.
pub(crate) struct ActiveCall {
    activity: Arc<Activity>,
    initial_response_count: u64,
    is_urgent: bool,
}

impl Activity {
    pub fn start_call(self: &Arc<Self>) -> ActiveCall {
        if self.call_count.fetch_add(1, Relaxed) == 0 {
            self.request_check();
        }
        ActiveCall {
            activity: self.clone(),
            initial_response_count: self.response_count.load(Relaxed),
            is_urgent: false,
        }
    }

    /// Does the same at a server. A call `is_urgent` if its caller loses time when it must repeat it.
    pub fn accept_call(self: &Arc<Self>, is_urgent: bool) -> ActiveCall {
        let mut call = self.start_call();
        call.is_urgent = is_urgent;
        self.urgent_call_count.fetch_add(is_urgent.into(), Relaxed);
        self.has_had_call.store(true, Relaxed);
        call
    }

    /// Keeps `guard` until the bytes that were written so far are acknowledged. The pong follows them, and causes the check.
    pub fn keep_until_delivered(&self, guard: DeliveryGuard) {
        (self.delivery_guards.lock()).push((self.traffic.get_byte_counts().0, guard));
        self.request_ping();
    }

    fn release_delivered(&self, socket: &TcpStream) {
        let mut guards = self.delivery_guards.lock();
        if !guards.is_empty() {
            let acknowledged_bytes = read_sent_totals(socket).acknowledged_bytes;
            guards.retain(|(end, _)| *end > acknowledged_bytes);
        }
        if !guards.is_empty() {
            self.request_ping();
        }
    }

    pub fn has_urgent_call(&self) -> bool {
        self.urgent_call_count.load(Relaxed) > 0
    }

    pub fn has_had_call(&self) -> bool {
        self.has_had_call.load(Relaxed)
    }

    /// Ends the pause of an idle connection.
    pub fn request_check(&self) {
        self.check_requested.notify_one();
    }

    pub fn is_idle(&self) -> bool {
        self.call_count.load(Relaxed) == 0
    }

    /// Excludes the connection from new calls. The calls in progress continue.
    pub fn retire(&self) {
        self.is_retired.store(true, Relaxed);
    }

    /// Does the same for a connection that is only silent, until [`Self::wait_for_recovery`] returns.
    pub fn suspect(&self) {
        self.is_suspect.store(true, Relaxed);
    }

    pub fn is_usable(&self) -> bool {
        !self.is_retired.load(Relaxed) && !self.is_suspect.load(Relaxed)
    }

    /// Makes a suspect connection usable again once it receives a byte. Its successor gets a head start, since it has
    /// no backlog after an outage. But at a busy server, a handshake takes much longer than a late answer.
    pub async fn wait_for_recovery(&self) {
        let response_count = self.count_responses();
        self.request_ping();
        tokio::time::sleep(STALL_TIMEOUT / 2).await;
        while self.count_responses() == response_count || self.is_retired.load(Relaxed) {
            tokio::time::sleep(STALL_TIMEOUT / 4).await;
        }
        self.is_suspect.store(false, Relaxed);
    }

    pub fn count_responses(&self) -> u64 {
        self.response_count.load(Relaxed)
    }

    /// Returns the time since the latest response.
    pub fn get_silence(&self) -> Duration {
        (self.responded_at.lock()).map_or(Duration::ZERO, |instant| instant.elapsed())
    }

    pub fn request_ping(&self) {
        self.ping_requested.notify_one();
    }

    fn record_response(&self) {
        self.response_count.fetch_add(1, Relaxed);
        *self.responded_at.lock() = Some(Instant::now());
    }

    /// Returns when the peer has been silent for `policy.close_after` intervals.
    ///
    /// Any received or acknowledged data counts as a response, because a ping and a pong can queue
    /// behind bulk data.
    pub async fn wait_until_dead(&self, ping_pong: h2::PingPong, policy: &KeepalivePolicy) {
        let ping_pong = Mutex::new(ping_pong);
        let send_ping = || {
            let mut ping_pong = ping_pong.lock();
            // h2 permits one outstanding ping, and refuses another until its pong is consumed.
            let _ = ping_pong.poll_pong(&mut Context::from_waker(Waker::noop()));
            let _ = ping_pong.send_ping(h2::Ping::opaque());
        };
        let send_requested_pings = async {
            loop {
                self.ping_requested.notified().await;
                send_ping();
            }
        };
        tokio::select! {
            () = self.count_silent_intervals(send_ping, policy) => {}
            () = send_requested_pings => {}
        }
    }

    async fn count_silent_intervals(&self, mut send_ping: impl FnMut(), policy: &KeepalivePolicy) {
        let mut silent_count = 0;
        let mut retirement = AdaptiveTimeout::new(policy.interval * policy.retire_after);
        while silent_count < policy.close_after {
            if silent_count == 0 && !policy.idle_pause.is_zero() && self.is_idle() {
                let response_count = self.count_responses();
                let request = timeout(policy.idle_pause, self.check_requested.notified()).await;
                if request.is_err() && self.count_responses() != response_count {
                    continue;
                }
            }
            let response_count = self.response_count.load(Relaxed);
            let byte_count = self.traffic.count_bytes();
            let interval = retirement.get_timeout(Instant::now().into()) / policy.retire_after;
            tokio::time::sleep(interval).await;
            if self.response_count.load(Relaxed) != response_count {
                // The first ping was sent after one interval, and answered in the last.
                let ping_delay = interval * std::mem::take(&mut silent_count).saturating_sub(1);
                retirement.record_delay(ping_delay, Instant::now().into());
                continue;
            }
            let rate = (self.traffic.count_bytes() - byte_count) as f64 / interval.as_secs_f64();
            silent_count += u32::from(!policy.is_link_shared || rate < BUSY_BYTES_PER_SECOND);
            if silent_count == policy.retire_after {
                self.suspect();
            }
            send_ping();
        }
    }
}

impl ActiveCall {
    /// Suspects the connection if no byte has arrived on it since this call started.
    pub fn suspect_if_silent(&self) {
        if self.activity.response_count.load(Relaxed) == self.initial_response_count {
            self.activity.suspect();
        }
    }
}

impl Drop for ActiveCall {
    fn drop(&mut self) {
        self.activity.call_count.fetch_sub(1, Relaxed);
        (self.activity.urgent_call_count).fetch_sub(self.is_urgent.into(), Relaxed);
    }
}

/// A socket that records its traffic in an [`Activity`].
pub(crate) struct MonitoredStream {
    socket: TcpStream,
    pub read_ahead: ReadAhead,
    pub activity: Arc<Activity>,
    pub traffic_reporter: Option<TrafficReporter>,
    /// Set once the handshake has identified the peer.
    pub peer_traffic: Option<Arc<Traffic>>,
    /// Set at a client until the first byte of TLS arrives.
    pub server_wait: Option<Arc<ServerWait>>,
    is_send_buffer_full: bool,
}

impl MonitoredStream {
    pub fn new(socket: TcpStream, traffic: Arc<Traffic>) -> Self {
        let activity = Arc::new(Activity {
            traffic,
            ..Activity::default()
        });
        Self {
            socket,
            read_ahead: ReadAhead::default(),
            activity,
            traffic_reporter: None,
            peer_traffic: None,
            server_wait: None,
            is_send_buffer_full: false,
        }
    }

    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Has `runtime` poll the socket. Otherwise every read needs a wake-up from another runtime.
    pub fn move_to_runtime(&mut self, runtime: &Handle) -> io::Result<()> {
        let _context = runtime.enter();
        self.socket = TcpStream::from_std(self.socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

impl AsyncRead for MonitoredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        let this = &mut *self;
        while let Some(server_wait) = &this.server_wait {
            let mut record = [0; WAIT_RECORD.len()];
            ready!(
                this.socket
                    .poll_peek(context, &mut ReadBuf::new(&mut record))
            )?;
            match record == WAIT_RECORD && this.socket.try_read(&mut record).is_ok() {
                true => server_wait.record_wait(),
                false => this.server_wait = None,
            }
        }
        let result = this.read_ahead.poll_read(&mut this.socket, context, buffer);
        if result.is_ready() {
            let byte_count = (buffer.filled().len() - initial_length) as u64;
            for traffic in self.peer_traffic.iter().chain([&self.activity.traffic]) {
                traffic.received_bytes.fetch_add(byte_count, Relaxed);
            }
            self.activity.record_response();
            self.activity.release_delivered(&self.socket);
        }
        result
    }
}

impl AsyncWrite for MonitoredStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        let was_full = std::mem::replace(&mut self.is_send_buffer_full, result.is_pending());
        if let Poll::Ready(Ok(byte_count)) = result {
            let this = &mut *self;
            this.read_ahead.unanswered_bytes = 0;
            if let Some(reporter) = &mut this.traffic_reporter {
                reporter.record_write(byte_count, || read_sent_totals(&this.socket));
            }
            for traffic in self.peer_traffic.iter().chain([&self.activity.traffic]) {
                traffic.sent_bytes.fetch_add(byte_count as u64, Relaxed);
            }
            if was_full {
                self.activity.record_response();
            }
        }
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proofgate_core::Role;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::sleep,
    };

    use super::*;
    use crate::profile::get_profile;

    #[tokio::test(start_paused = true)]
    async fn a_bank_does_not_count_silence_while_its_link_is_full() {
        const BUSY_SECONDS: u64 = 60;
        let (activity, start) = (Arc::new(Activity::default()), Instant::now());
        let _call = activity.start_call();
        let traffic = activity.traffic.clone();
        tokio::spawn(async move {
            for _ in 0..BUSY_SECONDS {
                traffic.received_bytes.fetch_add(125_000, Relaxed);
                sleep(Duration::from_secs(1)).await;
            }
        });
        let policy = get_profile(Role::Bank).client_keepalive;
        activity.count_silent_intervals(|| {}, &policy).await;
        let expected = Duration::from_secs(BUSY_SECONDS) + policy.interval * policy.close_after;
        assert!(start.elapsed().abs_diff(expected) <= policy.interval);
    }

    #[tokio::test(start_paused = true)]
    async fn a_bank_pings_an_idle_connection_within_the_shortest_timeout_of_a_nat() {
        let (activity, mut ping_times) = (Activity::default(), vec![Instant::now()]);
        let answer_ping = || {
            ping_times.push(Instant::now());
            activity.record_response();
        };
        let policy = get_profile(Role::Bank).client_keepalive;
        let monitor = activity.count_silent_intervals(answer_ping, &policy);
        _ = timeout(Duration::from_secs(30), monitor).await;
        assert!(ping_times.len() > 1);
    }

    #[tokio::test]
    async fn guard_is_kept_until_the_peer_has_acknowledged_the_written_bytes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = (TcpStream::connect(listener.local_addr().unwrap()).await).unwrap();
        let socket = listener.accept().await.unwrap().0;
        socket.writable().await.unwrap();
        let (mut stream, guard) = (MonitoredStream::new(socket, Arc::default()), Arc::new(()));
        while stream.write(&[0; 1 << 16]).now_or_never().is_some() {}
        stream
            .activity
            .keep_until_delivered(Box::new(guard.clone()));
        let byte_count = stream.activity.traffic.get_byte_counts().0 as usize;
        for (read_count, expected_count) in [(0, 2), (byte_count, 1)] {
            peer.read_exact(&mut vec![0; read_count]).await.unwrap();
            peer.write_u8(0).await.unwrap();
            stream.read_u8().await.unwrap();
            assert_eq!(Arc::strong_count(&guard), expected_count);
        }
    }

    #[tokio::test]
    async fn only_a_write_that_needed_an_acknowledgement_counts_as_a_response() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        socket.writable().await.unwrap();
        let (mut stream, mut buffer) = (
            MonitoredStream::new(socket, Arc::default()),
            vec![0; 1 << 20],
        );
        let mut peer = listener.accept().await.unwrap().0;
        while stream.write(&buffer).now_or_never().is_some() {}
        assert_eq!(stream.activity.response_count.load(Relaxed), 0);
        tokio::spawn(async move {
            while peer.read(&mut buffer).await.is_ok_and(|length| length > 0) {}
        });
        stream.write_u8(0).await.unwrap();
        assert_eq!(stream.activity.response_count.load(Relaxed), 1);
    }
}
