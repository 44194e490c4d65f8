//! Turns a sealed round into the next model. Every coordinator does this by itself: it unmasks,
//! audits the aggregate against the commitments in its own log, takes the server step, stores the
//! result and attests it.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context;
use bytes::Bytes;
use futures::future::try_join_all;
use proofgate_core::{
    Announcement, BlobRef, Committee, Endorsed, ModelState, Participants, Publication,
    state::{Attestation, ClusterState, Command, Phase, RoundCommand},
};
use proofgate_model::{Model, OptimizerState, apply_aggregate};
use proofgate_proof::{Aggregate, MaskSum, MaskedSum, Parameters, audit, unmask};
use proofgate_proto::call_hedged;
use proofgate_transport::Status;
use tokio::time::{sleep, timeout};

use super::{Coordinator, RETRY_DELAY};
use crate::{
    failpoint,
    node::{run_blocking, to_retry},
    rpc::ReleaseMaskSum,
};

const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A release that arrives at fewer bytes per second than this is hedged to another holder.
const MIN_RELEASE_RATE: f64 = 15e6;
/// After a failed audit, the next one starts when the leader has replaced the sum, or after this long.
const AUDIT_RETRY_DELAY: Duration = Duration::from_secs(2);

/// What the log says of a sealed round.
struct Seal {
    announcement: Arc<Endorsed<Announcement>>,
    committee: Arc<Committee>,
    parameters: Parameters,
    masked_sum: BlobRef,
    participants: Arc<Participants>,
}

/// The failed audits of the latest round that had one on this coordinator.
#[derive(Clone, Copy, Default)]
pub(super) struct AuditFailures {
    pub round: u64,
    pub count: usize,
    /// The sum that failed last.
    pub masked_sum: Option<BlobRef>,
}

enum Failure {
    /// A blob or a peer is not reachable yet.
    Unavailable(Status),
    /// The sums are wrong, or no model follows from them.
    Audit(anyhow::Error),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self::Unavailable(status)
    }
}

impl Coordinator {
    pub(super) async fn finalize_rounds(self: Arc<Self>) -> Infallible {
        let mut finalized_round = 0;
        loop {
            let seal = self
                .applied
                .wait_for(|state| find_seal(state, finalized_round))
                .await;
            failpoint::trigger("seal_applied");
            let (number, masked_sum) = (seal.announcement.statement.round, seal.masked_sum);
            // Once a majority has certified the round, its blobs are downloaded instead.
            let result = tokio::select! {
                result = self.compute_attestation(seal) => result,
                _ = self.applied.wait_for_milestone(|milestone| milestone.certified >= number) => continue,
            };
            match result {
                Ok(attestation) => {
                    failpoint::wait_while_armed("result_stored").await;
                    self.attestation.send_replace(Some((number, attestation)));
                    self.log_attestation(number, attestation).await;
                    failpoint::trigger("result_attested");
                    finalized_round = number;
                }
                Err(Failure::Unavailable(status)) => {
                    tracing::warn!(
                        round = number,
                        cause = status.message(),
                        "cannot finalize the round yet"
                    );
                    sleep(RETRY_DELAY).await;
                }
                Err(Failure::Audit(error)) => {
                    self.node
                        .monitor
                        .raise_alarm("audit_failed", format!("round {number}: {error:#}"));
                    self.audit_failures.send_replace(AuditFailures {
                        round: number,
                        count: self.count_audit_failures(number) + 1,
                        masked_sum: Some(masked_sum),
                    });
                    self.mask_sums.recount();
                    let is_replaced = |state: &ClusterState| {
                        state
                            .round
                            .as_ref()
                            .is_none_or(|round| round.masked_sum != Some(masked_sum))
                    };
                    _ = timeout(
                        AUDIT_RETRY_DELAY,
                        self.applied
                            .wait_for(|state| is_replaced(state).then_some(())),
                    )
                    .await;
                }
            }
        }
    }

    pub(super) fn count_audit_failures(&self, round: u64) -> usize {
        let failures = *self.audit_failures.borrow();
        if failures.round == round {
            failures.count
        } else {
            0
        }
    }

    async fn log_attestation(&self, number: u64, attestation: Attestation) {
        let command = Command::Round(
            number,
            RoundCommand::Attest {
                coordinator: self.id,
                attestation: Box::new(attestation),
            },
        );
        while self.applied.inspect_round(number, |round| round.phase) == Some(Phase::Sealed)
            && self.replica.propose([command.clone()]).await.is_err()
        {
            sleep(RETRY_DELAY).await;
        }
    }

    async fn compute_attestation(self: &Arc<Self>, seal: Seal) -> Result<Attestation, Failure> {
        let (announcement, participants) = (seal.announcement.clone(), seal.participants.clone());
        let base = announcement.statement.base;
        let participant_count = participants.0.len() as u32;
        let store_participants = async {
            let (bytes, accepted_root) =
                run_blocking(move || (participants.encode(), participants.compute_root())).await;
            Ok::<_, Failure>((self.store_blob(bytes.into()).await?, accepted_root))
        };
        let load_base = async {
            let (model, optimizer_state) = tokio::try_join!(
                self.get_blob(base.model),
                self.get_blob(base.optimizer_state)
            )?;
            let decode = move || {
                anyhow::Ok((
                    Model::decode(model)?,
                    OptimizerState::decode(optimizer_state)?,
                ))
            };
            run_blocking(decode).await.map_err(Failure::Audit)
        };
        let store_step = async {
            let (aggregate, (model, optimizer_state)) =
                tokio::try_join!(self.unmask_aggregate(&seal), load_base)?;
            let summed = aggregate.clone();
            let step = run_blocking(move || {
                apply_aggregate(
                    &model,
                    &optimizer_state,
                    &announcement.statement.plan,
                    summed.get_values(),
                    participant_count,
                )
            });
            let store_model = async {
                let (model, optimizer_state) = step
                    .await
                    .context("cannot apply the aggregate")
                    .map_err(Failure::Audit)?;
                let (model, optimizer_state) = tokio::try_join!(
                    self.store_blob(model.as_bytes().clone()),
                    self.store_blob(optimizer_state.as_bytes().clone())
                )?;
                Ok::<_, Failure>(ModelState {
                    model,
                    optimizer_state,
                })
            };
            let store_aggregate = async {
                Ok(self
                    .store_blob(run_blocking(move || aggregate.encode()).await.into())
                    .await?)
            };
            tokio::try_join!(store_model, store_aggregate)
        };
        let ((participants, accepted_root), (state, aggregate)) =
            tokio::try_join!(store_participants, store_step)?;
        Ok(Attestation {
            state,
            publication: Publication {
                participant_count,
                accepted_root,
                participants,
                aggregate,
            },
        })
    }

    /// Returns the aggregate, after checking that the commitments in this coordinator's log open to it.
    async fn unmask_aggregate(self: &Arc<Self>, seal: &Seal) -> Result<Arc<Aggregate>, Failure> {
        let (number, parameters) = (seal.announcement.statement.round, seal.parameters);
        let keys = self.get_round_keys(number)?;
        let subsets = seal.committee.list_subsets();
        let foreign_subsets = subsets
            .iter()
            .enumerate()
            .filter(|(subset, _)| keys.keys[*subset].is_none());
        let releases: Vec<_> = foreign_subsets
            .map(|(subset, members)| self.fetch_release(seal, subset, members))
            .collect();
        let own_sums = async { Ok(self.mask_sums.wait_for_sealed(number).await) };
        let (masked_sum, releases, own_sums) = tokio::try_join!(
            self.get_blob(seal.masked_sum),
            try_join_all(releases),
            own_sums
        )?;
        tracing::debug!(round = number, "unmasking");
        let unmask_and_audit = move || {
            let mut releases = releases
                .iter()
                .map(|release| MaskSum::decode(&parameters, release));
            let mask_sums = own_sums
                .masks
                .iter()
                .filter_map(|own| own.clone().map(Ok).or_else(|| releases.next()));
            let aggregate = unmask(
                &parameters,
                &MaskedSum::decode(&parameters, &masked_sum)?,
                &mask_sums.collect::<Result<Vec<_>, _>>()?,
            )?;
            failpoint::trigger("unmasked");
            audit(&parameters, &own_sums.commitments, &aggregate)?;
            tracing::debug!(round = number, "the audit passed");
            Ok(Arc::new(aggregate))
        };
        run_blocking(unmask_and_audit).await.map_err(Failure::Audit)
    }

    /// Fetches the mask sum of another subset. After a failed audit, another holder is asked first.
    async fn fetch_release(
        &self,
        seal: &Seal,
        subset: usize,
        members: &[&proofgate_core::Member],
    ) -> Result<Bytes, Status> {
        let round = seal.announcement.statement.round;
        let holders = self.order_members(members, subset + self.count_audit_failures(round));
        let request = ReleaseMaskSum {
            round,
            subset: subset as u32,
        };
        let attempts: Vec<_> = holders
            .iter()
            .map(|holder| {
                self.node
                    .client
                    .call(holder, request.clone(), RELEASE_TIMEOUT)
            })
            .collect();
        let delay = MIN_HEDGE_DELAY
            + Duration::from_secs_f64(seal.masked_sum.length as f64 / MIN_RELEASE_RATE);
        call_hedged(attempts, 1, delay)
            .await?
            .pop()
            .ok_or_else(|| to_retry("no holder answered"))
    }
}

fn find_seal(state: &ClusterState, finalized_round: u64) -> Option<Seal> {
    let round = state.round.as_ref().filter(|round| {
        round.get_number() > finalized_round
            && matches!(round.phase, Phase::Sealed | Phase::Published)
    })?;
    Some(Seal {
        announcement: round.announcement.clone(),
        committee: round.committee.clone(),
        parameters: round.to_context().parameters,
        masked_sum: round.masked_sum?,
        participants: Arc::new(round.ledger.to_participants()),
    })
}
