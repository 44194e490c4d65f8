//! The configuration of openraft.

use std::time::Duration;

use openraft::{Config, SnapshotPolicy};
use proofgate_core::timeouts::AdaptiveTimeout;

/// A snapshot is taken after a round once the log has this many new entries, and during a round at the maximum.
pub(super) const SNAPSHOT_ENTRIES: std::ops::RangeInclusive<u64> = 1_000..=200_000;

pub(super) fn create_config(election_timeout: Duration) -> Config {
    let election_timeout_ms = election_timeout.as_millis() as u64;
    // The replica's own timer runs the elections. These limits also end a read barrier, the writes of a
    // leader without a quorum, and a successor's wait for its log, so they must not be the first to expire.
    let max_lease_ms = election_timeout_ms * u64::from(AdaptiveTimeout::MAX_FACTOR);
    Config {
        cluster_name: "proofgate".into(),
        heartbeat_interval: election_timeout_ms * 2 / 9,
        // Entries show that the leader is up, so a busy follower gets no heartbeat.
        heartbeat_min_interval: Some(election_timeout_ms / 9),
        election_timeout_min: max_lease_ms * 2 / 3,
        election_timeout_max: max_lease_ms,
        enable_pre_vote: Some(true),
        // Otherwise a restarted leader raises its term without a pre-vote, which deposes its successor.
        enable_leader_restore: Some(false),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(*SNAPSHOT_ENTRIES.end()),
        replication_lag_threshold: *SNAPSHOT_ENTRIES.end(),
        max_in_snapshot_log_to_keep: 256,
        backoff: Some("50ms 100ms 200ms 200ms".into()),
        ..Config::default()
    }
}
