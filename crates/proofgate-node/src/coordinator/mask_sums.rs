//! Keeps the sums of the accepted masks and commitments up to date, and exchanges the mask sums of a
//! sealed round. The signer decides what is released; no request can name a set.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::try_join_all};
use proofgate_core::{
    Committee, CoordinatorId, Endorsed, Principal,
    signer::{AdditionError, RoundKeys, RunningSums, Seal, SealedSums, assign_releases},
    state::{ClusterState, Phase},
};
use proofgate_proof::{Parameters, prepare_verifier};
use proofgate_proto::{call_hedged, get_endpoint};
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{RETRY_DELAY, signing::LocalSigner};
use crate::{
    failpoint,
    node::{Node, run_blocking, to_retry},
    raft::AppliedState,
    rpc::ReleaseMaskSum,
};

/// While a round is open, acceptances are added this often.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// How long a holder waits for its own sums before it answers "retry".
const SUMS_TIMEOUT: Duration = Duration::from_secs(10);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A release that arrives at fewer bytes per second than this is hedged to other holders.
const MIN_RELEASE_RATE: f64 = 15e6;

pub(super) struct MaskSums {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    signer: LocalSigner,
    /// The sums of the current round, once they cover its complete accepted set.
    complete: watch::Sender<Option<Arc<RunningSums>>>,
    recount: Notify,
}

impl MaskSums {
    pub fn new(node: Arc<Node>, applied: Arc<AppliedState>, signer: LocalSigner) -> Arc<Self> {
        Arc::new(Self {
            node,
            applied,
            signer,
            complete: watch::Sender::new(None),
            recount: Notify::new(),
        })
    }

    /// Waits until the sums cover the complete accepted set of `round`.
    pub async fn wait_for_complete(&self, round: u64) -> Arc<RunningSums> {
        let mut complete = self.complete.subscribe();
        let sums = complete
            .wait_for(|sums| {
                sums.as_ref()
                    .is_some_and(|sums| sums.to_seal().round == round)
            })
            .await;
        sums.expect("self holds the sender")
            .clone()
            .expect("the predicate saw a value")
    }

    /// Discards the sums and computes them again, after a failed audit.
    pub fn recount(&self) {
        self.complete.send_replace(None);
        self.recount.notify_waiters();
    }

    /// Returns the sums of `seal` if the signer permits it.
    pub async fn open_sums(
        &self,
        requester: Principal,
        seal: &Endorsed<Seal>,
    ) -> Result<SealedSums, Status> {
        let round = seal.statement.round;
        let sums = timeout(SUMS_TIMEOUT, self.wait_for_complete(round)).await;
        let principal = self.node.principal;
        let sums =
            sums.map_err(|_| to_retry(format!("{principal} has no sums of round {round}")))?;
        self.signer
            .attribute_to(requester)
            .commit_step(|signer, state| signer.open_sums(state, seal, sums))
            .await
    }

    pub async fn release_sum(
        self: Arc<Self>,
        peer: Peer,
        request: ReleaseMaskSum,
    ) -> Result<Bytes, Status> {
        let sums = self.open_sums(peer.principal, &request.seal).await?;
        failpoint::trigger("mask_release");
        let encoded = run_blocking(move || sums.encode_release(&request.subsets)).await;
        let encoded = encoded.ok_or_else(|| to_retry("this coordinator lacks a subset's key"))?;
        Ok(failpoint::flip_bit("wrong_release", encoded).into())
    }

    /// Fetches the mask sums of `subsets`, each from its first member in `holders`, and from its next
    /// one if the first is slow.
    pub async fn fetch_releases(
        &self,
        (committee, parameters): (&Committee, &Parameters),
        seal: &Endorsed<Seal>,
        subsets: &[u32],
        holders: &[CoordinatorId],
    ) -> Result<Vec<Bytes>, Status> {
        let assign = |subsets: &[u32], holders: &[CoordinatorId]| {
            let assignment = assign_releases(committee, subsets, holders);
            assignment.ok_or_else(|| to_retry("no other coordinator holds the key of a subset"))
        };
        let fetch_assigned = async |subsets: &[u32], holders: &[CoordinatorId]| {
            let assignment = assign(subsets, holders)?;
            let calls = assignment.into_iter().map(async |(holder, subsets)| {
                let member = committee.find_member(holder).expect("a holder is a member");
                let (endpoint, seal) = (get_endpoint(member), seal.clone());
                let request = ReleaseMaskSum { seal, subsets };
                self.node
                    .client
                    .call(&endpoint, request, RELEASE_TIMEOUT)
                    .await
            });
            try_join_all(calls).await
        };
        let transfer_s = parameters.get_masked_update_len() as f64 / MIN_RELEASE_RATE;
        let delay = MIN_HEDGE_DELAY + Duration::from_secs_f64(transfer_s);
        let assignment = assign(subsets, holders)?;
        let groups = assignment.into_iter().map(async |(holder, subsets)| {
            let (first, others): (Vec<_>, Vec<_>) = holders.iter().partition(|&&id| id == holder);
            let attempts =
                [&first, &others].map(|holders| fetch_assigned(&subsets, holders).boxed());
            call_hedged(attempts, 1, delay).await
        });
        let releases = try_join_all(groups).await?;
        Ok(releases.into_iter().flatten().flatten().collect())
    }

    pub async fn sum_rounds(self: Arc<Self>) -> Infallible {
        let find_running = |state: &ClusterState| {
            let round = state
                .round
                .as_ref()
                .filter(|round| round.phase != Phase::Aborted)?;
            Some(round.get_number())
        };
        loop {
            let number = self.applied.wait_for(find_running).await;
            let share_sums = async {
                match self.sum_round(number).await {
                    Ok(sums) => {
                        self.complete.send_replace(Some(Arc::new(sums)));
                        std::future::pending().await
                    }
                    Err(error) => {
                        let message = format!("cannot sum the masks of round {number}: {error}");
                        self.node.monitor.raise_alarm("mask_sum", message);
                        sleep(RESTART_DELAY).await;
                    }
                }
            };
            let has_ended =
                |state: &ClusterState| (find_running(state) != Some(number)).then_some(());
            tokio::select! {
                biased;
                () = self.applied.wait_for(has_ended) => {}
                () = self.recount.notified() => {}
                () = share_sums => {}
            }
            self.complete.send_replace(None);
            // This erases the subset keys of a certified round, also while no round follows it.
            _ = self
                .signer
                .run_step(|signer, state| signer.follow_certificates(state));
        }
    }

    /// Retries after a denial: the signer is ahead of a log that is being replayed.
    async fn wait_for_keys(&self) -> Arc<RoundKeys> {
        loop {
            match self
                .signer
                .run_step(|signer, state| signer.get_round_keys(state))
            {
                Ok(keys) => return keys,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns the sums of the complete accepted set. It never returns once round `number` has ended.
    async fn sum_round(&self, number: u64) -> Result<RunningSums, AdditionError> {
        let keys = self.wait_for_keys().await;
        for unusable in keys.list_unusable_keys() {
            let message = format!("round {}: {unusable}", keys.get_context().round);
            self.node.monitor.raise_alarm("subset_key", message);
        }
        // The audit needs the generators, which are slow to derive at 2,000,000 coordinates.
        let parameters = keys.get_context().parameters;
        run_blocking(move || prepare_verifier(&parameters)).await;
        let mut sums = RunningSums::new(keys);
        loop {
            let summed_count = sums.to_seal().head.participant_count;
            let find_progress = |state: &ClusterState| {
                let round = state
                    .round
                    .as_ref()
                    .filter(|round| round.get_number() == number)?;
                let is_behind = round.ledger.get_accepted_count() > summed_count;
                (is_behind || round.is_complete()).then_some((is_behind, round.phase))
            };
            let (is_behind, phase) = self.applied.wait_for_ledger(find_progress).await;
            if !is_behind {
                return Ok(sums);
            }
            match self
                .signer
                .run_step(|signer, state| signer.list_additions(state, &sums))
            {
                Ok(additions) => {
                    sums = run_blocking(move || sums.add_participants(additions)).await?
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
            if phase == Phase::Open {
                sleep(BATCH_INTERVAL).await;
            }
        }
    }
}
