//! Fetches the mask sums of other coordinators' subsets. They are large, so their ciphertexts are
//! fetched while the round still waits for its last bodies and its last fold.

use std::{collections::BTreeMap, convert::Infallible, future::pending, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use proofgate_core::{
    Committee, CoordinatorId, Endorsed,
    signer::{ReleaseKey, Seal, assign_releases},
    state::Round,
};
use proofgate_proof::Parameters;
use proofgate_proto::get_endpoint;
use proofgate_transport::{Rpc, Status, call_hedged};
use tokio::{sync::OnceCell, time::timeout};

use super::Coordinator;
use crate::{
    coordinator::mask_sums::ClosedSums,
    node::to_retry,
    rpc::{EncryptMaskSum, ReleaseMaskSum},
};

/// While submissions are pending, a set is fetched once it has not grown for this long, and for the
/// time of its transfer at `PREFETCH_RATE` bytes per second, since a further acceptance voids it.
const STABLE_DURATION: Duration = Duration::from_millis(100);
const PREFETCH_RATE: f64 = 100e6;
/// The shards in flight from one holder. They fill 1 Gbit/s at a round trip of 250 ms.
const MAX_CONCURRENT_SHARDS: usize = 32;
/// The timeout of one shard, or of a key.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A ciphertext that arrives at fewer bytes per second than this is hedged to other holders.
const MIN_RELEASE_RATE: f64 = 15e6;
/// A holder that was too slow to be a signer of the seal gets two round trips and this long for its key.
const KEY_MARGIN: Duration = Duration::from_millis(10);

/// The encrypted shards of one release.
pub(super) type Ciphertext = Arc<[Bytes]>;
/// The ciphertexts of one set, by holder and subsets.
type Ciphertexts = BTreeMap<(CoordinatorId, Vec<u32>), Arc<OnceCell<Ciphertext>>>;

pub(super) struct Releases<'a> {
    coordinator: &'a Coordinator,
    cache: Mutex<Option<(Seal, Ciphertexts)>>,
}

impl<'a> Releases<'a> {
    pub fn new(coordinator: &'a Coordinator) -> Self {
        Self {
            coordinator,
            cache: Mutex::default(),
        }
    }

    /// Drops the ciphertexts, once they are used.
    pub fn clear_cache(&self) {
        self.cache.lock().take();
    }

    /// Fetches the ciphertexts of each set that a closed round may end with.
    pub async fn prefetch_ciphertexts(&self) -> Infallible {
        let mut latest = self.coordinator.mask_sums.subscribe();
        loop {
            let set = (latest.borrow_and_update().as_ref()).map(|closed| {
                (
                    closed.sums.to_seal(),
                    closed.sums.list_foreign_subsets(),
                    closed.is_complete,
                )
            });
            let seal = set.as_ref().map(|(seal, ..)| *seal);
            let prefetch = async {
                let (seal, subsets, is_complete) = set?;
                let describe =
                    |round: &Round| (round.committee.clone(), round.to_context().parameters);
                let (committee, parameters) = self
                    .coordinator
                    .applied
                    .inspect_round(seal.round, describe)?;
                if !is_complete {
                    let transfer_s = parameters.get_masked_update_len() as f64 / PREFETCH_RATE;
                    let delay = STABLE_DURATION.max(Duration::from_secs_f64(transfer_s));
                    let is_final = |closed: &Option<ClosedSums>| {
                        closed.as_ref().is_some_and(|closed| closed.is_complete)
                    };
                    let mut latest = self.coordinator.mask_sums.subscribe();
                    _ = timeout(delay, latest.wait_for(is_final)).await;
                }
                let assignment =
                    assign_releases(&committee, &subsets, &self.order_holders(&committee, seal))?;
                let fetches = (assignment.into_iter())
                    .map(|group| self.fetch_ciphertext((&committee, &parameters), seal, group));
                try_join_all(fetches).await.ok().map(drop)
            };
            // A transfer goes on when the same set turns out to be complete.
            let is_replaced = |closed: &Option<ClosedSums>| {
                closed.as_ref().map(|closed| closed.sums.to_seal()) != seal
            };
            tokio::select! {
                never = prefetch.then(|_| pending()) => return never,
                _ = latest.wait_for(is_replaced) => {}
            }
        }
    }

    /// Returns the ciphertexts and keys that cover `subsets`. A slow holder is replaced by signers of `seal`.
    pub async fn fetch_releases(
        &self,
        (committee, parameters): (&Committee, &Parameters),
        seal: &Endorsed<Seal>,
        subsets: &[u32],
    ) -> Result<Vec<(Ciphertext, ReleaseKey)>, Status> {
        let assign = |subsets: &[u32], holders: &[CoordinatorId]| {
            let assignment = assign_releases(committee, subsets, holders);
            assignment.ok_or_else(|| to_retry("no other coordinator holds the key of a subset"))
        };
        let fetch_group = async |(holder, subsets): (CoordinatorId, Vec<u32>), key_timeout| {
            let request = ReleaseMaskSum {
                seal: seal.clone(),
                subsets: subsets.clone(),
            };
            let fetch_key = async {
                let key = timeout(key_timeout, self.call_holder(committee, holder, request)).await;
                key.map_err(|_| to_retry(format!("coordinator {holder} is slow")))?
            };
            tokio::try_join!(
                self.fetch_ciphertext((committee, parameters), seal.statement, (holder, subsets)),
                fetch_key
            )
        };
        let transfer_s = parameters.get_masked_update_len() as f64 / MIN_RELEASE_RATE;
        let delay = MIN_HEDGE_DELAY + Duration::from_secs_f64(transfer_s);
        let round_trip = self
            .coordinator
            .leader_connection
            .get_state()
            .view
            .get_timeouts()
            .round_trip;
        let holders = self.order_holders(committee, seal.statement);
        // After a failed audit, the order matters more than the time.
        let is_first_attempt = self.coordinator.count_audit_failures(seal.statement.round) == 0;
        let fetch_hedged = async |(holder, subsets): (CoordinatorId, Vec<u32>)| {
            let is_straggler = is_first_attempt && !seal.signatures.contains_key(&holder);
            let key_timeout = if is_straggler {
                2 * round_trip + KEY_MARGIN
            } else {
                RELEASE_TIMEOUT
            };
            let first = fetch_group((holder, subsets.clone()), key_timeout)
                .map(|release| Ok(vec![release?]));
            let second = async {
                let mut others: Vec<_> =
                    holders.iter().copied().filter(|&id| id != holder).collect();
                others.sort_by_key(|id| !seal.signatures.contains_key(id));
                let groups = assign(&subsets, &others)?.into_iter();
                try_join_all(groups.map(|group| fetch_group(group, RELEASE_TIMEOUT))).await
            };
            call_hedged([first.boxed(), second.boxed()], 1, delay).await
        };
        let releases =
            try_join_all(assign(subsets, &holders)?.into_iter().map(fetch_hedged)).await?;
        Ok(releases.into_iter().flatten().flatten().collect())
    }

    async fn fetch_ciphertext(
        &self,
        (committee, parameters): (&Committee, &Parameters),
        seal: Seal,
        (holder, subsets): (CoordinatorId, Vec<u32>),
    ) -> Result<Ciphertext, Status> {
        let cell = {
            let mut cache = self.cache.lock();
            cache.take_if(|(known, _)| *known != seal);
            let (_, ciphertexts) = cache.get_or_insert_with(|| (seal, Ciphertexts::new()));
            ciphertexts
                .entry((holder, subsets.clone()))
                .or_default()
                .clone()
        };
        let fetch_shard = |shard| {
            let subsets = subsets.clone();
            self.call_holder(
                committee,
                holder,
                EncryptMaskSum {
                    seal,
                    subsets,
                    shard,
                },
            )
        };
        let fetch = || {
            let calls = stream::iter(0..parameters.get_shard_count() as u32).map(fetch_shard);
            let shards = calls
                .buffered(MAX_CONCURRENT_SHARDS)
                .try_collect::<Vec<_>>();
            shards.map(|shards| shards.map(Ciphertext::from))
        };
        cell.get_or_try_init(fetch).await.cloned()
    }

    async fn call_holder<R: Rpc>(
        &self,
        committee: &Committee,
        holder: CoordinatorId,
        request: R,
    ) -> Result<R::Response, Status> {
        let endpoint = get_endpoint(committee.find_member(holder).expect("a holder is a member"));
        self.coordinator
            .node
            .client
            .call(&endpoint, request, RELEASE_TIMEOUT)
            .await
    }

    /// Orders the other members: those that are up first, from a start that spreads the load. Each
    /// failed audit avoids another member.
    fn order_holders(&self, committee: &Committee, seal: Seal) -> Vec<CoordinatorId> {
        let (coordinator, members) = (self.coordinator, Vec::from_iter(&committee.members));
        let start = members
            .iter()
            .position(|member| member.id == coordinator.id);
        let endpoints = coordinator.order_members(&members, start.unwrap_or_default());
        let ids = endpoints
            .iter()
            .map(|endpoint| CoordinatorId(endpoint.principal.id));
        let mut holders: Vec<_> = ids.filter(|&id| id != coordinator.id).collect();
        if let Some(index) = coordinator.count_audit_failures(seal.round).checked_sub(1) {
            let suspect = holders.remove(index % holders.len());
            holders.push(suspect);
        }
        holders
    }
}
