//! Accepts sockets, and decides when the TLS handshake of each runs.
//!
//! The ClientHello of every socket is read at once, which costs little. A node announces itself there, and its handshake runs
//! at once too. The others wait for their turn in order of arrival, so a burst of banks never delays a connection between nodes.
//! A turn first passes through the queues of the threads that serve connections, so new connections get only the CPU time that those leave.

use std::{
    future::poll_fn,
    net::SocketAddr,
    sync::{Arc, Weak},
    task::Poll,
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use rustls::server::Acceptor;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    task::{JoinSet, yield_now},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::{
    Peer,
    capacity::{ConnectionTable, HandshakeCounts, HandshakeEntry, TableEntry},
    dial::BoxError,
    keepalive::MonitoredStream,
    server_wait::{WAIT_PROTOCOL, WAIT_RECORD, compute_record_interval},
    wire::NODE_PROTOCOL,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout that applies while `ConnectionTable::max_handshakes` are pending.
const SATURATED_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a handshake that `HandshakeEntry::try_extend` refuses.
const FLOOD_HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(250);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A full table of handshakes is saturated if at most this fraction succeeds per `ACCEPT_RETRY_INTERVAL`. Free
/// slots are no sign of progress, since a client can close its own sockets.
const MIN_SUCCESS_DIVISOR: usize = 100;
/// The handshakes that may skip the queue at once. One that does not authenticate a node keeps its permit for
/// `HANDSHAKE_TIMEOUT`, so false claims get about 1% of a core, and at worst send the nodes to the queue.
const MAX_PRIORITY_HANDSHAKES: usize = 256;
/// That of a bank has 1.5 KB. TLS allows 64 KiB, which a queued handshake keeps in memory.
const MAX_LOAN_HELLO_BYTES: u64 = 4_096;

pub(crate) type ClientHello = StartHandshake<MonitoredStream>;

/// A connection whose handshake has ended.
pub(crate) struct OpenedConnection {
    pub peer: Peer,
    pub runtime: Handle,
    /// Serves it on `runtime`, and returns the reason to close it.
    pub serve: BoxFuture<'static, BoxError>,
}

type Opener = dyn Fn(ClientHello, SocketAddr) -> BoxFuture<'static, Result<OpenedConnection, BoxError>>
    + Send
    + Sync;

pub(crate) struct HandshakeScheduler {
    /// Answers a ClientHello, and completes the handshake.
    pub open_connection: Box<Opener>,
    pub connections: Arc<ConnectionTable>,
    /// The turns for the answer to a ClientHello, which is most of a handshake's work. They are few, so that the handshakes which have had
    /// one finish first. Otherwise all would advance together, and expire together.
    pub turns: Arc<Semaphore>,
    pub queue_runtime: Handle,
    /// Returns the runtimes whose queued tasks precede the next handshake.
    pub list_prior_runtimes: Box<dyn Fn() -> [Handle; 2] + Send + Sync>,
    pub counts: Arc<HandshakeCounts>,
    pub saturated: Notify,
}

/// A socket until its handshake has ended.
struct Handshake {
    scheduler: Arc<HandshakeScheduler>,
    address: SocketAddr,
    entry: HandshakeEntry,
    /// The start, plus the wait for the turn. Only the time in which the server waits for the client can end a handshake.
    started_at: Instant,
}

impl HandshakeScheduler {
    /// Without the wait for the other runtimes, a handshake would overtake a late answer, and the bank would replace its
    /// working connection. Every hedge would get its connection too, and so add a call to the backlog.
    async fn acquire_turn(&self) -> Result<OwnedSemaphorePermit, BoxError> {
        let turn = self.turns.clone().acquire_owned().await?;
        for runtime in (self.list_prior_runtimes)() {
            // A task from another thread overtakes those in a worker's queue, until it yields.
            runtime.spawn(yield_now()).await?;
        }
        Ok(turn)
    }

    /// The caller owns `listener`, so that it is closed as soon as the server is dropped.
    pub async fn accept_sockets(self: Arc<Self>, listener: Weak<TcpListener>) {
        let max_handshakes = self.connections.max_handshakes;
        let permits = Arc::new(Semaphore::new(max_handshakes));
        let priority_permits = Arc::new(Semaphore::new(MAX_PRIORITY_HANDSHAKES));
        let mut checked_at = Instant::now();
        loop {
            if permits.available_permits() == 0 && checked_at.elapsed() >= ACCEPT_RETRY_INTERVAL {
                checked_at = Instant::now();
                if self.counts.take_success_count() <= max_handshakes / MIN_SUCCESS_DIVISOR {
                    self.saturated.notify_waiters();
                }
            }
            let permit = timeout(ACCEPT_RETRY_INTERVAL, permits.clone().acquire_owned()).await;
            let Ok(Ok(permit)) = permit else { continue };
            let accept = poll_fn(|context| {
                (listener.upgrade()).map_or(Poll::Pending, |it| it.poll_accept(context))
            });
            match accept.await {
                Ok((socket, address)) => {
                    let handshake = Handshake {
                        scheduler: self.clone(),
                        address,
                        entry: self.counts.add_handshake(address.ip()),
                        started_at: Instant::now(),
                    };
                    let task = handshake.classify_socket(socket, permit, priority_permits.clone());
                    tokio::spawn(task);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.saturated.notify_waiters();
                    sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    }
}

fn offers_protocol(hello: &ClientHello, protocol: &[u8]) -> bool {
    (hello.client_hello().alpn()).is_some_and(|mut offered| offered.any(|it| it == protocol))
}

async fn unless_evicted<T>(
    loan: &mut Option<TableEntry>,
    step: impl Future<Output = Result<T, BoxError>>,
) -> Result<T, BoxError> {
    tokio::select! {
        biased;
        result = step => result,
        Some(_) = OptionFuture::from(loan.as_mut().map(|it| &mut it.evicted)) => {
            Err("the connections of banks reach the open file limit".into())
        }
    }
}

impl Handshake {
    async fn classify_socket(
        mut self,
        socket: TcpStream,
        permit: OwnedSemaphorePermit,
        priority_permits: Arc<Semaphore>,
    ) {
        let hello = match self.read_hello(socket).await {
            Ok(hello) => hello,
            Err(error) => return self.finish_handshake(Err(error), permit),
        };
        if offers_protocol(&hello, NODE_PROTOCOL)
            && let Ok(_priority) = priority_permits.try_acquire()
        {
            let open = (self.scheduler.open_connection)(hello, self.address);
            let result = self.run_until_expiry(open).await.flatten();
            let is_node = (result.as_ref()).is_ok_and(|it| it.peer.principal.role.is_node());
            self.finish_handshake(result, permit);
            if !is_node {
                sleep(HANDSHAKE_TIMEOUT).await;
            }
            return;
        }
        // With the permit, a long queue would stop the accept loop, and nodes would wait in the kernel's queue.
        let is_short = hello.io.activity.traffic.get_byte_counts().1 <= MAX_LOAN_HELLO_BYTES;
        let mut loan = (self.scheduler.connections.try_lend_file()).filter(|_| is_short);
        let permit = loan.is_none().then_some(permit);
        let queue_runtime = self.scheduler.queue_runtime.clone();
        let turn = match unless_evicted(&mut loan, self.wait_for_turn(&hello)).await {
            Ok(turn) => turn,
            Err(error) => return self.finish_handshake(Err(error), ()),
        };
        queue_runtime.spawn(async move {
            let result = unless_evicted(&mut loan, self.run_in_turn(hello, turn)).await;
            self.finish_handshake(result, (loan, permit));
        });
    }

    async fn read_hello(&mut self, socket: TcpStream) -> Result<ClientHello, BoxError> {
        let stream = MonitoredStream::new(socket, Arc::default());
        let hello = LazyConfigAcceptor::new(Acceptor::default(), stream);
        Ok(self.run_until_expiry(hello).await??)
    }

    /// Tells the client to wait meanwhile, if it has asked for that.
    async fn wait_for_turn(
        &mut self,
        hello: &ClientHello,
    ) -> Result<OwnedSemaphorePermit, BoxError> {
        let (socket, queued_at) = (hello.io.get_socket(), Instant::now());
        let send_records = async {
            loop {
                sleep(compute_record_interval(queued_at.elapsed())).await;
                socket.try_write(&WAIT_RECORD)?;
            }
        };
        let mut byte = [0];
        let turn = tokio::select! {
            biased;
            Ok(0) | Err(_) = socket.peek(&mut byte) => return Err("the client has closed the connection".into()),
            turn = self.scheduler.acquire_turn() => turn?,
            result = send_records, if offers_protocol(hello, WAIT_PROTOCOL) => return result,
        };
        self.started_at += queued_at.elapsed();
        Ok(turn)
    }

    async fn run_in_turn(
        &mut self,
        mut hello: ClientHello,
        turn: OwnedSemaphorePermit,
    ) -> Result<OpenedConnection, BoxError> {
        let scheduler = self.scheduler.clone();
        hello.io.move_to_runtime(&scheduler.queue_runtime)?;
        let mut open = (scheduler.open_connection)(hello, self.address);
        if let Some(result) = open.as_mut().now_or_never() {
            return result;
        }
        drop(turn);
        self.run_until_expiry(open).await?
    }

    async fn run_until_expiry<T>(&mut self, step: impl Future<Output = T>) -> Result<T, BoxError> {
        let (scheduler, start) = (&self.scheduler, self.started_at);
        let expired = async {
            sleep_until(start + FLOOD_HANDSHAKE_TIMEOUT).await;
            let saturated =
                || timeout_at(start + HANDSHAKE_TIMEOUT, scheduler.saturated.notified());
            while saturated().await.is_ok()
                && start.elapsed() < SATURATED_HANDSHAKE_TIMEOUT
                && self.entry.try_extend(scheduler.connections.max_handshakes)
            {}
        };
        tokio::select! {
            biased;
            result = step => Ok(result),
            () = expired => Err("the handshake timed out".into()),
        }
    }

    /// `file` accounts for the socket until that is in the connection table.
    fn finish_handshake(
        self,
        result: Result<OpenedConnection, BoxError>,
        file: impl Send + 'static,
    ) {
        let opened = match result {
            Ok(opened) => opened,
            Err(error) => {
                return tracing::debug!(address = %self.address, %error, "connection refused");
            }
        };
        self.scheduler.counts.record_success(self.address.ip());
        let runtime = opened.runtime;
        // The set cancels the connection when the server's own runtimes end.
        let mut task = JoinSet::new();
        let serve = async move {
            drop(file);
            let reason = opened.serve.await;
            tracing::debug!(peer = %opened.peer.principal, %reason, "connection closed");
        };
        task.spawn_on(serve, &runtime);
        tokio::spawn(async move { task.join_next().await });
    }
}
