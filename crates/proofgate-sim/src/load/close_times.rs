//! Samples when a round stops waiting for bodies: the banks' last bytes, and the expiry of missing bodies.
//!
//! Each event has the time of the last sample before it, so the service's share of the turnaround is never understated.

use std::time::{Duration, Instant};

use proofgate_checker::{BodyBytes, BodyExpiry, EventKind};
use proofgate_client::Operator;
use proofgate_core::state::Phase;
use tokio::time::{sleep, sleep_until};

use super::{OpenedRound, Recorder, bank::SimulatedBank};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Between two samples, a bank's polls send fewer bytes, and a body sends at least a TLS record or none.
const MIN_BODY_BYTES: u64 = 8 << 10;

/// Waits for 1% of the time since the deadline, which keeps thousands of waiting banks cheap.
async fn wait_for_sample(opened: &OpenedRound) {
    sleep((opened.deadline.elapsed() / 100).max(MIN_SAMPLE_INTERVAL)).await;
}

impl SimulatedBank {
    /// Runs `send`, and records the last time after the deadline at which it wrote bytes of a body to a socket.
    pub(super) async fn record_last_byte<T>(
        &self,
        opened: &OpenedRound,
        send: impl Future<Output = T>,
    ) -> T {
        let count_bytes = || self.bank.get_session().get_client().get_byte_counts().0;
        let (mut sample, mut last_byte_time) = (None, None);
        let mut take_sample = || {
            let byte_count = count_bytes();
            if let Some((time, earlier_count)) = sample.replace((Instant::now(), byte_count))
                && byte_count >= earlier_count + MIN_BODY_BYTES
            {
                last_byte_time = Some(time);
            }
        };
        let output = tokio::select! {
            output = send => output,
            never = async {
                sleep_until(opened.deadline.into()).await;
                loop {
                    take_sample();
                    wait_for_sample(opened).await;
                }
            } => never,
        };
        take_sample();
        if let Some(time) = last_byte_time {
            let (round, bank, recorder) =
                (opened.get_number(), self.role.bank.0, &self.shard.recorder);
            let event = EventKind::BodyBytes(BodyBytes { round, bank });
            recorder.record_event_at(recorder.to_seconds(time), event);
        }
        output
    }
}

/// Records each time at which the status shows further `body_missing` refusals, until the round is sealed.
pub(super) async fn record_expiries(
    operator: &Operator,
    opened: &OpenedRound,
    recorder: &Recorder,
) {
    sleep_until(opened.deadline.into()).await;
    let (round, mut sample_time, mut expired_count) = (opened.get_number(), Instant::now(), 0);
    loop {
        let start = Instant::now();
        let rounds = operator.get_status().await.map(|status| status.rounds);
        if let Some(status) = rounds.iter().flatten().find(|it| it.round == round) {
            let count = status.refusals.get("body_missing").copied().unwrap_or(0);
            if count > expired_count {
                expired_count = count;
                let event = EventKind::BodyExpiry(BodyExpiry { round });
                recorder.record_event_at(recorder.to_seconds(sample_time), event);
            }
            if !matches!(status.phase, Phase::Open | Phase::Closed) {
                return;
            }
            sample_time = start;
        }
        wait_for_sample(opened).await;
    }
}
