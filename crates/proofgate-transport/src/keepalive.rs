//! Detection of a peer that has stopped responding without closing its connection.

use std::{
    io::{self, IoSlice},
    os::fd::AsFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::Handle,
    sync::Notify,
};

/// When to ping a silent connection and when to abandon it.
///
/// The thresholds count intervals, not elapsed time, so a process that was suspended does not
/// abandon its connections when it resumes.
pub(crate) struct KeepalivePolicy {
    /// A ping follows each interval in which no byte arrived.
    pub interval: Duration,
    /// The number of consecutive silent intervals after which new calls use a new connection.
    pub retire_after: u32,
    /// The number of consecutive silent intervals after which the connection closes.
    pub close_after: u32,
    /// Whether to monitor a connection that has no call in progress.
    pub while_idle: bool,
}

/// The traffic on one connection.
#[derive(Default)]
pub(crate) struct Activity {
    read_count: AtomicU64,
    call_count: AtomicUsize,
    call_started: Notify,
    is_retired: AtomicBool,
}

/// A call in progress.
pub(crate) struct ActiveCall {
    activity: Arc<Activity>,
    initial_read_count: u64,
}

impl Activity {
    pub fn start_call(self: &Arc<Self>) -> ActiveCall {
        if self.call_count.fetch_add(1, Relaxed) == 0 {
            self.call_started.notify_one();
        }
        ActiveCall {
            activity: self.clone(),
            initial_read_count: self.read_count.load(Relaxed),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.call_count.load(Relaxed) == 0
    }

    /// Excludes the connection from new calls. The calls in progress continue.
    pub fn retire(&self) {
        self.is_retired.store(true, Relaxed);
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired.load(Relaxed)
    }

    /// Returns when the peer has been silent for `policy.close_after` intervals.
    ///
    /// Any received byte counts as a response, because a pong can queue behind bulk data.
    pub async fn wait_until_dead(&self, mut ping_pong: h2::PingPong, policy: &KeepalivePolicy) {
        let mut silent_count = 0;
        while silent_count < policy.close_after {
            if silent_count == 0 && !policy.while_idle && self.is_idle() {
                self.call_started.notified().await;
            }
            let read_count = self.read_count.load(Relaxed);
            tokio::time::sleep(policy.interval).await;
            if self.read_count.load(Relaxed) != read_count {
                silent_count = 0;
                continue;
            }
            silent_count += 1;
            if silent_count == policy.retire_after {
                self.retire();
            }
            // h2 permits one outstanding ping, and refuses another until its pong is consumed.
            let _ = ping_pong.poll_pong(&mut Context::from_waker(Waker::noop()));
            let _ = ping_pong.send_ping(h2::Ping::opaque());
        }
    }
}

impl ActiveCall {
    /// Retires the connection if no byte has arrived on it since this call started.
    pub fn retire_if_silent(&self) {
        if self.activity.read_count.load(Relaxed) == self.initial_read_count {
            self.activity.retire();
        }
    }
}

impl Drop for ActiveCall {
    fn drop(&mut self) {
        self.activity.call_count.fetch_sub(1, Relaxed);
    }
}

/// A socket that records its reads in an [`Activity`].
pub(crate) struct MonitoredStream {
    pub socket: TcpStream,
    pub activity: Arc<Activity>,
}

impl MonitoredStream {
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
        let result = Pin::new(&mut self.socket).poll_read(context, buffer);
        if result.is_ready() {
            self.activity.read_count.fetch_add(1, Relaxed);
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
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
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
