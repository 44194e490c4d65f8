//! Detects that banks wait for a runtime, before any handler sees their headers.

use std::{
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use proofgate_core::timeouts::NODE_LOST_TIMEOUT;
use proofgate_transport::Router;
use tokio::{
    sync::{Semaphore, watch},
    task::yield_now,
    time::Instant,
};

use crate::recent_event::RecentEvent;

/// A runtime that takes this long to answer a probe is overloaded.
const SLOW_PROBE: Duration = Duration::from_millis(250);
/// An overload is reported for this long after its latest sign.
pub(crate) const OVERLOAD_WINDOW: Duration = Duration::from_millis(400);

/// The pause between two checks that the process is running.
const PROCESS_PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// Probes the process, and the runtimes of connected banks and of TLS handshakes.
#[derive(Clone, Default)]
pub(crate) struct BankRuntimeProbes {
    /// One for each thread.
    requests: Arc<Mutex<Vec<Arc<SchedulingProbe>>>>,
    handshakes: Arc<SchedulingProbe>,
    process: Arc<ProcessProbe>,
    last_overload: Arc<RecentEvent>,
}

impl BankRuntimeProbes {
    pub fn add_tasks(&self, router: Router) -> Router {
        let process = Arc::downgrade(&self.process);
        // A thread's sleep costs one wake-up, and a runtime's timer two.
        std::thread::spawn(move || ProcessProbe::watch_process(&process));
        let (requests, handshakes) = (self.requests.clone(), self.handshakes.clone());
        router
            .add_bank_task(move || {
                requests
                    .lock()
                    .push_mut(Arc::default())
                    .clone()
                    .answer_probes(None)
            })
            .add_handshake_task(move |turns| handshakes.clone().answer_probes(Some(turns)))
    }

    pub fn is_overloaded(&self) -> bool {
        (self.requests.lock().iter()).fold(false, |is_overloaded, it| {
            is_overloaded | it.check_overload()
        }) | self.handshakes.check_overload()
            | self.process.is_overloaded()
    }

    /// Bridges the moments in which a saturated node is timely.
    pub fn was_overloaded(&self) -> bool {
        if self.is_overloaded() {
            self.last_overload.record_occurrence();
        }
        self.last_overload.is_within(NODE_LOST_TIMEOUT)
    }
}

/// Detects that the whole process was not running.
#[derive(Default)]
struct ProcessProbe {
    last_run: RecentEvent,
    last_delay: RecentEvent,
}

impl ProcessProbe {
    fn is_overdue(&self) -> bool {
        !self.last_run.is_within(PROCESS_PROBE_INTERVAL + SLOW_PROBE)
    }

    fn is_overloaded(&self) -> bool {
        self.is_overdue() || self.last_delay.is_within(OVERLOAD_WINDOW)
    }

    /// Runs until the probe is dropped.
    fn watch_process(probe: &Weak<Self>) {
        while let Some(probe) = probe.upgrade() {
            probe.last_run.record_occurrence();
            std::thread::sleep(PROCESS_PROBE_INTERVAL);
            if probe.is_overdue() {
                probe.last_delay.record_occurrence();
            }
        }
    }
}

#[derive(Default)]
struct SchedulingProbe {
    /// The time of the request that the runtime has not answered yet.
    requested_at: watch::Sender<Option<Instant>>,
    last_delay: RecentEvent,
}

impl SchedulingProbe {
    /// Evaluates the earlier probes and starts the next, so a runtime is woken only as often as heartbeats are sent.
    fn check_overload(&self) -> bool {
        // Ticks and heartbeats run on other threads, and go on while the probe is overdue.
        let is_overloaded = self.last_delay.is_within(OVERLOAD_WINDOW) || self.is_overdue();
        self.requested_at.send_if_modified(|requested_at| {
            let is_new = requested_at.is_none();
            requested_at.get_or_insert_with(Instant::now);
            is_new
        });
        is_overloaded
    }

    fn is_overdue(&self) -> bool {
        (self.requested_at.borrow()).is_some_and(|instant| instant.elapsed() > SLOW_PROBE)
    }

    /// Measures the runtime on which it is spawned, and the wait for one of `turns`.
    async fn answer_probes(self: Arc<Self>, turns: Option<Arc<Semaphore>>) -> Infallible {
        let mut requests = self.requested_at.subscribe();
        loop {
            _ = requests.wait_for(Option::is_some).await;
            // A wake-up from another thread overtakes the tasks that wait in a worker's queue.
            yield_now().await;
            if let Some(turns) = &turns {
                drop(turns.acquire().await);
            }
            if self.is_overdue() {
                self.last_delay.record_occurrence();
            }
            self.requested_at.send_replace(None);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn probe_is_an_overload_while_it_is_overdue_and_shortly_after() {
        let probe = Arc::new(SchedulingProbe::default());
        assert!(!probe.check_overload());
        sleep(SLOW_PROBE * 2).await;
        assert!(probe.check_overload());
        tokio::spawn(probe.clone().answer_probes(None));
        sleep(OVERLOAD_WINDOW / 2).await;
        assert!(probe.check_overload());
        sleep(OVERLOAD_WINDOW).await;
        assert!(!probe.check_overload());
    }
}
