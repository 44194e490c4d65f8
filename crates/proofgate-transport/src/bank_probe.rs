//! Tells banks that send nothing from banks whose packets do not arrive.
//!
//! While no bank sends, a few connections are pinged. If those do not answer, all are.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::Arc,
};

use parking_lot::Mutex;
use proofgate_core::{
    BankId,
    closing::BankContact,
    timeouts::{BANK_PING_INTERVAL, STALL_TIMEOUT},
};
use tokio::time::Instant;

use crate::{Peer, keepalive::Activity};

const SAMPLE_SIZE: usize = 3;

/// The connections of banks to one server.
#[derive(Default)]
pub struct BankProbe(Mutex<State>);

#[derive(Default)]
struct State {
    next_key: u64,
    open: HashMap<u64, (Peer, Arc<Activity>)>,
    /// Each bank's latest closed connection, until a later contact.
    closed: HashMap<Peer, Response>,
    /// The latest response of any bank that a poll has seen.
    contact_time: Option<Instant>,
    pings: Pings,
}

/// The latest response of a bank.
#[derive(Clone, Default)]
struct Response {
    time: Option<Instant>,
    /// Whether its connections have ended without a timeout.
    has_disconnected: bool,
}

/// The pings since the latest contact.
#[derive(Clone, Copy, Default)]
enum Pings {
    #[default]
    None,
    Sample(Instant),
    All(Instant),
}

/// The entry of one connection, which counts as closed on drop.
pub(crate) struct ProbeEntry<'a> {
    probe: &'a BankProbe,
    key: u64,
    /// Whether the server closes the connection because the bank does not answer.
    pub is_timed_out: bool,
}

impl BankProbe {
    pub(crate) fn add_connection(&self, peer: Peer, activity: Arc<Activity>) -> ProbeEntry<'_> {
        let state = &mut *self.0.lock();
        state.next_key += 1;
        state.open.insert(state.next_key, (peer, activity));
        ProbeEntry {
            probe: self,
            key: state.next_key,
            is_timed_out: false,
        }
    }

    /// Sends the pings that are due, and returns the contact with the banks for which `is_enrolled` holds, or `None`
    /// if none has ever connected. Call it periodically.
    pub fn poll_contact(&self, is_enrolled: impl Fn(&Peer) -> bool) -> Option<BankContact> {
        let state = &mut *self.0.lock();
        let mut unresponsive_banks = Vec::new();
        if (state.contact_time).is_none_or(|it| it.elapsed() >= BANK_PING_INTERVAL) {
            unresponsive_banks = state.probe_banks(is_enrolled).unwrap_or_default();
        }
        Some(BankContact {
            silence_ms: state.contact_time?.elapsed().as_millis() as u64,
            unresponsive_banks,
        })
    }
}

impl State {
    /// Lists the banks, with the latest response first.
    fn list_banks(&self, is_enrolled: impl Fn(&Peer) -> bool) -> Vec<(Peer, Response)> {
        let mut banks = self.closed.clone();
        for (peer, activity) in self.open.values() {
            let response = banks.entry(*peer).or_default();
            response.time = response.time.max(activity.get_response_time());
            response.has_disconnected = false;
        }
        let mut banks = Vec::from_iter(banks.into_iter().filter(|(peer, _)| is_enrolled(peer)));
        banks.sort_unstable_by_key(|(_, response)| Reverse(response.time));
        banks
    }

    /// Updates `contact_time` and sends pings. Returns the unresponsive banks once all have had the time to answer.
    fn probe_banks(&mut self, is_enrolled: impl Fn(&Peer) -> bool) -> Option<Vec<BankId>> {
        let banks = self.list_banks(is_enrolled);
        let connected = banks.iter().filter(|(_, it)| !it.has_disconnected);
        let contact_time = banks.first()?.1.time;
        if contact_time > self.contact_time {
            (self.contact_time, self.pings) = (contact_time, Pings::None);
            self.closed.clear();
        }
        let (pings, bank_count) = match self.pings {
            Pings::None if self.contact_time?.elapsed() >= BANK_PING_INTERVAL => {
                (Pings::Sample(Instant::now()), SAMPLE_SIZE)
            }
            Pings::Sample(sent_at) if sent_at.elapsed() >= BANK_PING_INTERVAL => {
                (Pings::All(Instant::now()), banks.len())
            }
            Pings::All(sent_at) if sent_at.elapsed() >= STALL_TIMEOUT => {
                return Some(
                    connected
                        .map(|(peer, _)| BankId(peer.principal.id))
                        .collect(),
                );
            }
            _ => return None,
        };
        self.pings = pings;
        let targets: HashSet<_> = connected.take(bank_count).map(|(peer, _)| peer).collect();
        let connections = self
            .open
            .values()
            .filter(|(peer, _)| targets.contains(peer));
        connections.for_each(|(_, activity)| activity.request_ping());
        None
    }
}

impl Drop for ProbeEntry<'_> {
    fn drop(&mut self) {
        let mut state = self.probe.0.lock();
        let (peer, activity) = state.open.remove(&self.key).expect("removed once");
        let response = Response {
            time: activity.get_response_time(),
            has_disconnected: !self.is_timed_out,
        };
        if (state.closed.get(&peer)).is_none_or(|it| it.time <= response.time) {
            state.closed.insert(peer, response);
        }
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::PublicKey;

    use super::*;

    fn connect_bank(probe: &BankProbe, id: u32) -> (ProbeEntry<'_>, Arc<Activity>) {
        let peer = Peer {
            principal: BankId(id).into(),
            public_key: PublicKey([0; 32]),
        };
        let activity = Arc::new(Activity::default());
        activity.record_response();
        (probe.add_connection(peer, activity.clone()), activity)
    }

    #[tokio::test(start_paused = true)]
    async fn enrolled_banks_are_unresponsive_unless_they_have_closed_or_any_responds() {
        let probe = BankProbe::default();
        let [open, mut timed_out, closed, unenrolled] =
            [1, 2, 3, 4].map(|id| connect_bank(&probe, id));
        let list_unresponsive = async |responder: &Activity| {
            let mut banks = Vec::new();
            for _ in 0..6 {
                tokio::time::advance(BANK_PING_INTERVAL).await;
                responder.record_response();
                let contact = probe.poll_contact(|peer| peer.principal.id != 4);
                banks = contact.unwrap().unresponsive_banks;
            }
            banks
        };
        assert_eq!(list_unresponsive(&open.1).await, []);
        drop(closed);
        assert_eq!(list_unresponsive(&unenrolled.1).await, [1, 2].map(BankId));
        timed_out.0.is_timed_out = true;
        drop(timed_out);
        assert_eq!(list_unresponsive(&unenrolled.1).await, [1, 2].map(BankId));
        assert_eq!(list_unresponsive(&open.1).await, []);
        assert_eq!(list_unresponsive(&unenrolled.1).await, [BankId(1)]);
    }
}
