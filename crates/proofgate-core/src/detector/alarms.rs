//! Decides when a degraded node needs an operator.

use std::{collections::BTreeMap, time::Duration};

use super::{Capabilities, Health};
use crate::{Principal, timeouts::PARTNER_DELAY_WINDOW};

/// When each node became degraded.
#[derive(Default)]
pub struct DegradedNodes {
    degraded_at: BTreeMap<Principal, Duration>,
    reported_at: Duration,
}

impl DegradedNodes {
    /// Returns the message of an alarm for the `nodes` that have been degraded for longer than one measurement counts.
    pub fn step(
        &mut self,
        nodes: impl Iterator<Item = (Principal, Capabilities)>,
        now: Duration,
    ) -> Option<String> {
        let (previous, mut parts) = (std::mem::take(&mut self.degraded_at), Vec::new());
        for (node, capabilities) in nodes {
            if let Health::Degraded(cause) = capabilities.storing {
                let start = previous.get(&node).copied().unwrap_or(now);
                self.degraded_at.insert(node, start);
                if now - start > PARTNER_DELAY_WINDOW * 3 / 2 {
                    parts.push(format!("{node} ({cause})"));
                }
            }
        }
        let is_due = !parts.is_empty() && now > self.reported_at + PARTNER_DELAY_WINDOW;
        is_due.then(|| {
            self.reported_at = now;
            format!("the other nodes take the work of {}", parts.join(", "))
        })
    }
}
