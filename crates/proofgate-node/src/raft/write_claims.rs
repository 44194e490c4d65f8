//! Issues and checks the [`WriteClaim`]s of this disk, which expose a machine that was rolled back with its write counter.

use std::{io, sync::Arc};

use parking_lot::Mutex;
pub(super) use proofgate_core::recovery::ClaimVerdict;
pub use proofgate_core::recovery::WriteClaim;
use proofgate_core::{CoordinatorId, Principal, recovery::RecordedClaims};
use tokio::sync::{Notify, SetOnce};
use zeroize::Zeroizing;

use super::write_counter::WriteCounter;
use crate::node::Node;

pub(super) type PeerClaims = Mutex<RecordedClaims>;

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
        WriteClaim::new(&self.key, self.counter.raft_id, self.counter.get_count())
    }

    /// Checks a claim that a peer has recorded for this disk. After a rollback, the disk acknowledges no further write.
    pub fn check_claim(&self, claim: WriteClaim) -> io::Result<ClaimVerdict> {
        let verdict = claim.check_disk(&self.key, self.counter.raft_id, self.counter.get_count());
        if verdict == ClaimVerdict::RolledBack {
            let result = self.counter.raise_above_log(claim.write_count);
            self.rolled_back.notify_one();
            result?;
        }
        Ok(verdict)
    }

    /// Remembers a claim that `issuer` has sent about its own disk.
    pub fn record_claim(&self, issuer: Principal, claim: WriteClaim) {
        self.recorded
            .lock()
            .record_claim(CoordinatorId(issuer.id), claim);
    }

    pub fn find_claim(&self, issuer: Principal, raft_id: u64) -> Option<WriteClaim> {
        self.recorded
            .lock()
            .find_claim(CoordinatorId(issuer.id), raft_id)
    }
}
