//! What a holder has seen of the nodes to which it copies bodies, and which of them gets the next copy.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use super::STATUS_INTERVAL;
use crate::{
    NodeRegistry, Principal,
    decision::VerifierSites,
    placement::{Placement, SLOW_FACTOR, find_median},
    timeouts::SLOW_COPY_DELAY,
};

/// A node that gets no copies because it is slow is tried again after this long.
pub const PARTNER_DELAY_WINDOW: Duration = Duration::from_secs(30);
/// A partner gets this long for its first status, or three times its recent delay if that is longer.
const MIN_FIRST_STATUS_TIMEOUT: Duration = Duration::from_millis(750);
/// A healthy copy is behind by this many round trips, which the handshake or TCP's slow start takes.
const COPY_ROUND_TRIP_COUNT: u32 = 5;
/// The delay is averaged over this time, so that a burst of catching up does not make a node slow.
const DELAY_TIME_CONSTANT: Duration = Duration::from_secs(1);
/// A partner that failed is tried last for this long, by which time the leader knows whether it is down.
const FAILURE_WINDOW: Duration = Duration::from_secs(2);

/// The partners of one holder.
#[derive(Default)]
pub struct Partners {
    /// The moving average of the time by which each partner is behind, and when it was last measured.
    delays: BTreeMap<Principal, (Duration, Instant)>,
    failed_at: BTreeMap<Principal, Instant>,
}

/// What a holder knows from the leader's view.
pub struct CopyContext<'a> {
    /// The holder.
    pub own: Principal,
    /// The nodes' sites.
    pub registry: &'a NodeRegistry,
    /// The nodes that take new bodies.
    pub placement: Placement,
    /// The ingest roles that are up and not drained.
    pub available: Vec<Principal>,
    /// The verifiers of each site.
    pub verifier_sites: &'a VerifierSites,
    /// The number of copies of a body, with the holder's.
    pub copy_count: usize,
}

impl Partners {
    /// Lists the recent delay of each partner, in milliseconds.
    pub fn list_delays(&mut self, now: Instant) -> Vec<(Principal, u32)> {
        (self.delays).retain(|_, (_, measured_at)| now - *measured_at < PARTNER_DELAY_WINDOW);
        let to_entry = |(&node, (delay, _)): (_, &(Duration, _))| (node, delay.as_millis() as u32);
        self.delays.iter().map(to_entry).collect()
    }

    /// Returns the recent delay of `node`, if it was measured.
    pub fn get_delay(&self, node: Principal) -> Option<Duration> {
        Some(self.delays.get(&node)?.0)
    }

    /// A final sample replaces the mean: that of a test transfer, or the one with which a copy is given up.
    pub fn record_delay(&mut self, node: Principal, delay: Duration, is_final: bool, now: Instant) {
        let (mean, measured_at) = self.delays.entry(node).or_insert((Duration::ZERO, now));
        let interval = (now - std::mem::replace(measured_at, now)).min(STATUS_INTERVAL);
        let weight = (interval.div_duration_f64(DELAY_TIME_CONSTANT)).max(is_final.into());
        *mean = mean.mul_f64(1.0 - weight) + delay.mul_f64(weight);
    }

    /// Returns the time that `target` gets for its first status, at the `round_trip` between sites.
    pub fn get_first_status_timeout(&self, target: Principal, round_trip: Duration) -> Duration {
        MIN_FIRST_STATUS_TIMEOUT.max(3 * self.get_delay(target).unwrap_or_default())
            + round_trip * COPY_ROUND_TRIP_COUNT
    }

    /// Returns the next node for a copy. `holders` receive the body or have stored it, and `tried` includes them.
    pub fn choose_partner(
        &mut self,
        context: &CopyContext,
        (holders, tried): (&[Principal], &[Principal]),
        count_copies: impl Fn(Principal) -> usize,
        now: Instant,
    ) -> Option<Principal> {
        let failed = tried.iter().filter(|node| !holders.contains(node));
        self.failed_at.extend(failed.map(|&node| (node, now)));
        let (own, get_site) = (context.own, |&node: &_| context.registry.get_site(node));
        let used_sites: Vec<_> = holders.iter().chain([&own]).filter_map(get_site).collect();
        let shares_site = |node| get_site(&node).is_some_and(|site| used_sites.contains(&site));
        let shares_verifier = |node| {
            let are_independent = |site| {
                (used_sites.iter()).all(|&used| context.verifier_sites.are_independent(used, site))
            };
            !get_site(&node).is_some_and(are_independent)
        };
        // The log counts a body only with copies at two sites. Nodes outside the ring are the last resort.
        let needs_other_site = holders.len() + 2 >= context.copy_count
            && used_sites.iter().all(|&site| site == used_sites[0]);
        let ring = context.placement.list_successors(own);
        (ring.iter().chain(&context.available).copied())
            .filter(|&node| node != own && !(needs_other_site && shares_site(node)))
            .filter(|node| !tried.contains(node))
            .min_by_key(|&node| {
                (
                    !ring.contains(&node),
                    shares_site(node),
                    self.has_failed(node, now),
                    shares_verifier(node),
                    count_copies(node),
                )
            })
    }

    /// Records that `target` lacks bytes that are `age` old, and returns whether its copy should be replaced.
    /// `get_context` returns `None` for a copy that was replaced before, since each replacement adds load.
    pub fn record_lag<'a>(
        &mut self,
        target: Principal,
        (age, round_trip): (Duration, Duration),
        get_context: impl FnOnce() -> Option<CopyContext<'a>>,
        now: Instant,
    ) -> bool {
        let delay = age.saturating_sub(round_trip * COPY_ROUND_TRIP_COUNT);
        let is_lagging = delay > SLOW_COPY_DELAY
            && get_context().is_some_and(|context| self.is_outlier(&context, target, delay, now));
        self.record_delay(target, delay, is_lagging, now);
        is_lagging
    }

    /// Returns whether `delay` of `target` is far above that of most partners at other sites. Under saturation every copy lags.
    fn is_outlier(
        &mut self,
        context: &CopyContext,
        target: Principal,
        delay: Duration,
        now: Instant,
    ) -> bool {
        let delays = self.list_delays(now);
        let is_alternative = |node| {
            context.registry.count_sites([context.own, target, node]) == 3
                && !self.has_failed(node, now)
        };
        let mut delays_ms: Vec<_> = (delays.into_iter())
            .filter_map(|(node, delay_ms)| is_alternative(node).then_some(delay_ms))
            .collect();
        !context.placement.is_busy(target)
            && context.placement.list_nodes().any(is_alternative)
            && Duration::from_millis(find_median(&mut delays_ms).into()) * SLOW_FACTOR < delay
    }

    fn has_failed(&self, node: Principal, now: Instant) -> bool {
        (self.failed_at.get(&node)).is_some_and(|&time| now - time < FAILURE_WINDOW)
    }
}
