//! A coordinator's record of past rounds, for operators. `docs/monitoring.md` describes it.
//!
//! It outlives the retention of the log and decides nothing, so a failure here never stops a round.

mod exchange;
mod messages;
mod observer;
mod persistence;
mod queries;
mod store;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use parking_lot::Mutex;
use proofgate_core::{
    BankId, CoordinatorId, Principal, Refusal,
    history::{AdmissionRefusal, Observation},
};
use proofgate_transport::Peer;
use tokio::time::Instant;

pub use self::messages::{ObservationVersion, RecordUpdate, RecordVersion, SyncHistory};
pub(crate) use self::persistence::record_interrupted_rounds;
use self::store::RecordStore;
use crate::{leader_connection::LeaderConnection, node::Node, raft::Replica};

pub(crate) struct History {
    node: Arc<Node>,
    replica: Arc<Replica>,
    leader_connection: Arc<LeaderConnection>,
    /// Lock it after the applied state, never before.
    store: Mutex<RecordStore>,
    /// Whether `store` has the records on the disk.
    is_loaded: AtomicBool,
    /// Whether `restore_records` has succeeded. It is locked while that runs.
    is_restored: tokio::sync::Mutex<bool>,
    /// Every missing round up to this one has been requested from the other members.
    requested_round: AtomicU64,
    /// When each other coordinator last answered this one.
    answered_at: Mutex<BTreeMap<Principal, Instant>>,
}

impl History {
    pub fn new(
        node: Arc<Node>,
        replica: Arc<Replica>,
        leader_connection: Arc<LeaderConnection>,
    ) -> Arc<Self> {
        Arc::new(Self {
            node,
            replica,
            leader_connection,
            store: Mutex::default(),
            is_loaded: AtomicBool::new(false),
            is_restored: false.into(),
            requested_round: AtomicU64::new(0),
            answered_at: Mutex::default(),
        })
    }

    /// Loads the stored records, and then keeps them up to date.
    pub async fn record_rounds(self: Arc<Self>) -> Infallible {
        self.load_records().await;
        self.is_loaded.store(true, Relaxed);
        tokio::select! {
            never = self.observe_rounds() => never,
            never = self.observe_delays() => never,
            never = self.exchange_records() => never,
            never = self.fill_gaps() => never,
            never = self.save_records() => never,
        }
    }

    /// Records that this coordinator kept a header of the bank `peer` out of the log. The first reason
    /// stays the bank's outcome, although a repeated header can be refused for a later one.
    pub fn record_refusal(&self, round: u64, peer: &Peer, refusal: &Refusal) {
        let (bank, mut store) = (BankId(peer.principal.id), self.store.lock());
        let Some((refusal, record)) = AdmissionRefusal::from_refusal(refusal).zip(store.get(round))
        else {
            return;
        };
        let observation = record.observations.get(&self.get_id());
        let mut recorded = (record.observations.values()).filter_map(|it| it.refusals.get(&bank));
        // After `NoCommitment`, a bank sends the header again with its commitment.
        let has_other_outcome =
            recorded.any(|&it| it != refusal && it != AdmissionRefusal::NoCommitment);
        let own_refusal = observation.and_then(|observed| observed.refusals.get(&bank));
        if !has_other_outcome && own_refusal != Some(&refusal) {
            let observation = self.edit_observation(&mut store, round);
            observation.refusals.insert(bank, refusal);
        }
    }

    fn edit_observation<'a>(&self, store: &'a mut RecordStore, round: u64) -> &'a mut Observation {
        let observations = &mut store.edit(round).observations;
        let observation = observations.entry(self.get_id()).or_default();
        // A restart can lose a version that others have copied, so a counter alone could repeat it.
        observation.version = get_unix_ms().max(observation.version + 1);
        observation
    }

    fn get_id(&self) -> CoordinatorId {
        CoordinatorId(self.node.principal.id)
    }
}

fn get_unix_ms() -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed();
    unix_time.unwrap_or_default().as_millis() as u64
}
