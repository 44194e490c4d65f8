//! Measures by how much each coordinator answers later than usual.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use proofgate_core::{
    CoordinatorId,
    timeouts::{DELAY_BASELINE_WINDOW, RoundTripFilter, SLOW_COORDINATOR_DELAY},
};
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct DelayMeter(Mutex<BTreeMap<CoordinatorId, Samples>>);

#[derive(Default)]
struct Samples {
    usual: RoundTripFilter,
    latest: Duration,
    /// The start of the oldest call since the latest answer. It counts before it has ended.
    pending_since: Option<Instant>,
}

impl DelayMeter {
    /// Runs `call` to `coordinator`, and records its duration.
    pub async fn measure_call<T, E>(
        &self,
        coordinator: CoordinatorId,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let start = Instant::now();
        (self.0.lock().entry(coordinator).or_default().pending_since).get_or_insert(start);
        let response = call.await?;
        let mut meters = self.0.lock();
        let samples = meters.entry(coordinator).or_default();
        (samples.latest, samples.pending_since) = (start.elapsed(), None);
        samples.usual.record_sample(
            samples.latest,
            Instant::now().into_std(),
            DELAY_BASELINE_WINDOW,
        );
        Ok(response)
    }

    /// Returns whether a coordinator has answered its latest call, and late.
    pub fn has_late_answer(&self) -> bool {
        self.0.lock().values().any(|samples| {
            let usual = Duration::from_millis(samples.usual.get_minimum_ms().into());
            samples.pending_since.is_none() && samples.latest > usual + SLOW_COORDINATOR_DELAY
        })
    }

    /// Lists the delays in milliseconds.
    pub fn list_delays(&self) -> Vec<(CoordinatorId, u32)> {
        let get_delay = |(&coordinator, samples): (_, &Samples)| {
            let pending = samples
                .pending_since
                .map_or(Duration::ZERO, |since| since.elapsed());
            let duration_ms = samples.latest.max(pending).as_millis() as u32;
            (
                coordinator,
                duration_ms.saturating_sub(samples.usual.get_minimum_ms()),
            )
        };
        self.0.lock().iter().map(get_delay).collect()
    }
}
