//! What a holder has seen of the nodes to which it copies bodies, and which of them gets the next copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use super::STATUS_INTERVAL;
use crate::{
    NodeRegistry, Principal,
    decision::VerifierSites,
    detector::Placement,
    timeouts::{NODE_LOST_TIMEOUT, PARTNER_DELAY_WINDOW, SLOW_COPY_DELAY},
};

/// A healthy copy is behind by this many round trips, which the handshake or TCP's slow start takes.
const COPY_ROUND_TRIP_COUNT: u32 = 5;
/// TCP's slow start takes this many round trips for a test transfer.
const TEST_ROUND_TRIP_COUNT: u32 = 10;
/// With two late test transfers, the sender is the slow end.
const TESTED_PARTNER_COUNT: usize = 2;
/// A partner is slow only if its copies are this many times as late as those of another.
const LAG_FACTOR: u32 = 4;
/// This many downloads of banks can fill the holder's own link, so it then judges no partner.
const SATURATING_DOWNLOAD_COUNT: usize = 8;
/// Partners get copies in proportion to their idle cores within this range. A wider one oscillates in an overload:
/// journal/unequal-nodes.md.
const WEIGHED_MILLICORES: RangeInclusive<u32> = 200..=800;

/// The progress of a transfer that measures the path to a partner.
#[derive(Clone, Copy)]
pub struct TestTransfer {
    /// The receiver.
    pub partner: Principal,
    /// Its bytes.
    pub length: usize,
    /// The length of a body, which may be greater.
    pub body_length: usize,
    /// The time that it has taken so far. If it was cut short, the time that all its bytes would have taken.
    pub duration: Duration,
    /// Whether it has ended.
    pub has_ended: bool,
}

/// The partners of one holder.
#[derive(Default)]
pub struct Partners {
    /// The time by which each partner would be late with a body for lack of speed, and when that was measured.
    delays: BTreeMap<Principal, (Duration, Instant)>,
    /// The time by which the copies to each partner are behind, for whatever cause, and when that was measured.
    lags: BTreeMap<Principal, (Duration, Instant)>,
    /// The least delay of each test transfer in progress.
    running_tests: BTreeMap<Principal, Duration>,
    /// When large bodies, for which paths are tested, were last due or in transit.
    large_bodies_at: Option<Instant>,
    failed_at: BTreeMap<Principal, Instant>,
}

/// What a node has reported of its load.
#[derive(Clone, Copy, Debug, Default)]
pub struct PartnerLoad {
    /// The bytes of bodies that it receives per second.
    pub write_rate: u32,
    /// The idle cores of its machine, in thousandths.
    pub idle_millicores: u32,
    /// Whether uploads wait for it.
    pub is_busy: bool,
}

/// What a holder knows from the leader's view.
pub struct CopyContext<'a> {
    /// The holder.
    pub own: Principal,
    /// The nodes' sites.
    pub registry: &'a NodeRegistry,
    /// The nodes that take new bodies.
    pub placement: &'a Placement,
    /// The ingest roles that can store bodies, each with its load.
    pub loads: BTreeMap<Principal, PartnerLoad>,
    /// The round trip between sites.
    pub round_trip: Duration,
    /// The verifiers of each site.
    pub verifier_sites: &'a VerifierSites,
    /// The number of copies of a body, with the holder's.
    pub copy_count: usize,
    /// The number of blobs that banks are downloading from the holder.
    pub download_count: usize,
}

impl CopyContext<'_> {
    fn is_delivering(&self) -> bool {
        self.download_count >= SATURATING_DOWNLOAD_COUNT
    }

    /// Returns the rate of the bodies with which a transfer to `partner` shares its narrowest link. That is the link of
    /// the end that receives less, unless the other end is saturated.
    fn get_competing_rate(&self, partner: Principal) -> u32 {
        let [own_rate, partner_rate] = self.get_rates(partner);
        let loads = [self.own, partner].map(|node| self.loads.get(&node));
        let busy_rates =
            (loads.into_iter().flatten().filter(|it| it.is_busy)).map(|it| it.write_rate);
        busy_rates.fold(own_rate.min(partner_rate), u32::max)
    }

    /// Returns the write rates of the holder and of `partner`.
    fn get_rates(&self, partner: Principal) -> [u32; 2] {
        [self.own, partner].map(|node| self.loads.get(&node).map_or(0, |it| it.write_rate))
    }

    /// Returns `copy_count` relative to the idle cores of `node`. Copies are as slow as their banks, so their number
    /// alone shows a saturated machine only once it delays them.
    fn weigh_copies(&self, node: Principal, copy_count: usize) -> usize {
        let idle_millicores = self.loads.get(&node).map_or(0, |it| it.idle_millicores);
        let (least, most) = WEIGHED_MILLICORES.into_inner();
        copy_count * 1_000_000 / idle_millicores.clamp(least, most) as usize
    }

    /// Returns whether the copy to `target` should be replaced, after the nodes in `tried` have answered calls for it.
    pub fn should_move(&self, target: Principal, tried: &[Principal]) -> bool {
        let is_alternative =
            |node| !tried.contains(&node) && self.registry.count_sites([self.own, node]) == 2;
        self.placement.ejected.contains(&target) && self.placement.list_nodes().any(is_alternative)
    }
}

impl Partners {
    /// Lists the recent delay of each partner, in milliseconds.
    pub fn list_delays(&mut self, now: Instant) -> Vec<(Principal, u32)> {
        let is_recent = |sample: &(Duration, Instant)| now - sample.1 < PARTNER_DELAY_WINDOW;
        // Tests are compared with each other, so those of all nodes are kept while bodies flow, and expire together.
        (self.large_bodies_at).take_if(|time| now - *time >= PARTNER_DELAY_WINDOW);
        let has_tests = self.large_bodies_at.is_some();
        self.delays.retain(|_, it| has_tests || is_recent(it));
        self.lags.retain(|_, it| is_recent(it));
        let mut delays = BTreeMap::from_iter(self.delays.iter().map(|(&node, it)| (node, it.0)));
        if let Some(&least) = delays.values().min() {
            // A test in progress can show only that it is later than one that has ended.
            for (&node, &delay) in &self.running_tests {
                let known = delays.entry(node).or_insert(least);
                *known = delay.max(*known);
            }
        }
        // Small bodies have no tests, so the lags that are not the partner's fault are all there is to compare with.
        if !has_tests {
            for (&node, lag) in &self.lags {
                delays.entry(node).or_insert(lag.0.min(SLOW_COPY_DELAY));
            }
        }
        Vec::from_iter(
            delays
                .into_iter()
                .map(|(node, it)| (node, it.as_millis() as u32)),
        )
    }

    /// Records that large bodies are due or in transit.
    pub fn expect_large_bodies(&mut self, now: Instant) {
        self.large_bodies_at = Some(now);
    }

    /// Lists the partners that are due for a test transfer: the first ones at other sites, if they have no
    /// measurement or have long been unused, and those whose measurement has ejected an end and is no longer new.
    pub fn list_untested(&self, context: &CopyContext, now: Instant) -> Vec<Principal> {
        if context.is_delivering() {
            return Vec::new();
        }
        let (own, placement) = (context.own, context.placement);
        let first = (placement.list_successors(own).into_iter())
            .filter(|&node| context.registry.count_sites([own, node]) == 2)
            .take(TESTED_PARTNER_COUNT * usize::from(placement.contains(own)))
            .filter(|node| {
                let is_unused =
                    |time| now - time > PARTNER_DELAY_WINDOW && !self.lags.contains_key(node);
                self.delays.get(node).is_none_or(|it| is_unused(it.1))
            });
        let expiring = self.delays.iter().filter(|(node, (delay, measured_at))| {
            *delay > SLOW_COPY_DELAY
                && now - *measured_at > PARTNER_DELAY_WINDOW * 3 / 4
                && (placement.ejected.contains(node) || placement.ejected.contains(&own))
        });
        Vec::from_iter(BTreeSet::from_iter(first.chain(expiring.map(|it| *it.0))))
    }

    /// Records the duration of `test`, less the share of the bodies that have competed with it.
    pub fn record_test(&mut self, context: &CopyContext, test: TestTransfer, now: Instant) {
        let duration = (test.duration).saturating_sub(context.round_trip * TEST_ROUND_TRIP_COUNT);
        let body_bytes =
            duration.as_secs_f64() * f64::from(context.get_competing_rate(test.partner));
        let delay = duration.mul_f64(test.body_length as f64 / (test.length as f64 + body_bytes));
        self.running_tests.remove(&test.partner);
        match (context.is_delivering(), test.has_ended) {
            (true, _) => {}
            (false, true) => _ = self.delays.insert(test.partner, (delay, now)),
            (false, false) => _ = self.running_tests.insert(test.partner, delay),
        }
    }

    /// Records that `target` lacks bytes of a copy that are `age` old. That counts against it only while it receives
    /// under a fifth as much as the holder, and is far later than the other partners. Otherwise one of them is merely busy,
    /// or it is being spared or has just joined the ring.
    pub fn record_lag(
        &mut self,
        context: &CopyContext,
        target: Principal,
        age: Duration,
        now: Instant,
    ) {
        let sample = age.saturating_sub(context.round_trip * COPY_ROUND_TRIP_COUNT);
        let (lag, measured_at) = self.lags.entry(target).or_insert((sample, now));
        let interval = (now - std::mem::replace(measured_at, now)).min(STATUS_INTERVAL);
        // The copies to one partner report in turn, so a lag decays over several statuses.
        let excess = lag.saturating_sub(sample);
        *lag = sample + excess.mul_f64(1.0 - interval.div_duration_f64(STATUS_INTERVAL * 4));
        let [own_rate, target_rate] = context.get_rates(target);
        let awaits_first_test = self.large_bodies_at.is_some() && self.delays.is_empty();
        let is_current = |&(&node, it): &(&Principal, &(Duration, Instant))| {
            node != target && now - it.1 < STATUS_INTERVAL * 2
        };
        let other_lags = self.lags.iter().filter(is_current).map(|(_, it)| it.0);
        let min_lag = SLOW_COPY_DELAY.max(other_lags.min().unwrap_or_default() * LAG_FACTOR);
        let is_slow = sample > min_lag && target_rate < own_rate / 5;
        if is_slow && !awaits_first_test && !context.is_delivering() {
            let known = self.delays.entry(target).or_insert((sample, now));
            *known = (known.0.max(sample), now);
        }
    }

    /// Returns the time that `target` gets for its first status, at the `round_trip` between sites.
    pub fn get_first_status_timeout(&self, target: Principal, round_trip: Duration) -> Duration {
        let lag = self.lags.get(&target).map_or(Duration::ZERO, |it| it.0);
        3 * lag.max(STATUS_INTERVAL) + round_trip * COPY_ROUND_TRIP_COUNT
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
        let paired_site = context.placement.find_paired_site(own);
        let is_congested = self.is_congested(context, now);
        let is_paired =
            |node| get_site(&node) == paired_site && !is_congested && !self.is_lagging(node, now);
        (ring.iter().chain(context.loads.keys()).copied())
            .filter(|&node| node != own && !(needs_other_site && shares_site(node)))
            .filter(|node| !tried.contains(node))
            .min_by_key(|&node| {
                (
                    !ring.contains(&node),
                    shares_site(node),
                    self.has_failed(node, now),
                    shares_verifier(node),
                    !is_paired(node),
                    context.weigh_copies(node, count_copies(node)),
                )
            })
    }

    /// Returns whether uploads wait at the holder while its copies lag. It then needs the links to all sites.
    pub fn is_congested(&self, context: &CopyContext, now: Instant) -> bool {
        (context.loads.get(&context.own)).is_some_and(|it| it.is_busy)
            && self.lags.keys().any(|&node| self.is_lagging(node, now))
    }

    fn is_lagging(&self, node: Principal, now: Instant) -> bool {
        (self.lags.get(&node))
            .is_some_and(|it| now - it.1 < NODE_LOST_TIMEOUT && it.0 >= SLOW_COPY_DELAY / 4)
    }

    /// Returns whether `node` has failed so recently that the leader may not know yet whether it is down.
    fn has_failed(&self, node: Principal, now: Instant) -> bool {
        (self.failed_at.get(&node)).is_some_and(|&time| now - time < NODE_LOST_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_transfer_is_kept_while_large_bodies_flow_although_its_node_is_idle() {
        let (mut partners, start) = (Partners::default(), Instant::now());
        let partner = Principal::new(crate::Role::Ingest, 1);
        partners
            .delays
            .insert(partner, (Duration::from_secs(7), start));
        partners.expect_large_bodies(start + PARTNER_DELAY_WINDOW * 2);
        assert_eq!(
            partners.list_delays(start + PARTNER_DELAY_WINDOW * 2),
            [(partner, 7_000)]
        );
        assert_eq!(partners.list_delays(start + PARTNER_DELAY_WINDOW * 3), []);
    }
}
