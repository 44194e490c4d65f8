//! The test transfers that the real [`Partners`](proofgate_core::flow::Partners) ask for, once bodies are due.

use std::time::Duration;

use proofgate_core::{flow::TestTransfer, timeouts::QUIET_MARGIN, *};

use crate::{
    nodes::create_context,
    resources::{Flow, Kind},
    scenario::MIB,
    world::{ROUND_TRIP, World},
};

const MAX_DURATION: Duration = Duration::from_secs(4);
/// No byte flows for this long, which stands for TCP's slow start.
const START_DELAY: Duration = ROUND_TRIP.saturating_mul(5);

pub struct LinkTest {
    sender: Principal,
    partner: Principal,
    started_at: Duration,
    remaining_bytes: f64,
}

impl World {
    pub fn list_test_flows(&self) -> impl Iterator<Item = Flow> {
        self.link_tests.iter().map(|test| {
            let [from, to] = [test.sender, test.partner].map(|node| self.nodes[&node].machine);
            let has_started = self.now >= test.started_at + START_DELAY;
            Flow {
                demand_bytes: test.remaining_bytes * f64::from(has_started),
                weight: 1.0,
                path: vec![(from, Kind::Outbound), (to, Kind::Inbound), (to, Kind::Cpu)],
            }
        })
    }

    /// `shares` are the bytes that the flows of [`Self::list_test_flows`] have moved.
    pub fn step_link_tests(&mut self, shares: &[f64]) {
        let (length, instant) = (self.body_bytes.min(8.0 * MIB), self.get_instant());
        let mut shares = shares.iter();
        self.link_tests.retain_mut(|test| {
            test.remaining_bytes -= shares.next().unwrap();
            let elapsed = self.now - test.started_at;
            let has_ended = test.remaining_bytes < 1.0 || elapsed >= MAX_DURATION;
            let moved_share = (1.0 - test.remaining_bytes / length).max(1e-3);
            let transfer = TestTransfer {
                partner: test.partner,
                length: length as usize,
                body_length: self.body_bytes as usize,
                duration: elapsed.div_f64(if has_ended { moved_share } else { 1.0 }),
                has_ended,
            };
            let node = self.nodes.get_mut(&test.sender).unwrap();
            let context = create_context(test.sender, &node.view);
            node.partners.record_test(&context, transfer, instant);
            !has_ended
        });
        let deadline = self.scenario.get_deadline();
        let is_due = !self.transfers.is_empty() || self.now + QUIET_MARGIN >= deadline;
        if !is_due || length < MIB {
            return;
        }
        (self.nodes.values_mut()).for_each(|node| node.partners.expect_large_bodies(instant));
        if self.now >= deadline {
            return;
        }
        for (&sender, node) in self.nodes.iter().filter(|(_, it)| !it.is_dead) {
            if self.link_tests.iter().any(|it| it.sender == sender) {
                continue;
            }
            let partners = node
                .partners
                .list_untested(&create_context(sender, &node.view), instant);
            self.link_tests
                .extend(partners.into_iter().map(|partner| LinkTest {
                    sender,
                    partner,
                    started_at: self.now,
                    remaining_bytes: length,
                }));
        }
    }
}
