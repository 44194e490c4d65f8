//! Detects that banks wait for a runtime, before any handler sees their headers.

use std::{convert::Infallible, sync::Arc, time::Duration};

use proofgate_transport::Router;
use tokio::time::{Instant, sleep};

use crate::recent_event::RecentEvent;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A runtime that takes this long to run the probe again is overloaded.
const SLOW_PROBE: Duration = Duration::from_millis(350);
/// An overload is reported for this long after its latest sign.
pub(crate) const OVERLOAD_WINDOW: Duration = Duration::from_millis(400);

/// Probes the runtimes of connected banks and of TLS handshakes.
#[derive(Clone, Default)]
pub(crate) struct BankRuntimeProbes {
    requests: Arc<SchedulingProbe>,
    handshakes: Arc<SchedulingProbe>,
}

impl BankRuntimeProbes {
    pub fn add_tasks(&self, router: Router) -> Router {
        router
            .add_bank_task(self.requests.clone().watch_delay())
            .add_handshake_task(self.handshakes.clone().watch_delay())
    }

    pub fn is_overloaded(&self) -> bool {
        self.requests.is_overloaded() || self.handshakes.is_overloaded()
    }
}

#[derive(Default)]
struct SchedulingProbe {
    last_run: RecentEvent,
    last_delay: RecentEvent,
}

impl SchedulingProbe {
    fn is_overloaded(&self) -> bool {
        // Ticks and heartbeats run on other threads, and go on while the probe is overdue.
        self.last_delay.is_within(OVERLOAD_WINDOW) || !self.last_run.is_within(SLOW_PROBE)
    }

    /// Measures the runtime on which it is spawned.
    async fn watch_delay(self: Arc<Self>) -> Infallible {
        loop {
            let start = Instant::now();
            self.last_run.record_occurrence();
            sleep(PROBE_INTERVAL).await;
            if start.elapsed() > SLOW_PROBE {
                self.last_delay.record_occurrence();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn overdue_probe_is_an_overload_before_it_runs_again() {
        let probe = Arc::new(SchedulingProbe::default());
        let mut watch = Box::pin(probe.clone().watch_delay());
        let run_until_idle = async {
            while probe.is_overloaded() {
                _ = timeout(PROBE_INTERVAL, &mut watch).await;
            }
        };
        timeout(Duration::from_secs(60), run_until_idle)
            .await
            .unwrap();
        sleep(SLOW_PROBE).await;
        assert!(probe.is_overloaded());
    }
}
