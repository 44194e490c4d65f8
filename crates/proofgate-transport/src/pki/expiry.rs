//! When certificates expire, and the warnings before they do.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime},
};

use humantime::format_rfc3339_seconds;
use parking_lot::Mutex;
use proofgate_core::{Principal, Role};
use rustls::pki_types::{CertificateDer, UnixTime};

use super::{PkiError, chain::encode_certificates, get_expiry, parse_x509, trust::verify_chain};

/// Warnings start this long before an authority expires, and no earlier for any other certificate.
pub const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(30 * 86_400);
/// A renewal is due with a third of the lifetime left, so it precedes a warning at a quarter.
const RENEWAL_LIFETIME_DIVISOR: u32 = 3;
const WARNING_LIFETIME_DIVISOR: u32 = 4;
/// A peer that has not connected for this long has left, or has been revoked.
const PEER_RETENTION: Duration = Duration::from_secs(7 * 86_400);
const MAX_LISTED_PEER_COUNT: usize = 10;

/// The times at which an identity stops working.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// The end of the identity's own certificate.
    pub certificate: SystemTime,
    /// The time after which its chain leads to no trusted authority: the end of an intermediate or of a root.
    pub authority: SystemTime,
    lifetime: Duration,
    is_intermediate: bool,
}

impl Expiry {
    /// Finds the expiry of the first certificate of `chain`, for a peer that trusts `roots`.
    pub(crate) fn from_chain(
        chain: &[CertificateDer],
        roots: &[CertificateDer],
    ) -> Result<Self, PkiError> {
        let (leaf, mut authorities) = (parse_x509(&chain[0])?, Vec::new());
        for (certificates, is_intermediate) in [(&chain[1..], true), (roots, false)] {
            let parsed = (certificates.iter())
                .filter_map(|der| Some((der, parse_x509(der).ok()?, is_intermediate)));
            authorities.extend(parsed);
        }
        let intermediates = authorities.iter().filter(|it| it.2).map(|it| it.1.issuer());
        let issuers = Vec::from_iter(intermediates.chain([leaf.issuer()]).map(|it| it.as_raw()));
        let mut candidates =
            Vec::from_iter(authorities.iter().map(|(_, parsed, is_intermediate)| {
                let is_issuer = issuers.contains(&parsed.subject().as_raw());
                (is_issuer, get_expiry(parsed), *is_intermediate)
            }));
        let latest = *candidates
            .iter()
            .max()
            .ok_or(rustls::Error::NoCertificatesPresented)?;
        candidates.retain(|&candidate| candidate.0 && candidate != latest);
        candidates.sort_unstable();
        // Names do not decide: a chain may hold unused or cross-signed certificates, and two keys may share a name.
        let certificate = get_expiry(&leaf);
        let since_epoch =
            (certificate.min(SystemTime::now())).duration_since(SystemTime::UNIX_EPOCH);
        let time = UnixTime::since_unix_epoch(since_epoch.unwrap_or_default());
        let index = candidates.partition_point(|&(_, end, _)| {
            let [intermediates, roots] = [true, false].map(|is_intermediate| {
                let remaining = (authorities.iter())
                    .filter(|it| it.2 == is_intermediate && get_expiry(&it.1) > end);
                Vec::from_iter(remaining.map(|it| it.0.clone()))
            });
            verify_chain(&chain[0], &intermediates, &roots, time).is_ok()
        });
        let (_, authority, is_intermediate) = *candidates.get(index).unwrap_or(&latest);
        let lifetime = certificate.duration_since(leaf.validity().not_before.to_datetime().into());
        Ok(Self {
            certificate,
            authority,
            lifetime: lifetime.unwrap_or_default(),
            is_intermediate,
        })
    }

    /// Returns the earlier of the two times.
    pub fn get_earliest(&self) -> SystemTime {
        self.certificate.min(self.authority)
    }

    /// Returns whether the certificate is in the last third of its lifetime.
    pub(crate) fn is_renewal_due(&self) -> bool {
        self.certificate < SystemTime::now() + self.lifetime / RENEWAL_LIFETIME_DIVISOR
    }

    /// Returns what is about to expire, and what to do about it.
    pub fn describe_warning(&self) -> Option<String> {
        let (time, subject, remedy) = self.find_imminent()?;
        let time = format_rfc3339_seconds(time);
        Some(format!("{subject} expires at {time}; {remedy}"))
    }

    /// Returns the time, the name and the remedy of the first certificate whose warning period has begun.
    fn find_imminent(&self) -> Option<(SystemTime, &'static str, &'static str)> {
        let authority = match self.is_intermediate {
            true => (
                self.authority,
                "the intermediate authority's certificate",
                "install a chain with its successor",
            ),
            false => (
                self.authority,
                "the authority's certificate",
                "rotate the authority",
            ),
        };
        let own = (self.certificate, "the certificate", "renew it");
        [
            (authority, EXPIRY_WARNING_PERIOD),
            (
                own,
                EXPIRY_WARNING_PERIOD.min(self.lifetime / WARNING_LIFETIME_DIVISOR),
            ),
        ]
        .into_iter()
        .filter_map(|(entry, period)| (entry.0 < SystemTime::now() + period).then_some(entry))
        .min_by_key(|&(time, ..)| time)
    }

    fn is_imminent(&self) -> bool {
        self.find_imminent().is_some()
    }
}

/// The chain that a peer has presented last, and when.
struct Presented {
    chain: Vec<CertificateDer<'static>>,
    expiry: Expiry,
    time: Instant,
}

/// The certificates of the peers of a node. Only those of banks and operators cause a warning: a node has its own.
#[derive(Default)]
pub struct ExpiringPeers(Mutex<BTreeMap<Principal, Presented>>);

impl ExpiringPeers {
    /// Records that `principal` had `chain` at `time`, unless a later one is known.
    pub(crate) fn record_chain(
        &self,
        principal: Principal,
        (chain, expiry): (Vec<CertificateDer<'static>>, Expiry),
        time: Instant,
    ) {
        let mut peers = self.0.lock();
        if peers.get(&principal).is_none_or(|it| it.time <= time) {
            let presented = Presented {
                chain,
                expiry,
                time,
            };
            peers.insert(principal, presented);
        }
    }

    /// Lists the chain of every peer, as PEM, with the time since it was presented.
    pub fn list_chains(&self) -> Vec<(String, Duration)> {
        let peers = self.0.lock();
        Vec::from_iter(
            (peers.values()).map(|it| (encode_certificates(&it.chain), it.time.elapsed())),
        )
    }

    /// Lists the clients whose certificate is about to expire, each with the age of its connection.
    pub fn list_expiring(&self) -> Vec<(Principal, Duration)> {
        Vec::from_iter((self.list_imminent().into_iter()).map(|(_, peer, age)| (peer, age)))
    }

    /// Does the same, with the time of each expiry.
    fn list_imminent(&self) -> Vec<(SystemTime, Principal, Duration)> {
        Vec::from_iter(self.0.lock().iter().filter_map(|(&peer, presented)| {
            let (end, age) = (
                presented.expiry.find_imminent()?.0,
                presented.time.elapsed(),
            );
            let is_client = matches!(peer.role, Role::Bank | Role::Operator);
            (is_client && age < PEER_RETENTION).then_some((end, peer, age))
        }))
    }

    /// Returns whether `principal` has connected within `max_age` with a certificate that is not about to expire.
    pub fn has_renewed(&self, principal: Principal, max_age: Duration) -> bool {
        (self.0.lock().get(&principal))
            .is_some_and(|it| !it.expiry.is_imminent() && it.time.elapsed() <= max_age)
    }

    /// Removes `principal`, which another node has seen with a renewed certificate.
    pub fn remove_renewed(&self, principal: Principal) {
        let mut peers = self.0.lock();
        if (peers.get(&principal)).is_some_and(|it| it.expiry.is_imminent()) {
            peers.remove(&principal);
        }
    }

    /// Returns the count of the certificates that are about to expire, and those that expire first.
    pub fn describe_warning(&self) -> Option<String> {
        let mut entries = self.list_imminent();
        entries.sort_unstable();
        let listed = entries.iter().take(MAX_LISTED_PEER_COUNT);
        let listed: Vec<_> = listed
            .map(|&(time, peer, _)| format!("{peer} at {}", format_rfc3339_seconds(time)))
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
