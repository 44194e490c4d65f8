//! Decides how many uploads a node receives at once. The others wait at their banks, in order of arrival.
//!
//! Once a link, a CPU or a disk is saturated, a further upload adds no throughput. It only lengthens the queue in which
//! heartbeats, statuses, folds and syncs wait too. So the limit follows the measured queueing delay: it grows while that is
//! low, and shrinks while it is high. What remains of a delay at the lowest limit has another cause, and no longer counts.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::{
    RoundSettings,
    timeouts::{SLOW_COPY_DELAY, compute_body_window},
};

/// The interval between two calls of [`Admission::adjust_limit`].
pub const ADMISSION_INTERVAL: Duration = Duration::from_millis(250);
/// A fold, which moves as much as a body, then still meets its timeout beside the uploads.
const MAX_NETWORK_DELAY: Duration = Duration::from_millis(50);
/// The log of a coordinator on the same disk is then not slow.
const MAX_DISK_DELAY: Duration = Duration::from_millis(200);
const INITIAL_LIMIT: usize = 8;
const MIN_LIMIT: usize = 2;
/// From this share of the allowed delay on, the resource is saturated.
const SATURATED_PRESSURE: f64 = 0.5;

/// What a node has measured of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeLoad {
    /// The time until the first answer from another site. The node's CPU adds to it.
    pub round_trip: Duration,
    /// The time that a write of a body takes.
    pub write_time: Duration,
    /// The time by which the copies of its uploads are behind them. They go before new uploads.
    pub copy_delay: Duration,
}

/// The resource for which uploads wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
pub enum Bottleneck {
    /// The node's link, or its CPU.
    #[strum(to_string = "network link or CPU")]
    Network,
    /// Its disk.
    #[strum(to_string = "disk")]
    Disk,
}

/// The uploads from banks to one node, each with a key that grows with its arrival. Copies need no admission.
pub struct Admission {
    limit: usize,
    /// Each with the time for which its grant will count. The first part of the key is false if it resumes a body.
    waiting: BTreeMap<(bool, u64), Duration>,
    /// Each with the time until which it counts toward the limit.
    granted: BTreeMap<u64, Instant>,
    /// The round trip, the write time and the copy delay without a queue: the lowest since the node was last idle.
    baselines: [Duration; 3],
    /// The latest resource that was saturated, since the queue was last empty.
    bottleneck: Option<Bottleneck>,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            limit: INITIAL_LIMIT,
            waiting: BTreeMap::new(),
            granted: BTreeMap::new(),
            baselines: [Duration::MAX; 3],
            bottleneck: None,
        }
    }
}

impl Admission {
    /// Queues an upload. One that `resumes` a body precedes all new ones. Its grant counts for the default body window at most,
    /// so that no slow or silent bank keeps others waiting for longer.
    pub fn add_upload(&mut self, key: u64, resumes: bool, body_length: usize) {
        let body_window = compute_body_window(&RoundSettings::default(), body_length);
        self.waiting.insert((!resumes, key), body_window);
    }

    /// Removes an upload that has ended, with its copies.
    pub fn remove_upload(&mut self, key: u64) {
        self.granted.remove(&key);
        for is_new in [false, true] {
            self.waiting.remove(&(is_new, key));
        }
        if self.granted.is_empty() && self.waiting.is_empty() {
            *self = Self::default();
        }
    }

    /// Returns the uploads that may start now. Call it after every other change.
    pub fn grant_uploads(&mut self, now: Instant) -> Vec<u64> {
        self.granted.retain(|_, expires_at| now < *expires_at);
        let mut keys = Vec::new();
        while self.granted.len() < self.limit
            && let Some(((_, key), body_window)) = self.waiting.pop_first()
        {
            self.granted.insert(key, now + body_window);
            keys.push(key);
        }
        self.bottleneck.take_if(|_| self.waiting.is_empty());
        keys
    }

    /// Returns the saturated resource for which uploads wait, and their number.
    pub fn get_backlog(&self) -> Option<(Bottleneck, usize)> {
        Some((self.bottleneck?, self.waiting.len()))
    }

    /// Moves the limit by one step.
    pub fn adjust_limit(&mut self, load: NodeLoad) {
        let samples = [load.round_trip, load.write_time, load.copy_delay];
        self.baselines = [0, 1, 2].map(|index| self.baselines[index].min(samples[index]));
        let network = (samples[0] - self.baselines[0]).div_duration_f64(MAX_NETWORK_DELAY);
        let network =
            network.max((samples[2] - self.baselines[2]).div_duration_f64(SLOW_COPY_DELAY));
        let disk = (samples[1] - self.baselines[1]).div_duration_f64(MAX_DISK_DELAY);
        let (pressure, count) = (network.max(disk), self.granted.len());
        if pressure >= SATURATED_PRESSURE {
            self.bottleneck = Some(match disk > network {
                true => Bottleneck::Disk,
                false => Bottleneck::Network,
            });
        }
        let factor = pressure.recip().clamp(0.75, 2.0);
        if pressure <= 1.0 {
            if !self.waiting.is_empty() {
                self.limit = self.limit.max((count as f64 * factor).ceil() as usize);
            }
        } else if count <= MIN_LIMIT {
            self.baselines = samples;
        } else {
            self.limit = ((count.min(self.limit) as f64 * factor) as usize).max(MIN_LIMIT);
        }
    }
}
