//! Decides how many uploads a node receives at once. The others wait at their banks, in order of arrival.
//!
//! Once a link, a CPU, a disk, the verifiers or the log is saturated, a further upload adds no throughput. It only lengthens the queue in which
//! heartbeats, statuses, folds and syncs wait too. So the limit follows the measured queueing delay: it grows while that is
//! low, and shrinks while it is high. What remains of a delay at the lowest limit has another cause, and no longer counts.
//!
//! Whole bodies that wait for their copies delay nothing else, and keep the links to all sites busy. They have a bound of their own: what the
//! node completes in `QUEUE_STEP_COUNT` steps. Their number shows a backlog at once, whereas their age shows it only when it is too late.
//!
//! Banks are spread evenly over the nodes, whose speeds differ. So a node with a standing queue refers banks to nodes without one.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use crate::{Principal, RoundSettings, timeouts::compute_body_window};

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
/// The whole bodies that a node may always hold unfinished. With more, a slow node delays the end of a burst.
const MIN_QUEUE_LENGTH: f64 = 2.0;
/// The steps for which a whole body should wait, beyond the least that any has needed.
const QUEUE_STEP_COUNT: u32 = 6;
/// The share of the bodies that the queue lacks, or has in excess, by which one step moves the limit. A grant takes two steps to show.
const QUEUE_GAIN: f64 = 1.0 / 3.0;
/// An upload that is not whole after this many steps has shown its load.
const SLOW_UPLOAD_STEP_COUNT: u32 = 4;
/// The weight of the latest step in the average rate of completions.
const RATE_SMOOTHING: f64 = 0.125;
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
    granted: BTreeMap<u64, Grant>,
    /// The weight that has been completed in this step, and the average of the earlier steps.
    completed_weight: usize,
    completion_rate: f64,
    /// The fewest steps from a body's last byte to the end of its upload.
    min_step_count: Option<u32>,
    /// The delays without a queue: the lowest since the node was last idle.
    baselines: [Duration; 4],
    /// The latest resource that was saturated, since the queue was last empty.
    bottleneck: Option<Bottleneck>,
}

struct Grant {
    /// The time until which it counts toward the limit.
    expires_at: Instant,
    weight: usize,
    /// The steps since the grant.
    age: u32,
    /// The steps since the body's last byte.
    step_count: Option<u32>,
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
            completed_weight: 0,
            completion_rate: 0.0,
            min_step_count: None,
            baselines: [Duration::MAX; 4],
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

    /// Records that the body of the upload with `key` is whole.
    pub fn mark_received(&mut self, key: u64) {
        if let Some(grant) = self.granted.get_mut(&key) {
            grant.step_count = Some(0);
        }
    }

    /// Removes an upload that has ended, with its copies.
    pub fn remove_upload(&mut self, key: u64) {
        if let Some(grant) = self.granted.remove(&key)
            && let Some(count) = grant.step_count
        {
            self.completed_weight += grant.weight;
            self.min_step_count = Some(count.min(self.min_step_count.unwrap_or(count)));
        }
        for is_new in [false, true] {
            self.waiting.remove(&(is_new, key));
        }
        if self.granted.is_empty() && self.waiting.is_empty() {
            *self = Self::default();
        }
    }

    /// Returns the uploads that may start now. Call it after every other change.
    pub fn grant_uploads(&mut self, now: Instant) -> Vec<u64> {
        self.granted.retain(|_, grant| now < grant.expires_at);
        let (mut keys, mut total_weight) = (Vec::new(), self.sum_weights(|_| true));
        while total_weight < self.limit * LARGE_BODY_WEIGHT
            && let Some(((_, key), WaitingUpload { body_length, .. })) = self.waiting.pop_first()
        {
            let body_window = compute_body_window(&RoundSettings::default(), body_length);
            let weight = if body_length > EAGER_BYTES {
                LARGE_BODY_WEIGHT
            } else {
                1
            };
            let grant = Grant {
                expires_at: now + body_window,
                weight,
                age: 0,
                step_count: None,
            };
            self.granted.insert(key, grant);
            total_weight += weight;
            keys.push(key);
        }
        self.bottleneck.take_if(|_| self.waiting.is_empty());
        keys
    }

    fn sum_weights(&self, filter: fn(&&Grant) -> bool) -> usize {
        self.granted
            .values()
            .filter(filter)
            .map(|it| it.weight)
            .sum()
    }

    fn count_bodies(&self, filter: fn(&&Grant) -> bool) -> usize {
        self.sum_weights(filter).div_ceil(LARGE_BODY_WEIGHT)
    }

    /// Ends a step, and returns the number of whole bodies that should be unfinished.
    fn update_queue_target(&mut self) -> f64 {
        let completed = std::mem::take(&mut self.completed_weight) as f64;
        self.completion_rate += (completed - self.completion_rate) * RATE_SMOOTHING;
        for grant in self.granted.values_mut() {
            grant.age += 1;
            grant.step_count = grant.step_count.map(|count| count + 1);
        }
        let step_count = self.min_step_count.unwrap_or(0) + QUEUE_STEP_COUNT;
        let weight = self.completion_rate * f64::from(step_count);
        MIN_QUEUE_LENGTH + weight / LARGE_BODY_WEIGHT as f64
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
        let count = self.count_bodies(|_| true);
        // A large body that is whole no longer loads the node's own link.
        let link_count =
            self.count_bodies(|it| it.step_count.is_none() || it.weight < LARGE_BODY_WEIGHT);
        let (target, queue_length) = (
            self.update_queue_target(),
            self.count_bodies(|it| it.step_count.is_some()) as f64,
        );
        let queue_pressure = queue_length / target;
        // A recent grant has yet to show its load, so only uploads that their banks delay multiply the limit.
        let slow_count = match self.min_step_count {
            Some(_) => {
                self.count_bodies(|it| it.step_count.is_none() && it.age > SLOW_UPLOAD_STEP_COUNT)
                    / 2
            }
            None => self.count_bodies(|it| it.step_count.is_none()),
        };
        let step_size = (target * QUEUE_GAIN).max(slow_count as f64);
        let mut change = (1.0 - queue_pressure) * step_size;
        let (mut pressure, mut bottleneck) = (0.0, Bottleneck::Network);
        for ((sample, limit, resource), baseline) in delays.into_iter().zip(&mut self.baselines) {
            if sample.is_zero() && resource == Bottleneck::Coordinators {
                continue;
            }
            *baseline = sample.min(*baseline);
            let share = (sample - *baseline).div_duration_f64(limit);
            if share > pressure {
                (pressure, bottleneck) = (share, resource);
            }
            let user_count = match resource {
                Bottleneck::Network if share > 1.0 => link_count,
                _ => count,
            };
            if share > 1.0 && user_count <= MIN_LIMIT {
                *baseline = sample;
            }
            change = change.min(user_count.max(1) as f64 * (share.recip().clamp(0.75, 2.0) - 1.0));
        }
        if pressure >= SATURATED_PRESSURE {
            self.bottleneck = Some(bottleneck);
        } else if queue_pressure >= SATURATED_PRESSURE {
            self.bottleneck.get_or_insert(Bottleneck::Network);
        }
        if change < 0.0 {
            let limit = count.min(self.limit) as f64 + change;
            self.limit = (limit as usize).max(MIN_LIMIT);
        } else if !self.waiting.is_empty() {
            self.limit = self.limit.max(count + change.ceil() as usize);
        }
    }
}
