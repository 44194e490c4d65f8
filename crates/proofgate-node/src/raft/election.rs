//! Starts an election as soon as a silent leader's lease has expired.
//!
//! openraft ties the lease to its longest election timeout, and a follower waits for both in turn. The
//! lease must cover two round trips between distant coordinators, so that timer alone would take
//! almost twice `election_timeout`. It still repeats an election that has failed.

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::time::timeout;

use super::Replica;

/// The delay after the lease. Its start lets the other followers' leases expire too.
const DELAY_RANGE_MS: std::ops::Range<u64> = 50..200;

impl Replica {
    pub async fn watch_leader(self: Arc<Self>) -> Infallible {
        let mut appends = self.appends.subscribe();
        loop {
            _ = appends.changed().await;
            let delay = Duration::from_millis(rand::random_range(DELAY_RANGE_MS));
            let silence = self.node.config.election_timeout + delay;
            while timeout(silence, appends.changed()).await.is_ok() {}
            // A pre-vote changes nothing while a majority hears from a leader.
            _ = self.raft.trigger().elect(true).await;
        }
    }
}
