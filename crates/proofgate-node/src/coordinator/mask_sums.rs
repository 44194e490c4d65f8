//! Keeps the sums of the accepted masks and commitments up to date, and serves the mask sums. The
//! signer decides whose key is released; no request can choose a set.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use proofgate_core::{
    Endorsed, Principal,
    signer::{AdditionError, ReleaseKey, RoundKeys, RunningSums, Seal, SealedSums},
    state::{ClusterState, Phase},
    timeouts::{CALL_TIMEOUT, POLL_DURATION, RETRY_DELAY},
};
use proofgate_proof::prepare_verifier;
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::signing::LocalSigner;
use crate::{
    failpoint,
    node::{Node, run_blocking, to_retry},
    raft::AppliedState,
    rpc::{EncryptMaskSum, ReleaseMaskSum},
};

/// While a round is open, acceptances are added this often. Each batch is one pass over the sums.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const RESTART_DELAY: Duration = Duration::from_secs(1);
const UNSHARING_POLL_INTERVAL: Duration = Duration::from_millis(1);
const UNSHARING_TIMEOUT: Duration = Duration::from_millis(500);
const MISSING_KEY: &str = "this coordinator lacks the key of a subset";

/// The sums over every update that a closed round has accepted so far.
#[derive(Clone)]
pub(super) struct ClosedSums {
    pub sums: Arc<RunningSums>,
    /// Whether no submission is pending.
    pub is_complete: bool,
}

pub(super) struct MaskSums {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    signer: LocalSigner,
    latest: watch::Sender<Option<ClosedSums>>,
    /// The latest seal on which this coordinator has collected a majority's signatures.
    seal: watch::Sender<Option<Endorsed<Seal>>>,
    recount: Notify,
}

impl MaskSums {
    pub fn new(node: Arc<Node>, applied: Arc<AppliedState>, signer: LocalSigner) -> Arc<Self> {
        Arc::new(Self {
            node,
            applied,
            signer,
            latest: watch::Sender::new(None),
            seal: watch::Sender::new(None),
            recount: Notify::new(),
        })
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<ClosedSums>> {
        self.latest.subscribe()
    }

    /// Waits until the sums cover the complete accepted set of `round`.
    pub async fn wait_for_complete(&self, round: u64) -> Arc<RunningSums> {
        self.wait_for_sums(round, |closed| closed.is_complete).await
    }

    async fn wait_for_sums(
        &self,
        round: u64,
        is_ready: impl Fn(&ClosedSums) -> bool,
    ) -> Arc<RunningSums> {
        let is_found =
            |closed: &ClosedSums| closed.sums.to_seal().round == round && is_ready(closed);
        let mut latest = self.subscribe();
        let closed = latest
            .wait_for(|closed| closed.as_ref().is_some_and(is_found))
            .await;
        let closed = closed.expect("self holds the sender").clone();
        closed.expect("the predicate saw a value").sums
    }

    /// Discards the sums and computes them again, after a failed audit.
    pub fn recount(&self) {
        self.latest.send_replace(None);
        self.recount.notify_waiters();
    }

    /// Answers the requests for keys that wait for `seal`.
    pub fn share_seal(&self, seal: Endorsed<Seal>) {
        self.seal.send_replace(Some(seal));
    }

    async fn wait_for_seal(&self, statement: Seal) -> Result<Endorsed<Seal>, Status> {
        let mut seals = self.seal.subscribe();
        let is_found = |seal: &Endorsed<Seal>| seal.statement == statement;
        let found = seals.wait_for(|seal| seal.as_ref().is_some_and(is_found));
        let seal = timeout(POLL_DURATION, found)
            .await
            .ok()
            .and_then(|seal| seal.ok()?.clone());
        seal.ok_or_else(|| to_retry("this coordinator has no majority on that seal yet"))
    }

    /// Returns the sums of `seal` if the signer permits it.
    pub async fn open_sums(
        &self,
        requester: Principal,
        seal: &Endorsed<Seal>,
    ) -> Result<SealedSums, Status> {
        let round = seal.statement.round;
        let sums = timeout(CALL_TIMEOUT, self.wait_for_complete(round)).await;
        let principal = self.node.principal;
        let sums =
            sums.map_err(|_| to_retry(format!("{principal} has no sums of round {round}")))?;
        self.signer
            .attribute_to(requester)
            .commit_step(|signer, state| signer.open_sums(state, seal, sums))
            .await
    }

    pub async fn encrypt_sum(
        self: Arc<Self>,
        _: Peer,
        EncryptMaskSum {
            seal,
            subsets,
            shard,
        }: EncryptMaskSum,
    ) -> Result<Bytes, Status> {
        let has_caught_up =
            |closed: &ClosedSums| closed.sums.to_seal().head.batch_count >= seal.head.batch_count;
        let sums = timeout(CALL_TIMEOUT, self.wait_for_sums(seal.round, has_caught_up)).await;
        let sums = (sums.ok().filter(|sums| sums.to_seal() == seal))
            .ok_or_else(|| to_retry("this coordinator has no sums of that set"))?;
        let ciphertext = run_blocking(move || sums.encrypt_release(&subsets, shard as usize)).await;
        let ciphertext =
            ciphertext.ok_or_else(|| to_retry(format!("{MISSING_KEY}, or shard {shard}")))?;
        Ok(failpoint::flip_bit("wrong_release", ciphertext).into())
    }

    pub async fn release_sum(
        self: Arc<Self>,
        peer: Peer,
        request: ReleaseMaskSum,
    ) -> Result<ReleaseKey, Status> {
        let seal = match request.seal.signatures.is_empty() {
            true => self.wait_for_seal(request.seal.statement).await?,
            false => request.seal,
        };
        let sums = self.open_sums(peer.principal, &seal).await?;
        failpoint::trigger("mask_release");
        sums.release_key(&request.subsets)
            .ok_or_else(|| to_retry(MISSING_KEY))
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
                let Err(error) = self.sum_round(number).await;
                let message = format!("cannot sum the masks of round {number}: {error}");
                self.node.monitor.raise_alarm("mask_sum", message);
                sleep(RESTART_DELAY).await;
            };
            let has_ended =
                |state: &ClusterState| (find_running(state) != Some(number)).then_some(());
            tokio::select! {
                biased;
                () = self.applied.wait_for(has_ended) => {}
                () = self.recount.notified() => {}
                () = share_sums => {}
            }
            self.latest.send_replace(None);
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

    /// Adds each acceptance of round `number`, and shares the sums once the round is closed.
    async fn sum_round(&self, number: u64) -> Result<Infallible, AdditionError> {
        let keys = self.wait_for_keys().await;
        for unusable in keys.list_unusable_keys() {
            let message = format!("round {}: {unusable}", keys.get_context().round);
            self.node.monitor.raise_alarm("subset_key", message);
        }
        // The audit needs the generators, which are slow to derive at 2,000,000 coordinates.
        let parameters = keys.get_context().parameters;
        run_blocking(move || prepare_verifier(&parameters)).await;
        let mut sums = Arc::new(RunningSums::new(keys));
        loop {
            let summed_count = sums.to_seal().head.participant_count;
            let shared = self
                .latest
                .borrow()
                .as_ref()
                .map(|closed| closed.is_complete);
            let find_progress = |state: &ClusterState| {
                let round = state
                    .round
                    .as_ref()
                    .filter(|round| round.get_number() == number)?;
                let is_behind = round.ledger.get_accepted_count() > summed_count;
                let (is_open, is_complete) = (round.phase == Phase::Open, round.is_complete());
                (is_behind || (!is_open && shared != Some(is_complete))).then_some((
                    is_behind,
                    is_open,
                    is_complete,
                ))
            };
            let (is_behind, is_open, is_complete) =
                self.applied.wait_for_ledger(find_progress).await;
            if !is_behind {
                let sums = sums.clone();
                self.latest
                    .send_replace(Some(ClosedSums { sums, is_complete }));
                continue;
            }
            self.latest
                .send_if_modified(|closed| closed.take().is_some());
            match self
                .signer
                .run_step(|signer, state| signer.list_additions(state, &sums))
            {
                Ok(additions) => {
                    // A shard that is being encrypted shares the sums, and a copy can take a gigabyte.
                    let wait_until_unshared = async {
                        while Arc::strong_count(&sums) > 1 {
                            sleep(UNSHARING_POLL_INTERVAL).await;
                        }
                    };
                    _ = timeout(UNSHARING_TIMEOUT, wait_until_unshared).await;
                    let add = move || Arc::unwrap_or_clone(sums).add_participants(additions);
                    sums = Arc::new(run_blocking(add).await?);
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
            if is_open {
                let find_close = |state: &ClusterState| {
                    (state
                        .round
                        .as_ref()
                        .is_none_or(|it| it.phase != Phase::Open))
                    .then_some(())
                };
                _ = timeout(BATCH_INTERVAL, self.applied.wait_for(find_close)).await;
            }
        }
    }
}
