//! Starts an election as soon as a silent leader's lease has expired, and backs off after failed ones.
//!
//! openraft ties the lease to its longest election timeout, and a follower waits for both in turn. The
//! lease must cover two round trips between distant coordinators, so that timer alone would take
//! almost twice `election_timeout`. It still repeats an election that has failed, but its timeout never
//! grows, so each election would interrupt the previous one while votes are slow to store.

use std::{convert::Infallible, sync::Arc, time::Duration};

use openraft::async_runtime::WatchReceiver;
use tokio::time::timeout;

use super::{LogId, Replica, log_store::VoteWrite};

/// The delay after the lease. Its start lets the other followers' leases expire too.
const DELAY_RANGE_MS: std::ops::Range<u64> = 50..200;
/// From one write of a vote until the winner's first entry, an election takes this many further writes in turn.
const ELECTION_WRITE_COUNT: u32 = 4;
const MAX_DOUBLING_COUNT: u64 = 4;

impl Replica {
    pub async fn run_elections(self: Arc<Self>) -> Infallible {
        tokio::select! {
            never = self.watch_leader() => never,
            never = self.back_off_elections() => never,
        }
    }

    /// Starts a pre-vote, unless elections are backing off. It changes nothing while a majority hears from a leader.
    pub(super) async fn start_election(&self) {
        if self.raft.runtime_config().is_elect_enabled() {
            _ = self.raft.trigger().elect(true).await;
        }
    }

    async fn watch_leader(&self) -> Infallible {
        let mut appends = self.appends.subscribe();
        loop {
            _ = appends.changed().await;
            let delay = Duration::from_millis(rand::random_range(DELAY_RANGE_MS));
            let silence = self.node.config.election_timeout + delay;
            while timeout(silence, appends.changed()).await.is_ok() {}
            self.start_election().await;
        }
    }

    /// After each write of the vote, starts no election until that term has had the time to commit an entry.
    async fn back_off_elections(&self) -> Infallible {
        let mut writes = self.log.subscribe_to_vote_writes();
        _ = writes.changed().await;
        loop {
            let write = *writes.borrow_and_update();
            self.raft.runtime_config().elect(false);
            let resume = async {
                self.wait_for_backoff(write).await;
                self.raft.runtime_config().elect(true);
                std::future::pending().await
            };
            tokio::select! {
                _ = writes.changed() => {}
                never = resume => return never,
            }
        }
    }

    async fn wait_for_backoff(&self, VoteWrite { term, duration }: VoteWrite) {
        let Some(write_duration) = duration else {
            return std::future::pending().await;
        };
        let get_term = |log_id: Option<LogId>| log_id.map_or(0, |it| it.leader_id.term);
        let applied_term = get_term(self.raft.metrics().borrow_watched().last_applied);
        let failed_term_count = term.saturating_sub(applied_term + 1);
        let backoff = failed_term_count
            .checked_sub(1)
            .map_or(Duration::ZERO, |count| {
                self.node.config.election_timeout / 2 * (1 << count.min(MAX_DOUBLING_COUNT))
            });
        let backoff = backoff
            .max(write_duration.min(self.node.config.election_timeout * 2) * ELECTION_WRITE_COUNT);
        let wait = self
            .raft
            .wait(Some(backoff.mul_f64(rand::random_range(1.0..2.0))));
        _ = wait
            .metrics(
                |it| get_term(it.last_applied) >= term,
                "an entry of the term",
            )
            .await;
    }
}
