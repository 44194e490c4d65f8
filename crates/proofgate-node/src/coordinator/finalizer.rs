//! Turns a complete accepted set into a certificate, with no log entry in between. Every coordinator
//! does this by itself: it signs the seal, collects a majority's signatures and the mask sums that it
//! lacks, unmasks, audits, takes the server step, stores the result and signs it.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use anyhow::Context;
use futures::FutureExt;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Committee, CoordinatorId, Endorsed, ModelState,
    Publication, RoundResult,
    signer::{Audit, Seal, Unmasked},
    state::{ClusterState, Command, Round, RoundCommand},
};
use proofgate_model::{Model, OptimizerState, apply_aggregate, evaluate_aggregate};
use proofgate_proof::{MaskSum, MaskedSum, Parameters};
use proofgate_transport::Status;
use tokio::time::{sleep, timeout};

use super::{Coordinator, RETRY_DELAY, delivery::store_aggregate};
use crate::{
    failpoint,
    node::run_blocking,
    rpc::{AwaitCertificateSignature, AwaitSealSignature},
};

/// After a failed audit, the next one starts when the leader has replaced the sum, or after this long.
const AUDIT_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The leader logs the certificate. A follower proposes it if the log still lacks it after this long.
const PROPOSAL_DELAY: Duration = Duration::from_millis(100);

/// The failed audits of the latest round that had one on this coordinator.
#[derive(Clone, Copy, Default)]
pub(super) struct AuditFailures {
    pub round: u64,
    pub count: usize,
    /// The sum that failed last.
    pub masked_sum: Option<BlobRef>,
}

impl Coordinator {
    pub(super) fn count_audit_failures(&self, round: u64) -> usize {
        let failures = *self.audit_failures.borrow();
        if failures.round == round {
            failures.count
        } else {
            0
        }
    }
}

enum Failure {
    /// A blob or a peer is not reachable yet.
    Unavailable(Status),
    /// This masked sum or the mask sums are wrong, or no model follows from them.
    Audit(BlobRef, anyhow::Error),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        Self::Unavailable(status)
    }
}

pub(super) async fn finalize_rounds(coordinator: Arc<Coordinator>) -> Infallible {
    fn find_complete(state: &ClusterState) -> Option<&Round> {
        state.round.as_ref().filter(|round| round.is_complete())
    }
    let applied = &coordinator.applied;
    loop {
        let create_finalizer = |state: &ClusterState| {
            find_complete(state).map(|round| Finalizer {
                coordinator: &coordinator,
                number: round.get_number(),
                announcement: round.announcement.clone(),
                committee: round.committee.clone(),
                parameters: round.to_context().parameters,
            })
        };
        let finalizer = applied.wait_for(create_finalizer).await;
        let has_ended = |state: &ClusterState| {
            (find_complete(state).map(Round::get_number) != Some(finalizer.number)).then_some(())
        };
        // Once the log has the certificate, a coordinator without the result downloads its blobs.
        tokio::select! {
            biased;
            () = applied.wait_for(has_ended) => {}
            never = finalizer.sign_seal() => match never {},
            never = finalizer.sign_result() => match never {},
            never = finalizer.publish_certificate() => match never {},
        }
    }
}

struct Finalizer<'a> {
    coordinator: &'a Coordinator,
    number: u64,
    announcement: Arc<Endorsed<Announcement>>,
    committee: Arc<Committee>,
    parameters: Parameters,
}

impl Finalizer<'_> {
    /// Waits until the masked sum is durable on a majority, and is not `rejected`.
    async fn wait_for_masked_sum(&self, rejected: Option<BlobRef>) -> BlobRef {
        let find_sum = |state: &ClusterState| {
            let round = state.round.as_ref()?;
            round
                .masked_sum
                .filter(|&sum| round.get_number() == self.number && Some(sum) != rejected)
        };
        self.coordinator.applied.wait_for(find_sum).await
    }

    /// Signs the seal once this coordinator can release its mask sums, so that the signers of a
    /// seal are the holders to ask.
    async fn sign_seal(&self) -> Infallible {
        let coordinator = self.coordinator;
        self.wait_for_masked_sum(None).await;
        failpoint::trigger("seal_applied");
        coordinator.mask_sums.wait_for_complete(self.number).await;
        let signed = loop {
            let sign = coordinator
                .signer
                .commit_step(|signer, state| signer.sign_seal(state));
            match sign.await {
                Ok(signed) => break signed,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        failpoint::trigger("sign_seal");
        coordinator
            .results
            .seal
            .share_own(signed.statement.round, signed);
        pending().await
    }

    async fn sign_result(&self) -> Infallible {
        let (coordinator, number) = (self.coordinator, self.number);
        let (slot, request) = (&coordinator.results.seal, AwaitSealSignature(number));
        let seal = slot
            .collect_majority(&coordinator.node, &self.committee, number, request)
            .shared();
        let (audit, certificate) = loop {
            match self.compute_result(seal.clone()).await {
                Ok(result) => break result,
                Err(Failure::Unavailable(status)) => {
                    let cause = status.message();
                    tracing::warn!(round = number, cause, "cannot finalize the round yet");
                    sleep(RETRY_DELAY).await;
                }
                Err(Failure::Audit(masked_sum, error)) => self.reject_sums(masked_sum, error).await,
            }
        };
        failpoint::wait_while_armed("result_stored").await;
        let signed = loop {
            let sign = coordinator.signer.commit_step(|signer, state| {
                signer.sign_publication(state, audit, certificate.clone())
            });
            match sign.await {
                Ok(signed) => break signed,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        failpoint::wait_while_armed("sign_certificate").await;
        coordinator.results.certificate.share_own(number, signed);
        pending().await
    }

    async fn publish_certificate(&self) -> Infallible {
        let (coordinator, number) = (self.coordinator, self.number);
        let (results, request) = (&coordinator.results, AwaitCertificateSignature(number));
        let certificate = results
            .certificate
            .collect_majority(&coordinator.node, &self.committee, number, request)
            .await;
        tracing::debug!(round = number, "a majority has signed the certificate");
        let own = results.certificate.find_own(number);
        if own.is_some_and(|own| own.statement != certificate.statement) {
            coordinator.node.monitor.raise_alarm(
                "result_mismatch",
                format!(
                    "this coordinator computed another result for round {number} than the majority"
                ),
            );
        }
        failpoint::wait_while_armed("certificate_collected").await;
        let commands = vec![Command::Round(
            number,
            RoundCommand::Publish(Box::new(certificate)),
        )];
        let mut result = coordinator.replica.commit_as_leader(commands.clone()).await;
        while result.is_err() {
            sleep(PROPOSAL_DELAY).await;
            result = coordinator.replica.propose(commands.clone()).await;
        }
        pending().await
    }

    /// Has every sum computed again, since the audit cannot tell which one is wrong.
    async fn reject_sums(&self, masked_sum: BlobRef, error: anyhow::Error) {
        let (coordinator, round) = (self.coordinator, self.number);
        let message = format!("round {round}: {error:#}");
        coordinator
            .node
            .monitor
            .raise_alarm("audit_failed", message);
        coordinator.audit_failures.send_replace(AuditFailures {
            round,
            count: coordinator.count_audit_failures(round) + 1,
            masked_sum: Some(masked_sum),
        });
        coordinator.mask_sums.recount();
        _ = timeout(
            AUDIT_RETRY_DELAY,
            self.wait_for_masked_sum(Some(masked_sum)),
        )
        .await;
    }

    /// Returns the audited and stored result. What needs no mask sum overlaps the wait for `seal`.
    async fn compute_result(
        &self,
        seal: impl Future<Output = Endorsed<Seal>>,
    ) -> Result<(Audit, Certificate), Failure> {
        let (coordinator, announcement) = (self.coordinator, &self.announcement.statement);
        let store_participants = async {
            let sums = coordinator.mask_sums.wait_for_complete(self.number).await;
            let encode = move || {
                let participants = sums.to_participants();
                (participants.encode(), participants.compute_root())
            };
            let (bytes, accepted_root) = run_blocking(encode).await;
            Ok::<_, Failure>((coordinator.store_blob(bytes.into()).await?, accepted_root))
        };
        let load_base = async {
            let (model, optimizer_state) = tokio::try_join!(
                coordinator.get_blob(announcement.base.model),
                coordinator.get_blob(announcement.base.optimizer_state)
            )?;
            let decode = move || {
                Ok((
                    Model::decode(model)?,
                    OptimizerState::decode(optimizer_state)?,
                ))
            };
            Ok::<anyhow::Result<_>, Failure>(run_blocking(decode).await)
        };
        let store_step = async {
            let ((masked_sum, participant_count, unmasked), base) =
                tokio::try_join!(self.unmask_aggregate(seal), load_base)?;
            let (audited, summed, plan) = (
                unmasked.clone(),
                unmasked.clone(),
                announcement.plan.clone(),
            );
            let profile = announcement.base.profile;
            let take_step = move || {
                let ((model, optimizer_state), values) =
                    (base?, summed.get_aggregate().get_values());
                let step =
                    apply_aggregate(&model, &optimizer_state, &plan, values, participant_count)
                        .context("cannot apply the aggregate")?;
                let statistic_count = model.get_statistic_count();
                let evaluation = evaluate_aggregate(
                    &plan,
                    &profile,
                    statistic_count,
                    values,
                    participant_count,
                )?;
                Ok((step, evaluation))
            };
            let (audit, step, aggregate) = tokio::join!(
                run_blocking(move || audited.audit()),
                run_blocking(take_step),
                run_blocking(move || unmasked.get_aggregate().encode())
            );
            let audit = audit.map_err(|error| Failure::Audit(masked_sum, error.into()))?;
            tracing::debug!(round = self.number, "the audit passed");
            let ((model, optimizer_state), evaluation) =
                step.map_err(|error| Failure::Audit(masked_sum, error))?;
            let (model, optimizer_state, aggregate) = tokio::try_join!(
                coordinator.store_blob(model.as_bytes().clone()),
                coordinator.store_blob(optimizer_state.as_bytes().clone()),
                store_aggregate(coordinator, aggregate.into())
            )?;
            let state = ModelState {
                model,
                optimizer_state,
                profile: evaluation.profile,
            };
            Ok((
                audit,
                state,
                evaluation.report,
                participant_count,
                aggregate,
            ))
        };
        let ((participants, accepted_root), (audit, state, report, participant_count, aggregate)) =
            tokio::try_join!(store_participants, store_step)?;
        let publication = Publication {
            participant_count,
            accepted_root,
            participants,
            aggregate,
            report: report.map(Box::new),
        };
        Ok((
            audit,
            announcement.to_certificate(state, RoundResult::Published(publication)),
        ))
    }

    /// Returns the masked sum, the size of the sealed set and the aggregate.
    async fn unmask_aggregate(
        &self,
        seal: impl Future<Output = Endorsed<Seal>>,
    ) -> Result<(BlobRef, u32, Arc<Unmasked>), Failure> {
        let (coordinator, number, parameters) = (self.coordinator, self.number, self.parameters);
        let load_masked_sum = async {
            let blob = self.wait_for_masked_sum(None).await;
            let bytes = match coordinator.get_blob(blob).await {
                // A majority stored the sum, so if a leader's majority lacks it, it must be recounted.
                Err(status) if coordinator.replica.has_quorum() => {
                    let error = anyhow::anyhow!("the masked sum is lost: {}", status.message());
                    return Err(Failure::Audit(blob, error));
                }
                result => result?,
            };
            let decoded = run_blocking(move || MaskedSum::decode(&parameters, &bytes)).await;
            Ok((blob, decoded))
        };
        let load_masks = async {
            let seal = seal.await;
            tracing::debug!(round = number, "a majority has signed the seal");
            let sums = coordinator
                .mask_sums
                .open_sums(coordinator.node.principal, &seal)
                .await?;
            let (subsets, holders) = (sums.list_foreign_subsets(), self.order_holders(&seal));
            let releases = coordinator
                .mask_sums
                .fetch_releases((&self.committee, &parameters), &seal, &subsets, &holders)
                .await?;
            Ok::<_, Failure>((seal.statement.head.participant_count, sums, releases))
        };
        let ((blob, masked_sum), (participant_count, sums, releases)) =
            tokio::try_join!(load_masked_sum, load_masks)?;
        tracing::debug!(round = number, "unmasking");
        let unmask = move || {
            let releases = releases
                .iter()
                .map(|release| MaskSum::decode(&parameters, release));
            sums.unmask(&masked_sum?, &releases.collect::<Result<Vec<_>, _>>()?)
        };
        let unmasked = run_blocking(unmask).await;
        failpoint::trigger("unmasked");
        let unmasked = unmasked.map_err(|error| Failure::Audit(blob, error.into()))?;
        Ok((blob, participant_count, Arc::new(unmasked)))
    }

    /// Orders the other members: the signers of `seal` first, since they were the fastest, from a
    /// start that spreads the load. Each failed audit avoids another member.
    fn order_holders(&self, seal: &Endorsed<Seal>) -> Vec<CoordinatorId> {
        let own = self.coordinator.id;
        let mut holders: Vec<_> = self
            .committee
            .members
            .iter()
            .map(|member| member.id)
            .collect();
        let start = holders.iter().position(|&id| id == own).unwrap_or_default();
        holders.rotate_left(start);
        holders.retain(|&id| id != own);
        let failure_count = self.coordinator.count_audit_failures(self.number);
        let suspect = failure_count
            .checked_sub(1)
            .map(|index| holders[index % holders.len()]);
        holders.sort_by_key(|id| (Some(*id) == suspect, !seal.signatures.contains_key(id)));
        holders
    }
}
