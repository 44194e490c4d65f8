//! The timeouts of round time, liveness and closing, derived from the settings and from the measured
//! round trip between coordinators. Their relations are asserted here.

mod bodies;
mod calls;
mod election;
mod estimate;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

pub use self::{
    bodies::*,
    calls::*,
    election::ElectionTimer,
    estimate::{AdaptiveTimeout, Backoff, SteadyDelay, UsualDelay},
};
pub use crate::settings::MIN_SILENCE_TIMEOUT;

/// The interval between ticks, unless a commit takes longer.
pub const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// The pause between the answer to a node's heartbeat and its next one.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Until this long before the deadline, nothing is urgent, and ticks and heartbeats are rarer.
pub const QUIET_MARGIN: Duration = Duration::from_secs(6);
/// The interval between ticks until [`QUIET_MARGIN`], and between heartbeats while no node has an upload.
pub const QUIET_TICK_INTERVAL: Duration = Duration::from_millis(800);
/// The interval at which a node polls each coordinator while it has uploads, or the deadline is near.
pub const COORDINATOR_POLL_INTERVAL: Duration = Duration::from_millis(300);
/// The pause between those polls at other times, and between other periodic tasks.
pub const QUIET_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A coordinator whose answers are later than usual by this much is slow, unless all are.
pub const SLOW_COORDINATOR_DELAY: Duration = Duration::from_millis(200);
/// No leader hands over earlier after its election, in case leading is what makes it slow.
pub const MIN_LEADERSHIP_DURATION: Duration = Duration::from_secs(5);
/// A holder whose copies are behind by this much is slow, unless most are.
pub const SLOW_COPY_DELAY: Duration = Duration::from_millis(400);
/// A measurement of a node's transfers counts for this long. While bodies are due, it is repeated before then.
pub const PARTNER_DELAY_WINDOW: Duration = Duration::from_secs(30);
/// A coordinator's disk is slow if both syncs of its latest write to the log took this long.
pub const SLOW_SYNC_DURATION: Duration = Duration::from_millis(400);
/// A node that has been silent for this long is down, and gets no new work.
pub const NODE_DOWN_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A node that has been silent for this long is lost: it extends no deadline, and its copies of
/// bodies no longer count. Banks check their coordinator within this time before the deadline.
pub const NODE_LOST_TIMEOUT: Duration = Duration::from_secs(3);
/// An upload or an overdue call that gets no answer for this long has stalled, and its connection is checked.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// A dial that gets no answer is replaced after at most this time and one round trip.
pub const DIAL_INTERVAL: Duration = Duration::from_millis(400);
/// While an upload is stalled, its bank asks a further node for its offset at this interval. The second is a coordinator.
pub const OFFSET_QUERY_INTERVAL: Duration = Duration::from_millis(750);
/// A client's longer round trip counts as this one: a busy machine or a lost packet has delayed the handshake.
pub const MAX_CLIENT_ROUND_TRIP: Duration = Duration::from_millis(400);
/// A new connection takes this many round trips until the first bytes of an upload arrive.
pub const RECONNECT_ROUND_TRIP_COUNT: u32 = 4;
/// The most bytes of a sum that a coordinator requests at once. They fill 1 Gbit/s at a round trip of 250 ms.
pub const SUM_WINDOW_BYTES: usize = 32 << 20;
/// A coordinator holds a poll for a signature or a key this long, and then answers that it has none.
pub const POLL_DURATION: Duration = Duration::from_secs(2);
/// The timeout of such a poll.
pub const POLL_TIMEOUT: Duration = POLL_DURATION.saturating_mul(2);
/// The timeout of one shard of a mask sum, or of its key. Other holders are asked long before.
pub const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
/// After a failed audit, the next one starts when the leader has replaced the sum, or after this long.
pub const AUDIT_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The interval at which each coordinator compares round time with its own clock.
pub const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// The mean time between the batches of one step of a node, under load.
pub const BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// The mean time between the read barriers of a coordinator, under load.
pub const READ_INTERVAL: Duration = Duration::from_millis(40);
/// The most submissions in one batch of a node.
pub const MAX_BATCH_SUBMISSIONS: usize = 64;
/// A verifier's poll for proofs returns empty after this long.
pub const VERIFIER_POLL_TIMEOUT: Duration = Duration::from_secs(10);
/// A round that makes no progress for this long raises an alarm.
pub const STALL_ALARM_TIMEOUT: Duration = Duration::from_secs(10);
/// A longer measured round trip counts as this one, so no node can inflate the timeouts further.
pub const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A node's round trip to the leader is the minimum over this time. Until then, the timeouts are too short for a longer path.
pub const ROUND_TRIP_WINDOW: Duration = Duration::from_secs(15);
/// A coordinator's delay is measured against its fastest answer within this time.
pub const DELAY_BASELINE_WINDOW: Duration = Duration::from_secs(600);
/// Once a majority has answered, an eviction goes on without a member that is silent for this long.
pub const EVICTION_ABSENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A signer seals rounds again if the eviction that asked it not to is silent for this long.
pub const SEAL_LIMIT_TIMEOUT: Duration = EVICTION_ABSENCE_TIMEOUT.saturating_mul(2);

const MAX_VERIFICATION_INTERVAL: Duration = Duration::from_millis(240);
/// The least rate, in bytes of bodies per second, at which a verifier or a key holder works.
const MIN_CHECK_RATE: f64 = 200e6;
const BASE_FINISH_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_MODEL_STORE_RATE: u64 = 100_000_000;
const BASE_BLOB_STORE_TIMEOUT: Duration = Duration::from_secs(120);
/// The least rates, in bytes per second, at which a holder reads bodies and sends their sum.
const MIN_SUM_RATE: f64 = 50e6;
const MIN_TRANSFER_RATE: f64 = 10e6;
/// A healthy holder exceeds those rates by this factor.
const HEALTHY_RATE_FACTOR: f64 = 10.0;
/// A mask sum that arrives at fewer bytes per second is hedged to other holders.
const MIN_RELEASE_RATE: f64 = 30e6;
const MIN_PREFETCH_DELAY: Duration = Duration::from_millis(100);

/// The timeouts that depend on the round trip between coordinators.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// The round trip, at most [`MAX_ROUND_TRIP`].
    pub round_trip: Duration,
    /// The timeout of a commit, which the leader measures.
    pub commit: Duration,
    /// The time by which a body is usually late between two nodes, beyond [`SLOW_COPY_DELAY`]. Only thin links cause any.
    pub transfer_delay: Duration,
    /// The most that one tick advances round time. A longer tick is an outage.
    pub max_tick: Duration,
    /// The wait at the deadline for a coordinator to log the headers that it has received.
    pub header_flush: Duration,
    /// A coordinator that takes this long to log a header is overloaded.
    pub slow_header: Duration,
    /// A node that has been silent for this long may have left banks' requests unanswered.
    pub node_suspect: Duration,
    /// The silence of the leader after which a node calls the other coordinators too.
    pub leader_search: Duration,
    /// The wait for the key of a mask sum, from the seal's majority on, if its holder has not signed the seal.
    pub straggler_key: Duration,
    /// A follower proposes a certificate if the log still lacks it this long after its majority.
    pub certificate_commit: Duration,
}

impl Timeouts {
    /// Derives the timeouts from the longest round trip between the leader and a coordinator.
    pub fn from_round_trip_ms(round_trip_ms: u32) -> Self {
        let round_trip = Duration::from_millis(round_trip_ms.into()).min(MAX_ROUND_TRIP);
        let derive = |base_ms, round_trip_count: u32| {
            Duration::from_millis(base_ms) + round_trip * round_trip_count
        };
        let timeouts = Self {
            round_trip,
            commit: COMMIT_TIMEOUT,
            transfer_delay: Duration::ZERO,
            max_tick: derive(1_000, 6),
            header_flush: derive(350, 4),
            slow_header: derive(750, 6),
            node_suspect: derive(500, 1),
            leader_search: derive(300, 1),
            straggler_key: derive(25, 2),
            certificate_commit: derive(100, 2),
        };
        timeouts.assert_relations();
        timeouts
    }

    /// Sets the timeout of a commit, within the range that a leader can measure.
    pub fn with_commit_timeout(self, commit: Duration) -> Self {
        let commit = commit.clamp(COMMIT_TIMEOUT, COMMIT_TIMEOUT * AdaptiveTimeout::MAX_FACTOR);
        Self { commit, ..self }
    }

    /// Returns the wait of an upload for its admission, and for its batch. That outlasts a commit that a failed leader
    /// has left unanswered and its repetition, so a new leader makes no bank upload again.
    pub fn compute_leader_change_timeout(&self) -> Duration {
        // The wait for a leader takes one lease, which is below a third of the commit timeout.
        self.commit * 5 / 3
    }

    /// Returns the least round trip whose `max_tick` is well above `commit_duration`, so that round time runs on
    /// slow disks as it does between distant sites.
    pub fn compute_commit_round_trip_ms(commit_duration: Duration) -> u32 {
        let excess = commit_duration.saturating_sub(Duration::from_millis(500));
        (excess / 6).min(MAX_ROUND_TRIP).as_millis() as u32
    }

    /// Returns the time after which a holder that adds `body_count` masked updates of `sum_length` bytes
    /// is late, if a range that was requested has not arrived.
    pub fn compute_range_timeout(&self, body_count: usize, sum_length: usize) -> Duration {
        let window = compute_share_duration(body_count, sum_length.min(SUM_WINDOW_BYTES));
        // The call may have to open a connection.
        let latency = self.node_suspect + self.round_trip * 3;
        // On thin links, a sum for each coordinator shares the holder's link with as many bodies.
        latency + window.div_f64(HEALTHY_RATE_FACTOR) + self.transfer_delay * 8
    }

    /// Returns the time from the request for a mask sum of `sum_length` bytes until other holders are
    /// asked too, if only `received_bytes` have arrived.
    pub fn compute_release_timeout(&self, sum_length: usize, received_bytes: usize) -> Duration {
        self.compute_range_timeout(0, sum_length)
            + Duration::from_secs_f64(received_bytes as f64 / MIN_RELEASE_RATE)
    }

    /// Returns the least time that a holder waits for its site's verdict on a body of `body_length` bytes. The
    /// leader then leases the submission.
    pub fn compute_verdict_timeout(&self, body_length: usize) -> Duration {
        /// The batch that is running, and the proof's own.
        const QUEUED_BODY_COUNT: f64 = 16.0;
        self.node_suspect
            + self.round_trip
            + Duration::from_secs_f64(QUEUED_BODY_COUNT * body_length as f64 / MIN_CHECK_RATE)
    }

    /// Returns the mean time between the batches of a verifier under load, `remaining` before the deadline.
    /// A batch shares one multiplication of `generator_count` points, which costs several times as much as a proof.
    pub fn compute_verification_interval(
        &self,
        generator_count: usize,
        body_length: usize,
        remaining: Duration,
    ) -> Duration {
        /// At this interval, the shared multiplication takes about 5% of a core.
        const INTERVAL_PER_GENERATOR: Duration = Duration::from_micros(32);
        /// At this fraction of it, the multiplication takes one core, and more batches would only delay each other.
        const MIN_INTERVAL_DIVISOR: u32 = 20;
        let interval = INTERVAL_PER_GENERATOR * generator_count as u32;
        // The mean wait is half of this: a small part of a receipt, which takes the upload and several round trips.
        let latency_limit = self.round_trip / 2 + compute_upload_time(body_length) / 2;
        (interval.min(latency_limit).min(compute_slack(remaining)))
            .max(interval / MIN_INTERVAL_DIVISOR)
            .clamp(BATCH_INTERVAL, MAX_VERIFICATION_INTERVAL)
    }

    /// Returns the least time after which further key holders are asked for the claims of `byte_count` bytes of
    /// bodies. `first_latency` is that of the first holder, which has the most to check and shows the load.
    pub fn compute_claim_hedge_delay(
        &self,
        byte_count: usize,
        first_latency: Option<Duration>,
    ) -> Duration {
        const MARGIN: Duration = Duration::from_millis(20);
        // A hedge repeats the checks, so an idle first holder must not make a busy one seem late.
        let work = Duration::from_secs_f64(byte_count as f64 / MIN_CHECK_RATE);
        let expected = self.round_trip + work + first_latency.unwrap_or(MARGIN);
        MARGIN + 2 * expected
    }

    /// Returns the time for which the header of a small body waits to share the entry of its batch.
    pub fn compute_header_wait(&self) -> Duration {
        Duration::from_millis(30) + self.round_trip * 3 / 2
    }

    /// Returns the time within which the leader sees a bank that starts to reconnect. `silence_timeout` is the
    /// round's setting, and `bank_round_trip` is what the bank has reported.
    pub fn compute_reconnect_timeout(
        &self,
        silence_timeout: Duration,
        bank_round_trip: Duration,
    ) -> Duration {
        silence_timeout
            + bank_round_trip.min(MAX_CLIENT_ROUND_TRIP) * RECONNECT_ROUND_TRIP_COUNT
            + self.round_trip
    }

    fn assert_relations(&self) {
        // A commit waits for the AppendEntries in flight, and then for its own.
        let commit = self.round_trip * 2;
        let heartbeat_period = HEARTBEAT_INTERVAL + self.round_trip;
        // The margins below only grow with the bank's round trip.
        let bank_silence =
            STALL_TIMEOUT + self.compute_reconnect_timeout(MIN_SILENCE_TIMEOUT, Duration::ZERO);
        assert!(
            DIAL_INTERVAL + MAX_CLIENT_ROUND_TRIP / 2 + HEARTBEAT_INTERVAL < MIN_SILENCE_TIMEOUT,
            "a bank whose outage ends at the deadline must be seen before it counts as silent"
        );
        assert!(
            STALL_TIMEOUT + OFFSET_QUERY_INTERVAL + heartbeat_period < bank_silence,
            "a bank that reaches no ingest node must reach a coordinator before it counts as silent"
        );
        assert!(
            TICK_INTERVAL + self.header_flush + commit < self.max_tick,
            "a flush that times out must not count as an outage"
        );
        assert!(
            self.round_trip * 2 + commit < self.header_flush.min(self.slow_header),
            "a healthy follower must have time to forward a header and to answer"
        );
        assert!(
            heartbeat_period < self.leader_search.min(self.node_suspect),
            "a healthy node must not be suspected between two heartbeats"
        );
        assert!(
            QUIET_TICK_INTERVAL + commit < self.max_tick,
            "a quiet cluster must not look like a failed one"
        );
        assert!(
            QUIET_TICK_INTERVAL * 2 + NODE_LOST_TIMEOUT < QUIET_MARGIN,
            "a node that fails in a quiet cluster must be lost by the deadline"
        );
        assert!(
            self.node_suspect < NODE_DOWN_TIMEOUT && NODE_DOWN_TIMEOUT < NODE_LOST_TIMEOUT,
            "the stages of a node's silence must be in order"
        );
        assert!(
            NODE_DOWN_TIMEOUT + heartbeat_period < bank_silence,
            "a node's failure must be detected before its banks count as silent"
        );
        assert!(
            STALL_TIMEOUT + DIAL_INTERVAL + heartbeat_period < bank_silence,
            "a bank whose upload stalls must poll a further coordinator before it counts as silent"
        );
    }
}

/// Returns the time for which the accepted set of a round with pending submissions must not grow before
/// its mask sums of `sum_length` bytes are fetched. A further acceptance voids the transfer.
pub fn compute_prefetch_delay(sum_length: usize) -> Duration {
    let transfer = compute_share_duration(0, sum_length).div_f64(HEALTHY_RATE_FACTOR);
    transfer.max(MIN_PREFETCH_DELAY)
}

/// Returns how long before the deadline a bank at a distance of `round_trip` stops trying one coordinator at a time.
pub fn compute_broadcast_lead_time(round_trip: Duration) -> Duration {
    Duration::from_millis(300) + round_trip.min(MAX_CLIENT_ROUND_TRIP) * RECONNECT_ROUND_TRIP_COUNT
}

/// Returns the longest time to add `length` bytes of `body_count` bodies, and to send their sum.
fn compute_share_duration(body_count: usize, length: usize) -> Duration {
    let seconds_per_byte = body_count as f64 / MIN_SUM_RATE + 1.0 / MIN_TRANSFER_RATE;
    Duration::from_secs_f64(length as f64 * seconds_per_byte)
}

/// The minimum of the recent round trips to one peer, which excludes the time spent in queues.
#[derive(Default)]
pub struct RoundTripFilter {
    /// The samples that no later one undercuts, each with the time at which it expires.
    candidates: VecDeque<(Instant, Duration)>,
}

impl RoundTripFilter {
    /// Adds the duration of a call that has ended at `now`, and that counts for `lifetime`.
    pub fn record_sample(&mut self, sample: Duration, now: Instant, lifetime: Duration) {
        (self.candidates).retain(|&(expires_at, duration)| duration < sample && now < expires_at);
        self.candidates.push_back((now + lifetime, sample));
    }

    /// Returns the minimum, or 0 without a sample.
    pub fn get_minimum_ms(&self) -> u32 {
        let minimum = self.candidates.front();
        minimum.map_or(0, |(_, duration)| duration.as_millis() as u32)
    }
}

/// Returns the time without progress after which a closed round raises an alarm. Each coordinator
/// copies, hashes and writes the `model_length` bytes of the model before it signs.
pub fn compute_stall_timeout(model_length: u64) -> Duration {
    STALL_ALARM_TIMEOUT + Duration::from_secs(model_length / MIN_MODEL_STORE_RATE)
}

/// Returns the time that a sealed round gets to finish before an eviction freezes the signers. Each
/// fetches mask sums of about `model_length` bytes.
pub fn compute_finish_timeout(model_length: u64) -> Duration {
    BASE_FINISH_TIMEOUT + Duration::from_secs_f64(model_length as f64 / MIN_TRANSFER_RATE)
}

/// Returns the time that a coordinator gets to copy a blob of `length` bytes and make it durable.
pub fn compute_blob_store_timeout(length: u64) -> Duration {
    BASE_BLOB_STORE_TIMEOUT + Duration::from_secs_f64(length as f64 / MIN_TRANSFER_RATE)
}

/// The bytes per second that show the slowest supported link, of 1 Mbit/s, to be busy.
pub const MIN_LINK_RATE: f64 = 62_500.0;

/// Returns the longest time for the copies of a blob of `length` bytes, however they advance. They share one link.
pub fn compute_slow_copy_timeout(length: u64) -> Duration {
    const COPY_COUNT: f64 = 4.0;
    compute_blob_store_timeout(length)
        + Duration::from_secs_f64(COPY_COUNT * length as f64 / MIN_LINK_RATE)
}

/// Returns the most bodies of `body_length` bytes whose proofs a verifier gets at once.
pub fn count_batch_submissions(body_length: usize) -> usize {
    const MAX_BODY_BYTES: usize = 64 << 20;
    (MAX_BODY_BYTES / body_length).clamp(1, MAX_BATCH_SUBMISSIONS)
}

/// Returns the time in which a bank with 100 Mbit/s uploads `body_length` bytes.
fn compute_upload_time(body_length: usize) -> Duration {
    Duration::from_secs_f64(body_length as f64 / 12.5e6)
}

/// Returns the longest wait for a fuller batch that ends before the deadline, from which on every bank waits for
/// the last submission. `remaining` may be a tick and a heartbeat old.
fn compute_slack(remaining: Duration) -> Duration {
    remaining.saturating_sub(TICK_INTERVAL + HEARTBEAT_INTERVAL)
}

/// Returns the mean time between the log entries that carry submissions, under load and while a round is open.
/// Each entry costs every coordinator two syncs and two calls.
pub fn compute_entry_interval(body_length: usize, remaining: Duration) -> Duration {
    let latency_limit = (compute_upload_time(body_length) / 12).min(TICK_INTERVAL / 4);
    (latency_limit.min(compute_slack(remaining))).max(Duration::from_millis(12))
}

/// Returns the time after which a batch of proofs counts as hung: over 300 times what it needs on a free core.
pub fn compute_hang_timeout(dimension: usize) -> Duration {
    Duration::from_secs(10) + Duration::from_micros(50) * dimension as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relations_hold_for_every_round_trip() {
        for round_trip_ms in (0..=1_000).chain([u32::MAX]) {
            let timeouts = Timeouts::from_round_trip_ms(round_trip_ms);
            assert!(timeouts.round_trip <= MAX_ROUND_TRIP);
        }
    }

    #[test]
    fn verification_interval_follows_the_latency_and_leaves_time_for_the_verdict() {
        let hour = Duration::from_secs(3_600);
        for (round_trip_ms, generator_count, body_length, remaining, expected_ms) in [
            (0, 256, 55_000, hour, 4),
            (200, 256, 55_000, hour, 8),
            (0, 4_096, 750_000, hour, 30),
            (200, 4_096, 750_000, hour, 130),
            (0, 8_192, 6_000_000, hour, 240),
            (500, 65_536, 200_000_000, hour, 240),
            (0, 8_192, 6_000_000, Duration::from_millis(350), 50),
            (0, 8_192, 6_000_000, Duration::ZERO, 13),
            (0, 256, 55_000, Duration::ZERO, 4),
        ] {
            let timeouts = Timeouts::from_round_trip_ms(round_trip_ms);
            let interval =
                timeouts.compute_verification_interval(generator_count, body_length, remaining);
            assert_eq!(interval.as_millis(), expected_ms);
            assert!(interval * 4 < timeouts.compute_verdict_timeout(body_length));
        }
    }

    #[test]
    fn entries_of_large_bodies_are_further_apart_until_the_deadline_is_near() {
        for (body_length, remaining_ms, expected_ms) in [
            (55_000, 60_000, 12),
            (6_000_000, 60_000, 40),
            (60_000_000, 60_000, 50),
            (6_000_000, 300, 12),
        ] {
            let interval = compute_entry_interval(body_length, Duration::from_millis(remaining_ms));
            assert_eq!(interval.as_millis(), expected_ms);
        }
    }

    #[test]
    fn filter_ignores_queueing_and_follows_a_longer_path_after_its_window() {
        let mut filter = RoundTripFilter::default();
        let start = Instant::now();
        filter.record_sample(Duration::from_millis(20), start, ROUND_TRIP_WINDOW);
        for age in (1..=ROUND_TRIP_WINDOW.as_secs()).map(Duration::from_secs) {
            assert_eq!(filter.get_minimum_ms(), 20);
            filter.record_sample(Duration::from_millis(350), start + age, ROUND_TRIP_WINDOW);
        }
        assert_eq!(filter.get_minimum_ms(), 350);
    }
}
