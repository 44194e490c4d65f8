//! The headers that are on their way to the log, which the leader flushes before the deadline entry.

use std::{sync::Arc, time::Duration};

use proofgate_transport::Router;
use tokio::{
    sync::{RwLock, RwLockReadGuard, Semaphore, SemaphorePermit},
    time::Instant,
};

use crate::{
    node::Node,
    recent_event::RecentEvent,
    rpc::FlushHeaders,
    scheduling_probe::{BankRuntimeProbes, OVERLOAD_WINDOW},
};

/// Further headers wait for their turn, so a burst does not put seconds of entries before the batches and the ticks.
const MAX_PROPOSED_HEADER_COUNT: usize = 256;

pub(super) struct HeaderQueue {
    node: Arc<Node>,
    turns: Semaphore,
    /// Held shared by each header, so that taking it exclusively flushes them all.
    in_flight: RwLock<()>,
    last_slow_header: RecentEvent,
    pub probes: BankRuntimeProbes,
}

/// One header in the queue. It leaves on drop.
pub(super) struct QueuedHeader<'a> {
    queue: &'a HeaderQueue,
    started_at: Instant,
    _in_flight: RwLockReadGuard<'a, ()>,
    _turn: SemaphorePermit<'a>,
}

impl HeaderQueue {
    pub fn new(node: &Arc<Node>) -> Self {
        Self {
            node: node.clone(),
            turns: Semaphore::new(MAX_PROPOSED_HEADER_COUNT),
            in_flight: RwLock::default(),
            last_slow_header: RecentEvent::default(),
            probes: BankRuntimeProbes::default(),
        }
    }

    pub async fn enqueue_header(&self) -> QueuedHeader<'_> {
        QueuedHeader {
            queue: self,
            _in_flight: self.in_flight.read().await,
            started_at: Instant::now(),
            _turn: self.turns.acquire().await.expect("it is never closed"),
        }
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        let flush =
            |queue: Arc<Self>, _, _: FlushHeaders| async move { Ok(queue.flush_headers().await) };
        self.probes.add_tasks(router).route(self, flush)
    }

    pub fn is_overloaded(&self) -> bool {
        self.node.check_file_limit()
            || self.last_slow_header.is_within(OVERLOAD_WINDOW)
            || self.probes.is_overloaded()
    }

    /// Waits until the headers received so far are in the log, and returns whether this coordinator is overloaded.
    pub async fn flush_headers(&self) -> bool {
        drop(self.in_flight.write().await);
        self.is_overloaded()
    }
}

impl QueuedHeader<'_> {
    /// Records that the header is in the log. Taking longer than `slow_header` is an overload.
    pub fn record_logged(self, slow_header: Duration) {
        if self.started_at.elapsed() > slow_header {
            self.queue.last_slow_header.record_occurrence();
        }
    }
}
