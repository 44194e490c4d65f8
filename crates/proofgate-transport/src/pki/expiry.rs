//! When certificates expire, and the warnings before they do.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime},
};

use humantime::format_rfc3339_seconds;
use parking_lot::Mutex;
use proofgate_core::Principal;

/// Warnings start this long before a certificate expires.
pub const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(30 * 86_400);
/// A peer that has not connected for this long has left, or has been revoked.
const PEER_RETENTION: Duration = Duration::from_secs(7 * 86_400);
const MAX_LISTED_PEER_COUNT: usize = 10;

/// The times at which an identity stops working.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// The end of the identity's own certificate.
    pub certificate: SystemTime,
    /// The end of the certificate of the authority that issued it.
    pub authority: SystemTime,
}

impl Expiry {
    /// Returns the earlier of the two times.
    pub fn get_earliest(&self) -> SystemTime {
        self.certificate.min(self.authority)
    }

    /// Returns what expires within [`EXPIRY_WARNING_PERIOD`], and what to do about it.
    pub fn describe_warning(&self) -> Option<String> {
        let (subject, remedy) = if self.authority <= self.certificate {
            ("the authority's certificate", "rotate the authority")
        } else {
            ("the certificate", "renew it")
        };
        let time = self.get_earliest();
        is_imminent(time).then(|| {
            format!(
                "{subject} expires at {}; {remedy}",
                format_rfc3339_seconds(time)
            )
        })
    }
}

pub(super) fn is_imminent(expiry: SystemTime) -> bool {
    expiry < SystemTime::now() + EXPIRY_WARNING_PERIOD
}

/// For each client of a node, the expiry of the certificate of its latest connection, and the start of that connection.
#[derive(Default)]
pub struct ExpiringPeers(Mutex<BTreeMap<Principal, (SystemTime, Instant)>>);

impl ExpiringPeers {
    pub(crate) fn record_connection(&self, principal: Principal, expiry: SystemTime) {
        self.0.lock().insert(principal, (expiry, Instant::now()));
    }

    /// Lists the clients whose certificate is about to expire, each with the age of its connection.
    pub fn list_expiring(&self) -> Vec<(Principal, Duration)> {
        let peers = self.0.lock();
        let expiring = peers.iter().filter(|(_, (expiry, _))| is_imminent(*expiry));
        Vec::from_iter(expiring.map(|(&peer, (_, connected_at))| (peer, connected_at.elapsed())))
    }

    /// Returns whether `principal` has connected within `max_age` with a certificate that is not about to expire.
    pub fn has_renewed(&self, principal: Principal, max_age: Duration) -> bool {
        self.0
            .lock()
            .get(&principal)
            .is_some_and(|(expiry, connected_at)| {
                !is_imminent(*expiry) && connected_at.elapsed() <= max_age
            })
    }

    /// Removes `principal`, which another node has seen with a renewed certificate.
    pub fn remove_renewed(&self, principal: Principal) {
        let mut peers = self.0.lock();
        if peers
            .get(&principal)
            .is_some_and(|(expiry, _)| is_imminent(*expiry))
        {
            peers.remove(&principal);
        }
    }

    /// Returns the count of the certificates that are about to expire, and those that expire first.
    pub fn describe_warning(&self) -> Option<String> {
        let mut peers = self.0.lock();
        peers.retain(|_, (_, connected_at)| connected_at.elapsed() < PEER_RETENTION);
        let mut entries: Vec<_> = peers.iter().map(|(peer, (time, _))| (time, peer)).collect();
        entries.retain(|&(&time, _)| is_imminent(time));
        entries.sort_unstable();
        let listed = entries.iter().take(MAX_LISTED_PEER_COUNT);
        let listed: Vec<_> = listed
            .map(|&(&time, peer)| format!("{peer} at {}", format_rfc3339_seconds(time)))
            .collect();
        (!entries.is_empty()).then(|| {
            format!(
                "the certificates of {} banks or operators expire, first {}",
                entries.len(),
                listed.join(", ")
            )
        })
    }
}
