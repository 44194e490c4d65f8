//! Exposes a machine that was rolled back together with its write counter.
//!
//! Each Raft message carries the sender's claim of its write count. Peers store the highest with
//! their own next write, and show it to its issuer.
//! A claim has a MAC that only the issuer can compute, so a peer can withhold
//! a claim but cannot invent one.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::Arc,
};

use parking_lot::Mutex;
use proofgate_core::{CoordinatorId, Digest, Principal};
use tokio::sync::{Notify, SetOnce};
use zeroize::Zeroizing;

use super::write_counter::WriteCounter;
use crate::node::Node;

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
pub(super) enum ClaimVerdict {
    Consistent,
    /// This coordinator never issued the claim.
    Forged,
    /// The disk has lost writes. Its counter now says so, and it acknowledges no further write.
    RolledBack,
}

/// The highest claims that the peers have sent about their own disks.
#[derive(Default)]
pub(super) struct PeerClaims(Mutex<HashMap<CoordinatorId, PeerDisks>>);

#[derive(Default)]
struct PeerDisks {
    /// The Raft id of the latest claim.
    current_id: u64,
    claims: BTreeMap<u64, WriteClaim>,
}

impl PeerClaims {
    pub fn record_claim(&self, issuer: CoordinatorId, claim: WriteClaim) {
        let mut peers = self.0.lock();
        let disks = peers.entry(issuer).or_default();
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
        let peers = self.0.lock();
        let claims =
            (peers.iter()).filter_map(|(&id, it)| Some((id, *it.claims.get(&it.current_id)?)));
        claims.collect()
    }
}

/// Issues this disk's claims, and remembers those of other disks.
pub(super) struct WriteClaims {
    counter: Arc<WriteCounter>,
    key: Zeroizing<[u8; 32]>,
    recorded: Arc<PeerClaims>,
    /// Notified after the verdict [`ClaimVerdict::RolledBack`].
    pub rolled_back: Notify,
    /// Set once no peer has exposed a rollback at the start.
    checked: SetOnce<()>,
}

impl WriteClaims {
    pub fn new(node: &Node, counter: Arc<WriteCounter>, recorded: Arc<PeerClaims>) -> Arc<Self> {
        let mut hasher = blake3::Hasher::new_derive_key("proofgate/write-claim/v1");
        hasher.update(node.identity.get_signing_key().as_bytes());
        hasher.update(&node.consortium.cluster_id.0);
        Arc::new(Self {
            counter,
            key: Zeroizing::new(hasher.finalize().into()),
            recorded,
            rolled_back: Notify::new(),
            checked: SetOnce::new(),
        })
    }

    pub fn get_raft_id(&self) -> u64 {
        self.counter.raft_id
    }

    pub fn mark_checked(&self) {
        _ = self.checked.set(());
    }

    pub async fn wait_until_checked(&self) {
        self.checked.wait().await;
    }

    pub fn issue_claim(&self) -> WriteClaim {
        let write_count = self.counter.get_count();
        WriteClaim {
            raft_id: self.counter.raft_id,
            write_count,
            tag: Digest(self.compute_tag(write_count).into()),
        }
    }

    /// Checks a claim that a peer has recorded for this disk.
    pub fn check_claim(&self, claim: WriteClaim) -> io::Result<ClaimVerdict> {
        if claim.write_count <= self.counter.get_count() {
            return Ok(ClaimVerdict::Consistent);
        }
        // `blake3::Hash` compares in constant time.
        if self.compute_tag(claim.write_count) != claim.tag.0 {
            return Ok(ClaimVerdict::Forged);
        }
        let result = self.counter.raise_above_log(claim.write_count);
        self.rolled_back.notify_one();
        result.map(|()| ClaimVerdict::RolledBack)
    }

    /// Remembers a claim that `issuer` has sent about its own disk.
    pub fn record_claim(&self, issuer: Principal, claim: WriteClaim) {
        self.recorded.record_claim(CoordinatorId(issuer.id), claim);
    }

    pub fn find_claim(&self, issuer: Principal, raft_id: u64) -> Option<WriteClaim> {
        let peers = self.recorded.0.lock();
        peers
            .get(&CoordinatorId(issuer.id))?
            .claims
            .get(&raft_id)
            .copied()
    }

    fn compute_tag(&self, write_count: u64) -> blake3::Hash {
        let fields = [self.counter.raft_id, write_count].map(u64::to_le_bytes);
        blake3::keyed_hash(&self.key, fields.as_flattened())
    }
}
