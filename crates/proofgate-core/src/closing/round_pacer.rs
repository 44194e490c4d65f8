//! Limits how fast rounds follow one another, by a coordinator's own monotonic clock.
//!
//! Every certificate is kept for good, and an eviction reads all of them. A lying leader controls round time,
//! and could otherwise end rounds as fast as the others sign.

use std::time::Duration;

use crate::{Announcement, Digest};

/// The number of rounds that may open at once. A coordinator whose log lags sees several in quick succession.
pub const MAX_ROUND_BURST: u32 = 8;
/// The long-term limit on the rounds per round duration. Under an honest leader there are 1.11 at most.
const MAX_ROUNDS_PER_DURATION: f64 = 2.0;

/// A token bucket of rounds. An operator's order fills it, since an order can end a round at any time.
#[derive(Default)]
pub struct RoundPacer {
    /// The latest admitted round, and the head of the operators' chain that it names.
    latest: Option<(u64, Option<Digest>)>,
    token_count: f64,
    updated_at: Duration,
}

impl RoundPacer {
    /// Returns whether the coordinator may sign statements of the round of `announcement` at time `now`.
    pub fn admit_round(&mut self, announcement: &Announcement, now: Duration) -> bool {
        let (round, head) = (announcement.round, announcement.operator_chain);
        let capacity = f64::from(MAX_ROUND_BURST);
        self.token_count = match self.latest {
            Some((latest_round, _)) if round <= latest_round => return true,
            Some((_, latest_head)) if head == latest_head => {
                let elapsed_ms = now.saturating_sub(self.updated_at).as_secs_f64() * 1e3;
                let duration_count = elapsed_ms / announcement.duration_ms.max(1) as f64;
                (self.token_count + duration_count * MAX_ROUNDS_PER_DURATION).min(capacity)
            }
            _ => capacity,
        };
        self.updated_at = now;
        let is_admitted = self.token_count >= 1.0;
        if is_admitted {
            self.token_count -= 1.0;
            self.latest = Some((round, head));
        }
        is_admitted
    }
}
