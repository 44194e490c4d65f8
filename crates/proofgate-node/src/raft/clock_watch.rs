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
        let mut leaders = Vec::new();
        loop {
            let started_at = origin.elapsed();
            let is_current = self.catch_up().await.is_ok();
            leaders.extend(self.get_leadership().1.map(Principal::from));
            leaders.dedup();
            let (timeouts, times) = (
                leader.get_state().view.get_timeouts(),
                (started_at, origin.elapsed()),
            );
            let excess =
                is_current.then(|| check.check_state(&self.applied.read(), timeouts, times));
            if let Some(Some(FastClock {
                round,
                counted,
                measured,
            })) = excess
            {
                let leaders: Vec<_> = leaders.iter().map(Principal::to_string).collect();
                let message = format!(
                    "round {round} advanced by {counted:.1?} within {measured:.1?}, led by {}",
                    leaders.join(" and ")
                );
                self.node.monitor.raise_alarm("fast_clock", message);
            }
            if is_current {
                leaders.drain(..leaders.len().saturating_sub(1));
            }
            sleep(CLOCK_CHECK_INTERVAL).await;
        }
    }
}
