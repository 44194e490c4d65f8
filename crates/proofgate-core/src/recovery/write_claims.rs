//! Exposes a machine that was rolled back together with its write counter.
//!
//! Each Raft message carries the sender's claim of its write count. Peers store the highest with
//! their own next write, and show it to its issuer.
//! A claim has a MAC that only the issuer can compute, so a peer can withhold
//! a claim but cannot invent one.

use std::collections::BTreeMap;

use crate::{CoordinatorId, Digest};

/// Bounds the memory that one peer can use by naming Raft ids.
const MAX_DISKS_PER_PEER: usize = 1_024;

/// A disk's own statement of how many commits it holds.
#[derive(Clone, Copy, Debug)]
pub struct WriteClaim {
    /// The Raft id of the disk.
    pub raft_id: u64,
    /// The number of commits.
    pub write_count: u64,
    /// The MAC of both, under a key that only the disk's coordinator has.
    pub tag: Digest,
}

/// What a claim that a peer has shown says about this disk.
#[derive(Debug, PartialEq, Eq)]
pub enum ClaimVerdict {
    /// The disk holds the writes of the claim.
    Consistent,
    /// This coordinator never issued the claim.
    Forged,
    /// The disk has lost writes. It must not vote again.
    RolledBack,
}

impl WriteClaim {
    /// Issues the claim that the disk `raft_id` holds `write_count` commits, with its coordinator's secret `key`.
    pub fn new(key: &[u8; 32], raft_id: u64, write_count: u64) -> Self {
        let fields = [raft_id, write_count].map(u64::to_le_bytes);
        let tag = Digest(blake3::keyed_hash(key, fields.as_flattened()).into());
        Self {
            raft_id,
            write_count,
            tag,
        }
    }

    /// Checks this claim, which a peer has shown, against the disk `raft_id` with `write_count` commits.
    pub fn check_disk(&self, key: &[u8; 32], raft_id: u64, write_count: u64) -> ClaimVerdict {
        // `blake3::Hash` compares in constant time.
        let expected_tag = || blake3::Hash::from(Self::new(key, raft_id, self.write_count).tag.0);
        if self.write_count <= write_count {
            ClaimVerdict::Consistent
        } else if expected_tag() == self.tag.0 {
            ClaimVerdict::RolledBack
        } else {
            ClaimVerdict::Forged
        }
    }
}

/// The highest claims that the peers have sent about their own disks.
#[derive(Clone, Default)]
pub struct RecordedClaims(BTreeMap<CoordinatorId, PeerDisks>);

#[derive(Clone, Default)]
struct PeerDisks {
    /// The Raft id of the latest claim.
    current_id: u64,
    claims: BTreeMap<u64, WriteClaim>,
}

impl RecordedClaims {
    /// Remembers a claim that `issuer` has sent about its own disk.
    pub fn record_claim(&mut self, issuer: CoordinatorId, claim: WriteClaim) {
        let disks = self.0.entry(issuer).or_default();
        disks.current_id = claim.raft_id;
        let highest = disks.claims.entry(claim.raft_id).or_insert(claim);
        if claim.write_count > highest.write_count {
            *highest = claim;
        }
        if disks.claims.len() > MAX_DISKS_PER_PEER {
            disks.claims.pop_first();
        }
    }

    /// Lists the claim of each peer's current disk.
    pub fn list_current(&self) -> Vec<(CoordinatorId, WriteClaim)> {
        let peers = self.0.iter();
        Vec::from_iter(peers.filter_map(|(&id, it)| Some((id, *it.claims.get(&it.current_id)?))))
    }

    /// Returns the highest claim that `issuer` has sent about the disk `raft_id`.
    pub fn find_claim(&self, issuer: CoordinatorId, raft_id: u64) -> Option<WriteClaim> {
        self.0.get(&issuer)?.claims.get(&raft_id).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: [u8; 32] = [7; 32];
    const ISSUER: CoordinatorId = CoordinatorId(1);

    /// Each sequence has five messages from two disks, in any order. The disk is then restored to each count.
    #[test]
    fn rollback_is_exposed_exactly_if_a_peer_has_seen_a_later_write_of_that_disk() {
        for sequence in 0..6_u64.pow(5) {
            let digits = (0..5).map(|index| sequence / 6_u64.pow(index) % 6);
            let messages = Vec::from_iter(digits.map(|digit| (digit % 2, digit / 2 + 1)));
            let mut peer = RecordedClaims::default();
            for &(raft_id, write_count) in &messages {
                peer.record_claim(ISSUER, WriteClaim::new(&KEY, raft_id, write_count));
            }
            assert_eq!(peer.list_current()[0].1.raft_id, messages[4].0);
            for write_count in 0..4 {
                let verdict =
                    (peer.find_claim(ISSUER, 0)).map(|it| it.check_disk(&KEY, 0, write_count));
                let has_lost_writes = messages.iter().any(|it| it.0 == 0 && it.1 > write_count);
                assert_eq!(verdict == Some(ClaimVerdict::RolledBack), has_lost_writes);
            }
        }
    }

    #[test]
    fn peer_cannot_make_a_disk_look_rolled_back() {
        let raised = WriteClaim {
            write_count: 9,
            ..WriteClaim::new(&KEY, 0, 3)
        };
        let of_other_disk = WriteClaim {
            raft_id: 0,
            ..WriteClaim::new(&KEY, 1, 9)
        };
        for claim in [raised, of_other_disk, WriteClaim::new(&[8; 32], 0, 9)] {
            assert_eq!(claim.check_disk(&KEY, 0, 3), ClaimVerdict::Forged);
        }
    }
}
