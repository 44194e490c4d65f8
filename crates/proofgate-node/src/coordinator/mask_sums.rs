//! The sums of the accepted masks and commitments, which grow as updates are accepted.
//!
//! Two unmasked sums over sets that differ by one bank reveal that bank. The running sums therefore
//! stay inside one task, which shares them only once they cover exactly the set that is sealed in
//! this coordinator's own log. No request can name a set.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use proofgate_core::{
    BankSigned, Commitment,
    state::{ClusterState, Phase},
};
use proofgate_proof::{CommitmentSum, MaskSum, SumError, prepare_verifier};
use proofgate_transport::{Peer, Status};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{Coordinator, keys::RoundKeys};
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    rpc::ReleaseMaskSum,
};

/// While a round is open, acceptances are added this often.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const RESTART_DELAY: Duration = Duration::from_secs(1);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

/// The sums over the sealed set of one round.
pub(super) struct SealedSums {
    round: u64,
    /// By subset; `None` for the subsets of other coordinators.
    pub masks: Vec<Option<MaskSum>>,
    pub commitments: CommitmentSum,
}

#[derive(Default)]
pub(super) struct MaskSums {
    sealed: watch::Sender<Option<Arc<SealedSums>>>,
    recount: Notify,
}

impl MaskSums {
    /// Waits for the sums of `round`, which exist only after its seal.
    pub async fn wait_for_sealed(&self, round: u64) -> Arc<SealedSums> {
        let mut sealed = self.sealed.subscribe();
        let sums = sealed
            .wait_for(|sums| sums.as_ref().is_some_and(|sums| sums.round == round))
            .await;
        sums.expect("self holds the sender")
            .clone()
            .expect("the predicate saw a value")
    }

    /// Discards the sums and computes them again, after a failed audit.
    pub fn recount(&self) {
        self.sealed.send_replace(None);
        self.recount.notify_waiters();
    }
}

pub(super) async fn handle_release(
    coordinator: Arc<Coordinator>,
    _: Peer,
    ReleaseMaskSum { round, subset }: ReleaseMaskSum,
) -> Result<Bytes, Status> {
    let sums = timeout(
        RELEASE_TIMEOUT,
        coordinator.mask_sums.wait_for_sealed(round),
    )
    .await;
    let sums = sums.map_err(|_| {
        to_retry(format!(
            "coordinator {} has no sealed sums of round {round}",
            coordinator.id
        ))
    })?;
    failpoint::trigger("mask_release");
    let encode = move || Some(sums.masks.get(subset as usize)?.as_ref()?.encode().into());
    run_blocking(encode)
        .await
        .ok_or_else(|| to_retry(format!("this coordinator lacks the key of subset {subset}")))
}

impl Coordinator {
    pub(super) async fn sum_masks(self: Arc<Self>) -> Infallible {
        loop {
            let number = self
                .applied
                .wait_for(|state| {
                    state
                        .round
                        .as_ref()
                        .filter(|round| round.phase != Phase::Aborted)
                        .map(|round| round.get_number())
                })
                .await;
            let has_ended = |state: &ClusterState| {
                state.round.as_ref().is_none_or(|round| {
                    round.get_number() != number || round.phase == Phase::Aborted
                })
            };
            let share_sums = async {
                match self.sum_round(number).await {
                    Ok(sums) => {
                        self.mask_sums.sealed.send_replace(Some(Arc::new(sums)));
                        std::future::pending().await
                    }
                    Err(error) => {
                        self.node.monitor.raise_alarm(
                            "mask_sum",
                            format!("cannot sum the masks of round {number}: {error:#}"),
                        );
                        sleep(RESTART_DELAY).await;
                    }
                }
            };
            tokio::select! {
                biased;
                () = self.applied.wait_for(|state| has_ended(state).then_some(())) => self.keys.erase_round(number),
                () = self.mask_sums.recount.notified() => {}
                () = share_sums => {}
            }
            self.mask_sums.sealed.send_replace(None);
        }
    }

    async fn sum_round(&self, number: u64) -> anyhow::Result<SealedSums> {
        let keys = self.get_round_keys(number)?;
        let parameters = &keys.context.parameters;
        // The audit needs the generators, which are slow to derive at 2,000,000 coordinates.
        let audited = *parameters;
        run_blocking(move || prepare_verifier(&audited)).await;
        let masks = keys
            .keys
            .iter()
            .map(|key| key.as_ref().map(|_| MaskSum::new(parameters)))
            .collect();
        let mut sums = SealedSums {
            round: number,
            masks,
            commitments: CommitmentSum::new(parameters),
        };
        let mut summed_count = 0;
        loop {
            let find_new = |state: &ClusterState| {
                let round = state
                    .round
                    .as_ref()
                    .filter(|round| round.get_number() == number)?;
                let ledger = &round.ledger;
                let accepted: Vec<_> = ledger
                    .list_accepted(summed_count)
                    .filter_map(|attempt| ledger.get_commitment(attempt.id.bank).cloned())
                    .collect();
                let is_sealed = round.masked_sum.is_some()
                    && ledger.get_accepted_count() >= round.announcement.statement.min_participants;
                (is_sealed || !accepted.is_empty()).then_some((accepted, is_sealed, round.phase))
            };
            let (accepted, is_sealed, phase) = self.applied.wait_for_ledger(find_new).await;
            summed_count += accepted.len();
            sums = add_commitments(sums, &keys, accepted.into()).await?;
            if is_sealed {
                return Ok(sums);
            }
            if phase == Phase::Open {
                sleep(BATCH_INTERVAL).await;
            }
        }
    }
}

/// Adds `accepted` to every sum, each on its own thread.
async fn add_commitments(
    sums: SealedSums,
    keys: &Arc<RoundKeys>,
    accepted: Arc<[Arc<BankSigned<Commitment>>]>,
) -> Result<SealedSums, SumError> {
    let SealedSums {
        round,
        masks,
        mut commitments,
    } = sums;
    let add_masks = masks.into_iter().enumerate().map(|(subset, sum)| {
        let (keys, accepted) = (keys.clone(), accepted.clone());
        async move {
            let Some(mut sum) = sum else { return Ok(None) };
            run_blocking(move || {
                let key = keys.keys[subset]
                    .as_ref()
                    .expect("a sum exists only for a held key");
                for commitment in accepted.iter().map(|signed| &signed.statement) {
                    sum.add(
                        &keys.context,
                        commitment.bank.0,
                        subset,
                        &commitment.bytes,
                        key,
                    )?;
                }
                Ok(Some(sum))
            })
            .await
        }
    });
    let add_masks = try_join_all(add_masks);
    let add_rows = run_blocking(move || {
        accepted
            .iter()
            .try_for_each(|signed| commitments.add(&signed.statement.bytes))
            .map(|()| commitments)
    });
    let (masks, commitments) = tokio::try_join!(add_masks, add_rows)?;
    Ok(SealedSums {
        round,
        masks,
        commitments,
    })
}
