//! What held a round up between its deadline and its certificate.

use std::{cmp::Reverse, mem::discriminant};

use crate::{BankId, closing::RoundWait};

/// One thing for which a closed round has waited.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delay {
    /// The wait, as it was last observed.
    pub wait: RoundWait,
    /// For how long it was observed. The delays of one round may overlap.
    pub duration_ms: u64,
}

/// Sums the observed waits of one round.
#[derive(Debug, Default)]
pub struct DelayCounter(Vec<Delay>);

impl DelayCounter {
    /// The most delays that a round keeps.
    pub const MAX_DELAY_COUNT: usize = 4;
    /// Every round waits this long for something.
    const MIN_DURATION_MS: u64 = 500;

    /// Adds `elapsed_ms` to each of `waits`, except to the uploads that the service holds up.
    pub fn record_waits(&mut self, waits: &[RoundWait], elapsed_ms: u64) {
        let is_service_failing =
            (waits.iter()).any(|wait| matches!(wait, RoundWait::Service { .. }));
        let is_exempt =
            |wait: &RoundWait| is_service_failing && matches!(wait, RoundWait::Upload { .. });
        for wait in waits.iter().filter(|wait| !is_exempt(wait)) {
            let is_same = |delay: &Delay| {
                (discriminant(&delay.wait) == discriminant(wait)
                    || is_verdict(&delay.wait) && is_verdict(wait))
                    && get_bank(&delay.wait) == get_bank(wait)
            };
            let previous = self
                .0
                .iter()
                .position(is_same)
                .map(|index| self.0.remove(index));
            self.0.push(Delay {
                wait: wait.clone(),
                duration_ms: previous.map_or(0, |delay| delay.duration_ms) + elapsed_ms,
            });
        }
        // A short wait that has ended is dropped, which bounds the list by the time to close.
        let is_kept = |delay: &Delay| {
            delay.duration_ms >= Self::MIN_DURATION_MS || waits.contains(&delay.wait)
        };
        self.0.retain(is_kept);
    }

    /// Lists the longest delays, longest first.
    pub fn list_longest(&self) -> Vec<Delay> {
        let mut delays = self.0.clone();
        delays.retain(|delay| delay.duration_ms >= Self::MIN_DURATION_MS);
        delays.sort_by_key(|delay| Reverse(delay.duration_ms));
        delays.truncate(Self::MAX_DELAY_COUNT);
        delays
    }
}

fn is_verdict(wait: &RoundWait) -> bool {
    matches!(
        wait,
        RoundWait::Verdict { .. } | RoundWait::LateVerdict { .. }
    )
}

fn get_bank(wait: &RoundWait) -> Option<BankId> {
    match *wait {
        RoundWait::Upload { bank, .. }
        | RoundWait::SilentBank { bank }
        | RoundWait::LostBody { bank, .. }
        | RoundWait::Verdict { bank, .. }
        | RoundWait::LateVerdict { bank, .. } => Some(bank),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CoordinatorId;

    #[test]
    fn the_longest_waits_remain_and_no_upload_is_blamed_for_an_outage() {
        let create_upload = |id, received_bytes| RoundWait::Upload {
            bank: BankId(id),
            node: CoordinatorId(1).into(),
            received_bytes,
            body_bytes: 100,
            bytes_per_second: None,
            is_trickling: false,
        };
        let (mut counter, service) = (
            DelayCounter::default(),
            RoundWait::Service { nodes: Vec::new() },
        );
        for id in 0..1_000 {
            counter.record_waits(&[create_upload(id, 0)], 250);
        }
        counter.record_waits(&[service.clone(), create_upload(1, 0)], 9_000);
        for received_bytes in 1..=4 {
            counter.record_waits(&[create_upload(5_000, received_bytes)], 250);
        }
        let delays = counter.list_longest().into_iter();
        assert_eq!(
            Vec::from_iter(delays.map(|delay| (delay.wait, delay.duration_ms))),
            [(service, 9_000), (create_upload(5_000, 4), 1_000)]
        );
    }
}
