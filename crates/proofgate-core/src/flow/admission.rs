//! Decides how many uploads a node receives at once. The others wait at their banks, in order of arrival.
//!
//! Once a link, a CPU, a disk, the verifiers or the log is saturated, a further upload adds no throughput. It only lengthens the queue in which
//! heartbeats, statuses, folds and syncs wait too. So the limit follows the measured queueing delay: it grows while that is
//! low, and shrinks while it is high. What remains of a delay at the lowest limit has another cause, and no longer counts.
//!
//! Banks are spread evenly over the nodes, whose speeds differ. So a node with a standing queue refers banks to nodes without one.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::{
    Principal, RoundSettings,
    timeouts::{SLOW_COPY_DELAY, compute_body_window},
};

use super::{EAGER_BYTES, MAX_STATUS_INTERVAL, STATUS_INTERVAL};

/// The interval between two calls of [`Admission::adjust_limit`].
pub const ADMISSION_INTERVAL: Duration = Duration::from_millis(250);
/// A fold, which moves as much as a body, then still meets its timeout beside the uploads.
const MAX_NETWORK_DELAY: Duration = Duration::from_millis(50);
/// The log of a coordinator on the same disk is then not slow.
const MAX_DISK_DELAY: Duration = Duration::from_millis(200);
/// The same for the wait for a verifier, and for the time that a commit takes. Evidence then still arrives in time.
const MAX_EVIDENCE_DELAY: Duration = Duration::from_millis(400);
/// The limit counts large bodies. This many small ones count as one, since they are efficient only in batches.
const LARGE_BODY_WEIGHT: usize = 16;
const INITIAL_LIMIT: usize = 8;
const MIN_LIMIT: usize = 2;
/// The statuses of waiting uploads become rarer, until all together are no more than this.
const MAX_STATUSES_PER_SECOND: u32 = 500;
/// From this share of the allowed delay on, the resource is saturated.
const SATURATED_PRESSURE: f64 = 0.5;
/// The uploads that one step refers to each idle node. That node must report a queue before it gets far more than it can take.
const REFERRALS_PER_NODE: usize = 2;

/// What a node has measured of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeLoad {
    /// The time until the first answer from another site. The node's CPU adds to it.
    pub round_trip: Duration,
    /// The time that a write of a body takes.
    pub write_time: Duration,
    /// The time by which the copies of its uploads are behind them. They go before new uploads.
    pub copy_delay: Duration,
    /// The time for which its oldest proof has waited for a verifier.
    pub verifier_delay: Duration,
    /// The time that the coordinators take to commit one of its batches, or to check its mask claims if that is longer. It is zero before that is known.
    pub commit_time: Duration,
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
    /// The verifiers of its site.
    #[strum(to_string = "verifiers")]
    Verifiers,
    /// The coordinators' CPUs, disks or links.
    #[strum(to_string = "coordinators")]
    Coordinators,
}

/// The uploads from banks to one node, each with a key that grows with its arrival. Copies need no admission.
pub struct Admission {
    limit: usize,
    /// The first part of the key is false if it resumes a body.
    waiting: BTreeMap<(bool, u64), WaitingUpload>,
    /// Each with the time until which it counts toward the limit, and its weight.
    granted: BTreeMap<u64, (Instant, usize)>,
    /// The delays without a queue: the lowest since the node was last idle.
    baselines: [Duration; 5],
    /// The latest resource that was saturated, since the queue was last empty.
    bottleneck: Option<Bottleneck>,
}

struct WaitingUpload {
    body_length: usize,
    queued_at: Instant,
    referral: Option<Principal>,
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            limit: INITIAL_LIMIT,
            waiting: BTreeMap::new(),
            granted: BTreeMap::new(),
            baselines: [Duration::MAX; 5],
            bottleneck: None,
        }
    }
}

impl Admission {
    /// Queues an upload. One that `resumes` a body precedes all new ones. Its grant counts for the default body window at most,
    /// so that no slow or silent bank keeps others waiting for longer.
    pub fn add_upload(&mut self, key: u64, resumes: bool, body_length: usize, now: Instant) {
        let upload = WaitingUpload {
            body_length,
            queued_at: now,
            referral: None,
        };
        self.waiting.insert((!resumes, key), upload);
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
        self.granted.retain(|_, (expires_at, _)| now < *expires_at);
        let (mut keys, mut total_weight) = (Vec::new(), self.sum_weights());
        while total_weight < self.limit * LARGE_BODY_WEIGHT
            && let Some(((_, key), WaitingUpload { body_length, .. })) = self.waiting.pop_first()
        {
            let body_window = compute_body_window(&RoundSettings::default(), body_length);
            let weight = if body_length > EAGER_BYTES {
                LARGE_BODY_WEIGHT
            } else {
                1
            };
            self.granted.insert(key, (now + body_window, weight));
            total_weight += weight;
            keys.push(key);
        }
        self.bottleneck.take_if(|_| self.waiting.is_empty());
        keys
    }

    fn sum_weights(&self) -> usize {
        self.granted.values().map(|it| it.1).sum()
    }

    /// Returns the number of uploads that wait.
    pub fn count_waiting(&self) -> usize {
        self.waiting.len()
    }

    /// Refers the last uploads of a standing queue to `idle_nodes`. Each keeps its position until its bank leaves.
    /// A small body costs less than the handshake of a move.
    pub fn refer_uploads(&mut self, idle_nodes: &[Principal], now: Instant) {
        let first = self.waiting.range((true, 0)..).next();
        if first.is_none_or(|it| now - it.1.queued_at < ADMISSION_INTERVAL * 2) {
            return;
        }
        let uploads = self.waiting.range_mut((true, 0)..).map(|it| it.1).rev();
        let uploads = uploads.filter(|it| it.referral.is_none() && it.body_length > EAGER_BYTES);
        for (upload, node) in uploads.zip(idle_nodes.repeat(REFERRALS_PER_NODE)) {
            upload.referral = Some(node);
        }
    }

    /// Returns the node to which the waiting upload with `key` is referred.
    pub fn find_referral(&self, key: u64) -> Option<Principal> {
        self.waiting.get(&(true, key))?.referral
    }

    /// Returns the time until the next status of an upload that has waited for `duration`.
    pub fn compute_status_interval(&self, duration: Duration) -> Duration {
        let interval = Duration::from_secs(self.waiting.len() as u64) / MAX_STATUSES_PER_SECOND;
        (interval.min(duration)).clamp(STATUS_INTERVAL, MAX_STATUS_INTERVAL)
    }

    /// Returns the saturated resource for which uploads wait, and their number.
    pub fn get_backlog(&self) -> Option<(Bottleneck, usize)> {
        Some((self.bottleneck?, self.waiting.len()))
    }

    /// Moves the limit by one step.
    pub fn adjust_limit(&mut self, load: NodeLoad) {
        let delays = [
            (load.round_trip, MAX_NETWORK_DELAY, Bottleneck::Network),
            (load.copy_delay, SLOW_COPY_DELAY, Bottleneck::Network),
            (load.write_time, MAX_DISK_DELAY, Bottleneck::Disk),
            (
                load.verifier_delay,
                MAX_EVIDENCE_DELAY,
                Bottleneck::Verifiers,
            ),
            (
                load.commit_time,
                MAX_EVIDENCE_DELAY,
                Bottleneck::Coordinators,
            ),
        ];
        let (samples, count) = (
            delays.map(|it| it.0),
            self.sum_weights().div_ceil(LARGE_BODY_WEIGHT),
        );
        let (mut pressure, mut bottleneck) = (0.0, None);
        for ((sample, limit, resource), baseline) in delays.into_iter().zip(&mut self.baselines) {
            if sample.is_zero() && resource == Bottleneck::Coordinators {
                continue;
            }
            *baseline = sample.min(*baseline);
            let share = (sample - *baseline).div_duration_f64(limit);
            if share > pressure {
                (pressure, bottleneck) = (share, Some(resource));
            }
        }
        if pressure >= SATURATED_PRESSURE {
            self.bottleneck = bottleneck;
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
