//! Drives the [`ClockCheck`], and names a leader whose round time runs fast.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    Principal,
    closing::{ClockCheck, FastClock},
    timeouts::CLOCK_CHECK_INTERVAL,
};
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::leader_connection::LeaderConnection;

impl Replica {
    pub async fn watch_round_time(self: Arc<Self>, leader: Arc<LeaderConnection>) -> Infallible {
        let (mut check, origin) = (ClockCheck::default(), Instant::now());
        loop {
            let started_at = origin.elapsed();
            let is_current = self.catch_up().await.is_ok();
            let (timeouts, times) = (
                leader.get_state().view.get_timeouts(),
                (started_at, origin.elapsed()),
            );
            let excess = is_current.then(|| {
                let state = self.applied.read();
                let tick_totals = self.applied.tick_totals.lock().clone();
                check.check_state(&state, tick_totals, timeouts, times)
            });
            if let Some(Some(FastClock {
                round,
                counted,
                measured,
                leaders,
            })) = excess
            {
                let mut message =
                    format!("round {round} advanced by {counted:.1?} within {measured:.1?}");
                message.extend(leaders.into_iter().map(|(id, total)| {
                    format!("; {} logged {total:.1?} of ticks", Principal::from(id))
                }));
                self.node.monitor.raise_alarm("fast_clock", message);
            }
            sleep(CLOCK_CHECK_INTERVAL).await;
        }
    }
}
